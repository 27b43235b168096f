"""Where the time of live parts goes in the nodes, from two scrapes of their metrics.

before = read_phases(config)
...
print(format_phases(read_phases(config) - before))
"""

import ssl
import urllib.request
from collections import Counter

import numpy as np
from prometheus_client.parser import text_string_to_metric_families

PHASES = "receive", "queue", "search", "reply", "cpu"


def parse_phases(text):
    """Return the sums by bucket and by phase, "parts" or "delayed". They can be added."""
    sums = Counter()
    for family in text_string_to_metric_families(text):
        for name, labels, value, *_ in family.samples:
            if name == "refbank_scored_part_seconds_total":
                sums[float(labels["bucket"]), labels["phase"]] += value
            elif name == "refbank_scored_parts_total":
                sums[float(labels["bucket"]), "parts"] += value
                sums[float(labels["bucket"]), "delayed"] += value * (labels["delayed"] == "true")
    return sums


def read_phases(config, endpoints=None):
    """Return the sums of `endpoints`, by default all. `config` is an administrator's."""
    context, sums = ssl.create_default_context(cafile=config.ca_certificate), Counter()
    for endpoint in endpoints or config.endpoints:
        headers = {"Authorization": f"Bearer {config.token}"}
        request = urllib.request.Request(f"{endpoint}/metrics", headers=headers)
        with urllib.request.urlopen(request, context=context, timeout=60) as response:
            sums += parse_phases(response.read().decode())
    return sums


def compute_mean_phases(sums, low_quantile, high_quantile):
    """Return the mean ms of each phase, of the buckets with the parts between two quantiles."""
    buckets = sorted(bucket for bucket, name in sums if name == "parts")
    counts = np.array([sums[bucket, "parts"] for bucket in buckets])
    ends = np.r_[0, counts.cumsum() / counts.sum()].clip(low_quantile, high_quantile)
    weights = np.diff(ends) / (high_quantile - low_quantile) / counts
    return {phase: 1000 * weights @ [sums[bucket, phase] for bucket in buckets] for phase in PHASES}


def format_phases(sums):
    if not sums:  # Release 0.5.0 lacks these metrics.
        return ""
    lines = []
    for name, *quantiles in ("mean", 0, 1), ("typical", 0.45, 0.55), ("slowest 1%", 0.99, 1):
        means = compute_mean_phases(sums, *quantiles)
        lines.append(f"  {name}, ms: " + " ".join(f"{k}={v:.1f}" for k, v in means.items()))
    delayed_count = sum(value for (_, name), value in sums.items() if name == "delayed")
    return "\n".join([f"{lines[0]} delayed_parts={delayed_count:.0f}", *lines[1:]])
