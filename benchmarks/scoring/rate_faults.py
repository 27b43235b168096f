"""The `--faults` of benchmarks/scoring/rate.py. Pausing and killing need three nodes."""

import dataclasses
import threading

import numpy as np

from refbank.simulation.report import compute_percentiles
from refbank.simulation.scenario import override_scenario

FAULT_NAMES = ("none", "pause", "compaction", "kill")
LOAD_SHARE = 0.7
WINDOW_SECONDS, TRIAL_SECONDS, FAULT_DELAY_SECONDS = 10, 24, 8
COMPACTION_UPLOAD_SHARE = 0.025  # of the capacity; a few such uploads make the bases due


def compute_worst_p99(times, latencies):
    starts = range(TRIAL_SECONDS - WINDOW_SECONDS + 1)
    windows = [latencies[(times >= start) & (times < start + WINDOW_SECONDS)] for start in starts]
    return max(compute_percentiles(window[np.isfinite(window)]).p99 for window in windows)


class FaultTrials:
    def __init__(self, cluster, load, banks, sustained_rate):
        self.cluster, self.load, self.banks = cluster, load, banks
        self.rate, self.refused_count, self.worst_p99s = LOAD_SHARE * sustained_rate, 0, []

    def send_parts(self):
        times, latencies, _ = self.load.send_parts(self.rate, TRIAL_SECONDS)
        self.refused_count += int(np.isinf(latencies).sum())
        self.worst_p99s.append(compute_worst_p99(times, latencies))

    def read_bases(self):
        manifest = self.load.admin.get_manifest(self.banks.scenario.format_part_type(0))
        return {shard.base for shard in manifest.shards}

    def compact_bank(self, run_merges):
        """Send parts until a version with a new base is served."""
        scenario, bases = self.banks.scenario, self.read_bases()
        row_count = round(COMPACTION_UPLOAD_SHARE * scenario.capacity)
        scenario = override_scenario(scenario, upload_row_count=row_count, part_type_count=1)
        with run_merges(dataclasses.replace(self.banks, scenario=scenario)):
            while self.read_bases() == bases:
                self.send_parts()

    def fail_node(self, name, run_merges):
        index = self.cluster.node_count - 1
        actions = {"pause": self.cluster.pause_node, "kill": self.cluster.kill_node}
        with run_merges(self.banks):
            threading.Timer(FAULT_DELAY_SECONDS, actions.get(name, int), [index]).start()
            self.send_parts()
        if name == "pause":
            self.cluster.resume_node(index)
        self.cluster.start_node(index)
        self.cluster.wait_until_ready()
        self.load.send_parts(self.rate, WINDOW_SECONDS)  # The clients return to that node.

    def measure_fault(self, name, run_merges):
        if name == "compaction":
            self.compact_bank(run_merges)
        else:
            self.fail_node(name, run_merges)
        p99s = " ".join(f"{p99:.0f}" for p99 in self.worst_p99s)
        print(f"{name} {self.rate:.0f}/s: refused={self.refused_count} worst_p99_ms={p99s}")
        return {f"{name}_refused": self.refused_count, f"{name}_p99_ms": max(self.worst_p99s)}
