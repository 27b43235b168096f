"""The cells' bases in int8, which bound a query's distance to a cell's subspace at little cost.

With an origin o, a query q = o + u, a basis B, and the part v of `center - o` that is orthogonal to
B, that squared distance is |u|^2 - |B u|^2 - 2 u . v + |v|^2. The codes of u then serve every cell,
whereas a projection subtracts each cell's center and quantizes the offset again.
"""

from __future__ import annotations

from typing import Any

import numpy as np
from numpy.typing import NDArray

from refbank.compute.structs import Struct, allocate_aligned, create_struct
from refbank.search.cpu.format.layout import (
    COARSE_BASES,
    COARSE_CELL,
    CODE_OFFSET,
    PANEL_AXES,
    ROW_CODE_LIMIT,
    WORD_SCALE,
)
from refbank.search.cpu.format.projection import ABSOLUTE_MARGIN, RELATIVE_MARGIN
from refbank.system.blas import limit_blas_threads

_BLOCK_CELLS = 32


def encode_coarse_bases(
    cells: NDArray[Any], bases: NDArray[np.int16], offsets: NDArray[np.float64]
) -> Struct | None:
    """Return `layout.COARSE_BASES`. `offsets` are the padded centers, less the origin."""
    has_subspace = (cells["basis_start"] >= 0) & (cells["has_residuals"] != 0)
    if np.count_nonzero(has_subspace) < 2:  # Nearly every query reaches an only cell.
        return None
    width, records = offsets.shape[1], COARSE_CELL.allocate(len(cells))
    sizes = np.where(has_subspace, (cells["rank"] + 1) * width, 0)
    records["start"] = np.where(has_subspace, np.cumsum(sizes) - sizes, -1)
    codes = allocate_aligned(sizes.sum(), np.uint8)
    for rank in np.unique(cells["rank"][has_subspace]).tolist():
        members = np.flatnonzero(has_subspace & (cells["rank"] == rank))
        for block in np.array_split(members, 1 + len(members) // _BLOCK_CELLS):
            words = np.array(
                [bases[start:][: rank * width] for start in cells["basis_start"][block]]
            )
            words = words.reshape(len(block), -1, width // 2, PANEL_AXES, 2).transpose(
                0, 1, 3, 2, 4
            )
            axes = words.reshape(-1, rank, width).astype(np.float32) / np.float32(WORD_SCALE)
            with limit_blas_threads():
                fields, block_codes = _encode_block(
                    axes, offsets[block], cells["projection_error"][block]
                )
            for name, values in fields.items():
                records[name][block] = values
            for start, cell_codes in zip(records["start"][block], block_codes, strict=True):
                codes[start:][: len(cell_codes)] = cell_codes
    return create_struct(COARSE_BASES, cells=records, codes=codes)


def _encode_block(
    axes: NDArray[np.float32], offsets: NDArray[np.float64], axis_errors: NDArray[np.float32]
) -> tuple[dict[str, NDArray[Any]], NDArray[np.uint8]]:
    """Return the fields and codes of cells of one rank. `axes` has shape (cell, axis, element)."""
    count, rank, width = axes.shape
    scales = np.abs(axes).max(axis=(1, 2), keepdims=True) / np.float32(ROW_CODE_LIMIT)
    axis_codes = np.rint(axes / scales)
    differences = axis_codes * scales - axes
    # The Frobenius norm of their Gram matrix is at least the square of their spectral norm.
    gram_norms = np.linalg.norm(differences @ differences.transpose(0, 2, 1), axis=(1, 2))
    errors = 1.01 * np.sqrt(gram_norms) + axis_errors + RELATIVE_MARGIN

    normals = offsets - np.einsum("ijk,ij->ik", axes, np.einsum("ijk,ik->ij", axes, offsets))
    magnitudes = np.maximum(np.abs(normals).max(axis=1, keepdims=True), ABSOLUTE_MARGIN)
    normal_scales = (magnitudes / ROW_CODE_LIMIT).astype(np.float32)
    normal_codes = np.rint(normals / normal_scales)
    decoded = normal_codes * normal_scales
    normal_errors = np.linalg.norm(decoded - normals, axis=1)
    normal_errors += 3 * (axis_errors + RELATIVE_MARGIN) * np.linalg.norm(offsets, axis=1)

    # (|y| + e |u|)^2 <= (1 + 2 e) |y|^2 + (e / 2 + e^2) |u|^2, where y is the coarse B u.
    fields = {
        "scale": scales.ravel() * np.sqrt(1 + 2 * errors + RELATIVE_MARGIN),
        "norm_factor": 1 - errors / 2 - errors**2 - 4 * RELATIVE_MARGIN,
        "normal_scale": normal_scales.ravel(),
        "normal_error": normal_errors,
        "normal_square": np.maximum(np.linalg.norm(decoded, axis=1) - normal_errors, 0) ** 2,
    }
    panels = axis_codes.reshape(count, -1, PANEL_AXES, width // 4, 4).transpose(0, 1, 3, 2, 4)
    codes = np.hstack([panels.reshape(count, rank * width), normal_codes], dtype=np.float32)
    return fields, (codes + CODE_OFFSET).astype(np.uint8)
