"""Resizing, retiring and deleting a part type, as clients and stations experience them."""

import asyncio
import sqlite3
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import msgspec
import numpy as np
import pytest

from refbank import errors
from refbank.coreset import select_greedy
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.protocol.connection import Connection
from refbank.protocol.messages import PartTypeSettings
from refbank.protocol.npy import encode_array
from refbank.server.config import read_node_config
from refbank.storage.sqlite_store import SqliteStore
from refbank.testing import LocalCluster


def run_command(cluster, *arguments, expected_code=0):
    command = [sys.executable, "-m", "refbank", *arguments, "--config", cluster.client_config_path]
    result = subprocess.run(
        list(map(str, command)), capture_output=True, text=True, stdin=subprocess.DEVNULL
    )
    assert result.returncode == expected_code, result.stdout + result.stderr
    return result.stdout + result.stderr


def compute_radius(vectors, rows):
    return np.linalg.norm(vectors[:, None].astype(float) - rows, axis=2).min(axis=1).max()


def list_directories(cluster, part_type_id):
    paths = [cluster.get_data_directory(index) for index in range(cluster.node_count)]
    return [path for path in paths if (path / "part-types" / part_type_id).exists()]


def list_loading_nodes(line):
    return [n for n in line.client.get_status().nodes if line.part_type in n.loaded_shards]


def prepare_station(line, station):
    """Return a part that passes, and whose patches the station has contributed."""
    parts = line.sample_parts(10)
    for part in parts:
        station.add_approved_patches(part)
    line.sync_station(station)
    station.wait_until_ready()
    station.calibrate_threshold(line.sample_parts(19), 0.05)
    part = parts[0] + np.float32(1e-4)
    assert station.inspect_part(part).outcome == "pass"
    return part


def wait_for_refusal(line, station, part, cause):
    line.wait_until(lambda: cause in (station.inspect_part(part, timeout_seconds=2).reason or ""))


@pytest.mark.parametrize("capacities", [(40, 700, 2000), (1, 300)])
def test_each_capacity_gets_a_certified_version(line, cluster, capacities):
    line.create_part_type(capacity=50)
    assert line.client.resize_part_type(line.part_type, 200) is None
    vectors = line.sample_patches(1000)
    assert line.publish_vectors(vectors) == 1
    first_rows = line.export_bank()
    assert len(first_rows) == 200
    for version, capacity in enumerate(capacities, 2):
        head = line.client.resize_part_type(line.part_type, capacity)
        assert (head.version, head.capacity) == (version, capacity)
        rows = line.export_bank()
        assert len(rows) == min(capacity, 1000) and head.certified_factor <= 2.05
        assert head.coverage_radius == pytest.approx(compute_radius(vectors, rows))
        greedy_rows = vectors[select_greedy(vectors, len(rows))]
        assert head.coverage_radius <= 2.05 * compute_radius(vectors, greedy_rows)
        patches = line.sample_patches(20)
        result = line.client.score_patches(line.part_type, patches)
        np.testing.assert_allclose(result.distances, line.compute_distances(patches), rtol=1e-6)
    assert line.client.resize_part_type(line.part_type, capacities[-1]) == head
    np.testing.assert_array_equal(line.export_bank(1), first_rows)
    run_command(cluster, "verify", line.part_type)
    with pytest.raises(errors.InvalidInputError, match="capacity"):
        line.client.resize_part_type(line.part_type, 0)


def test_station_sends_its_withheld_patches_to_a_grown_bank(line, cluster):
    line.create_part_type(capacity=30)
    line.publish_vectors(line.sample_patches(300))
    patches = line.sample_patches(200)
    with line.open_station() as station:
        station.add_approved_patches(patches)
        line.settle_stations(station)
        assert "1000" in run_command(
            cluster, "part-type", "resize", line.part_type, "--capacity", 1000
        )
        assert line.compute_distances(patches).max() > 0
        line.settle_stations(station)
    assert line.compute_distances(patches).max() == 0


def test_concurrent_changes_of_different_fields_all_last(line):
    line.create_part_type()
    client, name = line.client, line.part_type
    with ThreadPoolExecutor() as pool:
        futures = [
            pool.submit(client.configure_part_type, name, PartTypeSettings(replica_count=3)),
            pool.submit(client.resize_part_type, name, 7),
            pool.submit(client.retire_part_type, name),
        ]
    assert [future.exception() for future in futures] == [None] * 3
    part_type = client.retire_part_type(name)
    assert (part_type.settings.replica_count, part_type.capacity) == (3, 7)


def test_retired_part_type_keeps_its_data_and_can_be_reactivated(line_on_each_path, cluster):
    line = line_on_each_path
    line.create_part_type(capacity=1000)
    client, name = line.client, line.part_type
    with line.open_station() as station:
        part, rows = prepare_station(line, station), line.export_bank()
        receipt = client.submit_contribution(name, part, station_id="s2", sequence=1)
        run_command(cluster, "part-type", "retire", name)
        version = client.wait_until_published(receipt)  # It was acknowledged before.
        wait_for_refusal(line, station, part, "is retired")
        station.add_approved_patches(line.sample_patches(20))
        for call in (
            station.sync_contributions,
            lambda: client.score_patches(name, part),
            lambda: client.score_patches(name, part, version=1),
            lambda: line.publish_vectors(part),
        ):
            with pytest.raises(errors.NotFoundError, match="is retired"):
                call()
        line.wait_until(lambda: not list_loading_nodes(line))
        assert not [p for p in client.get_status().problems if p.subject == name]
        np.testing.assert_array_equal(line.export_bank(1), rows)

        run_command(cluster, "part-type", "reactivate", name)
        line.wait_until(lambda: station.inspect_part(part).version == version)
        assert len(line.sync_station(station)) == 1


def test_deletion_needs_confirmation_and_leaves_only_a_tombstone(line, cluster):
    line.create_part_type()
    client, name = line.client, line.part_type
    line.publish_vectors(line.sample_patches(300))
    with pytest.raises(errors.HeldForReviewError):
        client.submit_contribution(
            name, 1000 * line.sample_patches(100), station_id="s", sequence=1
        )
    client.score_patches(name, line.sample_patches(5))
    text = run_command(cluster, "part-type", "delete", name, expected_code=1)
    assert "version 1 with 1 contributions" in text and "--yes" in text
    part_type_id = client.get_part_type(name).part_type_id
    assert len(list_directories(cluster, part_type_id)) == 3

    run_command(cluster, "part-type", "delete", name, "--yes")
    assert name in run_command(cluster, "part-type", "list", "--deleted")
    assert name not in run_command(cluster, "part-type", "list")
    for call in (
        line.get_head,
        lambda: client.score_patches(name, line.sample_patches(5)),
        lambda: line.publish_vectors(line.sample_patches(5)),
        lambda: client.configure_part_type(name, PartTypeSettings()),
        lambda: client.delete_part_type(name),
    ):
        with pytest.raises(errors.NotFoundError, match="deleted"):
            call()
    line.wait_until(
        lambda: not list_directories(cluster, part_type_id) and not list_loading_nodes(line)
    )
    assert not [p for p in client.get_status().problems if name in p.subject]
    assert client.list_orphans() == []

    async def list_keys():
        store = SqliteStore(read_node_config(cluster.get_config_path(0)).sqlite_file)
        prefixes = ["catalog/", "tail/", "pending/", "leases/", "holds/", "reviews/"]
        records = (await store.transact(reads=prefixes)).records
        await store.close()
        return [key for key in records if name in key]

    assert asyncio.run(list_keys()) == [f"catalog/tombstones/{name}"]


def test_reused_name_is_a_new_part_type_with_later_versions(line, cluster):
    client, name, other_client = line.client, line.part_type, cluster.create_client()
    ids, version = [], 0
    for dimension, shard_count in ((8, 2), (8, 5), (4, 1)):
        part_type = client.create_part_type(name, dimension, 1000, shard_count=shard_count)
        vectors = line.sample_patches(200)[:, :dimension]
        receipt = other_client.submit_contribution(name, vectors, station_id="s", sequence=1)
        version += 1
        assert client.wait_until_published(receipt) == version
        for scoring_client in (client, other_client):  # Both have the previous one's route.
            result = scoring_client.score_patches(name, vectors)
            assert (result.version, result.distances.max()) == (version, 0)
        assert client.list_contribution_ids(name) == [receipt.contribution_id]
        for old_id in ids:
            with pytest.raises(errors.NotFoundError, match="now belongs"):
                client.score_patches(name, vectors, part_type_id=old_id)
            with pytest.raises(errors.NotFoundError, match="now belongs"):
                client.submit_contribution(
                    name, vectors, station_id="s", sequence=2, part_type_id=old_id
                )
            with pytest.raises(errors.NotFoundError):
                client.get_manifest(name, version - 1)
            # A delayed repetition of the earlier deletion.
            assert client.delete_part_type(name, part_type_id=old_id).part_type_id == old_id
        assert client.get_part_type(name) == part_type
        ids.append(part_type.part_type_id)
        assert client.delete_part_type(name).last_version == version
    assert len(set(ids)) == 3
    client.create_part_type(name, 8)
    client.delete_part_type(name)  # without a version
    line.create_part_type()
    assert line.publish_vectors(line.sample_patches(5)) == version + 1
    run_command(cluster, "verify", name)


def test_caller_without_ids_never_reaches_a_reused_name(line, cluster):
    """Stations of release 0.3.0 send these requests."""
    line.create_part_type()
    line.client.delete_part_type(line.part_type)
    line.create_part_type()
    line.publish_vectors(line.sample_patches(50))
    part_type_id = line.client.get_part_type(line.part_type).part_type_id
    config = read_config_file(cluster.client_config_path, ClientConfig)

    async def send_requests():
        connection = Connection(config.endpoints, config.token, None)
        body = {"chunks": encode_array(line.sample_patches(5))}
        for method, name, query, options in (
            ("POST", "scores", {}, body),
            ("POST", "contributions", {"station_id": "s", "sequence": 1}, body),
            ("GET", "replica/head", {}, {}),
        ):
            path = f"/v1/part-types/{line.part_type}/{name}"
            with pytest.raises(errors.NotFoundError, match=f"part_type_id={part_type_id}"):
                await connection.request_bytes(method, path, 30, query=query, **options)
            query["part_type_id"] = part_type_id
            await connection.request_bytes(method, path, 30, query=query, **options)
        await connection.close()

    asyncio.run(send_requests())


@pytest.mark.parametrize("scoring", ["cluster", "local", "auto"])
def test_station_neither_scores_nor_resends_across_ids(line, scoring):
    line.scoring = scoring
    line.create_part_type(capacity=1000)
    with line.open_station() as station:
        part = prepare_station(line, station)
        station.add_approved_patches(line.sample_patches(20))
        line.client.delete_part_type(line.part_type)
        line.create_part_type(capacity=1000)
        version = line.publish_vectors(line.sample_patches(500))
        wait_for_refusal(line, station, part, "new state_directory")
        with pytest.raises(errors.NotFoundError, match="new state_directory"):
            station.sync_contributions()
        with pytest.raises(errors.RefbankError):
            station.calibrate_threshold(line.sample_parts(19), 0.05, timeout_seconds=2)
        with line.open_station(directory_name="new") as successor:  # on the same client
            prepare_station(line, successor)
            with pytest.raises(errors.NotFoundError, match="now belongs"):
                station._components._send_report("a1")
            assert station.inspect_part(part, timeout_seconds=2).distances is None
        assert max(record.version or 0 for record in station.list_verdicts(limit=9999)) < version
    with pytest.raises(errors.NotFoundError, match="new state_directory"):
        line.open_station()
    assert len(line.client.list_contributions(line.part_type)) == 2
    assert not [p for p in line.client.get_status().problems if p.kind == "cluster_rolled_back"]


def test_upload_names_its_id_although_the_sync_began_before_the_deletion(line, monkeypatch):
    line.create_part_type()
    submit_contribution = line.client.submit_contribution

    def replace_and_submit(*arguments, **options):
        line.client.delete_part_type(line.part_type)
        line.create_part_type()
        return submit_contribution(*arguments, **options)

    with line.open_station() as station:
        station.add_approved_patches(line.sample_patches(20))
        monkeypatch.setattr(line.client, "submit_contribution", replace_and_submit)
        with pytest.raises(errors.NotFoundError, match="now belongs"):
            station.sync_contributions()


def test_state_of_release_0_3_0_belongs_to_the_first_id(line):
    line.create_part_type()
    line.open_station().close()
    with closing(sqlite3.connect(line.directory / "s1" / "station.sqlite")) as database, database:
        fields = msgspec.json.decode(database.execute("SELECT * FROM properties").fetchone()[0])
        del fields["part_type_id"], fields["is_part_type_unbound"]
        database.execute("UPDATE properties SET encoded = ?", [msgspec.json.encode(fields)])
    line.client.delete_part_type(line.part_type)
    line.create_part_type()
    with pytest.raises(errors.NotFoundError, match="new state_directory"):
        line.open_station()


@pytest.mark.parametrize("metadata", ["sqlite", "etcd"])
def test_nodes_and_stations_that_missed_the_deletion_catch_up(clientless_line, metadata):
    line = clientless_line
    with LocalCluster(line.directory / "cluster", 3, metadata, scoring_node_count=1) as cluster:
        line.client, line.scoring, name = cluster.create_client(), "auto", line.part_type
        line.create_part_type(capacity=1000)
        with line.open_station() as station:
            part = prepare_station(line, station)
        cluster.kill_node(2)
        cluster.pause_node(3)
        deleted_id = line.client.delete_part_type(name).part_type_id
        line.create_part_type(capacity=1000)
        vectors = line.sample_patches(100, offset=5)
        version = line.publish_vectors(vectors)
        assert list_directories(cluster, deleted_id)

        for index in (0, 1):
            cluster.kill_node(index)
        with (
            line.open_station(trust_stored_version=True) as station,
            line.open_station("fresh") as fresh_station,
        ):
            line.wait_until(lambda: station.inspect_part(part).version == 1)  # its own bank
            cluster.resume_node(3)
            with pytest.raises(errors.UnavailableError):  # The node's own answer may be outdated.
                line.client.get_part_type(name, from_quorum=True, timeout_seconds=1)
            assert fresh_station.inspect_part(part, timeout_seconds=1).version is None
            for index in (2, 1, 0):
                cluster.start_node(index)
            wait_for_refusal(line, station, part, "new state_directory")
            with pytest.raises(errors.NotFoundError):
                station.sync_contributions()
            assert {record.version for record in station.list_verdicts(limit=9999)} == {None, 1}
            line.wait_until(lambda: fresh_station.inspect_part(part).version == version)
        line.wait_until(lambda: not list_directories(cluster, deleted_id))
        line.wait_until(lambda: all(n.admitted for n in line.client.get_status().nodes))
        cluster.kill_node(0)
        assert line.publish_vectors(vectors + 1) == version + 1
        assert len(line.export_bank()) == 200 and line.client.list_orphans() == []


def test_backup_and_restore_keep_ids_tombstones_and_retirement(private_line, private_cluster):
    line, backup = private_line, private_line.directory / "backup"
    client, name = line.client, line.part_type
    line.create_part_type(capacity=1000)
    client.create_part_type("retired", 8)
    with line.open_station("old") as station:
        prepare_station(line, station)
    first_rows = line.export_bank()
    run_command(private_cluster, "backup", backup)
    tombstone = client.delete_part_type(name)
    client.retire_part_type("retired")
    line.create_part_type(capacity=1000)
    with line.open_station("new") as station:
        part = prepare_station(line, station)
    client.resize_part_type(name, 500)
    rows, part_types = line.export_bank(), client.list_part_types()
    assert "--undelete" in run_command(private_cluster, "backup", backup)

    with LocalCluster(line.directory / "restored", 1) as cluster:
        run_command(cluster, "restore", backup)
        line.client = cluster.create_client()
        assert line.client.list_part_types() == part_types
        assert line.client.list_deleted_part_types() == [tombstone]
        np.testing.assert_array_equal(line.export_bank(), rows)
        with line.open_station("new") as station:
            assert station.inspect_part(part).outcome == "pass"
        with pytest.raises(errors.NotFoundError, match="now belongs"):
            line.open_station("old")

    with LocalCluster(line.directory / "undeleted", 1) as cluster:
        assert "--skip" in run_command(
            cluster, "restore", backup, "--undelete", name, expected_code=1
        )
        run_command(cluster, "restore", backup, "--undelete", name, "--skip", name)
        line.client = cluster.create_client()
        np.testing.assert_array_equal(line.export_bank(), first_rows)
        line.open_station("old").close()
        with pytest.raises(errors.NotFoundError, match="now belongs"):
            line.open_station("new")

    assert (backup / "part-types" / tombstone.part_type_id).exists()
    run_command(private_cluster, "backup", backup, "--prune-deleted")
    assert [path.name for path in (backup / "part-types").iterdir()] == [part_types[0].part_type_id]


def test_recovery_keeps_the_tail_of_a_reused_name(private_line, private_cluster):
    line, cluster = private_line, private_cluster
    line.create_part_type()
    line.publish_vectors(line.sample_patches(30))
    cluster.kill_node(2)  # It keeps the first part type's files.
    line.client.delete_part_type(line.part_type)
    line.create_part_type()
    line.publish_vectors(line.sample_patches(20))
    receipt = line.client.submit_contribution(
        line.part_type, line.sample_patches(5), station_id="s", sequence=1, skip_review=True
    )
    for index in range(2):
        cluster.kill_node(index)
    sqlite_file = read_node_config(cluster.get_config_path(0)).sqlite_file
    for path in sqlite_file.parent.glob(f"{sqlite_file.name}*"):
        path.unlink()
    command = ["-m", "refbank", "cluster", "recover", "--yes", "--config"]
    subprocess.run([sys.executable, *command, cluster.get_config_path(2)], check=True)
    for index in range(3):
        cluster.start_node(index)
    line.client.wait_until_published(receipt)
    assert len(line.export_bank()) == 25
    (tombstone,) = line.client.list_deleted_part_types()
    line.wait_until(lambda: not list_directories(cluster, tombstone.part_type_id))
    assert line.client.list_orphans() == []


def test_a_deleted_part_types_station_shares_no_calibration_with_its_successor(line):
    line.create_part_type()
    line.publish_vectors(line.sample_patches(400))
    with line.open_station() as station:
        station.calibrate_threshold(line.sample_parts(19), 0.05)
        line.client.retire_part_type(line.part_type)
        line.client.delete_part_type(line.part_type)
        line.create_part_type()
        with pytest.raises(errors.NotFoundError, match="new state_directory"):
            station.share_calibration()
    with pytest.raises(errors.NotFoundError, match="shares no calibration"):
        line.client.download_calibration(line.part_type, "s1", print)
