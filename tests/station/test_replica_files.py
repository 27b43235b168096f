"""A running station repairs the files of its replica."""

import errno
import io
import os
import shutil
import socket
from pathlib import Path
from types import SimpleNamespace

import pytest

from refbank import Client
from refbank.protocol.manifests import list_replica_blobs
from refbank.station.replica import replica as replica_module
from refbank.storage import blob_files


@pytest.mark.parametrize("has_new_version", [False, True])
def test_deleted_replica_directory_is_stored_again(cluster, line, monkeypatch, has_new_version):
    monkeypatch.setattr(replica_module, "_POLL_SECONDS", 0.2)
    line.create_part_type()
    version = line.publish_vectors(line.sample_patches(50))
    directory = line.directory / "s1" / "replica"

    with line.open_station(scoring="local") as station:
        station.wait_until_ready()
        shutil.rmtree(directory.rename(line.directory / "deleted"))
        if has_new_version:
            version = line.publish_vectors(line.sample_patches(50))
        # The blobs arrive before the station adopts their version.
        line.wait_until(lambda: station.inspect_part(line.sample_patches(20)).version == version)
        expected_names = {"record", "served-version", *list_replica_blobs(line.get_head())}
        line.wait_until(lambda: expected_names <= {path.name for path in directory.rglob("*")})

    with (
        socket.create_server(("127.0.0.1", 0)) as silent_node,
        Client([f"http://127.0.0.1:{silent_node.getsockname()[1]}"], cluster.admin_token) as client,
        line.open_station(client=client, scoring="local", trust_stored_version=True) as station,
    ):
        station.wait_until_ready()
        assert station.inspect_part(line.sample_patches(20)).version == version


@pytest.mark.parametrize("row_count", [50, 40_000])  # A large segment is assembled from local rows.
def test_unreadable_blob_is_downloaded_again_at_a_start(line, monkeypatch, row_count):
    class FailingFile(io.FileIO):
        def check_inode(self):
            if os.path.samestat(os.fstat(self.fileno()), bad_path.stat()):
                raise OSError(errno.EIO, os.strerror(errno.EIO))

        def read(self, size=-1):
            self.check_inode()
            return super().read(size)

        def readinto(self, buffer):
            self.check_inode()
            return super().readinto(buffer)

    def open_failing_file(path, mode="r", *arguments, **options):
        return FailingFile(path) if mode == "rb" else open_file(path, mode, *arguments, **options)

    line.create_part_type(capacity=row_count)
    line.publish_vectors(rows := line.sample_patches(row_count))
    with line.open_station(scoring="local") as station:
        station.wait_until_ready()
    directory, bad_path = line.directory / "s1" / "replica" / "blobs", line.directory / "bad"
    os.link(max(directory.iterdir(), key=os.path.getsize), bad_path)
    open_file = Path.open
    monkeypatch.setattr(Path, "open", open_failing_file)
    monkeypatch.setattr(blob_files, "io", SimpleNamespace(FileIO=FailingFile))
    with line.open_station(scoring="local") as station:
        station.wait_until_ready()
        assert station.inspect_part(rows[:20]).score == 0
