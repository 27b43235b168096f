# A node with a full disk refused the manifests of a new part type

**Found by** an independent tester of the operator's tools.

**How it showed.** The client's only endpoint had a full disk, and a part type was then created.
`refbank contribute` and `refbank contributions retract --station-id` failed after 30 s with "No space
left on device", although two nodes were healthy. The upload itself was published.

**Cause.** The node forwards uploads and ledger requests, but serves a numbered version's manifest and
router itself. For that it opens the part type's directory, which it could not create.

**Fix.** After an I/O error, it forwards those requests to a writable node of the storage group. Both
commands then succeeded on a full ext4 disk.

**Cost.** None.

**Test.** `test_a_gateway_serves_the_versions_of_a_part_type_whose_directory_it_cannot_create`.
