"""A healthy station's verdicts before and after a faulty one contributes, on a local cluster.

The faulty station syncs twice, and then sends its rows in 40 uploads of 8 rows. The last trial
repeats a gain of 255 with `skip_review`, which shows what screening prevents.
"""

import argparse
import contextlib
import tempfile
import time
from pathlib import Path

import numpy as np

from benchmarks.uploads.screening_workloads import FAULTS, WORKLOAD_NAMES, create_workload
from refbank import Station
from refbank.errors import ReviewError
from refbank.testing import LocalCluster

# name: (capacity, images of each of 6 healthy stations)
BANKS = {
    "small": (2000, 12),
    "filling": (200_000, 12),
    "full": (20_000, 12),
    "2M": (2_000_000, 450),
}
TIMEOUT_SECONDS = 900.0


def fill_bank(client, name, workload, image_count):
    receipts = [
        client.submit_contribution(
            name,
            workload.sample_parts(index, min(image_count, 50)),
            station_id=f"healthy-{index}",
            sequence=sequence,
            timeout_seconds=TIMEOUT_SECONDS,
        )
        for sequence in range(-(-image_count // 50))
        for index in range(6)
    ]
    for receipt in receipts:
        client.wait_until_published(receipt, 2 * TIMEOUT_SECONDS)


def measure_errors(station, normal_parts, defective_parts):
    """Return the percentages of missed defects and of false rejects."""
    while (verdict := station.inspect_part(normal_parts[0])).calibration_version != verdict.version:
        time.sleep(0.2)
    percentages = []
    for parts, wrong_outcome in (defective_parts, "pass"), (normal_parts, "fail"):
        verdicts = [station.inspect_part(part, top_count=1) for part in parts]
        outcomes = [verdict.outcome for verdict in verdicts]
        assert all(verdict.threshold is not None for verdict in verdicts)
        percentages.append(100 * outcomes.count(wrong_outcome) / len(parts))
    return np.array(percentages)


def send_faulty_rows(client, name, directory, station_id, create_faulty_rows, skip_review):
    """Return the receipts of the faulty uploads that were acknowledged."""
    receipts, hours = [], iter(range(10**6))
    options = {"station_id": station_id, "state_directory": directory / name / station_id}
    with Station(client, name, clock=lambda: 3600.0 * next(hours), **options) as station:
        for _ in range(0 if skip_review else 2):
            station.add_approved_patches(create_faulty_rows(20))
            receipts += station.sync_contributions(timeout_seconds=TIMEOUT_SECONDS)
    uploads = np.split(create_faulty_rows(1)[:320], 40)
    for sequence, rows in enumerate([create_faulty_rows(20)] * skip_review + uploads, 100):
        with contextlib.suppress(ReviewError):
            options = {"station_id": station_id, "sequence": sequence, "skip_review": skip_review}
            receipts.append(client.submit_contribution(name, rows, **options))
    return {receipt.contribution_id: receipt for receipt in receipts}.values()


def run_trials(client, directory, workload_name, bank_name, options):
    workload = create_workload(workload_name, options.seed, options.features_directory)
    name, rng = f"{workload_name}-{bank_name}", np.random.default_rng(options.seed)
    client.create_part_type(name, 256, BANKS[bank_name][0])
    fill_bank(client, name, workload, BANKS[bank_name][1])
    calibration_parts, *test_parts = workload.sample_test_parts()
    trials = [(fault, False) for fault in FAULTS] + [("gain 255", True)]
    state_directory = directory / name / "s"
    with Station(
        client, name, station_id="s", state_directory=state_directory, scoring="cluster"
    ) as station:
        version = None
        for index, (fault, skip_review) in enumerate(trials):
            if version != (version := client.get_manifest(name).version):
                station.calibrate_threshold(calibration_parts, 0.05, allow_young_bank=True)
                before = measure_errors(station, *test_parts)

            def create_faulty_rows(image_count, fault=fault):
                return FAULTS[fault](rng, workload.sample_parts(1, image_count).reshape(-1, 256))

            receipts = send_faulty_rows(
                client, name, directory, f"f{index}", create_faulty_rows, skip_review
            )
            for receipt in receipts:
                client.wait_until_published(receipt)
            after = measure_errors(station, *test_parts) if receipts else before
            print(
                f"{name}, {fault}{', unscreened' * skip_review}: "
                f"{sum(receipt.row_count for receipt in receipts)} rows acknowledged; missed "
                f"{before[0]:.1f}% ({after[0] - before[0]:+.1f}), false rejects {before[1]:.1f}% "
                f"({after[1] - before[1]:+.1f})",
                flush=True,
            )
            for receipt in receipts:
                client.retract_contribution(name, receipt.contribution_id, reason=fault)
            for receipt in receipts:
                client.wait_until_retracted(name, receipt.contribution_id)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--features-directory", help="output of tile_features.py")
    parser.add_argument("--workloads", nargs="+", choices=WORKLOAD_NAMES)
    parser.add_argument("--banks", nargs="+", choices=BANKS, default=["small", "filling", "full"])
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    names = options.workloads or WORKLOAD_NAMES[: None if options.features_directory else -1]
    for workload_name in names:
        with (
            tempfile.TemporaryDirectory() as directory,
            LocalCluster(Path(directory, "cluster"), node_count=1) as cluster,
        ):
            for bank_name in options.banks:
                client = cluster.create_client()
                run_trials(client, Path(directory), workload_name, bank_name, options)


if __name__ == "__main__":
    main()
