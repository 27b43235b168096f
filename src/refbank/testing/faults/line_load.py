"""A process with one station that only inspects, and records each verdict. It runs until killed."""

from __future__ import annotations

import logging
import os
import sys
import threading
import time
import traceback
from pathlib import Path

import msgspec
import numpy as np

from refbank.client.sync_client import Client
from refbank.errors import RefbankError
from refbank.station import Station
from refbank.station.inspection.removal_guard import REFUSAL_PREFIX
from refbank.station.replica import stored_codes
from refbank.station.replica.status import ScoringMode
from refbank.testing.faults.part_types import COLOCATED
from refbank.testing.history import HistoryWriter, events
from refbank.testing.history.refusal_checks import repeat_patches
from refbank.vectors import Vectors

DEFECT = np.full((1, COLOCATED.dimension), 10.0, np.float32)  # in some parts, and some versions
FALSE_REJECT_RATE, THRESHOLD_RANK = 0.26, 2  # with up to three of the ten parts set aside
DEFECTIVE_PART_INDEX = 9
MAX_THRESHOLD_INCREASE = 1.0
_PATCH_COUNTS = (4, 4, 40)
# Repeated patches keep the score, and let the largest inspected parts pass.
HELD_OUT_PATCH_COUNTS = (max(_PATCH_COUNTS),) * 3 + (min(_PATCH_COUNTS),) * 7
_INSPECTING_THREAD_COUNT = 2
_MEAN_INTERVAL_SECONDS = 0.15

logger = logging.getLogger(__name__)


class LineConfig(msgspec.Struct, frozen=True, kw_only=True):
    endpoints: list[str]
    token: str
    ca_certificate: str | None
    site: str | None
    station_id: str
    scoring: ScoringMode
    trust_stored_version: bool
    has_rows_on_disk: bool
    state_directory: str
    history_directory: str
    last_verdict_path: str
    patches_path: str  # normal patches; sampling them in each process would double its start time


def select_held_out_parts(normal_patches: Vectors) -> Vectors:
    """Return so few that a station's sample holds all, and its threshold is always exact."""
    parts = normal_patches[:40].reshape(10, 4, -1).copy()
    parts[DEFECTIVE_PART_INDEX, 0] = -DEFECT
    return parts


def _inspect_part(
    station: Station, normal_patches: Vectors, rng: np.random.Generator
) -> events.Verdict:
    patches = rng.choice(normal_patches, rng.choice(_PATCH_COUNTS))
    if has_defect := rng.random() < 0.2:
        patches[0] = DEFECT
    top_count, started_at = None if rng.random() < 0.7 else 2, time.monotonic()
    verdict, score = station.inspect_part(patches, top_count=top_count), None
    if verdict.version and verdict.distances is not None and verdict.vector_ids is not None:
        score = events.Score(
            part_type=station.part_type,
            session=station.station_id,  # outlives restarts, disks and scoring modes
            started_at=started_at,
            patches=events.pack_array(patches),
            version=verdict.version,
            distances=events.pack_array(verdict.distances),
            vector_ids=events.pack_array(verdict.vector_ids),
            channel="stable",
            top_count=top_count,
        )
    reason = verdict.reason or ""
    is_guarded, copies = (
        reason.startswith(REFUSAL_PREFIX),
        station._components.removals.get_copy_ids(),
    )
    return events.Verdict(
        part_type=station.part_type,
        station_id=station.station_id,
        process_id=os.getpid(),
        started_at=started_at,
        outcome=verdict.outcome,
        reason=verdict.reason,
        score=score,
        threshold=verdict.threshold,
        scoring=verdict.scoring,
        seconds_since_confirmation=verdict.seconds_since_confirmation,
        is_unlike_calibration=has_defect and "unlike the calibration" in reason,
        needs_removed_rows=is_guarded,
        copy_bounds=tuple(copies.bounds.tolist()) if is_guarded else (),
    )


def _inspect_forever(
    station: Station, normal_patches: Vectors, history: HistoryWriter, last_verdict_path: Path
) -> None:
    rng = np.random.default_rng()
    temporary_path = last_verdict_path.with_suffix(f".{threading.get_ident()}")
    while True:
        time.sleep(rng.uniform(0, 2 * _MEAN_INTERVAL_SECONDS))
        try:
            history.record_event(verdict := _inspect_part(station, normal_patches, rng))
            temporary_path.write_bytes(msgspec.json.encode(verdict))
            temporary_path.replace(last_verdict_path)
        except Exception:
            history.record_event(
                events.Failure(promise="errors", description=traceback.format_exc())
            )


def run_line(config: LineConfig) -> None:
    history = HistoryWriter(Path(config.history_directory), config.station_id)
    normal_patches = np.load(config.patches_path)
    client = Client(
        config.endpoints, config.token, ca_certificate=config.ca_certificate, site=config.site
    )
    if config.has_rows_on_disk:  # It then also restarts as a large bank does.
        stored_codes.MIN_SHARD_BYTES = 0
    station = Station(
        client,
        COLOCATED.name,
        station_id=config.station_id,
        state_directory=config.state_directory,
        scoring=config.scoring,
        thread_count=2,
        replica_memory_bytes=1 if config.has_rows_on_disk else None,
        trust_stored_version=config.trust_stored_version,
        max_threshold_increase=MAX_THRESHOLD_INCREASE,
    )
    for _ in range(_INSPECTING_THREAD_COUNT):
        arguments = (station, normal_patches, history, Path(config.last_verdict_path))
        threading.Thread(target=_inspect_forever, args=arguments, daemon=True).start()
    while station.get_state().calibration is None:
        try:
            parts = repeat_patches(select_held_out_parts(normal_patches), HELD_OUT_PATCH_COUNTS)
            station.calibrate_threshold(parts, FALSE_REJECT_RATE, allow_young_bank=True)
        except (RefbankError, OSError) as error:
            logger.warning("the calibration failed: %r", error)
            time.sleep(1.0)
    threading.Event().wait()


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(name)s %(message)s")
    run_line(msgspec.json.decode(sys.stdin.buffer.read(), type=LineConfig))
