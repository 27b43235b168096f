# Where the time goes at full size, with admitted parts and relayed blobs

[time-at-full-size.md](time-at-full-size.md) has the layout, its arithmetic, and the runs of 0.6.0.

## The questions

1. Before the changes: does the code with the [account of disk space](disk-account.md) still fill four banks of
   2M rows on a disk of 24 GB, and which step of that fill waits for which? One machine cannot show it: one group
   with its replicas needs 110 GB of disk and memory, and links of 270 MB/s with their own cores. The smallest cluster
   is a slice of the full one: two storage groups with seven banks, 16 scoring machines, and 16 load machines.
2. After them: does the target fleet fill in 160 s, publish a storm in 64 s, serve a suddenly busy bank, and stay at
   its links' rate in an overload while nodes are killed? That needs the full layout.
3. Between the two, on the same slice: do the grants, the pacing and the relay, which were built on shaped local links, hold
   on jittery tunnels with banks of 2M rows?
4. The first full run had an uneven layout and checked no answer, and the grants and the placement changed after it.
   Does the final code hold? That needs the full layout again.

**The processors differed between the runs, and 0.6.0's full runs had Zen 5.** No run on separate machines was alternated or
repeated, so none of them separates the code from the hardware. The bank of real features is left out.

## One machine, with links of 100 Mbit/s

Three alternations of 0.6.0 and 6c5eafa0 on Zen 3, with the cases side by side on 8 cores each. In the runs with an asterisk,
the host withheld the cores for 830 to 1,590 core-seconds. No check found a wrong answer.

| Case | Target | 0.6.0 | Now |
| --- | --- | --- | --- |
| Scored at 10 times a link's rate | 85% | 2%, 10%\*, 1%\* | 103%, **19%**\*, 103% |
| Full service of a suddenly busy bank | 31 s | Never, in 120 s | 15, **50**\*, 15 s |
| 12 replicas have a version | 35 s | 80, 83\*, 85\* s | 22, 31\*, 22 s |
| `clustered` on Python 3.11 and 8 cores: refused at 750 parts/s | | 0, 4,467\*, 0\* | 0, 4,428\*, 0 |
| The same: served of 1,200 parts/s | | 711, 152\*, 578\* | **551**, 10\*, **497** |

The last row is a regression of 23 to 30%, with a p99 of 1.3 to 2.3 s instead of 0.6.

## The slice

| | 36c99cbc, on Zen 5 | e3bdcd06, on older cores |
| --- | --- | --- |
| Fill of six banks of 2M rows | 287 s. The disk account stopped the uploads after 44 s | 146 s |
| 900 uploads at once, until published | 95 s | 62 s |
| A suddenly busy bank's further replicas | After 40 to 50 s | After 20 to 25 s |
| Overload | 3,600 of 3,600 parts/s served | About 2,000 of 4,500 |

The second run refuted two designs that had passed on shaped links. Waiting for a grant cost more CPU time than the part, so
grants now apply only while the link is the limit. And the placement added replicas to a pool that was busy everywhere, until rows
went to disk and parts were refused at the normal load.

## The first full run

c59f6b76 on Zen 3, whose scoring machines were 83% busy at 14,400 parts/s. Twice that load cut the served rate to 9,600, while
the placement still loaded replicas; it now loads none in that state. The default choice of a group goes by bytes, so all 3,000
small part types went to the two groups that I had left emptier. Those published about four versions a second together, with
their event loops at 0.9 cores. Half of the recordings were still waiting for uploads at the end, and no answer was compared with a scan.

## The final run

6c5eafa0 on Zen 4 and free-threaded Python, with `target-fleet.toml` and a new seed. The two groups of 8 cores hold the voters,
the four busiest banks and the idle one. The 3,000 small part types are spread over the other 24 groups, and were filled after the
large ones; in 0.6.0's run of 503 s they were filled beside them, and the run without most of them took 389 s. All 144 load
machines are counted. None of 2,333 patches differed from a float64 scan, and repeated answers were identical. Six checks did not end in time,
among them the only one of the suddenly busy bank. Limits are counted as for 0.6.0.

| Phase | Result | Limit | Half; 90%; last | Computing and sending; disk; waiting | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Start of 174 nodes | 8 s | About 3 s | 7; 8; 8 s | Not sampled | Not examined |
| Upload of 100 x 2M rows | 305 s | 31 s | 95; 193; 305 s, by bank | Storage machines of 4 cores, over the whole fill: 42%; 1%; 51% idle, and 7% stolen. Links carry 38 MB/s of 270 | Not established. 28 load machines of 2 cores each generated two banks, and cost samples took 54 s a bank |
| Merge | A median of 53 s for a bank, and 115 merges in all | 6 s | 173; 247; 333 s | Workers waited as long for a core as they ran | Their uploads were late |
| Copies and loading | Published after **362 s** (target 160). Medians of 3 s to the group and 41 s to the replicas | 80 s for the whole fill | 230; 281; 362 s | Scoring machines: 14%; under 1%; 82% idle | Waiting for the merge |
| First versions of 3,000 small part types | 94 s | 5 s | 73; 80; 94 s, by load machine | Not separated | Not examined |
| Scoring, 14,400 parts/s | p50 50 ms, **p99 1.8 s** (target 100 ms); 0.7% refused | 10 ms | A typical part; the slowest 1% have a mean of 1.6 s | Scoring machines: 69%, of which 30 points are the tunnel and the kernel; under 1%; 25% idle, and 6% stolen | Two load machines had no idle time, lost a quarter to their hosts, and had all refusals. The 116 that lost under 15% had a p50 of 46 ms, a p99 of **248**, and no refusal |

| Where a part's time went, ms | Load process | Client's probes and earlier attempts | Network, with TLS | Node's queue and search |
| --- | --- | --- | --- | --- |
| Typical | 1.5 | 4.7 | 23.7 | 20.1 |
| Slowest 1% | 367 | 352 | 868 | 41 |

| Beyond it, in the same run | Result | 0.6.0 on Zen 5 |
| --- | --- | --- |
| An idle bank with 2 replicas gets 1,440 parts/s | 19% served for 30 s, half after 45 s, and **90% after 65 s**, on about 20 replicas. The other banks' refusals rose from 0.7% to 1.9% | 90% refused for a minute |
| 28,800 parts/s for 30 s | 15,900 served, with a p50 of 0.3 s, on machines with 9% idle. 7% were refused in the next 10 s | 22,500 |
| At that peak, a scoring node and a voter are killed, and a scoring node is paused | 15,900 served | Not at a peak |
| All stations restart | 5% refused for 10 s | None |
| 7,200 uploads of 1,000 rows at once | 4,307 published, after a median of 48 s and at most 102. **The four busiest banks acknowledged 980 of 2,892 in 160 s, and published none of them.** Twelve other banks lacked some acknowledgements, probably for disk space | All published after 170 s, in one of two runs |

## What stands in the way

- **The storm on the voters' groups is probably a regression, and is unexplained.** Their disks had 9 GB free and their machines were
  63% idle, but their event loops ran at 0.75 cores, and one of the six nodes was dead. Every client lists only the first nodes, so
  those loops also forward the other groups' calls. One draft took 96 s to reach its group, with the links at 16 MB/s. The
  first full run showed the same. The pacer, which could take a busy loop's delay for a queue, is a suspect that I have not tested.
- **The fill takes 4.5 times its limit.** Duplicate merges, versions in pieces and the copy to the group are gone, but the
  storage machines are still half idle. A bank's uploads take 95 s, its merge 53 and its replicas 41, one after another.
- **The p99.** These machines spend 18 ms of a core on a part, against 13 on Zen 5, so the target rate keeps them 69% busy.
- **A copy onto busy nodes takes 30 to 60 s instead of 10.** Its threads yield to live parts, and waited seven times as long as they ran.
- **The choice of a group ignores the number of part types.**
