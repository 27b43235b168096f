"""Stations, clients and their commands need none of the modules and calls that Windows lacks, and
no process needs an optional feature of the system."""

import asyncio
import errno
import json
import socket
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import pytest

from refbank.cli.main import COMMANDS, POSIX_COMMANDS, main
from refbank.concurrency import run_coroutine
from refbank.errors import ConflictError
from refbank.protocol.link_pacing import LinkPacer
from refbank.storage.blob_files import BlobFile
from refbank.storage.blobs import BlobStore
from refbank.system import files
from refbank.testing import LocalCluster

CHECK_SCRIPT = Path(__file__).parents[1] / "scripts" / "check_station.py"
SITE_CUSTOMIZATION = """
import os, sys
sys.modules.update(dict.fromkeys(["fcntl", "uvloop"]))
del os.pread, os.pwrite, os.sched_getaffinity
"""
DENIED_FEATURES = """
import os, resource, socket, psutil

def deny(*arguments):
    raise PermissionError("denied")

for name in "TCP_NOTSENT_LOWAT", "TCP_INFO", "TCP_KEEPIDLE":
    vars(socket).pop(name, None)
for name in "nice", "setpriority", "memfd_create", "posix_fadvise", "posix_fallocate":
    setattr(os, name, deny)
os.sched_setaffinity = os.sched_setscheduler = deny
del os.sched_getaffinity  # Numba cannot be imported if it is denied.
resource.setrlimit = psutil.virtual_memory = deny
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), 1, tls=True) as cluster:
        yield cluster


@pytest.fixture
def run_python(cluster, tmp_path, monkeypatch):
    """Runs Python without those modules, in its child processes too."""
    (tmp_path / "sitecustomize.py").write_text(SITE_CUSTOMIZATION)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")

    def run_python(*arguments):
        result = subprocess.run([sys.executable, *arguments], capture_output=True, text=True)
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    assert run_python("-c", "import sys; print(sys.modules['fcntl'])") == "None\n"
    return run_python


def test_station_scores_on_both_paths(cluster, run_python):
    assert run_python(CHECK_SCRIPT, cluster.client_config_path).count("PASS") == 6


@pytest.mark.parametrize("customization", ["", DENIED_FEATURES], ids=["as_built", "denied"])
def test_node_and_station_need_no_optional_feature(customization, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(customization)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    with LocalCluster(tmp_path / "cluster", 1, tls=True) as cluster:
        command = [sys.executable, CHECK_SCRIPT, cluster.client_config_path]
        result = subprocess.run(command, capture_output=True, text=True)
    assert result.stdout.count("PASS") == 6, result.stdout + result.stderr


def test_pacer_survives_a_connection_that_its_event_loop_has_closed():
    async def close_connection():
        with socket.create_server(("127.0.0.1", 0)) as server:
            _, writer = await asyncio.open_connection(*server.getsockname())
            pacer, connection = LinkPacer(), writer.get_extra_info("socket")
            with pacer.pace_socket(connection):
                writer.close()
                await writer.wait_closed()
                pacer._sample_links()
        with pacer.pace_socket(connection):
            assert not pacer._active_links

    run_coroutine(close_connection())


def test_client_commands_load_and_call_the_cluster(cluster, run_python, tmp_path):
    names = [name for name in COMMANDS if name not in POSIX_COMMANDS]
    script = "import sys; from refbank.cli import main; [*map(main.create_application, sys.argv)]"
    run_python("-c", script, *names)
    options = "--config", cluster.client_config_path, "--json"
    assert "entries" in json.loads(run_python("-m", "refbank", "backup", tmp_path / "b", *options))


@pytest.mark.parametrize("name", POSIX_COMMANDS)
def test_posix_command_on_windows_names_the_platform_that_it_needs(name, monkeypatch, capsys):
    monkeypatch.setattr(sys, "platform", "win32")
    with pytest.raises(SystemExit, match="1"):
        main([name])
    assert f"`refbank {name}` does not run on Windows; run it on Linux" in capsys.readouterr().err


def test_lock_without_fcntl_excludes_a_second_holder_until_its_release(tmp_path, monkeypatch):
    monkeypatch.setattr(files, "fcntl", None)
    for _ in range(2):
        with files.lock_directory(tmp_path, "Station"):
            for _ in range(2):  # A refusal must not release the lock.
                with (
                    pytest.raises(ConflictError, match="another Station"),
                    files.lock_directory(tmp_path, "Station"),
                ):
                    pass


@pytest.mark.parametrize("refusal_count", [2, 100])
def test_rename_on_windows_waits_a_bounded_time_for_a_reader(tmp_path, monkeypatch, refusal_count):
    path, replace_path, refusals = tmp_path / "floor", Path.replace, iter(range(refusal_count))
    path.write_bytes(b"old")

    def replace_unless_open(source, target):
        if next(refusals, None) is not None:
            raise PermissionError("the file is open")
        replace_path(source, target)

    monkeypatch.setattr(files, "_IS_WINDOWS", True)
    monkeypatch.setattr(Path, "replace", replace_unless_open)
    if refusal_count == 2:
        files.write_file_atomically(path, b"new")
    else:
        with pytest.raises(PermissionError):
            files.write_file_atomically(path, b"new")
    assert path.read_bytes() == (b"new" if refusal_count == 2 else b"old")
    assert list(tmp_path.iterdir()) == [path]


@pytest.mark.parametrize(
    ("number", "filename", "winerror", "expected"),
    [
        (errno.EACCES, None, None, True),  # a read that fails with ERROR_CRC
        (errno.EINVAL, None, None, True),  # one that fails with ERROR_IO_DEVICE
        (errno.EINVAL, "blob", 1392, True),  # a stat that fails with ERROR_FILE_CORRUPT
        (errno.EACCES, "blob", None, False),  # an open while a virus scanner has the file
        (errno.EACCES, "blob", 32, False),  # ERROR_SHARING_VIOLATION
        (errno.EMFILE, "blob", None, False),
    ],
)
def test_media_errors_of_windows_are_recognized(monkeypatch, number, filename, winerror, expected):
    error = OSError(number, "failed", filename)
    if winerror is None:
        assert not files.is_media_error(error)
    else:
        error.winerror = winerror
    monkeypatch.setattr(files, "_IS_WINDOWS", True)
    assert files.is_media_error(error) == expected


def test_a_blob_with_a_bad_sector_on_windows_is_fetched_again(tmp_path, monkeypatch):
    def open_bad_file(path, pack_name):
        file = Mock(read=Mock(side_effect=OSError(errno.EACCES, "Permission denied")))
        return BlobFile(file, 0, 7, None)

    digest = (blobs := BlobStore(tmp_path)).write([b"content"])
    monkeypatch.setattr(files, "_IS_WINDOWS", True)
    monkeypatch.setattr(BlobFile, "open_file", open_bad_file)
    assert not blobs.verify(digest)
    assert blobs.find_missing([digest]) == [digest]
