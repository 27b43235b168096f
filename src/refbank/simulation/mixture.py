"""Synthetic 256-dimension patch features, one mixture per part type.

Every array is a pure function of its arguments, so any process can regenerate any input.
"""

from __future__ import annotations

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

DIMENSION = 256
PATCHES_PER_IMAGE = 800

Vectors = NDArray[np.float32]


@dataclass(frozen=True)
class Profile:
    """Shape of a mixture. Each `*_norm` is the expected Euclidean length of that term."""

    component_count: int
    local_rank: int  # dimensions in which one component varies
    mean_norm: float
    local_norm: float
    noise_norm: float  # isotropic, in all 256 dimensions
    spectrum_decay: float  # standard deviation of global axis i is (i + 1) ** -spectrum_decay
    zipf_exponent: float  # component popularity


PROFILES = {
    # The standard stand-in: many distinct surface regions, some of them rare.
    "clustered": Profile(1024, 12, 4.0, 1.0, 0.10, 0.5, 0.8),
    # Overlapping components, close to the geometry of ResNet features of structured parts.
    "overlapping": Profile(256, 32, 1.0, 1.0, 0.25, 0.6, 0.8),
    # Fitted to ResNet features of a textured surface: cell bounds prune almost nothing.
    "diffuse": Profile(256, 128, 0.4, 1.0, 0.2, 0.6, 0.8),
    # Textbook Gaussian blobs: no structure to exploit inside a component.
    "isotropic": Profile(64, 0, 4.0, 0.0, 1.0, 0.0, 0.5),
}


class Mixture:
    """The normal variation of one part type."""

    def __init__(self, profile: str, part_type_index: int, seed: int = 0) -> None:
        self.profile = shape = PROFILES[profile]
        self._seed = (seed, part_type_index)
        rng = np.random.default_rng([*self._seed, 0])
        axis_scale = np.arange(1, DIMENSION + 1) ** -shape.spectrum_decay
        rotation = np.linalg.qr(rng.standard_normal((DIMENSION, DIMENSION)))[0]
        self._axes = (axis_scale[:, None] / np.linalg.norm(axis_scale) * rotation).astype(
            np.float32
        )

        count, rank = shape.component_count, shape.local_rank
        self._means = shape.mean_norm * self._sample_directions(rng, count)
        rank_scale = np.arange(1, rank + 1, dtype=np.float32) ** -0.5
        rank_scale *= shape.local_norm / np.sqrt(max((rank_scale**2).sum(), 1))
        bases = self._sample_directions(rng, count * rank).reshape(count, rank, DIMENSION)
        self._bases = bases * rank_scale[:, None]
        self._spreads = rng.lognormal(0.0, 0.15, count).astype(np.float32)
        self._weights = np.arange(1, count + 1) ** -shape.zipf_exponent

    def sample_patches(self, count: int, station_index: int, stream_index: int) -> Vectors:
        """Return `count` normal patches; use a new `stream_index` for each hour or image."""
        # A station sees its own skew of the components through its own camera offset.
        station_rng = np.random.default_rng([*self._seed, 1, station_index])
        weights = self._weights * station_rng.lognormal(0.0, 1.0, len(self._weights))
        camera_offset = 0.1 * self._sample_directions(station_rng, 1)

        rng = np.random.default_rng([*self._seed, 2, station_index, stream_index])
        patches = rng.standard_normal((count, DIMENSION), dtype=np.float32)
        patches *= self.profile.noise_norm / DIMENSION**0.5
        sizes = rng.multinomial(count, weights / weights.sum())
        ends = np.cumsum(sizes)
        for component in np.flatnonzero(sizes):
            block = patches[ends[component] - sizes[component] : ends[component]]
            coefficients = rng.standard_normal((len(block), self.profile.local_rank), np.float32)
            block += coefficients @ self._bases[component]
            block *= self._spreads[component]
            block += self._means[component]
        patches += camera_offset
        return patches[rng.permutation(count)]

    def sample_image(
        self, station_index: int, stream_index: int, defect_patch_count: int = 0
    ) -> Vectors:
        """Return one part's patches; the first `defect_patch_count` rows are defective."""
        patches = self.sample_patches(PATCHES_PER_IMAGE, station_index, stream_index)
        rng = np.random.default_rng([*self._seed, 3, station_index, stream_index])
        shifts = rng.standard_normal((defect_patch_count, DIMENSION), dtype=np.float32)
        patches[:defect_patch_count] += shifts * (rng.uniform(1.0, 3.0) / DIMENSION**0.5)
        return patches

    def _sample_directions(self, rng: np.random.Generator, count: int) -> Vectors:
        directions: Vectors = rng.standard_normal((count, DIMENSION), dtype=np.float32) @ self._axes
        return directions
