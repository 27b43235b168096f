# Test speed

**Problem.** CI took about 35 minutes on 32 cores. It ran 8 workers, each on whole modules, and
pytest-xdist started the modules with the most tests first, so the campaigns came last.

## What the time was

Release 0.5.0 with 32 workers and work stealing took 15 minutes, and 384 worker-minutes for 3,453
tests. Other work shared the machine.

- **Wrong guess: the workers only wait.** The load average reached 159. OpenBLAS starts one thread
  for each core in every process, and they spin. One worker used 10 cores, and three tests of
  `test_separators.py` took 136 to 305 s each; with two BLAS threads, none needs over 13 CPU-seconds.
- The campaigns took 47 worker-minutes, and the restore, recovery and rollback tests about 100. Those
  waited 25 s after each cold start.
- Each worker checked the kernel cache in two new processes of over a second, under one lock.
- The station tests' cluster lived as long as its worker. An idle node takes 4% of a core.
- Of the CPU time, the workers themselves use only 15 minutes. Most is in the processes that they
  start: importing a node takes 1.3 s, and loading the kernels about as much in each merge worker.

## Decisions

- **Scheduling** (`tests/plugins/scheduling.py`). One worker for each core, and at least 4. Only tests
  that share a module's fixture are grouped, up to 60 s a group, and the longest group starts first.
  Tests that keep their clients busy share one group for each 2.5 cores, so that four campaigns
  never run on two cores. With 1.5, all of them started together on 32 cores, and left no core
  for the other workers. Work stealing needs no recorded durations, but cannot keep a cluster's
  tests together, and still starts long tests late.
- **One scale for timers** (`refbank/timers.py`), at 0.1 in tests. It is an environment variable, since
  the stations in a test's process, its nodes and its commands must agree: a short cold-start wait
  beside a slowly polling station would let a rollback go unnoticed.
  - Scaled: the cold-start wait, the stations' head polls, the retries and probes of failed nodes,
    the merge poll and the packing interval. Nothing goes below 0.25 s.
  - The wait is 21 s of polls and 4 s for requests. Only the first part is scaled. The two tests
    that race against the wait keep the real values.
  - Not scaled: timeouts, leases, heartbeats and rank delays, which a busy machine would miss, and the
    batch pause, which is already 0.25 s.
  - The client's tests count probes in virtual time, and failed with the scale (110 probes, with a
    limit of 30). They keep the real values.
- **Rejected: a fork server for nodes.** It would save the imports, but the tests would no longer start
  the process that users start.

| Test, one run each | 0.5.0, on a busier machine | Scaled |
| --- | --- | --- |
| A running station stops publishing: etcd; SQLite | 138; 105 s | 59; 47 s |
| A station opens after its number was reused | 90 s | 28 s |

## The upgrade test

Its first version took 310 s, and 700 s with six copies on 8 cores. Each removal makes a node fit the
screen for copies again, in time that grows with the square of the removed rows, so slower rounds
left more rows for the next. With parts of 16 patches instead of 64, it took 130 s; they now have 8.

A faulty gain was held only while the bank was small, so the load holds uploads with `was_held`.
Inspecting the calibration parts would let the removal guard rightly refuse one. So every inspected
part is either near rows that nobody removes, or a large defect.

It found that the guard made a new `"auto"` station refuse parts while a node ran 0.5.0, in 2 of 5
runs under load.

## Ports

One run of the upgrade failed with "Address already in use". A cluster reserves its ports only while
it is open, and the others drew theirs at random from 7,333. With 32 workers, that is about 3 draws a
second, so a cluster of three nodes that is closed for 5 s loses a port in about 0.7% of cases. Tests
now draw ports in turn, from one counter file. A range for each worker would be worse, because a
test's second cluster would then often take the ports of its first.

## Release 0.6.0

On 32 Zen 5 cores, pytest takes 10 to 14 minutes for 4,670 tests, beside other work. With the installation
before it and the free-threaded tests after it, `.ci/run` takes about 16, which misses the target of 12. The suite of
this release was not run on 2 cores and 24 GiB.

Four intermittent failures each assumed a state that a test had not established:

| Test | Cause |
| --- | --- |
| The kernels' self-check | A workspace that was too small was discarded with its counters, so the totals depended on the worker's earlier tests |
| etcd's access | A sole voter is admitted before a child process has opened its peer port |
| A paused writer in a move | The test expected the node that it had called to store the upload, but another node of the group did. A slow node forwards uploads |
| A late member change | A new cluster stored its members between the client's two requests. The client rightly repeated its call, and the test replayed the wrong attempt |
