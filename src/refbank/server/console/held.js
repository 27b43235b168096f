// Uploads that await a review, and the decisions on them.

import { formatApiPath } from "./api.js";
import { CONTRIBUTION_COLUMN, PART_TYPE_COLUMN, STATION_COLUMN, defineAge } from "./columns.js";
import { createDecisionButton, sendChange } from "./decisions.js";
import { createElement } from "./elements.js";
import { createMessage, formatQuantity } from "./formats.js";
import { defineWording, getRetractionRecord } from "./outcomes.js";
import { formatStatusRevision, readEach, readJson } from "./resources.js";
import { replaceParameters } from "./routes.js";
import { createTable, defineNumber, defineProse } from "./table.js";

const WAITING_LIMIT_SECONDS = 900; // as in deploy/alerts.yml
const RETRACTION_WORDING = defineWording("retracted", "contribution");

// The uploads that matched when the reviewer last opened, searched, sorted or paged the list.
let selectedIds = new Set();
addEventListener("hashchange", () => (selectedIds = new Set()));

export function countHeldUploads(items) {
  return items.reduce((count, item) => count + (item.held_count ?? 0), 0);
}

export function readHeldUploads(context, item) {
  const options = { revision: formatStatusRevision(item), refreshesPerRead: 1 };
  return readJson(context, item.part_type.name, ["held-contributions"], options);
}

function createScope(uploads, consequence) {
  const rowCount = uploads.reduce((count, upload) => count + upload.row_count, 0);
  const createItem = ({ contribution_id: id, station_id: stationId, part_type: name, row_count: count }) =>
    createElement("li", {}, `${id.slice(0, 8)}: ${formatQuantity(count, "row")} from ${stationId}, for ${name}`);
  return [
    createElement("ul", { "aria-label": "Uploads" }, uploads.map(createItem)),
    createElement("p", {}, createElement("b", {}, `${formatQuantity(rowCount, "row")} in all. `), consequence),
  ];
}

function listUploadSteps(uploads, resource, options, outcome) {
  return uploads.map(({ part_type: name, contribution_id: id }) => ({
    key: id,
    partType: name,
    send: () => sendChange("PUT", formatApiPath(name, "contributions", id, resource), options),
    ...outcome,
  }));
}

const APPROVAL_OUTCOME = {
  wording: defineWording("approved", "upload"),
  listRecords: async ({ part_type: name, contribution_id: id }, readEntries) => [
    (await readEntries(name, "approval")).findLast((entry) => entry.description.includes(id)),
  ],
};
const REJECTION_OUTCOME = {
  wording: defineWording("rejected", "upload"),
  listRecords: ({ rejection }) => [{ author: rejection.rejected_by, reason: rejection.reason }],
};

function createApproval(uploads) {
  const subject = formatQuantity(uploads.length, "upload");
  const consequence =
    "The next version counts these patches as normal at every station, and similar uploads then pass.";
  return {
    title: `Approve ${subject}?`,
    verb: "Approve",
    createDetails: () => createScope(uploads, consequence),
    listSteps: (reason) => listUploadSteps(uploads, "approval", { query: { reason } }, APPROVAL_OUTCOME),
  };
}

function createRejection(uploads) {
  const subject = formatQuantity(uploads.length, "upload");
  const consequence = "The cluster deletes these patches, and the station quarantines them. This cannot be undone.";
  const recentIds = [...Map.groupBy(uploads, (upload) => upload.part_type)]
    .map(([name, group]) => [name, [...new Set(group.flatMap((upload) => upload.recent_contribution_ids))]])
    .filter(([, ids]) => ids.length > 0);
  const recentCount = recentIds.reduce((count, [, ids]) => count + ids.length, 0);
  const recent = `the ${formatQuantity(recentCount, "contribution")} accepted from the same source since 24 hours before the hold`;
  // Retractions come first, because the list no longer offers them once the upload is rejected.
  const listRetractionSteps = (reason) =>
    recentIds.map(([name, ids]) => ({
      key: `retractions of ${name}`,
      partType: name,
      isPrerequisite: true,
      wording: RETRACTION_WORDING,
      listRecords: (records) => records.map(getRetractionRecord),
      send: () => sendChange("POST", formatApiPath(name, "retractions"), { body: { reason, contribution_ids: ids } }),
    }));
  return {
    title: `Reject ${subject}?`,
    verb: "Reject",
    createDetails: () => createScope(uploads, consequence),
    option: recentCount > 0 && { text: `Also retract ${recent}, which may have the same fault` },
    listSteps: (reason, retractsRecent) => [
      ...(retractsRecent ? listRetractionSteps(reason) : []),
      ...listUploadSteps(uploads, "rejection", { body: { reason } }, REJECTION_OUTCOME),
    ],
  };
}

export function createReviewButtons(context, uploads, suffix = "") {
  return [
    createDecisionButton(context, `Approve${suffix}…`, "primary", () => createApproval(uploads)),
    createDecisionButton(context, `Reject${suffix}…`, "danger", () => createRejection(uploads)),
  ];
}

// The buttons decide on no other page's uploads, and a refresh adds none to them.
function createBulkButtons(context, shown, matches, isLoading) {
  if (selectedIds.size === 0 && !isLoading) selectedIds = new Set(matches.map((upload) => upload.contribution_id));
  const uploads = shown.filter((upload) => selectedIds.has(upload.contribution_id));
  const newCount = selectedIds.size > 0 ? shown.length - uploads.length : 0;
  const suffix = uploads.length === 1 ? " this upload" : ` these ${formatQuantity(uploads.length, "upload")}`;
  const attributes = { "data-key": "include", onclick: () => replaceParameters({}) };
  return [
    newCount > 0 && createElement("button", attributes, `Include ${formatQuantity(newCount, "new upload")}`),
    uploads.length > 0 && createReviewButtons(context, uploads, suffix),
  ];
}

export function createHeldList(context, items) {
  const { now, partType, stationId } = context;
  const holding = items.filter((item) => item.held_count !== 0); // It is null without a quorum.
  const { results, notices, isLoading } = readEach(context, holding, "Held uploads", (item) =>
    readHeldUploads(context, item),
  );
  return createTable({
    label: "held uploads",
    prefix: stationId && "held-",
    searchHint: !stationId && "Search by station or part type",
    searchesNames: true,
    emptyText: "No upload awaits a review.",
    notices,
    records: results
      .flatMap(([, uploads]) => uploads)
      .filter((upload) => !stationId || upload.station_id === stationId),
    getKey: (upload) => upload.contribution_id,
    defaultSort: "-Held",
    createTools: (shown, matches) => createBulkButtons(context, shown, matches, isLoading),
    columns: {
      Upload: CONTRIBUTION_COLUMN,
      Station: !stationId && STATION_COLUMN,
      "Part type": !partType && PART_TYPE_COLUMN,
      Held: defineAge((upload) => upload.held_at, now, WAITING_LIMIT_SECONDS),
      Rows: defineNumber((upload) => upload.row_count),
      Why: defineProse((upload) => upload.reason, createMessage),
    },
  });
}
