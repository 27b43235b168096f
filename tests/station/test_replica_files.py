"""A running station repairs the files of its replica."""

import shutil
import socket

import pytest

from refbank import Client
from refbank.protocol.manifests import list_replica_blobs
from refbank.station.replica import replica as replica_module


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
