"""A storage node lists every acknowledged removal, however many versions its merge takes."""

import numpy as np

from refbank.protocol.removed_rows import sign_removed_rows
from refbank.replication.removed_row_list import RemovedRowList
from refbank.server.distribution.removed_rows_reader import read_removed_rows

from .test_slow_withdrawals import withdraw_rows


async def update_list(node, known):
    """Return the next list, after checking it against one that is read from the start."""
    statement, ranges = await read_removed_rows(node.archive, known)
    assert statement == (await read_removed_rows(node.archive, RemovedRowList()))[0]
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
