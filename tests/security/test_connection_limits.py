"""What a caller without a token can do to a node's port, and where plain HTTP is refused."""

import asyncio
import contextlib
import socket
import time

import msgspec
import pytest

from refbank.errors import InvalidInputError
from refbank.server.config import read_node_config
from refbank.server.network import handshakes
from refbank.server.network.streams import Stream
from refbank.testing import LocalCluster


class NamedSocket(socket.socket):
    def getpeername(self):
        return self.peer_host, self.fileno()


async def test_one_addresses_handshakes_do_not_queue_ahead_of_anothers(monkeypatch):
    class RecordingStream(Stream):
        def __init__(self, connection):
            super().__init__(connection)
            started_hosts.append(connection.peer_host)

        def continue_handshake(self):
            return True

    def connect(host):
        client, server = socket.socketpair()
        stack.enter_context(client).send(b"hello")
        connection = stack.enter_context(NamedSocket(fileno=server.detach()))
        connection.peer_host = host
        return queue.open_stream(connection, time.monotonic())

    monkeypatch.setattr(handshakes, "_MAX_STARTED_COUNT", 2)
    monkeypatch.setattr(handshakes, "_MAX_QUEUE_SECONDS", 3600.0)
    monkeypatch.setattr(handshakes, "AUTHENTICATION_SECONDS", 3600.0)
    started_hosts, queue = [], handshakes.HandshakeQueue(RecordingStream)
    with contextlib.ExitStack() as stack:
        stack.callback(queue.close)
        await asyncio.gather(*[connect(host) for host in ["flood"] * 50 + ["station"]])
    assert len(started_hosts) == 51 and started_hosts.index("station") <= 4


@pytest.mark.parametrize("listen_host", ["", "0.0.0.0"])
def test_plain_http_listens_only_on_loopback(tmp_path, listen_host):
    (cluster := LocalCluster(tmp_path, 1)).close()
    config = read_node_config(cluster.get_config_path(0))
    config.check_listen_host()
    with pytest.raises(InvalidInputError, match="unencrypted"):
        msgspec.structs.replace(config, listen_host=listen_host).check_listen_host()
