"""The search for the rows of an approval batch depends on no clock."""

import time

import pytest

from refbank.protocol.ledger import ContributionQuery
from refbank.protocol.origins import Approval, ApprovalRows, Origins
from refbank.server.ingest import ingest
from refbank.server.ingest.withdrawals import Withdrawals

MONTH_SECONDS = 30 * 86_400.0


@pytest.mark.parametrize("skewed_clock", ["node", "station"])
async def test_a_batch_is_found_in_all_contributions_after_a_clock_jump(
    nodes, create_rows, monkeypatch, skewed_clock
):
    node, start, receipts = nodes[0], time.time() - 2 * MONTH_SECONDS, []
    approved_at = start + MONTH_SECONDS * (skewed_clock == "station")
    approval = Approval(batch_id=1, approved_at=approved_at)
    rows = ApprovalRows(approval=approval, row_indices=(1, 2), patch_indices=(None, None))
    for sequence, now in enumerate([start, start + MONTH_SECONDS]):
        monkeypatch.setattr(ingest, "get_cluster_time", lambda now=now: now)
        query = ContributionQuery(station_id="s", sequence=sequence, skip_review=True)
        origins = Origins(approvals=(rows,), sent_at=approved_at)
        receipts.append(
            await node.ingest.submit_contribution(query, create_rows(5, sequence), origins=origins)
        )
    await node.publish_version()

    record = await node.ingest.read_contribution(receipts[1].contribution_id)
    withdrawals = Withdrawals(node.archive)
    found = await withdrawals.find_approval(record, record.first_vector_id + 1)
    assert [(item.contribution_id, item.row_indices) for item in found.contributions] == [
        (receipt.contribution_id, (1, 2)) for receipt in receipts
    ]
