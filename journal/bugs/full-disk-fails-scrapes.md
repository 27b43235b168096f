# A full disk failed every scrape, which ended its alerts

**Found by** an independent tester of the operator's tools.

**How it showed.** Once a part type was created, a node with a full disk answered each scrape with 503. Only
that node exported `refbank_disk_writable`, so `RefbankDiskFailing` resolved.

**Cause.** The scrape opened the part type's archive, which creates a directory.

**Fix.** A scrape reads only opened archives, and omits one that it cannot read. `RefbankDiskFailing` also
fires on the voters' `disk_not_writable` if the node's own scrape does not show it, as when a read stalls.

**Not changed.** A client whose only endpoint is that node cannot contribute to the new part type. It gets
`UnavailableError`, and nothing is acknowledged.

**Tests.** `test_a_scrape_succeeds_if_the_directory_of_a_part_type_cannot_be_created`, and "a failing disk
fires one alert, also while scrapes of its node fail" in `alert_tests.yml`.
