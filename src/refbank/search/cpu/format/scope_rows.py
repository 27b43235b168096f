"""Reads the rows of several segments, which are numbered through all of them, in blocks."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from refbank.search.cpu.format.partition import Indices
from refbank.search.cpu.format.row_source import count_read_rows, read_block
from refbank.search.cpu.format.segment import Segment
from refbank.search.cpu.runtime.cancellation import Cancellation
from refbank.vectors import VectorIds, Vectors


@dataclass(frozen=True)
class RowBlock:
    """The rows `row_ids` of `segment` or its source. `requests[i]` is for row `request_rows[i]`."""

    segment: Segment
    row_ids: VectorIds
    requests: Indices
    request_rows: Indices

    def read_rows(self, cancellation: Cancellation) -> Vectors:
        if (source := self.segment.source) is None:
            return self.segment.vectors[self.segment.find_rows(self.row_ids)[1]]
        return read_block(source, self.row_ids, self.segment.vectors.shape[1], cancellation)


class ScopeRows:
    def __init__(self, segments: Sequence[Segment]) -> None:
        self.segments = segments
        self.starts = np.cumsum([0, *(len(segment.row_ids) for segment in segments)])
        self.position_count = int(self.starts[-1])
        self.are_resident = all(segment.source is None for segment in segments)
        self._max_block_size = count_read_rows(segments[0].vectors.shape[1])
        # Segments with one source share their reads.
        self._groups: dict[int, list[int]] = {}
        for number, segment in enumerate(segments):
            owner = segment if segment.source is None else segment.source
            self._groups.setdefault(id(owner), []).append(number)

    def split_blocks(self, positions: Indices, size: int) -> list[RowBlock]:
        """Return blocks of at most `size` requests, which are the indices of live `positions`."""
        order, size, blocks = np.argsort(positions), min(size, self._max_block_size), []
        positions = positions[order]
        ends = np.searchsorted(positions, self.starts).tolist()
        for numbers in self._groups.values():
            ranges = {n: slice(*ends[n : n + 2]) for n in numbers if ends[n] < ends[n + 1]}
            if not ranges:
                continue
            row_ids = np.concatenate(
                [self.segments[n].row_ids[positions[r] - self.starts[n]] for n, r in ranges.items()]
            )
            by_id = np.argsort(row_ids)
            requests = np.concatenate([order[r] for r in ranges.values()])[by_id]
            row_ids, segment = row_ids[by_id], self.segments[numbers[0]]
            is_new = np.ones(len(row_ids), np.bool_)
            is_new[1:], is_new[::size] = row_ids[1:] != row_ids[:-1], True
            for start in range(0, len(row_ids), size):
                block = slice(start, start + size)
                rows = is_new[block].cumsum() - 1
                blocks.append(
                    RowBlock(segment, row_ids[block][is_new[block]], requests[block], rows)
                )
        return blocks
