# A plant's node received stations' whole tokens, and could fetch uploads

**Found by** the developers, who had documented it.

**Cause.** A station's endpoints include its plant's nodes, and every endpoint got the whole token.
The internal blob endpoint served any digest.

**Fix.** A token that is issued for a site names that site's scoring-only nodes. The client sends
them only the scoring token, which for a station now also reads the part type, route and manifests,
and sends all other calls to storage nodes. Nodes refuse contributions and packs to the role
`scorer`.

**Rejected or wrong.** Removing plant nodes from the endpoints, since a station restarts on them
during an outage. A new field in `client.toml`, which earlier stations would refuse.

**Cost.** About 15 bytes of token for each node. Earlier tokens and clients behave as before, so
stations need a new credential.

**Test.** `test_a_plants_node_gets_only_a_stations_scoring_token`,
`test_a_scoring_only_node_fetches_shards_but_no_upload`.

## A credential that does not name the node

`--site` is optional, and a node can be added later. Such a node got the whole token again.

| Option | Outcome |
| --- | --- |
| Name all scoring-only nodes in each token | Rejected. A header has room for 64, and later nodes are missed |
| Trust only the storage nodes that the token names | Rejected. Proxies and replaced storage nodes would stop every sync |
| Each node states its role | Rejected. A plant's node could relay a storage node's answer |
| Name the storage nodes, and ask for a signed list before trusting any other endpoint | Chosen |

A configuration that `credential create` wrote needs no request. Another one needs one every 10 minutes.
A client that lists only scoring-only nodes still sends them the whole token, since it could not sync
otherwise. A head's age now always needs a voter's confirmation.

**Test.** `test_a_plants_node_gets_no_whole_token_of_a_default_credential`.
