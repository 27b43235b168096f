"""The measurements of benchmarks/merging/coreset.py. Each function yields the rows of one table."""

import time

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.merging.coreset_workloads import CertifiedBank, create_workload, measure_bank
from experiments.coreset_policies import VARIANTS, reduce_union, sample_randomly
from refbank.coreset import select_greedy

LEAF_COUNT = 720
LEAVES_PER_VERSION = 24
RARE_ROW_COUNT = 8


def compare_policies(vectors, held_out, capacity, row_ids_by_policy, thread_count):
    """Return each policy's measures as ratios to those of centralized greedy."""
    greedy_ids = select_greedy(vectors, min(capacity, len(vectors)), thread_count=thread_count)
    greedy = measure_bank(vectors, greedy_ids, held_out, thread_count)
    ratios = {}
    for policy, row_ids in row_ids_by_policy.items():
        measures = measure_bank(vectors, row_ids, held_out, thread_count)
        ratios[policy] = {name: measures[name] / greedy[name] for name in greedy}
    return ratios


def compare_first_builds(workload, capacity, leaf_size, thread_count):
    bank = CertifiedBank(workload.vectors, capacity, thread_count)
    distances, nearest_ids = bank.score_new_vectors(len(workload.vectors))
    proposal = bank.propose_vectors(distances, leaf_size)
    row_ids = {
        "certified": bank.repair_proposal(distances, nearest_ids, proposal).state.get_member_ids(),
        "plain": proposal.vector_ids,
        "random": sample_randomly(len(workload.vectors), capacity),
    }
    ratios = compare_policies(workload.vectors, workload.held_out, capacity, row_ids, thread_count)
    for policy in ratios:
        yield {"levels": len(proposal.level_radii), "policy": policy, **ratios[policy]}


def measure_tree(name, seed, thread_count, capacity, leaf_size):
    """One version from 720 contributions."""
    workload = create_workload(name, seed, LEAF_COUNT, leaf_size)
    yield from compare_first_builds(workload, capacity, leaf_size, thread_count)


def measure_depth(name, seed, thread_count, capacity):
    """Leaves of `capacity` rows, so that every level reduces."""
    for leaf_count in (4, 16, 64, 256, LEAF_COUNT):
        workload = create_workload(name, seed, leaf_count, capacity)
        yield from compare_first_builds(workload, capacity, capacity, thread_count)


def measure_versions(name, seed, thread_count, capacity, leaf_size):
    """500 versions with drift, and a rare mode in one contribution of version 20."""
    version_count, version_size = 500, LEAVES_PER_VERSION * leaf_size
    workload = create_workload(
        name, seed, version_count * LEAVES_PER_VERSION, leaf_size, station_count=24
    )
    vectors, rng = workload.vectors, np.random.default_rng(1)
    # The drift totals one root-mean-square radius of the data; the rare mode lies two away.
    spread = np.sqrt(workload.held_out.var(axis=0).sum())
    directions = rng.standard_normal((1 + RARE_ROW_COUNT, vectors.shape[1]))
    directions *= spread / np.linalg.norm(directions, axis=1, keepdims=True)
    rare_center = workload.held_out.mean(axis=0) - 2 * directions[0]
    rare_ids = 19 * version_size + np.arange(RARE_ROW_COUNT)
    vectors[rare_ids] = rare_center + 0.05 * directions[1:]
    drift_step = (directions[0] / version_count).astype(np.float32)

    bank, plain_ids = CertifiedBank(vectors, capacity, thread_count), np.empty(0, np.int64)
    for version in range(1, version_count + 1):
        new_ids, end = (
            np.arange(bank.state.vector_count, version * version_size),
            version * version_size,
        )
        vectors[new_ids] += version * drift_step
        bank.merge_version(end, leaf_size)
        plain_ids = reduce_union(vectors, plain_ids, new_ids, capacity, thread_count)
        if version in (25, 50, 100, 200, 350, 500):
            row_ids = {
                "certified": bank.state.get_member_ids(),
                "plain": plain_ids,
                "random": sample_randomly(end, capacity),
            }
            held_out = workload.held_out + version * drift_step
            ratios = compare_policies(vectors[:end], held_out, capacity, row_ids, thread_count)
            for policy, ids in row_ids.items():
                has_rare_row = bool(np.isin(rare_ids, ids).any())
                yield {
                    "version": version,
                    "policy": policy,
                    **ratios[policy],
                    "rare_mode": has_rare_row,
                }


def measure_variants(name, seed, thread_count, capacity, leaf_size):
    """The trade-offs, each as one first build and as 30 versions of the same input."""
    workload = create_workload(name, seed, LEAF_COUNT, leaf_size, station_count=24)
    row_count, row_ids, costs = len(workload.vectors), {}, {}
    for version_count in (1, LEAF_COUNT // LEAVES_PER_VERSION):
        for variant, (bank_class, options, create_context) in VARIANTS.items():
            bank = bank_class(workload.vectors, capacity, thread_count, **options)
            ends = np.arange(1, version_count + 1) * row_count // version_count
            start_time = time.process_time()
            with create_context():
                results = [bank.merge_version(end, leaf_size) for end in ends]
            row_ids[version_count, variant] = bank.state.get_member_ids()
            costs[version_count, variant] = {
                "rounds_per_version": np.mean([result.round_count for result in results]),
                "rescored_per_row": sum(result.rescored_count for result in results) / row_count,
                "removed_per_row": bank.removed_count / row_count,
                "cpu_seconds": time.process_time() - start_time,
            }
    ratios = compare_policies(workload.vectors, workload.held_out, capacity, row_ids, thread_count)
    for key in row_ids:
        yield {"versions": key[0], "variant": key[1], **ratios[key], **costs[key]}


def select_naively(row_count, count, compute_squared_distances):
    distances, order = np.full(row_count, np.inf, np.float32), [0]
    while len(order) < count:
        np.minimum(distances, compute_squared_distances(order[-1]), out=distances)
        order.append(int(np.argmax(distances)))
    return order


def measure_greedy(name, seed, thread_count, row_count, naive_step_count):
    """Select 10% on one thread. Every naive step costs the same, so its time is scaled up."""
    vectors = create_workload(name, seed, 50, row_count // 50).vectors
    norms, differences = np.einsum("ij,ij->i", vectors, vectors), np.ones_like(vectors)

    def subtract_center(center):
        np.subtract(vectors, vectors[center], out=differences)
        return np.einsum("ij,ij->i", differences, differences)

    def multiply_by_center(center):  # faster, but inexact for data far from the origin
        return norms - 2 * (vectors @ vectors[center]) + norms[center]

    count = row_count // 10
    with threadpool_limits(1):
        started_at = time.process_time()
        order = select_greedy(vectors, count)
        row = {"cpu_seconds": time.process_time() - started_at}
        for form, function in {"difference": subtract_center, "blas": multiply_by_center}.items():
            started_at = time.process_time()
            naive_order = select_naively(row_count, naive_step_count, function)
            naive_seconds = (time.process_time() - started_at) * count / naive_step_count
            row[f"speedup_over_{form}_loop"] = naive_seconds / row["cpu_seconds"]
    yield row | {"rows_in_common": np.isin(naive_order, order[:naive_step_count]).mean()}
