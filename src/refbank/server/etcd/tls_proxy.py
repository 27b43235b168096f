"""Terminates mutual TLS on a public etcd port, and forwards nodes to etcd's private Unix socket.

etcd's own TLS accepts every certificate of the authority, and refuses a peer whose source address
is not in its certificate. This proxy asks only whether the certificate is a node's.

The module imports only the standard library, because peer_proxy.py also runs it as a script:
`tls_proxy.py HOST PORT SOCKET_PATH CA_CERTIFICATE CERTIFICATE PRIVATE_KEY`. For each connection,
it writes a line `REQUEST_ID CERTIFICATE_AS_HEX`, and reads `REQUEST_ID 1` or `REQUEST_ID 0`.
"""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import socket
import ssl
import sys
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path

IsAllowed = Callable[[bytes], Awaitable[bool]]  # takes a DER certificate

_REFUSAL_BODY = b"the client certificate belongs to no storage node of this cluster"
# etcd would take status 403 or 410 for its own removal from the cluster, and exit.
_REFUSAL = b"HTTP/1.1 401 Unauthorized\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s" % (
    len(_REFUSAL_BODY),
    _REFUSAL_BODY,
)
_REFUSAL_TIMEOUT_SECONDS = 1.0
_PARENT_TIMEOUT_SECONDS = 0.2


def create_server_context(
    ca_certificate: Path | str, certificate: Path | str, private_key: Path | str
) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.verify_mode = ssl.CERT_REQUIRED
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN  # The authority may be an intermediate.
    context.load_verify_locations(ca_certificate)
    context.load_cert_chain(certificate, private_key)
    context.set_alpn_protocols(["http/1.1", "h2"])  # etcdctl needs h2.
    return context


async def _copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while (data := await reader.read(2**16)) and not writer.is_closing():
            writer.write(data)
            await writer.drain()


@contextlib.asynccontextmanager
async def open_tls_proxy(
    host: str, port: int, socket_path: Path | str, context: ssl.SSLContext, is_allowed: IsAllowed
) -> AsyncIterator[Callable[[], Awaitable[None]]]:
    """Yield a function that closes the connections whose certificates are no longer allowed."""
    writers: dict[asyncio.StreamWriter, bytes | None] = {}  # with the certificate, once allowed

    async def forward_connection(
        reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        writers[writer] = None
        with contextlib.closing(writer), contextlib.suppress(OSError):
            # A handshake may complete after the listener has closed.
            if server.is_serving() and not writer.is_closing():
                await serve_connection(reader, writer)
        del writers[writer]

    async def serve_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        # A client that loses power never closes its connection.
        with contextlib.suppress(OSError):
            writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        certificate = writer.get_extra_info("ssl_object").getpeercert(binary_form=True)
        if await is_allowed(certificate):
            writers[writer] = certificate
            etcd_reader, etcd_writer = await asyncio.open_unix_connection(str(socket_path))
            await asyncio.gather(
                _copy_stream(reader, etcd_writer), _copy_stream(etcd_reader, writer)
            )
        else:
            await asyncio.wait_for(reader.read(2**16), _REFUSAL_TIMEOUT_SECONDS)  # the request
            if not writer.is_closing():
                writer.write(_REFUSAL)

    async def close_refused_connections() -> None:
        for certificate in set(filter(None, writers.values())):
            if not await is_allowed(certificate):
                for writer in [w for w, other in writers.items() if other == certificate]:
                    writer.transport.abort()

    server = await asyncio.start_server(forward_connection, host, port, ssl=context)
    try:
        yield close_refused_connections
    finally:
        server.close()
        for writer in writers:
            writer.transport.abort()


async def _run_script(host: str, port: str, socket_path: str, *tls_paths: str) -> None:
    loop, answers, request_ids = (
        asyncio.get_running_loop(),
        asyncio.StreamReader(),
        itertools.count(),
    )
    await loop.connect_read_pipe(lambda: asyncio.StreamReaderProtocol(answers), sys.stdin)
    pending: dict[int, asyncio.Future[bool]] = {}

    last_answers: dict[bytes, bool] = {}

    async def ask_parent(certificate: bytes) -> bool:
        """Use the previous answer while the parent is paused or busy."""
        request_id = next(request_ids)
        pending[request_id] = answer = loop.create_future()
        print(request_id, certificate.hex(), flush=True)
        timeout_seconds = _PARENT_TIMEOUT_SECONDS if last_answers.get(certificate) else None
        await asyncio.wait([answer], timeout=timeout_seconds)
        if answer.done():
            last_answers[certificate] = answer.result()
        return last_answers[certificate]

    context = create_server_context(*tls_paths)
    async with open_tls_proxy(host, int(port), socket_path, context, ask_parent):
        async for line in answers:
            request_id, answer = map(int, line.split())
            pending.pop(request_id).set_result(answer == 1)


if __name__ == "__main__":
    try:
        asyncio.run(_run_script(*sys.argv[1:]))
    except OSError as error:
        print("error", error, flush=True)
