"""A station of the last release follows `stable`, and its node cannot join an upgraded cluster."""

import os
import shutil
import subprocess
import sys

import numpy as np
import pytest

from refbank import Client, Station, errors
from refbank.server.identity.label import LABEL_FORMAT_VERSION_0_7, read_label
from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until

from .test_rolling_upgrade import previous_source as previous_source

ROWS = np.random.default_rng(0).standard_normal((200, 8)).astype(np.float32)
STATION_SCRIPT = """
import sys
import numpy as np
from refbank import Client, Station

config, directory = sys.argv[1:]
with Client.from_config(config) as client:
    for scoring in "local", "cluster":
        options = {"state_directory": f"{directory}/{scoring}", "scoring": scoring}
        with Station(client, "door", station_id=scoring, **options) as station:
            station.wait_until_ready()
            print(station.inspect_part(np.zeros((4, 8), np.float32), timeout_seconds=120).version)
"""


def publish_rows(client, sequence):
    receipt = client.submit_contribution(
        "door", ROWS + sequence, station_id="import", sequence=sequence, skip_review=True
    )
    return client.wait_until_published(receipt)


def keep_stable_behind(client):
    client.create_part_type("door", dimension=8, capacity=1000)
    stable = publish_rows(client, 1)
    client.set_promotion_policy("door", "manual")
    return stable, publish_rows(client, 2)


def test_a_station_of_the_last_release_follows_stable_and_keeps_it_after_its_upgrade(
    tmp_path, previous_source
):
    with LocalCluster(tmp_path / "cluster", 1) as cluster:
        client = cluster.create_client()
        stable, _ = keep_stable_behind(client)
        command = [sys.executable, "-P", "-c", STATION_SCRIPT, cluster.client_config_path, tmp_path]
        environment = os.environ | {"PYTHONPATH": str(previous_source)}
        output = subprocess.run(command, env=environment, check=True, stdout=subprocess.PIPE).stdout
        assert list(map(int, output.split())) == [stable, stable]

        publish_rows(client, 3)
        for scoring in "local", "cluster":
            options = {"state_directory": tmp_path / scoring, "scoring": scoring}
            with Station(client, "door", station_id=scoring, **options) as station:
                station.wait_until_ready()
                verdict = station.inspect_part(ROWS[:4], timeout_seconds=120)
                assert (verdict.version, verdict.scoring) == (stable, scoring)


@pytest.mark.parametrize("index", [0, 3], ids=["storage", "scoring-only"])
def test_a_node_of_the_last_release_cannot_serve_an_upgraded_cluster(
    tmp_path, previous_source, index
):
    environments = {}
    with LocalCluster(
        tmp_path / "cluster",
        3,
        "etcd",
        scoring_node_count=1,
        environment=lambda i: environments.get(i, {}),
    ) as cluster:
        keep_stable_behind(cluster.create_client())
        directory, log_path = cluster.get_data_directory(index), cluster.get_log_path(index)
        wait_until(lambda: read_label(directory).format_version == LABEL_FORMAT_VERSION_0_7)
        cluster.stop_node(index)
        environments[index] = {"PYTHONPATH": str(previous_source)}
        cluster.start_node(index)
        wait_until(lambda: not cluster.is_node_running(index))
        assert "format_version=3; this release reads only (1, 2)" in log_path.read_text()

        shutil.rmtree(directory)
        cluster.start_node(index)
        wait_until(
            lambda: "runs a release with feature_level=3" in cluster.get_log_path(1).read_text()
        )
        with Client([cluster.endpoints[index]], cluster.admin_token) as client:
            with pytest.raises(errors.UnavailableError):
                client.get_channel("door", timeout_seconds=10)
            with pytest.raises(errors.UnavailableError):
                client.score_patches("door", ROWS[:4], channel="stable", timeout_seconds=3)
