# After a restore with new bundles, an old plant node serves the old bank

**Found.** The developers' list of known bugs. It is open, and has no fix.

**Proof.** Compare two runs in which the old storage nodes stop at the same time. In the first, they
return a day later. In the second, a backup is restored into a cluster with new keys, a new authority
and any addresses, and a plant's node and its stations keep their old configuration.

The new cluster holds no key that they trust, since a backup has no secret, and it need not know or
reach them. So in both runs they receive the same authenticated messages: none. In the first run they
must go on scoring, because scoring needs no quorum. They therefore go on in the second too.

**Considered.** If the new cluster has the old addresses, its certificates fail verification there.
Stopping on that would also stop every line for an expired certificate or a proxy's error page, and
would let anyone on the network stop one.

**What does work.** With the original bundles, one signed identity of the restored cluster stops
them, and without TLS a majority of the endpoints does. Their `seconds_since_confirmation` rises, so
`max_seconds_since_confirmation` bounds the time.

**Test.** `test_a_plant_node_with_an_old_bundle_stops_serving_after_a_restore` in
tests/station/test_restores.py is expected to fail.

**Second attempt, for 0.7.0 (K9).** The restore and the status now name each station and node that has not moved, and
[no line of the new cluster resumes](../copy-waits.md) until they have, or an operator waives them. So nobody overlooks
such a plant. It still judges on the old bank. A delegation to a restore key, signed in advance, was worked through and
not built: the old clients accept only the old authority's certificates, so the backup would need a private key with
which anyone who reads it could stop every line, and the new cluster need not have the old addresses.
