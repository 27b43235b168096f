# A score during a deletion got status 500

**Found by** an independent tester of the cluster under load: a `KeyError` in a gateway's route.

**Cause.** The part type left the catalog between two steps of the request.

**Fix.** The route raises `NotFoundError`.

**Cost.** None.

**Test.** `test_route_of_a_deleted_part_type_is_not_found`.
