// The dialog in which a reviewer confirms a decision and gives its reason.

import { ApiError, LONG_TIMEOUT_SECONDS, fetchJson } from "./api.js";
import { createCallout, createElement, createNote, createToolbar, updateChildren } from "./elements.js";
import { createMessage, formatQuantity } from "./formats.js";
import { describeApplied, describeUnfinished } from "./outcomes.js";

const MAX_REASON_LENGTH = 1000;
const MAX_SHOWN_ERROR_COUNT = 3;

export function sendChange(method, path, options) {
  return fetchJson(path, { method, timeoutSeconds: LONG_TIMEOUT_SECONDS, ...options });
}

// `decision.listSteps(reason, isChecked)` returns steps that each `send` one request for a `partType`;
// outcomes.js lists their other fields. A refused step does not stop the others, unless it has
// `isPrerequisite`. The dialog stays open, and a repetition sends what remains. Closing it stops the
// steps that are not sent yet, and the page then reports the outcome.
function openDialog({ credential, now, reportDecision }, decision) {
  const reasonField = createElement("textarea", {
    required: true,
    maxlength: MAX_REASON_LENGTH,
    rows: 3,
    autofocus: true,
  });
  const checkbox = createElement("input", { type: "checkbox", required: decision.option?.isRequired });
  const progress = createElement("div", { role: "alert" });
  const submitButton = createElement("button", { class: decision.tone }, decision.verb);
  const cancelButton = createElement("button", { type: "button", onclick: () => dialog.close() }, "Cancel");
  const fields = createElement(
    "fieldset",
    {},
    createElement("label", {}, "Reason", reasonField),
    decision.option && createElement("label", { class: "option" }, checkbox, decision.option.text),
    createNote(`The audit log records it under the name ${credential.subject}.`),
  );
  // By step key: its `step`, the `reasons` sent, its `reply` or last `error`, and `mayBeApplied`.
  const attempts = new Map();
  let unfinishedOutcome = null;

  async function runSteps(steps, reason) {
    for (const [index, step] of steps.entries()) {
      if (!dialog.open) break;
      updateChildren(progress, [
        createNote(steps.length > 1 ? `Sending ${index + 1} of ${steps.length}…` : "Sending…"),
      ]);
      const previous = attempts.get(step.key);
      const attempt = { step, reasons: [...(previous?.reasons ?? []), reason] };
      attempts.set(step.key, attempt);
      try {
        attempt.reply = await step.send();
      } catch (error) {
        const isRefusal = error instanceof ApiError && error.isRefusal;
        Object.assign(attempt, { error, mayBeApplied: !isRefusal || previous?.mayBeApplied });
        if (step.isPrerequisite || ![400, 404, 409].includes(error.httpStatus)) break;
      }
    }
  }

  async function submitDecision(event) {
    event.preventDefault();
    reasonField.value = reasonField.value.trim();
    if (fields.disabled || !reasonField.reportValidity()) return;
    const steps = decision.listSteps(reasonField.value, checkbox.checked);
    const listRemainingSteps = () => steps.filter((step) => !attempts.get(step.key)?.reply);
    fields.disabled = submitButton.disabled = true;
    cancelButton.textContent = "Stop";
    await runSteps(listRemainingSteps(), reasonField.value);
    const [all, names] = [[...attempts.values()], steps.map((step) => step.partType)];
    const applied = await describeApplied(all, credential.subject, now);
    fields.disabled = submitButton.disabled = false;
    cancelButton.textContent = "Close";
    const unsentCount = steps.filter((step) => !attempts.has(step.key)).length;
    const failed = all.filter((attempt) => attempt.error);
    if (failed.length === 0 && unsentCount === 0) {
      unfinishedOutcome = null;
      dialog.close();
      return reportDecision(applied, names);
    }
    const { tone, heading, lines } = describeUnfinished(all, unsentCount, MAX_SHOWN_ERROR_COUNT);
    const texts = [applied.text, ...lines].filter(Boolean);
    const paragraphs = texts.map((text) => createElement("p", {}, createMessage(text)));
    updateChildren(progress, [createCallout(tone, createElement("b", {}, heading), paragraphs)]);
    unfinishedOutcome = { tone, text: [decision.title, heading, ...texts].join(" ") };
    reportDecision(dialog.open ? null : unfinishedOutcome, names);
    cancelButton.focus();
  }

  function handleClose() {
    dialog.remove();
    if (fields.disabled) {
      const sent = `Waiting for the outcome of the ${formatQuantity(attempts.size, "request")} already sent`;
      reportDecision({ tone: "warning", text: `${decision.title} ${sent}; no further one is sent.` }, []);
    } else if (unfinishedOutcome) reportDecision(unfinishedOutcome, []);
  }

  const title = createElement("h2", { id: "decision-title" }, decision.title);
  const content = [title, decision.createDetails(), progress, fields, createToolbar(submitButton, cancelButton)];
  const form = createElement("form", { onsubmit: submitDecision }, content);
  const dialog = createElement("dialog", { "aria-labelledby": "decision-title" }, form);
  dialog.onclose = handleClose;
  document.body.append(dialog);
  dialog.showModal();
}

// `createDecision` runs at the click, so the decision covers what the page showed then.
export function createDecisionButton(context, text, tone, createDecision) {
  const mayDecide = ["reviewer", "admin"].includes(context.credential.role);
  const attributes = {
    "data-key": text.split(" ")[0],
    class: tone,
    disabled: !mayDecide,
    title: !mayDecide && "This needs the token of a reviewer",
    onclick: () => openDialog(context, { tone: tone ?? "primary", ...createDecision() }),
  };
  return createElement("button", attributes, text);
}
