"""A node's `GrantQueue`, with its lock, its timer and the senders that it knows."""

from __future__ import annotations

import logging
import threading
import time
from collections import OrderedDict
from collections.abc import Callable, Hashable

from refbank.server.scoring.grant_queue import TICK_SECONDS, GrantQueue
from refbank.server.scoring.tickets import Sender

_MAX_SENDER_COUNT = 2**15

logger = logging.getLogger(__name__)


class Grants:
    """Every method is thread-safe."""

    def __init__(self, has_search_room: Callable[[int, int], bool]) -> None:
        self._queue, self._lock = GrantQueue(has_search_room), threading.Lock()
        self._senders: OrderedDict[Hashable, Sender] = OrderedDict()  # least recently used first
        self._needs_ticks, self._is_stopped = threading.Event(), False
        self._thread = threading.Thread(target=self._run_ticks, name="grants", daemon=True)

    def start(self) -> None:
        self._thread.start()

    def stop(self) -> None:
        self._is_stopped = True
        self._needs_ticks.set()

    def __enter__(self) -> GrantQueue:
        """Lock the queue. Read the time for its methods only afterwards."""
        self._lock.acquire()
        return self._queue

    def __exit__(self, *_: object) -> None:
        if self._queue.needs_ticks and not self._needs_ticks.is_set():
            self._needs_ticks.set()
        self._lock.release()

    def find_sender(self, key: Hashable, round_trip_seconds: float) -> Sender:
        with self._lock:
            self._senders[key] = sender = self._senders.pop(key, None) or Sender()
            sender.round_trip_seconds = min(sender.round_trip_seconds, round_trip_seconds)
            if len(self._senders) > _MAX_SENDER_COUNT:
                self._senders.popitem(last=False)
        return sender

    def _run_ticks(self) -> None:
        while self._needs_ticks.wait() and not self._is_stopped:
            time.sleep(TICK_SECONDS)
            try:
                with self as queue:
                    queue.run_tick(time.monotonic())
                    if not (queue.needs_ticks or self._is_stopped):
                        self._needs_ticks.clear()
            except Exception:
                logger.exception("a tick of the grant queue failed")
