# Bounded retractions

Retracting one station of 24 read 7 to 9% of the history in one merge, since the cells of its bank
rows must be rescored. New contributions waited for all of that.

`python benchmarks/bulk_retraction.py DIRECTORY`: 2M rows, 50M in history, 16 dimensions, files in
memory, on a machine with four runnable threads for each core. One run each.

| Retracted | Recording | Until all are applied | Versions | Longest wait of a new contribution |
| --- | --- | --- | --- | --- |
| 10 stations (9,050 contributions), before | 129 s | 735 s | 1 | 463 s |
| The same, bounded | 9.5 s | 852 s | 12 | 130 s |
| 1 station (905), bounded | 0.8 s | 148 s | 4 | 53 s |

The bound costs a sixth more time in all. 256 dimensions and a cold disk were not measured: the
history would take 51 GB. The budget follows the measured time, so they should add versions, not delay.

- **The cost** of a contribution is its own rows, the sizes of its bank rows' cells, and one average
  cell for each of those rows. Its row count alone says little: early contributions own most rows.
- **The budget** starts at 500,000 vectors, at most doubles with each version, and aims at 90 s. It
  is in the head, so that it survives a change of the merger.
- **Pending retractions stay in the tail.** A queue in the ledger chunks would keep the tail short,
  but needs a new format, and changes to recovery, orphans and stations. In the tail, all of these
  already handle them, and an older merger simply applies all.
- **Applied ones stay too, until the last is applied.** A transaction has 100 operations, so deleting
  them by key would cap a version at 90 retractions. Deleting them after the commit would shift the
  positions by which the next merge finds new entries. The price is that every read of the tail
  decodes the whole selection for that time.
- **Newest first.** Cheapest first would apply the retractions without bank rows, which change no
  verdict, before all others.

[A retraction that exceeds the budget by itself is split](bugs/publication-deadline-not-enforced.md).
