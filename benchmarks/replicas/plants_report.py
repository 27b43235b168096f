"""The command of plants.py that turns the recorded lines into figures."""

import json
import math
from collections import defaultdict

import numpy as np

from benchmarks.replicas.plants_center import CHECKED_PARTS, PART_COUNT
from refbank.simulation.mixture import DIMENSION

AT, LATENCY, CPU, VERSION, PART, DISTANCE, MEMORY = range(7)


def format_percentiles(values, scale=1.0):
    if len(values) == 0:
        return "none"
    p50, p99, maximum = scale * np.percentile(values, [50, 99, 100])
    return f"p50 {p50:.2f}, p99 {p99:.2f}, maximum {maximum:.2f}"


def count_wrong_answers(runs, expected):
    checked_count = wrong_count = 0
    for run in runs:
        for row in run["rows"]:
            if row[PART] in CHECKED_PARTS and row[VERSION] in expected:
                exact = expected[row[VERSION]][run["index"]][CHECKED_PARTS.index(row[PART])]
                checked_count += 1
                wrong_count += not math.isclose(row[DISTANCE], exact, rel_tol=2e-7)
    return wrong_count, checked_count


def list_use_seconds(runs, version):
    """Return each station's time from the publication to its first verdict on it or a later one."""
    seconds = []
    for rows in (run["rows"] for run in runs):
        if rows[0, AT] < version["published_at"] < rows[-1, AT]:
            used_at = rows[rows[:, VERSION] >= version["version"], AT]
            seconds.append(
                (used_at[0] if len(used_at) else 1e9 + rows[-1, AT]) - version["published_at"]
            )
    return seconds


def print_site(site, runs, records, versions):
    start, end = min(r["rows"][0, AT] for r in runs), max(r["rows"][-1, AT] for r in runs)
    rows = np.concatenate([run["rows"] for run in runs])
    changed_bytes = sum(v["changed_bytes"] for v in versions if start < v["published_at"] < end)
    received, sent = np.sum([run["network_bytes"] for run in runs], axis=0) / 1e6
    lost_count = np.isnan(rows[:, DISTANCE]).sum()
    print(f"  {site}: ms {format_percentiles(rows[:, LATENCY], 1000)}; lost {lost_count}")
    print(
        f"    changes {changed_bytes / 1e6:.0f} MB; "
        f"stations received {received:.0f} MB, sent {sent:.0f} MB"
    )
    cpu_seconds = np.mean([run["rows"][-1, CPU] - run["rows"][0, CPU] for run in runs])
    peak_ratio = rows[:, MEMORY].max() / (4 * DIMENSION * versions[-1]["row_count"])
    print(f"    a station's CPU {cpu_seconds:.0f} s, peak memory over the rows {peak_ratio:.2f}")
    samples = [s for s in records["node"] if s["site"] == site and start <= s["at"] <= end]
    if samples:
        node_bytes = samples[-1]["network_bytes"][0] - samples[0]["network_bytes"][0]
        cpu_seconds = samples[-1]["cpu_seconds"] - samples[0]["cpu_seconds"]
        round_trips = [s["round_trip_seconds"] for s in samples if s["round_trip_seconds"]]
        print(
            f"    its node, for {samples[-1]['at'] - start:.0f} s: "
            f"received {node_bytes / 1e6:.0f} MB, "
            f"{1000 * cpu_seconds / len(rows):.1f} ms of CPU a part, round trip ms "
            f"{format_percentiles(round_trips, 1000)}"
        )


def print_runs(profile, scoring, runs, records, cut_off_site):
    def select_records(kind):
        return [record for record in records[kind] if record["profile"] == profile]

    rows, versions = np.concatenate([run["rows"] for run in runs]), select_records("version")
    expected = {record["version"]: record["distances"] for record in select_records("expected")}
    print(f"{profile}, scoring={scoring}: {len(runs)} stations, {len(rows)} parts")
    print("  latency, ms:", format_percentiles(rows[:, LATENCY], 1000))
    last_rows = np.concatenate([run["rows"][-PART_COUNT:] for run in runs])
    print("  of the last cycle, without updates:", format_percentiles(last_rows[:, LATENCY], 1000))
    station_tails = [np.percentile(run["rows"][:, LATENCY], 99) for run in runs]
    print("  the stations' own p99:", format_percentiles(station_tails, 1000))
    print("  lost verdicts:", np.isnan(rows[:, DISTANCE]).sum())
    print("  wrong answers: {} of {}".format(*count_wrong_answers(runs, expected)))
    print("  went back:", sum((np.diff(run["rows"][:, VERSION]) < 0).sum() for run in runs))
    cpu = {run["index"]: np.diff(run["rows"][:, CPU]) for run in runs}
    print(
        f"  CPU ms a part: {1000 * np.mean([c.mean() for c in cpu.values()]):.1f} in all, ", end=""
    )
    print(f"{1000 * np.mean([c[-PART_COUNT:].mean() for c in cpu.values()]):.1f} in the last cycle")
    if scoring == "local":
        extra = [
            cpu[r["index"]][-PART_COUNT:].mean() - r["cpu_seconds"]
            for r in select_records("bare")
            if r["site"] != cut_off_site
        ]
        print("  of that, over the bare search:", format_percentiles(extra, 1000))
        row_bytes = 4 * DIMENSION * versions[-1]["row_count"]
        for name, summarize in (("median", np.median), ("peak", np.max)):
            ratios = [summarize(run["rows"][:, MEMORY]) / row_bytes for run in runs]
            print(f"  {name} memory over the rows:", format_percentiles(ratios))
        for site in sorted({run["site"] for run in runs} - {cut_off_site}):
            for version in sorted(versions, key=lambda version: version["version"]):
                if seconds := list_use_seconds([r for r in runs if r["site"] == site], version):
                    print(
                        f"  {site} v{version['version']}, {version['changed_bytes'] / 1e6:.0f} MB, "
                        f"{version['new_base_count']} new bases, "
                        f"s to use: {format_percentiles(seconds)}"
                    )
    for site in sorted({run["site"] for run in runs}):
        print_site(site, [run for run in runs if run["site"] == site], records, versions)


def print_report(options):
    """Print the figures of all recorded runs."""
    records, runs = defaultdict(list), defaultdict(list)
    for path in options.paths:
        for record in map(json.loads, path.read_text().splitlines()):
            records[record["kind"]].append(record)
    for record in records["parts"]:
        record["rows"] = np.array(record["rows"], np.float64)
        runs[record["profile"], record["scoring"]].append(record)
    starts = defaultdict(list)
    for record in records["start"]:
        kind = "first start" if record["is_first"] else "restart"
        starts[
            record["site"], record["scoring"], kind, record["outcome"] != "not_inspected"
        ].append(record["seconds"])
    for (site, scoring, kind, is_inspected), seconds in sorted(starts.items()):
        print(
            f"{site}, {scoring}, {len(seconds)} x {kind}, inspected={is_inspected}, "
            f"s: {format_percentiles(seconds)}"
        )
    for (profile, scoring), selected in sorted(runs.items()):
        print_runs(profile, scoring, selected, records, options.cut_off_site)
