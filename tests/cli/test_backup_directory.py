"""A backup directory survives a damaged index, and does not change during a restore."""

import contextlib
import errno
import os
import shutil
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest

from refbank.banks.backup import INDEX_NAME, lock_backup, read_backup_index
from refbank.cli import restore
from refbank.errors import ConflictError
from refbank.storage.directories import LocalDirectory
from refbank.system import files
from refbank.testing import LocalCluster

INDEX_PATH, COPY_PATH = Path("backup", INDEX_NAME), Path("backup", "backup-index.copy")


@pytest.fixture
def client(cli, tmp_path, monkeypatch, create_rows):
    """The directory `backup` holds the part types `door` and `hood` of this client's cluster."""
    with LocalCluster(tmp_path / "old", 1) as cluster:
        monkeypatch.setenv("REFBANK_CONFIG", str(cluster.client_config_path))
        client = cluster.create_client()
        for name in ("door", "hood"):
            client.create_part_type(name, 16, 1000)
            client.wait_until_published(
                client.submit_contribution(name, create_rows(50, 0), station_id="s", sequence=1)
            )
        cli.read_text("backup", "backup")
        yield client


def test_a_backup_with_a_damaged_index_is_restored_and_repaired(cli, client, create_rows):
    client.delete_part_type("hood")
    cli.read_text("backup", "backup")
    os.truncate(INDEX_PATH, 200)
    with LocalCluster("new", 1) as cluster:
        options = ("-c", cluster.client_config_path)
        shutil.copytree("backup", "incomplete", ignore=shutil.ignore_patterns(INDEX_NAME))
        warning, error = cli.run_command("backup", "incomplete", *options).error_output.splitlines()
        assert "using backup-index.copy" in warning and "another cluster" in error
        cli.read_text("restore", "backup", "--undelete", "hood", *options)
        for name in ("door", "hood"):
            rows = cluster.create_client().export_vectors(name)
            np.testing.assert_array_equal(rows, create_rows(50, 0))
    for path in (INDEX_PATH, COPY_PATH):
        path.write_bytes(bytes(path.stat().st_size))
        cli.read_text("backup", "backup")
        assert INDEX_PATH.read_bytes() == COPY_PATH.read_bytes()
        assert len(read_backup_index(LocalDirectory(Path("backup"))).deleted_entries) == 1
    for path in (INDEX_PATH, COPY_PATH):
        os.truncate(path, 200)
    for command in ("backup", "restore"):
        assert "missing or corrupt" in cli.read_error(command, "backup")


def test_a_backup_is_refused_during_a_restore(cli, client, create_rows, monkeypatch):
    def prune_and_open_client(config):
        assert "restore is using" in cli.read_error("backup", "backup", "--prune-deleted")
        return open_client(config)

    client.delete_part_type("door")
    open_client = restore.open_client
    monkeypatch.setattr(restore, "open_client", prune_and_open_client)
    with LocalCluster("new", 1) as cluster:
        arguments = ("restore", "backup", "-c", cluster.client_config_path)
        with lock_backup(LocalDirectory(Path("backup"))):
            assert "another backup" in cli.read_error(*arguments)
        cli.read_text(*arguments)
        rows = cluster.create_client().export_vectors("door")
    np.testing.assert_array_equal(rows, create_rows(50, 0))
    cli.read_text("backup", "backup", "--prune-deleted")


def test_another_user_creates_no_lock_file_in_a_backup(tmp_path, monkeypatch):
    """The backup's owner could not open that file."""
    (directory := tmp_path / "copy").mkdir()
    monkeypatch.setattr("os.geteuid", lambda: directory.stat().st_uid + 1)
    with lock_backup(LocalDirectory(directory), is_shared=True):
        assert list(directory.iterdir()) == []
    with lock_backup(LocalDirectory(directory)), pytest.raises(ConflictError):
        lock_backup(LocalDirectory(directory), is_shared=True).__enter__()


def test_restore_creates_nothing_in_a_mistyped_directory(cli):
    Path("empty").mkdir()
    for directory in ("empty", "empty/absent"):
        assert "missing or corrupt" in cli.read_error("restore", directory)
    assert list(Path("empty").iterdir()) == []


@pytest.mark.parametrize("has_fcntl", [True, False])
def test_restores_share_the_lock(tmp_path, monkeypatch, has_fcntl):
    if not has_fcntl:
        monkeypatch.setattr(files, "fcntl", None)
    for first, second in ((True, True), (True, False), (False, True)):
        expected = contextlib.nullcontext() if first and second else pytest.raises(ConflictError)
        with (
            lock_backup(LocalDirectory(tmp_path), is_shared=first),
            expected,
            lock_backup(LocalDirectory(tmp_path), is_shared=second),
        ):
            pass


@pytest.mark.parametrize(
    ("target", "code"),
    [("os.open", errno.EROFS), ("os.open", errno.EACCES), ("fcntl.flock", errno.ENOLCK)],
)
def test_only_a_restore_proceeds_where_no_lock_is_available(tmp_path, monkeypatch, target, code):
    with monkeypatch.context() as patch:
        patch.setattr(target, Mock(side_effect=OSError(code, "no lock")))
        with (
            lock_backup(LocalDirectory(tmp_path), is_shared=True),
            pytest.raises(OSError, match="no lock"),
            lock_backup(LocalDirectory(tmp_path)),
        ):
            pass
