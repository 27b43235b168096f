# Moving a part type between storage groups

A part type stayed in the group that it was created in. A full group could only get larger disks, and a
group with any part type could never be removed. The only way out was a backup and a restore, which stops
the whole cluster.

## Options

The first two were worked out on paper and not built, so they have no numbers.

| Option | Why not |
| --- | --- |
| Joint majorities: while the target copies, each acknowledgement needs both groups | A full or dead target stops the uploads of a healthy part type, for as long as the copy takes. Each of the writers would need a further condition |
| Lock the tail, copy the rest, and switch if nothing has changed | A merger that takes the lease deletes the lock. Held uploads, channel changes and restored records ignore it, and the store has no condition on a prefix. With steady versions the switch may never win |
| **Copy, switch, copy again, and then delete** | Chosen. Nothing pauses, and the writers are unchanged |

The chosen one rests on two mechanisms that existed. A node that lacks a blob fetches it, so the target can
serve at once; during a move it asks both groups. And each acknowledgement or commit is conditional on the
`disk-resets/` keys of the majority that it counted, so the switch rewrites those of the source.

That leaves a node with an outdated catalog, which reads its snapshot after the switch and would still
count the source. Each transaction on a part type already read its record, to fence deletions. It now
refreshes the catalog if that record is newer. Comparing the group alone fails after a move there and back,
and the revision alone after a recovery, so it compares both.

No node drives a move. Each node of the target copies with the refill's `repair_blobs`, and adds itself to
the record, with its disk's reset revision. The one that completes a majority enters the next state. So a
crash needs no handling of its own.

## What the refill did not give

- It skips a held upload's or a record's blob that it cannot fetch, since that may have been deleted. A
  move needs a majority of the source to confirm the absence. A review, which forgets an upload that no node
  of the group has, now asks both groups.
- A node outside the group treats the directory as a cache, and deletes old blobs. That would have emptied
  the source at the switch, and the target while it copied.
- A deletion can outlast a move back to the same group. Writes and repairs wait for it.
- The source keeps its history index. A request that began before the switch may still search it for a
  duplicate, and an empty index would acknowledge a contribution twice.
- Orphans are not moved. Their node keeps its whole directory until they are restored or discarded, and
  cannot be removed meanwhile if it has the only copy.

## Wrong guesses

- **`complete` proves that the target has the data.** It did at that instant. A review found, and a test
  reproduced, a recovery from snapshots of mixed age: one source node knew `complete`, the target's disks
  predated the move, and all three source nodes deleted the last copies. A source node now deletes only after
  an admitted majority of the group has just reported each blob, and the group asks its former one last.
- **A client finds the new group by itself.** It does through forwarding, until the old nodes are removed.
  They then answer 503, and it kept preferring them until its timeout. It now forgets the group on that
  answer. A client of release 0.5.0 recovers once those nodes are stopped.
- **Any group will do as a target.** One of one or two nodes was accepted, and the old copies were deleted. A
  node that is down can also be removed in the middle, so each step and the deletion check the size again. A
  source that is no larger loses nothing, and may still move.
- **A paused upload tests the rewritten reset keys.** It passed without them, because uploads are also
  conditional on the part type's record. A paused commit needs them.

## Measurement

One run, with seven nodes on two cores, etcd, TLS, a RAM disk and timers at a tenth. The part type had
130 MB on each node, and the groups were at different sites.

| | Before | From the start of the move |
| --- | --- | --- |
| The move | | 4.1 s |
| Slowest upload of 20 rows | 0.36 s | 1.5 s |
| Slowest score on the cluster | 31 ms | 48 ms |
| Slowest verdict on a station's replica | 16 ms | 16 ms |
| A source node's files | 130 MB | 5.7 MB of cache, 5 s after the end |

No call failed. A part type of terabytes has not been moved.

The fault `kill_all_during_moves` has run once, on five nodes with etcd: 390 acknowledged writes, 6,733
scores and no violation. With a target of three nodes, of which one then loses its disk, one run had 803 writes,
18,473 scores and no violation. A full target disk is tested only as a refusal at the start.

## Limits

- A merge that began before the switch continues on the old node and commits on the new group's majority,
  which saves its work. Another node replaces it when its lease expires, but not when it is only late.
- The old collector stores its pending tallies in the new group, but only once its catalog has the switch.
- A client keeps sending uploads through the old group, one hop more, until it restarts or those nodes
  are removed.
