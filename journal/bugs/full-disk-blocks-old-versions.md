# One full disk made some old versions unscoreable

**Found by** an independent tester of the core: with one full or failed disk on a node that stayed
admitted, 4 to 6 of 8 old versions could not be scored through any node.

**Cause.** Every gateway asks the same storage node for an old version, and chose it among the
admitted ones. A node that cannot write cannot fetch the version's blobs. For the same reason such a
gateway could not serve a router that it lacked.

**Fix.** `rank_version_hosts` chooses among the writable nodes if there are any, also for pinned
versions. A gateway that cannot store a router or manifest reads a peer's copy into memory.

**A first fix missed later versions.** Another independent tester found that a full storage node
answered 503 for the manifest and router of every version published since its disk had filled: it
could not extend its history to find them. It now asks a writable peer for that manifest.

**Cost.** When a disk fills or gets room again, another node may load the same old version.

**Tests.** `tests/server/test_unwritable_nodes.py`.
