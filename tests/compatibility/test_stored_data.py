"""Opens the data that each release wrote with scripts/generate_fixture.py.

A failure means that a stored format has changed. Keep reading the old one; never regenerate the
archive of a published release.
"""

import asyncio
import base64
import contextlib
import json
import re
import subprocess
import sys
import tarfile
import time
from pathlib import Path

import msgspec
import numpy as np
import pytest

from refbank import Station
from refbank.banks.shard_loading import open_shard
from refbank.banks.shards import load_shard
from refbank.banks.store import PartTypeStore
from refbank.deployment.ports import PortReservations
from refbank.deployment.topology import NodeSpec
from refbank.images.extractor import Extractor
from refbank.protocol.credentials import read_claims
from refbank.protocol.ledger import Receipt
from refbank.protocol.messages import Credential
from refbank.protocol.verdicts import OUTCOMES
from refbank.replication.row_files import RowFiles
from refbank.search import ExactIndex, prepare_indexes, search_indexes
from refbank.server.cluster import keys
from refbank.server.identity.label import read_label
from refbank.server.verdicts.store import FILE_NAME, HOUR_LIMIT, CountStore
from refbank.server.verdicts.table import CountTable, merge_tables
from refbank.simulation.brute_force import compute_nearest_distances
from refbank.storage.sqlite_store import SqliteStore
from refbank.system.files import write_checked_file
from refbank.testing import LocalCluster

RELEASES = ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"]


def extract_archive(name, directory):
    with tarfile.open(Path(__file__).with_name(f"{name}.tar.xz")) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # since Python 3.11.4
        archive.extractall(directory)
    return directory


def create_overrides(data_directory):
    """Return the fields of node.toml with which a new bundle accepts `data_directory`."""
    if (label := read_label(data_directory)) is None:
        return {"data_directory": data_directory}
    return {"data_directory": data_directory, "deployment_id": label.deployment_id}


def open_store(data_directory, name):
    """From release 0.6.0, a part type's directory is NAME@GENERATION-DIGITS."""
    (directory,) = data_directory.glob(f"part-types/{name}*")
    return PartTypeStore(directory)


def select_stored_fields(actual, stored):
    """Return `actual` as JSON values, without the fields that later releases have added."""
    actual = json.loads(msgspec.json.encode(actual))
    if isinstance(stored, dict):
        return {name: select_stored_fields(actual[name], value) for name, value in stored.items()}
    if isinstance(stored, list):
        return [select_stored_fields(*pair) for pair in zip(actual, stored, strict=True)]
    return actual


def assert_stored_fields(actual, stored):
    """`actual` may leave out whole items of the dictionary `stored`."""
    for name, value in actual.items():
        assert select_stored_fields(value, stored[name]) == stored[name], name


@pytest.fixture(params=RELEASES)
def directory(request, tmp_path):
    return extract_archive(request.param, tmp_path / "fixture")


@pytest.fixture
def expected(directory):
    return json.loads((directory / "expected.json").read_bytes())


@pytest.fixture
def stored_cluster(directory, tmp_path):
    """A cluster with the stored data, new keys and a free port. It is not yet running."""
    cluster = LocalCluster(tmp_path / "cluster", 1)
    paths = {"sqlite_file": directory / "metadata.sqlite", **create_overrides(directory / "node")}
    cluster.directory.update_node_config(cluster.members[0].node_id, paths)

    async def update_member_url():
        store = SqliteStore(paths["sqlite_file"])
        members = msgspec.json.encode(cluster.members)
        await store.transact(puts={keys.MEMBERS: members, keys.CATALOG_CHANGED: b"1"})
        await store.close()

    asyncio.run(update_member_url())
    yield cluster
    cluster.close()


def run_command(*arguments):
    command = [sys.executable, "-m", "refbank", *arguments]
    return subprocess.run(command, capture_output=True, text=True)


def check_bank(cluster, expected):
    client, receipt = cluster.create_client(), expected["first_receipt"]
    result = client.score_patches("panel", expected["patches"], version=expected["version"])
    assert result.digest == expected["digest"]
    np.testing.assert_allclose(result.distances, expected["distances"], rtol=1e-6)
    record = client.get_contribution("panel", receipt["contribution_id"])
    assert (record.version, record.receipt.digest) == (1, receipt["digest"])
    assert client.export_vectors("panel", 1).shape == (200, 8)
    verification = run_command("verify", "panel", "--config", cluster.client_config_path)
    assert verification.returncode == 0, verification


def test_shards_and_history_load_without_being_recomputed(directory, expected):
    store = open_store(directory / "node", "panel")
    assert store.history.get_head() == (expected["version"], expected["digest"])
    manifest = store.read_manifest(expected["digest"])
    assert any(layout.deltas for layout in manifest.shards)
    assert sum(load_shard(store.blobs, layout).index.row_count for layout in manifest.shards) == 200


def test_shards_open_with_their_rows_on_disk(directory, expected):
    store = open_store(directory / "node", "panel")
    patches = np.array(expected["patches"], np.float32)
    for layout in store.read_manifest(expected["digest"]).shards:
        shards = open_shard(RowFiles(store.blobs), layout, None), load_shard(store.blobs, layout)
        np.testing.assert_array_equal(*(search_indexes([s.index], patches) for s in shards))


@pytest.mark.parametrize("memory_bytes", [None, 1])
@pytest.mark.parametrize("directory", RELEASES[2:], indirect=True)
def test_replica_restarts_without_a_download(directory, expected, stored_cluster, memory_bytes):
    options = {"station_id": "s1", "state_directory": directory / "station", "scoring": "local"}
    options |= {"trust_stored_version": True, "replica_memory_bytes": memory_bytes}
    with Station(stored_cluster.create_client(), "panel", **options) as station:  # No node runs.
        station.wait_until_ready()
        verdict = station.inspect_part(expected["patches"], timeout_seconds=60)
    assert (verdict.version, verdict.threshold) == (expected["version"], expected["threshold"])


def test_node_and_station_continue(stored_cluster, directory, expected):
    options = {"station_id": "s1", "state_directory": directory / "station"}
    with stored_cluster, Station(stored_cluster.create_client(), "panel", **options) as station:
        check_bank(stored_cluster, expected)
        state = station.get_state()
        for name in ("patch_count", "unsent_contribution_count", "quarantined_batch_ids"):
            assert getattr(state, name) == expected["station_state"][name]
        verdict = station.inspect_part(expected["patches"], timeout_seconds=60)
        assert (verdict.version, verdict.threshold) == (expected["version"], expected["threshold"])
        assert state.calibration.lowest_threshold == expected["threshold"]
        assert station.get_state().cluster_id is not None

        client = stored_cluster.create_client()
        rows = client.export_vectors("panel")
        passed = station.inspect_part(rows[:3], timeout_seconds=60)
        assert passed.outcome == "pass", passed.reason
        assert "incomplete" in station.inspect_part(rows[:2], timeout_seconds=60).reason
        assert client.wait_until_published(station.sync_contributions()[0]) == verdict.version + 1
        assert client.score_patches("panel", expected["unsent_patches"]).distances.tolist() == [0]


def check_door(client, expected):
    assert msgspec.to_builtins(client.list_deleted_part_types()) == [expected["tombstone"]]
    assert sorted(client.export_vectors("door").tolist()) == sorted(expected["kept"])
    vector_id = client.score_patches("door", expected["kept"]).vector_ids[7]
    origin = client.trace_vector("door", vector_id).origin
    assert (origin.part_id, origin.patch_index) == ("kept", 7)


@pytest.mark.parametrize("directory", RELEASES[3:], indirect=True)
def test_withdrawal_known_defect_and_audit_trail_are_kept(stored_cluster, directory, expected):
    options, door = {"state_directory": directory / "door-station"}, expected["door"]
    with (
        stored_cluster,
        Station(stored_cluster.create_client(), "door", station_id="s2", **options) as station,
    ):
        check_door(stored_cluster.create_client(), door)
        expected_verdicts = [item | {"covering_vector_ids": ()} for item in door["verdicts"]]
        assert msgspec.to_builtins(station.list_verdicts()) == expected_verdicts
        state = station.get_state()
        assert state.withdrawn_batch_ids == [door["withdrawn_batch_id"]]
        assert [(d.defect_id, d.is_corrupt) for d in state.known_defects] == [("scratch", False)]
        assert station.sync_contributions() == []
        assert station.inspect_part(door["kept"], timeout_seconds=60).score == 0


def check_hood(client, expected):
    """Check what both a node and its backup keep."""
    model_id = Extractor(client.download_extractor("hood")).extractor_id
    assert model_id == client.get_part_type("hood").extractor_id == expected["extractor_id"]
    records = {
        "evaluation_parts": client.list_evaluation_parts("hood"),
        "evaluation": client.evaluate_version("hood").parts,
        "removals": sorted(client.list_removals("hood"), key=lambda removal: removal.kind),
        "vectors": client.export_vectors("hood").tolist(),
    }
    assert_stored_fields(records, expected)
    stored_ids = {entry["entry_id"] for entry in expected["audit_entries"]}
    entries = [entry for entry in client.list_audit_entries() if entry.entry_id in stored_ids]
    assert_stored_fields({"audit_entries": entries}, expected)
    channel, stored_channel = client.get_channel("hood"), expected["channel"]
    assert channel.version < channel.head_version
    fields = ("version", "digest", "policy", "promoted_by", "reason")
    assert [getattr(channel, name) for name in fields] == [stored_channel[name] for name in fields]
    (defect,), (stored_defect,) = client.list_registered_defects("hood"), expected["defects"]
    fields = ("station_id", "defect_id", "digest", "threshold", "threshold_cap")
    assert [getattr(defect, name) for name in fields] == [stored_defect[name] for name in fields]
    receipt = msgspec.convert(expected["station"]["first_receipt"], Receipt)
    assert_stored_fields({"approvals": client.list_approvals(receipt)}, expected["station"])


@pytest.mark.parametrize("directory", RELEASES[5:], indirect=True)
def test_release_control_and_the_extractor_are_kept(stored_cluster, directory, expected):
    def open_station(station_id, name):
        return Station(client, "hood", station_id=station_id, state_directory=directory / name)

    hood, client = expected["hood"], stored_cluster.create_client()
    image = base64.b64decode(hood["station"]["defective_image"])
    with stored_cluster:
        check_hood(client, hood)
        assert_stored_fields({"channel": client.get_channel("hood")}, hood)
        with open_station("p1-s3", "hood-station") as station:
            station.wait_until_ready()
            assert [verdict.outcome for verdict in station.list_verdicts()] == ["fail", "pass"]
            verdict = station.inspect_part(image, timeout_seconds=60)
            assert (verdict.outcome, verdict.version) == ("fail", hood["channel"]["version"])
            assert verdict.score == pytest.approx(hood["station"]["score"], rel=1e-4)
            assert_stored_fields({"defect_box": verdict.defect_box}, hood["station"])
            assert station.sync_contributions() == []
        with open_station("p1-s4", "new-station") as station:
            station.wait_until_ready()
            threshold = station.copy_calibration("p1-s3").threshold
            assert threshold == pytest.approx(hood["station"]["threshold"])


@pytest.mark.parametrize("directory", RELEASES[5:], indirect=True)
def test_verdict_counts_are_kept(directory, expected):
    """It reads the file, since a node would delete the counts 90 days after their release."""
    (stored,) = expected["hood"]["verdict_counts"]
    (part_type_directory,) = directory.glob("node/part-types/hood*")
    with contextlib.closing(CountStore(directory / "node" / FILE_NAME)) as store:
        hours = store.read_blobs(part_type_directory.name, range(HOUR_LIMIT), "details")
        table = merge_tables(CountTable.decode(blob) for _, blob in hours)
    assert table.sources[0][::2] == ("p1-s3", stored["site"])
    assert set(table.versions) == {stored["version"]}
    outcome_counts = [stored[f"{outcome}_count"] for outcome in OUTCOMES]
    assert table.counters.sum(axis=0).tolist() == outcome_counts + stored["score_counts"]


@pytest.mark.parametrize("directory", RELEASES[5:], indirect=True)
def test_index_with_anchors_gives_exact_results(directory):
    with np.load(directory / "anchored-index.npz") as arrays:
        index, rows = ExactIndex.from_arrays(dict(arrays)), arrays["vectors"]
    prepare_indexes([index])
    assert "anchors" in index.get_arrays()
    patches = rows[:50] + np.random.default_rng(0).normal(0, 2, rows[:50].shape).astype(np.float32)
    distances, _ = search_indexes([index], patches)
    np.testing.assert_allclose(distances, compute_nearest_distances(patches, rows), rtol=1e-6)


@pytest.mark.parametrize("release", RELEASES)
def test_etcd_cluster_publishes_its_pending_contribution(release, tmp_path, request):
    directory = extract_archive(f"{release}-etcd", tmp_path / "fixture")
    expected = json.loads((directory / "expected.json").read_bytes())
    assert open_store(directory / "node-0", "panel").history.get_head()[0] == 1
    ports = PortReservations()
    request.addfinalizer(ports.close)
    while not ports.reserve_port(expected["ports"][0]):  # Another test run is using them.
        time.sleep(0.5)
    with LocalCluster(
        tmp_path / "cluster",
        metadata="etcd",
        nodes=[NodeSpec(port=port) for port in expected["ports"]],
        config_overrides=lambda index: create_overrides(directory / f"node-{index}"),
    ) as cluster:
        client = cluster.create_client()
        for version, stored in enumerate(expected["receipts"], 1):
            receipt = client.get_contribution("panel", stored["contribution_id"]).receipt
            assert msgspec.to_builtins(receipt) == stored
            assert client.wait_until_published(receipt) == version
        assert client.get_manifest("panel", 1).digest == expected["digest"]
        credentials = msgspec.convert(expected["credentials"], list[Credential])
        assert client.list_credentials() == [read_claims(cluster.admin_token), *credentials]
        assert client.score_patches("panel", expected["vectors"]).distances.tolist() == [0] * 40
        if records := expected.get("records"):
            parts, entries = client.list_evaluation_parts("panel"), client.list_audit_entries()
            assert_stored_fields({"evaluation_parts": parts, "audit_entries": entries}, records)
            assert client.evaluate_version("panel", threshold=1).parts[0].score == 0
        if held := expected.get("held"):
            receipt = client.approve_contribution("screened", held["contribution_id"])
            client.wait_until_published(receipt)
            assert client.score_patches("screened", held["vectors"]).distances.max() == 0


def test_backup_is_restored(directory, expected, tmp_path):
    with LocalCluster(tmp_path / "cluster", 1) as cluster:
        result = run_command(
            "restore", directory / "backup", "--config", cluster.client_config_path
        )
        assert result.returncode == 0, result
        check_bank(cluster, expected)
        if "door" in expected:
            check_door(cluster.create_client(), expected["door"])
        if "hood" in expected:
            check_hood(cluster.create_client(), expected["hood"])


@pytest.mark.parametrize("file_name", ["catalog", "progress"])
def test_node_refuses_to_start_on_a_later_format(stored_cluster, directory, file_name):
    write_checked_file(directory / "node" / file_name, b'{"format_version": 99}')
    result = run_command("node", "--config", stored_cluster.get_config_path(0))
    assert result.returncode == 1
    assert re.fullmatch(f"error: .*{file_name} has format_version=99.*\n", result.stderr)
