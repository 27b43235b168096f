"""The connection and the argument validation that all calls share."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator
from typing import Any, TypeVar

import msgspec
import numpy as np

from refbank.errors import AuthenticationError, ConflictError, InvalidInputError, NotFoundError
from refbank.protocol.connection import DEFAULT_TIMEOUT_SECONDS, Connection
from refbank.protocol.identity import ClusterIdentity

T = TypeVar("T")


def create_message(message_type: type[T], **fields: Any) -> T:
    """Validate the caller's arguments against `message_type`. NumPy scalars are accepted."""
    values = {k: v.item() if isinstance(v, np.generic) else v for k, v in fields.items()}
    try:
        return msgspec.convert(values, message_type)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid argument in {values!r:.300}: {error}") from error


@contextlib.contextmanager
def explain_missing_endpoint() -> Iterator[None]:
    """An older node's NotFoundError would read as a missing part type or contribution."""
    try:
        yield
    except NotFoundError as error:
        if "no endpoint matches" in str(error):
            raise ConflictError(f"upgrade every node to 0.4.0 or later: {error}") from error
        raise


class BaseCalls:
    def __init__(self, connection: Connection) -> None:
        self._connection, self._request = connection, connection.request_json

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
