# The console's lists covered only 100 part types (part of K30)

**Listed as known**, and found again by an independent tester: with 120 part types, Reject rates had no figures.

**Cause.** Each part type costs a request at each reread, so the lists stopped at the newest 100.

**Fix and cost.** See [the lists of all part types](../console-lists.md). A novelty ranking that is shortened now
gives its total too.

**Test.** `test_a_list_covers_all_part_types_and_rereads_few_for_each_status`, for each of the five lists.
