"""Commands validate first, and complete when they are run again after any interruption."""

import itertools
import os
import shutil
from pathlib import Path

import msgspec
import pytest

from refbank import Client
from refbank.banks.backup import read_backup_index, write_backup_index
from refbank.cli import secret
from refbank.cli.output import format_time
from refbank.errors import UnavailableError
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.protocol.connection import Connection
from refbank.protocol.credentials import read_public_key
from refbank.protocol.signatures import SigningKey
from refbank.server.config import read_node_config
from refbank.storage.directories import LocalDirectory
from refbank.testing import LocalCluster

from .test_member_commands import interrupt_command
from .test_recovery_commands import RECOVER, list_revoked_ids, publish_rows


@pytest.fixture
def expected_state(cli, create_rows):
    """Stop a cluster with rows, a retraction, a deletion and a revocation, and return its state."""
    with LocalCluster("refbank-cluster", 1) as cluster:
        client = cluster.create_client()
        for sequence in (1, 2):
            publish_rows(client, create_rows(10, sequence), sequence)
        contribution_id = client.list_contribution_ids("door")[0]
        client.retract_contribution("door", contribution_id, reason="a defect")
        client.wait_until_retracted("door", contribution_id)
        client.create_part_type("hood", 16)
        client.delete_part_type("hood")
        client.revoke_credential(client.create_credential("reader", "r").credential.credential_id)
        cli.read_text("backup", "backup")
        return read_state(client)


def read_state(client):
    return (
        list_revoked_ids(client),
        client.export_vectors("door").tolist(),
        [tombstone.name for tombstone in client.list_deleted_part_types()],
    )


def read_restored_state(cli, directory):
    with LocalCluster(f"{directory}-cluster", 1) as cluster:
        cli.read_text("restore", directory, "-c", cluster.client_config_path)
        return read_state(cluster.create_client())


def test_backup_resumes_after_each_file(cli, expected_state):
    def list_files(directory):
        return {path.relative_to(directory) for path in Path(directory).rglob("*")}

    with LocalCluster("refbank-cluster"):
        for step_index in itertools.count():
            directory = f"backup-{step_index}"
            if not interrupt_command(cli, step_index, directory, command="backup"):
                break
            cli.read_text("backup", directory, "--verify")
            assert list_files(directory) >= list_files("backup")
    assert step_index >= 4
    assert read_restored_state(cli, f"backup-{step_index // 2}") == expected_state


def test_restore_resumes_after_each_request(cli, expected_state, monkeypatch):
    request_bytes, completed = Connection.request_bytes, set()

    async def fail_after_new_change(connection, method, path, *arguments, **options):
        body = await request_bytes(connection, method, path, *arguments, **options)
        if method != "GET" and (method, path) not in completed:
            completed.add((method, path))
            raise UnavailableError("interrupted")
        return body

    with LocalCluster("restored", 1) as cluster:
        monkeypatch.setattr(Connection, "request_bytes", fail_after_new_change)
        arguments = ("restore", "backup", "-c", cluster.client_config_path)
        while (result := cli.run_command(*arguments)).exit_code:
            assert "interrupted" in result.error_output
        assert len(completed) >= 8
        assert read_state(cluster.create_client()) == expected_state
        assert cluster.create_client().fetch_cluster_identity().ancestors


def test_recovery_resumes_after_each_file(cli, expected_state):
    shutil.copytree("refbank-cluster", "original")
    for step_index in itertools.count():
        shutil.rmtree("refbank-cluster")
        shutil.copytree("original", "refbank-cluster")
        if not interrupt_command(cli, step_index, *RECOVER[1:]):
            break
        cli.read_text(*RECOVER)
        with LocalCluster("refbank-cluster") as cluster:
            assert read_state(cluster.create_client()) == expected_state
    assert step_index >= 4


def test_both_steps_of_a_rotation_resume_after_each_file(cli, monkeypatch):
    (cluster := LocalCluster("refbank-cluster", 1, scoring_node_count=1)).close()
    (authority := Path("refbank-cluster/authority")).joinpath("keys.json").unlink()
    cluster.directory.rewrite_secret_files()
    old_secret = (authority / "cluster.secret").read_text().strip()
    shutil.copytree("refbank-cluster", "original")
    monkeypatch.setattr(Client, "list_credentials", lambda _: [])
    monkeypatch.setattr(secret, "_check_new_key_is_accepted", lambda _: None)
    for step_index in itertools.count():
        shutil.rmtree("refbank-cluster")
        shutil.copytree("original", "refbank-cluster")
        is_interrupted = False
        for arguments in (["rotate-secret"], ["rotate-secret", "--finish"]):
            is_interrupted |= interrupt_command(cli, step_index, *arguments)
            cli.read_text("cluster", *arguments)
        expected = SigningKey((authority / "cluster.secret").read_text().strip()).public_key
        token = read_config_file(cluster.client_config_path, ClientConfig).token
        assert read_public_key(token) == expected
        for config in (read_node_config(cluster.get_config_path(index)) for index in (0, 1)):
            assert config.read_keyring().public_key == expected
            assert old_secret not in config.secret_file.read_text()
        if not is_interrupted:
            break
    assert step_index >= 5


def test_renewal_resumes_after_each_certificate(cli):
    (cluster := LocalCluster("refbank-cluster", 2, tls=True)).close()
    configs = [read_node_config(cluster.get_config_path(index)) for index in (0, 1)]
    for step_index in (0, 1):
        old_certificates = [config.certificate.read_bytes() for config in configs]
        assert interrupt_command(cli, step_index, "renew-certificates")
        cli.read_text("cluster", "renew-certificates")
        for config in configs:
            config.check_files()
            assert config.certificate.read_bytes() not in old_certificates


@pytest.mark.parametrize("command", ["renew-certificates", "rotate-secret"])
def test_a_missing_bundle_is_named_before_any_change(cli, monkeypatch, command):
    def read_files():
        return {path: path.read_bytes() for path in Path().rglob("*") if path.is_file()}

    LocalCluster("refbank-cluster", 2).close()
    Path("refbank-cluster/authority/keys.json").unlink()
    shutil.rmtree("refbank-cluster/nodes/node-1")
    monkeypatch.setattr(Client, "list_credentials", lambda _: [])
    expected, message = read_files(), cli.read_error("cluster", command)
    assert read_files() == expected
    assert "copy the bundle of node_id='node-1'" in message


def test_another_user_than_the_stations_imports_no_calibration(cli, monkeypatch):
    Path("station.toml").write_text(
        'client_config = "client.toml"\npart_type = "door"\nstation_id = "s1"\n'
        'state_directory = "."\n'
    )
    Path("station.sqlite").touch()
    monkeypatch.setattr(os, "geteuid", lambda: os.getuid() + 1)
    assert "runuser" in cli.read_error("station", "import-calibration", "saved.zip")


def test_the_warning_after_an_undeletion_names_the_time_of_that_copy(cli, create_rows):
    with LocalCluster("refbank-cluster", 1) as cluster:
        client = cluster.create_client()
        head = client.get_manifest("door", publish_rows(client, create_rows(10, 0)))
        cli.read_text("backup", "backup")
        client.delete_part_type("door")
        cli.read_text("backup", "backup")
    index = read_backup_index(LocalDirectory(Path("backup")))
    later_index = msgspec.structs.replace(index, created_at=index.created_at + 2)
    write_backup_index(LocalDirectory(Path("backup")), later_index)
    with LocalCluster("restored", 1) as cluster:
        options = ("--undelete", "door", "-c", cluster.client_config_path)
        warning = cli.run_command("restore", "backup", *options).error_output
    assert f"retractions after {format_time(head.created_at)}" in warning
