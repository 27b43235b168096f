"""Forwards the member's public client port to etcd's private one.

etcd must run to have its database compared with the other members', but must not answer clients
until it matches. TLS passes through unchanged, so etcd still verifies each client's certificate.
"""

from __future__ import annotations

import asyncio
import contextlib
import socket
from collections.abc import AsyncIterator

from refbank.server.admission.etcd_process import LOOPBACK_HOST


async def _copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while (data := await reader.read(2**16)) and not writer.is_closing():
            writer.write(data)
            await writer.drain()


@contextlib.asynccontextmanager
async def open_client_proxy(host: str, port: int, etcd_port: int) -> AsyncIterator[None]:
    writers: set[asyncio.StreamWriter] = set()

    async def forward_connection(
        reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        writers.add(writer)
        with contextlib.closing(writer), contextlib.suppress(OSError):
            # A client that loses power never closes its connection.
            writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            etcd_reader, etcd_writer = await asyncio.open_connection(LOOPBACK_HOST, etcd_port)
            await asyncio.gather(
                _copy_stream(reader, etcd_writer), _copy_stream(etcd_reader, writer)
            )
        writers.remove(writer)

    server = await asyncio.start_server(forward_connection, host, port)
    try:
        yield
    finally:
        server.close()
        for writer in writers:
            writer.transport.abort()
