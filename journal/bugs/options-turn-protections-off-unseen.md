# Options turned a station's protections off, and the status did not say so (K77)

**Listed as known.** `exclude_outliers=False`, `trust_stored_version`, `adopt_cluster_id` and `channel="latest"`
each let parts pass that the defaults stop, and could stay set unnoticed.

**Cause.** No report named the first three, and no problem the fourth.

**Fix.** The status lists `station_protection_off`; `latest` counts while the station is above `stable`. The entry's
other options were already listed: `allow_young_bank` as `station_young_bank`, an override as
`known_defect_overridden`, and each `--skip-review` in the audit log. A copied calibration still lacks the known
defects, which the gate protects for all stations. [A revocation](revocation-ends-protection.md) ends no protection.

**Cost.** A station that keeps such an option on purpose has a lasting problem in the status. A node of 0.6.0
ignores the new field.

**Test.** `test_the_status_lists_the_options_that_turn_a_protection_off`.
