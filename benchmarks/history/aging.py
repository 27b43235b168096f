"""How a part type's age affects scoring, uploads, memory, listings, backups and refills.

    python -m benchmarks.history.aging DIRECTORY [--years 0 1 5] [--without-transfers]

DIRECTORY keeps the generated histories for later runs: 1 GB and 240,000 files for each year. One
node loads each as an upgrade from a release without packs would leave it. Its backup is then
restored into three nodes, of which one loses its disk. Finally, a station's year is retracted.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import numpy as np
import psutil

from benchmarks.history.aged_backup import PART_TYPE, write_aged_backup
from refbank.testing import LocalCluster
from refbank.testing.directories import find_part_type_directory

VERSION_COUNT = 30
MAX_LOOSE_COUNT = 2600


def run_command(cluster, *arguments):
    """Return the command's duration in seconds."""
    started_at = time.monotonic()
    command = [sys.executable, "-m", "refbank", *arguments, "--config", cluster.client_config_path]
    subprocess.run(command, check=True, capture_output=True)
    return round(time.monotonic() - started_at, 2)


def get_blob_directory(directory):
    return find_part_type_directory(directory, "p") / "blobs"


def load_loose_blobs(cluster, source):
    """Hard links replace the upload of each blob. Return the seconds until they are packed."""
    target = get_blob_directory(cluster.get_data_directory(0))
    target.mkdir(parents=True)
    for name in os.listdir(blob_directory := get_blob_directory(source)):
        os.link(f"{blob_directory}/{name}", f"{target}/{name}")
    run_command(cluster, "restore", source)
    started_at = time.monotonic()
    time.sleep(15)
    while (target / "packs").exists() and len(os.listdir(target)) > MAX_LOOSE_COUNT:
        time.sleep(5)
    return round(time.monotonic() - started_at)


def measure_versions(cluster, first_sequence):
    client, scorer, rng = (
        cluster.create_client(),
        cluster.create_client(),
        np.random.default_rng(first_sequence),
    )
    node, stopping = psutil.Process(cluster.get_process_id(0)), threading.Event()
    patches = rng.standard_normal((800, PART_TYPE.dimension), np.float32)
    latencies, upload_seconds, resident_mib = [], [], []

    def score_continuously():
        while not stopping.wait(0.02):
            started_at = time.monotonic()
            scorer.score_patches("p", patches)
            latencies.append(1000 * (time.monotonic() - started_at))

    (thread := threading.Thread(target=score_continuously)).start()
    time.sleep(5)
    latencies.clear()
    for index in range(VERSION_COUNT):
        vectors = rng.standard_normal((32, PART_TYPE.dimension), np.float32)
        started_at = time.monotonic()
        receipt = client.submit_contribution(
            "p", vectors, station_id="s1", sequence=first_sequence + index
        )
        upload_seconds.append(time.monotonic() - started_at)
        client.wait_until_published(receipt)
        time.sleep(1)
        resident_mib.append(node.memory_info().rss >> 20)
    stopping.set()
    thread.join()
    started_at = time.monotonic()
    client.list_contributions("p", limit=10)
    return {
        "listing_call_seconds": round(time.monotonic() - started_at, 3),
        "scoring_p99_ms": round(np.percentile(latencies, 99), 1),
        "scoring_max_ms": round(max(latencies), 1),
        "upload_median_seconds": round(np.median(upload_seconds), 3),
        "upload_max_seconds": round(max(upload_seconds), 3),
        "resident_mib": [min(resident_mib), max(resident_mib)],
        "listing_seconds": run_command(cluster, "contributions", "list", "p", "--limit", "10"),
    }


def measure_retraction(client):
    """Retract one station's last year."""
    records = client.find_contributions("p", station_pattern="s3", since=time.time() - 365 * 86400)
    ids = [record.receipt.contribution_id for record in records]
    first_version, started_at = client.get_manifest("p").version, time.monotonic()
    client.retract_contributions("p", ids, reason="benchmark")
    recording_seconds = round(time.monotonic() - started_at, 1)
    return {
        "retraction_count": len(ids),
        "recording_seconds": recording_seconds,
        "retraction_version_count": client.wait_until_retracted("p", ids) - first_version,
        "retraction_seconds": round(time.monotonic() - started_at, 1),
    }


def measure_refill(directory, backup):
    with LocalCluster(directory, 3, "etcd") as cluster:
        restore_seconds, client = run_command(cluster, "restore", backup), cluster.create_client()
        cluster.kill_node(2)
        shutil.rmtree(cluster.get_data_directory(2))
        while client.get_status().nodes[2].live:
            time.sleep(0.2)
        started_at = time.monotonic()
        cluster.start_node(2)
        while not all(node.admitted for node in client.get_status().nodes):
            time.sleep(0.5)
        paths = list(get_blob_directory(cluster.get_data_directory(2)).rglob("*"))
        report = {
            "restore_seconds": restore_seconds,
            "refill_seconds": round(time.monotonic() - started_at, 1),
            "file_count": len(paths),
            "megabytes": sum(path.stat().st_size for path in paths) // 10**6,
        }
        return report | measure_retraction(client)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--years", type=int, nargs="+", default=[0, 1, 5])
    parser.add_argument("--without-transfers", action="store_true", help="no backup or refill")
    options = parser.parse_args()
    for years in options.years:
        if not ((source := options.directory / f"y{years}") / "backup-index").exists():
            write_aged_backup(source, years)
        with tempfile.TemporaryDirectory(dir=options.directory) as path:
            with LocalCluster(Path(path, "single"), 1) as cluster:
                report = {"years": years, "packed_after_seconds": load_loose_blobs(cluster, source)}
                print(json.dumps(report | measure_versions(cluster, 10**7)), flush=True)
                cluster.kill_node(0)
                cluster.start_node(0)
                cluster.wait_until_ready()
                report = {"years": years, "is_restarted": True}
                print(json.dumps(report | measure_versions(cluster, 10**8)), flush=True)
                if options.without_transfers:
                    continue
                report = {"backup_seconds": run_command(cluster, "backup", Path(path, "backup"))}
            report |= measure_refill(Path(path, "three"), Path(path, "backup"))
            print(json.dumps({"years": years} | report), flush=True)


if __name__ == "__main__":
    main()
