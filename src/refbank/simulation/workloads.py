"""The vectors that simulated stations contribute and score."""

from __future__ import annotations

import functools
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from refbank.errors import InvalidInputError
from refbank.simulation.mixture import DIMENSION, Mixture
from refbank.simulation.scenario import Scenario
from refbank.vectors import Vectors, convert_to_rows

DEFECT_PATCH_COUNT = 40
_FIRST_PART_STREAM = 2**48  # above every upload's sequence


class Workload(Protocol):
    """Every method is a pure function of its arguments."""

    dimension: int
    extractor_id: str

    def create_fill_contribution(self, station_index: int) -> Vectors: ...

    def create_upload(self, station_index: int, sequence: int) -> Vectors: ...

    def create_part(self, station_index: int, part_index: int) -> Vectors:
        """Return one part's patches. Parts with an odd `part_index` are defective."""


class MixtureWorkload:
    def __init__(self, scenario: Scenario, part_type_index: int) -> None:
        self._scenario = scenario
        self._mixture = Mixture(scenario.profile, part_type_index, scenario.seed)
        self.dimension, self.extractor_id = DIMENSION, format_extractor_id(scenario)

    def create_fill_contribution(self, station_index: int) -> Vectors:
        return self._mixture.sample_patches(self._scenario.fill_row_count, station_index, 0)

    def create_upload(self, station_index: int, sequence: int) -> Vectors:
        row_count = self._scenario.upload_row_count
        return self._mixture.sample_patches(row_count, station_index, sequence)

    def create_part(self, station_index: int, part_index: int) -> Vectors:
        defect_patch_count = DEFECT_PATCH_COUNT * (part_index % 2)
        stream_index = _FIRST_PART_STREAM + part_index
        return self._mixture.sample_image(station_index, stream_index, defect_patch_count)


def _load_images(path: str) -> NDArray[Any]:
    try:
        images: NDArray[Any] = np.lib.format.open_memmap(path, "r")
    except (OSError, ValueError) as error:
        raise InvalidInputError(f"cannot read the .npy file {path}: {error}") from error
    if images.ndim != 3 or images.size == 0:
        raise InvalidInputError(
            f"{path} has shape {images.shape}; expected (image_count, patch_count, dimension)"
        )
    return images


class FileWorkload:
    """Real features. The normal images are split between the fill, the uploads and the parts."""

    def __init__(self, scenario: Scenario, normal_file: str, defective_file: str) -> None:
        self._scenario = scenario
        self._normal, self._defective = _load_images(normal_file), _load_images(defective_file)
        image_count, patch_count, self.dimension = self._normal.shape
        self.extractor_id = format_extractor_id(scenario)
        fill_row_count = scenario.fill_contribution_count * scenario.fill_row_count
        fill_image_count = -(-fill_row_count // patch_count)
        if fill_image_count + 2 > image_count:
            raise InvalidInputError(
                f"normal_file={normal_file} has {image_count} images; fill_contribution_count x "
                f"fill_row_count = {fill_row_count} rows need {fill_image_count}, plus 2 held out"
            )
        order = np.random.default_rng(scenario.seed).permutation(image_count)
        self._fill_images = order[:fill_image_count]
        self._part_images, self._upload_images = np.array_split(order[fill_image_count:], 2)

    def _read_rows(self, images: NDArray[np.int64], first_row: int, row_count: int) -> Vectors:
        """Read consecutive patches of `images`, wrapping around at their end."""
        positions, patches = np.divmod(first_row + np.arange(row_count), self._normal.shape[1])
        return convert_to_rows(self._normal[images[positions % len(images)], patches])

    def create_fill_contribution(self, station_index: int) -> Vectors:
        row_count = self._scenario.fill_row_count
        return self._read_rows(self._fill_images, station_index * row_count, row_count)

    def create_upload(self, station_index: int, sequence: int) -> Vectors:
        first_row = int(np.random.default_rng([station_index, sequence]).integers(2**40))
        return self._read_rows(self._upload_images, first_row, self._scenario.upload_row_count)

    def create_part(self, station_index: int, part_index: int) -> Vectors:
        rng = np.random.default_rng([self._scenario.seed, station_index, part_index])
        if part_index % 2:
            return convert_to_rows(np.array(self._defective[rng.integers(len(self._defective))]))
        return convert_to_rows(np.array(self._normal[rng.choice(self._part_images)]))


def format_extractor_id(scenario: Scenario) -> str:
    return f"{'features' if scenario.normal_file else scenario.profile}-seed-{scenario.seed}"


@functools.lru_cache(maxsize=8)  # A mixture takes 13 MB.
def load_workload(scenario: Scenario, part_type_index: int) -> Workload:
    if scenario.normal_file is not None and scenario.defective_file is not None:
        return FileWorkload(scenario, scenario.normal_file, scenario.defective_file)
    return MixtureWorkload(scenario, part_type_index)
