# Slow merges of removals blocked other work, or never ended

**Found by** an independent tester of merging; a tester of the core had suspected the first. Workers that
were limited to a few percent of a core stood in for large banks.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A bulk retraction arrived during one of over 150 s. Every upload, withdrawal and retraction was then refused | Its round held acknowledgements. A merge that delays no entry has no deadline, and the hold kept all entries out | A merge of removals ends the hold after 10 s. So that the version ends, it does so only three times; a later hold counts as a delay |
| Beside steady uploads, a withdrawal of over 240 s was interrupted in each version, with all other withdrawals | An upload that waited for the hold had passed admission before the version that refuses uploads | Each acknowledgement checks the head on which it is conditional |
| Long retractions of four part types took all workers, and a fifth one's upload waited for the first to end | Only the same part type's entries counted as delayed | So does a part type without a worker, for removals and for a resize |
| From reading: a split single retraction deferred all older single ones until its last part | The newest came first, and spent the budget | Those that fit the budget come first |
| A withdrawal of over 240 s was repeated whole. Its part type refused uploads meanwhile, and later withdrawals waited | Only retractions were split | After one interruption, requests of over 4,096 rows are applied in parts, and uploads are accepted. Only a second interruption refuses them, for one budgeted version |
| From reading: a burst through other nodes interrupted a removal at once | The merger counted uploads that it had not sampled at their worst case | Their sum is capped at what admission allows |
| From reading: after a long removal or resize, admission had less room | `merge_slowdown` divided its time by the uploads' estimate | It omits the removals' time, and a resize leaves it unchanged |

**Failed attempt.** Letting only the attempt to apply all removals yield left that upload waiting 449 s,
probably because the retractions fit the budget. The final rule was checked only by its tests.

**Left.** A withdrawal of at most 4,096 rows is never split. If it alone takes over 240 s beside steady
uploads, it is interrupted twice, and its part type then refuses uploads until it ends.

**Cost.** Up to three more rounds for a version. On a node with no free worker, a retraction or resize
of over 150 s can take several versions, and so can a large withdrawal that delays another entry by 240 s.
The head has one more field.

**Tests.** In `tests/server/test_bounded_retractions.py`:
`test_a_slow_merge_of_removals_ends_a_mandatory_hold`, `test_no_upload_interrupts_removals_a_second_time`,
`test_all_retractions_yield_to_a_part_type_without_a_worker` and
`test_a_single_retraction_overtakes_a_newer_one_that_exceeds_the_budget`. In `test_slow_rounds.py`:
`test_a_slow_resize_yields_to_a_part_type_without_a_worker`. All of `test_slow_withdrawals.py`.
