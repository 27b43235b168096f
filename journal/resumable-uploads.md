# Uploads in acknowledged pieces

**Problem.** A tester's uploads at 200 to 256 kbit/s never arrived, and of 18 stations on 2 Mbit/s, 6
delivered in the time that all needed. The timeout restarted on bytes handed to the socket, whose buffers
hid 1 MB. A node also ended any body below 20 kB/s, and each retry began at byte 0.

| Option | Verdict |
| --- | --- |
| Read the kernel's count of acknowledged bytes | Not built. Each system has another call, and a proxy acknowledges bytes that the node never sees |
| Smaller contributions | Not built. A split changes a stored summary's identity |
| One long request, with progress queries beside it | Not built. nginx buffers a whole request, so the node sees no progress |
| **Pieces of about 5 s, staged by one node** | Chosen. The node's answer is the progress on any system and behind any proxy |
| Staging in memory | Not built. The budget holds 45 summaries, and slow plants would fill it |

A round-robin proxy spreads the pieces, so each names its holder, and other nodes forward it. The completing
node reads the bytes from the holder, so that a holder without a quorum costs no second transfer. The
completion is tried first, which brings refusals, and the answer of a 0.5.0 node, before any byte. Such a
node gets the whole body with the old progress rule. Staged bytes outlive the completion by as long as
they took to arrive, since a hedged or repeated completion would otherwise send them all again.

**Results.** Real nodes behind `tbf` with BBR, on a busy host, one run each. The ideal includes 7% for headers.

| Link; router queue | Uploads | Seconds | Ideal |
| --- | --- | --- | --- |
| 200 kbit/s; 300 ms | 1.5 MB | 68 | 66 |
| 256 kbit/s; 3 s | 2.0 MB | 70 | 68 |
| 400 kbit/s; 300 ms | 1.5 MB | 34 | 33 |
| 2 Mbit/s; 300 ms | 18 x 2.0 MB at once | 167 | 158 |
| 2 Mbit/s; 300 ms | 18 x 16.8 MB, starting within 60 s | 1,337 | 1,293 |
| 32 kbit/s; 300 ms | 0.4 MB | 147 | 110 |
| 256 kbit/s; 50 ms | 8 x 0.5 MB at once | 199 | 137 |

The last two, with 4 kB/s for each station, miss 1.3 times the ideal. I have not separated retransmissions
from the stations' other requests there. Round-trip delay was tested only in virtual time, and Windows not at all.

**Cost.** On a fast link, 17 MB take 6 requests and pass through the page cache once more; I did not time
that. Up to 128 KiB go in one request, which is abandoned for pieces after 15 s, so a small upload can
outlast its timeout by about that much. Responses keep the minimum rate of 20 kB/s.
