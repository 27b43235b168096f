"""Evaluation and the promotion gate on the real tiles.

    python -m benchmarks.verdicts.promotion_gate FEATURE_DIRECTORY [--phases figures plants cost]

FEATURE_DIRECTORY is the output of benchmarks/verdicts/tile_features.py.
`figures` checks `evaluate_version` against a float64 scan and scikit-learn, which it needs.
`plants` runs seven stations, of which one approves defective parts, after healthy versions.
Both promote past a healthy version that the gate blocks, which can stop a station.
`cost` measures the delay of a promotion for a growing number of registered defects.
"""

import argparse
import contextlib
import itertools
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil

from refbank import Station
from refbank.protocol.outlier_rule import find_high_scores
from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until

BANK_TILE_SHARE, STATION_COUNT, DEFECTS_PER_STATION = 0.55, 7, 3


class Tiles:
    """The images of one physical tile are all in the bank, or all held out."""

    def __init__(self, directory, seed):
        self.rng = np.random.default_rng(seed)
        normal = np.load(directory / "tile_normal.npy")
        tiles = np.load(directory / "tile_normal_sources.npy")[0]
        is_bank = (self.rng.random(tiles.max() + 1) < BANK_TILE_SHARE)[tiles]
        self.approved, self.good = (self.rng.permutation(normal[m]) for m in (is_bank, ~is_bank))
        self.defective = np.load(directory / "tile_defective.npy")
        self.classes = np.load(directory / "tile_defective_classes.npy")


class Bank:
    def __init__(self, cluster, name, capacity, first_parts):
        self.cluster, self.client, self.name = cluster, cluster.create_client(), name
        self.sequences = itertools.count(1)
        self.client.create_part_type(name, first_parts.shape[-1], capacity)
        self.publish_parts(first_parts)

    def submit_parts(self, parts, station_id="plant-0"):
        return self.client.submit_contribution(
            self.name, parts, station_id=station_id, sequence=next(self.sequences), skip_review=True
        )

    def publish_parts(self, parts):
        return self.client.wait_until_published(self.submit_parts(parts))

    def wait_for_gate(self, version):
        """Return `stable` once the gate has promoted or blocked `version`."""
        while (channel := self.client.get_channel(self.name, "stable")).version < version:
            if channel.block:
                break
            time.sleep(0.02)
        return channel

    def add_evaluation_parts(self, tiles):
        def add_part(item):
            part_id, patches, label, defect_class = item
            self.client.add_evaluation_part(
                self.name, patches, part_id=part_id, label=label, defect_class=defect_class
            )

        parts = [(f"good-{i}", part, "good", None) for i, part in enumerate(tiles.good)]
        pairs = enumerate(zip(tiles.defective, tiles.classes, strict=True))
        parts += [(f"defective-{i}", part, "defective", str(name)) for i, (part, name) in pairs]
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(add_part, parts))

    def measure_cpu_seconds(self):
        process_ids = map(self.cluster.get_process_id, range(self.cluster.node_count))
        return sum(sum(psutil.Process(key).cpu_times()[:2]) for key in process_ids)


def compute_scores(parts, rows):
    """A float32 scan finds each part's farthest patches, and a float64 scan their distances."""

    def compute_squares(patches, rows, norms):
        return (norms - 2 * patches @ rows.T).min(axis=1) + np.square(patches).sum(axis=1)

    exact_rows, scores = rows.astype(np.float64), []
    exact_norms = np.square(exact_rows).sum(axis=1)
    for part in parts:
        farthest = np.argsort(-compute_squares(part, rows, exact_norms.astype(np.float32)))[:8]
        squares = compute_squares(part[farthest].astype(np.float64), exact_rows, exact_norms)
        scores.append(np.sqrt(squares.max()))
    return np.array(scores)


def check_figures(cluster, tiles, arguments, _):
    from sklearn import metrics

    bank = Bank(cluster, "figures", arguments.capacity, tiles.approved[:120])
    started_at = time.monotonic()
    bank.add_evaluation_parts(tiles)
    added_at = time.monotonic()
    report = bank.client.evaluate_version(bank.name)
    print(
        f"added {len(report.parts)} parts in {added_at - started_at:.1f} s, "
        f"and evaluated them in {time.monotonic() - added_at:.1f} s"
    )
    rows = bank.client.export_vectors(bank.name, report.version)
    scores = compute_scores([*tiles.good, *tiles.defective], rows)
    labels = np.arange(len(scores)) >= len(tiles.good)
    good_scores = np.sort(scores[~labels][~find_high_scores(scores[~labels])])
    threshold = good_scores[-max((len(good_scores) + 1) // 100, 1)]
    _, false_count, _, detected_count = metrics.confusion_matrix(labels, scores > threshold).flat
    is_detected = scores[labels] > threshold
    expected = {
        "auroc": metrics.roc_auc_score(labels, scores),
        "threshold": threshold,
        "false_reject_count": false_count,
        "detected_count": detected_count,
    } | {
        name: metrics.recall_score(tiles.classes == name, is_detected)
        for name in map(str, np.unique(tiles.classes))
    }
    for name, value in expected.items():
        found = report.recall_by_class.get(name) if name in tiles.classes else getattr(report, name)
        print(f"{name}: refbank {found:.7g}, scikit-learn {value:.7g}")
        assert np.isclose(found, value, rtol=1e-6, atol=0), name

    blocked_counts, delays = [], []
    for index in range(arguments.version_count):
        version = bank.publish_parts(tiles.approved[120:][4 * index :][:4])
        started_at = time.monotonic()
        block = bank.wait_for_gate(version).block
        delays.append(time.monotonic() - started_at)
        blocked_counts.append(block.defect_count if block else 0)
        if block:
            bank.client.promote_version(bank.name, version, reason="good", override_gate=True)
    print(f"blocking parts of each healthy version, of {detected_count}: {blocked_counts}")
    print(f"median delay of the gate's result: {np.median(delays):.1f} s")


def run_plants(cluster, tiles, arguments, directory):
    bank = Bank(cluster, "plants", arguments.capacity, tiles.approved[:120])
    parts_by_station = np.array_split(tiles.rng.permutation(tiles.defective), STATION_COUNT)
    with contextlib.ExitStack() as stack:
        stations, registered = [], []
        for index, parts in enumerate(parts_by_station):
            options = {"station_id": f"plant-{index}", "state_directory": directory / str(index)}
            station = stack.enter_context(Station(bank.client, bank.name, **options))
            station.wait_until_ready()
            station.calibrate_threshold(tiles.good[:99], allow_young_bank=True)
            failing = (part for part in parts if station.inspect_part(part).outcome == "fail")
            for number, part in enumerate(itertools.islice(failing, DEFECTS_PER_STATION)):
                station.add_known_defect(part, defect_id=f"defect-{number}")
                registered.append((station, part))
            station.sync_contributions()
            stations.append(station)

        def print_outcomes(event, version):
            wait_until(
                lambda: all(s.inspect_part(tiles.good[0]).version == version for s in stations)
            )
            outcomes = [station.inspect_part(part).outcome for station, part in registered]
            good = [s.inspect_part(part).outcome for s in stations for part in tiles.good[-5:]]
            print(
                f"{event}: version {version}, {outcomes.count('fail')} of {len(outcomes)} "
                f"registered defects fail, {good.count('not_inspected')} good parts uninspected"
            )

        print_outcomes("registered", bank.client.get_channel(bank.name, "stable").version)
        counts = []
        for index in range(arguments.version_count):
            channel = bank.wait_for_gate(bank.publish_parts(tiles.approved[120:][4 * index :][:4]))
            counts.append(channel.block.defect_count if channel.block else 0)
            if channel.block:
                version = channel.head_version
                bank.client.promote_version(bank.name, version, reason="good", override_gate=True)
        print(f"blocking defects of each healthy version: {counts}")
        print_outcomes("healthy versions", bank.wait_for_gate(channel.head_version).version)
        defective = [part for _, part in registered[::4]] + list(parts_by_station[4][:15])
        mistake = bank.submit_parts(np.array(defective), "plant-4")
        channel = bank.wait_for_gate(bank.client.wait_until_published(mistake))
        named = {key for defect in channel.block.defects for key in defect.contribution_ids}
        print(f"the gate names {channel.block.defect_count} defects, and the contributions {named}")
        assert named == {mistake.contribution_id}
        print_outcomes("20 defective approvals", channel.version)
        bank.client.retract_contribution(bank.name, mistake.contribution_id, reason="defective")
        version = bank.client.wait_until_retracted(bank.name, mistake.contribution_id)
        print_outcomes("their retraction", version)


def measure_cost(cluster, tiles, arguments, _):
    bank, count = Bank(cluster, "cost", arguments.capacity, tiles.approved[:120]), 0
    batches = iter(np.array_split(tiles.approved[120:], len(tiles.approved[120:]) // 8))

    def register_defect(station_id, index):
        rng = np.random.default_rng(index)
        patches = tiles.defective[index % len(tiles.defective), :32] + rng.normal(0, 1, (32, 256))
        bank.client.register_defect(bank.name, station_id, f"defect-{index}", patches)

    def register_station(start):
        station_id = f"station-{start}"
        bank.client.renew_defect_threshold(bank.name, station_id, threshold=5, threshold_cap=5.25)
        for index in range(start, start + 10):
            register_defect(station_id, index)

    for target_count in arguments.defect_counts:
        started_at = time.monotonic()
        with ThreadPoolExecutor(64) as pool:
            list(pool.map(register_station, range(count, target_count, 10)))
        rate, count = (target_count - count) / (time.monotonic() - started_at), target_count
        results = []
        for batch in itertools.islice(batches, 4):
            version = bank.publish_parts(batch)
            started_at, cpu_seconds = time.monotonic(), bank.measure_cpu_seconds()
            assert not bank.wait_for_gate(version).block
            seconds = time.monotonic() - started_at, bank.measure_cpu_seconds() - cpu_seconds
            results.append("{:.2f} s ({:.2f} s of CPU)".format(*seconds))
        print(f"{count} defects, {rate:.0f} registered a second: promoted after {results}")


def main():
    phases = {"figures": check_figures, "plants": run_plants, "cost": measure_cost}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("feature_directory", type=Path)
    parser.add_argument("--phases", nargs="+", choices=phases, default=list(phases))
    parser.add_argument("--capacity", type=int, default=60_000)
    parser.add_argument("--version-count", type=int, default=12, help="healthy ones, of 4 parts")
    parser.add_argument("--defect-counts", type=int, nargs="+", default=[0, 100, 2000, 20_000])
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    tiles = Tiles(arguments.feature_directory, arguments.seed)
    for name in arguments.phases:
        with tempfile.TemporaryDirectory() as path, LocalCluster(Path(path, "c"), 3) as cluster:
            phases[name](cluster, tiles, arguments, Path(path))


if __name__ == "__main__":
    main()
