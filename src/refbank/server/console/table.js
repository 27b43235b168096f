// A table whose search, order and page are in the URL. It renders one page, whatever its length.

import { createElement, createLink, createNote, createSelect, createToolbar, isEmpty } from "./elements.js";
import { formatCount } from "./formats.js";
import { formatChangedHref, readRoute, replaceParameters } from "./routes.js";

const PAGE_ROW_COUNT = 25;
const MAX_UNSEARCHED_ROW_COUNT = 10; // for a table without `searchHint`
const LONG_WORD_PATTERN = /\S{17}/; // A cell breaks such a word anywhere, and no shorter name.
const NARROW_SCREEN = matchMedia("(max-width: 50rem)");
const COLLATOR = new Intl.Collator("en", { numeric: true });

// A column's `getValue` gives a string, which is searched, a number or null. Rows are sorted by it,
// or by `getRank`. `createCell` takes the value and the record.
export function defineText(getValue, createCell = (value) => value, getRank = getValue) {
  return { getValue, createCell, getRank, isNumeric: false };
}

export function defineNumber(getValue, createCell = formatCount) {
  return { getValue, createCell, getRank: getValue, isNumeric: true };
}

// For messages, which get the table's spare width.
export function defineProse(getValue, createCell) {
  return { ...defineText(getValue, createCell), isProse: true };
}

function selectMatches(records, columns, searchText) {
  const words = searchText.toLowerCase().split(/\s+/).filter(Boolean);
  if (words.length === 0) return records;
  const searched = columns.filter((column) => !column.isNumeric);
  return records.filter((record) => {
    const text = searched
      .map((column) => column.getValue(record) ?? "")
      .join("\n")
      .toLowerCase();
    return words.every((word) => text.includes(word));
  });
}

// For a table whose matches are decided together. It searches no prose, which can name other stations.
// A word matches the start of a name's segment, or only whole names if it equals one and has no "*".
function selectNamedMatches(records, columns, searchText) {
  const searched = columns.filter((column) => !column.isNumeric && !column.isProse);
  const listNames = (record) => searched.map((column) => (column.getValue(record) ?? "").toLowerCase());
  const allNames = new Set(records.flatMap(listNames));
  const words = searchText.toLowerCase().split(/\s+/).filter(Boolean);
  const isMatch = (word, name) =>
    allNames.has(word)
      ? name === word
      : ["-", "_", "."].some((separator) => (separator + name).includes(separator + word.replace(/\*$/, "")));
  return records.filter((record) => words.every((word) => listNames(record).some((name) => isMatch(word, name))));
}

function compareRanks(a, b) {
  return typeof a === "string" ? COLLATOR.compare(a, b) : a - b;
}

// Missing values come last in both directions. Equal ones are in the order of the first column.
function sortRecords(records, column, isDescending, firstColumn) {
  const sign = isDescending ? -1 : 1;
  return records
    .map((record) => ({ record, rank: column.getRank(record), tieRank: firstColumn.getRank(record) }))
    .sort(
      (a, b) =>
        isEmpty(a.rank) - isEmpty(b.rank) ||
        (isEmpty(a.rank) ? 0 : sign * compareRanks(a.rank, b.rank)) ||
        compareRanks(a.tieRank ?? "", b.tieRank ?? ""),
    )
    .map(({ record }) => record);
}

function createSearch(label, hint, text, setText) {
  const openFirstRow = (event) => {
    if (event.key === "Enter") event.target.closest(".table").querySelector("tbody a[href^='#']")?.click();
  };
  return createElement("input", {
    type: "search",
    "aria-label": `Search the ${label}`,
    placeholder: hint || "Search",
    title: "Press / to search, and Enter to open the first row",
    autocapitalize: "off",
    spellcheck: "false",
    value: text,
    oninput: (event) => setText(event.target.value),
    onkeydown: openFirstRow,
  });
}

function createPager(parameter, page, pageCount) {
  const createPageLink = (text, target) => {
    const href = formatChangedHref({ [parameter]: target > 1 ? target : null });
    const isAvailable = target >= 1 && target <= pageCount;
    const showTop = (event) => event.target.closest(".table").scrollIntoView();
    return createElement("a", { class: "button", href: isAvailable && href, "data-key": text, onclick: showTop }, text);
  };
  const position = createElement("span", {}, `Page ${formatCount(page)} of ${formatCount(pageCount)}`);
  const links = [createPageLink("Previous", page - 1), position, createPageLink("Next", page + 1)];
  return createElement("nav", { class: "pager", "aria-label": "Pages" }, links);
}

function getColumnClass(column) {
  return column.isNumeric ? "number" : column.isProse ? "prose" : null;
}

// On a phone, and wherever its columns do not fit, a table shows each row as a block of labeled values.
// It keeps that layout until its width changes, so that a refresh does not move the page.
export function fitTables() {
  for (const table of document.querySelectorAll(".table")) {
    const [width, scroller] = [String(table.clientWidth), table.querySelector(".scroller")];
    if (table.dataset.stackedWidth === width) continue;
    if (NARROW_SCREEN.matches) {
      table.dataset.stackedWidth = width;
      continue;
    }
    delete table.dataset.stackedWidth;
    if (scroller?.scrollWidth > scroller?.clientWidth) table.dataset.stackedWidth = width;
  }
}

// `columns` maps each heading to its definition; one without any value is omitted. `defaultSort` is
// a heading, after "-" for descending order. `prefix` separates the parameters of several tables.
// `createTools` takes the records of the page, and all that match the search. `notices` say what
// `records` may lack.
export function createTable(options) {
  const { label, records, getKey, defaultSort, searchHint, emptyText, createTools, notices = [] } = options;
  const [prefix, isIncomplete] = [options.prefix ?? "", notices.length > 0];
  const { parameters } = readRoute();
  const [searchKey, sortKey, pageKey] = ["search", "sort", "page"].map((name) => prefix + name);
  const formatSort = (text) => text.toLowerCase().replaceAll(" ", "-");
  const columns = Object.entries(options.columns)
    .filter(([, column]) => column && records.some((record) => !isEmpty(column.getValue(record))))
    .map(([heading, column]) => ({ ...column, heading, name: formatSort(heading) }));

  const findColumn = (sort) => columns.find((column) => column.name === sort?.replace(/^-/, ""));
  const sort = [parameters[sortKey], formatSort(defaultSort)].find(findColumn) ?? columns[0]?.name ?? "";
  const [sorted, isDescending, searchText] = [findColumn(sort), sort.startsWith("-"), parameters[searchKey] ?? ""];
  const select = options.searchesNames ? selectNamedMatches : selectMatches;
  const matches = sortRecords(select(records, columns, searchText), sorted, isDescending, columns[0]);
  const pageCount = Math.max(Math.ceil(matches.length / PAGE_ROW_COUNT), 1);
  const page = Math.min(Math.max(parseInt(parameters[pageKey]) || 1, 1), pageCount);

  const createHeading = (column) => {
    const isNextDescending = column === sorted ? !isDescending : column.isNumeric;
    const href = formatChangedHref({ [sortKey]: (isNextDescending ? "-" : "") + column.name, [pageKey]: null });
    const order = column === sorted && (isDescending ? "descending" : "ascending");
    const attributes = { scope: "col", class: getColumnClass(column), "aria-sort": order, "data-key": column.name };
    return createElement("th", attributes, createLink(href, column.heading));
  };
  const createCell = (record, column) => {
    const value = column.getValue(record);
    const className = getColumnClass(column) ?? (LONG_WORD_PATTERN.test(value ?? "") ? "long" : null);
    const attributes = { class: className, "data-label": column.heading, "data-key": column.name };
    return createElement("td", attributes, !isEmpty(value) && column.createCell(value, record));
  };
  const shown = matches.slice((page - 1) * PAGE_ROW_COUNT, page * PAGE_ROW_COUNT);
  const rows = shown.map((record) =>
    createElement(
      "tr",
      { "data-key": getKey(record) },
      columns.map((c) => createCell(record, c)),
    ),
  );
  const head = createElement("thead", {}, createElement("tr", {}, columns.map(createHeading)));
  const table = createElement("table", { "aria-label": label }, head, createElement("tbody", {}, rows));

  const change = (key) => (value) => replaceParameters({ [key]: value, [pageKey]: null });
  const sorts = columns.flatMap(({ name, heading }) => [
    [name, `${heading} ↑`],
    [`-${name}`, `${heading} ↓`],
  ]);
  const total = `${isIncomplete ? "at least " : ""}${formatCount(records.length)}`;
  const isSearched = searchHint || searchText || records.length > MAX_UNSEARCHED_ROW_COUNT;
  const toolbar = createToolbar(
    isSearched && [
      createSearch(label, searchHint, searchText, change(searchKey)),
      records.length > 1 && createSelect("Sort by", sorts, sort, change(sortKey), "narrow-only"),
      createElement(
        "output",
        { class: "muted" },
        searchText ? `${formatCount(matches.length)} of ${total}` : `${total} in all`,
      ),
    ],
    createElement("span", { class: "tools" }, createTools?.(shown, matches)),
  );
  return createElement(
    "div",
    { class: "table", "data-key": label },
    toolbar,
    createElement("div", { "data-key": "notices" }, notices),
    rows.length > 0 && createElement("div", { class: "scroller", "data-key": "rows" }, table),
    records.length > 0 && rows.length === 0 && createNote("Nothing matches the search."),
    records.length === 0 && !isIncomplete && createNote(emptyText ?? "None."),
    pageCount > 1 && createPager(pageKey, page, pageCount),
  );
}
