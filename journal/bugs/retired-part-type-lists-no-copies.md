# A retired part type's list of near copies was empty

**Found by.** An independent tester (P3).

**How it showed.** `review copies` said that no copy awaits a review. After the reactivation, the defect passed.

**Cause.** No node can search a retired bank, and the call returned an empty list for that.

**Fix.** The call is refused, and the command for all part types names those that it skips. The search starts at the
reactivation. It costs nothing.

**Test.** `test_the_copies_of_a_retired_part_type_are_not_listed_as_none`.
