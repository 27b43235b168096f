# An idle node refused every HTTP score

**Found by** an independent tester of the scoring path: after a burst of frames ended in a
disconnect, `POST scores` got 429 until the next frame.

**Cause.** Admission adds the dispatcher's backlog, and only the handling of a frame updated that
snapshot.

**Fix.** The periodic supervision updates it too, so it is at most 0.5 s old.

**Cost.** One call on the dispatcher every 0.5 s.

**Test.** `test_the_backlog_of_the_last_frame_expires`.
