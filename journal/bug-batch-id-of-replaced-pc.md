# A batch ID of a replaced PC withdraws another part

**Found by** an independent tester of the clients. **Open.**

**How it showed.** The line program had recorded ID 1 for a defect that the old PC approved. On the
new PC, withdrawing it removed that PC's first good part, and the defect still passed.

**Cause.** Each state directory numbers its batches from 1.

**Why it is open.** A new PC approves without a cluster, and the old one's last IDs may never have
left it, so no numbering that starts at 1 can avoid them. IDs from the clock or a random offset
would, but they change the IDs that every program has seen so far. That was not tried. The manual
now states the scope of an ID, and an administrator's withdrawal by row is not affected.

**Test.** `test_a_batch_id_of_a_replaced_pc_withdraws_no_other_part`, expected to fail.
