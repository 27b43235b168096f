# Part IDs in Latin-1 became equal

**Found by** an independent tester of the clients.

**How it showed.** The service read `%E4%FC` and `%F6%FC` as the same part ID.

**Cause.** The query parser replaces each byte that is not UTF-8 with U+FFFD.

**Fix.** The service refuses such a URL with status 400, and names the encoding.

**Cost.** These callers must encode in UTF-8.

**Test.** `test_service_refuses_a_part_id_in_latin_1`.
