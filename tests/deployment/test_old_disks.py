"""What a restore repeats of an old disk's split removals."""

from refbank.deployment.old_disks import _exclude_parts
from refbank.protocol.ledger import (
    PARTIAL_RETRACTION_AUTHOR,
    PARTIAL_WITHDRAWAL_PREFIX,
    Retraction,
    Withdrawal,
)
from refbank.protocol.removals import convert_to_stored, unite_removals


def replace_parts(items):
    removals = _exclude_parts(unite_removals(items), ())
    return list(map(convert_to_stored, removals))


def create_withdrawal(author, *row_indices, withdrawn_at=1):
    return Withdrawal(
        contribution_id="c",
        row_indices=row_indices,
        withdrawn_by=author,
        reason="r",
        withdrawn_at=withdrawn_at,
    )


def test_a_part_of_a_withdrawal_is_repeated_only_without_its_request():
    part = create_withdrawal(PARTIAL_WITHDRAWAL_PREFIX + "a", 1)
    request = create_withdrawal("a", 1, 2)
    assert replace_parts([part, request]) == [request]
    assert replace_parts([part]) == [create_withdrawal("a", 1)]


def test_another_request_for_some_of_the_same_rows_is_kept():
    requests = [create_withdrawal("a", 1, 2), create_withdrawal("b", 1, withdrawn_at=2)]
    assert replace_parts(requests) == requests


def test_a_part_of_a_retraction_is_repeated_as_the_retraction():
    (removal,) = replace_parts([create_withdrawal(PARTIAL_RETRACTION_AUTHOR, 1)])
    assert isinstance(removal, Retraction) and removal.contribution_id == "c"
