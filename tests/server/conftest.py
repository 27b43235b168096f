"""A storage group in one process: real archives, ingest and commits, without network or kernels."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import numpy as np
import pytest

from refbank.banks.draft_ledger import DraftLedger
from refbank.banks.store import PartTypeStore
from refbank.errors import UnavailableError
from refbank.protocol.ledger import ContributionQuery, Retraction
from refbank.protocol.manifests import Manifest, ShardLayout, encode_manifest
from refbank.protocol.messages import Member, PartType
from refbank.protocol.signatures import SigningKey
from refbank.server.api.store_batches import store_batch
from refbank.server.archive.archive import Archive
from refbank.server.archive.store_requests import STORE_BATCHES_PATH
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import FEATURE_LEVEL, Catalog
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.fencing import FencedCoordinator
from refbank.server.cluster.peers import NodeState
from refbank.server.ingest.gate_revisions import SAVED_CATALOG_PATH
from refbank.server.ingest.ingest import Ingest
from refbank.server.ingest.retractions import Retractions
from refbank.server.ledger.receipt_signatures import ReceiptSigner
from refbank.server.merging.drafts import MergeServices
from refbank.server.merging.leases import Lease
from refbank.server.merging.publication import Publication
from refbank.server.review.screening import Screens
from refbank.storage.sqlite_store import SqliteStore

PART_TYPE = PartType(
    name="p",
    dimension=16,
    capacity=1000,
    extractor_id=None,
    epsilon=0.01,
    shard_count=1,
    group="main",
)


def write_draft(store, base, version, *changes):
    """Return a manifest with a real ledger chunk, and placeholders for the other blobs."""
    ledger = DraftLedger(store, base, version, *changes)
    vector_count = ledger.vector_count
    router, row_changes, shard = (store.blobs.write([b"%d/%d" % (version, i)]) for i in range(3))
    required_names = [field.name for field in msgspec.structs.fields(Manifest) if field.required]
    fields = dict.fromkeys(required_names, 1) | {
        "part_type": "p",
        "version": version,
        "previous_digest": ledger.parent and ledger.parent.digest,
        "contribution_count": len(ledger.is_retracted),
        "row_count": vector_count,
        "vector_count": vector_count,
        "skipped_vector_id_count": ledger.skipped_id_count,
        "rows_digest": "",
        "level_radii": (),
        "ledger": store.blobs.write([ledger.encode_chunk(np.full(vector_count, np.inf))]),
        "row_changes": row_changes,
        "router": router,
        "shards": (ShardLayout(base=shard, row_count=vector_count, base_row_count=vector_count),),
        "checkpoint": (),
    }
    return store.read_manifest(store.blobs.write([encode_manifest(Manifest(**fields))]))


class GroupNode:
    """Also stands in for its own `Peers`. It gets no heartbeats and no announcements."""

    def __init__(self, directory, member, members, nodes, store, create_rows):
        self.member, self._nodes, self._create_rows = member, nodes, create_rows
        self.is_up = self.is_admitted = True
        self.catalog = Catalog(directory / "catalog", members)
        self.coordinator = Coordinator(self.catalog, self, store, store_has_quorum=False)
        fenced = FencedCoordinator(self.coordinator, "p", "p")
        self.archive = Archive("p", PartTypeStore(directory), fenced, None)
        self.archive.batches._free_worker_names = []  # No test would stop those processes.
        self.blobs = self.archive.store.blobs
        self._backlog = SimpleNamespace(
            admit_upload=AsyncMock(),
            estimate_seconds=lambda _, tail: [0.0] * len(tail.contributions),
            pending={},
        )
        self.ingest = Ingest(
            self.archive,
            self._backlog,
            Screens(AsyncMock(side_effect=UnavailableError("no replica"))),
            ReceiptSigner(lambda: SigningKey("secret")),
        )
        self.after_merge, self.workers = (
            AsyncMock(),
            SimpleNamespace(has_memory=lambda *_, **__: True),
        )

    def get_state(self, member):
        return None

    def is_slow(self, member):
        return False

    def has_slow_disk(self, member):
        return False

    def has_slow_link(self, member):
        return False

    def list_admitted(self, members):
        return [member for member in members if self._nodes[int(member.node_id)].is_admitted]

    def list_preferred(self, _):
        return [self.member]

    async def call_peer(self, member, method, path, message=None, chunks=(), **_):
        peer = self._nodes[int(member.node_id)]
        if path == "/internal/state":
            fields = {f.name: f.type() for f in msgspec.structs.fields(NodeState) if f.required}
            return msgspec.json.encode(fields | {"admitted": peer.is_admitted})
        if not peer.is_up:
            raise UnavailableError(f"node {member.node_id} accepts no blobs")
        if path == SAVED_CATALOG_PATH:
            return b""
        if path == STORE_BATCHES_PATH:
            node = SimpleNamespace(archives=AsyncMock(), disk=Mock())
            node.archives.open_archive.return_value = peer.archive
            return msgspec.json.encode(await store_batch(node, chunks[0]))
        return await peer.archive.store_blobs(message)

    def reset_disk_after_next_write(self):
        async def store_and_lose_blobs(*arguments, **options):
            del self.archive.store_blobs
            await self.archive.store_blobs(*arguments, **options)
            for digest in self.blobs.list_digests():
                self.blobs.delete(digest)
            await self.coordinator.transact(puts={keys.DISK_RESETS + self.member.node_id: b""})

        self.archive.store_blobs = store_and_lose_blobs

    async def submit_rows(self, seed, sequence=None):
        query = ContributionQuery(station_id="s", sequence=sequence or seed, skip_review=True)
        return await self.ingest.submit_contribution(query, self._create_rows(5, seed))

    def write_rows(self, seed):
        """Return the digest of the blob that `submit_rows(seed)` stores."""
        return self.archive.store.write_contribution(self._create_rows(5, seed))

    async def retract_contribution(self, receipt):
        retraction = Retraction(
            contribution_id=receipt.contribution_id, retracted_by="a", reason="r", retracted_at=0.0
        )
        return await Retractions(self.archive).retract_contribution(retraction)

    async def read_record(self, key):
        return (await self.coordinator.store.transact(reads=[key])).records.get(key)

    async def take_lease(self):
        lease = Lease(self.archive.coordinator, "p")
        assert await lease.acquire(await self.read_record(keys.LEASES + "p"))
        return lease

    def create_services(self):
        async def build_draft(name, function, directory, part_type, *arguments, **options):
            changes = options["withdrawals"], options["min_vector_id"], options["removals"]
            draft = write_draft(self.archive.store, *arguments[:4], *changes, options["records"])
            await self.after_merge()
            return draft

        self.workers.run_function = build_draft
        return MergeServices(
            coordinator=self.coordinator,
            placement=SimpleNamespace(stage_version=AsyncMock(), get_replicas=lambda _: {}),
            workers=self.workers,
            tree_runner=AsyncMock(),
            space=AsyncMock(release_space=Mock()),
            thread_count=1,
        )

    async def publish_version(self):
        """Merge and commit the tail; return the head's manifest."""
        services, lease = self.create_services(), await self.take_lease()
        await Publication(services, self.archive, lease, self._backlog).publish_version()
        return await self.archive.find_manifest(None)


@pytest.fixture
def create_group(create_rows):
    """Return a factory of three nodes. The last accepts no blobs, so the others must."""
    stores = []

    async def create_nodes(directory, feature_level=FEATURE_LEVEL):
        members = [Member(node_id=str(index), url=f"http://{index}") for index in range(3)]
        directory.mkdir(parents=True, exist_ok=True)
        stores.append(store := SqliteStore(directory / "metadata.sqlite"))
        puts = {
            keys.PART_TYPES + "p": msgspec.json.encode(PART_TYPE),
            keys.FEATURE_LEVEL: b"%d" % feature_level,
        }
        records, nodes = (await store.transact(puts=puts, reads=[keys.CATALOG])).records, []
        for member in members:
            path = directory / member.node_id
            nodes.append(GroupNode(path, member, members, nodes, store, create_rows))
        for node in nodes:
            node.catalog.apply_snapshot(records)
            node.archive.fetcher.local_sources = [n.blobs for n in nodes if n is not node]
        nodes[2].is_up = False
        return nodes

    yield create_nodes
    for store in stores:
        asyncio.run(store.close())


@pytest.fixture
def nodes(tmp_path, create_group):
    return asyncio.run(create_group(tmp_path))
