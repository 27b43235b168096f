// Compares a candidate with `stable`, and promotes it.

import { LONG_TIMEOUT_SECONDS, formatApiPath } from "./api.js";
import { createScorePlot } from "./charts.js";
import { createContributionLink, createStationLink } from "./columns.js";
import { createContributionTable, createTruncationNotice, fetchContributions } from "./contributions.js";
import { createDecisionButton, sendChange } from "./decisions.js";
import {
  createBadge,
  createCallout,
  createColumns,
  createElement,
  createFacts,
  createLink,
  createNote,
  createSection,
  createSelect,
  createToolbar,
} from "./elements.js";
import { formatCount, formatDistance, formatQuantity, formatShare, formatTime } from "./formats.js";
import { readManifests } from "./part-types.js";
import { createWhenLoaded, readJson } from "./resources.js";
import { formatChangedHref, readRoute, replaceParameters } from "./routes.js";
import { createTable, defineNumber, defineText } from "./table.js";

const POLICY_DESCRIPTIONS = {
  auto: "Stable moves to each new version that passes the gate.",
  manual: "Stable moves only when a reviewer promotes a version.",
};

function createPolicyChange(channel, policy) {
  const path = formatApiPath(channel.part_type, "promotion-policy");
  return {
    title: `Set the policy of ${channel.part_type} to ${policy}?`,
    verb: "Set the policy",
    createDetails: () => createElement("p", {}, POLICY_DESCRIPTIONS[policy]),
    listSteps: (reason) => [
      {
        key: policy,
        partType: channel.part_type,
        wording: {
          describeOwn: () => `The policy is ${policy}.`,
          describeEarlier: () => `The policy is ${policy}. It had already been set`,
        },
        listRecords: async (_, readEntries) => [(await readEntries(channel.part_type, "promotion_policy")).at(-1)],
        send: () => sendChange("PUT", path, { body: { policy, reason, policy_revision: channel.policy_revision } }),
      },
    ],
  };
}

// The node runs the gate again, and an override accepts only the defects that the dialog lists. So
// `gate` may be outdated or undefined.
function createPromotion({ part_type: name, version: stableVersion }, version, gate) {
  const defects = gate?.defects.map(({ defect_id, station_id }) => ({ defect_id, station_id })) ?? [];
  const createItem = ({ defect_id: id, station_id: stationId }) =>
    createElement("li", {}, `${id} of ${stationId ? `station ${stationId}` : "the evaluation set"}`);
  const sendPromotion = async (reason, overridesGate) => {
    const override = overridesGate && { accepted_defects: defects };
    const body = { version, reason, override_gate: overridesGate, ...override };
    const reply = await sendChange("POST", formatApiPath(name, "promotions"), { body });
    if (readRoute().parameters.version === String(version)) replaceParameters({ version: null });
    return reply;
  };
  return {
    title: `Promote version ${version} of ${name}?`,
    verb: "Promote",
    createDetails: () => [
      createElement(
        "p",
        {},
        `Stations on stable move from version ${stableVersion} to ${version} within seconds. Stable never goes back.`,
      ),
      defects.length > 0 &&
        createCallout("bad", "These defects would pass inspection:", createElement("ul", {}, defects.map(createItem))),
    ],
    option: defects.length > 0 && { text: "Override the gate: I accept that these defects pass", isRequired: true },
    listSteps: (reason, overridesGate) => [
      {
        key: version,
        partType: name,
        send: () => sendPromotion(reason, overridesGate),
        wording: {
          describeOwn: () => `Version ${version} of ${name} is promoted.`,
          describeEarlier: () => `Version ${version} of ${name}, or a later one, had already been promoted`,
        },
        listRecords: async (reply, readEntries) => [
          reply.version === version
            ? { author: reply.promoted_by, reason: reply.reason }
            : (await readEntries(name, "promotion")).at(-1),
        ],
      },
    ],
  };
}

function createGateResult({ partType }, gate) {
  if (!gate.has_protected_defects) {
    return createCallout("neutral", "The gate has nothing to check: this part type has no protected defect.");
  }
  if (gate.defects.length === 0) {
    return createCallout(
      "good",
      createElement("b", {}, "The gate passes. "),
      "Every protected defect fails on this version, or it has the rows of stable.",
    );
  }
  const listLinks = (ids, create) => ids.map((id, index) => [index > 0 && ", ", create(partType, id)]);
  const table = createTable({
    label: "blocking defects",
    prefix: "gate-",
    records: gate.defects,
    getKey: (defect) => `${defect.station_id}/${defect.defect_id}`,
    defaultSort: "Covered by",
    columns: {
      Defect: defineText((d) => d.defect_id),
      "Protected by": defineText(
        (d) => d.station_id ?? "evaluation set",
        (text, d) => (d.station_id ? createStationLink(partType, text) : text),
      ),
      "Covered by": defineText(
        (d) => d.contribution_ids.join(" "),
        (_, d) => [listLinks(d.contribution_ids, createContributionLink), d.is_truncated && ", …"],
      ),
      From: defineText(
        (d) => d.contributing_station_ids.join(" "),
        (_, d) => listLinks(d.contributing_station_ids, createStationLink),
      ),
    },
  });
  const text = `${formatQuantity(gate.defects.length, "protected defect")} would pass. Look at the parts of the covering contributions, and retract those with a defect.`;
  return [createCallout("bad", createElement("b", {}, "The gate blocks. "), text), table];
}

// `sign` is 1 if a higher value is better, -1 if a lower one is, and 0 if neither is.
function createMeasureRow(name, reports, getValue, formatValue, sign) {
  const [before, after] = [reports[0], reports.at(-1)].map(getValue);
  const gain = before == null || after == null ? 0 : sign * (after - before);
  const change = gain !== 0 && createBadge(gain > 0 ? "better" : "worse", gain > 0 ? "good" : "bad");
  const cells = reports.map((report) =>
    createElement("td", { class: "number" }, getValue(report) == null ? "–" : formatValue(report)),
  );
  return createElement(
    "tr",
    { "data-key": name },
    createElement("th", { scope: "row" }, name),
    cells,
    createElement("td", {}, change),
  );
}

// `reports` has that of `stable`, and then the candidate's if there is one.
function createMeasures(reports) {
  const formatFraction = (count, total) =>
    `${formatCount(count)} of ${formatCount(total)} (${formatShare(count / total)})`;
  const createClassRow = ({ defect_class: name }) => {
    const find = (report) => report.classes.find((item) => item.defect_class === name);
    const format = (report) => formatFraction(find(report).detected_count, find(report).part_count);
    return createMeasureRow(`Found: ${name ?? "no class"}`, reports, (report) => find(report)?.recall, format, 1);
  };
  const rows = [
    createMeasureRow(
      "Defects found",
      reports,
      (r) => r.recall,
      (r) => formatFraction(r.detected_count, r.defective_count),
      1,
    ),
    reports[0].classes.length > 1 && reports[0].classes.map(createClassRow),
    createMeasureRow(
      "Good parts rejected",
      reports,
      (r) => r.false_reject_rate,
      (r) => formatFraction(r.false_reject_count, r.good_count),
      -1,
    ),
    createMeasureRow(
      "AUROC",
      reports,
      (r) => r.auroc?.toFixed(3),
      (r) => r.auroc.toFixed(3),
      1,
    ),
    createMeasureRow(
      "Threshold",
      reports,
      (r) => r.threshold,
      (r) => formatDistance(r.threshold),
      0,
    ),
  ];
  const headings = reports.map((report, index) =>
    createElement("th", { scope: "col", class: "number" }, `${index > 0 ? "Candidate" : "Stable"} ${report.version}`),
  );
  const head = createElement(
    "thead",
    {},
    createElement("tr", {}, createElement("td", {}), headings, createElement("td", {})),
  );
  return createElement(
    "table",
    { class: "comparison", "aria-label": "Detection" },
    head,
    createElement("tbody", {}, rows),
  );
}

function createChangedParts(report) {
  const isBetter = (part) => part.is_rejected === (part.label === "defective");
  const describe = (part) =>
    part.label === "defective"
      ? part.is_rejected
        ? "now found"
        : "now missed"
      : part.is_rejected
        ? "now rejected"
        : "now passes";
  return createTable({
    label: "changed verdicts",
    prefix: "changed-",
    emptyText: "Every part has the same verdict on both versions.",
    records: report.changed_parts,
    getKey: (part) => part.part_id,
    defaultSort: "Change",
    columns: {
      Part: defineText((part) => part.part_id),
      Change: defineText(
        describe,
        (text, part) => createBadge(text, isBetter(part) ? "good" : "bad"),
        (part) => Number(isBetter(part)),
      ),
      Label: defineText((part) => part.label),
      Class: defineText((part) => part.defect_class),
      "Score on stable": defineNumber((part) => part.baseline_score, formatDistance),
      "Score on the candidate": defineNumber((part) => part.score, formatDistance),
    },
  });
}

// `revision` changes with the evaluation set. Without a candidate, `version` is `stableVersion`.
function createEvaluation(context, stableVersion, version, revision) {
  const query = { version, baseline_version: version > stableVersion ? stableVersion : null };
  const entry = readJson(context, context.partType, ["evaluation"], {
    query,
    revision,
    timeoutSeconds: LONG_TIMEOUT_SECONDS,
  });
  return createWhenLoaded(entry, "The evaluation", (report) => {
    const reports = [report.baseline, report].filter(Boolean);
    return [
      createColumns(createElement("div", { class: "scroller" }, createMeasures(reports)), createScorePlot(reports)),
      createNote(
        `Each version has its own threshold, for ${formatShare(report.target_false_reject_rate)} false rejects.`,
      ),
      report.notes.map((note) => createNote(note)),
      report.baseline && [createElement("h3", {}, "Changed verdicts"), createChangedParts(report)],
    ];
  });
}

function createAddedContributions(context, stableVersion, version) {
  const { cache, partType } = context;
  const manifest = readJson(context, partType, ["versions", stableVersion, "manifest"], { revision: 0 });
  return createWhenLoaded(manifest, "The manifest of stable", ({ vector_count: vectorCount }) => {
    const load = (signal) => fetchContributions(partType, version, { after_vector_id: vectorCount - 1 }, signal);
    return createWhenLoaded(
      cache.read(`added ${partType} ${stableVersion} ${version}`, { partType }, load),
      "The contributions",
      (ledger) =>
        createContributionTable(
          context,
          ledger.records.filter((record) => record.version > stableVersion),
          {
            defaultSort: "-Largest distance",
            emptyText: "None. The versions between them only remove rows or record decisions.",
            notices: createTruncationNotice(ledger),
          },
        ),
    );
  });
}

function createNewestLink({ head_version: version }) {
  return createLink(formatChangedHref({ version }), `Compare version ${version}`);
}

function createPromotedNotice(channel, version) {
  const state = version === channel.version ? "is stable now" : `is older than stable, which is ${channel.version} now`;
  return createSection(
    "Candidate",
    createCallout("neutral", `Version ${version} ${state}. `, createNewestLink(channel)),
  );
}

function createCandidate(context, item, channel, version, gate) {
  const manifests = (readManifests(context, item).value ?? []).filter((manifest) => manifest.version > channel.version);
  const times = new Map([[version, null], ...manifests.map((manifest) => [manifest.version, manifest.created_at])]);
  const choices = [...times]
    .sort(([a], [b]) => b - a)
    .map(([key, time]) => [String(key), time ? `${key}, ${formatTime(time)}` : key]);
  const tone = gate.value?.defects.length > 0 ? "danger" : "primary";
  return createSection(
    "Candidate",
    createToolbar(
      createSelect("Version", choices, String(version), (value) => replaceParameters({ version: value })),
      createDecisionButton(context, `Promote version ${version}…`, tone, () =>
        createPromotion(channel, version, gate.value),
      ),
    ),
    channel.head_version > version && createNote("There is a newer version. ", createNewestLink(channel)),
    createWhenLoaded(gate, "The gate's result", (result) => createGateResult(context, result)),
  );
}

function createRelease(context, item, channel) {
  const { partType, parameters } = context;
  const [requested, otherPolicy] = [Number(parameters.version), channel.policy === "auto" ? "manual" : "auto"];
  const isRequested = Number.isInteger(requested) && requested > 0 && requested <= channel.head_version;
  const version = Math.max(isRequested ? requested : channel.head_version, channel.version);
  const [hasCandidate, isBehind] = [version > channel.version, channel.head_version > channel.version];
  // The URL fixes the candidate, so that a newer version never replaces the one under review.
  if (hasCandidate && version !== requested) queueMicrotask(() => replaceParameters({ version }));
  const promotion =
    channel.promoted_at &&
    `${formatTime(channel.promoted_at)}, ${channel.promoted_by ? `by ${channel.promoted_by}: ${channel.reason}` : "automatically"}`;
  const suspension =
    channel.awaits_decisions &&
    createCallout(
      "bad",
      createElement("b", {}, "Promotions are suspended. "),
      "A restore or a recovery may have lost a manual policy or protected defects, so the gate may miss some. ",
      "Repeat those decisions, then set the policy. ",
      createDecisionButton(context, "Resume auto…", null, () => createPolicyChange(channel, "auto")),
    );
  const stable = createSection(
    "Stable",
    createFacts({
      Version: `${channel.version || "none yet"}${isBehind || !channel.version ? "" : ", the newest"}`,
      Promoted: promotion,
      Policy: channel.policy,
    }),
    suspension || createNote(POLICY_DESCRIPTIONS[channel.policy]),
    createToolbar(
      createDecisionButton(context, `Switch to ${otherPolicy}…`, null, () => createPolicyChange(channel, otherPolicy)),
    ),
  );
  if (channel.version === 0) return stable;

  const parts = readJson(context, partType, ["evaluation-parts"]);
  const setRevision = parts.value && `${parts.value.length} ${Math.max(...parts.value.map((part) => part.added_at))}`;
  const gateOptions = {
    query: { version },
    revision: `${channel.version} ${channel.head_version} ${channel.gate_revision} ${setRevision}`,
    timeoutSeconds: LONG_TIMEOUT_SECONDS,
  };
  const gate = hasCandidate && (parts.value || parts.error ? readJson(context, partType, ["gate"], gateOptions) : {});
  const evaluation = createWhenLoaded(parts, "The evaluation set", (records) =>
    records.some((part) => part.label === "good")
      ? createEvaluation(context, channel.version, version, setRevision)
      : createNote(
          "The evaluation set has no good part. Add labeled parts with ",
          createElement("code", {}, "refbank evaluation-set add"),
          ".",
        ),
  );
  return [
    createColumns(
      stable,
      hasCandidate
        ? createCandidate(context, item, channel, version, gate)
        : isBehind && createPromotedNotice(channel, requested),
    ),
    createSection("Detection on the evaluation set", evaluation),
    hasCandidate &&
      createSection(
        "Contributions that the candidate adds",
        createAddedContributions(context, channel.version, version),
      ),
  ];
}

export function createReleaseView(context, [item]) {
  const channel = readJson(context, context.partType, ["channels", "stable"]);
  return createWhenLoaded(channel, "The stable channel", (value) => createRelease(context, item, value));
}
