"""Part types move between two storage groups of real processes."""

import itertools
import json
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from msgspec.structs import replace

from refbank import Client, errors
from refbank.banks.store import open_blob_store, read_ledger_chunk
from refbank.failpoints import FAILPOINT_DIRECTORY_VARIABLE, hold_failpoint
from refbank.protocol.ledger import compute_contribution_id
from refbank.protocol.stations import StationReport
from refbank.protocol.verdicts import COUNTER_COUNT, Tally, TallyBatch
from refbank.server.archive.entry_copies import EntryCopies
from refbank.server.archive.packer import PACK_BLOB_COUNT_VARIABLE
from refbank.server.cluster.catalog import Catalog
from refbank.testing import LocalCluster, NodeSpec
from refbank.testing.directories import find_part_type_directory
from refbank.testing.faults.audit import publish_probe
from refbank.testing.faults.part_types import COLOCATED
from refbank.testing.faults.targets import wait_until_triggered
from refbank.testing.faults.testbed import repeat_in_background
from refbank.testing.history import HistoryWriter, RecordingClient, check_history, read_history
from refbank.testing.waiting import wait_until

pytestmark = pytest.mark.timeout(900)

LIMIT = {"timeout_seconds": 240.0}
GROUPS = {"main": (0, 1, 2), "second": (3, 4, 5)}
FAILPOINTS = [
    "move-after-start",
    "move-during-copying",
    "move-before-switched",
    "move-after-switched",
    "move-during-switched",
    "move-before-complete",
    "move-after-complete",
    "move-during-deletion",
]
SEEDS = itertools.count(1)


def create_rows(scale=1.0):
    return scale * np.random.default_rng(next(SEEDS)).normal(size=(100, 16)).astype("f4")


class MoveCluster(LocalCluster):
    def __init__(self, directory, metadata):
        self.failpoint_directory = directory
        environment = {FAILPOINT_DIRECTORY_VARIABLE: str(directory), PACK_BLOB_COUNT_VARIABLE: "8"}
        nodes = [NodeSpec()] * 3 + [NodeSpec(group="second", voting=False)] * 3
        super().__init__(directory / "c", metadata=metadata, nodes=nodes, environment=environment)

    def hold_tasks(self, failpoint):
        return hold_failpoint(self.failpoint_directory, failpoint)

    def arm_failpoint(self, failpoint, action):
        """Return a function that waits for a node to reach it, and returns that node's index."""
        indices = {self.get_process_id(i): i for i in range(6) if self.is_node_running(i)}
        (path := self.failpoint_directory / f"{failpoint}.{action}").touch()
        return lambda: indices[wait_until_triggered(path)]

    def create_group_client(self, indices):
        return Client([self.endpoints[index] for index in indices], self.admin_token)

    def start_all_nodes(self):
        for index in range(6):
            self.start_node(index)
        self.wait_until_ready()
        with self.create_group_client(range(6)) as client:
            wait_until(lambda: all(n.admitted for n in client.get_status(**LIMIT).nodes))

    def get_directory(self, index, name):
        return find_part_type_directory(self.get_data_directory(index), name)

    def read_state(self, index, name):
        move = Catalog(self.get_data_directory(index) / "catalog", ()).moves.get(name)
        return move and move.state

    def start_move(self, bank, group):
        """A failpoint must keep the move from completing."""
        timeouts = itertools.chain([0.5, 1.0, 2.0], itertools.repeat(5.0))

        def request_move():
            with pytest.raises(errors.UnavailableError):
                bank.client.move_part_type(bank.name, group, timeout_seconds=next(timeouts))
            return self.read_state(0, bank.name) in ("copying", "switched")

        wait_until(request_move)

    def wait_for_state(self, name, state, indices=range(6)):
        wait_until(lambda: all(self.read_state(index, name) == state for index in indices))

    def has_files(self, index, name):
        directory = self.get_directory(index, name)
        return (directory / "entries").exists() or (directory / "blobs/packs").exists()

    def wait_until_freed(self, name, indices):
        wait_until(lambda: not any(self.has_files(index, name) for index in indices))

    def run_command(self, *arguments, config_path=None):
        arguments = [*arguments, "-c", config_path or self.client_config_path, "--json"]
        command = [sys.executable, "-m", "refbank", *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True)
        assert result.returncode == 0, result.stderr
        return json.loads(result.stdout)


class Bank:
    """A new part type with one version. Its capacity holds every row."""

    def __init__(self, client, group):
        self.client, self.name, self.rows = client, f"part-{next(SEEDS)}", []
        client.create_part_type(self.name, 16, 5000, group=group, **LIMIT)
        client.wait_until_published(self.submit_rows(), **LIMIT)

    def submit_rows(self):
        self.rows.append(rows := create_rows())
        options = {"station_id": "s", "sequence": next(SEEDS), "skip_review": True, **LIMIT}
        return self.client.submit_contribution(self.name, rows, **options)

    def hold_rows(self, client=None):
        """Return the ID of a held upload, which the test must approve."""
        self.rows.append(rows := create_rows(1000 * 10 ** len(self.rows)))
        options = {"station_id": f"s{next(SEEDS)}", "sequence": 1, **LIMIT}
        with pytest.raises(errors.HeldForReviewError) as caught:
            (client or self.client).submit_contribution(self.name, rows, **options)
        return caught.value.contribution_id

    def move_to(self, group):
        assert self.client.move_part_type(self.name, group, **LIMIT).group == group

    def check_rows(self):
        self.client.wait_until_published(self.submit_rows(), **LIMIT)
        exported = self.client.export_vectors(self.name, **LIMIT)
        assert set(map(bytes, exported)) == set(map(bytes, np.concatenate(self.rows)))


@pytest.fixture(scope="module")
def started_cluster(tmp_path_factory):
    with MoveCluster(tmp_path_factory.mktemp("moves"), "etcd") as cluster:
        yield cluster


@pytest.fixture
def cluster(started_cluster):
    started_cluster.start_all_nodes()
    return started_cluster


@pytest.fixture
def client(cluster):
    with cluster.create_group_client(range(6)) as client:
        yield client


@pytest.fixture
def pool():
    with ThreadPoolExecutor(2) as pool:
        yield pool


def test_move_under_load_survives_a_crash_at_each_step(cluster, pool, tmp_path):
    name, rng, receipts = COLOCATED.name, np.random.default_rng(1), []

    def send_contribution():
        options = {"station_id": "s", "sequence": next(SEEDS), "skip_review": True, **LIMIT}
        vectors = COLOCATED.sample_vectors(rng, 5)
        receipts.append(client.submit_contribution(name, vectors, **options))
        client.get_manifest(name, **LIMIT)  # Every later version must list the contribution.
        if len(receipts) % 8 == 0:
            client.retract_contribution(name, receipts[-4].contribution_id, reason="r", **LIMIT)
        time.sleep(0.3)

    def score_part():
        patches = COLOCATED.sample_vectors(np.random.default_rng(next(SEEDS)), 4)
        client.score_patches(name, patches, **LIMIT)
        time.sleep(0.2)

    history = HistoryWriter(tmp_path / "history", "test")
    with RecordingClient(history, cluster.endpoints, cluster.admin_token) as client:
        COLOCATED.create_on_cluster(client, **LIMIT)
        publish_probe(client, COLOCATED)
        with repeat_in_background(send_contribution), repeat_in_background(score_part):
            for failpoint in FAILPOINTS:
                source = client.get_part_type(name, from_quorum=True, **LIMIT).group
                (target,) = GROUPS.keys() - {source}
                wait_for_crash = cluster.arm_failpoint(failpoint, "kill")
                moving = pool.submit(client.move_part_type, name, target, **LIMIT)
                cluster.kill_node(wait_for_crash())
                assert moving.result().group == target
                cluster.start_all_nodes()
                cluster.wait_until_freed(name, GROUPS[source])
        for version in range(1, publish_probe(client, COLOCATED) + 1):
            client.record_snapshot(name, version)
    assert check_history(read_history(tmp_path / "history")).violations == []
    assert list(cluster.get_directory(GROUPS[target][0], name).glob("blobs/packs/*.pack"))
    cluster.run_command("verify", name)


def test_source_stays_needed_until_the_target_has_its_last_data(cluster, client):
    bank = Bank(client, "second")
    counters = (9, 1, *[0] * (COUNTER_COUNT - 2))
    tallies = TallyBatch(1, (Tally(int(time.time() // 3600), 1, 1, counters),))
    client.send_station_report(bank.name, "s", StationReport(session_id="a", tallies=tallies))

    def has_counts():
        rows = client.count_verdicts(bank.name, **LIMIT).rows
        return [(row.pass_count, row.fail_count) for row in rows] == [(9, 1)]

    def is_removal_refused():
        with pytest.raises(errors.UnavailableError) as caught:
            client.remove_member("node-3", timeout_seconds=2)
        return "without a majority" in str(caught.value)

    wait_until(has_counts)
    with cluster.hold_tasks("move-copied"):
        cluster.start_move(bank, "main")
        log_paths = list(map(cluster.get_log_path, GROUPS["main"]))
        wait_until(
            lambda: all(f"copied part_type={bank.name} " in p.read_text() for p in log_paths)
        )
        held_id = bank.hold_rows()
        client.add_evaluation_part(bank.name, create_rows(), part_id="a", label="good", **LIMIT)
        for index in GROUPS["second"]:
            cluster.kill_node(index)
    cluster.wait_for_state(bank.name, "switched", GROUPS["main"])
    wait_until(lambda: "move_stalled" in [p.kind for p in client.get_status(**LIMIT).problems])
    with pytest.raises(errors.ConflictError, match="must first complete its move"):
        client.move_part_type(bank.name, "second", **LIMIT)
    with pytest.raises(errors.UnavailableError):
        client.approve_contribution(bank.name, held_id, timeout_seconds=2)
    wait_until(is_removal_refused)

    cluster.start_all_nodes()
    bank.move_to("main")
    cluster.wait_until_freed(bank.name, GROUPS["second"])
    client.approve_contribution(bank.name, held_id, **LIMIT)
    assert client.evaluate_version(bank.name, **LIMIT).good_count == 1
    bank.check_rows()
    wait_until(has_counts)


def test_paused_writers_of_the_source_count_the_target(cluster, client, pool):
    bank = Bank(client, "second")
    wait_for_stop = cluster.arm_failpoint("ingest-after-replication", "stop")
    with cluster.create_group_client([3]) as paused_client:
        holding = pool.submit(bank.hold_rows, paused_client)
        index = wait_for_stop()  # Node 3 forwards the upload if it is slower than its peers.
        try:
            assert index in GROUPS["second"]
            bank.move_to("main")
            cluster.wait_until_freed(bank.name, set(GROUPS["second"]) - {index})
        finally:
            cluster.resume_node(index)
        client.approve_contribution(bank.name, holding.result(), **LIMIT)
    cluster.wait_until_freed(bank.name, [index])

    with cluster.hold_tasks(f"merge-{bank.name}"):  # This merge commits after the move.
        receipt = bank.submit_rows()
        wait_until(
            lambda: any(
                item.merge
                for item in client.get_status(**LIMIT).part_types
                if item.part_type.name == bank.name
            )
        )
        bank.move_to("second")
    client.wait_until_published(receipt, **LIMIT)
    cluster.wait_until_freed(bank.name, GROUPS["main"])
    bank.check_rows()


def test_commit_that_has_counted_the_source_replicates_again(cluster, client):
    bank = Bank(client, "second")
    wait_for_stop = cluster.arm_failpoint("publish-after-staging", "stop")
    with cluster.hold_tasks(f"merge-{bank.name}"):
        receipt = bank.submit_rows()
    index = wait_for_stop()
    with cluster.hold_tasks("merge-lease"):  # No other node publishes the version.
        try:
            bank.move_to("main")
        finally:
            cluster.resume_node(index)
        version = client.wait_until_published(receipt, **LIMIT)
    step = f'"replicated a draft","part_type":"{bank.name}","version":{version},'
    assert cluster.get_log_path(index).read_text().count(step) == 2
    cluster.wait_until_freed(bank.name, GROUPS["second"])
    bank.check_rows()


def test_returning_source_node_keeps_the_copies_that_the_target_has_lost(cluster, client):
    for part_type in client.list_part_types(from_quorum=True, **LIMIT):  # They would be lost.
        client.delete_part_type(part_type.name, **LIMIT)
    bank = Bank(client, "main")
    manifest = client.get_manifest(bank.name, **LIMIT)
    blobs = open_blob_store(cluster.get_directory(2, bank.name))
    wait_until(lambda: not blobs.find_missing(manifest.list_blobs()))
    wait_until(
        lambda: read_ledger_chunk(blobs, manifest.ledger).entries[0].contribution.blob in blobs
    )
    wait_until(lambda: cluster.has_files(2, bank.name))
    cluster.kill_node(2)
    bank.move_to("second")
    cluster.wait_until_freed(bank.name, (0, 1))
    for index in GROUPS["second"]:
        cluster.kill_node(index)
        shutil.rmtree(cluster.get_data_directory(index))
    cluster.start_node(2)
    message = f"deleting the moved {bank.name} failed"
    wait_until(lambda: message in cluster.get_log_path(2).read_text())
    cluster.start_all_nodes()
    cluster.wait_until_freed(bank.name, [2])
    bank.check_rows()


def test_cancellation_and_deletion_free_the_target(cluster, client):
    bank = Bank(client, "main")
    for is_deleted in (False, True):
        with cluster.hold_tasks("move-copied"):
            cluster.start_move(bank, "second")
            wait_until(lambda: all(cluster.has_files(i, bank.name) for i in GROUPS["second"]))
            if is_deleted:
                client.delete_part_type(bank.name, **LIMIT)
            else:
                bank.move_to("main")
        cluster.wait_until_freed(bank.name, GROUPS["second"])
        if not is_deleted:
            bank.check_rows()
    wait_until(lambda: not any(cluster.get_directory(i, bank.name).exists() for i in range(6)))
    entries = [e for e in client.list_audit_entries(**LIMIT) if e.part_type == bank.name]
    assert [entry.description for entry in entries if entry.action == "move"] == [
        "group from main to second",
        "cancelled the move to second",
        "group from main to second",
    ]


def test_orphan_stays_on_the_source_until_it_is_restored(cluster, client):
    bank, other = Bank(client, "second"), Bank(client, "second")
    with cluster.hold_tasks(f"merge-{other.name}"):
        receipt = other.submit_rows()
        source, target = (cluster.get_directory(3, item.name) for item in (other, bank))
        entry = wait_until(lambda: EntryCopies(source).find_contribution(receipt.contribution_id))
        wait_until((source / "blobs" / entry.blob).exists)
        contribution_id = compute_contribution_id(bank.name, "s", receipt.digest)
        receipt = replace(receipt, part_type=bank.name, contribution_id=contribution_id)
        open_blob_store(target).write([open_blob_store(source).read(entry.blob)])
        EntryCopies(target).write_entries([replace(entry, receipt=receipt)])
    bank.rows.append(other.rows[-1])
    bank.move_to("main")
    cluster.wait_until_freed(bank.name, (4, 5))
    wait_until(lambda: [item.node_ids for item in client.list_orphans(**LIMIT)] == [("node-3",)])
    client.restore_orphans(bank.name, [contribution_id], **LIMIT)
    cluster.wait_until_freed(bank.name, [3])
    bank.check_rows()


def test_recovery_continues_a_move_and_the_drained_group_is_removable(tmp_path):
    with MoveCluster(tmp_path, "sqlite") as cluster:
        bank = Bank(client := cluster.create_client(), "second")
        with cluster.hold_tasks(f"merge-{bank.name}"), cluster.hold_tasks("move-switched"):
            bank.submit_rows()
            cluster.start_move(bank, "main")
            cluster.wait_for_state(bank.name, "switched")
            bank.submit_rows()
            for index in range(6):
                cluster.kill_node(index)
        for path in cluster.directory.path.glob("metadata.sqlite*"):
            path.unlink()
        arguments = ("cluster", "recover", "--yes")
        report = cluster.run_command(*arguments, config_path=cluster.get_config_path(0))
        assert len(report["recovered_contribution_ids"]) == 2
        assert report["incomplete_part_types"] == []

        cluster.start_all_nodes()
        assert cluster.run_command("part-type", "move", bank.name, "--group", "main")["name"]
        cluster.wait_until_freed(bank.name, GROUPS["second"])
        for index in GROUPS["second"]:
            client.remove_member(f"node-{index}", **LIMIT)
        bank.check_rows()  # The client still prefers the removed nodes.
        cluster.run_command("verify", bank.name)


def test_source_keeps_the_last_copy_after_a_recovery_from_snapshots(tmp_path):
    with MoveCluster(tmp_path, "sqlite") as cluster:
        bank = Bank(cluster.create_client(), "main")
        for index in range(6):
            cluster.kill_node(index)
            shutil.copytree(cluster.get_data_directory(index), tmp_path / f"snapshot-{index}")
        cluster.start_all_nodes()
        bank.move_to("second")
        cluster.wait_for_state(bank.name, "complete")
        for index in range(6):
            cluster.kill_node(index)
        for index in range(1, 6):  # The snapshot of node-0 is the only one after the move.
            shutil.rmtree(cluster.get_data_directory(index))
            shutil.copytree(tmp_path / f"snapshot-{index}", cluster.get_data_directory(index))
        cluster.run_command("cluster", "recover", "--yes", config_path=cluster.get_config_path(0))

        cluster.start_all_nodes()
        cluster.wait_until_freed(bank.name, GROUPS["main"])
        cluster.run_command("verify", bank.name)
        bank.check_rows()
