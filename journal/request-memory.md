# Memory of request and response bodies

**Problem at 0.2.0.** A request reserved its declared size, and a chunked one the limit, before any byte
arrived. Two stalled bodies took a node's whole budget for minutes, also after a revocation, and 8 of 12
concurrent chunked scores of 100 kB were refused. The converted size and the row count had no bound.

Charging bytes as they arrive brings a new hazard: partly received bodies can all wait for each other.

| Option | Verdict |
| --- | --- |
| Refuse instead of waiting | Not built. A burst of large uploads would discard what it has received |
| Let the oldest request always proceed | Not built. The oldest is the stalled one |
| **Exempt the first request that finds no room, until it ends** | Chosen. It was receiving at that moment, and adds at most one request to the bound |
| A fixed share for each credential | Not built. A few credentials would fill the budget |
| **A credential holds at most what remains free** | Chosen. One gets half, and some is always left |

Scores have their own budget, so uploads never hold up a part. A gateway's frame passes to its caller's
account once its header is read. The minimum rate is a deadline that each byte extends, up to 15 s ahead,
so a fast start buys no later stall. Large responses are written in pieces under the same rule, because
a TLS transport accepts a whole body at once and hides the unsent part.

**Measured.** Eight concurrent frames of 200 MiB from one credential, over TLS, raised the node's resident
memory by 594 MiB, all of which was returned. Six were refused on connections that stayed usable, and
another credential's 143 parts were all scored. [fair-scheduling.md](fair-scheduling.md) has the
benchmark of stalled bodies.

**A wrong guess.** I assumed that an unwritten buffer takes no memory. NumPy asks for huge pages from
4 MiB, so one byte can take 2 MiB. Such a buffer is now charged one huge page in advance.

**The patch limit** is 262,144, the most that a client of 0.2.0 sends in one request at dimension 8.

Disabling each of these made a test fail: the exemption, the closing of revoked and of unauthenticated
connections, and the paced writing of responses.
