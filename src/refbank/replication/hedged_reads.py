"""Reads one blob from whichever source is not late. A worker process imports it, so it stays light.

A late read starts again at another source, from the current offset. The first source sends on until
the second has answered, so a source that lacks the blob costs nothing. The measured rates end the
search if the receiver's own link is the slow one.
"""

from __future__ import annotations

import asyncio
import time
from collections.abc import AsyncGenerator, Callable, Sequence
from contextlib import aclosing

from refbank.concurrency import cancel_tasks
from refbank.errors import RefbankError
from refbank.lateness import EXPECTED_BYTES_PER_SECOND, MAX_SLOWDOWN, Deadline

SourceReader = Callable[[str, int], AsyncGenerator[bytes]]  # from a URL and an offset to the end

_RATE_LIFETIME_SECONDS = 300.0
_POLL_SECONDS = 0.25


class SourceRates:
    """The bytes per second at which each source was last found late."""

    def __init__(self) -> None:
        self._rates: dict[str, tuple[float, float]] = {}  # with the time of the measurement

    def record_rate(self, url: str, bytes_per_second: float) -> None:
        self._rates[url] = max(bytes_per_second, 1.0), time.monotonic()

    def get_rate(self, url: str) -> float:
        rate, measured_at = self._rates.get(url, (0.0, -_RATE_LIFETIME_SECONDS))
        is_recent = time.monotonic() - measured_at < _RATE_LIFETIME_SECONDS
        return rate if is_recent else EXPECTED_BYTES_PER_SECOND

    def find_faster_url(self, url: str, candidates: Sequence[str]) -> str | None:
        """Return the fastest of `candidates`, if a read from `url` would be late by its rate."""
        fastest = max(candidates, key=self.get_rate, default=url)
        return fastest if self.get_rate(fastest) > MAX_SLOWDOWN * self.get_rate(url) else None


class _Stream:
    """One response. A task of its own reads it, since a request's timeout belongs to one task."""

    def __init__(self, read_source: SourceReader, url: str, offset: int) -> None:
        self.url, self.offset = url, offset
        self._queue: asyncio.Queue[bytes | Exception | None] = asyncio.Queue(1)
        self._reader = asyncio.create_task(self._read_chunks(read_source(url, offset)))
        self.next_item = asyncio.create_task(self._queue.get())

    async def _read_chunks(self, chunks: AsyncGenerator[bytes]) -> None:
        try:
            async with aclosing(chunks):
                async for chunk in chunks:
                    await self._queue.put(chunk)
        except Exception as error:
            await self._queue.put(error)
        else:
            await self._queue.put(None)

    def take_chunk(self, offset: int) -> bytes | None:
        """Return what `next_item` has from `offset` on, or None at the end."""
        if isinstance(item := self.next_item.result(), Exception):
            raise item
        if item is None:
            return None
        chunk, self.offset = item[offset - self.offset :], self.offset + len(item)
        self.next_item = asyncio.create_task(self._queue.get())
        return chunk

    async def close(self) -> None:
        await cancel_tasks([self._reader, self.next_item])


class _HedgedRead:
    def __init__(
        self, read_source: SourceReader, urls: Sequence[str], offset: int, rates: SourceRates
    ) -> None:
        self._read_source, self._first_url, self._urls = read_source, urls[0], list(urls)
        self._offset, self._rates = offset, rates
        url = rates.find_faster_url(urls[0], urls[1:]) or urls[0]
        self.streams = [_Stream(read_source, url, offset)]  # the current one, then its hedge
        self._waited_seconds = 0.0  # The consumer's time, as on a slow disk, is not the source's.
        self._start_measurement()

    def _start_measurement(self) -> None:
        self._deadline = Deadline(self._waited_seconds)
        self._on_time_at = self._waited_seconds, self._offset

    def _list_other_urls(self) -> list[str]:
        return [url for url in self._urls if url != self.streams[0].url]

    def _record_chunk(self, chunk: bytes) -> None:
        self._offset += len(chunk)
        rates = map(self._rates.get_rate, self._list_other_urls())
        seconds = len(chunk) / max(rates, default=1.0)
        self._deadline.record_progress(seconds, self._waited_seconds)
        if self._deadline.late_at >= Deadline(self._waited_seconds).late_at:
            self._start_measurement()

    async def _start_hedge(self) -> None:
        (since, offset), url = self._on_time_at, self.streams[0].url
        self._rates.record_rate(url, (self._offset - offset) / (self._waited_seconds - since))
        self._start_measurement()
        if len(self.streams) > 1:  # It has sent nothing.
            self._rates.record_rate(self.streams[1].url, 0.0)
            await self.streams.pop().close()
        if faster_url := self._rates.find_faster_url(url, self._list_other_urls()):
            self._urls.remove(faster_url)
            self._urls.append(faster_url)  # It may lack the blob, so the sources take turns.
            self.streams.append(_Stream(self._read_source, faster_url, self._offset))

    async def _drop_stream(self, stream: _Stream, error: RefbankError) -> None:
        if stream is self.streams[0] and stream.url == self._first_url:
            raise error
        if stream is self.streams[0]:
            self._urls.remove(stream.url)
            self._start_measurement()
        self.streams.remove(stream)
        self.streams = self.streams or [_Stream(self._read_source, self._first_url, self._offset)]
        await stream.close()

    async def read_chunk(self) -> bytes | None:
        while True:
            if self._deadline.is_late(self._waited_seconds):
                await self._start_hedge()
            started_at, items = time.monotonic(), [stream.next_item for stream in self.streams]
            await asyncio.wait(items, timeout=_POLL_SECONDS, return_when=asyncio.FIRST_COMPLETED)
            self._waited_seconds += time.monotonic() - started_at
            if (
                stream := next((s for s in self.streams[::-1] if s.next_item.done()), None)
            ) is None:
                continue
            try:
                chunk = stream.take_chunk(self._offset)
            except RefbankError as error:
                await self._drop_stream(stream, error)
                continue
            if stream is not self.streams[0]:
                await self.streams.pop(0).close()
                self._start_measurement()
            if chunk is not None:
                self._record_chunk(chunk)
            return chunk


async def read_hedged(
    read_source: SourceReader, urls: Sequence[str], offset: int, rates: SourceRates
) -> AsyncGenerator[bytes]:
    """Yield the bytes from `offset` on. Only a failure of the first of `urls` is raised."""
    read = _HedgedRead(read_source, urls, offset, rates)
    try:
        while (chunk := await read.read_chunk()) is not None:
            yield chunk
    finally:
        await asyncio.gather(*(stream.close() for stream in read.streams))
