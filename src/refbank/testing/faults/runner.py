"""One run: a sequence of faults on one cluster under load, and the check of its history."""

from __future__ import annotations

import contextlib
import dataclasses
import logging
import random
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
from threadpoolctl import threadpool_limits

from refbank.errors import InvalidInputError
from refbank.testing.faults import audit, availability
from refbank.testing.faults.catalog import list_faults
from refbank.testing.faults.disk_faults import expect_repaired_disks
from refbank.testing.faults.slow_faults import needs_sync_delay
from refbank.testing.faults.targets import FailpointNotReachedError
from refbank.testing.faults.testbed import FaultTestbed, RunOptions
from refbank.testing.history import Report, check_history, events, read_history

REPORT_NAME = "report.json"
_UPGRADE_FAULT_NAME = "restart_in_turn"
_MEMBERSHIP_CHANGE_NAMES = ("add_and_remove_voter", "replace_dead_node")
_FAULTS_PER_MEMBERSHIP = 9
_FAULTS_OF_UPGRADED_NODES = {"restore_cluster_under_line", "restore_with_surviving_nodes"}

logger = logging.getLogger(__name__)


def draw_fault_names(options: RunOptions, fault_count: int) -> list[str]:
    """Return a seeded sequence in which no fault repeats before all others have occurred.

    Changes of the membership are the exception: one follows every _FAULTS_PER_MEMBERSHIP faults.
    """
    names, rng = sorted(list_faults(options)), random.Random(options.seed)
    drawn: list[str] = []
    while len(drawn) < fault_count:
        drawn += rng.sample(names, len(names))
    for index in range(_FAULTS_PER_MEMBERSHIP, fault_count, _FAULTS_PER_MEMBERSHIP + 1):
        drawn.insert(index, rng.choice(_MEMBERSHIP_CHANGE_NAMES))
    return drawn[:fault_count]


def insert_upgrade(fault_names: Sequence[str]) -> list[str]:
    """Restart every node before this release's `restore` or the audit needs them."""
    names = list(fault_names)
    index = next((i for i, n in enumerate(names) if n in _FAULTS_OF_UPGRADED_NODES), len(names))
    if _UPGRADE_FAULT_NAME not in names[:index]:
        names.insert(index, _UPGRADE_FAULT_NAME)
    return names


@contextlib.contextmanager
def log_to_file(path: Path) -> Iterator[None]:
    package_logger, handler = logging.getLogger(__package__), logging.FileHandler(path)
    handler.setFormatter(logging.Formatter("%(asctime)s %(message)s"))
    package_logger.setLevel(logging.INFO)
    package_logger.addHandler(handler)
    with contextlib.closing(handler):
        try:
            yield
        finally:
            package_logger.removeHandler(handler)


def _inject_faults(testbed: FaultTestbed, options: RunOptions, fault_names: Sequence[str]) -> None:
    faults = list_faults(options)
    for index, name in enumerate(fault_names):
        testbed.sleep_randomly(1.0)
        if options.measures_gaps:
            availability.wait_for_probes(testbed.directory)
        started_at = time.monotonic()
        logger.info("fault %d: %s, at monotonic time %.3f", index, name, started_at)
        try:
            faults[name](testbed)
            testbed.expect_recovery()
        except FailpointNotReachedError as error:
            description = f"fault {index} ({name}): no process reached the failpoint {error}"
            logger.error("%s", description)
            testbed.history.record_event(events.Failure(promise="history", description=description))
            testbed.expect_recovery()
        except audit.PromiseError as error:
            description = f"fault {index} ({name}): {error.event.description}"
            raise audit.PromiseError(error.event.promise, description) from error
        else:
            testbed.history.record_event(events.Fault(name=name, started_at=started_at))


def run_faults(directory: Path, options: RunOptions, fault_names: Sequence[str]) -> Report:
    """Run in the new `directory`, which afterwards holds the logs, the history and the report."""
    if unknown_names := set(fault_names) - list_faults(options).keys():
        raise InvalidInputError(f"faults {sorted(unknown_names)} do not exist for {options}")
    if options.previous_release is not None:
        fault_names = insert_upgrade(fault_names)
    options = dataclasses.replace(options, delays_syncs=any(map(needs_sync_delay, fault_names)))
    directory.mkdir(parents=True)
    with log_to_file(directory / "faults.log"), FaultTestbed(directory, options) as testbed:
        try:
            with (
                availability.start_probes(testbed)
                if options.measures_gaps
                else contextlib.nullcontext()
            ):
                _inject_faults(testbed, options, fault_names)
            testbed.kill_plants()
            plants = [plant.directory for plant in testbed.plants]
            audit.complete_history(testbed.client, testbed.history, plants, testbed.restores)
            expect_repaired_disks(testbed)
        except audit.PromiseError as error:
            logger.error("%s", error)
            testbed.history.record_event(error.event)
    with threadpool_limits(1):
        history = read_history(testbed.history_directory)
        report = check_history(history, audit.LIVENESS_TIMEOUT_SECONDS)
    (directory / REPORT_NAME).write_bytes(msgspec.json.format(msgspec.json.encode(report)))
    return report
