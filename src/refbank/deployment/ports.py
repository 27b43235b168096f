"""Ports for local nodes, reserved against other refbank processes on this machine."""

from __future__ import annotations

import contextlib
import os
import secrets
import socket

from refbank.errors import UnavailableError

# Below the ephemeral ranges of Linux and macOS, so that no outgoing connection takes the port
# while its node is down.
_FIRST_PORTS = range(10_000, 32_000, 3)
_MAX_ATTEMPT_COUNT = 1000
# Tests name a file whose size counts the ports of all their processes. A cluster that is closed
# for a while has no reservation, and a random choice would sometimes take one of its ports.
PORT_COUNTER_VARIABLE = "REFBANK_PORT_COUNTER_FILE"


class PortReservations:
    """Reserves a node's three TCP ports by holding the UDP port with the first one's number.

    The reservation lasts across restarts of the node, and the kernel ends it with this process.
    """

    def __init__(self) -> None:
        self._sockets = contextlib.ExitStack()

    def reserve_port(self, port: int) -> bool:
        """Return whether the reservation succeeded."""
        reservation = socket.socket(type=socket.SOCK_DGRAM)
        try:
            reservation.bind(("127.0.0.1", port))
        except OSError:
            reservation.close()
            return False
        self._sockets.enter_context(reservation)
        return True

    def choose_port(self) -> int:
        """Reserve three consecutive free ports and return the first."""
        for _ in range(_MAX_ATTEMPT_COUNT):
            port = _draw_port()
            if self.reserve_port(port) and all(map(_is_port_free, range(port, port + 3))):
                return port
        raise UnavailableError(f"found no free ports in {_FIRST_PORTS}")

    def close(self) -> None:
        self._sockets.close()


def _draw_port() -> int:
    if (path := os.environ.get(PORT_COUNTER_VARIABLE)) is None:
        return secrets.choice(_FIRST_PORTS)  # independent of a test's random seed
    with open(path, "ab", buffering=0) as counter:
        counter.write(b"\0")
        return _FIRST_PORTS[counter.tell() % len(_FIRST_PORTS)]


def _is_port_free(port: int) -> bool:
    with socket.socket() as probe:
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True
