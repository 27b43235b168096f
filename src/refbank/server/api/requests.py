"""Reading requests within the stated limits, and writing responses."""

from __future__ import annotations

import asyncio
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager
from typing import Any, TypeVar

import msgspec
import numpy as np
from aiohttp import web
from numpy.typing import NDArray

from refbank.errors import InvalidInputError, OverloadedError, UnavailableError
from refbank.formats import DECODE_ERRORS
from refbank.protocol.limits import MAX_JSON_BYTES
from refbank.protocol.messages import Credential
from refbank.protocol.npy import encode_array
from refbank.server.concurrency import Signal

T = TypeVar("T")

CREDENTIAL_KEY = web.RequestKey("credential", Credential)
BINARY_TYPE = "application/octet-stream"
_BODY_SECONDS = 30.0
_MIN_BYTES_PER_SECOND = 200_000


def compute_body_timeout(byte_count: int) -> float:
    return _BODY_SECONDS + byte_count / _MIN_BYTES_PER_SECOND


def check_body_size(request: web.Request, max_bytes: int) -> int:
    """Return the declared size of the body, or the limit for a chunked body."""
    size = request.content_length if request.body_exists else 0
    if size is not None and size > max_bytes:
        raise InvalidInputError(f"the body has {size} bytes; the limit is {max_bytes} bytes")
    return max_bytes if size is None else size


async def read_body(request: web.Request, max_bytes: int) -> memoryview:
    """Copy the body once, into an aligned buffer. An oversized one is refused unread."""
    buffer, size = np.empty(check_body_size(request, max_bytes), np.uint8).data, 0
    if not request.body_exists:  # aiohttp's chunk iterator over an absent body never ends.
        return buffer
    if request.headers.get("Expect", "").lower() == "100-continue" and request.transport:
        request.transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")
    try:
        async with asyncio.timeout(compute_body_timeout(len(buffer))):
            async for chunk, _ in request.content.iter_chunks():
                if size + len(chunk) > len(buffer):
                    raise InvalidInputError(f"the body exceeds the limit of {max_bytes} bytes")
                buffer[size : size + len(chunk)] = chunk
                size += len(chunk)
    except TimeoutError:
        raise UnavailableError(f"the body arrived too slowly: {size} bytes so far") from None
    return buffer[:size]


async def read_message(
    request: web.Request, message_type: type[T], max_bytes: int = MAX_JSON_BYTES
) -> T:
    try:
        return msgspec.json.decode(await read_body(request, max_bytes), type=message_type)
    except DECODE_ERRORS as error:
        raise InvalidInputError(f"invalid JSON body: {error}") from error


def parse_parameters(parameters: Mapping[str, str], message_type: type[T]) -> T:
    try:
        return msgspec.convert(dict(parameters), message_type, strict=False)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid parameter: {error}") from error


def create_json_response(message: object, status: int = 200) -> web.Response:
    body = msgspec.json.encode(message)
    return web.Response(body=body, status=status, content_type="application/json")


def create_array_response(array: NDArray[Any]) -> web.Response:
    return web.Response(body=b"".join(encode_array(array)), content_type=BINARY_TYPE)


class MemoryBudget:
    """Bounds the bytes of the request bodies that are in memory at one time."""

    def __init__(self, byte_count: int, wait_seconds: float) -> None:
        self._free_bytes, self._wait_seconds = byte_count, wait_seconds
        self._released = Signal()

    @asynccontextmanager
    async def reserve_bytes(self, byte_count: int) -> AsyncIterator[None]:
        if byte_count > self._free_bytes:
            await self._released.wait_until(
                lambda: byte_count <= self._free_bytes, self._wait_seconds
            )
            if byte_count > self._free_bytes:
                raise OverloadedError("too many requests are in progress on this node")
        self._free_bytes -= byte_count
        try:
            yield
        finally:
            self._free_bytes += byte_count
            self._released.notify()
