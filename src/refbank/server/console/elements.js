// Builds and updates elements. Values enter the page only as text nodes, never as markup.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.filter((child) => (child ?? "") !== ""));
  return element;
}

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(element, attributes, children);
}

export function createFlagged(text, isBad) {
  return createElement("span", isBad ? { class: "bad" } : {}, text);
}

export function createNote(text) {
  return createElement("p", { class: "muted" }, text);
}

export function createUnbroken(...children) {
  return createElement("span", { class: "unbroken" }, ...children);
}

// `columns` maps each heading to a function from a record to its cell. Empty columns are omitted.
export function createTable(columns, records, getKey) {
  const cells = Object.entries(columns)
    .map(([heading, getCell]) => [heading, records.map(getCell)])
    .filter(([, values]) => values.some((value) => (value ?? "") !== ""));
  const headings = cells.map(([heading]) => createElement("th", {}, heading));
  const rows = records.map((record, index) =>
    createElement(
      "tr",
      { "data-key": getKey(record) },
      ...cells.map(([heading, values]) => createElement("td", { "data-label": heading }, values[index])),
    ),
  );
  const head = createElement("thead", {}, createElement("tr", {}, ...headings));
  return createElement("table", {}, head, createElement("tbody", {}, ...rows));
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
    if (name !== "open" && !source.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) node.setAttribute(name, value);
  updateChildren(node, [...source.childNodes]);
}

// Nodes with the same tag and data-key stay in place, and so do the focus, selected text and open
// <details> in them.
export function updateChildren(parent, sources) {
  const unused = Map.groupBy(parent.childNodes, getIdentity);
  const nodes = sources.map((source) => {
    const node = unused.get(getIdentity(source))?.shift();
    if (node) updateNode(node, source);
    return node ?? source;
  });
  for (const node of [...unused.values()].flat()) node.remove();
  for (const [index, node] of nodes.entries()) {
    if (parent.childNodes[index] !== node) parent.insertBefore(node, parent.childNodes[index] ?? null);
  }
}

export function formatDuration(seconds) {
  if (seconds < 120) return `${Math.max(Math.round(seconds), 0)} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  if (seconds < 172800) return `${Math.round(seconds / 3600)} h`;
  return `${Math.round(seconds / 86400)} d`;
}

export function formatCount(count) {
  return count.toLocaleString("en");
}
