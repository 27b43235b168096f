# Evicted patches whose cover is removed

**Problem.** A station withholds a patch that a bank row covers, and evicts it when its disk budget is full. If
that row is retracted later, the patch reaches no bank. In a tester's run, approved parts went from 0.5 to 6.

| Option | Result |
| --- | --- |
| Only record each evicted batch's covers, and list it | Not built alone: a part's 800 patches have covers in hundreds of contributions, so one retraction lists most batches |
| A coreset of all evicted patches | Not built: each approval would search it, about 20 GFLOP at 100,000 rows |
| A fixed share of each segment | Not built alone: it fills its space with the common patches |
| **One patch for each covering row** | A lookup by ID. Two patches of one cover are within twice the filter threshold, and the number of covers follows the bank's size, not the time |

The kept patches form a thinned segment, so the recheck, the quarantine and the screen for copies apply without
new code. It has a new array ID, since a running sync may still write the old coverage.

While few covers are represented, thinning would free nothing, and one approval would rewrite gigabytes. So a
segment keeps at most half of its patches, farthest first. Thinned segments take at most a quarter of the budget.
A cover without a kept patch is recorded with a batch, and its removal lists that batch in
`incomplete_batch_ids` and as the problem `station_incomplete_batches`. That errs toward listing: in the tester's
run the parts scored 0.70 after the retraction, and one batch was still listed.

**Cost.** An approval of 800 x 256 that must evict took 44, 41 and 43 ms (median), against 6, 7 and 6 ms, with
a maximum of 143 ms. That is the worst case, in which every cover is new. Verdicts do not wait for approvals.

**Open.** Only the last batch of a cover is listed. Beyond one recorded cover for each 512 bytes of the budget, or
4 million, the oldest are forgotten, and a restore forgets all. Patches that an earlier release has evicted are
unknown.
