# A stalled disk hid a retraction from a connected station

**Found.** An independent tester of the clients: with the PC's only disk frozen, a retracted defect
passed after 960 s.

**Cause.** The download lock's file was created on the replica's event loop, which also polls the
head.

**Fix.** The lock has a thread of its own, and a download goes ahead without it after 2 s. The
registration in the sharing directory, and each `stat` of a blob on the replica's and the client's
event loops, moved to threads too. Polling starts before any file is read.

**Cost.** A few thread switches for each version.

**Test.** `test_stalled_sharing_directory_blocks_no_download` in tests/station/test_sharing.py.
