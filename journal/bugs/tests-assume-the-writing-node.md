# Three fault tests assumed which node stores an upload

**Found by.** Listed as known (K80).

**How it showed.** A test paused the node that reached a failpoint, and resumed node 0.

**Cause.** On a loaded machine the called node can count as slow, and forward the upload. test_lost_copies.py,
test_ingest_races.py and test_interrupted_groups.py all depended on that not happening.

**Fix.** They hold a failpoint under which the called node keeps the upload.

**Rejected.** Pausing whichever node reaches the failpoint. The forwarding node then gives up, and the client's retry
acknowledges the upload before the paused writer resumes, so the race would go untested.
