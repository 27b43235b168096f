# Uploads pause for a station's live parts

**Problem.** On a station's link, an upload of 16 MB or a sync's background requests delay each live
part that scores through the cluster.

An upload is written in pieces of 64 kB, with small buffers behind it, and pauses while a live part
of the same client is in flight. It earns 3 s of pauses for each second of sending, so it also
finishes beside a saturated line. A client without a recent live part writes as before.
