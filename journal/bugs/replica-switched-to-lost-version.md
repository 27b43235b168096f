# K87: a station left the current version for a lost one

**Found.** Listed as an untested lead, and reproduced by an independent tester. After a rollback, a plant's
node returned with the lost version 7. A station on version 3 switched to it, and passed a retracted defect.

**Cause.** The switch, the confirmation and the guard's `clean_version` all compared numbers.

**Fix.** A confirmation signs a digest. A replica switches only to that digest or to a descendant of its own,
and the guard checks the nearest rows on every version. See [the design](../removal-positions.md).

**Cost.** A station that is over 5 minutes behind its plant's node stays on its version until a quorum answers.

**Test.** `test_a_lost_version_of_a_plants_node_passes_no_retracted_defect` in tests/faults/test_witnesses.py,
and `test_a_confirmation_names_a_digest_and_the_last_removal` in tests/security/test_head_confirmations.py.
