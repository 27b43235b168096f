from unittest.mock import Mock

import pytest

from refbank.banks.version_numbers import compute_unused_vector_id
from refbank.server.cluster import keys
from refbank.server.cluster.part_types import skip_lost_versions
from refbank.server.merging import drafts


@pytest.mark.parametrize("has_head", [True, False])
@pytest.mark.parametrize("first_version", [1, 2**41], ids=["never restored", "late clock"])
async def test_a_node_that_is_ahead_of_the_cluster_has_its_vector_ids_skipped(
    nodes, monkeypatch, has_head, first_version
):
    node, other, _ = nodes
    await node.coordinator.transact(puts={keys.FIRST_VERSION: b"%d" % first_version})
    await node.submit_rows(1)
    await node.publish_version()
    key = (keys.HEADS if has_head else keys.PART_TYPES) + "p"
    old_values = {key: (await node.read_record(key)).value}
    await node.submit_rows(2)
    await node.publish_version()
    await node.coordinator.write_catalog({}, old_values, [] if has_head else [keys.HEADS + "p"])
    await node.coordinator.refresh_catalog()
    await node.archive._read_tail()
    monkeypatch.setattr(drafts, "plan_merge_tasks", plan := Mock(return_value=None))
    await other.submit_rows(3)
    await other.publish_version()
    assert plan.call_args.args[4] >= compute_unused_vector_id(first_version) + 1_000_000


@pytest.mark.parametrize(("value", "is_kept"), [(keys.RESTORE_HOLD, True), (b"1", False)])
async def test_skipping_versions_ends_a_mergers_lock_but_not_that_of_a_restore(
    nodes, value, is_kept
):
    """A station can present its head before the restore has loaded the part type."""
    await nodes[0].coordinator.transact(puts={keys.HOLDS + "p": value})
    await skip_lost_versions(nodes[0].coordinator, "p", 2**41)
    assert (await nodes[0].read_record(keys.HOLDS + "p") is not None) == is_kept
