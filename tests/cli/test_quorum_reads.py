"""A node without a quorum cannot tell whether its view is current."""

import pytest

from refbank import Client
from refbank.cli.selection import list_part_type_names
from refbank.errors import UnavailableError
from refbank.testing import LocalCluster


def test_calls_for_the_newest_state_fail_without_a_quorum(tmp_path, create_rows):
    with (
        LocalCluster(tmp_path, 2) as cluster,
        Client(cluster.endpoints[:1], cluster.admin_token) as client,
    ):
        part_type = client.create_part_type("door", 16, 100)
        receipt = client.submit_contribution("door", create_rows(9, 0), station_id="s", sequence=1)
        client.wait_until_published(receipt)
        record = client.retract_contribution("door", receipt.contribution_id, reason="defect")
        traced = client.trace_vector("door", 0)
        cluster.kill_node(1)
        for call, arguments in (
            (client.list_manifests, ()),
            (client.list_stations, ()),
            (client.trace_vector, (0,)),
            (client.find_approval, (0,)),
            (client.get_manifest, ()),
            (client.get_contribution, (receipt.contribution_id,)),
            (client.list_contributions, ()),
            (client.list_held_contributions, ()),
            (client.list_unmatched_retractions, ()),
        ):
            with pytest.raises(UnavailableError):
                call("door", *arguments, timeout_seconds=0.5)
        with pytest.raises(UnavailableError):
            client.list_part_types(from_quorum=True, timeout_seconds=0.5)
        with pytest.raises(UnavailableError):
            client.wait_until_published(receipt, timeout_seconds=0.5)
        assert traced.retraction == record.retraction
        assert client.list_part_types() == [part_type]
        assert client.get_manifest("door", 1).version == 1


def test_commands_for_all_part_types_ignore_a_stale_list(
    admin_cli, admin_client, published_bank, monkeypatch
):
    list_current = Client.list_part_types

    def list_from_stale_node(client, *, from_quorum=False):
        return list_current(client) if from_quorum else []

    monkeypatch.setattr(Client, "list_part_types", list_from_stale_node)
    entries = admin_cli.read_json("backup", "backup")["entries"]
    assert [entry["part_type"]["name"] for entry in entries] == [published_bank.name]
    assert list_part_type_names(admin_client, None) == [published_bank.name]
