# A chunked download could store a blob without its last chunk

**Found by.** An independent tester, by reading, before any release had the code.

**Symptom.** None was observed. A file with one chunk of zeros would have been stored under the blob's digest.
A load refuses such a file, but on a storage node it would have counted toward the majority.

**Cause.** The download was complete when no chunk was unclaimed or claimed. The event loop read that without
the lock, and a chunk was in neither collection for a moment while a thread moved it between them. The second
hash of the whole file, which would have caught it, had just been removed.

**Fix.** The schedule keeps the set of missing chunks, which only a verified write reduces.

**Cost.** None.

**Test.** `test_another_thread_never_sees_a_schedule_with_a_missing_chunk_as_complete`.
