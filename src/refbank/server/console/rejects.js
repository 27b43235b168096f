// Reject rates by hour, plant, version, station and part type, from the stations' verdict counts.

import { createBar, createColumnChart } from "./charts.js";
import { computeStartTime, createStationLink, readChoice } from "./columns.js";
import {
  createElement,
  createFacts,
  createFlagged,
  createLink,
  createNote,
  createSection,
  createToolbar,
} from "./elements.js";
import { formatCount, formatHour, formatShare } from "./formats.js";
import { formatChangedHref, formatHref } from "./routes.js";
import { createTable, defineNumber, defineText } from "./table.js";
import { HOUR_SECONDS, readCounts } from "./verdict-counts.js";

const PERIODS = [
  ["24h", "Last 24 hours"],
  ["7d", "Last 7 days"],
  ["30d", "Last 30 days"],
  ["90d", "Last 90 days"],
];
const MAX_COLUMN_COUNT = 170; // Beyond it, neighboring hours or versions share a column.
// A reject rate is rising if the last two hours exceed the earlier ones by this factor, and by this
// many standard errors. The latter keeps chance out of a table with thousands of rows.
const [MIN_RISE_FACTOR, MIN_RISE_Z_SCORE] = [1.5, 4];

function sumCounts(rows) {
  const sum = (field) => rows.reduce((count, row) => count + row[field], 0);
  const [passCount, failCount, uninspectedCount] = ["pass_count", "fail_count", "not_inspected_count"].map(sum);
  const [judgedCount, partCount] = [passCount + failCount, passCount + failCount + uninspectedCount];
  const rejectRate = judgedCount > 0 ? failCount / judgedCount : null;
  return {
    partCount,
    judgedCount,
    failCount,
    rejectRate,
    uninspectedShare: partCount > 0 ? uninspectedCount / partCount : null,
  };
}

function groupCounts(rows, field) {
  return [...Map.groupBy(rows, (row) => row[field])].map(([key, group]) => ({ key, rows: group, ...sumCounts(group) }));
}

// Returns by how much the rate of `recent` exceeds that of the rest of `total`, or null if it is not rising.
function computeRise(total, recent) {
  const earlierCount = total.judgedCount - recent.judgedCount;
  if (recent.judgedCount === 0 || earlierCount <= 0) return null;
  const earlierRate = Math.max(total.failCount - recent.failCount, 0) / earlierCount;
  const variance = total.rejectRate * (1 - total.rejectRate) * (1 / earlierCount + 1 / recent.judgedCount);
  const rise = recent.rejectRate - earlierRate;
  const isRising = recent.rejectRate > MIN_RISE_FACTOR * earlierRate && rise > MIN_RISE_Z_SCORE * Math.sqrt(variance);
  return isRising ? rise : null;
}

// Groups may have a `recentRate` and a `rise`.
function createRateTable(heading, groups, keyColumn, defaultSort) {
  const maxRate = groups.reduce((rate, group) => Math.max(rate, group.rejectRate ?? 0), 0);
  const label = heading.toLowerCase();
  const riseColumn = defineNumber(
    (group) => group.rise,
    (rise, group) => createFlagged(`▲ from ${formatShare(Math.max(group.recentRate - rise, 0))}`, true),
  );
  return createTable({
    label: `reject rates by ${label}`,
    prefix: `${label.replace(" ", "-")}-`,
    records: groups,
    getKey: (group) => group.key,
    defaultSort,
    columns: {
      [heading]: keyColumn,
      Rejected: defineNumber(
        (group) => group.rejectRate,
        (rate) => [formatShare(rate), createBar(rate / (maxRate || 1))],
      ),
      "Last 2 hours": defineNumber((group) => group.recentRate, formatShare),
      Rising: { ...riseColumn, getRank: (group) => (group.rise ? 1 + group.rise : group.rejectRate) },
      Parts: defineNumber((group) => group.partCount),
      "Not inspected": defineNumber((group) => group.uninspectedShare, formatShare),
    },
  });
}

// Those whose rate is rising come first.
function createTrendTable(heading, counts, field, keyColumn) {
  const recentGroups = new Map(groupCounts(counts.listRecentRows(field), field).map((group) => [group.key, group]));
  const groups = groupCounts(counts.listRows(field), field).map((group) => {
    const recent = recentGroups.get(group.key) ?? sumCounts([]);
    return { ...group, recentRate: recent.rejectRate, rise: computeRise(group, recent) };
  });
  return createRateTable(heading, groups, keyColumn, groups.some((group) => group.rise) ? "-Rising" : "-Rejected");
}

// `slots` holds the groups in order, also empty ones. `formatKey` names one.
function createRateChart(heading, slots, formatKey, keyColumn) {
  const width = Math.ceil(slots.length / MAX_COLUMN_COUNT);
  const columns = Array.from({ length: Math.ceil(slots.length / width) }, (_, index) => {
    const group = slots.slice(index * width, (index + 1) * width);
    const { rejectRate, failCount, judgedCount } = sumCounts(group.flatMap((slot) => slot.rows));
    const label = formatKey(group[0].key);
    const range = group.length > 1 ? `${label} to ${formatKey(group.at(-1).key)}` : label;
    const result =
      judgedCount > 0
        ? `${formatShare(rejectRate)}, ${formatCount(failCount)} of ${formatCount(judgedCount)} parts`
        : "no judged part";
    return { value: rejectRate, label, title: `${range}: ${result}` };
  });
  const table = createRateTable(
    heading,
    slots.filter((slot) => slot.partCount > 0),
    keyColumn,
    `-${heading}`,
  );
  return [
    createColumnChart(`Reject rate by ${heading.toLowerCase()}`, columns),
    width > 1 && createNote(`Each column covers ${width} ${heading.toLowerCase()}s.`),
    createElement("details", {}, createElement("summary", {}, "As a table"), table),
  ];
}

function createHourChart(rows, since, now) {
  const groups = new Map(groupCounts(rows, "hour").map((group) => [group.key, group]));
  const first = Math.min(Math.floor(since / HOUR_SECONDS) * HOUR_SECONDS, ...groups.keys()); // Rows may be older.
  const last = Math.max(now, ...groups.keys()); // A station's clock may be ahead.
  const hours = Array.from(
    { length: Math.floor((last - first) / HOUR_SECONDS) + 1 },
    (_, index) => first + index * HOUR_SECONDS,
  );
  const slots = hours.map((hour) => groups.get(hour) ?? { key: hour, rows: [] });
  return createRateChart(
    "Hour",
    slots,
    formatHour,
    defineNumber((group) => group.key, formatHour),
  );
}

function createVersionChart(rows) {
  const slots = groupCounts(
    rows.filter((row) => row.version !== null),
    "version",
  ).sort((a, b) => a.key - b.key);
  if (slots.length === 0) return createNote("No part was scored on a version.");
  const keyColumn = defineNumber(
    (group) => group.key,
    (version) => createLink(formatChangedHref({ version }), version),
  );
  return createRateChart("Version", slots, (version) => `Version ${version}`, keyColumn);
}

function createPlantLink(text, { key }) {
  return key === null ? text : createLink(formatChangedHref({ plant: key }), text);
}

export function createRejectView(context, items) {
  const { now, parameters, partType, stationId } = context;
  const { value: period, select } = readChoice(context, "period", "Show", PERIODS);
  const filters = { site: parameters.plant, version: partType && parameters.version, station_id: stationId };
  const fields = stationId ? ["version"] : partType ? ["version", "site", "station_id"] : ["site", "part_type"];
  const counts = readCounts(context, items, { period, fields, filters });
  const [notices, total] = [counts.notices, sumCounts(counts.hourRows)];

  const createFilter = (name, text) =>
    createElement(
      "a",
      { class: "button", href: formatChangedHref({ [name]: null }), title: "Remove this filter" },
      `${text} ✕`,
    );
  const facts = createFacts({
    Parts: formatCount(total.partCount),
    Rejected:
      total.rejectRate !== null && `${formatCount(total.failCount)} (${formatShare(total.rejectRate)} of the judged)`,
    "Not inspected": formatShare(total.uninspectedShare),
  });
  const hours = createSection(
    "Rejects by hour",
    createToolbar(
      select,
      filters.site && createFilter("plant", `Plant ${filters.site}`),
      filters.version && createFilter("version", `Version ${filters.version}`),
    ),
    notices,
    total.partCount > 0
      ? [facts, createHourChart(counts.hourRows, computeStartTime(period, now), now)]
      : notices.length === 0 && createNote("No station has reported a verdict for this period."),
  );
  if (total.partCount === 0) return hours;

  const createTrendSection = (field, heading, getText, createCell) =>
    fields.includes(field) &&
    createSection(
      `Rejects by ${heading.toLowerCase()}`,
      createTrendTable(heading, counts, field, defineText(getText, createCell)),
    );
  const createPartTypeLink = (name) =>
    createLink(formatHref(["part-types", name, "rejects"], { period: parameters.period, plant: filters.site }), name);
  const getKey = (group) => group.key;
  return [
    hours,
    fields.includes("version") && createSection("Rejects by version", createVersionChart(counts.listRows("version"))),
    createTrendSection("site", "Plant", (group) => group.key ?? "not named", createPlantLink),
    createTrendSection("station_id", "Station", getKey, (id) => createStationLink(partType, id)),
    createTrendSection("part_type", "Part type", getKey, createPartTypeLink),
  ];
}
