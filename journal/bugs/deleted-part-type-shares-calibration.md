# A deleted part type shared its calibration with its successor (N17)

**Found by** an independent tester.

**How it showed.** `share_calibration` stored the old part type's patches in the name's new one.

**Cause.** The request named no `part_type_id`.

**Fix.** The station sends it, and the node checks it. A node of 0.6.0 ignores it. No cost.

**Test.** `test_a_deleted_part_types_station_shares_no_calibration_with_its_successor`.
