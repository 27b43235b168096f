"""The banks and parts of station.py."""

import time
import uuid

import numpy as np

from refbank.banks.compaction import needs_compaction
from refbank.simulation.mixture import DIMENSION, Mixture

PART_TYPE = "part"
TIMEOUT_SECONDS = 3600.0
UPLOAD_BYTES = 200 * 2**20
# Shares of the final rows. A router is due once the bank has doubled, and a base after 20%.
ROUTER_SHARE, BASE_SHARE, START_SHARE = 0.505, 0.815, 0.96


class MixtureWorkload:
    """A wider one is a mixture in a random subspace, with some noise in all dimensions."""

    def __init__(self, profile, dimension, seed):
        self._mixture, self.dimension = Mixture(profile, seed), dimension
        axes = np.linalg.qr(np.random.default_rng(0).standard_normal((dimension, DIMENSION)))[0]
        self._axes = np.ascontiguousarray(axes.T, np.float32)

    def _widen_rows(self, rows, seed):
        if self.dimension == DIMENSION:
            return rows
        noise = np.random.default_rng(seed).standard_normal((len(rows), self.dimension), np.float32)
        return rows @ self._axes + noise * np.float32(0.1 / self.dimension**0.5)

    def sample_rows(self, count, first_index):
        rows = [self._mixture.sample_patches(count // 8, i, first_index) for i in range(8)]
        return self._widen_rows(np.concatenate(rows), [0, first_index])

    def sample_part(self, index):
        part = self._mixture.sample_image(0, index, 40 * (index % 20 == 0))
        return self._widen_rows(part, [1, index])

    sample_approved_part = sample_part


class RealWorkload:
    """The output of benchmarks/real_bank.py. Further rows lie between two adjacent patches."""

    def __init__(self, directory):
        self._rows = np.load(directory / "bank.npy", mmap_mode="r")
        self._parts = np.load(directory / "normal.npy", mmap_mode="r")
        self.dimension = self._rows.shape[1]

    def sample_rows(self, count, first_index):
        if first_index + count <= len(self._rows):
            return np.array(self._rows[first_index : first_index + count])
        rng = np.random.default_rng(first_index)
        rows = self._rows[rng.integers(len(self._rows) - count) :][: count + 1]
        return np.asarray(rows[:-1] + rng.uniform(0.3, 0.7) * (rows[1:] - rows[:-1]))

    def sample_part(self, index):
        """Each is a held-out image, shifted by a random fraction of a patch."""
        part = np.array(self._parts[index % len(self._parts)])
        part[:-1] += np.random.default_rng(index).uniform(0, 0.1) * (part[1:] - part[:-1])
        return part

    def sample_approved_part(self, index):
        return self.sample_rows(self._parts.shape[1], index)


def create_workload(options):
    if options.features_directory:
        return RealWorkload(options.features_directory)
    return MixtureWorkload(options.profile, options.dimension, options.seed)


class Bank:
    def __init__(self, client, workload):
        self.client, self.workload = client, workload

    def get_head(self):
        return self.client.get_manifest(PART_TYPE)

    def publish_rows(self, row_count, first_index=None):
        first_index = self.get_head().vector_count if first_index is None else first_index
        step = UPLOAD_BYTES // (4 * self.workload.dimension)
        uploads = [
            self.workload.sample_rows(max(min(step, row_count - start), 8), first_index + start)
            for start in range(0, row_count, step)
        ]
        for rows in uploads:
            receipt = self.client.submit_contribution(
                PART_TYPE,
                rows,
                station_id=uuid.uuid4().hex,
                sequence=1,
                skip_review=True,
                timeout_seconds=TIMEOUT_SECONDS,
            )
        version = self.client.wait_until_published(receipt, TIMEOUT_SECONDS)
        return self.client.get_manifest(PART_TYPE, version)

    def wait_for_compaction(self):
        """Only a new version adopts the bases."""
        while needs_compaction(head := self.get_head()):
            time.sleep(10.0)
            self.publish_rows(8)
        return head

    def build_full_bank(self, row_count):
        """Stop at a new router. Each later row replaces one."""
        self.client.create_part_type(PART_TYPE, self.workload.dimension, row_count)
        self.publish_rows(int((1 - ROUTER_SHARE) * row_count), 0)
        self.publish_rows(row_count - self.get_head().row_count)
        self.wait_for_compaction()

    def build_growing_bank(self, row_count):
        """Stop a few updates short of a compaction, which a new router follows."""
        self.client.create_part_type(PART_TYPE, self.workload.dimension, int(1.04 * row_count))
        head = self.publish_rows(int(ROUTER_SHARE * row_count), 0)
        for share in (BASE_SHARE, START_SHARE):
            self.publish_rows(int(share * row_count) - head.row_count)
            head = self.wait_for_compaction()
