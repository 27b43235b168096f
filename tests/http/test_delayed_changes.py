"""An attempt that a client has abandoned can reach its node after the client's later calls."""

import contextlib

import pytest

from refbank import AsyncClient
from refbank.deployment.topology import NodeSpec
from refbank.errors import ConflictError, NotFoundError
from refbank.protocol.messages import PartTypeSettings
from refbank.protocol.transport import Transport
from refbank.testing import LocalCluster

CALLS = {
    "create": lambda client, name: client.create_part_type(name, 16, 1000),
    "delete": lambda client, name: client.delete_part_type(name),
    "retire": lambda client, name: client.retire_part_type(name),
    "reactivate": lambda client, name: client.reactivate_part_type(name),
    "shrink": lambda client, name: client.resize_part_type(name, 10),
    "grow": lambda client, name: client.resize_part_type(name, 5000),
    "configure": lambda c, name: c.configure_part_type(name, PartTypeSettings(replica_count=3)),
    "reset": lambda client, name: client.configure_part_type(name, PartTypeSettings()),
}


@pytest.mark.parametrize(
    "names",
    [
        "retire reactivate",
        "shrink grow",
        "configure reset",
        "create delete",
        "retire delete create",
    ],
)
async def test_a_late_attempt_undoes_no_later_change(
    shared_cluster, empty_part_type, monkeypatch, names
):
    requests, open_response = [], Transport.open_response

    def record_request(*arguments, **options):
        if arguments[2] == "PUT":
            requests.append((arguments, options))
        return open_response(*arguments, **options)

    monkeypatch.setattr(Transport, "open_response", record_request)
    async with shared_cluster.create_async_client() as client:
        for name in names.split():
            await CALLS[name](client, empty_part_type)
        expected, (arguments, options) = await client.list_part_types(from_quorum=True), requests[0]
        with contextlib.suppress(ConflictError, NotFoundError):
            await Transport.request_bytes(*arguments, **options)
        assert await client.list_part_types(from_quorum=True) == expected


@pytest.mark.parametrize("methods", ["PUT DELETE", "DELETE PUT"])
async def test_a_late_attempt_undoes_no_later_member_change(tmp_path, monkeypatch, methods):
    requests, open_response = [], Transport.open_response

    def record_request(*arguments, **options):
        if arguments[2] != "GET":
            requests.append((arguments, options))
        return open_response(*arguments, **options)

    with LocalCluster(tmp_path, 1) as cluster:
        index = cluster.add_node_bundle(NodeSpec(group="archive"))
        member = cluster.members[index]
        monkeypatch.setattr(Transport, "open_response", record_request)
        async with AsyncClient(cluster.endpoints[:1], cluster.admin_token) as client:
            accepted = []  # A call is repeated if the new cluster stores its members meanwhile.
            for method in methods.split():
                if method == "PUT":
                    await client.add_member(member)
                else:
                    await client.remove_member(member.node_id)
                accepted.append(requests[-1])
            arguments, options = accepted[0]
            with pytest.raises(ConflictError, match="revision"):
                await Transport.request_bytes(*arguments, **options)
            arguments, options = accepted[1]  # A repetition succeeds.
            await Transport.request_bytes(*arguments, **options)
            members = [node.member for node in (await client.get_status()).nodes]
            assert (member in members) == (method == "PUT")
