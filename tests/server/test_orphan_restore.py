"""Restoring an orphan when a peer or the metadata store fails."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from refbank.errors import ConflictError, UnavailableError
from refbank.protocol.ledger import Contribution, Receipt
from refbank.protocol.orphans import OrphanRequest
from refbank.server.archive.archives import Archives
from refbank.server.ingest.orphans import Orphans, combine_entries

CONTRIBUTION_ID = "0" * 32


def create_contribution(blob, row_count):
    receipt = Receipt(
        contribution_id=CONTRIBUTION_ID,
        part_type="p",
        station_id="s",
        sequence=0,
        digest="1" * 64,
        row_count=row_count,
        acknowledged_at=0.0,
    )
    return Contribution(receipt=receipt, blob=blob, residual_radius=0.0)


async def restore_entries(node, entries, part_type_id=None):
    """Restore `entries` on `node`, as orphans that node 1 reports."""
    orphans = Orphans(node.coordinator, None, AsyncMock())
    items = combine_entries({"1": {part_type_id or "p": entries}})
    orphans._gather_orphans = AsyncMock(return_value=items)
    request = OrphanRequest(contribution_ids=[CONTRIBUTION_ID], part_type_id=part_type_id)
    return await orphans.restore_orphans(node.archive, node.ingest, request)


@pytest.mark.parametrize("part_type_id", [None, "p@2-01234567"])
def test_a_failed_transfer_is_not_reported_as_missing_vectors(nodes, tmp_path, part_type_id):
    node, contribution = nodes[0], create_contribution("2" * 64, 5)
    node.list_writable = list
    node.archive.fetcher._download = AsyncMock(side_effect=UnavailableError("no blob"))
    node.watch_call = lambda _, call: call
    node.call_peer = AsyncMock(side_effect=UnavailableError("connection reset"))
    with pytest.raises(UnavailableError, match="connection reset"):
        asyncio.run(restore_entries(node, [contribution], part_type_id))

    holder = Orphans(nodes[1].coordinator, Archives(tmp_path, nodes[1].coordinator, None), None)
    node.call_peer = lambda *_: holder.read_own_blob(part_type_id or "p", contribution.blob)
    with pytest.raises(ConflictError, match="no intact vectors"):
        asyncio.run(restore_entries(node, [contribution], part_type_id))
