# An abandoned attempt undid a later change of a part type

**Found by** an independent tester of the core, with 6 s of latency to one node. `retire_part_type`
failed over and returned, `reactivate_part_type` returned, and then the first attempt arrived and
stopped all scoring. Resizing, configuring and creating had the same fault.

**Cause.** The write was conditional only on what the node read when the request arrived.

**Fix.** The client first reads the name's revision from a quorum, and every attempt names it. At
another revision a node changes nothing: it succeeds if the part type is already as requested, and
otherwise the client reads the revision again. The revision includes the tombstones, so a late request
reaches neither a deleted name nor its successor.

**Cost.** One more request for each change. A node of 0.4.0, and an HTTP caller that omits `revision`,
keep the old behavior.

**Test.** `tests/http/test_delayed_changes.py`.

**Members** had the same fault, as an independent tester of the core suspected: a replayed addition
listed a removed node again, and a replayed removal removed a node that had been added again. They now
use the same mechanism, with `GET /v1/members-revision`
(`test_a_late_attempt_undoes_no_later_member_change`).
