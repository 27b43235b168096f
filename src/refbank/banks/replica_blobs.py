"""The kinds of blob that a scoring-only node may download."""

from __future__ import annotations

import re

from refbank.banks.row_changes import ROW_CHANGES_KIND
from refbank.banks.segments import read_segment_kind
from refbank.banks.shards import BASE_KIND, DELTA_KIND
from refbank.errors import InvalidInputError
from refbank.protocol.routing import Router
from refbank.storage.blobs import BlobStore

_PREFIX_BYTES = 128
_MANIFEST_OR_LEDGER_CHUNK = re.compile(rb'\{"format_version":\d+,"(part_type|entries)":')


def is_replica_blob(blobs: BlobStore, digest: str) -> bool:
    """Return whether the blob is a manifest, ledger chunk, router, base, delta or row change."""
    prefix = blobs.read_range(digest, 0, _PREFIX_BYTES)
    if digest in blobs.packs.read_index().names:  # A pack also holds contributions.
        return False
    if prefix.startswith(b"\x93NUMPY"):
        try:
            Router.decode(blobs.read(digest))
        except InvalidInputError:
            return False
        return True
    is_json = _MANIFEST_OR_LEDGER_CHUNK.match(prefix) is not None
    return is_json or read_segment_kind(prefix) in (BASE_KIND, DELTA_KIND, ROW_CHANGES_KIND)
