"""Stores approval batches. Those unlike the calibration parts wait for a person's confirmation."""

from __future__ import annotations

import logging
import math
import statistics
from collections import deque
from collections.abc import Callable, Sequence
from typing import Any

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import ArrayLike, NDArray

from refbank.errors import InvalidInputError
from refbank.images.measures import ImageMeasures
from refbank.station.calibration.image_limits import fit_image_limits
from refbank.station.calibration.part_model import PartModel, PartSummary, is_blank, summarize_part
from refbank.station.calibration.part_shapes import find_part_patch_count
from refbank.station.calibration.shift_window import WINDOW_PART_COUNT, ShiftWindow
from refbank.station.contributions.budgets import MAX_UNCALIBRATED_PATCH_COUNT, record_part_size
from refbank.station.contributions.dimensions import get_confirmed_dimension, infer_dimension
from refbank.station.contributions.outbox import Outbox
from refbank.station.contributions.reference_set import ReferenceSet
from refbank.station.contributions.withdrawals import list_withdrawn_batches
from refbank.station.database import Database
from refbank.station.retraction_log import RetractionLog
from refbank.vectors import convert_to_array, reshape_to_rows

_SHIFT_REASON = "it was approved during a shift of the inspected parts"
_APPROVAL_SHIFT_REASON = "it is one of a run of approved parts that differ in the same way"
_BLANK_REASON = "its patches vary far less than those of a normal part, as in a blank frame"
_EARLIER_BATCH_REASON = (
    "it was approved before the calibration, so it may be in the bank, and is unlike the "
    "calibration parts: "
)
_MIN_EARLIER_COUNT = 9  # of equal size, from which an uncalibrated station knows the usual spread

logger = logging.getLogger(__name__)


class _StoredSummary(msgspec.Struct, frozen=True, array_like=True):
    """The fields of a batch's PartSummary, and the shape of its array."""

    mean: bytes
    spread: float
    patch_count: int
    image: ImageMeasures | None
    shape: tuple[int, ...] = ()


def _compute_digest(array: NDArray[Any], part_id: str | None) -> bytes:
    hasher = blake3(repr((array.dtype.str, array.shape, part_id)).encode())
    return hasher.update(np.ascontiguousarray(array).reshape(-1).view(np.uint8).data).digest()


class Approvals:
    """Thread-safe: the database's lock also guards the window."""

    def __init__(
        self,
        database: Database,
        reference_set: ReferenceSet,
        log: RetractionLog,
        min_patch_count: int | None,
        on_change: Callable[[], None],
    ) -> None:
        """`on_change` is called when a batch starts to wait, or is confirmed."""
        self._database, self._reference_set, self._log = database, reference_set, log
        self._min_patch_count, self._on_change = min_patch_count, on_change
        # Approved parts need not have been inspected, so they have a window of their own.
        self._window: tuple[PartModel, ShiftWindow] | None = None
        self._window_batch_ids: deque[int] = deque(maxlen=WINDOW_PART_COUNT)  # newest first
        self._earlier_batches: deque[PartSummary] = deque(maxlen=WINDOW_PART_COUNT)

    def add_batch(
        self,
        patches: ArrayLike,
        image: ImageMeasures | None,
        part_id: str | None,
        model: PartModel | None,
        has_shift: bool,
        deduplicate: bool,
        operator: str | None = None,
        image_url: str | None = None,
    ) -> int:
        """`model` is None without a calibration. `has_shift` is that of the inspected parts."""
        array = convert_to_array(patches, "patches")
        digest = _compute_digest(array, part_id) if deduplicate else None
        with self._database.open_transaction():
            batch_id = self._reference_set.find_intact_batch(digest) if digest else None
            if batch_id and not self._find_withdrawn_batch([batch_id]):
                return batch_id
            with self._database.update_properties() as properties:
                rows = reshape_to_rows(array, get_confirmed_dimension(properties), name="patches")
                infer_dimension(properties, rows.shape[1])
                if patch_count := self._find_patch_count(array.shape, model):
                    record_part_size(properties, patch_count)
            if len(rows) == 0:
                raise InvalidInputError("patches is empty; expected at least one row")
            batch_id = self._reference_set.add_batch(rows, part_id, operator, image_url)
            if digest:
                self._database.insert_row("batch_digests", batch_id, digest)
            if model is None:
                summary = summarize_part(rows, image)
                reasons = self._compare_with_earlier_batches(batch_id, summary, array.shape)
            else:
                reasons = self._check_parts(batch_id, rows, array.shape, image, model)
            repeated_ids = self._reference_set.list_repeated_batch_ids(batch_id)
            if withdrawn_id := self._find_withdrawn_batch(repeated_ids):
                reasons[batch_id] = f"it repeats batch_id={withdrawn_id}, which was withdrawn"
            if has_shift:
                reasons.setdefault(batch_id, _SHIFT_REASON)
            reasons = {
                key: reason
                for key, reason in reasons.items()
                if self._reference_set.require_confirmation(key, reason)
            }
        self._report_unconfirmed(reasons)
        return batch_id

    def _report_unconfirmed(self, reasons: dict[int, str]) -> None:
        for batch_id, reason in reasons.items():
            logger.warning("batch_id=%d waits for confirm_batch: %s", batch_id, reason)
            self._on_change()

    def check_earlier_batches(self, model: PartModel) -> None:
        """Check the parts that were approved before the first calibration, sent or not."""
        reasons = {}
        with self._database.open_transaction():
            for batch_id, encoded in self._database.run_query("SELECT * FROM unchecked_batches"):
                stored = msgspec.msgpack.decode(encoded, type=_StoredSummary)
                if difference := self._find_earlier_difference(batch_id, stored, model):
                    reason = _EARLIER_BATCH_REASON + difference
                    if self._reference_set.require_confirmation(batch_id, reason, may_be_sent=True):
                        reasons[batch_id] = reason
                self._database.run_query(
                    "DELETE FROM unchecked_batches WHERE batch_id = ?", batch_id
                )
        self._report_unconfirmed(reasons)

    def _find_earlier_difference(
        self, batch_id: int, stored: _StoredSummary, model: PartModel
    ) -> str | None:
        """A batch of several parts is checked part by part, unless it is partly evicted."""
        mean = np.frombuffer(stored.mean, "<f8")
        count = self._find_patch_count(stored.shape or (stored.patch_count, len(mean)), model)
        if count is None or len(mean) != len(model.center):
            return None
        if count == stored.patch_count:
            return model.find_difference(PartSummary(mean, stored.spread, count, stored.image))
        arrays = [rows for _, rows in self._reference_set.read_all_patches([batch_id])]
        if sum(map(len, arrays)) == stored.patch_count:
            for index, part in enumerate(
                np.concatenate(arrays[::-1]).reshape(-1, count, len(mean))
            ):
                if difference := model.find_difference(summarize_part(part)):
                    return f"in part {index}, {difference}"
        return None

    def _find_patch_count(self, shape: tuple[int, ...], model: PartModel | None) -> int | None:
        """Return that of each part in an array of `shape`, or None if it is not whole parts."""
        if model is None:
            count = math.prod(shape[-3:-1])
            return count if count <= MAX_UNCALIBRATED_PATCH_COUNT else None
        min_count = self._min_patch_count or model.min_patch_count
        return find_part_patch_count(shape, min_count, model.max_patch_count)

    def _find_withdrawn_batch(self, batch_ids: Sequence[int]) -> int | None:
        """The log has an administrator's withdrawal before a sync quarantines its batch."""
        if not batch_ids:
            return None
        if recorded_ids := list_withdrawn_batches(self._database).keys() & batch_ids:
            return min(recorded_ids)
        withdrawals, read_approval = self._log.withdrawals, self._reference_set.read_approval
        for entry in Outbox(self._database).list_entries() if withdrawals else ():
            for item in withdrawals.get(entry.digest, ()):
                for batch_id in set(batch_ids).intersection(entry.batch_ids):
                    if item.approval is None or item.approval.matches(read_approval(batch_id)):
                        return batch_id
        return None

    def _compare_with_earlier_batches(
        self, batch_id: int, summary: PartSummary, shape: tuple[int, ...]
    ) -> dict[int, str]:
        """Without a calibration, a batch may be any variant, so few faults make it wait.

        Those are a blank frame, and an image of rare exposure or sharpness. Such images stop
        waiting once they are a tenth of the recent ones.
        """
        count = summary.patch_count
        mean = summary.mean.astype("<f8").tobytes()
        stored = _StoredSummary(mean, summary.spread, count, summary.image, shape)
        self._database.insert_row("unchecked_batches", batch_id, msgspec.msgpack.encode(stored))
        spreads = [item.spread for item in self._earlier_batches if item.patch_count == count]
        if len(spreads) >= _MIN_EARLIER_COUNT and is_blank(summary, statistics.median(spreads)):
            return {batch_id: _BLANK_REASON}
        images = [item.image for item in self._earlier_batches if item.image is not None]
        self._earlier_batches.append(summary)
        limits = fit_image_limits(images, True) if len(images) >= _MIN_EARLIER_COUNT else None
        if limits and summary.image and (fault := limits.find_appearance_difference(summary.image)):
            return {batch_id: f"the part is unlike the earlier approved parts: {fault}"}
        return {}

    def _check_parts(
        self,
        batch_id: int,
        rows: NDArray[Any],
        shape: tuple[int, ...],
        image: ImageMeasures | None,
        model: PartModel,
    ) -> dict[int, str]:
        """Return the reason for each batch that should wait, which may be an earlier one."""
        patch_count = self._find_patch_count(shape, model)
        if patch_count is None:  # Fewer rows than a part's may be one uniform region.
            is_large = len(rows) >= model.min_patch_count
            is_held = is_large and is_blank(summarize_part(rows), model.smallest_spread)
            return {batch_id: _BLANK_REASON} if is_held else {}
        if self._window is None or self._window[0] is not model:
            self._window = model, ShiftWindow(rows.shape[1])
        reasons: dict[int, str] = {}
        for index, start in enumerate(range(0, len(rows), patch_count)):
            summary = summarize_part(rows[start : start + patch_count], image)
            if difference := model.find_difference(summary):
                subject = "the part" if len(rows) == patch_count else f"part {index}"
                reason = f"{subject} is unlike the calibration parts: {difference}"
                reasons.setdefault(batch_id, reason)
            self._window_batch_ids.appendleft(batch_id)
            for age in self._window[1].add_offset(model.compute_offset(summary)):
                reasons.setdefault(self._window_batch_ids[age], _APPROVAL_SHIFT_REASON)
        return reasons

    def confirm_batch(self, batch_id: int) -> None:
        self._reference_set.confirm_batch(batch_id)
        self._on_change()
