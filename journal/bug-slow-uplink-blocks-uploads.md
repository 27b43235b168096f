# On a slow uplink, a station never delivered its summary

**Found by.** An independent tester of the clients.

**How it showed.** At 4 Mbit/s, four syncs sent 68 MB of a summary of 16.8 MB, and nothing was
acknowledged.

**Cause.** The sync's timeout of 30 s, meant for an unavailable cluster, also limited an upload that
was advancing, and each attempt started from the first byte.

**Fix.** A station's upload restarts its timeout whenever an attempt has sent more than any before.
A connection that always breaks at the same byte therefore still times out.

**Attempts and alternatives.** Splitting a stored summary would change its identity. A timeout from
the slowest permitted rate would make each sync wait 14 minutes if an outage began during it.

**Cost.** On such a link, `close()` and `withdraw_batch` wait for the running upload.

**Tests.** tests/client/test_slow_uploads.py.

**Downloads** had the same fault, as an independent tester of the clients showed. At 4 Mbit/s, a
replacement PC never received the 16 MiB page of a retracted summary within the timeout, so no sync
sent anything. Received bytes now restart the timeout for removed rows, exported versions and blobs, so
those calls can last longer than before. Test: `tests/client/test_slow_downloads.py`.
