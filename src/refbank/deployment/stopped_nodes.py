"""Waits for a killed node, whose processes keep their lock and ports until they get a core."""

from __future__ import annotations

import contextlib
import socket
from time import monotonic, sleep
from urllib.parse import urlsplit

from refbank.errors import ConflictError
from refbank.server.config import NodeConfig
from refbank.system.files import lock_directory

_EXIT_TIMEOUT_SECONDS = 10.0
_POLL_INTERVAL_SECONDS = 0.1
_CONNECT_TIMEOUT_SECONDS = 1.0


def _is_listening(url: str) -> bool:
    parts = urlsplit(url)
    address = parts.hostname or "", parts.port or 0
    with contextlib.suppress(OSError), socket.create_connection(address, _CONNECT_TIMEOUT_SECONDS):
        return True
    return False


def _has_processes(config: NodeConfig) -> bool:
    try:
        with lock_directory(config.data_directory, "node"):
            return config.metadata == "etcd" and _is_listening(str(config.member.etcd_peer_url))
    except ConflictError:
        return True


def wait_until_stopped(config: NodeConfig) -> None:
    """Return once the node and its etcd have exited, or when they evidently keep running."""
    deadline = monotonic() + _EXIT_TIMEOUT_SECONDS
    while _has_processes(config) and monotonic() < deadline:
        sleep(_POLL_INTERVAL_SECONDS)
