# Another program's files stop the merges (K55)

**Found by:** listed as known.

**How it showed.** If another program fills the storage disks, merges wait, also those of removals.

**Cause.** The reserve is only free space, which any program may take.

**Fix.** None for that; [the account](../disk-account.md#what-stays-open) says what I considered. The row's other part,
groups that fill their own disks, is fixed there. The shards of a `stable` that is behind are claimed before they are
rebuilt, but a scoring node's budget still counts one bank.

**Test.** `test_a_delta_is_written_after_another_program_has_filled_the_disk` in `tests/server/test_disk_reserve.py` is
expected to fail.
