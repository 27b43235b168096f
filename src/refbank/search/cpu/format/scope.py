"""The subindexes that a search covers, prepared once for all searches of the same subindexes."""

from __future__ import annotations

import threading
import weakref
from collections.abc import Sequence
from functools import partial

from refbank.compute.structs import Struct
from refbank.search.cpu.format.homes import NO_HOMES
from refbank.search.cpu.format.layout import SEGMENT, SUBINDEX
from refbank.search.cpu.format.leaf_planes import derive_leaf_planes
from refbank.search.cpu.format.row_copies import derive_row_copies, needs_row_copies
from refbank.search.cpu.format.scope_rows import ScopeRows
from refbank.search.cpu.format.subindex import Subindex, group_subindexes, list_segments
from refbank.search.cpu.indexing.strata import NormRange
from refbank.search.cpu.query.samples import RowSample, draw_samples
from refbank.search.cpu.query.ties import TiedRows
from refbank.search.cpu.runtime.cancellation import Cancellation

_scopes: dict[tuple[int, ...], tuple[list[Scope], list[weakref.ref[Subindex]]]] = {}


class Scope:
    """The subindexes of one stratum. It holds their arrays, but not the subindexes themselves."""

    def __init__(self, subindexes: Sequence[Subindex]) -> None:
        self.partitions = [subindex.partition for subindex in subindexes]
        self._anchored_segments = [
            (subindex.partition, segment)
            for subindex in subindexes
            if subindex.partition.anchors is not None
            for segment in subindex.segments
        ]
        self.rows = ScopeRows(list_segments(subindexes))
        starts, records, coarse_count = iter(self.rows.starts), [], 0
        site_keys: dict[bytes, int] = {}
        for subindex in subindexes:
            segments = [segment.get_fields(next(starts)) for segment in subindex.segments]
            records.append(subindex.record | {"segments": Struct(SEGMENT, segments)})
            is_coarse = subindex.partition.coarse_bases is not None
            records[-1]["coarse_number"] = coarse_count if is_coarse else -1
            coarse_count += is_coarse
            records[-1]["sites_number"] = -1
            if separators := subindex.partition.separators:
                key = separators.serialize_sites()
                records[-1]["sites_number"] = site_keys.setdefault(key, len(site_keys))
        self.sites_count = len(site_keys)
        self.subindexes = Struct(SUBINDEX, records)
        self.column_counts = [subindex.column_count for subindex in subindexes]
        self.cell_count = sum(len(partition.cells) for partition in self.partitions)
        self.row_count = sum(subindex.live_count for subindex in subindexes)
        self.workspace_sizes = (
            self.partitions[0].width,
            sum(self.column_counts),
            max(subindex.plane_column_count for subindex in subindexes),
            coarse_count,
            self.sites_count,
        )
        self.homes, self.query_count = NO_HOMES, 0
        self.home_lock = threading.Lock()  # held for good by the thread that measures the homes
        lows, medians, highs = zip(*(subindex.norm_range for subindex in subindexes), strict=True)
        self.norm_range = NormRange(min(lows), medians[0], max(highs))
        self._tied_rows: TiedRows | None = None
        self._samples: list[RowSample] | None = None

    @property
    def has_leaf_planes(self) -> bool:
        return any(segment.leaf_planes.is_set for _, segment in self._anchored_segments)

    def derive_lazy_arrays(self, thread_count: int, cancellation: Cancellation) -> None:
        """Derive the missing leaf planes and row copies, unless another thread is deriving them."""
        for partition, segment in self._anchored_segments:
            arguments = partition, segment, thread_count, cancellation
            segment.leaf_planes.derive_target(partial(derive_leaf_planes, *arguments))
            if segment.source is None and needs_row_copies(partition):
                segment.row_copies.derive_target(partial(derive_row_copies, *arguments))

    def get_tied_rows(self, cancellation: Cancellation) -> TiedRows:
        if self._tied_rows is None:
            self._tied_rows = TiedRows(self.rows.segments, cancellation)
        return self._tied_rows

    def get_samples(self, cancellation: Cancellation) -> list[RowSample]:
        if self._samples is None:
            self._samples = draw_samples(self.rows.segments, cancellation)
        return self._samples


def get_scopes(subindexes: Sequence[Subindex]) -> list[Scope]:
    """Return one scope for each stratum of `subindexes`, cached until one of them is freed."""
    key, scopes = tuple(map(id, subindexes)), _scopes
    if (entry := scopes.get(key)) is None:
        references = [
            weakref.ref(subindex, lambda _: scopes.pop(key, None)) for subindex in subindexes
        ]
        entry = scopes.setdefault(key, (list(map(Scope, group_subindexes(subindexes))), references))
    return entry[0]
