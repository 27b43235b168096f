// The list of part types, and the summary of one.

import { createLineChart } from "./charts.js";
import { defineAge } from "./columns.js";
import { createColumns, createFacts, createFlagged, createLink, createSection } from "./elements.js";
import { createAge, formatCount, formatDistance, formatDuration, formatTime } from "./formats.js";
import { countReportingStations, createProblemTable, defineStateColumn, listKinds } from "./health.js";
import { createWhenLoaded, readJson } from "./resources.js";
import { formatPartTypeHref } from "./routes.js";
import { createTable, defineNumber, defineText } from "./table.js";

const LATENCY_LIMIT_SECONDS = 0.1; // as in deploy/alerts.yml

export function getStableVersion(item) {
  return item.stable_version ?? item.version;
}

export function readManifests(context, item) {
  return readJson(context, item.part_type.name, ["versions"], { revision: item.version });
}

export function createPartTypeList({ status, now }, items) {
  const problems = Map.groupBy(status.problems, (problem) => problem.subject.split("/")[0]);
  const records = items.map((item) => ({
    ...item,
    ...item.part_type,
    kinds: listKinds(problems.get(item.part_type.name)),
  }));
  const linkTo =
    (tab) =>
    (value, { name }) =>
      createLink(formatPartTypeHref(name, ...tab), value.toLocaleString("en"));
  return createTable({
    label: "part types",
    searchHint: "Search by name, state or policy",
    emptyText: "None yet. An administrator creates one with refbank part-type create.",
    records,
    getKey: (record) => record.name,
    defaultSort: "State",
    columns: {
      "Part type": defineText((r) => r.name, linkTo([])),
      State: defineStateColumn(
        (r) => (r.is_retired ? "retired" : r.version ? "healthy" : "empty"),
        (r) => r.version && !r.is_retired,
      ),
      Policy: defineText((r) => r.promotion_policy),
      Stable: defineNumber((r) => getStableVersion(r) || null, String),
      Unpromoted: defineNumber((r) => r.version - getStableVersion(r) || null, linkTo(["release"])),
      Held: defineNumber((r) => r.held_count || null, linkTo(["held"])),
      "Reporting stations": defineNumber((r) => countReportingStations([r], now) || null, linkTo(["stations"])),
      Rows: defineNumber((r) => r.row_count),
      Published: defineAge((r) => r.published_at, now),
    },
  });
}

function formatWaiting(count, oldestAt, now) {
  if (count == null) return "unknown without a quorum";
  return formatCount(count) + (oldestAt == null ? "" : `, oldest ${formatDuration(now - oldestAt)}`);
}

function formatMerge({ step, row_count: rowCount, radius }) {
  return `${step}, ${formatCount(rowCount)} rows` + (radius ? `, radius ${formatDistance(radius)}` : "");
}

function createRadiusChart(manifests) {
  const points = manifests.toReversed().map((manifest) => ({
    x: manifest.created_at,
    y: manifest.coverage_radius,
    label: `Version ${manifest.version}`,
    title: `Version ${manifest.version}, ${formatTime(manifest.created_at)}: ${formatDistance(manifest.coverage_radius)}`,
  }));
  return createLineChart("Coverage radius over time", points);
}

export function createPartTypeSummary(context, [item]) {
  const { status, now } = context;
  const { name, dimension, capacity, extractor_id: extractorId, is_retired: isRetired } = item.part_type;
  const [stableVersion, p99] = [getStableVersion(item), item.latency_p99_seconds];
  const problems = status.problems.filter((problem) => problem.subject.split("/")[0] === name);
  const hasProblem = (...kinds) => problems.some((problem) => kinds.includes(problem.kind));
  const compareLink = stableVersion < item.version && [
    " ",
    createLink(formatPartTypeHref(name, "release"), "Compare and promote"),
  ];
  const facts = createFacts({
    Retired: isRetired && "It accepts no uploads and scores no parts",
    "Latest version": item.version ? [`${item.version}, `, createAge(item.published_at, now)] : "none yet",
    Stable: [`${stableVersion || "none yet"} (${item.promotion_policy})`, compareLink],
    Rows: `${formatCount(item.row_count)} of ${formatCount(capacity)}`,
    "Coverage radius": formatDistance(item.coverage_radius),
    Features: `${dimension} dimensions${extractorId ? `, extractor ${extractorId}` : ""}`,
    Unpublished: createFlagged(
      formatWaiting(item.pending_count, item.oldest_pending_at, now),
      hasProblem("publication_late"),
    ),
    Merge: item.merge?.row_count != null && formatMerge(item.merge),
    "Held for review": createFlagged(formatWaiting(item.held_count, item.oldest_held_at, now), item.held_count),
    "Copies on nodes": createFlagged(
      item.live_replica_count,
      hasProblem("shard_without_replica", "shard_without_redundancy"),
    ),
    "Scored on nodes": `${item.parts_per_second.toFixed(1)} parts/s`,
    "Their p99 latency": (p99 && createFlagged(`${(1000 * p99).toFixed(1)} ms`, p99 > LATENCY_LIMIT_SECONDS)) || null,
  });
  const chart = item.version > 0 && createWhenLoaded(readManifests(context, item), "The versions", createRadiusChart);
  return [
    createColumns(
      createSection("Bank", facts),
      chart && createSection("Coverage radius of the last 100 versions", chart),
    ),
    problems.length > 0 && createSection("Problems", createProblemTable(context, problems)),
  ];
}
