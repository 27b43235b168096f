"""The unpublished end of a part type's ledger, as the metadata store holds it."""

from __future__ import annotations

import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import TypeVar

import msgspec

from refbank.protocol.ledger import Contribution, Removal, Retraction, Withdrawal
from refbank.protocol.records import LedgerRecord
from refbank.protocol.removals import StoredRemoval, unite_removals
from refbank.server.cluster import keys
from refbank.storage.metadata import Record, TransactionResult

T = TypeVar("T")
Entry = Contribution | StoredRemoval | LedgerRecord
ENTRY_DECODER: msgspec.json.Decoder[Entry] = msgspec.json.Decoder(Entry)
# Entries that change no row wait for the next version, unless they make the tail this large.
MAX_IDLE_TAIL_BYTES = 2**18


def get_contribution_id(entry: Entry) -> str:
    """A record and the withdrawal of a batch name no contribution, so their own IDs stand in."""
    if isinstance(entry, LedgerRecord):
        return entry.record_id
    if isinstance(entry, Removal):
        return entry.contribution_id or entry.removal_id
    return (entry.receipt if isinstance(entry, Contribution) else entry).contribution_id


def get_entry_time(entry: Entry) -> float:
    if isinstance(entry, Contribution):
        return entry.resent_at or entry.receipt.acknowledged_at
    if isinstance(entry, Removal | LedgerRecord):
        return entry.created_at
    return entry.retracted_at if isinstance(entry, Retraction) else entry.withdrawn_at


def select_removals(entries: Iterable[Entry]) -> list[Removal]:
    return unite_removals(entry for entry in entries if isinstance(entry, StoredRemoval))


def select_records(entries: Iterable[Entry]) -> list[LedgerRecord]:
    return [entry for entry in entries if isinstance(entry, LedgerRecord)]


def format_entry_keys(part_type: str, entry: Entry) -> list[str]:
    """Return the tail keys whose value is `entry`: its own, then that of its sequence."""
    if isinstance(entry, Retraction):
        return [keys.format_retraction_key(part_type, entry.contribution_id)]
    if isinstance(entry, Withdrawal):
        prefix = keys.format_withdrawal_prefix(part_type, entry.contribution_id)
        return [prefix + entry.withdrawal_id]
    if isinstance(entry, Removal):
        return [keys.format_removal_prefix(part_type) + entry.removal_id]
    if isinstance(entry, LedgerRecord):
        return [keys.format_record_prefix(part_type) + entry.record_id]
    receipt = entry.receipt
    return [
        keys.format_contribution_key(part_type, receipt.contribution_id),
        keys.format_sequence_key(part_type, receipt.station_id, receipt.sequence),
    ]


def encode_entries(part_type: str, *entries: Entry) -> dict[str, bytes]:
    return {k: msgspec.json.encode(e) for e in entries for k in format_entry_keys(part_type, e)}


def list_values(records: Mapping[str, Record], prefix: str) -> list[bytes]:
    """Return the values of the keys with `prefix`, in the order in which they were written."""
    pairs = sorted((r.revision, r.value) for key, r in records.items() if key.startswith(prefix))
    return [value for _, value in pairs]


def decode_priorities(records: Mapping[str, Record], part_type: str) -> dict[str, int]:
    """Return the revision of each priority key, by contribution ID."""
    prefix = keys.format_priority_key(part_type, "")
    return {k.removeprefix(prefix): r.revision for k, r in records.items() if k.startswith(prefix)}


def _exclude_items(items: tuple[T, ...], excluded: tuple[T, ...]) -> tuple[T, ...]:
    excluded_set = set(excluded)
    return tuple(item for item in items if item not in excluded_set)


@dataclass(frozen=True)
class Tail:
    """Entries in order of acknowledgement. A tail only grows until the next commit.

    In a decoded tail, a removal may name a contribution that the ledger lacks.
    `LedgerSnapshot.resolve_tail` returns one in which `retractions` and `withdrawals` are exactly
    what the next version applies, and `removals` what it only lists.
    """

    contributions: tuple[Contribution, ...] = ()
    retractions: tuple[Retraction, ...] = ()
    withdrawals: tuple[Withdrawal, ...] = ()
    removals: tuple[Removal, ...] = ()
    # Since when a removal has needed a version. A repeated one is older than that.
    removals_due_at: float = field(default=-math.inf, compare=False)
    records: tuple[LedgerRecord, ...] = field(default=(), compare=False)  # They need no version.

    @classmethod
    def decode(cls, records: Mapping[str, Record], part_type: str) -> Tail:
        values = list_values(records, keys.format_entry_prefix(part_type))
        values += list_values(records, keys.format_record_prefix(part_type))
        # Release 0.5.0 writes neither key, and all of its removals need a version.
        due_at = math.inf if keys.format_removal_revision_key(part_type) in records else -math.inf
        if record := records.get(keys.format_removal_time_key(part_type)):
            due_at = float(record.value)
        return cls.create(list(map(ENTRY_DECODER.decode, values)), due_at)

    @classmethod
    def create(cls, entries: Sequence[Entry], removals_due_at: float = -math.inf) -> Tail:
        return cls(
            tuple(entry for entry in entries if isinstance(entry, Contribution)),
            tuple(entry for entry in entries if isinstance(entry, Retraction)),
            tuple(entry for entry in entries if isinstance(entry, Withdrawal)),
            tuple(entry for entry in entries if isinstance(entry, Removal)),
            removals_due_at,
            tuple(select_records(entries)),
        )

    @property
    def row_count(self) -> int:
        return sum(contribution.receipt.row_count for contribution in self.contributions)

    @property
    def oldest_entry_at(self) -> float | None:
        """Only entries that need a version count."""
        times = [max(get_entry_time(item), self.removals_due_at) for item in self.list_removals()]
        times += map(get_entry_time, self.contributions[:1])
        return min(filter(math.isfinite, times), default=None)

    def list_removals(self) -> list[StoredRemoval]:
        return [*self.retractions, *self.withdrawals, *self.removals]

    def list_entries(self) -> list[Entry]:
        return [*self.contributions, *self.list_removals(), *self.records]

    @property
    def retracted_ids(self) -> set[str]:
        return {retraction.contribution_id for retraction in self.retractions}

    def list_blobs(self) -> list[str]:
        return [contribution.blob for contribution in self.contributions]

    def subtract(self, earlier: Tail) -> Tail:
        return Tail(
            self.contributions[len(earlier.contributions) :],
            _exclude_items(self.retractions, earlier.retractions),
            _exclude_items(self.withdrawals, earlier.withdrawals),
            _exclude_items(self.removals, earlier.removals),
            records=_exclude_items(self.records, earlier.records),
        )


def list_tail_revision_keys(part_type: str) -> list[str]:
    """Each append rewrites one of them, and a commit is conditional on both."""
    return [keys.PENDING + part_type, keys.format_removal_revision_key(part_type)]


def get_tail_revision(result: TransactionResult, part_type: str) -> int:
    return max(map(result.get_revision, list_tail_revision_keys(part_type)))
