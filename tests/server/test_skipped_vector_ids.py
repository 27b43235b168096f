from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest

from refbank.banks.draft_ledger import DraftLedger
from refbank.server.cluster import keys
from refbank.server.merging import publication


async def test_all_rounds_of_a_version_skip_the_same_vector_ids(nodes, monkeypatch):
    """A manifest cannot describe a gap between its own contributions."""
    node, other, _ = nodes
    monkeypatch.setattr(publication, "plan_merge_tasks", plan := Mock(return_value=None))
    await node.coordinator.transact(puts={keys.FIRST_VERSION: b"1799373600000"})
    await node.submit_rows(1)
    old_states = {other.member.node_id: SimpleNamespace(members_revision=-1)}
    node.get_state = lambda member: old_states.get(member.node_id)

    async def stop_old_node():
        if old_states:
            old_states.clear()
            await other.submit_rows(2)

    node.after_merge = stop_old_node
    await node.publish_version()
    assert [call.args[4] for call in plan.call_args_list] == [0, 0]


@pytest.mark.parametrize(
    "peer_state",
    [
        pytest.param(SimpleNamespace(can_write=True, members_revision=0), id="0.5.0"),
        pytest.param(
            SimpleNamespace(can_write=True, members_revision=-1),
            id="0.4.0",
            marks=pytest.mark.xfail(
                strict=True,
                raises=pytest.RaisesExc(AssertionError, match="lost vector IDs are reused"),
                reason="release 0.4.0 cannot read a ledger with skipped vector IDs",
            ),
        ),
    ],
)
async def test_first_version_after_a_restore_skips_lost_vector_ids(nodes, monkeypatch, peer_state):
    """The backup precedes the first contribution."""
    node, other, _ = nodes
    await node.submit_rows(1)
    lost_manifest = await node.publish_version()
    puts = {keys.FIRST_VERSION: b"1799373600000"}
    await other.coordinator.write_catalog({}, puts, [keys.HEADS + "p"])
    monkeypatch.setattr(publication, "plan_merge_tasks", plan := Mock(return_value=None))
    await other.submit_rows(2)
    other.get_state = lambda member: peer_state if member == node.member else None
    assert (await other.publish_version()).version == 1799373600000
    min_vector_id = plan.call_args.args[4]
    assert min_vector_id >= lost_manifest.next_vector_id, "lost vector IDs are reused"


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="the returning node cannot catch up"),
    reason="release 0.4.0 reads only the ledger chunk formats 1 and 2, which allow no skipped IDs",
)
async def test_an_absent_node_of_release_0_4_can_read_the_recovered_ledger(nodes, monkeypatch):
    node = nodes[0]
    monkeypatch.setattr(publication, "plan_merge_tasks", plan := Mock(return_value=None))
    await node.coordinator.transact(puts={keys.FIRST_VERSION: b"1799373600000"})
    await node.submit_rows(1)
    version = (await node.publish_version()).version
    ledger = DraftLedger(node.archive.store, None, version, [], [], [], plan.call_args.args[4])
    chunk = msgspec.json.decode(ledger.encode_chunk(np.empty(0, np.float32)))
    assert chunk["format_version"] in (1, 2), "the returning node cannot catch up"
