"""The connection and the argument validation that all calls share."""

from __future__ import annotations

from typing import Any, TypeVar

import msgspec
import numpy as np

from refbank.client.connection import Connection
from refbank.errors import InvalidInputError

T = TypeVar("T")


def create_message(message_type: type[T], **fields: Any) -> T:
    """Validate the caller's arguments against `message_type`. NumPy scalars are accepted."""
    values = {k: v.item() if isinstance(v, np.generic) else v for k, v in fields.items()}
    try:
        return msgspec.convert(values, message_type)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid argument in {values!r:.300}: {error}") from error


class BaseCalls:
    def __init__(self, connection: Connection) -> None:
        self._connection, self._request = connection, connection.request_json

    async def close(self) -> None:
        await self._connection.close()
