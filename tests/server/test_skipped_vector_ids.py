from unittest.mock import Mock

from refbank.server.cluster import keys
from refbank.server.merging import drafts


async def test_first_version_after_a_restore_skips_lost_vector_ids(nodes, monkeypatch):
    """The backup precedes the first contribution."""
    node, other, _ = nodes
    await node.submit_rows(1)
    lost_manifest = await node.publish_version()
    puts = {keys.FIRST_VERSION: b"1799373600000"}
    await other.coordinator.write_catalog({}, puts, [keys.HEADS + "p"])
    monkeypatch.setattr(drafts, "plan_merge_tasks", plan := Mock(return_value=None))
    await other.submit_rows(2)
    assert (await other.publish_version()).version == 1799373600000
    min_vector_id = plan.call_args.args[4]
    assert min_vector_id >= lost_manifest.next_vector_id, "lost vector IDs are reused"
