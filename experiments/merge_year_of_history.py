"""A version's cost with a 2M-row bank after 300 million vectors; see journal/coreset-state.md.

    python -m experiments.merge_year_of_history

Scoring that many vectors takes hours, so other stations repeat the first 2.88M, of 4 dimensions,
and their scores are computed once. Everything else is the product's code. It writes 7 GB.
"""

import itertools
import time
from pathlib import Path
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from benchmarks.history.storage import LocalPublisher
from refbank.banks import merging
from refbank.search import search_indexes

COPIES_PER_VERSION, VERSION_COUNT = 2, 52


def main():
    rng, sequences = np.random.default_rng(0), itertools.count()
    publisher = LocalPublisher(4, 2_000_000, 2, 4)
    store = publisher.store

    def create_contribution(vectors):
        return publisher.create_contribution(vectors, 0, next(sequences))

    def copy_contribution(contribution, station_id):
        identity = {"station_id": station_id, "contribution_id": str(next(sequences))}
        return replace(contribution, receipt=replace(contribution.receipt, **identity))

    def measure_version():
        """Merge 96,000 vectors, of which 1,000 are new, as in a long stationary history."""
        vectors = np.vstack([history[0, :95_000], rng.standard_normal((1000, 4), np.float32)])
        base, contribution = publisher.head, create_contribution(vectors)
        Path("/proc/self/clear_refs").write_text("5")
        started_at = time.process_time()
        publisher.publish_version([contribution])
        head, status = publisher.head, Path("/proc/self/status").read_text()
        sizes = [
            store.blobs.get_path(d).stat().st_size for d in {*head.checkpoint} - {*base.checkpoint}
        ]
        print(
            f"history={base.vector_count} cpu_seconds={time.process_time() - started_at:.1f} "
            f"peak_kib={status.split('VmHWM:')[1].split()[0]} checkpoint_bytes={sum(sizes)} "
            f"manifest_bytes={store.blobs.get_path(head.digest).stat().st_size}",
            flush=True,
        )

    history = rng.standard_normal((24, 120_000, 4), np.float32)
    originals = [create_contribution(vectors) for vectors in history]
    publisher.publish_version(originals)
    for _ in range(3):
        measure_version()
    indexes = merging.load_indexes(store.blobs, publisher.head.shards, publisher.head.dimension, 4)
    scores = search_indexes(indexes, history.reshape(-1, 4), thread_count=4)
    scores = [np.tile(values, COPIES_PER_VERSION) for values in scores]
    with patch.object(merging, "score_vectors", lambda *_: scores):
        for _ in range(VERSION_COUNT):
            version = publisher.head.version + 1
            copies = [
                copy_contribution(contribution, f"copy-{version}-{index}")
                for index in range(COPIES_PER_VERSION)
                for contribution in originals
            ]
            publisher.head = merging.build_draft(
                store.directory, publisher._part_type, publisher.head, version, copies, (), (), 0, 4
            )
    scores.clear()
    store.extend_history(publisher.head)
    for _ in range(3):
        measure_version()


if __name__ == "__main__":
    main()
