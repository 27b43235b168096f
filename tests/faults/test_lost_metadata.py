"""Acknowledged data outlives the metadata store, on complete node processes."""

import asyncio
import functools
import itertools
import json
import os
import shutil
import socket
import subprocess
import sys
import urllib.request
from urllib.parse import urlsplit

import numpy as np
import psutil
import pytest

from refbank import AsyncClient, Client
from refbank.concurrency import run_coroutine
from refbank.errors import ConflictError, HeldForReviewError, NotFoundError, UnavailableError
from refbank.failpoints import FAILPOINT_DIRECTORY_VARIABLE
from refbank.protocol.credentials import read_claims
from refbank.protocol.withdrawals import RowSelection
from refbank.server.archive.entry_copies import EntryCopies, read_all_copies
from refbank.server.cluster.catalog import Catalog
from refbank.testing import LocalCluster, NodeSpec, waiting
from refbank.testing.directories import find_part_type_directory

pytestmark = pytest.mark.timeout(900)

TIMEOUT_SECONDS = 240
LIMIT = {"timeout_seconds": TIMEOUT_SECONDS}
wait_until = functools.partial(waiting.wait_until, timeout_seconds=TIMEOUT_SECONDS)


def run_command(*arguments, expected_error=None):
    command = [sys.executable, "-m", "refbank", *map(str, arguments), "--json"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == (1 if expected_error else 0), result.stderr
    assert (expected_error or "") in result.stderr
    return None if expected_error else json.loads(result.stdout)


def recover_cluster(cluster, index, *arguments, **options):
    config_path = cluster.get_config_path(index)
    return run_command("cluster", "recover", "--yes", "-c", config_path, *arguments, **options)


def create_vectors(seed):
    return np.random.default_rng(seed).normal(size=(100, 4)).astype("f4")


def submit_vectors(client, seed, sequence=None, name="a"):
    options = {"station_id": "s", "sequence": sequence or seed, "skip_review": True, **LIMIT}
    return client.submit_contribution(name, create_vectors(seed), **options)


def publish_vectors(client, seed, sequence=None, name="a"):
    client.create_part_type(name, dimension=4, capacity=5000, **LIMIT)
    receipt = submit_vectors(client, seed, sequence, name)
    client.wait_until_published(receipt, **LIMIT)
    return receipt


def check_bank(client, seeds, name="a", version=None):
    expected = {bytes(row) for seed in seeds for row in create_vectors(seed)}
    assert set(map(bytes, client.export_vectors(name, version, **LIMIT))) == expected


def is_published(client, receipt):
    return client.get_contribution("a", receipt.contribution_id, **LIMIT).version is not None


def list_problems(client, kind):
    return [p for p in client.get_status(**LIMIT).problems if p.kind == kind]


def wait_until_admitted(client):
    wait_until(lambda: all(node.admitted for node in client.get_status(**LIMIT).nodes))


def wait_until_stored(cluster, indices, name, version):
    """Wait until the nodes have indexed `version`, and have deleted their copies."""
    for index in indices:
        with Client([cluster.endpoints[index]], cluster.admin_token) as client:
            client.get_manifest(name, version, **LIMIT)
            key = client.get_part_type(name).part_type_id
        directory = cluster.get_data_directory(index)
        wait_until(lambda: key in read_all_copies(directory).initialized_names)  # noqa: B023
        wait_until(lambda: not read_all_copies(directory).entries[key])  # noqa: B023


def kill_nodes(cluster, indices=(0, 1, 2)):
    for index in indices:
        cluster.kill_node(index)


def start_nodes(cluster, indices=(0, 1, 2)):
    for index in indices:
        cluster.start_node(index)


@pytest.fixture
def open_cluster(tmp_path):
    """Nodes of the returned cluster merge nothing while the file `no-merges` exists."""
    wrapper = tmp_path / "wrapper" / "sitecustomize.py"
    wrapper.parent.mkdir()
    wrapper.write_text(
        "import os, sys\n"
        "if 'refbank.server.main' in sys.orig_argv:\n"
        "    from refbank.server.merging.leases import Lease\n"
        "    acquire = Lease.acquire\n"
        "    async def acquire_unless_blocked(*arguments):\n"
        f"        is_blocked = os.path.exists({str(tmp_path / 'no-merges')!r})\n"
        "        return not is_blocked and await acquire(*arguments)\n"
        "    Lease.acquire = acquire_unless_blocked\n"
        f"    open({str(tmp_path / 'wrapper-loaded')!r}, 'w').close()\n"
    )
    search_path = os.pathsep.join(filter(None, [str(wrapper.parent), os.getenv("PYTHONPATH")]))
    environment = {FAILPOINT_DIRECTORY_VARIABLE: str(tmp_path), "PYTHONPATH": search_path}
    yield functools.partial(LocalCluster, tmp_path / "cluster", 3, environment=environment)
    assert (tmp_path / "wrapper-loaded").exists()


def is_listening(cluster, index):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", urlsplit(cluster.endpoints[index]).port)) == 0


def delete_store(cluster):
    for path in cluster.directory.path.glob("metadata.sqlite*"):
        path.unlink()
    for index in range(cluster.node_count):
        shutil.rmtree(cluster.get_data_directory(index) / "etcd", ignore_errors=True)


def submit_and_crash(cluster, armed_path, seed, sequence):
    """Kill node 1 at a failpoint of an upload, and start it again.

    The upload is cancelled only after the crash. A timeout could cancel its handler between the
    commit and the failpoint, and the next attempt would then get the receipt.
    """

    async def submit_until_crash():
        async with AsyncClient([cluster.endpoints[1]], cluster.admin_token) as client:
            options = {"station_id": "s", "sequence": sequence, "skip_review": True, **LIMIT}
            upload = asyncio.ensure_future(
                client.submit_contribution("a", create_vectors(seed), **options)
            )
            while cluster.is_node_running(1):
                await asyncio.wait([upload], timeout=0.05)
                assert not upload.done(), f"the upload ended with {upload.result()}"
            upload.cancel()
            with pytest.raises(asyncio.CancelledError):
                await upload

    armed_path.touch()
    run_coroutine(submit_until_crash())
    assert not armed_path.exists()
    cluster.start_node(1)


@pytest.mark.parametrize("metadata", ["sqlite", "etcd"])
def test_recovery_without_a_store_publishes_exactly_what_was_acknowledged(
    open_cluster, tmp_path, metadata
):
    """Node 0 missed all of it, and node 1 loses its disk, so only node 2 has the copies."""
    with open_cluster(metadata) as cluster:
        client = cluster.create_client()
        published = [publish_vectors(client, seed) for seed in (1, 2)]
        wait_until_stored(cluster, range(3), "a", 2)
        (tmp_path / "no-merges").touch()
        submit_and_crash(cluster, tmp_path / "ingest-after-replication.kill", seed=30, sequence=3)
        # The resend of this upload finds it in the tail, without a copy on any node.
        submit_and_crash(cluster, tmp_path / "ingest-after-ledger-commit.kill", seed=3, sequence=3)
        wait_until_admitted(client)
        cluster.kill_node(0)
        pending = [submit_vectors(client, seed) for seed in (3, 4, 5)]
        with pytest.raises(HeldForReviewError):
            far_vectors = 1000 * create_vectors(6)
            client.submit_contribution("a", far_vectors, station_id="s", sequence=6, **LIMIT)
        retracted = [
            client.retract_contribution("a", receipt.contribution_id, reason="defect", **LIMIT)
            for receipt in (published[1], pending[1])
        ]
        kill_nodes(cluster)
        delete_store(cluster)
        shutil.rmtree(cluster.get_data_directory(1))
        if metadata == "etcd":
            cluster.start_node(2)
            wait_until(lambda: is_listening(cluster, 2))

        report = recover_cluster(cluster, 0)
        assert report["recovered_contribution_ids"] == [r.contribution_id for r in pending]
        assert report["recovered_retraction_ids"] == [r.receipt.contribution_id for r in retracted]
        assert report["unread_node_ids"] == ["node-1"] and not report["has_old_store"]
        assert report["dropped_contribution_ids"] == report["incomplete_part_types"] == []
        (tmp_path / "no-merges").unlink()
        start_nodes(cluster)
        assert client.wait_until_published(pending[0], **LIMIT) == report["epoch"]
        check_bank(client, [1, 3, 5], version=report["epoch"])
        records = client.list_contributions("a")
        assert [record.receipt for record in records] == [*published, *pending]
        assert [r.retraction for r in records if r.retraction] == [r.retraction for r in retracted]
        assert submit_vectors(client, 3) == pending[0]
        with pytest.raises(ConflictError):
            submit_vectors(client, 30, sequence=3)
        wait_until_admitted(client)
        assert client.list_orphans() == []
        wait_until_stored(cluster, range(3), "a", report["epoch"])


def test_recovery_includes_the_tail_of_another_storage_group(open_cluster, tmp_path):
    nodes = [NodeSpec(voting=True), NodeSpec(voting=False, group="other")]
    with open_cluster("sqlite", nodes=nodes) as cluster:
        client = cluster.create_client()
        for name in "ab":
            publish_vectors(client, 1, name=name)
        assert {part_type.group for part_type in client.list_part_types()} == {"main", "other"}
        (tmp_path / "no-merges").touch()
        receipts = [submit_vectors(client, 2, name=name) for name in "ab"]
        kill_nodes(cluster, [0, 1])
        delete_store(cluster)
        cluster.start_node(0)
        cluster.wait_until_ready([0])
        wait_until(lambda: list_problems(client, "metadata_outdated"))
        with (
            Client(cluster.endpoints[:1], cluster.admin_token) as node_client,
            pytest.raises(UnavailableError, match=r"does not exist.*cluster recover"),
        ):
            node_client.create_part_type("c", dimension=4, timeout_seconds=5)
        cluster.kill_node(0)

        report = recover_cluster(cluster, 0)
        assert report["recovered_contribution_ids"] == [r.contribution_id for r in receipts]
        (tmp_path / "no-merges").unlink()
        start_nodes(cluster, [0, 1])
        for receipt in receipts:
            assert client.wait_until_published(receipt, **LIMIT) == report["epoch"]
            check_bank(client, [1, 2], receipt.part_type)


@pytest.mark.parametrize("is_published", [False, True])
def test_recovery_checks_the_blobs_of_another_storage_group(open_cluster, tmp_path, is_published):
    nodes = [NodeSpec(voting=True), NodeSpec(voting=False, group="another")]
    with open_cluster("etcd", nodes=nodes) as cluster:
        client, directory = cluster.create_client(), cluster.get_data_directory(1)
        publish_vectors(client, 1)
        wait_until_stored(cluster, [1], "a", 1)
        (tmp_path / "no-merges").touch()
        receipt = submit_vectors(client, 2)
        copies = EntryCopies(find_part_type_directory(directory, "a"))
        entry = copies.find_contribution(receipt.contribution_id)
        if is_published:
            (tmp_path / "no-merges").unlink()
            client.wait_until_published(receipt, **LIMIT)
        cluster.kill_node(0)
        (find_part_type_directory(directory, "a") / "blobs" / entry.blob).unlink()
        if is_published:
            recover_cluster(cluster, 0, expected_error=f"no reachable node has blob {entry.blob}")
        else:
            report = recover_cluster(cluster, 0)
            assert report["dropped_contribution_ids"] == [receipt.contribution_id]


@pytest.mark.parametrize("older_index", [0, 1])
def test_recovery_from_snapshots_of_two_groups_at_different_times(
    open_cluster, tmp_path, older_index
):
    nodes = [NodeSpec(voting=True), NodeSpec(voting=False, group="another")]
    with open_cluster("etcd", nodes=nodes) as cluster:
        client, directory = cluster.create_client(), cluster.get_data_directory(older_index)
        for index, name in ((1, "a"), (0, "b")):
            publish_vectors(client, 1, name=name)
            wait_until_stored(cluster, [index], name, 1)
        older_name, newer_name = ("a", "b") if older_index else ("b", "a")
        wait_until(lambda: older_name in Catalog(directory / "catalog", ()).heads)
        cluster.stop_node(older_index)
        shutil.copytree(directory, tmp_path / "snapshot")
        cluster.start_node(older_index)
        for name in (older_name, newer_name):
            publish_vectors(client, 2, name=name)
        path = cluster.get_data_directory(1 - older_index) / "catalog"
        wait_until(lambda: [h.row_count for h in Catalog(path, ()).heads.values()] == [200, 200])
        for index in (0, 1):
            cluster.stop_node(index)
        shutil.rmtree(directory)
        shutil.move(tmp_path / "snapshot", directory)
        cluster.start_node(1)
        with Client(cluster.endpoints[1:], cluster.admin_token) as survivor:
            survivor.list_part_types(**LIMIT)
        assert older_name in recover_cluster(cluster, 0)["incomplete_part_types"]
        cluster.start_node(0)
        for name, seeds in ((older_name, [1, 3]), (newer_name, [1, 2, 3])):
            publish_vectors(client, 3, name=name)
            check_bank(client, seeds, name)


def test_recovery_reads_a_survivor_that_it_knows_as_a_spare(open_cluster):
    """Node 0 is down while the spare replaces node 3, whose disk then cannot be the source."""
    nodes = [NodeSpec(voting=True)] * 3 + [NodeSpec(voting=True, site="east")]
    nodes += [NodeSpec(voting=True), NodeSpec(storage=False, scoring=False, site="east")]
    overrides = {"replacement_delay_seconds": 10}
    with open_cluster("etcd", nodes=nodes, config_overrides=overrides) as cluster:
        client = cluster.create_client()
        publish_vectors(client, 1)
        wait_until_stored(cluster, [0, 3], "a", 1)
        for index in (0, 3):
            cluster.stop_node(index)
        wait_until(
            lambda: any(
                node.member.node_id == "node-5" and node.member.is_voter and node.admitted
                for node in client.get_status(**LIMIT).nodes
            )
        )
        cluster.stop_node(4)  # Every majority now includes the former spare.
        publish_vectors(client, 2)
        wait_until_stored(cluster, [5], "a", 2)
        kill_nodes(cluster, [1, 2])

        recover_cluster(cluster, 3, expected_error="node node-3 has been removed or replaced")
        lost_options = [f"--lost=node-{index}" for index in (1, 2, 4)]
        report = recover_cluster(cluster, 0, *lost_options, "--reason=a fire")
        assert report["versions"] == {"a": 2}
        assert report["node_ids"] == ["node-0", "node-5"]
        cluster.start_node(0)
        publish_vectors(client, 3)
        check_bank(client, [1, 2, 3])
        (entry,) = client.list_audit_entries(action="recovery", **LIMIT)
        assert (entry.author, entry.reason) == (f"{psutil.Process().username()}@node-0", "a fire")
        assert entry.description.endswith("from node_id=node-0, without node-1, node-2, node-4")


def test_recovery_reads_a_survivor_that_only_a_newer_catalog_names(open_cluster, tmp_path):
    """The disk of node 0 predates node 2, which only the scoring-only node 1 knows."""
    with open_cluster("etcd", nodes=[NodeSpec(), NodeSpec(storage=False)]) as cluster:
        client, directory = cluster.create_client(), cluster.get_data_directory(0)
        publish_vectors(client, 1)
        cluster.stop_node(0)
        shutil.copytree(directory, tmp_path / "snapshot")
        cluster.start_node(0)
        cluster.add_node_bundle(NodeSpec())
        client.add_member(cluster.members[2], **LIMIT)
        cluster.start_node(2)
        version = client.wait_until_published(submit_vectors(client, 2), **LIMIT)
        wait_until_stored(cluster, [2], "a", version)
        catalog_path = cluster.get_data_directory(1) / "catalog"
        wait_until(lambda: "node-2" in Catalog(catalog_path, ()).members)
        cluster.kill_node(0)
        shutil.rmtree(directory)
        shutil.move(tmp_path / "snapshot", directory)

        report = recover_cluster(cluster, 0)
        assert report["versions"] == {"a": version}
        assert report["node_ids"] == ["node-0", "node-1", "node-2"]
        cluster.start_node(0)
        publish_vectors(client, 3)
        check_bank(client, [1, 2, 3])


def test_recovery_reports_what_it_cannot_recover(open_cluster, tmp_path):
    with open_cluster("sqlite") as cluster:
        client = cluster.create_client()
        publish_vectors(client, 1)
        wait_until_stored(cluster, range(3), "a", 1)
        (tmp_path / "no-merges").touch()
        cluster.kill_node(1)
        receipt = submit_vectors(client, 2)
        client.retract_contribution("a", receipt.contribution_id, reason="defect", **LIMIT)
        kill_nodes(cluster)
        delete_store(cluster)
        directory = cluster.get_data_directory(0)
        copies = EntryCopies(find_part_type_directory(directory, "a"))
        blob = copies.find_contribution(receipt.contribution_id).blob
        (find_part_type_directory(directory, "a") / "blobs" / blob).write_bytes(b"corrupt")
        for index in (1, 2):
            shutil.rmtree(cluster.get_data_directory(index))

        report = recover_cluster(cluster, 0)
        assert report["recovered_contribution_ids"] == report["dropped_retraction_ids"] == []
        assert report["dropped_contribution_ids"] == [receipt.contribution_id]
        assert report["recovered_retraction_ids"] == [receipt.contribution_id]  # for its resend
        assert report["unread_node_ids"] == ["node-1", "node-2"]
        assert report["incomplete_part_types"] == ["a"]
        start_nodes(cluster)
        options = ["-c", cluster.client_config_path]
        wait_until_admitted(client)
        run_command("orphans", "restore", "a", *options, expected_error="no intact vectors")
        assert len(run_command("orphans", "discard", "a", "--yes", *options)) == 1
        assert client.list_orphans() == []


def test_returning_node_keeps_and_reports_what_the_cluster_lacks(open_cluster, tmp_path):
    """Node 2 is down during the recovery. It has a lost version, part type and tail."""
    with open_cluster("etcd") as cluster:
        client, options = cluster.create_client(), ["-c", cluster.client_config_path]
        first = publish_vectors(client, 1)
        publish_vectors(client, 2)
        wait_until_stored(cluster, range(3), "a", 2)
        cluster.stop_node(0)
        lost = {seed: publish_vectors(client, seed) for seed in (3, 4, 5)}
        other = publish_vectors(client, 9, name="b")
        wait_until_stored(cluster, [2], "a", 5)
        wait_until_stored(cluster, [2], "b", 1)
        (tmp_path / "no-merges").touch()
        lost[6] = submit_vectors(client, 6)
        for receipt in (first, lost[4]):
            client.retract_contribution("a", receipt.contribution_id, reason="defect", **LIMIT)
        kill_nodes(cluster)
        shutil.rmtree(cluster.get_data_directory(1))
        assert recover_cluster(cluster, 0)["incomplete_part_types"] == ["a"]
        (tmp_path / "no-merges").unlink()
        start_nodes(cluster, [0, 1])
        client = cluster.create_client()
        publish_vectors(client, 30, sequence=3)

        cluster.start_node(2)
        wait_until_admitted(client)
        wait_until(lambda: len(list_problems(client, "orphaned_data")) == 2)
        assert "that the cluster lacks" in cluster.get_log_path(2).read_text()
        request = urllib.request.Request(
            cluster.endpoints[0] + "/metrics",
            headers={"Authorization": f"Bearer {cluster.admin_token}"},
        )
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
            assert b'refbank_problem{kind="orphaned_data",subject="a"} 1' in response.read()
        # Garbage collection has run after these versions once it has deleted an unused blob.
        blob_directory = find_part_type_directory(cluster.get_data_directory(2), "a") / "blobs"
        (garbage_path := blob_directory / ("0" * 64)).touch()
        seeds = [2, 30]
        while garbage_path.exists():
            seeds.append(publish_vectors(client, 100 + len(seeds)).sequence)

        with pytest.raises(ConflictError, match="node-2 holds the only copy"):
            client.remove_member("node-2", is_replaced=True, **LIMIT)
        wait_until(lambda: client.get_contribution("a", first.contribution_id).retracted_version)
        listed = run_command("orphans", "list", *options)
        assert [item["contribution_id"] for item in listed] == [
            receipt.contribution_id for receipt in (*lost.values(), other)
        ]
        run_command("orphans", "discard", "a", "typo", *options, expected_error="no orphans with")
        run_command("orphans", "discard", "a", lost[5].contribution_id, "--yes", *options)
        run_command("orphans", "restore", "a", *options)
        run_command("orphans", "restore", "b", *options, expected_error="does not exist")
        client.create_part_type("b", dimension=4, capacity=5000)
        run_command("orphans", "restore", "b", *options)
        assert client.list_orphans() == list_problems(client, "orphaned_data") == []

        cluster.kill_node(2)
        for receipt in (lost[6], other):
            client.wait_until_published(receipt, **LIMIT)
        check_bank(client, [*seeds, 3, 6])
        check_bank(client, [9], "b")
        assert submit_vectors(client, 3) == lost[3]
        record = client.get_contribution("a", lost[4].contribution_id)
        assert record.version == record.retracted_version
        with pytest.raises(NotFoundError):
            client.get_contribution("a", lost[5].contribution_id)
        run_command("verify", "a", *options)


def test_orphans_of_a_reused_name_return_with_any_number_of_withdrawals(open_cluster):
    with open_cluster("etcd") as cluster:
        client, options = cluster.create_client(), ["-c", cluster.client_config_path]
        client.create_part_type("b", dimension=4)
        client.delete_part_type("b")
        kept = publish_vectors(client, 1)
        wait_until_stored(cluster, range(3), "a", 1)
        cluster.stop_node(0)
        lost, discarded = (publish_vectors(client, seed, name="b") for seed in (2, 3))
        lost_id = client.get_part_type("b", from_quorum=True).part_type_id
        for receipt, index in itertools.product((kept, lost), range(130)):
            rows = (index % 65, 65 + index // 65)
            selection = RowSelection(contribution_id=receipt.contribution_id, row_indices=rows)
            client.withdraw_rows(receipt.part_type, [selection], reason="defect", **LIMIT)
        kill_nodes(cluster)
        shutil.rmtree(cluster.get_data_directory(1))
        recover_cluster(cluster, 0)
        start_nodes(cluster)
        wait_until_admitted(client := cluster.create_client())

        run_command("orphans", "restore", "a", *options)
        run_command("orphans", "discard", lost_id, discarded.contribution_id, "--yes", *options)
        client.create_part_type("b", dimension=4, capacity=5000)
        run_command("orphans", "restore", "b", *options, expected_error="has no orphans")
        run_command("orphans", "restore", lost_id, *options)
        assert client.list_orphans() == []
        versions = {
            "a": client.wait_until_retracted("a", kept.contribution_id, **LIMIT),
            "b": client.wait_until_published(lost, **LIMIT),
        }
        for name, version in versions.items():
            (record,) = client.list_contributions(name)
            row_indices = client.export_vector_ids(name, version) - record.first_vector_id
            assert row_indices.tolist() == list(range(67, 100))
            run_command("verify", name, *options)


def test_recovery_reads_an_etcd_whose_database_is_ahead_of_its_log(open_cluster, tmp_path):
    """etcd applies entries before it has synced them to its log, so a crash can leave this."""
    with open_cluster("etcd") as cluster:
        client = cluster.create_client()
        publish_vectors(client, 1)
        wait_until_admitted(client)
        log_directory = cluster.get_data_directory(0) / "etcd" / "member" / "wal"
        cluster.stop_node(0)
        shutil.copytree(log_directory, tmp_path / "wal")
        cluster.start_node(0)
        credentials = [
            client.create_credential("reader", f"reader-{index}", **LIMIT).credential
            for index in range(100)
        ]
        publish_vectors(client, 2)
        wait_until_admitted(client)
        wait_until_stored(cluster, [0], "a", 2)
        cluster.stop_node(0)
        shutil.rmtree(log_directory)
        (tmp_path / "wal").rename(log_directory)
        kill_nodes(cluster)
        for index in (1, 2):
            shutil.rmtree(cluster.get_data_directory(index))

        assert recover_cluster(cluster, 0)["has_old_store"]
        start_nodes(cluster)
        assert client.list_credentials(**LIMIT) == [read_claims(cluster.admin_token), *credentials]
        publish_vectors(client, 3)
        check_bank(client, [1, 2, 3])


@pytest.mark.parametrize("reuses_numbers", [False, True])
def test_majority_of_old_etcd_disks_loses_nothing_that_a_returning_node_has(
    open_cluster, tmp_path, reuses_numbers
):
    """Nodes 0 and 1 cannot know that node 1's disk is old until node 2 returns."""
    with open_cluster("etcd") as cluster:
        client = cluster.create_client()
        publish_vectors(client, 1)
        wait_until_admitted(client)
        wait_until_stored(cluster, range(3), "a", 1)
        kill_nodes(cluster)
        shutil.copytree(cluster.get_data_directory(1), tmp_path / "snapshot")
        start_nodes(cluster, [1, 2])
        lost = publish_vectors(client, 2)
        wait_until_stored(cluster, [2], "a", 2)
        kill_nodes(cluster)
        shutil.rmtree(cluster.get_data_directory(1))
        (tmp_path / "snapshot").rename(cluster.get_data_directory(1))
        start_nodes(cluster, [0, 1])
        client, seeds = cluster.create_client(), [1, 2]
        if reuses_numbers:
            seeds += [publish_vectors(client, seed).sequence for seed in range(3, 9)]
        client.get_manifest("a", **LIMIT)

        cluster.start_node(2)
        if reuses_numbers:
            wait_until(lambda: list_problems(client, "orphaned_data"))
            client.restore_orphans("a", [lost.contribution_id], **LIMIT)
        else:
            wait_until(lambda: client.get_status(**LIMIT).part_types[0].version == 2)
            wait_until_admitted(client)
            pending = submit_vectors(client, 3)
            seeds.append(3)
            # etcd may instead adopt the log of node 2, and then nothing was lost.
            wait_until(
                lambda: list_problems(client, "metadata_outdated") or is_published(client, pending)
            )
            if not is_published(client, pending):
                kill_nodes(cluster, [0, 1])
                assert recover_cluster(cluster, 0)["versions"] == {"a": 2}
                start_nodes(cluster)
            assert client.wait_until_published(pending, **LIMIT) > 2
        client.wait_until_published(lost, **LIMIT)
        check_bank(client, seeds)
        run_command("verify", "a", "-c", cluster.client_config_path)
