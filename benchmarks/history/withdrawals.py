"""What withdrawing one defective tile removes, quarantines and reports, and how long it takes.

    python -m benchmarks.history.withdrawals DIRECTORY

DIRECTORY holds the output of tile_features.py. In each trial, a new station approves seven hours of
normal images, one defective image, and two more exposures of it: one is sent, and one is not.
"""

import argparse
import json
import tempfile
import time
from pathlib import Path

import numpy as np

from refbank import Station
from refbank.testing import LocalCluster

SEED_COUNT, HOUR_COUNT, IMAGES_PER_HOUR, CAPACITY = 100, 7, 12, 20_000


def run_trial(client, directory, name, normal, exposures):
    client.create_part_type(name, normal.shape[-1], CAPACITY)
    options = {"station_id": "seed", "sequence": 1, "skip_review": True}
    client.wait_until_published(client.submit_contribution(name, normal[:SEED_COUNT], **options))

    def score_defect():
        version = client.get_manifest(name).version
        return round(
            float(client.score_patches(name, exposures[0], version=version).distances.max()), 2
        )

    def sync_station():
        station.sync_contributions()
        for upload in station.get_state().held_uploads:
            client.approve_contribution(name, upload.contribution_id)
        for record in client.find_contributions(name):
            client.wait_until_published(record.receipt)

    report, images = {"score_before_approval": score_defect()}, iter(normal[SEED_COUNT:])
    options = {"scoring": "cluster", "upload_vectors_per_hour": 10**6}
    with Station(client, name, station_id="s", state_directory=directory, **options) as station:
        for hour in range(HOUR_COUNT):
            for _ in range(IMAGES_PER_HOUR):
                station.add_approved_patches(next(images))
            if hour == 2:
                batch_id = station.add_approved_patches(exposures[0], part_id="A-1042")
            if hour == 4:
                copy_id = station.add_approved_patches(exposures[1])
            sync_station()
        station.add_approved_patches(exposures[2])
        report["score_after_approval"], started_at = score_defect(), time.monotonic()
        contribution_ids = station.withdraw_batch(batch_id)
        report["call_seconds"] = round(time.monotonic() - started_at, 2)
        versions = {client.wait_until_retracted(name, key) for key in contribution_ids}
        report["published_seconds"] = round(time.monotonic() - started_at, 2)
        records, state = (
            [client.get_contribution(name, k) for k in contribution_ids],
            station.get_state(),
        )
        report |= {
            "version_count": len(versions),
            "withdrawn_row_count": sum(len(record.withdrawn_vector_ids) for record in records),
            "quarantined_batch_count": len(state.quarantined_batch_ids),
            "reports_copy": copy_id in state.suspect_batch_ids,
            "false_report_count": len(set(state.suspect_batch_ids) - {copy_id}),
        }
        for key in station.withdraw_batch(copy_id) if report["reports_copy"] else ():
            client.wait_until_retracted(name, key)
        sync_station()
    return report | {"score_after_next_sync": score_defect()}


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--trial-count", type=int, default=12)
    options, rng = parser.parse_args(), np.random.default_rng(0)
    normal, defective, (tiles, _) = (
        np.load(options.directory / f"tile_{name}.npy", "r")
        for name in ("normal", "defective", "defective_sources")
    )
    repeated_tiles = np.flatnonzero(np.bincount(tiles) >= 3)
    with tempfile.TemporaryDirectory() as path, LocalCluster(Path(path, "cluster"), 1) as cluster:
        for tile in rng.permutation(repeated_tiles)[: options.trial_count]:
            indices = rng.permutation(len(normal))[: SEED_COUNT + HOUR_COUNT * IMAGES_PER_HOUR]
            exposures, name = defective[rng.permutation(np.flatnonzero(tiles == tile))], f"t{tile}"
            report = run_trial(
                cluster.create_client(), Path(path, name), name, normal[indices], exposures
            )
            print(json.dumps(report), flush=True)


if __name__ == "__main__":
    main()
