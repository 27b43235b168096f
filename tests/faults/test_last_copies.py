"""Blobs of which the storage group has one copy or none."""

import numpy as np
import pytest

from refbank.banks.store import open_blob_store
from refbank.testing import LocalCluster
from refbank.testing.directories import find_part_type_directory
from refbank.testing.waiting import wait_until

pytestmark = pytest.mark.timeout(900)

VECTORS = np.eye(4, dtype=np.float32)
LIMIT = {"timeout_seconds": 180}


def publish_vectors(client):
    client.create_part_type("a", 4, 10, **LIMIT)
    receipt = client.submit_contribution("a", VECTORS, station_id="s", sequence=1, **LIMIT)
    return client.get_manifest("a", client.wait_until_published(receipt, **LIMIT))


def open_blobs(cluster, index):
    return open_blob_store(find_part_type_directory(cluster.get_data_directory(index), "a"))


def test_removal_does_not_leave_only_a_corrupt_copy(tmp_path):
    with LocalCluster(tmp_path, 2) as cluster:
        client = cluster.create_client()
        digest, blobs = publish_vectors(client).row_changes, open_blobs(cluster, 0)
        content = blobs.get_path(digest).read_bytes()
        blobs.get_path(digest).write_bytes(bytes(len(content)))
        client.remove_member("node-1", is_replaced=True, **LIMIT)
        assert blobs.get_path(digest).read_bytes() == content


def test_bank_whose_shard_is_lost_on_every_node_is_published_again(tmp_path):
    with LocalCluster(tmp_path, 1) as cluster:
        client = cluster.create_client()
        manifest = publish_vectors(client)
        cluster.kill_node(0)
        open_blobs(cluster, 0).delete(manifest.shards[0].base)
        cluster.start_node(0)
        wait_until(lambda: client.get_manifest("a", **LIMIT).version == 2)
        assert client.get_manifest("a", **LIMIT).rows_digest == manifest.rows_digest
        assert not client.score_patches("a", VECTORS, **LIMIT).distances.any()
