// The audit log of one part type, or of all.

import { fetchPages, formatApiPath } from "./api.js";
import { computeStartTime, createContributionLink, createPartTypeLink, readChoice } from "./columns.js";
import { createTruncationNotice } from "./contributions.js";
import { createBadge } from "./elements.js";
import { formatKind, formatTime } from "./formats.js";
import { createWhenLoaded, formatStatusRevision, readEach } from "./resources.js";
import { createTable, defineNumber, defineProse, defineText } from "./table.js";

const PERIODS = [
  ["30d", "Last 30 days"],
  ["1d", "Last 24 hours"],
  ["7d", "Last 7 days"],
  ["all", "All"],
];
const REFRESHES_PER_READ = 3; // for the logs of several part types

function createDescription(description, { part_type: name }) {
  const pieces = description.split(/contribution_id=([0-9a-f]{32})/);
  return pieces.map((text, index) => (index % 2 ? ["contribution ", createContributionLink(name, text)] : text));
}

export function createAuditList(context, items) {
  const { cache, credential, now, partType, partTypes } = context;
  const { value: period, select } = readChoice(context, "period", "Show", PERIODS);
  const query = { since: computeStartTime(period, now) };
  const refreshesPerRead = partType ? 1 : REFRESHES_PER_READ;
  const readLog = (path, policy) =>
    cache.read(`${path} ${period}`, { refreshesPerRead, ...policy }, (signal) =>
      fetchPages(path, query, ({ length }) => ({ offset: length }), signal),
    );
  // The cluster's own log has credentials and deleted part types. A limited credential may not read it.
  const own = partType || credential.part_types ? null : readLog("/v1/audit-entries");
  const { results, notices } = readEach(context, items, "Entries", (item) =>
    readLog(formatApiPath(item.part_type.name, "audit-entries"), {
      partType: item.part_type.name,
      revision: formatStatusRevision(item),
    }),
  );
  const logs = [...results.map(([, log]) => log), ...(own?.value ? [own.value] : [])];
  if (own && (own.error || !own.value)) notices.push(createWhenLoaded(own, "The cluster's own entries", () => null));
  const getKey = (entry) => `${entry.part_type} ${entry.entry_id}`;
  return createTable({
    label: "audit entries",
    searchHint: "Search by person, action, subject or reason",
    emptyText: "No decision was made in this period.",
    notices: [...notices, ...logs.flatMap(createTruncationNotice)],
    records: [...new Map(logs.flatMap((log) => log.records).map((entry) => [getKey(entry), entry])).values()],
    getKey,
    defaultSort: "-Time",
    createTools: () => select,
    columns: {
      Action: defineText(
        (entry) => formatKind(entry.action),
        (text) => createBadge(text, "neutral"),
      ),
      Time: defineNumber((entry) => entry.created_at, formatTime),
      "Part type":
        !partType &&
        defineText(
          (entry) => entry.part_type,
          (name) => (partTypes.has(name) ? createPartTypeLink(name) : name),
        ),
      By: defineText((entry) => (entry.operator ? `${entry.operator} at ${entry.author}` : entry.author)),
      Subject: defineProse((entry) => entry.description, createDescription),
      Reason: defineProse((entry) => entry.reason),
    },
  });
}
