"""Sends a body in pieces that a node acknowledges, and resumes it after a failure.

Only the node's answer shows progress portably: socket buffers and proxies accept megabytes that
have not crossed the link. See journal/resumable-uploads.md.
"""

from __future__ import annotations

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass
from typing import Any

import msgspec

from refbank.errors import InvalidInputError, NotFoundError, UnavailableError
from refbank.protocol.transport import Chunks, EndpointError
from refbank.protocol.uploads import (
    MAX_PIECE_BYTES,
    IncompleteUploadError,
    UploadState,
    compute_upload_id,
)

Answer = tuple[Mapping[str, str], bytes]
RequestOnce = Callable[..., Awaitable[Answer]]

MAX_DIRECT_BYTES = 2**17  # A body up to this size is first tried as one request.
_FIRST_PIECE_BYTES, _MIN_PIECE_BYTES = 2**14, 2**11
_PIECE_SECONDS = 5.0  # The link idles for one round trip after each piece.
_MAX_GROWTH, _SHRINK_FACTOR = 16, 8
_LATE_FACTOR = 3.0  # times the expected duration of a piece
_MIN_LATE_SECONDS = 3.0
_MAX_REMEMBERED_COUNT = 64


def slice_chunks(chunks: Chunks, offset: int, size_bytes: int) -> list[memoryview]:
    views = []
    for chunk in chunks:
        if view := memoryview(chunk)[max(offset, 0) : max(offset + size_bytes, 0)]:
            views.append(view)
        offset -= len(chunk)
    return views


@dataclass
class PieceSize:
    """Follows the link's rate, so that a piece takes about `target_seconds`. No I/O."""

    target_seconds: float
    size_bytes: int = _FIRST_PIECE_BYTES
    max_bytes: int = MAX_PIECE_BYTES
    expected_seconds: float = 0.0

    @property
    def late_seconds(self) -> float:
        return max(_LATE_FACTOR * self.target_seconds, _MIN_LATE_SECONDS)

    def record_answer(self, sent_bytes: int, seconds: float) -> None:
        bytes_per_second = sent_bytes / max(seconds, 1e-6)
        size_bytes = min(int(bytes_per_second * self.target_seconds), _MAX_GROWTH * sent_bytes)
        self.size_bytes = min(max(size_bytes, _MIN_PIECE_BYTES), self.max_bytes)
        self.expected_seconds = self.size_bytes / bytes_per_second

    def shrink_piece(self) -> None:
        self.size_bytes = max(self.size_bytes // _SHRINK_FACTOR, _MIN_PIECE_BYTES)


class ResumableUpload:
    """One call's upload. Each `send_once` continues where the previous one has stopped."""

    def __init__(
        self,
        request_once: RequestOnce,
        pieces_path: str,
        holder_urls: dict[str, str],
        timeout_seconds: float,
    ) -> None:
        """`holder_urls`, by upload ID, lets a later call resume the upload."""
        self._request_once, self._pieces_path = request_once, pieces_path
        self._holder_urls = holder_urls
        # Half of the timeout remains after a late piece.
        self._piece = PieceSize(min(_PIECE_SECONDS, timeout_seconds / (2 * _LATE_FACTOR)))
        self._upload_id: str | None = None
        self._received_bytes = 0

    async def send_once(self, method: str, path: str, *, chunks: Chunks, **options: Any) -> Answer:
        """Like `Connection.request_once`. `on_progress` gets the acknowledged bytes."""
        if self._upload_id is None:
            if sum(map(len, chunks)) <= MAX_DIRECT_BYTES:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_LATE_FACTOR * _PIECE_SECONDS):
                        direct_options = options | {"chunks": chunks, "on_progress": None}
                        return await self._request_once(method, path, **direct_options)
                self._piece.shrink_piece()
            self._upload_id = await asyncio.to_thread(compute_upload_id, chunks)
        try:
            return await self._send_in_pieces(self._upload_id, method, path, chunks, options)
        except (InvalidInputError, NotFoundError) as error:
            # Release 0.5.0 takes only whole bodies.
            if "field `upload_id`" not in str(error) and "no endpoint matches" not in str(error):
                raise
        return await self._request_once(method, path, chunks=chunks, **options)

    async def _send_in_pieces(
        self, upload_id: str, method: str, path: str, chunks: Chunks, options: Mapping[str, Any]
    ) -> Answer:
        async def request_completion() -> Answer:
            url = self._holder_urls.get(upload_id)
            query = {**options["query"], "upload_id": upload_id, "holder_url": url}
            changes = {"query": query, "chunks": (), "first_url": url, "on_progress": None}
            answer = await self._request_once(method, path, **{**options, **changes})
            self._holder_urls.pop(upload_id, None)
            return answer

        # A node refuses a request that it would never accept before the body crosses the link.
        with contextlib.suppress(IncompleteUploadError):
            return await request_completion()
        await self._send_pieces(upload_id, chunks, options)
        try:
            return await request_completion()
        except IncompleteUploadError as error:
            self._holder_urls.pop(upload_id, None)
            raise UnavailableError(str(error)) from error

    async def _send_pieces(
        self, upload_id: str, chunks: Chunks, options: Mapping[str, Any]
    ) -> None:
        piece, total_bytes = self._piece, sum(map(len, chunks))
        record_progress = options.get("on_progress") or (lambda _: None)
        # After a failure, the node may have a part of the last piece.
        is_offset_known = upload_id not in self._holder_urls and not self._received_bytes
        while True:
            offset, started_at = self._received_bytes, time.monotonic()
            views = slice_chunks(chunks, offset, piece.size_bytes if is_offset_known else 0)
            try:
                async with asyncio.timeout(piece.late_seconds):
                    await self._send_piece(upload_id, views, options.get("preferred_urls", ()))
            except TimeoutError:
                piece.shrink_piece()
                is_offset_known = False
                continue
            except EndpointError as error:
                if error.status != 413 or piece.size_bytes <= MAX_DIRECT_BYTES:
                    raise
                piece.shrink_piece()  # A proxy limits the size of request bodies.
                piece.max_bytes = piece.size_bytes
                continue
            if self._received_bytes < offset:  # Another node has taken over.
                record_progress(0)
            if self._received_bytes:
                record_progress(self._received_bytes)
            if self._received_bytes == total_bytes:
                return
            if views:
                piece.record_answer(sum(map(len, views)), time.monotonic() - started_at)
            is_offset_known = True

    async def _send_piece(self, upload_id: str, views: Chunks, preferred_urls: object) -> None:
        url = self._holder_urls.get(upload_id)
        _, body = await self._request_once(
            "PUT",
            self._pieces_path,
            query={"upload_id": upload_id, "offset": self._received_bytes, "holder_url": url},
            chunks=views,
            preferred_urls=preferred_urls,
            first_url=url,
            # A probe would wait behind the piece, and the node would seem silent.
            probe_delay_seconds=_LATE_FACTOR * self._piece.expected_seconds if views else 0.0,
        )
        state = msgspec.json.decode(body, type=UploadState)
        self._received_bytes, self._holder_urls[upload_id] = state.received_bytes, state.holder_url
        if len(self._holder_urls) > _MAX_REMEMBERED_COUNT:
            del self._holder_urls[next(iter(self._holder_urls))]
