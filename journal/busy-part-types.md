# Freshness of a busy part type

**Problem.** At the rate of 2,400 stations, 4,000 rows every 1.5 s, an approval reached another station's
verdict after 48 to 68 s on nodes of one core. A commit must list every acknowledged upload (P1), so it
fails whenever an upload arrives during its round. The target is 20 s on nodes of 4 cores.

`benchmarks/uploads/freshness.py` measures it. On four shared cores for everything, with 100,000 real rows,
the median was 10.6 s and the maximum 21.3 s. So most of the reported minute was a merger at its limit, but
the rounds wasted time in three ways:

1. **The first round never commits.** It runs unlocked, and a second, locked one repeats its fixed cost.
2. **A round of over 5 s took no lock**, until three had failed. A version then took four rounds.
3. **The wait before a merge grows by 1 s for each 4 MiB.** The uploads that had waited for the lock
   arrive together. After a round of 8 s they postponed the next merge by 19 s (calculated).

## Options

| Option | Result |
| --- | --- |
| Commit a prefix of the tail | Not built: it changes P1. It would need no lock at all |
| Always lock the first round | Not built: a retraction would wait behind any merge, and behind a paused merger until its lease ends |
| Lock the first round after a locked one of 2 to 10 s, if entries follow within 2 s | Alone, 18.7 s (maximum 27.3) for 500,000 `overlapping` rows. It hardly applied: because of 3, the next round was too long |
| **Also end the wait after 1 s, and lock after a round of up to 8 s** | Chosen. [The benchmarks](runs-before-0.6.md#uploads) have the result |

The last two changes were not measured apart. The cost is that acknowledgements of a busy part type,
those of removals too, wait for the running round more often. They wait no longer than before: such a lock
still ends after 10 s.

## What limits it

The median is within the target, but the slowest of 8 trials took 25.6 s, for a reason that is not known.
The stations shared four cores with the load generator, and the medians were 3.3 s for the sync, 1.9 s for
the publication and 4.5 s for the replica. With real rows on four overloaded cores, two runs had medians of
23.3 and 9.2 s, so no gain has been shown beyond the noise. The final run for 500,000 rows reached its timeout.

An approval waits for the running round, then for its own. So a bank whose round takes over about 6 s
misses 20 s, and above 10 s it is back to unlocked rounds. Only a cheaper draft, or a prefix commit, would
help there.
