"""Measures how long a retraction's reply waits for a backup follower, and what a pass costs.

    python -m benchmarks.history.backup_follower DIRECTORY PART_TYPE_COUNT

One node with SQLite has that many part types, of which one has versions.
"""

import asyncio
import sys
import time
from pathlib import Path

import msgspec
import numpy as np

from refbank.cli.backup_pass import BackupPass
from refbank.server.cluster import keys
from refbank.storage.directories import LocalDirectory
from refbank.storage.sqlite_store import SqliteStore
from refbank.testing import LocalCluster
from refbank.testing.backup_follower import run_backup_follower

RETRACTION_COUNT = 20


async def copy_part_type(cluster_directory, part_type, part_type_count):
    """Write to the store directly, since creating thousands one by one takes half an hour."""
    store = SqliteStore((cluster_directory / "metadata.sqlite").absolute())
    for name in (f"p{index}" for index in range(1, part_type_count)):
        copy = msgspec.structs.replace(part_type, name=name, part_type_id=name)
        puts = {keys.PART_TYPES + name: msgspec.json.encode(copy), keys.CATALOG_CHANGED: b"1"}
        await store.transact(puts=puts)
    await store.close()


def upload_rows(client, sequence):
    rows = np.random.default_rng(sequence).standard_normal((100, 16))
    return client.submit_contribution(
        "p0", rows, station_id="s", sequence=sequence, skip_review=True
    )


def measure_retractions(client, label, receipts):
    seconds, backed_up_count = [], 0
    for receipt in receipts:
        time.sleep(np.random.uniform(0.1, 0.3))  # any phase of the follower's poll
        started_at = time.monotonic()
        reply = client.retract_contribution("p0", receipt.contribution_id, reason="benchmark")
        seconds.append(time.monotonic() - started_at)
        backed_up_count += bool(reply.is_backed_up)
    print(
        f"{label}: median {np.median(seconds):.3f} s, max {max(seconds):.3f} s, "
        f"{backed_up_count} of {len(seconds)} backed up"
    )


def main():
    directory, part_type_count = Path(sys.argv[1]), int(sys.argv[2])
    with LocalCluster(directory / "cluster", 1) as cluster:
        client, config = cluster.create_client(), cluster.client_config_path
        part_type = client.create_part_type("p0", 16, 10_000)
        asyncio.run(copy_part_type(directory / "cluster", part_type, part_type_count))
        receipts = [upload_rows(client, index) for index in range(6 * RETRACTION_COUNT + 1)]
        client.wait_until_published(receipts[-1])
        for index in range(3):
            measure_retractions(client, "no follower", receipts[2 * index : -1 : 6])
            started_at = time.monotonic()
            with run_backup_follower(directory / "backup", config) as follower:
                print(f"start of the follower: {time.monotonic() - started_at:.1f} s")
                measure_retractions(client, "follower", receipts[2 * index + 1 : -1 : 6])
                follower.terminate()
                follower.wait()
        for index in range(3):
            client.wait_until_published(upload_rows(client, len(receipts) + index))
            started_at = time.monotonic()
            options = {"follower_id": "benchmark", "compares_all": False}
            BackupPass(
                client, LocalDirectory(directory / "backup"), config, **options
            ).update_backup()
            print(f"pass after one version: {time.monotonic() - started_at:.2f} s")


if __name__ == "__main__":
    main()
