"""The retractions and withdrawals of a station's own rows, as of the last that it has heard of.

A sync may be an hour away, and holds the database's lock, so they have a file of their own.
"""

from __future__ import annotations

import contextlib
import logging
import math
from collections.abc import Iterable, Mapping
from pathlib import Path

import msgspec

from refbank.client.sync_client import Client
from refbank.errors import AuthenticationError, InvalidInputError, NotFoundError
from refbank.protocol.heads import HeadStatement
from refbank.protocol.ledger import ContributionRecord, Withdrawal
from refbank.protocol.withdrawals import RowSelection
from refbank.station.state_files import read_state_file, write_state_file

logger = logging.getLogger(__name__)


class _State(msgspec.Struct, frozen=True, kw_only=True):
    version: int = 0  # the retractions of all versions up to this one are included
    digests: frozenset[str] = frozenset()  # A digest names a contribution in every restore.
    withdrawals: dict[str, frozenset[Withdrawal]] = {}  # by digest


def repeat_retraction(
    client: Client,
    record: ContributionRecord,
    timeout_seconds: float,
    lost_digest: str | None = None,
) -> ContributionRecord:
    """Repeat a retraction that a restore has lost. Each sync retries a refused one."""
    receipt = record.receipt
    logger.warning("the retraction of contribution_id=%s was lost", receipt.contribution_id)
    try:
        result = client.retract_contribution(
            receipt.part_type,
            receipt.contribution_id,
            reason="repeats a retraction that a restore or a recovery lost",
            lost_digest=lost_digest,
            timeout_seconds=timeout_seconds,
        )
    except AuthenticationError as error:
        logger.error("an administrator must repeat that retraction: %s", error)
        return record
    return result if isinstance(result, ContributionRecord) else record


def repeat_withdrawal(
    client: Client,
    part_type: str,
    item: Withdrawal,
    recorded: Iterable[Withdrawal],
    timeout_seconds: float,
) -> None:
    """Send `item` unless its upload's `recorded` withdrawals have all of its rows."""
    if set(item.row_indices).difference(*(other.row_indices for other in recorded)):
        client.withdraw_rows(
            part_type,
            [RowSelection(contribution_id=item.contribution_id, row_indices=item.row_indices)],
            reason=item.reason,
            approval=item.approval,
            timeout_seconds=timeout_seconds,
        )


class RetractionLog:
    """One thread at a time may change it, and any may read it."""

    def __init__(self, directory: Path, client: Client, part_type: str, station_id: str) -> None:
        self._path, self._client = directory / "retractions", client
        self._part_type, self._station_id = part_type, station_id
        self._state = read_state_file(self._path, _State) or _State()

    @property
    def digests(self) -> frozenset[str]:
        return self._state.digests

    @property
    def withdrawals(self) -> Mapping[str, frozenset[Withdrawal]]:
        return self._state.withdrawals

    def _store_state(self, state: _State) -> None:
        self._state = state
        with contextlib.suppress(OSError):  # After a restart, the ledger is read again.
            write_state_file(self._path, state)

    def _list_changes(self, after_version: int, timeout_seconds: float) -> list[ContributionRecord]:
        try:
            return self._client.list_station_changes(
                self._part_type,
                self._station_id,
                after_version=after_version,
                timeout_seconds=timeout_seconds,
            )
        except NotFoundError:  # The part type is lost.
            return []

    def record_version(
        self, version: int, head: HeadStatement | None, timeout_seconds: float
    ) -> None:
        """Read the ledger, unless `head` shows that no version up to `version` retracts more."""
        retracted_version = version
        if head is not None and head.version >= version:
            version = head.version
            retracted_version = (
                version if head.retracted_version is None else head.retracted_version
            )
        if retracted_version > self._state.version:
            self.record_removals(timeout_seconds, version)

    def record_removals(self, timeout_seconds: float, version: int | None = None) -> None:
        """Read the ledger, which is at least at `version`, with its unpublished removals."""
        records = self._list_changes(self._state.version, timeout_seconds)
        digests = {record.receipt.digest for record in records if record.retraction}
        withdrawals = dict(self.withdrawals)
        for record in (record for record in records if record.withdrawals):
            known = withdrawals.get(record.receipt.digest, frozenset())
            withdrawals[record.receipt.digest] = known.union(record.withdrawals)
        version = self._state.version if version is None else version
        state = _State(version=version, digests=self.digests | digests, withdrawals=withdrawals)
        if state != self._state:
            self._store_state(state)

    def repeat_retractions(self, timeout_seconds: float) -> None:
        """Call it after a restore or a recovery. The next version is then read in full."""
        for record in (
            self._list_changes(0, timeout_seconds) if self.digests or self.withdrawals else ()
        ):
            if record.retraction is None and record.receipt.digest in self.digests:
                repeat_retraction(self._client, record, timeout_seconds)
            items = () if record.retracted_version else self.withdrawals.get(record.receipt.digest)
            for item in items or ():
                # Each sync repeats a refused one, and reports the error.
                with contextlib.suppress(InvalidInputError):
                    repeat_withdrawal(
                        self._client, self._part_type, item, record.withdrawals, timeout_seconds
                    )
        self._store_state(msgspec.structs.replace(self._state, version=0))

    def find_removal_version(self, timeout_seconds: float) -> float:
        """Return the first version with all repeated removals; infinite while one is pending."""
        digests = self.digests | self.withdrawals.keys()
        versions = (
            record.get_event_version("retracted") or math.inf
            for record in (self._list_changes(0, timeout_seconds) if digests else ())
            if record.receipt.digest in digests and (record.retraction or record.withdrawals)
        )
        return max(versions, default=0)
