"""Views of loaded indexes without a part type's removed rows."""

from __future__ import annotations

from collections.abc import Sequence
from weakref import WeakKeyDictionary

from refbank.protocol.id_ranges import IdRanges
from refbank.search import ExactIndex


class GuardedViews:
    """Thread-safe. A view is computed on first use, and lives as long as its index."""

    def __init__(self) -> None:
        # None stands for the index itself, which a value must not keep alive.
        self._state = IdRanges(), WeakKeyDictionary[ExactIndex, ExactIndex | None]()

    def set_removed_ids(self, ranges: IdRanges) -> None:
        if ranges is not self._state[0]:
            self._state = ranges, WeakKeyDictionary()

    def get_views(self, indexes: Sequence[ExactIndex]) -> list[ExactIndex]:
        """An index that holds no removed row is its own view."""
        ranges, views = self._state
        for index in indexes:
            if index not in views:
                view = index.exclude_rows(ranges.contains_ids) if ranges else index
                views[index] = None if view is index else view
        return [views[index] or index for index in indexes]
