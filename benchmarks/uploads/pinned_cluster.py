"""What the upload benchmarks share: three pinned nodes with etcd and TLS, tokens and rows."""

import contextlib
import functools
import multiprocessing
import os
import resource
import tempfile
from collections import Counter

import numpy as np
import psutil

from refbank.concurrency import run_coroutine
from refbank.protocol.credentials import create_credential
from refbank.server.config import read_node_config
from refbank.simulation.mixture import PROFILES, Mixture
from refbank.testing import LocalCluster

NODE_COUNT, CAMERA_COUNT = 3, 24
SEED_STREAM = 10**6


def add_cluster_options(parser):
    parser.add_argument("--cores-per-node", type=int, default=4, help="0: pin nothing")
    parser.add_argument("--node-source", help="the directory of another release's package")
    parser.add_argument("--profile", choices=PROFILES, default="clustered")
    parser.add_argument("--normal-file", help=".npy features (image, patch, 256), for the profile")


@functools.cache
def open_source(profile, normal_file, part_type_index):
    return np.load(normal_file, mmap_mode="r") if normal_file else Mixture(profile, part_type_index)


def create_rows(options, part_type_index, row_count, stream_index):
    source = open_source(options.profile, options.normal_file, part_type_index)
    if isinstance(source, Mixture):
        return source.sample_patches(row_count, stream_index % CAMERA_COUNT, stream_index)
    rows, rng = source.reshape(-1, source.shape[-1]), np.random.default_rng(stream_index)
    return rows[np.sort(rng.choice(len(rows), row_count, replace=False))]


def create_seed_rows(options, part_type_index, row_count):
    """Return rows of all cameras, against which the screening passes their uploads."""
    streams = range(SEED_STREAM, SEED_STREAM + CAMERA_COUNT)
    count = row_count // CAMERA_COUNT
    rows = np.concatenate([create_rows(options, part_type_index, count, i) for i in streams])
    return np.random.default_rng(0).permutation(rows)


def create_tokens(cluster, count):
    """Sign them here, since a node reads all earlier credentials to create one."""
    keyring = read_node_config(cluster.get_config_path(0)).read_keyring()
    return [keyring.issue_token(create_credential("station", f"s{i}")) for i in range(count)]


def measure_cpu_seconds(cluster):
    """Return the CPU time of all nodes' event loops, other threads, etcd members and workers."""
    seconds = Counter()
    for index in range(cluster.node_count):
        node = psutil.Process(cluster.get_process_id(index))
        loop_seconds = next(t.user_time + t.system_time for t in node.threads() if t.id == node.pid)
        seconds["loops"] += loop_seconds
        seconds["threads"] += sum((times := node.cpu_times())[:2]) - loop_seconds
        seconds["workers"] += sum(times[2:4])
        for child in node.children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                kind = "etcd" if child.name() == "etcd" else "workers"
                seconds[kind] += sum(child.cpu_times()[:2])
    return seconds


def run_process(cores, results, function, *arguments):
    os.sched_setaffinity(0, cores)
    results.put(run_coroutine(function(*arguments)))


@contextlib.contextmanager
def open_pinned_cluster(options):
    """Yield the cluster, and the cores that it leaves free."""
    cores, count = sorted(os.sched_getaffinity(0)), options.cores_per_node
    if len(other_cores := cores[NODE_COUNT * count :]) < 2:
        raise SystemExit(f"it needs {NODE_COUNT * count + 2} cores, but has {len(cores)}")
    multiprocessing.set_start_method("spawn", force=True)
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    with contextlib.suppress(OSError, ValueError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))

    def pin_node(index):
        node_cores = cores[index * count : (index + 1) * count] or cores
        return ["taskset", "-c", ",".join(map(str, node_cores))]

    node_options = {
        "command_prefix": pin_node,
        "environment": {"PYTHONPATH": options.node_source} if options.node_source else None,
    }
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(directory, NODE_COUNT, "etcd", tls=True, **node_options) as cluster,
    ):
        os.sched_setaffinity(0, other_cores)
        try:
            yield cluster, other_cores
        finally:
            os.sched_setaffinity(0, cores)
