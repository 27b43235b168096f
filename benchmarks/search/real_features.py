"""One core's time per part on real features, beside an earlier release and Faiss indexes.

Usage: taskset -c 0 python -m benchmarks.search.real_features BANK_DIRECTORY [--baseline PYTHON]
BANK_DIRECTORY holds the output of benchmarks.real_bank. Set OPENBLAS_CORETYPE=SkylakeX on AVX-512
CPUs that the OpenBLAS in Faiss does not recognize. The searches alternate on each part.
"""

import argparse
import multiprocessing.connection
import os
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from refbank.search import ExactIndex, compile_kernels, compute_distances, search_indexes

PEERS = ("flat", "ivf-pq", "hnsw")
RECALL_TARGETS = (0.99, 0.999)
FLAT_PART_COUNT = 3
TRAINING_ROW_COUNT = 150_000
THRESHOLD_QUANTILE = 0.95  # of the normal parts' scores


def measure_call(function, *arguments, **options):
    """Return (result, milliseconds of this process's CPU time)."""
    start = time.process_time()
    result = function(*arguments, **options)
    return result, 1000 * (time.process_time() - start)


def serve_searches(directory, descriptor):
    """Run in each compared Python. It uses only names that release 0.5.0 has too."""
    compile_kernels()
    rows = np.load(directory / "bank.npy", mmap_mode="r")
    index, duration = measure_call(ExactIndex.build, rows)
    with multiprocessing.connection.Connection(descriptor) as connection:
        connection.send((duration / 1000, index.count_bytes() / rows.nbytes))
        while request := connection.recv():
            connection.send(measure_call(search_indexes, [index], request[0], **request[1]))


class Searcher:
    """A process with an `ExactIndex` of the bank."""

    def __init__(self, python, directory, environment=None):
        self._connection, child = multiprocessing.connection.Pipe()
        command = [python, __file__, directory, "--serve", str(child.fileno())]
        self._process = subprocess.Popen(
            command, pass_fds=[child.fileno()], env=os.environ | (environment or {})
        )
        child.close()
        self.build_seconds, self.memory_ratio = self._connection.recv()

    def search_part(self, part, **options):
        self._connection.send((part, options))
        return self._connection.recv()

    def close(self):
        self._connection.send(None)
        self._process.wait()


def start_searchers(options):
    from refbank.compute.compiler import CPU_FEATURES
    from refbank.search.cpu.runtime.tiles import request_tiles

    searchers = {"refbank": Searcher(sys.executable, options.directory)}
    if request_tiles():
        environment = {"NUMBA_CPU_FEATURES": CPU_FEATURES.replace("+amx", "-amx")}
        searchers["refbank without AMX"] = Searcher(sys.executable, options.directory, environment)
    if options.baseline:
        searchers["baseline"] = Searcher(options.baseline, options.directory)
    return searchers


def time_searchers(searchers, parts, round_count, **options):
    """Return each part's distances, and the mean milliseconds as [round][searcher]."""
    durations, distances = np.empty((round_count, len(parts), len(searchers))), []
    for round_index, part_index in np.ndindex(durations.shape[:2]):
        calls = [searcher.search_part(parts[part_index], **options) for searcher in searchers]
        durations[round_index, part_index] = [duration for _, duration in calls]
        expected, expected_ids = calls[0][0]
        is_exact = ~(expected < options.get("sufficient_distance", 0))
        for (found, row_ids), _ in calls[1:]:
            np.testing.assert_array_equal(found[is_exact], expected[is_exact])
            np.testing.assert_array_equal(row_ids[is_exact], expected_ids[is_exact])
        distances.append(expected)
    return np.array(distances[: len(parts)]), durations.mean(axis=1)


def list_faiss_settings(peer, row_count, dimension):
    """Return the index's factory string, and its settings from the fastest to the slowest."""
    if peer == "flat":
        return "Flat", [""]
    if peer == "hnsw":
        return "HNSW32", [f"efSearch={16 << shift}" for shift in range(8)]
    rank, list_count = min(dimension, 512), 2 ** round(np.log2(row_count / 450))
    rotation = f"RR{rank}" if rank == dimension else f"PCAR{rank}"
    probe_counts = (16, 32, 48, 64, 96, 128, 192, 256, 384)
    return f"{rotation},IVF{list_count},PQ{rank // 2}x4fs,RFlat", [
        f"nprobe={count},k_factor_rf={factor}" for count in probe_counts for factor in (100, 300)
    ]


def build_faiss_index(factory, rows):
    import faiss

    index = faiss.index_factory(rows.shape[1], factory)
    if factory.startswith("HNSW"):
        index.hnsw.efConstruction = 80
        index.add(rows)  # One call inserts the rows in a random order.
        return index
    index.train(np.ascontiguousarray(rows[:: max(1, len(rows) // TRAINING_ROW_COUNT)]))
    for first in range(0, len(rows), 100_000):
        index.add(rows[first : first + 100_000])
    return index


def compare_with_faiss(peer, searcher, rows, parts, expected, hnsw_path):
    """Print the fastest setting that reaches each recall, alternating with `searcher`."""
    import faiss

    faiss.omp_set_num_threads(1)
    (factory, settings), trials = list_faiss_settings(peer, *rows.shape), []
    if peer == "hnsw" and hnsw_path and hnsw_path.exists():
        index, build_milliseconds = faiss.read_index(str(hnsw_path)), np.nan
    else:
        index, build_milliseconds = measure_call(build_faiss_index, factory, rows)
        if peer == "hnsw" and hnsw_path:
            faiss.write_index(index, str(hnsw_path))
    if peer == "flat":
        parts, expected = (a[:: len(a) // FLAT_PART_COUNT + 1] for a in (parts, expected))
    for setting in settings:
        faiss.ParameterSpace().set_index_parameters(index, setting)
        durations, distances = [], []
        for part in parts:
            (_, row_ids), duration = measure_call(index.search, part, 1)
            durations.append((duration, searcher.search_part(part)[1]))
            distances.append(compute_distances(part, rows[row_ids[:, 0]]))
        if np.any(distances < expected):
            raise SystemExit(f"{factory} found a nearer row than refbank")
        duration, own_duration = np.mean(durations, axis=0)
        recall = np.mean(distances <= expected * (1 + 1e-6))
        trials.append((duration / own_duration, duration, recall, setting))
        if recall >= RECALL_TARGETS[-1]:
            break
    best = {min((t for t in trials if t[2] >= r), default=trials[-1]) for r in RECALL_TARGETS}
    for ratio, duration, recall, setting in sorted(best):
        print(
            f"| Faiss `{factory}` {setting}, recall {recall:.2%} | {duration:,.0f} | {ratio:.2f} "
            f"| | | {build_milliseconds / 1000:.0f} | |",
            flush=True,
        )


def run_benchmark(options):
    normal, defective = (
        np.load(options.directory / f"{kind}.npy")[options.first_part :: options.part_stride]
        for kind in ("normal", "defective")
    )
    parts, named = np.concatenate([normal, defective]), start_searchers(options)
    searchers, round_count = list(named.values()), options.round_count
    expected, durations = time_searchers(searchers, parts, round_count)
    threshold = float(np.quantile(expected[: len(normal)].max(axis=1), THRESHOLD_QUANTILE))
    top, beyond = (
        np.median(time_searchers(searchers, parts, round_count, **mode)[1], axis=0)
        for mode in ({"top_count": 5}, {"sufficient_distance": threshold})
    )
    print(
        "| Search | ms a part | Over refbank (each round) | `top_count=5` | Threshold mode "
        "| Build, s | Memory |\n" + "| --- " * 7 + "|"
    )
    for column, (name, searcher) in enumerate(named.items()):
        ratios = ", ".join(f"{ratio:.2f}" for ratio in durations[:, column] / durations[:, 0])
        print(
            f"| {name} | {np.median(durations[:, column]):.1f} | {ratios} | {top[column]:.1f} "
            f"| {beyond[column]:.1f} | {searcher.build_seconds:.0f} "
            f"| {searcher.memory_ratio:.2f} |",
            flush=True,
        )
    for searcher in searchers[1:]:
        searcher.close()
    rows = np.load(options.directory / "bank.npy", mmap_mode="r")
    for peer in options.peers:
        compare_with_faiss(peer, searchers[0], rows, parts, expected, options.hnsw_path)
    searchers[0].close()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--baseline", help="a Python in which an earlier release is installed")
    parser.add_argument("--peers", nargs="*", choices=PEERS, default=PEERS)
    parser.add_argument("--hnsw-path", type=Path, help="keeps that index, whose build is slow")
    parser.add_argument("--first-part", type=int, default=0)
    parser.add_argument("--part-stride", type=int, default=3)
    parser.add_argument("--round-count", type=int, default=3)
    parser.add_argument("--serve", type=int, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    threadpool_limits(1)
    if arguments.serve is None:
        run_benchmark(arguments)
    else:
        serve_searches(arguments.directory, arguments.serve)
