// One function for each section of the page. `now` is the node's time of the status, in Unix seconds.

import {
  createElement,
  createFlagged,
  createNote,
  createSvgElement,
  createTable,
  createUnbroken,
  formatCount,
  formatDuration,
} from "./elements.js";

// The same limits as in deploy/alerts.yml.
const SILENCE_LIMIT_SECONDS = 86400;
const LATENCY_LIMIT_SECONDS = 0.1;
// A station reports every minute.
const REPORT_LIMIT_SECONDS = 180;
const MAX_OPEN_PROBLEM_COUNT = 3; // of one kind
const MAX_NAME_COUNT = 5; // in one notice
const MAX_STATION_ROW_COUNT = 50;
const MAX_CONTRIBUTION_ROW_COUNT = 10;

function formatKind(kind) {
  return kind.replaceAll("_", " ");
}

function formatShare(share) {
  return share == null ? null : `${(100 * share).toFixed(1)}%`;
}

function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

function formatNames(names) {
  const otherCount = names.length - MAX_NAME_COUNT;
  return names.slice(0, MAX_NAME_COUNT).join(", ") + (otherCount > 0 ? ` and ${formatCount(otherCount)} more` : "");
}

function createWarning(text) {
  return createElement("p", {}, createFlagged(text, true));
}

// Names the part types whose ledger the page lacks, so that a short list cannot pass for the whole.
function createHistoryNotices(status, histories, subject) {
  const getState = (name) => {
    const history = histories.get(name);
    if (history?.error) return history.manifests ? "may be outdated" : "are unknown";
    if (history) return null;
    return status.has_quorum ? "are loading" : "are unknown";
  };
  const names = status.part_types.filter((item) => item.version > 0).map((item) => item.part_type.name);
  const cause = status.has_quorum ? "" : " without a quorum";
  return [...Map.groupBy(names, getState)]
    .filter(([state]) => state !== null)
    .map(([state, group]) => {
      const text = `${subject} of ${formatNames(group)} ${state}`;
      return state === "are loading" ? createNote(`${text}…`) : createWarning(`${text}${cause}.`);
    });
}

function createAge(time, now, limitSeconds = Infinity) {
  if (time == null) return null;
  return createUnbroken(createFlagged(`${formatDuration(now - time)} ago`, now - time > limitSeconds));
}

export function createSummary({ problems, nodes }) {
  const count = problems.length;
  if (count > 0) return [createFlagged(formatQuantity(count, "problem"), true)];
  return [createElement("span", { class: "good" }, `No problems: all ${nodes.length} nodes are up`)];
}

// A message encloses commands in backticks.
function formatCode(message) {
  return message.split(/`([^`]+)`/).map((text, index) => (index % 2 ? createElement("code", {}, text) : text));
}

// Kinds are shown as they come, since a node of a later release may add some.
export function createProblemList(problems) {
  const items = [...Map.groupBy(problems, (problem) => problem.kind)].map(([kind, group]) => {
    const lines = group.map(({ subject, message }) =>
      createElement("p", { "data-key": subject }, createElement("b", {}, subject), ": ", ...formatCode(message)),
    );
    const others = lines.splice(MAX_OPEN_PROBLEM_COUNT);
    const summary = createElement("summary", {}, `${formatCount(others.length)} more`);
    const details = others.length ? createElement("details", {}, summary, ...others) : null;
    return createElement("li", { "data-key": kind }, createFlagged(formatKind(kind), true), ...lines, details);
  });
  return [createElement("ul", {}, ...items)];
}

function createRadiusChart(manifests, now) {
  const [left, right, top, bottom] = [48, 334, 8, 84];
  const [newest, oldest] = [manifests[0], manifests.at(-1)];
  const maxRadius = Math.max(...manifests.map((manifest) => manifest.coverage_radius));
  const spanSeconds = newest.created_at - oldest.created_at || 1;
  const points = manifests.map((manifest) => [
    right - ((right - left) * (newest.created_at - manifest.created_at)) / spanSeconds,
    bottom - ((bottom - top) * manifest.coverage_radius) / (maxRadius || 1),
  ]);
  const createLabel = (x, y, anchor, text) =>
    createSvgElement("text", { x, y, "text-anchor": anchor }, text);
  const formatAge = (manifest) => `${formatDuration(now - manifest.created_at)} ago`;
  const chart = createSvgElement(
    "svg",
    { viewBox: "0 0 340 102", role: "img", "aria-label": "Coverage radius over time" },
    createSvgElement("path", { class: "axis", d: `M${left},${top}V${bottom}H${right}` }),
    createSvgElement("polyline", { points: points.join(" ") }),
    createSvgElement("circle", { cx: points[0][0], cy: points[0][1], r: 3 }),
    createLabel(left - 5, top + 4, "end", maxRadius ? maxRadius.toPrecision(3) : ""),
    createLabel(left - 5, bottom + 4, "end", "0"),
    createLabel(left, bottom + 15, "start", oldest === newest ? "" : formatAge(oldest)),
    createLabel(right, bottom + 15, "end", formatAge(newest)),
  );
  const caption = createElement("figcaption", {}, "Coverage radius over time");
  return createElement("figure", {}, caption, chart);
}

function formatWaiting(count, oldestAt, now) {
  if (count == null) return "unknown without a quorum";
  return formatCount(count) + (oldestAt == null ? "" : `, oldest ${formatDuration(now - oldestAt)}`);
}

function formatMerge({ step, row_count: rowCount, radius }) {
  return `${step}, ${formatCount(rowCount)} rows` + (radius ? `, radius ${radius.toPrecision(4)}` : "");
}

function createPartTypeCard(item, history, status, now) {
  const { name, dimension, capacity, extractor_id: extractorId } = item.part_type;
  const [isPublished, p99] = [item.version > 0, item.latency_p99_seconds];
  const hasProblem = (...kinds) => status.problems.some((p) => p.subject === name && kinds.includes(p.kind));
  const facts = {
    Version: isPublished ? `${item.version}, ${formatDuration(now - item.published_at)} ago` : "none yet",
    Stable: `${(item.stable_version ?? item.version) || "none yet"} (${item.promotion_policy ?? "auto"})`,
    Rows: `${formatCount(item.row_count)} of ${formatCount(capacity)}`,
    "Coverage radius": item.coverage_radius?.toPrecision(4) ?? "none",
    Unpublished: createFlagged(
      formatWaiting(item.pending_count, item.oldest_pending_at, now),
      hasProblem("publication_late"),
    ),
    ...(item.merge?.row_count != null && { Merge: formatMerge(item.merge) }),
    "Held for review": createFlagged(formatWaiting(item.held_count, item.oldest_held_at, now), item.held_count),
    "Copies on nodes": createFlagged(
      item.live_replica_count,
      hasProblem("shard_without_replica", "shard_without_redundancy"),
    ),
    "Scored on nodes": `${item.parts_per_second.toFixed(1)} parts/s`,
    "Their p99 latency": p99 ? createFlagged(`${(1000 * p99).toFixed(1)} ms`, p99 > LATENCY_LIMIT_SECONDS) : "idle",
  };
  const items = Object.entries(facts).flatMap(([term, value]) => [
    createElement("dt", {}, term),
    createElement("dd", {}, value),
  ]);
  return createElement(
    "article",
    { "data-key": name },
    createElement("h3", {}, name),
    item.part_type.is_retired ? createNote("Retired: it accepts no uploads and scores no parts.") : null,
    createNote(`${dimension} dimensions${extractorId ? `, extractor ${extractorId}` : ""}`),
    createElement("dl", {}, ...items),
    history?.manifests?.length ? createRadiusChart(history.manifests, now) : null,
    // Without a quorum, that problem is the cause of every such error.
    status.has_quorum && history?.error ? createWarning(`Its history could not be read: ${history.error}`) : null,
  );
}

export function createPartTypeCards(status, histories, now) {
  if (status.part_types.length === 0) return [createNote("None yet. Create one with refbank part-type create.")];
  return status.part_types.map((item) =>
    createPartTypeCard(item, histories.get(item.part_type.name), status, now),
  );
}

// Joins the stations that report, those in the ledger, and their problems.
function listStations(status, histories, now) {
  const problems = Map.groupBy(status.problems, (problem) => problem.subject);
  return status.part_types.flatMap(({ part_type: { name }, stations: reports }) => {
    const records = [...(histories.get(name)?.stations ?? []), ...reports];
    return [...Map.groupBy(records, (record) => record.station_id)].map(([stationId, group]) => {
      const key = `${name}/${stationId}`;
      const station = Object.assign({ key, partType: name }, ...group);
      const kinds = (problems.get(key) ?? []).map((problem) => formatKind(problem.kind));
      const isReporting = now - station.reported_at <= REPORT_LIMIT_SECONDS;
      const state = kinds.join(", ") || (isReporting ? "open" : "not reporting");
      return { ...station, state, hasProblem: kinds.length > 0 };
    });
  });
}

// One storage node keeps each part type's reports.
function createReportNotices({ nodes, problems }) {
  const isSilent = (id) => problems.some((p) => p.subject === id && ["node_down", "node_not_reporting"].includes(p.kind));
  const ids = nodes.flatMap(({ member }) => (member.group ? member.node_id : [])).filter(isSilent);
  return ids.length ? [createWarning(`Stations and their problems may be missing: no report of ${formatNames(ids)}.`)] : [];
}

export function createStationList(status, histories, now, searchText) {
  const words = searchText.toLowerCase().split(/\s+/);
  const stations = listStations(status, histories, now);
  const matches = stations
    .filter((s) => words.every((word) => `${s.key} ${s.state} ${s.scoring ?? ""}`.toLowerCase().includes(word)))
    .sort((a, b) => b.hasProblem - a.hasProblem || a.station_id.localeCompare(b.station_id, "en"));
  const columns = {
    Station: (s) => s.station_id,
    "Part type": (s) => s.partType,
    State: (s) => createFlagged(s.state, s.hasProblem),
    Scoring: (s) => s.scoring && createElement("span", { class: "unbroken", title: s.scoring_reason ?? "" }, s.scoring),
    "Replica version": (s) => s.loaded_version && createUnbroken(createFlagged(s.loaded_version, s.lags_retraction)),
    Threshold: (s) => s.threshold?.toPrecision(4),
    Rejected: (s) => formatShare(s.reject_rate),
    "Not inspected": (s) => formatShare(s.uninspected_share),
    Reported: (s) => createAge(s.reported_at, now, REPORT_LIMIT_SECONDS),
    Contributions: (s) => s.contribution_count && formatCount(s.contribution_count),
    "Last contribution": (s) => createAge(s.last_acknowledged_at, now, SILENCE_LIMIT_SECONDS),
  };
  const shown = matches.slice(0, MAX_STATION_ROW_COUNT);
  const advice = shown.length < matches.length ? ", those with problems first. Search to see others." : ".";
  const notices = [
    ...createHistoryNotices(status, histories, "The contributing stations"),
    ...createReportNotices(status),
  ];
  const total = `${notices.length > 0 ? "at least " : ""}${formatCount(stations.length)}`;
  const note = createNote(`Showing ${formatCount(shown.length)} of ${total}${advice}`);
  return [...notices, note, createTable(columns, shown, (station) => station.key)];
}

function createContributionTable(items, now) {
  const records = items
    .sort((a, b) => b.ratio - a.ratio)
    .slice(0, MAX_CONTRIBUTION_ROW_COUNT)
    .map(({ contribution, ratio }) => ({ ...contribution, ratio }));
  const columns = {
    Station: (r) => r.receipt.station_id,
    "Part type": (r) => r.receipt.part_type,
    Novelty: (r) => createUnbroken(`${r.ratio.toFixed(2)} × typical`),
    "Largest distance": (r) => r.novelty.max_distance.toPrecision(4),
    Rows: (r) => createUnbroken(formatCount(r.receipt.row_count)),
    "Withdrawn rows": (r) => (r.withdrawn_vector_ids.length ? formatCount(r.withdrawn_vector_ids.length) : null),
    Received: (r) => createAge(r.receipt.acknowledged_at, now),
    "Contribution ID": (r) => r.receipt.contribution_id,
  };
  return createTable(columns, records, (r) => r.receipt.contribution_id);
}

export function createContributionList(status, histories, now) {
  const rankings = [...histories.values()].flatMap((history) => history.ranking ?? []);
  const intact = rankings.flatMap((ranking) => ranking.contributions);
  const withdrawn = rankings.flatMap((ranking) => ranking.partly_withdrawn);
  const unrankedCount = rankings.reduce((count, ranking) => count + ranking.unranked_count, 0);
  const notices = createHistoryNotices(status, histories, "The contributions");
  const sections = [...notices];
  if (intact.length > 0) {
    const text = "Novelty is the largest distance from a contribution to the bank that it joined.";
    sections.push(createNote(`${text} Retracted ones are omitted.`), createContributionTable(intact, now));
  }
  if (withdrawn.length > 0) {
    const note = createNote("Partly withdrawn: their farthest rows may have left the bank.");
    sections.push(note, createContributionTable(withdrawn, now));
  }
  if (unrankedCount > 0) {
    const subject = formatQuantity(unrankedCount, "contribution");
    sections.push(createNote(`Not ranked: ${subject} that joined an empty bank, with nothing to compare with.`));
  }
  return sections.length > 0 ? sections : [createNote("None.")];
}

export function createNodeTable({ nodes, problems }) {
  const createState = ({ member }) => {
    // A broken link has the subject "A->B".
    const own = problems.filter((problem) => problem.subject.split("->").includes(member.node_id));
    const kinds = new Set(own.map((problem) => formatKind(problem.kind).replace(/^node /, "")));
    return createElement("span", { class: kinds.size ? "bad" : "good" }, [...kinds].join(", ") || "up");
  };
  const columns = {
    Node: (node) => node.member.node_id,
    State: createState,
    Site: (node) => node.member.site,
    Roles: ({ member }) =>
      [member.group && `storage (${member.group})`, member.scoring && "scoring"].filter(Boolean).join(", ") || "spare",
    URL: (node) => node.member.url,
    Shards: (node) => (node.live ? formatCount(Object.values(node.loaded_shards).flat().length) : null),
    Memory: (node) => (node.resident_bytes ? createUnbroken(`${(node.resident_bytes / 1e9).toFixed(2)} GB`) : null),
  };
  return [createTable(columns, nodes, (node) => node.member.node_id)];
}
