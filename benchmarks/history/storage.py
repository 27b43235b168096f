"""Measures one node's bank storage without a cluster; see `--help`."""

from __future__ import annotations

import itertools
import resource
import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import TypeVar

import numpy as np
import typer

from refbank.banks.export import read_removed_ids, read_row_ids, read_vectors
from refbank.banks.layout import train_router
from refbank.banks.merging import build_draft, run_merge_task
from refbank.banks.row_changes import read_row_changes
from refbank.banks.shards import load_shard
from refbank.banks.store import PartTypeStore
from refbank.banks.tasks import TaskTree, plan_merge_tasks
from refbank.banks.verify import verify_version
from refbank.protocol.ledger import Contribution, Receipt, Retraction
from refbank.protocol.manifests import Manifest
from refbank.protocol.messages import DEFAULT_EPSILON, PartType
from refbank.search import ExactIndex, compile_kernels, search_indexes
from refbank.simulation.mixture import PROFILES, Mixture
from refbank.vectors import Vectors, compute_vectors_digest

T = TypeVar("T")
application = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


def time_call(function: Callable[..., T], *arguments: object) -> tuple[T, float]:
    started_at = time.perf_counter()
    return function(*arguments), time.perf_counter() - started_at


def print_peak_memory() -> None:
    print(f"peak memory: {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 2**20:.1f} GiB")


class LocalPublisher:
    def __init__(self, dimension: int, capacity: int, shard_count: int, thread_count: int) -> None:
        self._directory = tempfile.TemporaryDirectory()
        self.store, self._thread_count = PartTypeStore(Path(self._directory.name)), thread_count
        self.part_type = PartType(
            name="benchmark",
            dimension=dimension,
            capacity=capacity,
            extractor_id=None,
            epsilon=DEFAULT_EPSILON,
            shard_count=shard_count,
            group="main",
        )
        self.head: Manifest | None = None

    def create_contribution(self, vectors: Vectors, station: int, sequence: int) -> Contribution:
        receipt = Receipt(
            contribution_id=f"{station}-{sequence}",
            part_type="benchmark",
            station_id=f"station-{station}",
            sequence=sequence,
            digest=compute_vectors_digest(vectors),
            row_count=len(vectors),
            acknowledged_at=time.time(),
        )
        blob = self.store.write_contribution(vectors)
        return Contribution(receipt=receipt, blob=blob, residual_radius=0.0)

    def _run_tasks(self, tree: TaskTree) -> list[str]:
        children = [self._run_tasks(child) for child in tree.children]
        roots = [outputs[-1] for outputs in children]
        output = run_merge_task(self.store.directory, tree.task, roots, self._thread_count)
        return [*(digest for outputs in children for digest in outputs), output]

    def publish_version(
        self, contributions: Sequence[Contribution], retractions: Sequence[Retraction] = ()
    ) -> tuple[float, float]:
        """Return the seconds of the tree and of the draft. Keep only the new version's shards."""
        base, store = self.head, self.store
        tree = plan_merge_tasks(self.part_type, base, contributions)
        outputs, tree_seconds = time_call(self._run_tasks, tree) if tree else ([], 0.0)
        version = base.version + 1 if base else 1
        arguments = (base, version, contributions, retractions, outputs, time.time())
        self.head, seconds = time_call(
            build_draft, store.directory, self.part_type, *arguments, self._thread_count
        )
        store.append_version(self.head)
        superseded = {*outputs, *(base.list_recomputable_blobs() if base else ())}
        for digest in superseded - set(self.head.list_blobs()):
            store.blobs.delete(digest)
        return tree_seconds, seconds


@application.command("versions")
def measure_versions(
    profile: str = "clustered",
    capacity: int = 2_000_000,
    first_station_count: int = 720,
    station_count: int = 24,
    row_count: int = 4000,
    version_count: int = 8,
    shard_count: int = 2,
    thread_count: int = 8,
    verify: bool = False,
) -> None:
    """A first build and hourly versions: time, bytes written, and a replica's loading time."""
    compile_kernels()
    mixture = Mixture(profile, 0)
    publisher = LocalPublisher(256, capacity, shard_count, thread_count)
    store, shards = publisher.store, [None] * shard_count
    print(
        "version tree_s draft_s added removed written_MB per_changed_row new_bases load_s score_ms"
    )
    for hour in range(version_count):
        contributions = [
            publisher.create_contribution(mixture.sample_patches(row_count, i, hour), i, hour)
            for i in range(station_count if hour else first_station_count)
        ]
        earlier = set(publisher.head.list_blobs() if publisher.head else ())
        tree_seconds, draft_seconds = publisher.publish_version(contributions)
        head = publisher.head
        written = set(head.list_blobs()) - earlier
        size = sum(store.blobs.get_path(digest).stat().st_size for digest in written)
        changes = read_row_changes(store.blobs, head.row_changes)
        added, removed = len(changes["added"]), len(changes["removed"])
        load_seconds = 0.0
        for shard, layout in enumerate(head.shards):
            shards[shard], seconds = time_call(load_shard, store.blobs, layout, shards[shard])
            load_seconds += seconds
        indexes = [shard.index for shard in shards]
        parts = (mixture.sample_image(i, 10**6 + hour) for i in range(9))
        score_seconds = np.median([time_call(search_indexes, indexes, part)[1] for part in parts])
        print(
            f"{head.version:7} {tree_seconds:6.1f} {draft_seconds:7.1f} {added:5} {removed:7} "
            f"{size / 1e6:10.1f} {size / 1024 / max(added + removed, 1):15.2f} "
            f"{sum(layout.base in written for layout in head.shards):9} {load_seconds:6.2f} "
            f"{1000 * score_seconds:8.1f}",
            flush=True,
        )
    print("shard rows:", [layout.row_count for layout in head.shards])
    print_peak_memory()
    if verify:
        del indexes, shards
        report, seconds = time_call(verify_version, store, head, thread_count)
        print(f"verify: passed={report.passed} in {seconds:.1f} s")


@application.command("growth")
def measure_growth(
    profile: str = "clustered",
    capacity: int = 500_000,
    history_factors: str = "1,10",
    row_count: int = 4000,
    thread_count: int = 8,
) -> None:
    """The cost of a version after 1.44 x capacity x factor vectors, by the size of its input.

    The profile "gaussian" has 4 dimensions, so that the vectors of a year fit on a small disk.
    """
    compile_kernels()
    mixture, rng = Mixture(profile, 0) if profile in PROFILES else None, np.random.default_rng(0)
    publisher = LocalPublisher(256 if mixture else 4, capacity, 2, thread_count)
    blobs, sequences = publisher.store.blobs, itertools.count()

    def create_contribution(size: int) -> Contribution:
        sequence = next(sequences)
        if mixture:
            vectors = mixture.sample_patches(size, sequence % 720, sequence)
        else:
            vectors = rng.standard_normal((size, 4), np.float32)
        return publisher.create_contribution(vectors, sequence % 720, sequence)

    print("history new_rows seconds cpu_seconds peak_GiB added checkpoint_MB manifest_kB")
    for factor in map(float, history_factors.split(",")):
        history_count = publisher.head.vector_count if publisher.head else 0
        for remaining_count in range(round(1.44 * capacity * factor) - history_count, 24, -720_000):
            size = min(remaining_count, 720_000) // 24
            publisher.publish_version([create_contribution(size) for _ in range(24)])
        for count, size in [(1, row_count), *[(24, row_count)] * 3, (24, 10 * row_count)]:
            base, contributions = publisher.head, [create_contribution(size) for _ in range(count)]
            Path("/proc/self/clear_refs").write_text("5")  # resets VmHWM
            started_at = time.process_time()
            seconds, head = sum(publisher.publish_version(contributions)), publisher.head
            cpu_seconds = time.process_time() - started_at
            peak_kib = int(Path("/proc/self/status").read_text().split("VmHWM:")[1].split()[0])
            written = set(head.checkpoint) - set(base.checkpoint)
            print(
                f"{base.vector_count:10} {count * size:7} {seconds:6.1f} {cpu_seconds:6.1f} "
                f"{peak_kib / 2**20:5.2f} "
                f"{len(read_row_changes(blobs, head.row_changes)['added']):7} "
                f"{sum(blobs.get_path(digest).stat().st_size for digest in written) / 1e6:7.2f} "
                f"{blobs.get_path(head.digest).stat().st_size / 1e3:5.1f}",
                flush=True,
            )


@application.command("history")
def measure_history(
    version_count: int = 35_040, contribution_count: int = 6, row_count: int = 2
) -> None:
    """A year of small versions: what grows with the number of versions and contributions."""
    rng, publisher = np.random.default_rng(0), LocalPublisher(4, 1000, 2, 1)
    print("versions publish_ms open_ms duplicate_ms row_ids_ms export_ms removed_ms manifest_B")
    for version in range(1, version_count + 1):
        contributions = [
            publisher.create_contribution(
                rng.standard_normal((row_count, 4), np.float32),
                (version * 6 + i) % 24,
                version * 99 + i,
            )
            for i in range(contribution_count)
        ]
        publish_seconds = sum(publisher.publish_version(contributions))
        if version in (2, 10, 100, 1000, 10_000, version_count):
            store, open_seconds = time_call(PartTypeStore, publisher.store.directory)
            head, receipt = publisher.head, contributions[0].receipt
            identity = (receipt.station_id, receipt.sequence, receipt.digest)
            row_ids, row_id_seconds = time_call(read_row_ids, store, head)
            times = [
                publish_seconds,
                open_seconds,
                time_call(store.history.find_duplicate, *identity)[1],
                row_id_seconds,
                time_call(read_vectors, store, row_ids)[1],
                time_call(read_removed_ids, store, 0, version)[1],
            ]
            manifest_bytes = store.blobs.get_path(head.digest).stat().st_size
            print(version, *(f"{1000 * t:10.1f}" for t in times), manifest_bytes, flush=True)
    print_peak_memory()


@application.command("compaction")
def measure_compaction(profile: str = "clustered", row_count: int = 500_000) -> None:
    """CPU time to score with deltas, over that with a new base of the same rows; one thread."""
    compile_kernels()
    mixture, rng, step_count = Mixture(profile, 0), np.random.default_rng(0), row_count // 80

    def sample_rows(count: int, hour: int) -> Vectors:
        return np.concatenate([mixture.sample_patches(count // 10, i, hour) for i in range(10)])

    def measure_cpu_seconds(function: Callable[..., T], *arguments: object) -> tuple[T, float]:
        started_at = time.process_time()
        return function(*arguments), time.process_time() - started_at

    index = ExactIndex.build(sample_rows(row_count, 0))
    print("changed_fraction update_s build_s deltas_ms base_ms ratio")
    for step in range(1, 41):
        added = sample_rows(step_count, step)
        removed = rng.choice(index.get_row_ids(), len(added), replace=False)
        ids = step * row_count + np.arange(len(added))
        index, update_seconds = measure_cpu_seconds(index.update, added, ids, removed)
        if step in (1, 4, 10, 20, 40):
            vectors = index.get_vectors(index.get_row_ids())
            rebuilt, build_seconds = measure_cpu_seconds(ExactIndex.build, vectors)
            index.search(sample_rows(40_000, 999))  # An update defers work to its first queries.
            parts = [mixture.sample_image(i % 10, 1000 + i) for i in range(15)]
            times = [[measure_cpu_seconds(i.search, p)[1] for i in (index, rebuilt)] for p in parts]
            with_deltas, with_base = 1000 * np.median(times, axis=0)
            print(
                f"{step / 40:16.3f} {update_seconds:8.2f} {build_seconds:7.1f} "
                f"{with_deltas:9.1f} {with_base:7.1f} {with_deltas / with_base:5.2f}",
                flush=True,
            )


@application.command("routing")
def measure_routing(
    row_count: int = 500_000, features: Path | None = None, thread_count: int = 4
) -> None:
    """Shards that a patch must visit. `features` adds a .npy file of (image, patch, 256)."""
    print("workload shards visited largest_over_mean train_s route_ms")
    for name in [*PROFILES, *([features] if features else [])]:
        if isinstance(name, Path):
            images = np.random.default_rng(0).permutation(np.load(name)).astype(np.float32)
            rows, patches = images[5:].reshape(-1, 256)[:row_count], images[:5].reshape(-1, 256)
        else:
            mixture = Mixture(name, 0)
            rows = np.concatenate(
                [mixture.sample_patches(row_count // 20, i, 0) for i in range(20)]
            )
            patches = np.concatenate([mixture.sample_image(i, 1) for i in range(5)])
        for shard_count in (4, 16):
            router, train_seconds = time_call(train_router, rows, shard_count, thread_count)
            shards = router.assign_shards(rows)
            (home_shards, bounds), seconds = time_call(router.route_patches, patches)
            distances = np.empty(len(patches))
            for shard in np.unique(home_shards):
                index = ExactIndex.build(rows[shards == shard], thread_count=thread_count)
                is_home = home_shards == shard
                distances[is_home] = search_indexes([index], patches[is_home])[0]
            print(
                f"{Path(name).stem:12} {shard_count:2} "
                f"{(bounds <= distances[:, None]).sum(axis=1).mean():6.2f} "
                f"{np.bincount(shards).max() * shard_count / len(rows):6.2f} "
                f"{train_seconds:6.1f} {1000 * seconds / 5:6.1f}",
                flush=True,
            )


if __name__ == "__main__":
    application()
