# A retired part type looked active

**Found by** an independent tester of the status page: its card was unchanged.

**Cause.** Neither the page nor `refbank status` read `is_retired`.

**Fix.** Both show it.

**Cost.** None.

**Test.** `test_the_card_of_a_retired_part_type_says_so`, in a browser.
