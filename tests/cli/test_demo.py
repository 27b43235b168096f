import os
import subprocess
import sys
from types import SimpleNamespace

import numpy as np

from refbank import Verdict
from refbank.cli.demo import checks, command


def create_report(version, contribution_ids=(), radius=1.0, recorded_radius=1.0, greedy_radius=1.0):
    manifest = SimpleNamespace(
        version=version, coverage_radius=recorded_radius, row_count=5, capacity=5, vector_count=9
    )
    return checks.VersionReport(manifest, list(contribution_ids), radius, greedy_radius)


def test_demo_passes_and_cleans_up(tmp_path):
    result = subprocess.run(
        [sys.executable, "-m", "refbank", "demo"],
        env=os.environ | {"TMPDIR": str(tmp_path)},
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout + result.stderr
    for name in ("Crash", "Exactness", "Verdicts", "Radius", "Ledger", "Outage"):
        assert f"PASS  {name}" in result.stdout
    assert list(tmp_path.iterdir()) == []


def test_failed_check_sets_the_exit_code(cli, monkeypatch):
    scenario = SimpleNamespace(
        run_rounds=lambda: [checks.Check("Crash", True, "")],
        inspect_parts=lambda: [checks.Check("Exactness", False, "")],
        audit_versions=lambda: ([], []),
        inspect_during_outage=lambda: checks.Check("Outage", True, ""),
    )
    monkeypatch.setattr(command, "Scenario", lambda *_: scenario)
    result = cli.run_command("demo")
    assert result.exit_code == 1 and "FAIL  Exactness" in result.output


def test_radius_check_detects_a_false_or_poor_radius():
    assert checks.check_radii([create_report(1)]).passed
    assert not checks.check_radii([create_report(1, recorded_radius=0.999)]).passed
    assert not checks.check_radii([create_report(1, greedy_radius=0.48)]).passed
    assert not checks.check_radii([create_report(1, greedy_radius=0.0)]).passed


def test_outage_check_detects_a_lost_or_different_verdict():
    results = [SimpleNamespace(distances=np.ones(2))]
    for outcome, distances, is_expected in [
        ("pass", np.ones(2), True),
        ("pass", np.zeros(2), False),
        ("not_inspected", np.ones(2), False),
    ]:
        verdicts = [SimpleNamespace(outcome=outcome, distances=distances)]
        assert checks.check_outage(verdicts, results).passed == is_expected


def test_ledger_check_detects_each_violation():
    uploads = {"a": SimpleNamespace(head_version=0), "b": SimpleNamespace(head_version=1)}

    def passes_check(*versions, resent="receipt"):
        reports = [create_report(index + 1, ids) for index, ids in enumerate(versions)]
        return checks.check_ledger(reports, uploads, [("receipt", resent)]).passed

    assert passes_check("a", "ab")
    assert not passes_check("a", "abb")
    assert not passes_check("a", "a", "ab")
    assert not passes_check("a")
    assert not passes_check("a", "ab", resent="another receipt")


def test_exactness_check_detects_a_wrong_or_missing_distance(create_rows):
    bank, part = create_rows(50, 0), create_rows(10, 1)
    distances = np.linalg.norm(part[:, None].astype(np.float64) - bank, axis=2).min(axis=1)
    for factor, expected in ((1, True), (1 + 1e-5, False), (np.nan, False)):
        verdict = Verdict(outcome="pass", version=1, distances=factor * distances)
        assert checks.check_exactness([part], [verdict], {1: bank}).passed == expected
    assert not checks.check_exactness([part], [Verdict(outcome="not_inspected")], {}).passed
