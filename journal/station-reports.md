# Reports from stations, and shared IDs

**Problem.** The cluster must alert on a capped threshold and a shared ID, which only a station can
know. Later it should list each station's loaded version, for 7,200 stations.

| Where reports live | Result |
| --- | --- |
| Metadata store, written on change | Not built: a version changes every report, so thousands of writes for each version, and no report without a quorum |
| On the node that receives it | Not built: two PCs with one ID may never reach the same node |
| On every node of the storage group | Not built: several times the requests, for state that returns within a minute |
| **In memory, on one node of the group** | No write. At one report a minute, 7,200 stations make 120 requests a second and as many forwards, spread by part type. A failover loses up to a minute |

A report has its own thread and a 2 s timeout; a verdict only signals that thread. Nodes ignore
unknown fields of a report.

## Telling a shared ID from a replacement

An ID stored in the state directory fails both ways: a clone has the same one, and a replacement has
another. Two signals are used instead.

- **Sessions.** Each open `Station` has a random ID. The collector counts returns to an earlier
  session. One return is not enough: a closed session's late report gives A, B, A, B, which is two.
  Three mean that both are open. Comparing uptimes was rejected, because a paused node delays a
  report by any amount.
- **The ledger.** PCs that open, sync and close never overlap. A replacement finds foreign uploads in
  its first sync, and an old disk in one later sync. Two later syncs that find some mean another
  writer. Imports are ignored. Two late approvals of a replaced PC's held uploads would be a false
  alarm, which ends after three syncs.
