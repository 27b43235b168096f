"""A calibration and the known defects as one ZIP file, which moves them to a replacement PC."""

from __future__ import annotations

import contextlib
import dataclasses
import io
import shutil
import zipfile
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import IO

import msgspec
import numpy as np

from refbank.errors import ConflictError, InvalidInputError, NotFoundError
from refbank.formats import decode_record
from refbank.protocol.limits import MAX_SHARED_CALIBRATION_BYTES, validate_name
from refbank.protocol.part_type_ids import get_part_type_name, parse_generation
from refbank.station.calibration.calibrator import read_stored_calibration
from refbank.station.calibration.parts_file import MeasuredPart, PartsFile, list_intact_paths
from refbank.station.calibration.threshold_rule import Calibration
from refbank.station.database import Properties
from refbank.station.inspection.defect_files import DefectFiles, KnownDefect
from refbank.system.files import open_private_file
from refbank.vectors import Vectors

EXPORT_FORMAT_VERSION = 1
_HEADER_NAME, _PARTS_NAME = "calibration.json", "parts.f32"
_MAX_HEADER_BYTES = 2**26  # 200 known defects of 4,096 dimensions take 36 MB.


class ExportHeader(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int
    part_type_id: str
    station_id: str
    extractor_id: str | None
    calibration: Calibration
    parts: PartsFile  # describes the member "parts.f32"; its name is unused
    defects: dict[str, KnownDefect]  # by ID; each has the member "defects/ID.f32"


@dataclasses.dataclass(frozen=True)
class Export:
    """An open file whose checksums are verified."""

    header: ExportHeader
    archive: zipfile.ZipFile

    def read_parts(self) -> Iterator[MeasuredPart]:
        dimension, images = self.header.parts.dimension, self.header.parts.images
        with self.archive.open(_PARTS_NAME) as source:
            for index, patch_count in enumerate(self.header.parts.patch_counts):
                content = source.read(4 * patch_count * dimension)
                yield (
                    np.frombuffer(content, "<f4").reshape(patch_count, dimension),
                    images.get(index),
                )

    def read_defects(self) -> Iterator[tuple[str, KnownDefect, Vectors]]:
        for defect_id, defect in self.header.defects.items():
            content = self.archive.read(_format_defect_name(defect_id))
            yield defect_id, defect, np.frombuffer(content, "<f4").reshape(-1, defect.dimension)


def _format_defect_name(defect_id: str) -> str:
    return f"defects/{validate_name(defect_id, 'defect_id')}.f32"


def _get_part_type_id(properties: Properties) -> str:
    return properties.part_type_id or properties.part_type


def _omit_first_suffix(part_type_id: str) -> str:
    """A calibration is valid for a name's first part type in any cluster, such as a rebuilt one."""
    name = get_part_type_name(part_type_id)
    return name if parse_generation(name, part_type_id) == 1 else part_type_id


def _write_export(
    directory: Path, properties: Properties, output: IO[bytes], *, is_shared: bool = False
) -> Calibration:
    stored = read_stored_calibration(directory)
    if stored is None or not (paths := list_intact_paths(directory, stored[1])):
        raise NotFoundError(f"state_directory={directory} holds no intact calibration")
    calibration, parts, _ = stored
    if is_shared and (size := paths[0].stat().st_size) > MAX_SHARED_CALIBRATION_BYTES - 2**20:
        raise InvalidInputError(
            f"the calibration parts have {size} bytes, and a shared calibration at most "
            f"{MAX_SHARED_CALIBRATION_BYTES}; copy the file from export_calibration instead"
        )
    files, defects = DefectFiles(directory), {}
    with zipfile.ZipFile(output, "w") as archive:
        with (
            paths[0].open("rb") as source,
            archive.open(_PARTS_NAME, "w", force_zip64=True) as target,
        ):
            shutil.copyfileobj(source, target, 2**20)
        for defect_id in () if is_shared else files.list_defect_ids():
            if (item := files.read_defect(defect_id)) is None:
                raise InvalidInputError(
                    f"the stored defect_id={defect_id!r} is corrupt; add it again or remove it"
                )
            defects[defect_id] = item[0]
            archive.writestr(_format_defect_name(defect_id), item[1].tobytes())
        header = ExportHeader(
            format_version=EXPORT_FORMAT_VERSION,
            part_type_id=_get_part_type_id(properties),
            station_id=properties.station_id,
            extractor_id=properties.extractor_id,
            calibration=calibration,
            parts=parts,
            defects=defects,
        )
        if len(encoded := msgspec.json.encode(header)) > _MAX_HEADER_BYTES:
            raise InvalidInputError(
                f"the description of {len(parts.patch_counts)} calibration parts and "
                f"{len(defects)} known defects has {len(encoded)} bytes; an import reads at most "
                f"{_MAX_HEADER_BYTES}"
            )
        archive.writestr(_HEADER_NAME, encoded)
    return calibration


def export_to_file(directory: Path, properties: Properties, path: Path) -> Calibration:
    """Export the state in `directory`, which a Station may be using, atomically and privately."""
    if not path.absolute().parent.is_dir():
        raise InvalidInputError(f"cannot write {path}: its directory does not exist")
    with open_private_file(path, is_spooled=True) as output:
        return _write_export(directory, properties, output)


def create_shared_export(directory: Path, properties: Properties) -> bytes:
    """Omit the known defects. The gate protects them already, and each copy would register them."""
    _write_export(directory, properties, output := io.BytesIO(), is_shared=True)
    return output.getvalue()


def check_origin(header: ExportHeader, properties: Properties, allow_other_station: bool) -> None:
    """Refuse parts that say nothing about this station's scores."""
    for name, found, expected in (
        (
            "part_type_id",
            _omit_first_suffix(header.part_type_id),
            _omit_first_suffix(_get_part_type_id(properties)),
        ),
        ("extractor_id", header.extractor_id, properties.extractor_id),
        ("dimension", header.parts.dimension, properties.dimension),
    ):
        if found != expected:
            raise ConflictError(
                f"the calibration is for {name}={found!r}, but this station has {expected!r}; "
                "call calibrate_threshold with new parts"
            )
    if header.station_id != properties.station_id and not allow_other_station:
        raise ConflictError(
            f"the calibration is from station_id={header.station_id!r}, not "
            f"{properties.station_id!r}. It is valid only for the same camera, lens and lighting; "
            "if those are unchanged, pass allow_other_station"
        )


def _read_header(archive: zipfile.ZipFile, name: str) -> ExportHeader:
    with archive.open(_HEADER_NAME) as source:
        encoded = source.read(_MAX_HEADER_BYTES)
    header = decode_record(encoded, ExportHeader, EXPORT_FORMAT_VERSION, name)
    counts, size = header.parts.patch_counts, archive.getinfo(_PARTS_NAME).file_size
    if min(counts, default=0) < 1 or size != 4 * sum(counts) * header.parts.dimension:
        raise zipfile.BadZipFile(f"{_PARTS_NAME} does not match {_HEADER_NAME}")
    for defect_id in header.defects:
        archive.getinfo(_format_defect_name(defect_id))
    if (corrupt_name := archive.testzip()) is not None:
        raise zipfile.BadZipFile(f"the checksum of {corrupt_name} is wrong")
    return header


@contextlib.contextmanager
def open_export(file: Path | IO[bytes]) -> Iterator[Export]:
    name = str(file) if isinstance(file, Path) else "the input"
    with contextlib.ExitStack() as stack:
        try:
            archive = stack.enter_context(zipfile.ZipFile(file))
            header = _read_header(archive, name)
        except (zipfile.BadZipFile, zlib.error, EOFError, KeyError) as error:
            raise InvalidInputError(f"{name} is no intact calibration export: {error}") from error
        yield Export(header, archive)
