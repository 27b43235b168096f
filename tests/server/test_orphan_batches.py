from refbank.protocol.ledger import Withdrawal
from refbank.server.ingest.orphans import select_withdrawals


def test_a_transaction_holds_at_most_100_000_withdrawn_rows():
    fields = {"contribution_id": "a", "withdrawn_by": "admin", "reason": "r", "withdrawn_at": 0.0}
    withdrawals = [
        Withdrawal(row_indices=tuple(range(start, start + 100_000)), **fields)
        for start in (200_000, 100_000, 0)
    ]
    assert len(select_withdrawals(withdrawals, is_with_contribution=False)) == 1
    merged = select_withdrawals(withdrawals, is_with_contribution=True)
    assert [len(item.row_indices) for item in merged] == [100_000] * 3
    assert [index for item in merged for index in item.row_indices] == list(range(300_000))
    assert len({item.withdrawal_id for item in merged}) == 3
    assert merged[0].withdrawal_id != withdrawals[0].withdrawal_id  # Its rows follow later.
