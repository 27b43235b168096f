# A restore or a revocation ended a known defect's protection (O2, K77)

**Found by** an independent tester. A backup had a station's revoked credential without its successor. After
the restore, `stable` moved to the blocked version.

**Cause.** The end of a protection was inferred from the list of credentials.

**Fix.** Credentials no longer matter. A dismissal at the last revocation was rejected: revoking a leaked
credential before issuing the next one would open the gate.

**Cost.** A retired station's defects must be dismissed one by one.

**Test.** `test_revoking_a_stations_credentials_ends_no_protection` and
`test_a_revoked_stations_defect_blocks_until_it_is_dismissed`.
