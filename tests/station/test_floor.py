"""No verdict names a version below one that the station has seen, also after a restart."""

from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from refbank import Client, Station
from refbank.errors import UnavailableError
from refbank.protocol.identity import ClusterIdentity
from refbank.protocol.scores import ScoreResult

PART = np.zeros((1, 4), np.float32)


def create_result(version):
    return ScoreResult(version, str(version), np.ones(1), np.ones(1))


@pytest.fixture
def open_station(tmp_path):
    def open_with_mock_client(head_version, *scored_versions):
        """Return the station and its client. `head_version` is None without a quorum."""
        client = Mock(Client)
        client.get_cluster_identity.return_value = ClusterIdentity(cluster_id="a", created_at_ms=1)
        client.fetch_cluster_identity = client.get_cluster_identity
        client.get_confirmation_time.return_value = None
        client.get_part_type.return_value = SimpleNamespace(
            dimension=4, part_type_id="p", extractor_id=None
        )
        client.send_station_report.side_effect = UnavailableError("no node takes reports")
        if head_version is None:
            client.get_channel.side_effect = UnavailableError("no quorum")
            client.poll_heads.return_value = {"node": (1, "1")}
        head = SimpleNamespace(version=head_version, digest=str(head_version))
        client.get_channel.return_value = head
        client.score_patches.side_effect = map(create_result, scored_versions)
        options = {"station_id": "s", "state_directory": tmp_path, "scoring": "cluster"}
        return Station(client, "p", **options), client

    return open_with_mock_client


def test_part_is_scored_again_if_its_version_is_below_an_earlier_verdict(open_station):
    station, _ = open_station(1, 3, 2, 3)
    with station:
        assert [station.inspect_part(PART).version for _ in range(2)] == [3, 3]


def test_version_of_a_verdict_binds_the_next_client_without_a_quorum(open_station):
    station, _ = open_station(1, 3)
    with station:
        assert station.inspect_part(PART).version == 3
    station, client = open_station(None)
    with station:
        client.raise_floor.assert_called_once_with("p", 3, "3", is_stored=True)


def test_old_disk_takes_the_head_as_its_floor_when_it_opens(open_station):
    station, _ = open_station(1, 1)
    with station:
        assert station.inspect_part(PART).version == 1
    station, _ = open_station(5, 1, 5)
    with station:
        assert station.inspect_part(PART).version == 5
