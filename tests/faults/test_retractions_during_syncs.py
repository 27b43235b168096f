"""A campaign of the fault that retracts a defect during its station's sync."""

import pytest

from refbank.testing.faults.runner import run_faults
from refbank.testing.faults.testbed import RunOptions


@pytest.mark.timeout(1800)
@pytest.mark.under_load
def test_a_retracted_defect_never_returns_under_load(tmp_path):
    options = RunOptions(seed=12, node_count=3)
    report = run_faults(tmp_path / "run", options, ["retract_during_sync"])
    assert report.violations == [], f"see {tmp_path}/run/faults.log"
    assert report.fault_counts.keys() == {"retract_during_sync"}
