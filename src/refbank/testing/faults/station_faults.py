"""Faults of a plant and its stations. Each function injects one fault and undoes it."""

from __future__ import annotations

import signal

import numpy as np

from refbank.testing.faults.disk_faults import replace_content
from refbank.testing.faults.sandbox import run_command
from refbank.testing.faults.station_load import sample_batch
from refbank.testing.faults.testbed import FaultTestbed, Plant

_BACKLOG_HOUR_COUNT = 8


def _kill_plant(testbed: FaultTestbed) -> Plant:
    plant = testbed.rng.choice(testbed.plants)
    plant.kill_process()
    return plant


def _restart_plants(testbed: FaultTestbed) -> None:
    testbed.start_plants()
    testbed.expect_publishing()


def kill_station(testbed: FaultTestbed) -> None:
    _kill_plant(testbed)
    _restart_plants(testbed)


def cut_station_power(testbed: FaultTestbed) -> None:
    plant = testbed.rng.choice(testbed.plants)
    disk = testbed.disks[plant.directory.disk_directory]
    assert plant.process is not None
    plant.process.send_signal(signal.SIGSTOP)
    disk.cut_power()
    plant.kill_process()
    disk.restore_power()
    _restart_plants(testbed)


def empty_station_disk(testbed: FaultTestbed) -> None:
    directory = _kill_plant(testbed).directory
    replace_content(directory.disk_directory)
    directory.approved_path.write_bytes(b"")
    _restart_plants(testbed)


def restore_station_disk(testbed: FaultTestbed) -> None:
    plant = _kill_plant(testbed)
    directory, backup_directory = plant.directory, plant.directory.path / "backup"
    run_command("cp", "-a", directory.disk_directory, backup_directory)
    approved = directory.approved_path.read_bytes()
    _restart_plants(testbed)
    testbed.sleep_randomly(6.0)
    plant.kill_process()
    replace_content(directory.disk_directory, backup_directory)
    directory.approved_path.write_bytes(approved)
    _restart_plants(testbed)


def return_with_backlog(testbed: FaultTestbed) -> None:
    """A station summarizes offline for hours of its own clock, and then reconnects."""
    directory = _kill_plant(testbed).directory
    rng = np.random.default_rng(testbed.rng.getrandbits(32))
    with testbed.create_client(testbed.nodes) as client, directory.open_station(client) as station:
        for _ in range(_BACKLOG_HOUR_COUNT):
            directory.shift_clock(3600)
            directory.approve_patches(station, sample_batch(rng, 100))
            station.sync_contributions(timeout_seconds=0)  # as if no node answered
    _restart_plants(testbed)


def jump_station_clock(testbed: FaultTestbed) -> None:
    seconds = testbed.rng.choice([-1, 1]) * testbed.rng.choice([3600, 90 * 86_400])
    testbed.rng.choice(testbed.plants).directory.shift_clock(seconds)
    testbed.expect_publishing()
