"""An old or lost SQLite file. Each function injects one fault, and follows the runbook."""

from __future__ import annotations

import contextlib
import logging
import os
import shutil
import sqlite3
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

import msgspec

from refbank.deployment.recovery import RecoveryReport
from refbank.errors import UnavailableError
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import CATALOG_FILE_NAME, Catalog
from refbank.storage.metadata import get_key_range
from refbank.testing.faults import audit, targets
from refbank.testing.faults.disk_faults import replace_content
from refbank.testing.faults.testbed import FaultTestbed
from refbank.testing.history import events

logger = logging.getLogger(__name__)


def _get_sqlite_file(testbed: FaultTestbed) -> Path:
    return testbed.cluster.directory.path / "metadata.sqlite"


def _save_catalog(testbed: FaultTestbed, index: int) -> None:
    """A recovery gives up a version that no disk knows of, and the checker could not verify it."""
    query = "SELECT max(revision) FROM records WHERE key >= ? AND key < ?"
    catalog_path = testbed.cluster.get_data_directory(index) / CATALOG_FILE_NAME

    with contextlib.closing(sqlite3.connect(_get_sqlite_file(testbed))) as database:
        (revision,) = database.execute(query, get_key_range(keys.CATALOG)).fetchone()

    def list_problems() -> list[str]:
        is_saved = Catalog(catalog_path, ()).position[1] == revision
        return [] if is_saved else [f"{catalog_path} lacks revision={revision}"]

    if list_problems():
        testbed.start_nodes([index])
        audit.wait_until_resolved("recovery", list_problems)
        testbed.kill_nodes([index])


def _lose_file(testbed: FaultTestbed, running: Sequence[int]) -> int:
    """Crash during a merge, delete the file, and return a node that knows every version."""
    targets.stop_active_merger(testbed)
    testbed.kill_nodes(running)
    testbed.kill_plants()
    _save_catalog(testbed, survivor := testbed.rng.choice(running))
    for path in testbed.cluster.directory.path.glob("metadata.sqlite*"):
        path.unlink()
    return survivor


def _expect_refusal(testbed: FaultTestbed, indices: Sequence[int]) -> None:
    """Start the nodes. They name the cause, and acknowledge nothing."""
    testbed.start_nodes(indices)

    def list_problems() -> list[str]:
        with testbed.create_client(indices) as client, contextlib.suppress(UnavailableError):
            problems = client.get_status(timeout_seconds=10.0).problems
            if any(problem.kind == "metadata_outdated" for problem in problems):
                return []
        return [f"nodes {indices} do not report the outdated file"]

    audit.wait_until_resolved("P2", list_problems)
    testbed.expect_no_acknowledgement(indices)
    testbed.kill_nodes(indices)


def run_recovery(
    testbed: FaultTestbed, index: int, failpoint_name: str | None = None
) -> RecoveryReport:
    """With `failpoint_name`, a first run of the command dies there."""
    command = [sys.executable, "-m", "refbank", "cluster", "recover", "--yes", "--json"]
    command += ["--config", str(testbed.cluster.get_config_path(index))]
    if failpoint_name is not None:
        (armed_path := testbed.failpoint_directory / f"{failpoint_name}.kill").touch()
        subprocess.run(command, capture_output=True, env=os.environ | testbed.environment)
        with contextlib.suppress(FileNotFoundError):
            armed_path.unlink()
            raise audit.PromiseError("recovery", f"the command did not reach {failpoint_name}")
        targets.wait_until_triggered(armed_path)
    result = subprocess.run(command, capture_output=True)
    if result.returncode != 0:
        raise audit.PromiseError("recovery", f"the command failed: {result.stderr.decode()}")
    report = msgspec.json.decode(result.stdout, type=RecoveryReport)
    logger.info("node-%d recovered the cluster: %s", index, report)
    return report


def _recover_cluster(testbed: FaultTestbed, index: int) -> None:
    report = run_recovery(testbed, index)
    if report.dropped_contribution_ids or report.incomplete_part_types:
        raise audit.PromiseError("P1", f"a minority of disks was lost, but the result is {report}")
    for name, version in report.versions.items():
        recovery = events.Recovery(part_type=name, last_version=version, first_version=report.epoch)
        testbed.history.record_event(recovery)
        testbed.restores.append(recovery)
    for plant in testbed.plants:
        plant.directory.write_first_version(report.epoch)
    testbed.start_nodes(testbed.nodes)
    testbed.start_plants()


def lose_sqlite_file(testbed: FaultTestbed) -> None:
    """The file is lost with a tail in it, together with up to one node's disk."""
    with testbed.allow_lost_quorum():
        survivor = _lose_file(testbed, testbed.voters)
        others = testbed.list_other_nodes([survivor])
        if testbed.rng.random() < 0.5:
            replace_content(testbed.cluster.get_data_directory(others.pop()))
        _expect_refusal(testbed, testbed.voters)
        _recover_cluster(testbed, testbed.rng.choice([survivor, *others]))
    testbed.expect_publishing()


def restore_sqlite_file(testbed: FaultTestbed) -> None:
    """The nodes that start on an old file have an empty disk, or were down since its copy."""
    lagging, path = testbed.choose_minority(), _get_sqlite_file(testbed)
    running, backup_path = testbed.list_other_nodes(lagging), testbed.directory / "backup.sqlite"
    testbed.kill_nodes(lagging)
    with (
        contextlib.closing(sqlite3.connect(path)) as source,
        contextlib.closing(sqlite3.connect(backup_path)) as target,
    ):
        source.backup(target)
    testbed.expect_publishing()
    with testbed.allow_lost_quorum():
        survivor = _lose_file(testbed, running)
        backup_path.rename(path)
        if testbed.rng.random() < 0.5:
            shutil.rmtree(path.with_name("metadata-revisions"))
        emptied = testbed.rng.choice([index for index in running if index != survivor])
        replace_content(testbed.cluster.get_data_directory(emptied))
        _expect_refusal(testbed, [emptied, *lagging])
        _recover_cluster(testbed, testbed.rng.choice([survivor, *lagging]))
    testbed.expect_publishing()
