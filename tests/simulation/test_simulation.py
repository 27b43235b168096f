import dataclasses
import json
import subprocess
import sys

import numpy as np
import pytest

from refbank.client.restore import open_restore_client
from refbank.concurrency import run_coroutine
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.simulation.exactness import Answer, check_answers
from refbank.simulation.recordings import Outcome
from refbank.simulation.scenario import Scenario
from refbank.simulation.simulation import simulate_fleet
from refbank.simulation.tokens import issue_tokens
from refbank.simulation.uploading import fill_part_types
from refbank.testing import LocalCluster

SCENARIO = """
part_type_count = 2
capacity = 300
fill_contribution_count = 4
fill_row_count = 100
station_count = 4
line_size = 2
station_parts_per_second = 1.0
pool_part_count = 8
warmup_seconds = 0.5
duration_seconds = 6
timeout_seconds = 60
first_upload_seconds = 0
upload_row_count = 50
resend_fraction = 1.0
dropout_fraction = 0.5
dropout_seconds = 1
shift_seconds = 3
shift_pause_seconds = 0.5
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster")) as local_cluster:
        yield local_cluster


def run_simulate(*arguments):
    command = [sys.executable, "-m", "refbank", "simulate", "--json", *map(str, arguments)]
    return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)


def test_the_command_fills_scores_checks_and_reports(cluster, tmp_path):
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    report = run_simulate(
        *("--config", cluster.client_config_path, "--scenario", tmp_path / "scenario.toml"),
        *("--output-directory", tmp_path / "run", "--token-file", tmp_path / "tokens.json"),
    )
    config = read_config_file(cluster.client_config_path, ClientConfig)
    assert len(set(issue_tokens(config, range(5), tmp_path / "tokens.json").values())) == 5
    credentials = cluster.create_client().list_credentials()
    assert sum(credential.role == "station" for credential in credentials) == 5
    assert report["part_count"] > 12 and report["refused_count"] == 0
    assert (report["upload_count"], report["failed_upload_count"]) == (4, 0)
    assert report["checked_patch_count"] > 50 and report["violation_count"] == 0
    assert report["typical_part_ms"]["node"] > 0 and report["typical_part_ms"]["network"] > 0
    assert (tmp_path / "run/report.png").read_bytes().startswith(b"\x89PNG")
    assert cluster.create_client().get_manifest("simulated-00").contribution_count == 6
    recording_path = tmp_path / "run/machine-0.recording"
    assert run_simulate(recording_path, "--output-directory", tmp_path / "merged") == report


def test_the_check_finds_each_kind_of_wrong_answer(cluster):
    client, rng = cluster.create_client(), np.random.default_rng(0)
    client.create_part_type("checked", dimension=8, capacity=50)
    patches, answers = rng.standard_normal((20, 8), np.float32), []
    for sequence in range(2):
        vectors = rng.standard_normal((100, 8))
        receipt = client.submit_contribution("checked", vectors, station_id="s", sequence=sequence)
        client.wait_until_published(receipt)
        result = client.score_patches("checked", patches)
        answers.append(
            Answer("checked", result.version, patches, result.distances, result.vector_ids)
        )
    assert check_answers(client, "checked", answers, 2) == []
    first, second = answers
    for changes, expected_count in [
        ({"distances": first.distances * np.float32(1.00001)}, 20),
        ({"vector_ids": first.vector_ids + 1}, 20),
        ({"version": second.version}, (first.vector_ids != second.vector_ids).sum()),
    ]:
        wrong = dataclasses.replace(first, **changes)
        assert len(check_answers(client, "checked", [wrong, second], 2)) == expected_count > 0


def test_parts_keep_arriving_while_no_node_answers(tmp_path):
    scenario = Scenario(
        part_type_count=1,
        fill_contribution_count=1,
        fill_row_count=10,
        station_count=1,
        station_parts_per_second=10,
        pool_part_count=2,
        warmup_seconds=0,
        duration_seconds=2,
        timeout_seconds=1,
        dropout_fraction=0,
    )
    with LocalCluster(tmp_path, node_count=1) as cluster:
        config = read_config_file(cluster.client_config_path, ClientConfig)
        assert fill_part_types(scenario, config, [0], 1) > 0
        assert fill_part_types(scenario, config, [0], 1) is None
        cluster.pause_node(0)
        parts = simulate_fleet(scenario, config, process_count=1).parts
    assert len(parts) >= 18 and (parts["outcome"] == Outcome.REFUSED).all()


def test_the_command_runs_on_the_version_numbers_of_a_restored_cluster(tmp_path):
    async def begin_restore(config):
        async with open_restore_client(config) as restore:
            await restore.begin_restore()

    (tmp_path / "scenario.toml").write_text(SCENARIO)
    with LocalCluster(tmp_path / "cluster", 1) as cluster:
        run_coroutine(begin_restore(read_config_file(cluster.client_config_path, ClientConfig)))
        report = run_simulate(
            *("--config", cluster.client_config_path, "--scenario", tmp_path / "scenario.toml"),
            *("--output-directory", tmp_path / "run", "--process-count", 1),
        )
        assert cluster.create_client().get_manifest("simulated-00").version > 2**32
    assert report["checked_patch_count"] > 0 and report["violation_count"] == 0
