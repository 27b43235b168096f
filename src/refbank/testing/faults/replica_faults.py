"""Faults of stations that score on their own replicas. Each runs a line PC while it lasts.

The history checker requires a judgment for every part of a station that has a replica, except
under `allow_lost_verdicts`.
"""

from __future__ import annotations

import contextlib
import functools
import itertools
import logging
import shutil
import signal
import time
import uuid
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Literal

from refbank.failpoints import hold_failpoint
from refbank.protocol.manifests import Manifest
from refbank.testing.faults import audit, targets, wrong_bytes
from refbank.testing.faults.audit import LIVENESS_TIMEOUT_SECONDS
from refbank.testing.faults.disk_faults import keep_disks_blocked, keep_disks_full, replace_content
from refbank.testing.faults.identity_faults import restore_with_surviving_nodes
from refbank.testing.faults.line_load import DEFECT
from refbank.testing.faults.line_pc import HOST_NAME, LinePc, LineStation, run_line_pc
from refbank.testing.faults.membership_faults import add_plant_nodes
from refbank.testing.faults.part_types import COLOCATED
from refbank.testing.faults.sandbox import run_command
from refbank.testing.faults.testbed import FaultTestbed
from refbank.testing.history.guard_checks import MAX_GUARD_SECONDS

Fault = Callable[[FaultTestbed], None]

UPDATE_FAILPOINTS = (
    "shard-before-fetch",
    "shard-before-load",
    "shard-after-load",
    "replica-before-save",
    "replica-after-save",
    "station-before-floor-write",
    "replica-before-switch",
    "replica-after-switch",
    "replica-after-cleanup",
)
_MAX_COVERED_PROBE_COUNT = 20
_OUTAGE_SECONDS = 25.0  # beyond a poll of the head and its timeout

logger = logging.getLogger(__name__)


def _stop_at_failpoint(line: LinePc, station: LineStation, name: str) -> None:
    armed_path = station.failpoint_directory / f"{name}.stop"
    armed_path.touch()
    line.publish_version()
    targets.wait_until_triggered(armed_path)
    logger.info("%s has stopped at %s", station.station_id, name)


def _cut_power(line: LinePc) -> None:
    disk = line.testbed.disks[line.disk_directory]
    for station in line.stations:
        station.send_signal(signal.SIGSTOP)
    disk.cut_power()
    line.kill_stations()
    disk.restore_power()
    assert line.testbed.network is not None
    line.testbed.network.reset_host(HOST_NAME)


def crash_station(action: Literal["kill", "power"], line: LinePc, station: LineStation) -> None:
    if action == "power":
        _cut_power(line)
        line.expect_offline_restart(line.replica_stations)
        line.start_stations([s for s in line.stations if s.scoring == "cluster"])
    else:
        line.expect_offline_restart([station])
    line.expect_catching_up()


def interrupt_updates(action: Literal["kill", "power"], testbed: FaultTestbed) -> None:
    """A crash or a power loss at each step of an update, and then a restart without a network."""
    with run_line_pc(testbed) as line:
        for name in UPDATE_FAILPOINTS:
            _stop_at_failpoint(line, station := testbed.rng.choice(line.replica_stations), name)
            crash_station(action, line, station)


def kill_line_at_each_update_step(testbed: FaultTestbed) -> None:
    interrupt_updates("kill", testbed)


def cut_line_power_at_each_update_step(testbed: FaultTestbed) -> None:
    interrupt_updates("power", testbed)


def lose_sharing_station(testbed: FaultTestbed) -> None:
    """A station hangs, and then one dies, while it holds the PC's lock on a download."""
    with run_line_pc(testbed) as line:
        for is_killed in (False, True):
            target, other = testbed.rng.sample(line.replica_stations, 2)
            with target.allow_lost_verdicts():  # A pause can outlast a part's timeout.
                _stop_at_failpoint(line, target, "download-before-commit")
                if is_killed:
                    target.kill_process()
                line.expect_catching_up([other])
                if is_killed:
                    target.start_process()
                else:
                    target.send_signal(signal.SIGCONT)
                line.expect_catching_up()


def _read_head(testbed: FaultTestbed) -> Manifest:
    with audit.require_success("P5", "reading the head"):
        return testbed.client.get_manifest(COLOCATED.name, timeout_seconds=LIVENESS_TIMEOUT_SECONDS)


def _list_bases(testbed: FaultTestbed) -> list[str]:
    return [shard.base for shard in _read_head(testbed).shards]


def publish_until_compacted(testbed: FaultTestbed, *, all_shards: bool = False) -> None:
    """A bank that covers the workload takes few of its rows, so later probes lie outside it."""
    bases, probe_indices = _list_bases(testbed), itertools.count()

    def list_problems() -> list[str]:
        if next(probe_indices) < _MAX_COVERED_PROBE_COUNT:
            audit.publish_probe(testbed.client, COLOCATED)
        else:
            noise_norm = 1.2 * _read_head(testbed).coverage_radius
            audit.publish_probe(testbed.client, COLOCATED, 20, noise_norm)
        are_new = [base not in bases for base in _list_bases(testbed)]
        return [] if (all if all_shards else any)(are_new) else ["no version was compacted"]

    audit.wait_until_resolved("history", list_problems)


def compact_under_line(testbed: FaultTestbed) -> None:
    """One station follows a compaction. The other hangs in an earlier update, and then resumes."""
    with run_line_pc(testbed) as line:
        target, other = testbed.rng.sample(line.replica_stations, 2)
        with target.allow_lost_verdicts():
            _stop_at_failpoint(line, target, testbed.rng.choice(UPDATE_FAILPOINTS))
            publish_until_compacted(testbed)
            line.expect_catching_up([other])
            target.send_signal(signal.SIGCONT)
            target.expect_judgment()
        line.expect_catching_up()
        line.expect_offline_restart(line.replica_stations)


def kill_all_under_line(testbed: FaultTestbed) -> None:
    with run_line_pc(testbed) as line, testbed.allow_lost_quorum():
        testbed.kill_nodes(testbed.nodes)
        time.sleep(_OUTAGE_SECONDS)
        line.kill_stations()
        line.start_stations(trust_stored_version=True)
        for station in line.replica_stations:
            station.expect_judgment()
        testbed.start_nodes(testbed.nodes)


def publish_defect(line: LinePc) -> str:
    """Return the contribution's ID, once all stations have a version that covers the defect."""
    client = line.testbed.client
    receipt = client.submit_contribution(
        COLOCATED.name,
        DEFECT,
        station_id=f"defect-{uuid.uuid4().hex[:8]}",
        sequence=1,
        skip_review=True,
        timeout_seconds=LIVENESS_TIMEOUT_SECONDS,
    )
    client.wait_until_published(receipt, LIVENESS_TIMEOUT_SECONDS)
    line.expect_catching_up()
    return receipt.contribution_id


def retract_defect(testbed: FaultTestbed, contribution_id: str) -> None:
    testbed.client.retract_contribution(
        COLOCATED.name,
        contribution_id,
        reason="fault test",
        timeout_seconds=LIVENESS_TIMEOUT_SECONDS,
    )


def retract_while_line_is_cut_off(testbed: FaultTestbed) -> None:
    """The checker requires that the verdicts meanwhile admit the age of their version."""
    with run_line_pc(testbed) as line, audit.require_success("P5", "retracting a defect"):
        contribution_id = publish_defect(line)
        with line.cut_off():
            retract_defect(testbed, contribution_id)
            testbed.client.wait_until_retracted(
                COLOCATED.name, contribution_id, LIVENESS_TIMEOUT_SECONDS
            )
            time.sleep(_OUTAGE_SECONDS)
            for station in line.replica_stations:
                station.expect_judgment()


def retract_while_merges_wait(testbed: FaultTestbed) -> None:
    """The checker requires that the removal guard stops the defect, also after a restart."""
    with run_line_pc(testbed) as line, audit.require_success("P5", "retracting a defect"):
        contribution_id = publish_defect(line)
        with hold_failpoint(testbed.failpoint_directory, f"merge-{COLOCATED.name}"):
            retract_defect(testbed, contribution_id)
            time.sleep(3 * MAX_GUARD_SECONDS)
            line.kill_stations()
            line.start_stations()
            for station in line.stations:
                station.expect_judgment()
            time.sleep(MAX_GUARD_SECONDS)


def switch_scoring_modes(testbed: FaultTestbed) -> None:
    """Each station restarts in each other mode, first without a network, and then with one."""
    with run_line_pc(testbed) as line:
        for _ in line.stations:
            line.kill_stations()
            modes = [station.scoring for station in line.stations]
            for station, mode in zip(line.stations, [*modes[1:], modes[0]], strict=True):
                station.scoring = mode
            with line.cut_off():
                line.start_stations(trust_stored_version=True)
                for station in line.stations:  # A replica below the floor must not answer.
                    station.expect_verdict("verdict", lambda _: True)
            line.expect_catching_up()


def damage_files(testbed: FaultTestbed, paths: Sequence[Path]) -> None:
    """Invert a byte, truncate or delete. A hard link shares the first two with its peers."""
    for path in paths:
        action = testbed.rng.choice(["invert", "invert", "truncate", "delete"])
        with contextlib.suppress(FileNotFoundError, IsADirectoryError), path.open("r+b") as file:
            content = file.read()
            file.seek(offset := int(testbed.rng.random() * len(content)))
            if action == "invert" and content:
                file.write(bytes([content[offset] ^ 0xFF]))
            elif action == "truncate":
                file.truncate()
            else:
                path.unlink()


def list_replica_files(line: LinePc) -> list[Path]:
    return sorted(
        [*line.disk_directory.glob("*/replica/**/*"), *line.disk_directory.glob("sharing/*")]
    )


def corrupt_running_replicas(testbed: FaultTestbed) -> None:
    """Every file of the loaded versions is damaged. The restart then reads what is left."""
    with run_line_pc(testbed) as line:
        damage_files(testbed, list_replica_files(line))
        line.expect_catching_up()
        damage_files(testbed, list_replica_files(line))
        line.kill_stations()
        line.start_stations()


def corrupt_stopped_replicas(testbed: FaultTestbed) -> None:
    """Also the floors and the other small state files. The restart has no network at first."""
    with run_line_pc(testbed) as line:
        line.kill_stations()
        paths = list_replica_files(line)
        damage_files(testbed, testbed.rng.sample(paths, testbed.rng.randint(1, len(paths))))
        for station in line.stations:
            name = testbed.rng.choice(["floor", "cluster", "calibration"])
            damage_files(testbed, [station.state_directory / name])
        with line.cut_off():
            line.start_stations(trust_stored_version=True)
            for station in line.stations:
                station.expect_verdict("verdict", lambda _: True)


def delete_replica_directories(testbed: FaultTestbed) -> None:
    """Someone frees disk space while the stations run."""
    with run_line_pc(testbed) as line:
        for station in line.replica_stations:
            path = station.state_directory / "replica"
            shutil.rmtree(path.rename(path.with_name("deleted")))
        line.expect_catching_up()
        line.expect_catching_up()
        line.expect_offline_restart(line.replica_stations)


def _restore_old_disk(line: LinePc) -> None:
    """The old disk has a complete replica, of a version below the stations' last verdicts."""
    line.kill_stations()
    run_command("cp", "-a", line.disk_directory, backup_directory := line.directory / "backup")
    line.start_stations()
    line.expect_catching_up()
    line.kill_stations()
    replace_content(line.disk_directory, backup_directory)


def restore_line_disk(testbed: FaultTestbed) -> None:
    with run_line_pc(testbed) as line:
        _restore_old_disk(line)
        line.start_stations()


def _wait_until_head_is_known(testbed: FaultTestbed, index: int) -> None:
    """P2 makes an exception for an old disk while every reachable node is stale too."""
    with audit.require_success("P5", "reading the head"), testbed.create_client([index]) as client:
        head = client.get_manifest(COLOCATED.name, timeout_seconds=LIVENESS_TIMEOUT_SECONDS)

        def list_problems() -> list[str]:
            version = client.survey_heads(COLOCATED.name)[0]
            return [f"node {index} has version={version}"] if version < head.version else []

        audit.wait_until_resolved("P5", list_problems)


def restore_line_disk_without_quorum(testbed: FaultTestbed) -> None:
    """The stations open an old disk while no node answers, and again while only one does."""
    with run_line_pc(testbed) as line:
        _restore_old_disk(line)
        with line.cut_off():
            line.start_stations()
            for station in line.stations:
                station.expect_verdict("verdict", lambda _: True)
            testbed.sleep_randomly(4.0)  # The checker reports any verdict on the old version.
            line.kill_stations()
        testbed.expect_recovery()
        survivor, *others = testbed.rng.sample(list(testbed.nodes), len(testbed.nodes))
        _wait_until_head_is_known(testbed, survivor)
        with testbed.allow_lost_quorum():
            testbed.kill_nodes(others)
            line.start_stations()
            for station in line.stations:
                station.expect_verdict("verdict", lambda _: True)
            testbed.sleep_randomly(8.0)
            testbed.start_nodes(others)


def fill_line_disk(testbed: FaultTestbed) -> None:
    """The stations keep judging on their last version, also after a restart without free space."""
    with run_line_pc(testbed) as line, line.inject_disk_fault(keep_disks_full):
        for _ in range(3):
            line.publish_version()
            testbed.sleep_randomly(4.0)
        line.expect_offline_restart(line.replica_stations)
        line.publish_version()
        testbed.sleep_randomly(10.0)


def block_line_disk(testbed: FaultTestbed) -> None:
    """Writes hang. A verdict on a loaded version needs none."""
    with run_line_pc(testbed) as line, line.inject_disk_fault(keep_disks_blocked):
        for _ in range(3):
            line.publish_version()
            for station in line.replica_stations:
                station.expect_judgment()


def revoke_line_credential(testbed: FaultTestbed) -> None:
    """The station stops judging. It crashes while it deletes its replica, and gets a new token."""
    with run_line_pc(testbed) as line:
        station = testbed.rng.choice(line.replica_stations)
        armed_path = station.failpoint_directory / "replica-after-discard.stop"
        armed_path.touch()
        with station.allow_lost_verdicts():
            with audit.require_success("recovery", "revoking a credential"):
                testbed.client.revoke_credential(station.issued.credential.credential_id)
            targets.wait_until_triggered(armed_path)
            station.kill_process()
        with line.cut_off():
            station.start_process(trust_stored_version=True)
            if station.expect_verdict("verdict", lambda _: True).score is not None:
                raise audit.PromiseError("revocation", f"{station.station_id} scores after it")
        blob_directory = station.state_directory / "replica" / "blobs"
        audit.wait_until_resolved(
            "revocation", lambda: [f"{path} remains" for path in blob_directory.iterdir()]
        )
        station.kill_process()
        station.issue_credential()
        station.start_process()


def kill_line_plant_nodes(testbed: FaultTestbed) -> None:
    """The stations get their versions from the center until their plant's nodes are back."""
    with add_plant_nodes(testbed) as (site, indices), run_line_pc(testbed, site) as line:
        testbed.kill_nodes(indices)
        line.expect_catching_up(line.replica_stations)
        line.expect_catching_up(line.replica_stations)
        testbed.start_nodes(indices)


def serve_wrong_bytes_to_line(testbed: FaultTestbed) -> None:
    """The plant's nodes alter every blob that they send to a station."""
    directory = testbed.directory / "wrong-bytes"
    with add_plant_nodes(testbed) as (site, indices):
        testbed.kill_nodes(indices)
        for index in indices:
            testbed.node_environments[index] = wrong_bytes.prepare_environment(directory)
        testbed.start_nodes(indices)
        testbed.expect_recovery(indices)
        with run_line_pc(testbed, site) as line:

            def list_problems() -> list[str]:
                line.expect_catching_up()
                return [] if wrong_bytes.has_altered_blob(directory) else ["no blob was altered"]

            audit.wait_until_resolved("history", list_problems)
    shutil.rmtree(directory)


def restore_cluster_under_line(testbed: FaultTestbed) -> None:
    """The stations keep running, with a version that the backup lacks."""
    with run_line_pc(testbed) as line, contextlib.ExitStack() as stack:
        for station in line.stations:
            stack.enter_context(station.allow_lost_verdicts())
        restore_with_surviving_nodes(testbed)
        line.expect_catching_up()


def _run_under_line(fault: Fault, testbed: FaultTestbed) -> None:
    with run_line_pc(testbed) as line, line.allow_disconnection():
        fault(testbed)
        testbed.expect_recovery()


def list_faults_under_line(faults: dict[str, Fault]) -> dict[str, Fault]:
    """Return those of `faults` that most resemble a lost part type or cluster, under a line PC."""
    names = ("empty_disks", "form_stale_majority", "corrupt_stopped_disks", "insert_foreign_disk")
    return {
        f"{name}+line": functools.partial(_run_under_line, faults[name])
        for name in (*names, "partition_all", "cut_all_power")
        if name in faults
    }
