"""Moves a version's capacity toward the part type's, in steps that delay no entry for long."""

from __future__ import annotations

import logging

import msgspec

from refbank.banks.disk_space import InsufficientSpaceError
from refbank.protocol.manifests import Manifest
from refbank.protocol.messages import PartType
from refbank.server.ledger.tail import Tail
from refbank.server.merging import decisions
from refbank.server.merging.drafts import DraftBuilder

logger = logging.getLogger(__name__)


class Resize:
    """The change of capacity in one version."""

    def __init__(self, builder: DraftBuilder) -> None:
        self._builder, self._target_capacity = builder, builder.part_type.capacity
        # The rows that this version may still add or evict, and those of the next one.
        self._step = self._next_step = builder.head.resize_step if builder.head else None
        self._row_count = 0  # that the running round adds or evicts
        self.is_postponed = self.has_changed_rows = False

    @property
    def is_running(self) -> bool:
        return self._row_count > 0 and not self.is_postponed

    def _set_capacity(self, capacity: int) -> None:
        builder = self._builder
        builder.part_type = msgspec.structs.replace(builder.part_type, capacity=capacity)

    def start_round(self, part_type: PartType, new: Tail) -> None:
        """Give the builder `part_type`, with the capacity of a round that merges `new`."""
        self._builder.part_type, self._target_capacity = part_type, part_type.capacity
        self.is_postponed, self._row_count = False, 0
        if (base := self._builder.draft) is not None:
            count = base.vector_count + new.row_count
            capacity = decisions.select_capacity(
                base.capacity, part_type.capacity, count, self._step
            )
            self._set_capacity(capacity)
            self._row_count = abs(min(capacity, count) - min(base.capacity, count))
            self.has_changed_rows |= self._row_count > 0

    async def reserve_space(self, new: Tail) -> None:
        """Keep the base's capacity if a larger bank would fill a disk."""
        builder = self._builder
        if (base := builder.draft) is None:
            return
        row_count = min(base.vector_count + new.row_count, builder.part_type.capacity)
        if row_count > base.capacity:
            try:
                await builder.services.space.reserve_bank(builder.archive, "merge", row_count)
            except InsufficientSpaceError as error:
                logger.warning("postponed the resize of part_type=%s: %s", base.part_type, error)
                self._set_capacity(base.capacity)
                self.is_postponed = True

    def end_round(self, seconds: float | None) -> None:
        """`seconds` is None if the round was cancelled."""
        if seconds is None or (self._row_count and self._step):
            self._step = 0
            self._next_step = decisions.compute_resize_step(self._row_count, seconds)

    def get_next_step(self, draft: Manifest) -> int | None:
        """Return None unless the version after `draft` continues the resize."""
        is_unfinished = draft.capacity != self._target_capacity and not self.is_postponed
        return self._next_step if is_unfinished else None
