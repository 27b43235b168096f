// Calls the public HTTP API, and caches what the current view reads.

const READ_TIMEOUT_SECONDS = 15;
export const LONG_TIMEOUT_SECONDS = 120; // for decisions, evaluations and the gate
const PAGE_SIZE = 10_000; // of the API's lists
const MAX_PAGE_COUNT = 5;
// A browser has six connections to a host, and the status and a decision need one each.
const MAX_RUNNING_COUNT = 4;

// `httpStatus` is undefined if the node gave no answer.
export class ApiError extends Error {
  constructor(message, httpStatus, review) {
    super(message);
    Object.assign(this, { httpStatus, review });
  }
}

let firstRefusal = null;

export async function sendRequest(path, options = {}) {
  const { method = "GET", query = {}, body, signal, timeoutSeconds = READ_TIMEOUT_SECONDS } = options;
  const url = new URL(path, location.origin); // The origin omits a credential, which fetch would refuse.
  url.search = new URLSearchParams(Object.entries(query).filter(([, value]) => value != null));
  let response, content;
  try {
    response = await fetch(url, {
      method,
      body: body && JSON.stringify(body),
      headers: { "X-Requested-With": "refbank-console" }, // See check_browser_change in api/console.py.
      signal: AbortSignal.any([AbortSignal.timeout(1000 * timeoutSeconds), ...(signal ? [signal] : [])]),
      cache: "no-store",
    });
    content = await (response.ok ? response.json() : response.json().catch(() => ({})));
  } catch (error) {
    throw new ApiError(
      error.name === "TimeoutError" ? `no answer within ${timeoutSeconds} s` : "the connection failed",
    );
  }
  // Ages use the node's clock, because the browser's may be wrong.
  if (response.ok) return { body: content, now: Date.parse(response.headers.get("Date")) / 1000 };
  const error = new ApiError(content.message ?? `HTTP status ${response.status}`, response.status, content.review);
  // A browser forgets a refused token, so later refusals only say that it is missing.
  throw response.status === 401 ? (firstRefusal ??= error) : error;
}

export async function fetchJson(path, options) {
  return (await sendRequest(path, options)).body;
}

export function formatApiPath(partType, ...segments) {
  return `/v1/part-types/${[partType, ...segments].map(encodeURIComponent).join("/")}`;
}

// `getCursor` returns the query parameters that continue after the records so far.
export async function fetchPages(path, query, getCursor, signal) {
  const records = [];
  for (let index = 0; index < MAX_PAGE_COUNT; index++) {
    const page = await fetchJson(path, { query: { ...query, ...(index > 0 && getCursor(records)) }, signal });
    records.push(...page);
    if (page.length < PAGE_SIZE) return { records, isTruncated: false };
  }
  return { records, isTruncated: true };
}

// Views read synchronously, and are rendered again when a response arrives.
export class ResourceCache {
  #entries = new Map();
  #usedKeys = new Set();
  #queue = [];
  #runningCount = 0;
  #onChange;
  #decisionCount = 0;
  refreshCount = 0;

  constructor(onChange) {
    this.#onChange = onChange;
  }

  // Returns { value, error }; both are undefined while it loads. `load` takes an AbortSignal. It
  // runs again when `revision` changes, after a decision, and at each refresh while it fails.
  read(key, revision, load) {
    if (!this.#entries.has(key)) this.#entries.set(key, {});
    const entry = this.#entries.get(key);
    this.#usedKeys.add(key);
    const tag = `${revision} ${this.#decisionCount}`;
    if (!entry.controller && (entry.tag !== tag || (entry.error && entry.failedRefresh !== this.refreshCount))) {
      Object.assign(entry, { tag, load, controller: new AbortController() });
      this.#queue.push(entry);
    }
    return entry;
  }

  invalidate() {
    this.#decisionCount++;
  }

  // Drops what the view has not read since the last call, and starts the queued requests.
  finishRendering() {
    for (const [key, entry] of this.#entries) {
      if (this.#usedKeys.has(key)) continue;
      entry.controller?.abort();
      this.#entries.delete(key);
    }
    this.#usedKeys.clear();
    while (this.#runningCount < MAX_RUNNING_COUNT && this.#queue.length > 0) this.#drainQueue();
  }

  async #drainQueue() {
    this.#runningCount++;
    for (let entry; (entry = this.#queue.shift());) {
      if (entry.controller.signal.aborted) continue;
      try {
        Object.assign(entry, { value: await entry.load(entry.controller.signal), error: undefined });
      } catch (error) {
        Object.assign(entry, { error, failedRefresh: this.refreshCount });
      }
      entry.controller = null;
      this.#onChange();
    }
    this.#runningCount--;
  }
}
