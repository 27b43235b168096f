// Polls the cluster's status, and renders the view that the URL names.

import { fetchJson, sendRequest } from "./api.js";
import { createAuditList } from "./audit.js";
import { ResourceCache } from "./cache.js";
import { createContributionList, createContributionView } from "./contributions.js";
import { createBadge, createCallout, createElement, createLink, createNote, updateChildren } from "./elements.js";
import { createMessage, formatCount, formatDuration, formatTime } from "./formats.js";
import { createNodeList, createOverview } from "./health.js";
import { countHeldUploads, createHeldList } from "./held.js";
import { createPartTypeList, createPartTypeSummary } from "./part-types.js";
import { createRejectView } from "./rejects.js";
import { createReleaseView } from "./release.js";
import { formatHref, formatPartTypeHref, readRoute } from "./routes.js";
import { createStationList, createStationView } from "./stations.js";
import { fitTables } from "./table.js";

const REFRESH_SECONDS = 10;
const MAX_UNMARKED_AGE_SECONDS = 45; // Older data has its time beside the heading too.
// Responses that arrive within the delay share one rendering. It grows with the cost of the last one.
const MIN_RENDER_DELAY_MS = 100;
const RENDER_DELAY_FACTOR = 10;

// By path segment. A view takes the context and the part types to show: all, or the URL's one.
const CLUSTER_VIEWS = new Map([
  ["", ["Overview", createOverview]],
  ["held", ["Held uploads", createHeldList]],
  ["rejects", ["Reject rates", createRejectView]],
  ["part-types", ["Part types", createPartTypeList]],
  ["stations", ["Stations", createStationList]],
  ["contributions", ["Contributions", createContributionList]],
  ["audit", ["Audit log", createAuditList]],
  ["nodes", ["Nodes", createNodeList]],
]);
const PART_TYPE_VIEWS = new Map([
  ["", ["Summary", createPartTypeSummary]],
  ["release", ["Release", createReleaseView]],
  ...["held", "rejects", "stations", "contributions", "audit"].map((key) => [key, CLUSTER_VIEWS.get(key)]),
]);
const DETAIL_VIEWS = new Map([
  ["stations", ["Station", createStationView]],
  ["contributions", ["Upload", createContributionView]],
]);

const cache = new ResourceCache(scheduleRendering);
let snapshot = null; // the newest status, with its time on the node's clock and on the browser's
let quorumAt = null; // the time of the last status with a quorum
let failure = null; // the error of the last refresh
let outcome = null; // of the last decision
let [renderTimer, lastRenderMs, renderedPath] = [null, 0, readRoute().path];
let [refreshTimer, lastRequestIndex] = [null, 0];

function updateRegion(id, ...children) {
  updateChildren(document.getElementById(id), children);
}

function createTabs(label, views, currentKey, formatTabHref, counts) {
  const links = [...views].map(([key, [text]]) => {
    const badge = counts[key] > 0 && createBadge(formatCount(counts[key]), key === "held" ? "warning" : "bad");
    return createElement("a", { href: formatTabHref(key), "aria-current": key === currentKey && "page" }, text, badge);
  });
  return createElement("nav", { class: "tabs", "aria-label": label }, links);
}

function signOut() {
  document.cookie = "refbank-sign-out=1; Path=/; Max-Age=60; SameSite=Strict";
  location.assign(`${location.origin}/?sign-in`);
}

function createHeader({ segments }) {
  const counts = snapshot && {
    "": snapshot.status.problems.length,
    held: countHeldUploads(snapshot.status.part_types),
  };
  const user = snapshot && `${snapshot.credential.subject} (${snapshot.credential.role})`;
  const skipToView = () => document.querySelector("h1").focus();
  return [
    createElement("button", { class: "skip", onclick: skipToView }, "Skip to the content"),
    createElement("a", { href: "#/", class: "brand" }, "refbank"),
    createTabs("Cluster", CLUSTER_VIEWS, segments[0] ?? "", (key) => formatHref([key]), counts ?? {}),
    user && createElement("span", { class: "user" }, user, createElement("button", { onclick: signOut }, "Sign out")),
  ];
}

// Without a quorum, the node knows only the versions and policies that it last saw.
function computeDataTime(oldestValueAt) {
  return Math.min(oldestValueAt, quorumAt ?? snapshot.now);
}

function computeAge(time) {
  return (Date.now() - snapshot.receivedAt) / 1000 + snapshot.now - time;
}

function describeAge(time) {
  return `${formatTime(time)}, ${formatDuration(computeAge(time))} ago`;
}

function createFailureNotice(dataTime) {
  const isRefused = failure.httpStatus === 401;
  const cause = isRefused ? "The token was refused" : "This node gives no status";
  const advice = isRefused
    ? createLink("/?sign-in", "Sign in again")
    : "Retrying. Any other node serves the console too.";
  const staleness = snapshot && `Everything below is as of ${describeAge(dataTime)}. `;
  return createCallout("bad", createElement("b", {}, `${cause}: ${failure.message}. `), staleness, advice);
}

function createQuorumNotice(dataTime) {
  const state = quorumAt === null ? "may be outdated, by an unknown time" : `is as of ${describeAge(dataTime)}`;
  const text = `Nodes and problems are current. The rest ${state}.`;
  return createCallout("bad", createElement("b", {}, "This node reaches no quorum. "), text);
}

function createAgeNote(dataTime) {
  const readAgain = () => {
    cache.invalidate();
    renderPage();
  };
  return createElement(
    "div",
    { class: "age", "data-key": "age" },
    `Oldest data: ${describeAge(dataTime)}`,
    createElement("button", { onclick: readAgain }, "Read again"),
  );
}

function describeDataTime(dataTime) {
  return quorumAt === null ? "Read without a quorum, so its age is unknown." : `As of ${formatTime(dataTime)}.`;
}

function createOutcomeNotice() {
  const dismissOutcome = () => {
    outcome = null;
    renderPage();
  };
  const text = createElement("span", {}, createMessage(outcome.text));
  return createCallout(outcome.tone, text, createElement("button", { onclick: dismissOutcome }, "Dismiss"));
}

// `newOutcome` has a `tone` and a `text`, or is null while the dialog shows it. The decision may have
// changed the part types `names`.
function reportDecision(newOutcome, names) {
  outcome = newOutcome;
  cache.invalidate(names);
  renderPage();
  if (names.length > 0) refreshStatus();
}

// Returns the view's `title`, its `content`, and the `links` that precede or follow its heading.
function createView({ segments, parameters }) {
  const context = { ...snapshot, isStale: failure !== null, parameters, cache, reportDecision };
  const [key = "", name, tabKey = "", id] = segments;
  const createMissing = (text) => ({ title: "Not found", content: createNote(text) });
  if (name === undefined && CLUSTER_VIEWS.has(key)) {
    const [title, createContent] = CLUSTER_VIEWS.get(key);
    return { title, content: createContent(context, context.status.part_types) };
  }
  const view = key === "part-types" && (id === undefined ? PART_TYPE_VIEWS : DETAIL_VIEWS).get(tabKey);
  if (!view) return createMissing("The console has no such page.");
  const item = context.partTypes.get(name);
  if (!item) return createMissing(`There is no part type ${name}, or this token may not see it.`);
  const content = view[1]({ ...context, partType: name }, [item], id);
  const formatTabHref = (tab) => formatPartTypeHref(name, ...(tab ? [tab] : []));
  if (id === undefined) {
    const tabs = createTabs("Part type", PART_TYPE_VIEWS, tabKey, formatTabHref, { held: item.held_count });
    return { title: name, content: [tabs, content] };
  }
  const parents = [
    createLink(formatTabHref(""), name),
    " / ",
    createLink(formatTabHref(tabKey), PART_TYPE_VIEWS.get(tabKey)[0]),
  ];
  return { title: `${view[0]} ${id}`, parents, content };
}

// A failed view must not leave the previous one in place, as if it were current.
function tryCreateView(route) {
  if (snapshot === null) return { title: failure ? "Health unknown" : "Loading…" };
  try {
    return createView(route);
  } catch (error) {
    reportError(error);
    return { title: "Error", content: createCallout("bad", `The console could not show this page: ${error.message}`) };
  }
}

function renderPage() {
  clearTimeout(renderTimer);
  renderTimer = null;
  const [route, startedAt] = [readRoute(), performance.now()];
  const isNewView = route.path !== renderedPath;
  if (isNewView) {
    outcome = null;
    cache.resetBudgets();
  }
  const { title, parents, content } = tryCreateView(route);
  const oldestValueAt = cache.finishRendering();
  const dataTime = snapshot && computeDataTime(oldestValueAt);
  const lacksQuorum = snapshot?.status.has_quorum === false;
  const isOld = snapshot && !failure && !lacksQuorum && snapshot.now - dataTime > MAX_UNMARKED_AGE_SECONDS;
  document.title = `${title} · refbank`;
  document.body.classList.toggle("stale", failure !== null);
  updateRegion("header", createHeader(route));
  updateRegion("failure", failure ? createFailureNotice(dataTime) : lacksQuorum && createQuorumNotice(dataTime));
  updateRegion("outcome", outcome && createOutcomeNotice());
  updateRegion("updated", snapshot && describeDataTime(dataTime));
  const breadcrumb = parents && createElement("nav", { "aria-label": "Parents" }, parents);
  const headingContent = [createElement("h1", { tabindex: -1 }, title), isOld && createAgeNote(dataTime)];
  const heading = createElement("div", { class: "heading", "data-key": "heading" }, headingContent);
  updateRegion("view", createElement("div", { "data-key": route.path }, breadcrumb, heading, content));
  fitTables();
  if (isNewView) {
    renderedPath = route.path;
    document.querySelector("h1").focus({ preventScroll: true });
    scrollTo(0, 0);
  }
  lastRenderMs = performance.now() - startedAt;
}

function scheduleRendering() {
  renderTimer ??= setTimeout(renderPage, Math.max(MIN_RENDER_DELAY_MS, RENDER_DELAY_FACTOR * lastRenderMs));
}

async function fetchSnapshot() {
  const credential = await fetchJson("/v1/own-credential"); // Another tab may have changed it.
  const { body: status, now } = await sendRequest("/v1/status");
  const partTypes = new Map(status.part_types.map((item) => [item.part_type.name, item]));
  const problems = Map.groupBy(status.problems, (problem) => problem.subject);
  return { status, now, credential, partTypes, problems, receivedAt: Date.now() };
}

// A status asks every node, so a hidden tab requests none.
async function refreshStatus() {
  clearTimeout(refreshTimer);
  const requestIndex = ++lastRequestIndex;
  const result = await fetchSnapshot().catch((error) => error);
  if (requestIndex !== lastRequestIndex) return;
  [snapshot, failure] = result instanceof Error ? [snapshot, result] : [result, null];
  if (!failure) cache.recordStatus(snapshot.now, snapshot.status.has_quorum);
  if (snapshot?.status.has_quorum) quorumAt = snapshot.now;
  refreshTimer = setTimeout(() => document.hidden || refreshStatus(), 1000 * REFRESH_SECONDS);
  renderPage();
}

function focusSearch(event) {
  const search = document.querySelector("main input[type=search]");
  if (event.key !== "/" || event.ctrlKey || event.metaKey || !search || event.target.closest("input, dialog")) return;
  event.preventDefault();
  search.select();
  search.focus();
}

addEventListener("hashchange", renderPage);
addEventListener("resize", fitTables);
addEventListener("keydown", focusSearch);
document.addEventListener("visibilitychange", () => document.hidden || refreshStatus());
renderPage();
refreshStatus();
