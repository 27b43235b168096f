from types import SimpleNamespace

from refbank.deployment.old_removals import _exclude_parts
from refbank.protocol.ledger import Removal


def create_withdrawal(row_indices, created_at=1.0):
    fields = {"contribution_id": "c", "author": "alice", "reason": "r", "created_at": created_at}
    return Removal(kind="withdrawal", row_indices=row_indices, **fields)


def test_a_part_of_a_split_withdrawal_is_not_restored_as_a_second_request():
    part, request = create_withdrawal((1,)), create_withdrawal((1, 2, 3))
    other_request, entry = create_withdrawal((2,), 2.0), SimpleNamespace(removals=())
    assert _exclude_parts([part, request, other_request], entry) == (request, other_request)
    assert _exclude_parts([part], entry) == (part,)
