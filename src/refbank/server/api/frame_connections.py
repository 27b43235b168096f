"""An upgraded connection, whose frames the dispatcher receives and answers."""

from __future__ import annotations

import contextlib
import functools
import logging
import math
import time
from collections.abc import Callable, Sequence

from refbank.errors import OverloadedError, RefbankError
from refbank.protocol.frames import (
    BARE_PREFIX,
    CANCELLATION,
    MAX_UNANNOUNCED_BYTES,
    Frame,
    FrameParser,
    encode_frame,
)
from refbank.server.api.body_memory import Reservation
from refbank.server.api.pacing import extend_deadline
from refbank.server.network.dispatcher import Dispatcher
from refbank.server.network.streams import Stream
from refbank.server.scoring.fair_queue import AccountKey
from refbank.server.scoring.searches import CallAbandonedError
from refbank.server.scoring.workers import ScoringWorkers
from refbank.system.sockets import count_unread_bytes, set_optional_option

_MAX_READ_BYTES = 2**21  # at a time; other connections then have their turn
_MAX_RECORD_BYTES = 17_000  # TLS may already hold this much of an incomplete frame.
_MAX_INLINE_BYTES = 2**15  # A reader would take longer.

logger = logging.getLogger(__name__)


class FrameConnection:
    """Receives a request, and sends its one reply. A subclass decides on that reply.

    Only the dispatcher's thread calls its methods.
    """

    def __init__(
        self,
        stream: Stream,
        dispatcher: Dispatcher,
        workers: ScoringWorkers,
        reservation: Reservation,
        on_close: Callable[[], object],
    ) -> None:
        self._credential_id = reservation.credential_id
        self.max_live_bytes = math.inf  # of a body; its priority is known only after it
        self.dispatcher, self.workers, self.reservation = dispatcher, workers, reservation
        self._stream, self._descriptor, self._on_close = stream, stream.socket.fileno(), on_close
        self._parser, self._low_watermark = FrameParser(), 1
        self._refusal: OverloadedError | None = None  # of the frame that is being received
        self.is_skipping = False  # the rest of a frame that already has its reply
        self._expires_at = math.inf  # unless more bytes move
        self.first_bytes_at = math.inf  # of the frame that is being received or handled
        self._awaits_reply = self._is_closed = False
        self._has_reader = self._has_missed_event = False  # while another thread uses the stream

    def handle_frame(self, frame: Frame) -> None:
        """Cause one call of `send_frame`, now or later, or raise RefbankError."""
        raise NotImplementedError

    def start_body(self, byte_count: int) -> None:
        """A large body has begun. Raise OverloadedError to refuse its frame before its end."""

    def stop_request(self) -> None:
        """Make sure that the last frame causes no further call of `send_frame`, and no body."""
        raise NotImplementedError

    def send_error(self, error: RefbankError) -> None:
        raise NotImplementedError

    def count_received_bytes(self) -> int:
        """Return those of the frame that is due, also in the kernel. Any thread may call it."""
        parser = self._parser
        read_bytes = parser.count_received_bytes() if parser.missing_bytes else 0
        return read_bytes + count_unread_bytes(self._descriptor)

    def expect_frame(self) -> None:
        """Apply the minimum rate from now on."""
        self._record_bytes(0)

    def start(self, greeting: bytes) -> None:
        self._stream.add_output(greeting)
        self.dispatcher.add_channel(self._descriptor, self)

    def close(self) -> None:
        if not self._is_closed:
            self._is_closed, self._parser = True, FrameParser()
            self.stop_request()
            self.dispatcher.remove_channel(self._descriptor)
            if not self._has_reader:
                self._stream.close()
            self.reservation.release_bytes()
            self._on_close()

    def _close_after_error(self, error: Exception) -> None:
        if not isinstance(error, OSError):
            logger.exception("a scoring connection failed")
        self.close()

    def close_if_stalled(self) -> None:
        """Enforce the minimum rate of requests and replies."""
        if time.monotonic() > self._expires_at and not self._has_reader:
            self.serve_socket(may_use_reader=False)  # The low watermark may hide some.
            if time.monotonic() > self._expires_at:
                self.close()

    def send_frame(self, header: bytes, body: Sequence[bytes] = ()) -> None:
        if self._is_closed:
            return
        self._awaits_reply, self.first_bytes_at = False, math.inf
        self._stream.add_output(b"".join(encode_frame(header, body)))
        try:
            self._send_output()
        except OSError:
            self.close()

    def send_keepalive(self) -> None:
        if not (self._is_closed or self._has_reader or self._stream.unsent_bytes):
            self._stream.add_output(BARE_PREFIX)
            try:
                self._stream.send_output()
            except OSError:
                self.close()

    def _send_output(self) -> None:
        unsent_bytes = self._stream.unsent_bytes
        self._stream.send_output()
        if self._stream.unsent_bytes:
            self._record_bytes(unsent_bytes - self._stream.unsent_bytes)
        else:
            self._expires_at = math.inf
            self.reservation.release_bytes()
            self.reservation.credential_id = self._credential_id

    def _record_bytes(self, byte_count: int) -> None:
        self._expires_at = extend_deadline(self._expires_at, byte_count, time.monotonic())

    def serve_socket(self, *, may_use_reader: bool = True) -> None:
        self._has_missed_event = self._has_reader
        if self._has_reader:
            return
        stream, remaining_bytes = self._stream, _MAX_READ_BYTES
        try:
            if stream.unsent_bytes and not self._is_closed:
                self._send_output()
            while not self._is_closed:
                if remaining_bytes <= 0:
                    self.dispatcher.call_soon(self.serve_socket)
                    return
                buffer = self._parser.get_buffer()[:remaining_bytes]
                if may_use_reader and len(buffer) > _MAX_INLINE_BYTES and self._start_read(buffer):
                    self._has_reader = True
                    return
                if not (count := stream.read_into(buffer)):
                    self._set_low_watermark()
                    return
                # Tiny frames also take time.
                remaining_bytes -= max(count, _MAX_READ_BYTES // 8)
                self._record_input(count)
        except Exception as error:
            self._close_after_error(error)

    def _start_read(self, buffer: memoryview) -> bool:
        """Return whether another thread reads into `buffer`."""
        self._set_low_watermark()
        stream, finish = self._stream, functools.partial(self._finish_read, buffer)

        def read_in_turn() -> None:
            count: int | None = None
            with contextlib.suppress(OSError):
                count = stream.read_into(buffer)
            self.dispatcher.call_soon(finish_in_turn, count)

        def finish_in_turn(count: int | None) -> None:
            self._has_missed_event |= bool(count)  # A short read can leave the stream's end unread.
            finish(count)

        is_live = self._parser.body_bytes <= self.max_live_bytes
        key: AccountKey = (self._credential_id, "live" if is_live else "background")
        if self.workers.delay_read(key, read_in_turn):
            return True
        if not self.dispatcher.readers.threads or (read := stream.prepare_read(buffer)) is None:
            return False
        self.dispatcher.readers.start_read(read, lambda n: finish(stream.finish_read(buffer, n)))
        return True

    def _finish_read(self, buffer: memoryview, count: int | None) -> None:
        """`count` is None after a failure."""
        self._has_reader = False
        if self._is_closed:
            self._stream.close()
            return
        try:
            if count is None:
                raise ConnectionResetError
            if count:
                self._record_input(count)
        except Exception as error:
            self._close_after_error(error)
            return
        if count == len(buffer) or self._has_missed_event:
            self.serve_socket()
        else:
            self._set_low_watermark()

    def _set_low_watermark(self) -> None:
        """The rest of a frame then causes one event, instead of one for each TCP segment."""
        byte_count = min(self._parser.missing_bytes, _MAX_READ_BYTES // 2) - _MAX_RECORD_BYTES
        if (byte_count := max(byte_count, 1)) != self._low_watermark:
            self._low_watermark = byte_count
            set_optional_option(self._stream.socket, "SO_RCVLOWAT", byte_count)

    def _record_input(self, count: int) -> None:
        parser = self._parser
        frame = parser.record_bytes(count)
        if frame is CANCELLATION:
            if self._awaits_reply:  # Otherwise it has crossed the reply.
                self.stop_request()
                self.send_error(CallAbandonedError())
            elif not self._stream.unsent_bytes:
                self.stop_request()
                self._expires_at = math.inf
            return
        if frame is None and not parser.missing_bytes:  # The prefix is incomplete.
            return
        if self.is_skipping:
            self.is_skipping = frame is None
            return
        if self._awaits_reply or self._stream.unsent_bytes:
            raise ConnectionAbortedError("the caller sent a request before it read the last reply")
        if self.first_bytes_at == math.inf:
            self.first_bytes_at = time.monotonic()
            try:
                if parser.body_bytes > MAX_UNANNOUNCED_BYTES:
                    self.start_body(parser.body_bytes)
            except OverloadedError as error:
                self.is_skipping = True
                parser.discard_frame()
                self.send_error(error)
                return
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
