// The dialog in which a reviewer confirms a decision and gives its reason.

import { ApiError, LONG_TIMEOUT_SECONDS, fetchJson } from "./api.js";
import { createCallout, createElement, createNote, createToolbar, updateChildren } from "./elements.js";
import { createMessage } from "./formats.js";

const MAX_REASON_LENGTH = 1000;

export function sendChange(method, path, options) {
  return fetchJson(path, { method, timeoutSeconds: LONG_TIMEOUT_SECONDS, ...options });
}

function describeFailure(error) {
  const isUncertain = error.httpStatus === undefined || error.httpStatus === 503;
  return [createMessage(error.message), isUncertain && ". It may have been applied, and repeating it is safe."];
}

// `decision.listSteps(reason, isChecked)` returns functions that each send one request, and
// `decision.outcome` is shown once all have succeeded. A refused step does not stop the others,
// unless it has `isPrerequisite`. The dialog stays open, and a repetition sends what remains.
function openDialog({ credential, reportDecision }, decision) {
  const reasonField = createElement("textarea", {
    required: true,
    maxlength: MAX_REASON_LENGTH,
    rows: 3,
    autofocus: true,
  });
  const checkbox = createElement("input", { type: "checkbox", required: decision.option?.isRequired });
  const progress = createElement("div", { role: "alert" });
  const cancelButton = createElement("button", { type: "button", onclick: () => dialog.close() }, "Cancel");
  const fields = createElement(
    "fieldset",
    {},
    createElement("label", {}, "Reason", reasonField),
    decision.option && createElement("label", { class: "option" }, checkbox, decision.option.text),
    createNote(`The audit log records it under the name ${credential.subject}.`),
    createToolbar(createElement("button", { class: decision.tone }, decision.verb), cancelButton),
  );
  const [completedKeys, replies] = [new Set(), []];

  async function runSteps(steps) {
    const errors = [];
    for (const [index, step] of steps.entries()) {
      updateChildren(progress, [
        createNote(steps.length > 1 ? `Sending ${index + 1} of ${steps.length}…` : "Sending…"),
      ]);
      try {
        replies.push(await step.send());
        completedKeys.add(step.key);
      } catch (error) {
        if (!(error instanceof ApiError)) throw error;
        errors.push(error);
        if (step.isPrerequisite || ![400, 404, 409].includes(error.httpStatus)) break;
      }
    }
    return errors;
  }

  async function submitDecision(event) {
    event.preventDefault();
    reasonField.value = reasonField.value.trim();
    if (!reasonField.reportValidity()) return;
    const steps = decision.listSteps(reasonField.value, checkbox.checked);
    fields.disabled = true;
    const errors = await runSteps(steps.filter((step) => !completedKeys.has(step.key)));
    fields.disabled = false;
    if (errors.length === 0) {
      dialog.close();
      const lacksBackup = replies.flat().some((reply) => reply.is_backed_up === false);
      const warning = lacksBackup ? " No backup has this decision yet, so a restore would undo it." : "";
      return reportDecision(lacksBackup ? "warning" : "good", decision.outcome + warning);
    }
    const heading = steps.length > 1 ? `${completedKeys.size} of ${steps.length} requests succeeded.` : "It failed.";
    const lines = errors.slice(0, 3).map((error) => createElement("p", {}, describeFailure(error)));
    const failure = createCallout("bad", createElement("b", {}, heading), lines);
    updateChildren(progress, [failure]);
    reportDecision(...(dialog.open ? [] : ["bad", `${decision.title} ${heading} ${errors[0].message}`]));
    cancelButton.focus();
  }

  const title = createElement("h2", { id: "decision-title" }, decision.title);
  const form = createElement("form", { onsubmit: submitDecision }, title, decision.createDetails(), progress, fields);
  const dialog = createElement("dialog", { "aria-labelledby": "decision-title" }, form);
  dialog.oncancel = (event) => fields.disabled && event.preventDefault();
  dialog.onclose = () => dialog.remove();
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
