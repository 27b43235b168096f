// Formats values for people. Times are Unix seconds, and a missing value gives null.

import { createElement } from "./elements.js";

const MAX_NAME_COUNT = 5;
const TIME_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "medium" });
const HOUR_FORMAT = new Intl.DateTimeFormat(undefined, {
  month: "short",
  day: "numeric",
  hour: "numeric",
  minute: "2-digit",
});

export function formatCount(count) {
  return count?.toLocaleString("en") ?? null;
}

export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatShare(share) {
  return share == null ? null : `${(100 * share).toFixed(share > 0 && share < 0.00995 ? 2 : 1)}%`;
}

export function formatDistance(distance) {
  return distance == null
    ? null
    : distance.toLocaleString("en", { minimumSignificantDigits: 4, maximumSignificantDigits: 4 });
}

export function formatKind(kind) {
  return kind.replaceAll("_", " ");
}

export function formatNames(names) {
  const otherCount = names.length - MAX_NAME_COUNT;
  return names.slice(0, MAX_NAME_COUNT).join(", ") + (otherCount > 0 ? ` and ${formatCount(otherCount)} more` : "");
}

export function formatDuration(seconds) {
  if (seconds < 120) return `${Math.max(Math.round(seconds), 0)} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  if (seconds < 172800) return `${Math.round(seconds / 3600)} h`;
  return `${Math.round(seconds / 86400)} d`;
}

// A station's clock can give a time that Date cannot represent.
export function formatTime(time) {
  if (time == null) return null;
  const date = new Date(1000 * time);
  return Number.isNaN(date.getTime()) ? String(time) : TIME_FORMAT.format(date);
}

export function formatHour(time) {
  return HOUR_FORMAT.format(new Date(1000 * time));
}

export function createAge(time, now, limitSeconds = Infinity) {
  if (time == null) return null;
  const attributes = { title: formatTime(time), class: now - time > limitSeconds ? "bad" : null };
  return createElement("time", attributes, `${formatDuration(now - time)} ago`);
}

// A node's message encloses commands in backticks.
export function createMessage(message) {
  return message.split(/`([^`]+)`/).map((text, index) => (index % 2 ? createElement("code", {}, text) : text));
}
