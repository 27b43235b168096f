"""A storage node lists every acknowledged removal, however many versions its merge takes."""

import numpy as np
from msgspec.structs import replace

from refbank.protocol.id_ranges import IdRanges
from refbank.protocol.removed_rows import sign_removed_rows
from refbank.protocol.signatures import SigningKey
from refbank.replication.removed_row_list import RemovedRowList
from refbank.server.cluster import keys
from refbank.server.cluster.part_types import skip_lost_versions
from refbank.server.distribution.removed_rows_reader import read_removed_rows

from .test_slow_withdrawals import withdraw_rows


async def update_list(node, known):
    """Return the next list, after checking it against one that is read from the start."""
    statement, ranges = await read_removed_rows(node.archive, known, SigningKey("secret"))
    assert (
        statement
        == (await read_removed_rows(node.archive, RemovedRowList(), SigningKey("secret")))[0]
    )
    return known.add_list(sign_removed_rows([], statement), ranges)


def list_ids(rows):
    return np.flatnonzero(rows.ranges.contains_ids(np.arange(100))).tolist()


async def test_the_list_grows_with_each_acknowledgement_and_keeps_merged_rows(nodes):
    node, other, _ = nodes
    first, second = [await node.submit_rows(seed) for seed in (1, 2)]
    await node.publish_version()
    await withdraw_rows(node, [second.contribution_id], [1, 3])
    rows = await update_list(other, RemovedRowList())
    assert (list_ids(rows), rows.statement.clean_version) == ([6, 8], None)
    await node.publish_version()
    rows = await update_list(other, rows)
    assert (list_ids(rows), rows.statement.clean_version) == ([6, 8], 2)
    revision = rows.position.revision
    await node.retract_contribution(first)
    rows = await update_list(other, rows)
    assert (list_ids(rows), rows.statement.clean_version) == ([0, 1, 2, 3, 4, 6, 8], None)
    assert rows.position.revision > revision


async def test_no_version_holds_the_rows_of_an_upload_that_is_removed_before_its_merge(nodes):
    node = nodes[0]
    await node.submit_rows(1)
    await node.publish_version()
    await node.retract_contribution(await node.submit_rows(2))
    rows = await update_list(node, RemovedRowList())
    assert (list_ids(rows), rows.statement.clean_version) == ([], 0)
    await node.publish_version()
    rows = await update_list(node, rows)
    assert (list_ids(rows), rows.statement.clean_version) == ([5, 6, 7, 8, 9], 2)


async def restore_first_version(node):
    """Publish the IDs 0 to 4, and after a gap in the IDs a contribution that is then retracted."""
    await node.submit_rows(1)
    await node.publish_version()
    await skip_lost_versions(node.coordinator, "p", 2)
    receipt = await node.submit_rows(3)
    await node.publish_version()
    await node.retract_contribution(receipt)
    return await node.publish_version()


async def test_the_ids_that_a_restore_has_skipped_are_valid_after_that_of_a_newer_backup(
    nodes, create_group, tmp_path
):
    await restore_first_version(nodes[0])
    rows = await update_list(nodes[0], RemovedRowList())
    node = (await create_group(tmp_path / "newer"))[0]
    await node.coordinator.transact(puts={keys.EPOCH: b"7"})
    for seed in (1, 2):
        receipt = await node.submit_rows(seed)
        await node.publish_version()
    await withdraw_rows(node, [receipt.contribution_id], [1])
    assert list_ids(await update_list(node, rows)) == [6]


async def test_a_lost_removal_of_skipped_ids_leaves_later_versions_clean(nodes):
    head = await restore_first_version(nodes[0])
    statement, _ = await read_removed_rows(nodes[0].archive, RemovedRowList(), SigningKey("secret"))
    position = replace(statement.position, cluster_id="lost")
    for vector_id, expected in [(6, False), (4, True)]:
        lost = IdRanges.from_ids([vector_id])
        signed = sign_removed_rows([], replace(statement, position=position, digest=lost.digest))
        rows = await update_list(nodes[0], RemovedRowList().add_list(signed, lost))
        assert rows.may_be_in_version(statement.position.lineage, head.version) == expected
