"""A write that began before a rollback was proven, or before an unmatched retraction."""

from types import SimpleNamespace

import msgspec
import pytest

from refbank.errors import UnavailableError
from refbank.protocol.ledger import compute_contribution_id
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import Rollback
from refbank.vectors import compute_vectors_digest


async def record_rollback(node):
    rollback = Rollback(version=9, digest="d", reported_by="s", reported_at=0.0)
    await node.coordinator.transact(puts={keys.ROLLBACKS + "p": msgspec.json.encode(rollback)})


def run_after_next_replication(node, action):
    async def store_on_majority(*arguments, **options):
        del node.archive._store_on_majority
        reset_keys = await node.archive._store_on_majority(*arguments, **options)
        await action()
        return reset_keys

    node.archive._store_on_majority = store_on_majority


async def test_upload_is_not_acknowledged(nodes):
    run_after_next_replication(nodes[0], lambda: record_rollback(nodes[1]))
    with pytest.raises(UnavailableError, match="lost version=9"):
        await nodes[0].submit_rows(1)
    assert await nodes[0].read_record(keys.PENDING + "p") is None


async def test_draft_is_not_committed(nodes):
    await nodes[0].submit_rows(1)
    run_after_next_replication(nodes[0], lambda: record_rollback(nodes[1]))
    with pytest.raises(UnavailableError, match="lost version=9"):
        await nodes[0].publish_version()
    assert await nodes[0].read_record(keys.HEADS + "p") is None


async def test_resend_takes_a_concurrent_unmatched_retraction_along(nodes, create_rows):
    identifier = compute_contribution_id("p", "s", compute_vectors_digest(create_rows(5, 1)))
    await nodes[0].coordinator.transact(puts={keys.FIRST_VERSION: b"100"})
    receipt = SimpleNamespace(contribution_id=identifier)
    run_after_next_replication(nodes[0], lambda: nodes[1].retract_contribution(receipt))
    await nodes[0].submit_rows(1)
    assert (await nodes[0].ingest.read_contribution(identifier)).retraction is not None
