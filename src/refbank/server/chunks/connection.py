"""The protocol between one receiver and one source of a blob. Each side blocks its own thread.

An HTTP request upgrades the connection. The receiver then sends requests of a fixed size, one at a
time. The reply to one with chunk indices is those chunks. The reply to one without is the source's
*send counts*: a byte for each chunk, with how often the source has sent it, or ABSENT.
"""

from __future__ import annotations

import contextlib
import functools
import socket
import struct
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from urllib.parse import urlsplit

from refbank.protocol.paced_writes import PacedWriter
from refbank.protocol.transport import CONNECT_TIMEOUT_SECONDS
from refbank.server.chunks.digests import ChunkLayout
from refbank.server.chunks.schedule import ABSENT, MAX_BATCH_COUNT
from refbank.server.network.openssl import create_tls_client_factory
from refbank.server.network.streams import Stream
from refbank.storage.blob_files import BlobFile
from refbank.system.sockets import discard_unsent_bytes, set_optional_option

CHUNKS_PATH = "/internal/part-types/{part_type}/blobs/{digest}/chunks"
UPGRADE_PROTOCOL = "refbank-chunks"
IDLE_TIMEOUT_SECONDS = 20
THREAD_NICENESS = 12  # A dozen such threads together weigh less than one scoring thread.
MAX_WAIT_SECONDS = 0.2  # for a new chunk, after which the receiver looks for late claims

_UPGRADE_HEADERS = f"Connection: Upgrade\r\nUpgrade: {UPGRADE_PROTOCOL}\r\n"
_UPGRADE_RESPONSE = f"HTTP/1.1 101 Switching Protocols\r\n{_UPGRADE_HEADERS}\r\n".encode()
_STATUS_BYTES = len(b"HTTP/1.1 101")
_MAX_RESPONSE_BYTES = 2**14
# Whether the counts may wait for a new chunk; the number of indices; the indices.
_REQUEST = struct.Struct(f"<?B{MAX_BATCH_COUNT}I")

_get_tls_factory = functools.cache(create_tls_client_factory)


class ChunkSupply:
    """The send counts of one blob on this node. Thread-safe."""

    def __init__(self, layout: ChunkLayout, *, is_complete: bool) -> None:
        self.layout, self._changed = layout, threading.Condition(threading.Lock())
        self._send_counts = bytearray([0 if is_complete else ABSENT]) * layout.chunk_count

    def add_chunk(self, index: int) -> None:
        with self._changed:
            if self._send_counts[index] == ABSENT:
                self._send_counts[index] = 0
                self._changed.notify_all()

    def read_send_counts(self, previous: bytes | None = None) -> bytes:
        """With `previous`, first wait a moment for a chunk that it lacks."""
        with self._changed:
            if previous is not None and previous.count(ABSENT) == self._send_counts.count(ABSENT):
                self._changed.wait(MAX_WAIT_SECONDS)
            return bytes(self._send_counts)

    def record_sends(self, indices: Sequence[int]) -> None:
        """Raise ConnectionError unless this node has verified all of the chunks."""
        with self._changed:
            for index in indices:
                if index >= len(self._send_counts) or self._send_counts[index] == ABSENT:
                    raise ConnectionAbortedError(f"the receiver requested the absent chunk {index}")
                self._send_counts[index] = min(self._send_counts[index] + 1, ABSENT - 1)


def serve_chunks(stream: Stream, writer: PacedWriter, supply: ChunkSupply, file: BlobFile) -> None:
    """Answer the upgrade and then requests, until the connection or a read fails."""
    request, send_counts = memoryview(bytearray(_REQUEST.size)), None
    stream.start_blocking(IDLE_TIMEOUT_SECONDS)
    stream.send_all(_UPGRADE_RESPONSE)
    while True:
        stream.read_exactly(request)
        may_wait, count, *indices = _REQUEST.unpack(request)
        supply.record_sends(indices := indices[:count])
        for index in indices:
            writer.write_blocking(stream.send_all, file.read_range(*supply.layout.get_range(index)))
        if not indices:
            send_counts = supply.read_send_counts(send_counts if may_wait else None)
            stream.send_all(send_counts)


def abort_stream(stream: Stream) -> None:
    """Make the calls of the thread that uses `stream` fail."""
    discard_unsent_bytes(stream.socket)
    with contextlib.suppress(OSError):
        socket.socket.shutdown(stream.socket, socket.SHUT_RDWR)  # SSLSocket's would also end TLS.


class SourceConnection:
    """The receiver's side. Any thread may call `abort`. The other methods raise OSError."""

    def __init__(
        self, url: str, path: str, headers: Mapping[str, str], ca_certificate: Path | str | None
    ) -> None:
        self._url, self._ca_certificate = urlsplit(url), ca_certificate
        lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        self._upgrade_request = (
            f"GET {self._url.path}{path} HTTP/1.1\r\nHost: {self._url.netloc}\r\n"
            f"{_UPGRADE_HEADERS}{lines}\r\n"
        )
        self._stream: Stream | None = None
        self._lock, self._is_aborted = threading.Lock(), False

    def _get_stream(self) -> Stream:
        if self._stream is None or self._is_aborted:
            raise ConnectionAbortedError("the download has ended")
        return self._stream

    def open(self) -> None:
        host, has_tls = self._url.hostname or "", self._url.scheme == "https"
        create_stream: Callable[[socket.socket, str], Stream] = (
            _get_tls_factory(self._ca_certificate) if has_tls else lambda plain, _: Stream(plain)
        )
        address = host, self._url.port or (443 if has_tls else 80)
        connection = socket.create_connection(address, CONNECT_TIMEOUT_SECONDS)
        set_optional_option(connection, "TCP_NODELAY", 1)
        with self._lock:
            self._stream = Stream(connection)  # so that `close` covers a failure of the next line
            self._stream = create_stream(connection, host)
        (stream := self._get_stream()).start_blocking(IDLE_TIMEOUT_SECONDS)
        deadline = time.monotonic() + IDLE_TIMEOUT_SECONDS
        while not stream.continue_handshake():  # A signal may have interrupted it.
            if time.monotonic() > deadline:
                raise TimeoutError("the TLS handshake has timed out")
        stream.send_all(self._upgrade_request.encode())
        if not (response := self.read_bytes(_STATUS_BYTES)).endswith(b" 101"):
            raise ConnectionRefusedError(f"the node answered {bytes(response)!r}")
        response += self.read_bytes(len(_UPGRADE_RESPONSE) - _STATUS_BYTES)
        while not response.endswith(b"\r\n\r\n"):  # A proxy has added headers.
            if len(response) > _MAX_RESPONSE_BYTES:
                raise ConnectionAbortedError(f"the response exceeds {_MAX_RESPONSE_BYTES} bytes")
            response += self.read_bytes(1)

    def send_request(self, indices: Sequence[int] = (), *, may_wait: bool = False) -> None:
        padding = [0] * (MAX_BATCH_COUNT - len(indices))
        self._get_stream().send_all(_REQUEST.pack(may_wait, len(indices), *indices, *padding))

    def read_into(self, buffer: memoryview) -> None:
        self._get_stream().read_exactly(buffer)

    def read_bytes(self, count: int) -> bytearray:
        self.read_into(memoryview(content := bytearray(count)))
        return content

    def abort(self) -> None:
        with self._lock:
            self._is_aborted = True
            if self._stream is not None:
                abort_stream(self._stream)

    def close(self) -> None:
        with self._lock:
            if self._stream is not None:
                self._stream.close()
                self._stream = None
