"""What remains of evicted patches that a bank row covered, in case that row is removed.

An evicted segment is replaced by a thinned one, which has one patch for each covering row that no
other thinned segment represents. Syncs recheck, quarantine and send those patches like any others.
A cover without such a patch is recorded with a batch, which its removal marks as uncovered. See
journal/evicted-covers.md.
"""

from __future__ import annotations

from collections.abc import Iterable

import msgspec
import numpy as np
from numpy.typing import NDArray

from refbank.protocol.id_ranges import IdRanges
from refbank.station.database import Database
from refbank.vectors import VectorIds

_THINNED_SHARE = 1 / 4  # of the disk budget
_MAX_THINNED_COUNT = 20_000  # of segments, each of which every sync reads
_BUDGET_BYTES_PER_COVER = 512  # The covers take about a sixteenth of the budget at most.
_MAX_COVER_COUNT = 4_000_000
_IS_REPRESENTED = (  # No sync sends the patches of a quarantined batch.
    "EXISTS (SELECT 1 FROM segments JOIN batches USING (batch_id) "
    "WHERE segments.array_id = evicted_covers.array_id AND NOT is_quarantined)"
)


class EvictedCovers:
    """Call its methods that write within a transaction."""

    def __init__(self, database: Database) -> None:
        self._database, self._run_query = database, database.run_query

    def find_represented(self, vector_ids: VectorIds) -> NDArray[np.bool_]:
        rows = self._run_query(
            "SELECT vector_id FROM evicted_covers WHERE vector_id IN "
            f"(SELECT value FROM json_each(?)) AND {_IS_REPRESENTED}",
            msgspec.json.encode(vector_ids.tolist()).decode(),
        )
        return np.isin(vector_ids, [vector_id for (vector_id,) in rows])

    def add_covers(self, vector_ids: VectorIds, batch_id: int, array_id: int) -> None:
        """Segment `array_id` has a patch for each, if it exists. An ID of -1 is no cover."""
        self._run_query(
            "REPLACE INTO evicted_covers SELECT value, ?, ? FROM json_each(?) WHERE value >= 0",
            batch_id,
            array_id,
            msgspec.json.encode(vector_ids.tolist()).decode(),
        )

    def update_batch_ids(self, vector_ids: VectorIds, batch_id: int) -> None:
        """Record that `batch_id` is the last to rely on those covers, and on their segments."""
        self._run_query(
            "UPDATE evicted_covers SET batch_id = ? "
            "WHERE vector_id IN (SELECT value FROM json_each(?))",
            batch_id,
            msgspec.json.encode(vector_ids.tolist()).decode(),
        )

    def add_segment(self, array_id: int, patch_indices: NDArray[np.int64], byte_count: int) -> None:
        encoded = patch_indices.astype("<i8").tobytes()
        self._database.insert_row("thinned_segments", array_id, byte_count + len(encoded), encoded)

    def delete_segment(self, array_id: int) -> None:
        """Its row stays, since a running sync may still ask for the origins of its patches."""
        statement = "UPDATE thinned_segments SET byte_count = 0, data = NULL WHERE array_id = ?"
        self._run_query(statement, array_id)

    def read_patch_indices(self, array_id: int) -> NDArray[np.int64] | None:
        """Return None if the segment is no thinned one, and no indices if it is deleted."""
        rows = self._run_query("SELECT data FROM thinned_segments WHERE array_id = ?", array_id)
        return np.frombuffer(rows[0][0] or b"", "<i8") if rows else None

    def has_excess_segments(self, budget_bytes: int) -> bool:
        statement = "SELECT total(byte_count), count(*) FROM thinned_segments WHERE byte_count > 0"
        byte_count, segment_count = self._run_query(statement)[0]
        return bool(
            byte_count > _THINNED_SHARE * budget_bytes or segment_count > _MAX_THINNED_COUNT
        )

    def delete_excess_rows(self, budget_bytes: int) -> None:
        """Forget the covers of the oldest batches, an eighth of the limit at a time."""
        max_count = min(budget_bytes // _BUDGET_BYTES_PER_COVER, _MAX_COVER_COUNT)
        if self._run_query("SELECT count(*) FROM evicted_covers")[0][0] > max_count:
            self._run_query(
                "DELETE FROM evicted_covers WHERE vector_id IN (SELECT vector_id "
                "FROM evicted_covers ORDER BY batch_id DESC LIMIT -1 OFFSET ?)",
                max_count * 7 // 8,
            )
        self._run_query(
            "DELETE FROM thinned_segments WHERE byte_count = 0 AND array_id < "
            "(SELECT max(array_id) FROM thinned_segments) - ?",
            4 * _MAX_THINNED_COUNT,
        )

    def delete_covers(self) -> None:
        """After a restore, a vector ID may name another vector."""
        self._run_query("DELETE FROM evicted_covers")

    def remove_covers(self, removed_ranges: IdRanges) -> None:
        """Mark the batches whose evicted patches have lost a cover that no patch represents."""
        bounds = msgspec.json.encode(removed_ranges.bounds.reshape(-1, 2).tolist()).decode()
        removed = (
            "FROM json_each(?) CROSS JOIN evicted_covers WHERE vector_id >= "
            "json_extract(value, '$[0]') AND vector_id < json_extract(value, '$[1]')"
        )
        for statement in (
            f"REPLACE INTO uncovered_batches SELECT batch_id {removed} AND NOT {_IS_REPRESENTED}",
            f"DELETE FROM evicted_covers WHERE vector_id IN (SELECT vector_id {removed})",
        ):
            self._run_query(statement, bounds)

    def mark_uncovered(self, batch_ids: Iterable[int]) -> None:
        """Also for the rows of a lost upload that cannot be resent. ID 0 is an unknown batch."""
        for batch_id in set(batch_ids) - {0}:
            self._run_query("REPLACE INTO uncovered_batches VALUES (?)", batch_id)

    def list_uncovered_batch_ids(self) -> list[int]:
        statement = (
            "SELECT batch_id FROM uncovered_batches "
            "EXCEPT SELECT batch_id FROM batches WHERE is_quarantined ORDER BY batch_id"
        )
        return [batch_id for (batch_id,) in self._run_query(statement)]

    def dismiss_batch(self, batch_id: int) -> None:
        self._run_query("DELETE FROM uncovered_batches WHERE batch_id = ?", batch_id)
