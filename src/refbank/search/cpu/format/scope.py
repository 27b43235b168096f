"""The subindexes that a search covers, prepared once for all searches of the same subindexes."""

from __future__ import annotations

import threading
import weakref
from collections.abc import Sequence

from refbank.forks import cached_property
from refbank.search.cpu.format.homes import NO_HOMES
from refbank.search.cpu.format.layout import SUBINDEX
from refbank.search.cpu.format.subindex import Subindex, group_subindexes
from refbank.search.cpu.indexing.strata import NormRange
from refbank.search.cpu.query.samples import RowSample, draw_samples
from refbank.search.cpu.query.ties import TiedRows
from refbank.search.cpu.runtime.structs import Struct

_scopes: dict[tuple[int, ...], tuple[list[Scope], list[weakref.ref[Subindex]]]] = {}


class Scope:
    """The subindexes of one stratum. It holds their arrays, but not the subindexes themselves."""

    def __init__(self, subindexes: Sequence[Subindex]) -> None:
        self.partitions = [subindex.partition for subindex in subindexes]
        self.subindexes = Struct(SUBINDEX, [subindex.record for subindex in subindexes])
        self.column_counts = [subindex.column_count for subindex in subindexes]
        self.cell_count = sum(len(partition.cells) for partition in self.partitions)
        self.row_count = sum(subindex.live_count for subindex in subindexes)
        self.workspace_sizes = (
            self.partitions[0].width,
            sum(self.column_counts),
            max(subindex.plane_column_count for subindex in subindexes),
        )
        self.homes, self.query_count = NO_HOMES, 0
        self.home_lock = threading.Lock()  # held for good by the thread that measures the homes
        lows, medians, highs = zip(*(subindex.norm_range for subindex in subindexes), strict=True)
        self.norm_range = NormRange(min(lows), medians[0], max(highs))
        self._segments = [segment for subindex in subindexes for segment in subindex.segments]

    @cached_property
    def tied_rows(self) -> TiedRows:
        return TiedRows(self._segments)

    @cached_property
    def samples(self) -> list[RowSample]:
        return draw_samples(self._segments)


def get_scopes(subindexes: Sequence[Subindex]) -> list[Scope]:
    """Return one scope for each stratum of `subindexes`, cached until one of them is freed."""
    key, scopes = tuple(map(id, subindexes)), _scopes
    if (entry := scopes.get(key)) is None:
        references = [
            weakref.ref(subindex, lambda _: scopes.pop(key, None)) for subindex in subindexes
        ]
        entry = scopes.setdefault(key, (list(map(Scope, group_subindexes(subindexes))), references))
    return entry[0]
