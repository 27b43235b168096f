"""Builds shards again for a committed version whose own have been collected.

An index is not reproducible bit for bit, so the version's manifest cannot name the new shards. A
copy of it does, and keeps the version's digest.
"""

from __future__ import annotations

import dataclasses
import functools
from pathlib import Path

import msgspec

from refbank.banks.export import read_row_ids, read_vectors
from refbank.banks.layout import LayoutWriter
from refbank.banks.store import PartTypeStore
from refbank.protocol.manifests import Manifest, encode_manifest
from refbank.protocol.messages import PartType


def rebuild_layout(
    directory: Path, part_type: PartType, manifest: Manifest, thread_count: int
) -> str:
    """Write a router and bases from permanent blobs; return the digest of the manifest's copy."""
    store = PartTypeStore(directory)
    store.extend_history(manifest)
    read_rows = functools.partial(read_vectors, store)
    writer = LayoutWriter(store.blobs, part_type, read_rows, thread_count, keeps_disk_reserve=True)
    layout = writer.create_layout(read_row_ids(store, manifest))
    fields = {field.name: getattr(layout, field.name) for field in dataclasses.fields(layout)}
    copy = msgspec.structs.replace(
        manifest, **fields, checkpoint=(), original_digest=manifest.digest
    )
    return store.blobs.write([encode_manifest(copy)])
