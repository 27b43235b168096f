"""An outdated endpoint can belong to another cluster by now."""

import pytest

from refbank import Client
from refbank.errors import AuthenticationError
from refbank.protocol.node_health import NodeHealth
from refbank.testing import LocalCluster


def test_a_new_client_fails_over_to_the_cluster_of_its_token(
    shared_cluster, admin_client, tmp_path, monkeypatch
):
    expected, token = admin_client.fetch_cluster_identity(), shared_cluster.admin_token
    with LocalCluster(tmp_path, 1) as other:
        monkeypatch.setattr(NodeHealth, "sort_urls", lambda _, urls, channel: list(urls))
        for call in Client.list_part_types, Client.fetch_cluster_identity:
            with Client([*other.endpoints, *shared_cluster.endpoints], token) as client:
                call(client)
                assert client.get_cluster_identity() == expected
        with Client(other.endpoints, token) as client:
            with pytest.raises(AuthenticationError):
                client.list_part_types()
            assert client.fetch_cluster_identity() == other.create_client().fetch_cluster_identity()
