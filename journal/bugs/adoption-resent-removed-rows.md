# N16: an adopted cluster got the defects that had just been removed

**Found.** By an independent tester. Under `manual`, the cluster was lost within 10 s of two removals that the
station's guard already applied. After `adopt_cluster_id`, the station sent both defects again.

**Cause.** The station recorded removals of its own rows when it adopted a version, or else every 10 s. The guard's
list has only vector IDs, which mean nothing in another cluster.

**Fix.** It reads its share of the ledger as soon as a head names a removal, and before it closes. What remains is
a cluster that is lost within that one request.

**Cost.** One quorum read by each station for a removal. Removals in quick succession share one.

**Test.** `test_a_station_records_the_removal_of_its_rows_before_any_version_does` in
tests/station/test_removal_guard.py.
