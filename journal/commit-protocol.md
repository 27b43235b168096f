# Acknowledging and committing

**Problem.** P1 is literal: every version committed after an acknowledgement lists it. A merge takes
up to minutes, uploads never stop, and nodes pause, so no step may trust a clock or a timeout.
These choices were reasoned and then fault-tested; the options that lost were not built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Resend racing a commit | The append is conditional on the head that the duplicate check saw | Keeping every identity in etcd: it would grow by 6M keys a year |
| Order of the ledger | The revision of each tail key | A counter with compare-and-swap: 720 uploads would conflict with each other |
| Commit against new uploads | One `pending` key that each append overwrites and the commit compares | Comparing each tail key: etcd allows 128 operations |
| Starvation | Merge the increment onto the draft; hold acknowledgements once a round is short | Holding from the start: a first build would block uploads for minutes |
| Lease | A token that is rewritten to renew; observers time the unchanged revision | etcd leases: SQLite has none, and 3.4 has known lease and watch bugs |
| Garbage | A blob is written for one head, and is garbage once a later version lacks it | A grace period: a paused uploader outlasts any |
| Version swap | A replica serves a staged draft to a caller that names its digest | Waiting for the catalog: a client whose floor has risen would be refused by the other replica |
| Replication | Peers pull missing digests | Pushing: repair, staging and plant relays need pulling anyway |

## What the fault tests found

- **One-way connectivity stopped publishing for over 130 s.** I had counted a peer as live when its
  heartbeats arrived, and a failed merger waited a fixed 5 s. Two nodes that could call out but not
  be called took the lease in turn, always before a healthy node's rank delay had passed. Now only a
  reply proves liveness, and the delay doubles with each failure. The same fault then gave a longest
  publication delay of 12 s.
- **A stopped merge worker blocked its part type for 63 s**, because the watchdog compared CPU time
  every 30 s. It now reads the process state each second.
- **A request without a body froze a node.** aiohttp's chunk iterator over its shared empty payload
  never ends, from the second use on.
- **The first version was placed as an empty bank**, since placement read the head's row count. A test
  that expected a refusal got an answer from a node that should not have had room for both shards.
- **A client avoided a node for 10 s after losing one hedge.** For a gateway or a load generator that
  moves all traffic to the other replica. The penalty now starts at 1 s and doubles. This one came
  from reading the code, not from a test.
- **With 200 nodes, uploads collapsed into retries**: 20,000 cancelled connections for 7,200 uploads.
  Clients chose any endpoint, which forwarded the upload, and a 0.7 s health probe for each request
  made a busy client resend. Ledger calls now go to the storage group, with one probe for each node.

## Each rule has a test that fails without it

The commit, hold, restart and lease decisions are in `server/merging/decisions.py`. I disabled each rule
once:

| Rule | Failing test, in `tests/server/` |
| --- | --- |
| A retry holds acknowledgements | `test_publication.py`: an upload arrives in every round, on a real cluster |
| A commit requires the pending key, the head, the lease token and the majority's disks (each alone) | `test_merge_decisions.py`: `test_a_commit_requires_its_lease_head_tail_and_disks` |
| A lease is replaced by compare-and-swap | `test_only_one_node_replaces_a_lease_and_it_ends_the_hold` |
| A merge starts only with a writable majority | `test_the_first_time_at_which_a_node_takes_the_lease` |

The tests had passed without the hold because it protects progress (P5), not P1: without it the commit's condition
still fails, and the tests' uploads always paused long enough for one to succeed.
