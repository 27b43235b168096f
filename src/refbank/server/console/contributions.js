// Lists of contributions, and the view of one upload: held, rejected, acknowledged or retracted.

import { fetchJson, fetchPages, formatApiPath } from "./api.js";
import * as columns from "./columns.js";
import { createDecisionButton, sendChange } from "./decisions.js";
import {
  createBadge,
  createCallout,
  createElement,
  createFacts,
  createLink,
  createNote,
  createSection,
  createToolbar,
} from "./elements.js";
import { createMessage, formatCount, formatDistance, formatQuantity, formatShare, formatTime } from "./formats.js";
import { createProblemTable } from "./health.js";
import { createReviewButtons, readHeldUploads } from "./held.js";
import { getRetractionRecord } from "./outcomes.js";
import { createWhenLoaded, readEach, readJson } from "./resources.js";
import { formatPartTypeHref } from "./routes.js";
import { createTable, defineNumber, defineText } from "./table.js";

const PERIODS = [
  ["7d", "Last 7 days"],
  ["1d", "Last 24 hours"],
  ["30d", "Last 30 days"],
  ["all", "All"],
];
const NOVELTY_NOTE =
  "Novelty is the largest distance from a contribution to the bank that it joined, over the typical distance then. " +
  "It is always above 1, so compare it with the others. Retracted contributions are omitted.";

function getState(record) {
  if (record.retraction) return ["retracted", "bad"];
  if (record.withdrawals.length > 0) return ["partly withdrawn", "warning"];
  return record.version ? ["in the bank", "good"] : ["awaits a version", "neutral"];
}

// Records may have a `ratio` from the novelty ranking.
export function createContributionTable({ now, partType, stationId }, records, options) {
  return createTable({
    label: "contributions",
    records: records.map((record) => ({ ...record, ...record.receipt })),
    getKey: (record) => record.contribution_id,
    columns: {
      Contribution: columns.CONTRIBUTION_COLUMN,
      Station: !stationId && columns.STATION_COLUMN,
      "Part type": !partType && columns.PART_TYPE_COLUMN,
      State: defineText(
        (r) => getState(r)[0],
        (_, record) => createBadge(...getState(record)),
      ),
      Novelty: defineNumber(
        (r) => r.ratio,
        (ratio) => `${ratio.toFixed(2)} × typical`,
      ),
      "Largest distance": defineNumber((r) => r.novelty?.max_distance, formatDistance),
      "Median distance": defineNumber((r) => r.novelty?.median_distance, formatDistance),
      Rows: defineNumber((r) => r.row_count),
      Version: defineNumber((r) => r.version, String),
      Received: columns.defineAge((r) => r.acknowledged_at, now),
    },
    ...options,
  });
}

// Returns { records, isTruncated }, as of `version` and in ledger order.
export function fetchContributions(partType, version, query, signal) {
  const getCursor = (records) => ({ after_vector_id: records.at(-1).first_vector_id });
  return fetchPages(formatApiPath(partType, "versions", version, "contributions"), query, getCursor, signal);
}

export function createTruncationNotice({ records, isTruncated }) {
  return isTruncated
    ? [createCallout("warning", `Only the oldest ${formatCount(records.length)} of them are listed.`)]
    : [];
}

function createRanking(context, items, select) {
  const limit = context.partType ? 100 : 10;
  const readRanking = ({ part_type: { name }, version }) =>
    readJson(context, name, ["novel-contributions"], {
      revision: version,
      query: { limit },
    });
  const { results, notices } = readEach(
    context,
    items.filter((item) => item.version > 0),
    "Contributions",
    readRanking,
  );
  const rankings = results.map(([, ranking]) => ranking);
  const listRecords = (field) =>
    rankings.flatMap((r) => r[field]).map(({ contribution, ratio }) => ({ ...contribution, ratio }));
  const [records, withdrawn] = ["contributions", "partly_withdrawn"].map(listRecords);
  const sumField = (field) => rankings.reduce((count, ranking) => count + ranking[field], 0);
  const [rankedCount, unrankedCount] = ["ranked_count", "unranked_count"].map(sumField);
  const scope =
    `Of the ${formatCount(rankedCount)} ranked contributions of 30 days, the list and its search cover ` +
    `${context.partType ? "the" : "each part type's"} ${limit} most novel. `;
  const options = {
    searchHint: "Search by station, part type or ID",
    defaultSort: "-Novelty",
    emptyText: "No contribution of the last 30 days is ranked. Stations contribute the parts that operators approve.",
    notices,
    createTools: () => select,
  };
  return [
    createContributionTable(context, records, options),
    createNote(rankedCount > records.length + withdrawn.length && scope, NOVELTY_NOTE),
    unrankedCount > 0 &&
      createNote(`Not ranked: ${formatQuantity(unrankedCount, "contribution")} that joined an empty bank.`),
    withdrawn.length > 0 &&
      createSection(
        "Partly withdrawn",
        createNote("Their farthest rows may have left the bank."),
        createContributionTable(context, withdrawn, {
          label: "partly withdrawn",
          prefix: "withdrawn-",
          defaultSort: "-Novelty",
        }),
      ),
  ];
}

function createLedger(context, item, period, select) {
  const { cache, now, partType, stationId } = context;
  const query = { station_id: stationId, since: columns.computeStartTime(period, now) };
  const key = `ledger ${partType} ${stationId} ${period}`;
  const published = readEach(context, item.version > 0 ? [item] : [], "Contributions", () =>
    cache.read(key, { partType, revision: item.version }, (signal) =>
      fetchContributions(partType, item.version, query, signal),
    ),
  );
  const pending = readEach(context, item.pending_count !== 0 ? [item] : [], "Unpublished contributions", () =>
    readJson(context, partType, ["pending-contributions"]),
  );
  const ledger = published.results[0]?.[1] ?? { records: [] };
  const unpublished = (pending.results[0]?.[1] ?? []).filter(
    ({ receipt }) => !stationId || receipt.station_id === stationId,
  );
  const records = new Map(
    [...unpublished, ...ledger.records].map((record) => [record.receipt.contribution_id, record]),
  );
  return createContributionTable(context, [...records.values()], {
    searchHint: stationId ? "Search by state or ID" : "Search by station, state or ID",
    defaultSort: "Received",
    emptyText: "None arrived in this period.",
    notices: [...published.notices, ...pending.notices, ...createTruncationNotice(ledger)],
    createTools: () => select,
  });
}

export function createContributionList(context, items) {
  if (!context.partType) return createRanking(context, items);
  const choices = [...(context.stationId ? [] : [["novel", "Most novel of 30 days"]]), ...PERIODS];
  const { value, select } = columns.readChoice(context, "show", "Show", choices);
  const id = context.parameters.search?.trim().match(/^[0-9a-f]{32}$/)?.[0]; // The list may not reach back to it.
  return [
    id && createNote("Open the upload ", columns.createContributionLink(context.partType, id)),
    value === "novel" ? createRanking(context, items, select) : createLedger(context, items[0], value, select),
  ];
}

// Nodes accept only such links. This checks again, since a `javascript:` URL would run as the reviewer.
function createImageLink(text) {
  const url = URL.canParse(text) ? new URL(text) : null;
  if (!["http:", "https:"].includes(url?.protocol)) return text;
  return createElement(
    "a",
    { href: url.href, target: "_blank", rel: "noopener noreferrer", title: text },
    `Open on ${url.host}`,
  );
}

function createPartList(context, id) {
  const approvals = readJson(context, context.partType, ["contributions", id, "approvals"], { revision: 0 });
  const createList = (records) =>
    createTable({
      label: "approved parts",
      emptyText: "The upload does not name its parts.",
      records,
      getKey: (approval) => approval.batch_id,
      defaultSort: "Batch",
      columns: {
        Part: defineText((approval) => approval.part_id),
        Image: defineText((approval) => approval.image_url, createImageLink),
        Operator: defineText((approval) => approval.operator),
        Approved: defineNumber((approval) => approval.approved_at, formatTime),
        Batch: defineNumber((approval) => approval.batch_id, String),
      },
    });
  return createSection("Approved parts", createWhenLoaded(approvals, "Its parts", createList));
}

function createHeldUpload(context, item, id) {
  const createDetails = (uploads) => {
    const upload = uploads.find((candidate) => candidate.contribution_id === id);
    if (!upload) return createNote("It has just been decided.");
    const ownCount = uploads.filter((other) => other.station_id === upload.station_id).length;
    const stationHref = formatPartTypeHref(upload.part_type, "stations", upload.station_id);
    const facts = createFacts({
      State: createBadge("held", "warning"),
      Station: columns.createStationLink(upload.part_type, upload.station_id),
      Held: formatTime(upload.held_at),
      Rows: formatCount(upload.row_count),
      "Held from this station": createLink(stationHref, formatQuantity(ownCount, "upload")),
      "Recently accepted from it": createLink(
        stationHref,
        formatQuantity(upload.recent_contribution_ids.length, "upload"),
      ),
    });
    return [
      createCallout("warning", createElement("b", {}, "Why it is held: "), createMessage(upload.reason)),
      createSection(
        "Review",
        facts,
        createNote(
          "Approve it after an intended change, such as a new lens, lighting or supplier. Reject it if the camera or its preprocessing is broken.",
        ),
        createToolbar(createReviewButtons(context, [upload])),
      ),
      createPartList(context, id),
    ];
  };
  return createWhenLoaded(readHeldUploads(context, item), "The held upload", createDetails);
}

function createRetraction({ part_type: name, station_id: stationId, contribution_id: id, row_count: rowCount }) {
  return {
    title: "Retract this contribution?",
    verb: "Retract",
    createDetails: () => [
      createElement(
        "p",
        {},
        createElement("b", {}, `${formatQuantity(rowCount, "row")} from ${stationId}, for ${name}.`),
      ),
      createElement("p", {}, "They leave every later version, also those of its good parts. This cannot be undone."),
    ],
    listSteps: (reason) => [
      {
        key: id,
        partType: name,
        wording: {
          describeOwn: () =>
            "Retracted. If other stations have sent near copies, the part type will show that as a problem.",
          describeEarlier: () => "It had already been retracted",
        },
        listRecords: (record) => [getRetractionRecord(record)],
        send: () => sendChange("PUT", formatApiPath(name, "contributions", id, "retraction"), { body: { reason } }),
      },
    ],
  };
}

function createAcknowledgedUpload(context, record) {
  const { receipt, novelty, retraction } = record;
  const problems = context.problems.get(`${receipt.part_type}/${receipt.contribution_id}`);
  const describeRemoval = (author, time, reason) =>
    createElement("p", {}, `By ${author}, ${formatTime(time)}: ${reason}`);
  const facts = createFacts({
    State: createBadge(...getState(record)),
    Station: columns.createStationLink(receipt.part_type, receipt.station_id),
    Received: formatTime(receipt.acknowledged_at),
    Rows: formatCount(receipt.row_count),
    "First version with it": record.version,
    "Largest distance to the bank": formatDistance(novelty?.max_distance),
    "Median distance": formatDistance(novelty?.median_distance),
    "Rows beyond the coverage radius": formatShare(novelty?.uncovered_fraction),
    Withdrawals:
      record.withdrawals.length > 0 &&
      record.withdrawals.map((w) => describeRemoval(w.withdrawn_by, w.withdrawn_at, w.reason)),
    Retraction: retraction && describeRemoval(retraction.retracted_by, retraction.retracted_at, retraction.reason),
    "First version without it": retraction && (record.retracted_version ?? "not published yet"),
  });
  const button = !retraction && createDecisionButton(context, "Retract…", "danger", () => createRetraction(receipt));
  return [
    problems && createSection("Problems", createProblemTable(context, problems)),
    createSection("Contribution", facts, createToolbar(button)),
    createPartList(context, receipt.contribution_id),
  ];
}

export function createContributionView(context, [item], id) {
  const path = formatApiPath(context.partType, "contributions", id);
  const fetchUpload = (signal) =>
    fetchJson(path, { signal }).catch((error) => (error.review ? { review: error.review } : Promise.reject(error)));
  const entry = context.cache.read(path, { partType: context.partType, refreshesPerRead: 1 }, fetchUpload);
  return createWhenLoaded(entry, "The upload", (upload) => {
    if (!upload.review) return createAcknowledgedUpload(context, upload);
    if (upload.review.state === "held") return createHeldUpload(context, item, id);
    return createSection(
      "Review",
      createFacts({ State: createBadge(upload.review.state, "bad"), Reason: upload.review.reason }),
    );
  });
}
