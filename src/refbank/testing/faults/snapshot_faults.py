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
from refbank.testing.faults.copy_waits import waive_discarded_stations
from refbank.testing.faults.disk_faults import replace_content
from refbank.testing.faults.identity_faults import create_unrecorded_client, delete_sqlite_files
from refbank.testing.faults.metadata_faults import run_recovery
from refbank.testing.faults.part_types import PART_TYPES, WorkloadPartType
from refbank.testing.faults.sandbox import run_command
from refbank.testing.faults.testbed import FaultTestbed
from refbank.testing.history import events
from refbank.vectors import Vectors

RECOVERY_FAILPOINT = "recovery-between-stores"
_TIMEOUT_SECONDS = audit.LIVENESS_TIMEOUT_SECONDS

logger = logging.getLogger(__name__)


def _submit_vectors(testbed: FaultTestbed, name: str, station_id: str, vectors: Vectors) -> Receipt:
    return testbed.client.submit_contribution(
        name,
        vectors,
        station_id=station_id,
        sequence=1,
        skip_review=True,
        timeout_seconds=_TIMEOUT_SECONDS,
    )


def _retract_contribution(testbed: FaultTestbed, receipt: Receipt) -> None:
    testbed.client.retract_contribution(
        receipt.part_type,
        receipt.contribution_id,
        reason="fault test",
        timeout_seconds=_TIMEOUT_SECONDS,
    )


class _Witness:
    """A station that never syncs. Its one contribution is retracted after the snapshot.

    Its calls are not recorded: it reads heads that have gone back, as any client would.
    """

    def __init__(
        self, testbed: FaultTestbed, part_type: WorkloadPartType, *, must_run: bool
    ) -> None:
        self._testbed, self.part_type = testbed, part_type
        self._station_id = f"witness-{testbed.rng.getrandbits(32):08x}"
        self._is_local, self.keeps_running = (testbed.rng.random() < 0.5 for _ in range(2))
        self.keeps_running |= must_run
        self._vectors = part_type.sample_vectors(np.random.default_rng(), 3)
        self.receipt = _submit_vectors(testbed, part_type.name, self._station_id, self._vectors)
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


def _add_pending_writes(testbed: FaultTestbed) -> None:
    """Acknowledge uploads and retractions, which the snapshot has only in its ledger's tail."""
    for part_type in PART_TYPES:
        for is_retracted in (True, False):
            station_id = f"pending-{testbed.rng.getrandbits(32):08x}"
            vectors = part_type.sample_vectors(np.random.default_rng(), 3)
            receipt = _submit_vectors(testbed, part_type.name, station_id, vectors)
            if is_retracted:
                _retract_contribution(testbed, receipt)


def _drain_pending_writes(testbed: FaultTestbed) -> None:
    """Stop the load, and publish everything. Restored nodes then publish nothing by themselves."""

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


def _take_snapshot(testbed: FaultTestbed, directory: Path) -> None:
    (directory / "shared").mkdir(parents=True)
    with _pause_all_nodes(testbed):
        for index in testbed.nodes:
            run_command(
                "cp", "-a", testbed.cluster.get_data_directory(index), directory / str(index)
            )
        for path in testbed.cluster.directory.path.glob("metadata*"):
            run_command("cp", "-a", path, directory / "shared")
    testbed.start_plants()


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


def _recover_cluster(
    testbed: FaultTestbed,
    client: Client,
    earlier_versions: dict[str, int],
    versions: dict[str, int],
    started_at: float,
    failpoint_name: str | None,
) -> None:
    """The snapshot has `versions`. It began at `started_at`, after a read of `earlier_versions`."""
    testbed.kill_nodes(testbed.nodes)
    epoch = run_recovery(testbed, testbed.choose_nodes(1)[0], failpoint_name).epoch
    testbed.start_nodes(testbed.nodes)
    audit.wait_until_resolved(
        "P5", lambda: [f"{n} is not published" for n, v in _read_heads(client).items() if v < epoch]
    )
    for name, version in versions.items():
        client.set_promotion_policy(name, "auto", timeout_seconds=_TIMEOUT_SECONDS)  # the runbook
        restore = events.Restore(
            part_type=name,
            version_before_backup=earlier_versions[name],
            backup_version=version,
            first_version=epoch,
            keeps_reviews=True,
            backup_started_at=started_at,
        )
        testbed.history.record_event(restore)
        testbed.restores.append(restore)
    for plant in testbed.plants:
        plant.directory.write_first_version(epoch)


def _restore_all_nodes(
    testbed: FaultTestbed, *, has_pending_writes: bool, failpoint_name: str | None = None
) -> None:
    """Each part type has a witness, which keeps running or opens later, on either path.

    The plants return after the recovery, with their disks and their lost contributions.
    """
    directory = testbed.directory / f"snapshot-{testbed.rng.getrandbits(32):08x}"
    client = create_unrecorded_client(testbed, testbed.nodes, testbed.cluster.admin_token)
    with client, contextlib.ExitStack() as stack, audit.require_success("P2", "the rollback"):
        witnesses = [_Witness(testbed, p, must_run=has_pending_writes) for p in PART_TYPES]
        if not has_pending_writes:
            _drain_pending_writes(testbed)
        earlier_versions = _read_heads(testbed.client)
        if has_pending_writes:
            _add_pending_writes(testbed)
        started_at = time.monotonic()
        _take_snapshot(testbed, directory)
        for witness in witnesses:
            stack.callback(witness.close)
            witness.open_station()
        testbed.expect_publishing()
        testbed.sleep_randomly(4.0)
        for receipt in (witness.receipt for witness in witnesses):
            _retract_contribution(testbed, receipt)

        # The checker needs the versions that are about to be lost.
        testbed.kill_plants()
        audit.complete_history(testbed.client, testbed.history, [], testbed.restores)
        lost_versions = _read_heads(client)
        for witness in witnesses:
            witness.wait_for_version(lost_versions[witness.part_type.name])
            if not witness.keeps_running:
                witness.close()
        logger.info("going back from %s to %s", lost_versions, earlier_versions)
        with testbed.allow_lost_quorum():
            _restore_snapshot(testbed, directory)
            heads = _read_heads(client)
            versions = heads if has_pending_writes else earlier_versions
            for witness in (witness for witness in witnesses if not witness.keeps_running):
                witness.open_station()
            _expect_stop(testbed, client, versions)
            _recover_cluster(
                testbed, client, earlier_versions, versions, started_at, failpoint_name
            )
        testbed.start_plants()
        waive_discarded_stations(testbed)
        for receipt in (witness.receipt for witness in witnesses):
            client.wait_until_retracted(
                receipt.part_type, receipt.contribution_id, _TIMEOUT_SECONDS
            )
    testbed.expect_publishing()


def restore_snapshots_of_all_nodes(testbed: FaultTestbed) -> None:
    _restore_all_nodes(testbed, has_pending_writes=False)


def kill_recovery_between_stores(testbed: FaultTestbed) -> None:
    _restore_all_nodes(testbed, has_pending_writes=False, failpoint_name=RECOVERY_FAILPOINT)


def restore_snapshots_with_pending_writes(testbed: FaultTestbed) -> None:
    """The snapshot is taken under load. Only running witnesses can prevent a reused number."""
    _restore_all_nodes(testbed, has_pending_writes=True)
