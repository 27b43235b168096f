"""Faults of stations with rows on disk, and of the steps that replace and collect their files."""

from __future__ import annotations

import contextlib
import os
import time
from collections.abc import Iterator
from typing import Literal

from refbank.testing.faults import audit, targets
from refbank.testing.faults.disk_faults import keep_disks_full
from refbank.testing.faults.line_pc import LinePc, run_line_pc
from refbank.testing.faults.part_types import COLOCATED
from refbank.testing.faults.replica_faults import (
    crash_station,
    damage_files,
    list_replica_files,
    publish_until_compacted,
)
from refbank.testing.faults.testbed import FaultTestbed

COLLECTION_FAILPOINTS = (
    "replica-after-own-deltas",
    "replica-after-bases",
    "replica-after-swap",
    "replica-during-cleanup",
    "replica-after-codes",
)
_PROBE_ROW_COUNT = 16  # A few of these make a compaction due.
_DAMAGE_SECONDS = 5.0


def _interrupt_collections(action: Literal["kill", "power"], testbed: FaultTestbed) -> None:
    """A crash or a power loss at each step, and then a restart without a network."""
    with run_line_pc(testbed, has_rows_on_disk=True) as line:
        for name in COLLECTION_FAILPOINTS:
            station = testbed.rng.choice(line.replica_stations)
            (armed_path := station.failpoint_directory / f"{name}.stop").touch()
            deadline = time.monotonic() + audit.LIVENESS_TIMEOUT_SECONDS
            while armed_path.exists() and time.monotonic() < deadline:
                audit.publish_probe(testbed.client, COLOCATED, _PROBE_ROW_COUNT)
            targets.wait_until_triggered(armed_path)
            crash_station(action, line, station)


def kill_line_at_each_collection_step(testbed: FaultTestbed) -> None:
    _interrupt_collections("kill", testbed)


def cut_line_power_at_each_collection_step(testbed: FaultTestbed) -> None:
    _interrupt_collections("power", testbed)


@contextlib.contextmanager
def _allow_lost_verdicts(line: LinePc) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for station in line.replica_stations:
            stack.enter_context(station.allow_lost_verdicts())
        yield


def corrupt_rows_on_disk(testbed: FaultTestbed) -> None:
    """The checker requires that each verdict meanwhile is exact, or has no score."""
    with run_line_pc(testbed, has_rows_on_disk=True) as line, contextlib.ExitStack() as stack:
        for station in (s for s in line.stations if s.scoring == "local"):
            stack.enter_context(station.allow_lost_verdicts())
        with _allow_lost_verdicts(line):  # Afterwards, the "auto" station can use the cluster.
            with line.cut_off():
                damage_files(testbed, list_replica_files(line))
                time.sleep(_DAMAGE_SECONDS)
            line.expect_catching_up()
        damage_files(testbed, list_replica_files(line))
        line.kill_stations()
        line.start_stations()
        # A damaged row that no part has needed yet may cost a verdict, until its base is replaced.
        for _ in range(2):
            publish_until_compacted(testbed, all_shards=True)
            line.expect_catching_up()


@contextlib.contextmanager
def _keep_reads_blocked(line: LinePc) -> Iterator[None]:
    """Replace each blob by a named pipe, which blocks whoever opens it."""
    (directory := line.disk_directory / "blocked").mkdir()
    os.mkfifo(pipe_path := directory / "pipe")
    originals = {}
    for index, path in enumerate(line.disk_directory.glob("*/replica/blobs/*")):
        with contextlib.suppress(FileNotFoundError):
            if not path.suffix:
                os.link(path, original := directory / str(index))
                os.link(pipe_path, link_path := directory / f"{index}.link")
                originals[link_path.replace(path)] = original
    try:
        yield
    finally:
        for path, original in originals.items():
            original.replace(path)
        os.close(os.open(pipe_path, os.O_RDWR))
        pipe_path.unlink()
        directory.rmdir()


def block_row_reads(testbed: FaultTestbed) -> None:
    """A "local" station inspects nothing but answers, and an "auto" one uses the cluster."""
    with run_line_pc(testbed, has_rows_on_disk=True) as line, _allow_lost_verdicts(line):
        with _keep_reads_blocked(line):
            for station in line.replica_stations:
                if station.scoring == "auto":
                    station.expect_judgment(path="cluster")
                else:
                    station.expect_verdict("refusal", lambda v: v.outcome == "not_inspected")
        line.expect_catching_up()


def fill_disk_during_compaction(testbed: FaultTestbed) -> None:
    """The stations keep judging, and replace their bases once there is space."""
    with run_line_pc(testbed, has_rows_on_disk=True) as line:
        with line.inject_disk_fault(keep_disks_full):
            publish_until_compacted(testbed)
            line.expect_offline_restart(line.replica_stations)
        line.expect_catching_up()
        line.expect_offline_restart(line.replica_stations)
