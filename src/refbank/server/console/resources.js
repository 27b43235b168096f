// Reads for views, with notices that keep an incomplete or outdated list from passing for the whole.
//
// Every view takes a `context`: the cluster's `status`, its time `now`, the caller's `credential`,
// `partTypes` by name, `problems` by subject, the URL's `parameters` and the `cache`.

import { fetchJson, formatApiPath } from "./api.js";
import { createCallout, createNote } from "./elements.js";
import { createMessage, formatNames, formatTime } from "./formats.js";

// Without `revision`, the resource is read again at each refresh. See ResourceCache.read.
export function readJson({ cache }, partType, segments, options = {}) {
  const { revision, refreshesPerRead = revision === undefined ? 1 : Infinity, query, timeoutSeconds } = options;
  const path = formatApiPath(partType, ...segments);
  return cache.read(`${path} ${JSON.stringify(query ?? {})}`, { partType, revision, refreshesPerRead }, (signal) =>
    fetchJson(path, { query, timeoutSeconds, signal }),
  );
}

// It changes with most of a part type's decisions, so that their lists are read before the others.
export function formatStatusRevision(item) {
  const fields = ["version", "stable_version", "promotion_policy", "held_count", "oldest_held_at"];
  return fields.map((field) => item[field]).join(" ");
}

function describeOutdated(entries) {
  const currentAt = entries.reduce((time, entry) => Math.min(time, entry.currentAt), Infinity);
  return `may be outdated (as of ${formatTime(currentAt)})`;
}

export function createWhenLoaded(entry, subject, createContent) {
  const { value, error } = entry;
  const state = value === undefined ? "could not be read" : describeOutdated([entry]);
  const notice = error && createCallout("bad", `${subject} ${state}: `, createMessage(error.message));
  return value === undefined ? (notice ?? createNote("Loading…")) : [notice, createContent(value)];
}

function getState({ value, error }, hasQuorum) {
  if (value !== undefined) return error ? "outdated" : "current";
  return error || !hasQuorum ? "unknown" : "loading";
}

function compareActivity(a, b) {
  return b.stations.length - a.stations.length || b.published_at - a.published_at;
}

// Calls `read` for each part type in `items`, the most active first. Returns the [item, value] pairs
// that have arrived.
export function readEach({ status }, items, subject, read) {
  const entries = items.toSorted(compareActivity).map((item) => [item, read(item)]);
  const groups = Map.groupBy(entries, ([, entry]) => getState(entry, status.has_quorum));
  groups.delete("current");
  const notices = [...groups].map(([state, group]) => {
    const text = `${subject} of ${formatNames(group.map(([item]) => item.part_type.name))}`;
    if (state === "loading") return createNote(`${text} are loading…`);
    const description = state === "unknown" ? "are unknown" : describeOutdated(group.map(([, entry]) => entry));
    const cause = status.has_quorum ? `: ${group[0][1].error.message}` : " without a quorum.";
    return createCallout("bad", `${text} ${description}`, createMessage(cause));
  });
  const results = entries.flatMap(([item, { value }]) => (value === undefined ? [] : [[item, value]]));
  return { results, notices, isLoading: groups.has("loading") };
}
