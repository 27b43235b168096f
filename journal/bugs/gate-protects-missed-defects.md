# The gate protected defects that were never detected (G3, G5)

**Found by:** an independent tester.

**How it showed.** A version that was published during a series of good parts blocked all later ones, for a defect that
the whole set had never detected (G3). After every row was retracted, such a defect blocked the rebuilt bank, and the
lines inspected nothing until an override (G5).

**Cause.** G3: the automatic promotion stored the failures under the threshold of the first few good parts. G5 had two
causes, and the tester named the second. Without its removed rows, the old `stable` scored every part as infinite, which
was stored as a failure. Then the empty `stable` failed every part too.

**Fix.** `store_failures(skips_series=True)` decides from the records that it judges, so a series that starts during the
call is skipped too. The gate still compares each part with `stable` during a series. If every row is removed, a part is
judged with those rows, and fails also if it was itself in the bank. An empty `stable` adds no protection for a part that
is older than it. A newer part has had no judgment, so it still blocks, as before the first version.

**A wrong first fix** exempted older parts on every empty `stable`. After a restore that has lost all versions, a resent
defect then passed the gate, as `test_resends_are_not_promoted_if_a_protected_part_type_has_lost_all_versions` showed. Now
only a version that the newest retraction has emptied counts.

**Cost.** None in speed or format. After a retraction of everything, a missed defect of which only some patches were in
the bank stays unprotected, and `defects_unprotected` lists it. If `stable` is empty while the last node of 0.6.0 is
upgraded, the parts that 0.6.0 detected earlier have no stored protection, and do not block the rebuilt bank.

**Tests.** `test_a_version_within_a_series_of_good_parts_adds_and_ends_no_protection` and
`test_an_empty_stable_protects_no_defect_that_was_missed_before`.
