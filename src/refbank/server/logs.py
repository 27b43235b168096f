"""Structured logs: one JSON object a line on standard error."""

from __future__ import annotations

import logging
from datetime import UTC, datetime

import msgspec
from aiohttp.http import HttpProcessingError


class JsonFormatter(logging.Formatter):
    """A record's `extra={"fields": ...}`, a dict or a struct, becomes top-level keys."""

    def __init__(self, node_id: str) -> None:
        super().__init__()
        self._node_id = node_id

    def format(self, record: logging.LogRecord) -> str:
        entry = {
            "time": datetime.fromtimestamp(record.created, UTC),
            "level": record.levelname.lower(),
            "node_id": self._node_id,
            "message": record.getMessage(),
            **msgspec.to_builtins(getattr(record, "fields", {})),
        }
        if record.exc_info and isinstance(record.exc_info[1], HttpProcessingError):
            # Its text quotes the malformed line, which may be the Authorization header.
            entry["error"] = "malformed HTTP request"
        elif record.exc_info:
            entry["traceback"] = self.formatException(record.exc_info)
        return msgspec.json.encode(entry).decode()


def configure_logging(node_id: str) -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(node_id))
    logging.basicConfig(level=logging.WARNING, handlers=[handler], force=True)
    logging.getLogger("refbank").setLevel(logging.INFO)
