# Least privilege for scoring-only nodes

## Problem

Every bundle held the cluster secret, and tokens were HMACs under it, so a PC in any plant could sign
an administrator's token. Taking the secret away is not enough. Reading every place where a
scoring-only node receives or sends something showed five more ways to the same rights:

1. Storage nodes call it (catalog pushes, staging, reports) with a bearer token of the role `node`.
2. An administrator's client sent its token to every replica, and `client.toml` listed every node.
3. Heartbeat replies carry the catalog, also from a scoring-only parent to a storage node.
4. A heartbeat names its own sender and any descendants, and station reports were relayed under the
   node's credential.
5. The response header that announces a restore makes a station discard its version floor.

## Decisions

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Tokens between nodes | Mutual TLS; bearer tokens; tokens addressed to one receiver | Addressed. Loopback clusters have no TLS, and a company's certificates name hosts only. A scoring-only node needs a key of its own for this, since it must reach its site's nodes while no storage node is up. That key signs nothing but "I am this node, calling that one" |
| The address | URL; node ID; expiry | URL and node ID. `replace-node` reuses the URL, so the URL alone would let the stolen node read its replacement's banks. The ID alone would strand a node whose voters were all replaced, so storage nodes accept a heartbeat with an outdated ID. Expiry needs synchronized clocks |
| A caller's token at a replica | Per-request signatures; a reduced token | Reduced: the claims hold the digest of a random proof, and the client drops the proof. `curl` keeps working, and it costs no signature per request |
| A station's copy of the public key | A file; trust on first use; certified by the authority; in the token | In the token. `Client(endpoints, token)` needs no new argument, and a restore with new bundles issues new tokens anyway |
| Catalog signature | Each record; each update; the whole state | The whole state at a position. Signed records allow a relay to omit a revocation, and signed updates cannot be cut to a follower's position by a relay |
| Tokens of 0.2.0 without the secret | Ask a storage node; reissue all; digests | Digests in each node's secret file. Asking fails during an outage, and 720 stations cannot be reissued at once |
| Where the trusted keys live | The catalog; the bundle | The bundle. A node with an empty or old disk, and a cluster restored on its original bundles, would otherwise trust the old key again |
| Rotation | Three rolling restarts (trust, switch, distrust); two | Two. In between, a node sends the old token in `Authorization` and the new one in a second header |
| Revoking a node | Membership check; revocation list | The list, with an ID derived from the node ID. A peer with an outdated member list would refuse every new node |

## Wrong guesses

- The first plan carried over all tokens of 0.2.0. An HMAC token is a function of the secret and the
  credential's ID, so that would have left the old secret an administrator's token. Administrators'
  tokens therefore end with it.
- The first transport added the node's second header to every request. On a forwarded request, the
  receiver would then have preferred the node's rights to the caller's.
- Signed heads seemed to settle what a plant's node can do to a replica. But an unsigned 401 or 404
  from it made the station delete the replica, and so would a node of 0.2.0 that cannot read the new
  token. A refusal now needs a majority of the endpoints.
- A node's own token could never be refused before, so nothing handled it. The fault campaign showed a
  removed scoring node passing the 401 for its own credential on to stations, which do not retry that.
  Such a refusal now counts as an unreachable peer, and a node that knows it is revoked is not ready.

## Cost

CPU time on one core of a loaded machine, the least of 9 runs for tokens and the median of 29 changes
for catalogs. A framed scoring connection authenticates once, not for each part.

| Step | Time |
| --- | --- |
| A token that the node has seen before | 0.42 us (0.16 us for the cached HMAC) |
| A new token | 129 us |
| One change to a catalog of 200 part types: decoding it, as before | 0.89 ms |
| Signing that change, on a storage node | 0.83 ms more |
| Verifying and decoding it, on a follower | 1.09 ms |

## Left open

- The age of a head is not signed, so a plant's node can hide that it withholds versions from a
  station that asks only it. A signed time needs clocks, or a signature for each poll.
- Relayed node states are not signed. They decide liveness and routes, never a quorum.
- A scoring-only node can fetch any blob by its digest, not only those of the banks that it serves.
