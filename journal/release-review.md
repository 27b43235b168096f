# Release review

A model that wrote none of the code reviewed it against its dependencies' documentation and issue
trackers, ran it on other versions of them, and fuzzed its parsers. The test suite passed before the
review began, so it had found none of the defects below.

## Fuzzing

| Input | Result before the fix |
| --- | --- |
| `.npy` with the dtype `\|S0` and the shape `(-1,)` | SIGFPE in `np.ndarray`: one request would kill a node |
| `.npy` with the dtype `<M8[s/0]` | SIGFPE in `np.dtype`, which NumPy's header reader calls |
| `.npy` with the dtype `()`, 4,000 minus signs, or a length of 3,900 hex digits | IndexError, MemoryError and ValueError in place of InvalidInputError |

The fuzzer found the first; the others came from reading NumPy's parser. The earlier test mutated up
to 4 header bytes, and could reach none. Generating headers from dtypes and shapes found nothing in
300 examples, and the crash within 20,000. The first fix caught more exception types, which cannot
stop a signal. Now msgspec validates the header before NumPy sees any of it.

After that, 20,000 examples each of `.npy` bodies, segments, manifests, routers and fragmented frames
passed with 512 MiB of spare address space, and so did 20,000 requests to a 4-node cluster:
`pytest tests/fuzz tests/http/test_fuzz.py --hypothesis-profile=thorough`, 15 minutes.

### Stored search indexes

A node checks a shard base only by its BLAKE3 digest. A damaged disk or transfer never passes that, and
no request can name a base, so a malformed one needs a faulty builder, a compromised node or a forged
backup. With the digest bypassed, 300 single-bit flips in an index of 6,000 rows gave:

| Result of 1,000 searches | Flips | `refbank verify` before | Now |
| --- | --- | --- | --- |
| Wrong answers, with an altered row or ID | 3 | fails | fails |
| Wrong answers, with intact rows | 15 | **passes** | fails |
| Right answers | 219 | fails for 45 | fails for 60 |

In the other 63, the searches or the checks ended in 33 segmentation faults and 30 exceptions.

Checking offsets would stop the crashes but not the wrong answers. The first review assumed that
checking bounds needs a rebuild. It needs less: search for every row with an upper bound of 0, so that
any bound which excludes its own row prunes it. That takes 25 to 90% of a build's time on the four
profiles at 300,000 rows, so `verify` does it, and neither a load nor a merge does.

## Mismatches with dependencies

| Dependency | Problem | Fix |
| --- | --- | --- |
| SQLite before 3.51.3 | A write during another connection's checkpoint can lose commits (the WAL-reset bug). All nodes of a host share one WAL. Not reproduced; the race is narrow. | Writers hold a `flock` until the commit's checkpoint returns |
| SQLite | Closing a descriptor of the file drops the process's POSIX locks, and two threads raced to create it | A lock around the creation |
| Numba | Cache files are not synced. Empty ones, as after a power loss, failed every start with EOFError. A full disk failed the call. Both reproduced. | One checksummed, synced file for each entry |
| aiohttp | The default limit of 100 connections is shared by all hosts, so a paused etcd member could block calls to the others | A limit for each host |

A rollback journal would also avoid the SQLite bug, but a paused reader would then block all writers.

These needed no change: transactions stay far below etcd's 128 operations and 1.5 MiB; ranges are
paged at one revision; history is compacted; a space alarm triggers defragmentation; writes are
resent only after errors that precede the proposal; and the station's database uses
`synchronous = FULL`.

## Versions

The suite ran with every dependency at its lower bound. Four bounds were false.

| Bound | Symptom | Now |
| --- | --- | --- |
| aiohttp 3.12 | The server does not import: no `web.RequestKey` | 3.14 |
| uvloop 0.21 | A cancelled connect closes its descriptor twice. Hedging cancels connects: blob writes failed with EBADF, and a node exited. | 0.24 |
| msgspec 0.19 | SIGSEGV when two threads first decode one type, 3 times in one run. A small script reproduces it up to 0.22. | 0.23 |
| Rich 13 | An empty line before each error message | 14.3 |

- A reproducer of the cancelled connect passed on uvloop 0.23, so that was the first new bound. A test
  then failed in the same way. With etcd restarting in a loop, `strace` counted 30 `close` calls with
  EBADF in about 450 starts on 0.23, and none in about 1,950 on 0.24.
- At the new bounds, 329 tests of the commands, API, client, station, server, exactness and failing
  disks pass. The other tests were not repeated there.
- The msgspec crash looked like an etcd cluster without a leader, because the dead node logged
  nothing. Nodes now enable `faulthandler`.
- The metadata tests pass with etcd 3.5.16 and 3.5.30. The latter exits at once under a removed
  member ID, before the periodic ID check ran: the test of that check needed up to 52 restarts in 16
  runs. The check now also follows an exit, and 8 runs needed at most 1. etcd 3.6 was not available.
- Python 3.14 with NumPy 2.5 showed no incompatibility. That run omitted the fault campaigns, the
  membership tests with real nodes and the older instruction paths.

## Maintenance

- No import crossed the layers. A test now reads their order from the architecture guide.
- A search for repeated lines found only signatures and field lists. Reading found shorter copies:
  the format check (3 functions and 5 header classes), the vector digest (3), the directory lock and
  the voter predicate (2 each). The history checker keeps its own digest, to stay independent.
- The catalog and `cluster.toml` were decoded before their version was checked, so a later format
  would have given a schema error.
- A dead-code scan found only entry points and callbacks.
- Of 123 variants of the five TOML files (line ends, byte-order marks, pasted characters and so on),
  none was misread or crashed, and each rejection names the line or the field.
- The first stored-data fixture omitted etcd's directory, which holds peer addresses and a 64 MB log.
  A second one has three members on fixed ports; their logs are mostly zeros, so it takes 61 kB.
- No fixture has an index with separators or hyperplanes, which need 50,000 rows.
- A test run left 8.6 GB of temporary files, mostly etcd's preallocated logs. Now a passed test's
  directory is deleted, and the peak with two workers is 1.8 GB.

## Following the README

As an unprivileged user in a fresh clone, with Debian 12's Python and neither etcd nor Chromium on
`PATH`. Single runs on a busy virtual machine, with a warm pip cache.

| Step | Cores | Result |
| --- | --- | --- |
| `make demo` | 2 | All 5 checks pass; 84 s, of which the demo itself takes 48 s |
| `make lint etcd chromium` | 2 | 53 s |
| `make test` | 2 | 835 passed in 19.6 minutes; 4 fault campaigns skipped, without root or `nft` on `PATH` |
| The wheel, or the git URL, installed outside the checkout | 1 | 30 and 32 s; then the README's commands and Python example run in 34 s |

Repeated for 0.2.0 on 2 cores: the demo passed in 100 s, 892 tests passed in 25.5 minutes with the
same 4 skipped, and both installations ran the README's commands and example.

In the first run, the Python example ended with a warning that a recalibration had failed, although only closing the
station had interrupted it. That warning is gone.

Known weakness: a fault campaign's sandbox outlives an interrupted pytest. Killing it while a disk
image is frozen leaves a blocked process until that image is thawed.

## Release 0.4.0

A model read the station, the ledger's writers, packs, the part type lifecycle, the client's calls and
the node's scoring path. It did not read the search kernels, the simulator or most of the fault
campaigns. The suite passed with each of these defects; each now has a test that fails without its fix.

| Defect | Effect |
| --- | --- |
| An administrator's withdrawal searched only acknowledged uploads | Approving a held upload put rows of the withdrawn part into the bank |
| A fan-out in two rounds dropped `part_type_id` | A reused name could not be scored while its shards were on several nodes |
| A delayed read was repeated even if it had returned no byte | An incomplete bulk frame kept two threads busy, and never timed out |
| The log advised `exclude_outliers=False` | On a young bank, [that passes nearly every defect](station-outliers.md) |

### Layers

`server/ledger` held both the records that the archive reads and the code that writes them through
the archive, so it was in every cycle. The writers are now `server/ingest`. In the station, the cycles
came from shared state that lived in `contributions` and `inspection`. A list of layers for each
package would need upkeep, so the test sorts each package's import graph instead. It exempts `search`,
where the parts of an index build themselves.

### What remains of release 0.2.0

Answers and node messages without a cluster identity are refused. The plan was to delete the old
tokens and the second header too, but they also serve a cluster of 0.3.0 whose secret was never replaced:

| Kept | Why |
| --- | --- |
| Verifying `rb1` tokens | They are in stations' configurations |
| Issuing them, until the rotation begins | The rotation derives their digests from the credentials, whose records name no format. Other tokens would end unannounced |
| Two tokens between nodes, now only during the rotation | A rotating node's peer has either no new key or no old one. One token would need a third rolling restart |

A cluster that 7eaa334 had created, and 0f6ea23 had filled with 50,000 rows, was upgraded one node at a time
under `rolling_upgrade.py`: none of 582 parts was refused or wrong.

### Memory of a node

15 callers sent 1 to 12,000 patches in all modes, and abandoned 20 to 33% of their calls, to one TLS node
with 4 workers and 150,000 rows. `mallinfo2` separated used from free chunks. From the second round of 12 s:

| Node | Requests | Allocated, MB | Resident, MB |
| --- | --- | --- | --- |
| Workers that receive, rows in memory | 88,500 | 636.6 to 637.6 | 812 to 872, without a trend |
| The same, rows on disk | 25,700 | 469 to 470, one step of 48, then 519 | 723 to 851 |
| With the dispatcher, rows in memory | 41,200 | 643.9 to 644.7 | 799 to 823 |

The rise of 7 to 34 MB a round was free memory that glibc keeps. The step is probably one more search
workspace in a pool of at most 64. These runs published no versions.

### One failure of the OpenAPI test

`test_every_operation_answers_as_described` had failed once, and its output was lost. It passed 58 runs,
most with random pauses between its requests, and 24 with five clusters on one core. The cause is unknown.
