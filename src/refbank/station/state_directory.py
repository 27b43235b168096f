"""Opens a state directory, unless it belongs to another station or feature extractor."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator
from pathlib import Path

from refbank.errors import ConflictError
from refbank.protocol.extractors import get_model_digest
from refbank.station.calibration.calibrator import CALIBRATION_FILE_NAME
from refbank.station.database import DATABASE_FILE_NAME, Database
from refbank.system.files import AtomicFile, lock_directory


def has_features(database: Database, directory: Path) -> bool:
    has_patches = bool(database.run_query("SELECT 1 FROM batches LIMIT 1"))
    return has_patches or (directory / CALIBRATION_FILE_NAME).exists()


def _check_extractor(database: Database, directory: Path, extractor_id: str | None) -> None:
    """Features of two extractors are not comparable. Unlabeled state adopts the given ID."""
    if (stored_id := database.read_properties().extractor_id) == extractor_id:
        return
    if extractor_id is None and get_model_digest(stored_id):
        return  # The station runs that model itself.
    if (stored_id is not None or get_model_digest(extractor_id)) and has_features(
        database, directory
    ):
        raise ConflictError(
            f"state_directory={directory} holds features of extractor_id={stored_id!r}, not "
            f"{extractor_id!r}; pass that extractor_id, or use a new state_directory"
        )
    with database.update_properties() as properties:
        properties.extractor_id = extractor_id


@contextlib.contextmanager
def open_state_directory(
    directory: Path, part_type: str, station_id: str, extractor_id: str | None
) -> Iterator[Database]:
    """Lock `directory`, and yield its database."""
    with (
        lock_directory(directory, "Station"),
        contextlib.closing(
            Database(directory / DATABASE_FILE_NAME, part_type, station_id)
        ) as database,
    ):
        properties = database.read_properties()
        if (properties.part_type, properties.station_id) != (part_type, station_id):
            raise ConflictError(
                f"state_directory={directory} belongs to part_type={properties.part_type!r} and "
                f"station_id={properties.station_id!r}"
            )
        _check_extractor(database, directory, extractor_id)
        for path in directory.glob(f"*{AtomicFile.SUFFIX}"):
            path.unlink()
        yield database
