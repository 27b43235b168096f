# Accepted values exceeded the HTTP parser's limits

**Found by** an independent tester of permissions, as a lead; reproduced in the release audit.

**How it showed.** With an `extractor_id` of 1,000 CJK characters, each upload got status 400, and the client
blamed a proxy. A token with 64 long part types did not open the status page.

**Cause.** aiohttp limits a request line and a header to 8,190 bytes.

**Fix.** A node allows 16 KiB and 9 KiB.

**Cost.** A connection's headers can take an eighth more memory.

**Tests.** The last two of tests/client/test_large_arguments.py.
