// Reads for views, with notices that keep an incomplete list from passing for the whole.
//
// Every view takes a `context`: the cluster's `status`, its time `now`, the caller's `credential`,
// `partTypes` by name, `problems` by subject, the URL's `parameters` and the `cache`.

import { fetchJson } from "./api.js";
import { createCallout, createLink, createNote } from "./elements.js";
import { createMessage, formatCount, formatNames } from "./formats.js";
import { formatChangedHref } from "./routes.js";

const MAX_PART_TYPE_COUNT = 100; // Each costs a request, so the user must ask for more.

// Without `revision`, the resource is read again at each refresh.
export function readJson({ cache }, path, { revision = cache.refreshCount, ...options } = {}) {
  const key = `${path} ${JSON.stringify(options.query ?? {})}`;
  return cache.read(key, revision, (signal) => fetchJson(path, { ...options, signal }));
}

export function createWhenLoaded({ value, error }, subject, createContent) {
  const state = value === undefined ? "could not be read" : "may be outdated";
  const notice = error && createCallout("bad", `${subject} ${state}: `, createMessage(error.message));
  return value === undefined ? (notice ?? createNote("Loading…")) : [notice, createContent(value)];
}

function describeState({ value, error }, hasQuorum) {
  if (value !== undefined) return error ? "may be outdated" : null;
  return error || !hasQuorum ? "are unknown" : "are loading";
}

// Calls `read` for each part type in `items`. Returns the [item, value] pairs that have arrived.
export function readEach({ status, parameters }, items, subject, read) {
  const notices = [];
  if (items.length > MAX_PART_TYPE_COUNT && parameters.read !== "all") {
    const link = createLink(formatChangedHref({ read: "all" }), `Read all ${formatCount(items.length)}`);
    const text = `${subject} are listed for the ${MAX_PART_TYPE_COUNT} part types with the newest versions. `;
    notices.push(createCallout("neutral", text, link));
    items = items.toSorted((a, b) => b.published_at - a.published_at).slice(0, MAX_PART_TYPE_COUNT);
  }
  const entries = items.map((item) => [item, read(item)]);
  for (const [state, group] of Map.groupBy(entries, ([, entry]) => describeState(entry, status.has_quorum))) {
    if (state === null) continue;
    const text = `${subject} of ${formatNames(group.map(([item]) => item.part_type.name))} ${state}`;
    const cause = status.has_quorum ? `: ${group[0][1].error?.message}` : " without a quorum.";
    notices.push(state === "are loading" ? createNote(`${text}…`) : createCallout("bad", text, createMessage(cause)));
  }
  const results = entries.flatMap(([item, { value }]) => (value === undefined ? [] : [[item, value]]));
  const isLoading = entries.some(([, entry]) => describeState(entry, status.has_quorum) === "are loading");
  return { results, notices, isLoading };
}
