"""A resize waits for its version as long as its caller allows."""

from types import SimpleNamespace
from unittest import mock

from refbank import AsyncClient


async def test_the_wait_for_the_resized_version_outlasts_an_outage():
    async with AsyncClient(["http://127.0.0.1:1"], "token") as client:
        head = SimpleNamespace(capacity=5, version=2, digest="d")
        client._request_change, client.raise_floor = mock.AsyncMock(), mock.AsyncMock()
        client.get_manifest = mock.AsyncMock(side_effect=[SimpleNamespace(capacity=9), head])
        client.get_part_type = mock.AsyncMock(return_value=head)
        assert await client.resize_part_type("door", 5, timeout_seconds=3600) is head
        calls = [*client.get_manifest.call_args_list, *client.get_part_type.call_args_list]
        assert min(call.kwargs["timeout_seconds"] for call in calls) > 3000
