# How rows are divided into shards

**Problem.** A shard map has to be balanced, let a client skip shards by a rigorous bound, and not
slow the search. I designed for the first two, and found out by accident that the third matters
most, because by default one node searches all shards of a part type.

All figures are single runs on a loaded machine. Search ratios are CPU time over that of one index
of the same rows, timed alternately on the same parts. The search was changing meanwhile, so compare
ratios only within a table.

## First design: k-means cells, grouped by principal-axis cuts

32 cells a shard, from random seeds, in float64. Shards visited of 4, on 200,000 rows:

| Cells a shard | 1 | 8 | 32 | 256 |
| --- | --- | --- | --- | --- |
| clustered | 1.71 | 1.72 | 1.55 | 1.23 |
| overlapping | 3.08 | 3.56 | 3.65 | 3.58 |
| magnetic tile | 2.64 | 3.53 | 3.53 | 3.55 |
| Routing one part, ms | 1 to 3 | 1 to 3 | 3 to 6 | 20 |

One cell a shard looks good only because it is unbalanced (largest shard 1.4 to 1.7 times the mean);
balanced, it visits 3.11 and 3.43 on the last two. I kept 32 and thought that I was done.

## Four shards searched 2.7 times slower than one index

I added a sharded variant to a test of delta overhead as a control. On 2M rows:

| Cells of the router | clustered | overlapping |
| --- | --- | --- |
| k-means, 1 a shard | 2.88 | 1.57 |
| k-means, 32 a shard | 2.69 | 1.64 |
| k-means, 256 a shard | 2.02 | 1.41 |
| The generator's true means (diagnosis only) | 1.12 | 1.43 |
| The cells of the search index, trained on 2M rows | 1.11 | 1.46 |
| The same, trained on 1M rows | 1.13 | 1.41 |
| The same, trained on 500,000 rows (chosen) | 1.10 | 1.45 |

With the true means no cluster is cut, and the loss disappears. My reading is that a cluster without
a center of its own is cut into fragments, which end up in wide cells that every query scans. The
search's training already finds the clusters, so the router starts from its centers and splits only
cells above half a shard. That also took the visits on clustered from 1.51 to 1.05.

With about 1,000 cells, float64 cost 19 to 21 ms a part, so the scores are now float32 with an error
term for each cell: 4 to 9 ms. One error term for all cells would let a single far center void every
bound. A property test covers scales from 1e-42 to 1e15, offsets, lattices and outliers.

New clusters that appear later have no center, so the router is retrained once as many rows have
changed as it was trained on. I have not measured the slowdown just before that point.

## Rows that form one cluster

Here every boundary cuts the cluster, and less boundary is better. With the later search:

| 4 shards unless stated | magnetic tile | overlapping, 1M rows |
| --- | --- | --- |
| 32 k-means cells a shard | 1.28 | 1.22 |
| Two levels of median cuts across the principal axis | 1.25 | 1.16 |
| One cell a shard, balanced by a bias (chosen) | 1.19 | 1.15 |
| 2 shards of 32 cells | 1.20 | 1.12 |

The bias is stored as one more coordinate of the center, which leaves the error analysis unchanged.
Routing drops to under 1 ms. The balancing converges badly for many cells (largest shard 1.4 to 2.4
times the mean at 256), so it is used up to 8 shards.

## With the search's hyperplane pruning

That pruning helps one large index more than four small ones, so the gap widened again:

| Shards | magnetic tile, 0.7M rows | overlapping, 2M rows | clustered, 2M rows |
| --- | --- | --- | --- |
| 4, as chosen above | 1.63 to 1.64 | 1.52 to 1.56 | 1.15 |
| 4, of 32 k-means cells each | 1.58 | 1.78 | |
| 4, of the search's 1,300 plane groups | 1.62 | 1.90 | |
| 2, as chosen above | 1.33 | 1.27 | |

I expected that keeping the plane groups whole would help as keeping clusters whole had; it did not.
No router that I tried closes the gap, and halving the shard count halves it. Shards that share one
trained partition and plane table might remove the rest; I did not build that.
