# An override accepted defects that were never shown (F3)

**Found by** an independent tester. A defect that was registered after the console's comparison was
overridden too.

**Cause.** `override_gate` named no defects, and the console's cache ignored registrations.

**Fix.** The request carries `accepted_defects`, which the console and the command line fill from what they
list. The console reads the gate again when `gate_revision` changes. A program's `override_gate=True`
without that list still accepts all, as in 0.6.0.

**Cost.** A node of 0.6.0 refuses the new field.

**Test.** `test_an_override_accepts_only_the_defects_that_its_dialog_lists` and
`test_an_override_accepts_no_defect_that_it_has_not_listed`.
