# Runs of merging and storage

These are the runs behind the manual of commit 0f6ea23, with their circumstances and missed targets.
[The benchmarks page](../docs/benchmarks.md) has the current figures.

## Measured quality

```sh
python benchmarks/merging.py --size reduced
python benchmarks/merging.py --size full --features FILE.npy --output-directory docs/images
```

The first takes 12 minutes on 8 cores. The second produces the figures below and the
publication times; allow two hours and 90 GB of disk.
`python -m benchmarks.coreset` takes the same options and measures only the radii.

A table cell is **radius / held-out mean / held-out p99.9**, each relative to centralized greedy on
the same input, from one seed. The held-out distances are those of 20,000 unseen normal patches.
*Plain* is merge-and-reduce without the repair, and *random* a uniform sample. The chain and the
plane are uniform in 1 and 2 dimensions; the magnetic tile is ResNet features of real images.

**One version from 720 contributions**, through five levels. The target is 1.02, and 1.05 on the
chain and the plane. The capacity is 20,000 with 648,000 vectors, or 2M with 6,048,000. The
`overlapping` 2M row was measured on release 0.1.0.

| Workload | refbank | Plain | Random |
| --- | --- | --- | --- |
| clustered, 2M | 1.002 / 1.00 / 1.00 | 1.14 / 1.00 / 1.00 | 3.88 / 0.93 / 1.10 |
| overlapping, 2M | 1.002 / 1.00 / 1.00 | 1.07 / 1.00 / 1.00 | 2.50 / 0.93 / 1.06 |
| clustered | 1.009 / 1.00 / 0.99 | 1.31 / 1.02 / 1.00 | 2.80 / 0.78 / 1.37 |
| overlapping | 1.005 / 1.00 / 0.99 | 1.15 / 1.02 / 0.99 | 2.03 / 0.83 / 1.16 |
| diffuse | 1.004 / 1.00 / 1.00 | 1.10 / 1.01 / 1.00 | 2.03 / 0.79 / 1.10 |
| isotropic | 1.002 / 1.01 / 1.00 | 1.01 / 1.01 / 1.00 | 1.16 / 0.89 / 1.02 |
| magnetic tile | 1.006 / 1.00 / 0.99 | 1.19 / 1.00 / 1.00 | 2.26 / 0.93 / 1.18 |
| chain | 0.976 / 1.00 / 0.95 | 1.41 / 1.01 / 1.03 | 6.78 / 1.95 / 4.81 |
| plane | 1.014 / 1.01 / 1.00 | 1.31 / 1.02 / 1.05 | 3.23 / 1.27 / 1.91 |

In the plot, the capacity and each contribution have 900 rows, so that every level reduces. The
plane is the weak case: it reaches 1.05, while the others stay below 1.01.

![Radius by tree depth for each policy](../docs/images/radius-by-levels.png)

**After 500 versions**, with a capacity of 4,000 and 30 times as much input. The data drifts by its
own root-mean-square radius, and one contribution of version 20 holds a rare mode of 8 vectors.
refbank and plain keep a row of that mode on every workload; random sampling loses it on all.

| Workload | refbank | Plain | Random | refbank's radius, versions 25 to 500 |
| --- | --- | --- | --- | --- |
| clustered | 0.950 / 1.03 / 1.05 | 1.88 / 0.87 / 0.97 | 3.50 / 1.05 / 1.75 | 0.947 to 0.976 |
| overlapping | 0.983 / 0.99 / 1.02 | 1.24 / 0.98 / 0.99 | 1.92 / 0.84 / 1.10 | 0.968 to 0.983 |
| diffuse | 0.985 / 0.99 / 1.00 | 1.15 / 0.99 / 1.00 | 1.78 / 0.79 / 1.08 | 0.979 to 0.985 |
| isotropic | 0.991 / 1.04 / 0.99 | 2.47 / 0.98 / 1.00 | 4.74 / 0.94 / 1.05 | 0.986 to 0.991 |
| magnetic tile | 0.999 / 1.00 / 1.03 | 1.23 / 0.99 / 0.99 | 2.13 / 0.91 / 1.19 | 0.999 to 1.004 |
| chain | 1.031 / 0.95 / 1.08 | 2.15 / 0.99 / 1.14 | 401 / 3.10 / 33.14 | 0.909 to 1.031 |
| plane | 1.024 / 1.01 / 0.99 | 1.54 / 1.04 / 0.93 | 21.6 / 1.41 / 2.39 | 0.973 to 1.024 |

The ratio rises only in the plane, where it levels off at 1.02, and at the chain's last sample.

**The chain misses its target on most seeds.** At the reduced capacity of 500, `--seed 0` to `9` end
at 0.96 to 1.25, with a mean of 1.12; the plane ends at 1.02 to 1.04 on five seeds. The spread is
greedy's: on a line its radius depends on its first row, from 1.16 to 1.54 times that of evenly
spaced rows, while refbank's levels off at 1.44 to 1.47.

![Radius by version count for each policy](../docs/images/radius-by-version.png)

## Routing

| Shards that a patch must visit | clustered | isotropic | overlapping | diffuse | magnetic tile |
| --- | --- | --- | --- | --- | --- |
| of 4 | 1.05 | 1.00 | 4.0 | 3.6 | 3.4 |
| of 16 | 1.14 | 1.00 | 13.5 | 15.4 | 11.5 |

Measured on 500,000 rows with `python benchmarks/storage.py routing --features FILE`. Where the rows
form one connected mass, routing saves little, so keep a part type's shards on the same nodes.

## Publication time

`python benchmarks/cluster_merging.py --profile NAME` runs three nodes and a bank of 2M rows in two
shards. Times are from the first upload to a scoreable version. These are single runs on 10 cores of
an AMD EPYC Zen 5 virtual machine, which the nodes shared with the uploaders and other benchmarks.

| | Target | clustered | overlapping | diffuse | isotropic |
| --- | --- | --- | --- | --- | --- |
| First version from 720 x 4,000 rows, s | clustered 300, others 900 | 162 | 253 | 267 | 169 |
| Its core-seconds | | 557 | 931 | 1,470 | 629 |
| 24 x 4,000 more rows, s | clustered 60, diffuse 300 | 8 to 12 | 12 to 19 | 20 to 24 | 14 to 16 |
| Its core-seconds | | 12 to 18 | 22 to 36 | 96 to 122 | 30 to 37 |
| Its bytes on a replica / rows added or removed | 3 | 0.60 to 0.67 | 0.61 to 0.62 | 0.61 to 0.62 | 0.62 to 0.63 |
| The same input during a compaction, s | as above | 10 to 23 | 17 | 29 | not measured |
| The same, adopting new bases, s | as above | 11 to 17 | 26 | 35 | not measured |

- The first version spends about two thirds of its time in the tree, whose last merge runs on one node
  and is partly serial. A second clustered run, at the start of the flood below, took 292 s.
- The clustered column has 28 versions (`--increment-count 28`). Its nine compactions took 12 to 38 s
  in the background. One trained a router, and the version that adopted it took 19 s.
- Each new vector costs 45 to 95 checkpoint bytes, also if it does not enter the bank. The byte target
  is therefore missed if less than about 1% of a version's input enters the bank.

## Admission

`python -m benchmarks.merge_cost` merges and retracts 3 x 16,384 unusual rows. These are seconds to
merge / sampled estimate, with a clustered bank of 200,000 rows on 3 shared Zen 5 cores:

| Rows | Empty bank | Filling | Full |
| --- | --- | --- | --- |
| Gain 1,000 | 5 / 2 | 7 / 4 | 12 / 5 |
| Gain 0.001 | 3 / 2 | 3 / 4 | 2 / 7 |
| Zeros | 0.3 / 2 | 2 / 3 | 2 / 6 |
| Noise | 2 / 2 | 4 / 9 | 12 / 16 |
| Gain 1e-30, which only float64 tells apart | 37 / 39 | 41 / 64 | 1 / 113 |

With a bank of 1.9M rows on 3 cores, a healthy upload that followed three at gain 1,000 was published
after 19 s, and after 12 s if those three were healthy. After the next compaction, a normal part took
8.4 to 9.1 ms of the node's CPU time, and 6.7 to 7.8 ms without the far rows. On 6 cores, as much noise as
the backlog admits was published after 327 s, and one upload of 256 MiB at gain 1,000 into a full bank
after 95 s.

## A flood of uploads

In `python benchmarks/cluster_flood.py`, 720 stations send 16,384 rows each to an empty part type
until all are published. Another part type of 2M rows on the same three nodes is scored at 240
parts/s and gets an upload every 40 s. Admission control tells the flood to retry while its backlog is
full. Each column is one run of release 0.2.0.

| | One machine, 10 cores, 8 uploaders | Three machines of 8 cores with TLS, 32 uploaders |
| --- | --- | --- |
| All 720 published after | 949 s, in 4 versions | 745 s, in 3 versions |
| The flood's longest time from acknowledgement to publication (limit 900 s) | 401 s | 387 s |
| The other part type's | 5 s | 6 s |
| Its refused parts | 0 | 0 |
| Its p99 before the flood | 40 ms | 196 ms |
| Its p99 in each 2 minutes of the flood, ms | 69, 61, 96, 56, 57, **146, 217**, 65 | **551, 490, 354, 128, 447, 185** |

Neither run shows that p99 stays within 100 ms throughout. On the one machine, other jobs saturated
the host from the sixth window on. The three machines' network missed the target even
without the flood, and the uploads shared one link with the scored parts. A third run, on 32 Zen 3
cores with 16 uploaders, stopped at a time limit: its p99 was 184 ms before the flood, and 146, 142
and 85 ms during it.

A storage node's disk peaked at 20 GB for the flooded part type. Of that, 12.2 GB are the
contributions, which are permanent, and 7.2 GB the bases of the three retained versions.

## Cost and growth

A version's cost follows its input, not the history. `python benchmarks/storage.py growth` merges
clustered vectors into a bank of 500,000 rows in one process, on the same cores:

| Acknowledged vectors | New rows | Time | Peak memory | Checkpoint written |
| --- | --- | --- | --- | --- |
| 0.7M | 4,000 | 0.4 s | 1.2 GiB | 0.4 MB |
| 0.8M | 24 x 4,000 | 3 to 4 s | 1.3 to 1.5 GiB | 8 to 9 MB |
| 1.0M | 24 x 40,000 | 50 s | 2.4 GiB | 51 MB |
| 7.2M | 4,000 | 0.8 s | 1.6 GiB | 0.4 MB |
| 7.3M | 24 x 4,000 | 3 to 4 s | 1.7 GiB | 6 to 7 MB |
| 7.3M | The same, combining runs | 8 s | 2.1 GiB | 190 MB |
| 7.5M | 24 x 40,000 | 22 s | 1.9 GiB | 54 MB |

With 303 million vectors of 4 dimensions and a bank of 2M rows, 96,000 more take 3 CPU-seconds and
0.9 GiB, and the manifest has 7 kB (`python -m experiments.merge_year_of_history`). All these reads
came from the page cache. Input that replaces most of an old bank rescores most of its history, in
bounded memory.

After 35,040 versions with 210,240 contributions of a small bank
(`python benchmarks/storage.py history`), the index loads in 0.24 s and a duplicate check takes 2 ms.
Verifying a 2M-row clustered version takes 28 s (`python benchmarks/storage.py versions --verify`).
The figures in these two paragraphs were measured on release 0.1.0.
