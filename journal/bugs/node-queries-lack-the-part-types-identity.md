# A node's own searches failed for a part type with an extractor ID or a reused name

**Found by** following the manual on a part type that takes images: `refbank contributions withdraw`
noted that near copies "were not searched for (extractor_id is missing)". `refbank review copies` then
gave that error on one node of three.

**Cause.** Three searches that a storage node starts itself had an empty `ScoreQuery`: for earlier near
copies, for the copy screen of an upload, and for admission's share of entering rows. A node that has
loaded the bank does not check such a query. Any other sends it to a replica, which checks it like a
client's. The tests' part types had no extractor ID and a first name, so that check passed.

| On a storage node without the bank | With an extractor ID | With a reused name |
| --- | --- | --- |
| Earlier copies | An error, and no `near_copies_in_bank` | Only those in the sample were listed |
| An upload with a copy | `InvalidInputError` instead of a hold | Held, also if a reviewer had approved such a copy |
| Admission | Every new row counted as evicting one | Likewise |

**Fix.** `create_node_query` adds both IDs, for these searches and the gate's.

**Cost.** None.

**Test.** `test_every_storage_node_finds_near_copies`. Both cases fail without the fix, at the list of
earlier copies; the table's other rows are from reading.
