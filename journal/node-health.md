# One table of node health

**Problem.** The client had six failure detectors, each with its own state and constants: penalties
that doubled, the silence watcher of HTTP calls, the circuit breaker, unresponsive queue probes,
lagging replicas, and a latency estimate that late hedges inflated. None told the others. A gateway
kept a set for each caller, for good, so each caller waited anew for a paused node.

## Design

One record for each node holds its last outcome, and the age of its oldest unanswered probe. Its
status is a function of those and the time. Every request and probe updates it.

| Decision | Before | Now |
| --- | --- | --- |
| A failed node's return | A part tested it when its penalty ended | A probe tests it; no part goes there first |
| Hedges | Every replica in turn, each after 4 times the delay | Two responsive nodes at most; a third only if one is silent |
| A lagging local replica | Avoided for 2 s | No state: a request that it has refused may leave the site |
| An overload | Penalized the node, separately for each caller | No failure; that caller probes first for 2 s |
| A sole replica | Probed before each slow part | Probed only after a refusal |
| HTTP calls | A random endpoint each | A connected one, so a station opens with fewer handshakes |

## Not done

I planned to probe the node that holds a late part at once, to see a pause sooner. Its connection
carries one request at a time, so that probe costs a TLS handshake, exactly when a busy node can least
afford one. The two-replica probe finds a paused node before a part is sent, and cheap searches are
hedged after 70 ms anyway.
