// Describes what a decision's requests have done, also if some were refused or got no answer.
//
// A node confirms a decision that a colleague has made first, and keeps that one's author and reason.
// So each step has `listRecords(reply, readEntries)`, which gives the stored { author, reason } of each
// object that it decides, or null if there is none. Its `wording` has `describeOwn(count)` and
// `describeEarlier(count)`, and the steps that share it are reported together.

import { fetchPages, formatApiPath } from "./api.js";
import { formatNames, formatQuantity } from "./formats.js";

const AUDIT_WINDOW_SECONDS = 86400; // before the dialog was opened

// `participle` is a word such as "approved".
export function defineWording(participle, noun) {
  return {
    describeOwn: (count) => `${participle[0].toUpperCase()}${participle.slice(1)} ${formatQuantity(count, noun)}.`,
    describeEarlier: (count) => `${formatQuantity(count, noun)} had already been ${participle}`,
  };
}

export function getRetractionRecord({ retraction }) {
  return retraction && { author: retraction.retracted_by, reason: retraction.reason };
}

function createEntryReader(openedAt) {
  const logs = new Map();
  return async (partType, action) => {
    const [key, query] = [`${partType} ${action}`, { action, since: openedAt - AUDIT_WINDOW_SECONDS }];
    if (!logs.has(key)) {
      logs.set(
        key,
        fetchPages(formatApiPath(partType, "audit-entries"), query, ({ length }) => ({ offset: length })),
      );
    }
    return (await logs.get(key)).records;
  };
}

function describeEffects(wording, effects) {
  const earlier = effects.filter((effect) => !effect.isOwn);
  const authors = [...new Set(earlier.map((effect) => effect.author).filter(Boolean))];
  const attribution = authors.length > 0 ? ` by ${formatNames(authors)}` : "";
  return [
    earlier.length < effects.length && wording.describeOwn(effects.length - earlier.length),
    earlier.length > 0 &&
      `${wording.describeEarlier(earlier.length)}${attribution}, so the audit log lacks your reason for that.`,
  ];
}

// Returns the `tone` and the `text` for the `attempts` of openDialog that have a reply.
export async function describeApplied(attempts, subject, openedAt) {
  const [applied, readEntries] = [attempts.filter((attempt) => attempt.reply), createEntryReader(openedAt)];
  const listEffects = async ({ step: { wording, listRecords }, reply, reasons }) => {
    try {
      return (await listRecords(reply, readEntries)).map((record) => ({
        wording,
        author: record?.author,
        isOwn: record?.author === subject && reasons.includes(record.reason),
      }));
    } catch {
      return [{ wording, isOwn: true, isUnverified: true }]; // The decision stands, whoever has made it.
    }
  };
  const effects = (await Promise.all(applied.map(listEffects))).flat();
  const groups = Map.groupBy(effects, (effect) => effect.wording);
  const warnings = [
    effects.some((effect) => effect.isUnverified) && "The audit log could not be read to confirm your entry.",
    applied.flatMap((attempt) => attempt.reply).some((reply) => reply.is_backed_up === false) &&
      "No backup has this decision yet, so a restore would undo it.",
  ].filter(Boolean);
  const texts = [...groups].flatMap(([wording, group]) => describeEffects(wording, group));
  const isPlain = warnings.length === 0 && effects.every((effect) => effect.isOwn);
  return { tone: isPlain ? "good" : "warning", text: [...texts, ...warnings].filter(Boolean).join(" ") };
}

function describeError({ error, mayBeApplied }) {
  const cause = `${error.message.replace(/\.$/, "")}.`;
  if (!mayBeApplied) return `Refused: ${cause}`;
  return error.isRefusal
    ? `The repetition was refused: ${cause} The earlier request may have been applied.`
    : `No confirmation: ${cause} It may have been applied, and repeating it is safe.`;
}

// For `attempts` of which some have no reply, or that leave `unsentCount` steps.
export function describeUnfinished(attempts, unsentCount, maxErrorCount) {
  const failed = attempts.filter((attempt) => attempt.error);
  const [unknown, refused] = [true, false].map((flag) => failed.filter((item) => Boolean(item.mayBeApplied) === flag));
  const totalCount = attempts.length + unsentCount;
  const counts = [
    [unknown.length, "Outcome unknown"],
    [refused.length, "Refused"],
    [unsentCount, "Not sent"],
  ];
  const heading =
    totalCount > 1
      ? `${attempts.length - failed.length} of ${totalCount} requests succeeded. ` +
        counts.flatMap(([count, label]) => (count > 0 ? `${label}: ${count}.` : [])).join(" ")
      : unknown.length > 0
        ? "The outcome is unknown."
        : "It failed.";
  const lines = [...new Set([...unknown, ...refused].map(describeError))].slice(0, maxErrorCount);
  return { tone: refused.length > 0 ? "bad" : "warning", heading, lines };
}
