"""Voters start from old disks without a recovery. See docs/proofs/old-disks.md."""

import contextlib
import shutil
import subprocess
import sys

import numpy as np
import pytest

from refbank import Client, Station
from refbank.client.version_source import ClusterVersionSource
from refbank.errors import UnavailableError
from refbank.failpoints import FAILPOINT_DIRECTORY_VARIABLE
from refbank.protocol.heads import read_statement
from refbank.station.replica.replica import StationReplica
from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until

pytestmark = pytest.mark.timeout(900)

LIMIT = {"timeout_seconds": 180}


class Voters:
    """The voting nodes of a cluster with one published version, and their snapshots."""

    def __init__(self, directory, stack, count, scoring_node_count):
        self._directory, self.indices, self._sequence = directory, range(count), 0
        self.cluster = stack.enter_context(
            LocalCluster(
                directory / "cluster",
                count,
                "etcd",
                scoring_node_count=scoring_node_count,
                environment={FAILPOINT_DIRECTORY_VARIABLE: str(directory)},
            )
        )
        endpoints = self.cluster.endpoints[:count]
        self.client = stack.enter_context(Client(endpoints, self.cluster.admin_token))
        self.client.create_part_type("a", 4, 1000, **LIMIT)
        self.publish_vectors()

    def submit_vectors(self, timeout_seconds=180):
        self._sequence += 1
        options = {"station_id": "s", "sequence": self._sequence, "skip_review": True}
        vectors = np.full((1, 4), self._sequence)
        return self.client.submit_contribution(
            "a", vectors, timeout_seconds=timeout_seconds, **options
        )

    def publish_vectors(self):
        return self.client.wait_until_published(self.submit_vectors(), **LIMIT)

    def kill_nodes(self, indices=None):
        for index in indices or self.indices:
            self.cluster.kill_node(index)

    def start_nodes(self, indices=None):
        for index in indices or self.indices:
            self.cluster.start_node(index)

    def take_snapshots(self, indices=None):
        self.kill_nodes(indices)
        for index in indices or self.indices:
            shutil.copytree(self.cluster.get_data_directory(index), self._directory / str(index))

    def restore_snapshots(self, indices=None):
        self.kill_nodes()
        for index in indices or self.indices:
            shutil.rmtree(self.cluster.get_data_directory(index))
            (self._directory / str(index)).rename(self.cluster.get_data_directory(index))

    def run_command(self, index, *arguments):
        command = [sys.executable, "-m", "refbank", "cluster", *arguments]
        command += ["--config", self.cluster.get_config_path(index)]
        return subprocess.run(command, capture_output=True, text=True)

    def has_rollback(self):
        problems = self.client.get_status(**LIMIT).problems
        return any(problem.kind == "cluster_rolled_back" for problem in problems)

    def get_version(self):
        return self.client.get_manifest("a", **LIMIT).version

    def wait_for_head(self, index, version):
        with Client([self.cluster.endpoints[index]], self.cluster.admin_token) as client:
            wait_until(lambda: read_statement(client.get_signed_head("a")).version == version)


@pytest.fixture
def stack():
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def open_voters(tmp_path, stack):
    return lambda count, scoring_node_count=0: Voters(tmp_path, stack, count, scoring_node_count)


@pytest.mark.real_timers  # The report must arrive before the wait ends.
@pytest.mark.parametrize("witness", ["node", "cluster", "local"])
def test_running_witness_keeps_a_pending_upload_from_reusing_a_number(
    open_voters, stack, tmp_path, witness
):
    voters = open_voters(1, int(witness == "node"))
    (failpoint_path := tmp_path / "publish-after-tree.kill").touch()
    pending = voters.submit_vectors()
    voters.take_snapshots()
    failpoint_path.unlink(missing_ok=True)
    voters.start_nodes()
    lost_version = max(voters.publish_vectors() for _ in range(3))
    if witness == "node":
        voters.wait_for_head(1, lost_version)
    else:
        options = {"station_id": "s1", "state_directory": tmp_path / "s1", "scoring": witness}
        station = stack.enter_context(Station(voters.cluster.create_client(), "a", **options))
        wait_until(lambda: station.inspect_part(np.ones((1, 4))).version == lost_version)
        station.sync_contributions()
    if witness == "cluster":
        station.close()

    voters.restore_snapshots()
    voters.cluster.get_log_path(0).write_text("")
    voters.start_nodes()
    if witness == "cluster":  # It reconnects only once the node could have published.
        read_log = voters.cluster.get_log_path(0).read_text
        wait_until(lambda: "publishing waits" in read_log() or voters.get_version() > 1)
        stack.enter_context(Station(voters.cluster.create_client(), "a", **options))
    wait_until(lambda: voters.has_rollback() or voters.get_version() > 1)
    assert voters.get_version() == 1
    voters.kill_nodes()
    assert voters.run_command(0, "recover", "--yes").returncode == 0
    voters.start_nodes()
    assert voters.client.wait_until_published(pending, **LIMIT) > lost_version
    assert not voters.has_rollback()


def test_node_that_returns_after_its_numbers_were_reused_exposes_the_loss(open_voters):
    voters = open_voters(1, 1)
    voters.take_snapshots()
    voters.start_nodes()
    lost_version = max(voters.publish_vectors() for _ in range(3))
    voters.wait_for_head(1, lost_version)
    voters.cluster.stop_node(1)
    voters.restore_snapshots()
    voters.start_nodes()
    while voters.publish_vectors() < 3 * lost_version:
        pass
    voters.cluster.start_node(1)
    wait_until(voters.has_rollback)
    with pytest.raises(UnavailableError):
        voters.submit_vectors(timeout_seconds=1)


@pytest.mark.parametrize("has_one_machine", [False, True])
def test_recovery_from_snapshots_holds_if_the_recovered_node_starts_last(
    open_voters, has_one_machine
):
    voters = open_voters(3)
    voters.take_snapshots()
    voters.restore_snapshots(None if has_one_machine else [0])
    assert voters.run_command(0, "recover", "--yes").returncode == 0
    if not has_one_machine:
        voters.restore_snapshots([1, 2])
        assert "mark only the other nodes" in voters.run_command(0, "mark-stale").stderr
        assert [voters.run_command(index, "mark-stale").returncode for index in (1, 2)] == [0, 0]
    voters.start_nodes([1, 2])
    log_paths = [voters.cluster.get_log_path(index) for index in (1, 2)]

    def count_lines(text):
        return min(path.read_text().count(text) for path in log_paths)

    wait_until(lambda: count_lines("repairing blobs failed") or count_lines("is admitted") > 1)
    assert count_lines("is admitted") == 1
    voters.start_nodes([0])
    assert voters.publish_vectors() > 10**12
    assert voters.client.get_manifest("a", **LIMIT).row_count == 2


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="without a witness, old disks look like a power loss"
)
def test_old_disk_and_lagging_node_without_a_witness_keep_every_contribution(open_voters):
    voters = open_voters(3)
    voters.take_snapshots([2, 0])
    voters.start_nodes([0])
    voters.publish_vectors()
    voters.restore_snapshots([0])
    voters.start_nodes([0, 2])
    assert voters.client.get_manifest("a", voters.publish_vectors(), **LIMIT).row_count == 3


@pytest.mark.parametrize("scoring", ["local", "cluster"])
def test_a_lost_version_of_a_plants_node_passes_no_retracted_defect(
    open_voters, stack, tmp_path, monkeypatch, scoring
):
    def inspect_defect():
        verdicts.append(station.inspect_part(defect, above_threshold_only=True))
        return verdicts[-1]

    def prefer_plant_node(source):
        return voters.cluster.endpoints[::-1]

    def record_notice(replica, notice):
        noticed_versions.append(notice.version)
        return follow_notice(replica, notice)

    voters, defect, verdicts = open_voters(1, 1), np.full((4, 4), 2.0), []
    receipt = voters.submit_vectors()  # of the defect's patch
    voters.client.wait_until_published(receipt, **LIMIT)
    voters.take_snapshots()
    voters.start_nodes()
    lost_version = max(voters.publish_vectors() for _ in range(4))
    voters.wait_for_head(1, lost_version)
    catalog_path = voters.cluster.get_data_directory(1) / "catalog"
    lost_digest = voters.client.get_manifest("a", **LIMIT).digest
    wait_until(lambda: lost_digest.encode() in catalog_path.read_bytes())
    with Client(voters.cluster.endpoints[1:], voters.cluster.admin_token) as client:
        wait_until(lambda: client.score_patches("a", defect, **LIMIT).version == lost_version)
    voters.kill_nodes([1])
    voters.restore_snapshots()
    voters.start_nodes()
    voters.client.retract_contribution("a", receipt.contribution_id, reason="a defect", **LIMIT)
    version = voters.client.wait_until_retracted("a", receipt.contribution_id, **LIMIT)
    options = {"station_id": "s1", "state_directory": tmp_path / "s1", "scoring": scoring}
    station = stack.enter_context(Station(voters.cluster.create_client(), "a", **options))
    station.wait_until_ready(180)
    station.calibrate_threshold(list(np.random.default_rng(0).normal(1, 0.01, (19, 4, 4))), 0.05)
    wait_until(lambda: inspect_defect().outcome == "fail")

    noticed_versions, follow_notice = [], StationReplica._follow_notice
    monkeypatch.setattr(StationReplica, "_follow_notice", record_notice)
    monkeypatch.setattr(ClusterVersionSource, "_list_urls", prefer_plant_node)
    voters.start_nodes([1])
    if scoring == "local":
        wait_until(lambda: inspect_defect() and noticed_versions.count(lost_version) >= 2)
        assert inspect_defect().version == version
    else:
        voters.kill_nodes([0])
        wait_until(lambda: inspect_defect().version == lost_version)
    assert "pass" not in {verdict.outcome for verdict in verdicts}
