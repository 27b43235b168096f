"""Scales tiny rows and patches to a magnitude at which the float32 bounds tell them apart.

Multiplying by a power of two is exact, also for subnormal values. It scales each step of the
canonical float64 distance exactly, so no result changes.
"""

from __future__ import annotations

from dataclasses import dataclass

import numpy as np

from refbank.search.cpu.format.row_source import RowSource
from refbank.search.cpu.format.subindex import Subindex
from refbank.search.cpu.runtime.cancellation import Cancellation
from refbank.vectors import VectorIds, Vectors

SCALE = 2.0**80
MAX_TINY_ROW_NORM = 2.0**-40  # about 10,000 times the bounds' absolute margin
MAX_TINY_PATCH_NORM = 2.0**-30  # scaled, it is below the largest valid magnitude


def has_tiny_rows(subindex: Subindex) -> bool:
    return 0 < subindex.norm_range.high < MAX_TINY_ROW_NORM


def scale_vectors(vectors: Vectors) -> Vectors:
    return vectors * np.float32(SCALE)


@dataclass(frozen=True)
class ScaledSource:
    source: RowSource

    def read_rows(self, row_ids: VectorIds, cancellation: Cancellation, /) -> Vectors:
        return scale_vectors(self.source.read_rows(row_ids, cancellation))
