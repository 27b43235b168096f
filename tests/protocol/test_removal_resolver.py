"""The pure resolver, which maps the removal set to the rows of one upload."""

import pytest

from refbank.protocol.ledger import Removal, compute_contribution_id
from refbank.protocol.origins import Approval, ApprovalRows, Original, Origins
from refbank.protocol.removals import (
    UploadRows,
    convert_to_removal,
    convert_to_stored,
    resolve_removals,
    unite_removals,
)

APPROVAL = Approval(batch_id=7, approved_at=1.5)
ORIGINAL_ID = compute_contribution_id("p", "s", "1" * 64)
ORIGINS = Origins(
    approvals=(ApprovalRows(approval=APPROVAL, row_indices=(2, 0), patch_indices=(0, 1)),),
    sent_at=2.0,
    originals=(Original(digest="1" * 64, row_indices=(9, None, 4)),),
)
UPLOAD = UploadRows("c", 3, "p", "s", ORIGINS)


def create_removal(kind="withdrawal", author="a", **target):
    return Removal(kind=kind, author=author, reason="r", created_at=3.0, **target)


@pytest.mark.parametrize("contribution_id", ["c", ORIGINAL_ID])
@pytest.mark.parametrize("kind", ["retraction", "rejection"])
def test_a_removal_of_an_upload_or_its_original_retracts_it(kind, contribution_id):
    removal = create_removal(kind, contribution_id=contribution_id)
    assert resolve_removals([removal], UPLOAD) == [
        create_removal("retraction", contribution_id="c")
    ]


@pytest.mark.parametrize(
    ("target", "expected_indices"),
    [
        ({"contribution_id": "c", "row_indices": (1, 3)}, [(1,)]),
        ({"contribution_id": "c", "row_indices": (3,)}, []),
        ({"contribution_id": ORIGINAL_ID, "row_indices": (0, 1, 4)}, [(2,)]),
        ({"contribution_id": "other", "row_indices": (0,), "approval": APPROVAL}, []),
        ({"station_id": "s", "approval": APPROVAL}, [(0, 2)]),
        ({"station_id": "other", "approval": APPROVAL}, []),
        ({"station_id": "s", "approval": Approval(batch_id=7, approved_at=2.5)}, []),
    ],
)
def test_a_withdrawal_selects_rows_of_the_upload(target, expected_indices):
    resolved = resolve_removals([create_removal(**target)], UPLOAD)
    assert [removal.row_indices for removal in resolved] == expected_indices
    assert all(removal.contribution_id == "c" for removal in resolved)


def test_the_first_record_of_a_target_stands_in_either_format():
    removals = [
        create_removal("retraction", contribution_id="c"),
        create_removal("rejection", contribution_id="c"),
        create_removal(contribution_id="c", row_indices=(1,), approval=APPROVAL),
        create_removal(station_id="s", approval=APPROVAL),
    ]
    stored = list(map(convert_to_stored, removals))
    assert list(map(convert_to_removal, stored)) == removals
    assert stored[2].withdrawal_id == removals[2].removal_id
    repeated = create_removal("retraction", "b", contribution_id="c")
    assert unite_removals([*stored, repeated, *removals]) == removals
