# Five ways past the first fix for near copies, and one past the cluster's clock

**Found by.** An independent tester, who tried to break [those fixes](removed-copies-limited-by-caps.md).

| ID | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| G1 | The removing station's own held copy was approved without a word | The screen exempts a station from its own removals, but a held upload can be older than those | An approval has no exemption |
| G2 | Its own copy in the removal's version was never listed | That version was exempt, for good parts that are approved again | It counts. Such a quick second approval is listed, and needs a reviewer |
| G4 | A larger capacity brought an evicted copy back, unguarded for up to an hour | Only removals started a search | A resize does too, and so does any version while a copy is listed, in at most a quarter of the time |
| G6 | An evicted earlier copy let a later one in | The screen took all recent ledger rows for accepted | Only bank rows and rows after the last removal count |
| G7 | The client's retry after a lost refusal counted as the second approval | The node could not tell them apart | The request has an ID, which is refused again |
| G8 | A node that restarted with a wrong clock, while a second was down, dated uploads by it | One clock stood against one | The peer says whether a majority has agreed with it, which settles the tie |

**Cost.** While a copy awaits its review, the part type's collector repeats the search after versions.

**Tests.** In tests/server/test_removed_copies.py: `test_an_approval_asks_again_if_the_held_upload_has_a_copy_of_a_later_removal`,
`test_a_stations_own_copy_in_the_version_of_the_removal_is_an_earlier_one` and
`test_an_evicted_copy_hides_no_later_one_and_is_listed_when_it_returns`. Also
`test_a_peer_that_knows_a_majority_settles_a_tie`.
