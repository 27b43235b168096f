"""Stated limits, and validation of names."""

import re
from typing import TypeGuard

from refbank.errors import InvalidInputError

MAX_CONTRIBUTION_BYTES = 256 * 2**20
MAX_CONTRIBUTION_ROW_COUNT = 2**22
MAX_SCORE_BYTES = 64 * 2**20
MAX_SCORE_PATCH_COUNT = 2**18
MAX_JSON_BYTES = 2**20
MAX_CAPACITY = 50_000_000
MAX_CREDENTIAL_PART_TYPE_COUNT = 64  # The token lists them, and must fit in an HTTP header.
MAX_PART_TYPE_COUNT = 5000  # of a cluster, with the retired ones; see journal/many-part-types.md
MAX_SHARED_CALIBRATION_BYTES = MAX_CONTRIBUTION_BYTES
MAX_SHARED_CALIBRATION_COUNT = 16  # of a part type
MAX_VOTER_COUNT = 7
MAX_SHARD_COUNT = 256
MAX_SEQUENCE = 2**63 - 1
MAX_TEXT_LENGTH = 1000
MAX_WAIT_SECONDS = 10.0
PAGE_SIZE = 10_000
DOWNLOAD_PAGE_BYTES = 16 * 2**20
UPLOAD_PAGE_BYTES = 32 * 2**20

_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}")
_DIGEST_PATTERN = re.compile(r"[0-9a-f]{64}")


def is_valid_name(value: object) -> TypeGuard[str]:
    return isinstance(value, str) and _NAME_PATTERN.fullmatch(value) is not None


def validate_name(value: object, parameter: str) -> str:
    """Return `value` if it is safe as one segment of a path, URL or metadata key."""
    if not is_valid_name(value):
        raise InvalidInputError(
            f"{parameter}={value!r:.80} is not a valid name; expected 1 to 64 ASCII letters, "
            "digits, '.', '_' or '-', starting with a letter or digit"
        )
    return str.__str__(value)  # msgspec encodes no subclass, such as numpy.str_.


def validate_digest(value: str, parameter: str = "digest") -> str:
    if not _DIGEST_PATTERN.fullmatch(value):
        raise InvalidInputError(f"{parameter}={value!r:.80}; expected 64 lowercase hex digits")
    return value
