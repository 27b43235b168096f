// Reads the stations' verdict counts, and says what they may lack.

import { LONG_TIMEOUT_SECONDS, fetchJson, formatApiPath } from "./api.js";
import { computeStartTime } from "./columns.js";
import { createCallout, createElement } from "./elements.js";
import { createMessage, formatNames, formatQuantity, formatTime } from "./formats.js";
import { readEach } from "./resources.js";

export const HOUR_SECONDS = 3600;
const REFRESHES_PER_READ = 3;
const MAX_LISTED_ERROR_COUNT = 25;
const COUNTERS = ["pass_count", "fail_count", "not_inspected_count"];
const PACKED_ROW_LENGTH = 1 + COUNTERS.length;

// Returns one row for each value of `field`.
function sumRowsBy(rows, field) {
  const sums = new Map();
  for (const row of rows) {
    if (!sums.has(row[field])) sums.set(row[field], { [field]: row[field] });
    const sum = sums.get(row[field]);
    for (const counter of COUNTERS) sum[counter] = (sum[counter] ?? 0) + row[counter];
  }
  return [...sums.values()];
}

// 90 days of 3,000 part types have 6 million rows, which would take too much memory as objects.
function packHours(rows) {
  return Uint32Array.from(rows.flatMap((row) => [row.hour / HOUR_SECONDS, ...COUNTERS.map((name) => row[name])]));
}

function sumPackedHours(arrays) {
  const sums = new Map();
  for (const array of arrays) {
    for (let offset = 0; offset < array.length; offset += PACKED_ROW_LENGTH) {
      let sum = sums.get(array[offset]);
      if (!sum) sums.set(array[offset], (sum = COUNTERS.map(() => 0)));
      for (let index = 0; index < sum.length; index++) sum[index] += array[offset + 1 + index];
    }
  }
  return [...sums].map(([hour, sum]) => ({
    hour: hour * HOUR_SECONDS,
    ...Object.fromEntries(COUNTERS.map((name, index) => [name, sum[index]])),
  }));
}

// Returns the packed `hours`, and by field the `rows` of the period and the `recentRows` of the
// current and the previous hour. `gaps` has each reply without its rows.
async function fetchCounts(name, { period, fields, filters }, now, signal) {
  const [since, recentSince] = [computeStartTime(period, now), (Math.floor(now / HOUR_SECONDS) - 1) * HOUR_SECONDS];
  const gaps = [];
  const fetchRows = async (groupBy, start) => {
    const query = { ...filters, since: start, until: now + HOUR_SECONDS, group_by: groupBy };
    const options = { query, signal, timeoutSeconds: LONG_TIMEOUT_SECONDS };
    const { rows, ...gap } = await fetchJson(formatApiPath(name, "verdict-counts"), options);
    gaps.push(gap);
    return rows.map((row) => ({ ...row, part_type: name }));
  };
  // One day's hours of all plants fit in a reply, so that each part type costs one request.
  const includesSite = period === "24h" && fields.includes("part_type");
  const hours = await fetchRows(includesSite ? "hour,site" : "hour", since);
  const recentHours = hours.filter((row) => row.hour >= recentSince);
  const [rows, recentRows] = [{}, {}];
  for (const field of fields) {
    const needsRequest = field !== "part_type" && !includesSite && hours.length > 0;
    const needsRecentRequest = needsRequest && field !== "version" && recentHours.length > 0;
    rows[field] = sumRowsBy(needsRequest ? await fetchRows(field, since) : hours, field);
    recentRows[field] = sumRowsBy(needsRecentRequest ? await fetchRows(field, recentSince) : recentHours, field);
  }
  return { hours: packHours(sumRowsBy(hours, "hour")), rows, recentRows, gaps };
}

function createStationErrorNotice(errors) {
  const otherCount = errors.length - MAX_LISTED_ERROR_COUNT;
  const createItem = ([key, message]) => createElement("li", {}, `${key}: `, createMessage(message));
  return createCallout(
    "warning",
    createElement(
      "details",
      {},
      createElement("summary", {}, `The counts of ${formatNames(errors.map(([key]) => key))} may be short.`),
      createElement("ul", {}, errors.slice(0, MAX_LISTED_ERROR_COUNT).map(createItem)),
      otherCount > 0 && `Each part type's page explains the other ${formatQuantity(otherCount, "station")}.`,
    ),
  );
}

function createGapNotices(results) {
  const gaps = results.flatMap(([item, counts]) => counts.gaps.map((gap) => [item.part_type.name, gap]));
  const findLatest = (field) => gaps.reduce((time, [, gap]) => Math.max(time, gap[field] ?? 0), 0);
  const [detailsSince, restoredAt] = ["details_since", "restored_at"].map(findLatest);
  const partialNames = [...new Set(gaps.filter(([, gap]) => gap.is_partial).map(([name]) => name))];
  const errors = new Map(
    gaps.flatMap(([name, gap]) =>
      Object.entries(gap.station_errors ?? {}).map(([stationId, message]) => [`${name}/${stationId}`, message]),
    ),
  );
  const texts = [
    partialNames.length > 0 &&
      `The counts of ${formatNames(partialNames)} may be short: no majority of the storage group has answered.`,
    restoredAt > 0 && `Counts from before the restore of ${formatTime(restoredAt)} may be missing.`,
    detailsSince > 0 && `Before ${formatTime(detailsSince)}, the counts by version, plant or station are incomplete.`,
  ];
  return [
    ...texts.filter(Boolean).map((text) => createCallout("warning", text)),
    ...(errors.size > 0 ? [createStationErrorNotice([...errors])] : []),
  ];
}

// `selection` has the `period`, the `filters` of the API, and the `fields` to group by besides the hour.
export function readCounts(context, items, selection) {
  const { cache, now, status } = context;
  const jumps = status.problems.filter((problem) => problem.kind === "reject_rate_jump");
  const jumpsByName = Map.groupBy(jumps, (problem) => problem.subject.split("/")[0]);
  const selectionKey = JSON.stringify(selection);
  const { results, notices } = readEach(context, items, "Verdicts", ({ part_type: { name }, stations }) => {
    const revision = `${stations.length} ${jumpsByName.get(name)?.length}`;
    const policy = { partType: name, revision, refreshesPerRead: REFRESHES_PER_READ };
    return cache.read(`counts ${name} ${selectionKey}`, policy, (signal) => fetchCounts(name, selection, now, signal));
  });
  const sumField = (property, field) =>
    sumRowsBy(
      results.flatMap(([, counts]) => counts[property][field]),
      field,
    );
  return {
    notices: [...notices, ...createGapNotices(results)],
    hourRows: sumPackedHours(results.map(([, counts]) => counts.hours)),
    listRows: (field) => sumField("rows", field),
    listRecentRows: (field) => sumField("recentRows", field),
  };
}
