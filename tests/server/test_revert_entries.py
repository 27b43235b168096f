"""A revert has one audit entry if it has retracted anything, and otherwise none."""

from unittest.mock import AsyncMock, Mock

import pytest

from refbank import errors
from refbank.protocol.channels import RevertRequest
from refbank.protocol.records import RecordList
from refbank.server.channels import reverts


async def test_a_refused_revert_has_no_entry_and_an_interrupted_one_gets_one(monkeypatch):
    def retract_contributions(retractions):
        (record.retraction,) = retractions
        raise errors.UnavailableError("the reply was lost")

    entries, record = [], Mock(retraction=None)
    record_set = AsyncMock()
    record_set.add_records.side_effect = entries.extend
    record_set.list_records.return_value = RecordList(records=entries)
    monkeypatch.setattr(reverts, "RecordSet", lambda _: record_set)
    monkeypatch.setattr(reverts, "_describe_scope", lambda *_: "to version 1")
    reverter = reverts.Reverts.__new__(reverts.Reverts)
    reverter._archive = Mock()
    arguments = RevertRequest(scope=None, reason="cracks"), [record], "ada"
    for effect in (errors.ConflictError("refused"), retract_contributions):
        reverter.retract_contributions = AsyncMock(side_effect=effect)
        with pytest.raises(errors.RefbankError):
            await reverter._retract_records(*arguments)
        assert entries == []
    for _ in range(2):
        await reverter._retract_records(*arguments)
    assert [(entry.audit.action, entry.author) for entry in entries] == [("revert", "ada")]
