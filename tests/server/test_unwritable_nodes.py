"""A node that stays admitted although its disk accepts no writes."""

import contextlib
import resource
import urllib.error
import urllib.request

import msgspec
import numpy as np
import psutil
import pytest
from blake3 import blake3

from refbank import Client
from refbank.errors import ConflictError
from refbank.protocol.heads import read_statement
from refbank.testing import LocalCluster
from refbank.testing.directories import find_part_type_directory
from refbank.testing.waiting import wait_until


@pytest.fixture
def cluster(tmp_path):
    """Three storage nodes, of which node-2 cannot write."""
    with LocalCluster(tmp_path, 3) as cluster:
        client = cluster.create_client()
        client.create_part_type("door", 16, 200)
        publish_rows(client, 0)
        wait_until(lambda: all(node.admitted for node in client.get_status().nodes))
        process = psutil.Process(cluster.get_process_id(2))
        process.rlimit(resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
        with Client(cluster.endpoints[:1], cluster.admin_token) as observer:
            wait_until(lambda: not observer.get_status().nodes[2].can_write)
        yield cluster


def publish_rows(client, sequence):
    rows = np.random.default_rng(sequence).standard_normal((10, 16), np.float32)
    receipt = client.submit_contribution(
        "door", rows, station_id="s", sequence=sequence, skip_review=True
    )
    return client.wait_until_published(receipt), rows


def fetch_router_digest(cluster, version):
    request = urllib.request.Request(
        f"{cluster.endpoints[2]}/v1/part-types/door/versions/{version}/router",
        headers={"Authorization": f"Bearer {cluster.admin_token}"},
    )
    with urllib.request.urlopen(request, timeout=60) as response:
        return blake3(response.read()).hexdigest()


def test_old_versions_are_scored_by_the_writable_nodes(cluster):
    client = cluster.create_client()
    rows_by_version = dict(publish_rows(client, sequence) for sequence in range(1, 5))
    for index in range(2):  # No replica then holds an old version.
        cluster.kill_node(index)
        cluster.start_node(index)
    for version, rows in rows_by_version.items():
        result = client.score_patches("door", rows, version=version, timeout_seconds=60)
        assert (result.version, result.distances.max()) == (version, 0)


def test_member_changes_keep_a_writable_majority(cluster):
    client = cluster.create_client()
    member = client.get_status().nodes[0].member
    url = f"http://127.0.0.1:{cluster._ports.choose_port()}"
    added = msgspec.structs.replace(member, node_id="node-3", url=url)
    with pytest.raises(ConflictError, match=r"without a majority.*node-2"):
        client.add_member(added)
    with pytest.raises(ConflictError, match="without a majority"):
        client.remove_member("node-0", is_replaced=True)
    client.remove_member("node-2", is_replaced=True)
    assert publish_rows(client, 1)[0] == 2


def test_a_gateway_serves_a_router_that_it_cannot_store(cluster):
    digest = cluster.create_client().get_manifest("door").router
    (find_part_type_directory(cluster.get_data_directory(2), "door") / "blobs" / digest).unlink(
        missing_ok=True
    )
    assert fetch_router_digest(cluster, 1) == digest


def test_a_gateway_serves_the_router_of_a_version_that_it_cannot_index(cluster):
    with Client(cluster.endpoints[:2], cluster.admin_token) as client:
        version, _ = publish_rows(client, 1)
        digest = client.get_manifest("door", version).router

    def try_fetch_digest():  # It needs a peer whose heartbeat is recent.
        with contextlib.suppress(urllib.error.HTTPError):
            return fetch_router_digest(cluster, version)

    assert wait_until(try_fetch_digest) == digest


def test_a_gateway_serves_the_versions_of_a_part_type_whose_directory_it_cannot_create(cluster):
    part_type_id = "hood@1-0123abcd"
    # RLIMIT_FSIZE permits mkdir.
    (cluster.get_data_directory(2) / f"part-types/{part_type_id}").touch()
    with Client(cluster.endpoints[2:], cluster.admin_token) as client:
        cluster.create_client().create_part_type(
            "hood", 16, 200, is_restored=True, restored_id=part_type_id
        )
        receipt = client.submit_contribution("hood", np.eye(16), station_id="s", sequence=1)
        assert client.wait_until_published(receipt) == 1
        assert [record.receipt for record in client.list_contributions("hood", 1)] == [receipt]


def test_a_head_is_checked_by_a_writable_node(cluster):
    client = cluster.create_client()
    version, _ = publish_rows(client, 1)
    with Client(cluster.endpoints[2:], cluster.admin_token) as unwritable:
        wait_until(lambda: read_statement(unwritable.get_signed_head("door")).version == version)
        head = unwritable.get_signed_head("door")
        assert unwritable.check_signed_head("door", head).outcome == "present"
