# During a secret rotation, a station followed no head

**Found.** An independent tester of upgrades: a connected station passed a retracted defect for 990
s, and reported no stuck replica.

**Cause.** Nodes signed heads with the new key only, and the station's token holds the old one. The
station took a wrong signature for an outage.

**Fix.** While a node has both keys, it signs a head with the one that issued the caller's token. A
wrong signature is no longer an outage: see polling-fails-open.md.

**Rejected and left.** A second signature in a new field would not have helped stations of 0.4.0.

**Cost.** One more signature for each poll with an old token.

**Test.** tests/security/test_secret_rotation.py reads a head from every node with an old token.
