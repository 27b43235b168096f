"""Healthy and faulty patches for the screening benchmarks."""

from pathlib import Path

import numpy as np

from refbank.simulation.mixture import PROFILES, Mixture

WORKLOAD_NAMES = [*PROFILES, "tile"]


class MixtureWorkload:
    images_per_sync = 6

    def __init__(self, profile, seed):
        self._mixture, self._other = Mixture(profile, 0, seed), Mixture(profile, 1, seed)
        self._stream_index = 0

    def sample_parts(self, station_index, count, defect_patch_count=0):
        self._stream_index += count
        streams = range(self._stream_index - count, self._stream_index)
        return np.stack(
            [self._mixture.sample_image(station_index, s, defect_patch_count) for s in streams]
        )

    def sample_test_parts(self):
        """Return calibration, normal and defective parts."""
        return self.sample_parts(0, 199), self.sample_parts(0, 200), self.sample_parts(0, 300, 3)

    def sample_rare_mode(self, rng, count):
        """Return neighboring patches of another part type."""
        patches = self._other.sample_patches(20_000, 0, int(rng.integers(2**30)))
        return patches[np.argsort(np.linalg.norm(patches - patches[0], axis=1))[:count]]


class TileWorkload:
    """Each station has its own physical tiles. Each later station has a single exposure."""

    images_per_sync = 2

    def __init__(self, directory, seed):
        self._normal = np.load(Path(directory, "tile_normal.npy"), mmap_mode="r")
        self._defective = np.load(Path(directory, "tile_defective.npy"), mmap_mode="r")
        tile_ids, self._exposures = np.load(Path(directory, "tile_normal_sources.npy"))
        self._rng = np.random.default_rng(seed)
        self._owners = self._rng.permutation(tile_ids.max() + 1)[tile_ids] % 20
        self._unused = {}

    def sample_parts(self, station_index, count):
        if len(self._unused.get(station_index, ())) < count:
            is_own = (self._owners == station_index % 6) & (self._exposures <= 3)
            if station_index >= 6:
                is_own = (self._owners < 12) & (self._exposures == 6 - station_index % 6)
            self._unused[station_index] = np.resize(
                self._rng.permutation(np.flatnonzero(is_own)), max(count, is_own.sum())
            )
        indices, self._unused[station_index] = np.split(self._unused[station_index], [count])
        return self._normal[indices]

    def sample_test_parts(self):
        held_out = self._owners >= 12
        return *(self._normal[held_out & (self._owners % 2 == i)] for i in (0, 1)), self._defective

    def sample_rare_mode(self, rng, count):
        """Return the patches around a defective tile's most unusual one."""
        patches = self._defective[rng.integers(len(self._defective))]
        center = patches[np.linalg.norm(patches - patches.mean(axis=0), axis=1).argmax()]
        return patches[np.argsort(np.linalg.norm(patches - center, axis=1))[:count]]


def create_workload(name, seed, features_directory):
    return TileWorkload(features_directory, seed) if name == "tile" else MixtureWorkload(name, seed)


def _create_noise(rng, patches):
    return rng.standard_normal(patches.shape, np.float32)


# Each maps healthy patches to those of a faulty station.
FAULTS = {
    "gain 0.001": lambda rng, patches: patches * np.float32(0.001),
    "gain 10": lambda rng, patches: patches * 10,
    "gain 255": lambda rng, patches: patches * 255,
    "gain 1000": lambda rng, patches: patches * 1000,
    "zeros": lambda rng, patches: patches * 0,
    "unit noise": _create_noise,
    # It has the mean and the variance of the features on each axis.
    "matched noise": lambda rng, patches: (
        patches.mean(axis=0) + patches.std(axis=0) * _create_noise(rng, patches)
    ),
}
