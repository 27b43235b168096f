"""The messages of a resumable upload, whose body a node stages piece by piece."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Annotated

import msgspec
from blake3 import blake3
from msgspec import Meta

from refbank.errors import RefbankError

MAX_PIECE_BYTES = 16 * 2**20
# The client can send the request elsewhere, so a node with a slow link may refuse it.
HAS_OTHER_NODES_HEADER = "Refbank-Has-Other-Nodes"
REMOVED_NODE_MESSAGE = "has been removed from the cluster"
SLOW_LINK_MESSAGE = "has a slow link; use another node"

UploadId = Annotated[str, Meta(pattern=r"^[0-9a-f]{64}-[1-9][0-9]{0,9}$")]
NodeUrl = Annotated[str, Meta(max_length=1000)]


class IncompleteUploadError(RefbankError):
    """No reachable node has all bytes of the upload. Send its pieces, then repeat the request."""

    code = "incomplete_upload"
    http_status = 409


class UploadQuery(msgspec.Struct, frozen=True, kw_only=True):
    """Names staged bytes that replace a request's body."""

    upload_id: UploadId | None = None
    holder_url: NodeUrl | None = None


class PieceQuery(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    upload_id: UploadId
    offset: Annotated[int, Meta(ge=0)]
    holder_url: NodeUrl | None = None


class UploadState(msgspec.Struct, frozen=True, kw_only=True):
    holder_url: str  # the node that stages the bytes
    received_bytes: int  # the offset of the next piece


def compute_upload_id(chunks: Sequence[bytes | memoryview]) -> str:
    """Return the BLAKE3 digest of the body and its size, joined by a hyphen."""
    hasher = blake3()
    for chunk in chunks:
        hasher.update(chunk)
    return f"{hasher.hexdigest()}-{sum(map(len, chunks))}"


def parse_upload_size(upload_id: str) -> int:
    return int(upload_id.partition("-")[2])
