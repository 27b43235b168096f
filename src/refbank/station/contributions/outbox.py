"""Summaries, from before their first send until the end of their retention period."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Literal

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from refbank.protocol.ledger import Receipt
from refbank.replication.threads import iterate_between_live_searches
from refbank.station.database import Database
from refbank.vectors import Vectors, compute_vectors_digest

_QUARANTINED_ORIGIN = -1  # replaces the batch ID of a row that must not be sent

Fingerprints = NDArray[np.uint64]


def compute_fingerprints(vectors: Vectors) -> Fingerprints:
    rows = iterate_between_live_searches(vectors)
    return np.frombuffer(b"".join(blake3(row.tobytes()).digest(8) for row in rows), "<u8")


class OutboxEntry(msgspec.Struct, kw_only=True):
    """One summary. It outlives its vectors, so that a late retraction still finds its batches."""

    entry_id: int
    sequence: int
    array_id: int | None  # None once the vectors have expired
    byte_count: int
    digest: str  # identifies the contribution, so it never changes
    batch_ids: list[int]  # the approval batches that its rows come from
    residual_radius: float
    filter_threshold: float
    receipt: Receipt | None = None
    version: int | None = None  # first version that lists it
    listed_at: float | None = None  # when the station first saw it listed
    is_retracted: bool = False
    receipt_signature: str | None = None  # exempts a resend from screening
    # With "over_quota", the cluster has not stored the upload, so each sync sends it again.
    review_state: Literal["held", "over_quota", "rejected"] | None = None
    review_reason: str | None = None
    has_quarantined_rows: bool = False  # besides those of quarantined batches
    superset_digests: list[str] = []  # of the entries that it replaces
    withdrawn_batch_ids: list[int] = []  # whose rows the cluster has recorded as withdrawn
    copy_batch_ids: list[int] = []  # whose rows in it resemble a withdrawn batch

    def is_unsent(self) -> bool:
        has_vectors = self.array_id is not None and not self.is_retracted
        return has_vectors and self.receipt is None and self.review_state != "held"

    def is_suspect(self, quarantined_batch_ids: Sequence[int]) -> bool:
        """Return whether the cluster has it, unretracted, although it holds quarantined patches."""
        if self.is_retracted or (self.receipt is None and self.review_state != "held"):
            return False
        return self.has_quarantined_rows or bool(self.list_suspect_batch_ids(quarantined_batch_ids))

    def list_suspect_batch_ids(self, quarantined_batch_ids: Sequence[int]) -> set[int]:
        batch_ids = set(self.batch_ids).intersection(quarantined_batch_ids)
        return batch_ids.union(self.copy_batch_ids).difference(self.withdrawn_batch_ids)

    def awaits_review(self) -> bool:
        return self.review_state == "held" or (self.review_state is not None and self.is_unsent())


class Outbox:
    def __init__(self, database: Database) -> None:
        self._database = database

    def list_entries(self) -> list[OutboxEntry]:
        rows = self._database.run_query("SELECT encoded FROM outbox ORDER BY entry_id")
        return [msgspec.json.decode(encoded, type=OutboxEntry) for (encoded,) in rows]

    def read_entry(self, entry_id: int) -> OutboxEntry:
        rows = self._database.run_query("SELECT encoded FROM outbox WHERE entry_id = ?", entry_id)
        return msgspec.json.decode(rows[0][0], type=OutboxEntry)

    def allocate_sequence(self, minimum: int = 1) -> int:
        with self._database.update_properties() as properties:
            sequence = max(properties.next_sequence, minimum)
            properties.next_sequence = sequence + 1
        return sequence

    def add_entry(
        self,
        vectors: Vectors,
        origins: NDArray[np.int64],
        *,
        min_sequence: int,
        residual_radius: float,
        filter_threshold: float,
    ) -> None:
        """`origins` holds the batch ID of each row of `vectors`."""
        with self._database.open_transaction():
            entry = OutboxEntry(
                entry_id=self._database.insert_row("outbox", None, b""),
                sequence=self.allocate_sequence(min_sequence),
                array_id=None,
                byte_count=vectors.nbytes,
                digest=compute_vectors_digest(vectors),
                batch_ids=np.unique(origins).tolist(),
                residual_radius=residual_radius,
                filter_threshold=filter_threshold,
            )
            self.write_vectors(entry, vectors, origins)

    def replace_entry(self, entry: OutboxEntry, excluded_batch_ids: Sequence[int]) -> OutboxEntry:
        """Move the rows that may be sent to a new entry, and return it.

        `entry` stays without vectors, since some cluster may have acknowledged it.
        """
        with self._database.open_transaction():
            vectors = self.read_vectors(entry, excluded_batch_ids)
            assert vectors is not None
            origins = self.read_origins(entry)
            origins = origins[~np.isin(origins, [_QUARANTINED_ORIGIN, *excluded_batch_ids])]
            replacement = OutboxEntry(
                entry_id=self._database.insert_row("outbox", None, b""),
                sequence=entry.sequence,
                array_id=None,
                byte_count=vectors.nbytes,
                digest=compute_vectors_digest(vectors),
                batch_ids=np.unique(origins).tolist(),
                residual_radius=entry.residual_radius,
                filter_threshold=entry.filter_threshold,
                superset_digests=[*entry.superset_digests, entry.digest],
            )
            self.delete_vectors(entry)
            self.write_vectors(replacement, vectors, origins)
        return replacement

    def write_vectors(
        self, entry: OutboxEntry, vectors: Vectors, origins: NDArray[np.int64]
    ) -> None:
        with self._database.open_transaction():
            entry.array_id = self._database.write_vectors(vectors)
            self._database.insert_row("origins", entry.entry_id, origins.astype("<i8").tobytes())
            self.write_entry(entry)

    def write_entry(self, entry: OutboxEntry) -> None:
        statement = "UPDATE outbox SET encoded = ? WHERE entry_id = ?"
        self._database.run_query(statement, msgspec.json.encode(entry), entry.entry_id)

    def read_origins(self, entry: OutboxEntry) -> NDArray[np.int64]:
        statement = "SELECT data FROM origins WHERE entry_id = ?"
        return np.frombuffer(self._database.run_query(statement, entry.entry_id)[0][0], "<i8")

    def read_all_vectors(self, entry: OutboxEntry) -> Vectors | None:
        """Return None if they are deleted or corrupt."""
        return self._database.read_vectors(entry.array_id)

    def read_vectors(self, entry: OutboxEntry, excluded_batch_ids: Sequence[int]) -> Vectors | None:
        """Return the rows that may be sent, or None if no readable row may."""
        if (vectors := self.read_all_vectors(entry)) is None:
            return None
        is_included = ~np.isin(self.read_origins(entry), [_QUARANTINED_ORIGIN, *excluded_batch_ids])
        return vectors[is_included] if is_included.any() else None

    def quarantine_rows(self, entry: OutboxEntry, is_quarantined: NDArray[np.bool_]) -> None:
        if not is_quarantined.any():
            return
        with self._database.open_transaction():
            origins = np.where(is_quarantined, _QUARANTINED_ORIGIN, self.read_origins(entry))
            statement = "UPDATE origins SET data = ? WHERE entry_id = ?"
            self._database.run_query(statement, origins.astype("<i8").tobytes(), entry.entry_id)
            entry.has_quarantined_rows = True
            self.write_entry(entry)

    def read_fingerprints(self, entry: OutboxEntry) -> Fingerprints | None:
        """Return one for each row that an expired entry had, unless none were stored."""
        statement = "SELECT data FROM fingerprints WHERE entry_id = ?"
        rows = self._database.run_query(statement, entry.entry_id)
        return np.frombuffer(rows[0][0], "<u8") if rows else None

    def delete_vectors(self, entry: OutboxEntry) -> None:
        with self._database.open_transaction():
            self._database.delete_vectors(entry.array_id)
            for table in ("origins", "fingerprints"):
                self._database.run_query(f"DELETE FROM {table} WHERE entry_id = ?", entry.entry_id)
            entry.array_id = None
            self.write_entry(entry)

    def _expire_entry(self, entry: OutboxEntry) -> None:
        """Keep 8 bytes of each row, by which `rebuild_entry` finds it among the stored patches."""
        with self._database.open_transaction():
            vectors = self.read_vectors(entry, ())
            self.delete_vectors(entry)
            if vectors is not None:
                data = compute_fingerprints(vectors).tobytes()
                self._database.insert_row(
                    "fingerprints", entry.entry_id, max(entry.batch_ids), data
                )

    def expire_vectors(self, listed_before: float, max_bytes: int) -> None:
        """Delete the vectors of listed entries that are old, or beyond the newest `max_bytes`."""
        retained_bytes = 0
        for entry in reversed(self.list_entries()):
            if entry.listed_at is not None and entry.array_id is not None:
                retained_bytes += entry.byte_count
                if entry.listed_at < listed_before or retained_bytes > max_bytes:
                    self._expire_entry(entry)
        self._database.run_query(
            "DELETE FROM fingerprints WHERE last_batch_id < (SELECT min(batch_id) FROM segments)"
        )
