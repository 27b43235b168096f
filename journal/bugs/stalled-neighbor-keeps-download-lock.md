# One station's stalled disk kept its neighbors on an old version

**Found.** An independent tester of the clients: a healthy station passed a retracted defect for as
long as another's disk was frozen.

**Cause.** The holder refreshed the download lock for as long as its process lived.

**Fix.** Stations on different file systems cannot link each other's blobs, so they now have
different locks, and never open each other's directories. On one file system, a holder stops
refreshing the lock after 30 s without a written byte.

**Rejected and left.** A fixed limit on the wait would make every station download a large bank by
itself.

**Cost.** A download that pauses for over 30 s may be made twice.

**Test.** `test_download_without_progress_loses_the_lock` in tests/station/test_sharing.py.
