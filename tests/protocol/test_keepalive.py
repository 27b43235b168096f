import socket

import pytest

from refbank.protocol.transport import create_keepalive_socket


def test_a_connection_fails_if_its_sent_data_is_never_acknowledged():
    """Keepalive probes do not detect this, so only the 120 s timeout of the test would end it."""
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        create_keepalive_socket((socket.AF_INET, socket.SOCK_STREAM, 0)) as connection,
    ):
        connection.connect(listener.getsockname())
        connection.settimeout(120)
        with pytest.raises(TimeoutError, match="Connection timed out"):
            connection.sendall(bytes(2**27))
