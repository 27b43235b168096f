# A rejected upload was published after a restore if a node forwarded it

**Found by** an independent tester of the core, through a scoring-only node, another group and a node
with a full disk.

**Cause.** The station marks such a resend with a header, which forwarding did not copy.

**Fix.** It is copied. No other request header that a storage node reads was missing.

**Cost.** None. A forwarding node of 0.4.0 still drops it.

**Test.** `test_a_forwarded_upload_whose_review_was_lost_is_held_again`.
