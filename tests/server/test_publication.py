"""The acknowledgement hold, cancellation and cost sampling on a running cluster."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import psutil
import pytest

from refbank import Client
from refbank.failpoints import FAILPOINT_DIRECTORY_VARIABLE, hold_failpoint
from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until

pytestmark = pytest.mark.timeout(600)


def create_noise(row_count, dimension, seed):
    return np.random.default_rng(seed).standard_normal((row_count, dimension), np.float32)


def wait_until_stopped(failpoints):
    """Return the process that reaches an armed failpoint."""
    paths = wait_until(lambda: list(failpoints.glob("*.triggered")))
    process = psutil.Process(int(paths[0].name.split(".")[1]))
    while process.status() != psutil.STATUS_STOPPED:
        time.sleep(0.01)
    paths[0].unlink()
    return process


def test_a_version_is_committed_although_an_upload_arrives_in_every_round(tmp_path):
    (failpoints := tmp_path / "failpoints").mkdir()
    armed_path = failpoints / "draft-before-manifest.stop"
    environment = {FAILPOINT_DIRECTORY_VARIABLE: str(failpoints)}
    with (
        ThreadPoolExecutor(16) as threads,
        LocalCluster(tmp_path / "cluster", 1, environment=environment) as cluster,
    ):
        client = cluster.create_client()
        client.create_part_type("door", 8, 100_000)

        def submit_rows(sequence, row_count=1):
            rows = create_noise(row_count, 8, sequence)
            return client.submit_contribution(
                "door", rows, station_id="s1", sequence=sequence, skip_review=True
            )

        armed_path.touch()
        acknowledged, uploads = [submit_rows(0, 1000)], []
        for round_number in itertools.count(1):
            worker = wait_until_stopped(failpoints)
            if is_committed := client.get_status().part_types[0].version > 0:
                worker.resume()
                break
            assert round_number <= 8, "acknowledgements fail every commit"
            uploads.append(threads.submit(submit_rows, round_number))
            if wait(uploads[-1:], timeout=2).done:  # A held upload waits for the commit.
                acknowledged.append(uploads[-1].result())
            armed_path.touch()
            worker.resume()

        assert is_committed
        first_ids = client.list_contribution_ids("door", version=1)
        assert {receipt.contribution_id for receipt in acknowledged} <= set(first_ids)
        assert client.wait_until_published(uploads[-1].result()) > 1


@pytest.fixture
def cluster(tmp_path):
    """With one merge thread, 100,000 rows of noise take tens of seconds."""
    with LocalCluster(
        tmp_path / "cluster",
        1,
        config_overrides={"merge_thread_count": 1},
        environment={FAILPOINT_DIRECTORY_VARIABLE: str(tmp_path)},
    ) as cluster:
        cluster.create_client().create_part_type("door", 256, 100_000)
        yield cluster


def submit_noise(client, station_id, sequence, row_count):
    rows = create_noise(row_count, 256, sequence)
    return client.submit_contribution(
        "door", rows, station_id=station_id, sequence=sequence, skip_review=True
    )


def test_a_retraction_cancels_the_merge_of_its_contribution(cluster, tmp_path):
    client = cluster.create_client()
    (tmp_path / "merge-before-task.stop").touch()
    with ThreadPoolExecutor(1) as threads:
        upload = threads.submit(submit_noise, client, "faulty", 1, 150_000)
        wait_until_stopped(tmp_path).resume()  # The merge has read the tail.
    costly, healthy = upload.result(), submit_noise(client, "healthy", 2, 100)
    client.retract_contribution("door", costly.contribution_id, reason="noise")
    version = client.wait_until_published(healthy)
    assert client.get_manifest("door", version).row_count == 100
    assert costly.contribution_id in client.list_contribution_ids("door", version=version)
    assert client.get_contribution("door", costly.contribution_id).retracted_version == version
    assert "cancelled a merge of retracted contributions" in cluster.get_log_path(0).read_text()


def test_a_node_samples_a_large_backlog_and_admits_what_is_cheap(cluster):
    client, row = cluster.create_client(), create_noise(1, 256, 0)
    client.create_part_type("hood", 256, 2_000_000)
    # Their worst case is 390 s, above the limit of one station.
    receipts = [
        client.submit_contribution(
            "hood",
            np.repeat(row + sequence, 65_536, axis=0),
            station_id="s1",
            sequence=sequence,
            skip_review=True,
            timeout_seconds=300,
        )
        for sequence in range(8)
    ]
    version = client.wait_until_published(receipts[-1])
    assert client.get_manifest("hood", version).row_count == 8
    assert "sampled merge costs" in cluster.get_log_path(0).read_text()


def test_every_node_reports_the_progress_of_a_merge(tmp_path):
    (failpoints := tmp_path / "failpoints").mkdir()
    environment = {FAILPOINT_DIRECTORY_VARIABLE: str(failpoints)}
    with LocalCluster(tmp_path / "cluster", 3, environment=environment) as cluster:
        client = cluster.create_client()
        client.create_part_type("door", dimension=8, capacity=100)
        assert client.get_merge_progress("door").fraction == 0
        with hold_failpoint(failpoints, "draft-door"):
            receipt = client.submit_contribution(
                "door", create_noise(500, 8, 0), station_id="s1", sequence=1
            )
            deadline = time.monotonic() + 120
            for endpoint in cluster.endpoints:
                with Client([endpoint], cluster.admin_token) as other:
                    while (progress := other.get_merge_progress("door")).step != "indexing":
                        assert time.monotonic() < deadline, progress
                    assert 0 < progress.fraction < 1
                    assert progress.row_count == progress.inserted_count == 100
            while (merge := client.get_status().part_types[0].merge) != progress:
                assert time.monotonic() < deadline, merge
            assert progress.describe() == f"indexing, 100 rows, radius {progress.radius:.4g}"
        client.wait_until_published(receipt)
        assert progress.radius == client.get_manifest("door").coverage_radius
