import asyncio
import contextlib
import itertools
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pytest

from refbank import AsyncClient, errors
from refbank.protocol import connection as connection_module
from refbank.protocol.npy import encode_array
from refbank.station.part_type_client import PartTypeClient

HEAD = SimpleNamespace(version=1)


def create_slow_client(monkeypatch, body, has_stall):
    async def receive_slowly():
        for start in range(0, len(body), 100):
            await asyncio.sleep(31 if has_stall and start == 4000 else 1)
            yield body[start : start + 100]

    async def read_body():
        return b"".join([chunk async for chunk in receive_slowly()])

    def open_response(*_, **__):
        content = SimpleNamespace(iter_any=receive_slowly)
        return contextlib.nullcontext(SimpleNamespace(headers={}, content=content, read=read_body))

    async def call_first_node(health, channel, list_urls, send_request, **_):
        return await send_request(list_urls()[0])

    monkeypatch.setattr(connection_module, "race_nodes", call_first_node)
    client = AsyncClient(["http://127.0.0.1:1"], "t")
    client._connection.transport.open_response = open_response
    client._connection.find_group_urls = AsyncMock(return_value=[])
    client.get_manifest = AsyncMock(return_value=HEAD)
    return client


@pytest.mark.parametrize("has_stall", [False, True])
def test_a_download_times_out_only_once_it_stops_advancing(
    run_in_virtual_time, monkeypatch, has_stall
):
    rows = np.arange(2048, dtype=np.float32).reshape(-1, 8)
    client = create_slow_client(monkeypatch, b"".join(encode_array(rows)), has_stall)
    receipt = SimpleNamespace(part_type="door", contribution_id="a" * 32)
    download = client._export_removed_rows(receipt, "retracted-vectors", len(rows), 30)
    with pytest.raises(errors.UnavailableError) if has_stall else contextlib.nullcontext():
        np.testing.assert_array_equal(run_in_virtual_time(download), rows)


@pytest.mark.parametrize(
    ("download", "id_count"),
    [
        (lambda bank: PartTypeClient.list_removed_ids(bank, 1, 2), 1000),
        (lambda bank: bank.client.export_vector_ids("door"), 1000),
        (lambda bank: PartTypeClient.list_contributions(bank, "s1", HEAD), 0),
        (lambda bank: PartTypeClient.list_changes(bank, "s1", 0), 0),
    ],
)
def test_a_long_list_arrives_on_a_slow_link(run_in_virtual_time, monkeypatch, download, id_count):
    body = b"".join(encode_array(np.arange(id_count))) if id_count else b"[]".ljust(8000)
    client = create_slow_client(monkeypatch, body, has_stall=False)
    bank = SimpleNamespace(client=client, part_type="door", timeout_seconds=30)
    assert list(run_in_virtual_time(download(bank))) == list(range(id_count))


@pytest.mark.parametrize(("failure_count", "is_complete"), [(2, True), (10**6, False)])
def test_a_slow_download_outlasts_a_few_broken_connections(
    run_in_virtual_time, monkeypatch, failure_count, is_complete
):
    body, attempt_indices = b"".join(encode_array(np.arange(1000))), itertools.count()

    async def receive_slowly():
        has_failure = next(attempt_indices) < failure_count
        for start in range(0, len(body), 100):
            await asyncio.sleep(1)
            if has_failure and start == 6000:
                raise errors.UnavailableError("the connection is reset")
            yield body[start : start + 100]

    client = create_slow_client(monkeypatch, body, has_stall=False)
    response = SimpleNamespace(headers={}, content=SimpleNamespace(iter_any=receive_slowly))
    client._connection.transport.open_response = lambda *_, **__: contextlib.nullcontext(response)
    with contextlib.nullcontext() if is_complete else pytest.raises(errors.UnavailableError):
        assert list(run_in_virtual_time(client.export_vector_ids("door"))) == list(range(1000))
