"""Summaries, from before their first send until the end of their retention period."""

from __future__ import annotations

from collections.abc import Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from refbank.client.station.database import Database
from refbank.protocol.ledger import Receipt
from refbank.vectors import Vectors, compute_vectors_digest


class OutboxEntry(msgspec.Struct, kw_only=True):
    """One summary. It outlives its vectors, so that a late retraction still finds its batches."""

    entry_id: int
    sequence: int
    array_id: int | None  # None once the vectors have expired
    byte_count: int
    digest: str  # of the vectors of the latest send
    batch_ids: list[int]  # the approval batches that its rows come from
    residual_radius: float
    filter_threshold: float
    receipt: Receipt | None = None
    version: int | None = None  # first version that lists it
    listed_at: float | None = None  # when the station first saw it listed
    is_retracted: bool = False

    def is_unsent(self) -> bool:
        return self.receipt is None and self.array_id is not None and not self.is_retracted


class Outbox:
    def __init__(self, database: Database) -> None:
        self._database = database

    def list_entries(self) -> list[OutboxEntry]:
        rows = self._database.run_query("SELECT encoded FROM outbox ORDER BY entry_id")
        return [msgspec.json.decode(encoded, type=OutboxEntry) for (encoded,) in rows]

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
                array_id=self._database.write_vectors(vectors),
                byte_count=vectors.nbytes,
                digest=compute_vectors_digest(vectors),
                batch_ids=np.unique(origins).tolist(),
                residual_radius=residual_radius,
                filter_threshold=filter_threshold,
            )
            self._database.insert_row("origins", entry.entry_id, origins.astype("<i8").tobytes())
            self.write_entry(entry)

    def write_entry(self, entry: OutboxEntry) -> None:
        statement = "UPDATE outbox SET encoded = ? WHERE entry_id = ?"
        self._database.run_query(statement, msgspec.json.encode(entry), entry.entry_id)

    def read_vectors(
        self, entry: OutboxEntry, excluded_batch_ids: Sequence[int] = ()
    ) -> Vectors | None:
        """Return the rows that come from other batches, or None if no readable row does."""
        vectors = self._database.read_vectors(entry.array_id)
        if vectors is None:
            return None
        statement = "SELECT data FROM origins WHERE entry_id = ?"
        origins = np.frombuffer(self._database.run_query(statement, entry.entry_id)[0][0], "<i8")
        is_included = ~np.isin(origins, excluded_batch_ids)
        return vectors[is_included] if is_included.any() else None

    def delete_vectors(self, entry: OutboxEntry) -> None:
        with self._database.open_transaction():
            self._database.delete_vectors(entry.array_id)
            self._database.run_query("DELETE FROM origins WHERE entry_id = ?", entry.entry_id)
            entry.array_id = None
            self.write_entry(entry)

    def expire_vectors(self, listed_before: float, max_bytes: int) -> None:
        """Delete the vectors of listed entries that are old, or beyond the newest `max_bytes`."""
        retained_bytes = 0
        for entry in reversed(self.list_entries()):
            if entry.listed_at is not None and entry.array_id is not None:
                retained_bytes += entry.byte_count
                if entry.listed_at < listed_before or retained_bytes > max_bytes:
                    self.delete_vectors(entry)
