# Leads on storage and merging

| Lead | Result |
| --- | --- |
| Retractions are ordered by the wall clock | Reproduced and [fixed](bugs/removal-waits-for-bulk-retraction.md) |
| A resend under a new sequence does not reserve it | Reproduced and [fixed](bugs/duplicate-upload-records-nothing.md) |
| A dropped connection stalls a merge with all nodes up | Seen once; the [same sockets](bugs/dropped-connection-stops-publishing.md) carry merge tasks |
| After a large shrink that is written as deltas, a new replica may refuse the old base as too large | Reproduced with a mock node, and [fixed](bugs/old-base-refused-after-shrink.md) |
| Pending and deferred withdrawals have no total size limit, so reading them may time out | Not run beyond eight of the largest size, which pass |
| A cut-off node may answer `wait_until_published` from a deleted part type of the same name | [Fixed](bugs/publication-wait-skips-quorum.md) |
| A head whose shards are lost on every node is scoreable only after the next merge | Reproduced and [fixed](bugs/lost-shards-await-an-upload.md) |
