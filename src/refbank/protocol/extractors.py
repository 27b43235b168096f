"""The identity of a feature extractor that the cluster stores."""

from __future__ import annotations

import re
from pathlib import Path

from blake3 import blake3

from refbank.errors import InvalidInputError

MAX_EXTRACTOR_BYTES = 256 * 2**20
_ID_PATTERN = re.compile("onnx-blake3:([0-9a-f]{64})")


def compute_extractor_id(model: bytes | memoryview) -> str:
    return f"onnx-blake3:{blake3(model).hexdigest()}"


def get_model_digest(extractor_id: str | None) -> str | None:
    """Return the digest of the model's blob, or None if `extractor_id` is only a label."""
    return match[1] if (match := _ID_PATTERN.fullmatch(str(extractor_id))) else None


def read_model_file(path: Path) -> bytes:
    if (byte_count := path.stat().st_size) > MAX_EXTRACTOR_BYTES:
        raise InvalidInputError(
            f"the extractor {path} has {byte_count} bytes; the limit is {MAX_EXTRACTOR_BYTES}"
        )
    return path.read_bytes()
