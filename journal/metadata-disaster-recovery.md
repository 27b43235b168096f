# Recovery from the loss of a majority of disks

## Problem

One survivor must become the source of the cluster, although the lost disks may have committed
versions that it never saw, and other nodes may still hold those.

## Options

- **`etcd --force-new-cluster` in place.** It keeps the cluster ID, so old members can still talk
  to it, and it offers no place to edit the data before clients see it. Not used for the result.
- **Dump, edit and import into a new cluster.** Chosen. The dump comes from a copy, started with
  `--force-new-cluster` under a throwaway certificate authority so that it cannot disturb running
  survivors. The same code rebuilds a lost SQLite file, and works from the node's catalog file when
  there is nothing to dump.

The new store has a higher epoch. Progress records carry the epoch, so every older disk is stale
and rejoins by the usual path; no node needs a special mode.

## Version numbers

The epoch is the Unix time in milliseconds, and is also each part type's next version. This is the
one use of a wall clock: no survivor knows how many versions were lost. Raising `next_version` in
the head records is not enough, because a part type whose only versions were lost has no head.
The `first-version` key covers those.

## A wrong guess

I assumed that every other node is behind the recovered state. A node that is down during the
recovery can be ahead. Its history index would report a lost contribution as published, so a
station's resend would be dropped, and it could not append the next version. No epoch is needed to
notice: an index that ends strictly between two consecutive versions of the chain is on a lost
branch. It is then discarded and rebuilt from the manifests.
