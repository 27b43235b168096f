"""The parts that a search covers, prepared once for all searches of the same parts."""

from __future__ import annotations

import threading
import weakref
from collections.abc import Sequence

from refbank.search.homes import NO_HOMES
from refbank.search.layout import PART
from refbank.search.part import Part
from refbank.search.structs import Struct

_scopes: dict[tuple[int, ...], Scope] = {}


class Scope:
    """Holds the parts' arrays but not the parts, and leaves the cache when any of them is freed."""

    def __init__(self, parts: Sequence[Part]) -> None:
        self.partitions = [part.partition for part in parts]
        self.parts = Struct(PART, [part.record for part in parts])
        self.column_counts = [part.column_count for part in parts]
        self.cell_count = sum(len(partition.cells) for partition in self.partitions)
        self.workspace_sizes = (
            self.partitions[0].width,
            sum(self.column_counts),
            max(part.plane_column_count for part in parts),
        )
        self.homes, self.query_count = NO_HOMES, 0
        self.home_lock = threading.Lock()  # held for good by the thread that measures the homes
        key, scopes = tuple(map(id, parts)), _scopes
        self._references = [weakref.ref(part, lambda _: scopes.pop(key, None)) for part in parts]


def get_scope(parts: Sequence[Part]) -> Scope:
    """Return the scope of at least one part."""
    key = tuple(map(id, parts))
    return _scopes.get(key) or _scopes.setdefault(key, Scope(parts))
