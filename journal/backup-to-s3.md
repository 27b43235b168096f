# Backups to S3

## Problem

Many plants have object storage and no file server. In 0.5.0, `refbank backup s3://...` exited 0 and
wrote a local directory named `s3:`. The directory backup relies on four things that S3 lacks or makes
expensive: locks that end with their process, renames, cheap `stat` calls, and file descriptors.

## Options

Only the chosen design was built. The others were rejected by reasoning.

| Option | Outcome |
| --- | --- |
| Back up to a local directory, and mirror it | The follower needs a disk for the whole backup, and the mirror needs its own order of writes and deletions |
| One object for each blob, without packs | A year of one part type is over 200,000 objects, and a restore uploads each singly |
| A second blob store for S3 | Packing, repair and verification would exist twice |
| Download the whole backup before a restore | It needs space for all part types, even for `--decisions-only` |
| **One `Directory` interface below `BlobStore`, `Packs` and the backup** | Chosen. The layout is the same, so a copy of a 0.5.0 backup restores from a bucket |

The library is boto3. Operators know its variables and profiles, and it exposes conditional writes and
the response's `Date`. Its lookup of EC2 instance metadata is off unless the user enables it.

## Design

- A decision is confirmed after both of its objects' PUTs have returned.
- A lock is a lease: an object that its holder replaces conditionally every 3 s. It expires 20 s after
  its last change, by the server's clock. A contender waits for a renewal (refused) or for the expiry.
- A lease alone does not stop a process that is paused just after its check. So the index is replaced
  only if its ETag is that from the start of the lock, and a pass deletes only names that it listed
  before its commit. Without the second rule, its cleanup would delete its successor's contributions.
- Each acquisition sends two writes that must fail, and refuses a server that accepts them.
- One listing for each blob store replaces a `stat` for each blob. Small reads share 128 KiB blocks,
  since the walk along the versions reads neighbors in a pack.
- A restore downloads one part type at a time, 16 objects at once. It does so twice: once to verify
  everything before the first change, and once to upload.

## Results

`python -m benchmarks.history.backup_targets BACKUP DIRECTORY`, three alternating rounds, in seconds.
The node, MinIO and the command shared one Zen 5 core and one disk, and other programs used that core at
times, most in the last two rounds of the long history. Every restored bank was equal to its source.

| Cluster state | Target | First backup | Unchanged | Restore |
| --- | --- | --- | --- | --- |
| 285 files, 3 MB | Directory | 0.9, 0.9, 0.9 | 0.5, 0.4, 0.4 | 3.1, 2.6, 3.0 |
| | S3 | 2.2, 1.9, 2.8 | 0.7, 0.7, 0.9 | 4.1, 4.8, 4.9 |
| 200,000 real rows of 256, 460 MB | Directory | 2.8, 2.3, 3.5 | 0.5, 0.5, 0.8 | 7.6, 7.4, 8.3 |
| | S3 | 6.2, 6.0, 5.2 | 0.8, 0.9, 0.8 | 11.3, 11.3, 7.5 |
| 878 versions, 22,860 files before packing | Directory | 2.5, 1.4, 6.4 | 0.7, 0.5, 1.5 | 6.3, 10.0, 11.5 |
| | S3 | 4.9, 10.2, 4.9 | 1.5, 5.2, 1.6 | 8.4, 21.4, 9.3 |

Single runs on the same core:

- With a follower, the median reply to a retraction took 0.21 to 0.23 s with a directory, 0.25 to 0.27 s
  with MinIO and 0.33 to 0.36 s with SeaweedFS 4.18, in three rounds of 10. All were backed up.
- A second follower replaced a paused one after 18 s with MinIO and 19 s with SeaweedFS. The first exited
  with an error once it was resumed, and a restore beside the second gave the same bank.
- With MinIO, a wrong secret, a missing bucket, a closed port and a wrong scheme were each reported
  within 1 s. A server that accepts the connection and stays silent took 11 s.

## Wrong guesses

- The restore was to read everything through ranged requests. But the check of the shards calls `pread`
  from a kernel, so it needs local files.
- A cached listing kept the name of a pack that another writer had deleted, and `Packs.read_index`
  repeated its read without end. A review found that. A 404 now removes the name.

## Limits

Nothing was run against AWS or over a slow link. A backup transfers one blob at a time, so each loose
blob costs a round trip. A pack is uploaded under its digest and then copied within the server. A restore
with read-only credentials cannot exclude a writer; it can then fail, but it verifies every digest.
