# The console reported an applied decision as failed (F5)

**Found by** an independent tester. A second Escape closed the dialog during a request. When the reply was lost,
the page said "It failed", although the rejection was in the audit log. The rest of a bulk decision was still sent.

**Cause.** The dialog and the page had separate texts, and both began with "It failed". Only a missing answer and
503 counted as uncertain, so a proxy's 502 or 504 and a node's 500 did not.

**Fix.** One function describes the outcome for both. Only a listed refusal (400, 401, 403, 404, 409, 413) is a
failure, and only if no earlier attempt of that step is unconfirmed. Closing the dialog stops the unsent requests;
a browser does not let a page refuse the second Escape, so the page no longer refuses the first. The outcome counts
applied, unknown, refused and unsent requests, and stays on the page after the dialog closes.

**Cost.** None.

**Tests.** `test_an_applied_decision_without_a_confirmation_is_not_reported_as_failed`,
`test_closing_the_dialog_stops_a_bulk_decision`.
