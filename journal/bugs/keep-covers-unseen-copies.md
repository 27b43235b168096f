# `review keep` kept copies that no listing had shown

**Found by.** An independent tester (T5, and the first item of R10).

**How it showed.** A second withdrawal added three copies to a contribution between the reviewer's listing and the
decision. All six were kept, and the defect passed. A second decision had no audit entry, and no backup had any.

**Cause.** The call searched again, and kept whatever it found, in a key outside the ledger.

**Fix.** The request names vector IDs. The client sends those that it has last listed, and the command shows the rows
and asks at a terminal. Without IDs, the node refuses if the rows come from several searches, or if the call repeats
an earlier decision. The decision and its audit entry are one record.

**A wrong guess.** Refusing whenever the contribution had ever been listed twice broke the documented loop of listing
and keeping.

**What remains.** A script without IDs keeps a later search's rows if someone else has just decided all earlier ones.

**Cost.** Keeping waits until every node is upgraded.

**Test.** `test_only_the_copies_that_the_reviewer_has_seen_are_kept`.
