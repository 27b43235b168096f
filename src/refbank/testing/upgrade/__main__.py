"""Upgrades a TLS cluster one node at a time, under load from both releases.

The exit status is 1 if a part is refused, a receipt or a removal is lost, a version goes back, or
a distance differs from a float64 scan.
"""

from __future__ import annotations

import argparse
import sys
import tempfile
from collections import Counter
from pathlib import Path

from refbank.testing.upgrade.load import Inspection
from refbank.testing.upgrade.runner import UpgradeOptions, upgrade_cluster


def main() -> None:
    parser = argparse.ArgumentParser("python -m refbank.testing.upgrade", description=__doc__)
    parser.add_argument("previous_source", type=lambda text: Path(text).resolve(strict=True))
    parser.add_argument("--node-count", type=int, default=3)
    parser.add_argument("--metadata", choices=["sqlite", "etcd"], default="etcd")
    parser.add_argument("--row-count", type=int, default=300_000)
    parser.add_argument("--capacity", type=int, default=300_000)
    parser.add_argument("--phase-seconds", type=float, default=5.0)
    parser.add_argument("--directory", type=Path, help="keep the logs in this new directory")
    arguments = vars(parser.parse_args())
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = (arguments.pop("directory") or Path(temporary_directory)).resolve()
        report = upgrade_cluster(directory, UpgradeOptions(**arguments))
    for name, events in report.events.items():
        counts = Counter(type(event).__name__ for event in events)
        seconds = max(event.seconds for event in events if isinstance(event, Inspection))
        print(f"{name}: {dict(counts)}; the slowest part took {seconds:.2f} s")
    for description, count in report.violations.items():
        print(f"{count} x {description}")
    print(f"{report.violations.total()} violations")
    sys.exit(bool(report.violations))


if __name__ == "__main__":
    main()
