# Local clusters, the demo and the interfaces

Measured on 2 cores of a shared AMD EPYC Zen 5 virtual machine.

## One way to configure and start nodes

Tests, the demo, `cluster up` and `cluster init` all write the same bundles, so every cluster test
also tests the deployment format. The choices below were reasoned, not benchmarked.

| Problem | Rejected | Chosen |
| --- | --- | --- |
| Parallel tests need ports that survive a node's restart | Port 0: an outgoing connection can take an ephemeral port while the node is down. Lock files: shared between users, and left behind | Ports below 32,000, reserved by holding the UDP port with the same number |
| No node may outlive a killed test | `PR_SET_PDEATHSIG`: it fires when the spawning thread ends, and tests start nodes from threads | A watchdog process that kills the process groups when its pipe closes |
| `cluster down` must find the nodes | Process ID files, which go stale after a reboot | Match the command line against the bundle's path |
| The demo must kill a node mid-merge | Kill after a delay, which can miss the merge | The `publish-after-tree` failpoint; the demo fails unless it fired |
| An import must resume | A progress file, or sequences from 1, which conflict between files | Fixed 32 MiB chunks with sequences from their digests. Importing 600,000 rows took 17 s until publication, and repeating it 0.45 s |

Wrong guess: a 200 from `/health` does not mean that a new cluster is usable. A node scores without
a quorum, so it was healthy before its etcd member had started. Starting now waits for admission.

TOML has no null, so omitting a scoring-only node's `group` would have given it the default group.
The file says `group = ""`.

## The demo

The first version used the `clustered` profile, and caught 7 of 20 defective parts: a bank of 2,500
rows misses some of the 1,024 components, so normal parts score as high as defects. Offline, with 40
calibration parts and a 5% false-reject rate:

| Profile | Caught, 20 defective patches | Caught, 80 defective patches |
| --- | --- | --- |
| `clustered` | 38% | 63% |
| `overlapping` | 78% | 95% |
| `diffuse` | 85% | 100% |
| `isotropic` | 98% | 100% |

The demo uses `overlapping` with 80 patches. That choice makes its verdicts presentable, and says
nothing about detection on real parts. With 40 calibration parts it rejected 3 or 4 of 20 normal
parts. The suspected calibration bug was not one: brute force gave the same threshold, and the
sample was small. It now calibrates on 100 parts.

With an empty kernel cache the demo took 58 s at a load average of 62, of which 19 s were
compilation and about 9 s the wait for the dead node's lease. Compiling once before the nodes start
keeps five nodes from each paying for it.

## What the end-to-end tests found

- The second request without a body froze a node for good and grew it past 20 GB. aiohttp shares one
  empty payload between requests, and after its first use `iter_chunks` never ends on it. A test of
  one empty body on a fresh node would have passed.
- aiohttp logs the text of a header that it cannot parse, so a token with a stray control character
  reached the log. Such errors are now logged without their text.
- Of 69 variants of the three configuration files, none crashed. An empty path silently meant the
  file's own directory, and is now refused. So is an empty secret file, found by reading the code.

## The interfaces

A first comparison showed 7 ms for one patch through `Client`, 4.5 ms through HTTP, and over 1 s for
the command. Other jobs were running on the same cores, and a profile showed no single cause. A
later run, with those cores free, a faster search and framed requests, gave 0.6 ms, 0.5 ms and
0.3 s; the three changes were not measured apart. The remaining gap is the command's start-up, which
is mostly importing aiohttp, Typer and NumPy. Only the requested command's module is imported, which
keeps Numba out of the daily commands. A second HTTP client for the command line could save part of
the rest, but would duplicate failover and the version floor.

The command later took 0.9 s, which looked like a regression. Much of it was the host: under load from
other cores, importing NumPy alone took 0.2 s. Medians of 15 alternating runs on that busy host:

| `refbank score` on a tiny bank | ms |
| --- | --- |
| 0.1.0 | 874 |
| **No garbage collection during the imports, and `gc.freeze()` after them** | **632** |
| Also hiding the system's certificates, which importing aiohttp loads twice | 547 |
| Only importing NumPy, aiohttp and Typer with its Pydantic, likewise without collection | 488 |

The freeze matters more than the pause, because the interpreter scans every module again at exit.
Hiding the certificates was rejected: a client without `ca_certificate` needs them.

One patch takes 0.05 ms to search. The rest of its 1.2 ms is the request's way through both event loops
and the scoring thread, which a whole part pays only once. An hour later the same call took 3 ms, and
so did 0.1.0: medians of 2.7-2.9 ms against 3.0-3.2 in three alternating runs. The host decides this figure.
