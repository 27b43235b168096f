// The list of stations, and the view of one.

import { PART_TYPE_COLUMN, STATION_COLUMN, defineAge } from "./columns.js";
import { createContributionList } from "./contributions.js";
import { createCallout, createElement, createFacts, createFlagged, createNote, createSection } from "./elements.js";
import { formatDistance, formatNames, formatQuantity, formatShare } from "./formats.js";
import {
  REPORT_LIMIT_SECONDS,
  countReportingStations,
  createProblemTable,
  defineStateColumn,
  hasRecentReport,
  listKinds,
  listSilentCollectors,
} from "./health.js";
import { createHeldList } from "./held.js";
import { createRejectView } from "./rejects.js";
import { readEach, readJson } from "./resources.js";
import { createTable, defineNumber, defineText } from "./table.js";

const SILENCE_LIMIT_SECONDS = 86400; // as in deploy/alerts.yml

function createReportNotice(context) {
  const ids = listSilentCollectors(context);
  return ids.length > 0
    ? [createCallout("bad", `Stations and their problems may be missing: no report of ${formatNames(ids)}.`)]
    : [];
}

// Joins the stations that report, those in the ledger, and their problems.
function readStations(context, items) {
  const readLedger = ({ part_type: { name }, version }) => readJson(context, name, ["stations"], { revision: version });
  const published = items.filter((item) => item.version > 0);
  const { results, notices } = readEach(context, published, "Contributions and silent stations", readLedger);
  const stations = new Map();
  for (const [item, records] of [...results, ...items.map((item) => [item, item.stations])]) {
    for (const record of records) {
      const key = `${item.part_type.name}/${record.station_id}`;
      const known = stations.get(key) ?? {
        key,
        part_type: item.part_type.name,
        kinds: listKinds(context.problems.get(key)),
      };
      stations.set(key, Object.assign(known, record));
    }
  }
  return { stations, notices: [...notices, ...createReportNotice(context)] };
}

function defineColumns({ now, partType }) {
  const isReporting = (station) => hasRecentReport(station, now);
  return {
    Station: STATION_COLUMN,
    "Part type": !partType && PART_TYPE_COLUMN,
    Plant: defineText((s) => s.site),
    State: defineStateColumn((s) => (isReporting(s) ? "reporting" : "not reporting"), isReporting),
    Rejected: defineNumber((s) => s.reject_rate, formatShare),
    "Not inspected": defineNumber((s) => s.uninspected_share, formatShare),
    Threshold: defineNumber((s) => s.threshold, formatDistance),
    Scoring: defineText(
      (s) => s.scoring,
      (text, s) => createElement("span", { title: s.scoring_reason }, text),
    ),
    Replica: defineNumber(
      (s) => s.loaded_version,
      (version, s) => createFlagged(version, s.lags_retraction),
    ),
    Release: defineText((s) => s.release),
    Reported: defineAge((s) => s.reported_at, now, REPORT_LIMIT_SECONDS),
    Uploads: defineNumber((s) => s.contribution_count),
    "Last upload": defineAge((s) => s.last_acknowledged_at, now, SILENCE_LIMIT_SECONDS),
  };
}

export function createStationList(context, items) {
  const { stations, notices } = readStations(context, items);
  return [
    createTable({
      label: "stations",
      searchHint: "Search by station, plant, part type or state",
      emptyText: "No station has reported or contributed yet. The Overview says how to connect one.",
      notices,
      records: [...stations.values()],
      getKey: (station) => station.key,
      defaultSort: "State",
      columns: defineColumns(context),
    }),
    createNote(
      `${formatQuantity(countReportingStations(items, context.now), "station")} reported in the last 3 minutes. `,
      !context.partType && "A station has a row for each of its part types. ",
      "Rejected and Not inspected are shares of the station's last 1,000 parts.",
    ),
  ];
}

function createStationFacts(context, station) {
  const { Station: _, "Part type": __, ...columns } = defineColumns(context);
  const facts = Object.entries(columns).map(([term, { getValue, createCell }]) => {
    const value = getValue(station);
    return [term, value != null && createCell(value, station)];
  });
  return createFacts({ ...Object.fromEntries(facts), "Why it scores there": station.scoring_reason });
}

export function createStationView(context, items, stationId) {
  const key = `${context.partType}/${stationId}`;
  const { stations, notices } = readStations(context, items);
  const [station, problems, stationContext] = [stations.get(key), context.problems.get(key), { ...context, stationId }];
  return [
    notices,
    problems && createSection("Problems", createProblemTable(context, problems)),
    station
      ? createSection("State", createStationFacts(context, station))
      : notices.length === 0 && createNote("It sends no reports, and no version has a contribution of it."),
    items[0].held_count !== 0 && createSection("Held uploads", createHeldList(stationContext, items)),
    createRejectView(stationContext, items),
    createSection("Contributions", createContributionList(stationContext, items)),
  ];
}
