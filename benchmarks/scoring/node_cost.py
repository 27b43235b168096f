"""What shards, busy neighboring cores and shared searches each add to the CPU time of a part.

    python -m benchmarks.scoring.node_cost [--profile overlapping | --bank-directory DIR]

It runs a node's scoring workers in this process, on all available cores and without a network.
The cases alternate, and every answer is compared with that of one index on one thread.
"""

import argparse
import os
import queue
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.cluster import add_bank_options, create_scenario
from benchmarks.scoring.rate_banks import Banks
from benchmarks.scoring.rate_load import LINE_SIZE
from refbank.banks.layout import LayoutWriter
from refbank.banks.shards import load_shard
from refbank.protocol.messages import DEFAULT_EPSILON, PartType
from refbank.search import ExactIndex, prepare_indexes, search_indexes
from refbank.server.scoring.searches import SearchJob
from refbank.server.scoring.workers import ScoringWorkers
from refbank.storage.blobs import BlobStore

CORE_COUNT = len(os.sched_getaffinity(0))
PAUSE_SECONDS = 0.1


def build_shards(rows, shard_count):
    part_type = PartType(
        name="benchmark",
        dimension=rows.shape[1],
        capacity=len(rows),
        shard_count=shard_count,
        extractor_id=None,
        epsilon=DEFAULT_EPSILON,
        group="main",
    )
    with tempfile.TemporaryDirectory() as directory:
        blobs = BlobStore(Path(directory))
        writer = LayoutWriter(blobs, part_type, rows.__getitem__, CORE_COUNT)
        layouts = writer.create_layout(np.arange(len(rows))).shards
        shards = [load_shard(blobs, layout).index for layout in layouts]
    prepare_indexes(shards, thread_count=CORE_COUNT)
    return shards


def search_separately(indexes, parts, thread_count):
    """Return the distances, and the seconds that the threads were available."""

    def search_parts(selection):
        started_at = time.perf_counter()
        distances = [search_indexes(indexes, part)[0] for part in selection]
        return distances, time.perf_counter() - started_at

    with ThreadPoolExecutor(thread_count) as threads:
        # Each thread searches all parts, in its own order, so that all stay busy until the end.
        orders = [np.roll(parts, -7 * index, axis=0) for index in range(thread_count)]
        results = list(threads.map(search_parts, orders))
    return results[0][0], sum(seconds for _, seconds in results)


def search_bursts(indexes, parts):
    """Search one part on each thread after a pause. Virtual cores are slower after idling."""

    def search_part(index):
        return search_indexes(indexes, parts[index % len(parts)])[0]

    distances, seconds = [], 0.0
    with ThreadPoolExecutor(CORE_COUNT) as threads:
        for start in range(0, len(parts) * CORE_COUNT, CORE_COUNT):
            time.sleep(PAUSE_SECONDS)
            started_at = time.perf_counter()
            distances += threads.map(search_part, range(start, start + CORE_COUNT))
            seconds += time.perf_counter() - started_at
    return distances[: len(parts)], seconds * CORE_COUNT


def search_lines(workers, indexes, parts):
    """Submit a line's parts together, and the next line's once all of them are answered."""
    outcomes, distances, seconds = queue.SimpleQueue(), [], 0.0
    for start in range(0, len(parts), LINE_SIZE):
        jobs = [
            SearchJob(
                account_key=(f"station-{index}", "live"),
                indexes=indexes,
                patches=part,
                deliver_outcome=lambda *pair: outcomes.put(pair),
            )
            for index, part in enumerate(parts[start : start + LINE_SIZE])
        ]
        time.sleep(PAUSE_SECONDS)
        started_at = time.perf_counter()
        for job in jobs:
            workers.submit_job(job)
        results = dict(outcomes.get() for _ in jobs)
        seconds += time.perf_counter() - started_at
        distances += [results[job][0] for job in jobs]
    return distances, seconds * workers.thread_count


def measure_cases(index, shards, parts, round_count):
    workers = ScoringWorkers(CORE_COUNT)
    workers.start()
    cases = {  # a function, and how often it searches each part
        "One index, one thread": (lambda: search_separately([index], parts, 1), 1),
        "Shards, one thread": (lambda: search_separately(shards, parts, 1), 1),
        "One index, all cores": (lambda: search_separately([index], parts, CORE_COUNT), CORE_COUNT),
        "One index, bursts": (lambda: search_bursts([index], parts), CORE_COUNT),
        "Shards, bursts": (lambda: search_bursts(shards, parts), CORE_COUNT),
        "Shards, workers, lines": (lambda: search_lines(workers, shards, parts), 1),
    }
    expected = search_separately([index], parts, 1)[0]
    search_lines(workers, shards, parts)  # The queue learns the cost of a part.
    times = np.empty((len(cases), 2, round_count))
    for round_index in range(round_count):
        for case_times, (run_case, repeat_count) in zip(times, cases.values(), strict=True):
            cpu_seconds = time.process_time()
            distances, seconds = run_case()
            case_times[:, round_index] = time.process_time() - cpu_seconds, seconds
            case_times[:, round_index] *= 1000 / (repeat_count * len(parts))
            np.testing.assert_array_equal(distances, expected)
    workers.stop()
    print(f"| ms a part, {CORE_COUNT} cores | CPU | Elapsed x threads |\n| --- | --- | --- |")
    for name, case_times in zip(cases, times, strict=True):
        print(f"| {name} |", *(", ".join(f"{t:.1f}" for t in row) + " |" for row in case_times))
    print(f"RESULT cpu_ratio={np.median(times[5, 0] / times[3, 0]):.3f}")


def main():
    sys.stdout.reconfigure(line_buffering=True)
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_bank_options(parser)
    parser.add_argument("--bank-directory", type=Path, help="real features replace the profile")
    parser.add_argument("--shard-count", type=int, default=2)
    parser.add_argument("--part-count", type=int, default=24)
    parser.add_argument("--round-count", type=int, default=3)
    options = parser.parse_args()
    banks = Banks(create_scenario(options), options.bank_directory)
    rows, workload = banks.create_rows(), banks.load_workload(0)
    parts = np.array([workload.create_part(n // 2, n) for n in range(options.part_count)])
    shards = build_shards(rows, options.shard_count)
    index = ExactIndex.build(rows, thread_count=CORE_COUNT)
    measure_cases(index, shards, parts, options.round_count)


if __name__ == "__main__":
    main()
