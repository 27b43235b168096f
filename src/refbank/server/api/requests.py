"""Reading requests within the stated limits, and writing responses."""

from __future__ import annotations

import asyncio
import contextlib
import functools
from collections.abc import Mapping
from typing import Any, TypeVar

import msgspec
import numpy as np
from aiohttp import web
from numpy.typing import NDArray

from refbank.errors import InvalidInputError
from refbank.formats import DECODE_ERRORS
from refbank.protocol.frames import estimate_slack_bytes
from refbank.protocol.limits import MAX_CONTRIBUTION_BYTES, MAX_JSON_BYTES, validate_name
from refbank.protocol.link_pacing import LinkPacer
from refbank.protocol.messages import Credential
from refbank.protocol.npy import encode_array
from refbank.protocol.paced_writes import PacedWriter
from refbank.server.api.body_memory import UNCOUNTED_BYTES, Reservation
from refbank.server.api.pacing import Deadline, SlowTransferError, write_paced
from refbank.server.api.upload_queue import UploadQueue
from refbank.system.sockets import set_optional_option
from refbank.vectors import Vectors, convert_to_rows

T = TypeVar("T")

CREDENTIAL_KEY = web.RequestKey("credential", Credential)
RESERVATION_KEY = web.RequestKey("reservation", Reservation)  # absent between nodes
UPLOAD_QUEUE_KEY = web.AppKey("upload_queue", UploadQueue)
BINARY_TYPE = "application/octet-stream"
_MAX_INLINE_BYTES = 2**21  # converting a larger array would delay the event loop
_MAX_UNSENT_BYTES = 2**17  # in the kernel; the minimum rate sends them within MAX_LAG_SECONDS


def check_body_size(request: web.Request, max_bytes: int) -> int:
    """Return the declared size of the body, or the limit for a chunked body."""
    size = request.content_length if request.body_exists else 0
    if size is not None and size > max_bytes:
        raise InvalidInputError(f"the body has {size} bytes; the limit is {max_bytes} bytes")
    return max_bytes if size is None else size


async def defer_continue(_: web.Request) -> None:
    """`read_body` answers "Expect: 100-continue", once the request has passed its checks."""


def expects_continue(request: web.Request) -> bool:
    return request.headers.get("Expect", "").lower() == "100-continue" and request.version >= (1, 1)


def send_continue(request: web.Request) -> None:
    if expects_continue(request) and request.transport:
        request.transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")


async def read_body(request: web.Request, max_bytes: int) -> memoryview:
    """Copy the body once, into an aligned buffer. An oversized one is refused unread.

    The buffer's pages take memory only once they are written.
    """
    buffer, size = np.empty(check_body_size(request, max_bytes), np.uint8).data, 0
    if not request.body_exists:  # aiohttp's chunk iterator over an absent body never ends.
        return buffer
    if (reservation := request.get(RESERVATION_KEY)) is not None:
        await reservation.reserve_bytes(estimate_slack_bytes(len(buffer)))
    send_continue(request)
    with contextlib.closing(Deadline()) as deadline, deadline:
        deadline.record_bytes(0)
        async for chunk, _ in request.content.iter_chunks():
            if size + len(chunk) > len(buffer):
                raise InvalidInputError(f"the body exceeds the limit of {max_bytes} bytes")
            if reservation is not None and not reservation.try_reserve_bytes(len(chunk)):
                deadline.set_time(None)  # The node, not the caller, delays the body.
                await reservation.reserve_bytes(len(chunk))
            deadline.record_bytes(len(chunk))
            buffer[size : size + len(chunk)] = chunk
            size += len(chunk)
    return buffer[:size]


def count_row_bytes(
    array: NDArray[Any], name: str, max_row_count: int, extra_bytes_per_row: int
) -> int:
    """Return the memory that `array` needs in addition as rows, or refuse it as too large."""
    row_count = array.size // max(array.shape[-1], 1) if array.ndim > 1 else 1
    row_bytes = 4 * array.size
    if row_bytes > MAX_CONTRIBUTION_BYTES:
        raise InvalidInputError(
            f"{name} has {row_bytes} bytes as float32; the limit is {MAX_CONTRIBUTION_BYTES} bytes"
        )
    if row_count > max_row_count:
        raise InvalidInputError(
            f"{name} has {row_count} rows; the limit is {max_row_count}, so split the request"
        )
    flags, byte_count = array.flags, extra_bytes_per_row * row_count
    if not (flags.c_contiguous and flags.aligned and array.dtype == np.float32):
        byte_count += row_bytes + (0 if flags.c_contiguous else array.nbytes)
    return byte_count


async def convert_received_rows(
    array: NDArray[Any],
    dimension: int,
    reservation: Reservation,
    *,
    name: str,
    max_row_count: int,
    extra_bytes_per_row: int = 0,
) -> Vectors:
    """Like `convert_to_rows`, but first bound and reserve the memory that the rows will take."""
    await reservation.reserve_bytes(
        count_row_bytes(array, name, max_row_count, extra_bytes_per_row)
    )
    if 4 * array.size <= _MAX_INLINE_BYTES:
        return convert_to_rows(array, dimension, name=name)
    return await asyncio.to_thread(convert_to_rows, array, dimension, name=name)


async def read_message(
    request: web.Request, message_type: type[T], max_bytes: int = MAX_JSON_BYTES
) -> T:
    try:
        return msgspec.json.decode(await read_body(request, max_bytes), type=message_type)
    except DECODE_ERRORS as error:
        raise InvalidInputError(f"invalid JSON body: {error}") from error


def get_contribution_id(request: web.Request) -> str:
    return validate_name(request.match_info["contribution_id"], "contribution_id")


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


async def send_response(
    request: web.Request, response: web.StreamResponse, link_pacer: LinkPacer | None = None
) -> web.StreamResponse:
    """Send a large body at the minimum rate or faster, so that its memory is soon free again.

    With `link_pacer`, a binary one is a bulk transfer. JSON is control traffic, such as a catalog.
    """
    body = get_large_body(response)
    if body is None:
        return response
    stream = web.StreamResponse(status=response.status, headers=response.headers)
    stream.content_length = len(body)
    if request.transport is not None:  # Otherwise a write waits until megabytes have been sent.
        connection = request.transport.get_extra_info("socket")
        set_optional_option(connection, "TCP_NOTSENT_LOWAT", _MAX_UNSENT_BYTES)
    pacer = link_pacer if response.content_type == BINARY_TYPE else None
    try:
        await stream.prepare(request)
        with (
            pacer.pace_response(request)
            if pacer
            else contextlib.nullcontext(PacedWriter()) as writer
        ):
            await write_paced(functools.partial(writer.write_content, stream.write), [body])
    except (SlowTransferError, ConnectionError):
        if request.transport is not None:
            request.transport.abort()
    return stream


def get_large_body(response: web.StreamResponse) -> bytes | None:
    body = response.body if isinstance(response, web.Response) else None
    return body if isinstance(body, bytes) and len(body) > UNCOUNTED_BYTES else None
