# Data of a lost part type with a reused name could not return

**Found by** an independent tester of the operator's commands. Its orphans could be neither restored
nor discarded, and its stations could not open.

**Cause.** Creating it again gives another random ID, and nothing accepted the lost one.

**Fix.** `orphans restore` and `discard` take the listed ID. `part-type create --part-type-id`
recreates the ID, so that stations resend unaided. If the name already has another ID,
`adopt_cluster_id` rebinds a station, unless that ID may have followed a deletion of the station's.

**Rejected or wrong.** Mapping IDs to names, or deriving the ID from the tombstone. Either could
fill an unrelated part type without anybody's decision.

**Cost.** A new internal endpoint, and an optional request field.

**Test.** `test_orphans_of_a_reused_name_return_with_any_number_of_withdrawals`,
`test_a_station_resends_to_a_lost_part_type_that_reused_a_name`.
