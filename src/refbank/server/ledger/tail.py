"""The unpublished end of a part type's ledger, as the metadata store holds it."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass

import msgspec

from refbank.protocol.ledger import Contribution, Retraction, Withdrawal
from refbank.server.cluster import keys
from refbank.storage.metadata import Record

Entry = Contribution | Retraction | Withdrawal
ENTRY_DECODER: msgspec.json.Decoder[Entry] = msgspec.json.Decoder(Entry)


def get_contribution_id(entry: Entry) -> str:
    return (entry.receipt if isinstance(entry, Contribution) else entry).contribution_id


def get_entry_time(entry: Entry) -> float:
    if isinstance(entry, Contribution):
        return entry.resent_at or entry.receipt.acknowledged_at
    return entry.retracted_at if isinstance(entry, Retraction) else entry.withdrawn_at


def format_entry_keys(part_type: str, entry: Entry) -> list[str]:
    """Return the tail keys whose value is `entry`: its own, then that of its sequence."""
    if isinstance(entry, Retraction):
        return [keys.format_retraction_key(part_type, entry.contribution_id)]
    if isinstance(entry, Withdrawal):
        prefix = keys.format_withdrawal_prefix(part_type, entry.contribution_id)
        return [prefix + entry.withdrawal_id]
    receipt = entry.receipt
    return [
        keys.format_contribution_key(part_type, receipt.contribution_id),
        keys.format_sequence_key(part_type, receipt.station_id, receipt.sequence),
    ]


def decode_priorities(records: Mapping[str, Record], part_type: str) -> dict[str, int]:
    """Return the revision of each priority key, by contribution ID."""
    prefix = keys.format_priority_key(part_type, "")
    return {k.removeprefix(prefix): r.revision for k, r in records.items() if k.startswith(prefix)}


@dataclass(frozen=True)
class Tail:
    """Entries in order of acknowledgement. A tail only grows until the next commit."""

    contributions: tuple[Contribution, ...] = ()
    retractions: tuple[Retraction, ...] = ()
    withdrawals: tuple[Withdrawal, ...] = ()

    @classmethod
    def decode(cls, records: Mapping[str, Record], part_type: str) -> Tail:
        prefix = keys.format_entry_prefix(part_type)
        values = [(r.revision, r.value) for key, r in records.items() if key.startswith(prefix)]
        staged_prefix = keys.format_staged_prefix(part_type)
        for key, record in records.items():
            if key.startswith(staged_prefix):
                contribution_key = keys.format_contribution_key(part_type, key.split("/")[-2])
                if contribution := records.get(contribution_key):
                    values.append((contribution.revision, record.value))
        entries = [ENTRY_DECODER.decode(value) for _, value in sorted(values)]
        return cls(
            tuple(entry for entry in entries if isinstance(entry, Contribution)),
            tuple(entry for entry in entries if isinstance(entry, Retraction)),
            tuple(entry for entry in entries if isinstance(entry, Withdrawal)),
        )

    @property
    def row_count(self) -> int:
        return sum(contribution.receipt.row_count for contribution in self.contributions)

    @property
    def oldest_entry_at(self) -> float | None:
        oldest: list[Entry] = [
            *self.contributions[:1],
            *self.retractions[:1],
            *self.withdrawals[:1],
        ]
        return min(map(get_entry_time, oldest), default=None)

    def list_entries(self) -> list[Entry]:
        return [*self.contributions, *self.retractions, *self.withdrawals]

    def list_withdrawals(self, contribution_id: str) -> list[Withdrawal]:
        return [item for item in self.withdrawals if item.contribution_id == contribution_id]

    @property
    def retracted_ids(self) -> set[str]:
        return {retraction.contribution_id for retraction in self.retractions}

    def list_blobs(self) -> list[str]:
        return [contribution.blob for contribution in self.contributions]

    def subtract(self, earlier: Tail) -> Tail:
        return Tail(
            self.contributions[len(earlier.contributions) :],
            self.retractions[len(earlier.retractions) :],
            self.withdrawals[len(earlier.withdrawals) :],
        )
