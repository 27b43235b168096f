"""A load process: the stations and clients of one plant, all recorded. It runs until killed."""

from __future__ import annotations

import contextlib
import itertools
import threading
import time
import traceback
import zlib
from collections.abc import Callable, Sequence
from pathlib import Path

import numpy as np

from refbank.errors import UnavailableError
from refbank.protocol.config_files import ClientConfig
from refbank.testing.faults.review_load import ReviewLoad
from refbank.testing.faults.station_load import PlantDirectory, StationLoad
from refbank.testing.faults.summary_load import SummaryLoad
from refbank.testing.history import HistoryWriter, RecordingClient
from refbank.testing.history.events import Failure

Step = Callable[[np.random.Generator], None]


def create_recording_client(
    history: HistoryWriter, config: ClientConfig, endpoints: Sequence[str] = ()
) -> RecordingClient:
    return RecordingClient(
        history,
        endpoints or config.endpoints,
        config.token,
        ca_certificate=config.ca_certificate,
        site=config.site,
    )


def _repeat_step(
    step: Step, mean_interval_seconds: float, rng: np.random.Generator, history: HistoryWriter
) -> None:
    """UnavailableError is the only error that a fault may cause."""
    while True:
        time.sleep(rng.uniform(0, 2 * mean_interval_seconds))
        try:
            with contextlib.suppress(UnavailableError):
                step(rng)
        except Exception:
            history.record_event(Failure(promise="errors", description=traceback.format_exc()))


def run_plant(config: ClientConfig, directory: Path, history_directory: Path, seed: int) -> None:
    """A restart needs a new `seed`, so that it does not repeat the previous uploads."""
    plant = PlantDirectory(directory)
    history = HistoryWriter(history_directory, plant.name)
    node_clients = [create_recording_client(history, config, [url]) for url in config.endpoints]
    reviews = ReviewLoad(f"{plant.name}-{seed}", node_clients)
    summaries = SummaryLoad(
        f"{plant.name}-{seed}",
        create_recording_client(history, config),
        node_clients,
        plant.report_progress,
        plant.read_first_version(),
    )
    stations = StationLoad(plant, history, lambda: create_recording_client(history, config))
    steps: list[tuple[Step, float]] = [
        (summaries.send_contribution, 1.0),
        (summaries.retract_contribution, 10.0),
        (summaries.wait_for_publication, 2.0),
        (summaries.read_head, 0.2),
        *itertools.repeat((summaries.score_part, 0.15), 2),
        *itertools.repeat((summaries.score_through_one_node, 0.3), 2),
        (stations.sync_station, 2.0),
        (stations.sync_suspect_station, 5.0),
        *itertools.repeat((stations.inspect_part, 0.25), 2),
        (reviews.review_healthy_uploads, 1.0),
        (reviews.send_faulty_upload, 3.0),
        (reviews.review_faulty_upload, 3.5),
        (summaries.withdraw_rows, 5.0),
        (stations.withdraw_batch, 4.0),
    ]
    for index, (step, interval_seconds) in enumerate(steps):
        rng = np.random.default_rng([seed, zlib.crc32(plant.name.encode()), index])
        arguments = (step, interval_seconds, rng, history)
        threading.Thread(target=_repeat_step, args=arguments, daemon=True).start()
    threading.Event().wait()
