"""The banks of benchmarks/scoring/rate.py: a synthetic profile, or real features."""

import dataclasses
import functools
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from refbank.simulation.mixture import PROFILES, Profile
from refbank.simulation.scenario import Scenario, format_station_id
from refbank.simulation.uploading import fill_part_types
from refbank.simulation.workloads import load_workload

# Unlike the four profiles, and not for tuning.
PROFILES.update(
    sparse=Profile(3000, 6, 2.5, 1.0, 0.2, 0.3, 1.1),
    layered=Profile(500, 20, 1.8, 1.0, 0.18, 0.8, 0.6),
    broad=Profile(40, 48, 1.5, 1.0, 0.3, 0.45, 1.0),
)
FILL_TIMEOUT_SECONDS = 7200.0


class RealWorkload:
    """The output of benchmarks/real_bank.py. No part shows a tile of the bank."""

    extractor_id = "resnet-50"

    def __init__(self, directory, scenario):
        self.rows, *self.parts = (
            np.load(directory / f"{name}.npy", mmap_mode="r")
            for name in ("bank", "normal", "defective")
        )
        self.rows, self.dimension = self.rows[: scenario.capacity], self.rows.shape[1]
        self.upload_row_count = scenario.upload_row_count

    def create_upload(self, station_index, sequence):
        """Return new rows: consecutive patches of the bank, shifted by a fraction of a patch."""
        rng, count = np.random.default_rng([station_index, sequence]), self.upload_row_count
        rows = self.rows[rng.integers(len(self.rows) - count) :][: count + 1]
        return np.asarray(rows[:-1] + rng.uniform(0.3, 0.7) * (rows[1:] - rows[:-1]))

    def create_part(self, station_index, part_index):
        parts = self.parts[part_index % 2]
        return np.array(parts[part_index // 2 % len(parts)])


@dataclasses.dataclass(frozen=True)
class Banks:
    scenario: Scenario
    bank_directory: Path | None = None

    @functools.cache  # noqa: B019
    def load_workload(self, part_type_index):
        if self.bank_directory is None:
            return load_workload(self.scenario, part_type_index)
        return RealWorkload(self.bank_directory, self.scenario)

    def create_rows(self):
        """Return the rows of the first bank, without a merge."""
        workload, scenario = self.load_workload(0), self.scenario
        if self.bank_directory is not None:
            return workload.rows
        station_indices = range(-(-scenario.capacity // scenario.fill_row_count))
        return np.concatenate(list(map(workload.create_fill_contribution, station_indices)))

    def fill_part_type(self, client, config, index, process_count):
        if self.bank_directory is None:
            fill_part_types(self.scenario, config, [index], process_count)
            return
        name, workload = self.scenario.format_part_type(index), self.load_workload(index)
        client.create_part_type(
            name, workload.dimension, len(workload.rows), extractor_id=workload.extractor_id
        )

        def submit_rows(station_index, rows):
            return client.submit_contribution(
                name,
                rows,
                station_id=format_station_id(station_index),
                sequence=0,
                extractor_id=workload.extractor_id,
                skip_review=True,
                timeout_seconds=FILL_TIMEOUT_SECONDS,
            )

        count = self.scenario.fill_contribution_count
        with ThreadPoolExecutor(process_count) as threads:
            contributions = np.array_split(workload.rows, count)
            for receipt in list(threads.map(submit_rows, range(count), contributions))[::-1]:
                client.wait_until_published(receipt, FILL_TIMEOUT_SECONDS)
