// Calls the public HTTP API.

const READ_TIMEOUT_SECONDS = 15;
export const LONG_TIMEOUT_SECONDS = 120; // for decisions, evaluations and the gate
const PAGE_SIZE = 10_000; // of the API's lists
const MAX_PAGE_COUNT = 5;
const REFUSAL_STATUSES = [400, 401, 403, 404, 409, 413]; // After any other failure, a change may be applied.

// `httpStatus` is undefined if the node gave no answer.
export class ApiError extends Error {
  constructor(message, httpStatus, review) {
    super(message);
    Object.assign(this, { httpStatus, review, isRefusal: REFUSAL_STATUSES.includes(httpStatus) });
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
  const lacksQuorum = response.status === 503 && response.headers.has("Refbank-No-Quorum");
  const message = lacksQuorum ? "the cluster has no quorum" : (content.message ?? `HTTP status ${response.status}`);
  const error = new ApiError(message, response.status, content.review);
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
