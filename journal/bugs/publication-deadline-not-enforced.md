# Nothing kept publishing within 15 minutes beside other part types or a large retraction

**Found by** the developers, by reading the admission rules.

**Causes.** Admission saw one part type, so a node acknowledged 250 s of merging for each of 30. A version
applied its first retraction, and all withdrawals, in one merge without a time limit.

**Measured** with the merge worker's functions on one core, at 256 dimensions. An import of 262,143 rows at
gain 1,000 held all but one row of the bank, and the other history was 3.5M vectors of noise:

| Merge | Time |
| --- | --- |
| The import's whole retraction | Stopped unfinished after 2,400 s |
| Its first part at the initial budget: 33,333 rows, certified factor 2.004 | 238 s |
| Its first part at a quarter of that budget: 8,333 rows | 149 s (100 s of CPU time) |

Later parts were not timed. A smaller part is not cheaper in proportion, so splitting alone bounds nothing.

**Fix.** [The manual](../../docs/internals/storage.md#admission) has the limits.

- A group's part types share what a bare majority can merge. One may have only a share of what the others
  leave free; a plain total would let a flood refuse a quiet part type. Before a refusal, the node samples
  the other backlogs, whose worst case is ten times the cost of clustered rows.
- That assumes that long merges run on different nodes, so a loaded node ranks later for a lease.
- A retraction above the budget is split by rows. Each part is a withdrawal in the ledger chunk, which
  release 0.4.0 already reads and verifies. Records omit the parts from `withdrawals`, so that stations and
  screening do not take them for defects.
- Uploads are merged first, and a merge of removals is cancelled when it delays them too long. The head then
  makes nodes refuse uploads for one version, so that steady uploads cannot starve the removal.
- A backlog's age counts from its first upload or withdrawal. Otherwise a long retraction would refuse the
  upload to which it should yield.

Not chosen: repairing in the background and rebasing the result, which needs a second lineage of coverage
states and twice the memory.

**Not covered.** An upload's estimate still omits the history behind the rows that it evicts. Nodes see
each other's acknowledgements half a second late. [The leads](../leads-merging.md) have the measurements.

**Cost.** A version with uploads and large removals builds two drafts. Uploads can be refused, retryably,
in two new cases. The head has one more field. Each part adds to `retraction_gap`, and its row indices to
the ledger.

**Tests.** `tests/server/test_merge_admission.py`, from
`test_the_backlog_of_all_part_types_can_be_published_in_time` on;
`test_one_large_retraction_takes_several_certified_versions`,
`test_an_upload_is_published_however_slow_one_retraction_is` and
`test_an_upload_is_published_before_a_slow_withdrawal_which_stays`.
