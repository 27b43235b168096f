// Polls the public API, and keeps the page's sections current.

import { createElement, createFlagged, createNote, formatCount, formatDuration, updateChildren } from "./elements.js";
import * as sections from "./sections.js";

const REFRESH_SECONDS = 10;
const REQUEST_TIMEOUT_SECONDS = 15;
const MAX_CARD_COUNT = 48; // Each card costs three requests for each of its versions.

const searchInput = document.getElementById("station-search");
const partTypeInput = document.getElementById("part-type-search");
// By part type: its manifests, stations and novelty ranking, which change with its version.
const histories = new Map();
let snapshot = null; // the newest status, with its time on the node's clock and on the browser's
let failure = null; // the error of the last refresh
let firstRefusal = null;

class RefusedTokenError extends Error {}

async function fetchJson(path) {
  let response;
  try {
    // The origin omits a credential in the page's URL, which fetch would refuse.
    response = await fetch(new URL(path, location.origin), {
      headers: { "X-Requested-With": "refbank-console" }, // A refusal then opens no password dialog.
      signal: AbortSignal.timeout(1000 * REQUEST_TIMEOUT_SECONDS),
    });
  } catch (error) {
    const isTimeout = error.name === "TimeoutError";
    throw new Error(isTimeout ? `no answer within ${REQUEST_TIMEOUT_SECONDS} s` : "the connection failed");
  }
  if (!response.ok) {
    const { message = `HTTP status ${response.status}` } = await response.json().catch(() => ({}));
    if (response.status !== 401) throw new Error(message);
    // A browser forgets a refused token, so later refusals only say that it is missing.
    throw (firstRefusal ??= new RefusedTokenError(message));
  }
  // Ages use the node's clock, because the browser's may be wrong.
  return { body: await response.json(), now: Date.parse(response.headers.get("Date")) / 1000 };
}

async function refreshHistory({ part_type: { name }, version }) {
  if (version === 0) return histories.delete(name);
  const known = histories.get(name);
  if (known?.manifests?.[0].version === version && !known.error) return;
  const prefix = `/v1/part-types/${encodeURIComponent(name)}`;
  try {
    const manifests = (await fetchJson(`${prefix}/versions?limit=100`)).body;
    if (manifests.length === 0) throw new Error("the node lists no version");
    const stations = (await fetchJson(`${prefix}/stations`)).body;
    const ranking = (await fetchJson(`${prefix}/novel-contributions`)).body;
    histories.set(name, { manifests, stations, ranking });
  } catch (error) {
    histories.set(name, { ...known, error: error.message });
  }
}

function updateSection(id, children) {
  updateChildren(document.getElementById(id), children);
}

function createFailureNotice() {
  if (failure === null) return [];
  const isRefused = failure instanceof RefusedTokenError;
  const cause = isRefused ? "The token was refused" : "This node gives no status";
  const advice = isRefused
    ? createElement("a", { href: "/?sign-in" }, "Sign in with another token")
    : "Retrying. Any other node serves this page too.";
  return [
    createElement("p", {}, createFlagged(`${cause}: ${failure.message}`, true)),
    createElement("p", {}, advice),
  ];
}

// Among many, those with problems come first, and then the most recently published ones.
function selectPartTypes({ part_types: items, problems }) {
  if (items.length <= MAX_CARD_COUNT) return items;
  const text = partTypeInput.value.trim().toLowerCase();
  const subjects = new Set(problems.map((problem) => problem.subject.split("/")[0]));
  const hasProblem = (item) => subjects.has(item.part_type.name);
  return items
    .filter((item) => item.part_type.name.toLowerCase().includes(text))
    .sort((a, b) => hasProblem(b) - hasProblem(a) || (b.published_at ?? 0) - (a.published_at ?? 0))
    .slice(0, MAX_CARD_COUNT)
    .sort((a, b) => hasProblem(b) - hasProblem(a) || a.part_type.name.localeCompare(b.part_type.name, "en"));
}

function renderPartTypes(status, now) {
  const [shown, total] = [selectPartTypes(status), status.part_types.length];
  const isPartial = shown.length < total;
  const createNotes = (text) => (isPartial ? [createNote(text)] : []);
  partTypeInput.hidden = total <= MAX_CARD_COUNT;
  const counts = `${formatCount(shown.length)} of ${formatCount(total)}`;
  updateSection(
    "part-type-count",
    createNotes(`Showing ${counts}: those with problems or the newest versions. Search to see others.`),
  );
  const shownStatus = { ...status, part_types: shown };
  const isUnmatched = isPartial && shown.length === 0;
  updateSection("part-types", isUnmatched ? [] : sections.createPartTypeCards(shownStatus, histories, now));
  // The other part types have an empty history, and not one that is loading.
  const allHistories = new Map(status.part_types.map((item) => [item.part_type.name, {}]));
  for (const { part_type: { name } } of shown) allHistories.set(name, histories.get(name));
  updateSection("stations", [
    ...createNotes("Stations that do not report are listed only for the part types above."),
    ...sections.createStationList(status, allHistories, now, searchInput.value),
  ]);
  updateSection("contributions", [
    ...createNotes("Only those of the part types above."),
    ...sections.createContributionList(shownStatus, histories, now),
  ]);
}

function renderPage() {
  updateSection("failure", createFailureNotice());
  if (snapshot === null) {
    if (failure) updateSection("summary", [createFlagged("Health unknown", true)]);
    for (const id of ["part-types", "stations", "contributions", "nodes"]) {
      updateSection(id, [createNote(failure ? "Unknown." : "Loading…")]);
    }
    return;
  }
  const { status, now, receivedAt } = snapshot;
  const time = new Date(1000 * now).toLocaleString();
  const age = failure ? `, ${formatDuration((Date.now() - receivedAt) / 1000)} ago` : "";
  document.body.className = failure ? "stale" : status.problems.length ? "unhealthy" : "healthy";
  document.getElementById("updated").textContent = `As of ${time}${age}`;
  const outdatedSummary = createFlagged(`Health unknown. Everything below is as of ${time}`, true);
  updateSection("summary", failure ? [outdatedSummary] : sections.createSummary(status));
  updateSection("problems", sections.createProblemList(status.problems));
  renderPartTypes(status, now);
  updateSection("nodes", sections.createNodeTable(status));
}

let historyRefresh = null;

// Histories can be slow without a quorum, so the status never waits for them.
async function refreshHistories(partTypes) {
  const names = new Set(partTypes.map((item) => item.part_type.name));
  for (const name of histories.keys()) if (!names.has(name)) histories.delete(name);
  // A browser has six connections to a host, and the status needs one of them.
  const queue = [...partTypes];
  const drainQueue = async () => {
    while (queue.length > 0) await refreshHistory(queue.shift());
  };
  await Promise.all([drainQueue(), drainQueue(), drainQueue()]);
  renderPage();
}

function startHistoryRefresh() {
  if (snapshot === null) return;
  historyRefresh ??= refreshHistories(selectPartTypes(snapshot.status)).finally(() => (historyRefresh = null));
}

async function refreshPage() {
  try {
    const { body: status, now } = await fetchJson("/v1/status");
    [snapshot, failure] = [{ status, now, receivedAt: Date.now() }, null];
    startHistoryRefresh();
  } catch (error) {
    failure = error;
  }
  setTimeout(refreshPage, 1000 * REFRESH_SECONDS);
  renderPage();
}

searchInput.addEventListener("input", renderPage);
partTypeInput.addEventListener("input", () => {
  startHistoryRefresh();
  renderPage();
});
refreshPage();
