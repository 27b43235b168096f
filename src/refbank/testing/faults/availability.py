"""Measures the longest gaps in scoring, acknowledgement and publication during each fault."""

from __future__ import annotations

import contextlib
import itertools
import queue
import subprocess
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from refbank.errors import UnavailableError
from refbank.protocol.ledger import Receipt
from refbank.testing.faults import audit
from refbank.testing.faults.part_types import COLOCATED
from refbank.testing.faults.testbed import FaultTestbed
from refbank.testing.history import RecordingClient, events, read_history

_INTERVALS_NAME = "intervals.jsonl"
_SCORE_INTERVAL_SECONDS, _UPLOAD_INTERVAL_SECONDS = 0.1, 0.5
_SCORE_TIMEOUT_SECONDS = 10.0  # as for a station's part

Measure = Literal["scoring", "acknowledgement", "publication"]
MEASURES: tuple[Measure, ...] = ("scoring", "acknowledgement", "publication")


class Interval(msgspec.Struct, frozen=True):
    """From one success of a probe to its next, or from an acknowledgement to its publication."""

    measure: Measure
    started_at: float  # monotonic
    ended_at: float


def run_probes(create_client: Callable[[], RecordingClient], directory: Path) -> None:
    """Record each Interval in the run's `directory`, until the process is killed."""
    file = (directory / _INTERVALS_NAME).open("ab", buffering=0)
    receipts: queue.Queue[tuple[Receipt, float]] = queue.Queue()
    sequences = itertools.count(1)
    scorer, uploader, waiter = (create_client() for _ in MEASURES)

    def record_interval(measure: Measure, started_at: float) -> float:
        interval = Interval(measure, started_at, time.monotonic())
        file.write(msgspec.json.encode(interval) + b"\n")
        return interval.ended_at

    def score_part() -> None:
        patches = COLOCATED.sample_vectors(np.random.default_rng(), 10)
        scorer.score_patches(COLOCATED.name, patches, timeout_seconds=_SCORE_TIMEOUT_SECONDS)

    def send_upload() -> None:
        receipt = uploader.submit_contribution(
            COLOCATED.name,
            COLOCATED.sample_vectors(np.random.default_rng(), 2),
            station_id="probe",
            sequence=next(sequences),
            skip_review=True,
        )
        receipts.put((receipt, time.monotonic()))

    def repeat_call(measure: Measure, call: Callable[[], None], interval_seconds: float) -> None:
        succeeded_at = time.monotonic()
        while True:
            with contextlib.suppress(UnavailableError):
                call()
                succeeded_at = record_interval(measure, succeeded_at)
            time.sleep(interval_seconds)

    for arguments in (
        ("scoring", score_part, _SCORE_INTERVAL_SECONDS),
        ("acknowledgement", send_upload, _UPLOAD_INTERVAL_SECONDS),
    ):
        threading.Thread(target=repeat_call, args=arguments, daemon=True).start()
    while True:
        receipt, acknowledged_at = receipts.get()
        waiter.wait_until_published(receipt)
        record_interval("publication", acknowledged_at)


def read_intervals(directory: Path) -> list[Interval]:
    path = directory / _INTERVALS_NAME
    complete_lines = path.read_bytes().rpartition(b"\n")[0] if path.exists() else b""
    return msgspec.json.Decoder(Interval).decode_lines(complete_lines)


def wait_for_probes(directory: Path) -> None:
    """Wait until each measure has a new interval, so that none spans two faults."""
    started_at = time.monotonic()

    def list_problems() -> list[str]:
        current = {i.measure for i in read_intervals(directory) if i.started_at > started_at}
        return [f"the {measure} probe has no result" for measure in set(MEASURES) - current]

    audit.wait_until_resolved("P5", list_problems)


@contextlib.contextmanager
def start_probes(testbed: FaultTestbed) -> Iterator[None]:
    """Their process reaches all nodes, whatever the partition."""
    paths = [testbed.cluster.client_config_path, testbed.history_directory]
    command = [sys.executable, "-m", "refbank.testing.faults", "probe"]
    with subprocess.Popen([*command, testbed.directory, *paths]) as process:
        try:
            yield
            wait_for_probes(testbed.directory)
        finally:
            process.kill()


def compute_longest_seconds(
    intervals: Iterable[Interval], started_at: float, ended_at: float
) -> dict[Measure, float]:
    """Return the longest interval of each measure that overlaps the given time."""
    longest = dict.fromkeys(MEASURES, 0.0)
    for item in intervals:
        if item.ended_at > started_at and item.started_at < ended_at:
            longest[item.measure] = max(longest[item.measure], item.ended_at - item.started_at)
    return longest


def format_gap_table(run_directories: Sequence[Path]) -> str:
    """Return a Markdown table with each run's longest gaps. A fault that broke P5 has none."""
    results: dict[str, list[dict[Measure, float]]] = defaultdict(list)
    for directory in run_directories:
        intervals = read_intervals(directory)
        for event in read_history(directory / "history"):
            if isinstance(event, events.Fault):
                longest = compute_longest_seconds(intervals, event.started_at, event.recorded_at)
                results[event.name].append(longest)
    lines = [
        "| Fault | Runs | Scoring, s | Acknowledgement, s | Publication, s |",
        "| --- " * 5 + "|",
    ]
    for name, runs in results.items():
        columns = [[run[measure] for run in runs] for measure in MEASURES]
        cells = [", ".join(f"{s:.1f}" for s in sorted(seconds)) for seconds in columns]
        lines.append(f"| `{name}` | {len(runs)} | {' | '.join(cells)} |")
    return "\n".join(lines)
