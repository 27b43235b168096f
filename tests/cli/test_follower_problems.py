"""A follower outlasts the errors of a pass, and the status lists one that copies nothing."""

import contextlib
from pathlib import Path
from unittest.mock import Mock

import pytest

from refbank.banks.backup import read_all_removals, read_backup_index
from refbank.banks.backup_decisions import FOLLOWER_LOCK_OWNER
from refbank.cli import backup_follower
from refbank.cli.backup import wait_for_lock
from refbank.client.backup_decisions import ClusterView
from refbank.errors import ConflictError, InvalidInputError
from refbank.protocol.records import list_blob_records
from refbank.storage.directories import LocalDirectory, LockLostError
from refbank.testing.waiting import wait_until

from . import test_backup_follower
from .test_backup_follower import (  # noqa: F401
    BACKUP,
    DIRECTORY,
    cluster,
    list_backup_problems,
    publish_rows,
    repeat_until_backed_up,
    start_follower,
)

# ruff: noqa: F811


def get_failure(client):
    problems = list_backup_problems(client).items()
    return "".join(message for (kind, _), message in problems if kind == "backup_failing")


@pytest.mark.parametrize(
    ("error", "is_fatal"),
    [
        (LockLostError("another writer", "backup or restore"), False),
        (InvalidInputError("a file is corrupt"), False),
        (LockLostError("another follower", FOLLOWER_LOCK_OWNER), True),
        (ConflictError("another cluster"), True),
    ],
)
def test_only_a_refusal_or_a_successor_ends_the_follower(tmp_path, monkeypatch, error, is_fatal):
    monkeypatch.setattr(backup_follower.BackupPass, "update_backup", Mock(side_effect=error))
    follower = backup_follower._Follower(Mock(), LocalDirectory(tmp_path), Path(), "f")
    follower.copier.view = ClusterView("cluster", None, 1)
    if is_fatal:
        with pytest.raises(ConflictError):
            follower.run_step()
    else:
        follower.run_step()
        assert str(error) in follower.copier.error


@pytest.mark.parametrize("cause", ["lock", "download", "first download"])
def test_a_follower_without_progress_is_listed(
    cluster, start_follower, publish_rows, monkeypatch, cause
):
    prefix = "from refbank.client import backup_decisions\nbackup_decisions.STALL_SECONDS = 1\n"
    monkeypatch.setattr(test_backup_follower, "PROGRAM", prefix + test_backup_follower.PROGRAM)
    client = cluster.create_client()
    publish_rows(client, "door", 1)
    if cause == "first download":
        Path("block").touch()
    follower = start_follower(cluster, cause != "first download")
    with wait_for_lock(DIRECTORY) if cause == "lock" else contextlib.nullcontext():
        Path("block").touch()
        publish_rows(client, "door", 2)
        expected = "waits for the lock" if cause == "lock" else "waits for the cluster or"
        wait_until(lambda: expected in get_failure(client))
        Path("block").unlink()
    wait_until(lambda: not list_backup_problems(client))
    wait_until(lambda: read_backup_index(DIRECTORY).entries[0].version == 2)
    assert follower.poll() is None


def test_a_follower_outlasts_an_unmounted_backup(cluster, start_follower, publish_rows):
    client = cluster.create_client()
    publish_rows(client, "door", 1)
    follower = start_follower(cluster)
    with wait_for_lock(DIRECTORY):
        for path in list(BACKUP.glob("backup-index*")):
            path.rename(path.name)
    publish_rows(client, "door", 2)
    wait_until(lambda: "deleted or unmounted" in get_failure(client))
    for path in list(Path().glob("backup-index*")):
        path.rename(BACKUP / path.name)
    wait_until(lambda: read_backup_index(DIRECTORY).entries[0].version == 2)
    assert follower.poll() is None


def test_a_record_without_its_blob_stops_no_backup(
    cli, cluster, start_follower, publish_rows, create_rows
):
    client = cluster.create_client()
    ids = [publish_rows(client, "door", seed) for seed in (1, 2)]
    client.add_evaluation_part("door", create_rows(5, 9), part_id="good-1", label="good")
    (record,) = list_blob_records(client.list_records("door").records)
    (path,) = cluster.get_data_directory(0).rglob(record.blob)
    content = path.read_bytes()
    path.unlink()
    assert "'good-1' of part_type='door'" in cli.read_error("backup", BACKUP)
    assert read_backup_index(DIRECTORY).entries[0].version == 2

    start_follower(cluster)
    repeat_until_backed_up(client.retract_contribution, "door", ids[0], reason="a crack")
    version = client.wait_until_retracted("door", ids[0])
    wait_until(lambda: read_backup_index(DIRECTORY).entries[0].version == version)
    (entry,) = read_backup_index(DIRECTORY).entries
    assert [item.target for item in read_all_removals(DIRECTORY, entry)] == ids[:1]
    wait_until(lambda: "good-1" in get_failure(client))
    path.write_bytes(content)
    wait_until(lambda: not list_backup_problems(client))
    assert list(BACKUP.rglob(record.blob))
