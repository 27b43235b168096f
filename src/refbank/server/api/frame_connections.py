"""An upgraded connection, whose frames the scoring workers receive and answer."""

from __future__ import annotations

import logging
import math
import threading
import time
from collections.abc import Callable, Sequence

from refbank.errors import OverloadedError, RefbankError
from refbank.protocol.frames import CANCELLATION, Frame, FrameParser, encode_frame
from refbank.server.api.body_memory import Reservation
from refbank.server.api.pacing import extend_deadline
from refbank.server.network.streams import Stream
from refbank.server.scoring.fair_queue import AccountKey
from refbank.server.scoring.searches import CallAbandonedError
from refbank.server.scoring.workers import ScoringWorkers
from refbank.system.sockets import set_optional_option

_MAX_READ_BYTES = 2**21  # for one event; the worker then looks at its other work
_MAX_RECORD_BYTES = 17_000  # TLS may already hold this much of an incomplete frame.

logger = logging.getLogger(__name__)


class FrameConnection:
    """Receives a request, and sends its one reply. A subclass decides on that reply.

    Its public methods are thread-safe, and it calls the subclass's methods under `lock`.
    """

    def __init__(
        self,
        stream: Stream,
        workers: ScoringWorkers,
        reservation: Reservation,
        on_close: Callable[[], object],
    ) -> None:
        self.account_key: AccountKey = (reservation.credential_id, "live")
        self.lock, self.workers, self.reservation = threading.RLock(), workers, reservation
        self._stream, self._descriptor, self._on_close = stream, stream.socket.fileno(), on_close
        self._parser, self._low_watermark = FrameParser(), 1
        self._refusal: OverloadedError | None = None  # of the frame that is being received
        self._expires_at = math.inf  # unless more bytes move
        self._awaits_reply = self._is_closed = False

    def handle_frame(self, frame: Frame) -> None:
        """Cause one call of `send_frame`, now or later, or raise RefbankError."""
        raise NotImplementedError

    def stop_request(self) -> None:
        """Make sure that the last frame causes no further call of `send_frame`."""
        raise NotImplementedError

    def send_error(self, error: RefbankError) -> None:
        raise NotImplementedError

    def start(self, greeting: bytes) -> None:
        with self.lock:
            self._stream.add_output(greeting)
            self.workers.add_channel(self._descriptor, self)

    def close(self) -> None:
        with self.lock:
            if not self._is_closed:
                self._is_closed, self._parser = True, FrameParser()
                self.stop_request()
                self.workers.remove_channel(self._descriptor)
                self._stream.close()
                self.reservation.release_bytes()
                self._on_close()

    def close_if_stalled(self) -> None:
        """Enforce the minimum rate of requests and replies."""
        if time.monotonic() > self._expires_at:
            self.serve_socket()  # The low watermark may hide a slow sender's bytes.
            if time.monotonic() > self._expires_at:
                self.close()

    def send_frame(self, header: bytes, body: Sequence[bytes] = ()) -> None:
        with self.lock:
            if self._is_closed:
                return
            self._awaits_reply = False
            self._stream.add_output(b"".join(encode_frame(header, body)))
            try:
                self._send_output()
                if self._stream.unsent_bytes:
                    self.workers.watch_socket(self._descriptor, needs_write=True)
            except OSError:
                self.close()

    def serve_socket(self) -> None:
        with self.lock:
            if self._is_closed:
                return
            try:
                if self._stream.unsent_bytes:
                    self._send_output()
                has_more_input = self._receive_input()
                if not self._is_closed:
                    # The stream may hold input, and a writable socket has an event at once.
                    needs_write = has_more_input or self._stream.unsent_bytes > 0
                    self.workers.watch_socket(self._descriptor, needs_write=needs_write)
            except Exception as error:
                if not isinstance(error, OSError):
                    logger.exception("a scoring connection failed")
                self.close()

    def _send_output(self) -> None:
        unsent_bytes = self._stream.unsent_bytes
        self._stream.send_output()
        if self._stream.unsent_bytes:
            self._record_bytes(unsent_bytes - self._stream.unsent_bytes)
        else:
            self._expires_at = math.inf
            self.reservation.release_bytes()
            self.reservation.credential_id = self.account_key[0]

    def _record_bytes(self, byte_count: int) -> None:
        self._expires_at = extend_deadline(self._expires_at, byte_count, time.monotonic())

    def _receive_input(self) -> bool:
        """Return whether it stopped before the end of the available input."""
        parser, remaining_bytes = self._parser, _MAX_READ_BYTES
        while remaining_bytes > 0 and not self._is_closed:
            buffer = parser.get_buffer()[:remaining_bytes]
            if count := self._stream.read_into(buffer):
                remaining_bytes -= max(count, _MAX_RECORD_BYTES)  # Tiny frames also take time.
                self._record_input(count)
            if count < len(buffer):
                # The rest of a frame then causes one event, instead of one for each TCP segment.
                byte_count = min(parser.missing_bytes, _MAX_READ_BYTES // 2) - _MAX_RECORD_BYTES
                self._set_low_watermark(max(byte_count, 1))
                return False
        return True

    def _set_low_watermark(self, byte_count: int) -> None:
        if byte_count != self._low_watermark and not self._is_closed:
            self._low_watermark = byte_count
            set_optional_option(self._stream.socket, "SO_RCVLOWAT", byte_count)

    def _record_input(self, count: int) -> None:
        parser = self._parser
        frame = parser.record_bytes(count)
        if frame is CANCELLATION:
            if self._awaits_reply:  # Otherwise it has crossed the reply.
                self.stop_request()
                self.send_error(CallAbandonedError())
            return
        if frame is None and not parser.missing_bytes:  # The prefix is incomplete.
            return
        if self._awaits_reply or self._stream.unsent_bytes:
            raise ConnectionAbortedError("the caller sent a request before it read the last reply")
        if self._refusal is None:
            try:
                self.reservation.reserve_bytes_now(parser.count_new_memory(count))
            except OverloadedError as error:
                self._refusal = error.with_traceback(None)
                parser.discard_frame()
                self.reservation.release_bytes()
        if frame is None:
            self._record_bytes(count)
            return
        refusal, self._refusal = self._refusal, None
        self._expires_at, self._awaits_reply = math.inf, True
        if refusal is not None:
            self.send_error(refusal)
            return
        try:
            self.handle_frame(frame)
        except RefbankError as error:
            self.send_error(error)
