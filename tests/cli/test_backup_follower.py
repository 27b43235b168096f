"""`refbank backup --follow` as a process of its own, beside real nodes."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from refbank import AsyncClient, Client, Station, errors
from refbank.banks.backup import (
    list_entry_blobs,
    open_backup_blobs,
    read_all_removals,
    read_backup_index,
)
from refbank.banks.backup_decisions import list_decision_files, read_backup
from refbank.banks.store import read_manifest
from refbank.cli import backup_pass
from refbank.failpoints import FAILPOINT_DIRECTORY_VARIABLE
from refbank.protocol.connection import Connection
from refbank.protocol.messages import Credential
from refbank.protocol.withdrawals import RowSelection
from refbank.server.api.backups import add_backup_state
from refbank.server.api.requests import create_json_response
from refbank.storage.directories import LocalDirectory
from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until

BACKUP = Path("backup")
DIRECTORY = LocalDirectory(BACKUP)
LIMIT = {"timeout_seconds": 180}
# While the file `block` exists, a pass stays in its next download, as on a very slow link.
PROGRAM = """
import pathlib, time
from refbank.cli import backup_pass, main

def download_slowly(*arguments, download=backup_pass.download_missing_blob, **options):
    while pathlib.Path("block").exists():
        pathlib.Path("blocked").touch()
        time.sleep(0.05)
    download(*arguments, **options)

backup_pass.download_missing_blob = download_slowly
main.main()
"""


@pytest.fixture
def start_follower(cli):
    with contextlib.ExitStack() as stack:

        def start_process(cluster, should_register=True):
            command = [sys.executable, "-c", PROGRAM, "backup", BACKUP, "--follow"]
            process = subprocess.Popen(
                [*command, "--config", cluster.client_config_path],
                stdout=subprocess.PIPE,
                stderr=None if should_register else subprocess.PIPE,
                text=True,
                env=os.environ | {FAILPOINT_DIRECTORY_VARIABLE: os.getcwd()},
            )
            stack.enter_context(process)
            stack.callback(process.kill)
            assert not should_register or process.stdout.readline().startswith("Following")
            return process

        yield start_process


@pytest.fixture
def cluster(cli, monkeypatch):
    """A running node. The directory `new` has a copy of its original bundle."""
    cluster = LocalCluster(Path("old").absolute(), 1)
    shutil.copytree("old", "new")
    monkeypatch.setenv("REFBANK_CONFIG", str(cluster.client_config_path))
    with cluster:
        yield cluster


@pytest.fixture
def publish_rows(create_rows):
    def publish_seed(client, name, seed):
        """Return the ID of the contribution `create_rows(100, seed)`."""
        client.create_part_type(name, 16, 5000, **LIMIT)
        receipt = client.submit_contribution(
            name, create_rows(100, seed), station_id="s", sequence=seed, skip_review=True, **LIMIT
        )
        client.wait_until_published(receipt)
        return receipt.contribution_id

    return publish_seed


def repeat_until_backed_up(decide, *arguments, **options):
    """A busy machine can delay the follower beyond the wait of one reply."""
    wait_until(lambda: decide(*arguments, **options).is_backed_up)


def list_backup_problems(client):
    problems = client.get_status(**LIMIT).problems
    return {(p.kind, p.subject): p.message for p in problems if "back" in p.kind}


def hold_upload(cli, client, create_rows):
    """Return the arguments of a `refbank contribute` that is held, and its contribution ID."""
    np.save("rows.npy", 1000 * create_rows(100, 50))
    arguments = ("contribute", "door", "rows.npy", "--station-id", "s2")
    cli.run_command(*arguments)
    (held,) = client.list_held_contributions("door")
    return arguments, held.contribution_id


@contextlib.contextmanager
def restore_backup(cli, monkeypatch, *options):
    with LocalCluster(Path("new").absolute()) as cluster:
        monkeypatch.setenv("REFBANK_CONFIG", str(cluster.client_config_path))
        cli.read_text("restore", BACKUP, "--keep-credentials", *options)
        yield cluster


def test_a_restore_keeps_each_decision_from_during_a_long_pass(
    cli, cluster, start_follower, publish_rows, create_rows, monkeypatch
):
    client = cluster.create_client()
    _, retracted_id, withdrawn_id = (publish_rows(client, "door", seed) for seed in (1, 2, 3))
    publish_rows(client, "deleted", 1)
    follower = start_follower(cluster)
    Path("block").touch()
    uncopied_id, new_id = publish_rows(client, "door", 4), publish_rows(client, "new", 5)
    wait_until(Path("blocked").exists)
    issued = client.create_credential("admin", "alice")
    contribute, held_id = hold_upload(cli, client, create_rows)
    uncopied_type_id = client.create_part_type("uncopied", 16).part_type_id
    deleted_id = client.get_part_type("deleted").part_type_id

    for name, key in (("door", retracted_id), ("door", uncopied_id), ("new", new_id)):
        repeat_until_backed_up(client.retract_contribution, name, key, reason="a crack")
    rows = RowSelection(contribution_id=withdrawn_id, row_indices=(7,))
    repeat_until_backed_up(client.withdraw_rows, "door", [rows], reason="a scratch")
    repeat_until_backed_up(client.reject_contribution, "door", held_id)
    repeat_until_backed_up(client.delete_part_type, "deleted", part_type_id=deleted_id)
    repeat_until_backed_up(client.delete_part_type, "uncopied", part_type_id=uncopied_type_id)
    repeat_until_backed_up(client.revoke_credential, issued.credential.credential_id)
    retraction = client.get_contribution("door", retracted_id).retraction
    follower.kill()
    cluster.close()
    assert [entry.version for entry in read_backup_index(DIRECTORY).entries] == [1, 3]

    with restore_backup(cli, monkeypatch) as restored:
        client = restored.create_client()
        assert client.get_contribution("door", retracted_id).retraction == retraction
        assert [item.name for item in client.list_part_types()] == ["door", "new"]
        tombstone_ids = {item.part_type_id for item in client.list_deleted_part_types()}
        assert tombstone_ids == {deleted_id, uncopied_type_id}
        with pytest.raises(errors.AuthenticationError, match="revoked"):
            restored.create_client(issued.token).list_credentials()
        assert "rejected" in cli.read_error(*contribute)
        # The stations resend what the backup lacks.
        assert publish_rows(client, "door", 4) == uncopied_id
        publish_rows(client, "new", 6), publish_rows(client, "new", 5)
        expected = np.concatenate([create_rows(100, 1), np.delete(create_rows(100, 3), 7, axis=0)])
        np.testing.assert_array_equal(client.export_vectors("door"), expected)
        np.testing.assert_array_equal(client.export_vectors("new"), create_rows(100, 6))
        cli.read_text("backup", BACKUP)
    assert list_decision_files(DIRECTORY) == []


def test_a_decision_that_no_backup_has_is_reported(
    cli, cluster, publish_rows, create_rows, monkeypatch
):
    client = cluster.create_client()
    ids = [publish_rows(client, "door", seed) for seed in (1, 2, 3, 4)]
    assert client.retract_contribution("door", ids[0], reason="r").is_backed_up is None
    assert list_backup_problems(client) == {}
    cli.read_text("backup", BACKUP)
    assert client.retract_contribution("door", ids[0], reason="r").is_backed_up is True

    contribute, held_id = hold_upload(cli, client, create_rows)
    credential_id = client.create_credential("reader", "alice").credential.credential_id
    client.create_part_type("hood", 16)
    vector_id = client.get_contribution("door", ids[2]).first_vector_id
    for arguments in (
        ("contributions", "retract", "door", ids[1], "--reason", "r"),
        ("contributions", "withdraw", "door", vector_id, "--reason", "r", "--yes"),
        ("review", "reject", "door", held_id),
        ("part-type", "delete", "hood", "--yes"),
        ("credential", "revoke", credential_id),
    ):
        result = cli.run_command(*arguments, "--json")
        assert result.exit_code == 0 and "it is not backed up" in result.error_output
        reply = json.loads(result.output)
        assert (reply[0] if isinstance(reply, list) else reply)["is_backed_up"] is False
    problems = list_backup_problems(client)
    assert set(problems) == {
        ("decisions_not_backed_up", s) for s in ("door", "hood", credential_id)
    }
    message = problems["decisions_not_backed_up", "door"]
    assert [key in message for key in (*ids, held_id)] == [False, True, True, False, True]

    cli.read_text("backup", BACKUP)
    assert list_backup_problems(client) == {}
    assert "is backed up" in cli.run_command("review", "reject", "door", held_id).error_output
    cluster.close()
    with restore_backup(cli, monkeypatch) as restored:
        assert "rejected" in cli.read_error(*contribute)
        client = restored.create_client()
        assert list_backup_problems(client) == {}
        assert client.retract_contribution("door", ids[3], reason="r").is_backed_up is False
        assert set(list_backup_problems(client)) == {("decisions_not_backed_up", "door")}


def test_a_reply_arrives_within_its_timeout_while_the_follower_is_silent(monkeypatch):
    async def send_request(connection, method, path, timeout_seconds, headers, query):
        request = SimpleNamespace(headers=headers, match_info={"credential_id": "c"})
        response = create_json_response(Credential(credential_id="c", role="reader", subject="a"))
        return (await add_backup_state(node, request, response)).body

    async def revoke_credential():
        async with AsyncClient(["http://127.0.0.1:1"], "") as client:
            return await client.revoke_credential("c", timeout_seconds=3)

    node = SimpleNamespace(backups=AsyncMock(**{"wait_until_backed_up.return_value": False}))
    monkeypatch.setattr(Connection, "request_bytes", send_request)
    assert asyncio.run(revoke_credential()).is_backed_up is False
    node.backups.wait_until_backed_up.assert_awaited_once_with("c", 1.5)


@pytest.mark.parametrize("call_name", ["begin_backup", "confirm_backup"])
def test_a_single_run_copies_a_cluster_that_cannot_record_it(
    cli, cluster, publish_rows, monkeypatch, call_name
):
    publish_rows(cluster.create_client(), "door", 1)
    monkeypatch.setattr(Client, call_name, Mock(side_effect=errors.UnavailableError("disk full")))
    assert cli.read_json("backup", BACKUP)["entries"][0]["version"] == 1


def test_a_recovery_keeps_the_decisions_that_no_backup_has(cli, cluster, publish_rows):
    client = cluster.create_client()
    ids = [publish_rows(client, "door", seed) for seed in (1, 2)]
    cli.read_text("backup", BACKUP)
    client.retract_contribution("door", ids[0], reason="r")
    cluster.stop_node(0)
    cli.read_text("cluster", "recover", "--yes", "--config", cluster.get_config_path(0))
    cluster.start_node(0)
    assert (
        ids[0]
        in wait_until(lambda: list_backup_problems(client))["decisions_not_backed_up", "door"]
    )
    cli.read_text("backup", BACKUP)
    assert list_backup_problems(client) == {}


def test_a_station_learns_whether_a_backup_has_its_withdrawal(
    cli, cluster, start_follower, create_rows
):
    client = cluster.create_client()
    client.create_part_type("door", 16)
    station_client = cluster.create_client(client.create_credential("station", "s1").token)
    with Station(station_client, "door", station_id="s1", state_directory="state") as station:
        batch_ids = [station.add_approved_patches(create_rows(50, seed)) for seed in (1, 2, 3)]
        (receipt,) = station.sync_contributions()
        assert station.withdraw_batch(batch_ids[0]).is_backed_up is None
        cli.read_text("backup", BACKUP)
        withdrawn = station.withdraw_batch(batch_ids[1])
        assert (withdrawn, withdrawn.is_backed_up) == ([receipt.contribution_id], False)
        start_follower(cluster)
        repeat_until_backed_up(station.withdraw_batch, batch_ids[2])
    removals = client.list_removals("door")
    (entry,) = read_backup(DIRECTORY).entries
    assert {item.approval.batch_id for item in removals} == set(batch_ids)
    assert set(read_all_removals(DIRECTORY, entry)) == set(removals)


@pytest.mark.parametrize(
    "failpoint",
    [
        "follower-before-decisions",
        "follower-after-decisions",
        "backup-before-index",
        "backup-after-index",
    ],
)
def test_a_killed_follower_continues(cli, cluster, start_follower, publish_rows, failpoint):
    client = cluster.create_client()
    ids = [publish_rows(client, "door", seed) for seed in (1, 2)]
    follower = start_follower(cluster)
    Path(f"{failpoint}.kill").touch()
    reply = client.retract_contribution("door", ids[0], reason="r")
    version = client.wait_until_retracted("door", ids[0])
    assert follower.wait(180) == -signal.SIGKILL
    (entry,) = read_backup(DIRECTORY).entries
    list_entry_blobs(DIRECTORY, entry, verify=True)
    assert (
        not reply.is_backed_up
        or [r.contribution_id for r in read_all_removals(DIRECTORY, entry)] == ids[:1]
    )
    if failpoint.startswith("follower"):
        wait_until(lambda: ("decisions_not_backed_up", "door") in list_backup_problems(client))
        assert reply.is_backed_up is False

    follower = start_follower(cluster)
    assert client.wait_until_backed_up("door") is True
    follower.terminate()
    assert follower.wait(180) == 0
    (entry,) = read_backup(DIRECTORY).entries
    assert entry.version == version
    assert [removal.contribution_id for removal in read_all_removals(DIRECTORY, entry)] == ids[:1]
    assert [kind for kind, _ in list_backup_problems(client)] == ["backup_follower_down"]


def test_a_follower_continues_while_nodes_fail(cli, start_follower, publish_rows):
    with LocalCluster("cluster", 3, "etcd") as cluster:
        client = cluster.create_client()
        ids = [publish_rows(client, "door", seed) for seed in (1, 2, 3, 4)]
        follower = start_follower(cluster)
        options = {"reason": "r", **LIMIT}
        cluster.pause_node(0)
        repeat_until_backed_up(client.retract_contribution, "door", ids[0], **options)
        for index in range(3):
            cluster.kill_node(index)
        for index in range(3):
            cluster.start_node(index)
        repeat_until_backed_up(client.retract_contribution, "door", ids[1], **options)
        wait_until(lambda: all(node.admitted for node in client.get_status(**LIMIT).nodes))
        cluster.kill_node(1)
        repeat_until_backed_up(client.retract_contribution, "door", ids[2], **options)
        version = client.wait_until_retracted("door", ids[:3])
        wait_until(lambda: read_backup_index(DIRECTORY).entries[0].version == version)
        assert follower.poll() is None


def test_a_follower_shares_its_directory_and_follows_the_restored_cluster(
    cli, cluster, start_follower, publish_rows, monkeypatch
):
    client = cluster.create_client()
    first_id = publish_rows(client, "door", 1)
    follower = start_follower(cluster)
    assert "another follower" in start_follower(cluster, False).communicate()[1]
    publish_rows(client, "door", 2)
    cli.read_text("backup", BACKUP, "--verify")
    with monkeypatch.context() as patch:
        patch.setattr("os.geteuid", lambda: BACKUP.stat().st_uid + 1)
        assert "run the command as that user" in cli.read_error("backup", BACKUP)
    cluster.close()
    with restore_backup(cli, monkeypatch) as restored:
        client = restored.create_client()
        repeat_until_backed_up(client.retract_contribution, "door", first_id, reason="r")
        version = client.wait_until_retracted("door", first_id)
        wait_until(lambda: read_backup_index(DIRECTORY).entries[0].version == version)
        assert follower.poll() is None


@pytest.mark.parametrize("lost", ["version", "rejection", "revocation", "deletion"])
def test_a_cluster_that_is_behind_the_backup_is_refused(
    cli, cluster, start_follower, publish_rows, create_rows, monkeypatch, lost
):
    client = cluster.create_client()
    first_id, _ = (publish_rows(client, "door", seed) for seed in (1, 2))
    client.create_part_type("hood", 16)
    contribute, held_id = hold_upload(cli, client, create_rows)
    issued = client.create_credential("reader", "alice")
    cluster.stop_node(0)
    shutil.copytree("old", "snapshot")
    cluster.start_node(0)
    cluster.wait_until_ready()
    if lost == "version":
        client.retract_contribution("door", first_id, reason="r", **LIMIT)
        client.wait_until_retracted("door", first_id)
    elif lost == "rejection":
        client.reject_contribution("door", held_id, **LIMIT)
    elif lost == "revocation":
        client.revoke_credential(issued.credential.credential_id, **LIMIT)
    else:
        client.delete_part_type("hood", **LIMIT)
    cli.read_text("backup", BACKUP)
    expected = read_backup(DIRECTORY)
    cluster.close()
    with LocalCluster(Path("snapshot").absolute()) as behind:
        monkeypatch.setenv("REFBANK_CONFIG", str(behind.client_config_path))
        client, follower = behind.create_client(), start_follower(behind, False)
        output, error_output = follower.communicate(timeout=180)
        assert (follower.returncode, output) == (1, "")
        assert "which this cluster lacks" in error_output
        assert "--decisions-only" in cli.read_error("backup", BACKUP)
        assert read_backup(DIRECTORY) == expected
        if lost == "deletion":
            assert "part-type delete hood" in cli.read_error("restore", BACKUP, "--decisions-only")
            client.delete_part_type("hood")
        elif lost == "version":  # The backup has proved the rollback.
            assert "cluster recover" in error_output
            behind.stop_node(0)
            cli.read_text("cluster", "recover", "--yes", "--config", behind.get_config_path(0))
            behind.start_node(0)
            behind.wait_until_ready()
        cli.read_text("restore", BACKUP, "--decisions-only")
        cli.read_text("backup", "other" if lost == "version" else BACKUP)
        assert bool(client.get_contribution("door", first_id).retraction) == (lost == "version")
        assert ("rejected" in cli.run_command(*contribute).error_output) == (lost == "rejection")
        assert client.list_credentials()[-1].revoked == (lost == "revocation")


def test_a_pass_of_a_follower_reads_only_what_has_changed(
    cli, cluster, publish_rows, create_rows, monkeypatch
):
    def run_pass(compares_all=False):
        requests.clear()
        backup_pass.BackupPass(
            client,
            DIRECTORY,
            cluster.client_config_path,
            follower_id="f",
            compares_all=compares_all,
        ).update_backup()
        return requests.copy()

    def record_request(connection, method, path, *arguments, **options):
        requests.append(path)
        return request_bytes(connection, method, path, *arguments, **options)

    client, requests, request_bytes = cluster.create_client(), [], Connection.request_bytes
    for name, seed in (("door", 1), ("door", 2), ("idle", 1)):
        publish_rows(client, name, seed)
    cli.read_text("backup", BACKUP)
    publish_rows(client, "door", 3)
    (entry, _) = read_backup_index(DIRECTORY).entries
    first_digest = client.get_manifest("door", 1).digest
    monkeypatch.setattr(Connection, "request_bytes", record_request)
    monkeypatch.setattr("refbank.banks.backup.read_manifest", reader := Mock(wraps=read_manifest))
    assert not [path for path in run_pass() if "idle" in path]
    assert {entry.digest, first_digest}.isdisjoint(call.args[1] for call in reader.call_args_list)
    assert not [path for path in run_pass() if path.startswith("/v1/part-types/")]

    client.create_part_type("new", 4, 10)
    assert not [path for path in run_pass(True) if path.startswith("/v1/part-types/")]
    client.reject_contribution("door", hold_upload(cli, client, create_rows)[1])
    assert not [path for path in run_pass(True) if "idle" in path]
    assert [len(entry.removals) for entry in read_backup_index(DIRECTORY).entries] == [1, 0, 0]

    (entry, *_) = read_backup_index(DIRECTORY).entries
    permanent, recomputable = list_entry_blobs(DIRECTORY, entry, verify=True)
    blobs = open_backup_blobs(DIRECTORY, "door", entry.part_type.part_type_id)
    assert entry.version == 3
    assert set(recomputable) == set(client.get_manifest("door").list_recomputable_blobs())
    assert set(blobs.list_digests()) == {*permanent, *recomputable}
