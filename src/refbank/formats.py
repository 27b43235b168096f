"""Refusal of stored data whose format version this release does not know."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any, TypeVar

import msgspec

from refbank.errors import InvalidInputError

T = TypeVar("T")

# What msgspec raises for malformed input, invalid UTF-8 in a string, and deep nesting.
DECODE_ERRORS = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)


class FormatHeader(msgspec.Struct):
    """The one field that all versions of a stored record have."""

    format_version: int


def check_format_version(found: int, expected: int | tuple[int, ...], description: str) -> None:
    if found not in (expected if isinstance(expected, tuple) else [expected]):
        raise InvalidInputError(
            f"{description} has format_version={found}; this release reads only {expected}"
        )


def decode_record(
    encoded: bytes | memoryview,
    record_type: type[T],
    expected_version: int | tuple[int, ...],
    description: str,
    decode: Callable[..., Any] = msgspec.json.decode,
) -> T:
    """Check `format_version` before the other fields, which another version may have changed."""
    try:
        header = decode(encoded, type=FormatHeader)
        check_format_version(header.format_version, expected_version, description)
        record: T = decode(encoded, type=record_type)
    except DECODE_ERRORS as error:
        raise InvalidInputError(f"{description} is malformed: {error}") from error
    return record
