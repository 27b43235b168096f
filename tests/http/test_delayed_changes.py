"""An attempt that a client has abandoned can reach its node after the client's later calls."""

import contextlib

import pytest

from refbank.errors import ConflictError, NotFoundError
from refbank.protocol.messages import PartTypeSettings
from refbank.protocol.transport import Transport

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
