"""The connection and the argument validation that all calls share."""

from __future__ import annotations

import contextlib
import time
from typing import Any, TypeVar

import msgspec
import numpy as np

from refbank.errors import AuthenticationError, ConflictError, InvalidInputError
from refbank.protocol.audit import ReasonQuery
from refbank.protocol.connection import DEFAULT_TIMEOUT_SECONDS, Connection
from refbank.protocol.identity import ClusterIdentity
from refbank.protocol.transport import Query

T = TypeVar("T")
_MIN_TIMEOUT_SECONDS = 0.25


def create_message(message_type: type[T], **fields: Any) -> T:
    """Validate the caller's arguments against `message_type`. NumPy scalars are accepted."""
    values = {k: v.item() if isinstance(v, np.generic) else v for k, v in fields.items()}
    try:
        return msgspec.convert(values, message_type)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid argument in {values!r:.300}: {error}") from error


def encode_reason(reason: str | None) -> dict[str, str | None]:
    """Return the query parameter that the audit log records."""
    return {"reason": create_message(ReasonQuery, reason=reason).reason}


class BaseCalls:
    def __init__(self, connection: Connection) -> None:
        self._connection, self._request = connection, connection.request_json

    async def _request_at_revision(
        self,
        revision_path: str,
        method: str,
        path: str,
        result_type: type[T],
        timeout_seconds: float,
        message: object = None,
        query: Query | None = None,
    ) -> T:
        """Name the current revision, so that an abandoned attempt undoes no later change."""
        deadline = time.monotonic() + timeout_seconds
        revision = await self._request("GET", revision_path, int, timeout_seconds)
        while True:
            query = {**(query or {}), "revision": revision}
            seconds = max(round(deadline - time.monotonic(), 1), _MIN_TIMEOUT_SECONDS)
            try:
                return await self._request(
                    method, path, result_type, seconds, message=message, query=query
                )
            except ConflictError:
                if revision == (
                    revision := await self._request("GET", revision_path, int, seconds)
                ):
                    raise

    @property
    def cluster_identity(self) -> ClusterIdentity | None:
        return self._connection.cluster.identity

    async def get_cluster_identity(self) -> ClusterIdentity | None:
        """Return the identity of the cluster that has answered this client. Sends no request.

        None before the first answer. A client moves on to a cluster that was restored from this
        one, and refuses every other.
        """
        return self._connection.cluster.identity

    async def fetch_cluster_identity(
        self, *, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    ) -> ClusterIdentity:
        """Like `get_cluster_identity`, after one request to any node. Needs no quorum."""
        await self._connection.request_bytes("GET", "/health", timeout_seconds)
        if self.cluster_identity is None:  # Prefer a cluster that accepts the token.
            with contextlib.suppress(AuthenticationError):
                await self._connection.request_bytes("GET", "/v1/part-types", timeout_seconds)
        identity = self.cluster_identity or self._connection.transport.unconfirmed_identity
        assert identity is not None  # The transport refuses an answer without one.
        return identity

    async def close(self) -> None:
        await self._connection.close()
