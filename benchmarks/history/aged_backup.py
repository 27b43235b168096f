"""Writes a backup of one part type with years of small contributions, in minutes.

    python -m benchmarks.history.aged_backup DIRECTORY YEARS

Each hourly version lists 24 contributions of 2 rows. Only the first and the last version are
merged; the last one certifies all input. Those in between have the first one's rows.
"""

import os
import sys
import time
from pathlib import Path
from unittest.mock import patch

import msgspec
import numpy as np

from refbank.banks.backup import BackupEntry, BackupIndex, write_backup_index
from refbank.banks.merging import build_draft
from refbank.banks.row_changes import replay_row_changes, write_row_changes
from refbank.banks.store import PartTypeStore
from refbank.protocol.ledger import (
    LEDGER_FORMAT_VERSION,
    Contribution,
    LedgerChunk,
    LedgerEntry,
    Receipt,
    compute_contribution_id,
)
from refbank.protocol.manifests import encode_manifest
from refbank.protocol.messages import DEFAULT_EPSILON, PartType
from refbank.storage.directories import LocalDirectory
from refbank.vectors import compute_vectors_digest

STATION_COUNT = 24
HOURS_PER_YEAR = 8760
PART_TYPE = PartType(
    name="p",
    dimension=8,
    capacity=2000,
    extractor_id=None,
    epsilon=DEFAULT_EPSILON,
    shard_count=1,
    group="main",
)


def create_contribution(store, vectors, station_id, sequence, acknowledged_at):
    digest = compute_vectors_digest(vectors)
    receipt = Receipt(
        contribution_id=compute_contribution_id("p", station_id, digest),
        part_type="p",
        station_id=station_id,
        sequence=sequence,
        digest=digest,
        row_count=len(vectors),
        acknowledged_at=acknowledged_at,
    )
    return Contribution(receipt=receipt, blob=store.write_contribution(vectors), residual_radius=0)


def write_unmerged_version(store, head, row_ids, contributions):
    entries, vector_count = [], head.vector_count
    for contribution in contributions:
        entries.append(LedgerEntry(contribution=contribution, first_vector_id=vector_count))
        vector_count += contribution.receipt.row_count
    chunk = LedgerChunk(format_version=LEDGER_FORMAT_VERSION, entries=entries, retractions=())
    manifest = msgspec.structs.replace(
        head,
        version=head.version + 1,
        previous_digest=head.digest,
        created_at=contributions[-1].receipt.acknowledged_at,
        contribution_count=head.contribution_count + len(entries),
        vector_count=vector_count,
        ledger=store.blobs.write([msgspec.json.encode(chunk)]),
        row_changes=write_row_changes(store.blobs, head, row_ids, row_ids[:0], row_ids[:0]),
    )
    return store.read_manifest(store.blobs.write([encode_manifest(manifest)]))


def write_aged_backup(directory, years):
    store, rng = PartTypeStore(directory / "part-types" / "p"), np.random.default_rng(0)
    hour_count = round(years * HOURS_PER_YEAR)
    started_at = time.time() - 3600 * (hour_count + 1)

    def create_contributions(hour, row_count):
        arrays = rng.standard_normal((STATION_COUNT, row_count, PART_TYPE.dimension), np.float32)
        return [
            create_contribution(store, vectors, f"s{index}", hour, started_at + 3600 * hour)
            for index, vectors in enumerate(arrays)
        ]

    def merge_version(base, version, contributions, **options):
        arguments = (base, version, contributions, (), [], time.time(), 2)
        return build_draft(store.directory, PART_TYPE, *arguments, **options)

    with patch.object(os, "fsync", lambda _: None):
        head = merge_version(None, 1, create_contributions(0, 200))
        row_ids = replay_row_changes(store.blobs, head)
        for hour in range(1, hour_count + 1):
            head = write_unmerged_version(store, head, row_ids, create_contributions(hour, 2))
            store.extend_history(head)
        head = merge_version(head, head.version + 1, [], recompute=True)
    entry = BackupEntry(part_type=PART_TYPE, version=head.version, digest=head.digest)
    write_backup_index(
        LocalDirectory(directory), BackupIndex(created_at=time.time(), entries=(entry,))
    )


if __name__ == "__main__":
    write_aged_backup(Path(sys.argv[1]), float(sys.argv[2]))
