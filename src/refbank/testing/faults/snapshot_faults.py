"""All nodes go back to machine snapshots, which only a station can notice."""

from __future__ import annotations

import contextlib
import logging
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from refbank.client.sync_client import Client
from refbank.protocol.ledger import Receipt
from refbank.station import Station
from refbank.testing.faults import audit
from refbank.testing.faults.disk_faults import replace_content
from refbank.testing.faults.identity_faults import create_unrecorded_client, delete_sqlite_files
from refbank.testing.faults.metadata_faults import run_recovery
from refbank.testing.faults.part_types import PART_TYPES, WorkloadPartType
from refbank.testing.faults.sandbox import run_command
from refbank.testing.faults.testbed import FaultTestbed
from refbank.testing.history import events

_TIMEOUT_SECONDS = audit.LIVENESS_TIMEOUT_SECONDS

logger = logging.getLogger(__name__)


class _Witness:
    """A station that never syncs. Its one contribution is retracted after the snapshot.

    Its calls are not recorded: it reads heads that have gone back, as any client would.
    """

    def __init__(self, testbed: FaultTestbed, part_type: WorkloadPartType) -> None:
        self._testbed, self.part_type = testbed, part_type
        self._station_id = f"witness-{testbed.rng.getrandbits(32):08x}"
        self._is_local, self.keeps_running = (testbed.rng.random() < 0.5 for _ in range(2))
        self._vectors = part_type.sample_vectors(np.random.default_rng(), 3)
        self.receipt: Receipt = testbed.client.submit_contribution(
            part_type.name,
            self._vectors,
            station_id=self._station_id,
            sequence=1,
            skip_review=True,
            timeout_seconds=_TIMEOUT_SECONDS,
        )
        self._resources = contextlib.ExitStack()

    def open_station(self) -> None:
        testbed = self._testbed
        client = create_unrecorded_client(testbed, testbed.nodes, testbed.cluster.admin_token)
        self._station = Station(
            self._resources.enter_context(client),
            self.part_type.name,
            station_id=self._station_id,
            state_directory=testbed.directory / "witnesses" / self._station_id,
            scoring="local" if self._is_local else "cluster",
            thread_count=1,
        )
        self._resources.callback(self._station.close)

    def close(self) -> None:
        self._resources.close()

    def wait_for_version(self, version: int) -> None:
        def list_problems() -> list[str]:
            verdict = self._station.inspect_part(self._vectors)
            return [] if (verdict.version or 0) >= version else [f"{self._station_id}: {verdict}"]

        audit.wait_until_resolved("P5", list_problems)


@contextlib.contextmanager
def _pause_all_nodes(testbed: FaultTestbed) -> Iterator[None]:
    for index in testbed.nodes:
        testbed.cluster.pause_node(index)
    time.sleep(0.3)  # Lets system calls that are in progress end.
    yield
    for index in testbed.nodes:
        testbed.cluster.resume_node(index)


def _read_heads(client: Client) -> dict[str, int]:
    return {
        p.name: client.get_manifest(p.name, timeout_seconds=_TIMEOUT_SECONDS).version
        for p in PART_TYPES
    }


def _take_snapshot(testbed: FaultTestbed, directory: Path) -> dict[str, int]:
    """Return the heads. Nothing is pending, so the restored nodes publish nothing by themselves."""

    def list_pending() -> list[str]:
        statuses = testbed.client.get_status(timeout_seconds=_TIMEOUT_SECONDS).part_types
        return [
            f"{item.part_type.name} has unpublished entries"
            for item in statuses
            if item.pending_count is None or item.oldest_pending_at is not None
        ]

    testbed.kill_plants()
    audit.publish_probes(testbed.client)
    audit.wait_until_resolved("P5", list_pending)
    versions = _read_heads(testbed.client)
    (directory / "shared").mkdir(parents=True)
    with _pause_all_nodes(testbed):
        for index in testbed.nodes:
            run_command(
                "cp", "-a", testbed.cluster.get_data_directory(index), directory / str(index)
            )
        for path in testbed.cluster.directory.path.glob("metadata*"):
            run_command("cp", "-a", path, directory / "shared")
    testbed.start_plants()
    return versions


def _restore_snapshot(testbed: FaultTestbed, directory: Path) -> None:
    testbed.kill_nodes(testbed.nodes)
    for index in testbed.nodes:
        replace_content(testbed.cluster.get_data_directory(index), directory / str(index))
    delete_sqlite_files(testbed.cluster)
    for path in (directory / "shared").iterdir():
        path.rename(testbed.cluster.directory.path / path.name)
    (directory / "shared").rmdir()
    testbed.start_nodes(testbed.nodes)


def _expect_stop(testbed: FaultTestbed, client: Client, versions: dict[str, int]) -> None:
    """The status names every part type. None acknowledges or publishes, also after a restart."""

    def list_unnoticed() -> list[str]:
        problems = client.get_status(timeout_seconds=_TIMEOUT_SECONDS).problems
        names = {problem.subject for problem in problems if problem.kind == "cluster_rolled_back"}
        return [f"the rollback of {name} is unnoticed" for name in versions.keys() - names]

    audit.wait_until_resolved("P2", list_unnoticed)
    testbed.kill_nodes(restarted := testbed.choose_majority())
    testbed.start_nodes(restarted)
    _read_heads(client)
    testbed.expect_no_acknowledgement(testbed.nodes)
    if (heads := _read_heads(client)) != versions:
        raise audit.PromiseError("P2", f"the heads are {heads} after a snapshot of {versions}")


def _recover_cluster(testbed: FaultTestbed, client: Client, versions: dict[str, int]) -> None:
    testbed.kill_nodes(testbed.nodes)
    epoch = run_recovery(testbed, *testbed.choose_nodes(1)).epoch
    testbed.start_nodes(testbed.nodes)
    audit.wait_until_resolved(
        "P5", lambda: [f"{n} is not published" for n, v in _read_heads(client).items() if v < epoch]
    )
    for name, version in versions.items():
        restore = events.Restore(
            part_type=name,
            version_before_backup=version,
            backup_version=version,
            first_version=epoch,
            keeps_reviews=True,
        )
        testbed.history.record_event(restore)
        testbed.restores.append(restore)
    for plant in testbed.plants:
        plant.directory.write_first_version(epoch)


def restore_snapshots_of_all_nodes(testbed: FaultTestbed) -> None:
    """Each part type has a witness, which keeps running or opens later, on either path.

    The plants return after the recovery, with their disks and their lost contributions.
    """
    directory = testbed.directory / f"snapshot-{testbed.rng.getrandbits(32):08x}"
    client = create_unrecorded_client(testbed, testbed.nodes, testbed.cluster.admin_token)
    with client, contextlib.ExitStack() as stack, audit.require_success("P2", "the rollback"):
        witnesses = [_Witness(testbed, part_type) for part_type in PART_TYPES]
        versions = _take_snapshot(testbed, directory)
        for witness in witnesses:
            stack.callback(witness.close)
            witness.open_station()
        testbed.expect_publishing()
        testbed.sleep_randomly(4.0)
        for receipt in (witness.receipt for witness in witnesses):
            testbed.client.retract_contribution(
                receipt.part_type,
                receipt.contribution_id,
                reason="fault test",
                timeout_seconds=_TIMEOUT_SECONDS,
            )

        # The checker needs the versions that are about to be lost.
        testbed.kill_plants()
        audit.complete_history(testbed.client, testbed.history, [], testbed.restores)
        lost_versions = _read_heads(client)
        for witness in witnesses:
            witness.wait_for_version(lost_versions[witness.part_type.name])
            if not witness.keeps_running:
                witness.close()
        logger.info("going back from %s to %s", lost_versions, versions)
        with testbed.allow_lost_quorum():
            _restore_snapshot(testbed, directory)
            _read_heads(client)
            for witness in (witness for witness in witnesses if not witness.keeps_running):
                witness.open_station()
            _expect_stop(testbed, client, versions)
            _recover_cluster(testbed, client, versions)
        testbed.start_plants()
        for receipt in (witness.receipt for witness in witnesses):
            client.wait_until_retracted(
                receipt.part_type, receipt.contribution_id, _TIMEOUT_SECONDS
            )
    testbed.expect_publishing()
