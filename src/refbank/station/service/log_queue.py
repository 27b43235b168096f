"""Writes the service's log on a thread of its own, so that a stalled log delays no verdict."""

from __future__ import annotations

import contextlib
import logging
import queue
from collections.abc import Iterator
from logging.handlers import QueueListener

_MAX_QUEUED_COUNT = 10_000  # Further records are dropped.


class _QueueHandler(logging.Handler):
    """Unlike the standard library's, it leaves a record's exception to the final formatter."""

    def __init__(self) -> None:
        super().__init__()
        self.records = queue.SimpleQueue[logging.LogRecord]()

    def emit(self, record: logging.LogRecord) -> None:
        if self.records.qsize() < _MAX_QUEUED_COUNT:
            self.records.put(record)


@contextlib.contextmanager
def queue_log_records() -> Iterator[None]:
    root, handler = logging.getLogger(), _QueueHandler()
    handlers, root.handlers = root.handlers, [handler]
    listener = QueueListener(handler.records, *handlers, respect_handler_level=True)
    listener.start()
    try:
        yield
    finally:
        root.handlers = handlers
        listener.stop()
