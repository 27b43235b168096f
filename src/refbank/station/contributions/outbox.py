"""Summaries, from before their first send until the end of their retention period."""

from __future__ import annotations

from collections.abc import Container, Mapping, Sequence
from typing import Any, Literal

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from refbank.protocol.ledger import Receipt
from refbank.station.contributions.reference_set import PatchOrigins, decode_patch_origins
from refbank.station.database import Database
from refbank.system.priority import iterate_between_live_parts
from refbank.vectors import Vectors, compute_vectors_digest

Fingerprints = NDArray[np.uint64]


def compute_fingerprints(vectors: Vectors) -> Fingerprints:
    rows = iterate_between_live_parts(vectors)
    return np.frombuffer(b"".join(blake3(row.tobytes()).digest(8) for row in rows), "<u8")


def find_fingerprints(fingerprints: Fingerprints, others: Fingerprints) -> NDArray[np.intp]:
    """Return each fingerprint's index in `others`, or -1."""
    indices = {key: index for index, key in enumerate(others.tolist())}
    return np.array([indices.get(key, -1) for key in fingerprints.tolist()], np.intp)


def _choose_row_order(vectors: Vectors, excluded_digests: Container[str]) -> NDArray[np.intp]:
    """Return indices of all rows whose digest is not excluded, unchanged if possible.

    The digest identifies a contribution, so a removed one's rows need another order when they are
    approved again. Once every rotation is used, as for a single row, a row is repeated.
    """
    indices = np.arange(len(vectors))
    while True:
        for shift in range(len(indices)):
            order = np.roll(indices, shift)
            if compute_vectors_digest(vectors[order]) not in excluded_digests:
                return order
        indices = np.append(indices, 0)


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
    first_vector_id: int | None = None  # of its rows, once a version lists it
    is_retracted: bool = False
    receipt_signature: str | None = None  # exempts a resend from screening
    acknowledged_at: float | None = None  # of a receipt that the cluster has lost
    # With "over_quota", the cluster has not stored the upload, so each sync sends it again.
    review_state: Literal["held", "over_quota", "rejected"] | None = None
    review_reason: str | None = None
    has_quarantined_rows: bool = False  # besides those of quarantined batches
    superset_digests: list[str] = []  # of the entries that it replaces
    withdrawn_batch_ids: list[int] = []  # whose rows the cluster has recorded as withdrawn
    copy_batch_ids: list[int] = []  # whose rows in it resemble a withdrawn batch
    was_acknowledged: bool = False  # its rows were, by a cluster that has lost them
    was_held: bool = False  # Its rows may have been, by a cluster that has lost the review.
    attempted_cluster_id: str | None = None  # It may hold the upload, even without a response.
    attempted_epoch: int | None = None  # that cluster's `recovery_epoch` at the time, if known
    is_cancelled: bool = False  # The cluster lacks it, and refuses its sequence.

    def is_removed(self) -> bool:
        return self.is_retracted or self.review_state == "rejected"

    def is_stored(self) -> bool:
        """Return whether it is known to be acknowledged or held, and not retracted."""
        return not self.is_retracted and (self.receipt is not None or self.review_state == "held")

    def has_new_rows(self) -> bool:
        """Return whether it is unsent, and not a resend of acknowledged rows."""
        return self.is_unsent() and not self.was_acknowledged

    def is_unsent(self) -> bool:
        has_vectors = self.array_id is not None and not self.is_retracted
        return has_vectors and self.receipt is None and self.review_state != "held"

    def is_suspect(self, quarantined_batch_ids: Sequence[int]) -> bool:
        """Return whether the cluster has it, unretracted, although it holds quarantined patches."""
        if not self.is_stored():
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

    def _insert_entry(
        self,
        vectors: Vectors,
        origins: PatchOrigins,
        removed_digests: Mapping[str, int],
        **fields: Any,
    ) -> OutboxEntry:
        newest_id = origins["batch_id"].max()
        excluded = {digest for digest, last_id in removed_digests.items() if last_id < newest_id}
        order = _choose_row_order(vectors, excluded)
        vectors, origins = vectors[order], origins[order]
        entry = OutboxEntry(
            entry_id=self._database.insert_row("outbox", None, b""),
            array_id=None,
            byte_count=vectors.nbytes,
            digest=compute_vectors_digest(vectors),
            batch_ids=np.unique(origins["batch_id"]).tolist(),
            **fields,
        )
        self.write_row_origins(entry, compute_fingerprints(vectors), origins)
        self.write_vectors(entry, vectors, origins["batch_id"])
        return entry

    def add_entry(
        self,
        vectors: Vectors,
        origins: PatchOrigins,
        *,
        removed_digests: Mapping[str, int],
        min_sequence: int,
        residual_radius: float,
        filter_threshold: float,
    ) -> None:
        """`origins` has one item for each row.

        The entry gets none of `removed_digests` that maps to a batch ID below its newest.
        """
        with self._database.open_transaction():
            self._insert_entry(
                vectors,
                origins,
                removed_digests,
                sequence=self.allocate_sequence(min_sequence),
                residual_radius=residual_radius,
                filter_threshold=filter_threshold,
            )

    def replace_entry(
        self,
        entry: OutboxEntry,
        rows: tuple[Fingerprints, PatchOrigins],
        excluded_batch_ids: Sequence[int],
        removed_digests: Mapping[str, int],
    ) -> OutboxEntry | None:
        """Move those of its `rows` that may be sent to a new entry, and return it, if any may.

        `entry` stays without vectors, since some cluster may have acknowledged it.
        """
        with self._database.open_transaction():
            vectors = self.read_vectors(entry, excluded_batch_ids)
            self.delete_vectors(entry)
            if vectors is None:
                return None
            fingerprints, origins = rows
            return self._insert_entry(
                vectors,
                origins[find_fingerprints(compute_fingerprints(vectors), fingerprints)],
                removed_digests,
                sequence=entry.sequence,
                residual_radius=entry.residual_radius,
                filter_threshold=entry.filter_threshold,
                superset_digests=[*entry.superset_digests, entry.digest],
                copy_batch_ids=entry.copy_batch_ids if entry.was_acknowledged else [],
                was_acknowledged=entry.was_acknowledged,
                was_held=entry.was_held,
                attempted_cluster_id=entry.attempted_cluster_id,
                attempted_epoch=entry.attempted_epoch,
                is_cancelled=entry.is_cancelled,
            )

    def write_row_origins(
        self, entry: OutboxEntry, fingerprints: Fingerprints, origins: PatchOrigins
    ) -> None:
        """They never change, and outlive the entry's vectors and the eviction of its patches."""
        with self._database.open_transaction():
            for table, array in (("fingerprints", fingerprints), ("upload_rows", origins)):
                statement = f"REPLACE INTO {table} VALUES (?, ?, ?)"
                last_batch_id = max(entry.batch_ids)
                self._database.run_query(statement, entry.entry_id, last_batch_id, array.tobytes())

    def read_patch_origins(self, entry: OutboxEntry) -> PatchOrigins | None:
        statement = "SELECT data FROM upload_rows WHERE entry_id = ?"
        rows = self._database.run_query(statement, entry.entry_id)
        return decode_patch_origins(rows[0][0]) if rows else None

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
        """Return the batch ID of each stored row, or its bitwise complement if quarantined."""
        statement = "SELECT data FROM origins WHERE entry_id = ?"
        return np.frombuffer(self._database.run_query(statement, entry.entry_id)[0][0], "<i8")

    def read_batch_ids(self, entry: OutboxEntry) -> NDArray[np.int64]:
        """Return the batch ID of each stored row. Releases up to 0.4.0 left 0 if quarantined."""
        origins = self.read_origins(entry)
        return np.where(origins < 0, ~origins, origins)

    def count_rows(self, entry: OutboxEntry) -> int:
        return entry.byte_count // (4 * (self._database.read_properties().dimension or 1))

    def read_all_vectors(self, entry: OutboxEntry) -> Vectors | None:
        """Return None if they are deleted or corrupt."""
        return self._database.read_vectors(entry.array_id)

    def read_vectors(self, entry: OutboxEntry, excluded_batch_ids: Sequence[int]) -> Vectors | None:
        """Return the rows that may be sent, or None if no readable row may."""
        if (vectors := self.read_all_vectors(entry)) is None:
            return None
        origins = self.read_origins(entry)
        is_included = (origins > 0) & ~np.isin(origins, excluded_batch_ids)
        return vectors[is_included] if is_included.any() else None

    def quarantine_rows(self, entry: OutboxEntry, is_quarantined: NDArray[np.bool_]) -> None:
        origins = np.where(is_quarantined, ~self.read_batch_ids(entry), self.read_origins(entry))
        statement = "UPDATE origins SET data = ? WHERE entry_id = ?"
        self._database.run_query(statement, origins.astype("<i8").tobytes(), entry.entry_id)

    def read_fingerprints(self, entry: OutboxEntry) -> Fingerprints | None:
        """Return one for each row of the entry, unless none are stored."""
        statement = "SELECT data FROM fingerprints WHERE entry_id = ?"
        rows = self._database.run_query(statement, entry.entry_id)
        return np.frombuffer(rows[0][0], "<u8") if rows else None

    def _delete_from_tables(self, entry_id: int, *tables: str) -> None:
        for table in tables:
            self._database.run_query(f"DELETE FROM {table} WHERE entry_id = ?", entry_id)

    def delete_vectors(self, entry: OutboxEntry) -> None:
        with self._database.open_transaction():
            self._database.delete_vectors(entry.array_id)
            self._delete_from_tables(entry.entry_id, "origins")
            entry.array_id = None
            self.write_entry(entry)

    def delete_other_dimensions(self, dimension: int) -> set[int]:
        """Delete the unsent entries whose rows do not have `dimension`. Return their batches."""
        batch_ids: set[int] = set()
        for entry in filter(OutboxEntry.is_unsent, self.list_entries()):
            if entry.byte_count != 4 * dimension * len(self.read_origins(entry)):
                batch_ids.update(entry.batch_ids)
                self.delete_vectors(entry)
                self._delete_from_tables(entry.entry_id, "outbox", "fingerprints", "upload_rows")
        return batch_ids

    def _expire_entry(self, entry: OutboxEntry) -> None:
        """Keep 8 bytes of each row, by which `rebuild_entry` finds it among the stored patches."""
        with self._database.open_transaction():
            has_fingerprints = self.read_fingerprints(entry) is not None  # since release 0.5.0
            if not has_fingerprints and (vectors := self.read_vectors(entry, ())) is not None:
                data = compute_fingerprints(vectors).tobytes()
                self._database.insert_row(
                    "fingerprints", entry.entry_id, max(entry.batch_ids), data
                )
            self.delete_vectors(entry)

    def expire_vectors(self, listed_before: float, max_bytes: int) -> None:
        """Delete the vectors of listed entries that are old, or beyond the newest `max_bytes`."""
        retained_bytes = 0
        for entry in reversed(self.list_entries()):
            if entry.listed_at is not None and entry.array_id is not None:
                retained_bytes += entry.byte_count
                if entry.listed_at < listed_before or retained_bytes > max_bytes:
                    self._expire_entry(entry)
        self._delete_unused_origins()

    def _delete_unused_origins(self) -> None:
        """An entry without vectors and without stored patches can never be sent again."""
        run_query = self._database.run_query
        stored_ids = {key for (key,) in run_query("SELECT batch_id FROM segments")}
        entry_ids = {key for (key,) in run_query("SELECT entry_id FROM fingerprints")}
        for entry in (entry for entry in self.list_entries() if entry.entry_id in entry_ids):
            if entry.array_id is None and stored_ids.isdisjoint(entry.batch_ids):
                self._delete_from_tables(entry.entry_id, "upload_rows", "fingerprints")
