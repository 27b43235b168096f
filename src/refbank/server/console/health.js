// The overview, problems and nodes. Every state derives from the status's list of problems.

import { createContributionLink, createPartTypeLink } from "./columns.js";
import { createBadge, createCallout, createElement, createLink } from "./elements.js";
import { createMessage, formatCount, formatKind, formatQuantity } from "./formats.js";
import { countHeldUploads } from "./held.js";
import { formatHref, formatPartTypeHref } from "./routes.js";
import { createTable, defineNumber, defineProse, defineText } from "./table.js";

export const REPORT_LIMIT_SECONDS = 180; // A station reports every minute.

// The tab of a part type on which a kind of problem is resolved.
const PROBLEM_TABS = new Map([
  ["uploads_held", "held"],
  ["stable_behind", "release"],
  ["defects_unprotected", "release"],
  ["promotion_lost", "release"],
]);
// Their subject is not a part type, even if one has that name.
const CLUSTER_KIND_PATTERN = /^(no_quorum|quorum_|group_|backup_|metadata_)/;

export function listKinds(problems) {
  return [...new Set((problems ?? []).map((problem) => formatKind(problem.kind)))].join(", ");
}

export function hasRecentReport(station, now) {
  return now - station.reported_at <= REPORT_LIMIT_SECONDS;
}

// A station counts once, also if it inspects several part types.
export function countReportingStations(items, now) {
  const reporting = items.flatMap((item) => item.stations).filter((station) => hasRecentReport(station, now));
  return new Set(reporting.map((station) => station.station_id)).size;
}

// One storage node keeps each part type's reports. Returns the IDs of those that the status lacks.
export function listSilentCollectors({ status, problems }) {
  const isSilent = (id) =>
    problems.get(id)?.some((problem) => ["node_down", "node_not_reporting"].includes(problem.kind));
  return status.nodes.flatMap(({ member }) => (member.group ? member.node_id : [])).filter(isSilent);
}

// A subject is a node, "A->B", a part type, or a pair such as "part type/station".
function createSubject({ partTypes, status }, { kind, subject }) {
  const names = subject.split(/\/|->/);
  const nodeId = names.find((name) => status.nodes.some((node) => node.member.node_id === name));
  if (nodeId) return createLink(formatHref(["nodes"], { search: nodeId }), subject);
  if (!partTypes.has(names[0]) || CLUSTER_KIND_PATTERN.test(kind)) return subject;
  if (kind === "contribution_covers_defect")
    return [createPartTypeLink(names[0]), "/", createContributionLink(...names)];
  if (kind === "reject_rate_jump") {
    return createLink(
      formatHref(["part-types", names[0], "rejects"], { plant: names[1].match(/^site-(.*)/)?.[1] }),
      subject,
    );
  }
  const segments = names.length > 1 ? ["stations", names[1]] : PROBLEM_TABS.has(kind) ? [PROBLEM_TABS.get(kind)] : [];
  return createLink(formatPartTypeHref(names[0], ...segments), subject);
}

// Kinds are shown as they come, since a node of a later release may add some. The first of each
// kind precedes the second of any, so that a frequent kind hides no other.
export function createProblemTable(context, problems) {
  const records = [...Map.groupBy(problems, (problem) => problem.kind).values()].flatMap((group, kindIndex) =>
    group.map((problem, index) => ({ ...problem, rank: index * problems.length + kindIndex })),
  );
  return createTable({
    label: "problems",
    prefix: "problem-",
    records,
    getKey: (record) => `${record.kind} ${record.subject}`,
    defaultSort: "Problem",
    columns: {
      Problem: defineText(
        (p) => formatKind(p.kind),
        (text) => createBadge(text, "bad"),
        (p) => p.rank,
      ),
      Concerns: defineText(
        (p) => p.subject,
        (_, problem) => createSubject(context, problem),
      ),
      "What to do": defineProse((p) => p.message, createMessage),
    },
  });
}

function createTile(href, label, value, tone) {
  const attributes = { href, class: `tile ${tone ?? ""}`, "data-key": label };
  return createElement("a", attributes, createElement("b", {}, value), createElement("span", {}, label));
}

// Returns what a new cluster needs next, or null once a station has reported or contributed.
function describeNextStep(context, items) {
  if (items.length === 0) {
    return context.credential.part_types
      ? "None of this token's part types exists. Ask an administrator to create one, or for another token."
      : "An administrator creates a part type, with `refbank part-type create NAME --dimension N`, and then connects a station.";
  }
  const isInUse = items.some((item) => item.version > 0 || item.stations.length > 0);
  return isInUse || listSilentCollectors(context).length > 0
    ? null
    : "Connect a station. An administrator creates its token with `refbank credential create STATION_ID`. The good parts that it approves then fill the bank.";
}

export function createOverview(context, items) {
  const { problems, nodes, has_quorum: hasQuorum } = context.status;
  const heldCount = countHeldUploads(items);
  const isHeldCountKnown = hasQuorum && items.every((item) => item.held_count !== null);
  const nextStep = hasQuorum && describeNextStep(context, items);
  const behindCount = items.filter((item) => (item.stable_version ?? item.version) < item.version).length;
  const stationCount = formatCount(countReportingStations(items, context.now));
  const stationText = listSilentCollectors(context).length > 0 ? `at least ${stationCount}` : stationCount;
  const liveCount = nodes.filter((node) => node.live).length;
  const [tone, summary] = context.isStale
    ? ["bad", "Health unknown"]
    : problems.length > 0
      ? ["bad", formatQuantity(problems.length, "problem")]
      : ["good", "No problems"];
  const behindHref = formatHref(["part-types"], { sort: "-unpromoted" });
  return [
    createCallout(tone, createElement("h2", { id: "summary", "aria-live": "polite" }, summary)),
    nextStep && createCallout("neutral", createElement("b", {}, "Next step: "), createMessage(nextStep)),
    createElement(
      "div",
      { class: "tiles", "data-key": "tiles" },
      createTile(
        "#/held",
        "Uploads to review",
        isHeldCountKnown ? formatCount(heldCount) : "unknown",
        heldCount && "warning",
      ),
      createTile(behindHref, "Part types to promote", formatCount(behindCount), behindCount && "warning"),
      createTile(formatHref(["stations"], { sort: "reported" }), "Reporting stations", stationText),
      createTile("#/nodes", "Nodes up", `${liveCount} of ${nodes.length}`, liveCount < nodes.length && "bad"),
    ),
    problems.length > 0 && createProblemTable(context, problems),
  ];
}

export function createNodeList({ status: { nodes, problems } }) {
  const pairs = problems.flatMap((problem) => problem.subject.split("->").map((nodeId) => ({ ...problem, nodeId })));
  const byNode = Map.groupBy(pairs, (pair) => pair.nodeId);
  const records = nodes.map((node) => {
    const kinds = listKinds(byNode.get(node.member.node_id)).replaceAll(/\bnode /g, "");
    return { ...node, ...node.member, kinds };
  });
  const listRoles = (node) => [node.group && `storage (${node.group})`, node.scoring && "scoring"].filter(Boolean);
  return createTable({
    label: "nodes",
    searchHint: "Search by name, site or state",
    records,
    getKey: (node) => node.node_id,
    defaultSort: "State",
    columns: {
      Node: defineText((node) => node.node_id),
      State: defineStateColumn(() => "up"),
      Site: defineText((node) => node.site),
      Roles: defineText((node) => listRoles(node).join(", ") || "spare"),
      Release: defineText((node) => node.release),
      URL: defineText((node) => node.url),
      Shards: defineNumber((node) => (node.live ? Object.values(node.loaded_shards).flat().length : null)),
      Memory: defineNumber(
        (node) => node.resident_bytes || null,
        (bytes) => `${(bytes / 1e9).toFixed(2)} GB`,
      ),
    },
  });
}

// Records with `kinds` of problems come first. `getState` names the state of the others.
export function defineStateColumn(getState, isGood = () => true) {
  return defineText(
    (record) => record.kinds || getState(record),
    (text, record) => createBadge(text, record.kinds ? "bad" : isGood(record) ? "good" : "neutral"),
    (record) => (record.kinds ? `0 ${record.kinds}` : "1"),
  );
}
