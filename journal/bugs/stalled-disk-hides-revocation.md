# A stalled disk hid a station's revocation, and its part type's retirement

**Found by** an independent tester of the clients.

**How it showed.** With the state directory's file system frozen and one version published, three connected
stations still passed parts 90 s after a revocation, a retirement and a deletion.

**Cause.** While an update hangs, a second task polls the head. It discarded the nodes' refusal, on which only
the hung task acted.

**Fix.** Each poll records a refusal in memory, which puts the replica out of use until a verified head of
its cluster arrives. The update still deletes the files.

**Wrong guess.** That only a head should clear the mark. A station that then discards its versions and loads
others would have stayed refused until its next poll, so the discard clears it too.

**Test.** `test_a_hung_update_hides_no_revocation_or_retirement`; its four cases time out without the fix.

**Cost.** One Boolean test for each verdict.
