"""Writes records as CSV in which no spreadsheet takes a text for a formula."""

from __future__ import annotations

import csv
import io
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta

import msgspec

_FORMULA_PREFIXES = tuple("=+-@\uff1d\uff0b\uff0d\uff20")  # with the full-width forms
_EPOCH = datetime.fromtimestamp(0, UTC)
_MAX_UNIX_SECONDS = 2**36


def _format_cell(name: str, value: object) -> object:
    """An apostrophe is added to one too, so that a program can remove each first apostrophe."""
    is_time = name == "hour" or name.endswith("_at")
    if is_time and isinstance(value, int | float) and 0 <= value <= _MAX_UNIX_SECONDS:
        moment = _EPOCH + timedelta(seconds=value)
        return moment.isoformat(timespec="milliseconds").replace("+00:00", "Z")
    if isinstance(value, str) and value.lstrip().startswith((*_FORMULA_PREFIXES, "'")):
        return f"'{value}"
    return " ".join(map(str, value)) if isinstance(value, tuple) else value


def encode_csv(record_type: type[msgspec.Struct], records: Iterable[msgspec.Struct]) -> bytes:
    """Return UTF-8 with a header line. Each text is quoted, and times are in ISO 8601."""
    names, buffer = record_type.__struct_fields__, io.StringIO(newline="")
    csv.writer(buffer).writerow(names)
    csv.writer(buffer, quoting=csv.QUOTE_NONNUMERIC).writerows(
        map(_format_cell, names, msgspec.structs.astuple(record)) for record in records
    )
    return buffer.getvalue().encode()
