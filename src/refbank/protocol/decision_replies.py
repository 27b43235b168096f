"""The replies to decisions: a record, and whether a backup has the decision.

`is_backed_up` is True if a restore keeps the decision, False if no backup has it yet, and None if
the cluster has never had a backup. The decision applies in all three cases.
"""

from __future__ import annotations

from collections.abc import Iterable
from typing import Any

from refbank.protocol.ledger import ContributionRecord, UnmatchedRetraction
from refbank.protocol.messages import Credential, Tombstone
from refbank.protocol.reviews import HeldContribution
from refbank.protocol.withdrawals import WithdrawalResult


class _Reply:
    """Makes a reply equal to the record that a listing returns. The record is its second base."""

    __slots__ = ()

    def _get_record(self) -> Any:
        record_type: Any = type(self).__bases__[1]
        return record_type(**{name: getattr(self, name) for name in record_type.__struct_fields__})

    def __eq__(self, other: object) -> bool:
        return bool(self._get_record() == other)

    def __ne__(self, other: object) -> bool:  # That of a Struct ignores __eq__.
        return not self == other

    def __hash__(self) -> int:
        return hash(self._get_record())


class RetractionReply(_Reply, ContributionRecord, frozen=True, kw_only=True):
    is_backed_up: bool | None = None


class UnmatchedRetractionReply(_Reply, UnmatchedRetraction, frozen=True, kw_only=True):
    is_backed_up: bool | None = None


class WithdrawalReply(_Reply, WithdrawalResult, frozen=True, kw_only=True):
    is_backed_up: bool | None = None


class RejectionReply(_Reply, HeldContribution, frozen=True, kw_only=True):
    is_backed_up: bool | None = None


class DeletionReply(_Reply, Tombstone, frozen=True, kw_only=True):
    is_backed_up: bool | None = None


class RevocationReply(_Reply, Credential, frozen=True, kw_only=True):
    is_backed_up: bool | None = None


class WithdrawnContributionIds(list[str]):
    """The acknowledged contributions that lose rows."""

    def __init__(self, ids: Iterable[str] = (), is_backed_up: bool | None = None) -> None:
        super().__init__(ids)
        self.is_backed_up = is_backed_up


def combine_backup_states(states: Iterable[bool | None]) -> bool | None:
    """Return `is_backed_up` of a decision that took several requests."""
    distinct = set(states)
    return None if distinct <= {None} else distinct == {True}
