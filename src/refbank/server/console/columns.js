// Links and columns that several tables share. Their records have `part_type` and `station_id`.

import { createElement, createLink, createSelect } from "./elements.js";
import { createAge } from "./formats.js";
import { formatPartTypeHref, replaceParameters } from "./routes.js";
import { defineNumber, defineText } from "./table.js";

const SHORT_ID_LENGTH = 8;

export function createPartTypeLink(name) {
  return createLink(formatPartTypeHref(name), name);
}

export function createStationLink(partType, stationId) {
  return createLink(formatPartTypeHref(partType, "stations", stationId), stationId);
}

export function createContributionLink(partType, id) {
  const attributes = { href: formatPartTypeHref(partType, "contributions", id), title: id, class: "identifier" };
  return createElement("a", attributes, id.slice(0, SHORT_ID_LENGTH));
}

export const PART_TYPE_COLUMN = defineText((record) => record.part_type, createPartTypeLink);
export const STATION_COLUMN = defineText(
  (record) => record.station_id,
  (id, record) => createStationLink(record.part_type, id),
);
export const CONTRIBUTION_COLUMN = defineText(
  (record) => record.contribution_id,
  (id, record) => createContributionLink(record.part_type, id),
);

// Its value is the age in seconds, so a descending order starts with the oldest.
export function defineAge(getTime, now, limitSeconds) {
  return defineNumber(
    (record) => (getTime(record) == null ? null : now - getTime(record)),
    (_, record) => createAge(getTime(record), now, limitSeconds),
  );
}

// `choices` maps each value of the parameter `name` to its text. The first is the default.
export function readChoice({ parameters }, name, label, choices) {
  const value = choices.some(([key]) => key === parameters[name]) ? parameters[name] : choices[0][0];
  return {
    value,
    select: createSelect(label, choices, value, (key) => replaceParameters({ [name]: key, page: null })),
  };
}

// `period` is a choice such as "7d", or "all".
export function computeStartTime(period, now) {
  return period === "all" ? null : Math.floor(now - parseInt(period) * (period.endsWith("h") ? 3600 : 86400));
}
