# A node served plain HTTP on any interface (K44)

**Found by.** Listed as known.

**How it showed.** With an `http://` URL and an edited `listen_host`, tokens crossed the network in clear.

**Cause.** Only the station service checked its `listen_host`.

**Fix.** The node refuses to start, with the same check.

**Not fixed.** A key exchange for enrollments, a repeatable redemption, Windows ACLs and verified operators are
features. The manual states each as a limit.

**Cost.** Such a setup needs TLS now.

**Test.** `test_plain_http_listens_only_on_loopback` in tests/security/test_connection_limits.py.
