"""Slow TLS handshakes, and upgrades that a proxy prevents."""

import asyncio
import socket
import ssl

import numpy as np
import pytest

from refbank.protocol import transport as transport_module
from refbank.protocol.transport import NodeUnreachableError, Transport
from refbank.server.network.certificates import create_authority, issue_node_certificate


async def test_a_tls_handshake_may_outlast_the_connect_timeout(tmp_path, monkeypatch):
    monkeypatch.setattr(transport_module, "CONNECT_TIMEOUT_SECONDS", 0.05)
    abort_connection, expired_sockets = transport_module._abort_if_unconnected, asyncio.Queue()
    monkeypatch.setattr(transport_module, "_abort_if_unconnected", expired_sockets.put_nowait)
    authority = create_authority()
    node = issue_node_certificate(authority, "node", ["127.0.0.1"])
    (tmp_path / "ca.crt").write_bytes(authority.certificate)
    (tmp_path / "node.pem").write_bytes(node.certificate + node.private_key)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "node.pem")

    def answer_request(accepted):
        with context.wrap_socket(accepted, server_side=True) as connection:
            connection.recv(2**16)
            connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok")

    transport = Transport("token", tmp_path / "ca.crt")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        url = f"https://127.0.0.1:{listener.getsockname()[1]}"
        request = asyncio.create_task(transport.request_bytes(url, "GET", "/", timeout_seconds=60))
        accepted, _ = await asyncio.to_thread(listener.accept)
        await asyncio.sleep(0.1)  # The same loop runs the earlier timer first.
        abort_connection(await expired_sockets.get())  # Under load, it may precede the connect.
        await asyncio.to_thread(answer_request, accepted)
        assert await request == b"ok"
    await transport.close()


async def test_the_connect_timeout_ends_a_tcp_handshake(monkeypatch):
    monkeypatch.setattr(transport_module, "CONNECT_TIMEOUT_SECONDS", 0.05)
    transport = Transport("token")
    with socket.create_server(("127.0.0.1", 0), backlog=0) as listener:
        host, port = listener.getsockname()
        # This connection fills the backlog, so the kernel drops the next SYN.
        with (
            socket.create_connection((host, port)),
            pytest.raises(NodeUnreachableError, match="Cannot connect"),
        ):
            await transport.request_bytes(f"http://{host}:{port}", "GET", "/", timeout_seconds=60)
    await transport.close()


def test_scores_are_posted_if_the_header_upgrade_is_removed(
    shared_cluster, published_bank, monkeypatch
):
    create_headers = Transport.create_headers

    def omit_upgrade(*arguments):
        return {k: v for k, v in create_headers(*arguments).items() if k != "Upgrade"}

    monkeypatch.setattr(Transport, "create_headers", omit_upgrade)
    with shared_cluster.create_client() as client:
        for _ in range(3):
            result = client.score_patches("published", published_bank.rows[:5])
            np.testing.assert_array_equal(result.vector_ids, range(5))
