# A withdrawal or single retraction did nothing during a bulk retraction

**Found by** two independent testers, of storage and of the core under load. If a pending bulk
retraction included the contribution, both calls succeeded and recorded nothing. The defect passed
until the last version of the bulk retraction.

**Causes.** A withdrawal took a pending retraction for an applied one. A repeated retraction kept the
earlier one's time, which ordered them. That order also depended on the nodes' clocks, and a running
merge that had spent its budget deferred a single retraction.

**Fix.** A withdrawal is skipped only once a version has applied the retraction. A repeated single
retraction writes a priority key beside the tail's entries. Single retractions precede all bulk ones,
have a budget of their own, and each round of a merge reconsiders the deferred ones.

The obvious fix, rewriting the entry with a new time, is unsafe: a running merge finds new entries by
their position in the tail, so it would skip another retraction, and its commit would delete that.

**Cost.** One more write for a repeated retraction. A merger of 0.4.0 ignores the key, and deletes it
with the tail.

**Tests.** In `tests/server/test_bounded_retractions.py`:
`test_a_withdrawal_is_recorded_while_the_retraction_is_pending`,
`test_repeating_a_pending_retraction_alone_gives_it_priority` and
`test_a_single_retraction_overtakes_whatever_its_clock_and_the_spent_budget`.

**Second reading,** by a reviewer who wrote neither the fix nor the tests: that of the single retraction
is stricter than its script. Those of the withdrawal did not require that the retraction was still
deferred in the version that applies the withdrawal; the first now does.

**Release audit.** The script's setup fails because one version now applies its whole bulk retraction; the tests force the split, and allow no later version.
