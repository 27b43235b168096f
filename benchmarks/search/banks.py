"""Banks as a node holds them: merged over several versions, then stored and loaded as shards."""

import tempfile
from pathlib import Path

import numpy as np

from benchmarks.merging.coreset_workloads import CertifiedBank
from refbank.banks.layout import LayoutWriter
from refbank.banks.shards import load_shard
from refbank.protocol.messages import DEFAULT_EPSILON, PartType
from refbank.storage.blobs import BlobStore

INPUT_RATIOS = (1.0, 1.2, 1.25)  # of the capacity: the vectors merged up to each version
CONTRIBUTION_ROWS = 16_384
SHARD_COUNT = 2


def merge_versions(vectors, thread_count):
    """Return the bank's row indices in each version."""
    capacity = round(len(vectors) / INPUT_RATIOS[-1])
    bank, versions = CertifiedBank(vectors, capacity, thread_count), []
    for ratio in INPUT_RATIOS:
        bank.merge_version(round(ratio * capacity), CONTRIBUTION_ROWS)
        versions.append(bank.state.get_member_ids())
    return np.array(versions)


def load_shards(vectors, versions):
    """Publish the `versions` in turn, and return the indexes of the last one's shards."""
    part_type = PartType(
        name="benchmark",
        dimension=vectors.shape[1],
        capacity=len(versions[0]),
        shard_count=SHARD_COUNT,
        extractor_id=None,
        epsilon=DEFAULT_EPSILON,
        group="main",
    )
    with tempfile.TemporaryDirectory() as directory:
        blobs = BlobStore(Path(directory))
        layout, shards = None, [None] * SHARD_COUNT
        for row_ids in versions:
            writer = LayoutWriter(blobs, part_type, vectors.__getitem__, 1)
            if layout is None:
                layout = writer.create_layout(row_ids)
            else:
                shard_ids = [shard.index.get_row_ids() for shard in shards]
                old_ids = np.concatenate(shard_ids)
                changes = np.setdiff1d(row_ids, old_ids), np.setdiff1d(old_ids, row_ids)
                layout = writer.update_layout(layout, shard_ids, row_ids, *changes)
            del writer
            shards = [load_shard(blobs, *pair) for pair in zip(layout.shards, shards, strict=True)]
    return [shard.index for shard in shards]
