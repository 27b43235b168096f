# On disks that uploads have filled, a later retraction is acknowledged but not published (V5)

**Found by:** an independent tester.

**How it showed.** Three nodes with 256 MiB each refused uploads at 5.5% free. Single retractions were then published
one by one, until the 7th, or in another run the 9th, waited with 2.9% free. The status had `disk_full`.

**Cause.** [The account](../disk-account.md) keeps space for one removal's version. Each writes a delta with the
rows that replace the removed ones, and the compaction that would free the deltas needs more space than is left.
Below 3%, no large blob is written.

**Fix.** None; I did not try one, since it changes the merge. A larger reserve only raises the count. A fix needs a
version that only removes rows when space is short, with the refill deferred, or a reserve for one whole compaction
that removals may use. Refusing the retraction would be worse, since stations guard an acknowledged one.

**Test.** `test_the_deltas_of_successive_removals_fit_once_uploads_have_filled_the_disk` in
`tests/server/test_disk_reserve.py` is expected to fail. It models the reserve and the deltas, without a merge.
