# A retired part type's late retraction or held upload raised no alert

**Found by** an independent tester of the operator's tools, by reading.

**How it showed.** A scrape had no sample for a retired part type.

**Cause.** `RefbankProblem` leaves `publication_late` and `uploads_held` to alerts on the two age gauges,
which omitted retired part types. Those still publish retractions and hold uploads.

**Fix.** Both gauges include them.

**Test.** `test_a_retired_part_type_exports_only_the_ages_that_alerts_need`.
