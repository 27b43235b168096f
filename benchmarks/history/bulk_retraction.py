"""How long new contributions wait while one station's whole history is retracted.

    python -m benchmarks.history.bulk_retraction DIRECTORY [--capacity 2000000] [--age 25]

24 stations have contributed `--age` times the capacity, 2,304 rows at a time. The rows have 16
dimensions, so that 50M of them take 4 GB in DIRECTORY, which keeps them for later runs. The rows
after the first 6 capacities lie inside their components: they fill the bank rows' cells, which a
retraction rescores, but evict few rows, which would make the generation take hours.
"""

import argparse
import json
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import patch

import msgspec
import numpy as np

from benchmarks.history.aged_backup import PART_TYPE, STATION_COUNT, create_contribution
from benchmarks.history.aging import load_loose_blobs
from refbank.banks.backup import BackupEntry, BackupIndex, write_backup_index
from refbank.banks.merging import build_draft
from refbank.banks.store import PartTypeStore
from refbank.storage.directories import LocalDirectory
from refbank.system.cores import count_available_cores
from refbank.testing import LocalCluster

DIMENSION, COMPONENT_COUNT, LOCAL_RANK = 16, 1024, 6
HOURLY_ROW_COUNT = 2304
RNG = np.random.default_rng(0)
MEANS = RNG.standard_normal((COMPONENT_COUNT, DIMENSION), np.float32)
BASES = 0.1 * RNG.standard_normal((COMPONENT_COUNT, LOCAL_RANK, DIMENSION), np.float32)


def sample_rows(rng, spread=1.0):
    components = rng.integers(COMPONENT_COUNT, size=HOURLY_ROW_COUNT)
    coefficients = rng.standard_normal((HOURLY_ROW_COUNT, LOCAL_RANK), np.float32)
    return MEANS[components] + spread * np.einsum("ir,ird->id", coefficients, BASES[components])


def write_history(directory, capacity, age):
    """Each version adds half of the history so far, from one to four capacities."""
    part_type = msgspec.structs.replace(PART_TYPE, dimension=DIMENSION, capacity=capacity)
    store = PartTypeStore(directory / "part-types" / "p")
    head = store.read_manifest(stored[1]) if (stored := store.history.get_head()) else None
    while (count := head.vector_count if head else 0) < age * capacity:
        stop = min(count + np.clip(count // 2, capacity, 4 * capacity), age * capacity)
        started_at, rng = time.monotonic(), np.random.default_rng(count)
        spread = 1.0 if count < 6 * capacity else 0.6
        hours = (int(n) // (STATION_COUNT * HOURLY_ROW_COUNT) for n in (count, stop))
        with patch.object(os, "fsync", lambda _: None):
            contributions = [
                create_contribution(store, sample_rows(rng, spread), f"s{i}", hour + 1, time.time())
                for hour in range(next(hours), next(hours) + 1)
                for i in range(STATION_COUNT)
            ]
        arguments = (head, head.version + 1 if head else 1, contributions, (), [], time.time())
        previous = head.list_recomputable_blobs() if head else ()
        head = build_draft(store.directory, part_type, *arguments, count_available_cores())
        store.append_version(head)
        for digest in set(previous).difference(head.list_blobs()):
            store.blobs.delete(digest)
        print(f"{head.vector_count} rows, {time.monotonic() - started_at:.0f} s", flush=True)
    entry = BackupEntry(part_type=part_type, version=head.version, digest=head.digest)
    write_backup_index(
        LocalDirectory(directory), BackupIndex(created_at=time.time(), entries=(entry,))
    )


def measure_retraction(client, station_id):
    rng, publication_seconds = np.random.default_rng(1), []
    records = client.find_contributions("p", station_pattern=station_id)
    ids = [record.receipt.contribution_id for record in records]
    first_version, started_at = client.get_manifest("p").version, time.monotonic()
    client.retract_contributions("p", ids, reason="benchmark")
    recording_seconds = time.monotonic() - started_at

    def wait_until_retracted():
        return client.wait_until_retracted("p", ids), time.monotonic()

    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(wait_until_retracted)
        while not waiting.done():
            submitted_at, sequence = time.monotonic(), len(publication_seconds)
            receipt = client.submit_contribution(
                "p", sample_rows(rng), station_id="new", sequence=sequence, timeout_seconds=7200
            )
            client.wait_until_published(receipt, 7200)
            publication_seconds.append(round(time.monotonic() - submitted_at))
            time.sleep(5)
    last_version, ended_at = waiting.result()
    return {
        "contribution_count": len(ids),
        "recording_seconds": round(recording_seconds, 1),
        "retraction_seconds": round(ended_at - started_at),
        "version_count": last_version - first_version,
        "publication_seconds": publication_seconds,
        "certified_factor": client.get_manifest("p").certified_factor,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--capacity", type=int, default=2_000_000)
    parser.add_argument("--age", type=int, default=25)
    parser.add_argument("--station-id", default="s3", help="or a pattern, such as 's1?'")
    options = parser.parse_args()
    source = options.directory / f"history-{options.capacity}-{options.age}"
    if not (source / "backup-index").exists():
        write_history(source, options.capacity, options.age)
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as path,
        LocalCluster(Path(path), 1) as cluster,
    ):
        load_loose_blobs(cluster, source)
        print(json.dumps(measure_retraction(cluster.create_client(), options.station_id)))


if __name__ == "__main__":
    main()
