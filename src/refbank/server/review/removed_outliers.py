"""Finds the outliers among all of a part type's removed rows, which may be defects.

A node reads each removed row once, and keeps the result in a file that it can compute again.
"""

from __future__ import annotations

import contextlib
import dataclasses
import logging
import threading
from collections.abc import Callable, Iterator, Sequence
from weakref import WeakKeyDictionary

import msgspec
import numpy as np

from refbank.banks.origins import read_origins
from refbank.banks.store import PartTypeStore
from refbank.protocol.id_ranges import IdRanges
from refbank.protocol.stations import UNKNOWN_RESIDUAL_RADIUS
from refbank.server.review.copy_rule import (
    MIN_SAMPLE_COUNT,
    CopyRule,
    find_neighbors,
    find_possible_copies,
)
from refbank.server.review.ledger_view import LedgerView
from refbank.server.review.removed_rows import (
    RemovedContribution,
    count_block_rows,
    select_distant_rows,
)
from refbank.system.files import read_checked_file, write_checked_file
from refbank.vectors import VectorIds, Vectors

_FILE_NAME = "removed-outliers-1"  # 1 is the format version

logger = logging.getLogger(__name__)


class _StoredScan(msgspec.Struct, frozen=True):
    head: tuple[int, str]  # The vector IDs are valid in a history with this version and digest.
    sample_count: int
    scanned: bytes
    outliers: bytes


def select_outliers(rows: Vectors, live_sample: Vectors) -> VectorIds:
    """Return the indices of the removed `rows` that only their own copies resemble.

    Also return those with a copy in `live_sample`, by which a later search sets that copy aside.
    """
    is_suspect = find_possible_copies(live_sample, rows)
    min_novelty = CopyRule.fit(sample := live_sample[~is_suspect]).min_novelty
    indices = select_distant_rows(rows, sample, min_novelty)[0]
    outliers = indices[find_neighbors(rows[indices], sample)[0] > min_novelty]
    return np.union1d(outliers, find_neighbors(live_sample[is_suspect], rows)[1])


def _list_removals(view: LedgerView, store: PartTypeStore) -> Iterator[RemovedContribution]:
    for row in view.list_retracted():
        vector_ids = range(row["first_vector_id"], row["first_vector_id"] + row["row_count"])
        station_id, version = view.station_ids[row["station_index"]], int(row["retracted_version"])
        yield RemovedContribution(
            station_id, vector_ids, True, version=version or None, first_vector_id=vector_ids[0]
        )
    for row, withdrawn_ids in view.list_withdrawn():
        has_withheld_patches = (
            0 < row["residual_radius"] < UNKNOWN_RESIDUAL_RADIUS
            and read_origins(store.blobs, bytes(row["blob"]).hex()) is None
        )
        record = store.history.trace_vector(withdrawn_ids[0])
        is_pending = record is None or view.pending_withdrawn_ids.intersection(withdrawn_ids)
        yield RemovedContribution(
            view.station_ids[row["station_index"]],
            withdrawn_ids,
            False,
            has_withheld_patches,
            None if record is None or is_pending else record.withdrawn_version,
        )


def _convert_to_ranges(removals: Sequence[RemovedContribution]) -> IdRanges:
    whole = [item.vector_ids for item in removals if item.is_retraction]
    single = [i for item in removals if not item.is_retraction for i in item.vector_ids]
    ranges = IdRanges.from_ranges([ids[0] for ids in whole], [ids[-1] + 1 for ids in whole])
    return ranges | IdRanges.from_ids(single)


def _expand_ranges(ranges: IdRanges) -> VectorIds:
    parts = map(np.arange, ranges.bounds[::2], ranges.bounds[1::2])
    return np.concatenate([np.empty(0, np.int64), *parts])


class OutlierScan:
    """The caller holds `lock`."""

    def __init__(self) -> None:
        self.lock, self.head, self.sample_count = threading.Lock(), (0, ""), 0
        self.scanned, self.outliers = IdRanges(), IdRanges()

    def scan_rows(
        self,
        removed: IdRanges,
        first_unpublished_id: int,
        read_vectors: Callable[[VectorIds], Vectors],
        live_sample: Vectors,
    ) -> IdRanges:
        """Return the outliers. A call after an error continues the scan."""
        if len(live_sample) < MIN_SAMPLE_COUNT:
            return self.outliers
        if len(live_sample) >= 2 * self.sample_count:  # A small sample calls few rows outliers.
            self.sample_count, self.scanned = len(live_sample), IdRanges()
        unpublished = IdRanges([first_unpublished_id, np.iinfo(np.int64).max])  # Their IDs change.
        vector_ids, found = _expand_ranges(removed - self.scanned), IdRanges()
        for start in range(0, len(vector_ids), step := count_block_rows(live_sample.shape[1])):
            block = vector_ids[start : start + step]
            found |= IdRanges.from_ids(block[select_outliers(read_vectors(block), live_sample)])
            self.outliers |= found - unpublished
            self.scanned |= IdRanges.from_ids(block) - unpublished
        return self.outliers | found

    def load_file(self, store: PartTypeStore) -> None:
        """Also drop a scan whose versions a recovery has discarded."""
        if not self.head[0]:
            with contextlib.suppress(OSError):
                if (content := read_checked_file(store.directory / _FILE_NAME)) is not None:
                    stored = msgspec.msgpack.decode(content, type=_StoredScan)
                    self.head, self.sample_count = stored.head, stored.sample_count
                    self.scanned = IdRanges.decode(stored.scanned)
                    self.outliers = IdRanges.decode(stored.outliers)
        if self.head[0] and store.history.get_manifest_digest(self.head[0]) != self.head[1]:
            self.sample_count, self.scanned, self.outliers = 0, IdRanges(), IdRanges()
        self.head = store.history.get_head() or (0, "")

    def save_file(self, store: PartTypeStore) -> None:
        stored = _StoredScan(
            self.head, self.sample_count, self.scanned.encode(), self.outliers.encode()
        )
        try:
            write_checked_file(store.directory / _FILE_NAME, msgspec.msgpack.encode(stored))
        except OSError as error:  # The next process repeats the scan.
            logger.info("the outliers of the removed rows are not stored: %s", error)


_SCANS = WeakKeyDictionary[PartTypeStore, OutlierScan]()
_SCANS_LOCK = threading.Lock()


def list_removed_outliers(
    view: LedgerView, store: PartTypeStore, live_sample: Vectors
) -> list[RemovedContribution]:
    """Return each removal that has rows to compare with, and only those rows; the newest first."""
    removals = list(_list_removals(view, store))
    with _SCANS_LOCK:
        scan = _SCANS.setdefault(store, OutlierScan())
    with scan.lock:
        scan.load_file(store)
        scanned, removed = scan.scanned, _convert_to_ranges(removals)
        outliers = scan.scan_rows(
            removed, view.first_unpublished_id, view.reader.read_vectors, live_sample
        )
        if scan.scanned.digest != scanned.digest:
            scan.save_file(store)
    outlier_ids, selected = _expand_ranges(outliers), []
    for item in sorted(removals, key=lambda item: -(item.version or np.inf)):
        vector_ids = item.vector_ids
        if item.is_retraction:
            start, stop = outlier_ids.searchsorted([vector_ids[0], vector_ids[-1] + 1])
            vector_ids = outlier_ids[start:stop].tolist()
        elif not item.has_withheld_patches:
            vector_ids = np.compress(
                outliers.contains_ids(np.array(vector_ids)), vector_ids
            ).tolist()
        if vector_ids:
            selected.append(dataclasses.replace(item, vector_ids=vector_ids))
    return selected
