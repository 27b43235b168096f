# One address starved a node's handshakes (K39)

**Found by.** Listed as known.

**How it showed.** The queue of TLS handshakes was first in, first out, and dropped those that had waited 10 s. So
one caller without a token could keep every station out.

**Cause.** Nothing bounded an address's share of the queue.

**Fix.** An address has at most 16 handshakes in each queue; its others wait behind those. That equals the number
of slots, so a plant behind NAT keeps the whole rate while nobody else waits. A fixed rate for each address was
not used, since it would slow such a plant's restart.

**Still open.** Many addresses, and idle connections that use up the file descriptors for 15 s each. No real flood
was run.

**Cost.** One semaphore for each address with a pending handshake. Not timed.

**Test.** `test_one_addresses_handshakes_do_not_queue_ahead_of_anothers` in
tests/security/test_connection_limits.py.
