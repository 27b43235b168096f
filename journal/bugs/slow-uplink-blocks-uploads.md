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

**Long lists** were missed, as an independent tester of that fix showed. At 1 Mbit/s, the IDs of 614,400
rows that were retracted for another station never arrived. Every sync then skipped its recheck, and
approvals were sent one sync late. Lists of vector IDs and ledger records now restart the timeout too,
except for the request that a verdict makes for an override.

**The node cut off slow readers,** which the same tester showed at 60 kB/s through a proxy, three times the
minimum rate. The kernel's send buffer had grown to 4 MiB, so one write waited over 15 s while bytes
moved. `TCP_NOTSENT_LOWAT` now limits unsent bytes to 128 KiB. On a busy machine, the median export of
31 MiB over loopback rose from 64 to 89 ms. A proxy that itself buffers megabytes can still hide the
progress. Test: `tests/server/test_slow_readers.py`.

**One broken connection failed a slow download,** as a tester had read in the code. Through a proxy at
200 kB/s that cut the connection once after 9 of 12 MB, an export timed out while its second attempt
advanced, since that had 30 s to overtake the first. Any progress of a download's first three attempts now
restarts the timeout. A link that always breaks therefore fails later. An upload keeps its rule, since the
next sync repeats it. Test: `test_a_slow_download_outlasts_a_few_broken_connections`.
