# A backup just after the upgrade listed no station (X3)

**Found by.** An independent tester, on real processes.

**How it showed.** The backup was updated right after the upgrade from 0.6.0, as the changelog says. Its restore
awaited nobody, and the line passed a defect whose retraction a station of 0.6.0 had.

**Cause.** The backup claimed a complete list from the new feature level on. A station of 0.6.0 is only listed with
its next report, and a closed one never.

**Fix.** The write that raises the feature level also stores the IDs of the valid station credentials, and backups
copy them. A restore awaits each whose station no part type lists. Awaiting each of them on every part type was
rejected: with unrestricted credentials, every restore of an upgraded cluster would need a waiver. A record for each
credential and part type at the upgrade would be 300,000 at full size. A recovery does not use these IDs, so in the
minute after an upgrade it can still miss a station.

**Cost.** A field in the backup index, and an endpoint. A credential from before the upgrade that never lists
itself, such as an HTTP station's, needs one waiver.

**Tests.** `test_the_upgrade_stores_the_station_credentials` in tests/server/test_part_types.py, and
`test_a_station_from_before_the_upgrade_is_awaited_unless_it_is_listed` in tests/station/test_added_holders.py.
