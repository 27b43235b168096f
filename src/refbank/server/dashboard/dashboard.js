// Renders the public API's answers. Values enter the page only as text nodes, never as markup.

const REFRESH_SECONDS = 10;
const REQUEST_TIMEOUT_SECONDS = 15;
// The same limits as in deploy/alerts.yml.
const PENDING_LIMIT_SECONDS = 600;
const SILENCE_LIMIT_SECONDS = 86400;
const LATENCY_LIMIT_SECONDS = 0.1;

// By part type: its manifests and stations, which change only with its version.
const histories = new Map();

async function fetchJson(path) {
  // The origin omits a credential in the page's URL, which fetch would refuse.
  const response = await fetch(new URL(path, location.origin), {
    signal: AbortSignal.timeout(1000 * REQUEST_TIMEOUT_SECONDS),
  });
  const body = await response.json();
  if (!response.ok) throw new Error(body.message);
  // Ages use the node's clock, because the browser's may be wrong.
  return { body, now: Date.parse(response.headers.get("Date")) / 1000 };
}

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(element, attributes, children);
}

function createFlagged(text, isBad) {
  return createElement("span", isBad ? { class: "bad" } : {}, text);
}

function createTable(headings, rows) {
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  const bodyRows = rows.map((cells) => createRow("td", cells));
  return createElement("table", {}, createRow("th", headings), ...bodyRows);
}

function createDetails(id, summary, content) {
  const details = createElement("details", { id }, createElement("summary", {}, ...summary), content);
  details.open = document.getElementById(id)?.open ?? false;
  return details;
}

function formatDuration(seconds) {
  if (seconds < 120) return `${Math.max(Math.round(seconds), 0)} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  if (seconds < 172800) return `${Math.round(seconds / 3600)} h`;
  return `${Math.round(seconds / 86400)} d`;
}

function formatCount(count) {
  return count.toLocaleString("en");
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
  const formatVersion = (manifest) =>
    `v${manifest.version}, ${formatDuration(now - manifest.created_at)} ago`;
  const chart = createSvgElement(
    "svg",
    { viewBox: "0 0 340 102", role: "img", "aria-label": "Coverage radius over time" },
    createSvgElement("path", { class: "axis", d: `M${left},${top}V${bottom}H${right}` }),
    createSvgElement("polyline", { points: points.join(" ") }),
    createSvgElement("circle", { cx: points[0][0], cy: points[0][1], r: 3 }),
    createLabel(left - 5, top + 4, "end", maxRadius ? maxRadius.toPrecision(3) : ""),
    createLabel(left - 5, bottom + 4, "end", "0"),
    createLabel(left, bottom + 15, "start", oldest === newest ? "" : formatVersion(oldest)),
    createLabel(right, bottom + 15, "end", formatVersion(newest)),
  );
  const caption = createElement("figcaption", {}, "Coverage radius over time");
  return createElement("figure", {}, caption, chart);
}

function createStationList(name, stations, now) {
  const sorted = stations.toSorted((a, b) => a.last_acknowledged_at - b.last_acknowledged_at);
  const createLag = (station) => {
    const seconds = now - station.last_acknowledged_at;
    return createFlagged(formatDuration(seconds), seconds > SILENCE_LIMIT_SECONDS);
  };
  const rows = sorted.map((station) => [
    station.station_id,
    formatCount(station.contribution_count),
    createLag(station),
  ]);
  return createDetails(
    `stations-${name}`,
    [`Stations: ${rows.length}, longest lag `, createLag(sorted[0])],
    createTable(["Station", "Contributions", "Since the last"], rows),
  );
}

function createOpenStationList(name, stations, now) {
  const rows = stations.map((station) => [
    station.station_id,
    createElement("span", { title: station.scoring_reason ?? "" }, station.scoring ?? ""),
    createFlagged(station.loaded_version ?? "", station.lags_retraction),
    `${formatDuration(now - station.reported_at)} ago`,
  ]);
  const localCount = stations.filter((station) => station.scoring === "local").length;
  return createDetails(
    `open-stations-${name}`,
    [`Open stations: ${rows.length}, scoring locally: ${localCount}`],
    createTable(["Station", "Scoring", "Loaded version", "Reported"], rows),
  );
}

async function fetchHistory(name, version) {
  if (histories.get(name)?.version !== version) {
    const prefix = `/v1/part-types/${encodeURIComponent(name)}`;
    const [manifests, stations] = await Promise.all([
      fetchJson(`${prefix}/versions?limit=100`),
      fetchJson(`${prefix}/stations`),
    ]);
    const fetchedVersion = manifests.body[0]?.version;
    histories.set(name, { version: fetchedVersion, manifests: manifests.body, stations: stations.body });
  }
  return histories.get(name);
}

function createPendingText(status, now) {
  if (status.pending_count === null) return createFlagged("unknown without a quorum", true);
  if (status.pending_count === 0) return "0";
  const seconds = now - status.oldest_pending_at;
  const text = `${formatCount(status.pending_count)}, oldest ${formatDuration(seconds)}`;
  return createFlagged(text, seconds > PENDING_LIMIT_SECONDS);
}

async function createPartTypeCard(status, now) {
  const { name, dimension, capacity, extractor_id: extractorId } = status.part_type;
  const [isPublished, p99] = [status.version > 0, status.latency_p99_seconds];
  const facts = {
    Version: isPublished
      ? `${status.version}, published ${formatDuration(now - status.published_at)} ago`
      : "none yet",
    Rows: `${formatCount(status.row_count)} of ${formatCount(capacity)}`,
    "Coverage radius": status.coverage_radius?.toPrecision(4) ?? "none",
    "Pending contributions": createPendingText(status, now),
    "Live replicas": createFlagged(status.live_replica_count, isPublished && status.live_replica_count < 2),
    "Parts per second": status.parts_per_second.toFixed(1),
    "Latency p99":
      p99 === null ? "idle" : createFlagged(`${(1000 * p99).toFixed(1)} ms`, p99 > LATENCY_LIMIT_SECONDS),
  };
  const items = Object.entries(facts).flatMap(([term, value]) => [
    createElement("dt", {}, term),
    createElement("dd", {}, value),
  ]);
  const description = `${dimension} dimensions${extractorId ? `, extractor ${extractorId}` : ""}`;
  const card = createElement(
    "article",
    {},
    createElement("h3", {}, name),
    createElement("p", { class: "muted" }, description),
    createElement("dl", {}, ...items),
  );
  if (isPublished) {
    try {
      const { manifests, stations } = await fetchHistory(name, status.version);
      card.append(createRadiusChart(manifests, now), createStationList(name, stations, now));
    } catch (error) {
      card.append(createFlagged(`The history is unavailable: ${error.message}`, true));
    }
  }
  if (status.stations?.length) card.append(createOpenStationList(name, status.stations, now));
  return card;
}

function createNodeTable(nodes) {
  const rows = nodes.map(({ member, live, admitted, loaded_shards: shards, resident_bytes: bytes }) => {
    const roles = [member.group && `storage (${member.group})`, member.scoring && "scoring"];
    const state = admitted ? "up" : live ? "catching up" : "down";
    return [
      member.node_id,
      createElement("span", { class: admitted ? "good" : "bad" }, state),
      member.site,
      roles.filter(Boolean).join(", "),
      member.url,
      live ? formatCount(Object.values(shards).flat().length) : "",
      live ? `${(bytes / 1e9).toFixed(2)} GB` : "",
    ];
  });
  return createTable(["Node", "State", "Site", "Roles", "URL", "Shards", "Memory"], rows);
}

function createProblemTable(problems) {
  if (problems.length === 0) return createElement("span", { class: "good" }, "None");
  const rows = problems.map(({ kind, subject, message }) => [createFlagged(kind, true), subject, message]);
  return createTable(["Problem", "Subject", "Details"], rows);
}

async function refreshPage() {
  const summary = document.getElementById("summary");
  try {
    const { body: status, now } = await fetchJson("/v1/status");
    const cards = await Promise.all(status.part_types.map((item) => createPartTypeCard(item, now)));
    const placeholder = cards.length ? [] : ["None yet. Create one with refbank part-type create."];
    document.getElementById("part-types").replaceChildren(...cards, ...placeholder);
    document.getElementById("problems").replaceChildren(createProblemTable(status.problems));
    document.getElementById("nodes").replaceChildren(createNodeTable(status.nodes));
    const upCount = status.nodes.filter((node) => node.admitted).length;
    summary.replaceChildren(
      createFlagged(status.has_quorum ? "Quorum" : "No quorum: publishing waits", !status.has_quorum),
      " · ",
      createFlagged(`${upCount} of ${status.nodes.length} nodes up`, upCount < status.nodes.length),
      ` · as of ${new Date(1000 * now).toLocaleTimeString()}`,
    );
    document.body.className = "";
  } catch (error) {
    summary.replaceChildren(createFlagged(`This node gives no status: ${error.message}`, true));
    document.body.className = "stale";
  }
  setTimeout(refreshPage, 1000 * REFRESH_SECONDS);
}

refreshPage();
