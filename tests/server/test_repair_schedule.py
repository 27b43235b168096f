import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

from refbank.banks.store import PartTypeStore
from refbank.protocol.messages import PartTypeSettings
from refbank.server.archive.archive import Archive
from refbank.storage.metadata import TransactionResult


def test_corruption_found_during_a_complete_repair_causes_another(tmp_path):
    store, repair_count = PartTypeStore(tmp_path), 0
    digest = store.blobs.write([b"content"])
    store.blobs.get_path(digest).write_bytes(b"corrupt")

    async def read_store(**_):
        nonlocal repair_count
        repair_count += 1
        assert not store.blobs.verify(digest)
        return TransactionResult(True, 1, {})

    part_types = {"a": SimpleNamespace(settings=PartTypeSettings(), group="main", part_type_id="a")}
    coordinator = SimpleNamespace(
        catalog=SimpleNamespace(
            channels={}, heads={}, position=(0, 0), part_types=part_types, list_group=lambda _: []
        ),
        peers=None,
        store=SimpleNamespace(transact=read_store),
    )

    async def maintain_archive():
        archive = Archive("a", store, coordinator, None)
        archive.collect_garbage = AsyncMock()
        archive._list_held_blobs = AsyncMock(return_value=[])
        for _ in range(4):
            await archive.maintain_archive()

    asyncio.run(maintain_archive())
    assert repair_count == 2
