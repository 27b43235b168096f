"""Unpublished withdrawals cannot grow until the tail is too large to read."""

import pytest

from refbank.errors import OverloadedError
from refbank.protocol.ledger import ContributionQuery
from refbank.protocol.messages import Credential
from refbank.protocol.withdrawals import RowSelection, WithdrawalRequest
from refbank.server.ingest import withdrawals


async def test_large_withdrawals_wait_for_a_version_and_leave_room(nodes, create_rows, monkeypatch):
    monkeypatch.setattr(withdrawals, "MAX_PENDING_BYTES", 20_000, raising=False)
    node, query = nodes[0], ContributionQuery(station_id="s", sequence=1, skip_review=True)
    receipt = await node.ingest.submit_contribution(query, create_rows(6000, 0))

    async def withdraw_rows(row_count):
        rows = RowSelection(
            contribution_id=receipt.contribution_id, row_indices=tuple(range(row_count))
        )
        await withdrawals.Withdrawals(node.archive).withdraw_rows(
            WithdrawalRequest(reason="scratches", contributions=(rows,)),
            Credential(credential_id="a", role="admin", subject="a"),
        )

    await withdraw_rows(5000)
    with pytest.raises(OverloadedError, match="await a version"):
        await withdraw_rows(5001)
    await withdraw_rows(5000)  # a repetition
    await withdraw_rows(800)
    await node.publish_version()
    await withdraw_rows(5001)
