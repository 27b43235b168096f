# One dropped connection stopped publishing

**Found by** an independent tester of the core under load. With one of three nodes down, a firewall
silently dropped one pooled connection between the other two. Uploads were unpublished after 901 s.

**Cause.** Sockets had only keepalive, and TCP sends no probe while data is unacknowledged. The call
waited for the kernel's retransmission limit, about 925 s, since heartbeats use other connections.

**Fix.** Each socket of a `Transport`, in nodes and clients, has a `TCP_USER_TIMEOUT` of 24 s, the
time after which keepalive ends an idle connection. The merge fails and is repeated.

Not chosen: giving up the lease when a step makes no progress. A step has no natural duration, and
clients' uploads hung in the same way.

**Cost.** Linux also applies the timeout to a receiver that reads nothing for 24 s. Its caller then
retries or fails over. Windows has no such option, and ends retransmissions sooner by itself.

**Test.** `tests/protocol/test_keepalive.py`.
