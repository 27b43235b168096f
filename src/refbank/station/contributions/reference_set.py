"""The approved patches on disk, and for each patch the bank row that covers it."""

from __future__ import annotations

import collections
import enum
import secrets
import time
from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from refbank.coreset import select_greedy
from refbank.errors import InvalidInputError, NotFoundError, OverloadedError
from refbank.protocol.origins import Approval
from refbank.station.contributions.budgets import Budgets
from refbank.station.contributions.evicted_covers import EvictedCovers
from refbank.station.database import Database
from refbank.system.priority import iterate_between_live_parts, yield_to_live_parts
from refbank.vectors import VectorIds, Vectors, convert_to_rows

_SEGMENT_BYTES = 4 * 2**20
_SEGMENT_OVERHEAD_BYTES = 16 * 2**10  # partly filled pages and the rows of the tables
# Of an evicted segment, so that each eviction frees space, and its selection is quick.
_MAX_KEPT_SHARE, _MAX_KEPT_COUNT = 0.5, 1024
_COVERAGE_DTYPE = np.dtype(
    [
        ("distance", "<f4"),
        ("vector_id", "<i8"),
        ("fallback_distance", "<f4"),
        ("second_vector_id", "<i8"),
        ("is_novel", "?"),
        ("state", "u1"),
    ]
)
_ORIGIN_DTYPE = np.dtype([("batch_id", "<i8"), ("patch_index", "<i8")])
_SEGMENTS_QUERY = "SELECT array_id, batch_id FROM segments ORDER BY array_id"
UNKNOWN_PATCH_INDEX = -1
UNSCORED_VERSION = 0  # the `scored_version` of a segment that the next sync must score
_SEGMENT_DIGESTS_QUERY = (
    "SELECT substr(digest, 1, 32) AS digest, batch_id FROM segments JOIN arrays USING (array_id) "
    "WHERE batch_id = ?"
)
_IS_EVICTED = (
    "batch_id NOT IN (SELECT batch_id FROM segments "
    "WHERE array_id NOT IN (SELECT array_id FROM thinned_segments))"
)
# Of the disk budget. Until the first calibration, the oldest evicted batches keep their summaries.
_UNCHECKED_SHARE, _MAX_UNCHECKED_BYTES = 1 / 32, 16 * 2**20
_IS_NOT_QUARANTINED = "batch_id NOT IN (SELECT batch_id FROM batches WHERE is_quarantined)"
_MAX_BATCH_ID_GAP = 10**9
_MIN_CLOCK_MILLISECONDS = 1_767_225_600_000  # A clock before 2026 has been reset.

PatchOrigins = NDArray[np.void]


def create_patch_origins(batch_ids: ArrayLike, patch_indices: NDArray[Any]) -> PatchOrigins:
    origins = np.empty(len(patch_indices), _ORIGIN_DTYPE)
    origins["batch_id"], origins["patch_index"] = batch_ids, patch_indices
    return origins


def decode_patch_origins(data: bytes) -> PatchOrigins:
    return np.frombuffer(data, _ORIGIN_DTYPE)


class PatchState(enum.IntEnum):
    WITHHELD = 0
    SENT = 1  # in the outbox, or was
    QUARANTINED = 2


@dataclass(kw_only=True)
class Segment:
    """Consecutive patches of one approval batch, or those that their eviction has kept."""

    array_id: int
    batch_id: int
    scored_version: int  # the distances above the filter threshold are at least this recent
    # For each patch: the `distance` to the bank row `vector_id` (infinity and -1 if no row is
    # known), a second row, `compute_fallback_distances` (NaN if not measured) and its `state`.
    coverage: NDArray[np.void]

    def find_withheld(self, above_distance: float = -1.0) -> NDArray[np.intp]:
        """Return the indices of the withheld patches with no known row within the distance."""
        is_withheld = self.coverage["state"] == PatchState.WITHHELD
        return np.flatnonzero(is_withheld & (self.coverage["distance"] > above_distance))

    def find_due(self, threshold: float, measures_risks: bool) -> NDArray[np.intp]:
        """Like `find_withheld`. With `measures_risks`, add those without a fallback distance."""
        coverage = self.coverage
        is_due = coverage["distance"] > threshold
        if measures_risks and threshold > 0:
            is_due |= np.isnan(coverage["fallback_distance"]) & ~coverage["is_novel"]
        return np.flatnonzero(is_due & (coverage["state"] == PatchState.WITHHELD))


class ReferenceSet:
    """Thread-safe. A new batch may evict a segment that a running sync has listed."""

    def __init__(self, database: Database, budgets: Budgets) -> None:
        self._database, self._budgets = database, budgets
        self.evicted_covers = EvictedCovers(database)
        self.last_batch_id_at_open = self.read_last_batch_id()
        if not database.read_properties().has_listed_incomplete_batches:
            self._list_earlier_quarantines()

    def _list_earlier_quarantines(self) -> None:
        """Releases up to 0.4.0 quarantined patches without listing their batches."""
        with self._database.update_properties() as properties:
            self.mark_incomplete(
                segment.batch_id
                for segment in self.read_segments(self.list_array_ids())
                if (segment.coverage["state"] == PatchState.QUARANTINED).any()
            )
            properties.has_listed_incomplete_batches = True

    def read_last_batch_id(self) -> int:
        """Return the newest ID that `add_batch` has issued, or 0."""
        statement = "SELECT total(seq) FROM sqlite_sequence WHERE name = 'batches'"
        return int(self._database.run_query(statement)[0][0])

    def _allocate_batch_id(self) -> int:
        """Return an increasing ID that a replaced PC or a later state of this disk has not issued.

        The first after each opening is the Unix time in milliseconds, which advances faster than
        approvals are stored. If the clock is reset or behind the last ID, the gap is random.
        """
        last_batch_id = self.read_last_batch_id()
        if last_batch_id > self.last_batch_id_at_open:
            return last_batch_id + 1
        if (milliseconds := time.time_ns() // 10**6) > max(last_batch_id, _MIN_CLOCK_MILLISECONDS):
            return milliseconds
        return last_batch_id + 1 + secrets.randbelow(_MAX_BATCH_ID_GAP)

    def list_issued_batch_ids(self, start: int, stop: int) -> list[int]:
        """Return the IDs in `range(start, stop)` that this disk has issued, evicted or not."""
        legacy_stop = self._database.read_properties().last_consecutive_batch_id + 1
        statement = "SELECT batch_id FROM approvals WHERE batch_id >= ? AND batch_id < ?"
        rows = self._database.run_query(statement, max(start, legacy_stop), stop)
        return [*range(max(start, 1), min(stop, legacy_stop)), *(batch_id for (batch_id,) in rows)]

    def has_issued(self, batch_id: int) -> bool:
        is_in_range = 1 <= batch_id <= self.read_last_batch_id()
        return is_in_range and bool(self.list_issued_batch_ids(batch_id, batch_id + 1))

    def add_batch(
        self,
        rows: NDArray[Any],
        part_id: str | None = None,
        operator: str | None = None,
        image_url: str | None = None,
    ) -> int:
        """Store all of `rows` or none. Only one segment at a time is converted to float32."""
        row_bytes = 4 * rows.shape[1]
        segment_size = _SEGMENT_BYTES // row_bytes
        starts = range(0, len(rows), segment_size)
        # 1% pays for the page headers.
        byte_count = int(1.01 * len(rows) * (row_bytes + _COVERAGE_DTYPE.itemsize))
        byte_count += len(starts) * _SEGMENT_OVERHEAD_BYTES
        if byte_count > (budget_bytes := self._budgets.compute_disk_budget_bytes()):
            raise InvalidInputError(
                f"patches needs {byte_count} bytes; disk_budget_bytes={budget_bytes}"
            )
        with self._database.open_transaction():
            if not self.evict_segments(byte_count):
                raise OverloadedError(
                    f"disk_budget_bytes={budget_bytes} is used up by patches that are "
                    "not yet summarized or sent; confirm or withdraw any unconfirmed batches, call "
                    "sync_contributions, then retry"
                )
            batch_id = self._database.insert_row("batches", self._allocate_batch_id(), False)
            for start in starts:
                name = f"patches[{start}:]" if start else "patches"
                vectors = convert_to_rows(rows[start : start + segment_size], name=name)
                coverage = np.zeros(len(vectors), _COVERAGE_DTYPE)
                coverage["distance"], coverage["vector_id"] = np.inf, -1
                array_id, count = self._database.write_vectors(vectors), len(vectors)
                self._database.insert_row(
                    "segments", array_id, batch_id, count, count, None, UNSCORED_VERSION
                )
                self._database.insert_row("coverages", array_id, coverage.tobytes())
                if start == 0:
                    self._database.insert_row(
                        "approvals", batch_id, array_id, time.time(), part_id, operator, image_url
                    )
            statement = f"INSERT OR IGNORE INTO segment_digests {_SEGMENT_DIGESTS_QUERY}"
            self._database.run_query(statement, batch_id)
            for earlier_id in self.list_repeated_batch_ids(batch_id):
                self.evicted_covers.dismiss_batch(earlier_id)
        return batch_id

    def list_repeated_batch_ids(self, batch_id: int) -> list[int]:
        """Return the earlier batches, evicted or not, that have a segment equal to one of its."""
        rows = self._database.run_query(
            f"SELECT DISTINCT earlier.batch_id FROM ({_SEGMENT_DIGESTS_QUERY}) AS own "
            "JOIN segment_digests AS earlier USING (digest) WHERE earlier.batch_id < own.batch_id",
            batch_id,
        )
        return [earlier_id for (earlier_id,) in rows]

    def find_intact_batch(self, digest: bytes) -> int | None:
        """Return the newest stored batch with `digest` that has no quarantined patch."""
        rows = self._database.run_query(
            "SELECT batch_id FROM batch_digests JOIN batches USING (batch_id) "
            "WHERE digest = ? AND NOT is_quarantined EXCEPT SELECT * FROM incomplete_batches",
            digest,
        )
        return int(max(rows)[0]) if rows else None

    def read_approval(self, batch_id: int) -> Approval:
        """A batch from release 0.3.0 has no time. One evicted before 0.5.0 has only its ID."""
        columns = "batch_id", "approved_at", "part_id", "operator", "image_url"
        statement = f"SELECT {', '.join(columns)} FROM approvals WHERE batch_id = ?"
        if rows := self._database.run_query(statement, batch_id):
            return Approval(**dict(zip(columns, rows[0], strict=True)))
        statement = "SELECT digest FROM untimed_batches WHERE batch_id = ?"
        rows = self._database.run_query(statement, batch_id)
        return Approval(batch_id=batch_id, batch_digest=rows[0][0] if rows else None)

    def list_approvals(self, array_ids: Collection[int]) -> list[Approval]:
        """Return the approvals of those segments."""
        rows, selected = self._database.run_query(_SEGMENTS_QUERY), set(array_ids)
        batch_ids = {batch_id for array_id, batch_id in rows if array_id in selected}
        return list(map(self.read_approval, iterate_between_live_parts(sorted(batch_ids))))

    def find_origins(
        self, batch_id: int, array_id: int, row_indices: NDArray[np.intp]
    ) -> PatchOrigins:
        """Return the origins of some rows of a segment, which may be evicted."""
        if (kept := self.evicted_covers.read_patch_indices(array_id)) is not None and len(kept):
            return create_patch_origins(batch_id, kept[row_indices])
        statement = "SELECT first_array_id FROM approvals WHERE batch_id = ?"
        if kept is not None or not (rows := self._database.run_query(statement, batch_id)):
            return create_patch_origins(batch_id, np.full(len(row_indices), UNKNOWN_PATCH_INDEX))
        segment_size = _SEGMENT_BYTES // (4 * (self._database.read_properties().dimension or 1))
        return create_patch_origins(batch_id, (array_id - rows[0][0]) * segment_size + row_indices)

    def check_batch_id(self, batch_id: object) -> int:
        """Return an ID that `add_batch` has issued, also if the batch is evicted."""
        if isinstance(batch_id, bool) or not isinstance(batch_id, int | np.integer):
            raise InvalidInputError(
                f"batch_id={batch_id!r:.80}; expected an integer from add_approved_patches"
            )
        if not self.has_issued(int(batch_id)):
            raise NotFoundError(
                f"the station has approved no batch with batch_id={batch_id} in this "
                "state_directory; for a batch of another disk, use `refbank contributions withdraw`"
            )
        return int(batch_id)

    def evict_segments(self, byte_count: int) -> bool:
        """Free `byte_count` bytes of the budget if possible, and return whether it was.

        Only summarized segments without waiting patches are evicted, oldest first, and the thinned
        ones last. Their approval records stay, since uploads and withdrawals name them. Until a
        withdrawal's first copy search, its batch stays too, and so do later ones, whose cover may
        be a copy.
        """
        database, budget_bytes = self._database, self._budgets.compute_disk_budget_bytes()
        if database.count_used_bytes() <= (limit_bytes := budget_bytes - byte_count):
            return True
        with database.update_properties() as properties:
            rows = database.run_query(
                "WITH pending AS (SELECT * FROM withdrawals WHERE NOT has_marked_copies) "
                "SELECT array_id, residual_radius, "
                "array_id IN (SELECT array_id FROM thinned_segments) FROM segments "
                "WHERE residual_radius IS NOT NULL AND waiting_count = 0 AND NOT EXISTS ("
                "SELECT 1 FROM pending WHERE segments.batch_id = pending.batch_id "
                "OR segments.batch_id > last_batch_id) ORDER BY array_id"
            )
            thinned_ids = collections.deque(key for key, _, is_thinned in rows if is_thinned)
            for array_id, radius in (row[:2] for row in rows if not row[2]):
                if database.count_used_bytes() <= limit_bytes:
                    break
                thinned_ids += self._thin_segment(array_id, radius, properties.filter_threshold)
                properties.discarded_radius = max(properties.discarded_radius, radius)
            while thinned_ids and (
                database.count_used_bytes() > limit_bytes
                or self.evicted_covers.has_excess_segments(budget_bytes)
            ):
                radius = self._delete_thinned_segment(
                    thinned_ids.popleft(), properties.filter_threshold
                )
                properties.discarded_radius = max(properties.discarded_radius, radius)
            self.evicted_covers.delete_excess_rows(budget_bytes)
            database.run_query(
                "DELETE FROM batches "
                "WHERE NOT is_quarantined AND batch_id NOT IN (SELECT batch_id FROM segments)"
            )
            database.run_query(f"DELETE FROM batch_digests WHERE {_IS_EVICTED}")
            database.run_query(
                "DELETE FROM unchecked_batches WHERE batch_id IN (SELECT batch_id FROM ("
                "SELECT batch_id, total(length(encoded)) OVER (ORDER BY batch_id) AS byte_count "
                f"FROM unchecked_batches WHERE {_IS_EVICTED}) WHERE byte_count > ?)",
                min(_UNCHECKED_SHARE * budget_bytes, _MAX_UNCHECKED_BYTES),
            )
            return database.count_used_bytes() <= limit_bytes

    def _find_unrepresented(
        self, segment: Segment, threshold: float
    ) -> tuple[NDArray[np.intp], VectorIds]:
        """Return withheld patches and their distinct covers. An own point has the ID -1."""
        coverage = segment.coverage[indices := segment.find_withheld()]
        is_own = np.isfinite(coverage["distance"]) & (coverage["distance"] > threshold)
        cover_ids = np.where(is_own, -1, coverage["vector_id"])
        is_selected = cover_ids < 0
        is_selected[np.unique(cover_ids, return_index=True)[1]] = True
        is_selected &= ~self.evicted_covers.find_represented(cover_ids)
        return indices[is_selected], cover_ids[is_selected]

    def _thin_segment(self, array_id: int, residual_radius: float, threshold: float) -> list[int]:
        """Delete the segment, and return the thinned one that replaces it, if there is any."""
        database, (segment,) = self._database, self.read_segments([array_id])
        indices, cover_ids = self._find_unrepresented(segment, threshold)
        count = min(len(indices), int(_MAX_KEPT_SHARE * len(segment.coverage)), _MAX_KEPT_COUNT)
        patches = self.read_patches(array_id, indices) if count else None
        withheld_cover_ids = segment.coverage["vector_id"][segment.find_withheld()]
        self.evicted_covers.update_batch_ids(withheld_cover_ids, segment.batch_id)
        self._delete_segment(array_id)
        self.evicted_covers.add_covers(cover_ids, segment.batch_id, array_id)
        if patches is None:
            return []
        kept = np.sort(select_greedy(patches, count)) if count < len(indices) else np.arange(count)
        # A running sync may hold the old coverage, so the new segment has another ID.
        new_id, coverage = database.write_vectors(patches[kept]), segment.coverage[indices[kept]]
        database.insert_row(
            "segments", new_id, segment.batch_id, count, 0, residual_radius, segment.scored_version
        )
        database.insert_row("coverages", new_id, coverage.tobytes())
        patch_indices = self.find_origins(segment.batch_id, array_id, indices[kept])["patch_index"]
        self.evicted_covers.add_segment(
            new_id, patch_indices, patches[kept].nbytes + coverage.nbytes
        )
        self.evicted_covers.add_covers(cover_ids[kept], segment.batch_id, new_id)
        return [new_id]

    def _delete_thinned_segment(self, array_id: int, threshold: float) -> float:
        """Return its residual radius. Its covers may have changed since it was thinned."""
        (segment,) = self.read_segments([array_id])
        statement = "SELECT residual_radius FROM segments WHERE array_id = ?"
        residual_radius = float(self._database.run_query(statement, array_id)[0][0])
        self._delete_segment(array_id)
        cover_ids = self._find_unrepresented(segment, threshold)[1]
        self.evicted_covers.add_covers(cover_ids, segment.batch_id, array_id)
        return residual_radius

    def _delete_segment(self, array_id: int) -> None:
        self.evicted_covers.delete_segment(array_id)
        for table in ("segments", "coverages", "arrays"):
            self._database.run_query(f"DELETE FROM {table} WHERE array_id = ?", array_id)

    def delete_other_dimensions(self, dimension: int) -> set[int]:
        """Delete the segments whose patches do not have `dimension`, and return their batches."""
        segments = self._database.run_query(
            "SELECT array_id, batch_id FROM segments JOIN arrays USING (array_id) "
            "WHERE length(data) != 4 * ? * row_count",
            dimension,
        )
        for array_id, _ in segments:
            self._delete_segment(array_id)
        return {batch_id for _, batch_id in segments}

    def list_array_ids(self, batch_ids: Collection[int] | None = None) -> list[int]:
        """Return the segments of `batch_ids`, or of all batches."""
        rows = self._database.run_query(_SEGMENTS_QUERY)
        return [key for key, batch_id in rows if batch_ids is None or batch_id in batch_ids]

    def list_unsummarized_array_ids(self) -> list[int]:
        statement = "SELECT array_id FROM segments WHERE residual_radius IS NULL"
        return [array_id for (array_id,) in self._database.run_query(statement)]

    def read_segments(self, array_ids: Iterable[int]) -> Iterator[Segment]:
        """Yield the segments that still exist, one at a time."""
        for array_id in array_ids:
            for batch_id, scored_version, data in self._database.run_query(
                "SELECT batch_id, scored_version, data "
                "FROM segments JOIN coverages USING (array_id) WHERE array_id = ?",
                array_id,
            ):
                yield Segment(
                    array_id=array_id,
                    batch_id=batch_id,
                    scored_version=scored_version,
                    coverage=np.frombuffer(data, _COVERAGE_DTYPE).copy(),
                )

    def read_patches(self, array_id: int, row_indices: NDArray[np.intp]) -> Vectors | None:
        """Return None if the segment is evicted or corrupt."""
        yield_to_live_parts()
        vectors = self._database.read_vectors(array_id)
        return None if vectors is None else vectors[row_indices]

    def read_all_patches(self, batch_ids: Collection[int]) -> Iterator[tuple[Segment, Vectors]]:
        """Yield the batches' readable segments with their patches, newest first."""
        for segment in self.read_segments(reversed(self.list_array_ids(batch_ids))):
            if (patches := self._database.read_vectors(segment.array_id)) is not None:
                yield segment, patches

    def read_sent_patches(
        self, batch_ids: Collection[int]
    ) -> Iterator[tuple[Segment, NDArray[np.intp], Vectors]]:
        """Yield the batches' readable segments, with their sent patches and those row indices."""
        for segment in self.read_segments(self.list_array_ids(batch_ids)):
            indices = np.flatnonzero(segment.coverage["state"] == PatchState.SENT)
            if (
                len(indices)
                and (patches := self.read_patches(segment.array_id, indices)) is not None
            ):
                yield segment, indices, patches

    def write_coverage(self, segment: Segment) -> None:
        with self._database.open_transaction():
            self._database.run_query(
                "UPDATE coverages SET data = ? WHERE array_id = ?",
                segment.coverage.tobytes(),
                segment.array_id,
            )
            self._database.run_query(
                "UPDATE segments SET scored_version = ? WHERE array_id = ?",
                segment.scored_version,
                segment.array_id,
            )

    def set_state(self, array_id: int, row_indices: NDArray[np.intp], state: PatchState) -> None:
        for segment in self.read_segments([array_id]):
            segment.coverage["state"][row_indices] = state
            self.write_coverage(segment)

    def quarantine_patches(self, segment: Segment, row_indices: NDArray[np.intp]) -> None:
        if len(row_indices):
            with self._database.open_transaction():
                self.set_state(segment.array_id, row_indices, PatchState.QUARANTINED)
                self.mark_incomplete([segment.batch_id])

    def mark_incomplete(self, batch_ids: Iterable[int]) -> None:
        """Record that some patches of each batch will never be sent. ID 0 is an unknown batch."""
        for batch_id in set(batch_ids) - {0}:
            statement = "INSERT OR IGNORE INTO incomplete_batches VALUES (?)"
            self._database.run_query(statement, batch_id)

    def list_incomplete_batch_ids(self) -> list[int]:
        statement = (
            "SELECT batch_id FROM incomplete_batches UNION SELECT batch_id FROM uncovered_batches "
            "EXCEPT SELECT batch_id FROM batches WHERE is_quarantined ORDER BY batch_id"
        )
        return [batch_id for (batch_id,) in self._database.run_query(statement)]

    def write_scores(self, segment: Segment, threshold: float) -> None:
        """Store its coverage. Patches beyond `threshold` wait, which prevents its eviction."""
        with self._database.open_transaction():
            self.write_coverage(segment)
            self._database.run_query(
                "UPDATE segments SET waiting_count = ? "
                "WHERE array_id = ? AND residual_radius IS NOT NULL",
                len(segment.find_withheld(threshold)),
                segment.array_id,
            )

    def uncover_patches(self, segment: Segment, row_indices: NDArray[np.intp]) -> None:
        segment.coverage["distance"][row_indices] = np.inf
        segment.coverage["vector_id"][row_indices] = -1
        segment.scored_version = UNSCORED_VERSION
        self.write_scores(segment, self._database.read_properties().filter_threshold)

    def record_summary(self, array_id: int, waiting_count: int, residual_radius: float) -> None:
        """Record what a summary left of a segment. Without waiting patches, it may be evicted."""
        self._database.run_query(
            "UPDATE segments SET waiting_count = ?, residual_radius = ? WHERE array_id = ?",
            waiting_count,
            residual_radius,
            array_id,
        )

    def read_summaries(self) -> dict[int, tuple[int, float]]:
        """Return by array ID the arguments of the last `record_summary`."""
        rows = self._database.run_query(
            "SELECT array_id, waiting_count, residual_radius FROM segments "
            "WHERE residual_radius IS NOT NULL"
        )
        return {array_id: (count, radius) for array_id, count, radius in rows}

    def count_patches(self) -> tuple[int, int]:
        """Return the number of stored patches, and of those that wait for a sync."""
        statement = "SELECT total(row_count), total(waiting_count) FROM segments"
        patch_count, waiting_count = self._database.run_query(statement)[0]
        return int(patch_count), int(waiting_count)

    def count_unsummarized_patches(self) -> int:
        statement = (
            "SELECT total(row_count) FROM segments WHERE residual_radius IS NULL "
            "AND batch_id NOT IN (SELECT batch_id FROM unconfirmed_batches)"
        )
        return int(self._database.run_query(statement)[0][0])

    def list_batch_ids(self) -> list[int]:
        statement = "SELECT batch_id FROM batches"
        return [batch_id for (batch_id,) in self._database.run_query(statement)]

    def list_quarantined_batch_ids(self) -> list[int]:
        statement = "SELECT batch_id FROM batches WHERE is_quarantined ORDER BY batch_id"
        return [batch_id for (batch_id,) in self._database.run_query(statement)]

    def require_confirmation(self, batch_id: int, reason: str, may_be_sent: bool = False) -> bool:
        """Return False if the batch is waiting or confirmed, or summarized unless `may_be_sent`."""
        with self._database.open_transaction():
            if may_be_sent:
                statement = "INSERT OR IGNORE INTO listed_batches VALUES (?)"
                self._database.run_query(statement, batch_id)
            self._database.run_query(
                "INSERT OR IGNORE INTO confirmations SELECT batch_id, ?, FALSE FROM ("
                "SELECT batch_id FROM segments WHERE residual_radius IS NULL "
                "UNION ALL SELECT batch_id FROM listed_batches) WHERE batch_id = ?",
                reason,
                batch_id,
            )
            return bool(self._database.run_query("SELECT changes()")[0][0])

    def list_unconfirmed_batches(self) -> dict[int, str]:
        """Return the reason by batch ID."""
        statement = (
            "SELECT batch_id, reason FROM unconfirmed_batches UNION "
            "SELECT batch_id, reason FROM listed_batches JOIN confirmations USING (batch_id) "
            f"WHERE NOT is_confirmed AND {_IS_NOT_QUARANTINED} ORDER BY batch_id"
        )
        return dict(self._database.run_query(statement))

    def confirm_batch(self, batch_id: int) -> None:
        with self._database.open_transaction():
            if batch_id in self.list_quarantined_batch_ids():
                raise InvalidInputError(
                    f"batch_id={batch_id} is quarantined; approve its patches again to share them"
                )
            is_unconfirmed = batch_id in list(self.list_unconfirmed_batches())
            if batch_id in self.evicted_covers.list_uncovered_batch_ids():
                self.evicted_covers.dismiss_batch(int(batch_id))
                if not is_unconfirmed:
                    return
            if not is_unconfirmed and batch_id not in self.list_batch_ids():
                raise NotFoundError(f"the station stores no batch with batch_id={batch_id!r}")
            self._database.run_query(
                "INSERT INTO confirmations VALUES (?, '', TRUE) "
                "ON CONFLICT (batch_id) DO UPDATE SET is_confirmed = TRUE",
                int(batch_id),
            )

    def quarantine_batches(self, batch_ids: Collection[int]) -> None:
        """Exclude the batches from every new contribution, also if they are evicted.

        Sent patches keep their state, so that an acknowledged contribution can be rebuilt.
        """
        database = self._database
        with database.open_transaction():
            for batch_id in batch_ids:
                database.run_query(
                    "INSERT INTO batches VALUES (?, TRUE) "
                    "ON CONFLICT (batch_id) DO UPDATE SET is_quarantined = TRUE",
                    batch_id,
                )
            for segment in self.read_segments(self.list_array_ids(batch_ids)):
                self.set_state(segment.array_id, segment.find_withheld(), PatchState.QUARANTINED)
                self.record_summary(segment.array_id, 0, 0.0)
