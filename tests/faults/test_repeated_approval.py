"""The workloads repeat only an approval that the cluster asks them to repeat."""

from unittest.mock import Mock

import pytest

from refbank.errors import ConflictError
from refbank.testing.upgrade.load import approve_held_upload

NEW_REASON = ConflictError("contribution_id=c stays held for a new reason: 1 of its rows")


def approve_with_results(results):
    client = Mock(**{"approve_contribution.side_effect": results})
    return approve_held_upload(client, "door", "c", timeout_seconds=1)


def test_an_approval_is_repeated_after_a_new_reason():
    assert approve_with_results([NEW_REASON, "receipt"]) == "receipt"


@pytest.mark.parametrize("errors", [[ConflictError("rejected")], [NEW_REASON] * 5])
def test_another_or_a_lasting_conflict_is_an_error(errors):
    with pytest.raises(ConflictError):
        approve_with_results([*errors, "receipt"])
