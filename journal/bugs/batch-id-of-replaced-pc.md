# A batch ID of a replaced PC withdrew another part

**Found by** an independent tester of the clients.

**How it showed.** The line program had recorded ID 1 for a defect that the old PC approved. On the
new PC, withdrawing it removed that PC's first good part, and the defect still passed.

**Cause.** Each state directory numbered its batches from 1, and an old disk image issued the IDs of
its later state again.

**Fix.** The first batch after each opening gets the Unix time in milliseconds, and later ones count
up from it. If the clock is before 2026 or behind the last ID, a random gap of up to 10^9 is used instead.
`withdraw_batch` accepts only IDs that this disk has issued, and so does the quarantine after another
disk's rejection. The migration to format 5 stores the last ID of the old numbering.

**Rejected.** A new PC approves without a cluster, and the old one's last IDs may never have left it,
so no numbering from 1 avoids them. Seconds would fit 32 bits, but a line approves faster than that.
A time for every batch would end the ranges in `refbank review list`.

**Cost and limits.** IDs have 13 digits, so they need 64 bits; they stay below 2^53. No manual
promised their values. After a random gap, another disk's ID collides with a probability of about the
number of approvals over 10^9. Two disks that both issued an ID under 0.4.0 still share it.

**Test.** `test_a_batch_id_of_another_disk_names_no_part`.
