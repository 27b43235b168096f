"""What a restore repeats of an old disk's split removals."""

from refbank.deployment.old_removals import _replace_parts
from refbank.protocol.ledger import (
    PARTIAL_RETRACTION_AUTHOR,
    PARTIAL_WITHDRAWAL_PREFIX,
    Retraction,
    Withdrawal,
)


def create_withdrawal(author, *row_indices):
    return Withdrawal(
        contribution_id="c",
        row_indices=row_indices,
        withdrawn_by=author,
        reason="r",
        withdrawn_at=1,
    )


def test_a_part_of_a_withdrawal_is_repeated_only_without_its_request():
    part = create_withdrawal(PARTIAL_WITHDRAWAL_PREFIX + "a", 1)
    request = create_withdrawal("a", 1, 2)
    assert _replace_parts([part, request]) == [request]
    assert _replace_parts([part]) == [create_withdrawal("a", 1)]


def test_a_part_of_a_retraction_is_repeated_as_the_retraction():
    (removal,) = _replace_parts([create_withdrawal(PARTIAL_RETRACTION_AUTHOR, 1)])
    assert isinstance(removal, Retraction) and removal.contribution_id == "c"
