"""Load from Station objects: approvals, syncs and verdicts."""

from __future__ import annotations

import contextlib
import functools
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

from refbank.errors import ConflictError, HeldForReviewError
from refbank.station import Station
from refbank.testing.faults.part_types import INSPECTED
from refbank.testing.faults.summary_load import CALL_TIMEOUT_SECONDS
from refbank.testing.history import HistoryWriter, RecordingClient, events
from refbank.vectors import Vectors

_UPLOAD_VECTORS_PER_HOUR = 10**6
_PART_ROW_COUNT = 12
_CALIBRATION_PART_COUNT = 9


class PlantDirectory:
    """The files of one plant. Only `disk_directory` belongs to the product."""

    def __init__(self, path: Path) -> None:
        self.path, self.name = path, path.name
        self.disk_directory = path / "disk"
        self.approved_path = path / "approved.f32"  # the patches that the station has confirmed
        self._clock_path = path / "clock-offset"
        self.disk_directory.mkdir(parents=True, exist_ok=True)
        self.approved_path.touch()

    @staticmethod
    def _write_number(path: Path, value: float) -> None:
        temporary_path = path.with_suffix(f".{time.monotonic_ns()}")
        temporary_path.write_text(repr(value))
        temporary_path.replace(path)

    @staticmethod
    def _read_number(path: Path) -> float:
        return float(path.read_text()) if path.exists() else 0.0

    def report_progress(self, part_type: str, started_at: float) -> None:
        self._write_number(self.path / f"scored-{part_type}", started_at)

    def read_progress(self, part_type: str) -> float:
        """Return the monotonic time at which the last successful score started."""
        return self._read_number(self.path / f"scored-{part_type}")

    def write_first_version(self, version: int) -> None:
        self._write_number(self.path / "first-version", version)

    def read_first_version(self) -> int:
        """Return the version from which all numbers exist; a restore skips some."""
        return max(1, int(self._read_number(self.path / "first-version")))

    def shift_clock(self, seconds: float) -> None:
        self._write_number(self._clock_path, self._read_number(self._clock_path) + seconds)

    def open_station(self, client: RecordingClient, role: str = "camera") -> Station:
        return Station(
            client,
            INSPECTED.name,
            station_id=f"{self.name}-{role}",
            state_directory=self.disk_directory / role,
            upload_vectors_per_hour=_UPLOAD_VECTORS_PER_HOUR,
            clock=lambda: time.time() + self._read_number(self._clock_path),
        )

    def approve_patches(self, station: Station, patches: Vectors) -> None:
        station.add_approved_patches(patches)
        with self.approved_path.open("ab") as file:
            file.write(patches.tobytes())

    def read_approved_patches(self) -> Vectors:
        return np.fromfile(self.approved_path, np.float32).reshape(-1, INSPECTED.dimension)


def sample_batch(rng: np.random.Generator, row_count: int) -> Vectors:
    """Return patches of which one is an outlier, so that a lost batch is likely to show."""
    patches = INSPECTED.sample_vectors(rng, row_count)
    patches[0] += rng.normal(0.0, 0.5, INSPECTED.dimension)
    return patches


class StationLoad:
    """Each public method is one step, which a thread repeats."""

    def __init__(
        self,
        plant: PlantDirectory,
        history: HistoryWriter,
        create_client: Callable[[], RecordingClient],
    ) -> None:
        self._plant, self._history = plant, history
        self._station = plant.open_station(create_client())
        self._suspect_client = create_client()
        self._suspect_station = plant.open_station(self._suspect_client, "suspect")
        self._withdrawing_station = plant.open_station(create_client(), "withdrawing")

    def sync_station(self, rng: np.random.Generator) -> None:
        self._plant.approve_patches(self._station, sample_batch(rng, 30))
        self._station.sync_contributions(timeout_seconds=CALL_TIMEOUT_SECONDS)
        if self._station.get_state().calibration is None:
            parts = [sample_batch(rng, _PART_ROW_COUNT) for _ in range(_CALIBRATION_PART_COUNT)]
            self._station.calibrate_threshold(
                parts, 0.1, allow_young_bank=True, timeout_seconds=CALL_TIMEOUT_SECONDS
            )

    def _take_sequence(self, rng: np.random.Generator, sequence: int) -> None:
        """A sync skips the sequences in the ledger, so only a later upload makes it renumber."""
        self._suspect_client.before_submission = None
        with contextlib.suppress(ConflictError, HeldForReviewError):
            self._suspect_client.submit_contribution(
                INSPECTED.name,
                INSPECTED.sample_vectors(rng, 1),
                station_id=self._suspect_station.station_id,
                sequence=sequence,
                timeout_seconds=CALL_TIMEOUT_SECONDS,
            )

    def sync_suspect_station(self, rng: np.random.Generator) -> None:
        """Sync a station whose sequences are often taken, and whose uploads get retracted."""
        station, client = self._suspect_station, self._suspect_client
        station.add_approved_patches(rng.normal(0.0, 1.0, (3, INSPECTED.dimension)))
        client.before_submission = None
        if rng.random() < 0.5:
            client.before_submission = functools.partial(self._take_sequence, rng)
        for receipt in station.sync_contributions(timeout_seconds=CALL_TIMEOUT_SECONDS):
            client.retract_contribution(
                INSPECTED.name,
                receipt.contribution_id,
                reason="fault test",
                timeout_seconds=CALL_TIMEOUT_SECONDS,
            )

    def withdraw_batch(self, rng: np.random.Generator) -> None:
        """Withdraw an approval, before or after its sync. Its rows then leave the bank."""
        station, patches = self._withdrawing_station, sample_batch(rng, 4)
        station.add_approved_patches(sample_batch(rng, 4))
        batch_id = station.add_approved_patches(patches)
        if rng.random() < 0.8:
            station.sync_contributions(timeout_seconds=CALL_TIMEOUT_SECONDS)
        station.withdraw_batch(batch_id, timeout_seconds=CALL_TIMEOUT_SECONDS)

    def inspect_part(self, rng: np.random.Generator) -> None:
        patches, started_at = sample_batch(rng, _PART_ROW_COUNT), time.monotonic()
        verdict = self._station.inspect_part(patches, timeout_seconds=CALL_TIMEOUT_SECONDS)
        if verdict.version is None or verdict.distances is None:
            assert verdict.outcome == "not_inspected", f"{verdict} has no distances"
            return
        self._history.record_event(
            events.Score(
                part_type=INSPECTED.name,
                session=self._station.station_id,  # outlives restarts and disks
                started_at=started_at,
                patches=events.pack_array(patches),
                version=verdict.version,
                channel="stable",
                distances=events.pack_array(verdict.distances),
            )
        )
        if verdict.outcome == "pass":
            assert verdict.threshold is not None
            assert float(verdict.distances.max()) <= verdict.threshold, f"{verdict} passed"
        self._plant.report_progress(INSPECTED.name, started_at)
