"""A part type that a restore has lost returns only under its own ID."""

import re
import shlex
import subprocess
import sys

import numpy as np
import pytest
from stand_in_extractor import create_model, create_pixels, encode_image

from refbank import errors
from refbank.protocol.ledger import compute_contribution_id
from refbank.station.deletion_record import Deletion
from refbank.station.state_files import write_state_file
from refbank.vectors import compute_vectors_digest

from .test_restores import clusters, create_part_type_after_backup  # noqa: F401


def read_commands(line):
    """Return the commands of the problem `part_type_lost`."""
    problems = [p for p in line.client.get_status().problems if p.kind == "part_type_lost"]
    return [command for p in problems for command in re.findall("`(refbank [^`]+)`", p.message)]


def run_command(clusters, command, *options):  # noqa: F811
    options = [*options, "--config", clusters._cluster.client_config_path]
    subprocess.run([sys.executable, "-m", *shlex.split(command), *options], check=True)


@pytest.mark.parametrize("successor", ["none", "empty", "with rows"])
def test_the_status_gives_the_commands_after_which_stations_resend(
    clientless_line,
    clusters,  # noqa: F811
    successor,
):
    create_part_type_after_backup(line := clientless_line, clusters)
    lost, patches = line.client.get_part_type(line.part_type), line.sample_patches(5)
    with clusters.open_station() as station:
        station.add_approved_patches(patches)
        line.sync_station(station)
        line.wait_until(lambda: list(line.directory.glob("s1/signed-heads")))
    clusters.restore_backup("backup")
    if successor != "none":
        line.create_part_type()
    if successor == "with rows":
        line.publish_vectors(line.sample_patches(5, offset=3))
    with pytest.raises(errors.NotFoundError):
        clusters.sync_station()
    *deletions, creation = read_commands(line)
    assert len(deletions) == (successor == "with rows")
    for deletion in deletions:
        with pytest.raises(subprocess.CalledProcessError):
            run_command(clusters, creation)
        run_command(clusters, deletion, "--yes")
    run_command(clusters, creation)
    current = line.client.get_part_type(line.part_type)
    assert (current.part_type_id, current.capacity) == (lost.part_type_id, lost.capacity)
    assert read_commands(line) == []
    clusters.sync_station()
    assert line.compute_distances(patches).max() == 0


def test_the_command_for_a_lost_part_type_stores_its_extractor_again(
    clientless_line,
    clusters,  # noqa: F811
):
    line, model = clientless_line, create_model(64)
    clusters.run_command("backup", "backup")
    line.part_type += "-later"
    (model_path := line.directory / "model.onnx").write_bytes(model)
    run_command(clusters, f"refbank part-type create {line.part_type}", "--extractor", model_path)
    with clusters.open_station() as station:
        station.add_approved_patches(encode_image(create_pixels(np.random.default_rng(0))))
        line.sync_station(station)
        line.wait_until(lambda: list(line.directory.glob("s1/signed-heads")))
    clusters.restore_backup("backup")
    with pytest.raises(errors.NotFoundError):
        clusters.sync_station()
    (creation,) = read_commands(line)
    model_path.write_bytes(create_model(64, seed=1))
    with pytest.raises(subprocess.CalledProcessError):
        run_command(clusters, creation.replace("MODEL.onnx", str(model_path)))
    run_command(clusters, creation.replace("MODEL.onnx", str(line.directory / "s1/extractor.onnx")))
    assert line.client.download_extractor(line.part_type) == model
    assert clusters.sync_station()


def test_a_token_follows_the_replacement_of_an_empty_part_type(line, cluster):
    line.create_part_type()
    client, name = line.client, line.part_type
    replaced = client.get_part_type(name)
    token = client.create_credential("reader", "r1", part_types=[name]).token
    arguments = name, replaced.dimension, replaced.capacity
    restored = client.create_part_type(
        *arguments, is_restored=True, restored_id=f"{name}@1-0123abcd"
    )
    with cluster.create_client(token) as reader:
        assert reader.get_part_type(name, from_quorum=True) == restored
        client.delete_part_type(name)
        client.create_part_type(*arguments)
        with pytest.raises(errors.AuthenticationError, match="issued for the deleted"):
            for _ in range(2):  # The first call refreshes the catalog of the answering node.
                reader.get_part_type(name, from_quorum=True)


def test_a_retraction_follows_the_replacement_of_an_empty_part_type(clientless_line, clusters):  # noqa: F811
    create_part_type_after_backup(line := clientless_line, clusters)
    clusters.restore_backup("backup")
    client, name, lost_id = line.client, line.part_type, f"{line.part_type}@1-0123abcd"
    defect = line.sample_patches(1, offset=3)
    contribution_id = compute_contribution_id(name, "s", compute_vectors_digest(defect))
    line.create_part_type()
    client.retract_contribution(name, contribution_id, reason="a defect")
    client.create_part_type(name, defect.shape[1], is_restored=True, restored_id=lost_id)
    receipt = client.submit_contribution(name, defect, station_id="s", sequence=1)
    assert receipt.contribution_id == contribution_id
    assert client.get_contribution(name, contribution_id).retraction.reason == "a defect"


def test_a_deletion_that_release_0_5_has_recorded_prevents_resends(line):
    line.create_part_type()
    with line.open_station() as station:
        station.add_approved_patches(line.sample_patches(5))
    deletion = Deletion(cluster=line.client.get_cluster_identity(), name=line.part_type, version=0)
    write_state_file(line.directory / "s1" / "deletion", deletion)
    with pytest.raises(errors.NotFoundError, match="was deleted before a restore"):
        line.open_station()
