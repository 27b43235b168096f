"""Tracks whose each connection is, to close those without a valid credential."""

from __future__ import annotations

import asyncio
import resource
import time
from collections import defaultdict
from collections.abc import Container

from aiohttp import web

from refbank.errors import OverloadedError
from refbank.protocol.messages import Credential
from refbank.server.network.handshakes import AUTHENTICATION_SECONDS

_MAX_CONNECTION_COUNT = 16_384  # of one credential, and at most half of the file descriptors


class Connection(web.RequestHandler):
    def __init__(self, server: web.Server, registry: ConnectionRegistry) -> None:
        super().__init__(
            server,
            loop=asyncio.get_running_loop(),
            access_log=None,  # type: ignore[arg-type]
            auto_decompress=False,
            read_bufsize=2**20,
            max_line_size=16 * 1024,  # A percent-encoded `extractor_id` has up to 12,000 bytes.
            max_field_size=11 * 1024,  # the Basic header of a token that names 64 part types
        )
        self._registry = registry
        self._credential_id: str | None = None
        self._authentication_timer: asyncio.TimerHandle | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        seconds = (
            AUTHENTICATION_SECONDS - time.monotonic() + transport.get_extra_info("accepted_at")
        )
        self._authentication_timer = asyncio.get_running_loop().call_later(seconds, self.abort)

    def connection_lost(self, exc: BaseException | None) -> None:
        self.clear_credential()
        super().connection_lost(exc)

    @property
    def has_credential(self) -> bool:
        return self._credential_id is not None

    def abort(self) -> None:
        """Close without sending buffered data, which also cancels the open request."""
        if self.transport is not None:
            self.transport.abort()

    def set_credential(self, credential: Credential) -> None:
        """A forwarding node's connection belongs to the credential of its latest request."""
        if self.transport is not None and credential.credential_id != self._credential_id:
            self._registry.add_connection(credential, self)
            self.clear_credential()
            self._credential_id = credential.credential_id

    def clear_credential(self) -> None:
        if self._authentication_timer is not None:
            self._authentication_timer.cancel()
        if self._credential_id is not None:
            self._registry.remove_connection(self._credential_id, self)
        self._credential_id = self._authentication_timer = None


class ConnectionRegistry:
    def __init__(self) -> None:
        self._connections: defaultdict[str, set[Connection]] = defaultdict(set)
        file_count, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        is_unlimited = file_count == resource.RLIM_INFINITY
        self._limit = (
            _MAX_CONNECTION_COUNT if is_unlimited else min(_MAX_CONNECTION_COUNT, file_count // 2)
        )

    def add_connection(self, credential: Credential, connection: Connection) -> None:
        connections = self._connections[credential.credential_id]
        if len(connections) >= self._limit:
            raise OverloadedError(
                f"credential_id={credential.credential_id!r} already has {self._limit} "
                "connections to this node; close those that are idle"
            )
        connections.add(connection)

    def remove_connection(self, credential_id: str, connection: Connection) -> None:
        self._connections[credential_id].discard(connection)
        if not self._connections[credential_id]:
            del self._connections[credential_id]

    def close_connections(self, credential_ids: Container[str]) -> None:
        for credential_id in [key for key in self._connections if key in credential_ids]:
            for connection in list(self._connections[credential_id]):
                connection.abort()
