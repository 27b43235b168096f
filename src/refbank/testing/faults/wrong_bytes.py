"""Makes a node alter the blobs that it sends, as faulty memory or a faulty relay would."""

from __future__ import annotations

import random
from pathlib import Path
from typing import Any
from unittest import mock

from refbank.server.distribution.sender import BlobSender
from refbank.testing.faults.startup_code import install_startup_code

_MARKER_NAME = "altered"


def prepare_environment(directory: Path) -> dict[str, str]:
    """Return the environment in which a node's process calls `alter_sent_blobs` at its start."""
    code = f"from {__name__} import alter_sent_blobs\nalter_sent_blobs({str(directory)!r})\n"
    return install_startup_code(directory, code)


def alter_sent_blobs(directory: str) -> None:
    write_chunk = BlobSender._write_chunk

    async def write_altered_chunk(sender: BlobSender, writer: Any, chunk: memoryview) -> None:
        altered = bytearray(chunk)
        altered[random.randrange(len(altered))] ^= 0xFF
        Path(directory, _MARKER_NAME).touch()
        await write_chunk(sender, writer, memoryview(altered))

    mock.patch.object(BlobSender, "_write_chunk", write_altered_chunk).start()


def has_altered_blob(directory: Path) -> bool:
    return (directory / _MARKER_NAME).exists()
