# A plant's node could claim that an old head is current

**Found.** The developers' list of known bugs.

**Cause.** A head was signed, but its age was not, and a station asks other nodes only if the age is
high.

**Fix.** Each poll has a nonce. A voter signs it with its version and age; any other node fetches
that signature from a voter at the start of the poll. An unsigned age is unknown, so the station
asks the other nodes. The signed head says that a signature is required, so a node cannot pose as an
older release. Voters ignore the ages in scoring-only nodes' heartbeats.

**Rejected and left.** A signed time would need synchronized clocks, and a signed counter could be
collected and replayed slowly. The node can still understate an age by one poll.

**Second fix.** The node could vouch for a head that a node of 0.4.0 had signed. A token that names
scoring-only nodes comes from a later release, so its station now always requires the signature. Such
a station also sends its unsigned request for the head, at opening, only to storage nodes. A station
with another token cannot tell the nodes apart, so both holes remain until its credential is reissued.

**Cost.** One signature and one verification for each poll, and one request to a voter unless the
station polls one: by calculation 72 a second for 720 stations. A silent voter delays a version's
notice by up to 2 s. The protocol has three new optional fields. Through a plant's node of 0.4.0, a
new station gets an age only from other nodes.

**Test.** tests/security/test_head_confirmations.py.
