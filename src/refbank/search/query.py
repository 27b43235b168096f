"""Splits a search into kernel calls and threads, and implements the verdict mode."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from refbank.search.cascade import search_batch
from refbank.search.layout import PART
from refbank.search.part import Part
from refbank.search.partition import Indices, sort_labels
from refbank.search.structs import Struct, create_struct
from refbank.search.threads import map_in_threads
from refbank.search.workspace import BATCH_QUERIES, SEARCH, borrow_workspace
from refbank.vectors import Distances, VectorIds, Vectors

MIN_THREAD_QUERIES = 16
MIN_VERDICT_QUERIES = 8


@dataclass(frozen=True)
class Search:
    """One search over at least one part. Its methods lower `distances` and set `row_ids`."""

    parts: Sequence[Part]
    patches: Vectors
    distances: Distances
    row_ids: VectorIds
    excluded_row_ids: VectorIds
    thread_count: int

    def find_nearest(
        self,
        selection: Indices | None = None,
        *,
        sufficient_distance: float = 0.0,
        is_seed_only: bool = False,
    ) -> None:
        """Search for the patches in `selection`, or for all.

        A result is only an upper bound if it is below `sufficient_distance` or `is_seed_only`.
        """
        parts = Struct(PART, [part.record for part in self.parts])
        column_count = sum(part.column_count for part in self.parts)
        plane_column_count = max(part.plane_column_count for part in self.parts)
        width = self.parts[0].partition.width

        def run_batch(batch: Indices | slice) -> None:
            distances, row_ids = self.distances[batch], self.row_ids[batch]
            with borrow_workspace(width, column_count, plane_column_count) as workspace:
                create_struct(
                    SEARCH,
                    workspace=workspace,
                    part_count=len(self.parts),
                    parts=parts,
                    column_count=column_count,
                    dimension=self.patches.shape[1],
                    patches=self.patches[batch],
                    patch_count=len(distances),
                    distances=distances,
                    row_ids=row_ids,
                    excluded_row_ids=self.excluded_row_ids[batch],
                    sufficient_distance=sufficient_distance,
                    is_seed_only=is_seed_only,
                ).run_kernel(search_batch)
            self.distances[batch], self.row_ids[batch] = distances, row_ids

        map_in_threads(run_batch, self._split_batches(selection), self.thread_count)

    def _split_batches(self, selection: Indices | None) -> Sequence[Indices | slice]:
        """Return batches of patches that are near each other, so that they share leaf reads."""
        count = len(self.patches if selection is None else selection)
        batch_count = max(
            -(-count // BATCH_QUERIES), min(self.thread_count, count // MIN_THREAD_QUERIES)
        )
        if batch_count <= 1:
            return [slice(None) if selection is None else selection]
        if sum(len(part.partition.cells) for part in self.parts) == 1:
            batches = np.array_split(np.arange(count), batch_count)
            if selection is None:
                return [slice(batch[0], batch[-1] + 1) for batch in batches]
            return [selection[batch] for batch in batches]
        patches = self.patches if selection is None else self.patches[selection]
        labels, scores, first_label = np.zeros(count, np.int64), np.full(count, np.inf), 0
        for part in self.parts:
            cells, cell_scores = part.partition.center_codes.find_nearest(
                patches, self.thread_count
            )
            is_nearer = cell_scores < scores
            labels[is_nearer] = first_label + cells[is_nearer]
            scores[is_nearer] = cell_scores[is_nearer]
            first_label += part.column_count
        order = sort_labels(labels)
        return np.array_split(order if selection is None else selection[order], batch_count)

    def find_farthest(self, top_count: int) -> None:
        """Make the `top_count` largest nearest distances exact.

        A patch is dropped as soon as any row is nearer to it than `top_count` exact distances.
        """
        self.find_nearest(is_seed_only=True)
        order = np.argsort(-self.get_results(), kind="stable")
        first, others = np.split(order, [max(2 * top_count, MIN_VERDICT_QUERIES)])
        self.find_nearest(first)
        threshold = float(np.sort(self.get_results()[first])[-top_count])
        others = others[self.get_results()[others] >= threshold]
        self.find_nearest(others, sufficient_distance=threshold)

    def get_results(self) -> Distances:
        """Return the distances, with infinity for the patches that have no row yet."""
        return np.where(self.row_ids < 0, np.inf, self.distances)
