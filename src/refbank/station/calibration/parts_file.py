"""The patches of the calibration parts on disk: a file of raw float32 rows, and a copy of it."""

from __future__ import annotations

import contextlib
import logging
import secrets
import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import ArrayLike, NDArray

from refbank.errors import UnavailableError
from refbank.images.measures import ImageMeasures
from refbank.station.calibration.part_shapes import check_calibration_shapes, convert_to_part
from refbank.system.files import AtomicFile, delete_unused_file, is_media_error
from refbank.vectors import Vectors, convert_to_rows

_SUFFIXES = (".parts", ".calibration-copy")
_CHUNK_BYTES = 2**20

MeasuredPart = tuple[ArrayLike, ImageMeasures | None]  # its patches, and the measures of its image

logger = logging.getLogger(__name__)


class CorruptPartsError(UnavailableError):
    """Neither the file of the calibration parts nor its copy is intact."""


class PartsFile(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    digest: str
    dimension: int
    patch_counts: list[int]
    images: dict[int, ImageMeasures] = {}  # by part index; empty before release 0.7.0

    def list_paths(self, directory: Path) -> list[Path]:
        return [(directory / self.name).with_suffix(suffix) for suffix in _SUFFIXES]


def write_parts(
    output: AtomicFile, parts: Iterable[MeasuredPart], dimension: int, min_patch_count: int | None
) -> PartsFile:
    """The caller commits `output` under the returned name."""
    hasher, patch_counts, shapes, images = blake3(), [], {}, {}
    for index, (value, image) in enumerate(parts):
        if image is not None:
            images[index] = image
        name = f"normal_parts[{index}]"
        part = convert_to_part(value, name)
        rows, shapes[name] = convert_to_rows(part, dimension, name=name), part.shape
        output.write(rows.data.cast("B"))
        hasher.update(rows.data.cast("B"))
        patch_counts.append(len(rows))
    check_calibration_shapes(shapes, min_patch_count)
    return PartsFile(
        name=secrets.token_hex(8) + _SUFFIXES[0],
        digest=hasher.hexdigest(),
        dimension=dimension,
        patch_counts=patch_counts,
        images=images,
    )


def delete_unused_parts(directory: Path, used_files: Iterable[PartsFile]) -> None:
    used_paths = {path for file in used_files for path in file.list_paths(directory)}
    for path in {p for suffix in _SUFFIXES for p in directory.glob(f"*{suffix}")} - used_paths:
        delete_unused_file(path)


def _read_chunks(path: Path) -> Iterator[bytes]:
    """A memory map would end the process with SIGBUS if the file were truncated or unreadable."""
    with path.open("rb") as source:
        while chunk := source.read(_CHUNK_BYTES):
            yield chunk


def _is_intact(path: Path, digest: str) -> bool:
    hasher = blake3()
    try:
        for chunk in _read_chunks(path):
            hasher.update(chunk)
    except OSError as error:
        if not isinstance(error, FileNotFoundError) and not is_media_error(error):
            raise
        return False
    return hasher.hexdigest() == digest


def list_intact_paths(directory: Path, file: PartsFile) -> list[Path]:
    return [path for path in file.list_paths(directory) if _is_intact(path, file.digest)]


def repair_parts(directory: Path, file: PartsFile) -> Path:
    """Return an intact path of `file`, and replace the other one if it is missing or corrupt."""
    if not (intact_paths := list_intact_paths(directory, file)):
        raise CorruptPartsError(
            f"{directory / file.name} and its copy are missing or corrupt; call "
            "calibrate_threshold or import_calibration"
        )
    for path in set(file.list_paths(directory)) - set(intact_paths):
        try:
            output = AtomicFile(directory)
            try:
                for chunk in _read_chunks(intact_paths[0]):
                    output.write(chunk)
                output.commit(path)
            finally:
                output.discard()
        except OSError as error:  # A full disk must not stop the line.
            logger.error("cannot copy %s to %s: %s", intact_paths[0], path, error)
    return intact_paths[0]


class PartsReader:
    """Verifies each row that it reads, and repairs the file if one is wrong. Not thread-safe."""

    def __init__(self, directory: Path, file: PartsFile) -> None:
        self._directory, self._file, self._path = directory, file, repair_parts(directory, file)
        self._checksums, hasher = np.empty(sum(file.patch_counts), np.uint32), blake3()
        with self._path.open("rb") as source:
            for index in range(len(self._checksums)):
                hasher.update(row := source.read(4 * file.dimension))
                self._checksums[index] = zlib.crc32(row)
        if hasher.hexdigest() != file.digest:
            raise UnavailableError(f"{self._path} changed while it was read")

    def _read_verified_rows(self, indices: NDArray[np.intp]) -> Vectors:
        rows = np.empty((len(indices), self._file.dimension), np.float32)
        with self._path.open("rb") as source:
            for index, row in zip(indices.tolist(), rows, strict=True):
                source.seek(index * row.nbytes)
                byte_count = source.readinto(row.data)
                if byte_count < row.nbytes or zlib.crc32(row.data) != self._checksums[index]:
                    raise OSError(f"row {index} of {self._path} is missing or corrupt")
        return rows

    def find_common_rows(self, rows: Vectors, min_part_count: int) -> NDArray[np.bool_]:
        """Return which of `rows` are bit for bit in `min_part_count` parts. It is thread-safe."""
        checksums = np.array([zlib.crc32(row.tobytes()) for row in rows], np.uint32)
        indices = np.flatnonzero(np.isin(self._checksums, checksums))
        part_indices = np.cumsum(self._file.patch_counts).searchsorted(indices, "right")
        is_common = np.zeros(len(rows), np.bool_)
        for checksum in np.unique(self._checksums[indices]):
            is_match = self._checksums[indices] == checksum
            if len(np.unique(part_indices[is_match])) >= min_part_count:
                with contextlib.suppress(OSError):  # The next calibration repairs the file.
                    is_common |= (rows == self._read_verified_rows(indices[is_match][:1])).all(1)
        return is_common

    def read_rows(self, indices: NDArray[np.intp]) -> Vectors:
        try:
            return self._read_verified_rows(indices)
        except OSError as error:
            logger.error("repairing the calibration parts from their copy: %s", error)
        self._path = repair_parts(self._directory, self._file)
        return self._read_verified_rows(indices)
