// Builds and updates elements. Values enter the page only as text nodes, never as markup.

const EVENT_HANDLERS = ["onclick", "oninput", "onkeydown", "onsubmit"];
const PERSISTENT_ATTRIBUTES = ["open", "data-stacked-width"]; // The user and fitTables set them.

// An attribute that is false, null or undefined is omitted, and so is such a child.
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (EVENT_HANDLERS.includes(name)) element[name] = value;
    else if ((value ?? false) !== false) element.setAttribute(name, value === true ? "" : value);
  }
  element.append(...listChildren(children));
  return element;
}

function listChildren(children) {
  return children.flat(Infinity).filter((child) => !isEmpty(child));
}

export function isEmpty(value) {
  return value == null || value === false || value === "";
}

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export function createLink(href, ...children) {
  return createElement("a", { href }, children);
}

// `tone` is "good", "warning", "bad" or "neutral".
export function createBadge(text, tone) {
  return createElement("span", { class: `badge ${tone}` }, text);
}

export function createFlagged(text, isBad) {
  return createElement("span", { class: isBad ? "bad" : null }, text);
}

export function createNote(...children) {
  return createElement("p", { class: "muted" }, children);
}

export function createCallout(tone, ...children) {
  return createElement("div", { class: `callout ${tone}` }, children);
}

export function createSection(heading, ...children) {
  return createElement("section", { "data-key": heading }, createElement("h2", {}, heading), children);
}

export function createColumns(...children) {
  return createElement("div", { class: "columns" }, children);
}

export function createToolbar(...children) {
  return createElement("div", { class: "toolbar" }, children);
}

// `facts` maps each term to its value. Terms without a value are omitted.
export function createFacts(facts) {
  const items = Object.entries(facts).filter(([, value]) => !isEmpty(value));
  const createItem = ([term, value]) =>
    createElement("div", { "data-key": term }, createElement("dt", {}, term), createElement("dd", {}, value));
  return createElement("dl", {}, items.map(createItem));
}

// `options` holds [value, text] pairs.
export function createSelect(label, options, selectedValue, selectValue, className) {
  const select = createElement(
    "select",
    { oninput: (event) => selectValue(event.target.value) },
    options.map(([value, text]) =>
      createElement("option", { value, "data-key": value, selected: value === selectedValue }, text),
    ),
  );
  return createElement("label", { "data-key": label, class: className }, `${label} `, select);
}

function getIdentity(node) {
  return `${node.nodeName} ${node.dataset?.key ?? ""}`;
}

function updateNode(node, source) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== source.data) node.data = source.data;
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (!PERSISTENT_ATTRIBUTES.includes(name) && !source.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) {
    if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  }
  for (const name of EVENT_HANDLERS) node[name] = source[name];
  const fieldValue = source.matches("input, select") ? source.value : null;
  updateChildren(node, [...source.childNodes]);
  if (fieldValue !== null && node.value !== fieldValue) node.value = fieldValue;
}

// Nodes with the same tag and data-key stay in place, and so do the focus, selected text and open
// <details> in them.
export function updateChildren(parent, children) {
  const unused = Map.groupBy(parent.childNodes, getIdentity);
  const nodes = listChildren(children).map((child) => {
    const source = child instanceof Node ? child : document.createTextNode(child);
    const node = unused.get(getIdentity(source))?.shift();
    if (node) updateNode(node, source);
    return node ?? source;
  });
  for (const node of [...unused.values()].flat()) node.remove();
  for (const [index, node] of nodes.entries()) {
    if (parent.childNodes[index] !== node) parent.insertBefore(node, parent.childNodes[index] ?? null);
  }
}
