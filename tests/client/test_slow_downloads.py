import asyncio
import contextlib
from types import SimpleNamespace

import numpy as np
import pytest

from refbank import AsyncClient, errors
from refbank.protocol import connection as connection_module
from refbank.protocol.npy import encode_array


@pytest.mark.parametrize("has_stall", [False, True])
def test_a_download_times_out_only_once_it_stops_advancing(
    run_in_virtual_time, monkeypatch, has_stall
):
    rows = np.arange(2048, dtype=np.float32).reshape(-1, 8)
    body = b"".join(encode_array(rows))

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

    async def download_rows():
        connection = connection_module.Connection(["http://127.0.0.1:1"], "t", None)
        connection.transport.open_response = open_response
        client = SimpleNamespace(_connection=connection)
        receipt = SimpleNamespace(part_type="door", contribution_id="a" * 32)
        return await AsyncClient._export_removed_rows(
            client, receipt, "retracted-vectors", len(rows), 30
        )

    monkeypatch.setattr(connection_module, "race_nodes", call_first_node)
    with pytest.raises(errors.UnavailableError) if has_stall else contextlib.nullcontext():
        np.testing.assert_array_equal(run_in_virtual_time(download_rows()), rows)
