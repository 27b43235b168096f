"""The parts that a search covers, prepared once for all searches of the same parts."""

from __future__ import annotations

import threading
import weakref
from collections.abc import Sequence
from functools import cached_property

from refbank.search.cpu.build.strata import NormRange
from refbank.search.cpu.format.homes import NO_HOMES
from refbank.search.cpu.format.layout import PART
from refbank.search.cpu.format.part import Part, group_parts
from refbank.search.cpu.query.ties import TiedRows
from refbank.search.cpu.runtime.structs import Struct

_scopes: dict[tuple[int, ...], tuple[list[Scope], list[weakref.ref[Part]]]] = {}


class Scope:
    """The parts of one stratum. It holds their arrays, but not the parts themselves."""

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
        lows, medians, highs = zip(*(part.norm_range for part in parts), strict=True)
        self.norm_range = NormRange(min(lows), medians[0], max(highs))
        self._segments = [segment for part in parts for segment in part.segments]

    @cached_property
    def tied_rows(self) -> TiedRows:
        return TiedRows(self._segments)


def get_scopes(parts: Sequence[Part]) -> list[Scope]:
    """Return one scope for each stratum of `parts`. They leave the cache when a part is freed."""
    key, scopes = tuple(map(id, parts)), _scopes
    if (entry := scopes.get(key)) is None:
        references = [weakref.ref(part, lambda _: scopes.pop(key, None)) for part in parts]
        entry = scopes.setdefault(key, (list(map(Scope, group_parts(parts))), references))
    return entry[0]
