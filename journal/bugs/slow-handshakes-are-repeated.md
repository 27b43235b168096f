# Slow TLS handshakes were abandoned and repeated

**Found by** the developers: stations that restarted together had parts refused in two of four fleet
runs.

**Cause.** aiohttp's connect timeout of 3 s includes the TLS handshake. A busy node answered later,
and then had to do the work again.

**Fix.** The 3 s limit only the TCP handshake. Opening a connection may take 15 s, after which a
node closes it anyway. An HTTP health probe keeps its overall limit of 3 s. In four later runs, 196
clients started at once against 4 real nodes with TLS, all on 3 busy cores, and none of their 4,704 parts
was refused. The original benchmark, with one core for each node, was not repeated.

**Cost.** A handshake with a paused node lasts longer. Failover does not wait for it. Where
`shutdown` does not end a connecting socket, the TCP handshake also gets 15 s.

**Test.** `test_a_tls_handshake_may_outlast_the_connect_timeout`.
