// The URL's fragment holds the view with its search, order and page, so each has a link.

function formatFragment(path, parameters) {
  const entries = Object.entries(parameters).filter(([, value]) => (value ?? "") !== "");
  return `#${path}${entries.length > 0 ? `?${new URLSearchParams(entries)}` : ""}`;
}

// Names need no escaping in a path, since they have only letters, digits, ".", "_" and "-".
export function readRoute() {
  const [, path, query] = location.hash.match(/^#?([^?]*)\??(.*)/s);
  const segments = path.split("/").filter(Boolean);
  return { path: `/${segments.join("/")}`, segments, parameters: Object.fromEntries(new URLSearchParams(query)) };
}

export function formatHref(segments, parameters = {}) {
  return formatFragment(`/${segments.join("/")}`, parameters);
}

export function formatPartTypeHref(name, ...segments) {
  return formatHref(["part-types", name, ...segments]);
}

// Returns the link to the current view with other parameters. A null value removes one.
export function formatChangedHref(changes) {
  const { path, parameters } = readRoute();
  return formatFragment(path, { ...parameters, ...changes });
}

// Adds no entry to the browser's history.
export function replaceParameters(changes) {
  const url = new URL(document.URL); // Unlike `location`, it keeps a user name, which must match.
  url.hash = formatChangedHref(changes);
  history.replaceState(null, "", url);
  dispatchEvent(new HashChangeEvent("hashchange"));
}
