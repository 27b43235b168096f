# A slow screening started again with each retry

**Found by** reading, then reproduced in `tests/server/test_slow_screening.py`.

**Cause.** A timeout cancelled the upload's handler, which was the only one to store the prepared sample. The thread finished,
its result was dropped, and the retry started another. A preparation that always outlasts the timeout refused every upload.

**Fix.** `CacheLock` runs the preparation as a task that stores its own result, and the next holder waits for that task.
Shielding the whole call was rejected: in a storm, every abandoned upload would stay in the lock's queue.
