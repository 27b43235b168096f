// Uploads that await a review, and the decisions on them.

import { formatApiPath } from "./api.js";
import { CONTRIBUTION_COLUMN, PART_TYPE_COLUMN, STATION_COLUMN, defineAge } from "./columns.js";
import { createDecisionButton, sendChange } from "./decisions.js";
import { createElement } from "./elements.js";
import { createMessage, formatNames, formatQuantity } from "./formats.js";
import { readEach, readJson } from "./resources.js";
import { createTable, defineNumber, defineProse } from "./table.js";

const WAITING_LIMIT_SECONDS = 900; // as in deploy/alerts.yml

export function countHeldUploads(items) {
  return items.reduce((count, item) => count + (item.held_count ?? 0), 0);
}

export function readHeldUploads(context, { part_type: { name } }) {
  return readJson(context, formatApiPath(name, "held-contributions"));
}

function createScope(uploads, consequence) {
  const listNames = (field) => formatNames([...new Set(uploads.map((upload) => upload[field]))]);
  const rowCount = uploads.reduce((count, upload) => count + upload.row_count, 0);
  const scope = `${formatQuantity(rowCount, "row")} from ${listNames("station_id")}, for ${listNames("part_type")}.`;
  return [createElement("p", {}, createElement("b", {}, scope)), createElement("p", {}, consequence)];
}

function listUploadSteps(uploads, resource, options) {
  return uploads.map(({ part_type: name, contribution_id: id }) => ({
    key: id,
    send: () => sendChange("PUT", formatApiPath(name, "contributions", id, resource), options),
  }));
}

function createApproval(uploads) {
  const subject = formatQuantity(uploads.length, "upload");
  const consequence =
    "The next version counts these patches as normal at every station, and similar uploads then pass.";
  return {
    title: `Approve ${subject}?`,
    verb: "Approve",
    createDetails: () => createScope(uploads, consequence),
    listSteps: (reason) => listUploadSteps(uploads, "approval", { query: { reason } }),
    outcome: `Approved ${subject}.`,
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
      isPrerequisite: true,
      send: () => sendChange("POST", formatApiPath(name, "retractions"), { body: { reason, contribution_ids: ids } }),
    }));
  return {
    title: `Reject ${subject}?`,
    verb: "Reject",
    createDetails: () => createScope(uploads, consequence),
    option: recentCount > 0 && { text: `Also retract ${recent}, which may have the same fault` },
    listSteps: (reason, retractsRecent) => [
      ...(retractsRecent ? listRetractionSteps(reason) : []),
      ...listUploadSteps(uploads, "rejection", { body: { reason } }),
    ],
    outcome: `Rejected ${subject}.`,
  };
}

export function createReviewButtons(context, uploads, suffix = "") {
  return [
    createDecisionButton(context, `Approve${suffix}…`, "primary", () => createApproval(uploads)),
    createDecisionButton(context, `Reject${suffix}…`, "danger", () => createRejection(uploads)),
  ];
}

export function createHeldList(context, items) {
  const { now, partType, stationId } = context;
  const holding = items.filter((item) => item.held_count !== 0); // It is null without a quorum.
  const { results, notices } = readEach(context, holding, "Held uploads", (item) => readHeldUploads(context, item));
  const formatSuffix = (count) => (count === 1 ? " this upload" : ` these ${formatQuantity(count, "upload")}`);
  return createTable({
    label: "held uploads",
    prefix: stationId && "held-",
    searchHint: !stationId && "Search by station, part type or reason",
    emptyText: "No upload awaits a review.",
    notices,
    records: results
      .flatMap(([, uploads]) => uploads)
      .filter((upload) => !stationId || upload.station_id === stationId),
    getKey: (upload) => upload.contribution_id,
    defaultSort: "-Held",
    createTools: (matches) => matches.length > 0 && createReviewButtons(context, matches, formatSuffix(matches.length)),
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
