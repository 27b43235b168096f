"""The main flow on real node processes, for both metadata stores."""

import asyncio
import uuid
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from refbank import Client, errors
from refbank.protocol.messages import PartTypeSettings
from refbank.scoring.remote import scorer
from refbank.system.clock import read_uptime_seconds
from refbank.testing import LocalCluster
from refbank.testing.directories import find_part_type_directory
from refbank.testing.waiting import wait_until

DIMENSION = 24


def create_vectors(seed, count=200):
    centers = np.random.default_rng(0).normal(0, 3, (12, DIMENSION))
    rng = np.random.default_rng([1, seed])
    return (centers[rng.integers(0, 12, count)] + rng.normal(size=(count, DIMENSION))).astype("f4")


def compute_nearest(patches, bank, rank=0):
    differences = patches[:, None].astype(np.float64) - bank[None]
    return np.sort(np.linalg.norm(differences, axis=2))[:, rank]


def publish_vectors(client, name, seed):
    receipt = client.submit_contribution(name, create_vectors(seed), station_id="s", sequence=seed)
    return client.wait_until_published(receipt, timeout_seconds=300)


def check_scores(client, name, version=None):
    patches = create_vectors(999, 50)
    result = client.score_patches(name, patches, version=version, timeout_seconds=120)
    bank = client.export_vectors(name, version=result.version)
    assert result.distances.dtype == np.float32
    np.testing.assert_allclose(result.distances, compute_nearest(patches, bank), rtol=1e-6)
    options = {"version": result.version, "excluded_vector_ids": result.vector_ids}
    second = client.score_patches(name, patches, timeout_seconds=120, **options)
    np.testing.assert_allclose(second.distances, compute_nearest(patches, bank, 1), rtol=1e-6)
    return result


class TestSharedCluster:
    @pytest.fixture(scope="class", params=["sqlite", "etcd"])
    @classmethod
    def cluster(cls, request, tmp_path_factory):
        directory = tmp_path_factory.mktemp("cluster")
        with LocalCluster(directory, 3, request.param) as cluster:
            yield cluster

    @pytest.fixture
    def client(self, cluster):
        with cluster.create_client() as client:
            yield client

    @pytest.fixture
    def name(self, client):
        name = uuid.uuid4().hex
        client.create_part_type(name, dimension=DIMENSION, capacity=300, shard_count=3)
        return name

    def test_concurrent_resends_are_listed_once_and_certified(self, client, name):
        def submit(index):
            vectors = create_vectors(index % 8)
            return client.submit_contribution(name, vectors, station_id="s", sequence=index % 8)

        with ThreadPoolExecutor(12) as pool:
            receipts = list(pool.map(submit, range(32)))
        assert len(set(receipts)) == 8
        version = max(map(client.wait_until_published, receipts))
        listed = client.list_contribution_ids(name, version=version)
        assert sorted(listed) == sorted({receipt.contribution_id for receipt in receipts})
        assert submit(3) == receipts[3]
        manifest, bank = client.get_manifest(name), client.export_vectors(name)
        radius = compute_nearest(np.concatenate([create_vectors(i) for i in range(8)]), bank).max()
        assert (manifest.version, manifest.row_count) == (version, 300)
        assert manifest.coverage_radius == pytest.approx(radius, rel=1e-9)
        assert manifest.certified_factor <= 2.05
        assert not client.score_patches(name, bank).distances.any()

    def test_identity_rules(self, client, name):
        first = client.submit_contribution(name, create_vectors(1), station_id="s", sequence=1)
        for _ in ("in the tail", "in the history"):
            with pytest.raises(errors.ConflictError):
                client.submit_contribution(name, create_vectors(2), station_id="s", sequence=1)
            resent = client.submit_contribution(name, create_vectors(1), station_id="s", sequence=7)
            assert resent == first
            client.wait_until_published(first)
        other = client.submit_contribution(name, create_vectors(1), station_id="t", sequence=1)
        assert other.contribution_id != first.contribution_id

    def test_version_that_left_retention_is_still_scoreable(self, client, name):
        publish_vectors(client, name, 1)
        original = check_scores(client, name)
        assert [publish_vectors(client, name, seed) for seed in range(2, 8)] == list(range(2, 8))
        rescored = check_scores(client, name, version=1)
        assert np.array_equal(rescored.vector_ids, original.vector_ids)
        assert rescored.digest == original.digest
        assert check_scores(client, name).version == 7
        with pytest.raises(errors.NotFoundError):
            client.score_patches(name, create_vectors(0), version=8)

    @pytest.mark.parametrize("is_name_reused", [False, True])
    def test_spread_shards_give_the_same_answer(self, client, name, is_name_reused):
        if is_name_reused:
            capacity = client.get_part_type(name).capacity
            client.delete_part_type(name)
            client.create_part_type(name, DIMENSION, capacity, shard_count=3)
        client.configure_part_type(name, PartTypeSettings(max_shards_per_node=1))
        publish_vectors(client, name, 1)
        publish_vectors(client, name, 2)
        loaded = [node.loaded_shards.get(name, ()) for node in client.get_status().nodes]
        assert max(map(len, loaded)) < 3
        result = check_scores(client, name)
        top = client.score_patches(name, create_vectors(999, 50), top_count=3)
        assert sorted(top.distances[top.vector_ids >= 0]) == sorted(result.distances)[-3:]

    @pytest.mark.parametrize("wait_seconds", [(60, 0), (0, 60)])
    def test_spread_shards_give_the_newest_version_after_a_pause(
        self, cluster, client, name, monkeypatch, wait_seconds
    ):
        """The pause is a suspend. With (0, 60), silent endpoints have used up the first wait."""

        def get_route_version(url):
            with Client([url], cluster.admin_token, ca_certificate=cluster.ca_certificate) as other:
                return other.score_patches(name, create_vectors(0)).version

        def publish_to_all_routes(seed):
            version = publish_vectors(client, name, seed)
            wait_until(lambda: set(map(get_route_version, cluster.endpoints)) == {version})

        client.configure_part_type(name, PartTypeSettings(max_shards_per_node=1))
        publish_vectors(client, name, 1)
        publish_to_all_routes(2)
        with cluster.create_client() as idle_client:
            assert idle_client.score_patches(name, create_vectors(0)).version == 2
            publish_to_all_routes(3)
            monkeypatch.setattr(scorer, "read_uptime_seconds", lambda: read_uptime_seconds() + 20)
            monkeypatch.setattr(scorer, "_REFRESH_WAIT_SECONDS", wait_seconds[0])
            monkeypatch.setattr(scorer, "_MAX_REFRESH_WAIT_SECONDS", wait_seconds[1], raising=False)
            assert idle_client.score_patches(name, create_vectors(0)).version == 3

    def test_nearest_row_traces_to_its_contribution(self, client, name):
        publish_vectors(client, name, 1)
        publish_vectors(client, name, 2)
        patch = client.export_vectors(name)[-1:]
        vector_id = client.score_patches(name, patch).vector_ids[0]
        record = client.trace_vector(name, vector_id)
        source = create_vectors(record.receipt.sequence)
        assert np.array_equal(source[vector_id - record.first_vector_id], patch[0])

    def test_retraction_keeps_the_listing_and_removes_the_vectors(self, client, name):
        publish_vectors(client, name, 1)
        defect = create_vectors(5, 3) + 100
        receipt = client.submit_contribution(name, defect, station_id="t", sequence=1)
        client.wait_until_published(receipt)
        assert not client.score_patches(name, defect).distances.any()
        client.retract_contribution(name, receipt.contribution_id, reason="a crack")
        version = client.wait_until_retracted(name, receipt.contribution_id)
        assert client.submit_contribution(name, defect, station_id="t", sequence=2) == receipt
        assert client.score_patches(name, defect).distances.min() > 100
        assert client.list_contributions(name, version)[1].retraction.reason == "a crack"

    def test_async_client_splits_a_large_request(self, cluster, client, name):
        publish_vectors(client, name, 1)
        patches = np.tile(create_vectors(9, 100), (1000, 1))

        async def score():
            async with cluster.create_async_client() as async_client:
                return await async_client.score_patches(name, patches)

        expected = np.tile(compute_nearest(patches[:100], create_vectors(1)), 1000)
        np.testing.assert_allclose(asyncio.run(score()).distances, expected, rtol=1e-6)


@pytest.mark.parametrize("metadata", ["sqlite", "etcd"])
def test_minority_serves_after_a_restart_and_a_majority_publishes(tmp_path, metadata):
    with LocalCluster(tmp_path, 3, metadata) as cluster:
        client = cluster.create_client()
        client.create_part_type("p", dimension=DIMENSION, capacity=300)
        publish_vectors(client, "p", 1)
        for index in range(3):
            cluster.kill_node(index)
        cluster.start_node(2)
        assert check_scores(client, "p", version=None).version == 1
        assert check_scores(cluster.create_client(), "p").version == 1
        with pytest.raises(errors.UnavailableError):
            client.get_manifest("p", timeout_seconds=3)
        with pytest.raises(errors.UnavailableError):
            client.submit_contribution(
                "p", create_vectors(2), station_id="s", sequence=2, timeout_seconds=3
            )
        cluster.start_node(0)
        assert publish_vectors(client, "p", 2) == 2


def test_shard_without_a_replica_refuses_the_query(tmp_path):
    # Each scoring node has memory for the codes of one of two shards; the storage node has none.
    def get_overrides(index):
        return {"shard_memory_bytes": 1 if index == 0 else 5_200}

    with LocalCluster(tmp_path, 1, scoring_node_count=2, config_overrides=get_overrides) as cluster:
        client = cluster.create_client()
        client.create_part_type("p", dimension=DIMENSION, capacity=256, shard_count=2)
        publish_vectors(client, "p", 1)
        check_scores(client, "p")
        cluster.kill_node(1)
        with pytest.raises(errors.UnavailableError):
            client.score_patches("p", create_vectors(1)[:1], timeout_seconds=5)
        cluster.start_node(1)
        check_scores(client, "p")


def test_scrubber_restores_a_corrupt_and_a_missing_blob(tmp_path):
    with LocalCluster(tmp_path, 3) as cluster:
        client = cluster.create_client()
        client.create_part_type("p", dimension=DIMENSION, capacity=300)
        manifest = client.get_manifest("p", publish_vectors(client, "p", 1))
        directory = find_part_type_directory(cluster.get_data_directory(0), "p") / "blobs"
        paths = [directory / manifest.ledger, directory / manifest.row_changes]
        wait_until(lambda: all(path.exists() for path in paths))
        originals = [path.read_bytes() for path in paths]
        paths[0].unlink()
        paths[1].write_bytes(originals[1][::-1])
        wait_until(
            lambda: [path.exists() and path.read_bytes() for path in paths] == originals, 300
        )
