"""Hyperplanes that separate each component from each cell, where balls overlap too much.

A separator's normal points from the cell's center to the component's mean, but avoids the axes
along which the cell's rows vary. Its support is the largest height of any of those rows. A query
uses the separators of its own component.
"""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from refbank.compute.structs import (
    Struct,
    allocate_aligned,
    create_struct,
)
from refbank.forks import cached_property
from refbank.search.cpu.format.centers import (
    CenterCodes,
)
from refbank.search.cpu.format.layout import (
    CODE_OFFSET,
    ROW_CODE_LIMIT,
    SEPARATORS,
    count_blocks,
)
from refbank.search.cpu.format.projection import (
    ABSOLUTE_MARGIN,
    ROUND_DOWN,
)
from refbank.vectors import Vectors

# Exceeds the error of a float32 product of 4,096 elements with a unit vector, in any order.
HEIGHT_MARGIN = 2.0**-11
HEIGHT_BATCH_ROWS = 2048
BLOCK_CELLS = 16


@dataclass(frozen=True)
class Separators:
    """The arrays of `layout.SEPARATORS`. Heights are measured from `robust_codes.origin`."""

    center_codes: CenterCodes
    robust_codes: CenterCodes
    component_cells: NDArray[np.int64]
    normals: NDArray[np.uint8]
    scales: NDArray[np.float32]

    @classmethod
    def encode(
        cls,
        sites: CenterCodes,
        robust_sites: CenterCodes,
        component_cells: NDArray[np.int64],
        cell_count: int,
        cell_normals: Iterable[NDArray[np.float64]],
    ) -> Separators:
        """Quantize each cell's normals of any length, which have shape (component, dimension)."""
        count, block_count = len(component_cells), count_blocks(cell_count, BLOCK_CELLS)
        normals = allocate_aligned(count * block_count * BLOCK_CELLS * len(sites.origin), np.uint8)
        normals = normals.reshape(count, block_count, -1, BLOCK_CELLS, 4)
        scales = np.zeros((count, block_count * BLOCK_CELLS), np.float32)
        codes = np.zeros((count, len(sites.origin)))
        for cell, values in enumerate(cell_normals):
            magnitudes = np.maximum(np.abs(values).max(axis=1, keepdims=True), 1e-100)
            codes[:, : sites.dimension] = np.rint(values / magnitudes * ROW_CODE_LIMIT)
            block, lane = divmod(cell, BLOCK_CELLS)
            normals[:, block, :, lane] = (codes + CODE_OFFSET).reshape(count, -1, 4)
            scales[:, cell] = ROUND_DOWN / np.maximum(np.linalg.norm(codes, axis=1), 1)
        return cls(sites, robust_sites, component_cells, normals, scales)

    def decode_normals(self, cell: int) -> Vectors:
        """Return the normal of `cell` for each component; none is longer than 1."""
        (block, lane), dimension = divmod(cell, BLOCK_CELLS), self.center_codes.dimension
        codes = self.normals[:, block, :, lane].reshape(len(self.scales), -1)[:, :dimension]
        return (codes.astype(np.float32) - CODE_OFFSET) * self.scales[:, cell, None]

    def measure_supports(self, cell: int, rows: Vectors) -> NDArray[np.float32]:
        """Return for each component an upper bound on the heights of the `rows` of `cell`."""
        normals, dimension = self.decode_normals(cell), rows.shape[1]
        supports = np.full(len(normals), -np.inf, np.float32)
        for start in range(0, len(rows), HEIGHT_BATCH_ROWS):
            offsets = rows[start : start + HEIGHT_BATCH_ROWS] - self.robust_codes.origin[:dimension]
            norm = np.sqrt(np.einsum("ij,ij->i", offsets, offsets).max())
            margin = HEIGHT_MARGIN * norm + ABSOLUTE_MARGIN
            supports = np.maximum(supports, (offsets @ normals.T).max(axis=0) + margin)
        return supports

    def serialize_sites(self) -> bytes:
        """Shards that were built from one sample have equal sites, which a search scores once."""
        owners = self.center_codes, self.robust_codes
        return b"".join(codes.origin.tobytes() + codes.blocks.tobytes() for codes in owners)

    @cached_property
    def struct(self) -> Struct:
        return create_struct(
            SEPARATORS,
            center_codes=self.center_codes.struct,
            robust_codes=self.robust_codes.struct,
            column_count=self.scales.shape[1],
            component_cells=self.component_cells,
            normals=self.normals,
            scales=self.scales,
        )
