# A malformed multipart field got status 500

**Found by** an independent tester of permissions: in the station's service.

**Cause.** aiohttp's error for a bad header is no `ValueError`.

**Fix.** It gets 400.

**Cost.** None.

**Test.** `test_a_malformed_header_of_a_multipart_field_is_invalid_input`.
