# Who may reach etcd, and from where

## The problems

etcd's own TLS gave two wrong answers.

- It compares a peer's source address with the peer's certificate. In a private network namespace,
  I made connections to two of three voters come from an address in no certificate. With 0.2.0, all
  three showed `up`, because each still dialed the first. Stopping the first lost the quorum.
- It accepts every certificate of the authority. With a company's authority, a printer could write.

## Options

| Option | Why not, or result |
| --- | --- |
| `--experimental-peer-skip-client-san-verification` | Fixes the first problem and widens the second: the address was the only check of who a peer is |
| `--peer-cert-allowed-cn`, `--client-cert-allowed-hostname` | One name for all nodes, so every existing certificate must be reissued |
| The nodes' certificates as etcd's trusted file | Read once at the start, so each added node or renewal restarts every member |
| An authority derived from the cluster secret | Best in a steady state, but a 0.2.0 peer trusts only `ca.crt`, so the upgrade takes three coordinated phases |
| A proxy that compares names with the member list | A web server on a node's machine has the same names |
| **A proxy that compares public keys with those that the members report** | Chosen. It needs no new file or setting |

Only the last was built; the others were rejected by reading. etcd listens on Unix sockets, since a
private loopback port with the same authority would be a way around the proxy. The sockets are in a
temporary directory, because a data directory's path may exceed the limit of a socket's path and
`shutil.copytree` fails on a socket. The peer proxy is a separate process, so that Raft's heartbeats
do not wait for the node's event loop.

A 0.2.0 node cannot report its key, so the key is read from a TLS handshake with its listed address.

## Results

The same namespace, with bundles that 0.2.0 wrote, upgraded one node at a time:

| State | Quorum | Reported |
| --- | --- | --- |
| 0.2.0, first voter stopped | No | |
| Two of three upgraded | Yes | `peer_link_broken node-1->node-2`, the link into the old node |
| All upgraded | Yes | Nothing |
| All upgraded, first voter stopped | Yes | The stopped node, and the lost redundancy |

The proxies cost about 1 ms for each metadata write and 24 MiB on each voter; scoring does not use
them. Three voters on 3 cores of a loaded machine, 900 sequential writes, three alternating runs:

| Release | Median, ms | p99, ms |
| --- | --- | --- |
| 0.2.0 | 5.4, 5.5, 5.2 | 9.4, 13.8, 11.5 |
| With the proxies | 6.5, 6.4, 6.3 | 15.0, 14.3, 15.4 |

## Wrong guesses

The proxy first refused with status 403. etcd's peer transport takes 403 for "this member has been
removed", and the refused etcd exited with status 0. A test of an isolated member passed anyway. It
showed only when that test failed for the wrong reason with its rule disabled. The status is now 401,
and the test asserts that the refused processes survive.

I took a separate proxy process to be independent of its node. But it asked the node about each new
connection, and a restarted peer asked the node for its key, so the etcd of a paused node formed no
new link. The proxy now falls back on its previous answer, and the peer on a handshake with the proxy.

## Reporting links

A TCP or TLS probe of the peer port would have succeeded in the original fault, which came after the
handshake. The node reads etcd's own `etcd_network_active_peers` instead, and reports a link only if
the other node answers over HTTP, so that a stopped node is one problem and not several.
