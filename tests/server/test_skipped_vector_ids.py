from types import SimpleNamespace
from unittest.mock import Mock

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
