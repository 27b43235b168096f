// Reject rates by hour, plant, version, station and part type, from the stations' verdict counts.

import { LONG_TIMEOUT_SECONDS, fetchJson, formatApiPath } from "./api.js";
import { createBar, createColumnChart } from "./charts.js";
import { computeStartTime, createStationLink, readChoice } from "./columns.js";
import {
  createCallout,
  createColumns,
  createElement,
  createFacts,
  createLink,
  createNote,
  createSection,
  createToolbar,
} from "./elements.js";
import { formatCount, formatHour, formatShare, formatTime } from "./formats.js";
import { readEach } from "./resources.js";
import { formatChangedHref, formatHref } from "./routes.js";
import { createTable, defineNumber, defineText } from "./table.js";

const PERIODS = [
  ["24h", "Last 24 hours"],
  ["7d", "Last 7 days"],
  ["30d", "Last 30 days"],
  ["90d", "Last 90 days"],
];
const HOUR_SECONDS = 3600;
const MAX_COLUMN_COUNT = 170; // Beyond it, neighboring hours or versions share a column.
const REFRESHES_PER_READ = { one: 3, all: 30 }; // by the number of part types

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

function createRateTable(heading, groups, keyColumn, defaultSort = "-Rejected") {
  const maxRate = groups.reduce((rate, group) => Math.max(rate, group.rejectRate ?? 0), 0);
  const label = heading.toLowerCase();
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
      Parts: defineNumber((group) => group.partCount),
      "Not inspected": defineNumber((group) => group.uninspectedShare, formatShare),
    },
  });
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
  const first = Math.floor(since / HOUR_SECONDS) * HOUR_SECONDS;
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

function createPlantTable(rows) {
  const createPlant = (text, { key }) => (key === null ? text : createLink(formatChangedHref({ plant: key }), text));
  return createRateTable(
    "Plant",
    groupCounts(rows, "site"),
    defineText((group) => group.key ?? "not named", createPlant),
  );
}

export function createRejectView(context, items) {
  const { cache, now, parameters, partType, stationId } = context;
  const { value: period, select } = readChoice(context, "period", "Show", PERIODS);
  const filters = { site: parameters.plant, version: partType && parameters.version, station_id: stationId };
  const since = computeStartTime(period, now);
  const fields = stationId
    ? ["hour", "version"]
    : partType
      ? ["hour", "version", "site", "station_id"]
      : ["hour", "site"];
  const fetchCounts = async (name, signal) => {
    const counts = {};
    for (const field of fields) {
      const options = {
        query: { ...filters, since, until: now + HOUR_SECONDS, group_by: field },
        signal,
        timeoutSeconds: LONG_TIMEOUT_SECONDS,
      };
      counts[field] = await fetchJson(formatApiPath(name, "verdict-counts"), options);
    }
    return counts;
  };
  const revision = Math.floor(cache.refreshCount / REFRESHES_PER_READ[partType ? "one" : "all"]);
  const { results, notices } = readEach(context, items, "Verdicts", ({ part_type: { name } }) =>
    cache.read(`counts ${name} ${period} ${JSON.stringify(filters)}`, revision, (signal) => fetchCounts(name, signal)),
  );
  const listRows = (field) =>
    results.flatMap(([item, counts]) => counts[field].rows.map((row) => ({ ...row, part_type: item.part_type.name })));
  const detailsSince = Math.max(
    0,
    ...results.flatMap(([, counts]) => fields.map((field) => counts[field].details_since ?? 0)),
  );
  const total = sumCounts(listRows("hour"));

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
    detailsSince > 0 &&
      createCallout(
        "warning",
        `Before ${formatTime(detailsSince)}, the counts by version, plant or station are incomplete.`,
      ),
    total.partCount > 0
      ? [facts, createHourChart(listRows("hour"), since, now)]
      : notices.length === 0 && createNote("No station has reported a verdict for this period."),
  );
  if (total.partCount === 0) return hours;

  const createSectionFor = (field, heading, create) =>
    fields.includes(field) && createSection(`Rejects by ${heading}`, create(listRows(field)));
  const createPartTypeLink = (name) =>
    createLink(formatHref(["part-types", name, "rejects"], { period: parameters.period, plant: filters.site }), name);
  const stationColumn = defineText(
    (group) => group.key,
    (id) => createStationLink(partType, id),
  );
  const partTypeTable = () =>
    createRateTable(
      "Part type",
      groupCounts(listRows("hour"), "part_type"),
      defineText((group) => group.key, createPartTypeLink),
    );
  return [
    hours,
    createSectionFor("version", "version", createVersionChart),
    createColumns(
      createSectionFor("site", "plant", createPlantTable),
      createSectionFor("station_id", "station", (rows) =>
        createRateTable("Station", groupCounts(rows, "station_id"), stationColumn),
      ),
      !partType && createSection("Rejects by part type", partTypeTable()),
    ),
  ];
}
