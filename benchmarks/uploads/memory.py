"""Peak memory and time of one station-hour, and the latency of inspections during its sync.

    python -m benchmarks.uploads.memory [--patch-count 5760000] [--empty-bank]

The station needs about 1.05 kB of temporary disk space for each patch. The cluster runs in other
processes, so the peak resident size is that of the station, the client and the generator.
"""

import argparse
import json
import resource
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np

from refbank import Station
from refbank.simulation.mixture import PROFILES, Mixture
from refbank.testing import LocalCluster

BATCH_SIZE = 57_600
PART_INTERVAL_SECONDS = 0.5


def measure_inspections(station, part, is_done):
    """Inspect two parts a second until `is_done(timeout_seconds)`; summarize the latencies."""
    latencies, refusal_count = [], 0
    while not is_done(PART_INTERVAL_SECONDS):
        started_at = time.perf_counter()
        refusal_count += station.inspect_part(part).outcome == "not_inspected"
        latencies.append(1000 * (time.perf_counter() - started_at))
    quantiles = np.quantile(latencies or [np.nan], [0.5, 0.99, 1]).round(1).tolist()
    return {"count": len(latencies), "refused": refusal_count, "p50_p99_max_ms": quantiles}


def run_benchmark(client, station, mixture, options):
    report, part = {}, mixture.sample_image(0, 10**6)
    if not options.empty_bank:
        vectors = [mixture.sample_patches(options.capacity // 2, index, 0) for index in range(1, 9)]
        client.wait_until_published(
            client.submit_contribution("part", np.concatenate(vectors), station_id="x", sequence=1)
        )
        parts = (mixture.sample_image(0, 10**5 + i) for i in range(99))
        station.calibrate_threshold(parts, allow_young_bank=True)
        countdown = iter(range(40, -1, -1))
        report["idle_inspections"] = measure_inspections(
            station, part, lambda seconds: time.sleep(seconds) or next(countdown) == 0
        )
    add_seconds = 0.0
    for start in range(0, options.patch_count, BATCH_SIZE):
        batch = mixture.sample_patches(min(BATCH_SIZE, options.patch_count - start), 0, start)
        started_at = time.perf_counter()
        station.add_approved_patches(batch)
        add_seconds += time.perf_counter() - started_at
    started_at = time.perf_counter()
    with ThreadPoolExecutor() as threads:
        sync = threads.submit(station.sync_contributions, timeout_seconds=300)
        if not options.empty_bank:
            report["inspections_during_sync"] = measure_inspections(
                station, part, lambda seconds: wait([sync], seconds).done
            )
        (receipt,) = sync.result()
    state, record = station.get_state(), client.get_contribution("part", receipt.contribution_id)
    return {
        "patch_count": state.patch_count,
        "add_seconds": round(add_seconds, 1),
        "sync_seconds": round(time.perf_counter() - started_at, 1),
        "uploaded_count": receipt.row_count,
        "waiting_count": state.waiting_patch_count,
        "residual_radius": round(record.residual_radius, 4),
        "disk_gb": round(state.used_disk_bytes / 1e9, 2),
        "peak_resident_gb": round(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024e-9, 2),
        **report,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--patch-count", type=int, default=5_760_000)
    parser.add_argument("--profile", choices=PROFILES, default="clustered")
    parser.add_argument("--capacity", type=int, default=20_000)
    parser.add_argument("--empty-bank", action="store_true", help="no patch is covered")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, LocalCluster(Path(name, "cluster")) as cluster:
        client = cluster.create_client()
        client.create_part_type("part", dimension=256, capacity=options.capacity)
        with Station(client, "part", station_id="s", state_directory=Path(name, "s")) as station:
            print(json.dumps(run_benchmark(client, station, Mixture(options.profile, 0), options)))


if __name__ == "__main__":
    main()
