"""Structured logs: one JSON object a line on standard error."""

from __future__ import annotations

import logging
from datetime import UTC, datetime

import msgspec
from aiohttp.http import HttpProcessingError


class JsonFormatter(logging.Formatter):
    """A record's `extra={"fields": ...}`, a dict or a struct, becomes top-level keys."""

    def __init__(self, source_id: str, source_key: str = "node_id") -> None:
        super().__init__()
        self._source = {source_key: source_id}

    def format(self, record: logging.LogRecord) -> str:
        entry = {
            "time": datetime.fromtimestamp(record.created, UTC),
            "level": record.levelname.lower(),
            **self._source,
            "message": record.getMessage(),
            **msgspec.to_builtins(getattr(record, "fields", {})),
        }
        if record.exc_info and isinstance(record.exc_info[1], HttpProcessingError):
            # Its text quotes the malformed line, which may be the Authorization header.
            entry["error"] = "malformed HTTP request"
        elif record.exc_info:
            entry["traceback"] = self.formatException(record.exc_info)
        return msgspec.json.encode(entry).decode()


def configure_logging(source_id: str, source_key: str = "node_id") -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(source_id, source_key))
    logging.basicConfig(level=logging.WARNING, handlers=[handler], force=True)
    logging.getLogger("refbank").setLevel(logging.INFO)
