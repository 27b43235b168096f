"""Membership commands validate first, and can be run again after an interruption at any step."""

import contextlib
import itertools
import shutil
import socket
from pathlib import Path
from unittest.mock import Mock

import pytest

from refbank import Client
from refbank.deployment.cluster_directory import ClusterDirectory, write_config_file
from refbank.deployment.processes import NodeProcess
from refbank.protocol.config_files import read_config_file
from refbank.protocol.credentials import read_claims
from refbank.server.config import read_node_config
from refbank.server.network.certificates import create_authority
from refbank.server.rejoin.state import StateFile
from refbank.system.files import AtomicFile
from refbank.testing import LocalCluster

pytestmark = pytest.mark.timeout(900)

STEPS = [
    (AtomicFile, "commit"),
    (Client, "add_member"),
    (Client, "remove_member"),
    (NodeProcess, "start"),
    (NodeProcess, "request_stop"),
]


class Interruption(BaseException):
    pass


def interrupt_command(cli, step_index, *arguments, command="cluster"):
    """Interrupt the command after that change. Return False if it has reported its result."""
    step_indices = itertools.count()

    def wrap_step(function):
        def run_step(*arguments, **options):
            function(*arguments, **options)
            if next(step_indices) == step_index:
                raise Interruption

        return run_step

    with pytest.MonkeyPatch.context() as patch:
        for owner, name in STEPS:
            patch.setattr(owner, name, wrap_step(getattr(owner, name)))
        try:
            cli.read_text(command, *arguments)
        except Interruption:
            return not cli._capsys.readouterr().out
    return False


@pytest.fixture
def cluster(cli):
    """The storage node node-0 and the scoring-only node node-1, in the default directory."""
    with LocalCluster("refbank-cluster", 1, scoring_node_count=1) as cluster:
        yield cluster
    cli.read_text("cluster", "down")


def list_node_ids(cluster):
    with Client(cluster.endpoints[:1], cluster.admin_token) as client:
        members = [node.member for node in client.get_status().nodes]
    assert list(cluster.directory.read_description().members) == members
    return [member.node_id for member in members]


@pytest.mark.parametrize("command", ["add-node", "remove-node", "replace-node"])
def test_a_change_resumes_after_each_step(cli, cluster, monkeypatch, command):
    started_ids = []

    def record_start(node):
        read_node_config(node.config_path).check_files()
        started_ids.append(node.member.node_id)

    monkeypatch.setattr(NodeProcess, "start", record_start)
    monkeypatch.setattr(NodeProcess, "_read_path", lambda *_: b'{"admitted": true}')
    monkeypatch.setattr(
        NodeProcess, "is_running", property(lambda node: node.member.node_id in started_ids)
    )
    for step_index in itertools.count():
        old_id, new_id = f"node-{step_index + 1}", f"node-{step_index + 2}"
        arguments = (command, "--no-storage" if command == "add-node" else old_id)
        if not interrupt_command(cli, step_index, *arguments):
            break
        cli.read_text("cluster", *arguments)
        if command == "add-node":
            cli.read_text("cluster", "remove-node", old_id)
        elif command == "remove-node":
            cli.read_text("cluster", "add-node", "--no-storage")
        assert list_node_ids(cluster) == ["node-0", new_id]
        assert started_ids.count(new_id) == 1
    assert step_index >= 4


def test_init_resumes_after_each_step(cli):
    for step_index in itertools.count():
        arguments = ("init", "a.example", "-d", f"cluster-{step_index}")
        if not interrupt_command(cli, step_index, *arguments):
            break
        cli.read_text("cluster", *arguments)
        directory = ClusterDirectory(arguments[-1])
        keyring = read_node_config(directory.get_config_path("node-0")).read_keyring()
        assert keyring.public_key == directory.keys.read_signing_key().public_key
        assert "exists" in cli.read_error("cluster", *arguments)
    assert step_index >= 10


def test_a_rotation_lists_the_ending_credentials_and_revokes_a_removed_node(cli):
    cluster = LocalCluster("refbank-cluster", 1, scoring_node_count=1)
    authority = Path("refbank-cluster/authority")
    (authority / "keys.json").unlink()
    cluster.directory.rewrite_secret_files()
    shutil.copytree(authority, "shared-authority")
    with cluster:
        client = cluster.create_client()
        client.create_credential("station", "s1", may_replicate=True)
        for step_index in itertools.count():
            shutil.rmtree(authority)
            shutil.copytree("shared-authority", authority)
            is_interrupted = interrupt_command(cli, step_index, "rotate-secret")
            ending = cli.read_json("cluster", "rotate-secret")["ending_credentials"]
            assert [credential["subject"] for credential in ending] == ["s1"]
            if not is_interrupted:
                break
        cli.read_text("cluster", "remove-node", "node-1")
        expected = read_node_config(cluster.get_config_path(1)).read_keyring().credential
        revoked_ids = [c.credential_id for c in client.list_credentials() if c.revoked]
        assert revoked_ids == [expected.credential_id]


def test_replace_node_removes_nothing_unless_it_can_add(cli, cluster):
    cli.read_text("cluster", "add-node", "--no-storage")
    cli.read_text("cluster", "remove-node", "node-2")
    shutil.rmtree(cluster.directory.get_bundle_directory("node-2"))
    arguments = ("cluster", "replace-node", "node-1")
    assert "choose another" in cli.read_error(*arguments, "--node-id", "node-2")
    assert list_node_ids(cluster) == ["node-0", "node-1"]
    with socket.create_server(("127.0.0.1", 0)) as server:
        assert "in use" in cli.read_error(*arguments, f"127.0.0.1:{server.getsockname()[1]}")
    certificate = cluster.ca_certificate.read_bytes()
    cluster.ca_certificate.write_bytes(create_authority().certificate)
    assert "is not the key of" in cli.read_error(*arguments)
    cluster.ca_certificate.write_bytes(certificate)
    assert list_node_ids(cluster) == ["node-0", "node-1"] and cluster.is_node_running(1)
    cli.read_text(*arguments)
    assert list_node_ids(cluster) == ["node-0", "node-3"]


def test_a_member_that_the_directory_lacks_is_removed(cli, cluster):
    cluster.directory.remove_member("node-1")
    cli.read_text("cluster", "remove-node", "node-1")
    assert list_node_ids(cluster) == ["node-0"]


def test_a_member_that_a_restore_brought_back_returns_to_the_directory(cli, cluster):
    cli.read_text("cluster", "add-node", "--no-storage")
    cluster.directory.remove_member("node-1")
    cli.read_text("cluster", "remove-node", "node-2")
    assert [*cli.read_json("cluster", "renew-certificates")["expires_at"]] == ["node-0", "node-1"]


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_a_repeated_replacement_refuses_other_arguments(cli, cluster, is_interrupted):
    arguments = ("cluster", "replace-node", "node-1")
    with pytest.MonkeyPatch.context() as patch, contextlib.suppress(Interruption):
        if is_interrupted:
            patch.setattr(ClusterDirectory, "add_node_bundle", Mock(side_effect=Interruption))
        cli.read_text(*arguments)
    for correction in (["localhost"], ["127.0.0.1", "--node-id", "other"]):
        assert "already replaced by node-2" in cli.read_error(*arguments, *correction)
    assert cli.read_json(*arguments, "--node-id", "node-2")["member"]["node_id"] == "node-2"
    assert list_node_ids(cluster) == ["node-0", "node-2"]


def test_an_unstarted_recovery_is_marked_stale_only_on_request(cli, cluster):
    cli.read_text("part-type", "create", "door")
    cluster.close()
    config = ("-c", cluster.get_config_path(0))
    cli.read_text("cluster", "recover", "--yes", *config)
    assert "--abandon-recovery" in cli.read_error("cluster", "mark-stale", *config)
    cli.read_text("cluster", "mark-stale", "--abandon-recovery", *config)
    state = StateFile(cluster.get_data_directory(0), "node-0", has_marker=False).state
    assert state.progress is None


def test_every_text_file_may_have_a_bom_and_crlf(cli):
    LocalCluster("refbank-cluster", 1, "etcd", tls=True).close()
    for path in Path("refbank-cluster").rglob("*.*"):
        path.write_text(path.read_text(), "utf-8-sig", newline="\r\n")
    try:
        cli.read_text("cluster", "up")
        cli.read_text("cluster", "renew-certificates")
        assert cli.read_json("cluster", "add-node", "--no-storage")["is_started"]
        assert len(cli.read_json("status")["nodes"]) == 2
    finally:
        cli.run_command("cluster", "down")


def test_a_personal_configuration_replaces_the_revoked_first_one(cli, cluster, monkeypatch):
    cli.read_text("credential", "create", "alice", "--role", "admin")
    cli.read_text("credential", "revoke", read_claims(cluster.admin_token).credential_id)
    cluster.client_config_path.unlink()
    monkeypatch.setenv("REFBANK_CONFIG", "alice/client.toml")
    cli.read_text("cluster", "remove-node", "node-1")
    assert len(cli.read_json("status")["nodes"]) == 1


def test_the_configuration_of_another_cluster_is_refused(cli, cluster, monkeypatch):
    (other := LocalCluster("other", 1)).close()
    monkeypatch.setenv("REFBANK_CONFIG", str(other.client_config_path))
    result = cli.run_command("cluster", "remove-node", "node-1")
    assert result.exit_code and "is for another cluster" in result.error_output
    assert list_node_ids(cluster) == ["node-0", "node-1"]


def test_a_personal_configuration_may_list_only_the_removed_node(cli, cluster, monkeypatch):
    config = read_config_file(cluster.client_config_path, dict)
    path = cluster.client_config_path.with_name("alice.toml")
    url = ClusterDirectory(path.parent).read_description().members[1].url
    write_config_file(path, config | {"endpoints": [url]})
    monkeypatch.setenv("REFBANK_CONFIG", str(path))
    for _ in range(2):
        cli.read_text("cluster", "remove-node", "node-1")
    assert list_node_ids(cluster) == ["node-0"]


def test_the_directory_of_a_lost_cluster_does_not_change_its_successor(cli, cluster, monkeypatch):
    (lost := LocalCluster("lost", 2)).close()
    description = cluster.client_config_path.with_name("cluster.toml")
    lost.client_config_path.with_name("cluster.toml").write_bytes(description.read_bytes())
    monkeypatch.setenv("REFBANK_CONFIG", str(cluster.client_config_path))
    ClusterDirectory(lost.client_config_path.parent).update_client_endpoints()
    result = cli.run_command("cluster", "remove-node", "node-1", "--directory", "lost")
    assert result.exit_code and "another cluster" in result.error_output
    assert len(cli.read_json("status")["nodes"]) == 2


def test_up_leaves_the_other_nodes_running_if_one_exits(cli, cluster):
    cluster.close()
    Path("refbank-cluster/nodes/node-1/node.key").unlink()
    result = cli.run_command("cluster", "up")
    assert result.exit_code == 1 and "node-1 exited" in result.error_output
    cli.read_text("part-type", "create", "door")


def test_init_names_no_scoring_only_node_for_the_status_page(cli):
    nodes = '{host = "plant.example", storage = false}, {host = "a.example"}'
    Path("topology.toml").write_text(f"nodes = [{nodes}]")
    result = cli.read_json("cluster", "init", "--topology", "topology.toml")
    assert result["status_page"] == "https://a.example:7700/"
