"""The calls that store and fetch a part type's ONNX extractor."""

from __future__ import annotations

import asyncio
from pathlib import Path

from refbank.client.calls.versions import VersionCalls
from refbank.errors import NotFoundError
from refbank.protocol.connection import DEFAULT_TIMEOUT_SECONDS as TIMEOUT
from refbank.protocol.connection import format_path
from refbank.protocol.extractors import get_model_digest, read_model_file
from refbank.protocol.messages import PartType


class ExtractorCalls(VersionCalls):
    async def store_extractor(
        self, part_type: str, model_path: Path | str, *, timeout_seconds: float = TIMEOUT
    ) -> None:
        """Store the model whose digest is the part type's `extractor_id`. It may be repeated.

        The timeout restarts while the upload advances.
        Create the part type with the `dimension` and `extractor_id` of
        `refbank.images.extractor.Extractor.from_file(model_path)`.
        """
        await self._connection.request_bytes(
            "PUT",
            format_path(part_type, "extractor"),
            timeout_seconds,
            restart_timeout_on_progress=True,
            chunks=[await asyncio.to_thread(read_model_file, Path(model_path))],
        )

    async def download_extractor(
        self, part_type: str, *, timeout_seconds: float = TIMEOUT
    ) -> bytes:
        """Return the ONNX model, after checking it against the part type's `extractor_id`."""
        item = await self._request("GET", format_path(part_type), PartType, timeout_seconds)
        if (digest := get_model_digest(item.extractor_id)) is None:
            raise NotFoundError(f"part_type={part_type!r} was created without an extractor")
        pages: list[bytes] = []
        path = format_path(part_type, "extractor")
        await self._download_pages(path, digest, pages.append, timeout_seconds)
        return b"".join(pages)
