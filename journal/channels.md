# Channels

**Problem.** Every version went live on every line at once. In a trial with seven stations, one plant
approved 20 defective parts, and the defects found at five other plants fell from 106 to 32 of 326. A known
defect was the only guard, and it stopped its own line: 19 of 19 good parts were `not_inspected`.

## Where the pointer lives

| Option | Outcome |
| --- | --- |
| A field of the head | Rejected: a promotion would fail every running commit, and release 0.5.0 drops the field when it writes a head |
| A key that every commit writes | Rejected: one more write and catalog change for each version of each part type |
| A key that is absent while `stable` follows the head | Chosen. "In the same commit" then holds by construction, and an idle part type has no record, task or timer |
| A signed statement for each channel | Rejected: two polls, two confirmations, and two proofs of a rollback that can disagree |
| One signed head that also names `stable` | Chosen. A station of 0.5.0 ignores the field |

## When the gate runs

| Option | Outcome |
| --- | --- |
| Before the commit | Rejected: it would delay publishing, and a failed gate would have to fail the merge or be skipped |
| After it, in a second transaction | Chosen. Publishing never depends on it. A registration raises a revision, so no promotion that was judged without it succeeds |

The gate judges only the head. If that is blocked, `stable` does not look for a passing version in between;
a reviewer can promote one.

Under `auto`, only the gate keeps `stable` behind, so `promote_version` overrides it by default. Under
`manual` a promotion is routine, and the same default would silently skip the gate. The command line never
overrides without its option.

## Promoting an old version

| Option | Outcome |
| --- | --- |
| Only the last three versions | Rejected: an evaluation and its sign-off take longer than three versions |
| Retain every version above `stable` | Rejected: each compaction would keep another bank on disk, without a bound |
| Build the shards again from the permanent blobs | Chosen |

The first plan was to rebuild the very shards that the manifest names. That was wrong: an index is not
reproducible bit for bit. A copy of the manifest now names the new shards. The same path repairs a
`stable` whose shards a recovery or a restore lacks.

## What went wrong

- The feature level did not suffice. A node of 0.5.0 that started again answered a request for `stable`
  from the head, since it ignores the unknown field. Such a node can now neither open its data directory
  nor learn a head once a `stable` is fixed.
- A replica above its channel loaded a version from its own disk that a restore had lost. It now asks the
  cluster first, and nodes drop the versions of an earlier epoch.
- A station confirms a verdict's version with a signed head. For an old `stable` no such head exists after
  a recovery, so it would have asked for each verdict, and then refused. A head that names the version as
  `stable` now counts.

## Measurements

Median verdict in ms, of a station on a `stable` that is one or two versions behind and of one on `latest`,
in turn on one busy machine: 2,000 rows of 64 dimensions, parts of 100 patches, three runs of 1,000 parts.
The bank is small so that a fixed cost shows. The largest difference is 2.4%, against a target of 5%.

| Path | `stable` | `latest` |
| --- | --- | --- |
| Replica | 1.78, 1.75, 1.88 | 1.81, 1.77, 1.85 |
| Cluster | 3.23, 2.75, 2.58 | 3.18, 2.81, 2.57 |
| Replica, after a retraction | 1.55, 1.47, 1.54 | 1.52, 1.44, 1.54 |
| Cluster, after a retraction | 2.85, 2.87, 2.54 | 2.87, 2.87, 2.51 |

`tests/station/test_rollout.py` repeats the trial with synthetic parts and three registered defects. All
seven stations keep detecting 20 of 20 defects and refuse no good part, while one on `latest` detects none.
