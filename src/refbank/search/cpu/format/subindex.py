"""A partition with the segments that are encoded in it."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Any, NamedTuple

import numpy as np

from refbank.compute.structs import Struct, allocate_aligned
from refbank.forks import cached_property
from refbank.search.cpu.format.layout import (
    COARSE_BASES,
    LEAF_ROWS,
    PLANES,
    SEPARATORS,
)
from refbank.search.cpu.format.partition import Partition
from refbank.search.cpu.format.planes import Planes
from refbank.search.cpu.format.segment import Segment, encode_segment
from refbank.search.cpu.indexing.ordering import choose_round_count
from refbank.search.cpu.indexing.strata import NormRange
from refbank.search.cpu.indexing.training import train_partition
from refbank.search.cpu.runtime.cancellation import Cancellation
from refbank.vectors import VectorIds, Vectors

# A segment or subindex is this many times smaller than its predecessor, or is merged with it.
SIZE_RATIO = 4
MAX_OUTLIER_ROWS = 4096


class MergeLimits(NamedTuple):
    """Parts below `min_row_count` are merged with any added rows, and none beyond the maximum."""

    min_row_count: int
    max_row_count: int

    def permit_merge(self, row_count: int, added_count: int) -> bool:
        is_small = row_count < max(SIZE_RATIO * added_count, self.min_row_count)
        return is_small and added_count > 0 and row_count + added_count <= self.max_row_count


@dataclass(frozen=True, eq=False)
class Subindex:
    """The first segment holds the rows that the partition was trained on."""

    partition: Partition
    segments: tuple[Segment, ...]
    planes: Planes | None

    @classmethod
    def build(
        cls,
        vectors: Vectors,
        row_ids: VectorIds,
        thread_count: int,
        query_count: float = np.inf,
        query_sample: Vectors | None = None,
    ) -> Subindex:
        """Train a partition on at least one row, and encode the rows."""
        partition, labels, clusters = train_partition(
            vectors, query_count, thread_count, query_sample
        )
        round_count = choose_round_count(len(vectors), query_count)
        segment = encode_segment(
            partition, vectors, row_ids, labels, thread_count, clusters, round_count
        )
        if clusters is None:
            return cls(partition, (segment,), None)
        return cls(partition, (segment,), Planes.encode(segment, 0, thread_count, query_sample))

    @property
    def plane_column_count(self) -> int:
        """The padded number of the centers among which a query chooses its hyperplanes."""
        owner = self.planes or self.partition.separators
        return owner.center_codes.block_count * LEAF_ROWS if owner else 0

    @property
    def live_count(self) -> int:
        return sum(segment.live_count for segment in self.segments)

    @cached_property
    def norm_range(self) -> NormRange:
        """The extremes of all segments, and the median of the first."""
        lows, medians, highs = np.array([segment.norm_range for segment in self.segments]).T
        return NormRange(float(lows.min()), float(medians[0]), float(highs.max()))

    @property
    def column_count(self) -> int:
        return self.partition.center_codes.block_count * LEAF_ROWS

    @cached_property
    def record(self) -> dict[str, Any]:
        """The fields of `layout.SUBINDEX`, except for `segments` and the two numbers."""
        center_codes, separators = self.partition.center_codes, self.partition.separators
        radii = allocate_aligned(self.column_count, np.float32)
        row_radii = np.max([segment.radii for segment in self.segments], axis=0)
        if not separators:
            radii[: len(row_radii)] = row_radii + center_codes.errors
        supports = [segment.supports for segment in self.segments if segment.supports is not None]
        residual_radii = np.max([s.measure_residual_radii() for s in self.segments], axis=0)
        return {
            "partition": self.partition.struct,
            "center_codes": center_codes.struct,
            "radii": radii,
            "row_radii": row_radii,
            "segment_count": len(self.segments),
            "plane_cell": self.planes.cell[0] if self.planes else -1,
            "planes": self.planes.struct if self.planes else Struct(PLANES, []),
            "has_separators": separators is not None,
            "separators": separators.struct if separators else Struct(SEPARATORS, []),
            "supports": np.max(supports, axis=0) if supports else np.empty(0, np.float32),
            "coarse_bases": self.partition.coarse_bases or Struct(COARSE_BASES, []),
            "residual_radii": residual_radii,
        }

    def add_rows(
        self,
        vectors: Vectors,
        row_ids: VectorIds,
        thread_count: int,
        merge_limits: MergeLimits,
        cancellation: Cancellation,
    ) -> tuple[Subindex, Vectors, VectorIds]:
        """Return the subindex with the rows that fit its cells, and the rows that need other cells.

        The new last segment absorbs smaller added segments, whose rows may be returned too.
        """
        labels, fits = self.partition.assign_rows(vectors, thread_count)
        segments = list(self.segments)
        while len(segments) > 1 and merge_limits.permit_merge(
            segments[-1].live_count, int(np.count_nonzero(fits))
        ):
            segment = segments.pop()
            labels = np.concatenate([segment.get_labels(segment.get_live_positions()), labels])
            fits = np.concatenate([np.ones(segment.live_count, np.bool_), fits])
            vectors, row_ids = collect_rows([segment], vectors, row_ids, cancellation)
        # The widest cell accepts nearly any row. If it more than doubles, they are new clusters.
        trained_count = segments[0].chunks["leaf_count"][0] * LEAF_ROWS
        if np.count_nonzero(labels == 0) > max(trained_count, MAX_OUTLIER_ROWS):
            fits &= labels != 0
        if fits.any():
            kept = slice(None) if fits.all() else fits
            rows = vectors[kept], row_ids[kept], labels[kept]
            segments.append(encode_segment(self.partition, *rows, thread_count))
        return replace(self, segments=tuple(segments)), vectors[~fits], row_ids[~fits]


def group_subindexes(subindexes: Sequence[Subindex]) -> list[list[Subindex]]:
    """Return the subindexes of each stratum, in their given order."""
    strata: list[list[Subindex]] = []
    for subindex in subindexes:
        for stratum in strata:
            if stratum[0].norm_range.accept_norms(subindex.norm_range.median):
                stratum.append(subindex)
                break
        else:
            strata.append([subindex])
    return strata


def list_segments(subindexes: Sequence[Subindex]) -> list[Segment]:
    return [segment for subindex in subindexes for segment in subindex.segments]


def collect_rows(
    segments: Sequence[Segment], vectors: Vectors, row_ids: VectorIds, cancellation: Cancellation
) -> tuple[Vectors, VectorIds]:
    """Return the live rows of `segments` followed by the given rows."""
    live = [(segment, segment.get_live_positions()) for segment in segments]
    return (
        np.concatenate(
            [*(segment.read_vectors(rows, cancellation) for segment, rows in live), vectors]
        ),
        np.concatenate([*(segment.row_ids[positions] for segment, positions in live), row_ids]),
    )
