"""Home cells: a shortcut past the scan of all centers, for banks of well-separated clusters.

A cell's exclusion radius is the distance from its center to the nearest row of any other cell.
A patch guesses its home cell from a short sketch. If its distance to that center plus its nearest
distance in that cell is below that radius, the triangle inequality rules out every other cell.
"""

from __future__ import annotations

import numpy as np
from numpy.typing import NDArray

from refbank.compute.compiler import compile_function
from refbank.compute.simd import create_zeros, load_vector, store_vector
from refbank.compute.structs import Struct, StructPointer, create_struct
from refbank.search.cpu.format.centers import (
    CENTER_BATCH_ROWS,
    CenterCodes,
    find_minimum_index,
    score_centers,
)
from refbank.search.cpu.format.layout import HOMES, LEAF_ROWS, SKETCH_AXES
from refbank.search.cpu.format.partition import Indices
from refbank.vectors import Vectors

NO_HOMES = create_struct(
    HOMES,
    count=0,
    center_codes=Struct(HOMES.fields["center_codes"], []),
    columns=np.empty(0, np.int64),
    exclusion_radii=np.empty(0, np.float32),
)


def encode_homes(
    centers: Vectors, columns: Indices, exclusion_radii: NDArray[np.float64]
) -> Struct:
    """Return `layout.HOMES` for at least one cell of at least `SKETCH_AXES` dimensions."""
    blocks = centers[:, : centers.shape[1] & -SKETCH_AXES].reshape(len(centers), -1, SKETCH_AXES)
    return create_struct(
        HOMES,
        count=len(centers),
        center_codes=CenterCodes.encode(blocks.mean(axis=1)).struct,
        columns=columns,
        exclusion_radii=exclusion_radii.astype(np.float32),
    )


@compile_function
def guess_homes(search: StructPointer, start: int, end: int) -> None:
    """Set these queries' `home_column` and `exclusion_radius` from the nearest center sketch."""
    workspace, homes, dimension = search.workspace, search.homes, search.dimension
    scores = workspace.shared.center_scores  # The thread's own, which no round reads yet.
    stride = homes.center_codes.block_count * LEAF_ROWS
    sketches, buffers = workspace.sketches, workspace.center_buffers
    factor = np.float32(1 / (dimension // SKETCH_AXES))
    for first in range(start, end, CENTER_BATCH_ROWS):
        count = min(CENTER_BATCH_ROWS, end - first)
        for index in range(count):
            patch, total = search.patches + (first + index) * dimension, create_zeros(SKETCH_AXES)
            for axis in range(0, dimension & -SKETCH_AXES, SKETCH_AXES):
                total += load_vector(patch + axis, SKETCH_AXES)
            store_vector(sketches + index * SKETCH_AXES, total * factor)
        score_centers(homes.center_codes, sketches, buffers.numbers, count, buffers, scores, stride)
        for index in range(count):
            query = workspace.queries[first + index]
            home = find_minimum_index(scores + index * stride, stride)
            query.home_column, query.exclusion_radius = (
                homes.columns[home],
                homes.exclusion_radii[home],
            )
