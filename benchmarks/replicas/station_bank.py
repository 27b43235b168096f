"""The banks, parts and processes of station.py and of benchmarks.scoring.interfaces."""

import contextlib
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import uuid
from pathlib import Path

import numpy as np

from refbank.banks.compaction import needs_compaction
from refbank.deployment.topology import NodeSpec
from refbank.simulation.mixture import DIMENSION, PROFILES, Mixture
from refbank.testing import LocalCluster

PART_TYPE = "part"
TIMEOUT_SECONDS = 3600.0
UPLOAD_BYTES = 200 * 2**20
# Shares of the final rows. A router is due once the bank has doubled, and a base after 20%.
ROUTER_SHARE, BASE_SHARE, START_SHARE = 0.505, 0.815, 0.96
CHANGED_SHARE = 0.16  # of a shard of a full bank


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

    def __init__(self, directory, image_count):
        self._rows = np.load(directory / "bank.npy", mmap_mode="r")
        self._parts = np.load(directory / "normal.npy", mmap_mode="r")
        self.dimension, self._image_count = self._rows.shape[1], image_count

    def sample_rows(self, count, first_index):
        if first_index + count <= len(self._rows):
            return np.array(self._rows[first_index : first_index + count])
        rng = np.random.default_rng(first_index)
        rows = self._rows[rng.integers(len(self._rows) - count) :][: count + 1]
        return np.asarray(rows[:-1] + rng.uniform(0.3, 0.7) * (rows[1:] - rows[:-1]))

    def sample_part(self, index):
        """Each consists of held-out images, shifted by a random fraction of a patch."""
        indices = (index + np.arange(self._image_count)) % len(self._parts)
        part = np.concatenate(self._parts[indices])
        part[:-1] += np.random.default_rng(index).uniform(0, 0.1) * (part[1:] - part[:-1])
        return part

    def sample_approved_part(self, index):
        return self.sample_rows(self._image_count * self._parts.shape[1], index)


def create_workload(options):
    if options.features_directory:
        return RealWorkload(options.features_directory, options.image_count)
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
        """Stop a few updates short of a compaction. Each later row replaces one."""
        self.client.create_part_type(PART_TYPE, self.workload.dimension, row_count)
        self.publish_rows(int((1 - ROUTER_SHARE) * row_count), 0)
        self.publish_rows(row_count - self.get_head().row_count)
        self.wait_for_compaction()
        self.replace_rows()

    def replace_rows(self):
        head = self.get_head()
        while all(s.changed_row_count < CHANGED_SHARE * s.base_row_count for s in head.shards):
            head = self.publish_rows(head.row_count // 50)

    def build_growing_bank(self, row_count):
        """Stop a few updates short of a compaction, which a new router follows."""
        self.client.create_part_type(PART_TYPE, self.workload.dimension, int(1.04 * row_count))
        head = self.publish_rows(int(ROUTER_SHARE * row_count), 0)
        for share in (BASE_SHARE, START_SHARE):
            self.publish_rows(int(share * row_count) - head.row_count)
            head = self.wait_for_compaction()


def add_bank_options(parser):
    parser.add_argument("--profile", choices=PROFILES, default="clustered")
    parser.add_argument("--seed", type=int, default=0, help="of the mixture")
    parser.add_argument("--dimension", type=int, default=DIMENSION, help="at least 256")
    parser.add_argument("--features-directory", type=Path, help="from benchmarks.real_bank")
    parser.add_argument("--image-count", type=int, default=1, help="in a part of real features")
    parser.add_argument("--row-count", type=int, default=2_000_000)
    parser.add_argument("--full-bank", action="store_true", help="updates replace rows")
    parser.add_argument("--plant-node", action="store_true", help="it relays the versions")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--bank-directory", type=Path, help="keeps the built bank for later runs")


def copy_file(source, target):
    """Blobs never change, so a link is a copy."""
    (os.link if Path(source).parent.name == "blobs" else shutil.copy2)(source, target)


@contextlib.contextmanager
def open_cluster(directory, options):
    """Yield a running cluster with the bank. One in `options.bank_directory` is only copied."""
    if not (bank_directory := options.bank_directory or directory / "cluster").exists():
        nodes = [NodeSpec(), *[NodeSpec(storage=False, site="plant")] * options.plant_node]
        with LocalCluster(bank_directory, nodes=nodes, tls=options.tls) as cluster:
            bank = Bank(cluster.create_client(), create_workload(options))
            build_bank = bank.build_full_bank if options.full_bank else bank.build_growing_bank
            build_bank(options.row_count)
    with tempfile.TemporaryDirectory(dir=bank_directory.parent) as name:
        if options.bank_directory:
            target = Path(name, "cluster")
            bank_directory = shutil.copytree(bank_directory, target, copy_function=copy_file)
        with LocalCluster(bank_directory) as cluster:
            yield cluster


@contextlib.contextmanager
def run_service(cluster, state_directory, settings, cores):
    """Yield the port and the token's path of `refbank station serve`. `settings` are TOML."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    (state_directory.parent / "station.toml").write_text(
        f"client_config = '{cluster.client_config_path}'\npart_type = '{PART_TYPE}'\n"
        f"state_directory = '{state_directory}'\nport = {port}\nscoring = 'local'\n"
        f"sync_interval_seconds = 600000\n{settings}\n"
    )
    command = ["taskset", "-c", ",".join(map(str, cores))]
    command += [sys.executable, "-m", "refbank", "station", "serve"]
    with subprocess.Popen(
        command, cwd=state_directory.parent, stderr=subprocess.DEVNULL
    ) as process:
        try:
            yield port, state_directory / "api-token"
        finally:
            process.terminate()
