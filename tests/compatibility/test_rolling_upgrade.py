"""A real cluster of the last release is upgraded one node at a time, under load."""

import os
import subprocess
from collections import Counter
from pathlib import Path

import pytest

from refbank.testing.upgrade import load
from refbank.testing.upgrade.runner import CURRENT_SOURCE, UpgradeOptions, upgrade_cluster

ROOT_DIRECTORY = Path(__file__).parents[2]


@pytest.fixture
def previous_source():
    script = ROOT_DIRECTORY / "scripts" / "provide-previous-release"
    result = subprocess.run([script, ROOT_DIRECTORY / ".tools"], capture_output=True, text=True)
    if result.returncode:
        end_test = pytest.fail if os.environ.get("REFBANK_REQUIRE_FAULT_TOOLS") else pytest.skip
        end_test(f"needs the last release's commit in the git history: {result.stderr}")
    return Path(result.stdout.strip())


@pytest.mark.under_load
@pytest.mark.timeout(1800)
def test_rolling_upgrade_loses_nothing_and_refuses_no_part(tmp_path, previous_source):
    report = upgrade_cluster(tmp_path, UpgradeOptions(previous_source))
    assert list(report.violations) == []
    expected_sources = {
        "previous": [previous_source],
        "current": [CURRENT_SOURCE],
        "upgraded": [previous_source, CURRENT_SOURCE],
    }
    for name, events in report.events.items():
        sources = [Path(e.source_directory) for e in events if isinstance(e, load.Start)]
        assert sources == expected_sources[name]
        assert set(map(type, events)) == set(load.Event.__args__)
        receipts = [e.receipt for e in events if isinstance(e, load.Acknowledgement)]
        receipt_counts = Counter(receipt.station_id for receipt in receipts)
        assert all(receipt_counts[f"{name}-{mode}"] for mode in load.SCORING_MODES), receipt_counts
