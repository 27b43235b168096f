"""The bound on the patches that stations withhold. docs/proofs/coverage.md explains it."""

from __future__ import annotations

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from refbank.protocol.manifests import Manifest
from refbank.protocol.stations import UNKNOWN_RESIDUAL_RADIUS

_FLOAT32_ERROR = 2e-6  # of the scores and the threshold that a station compares


@dataclass(frozen=True)
class ResidualBound:
    radius: float  # of the contributors that state one
    is_complete: bool  # False if a contribution of the bank has an unknown residual radius

    def compute_raw_patch_factor(self, coverage_radius: float, separation: float) -> float | None:
        """Return the certified factor over all raw patches, or None if nothing bounds it.

        `separation` is 0 until the bank is full.
        """
        if not self.is_complete or separation == 0:
            return None
        return 2 * max(1.0, (coverage_radius + self.radius) / separation)


def compute_residual_bound(
    residuals: NDArray[np.float64],
    is_retracted: NDArray[np.bool_],
    base: Manifest | None,
    filter_threshold: float,
    retraction_gap: float,
) -> ResidualBound:
    """Bound the distance from any withheld patch to an acknowledged vector.

    `residuals` and `is_retracted` describe each contribution.

    A station whose patches are all covered reports nothing, so every filter threshold counts. A
    report is never superseded: the next one under its station ID may come from another disk.
    """
    is_unknown = residuals >= UNKNOWN_RESIDUAL_RADIUS
    threshold = max(filter_threshold, base.filter_threshold if base else 0.0)
    radius = max(
        float(residuals.max(initial=0.0, where=~is_unknown)),
        threshold * (1 + _FLOAT32_ERROR),
        base.residual_radius - base.retraction_gap if base else 0.0,
    )
    return ResidualBound(
        radius=radius + retraction_gap if radius else 0.0,
        is_complete=not (is_unknown & ~is_retracted).any(),
    )
