"""The checker accepts correct verdicts, and catches each planted violation."""

import numpy as np
import pytest
from msgspec.structs import replace

from refbank.testing.history import check_history, events
from refbank.testing.history.events import pack_array, unpack_array

from .test_checker import DIMENSION, PART_TYPE, ModelCluster, compute_distance_matrix

PARTS = np.random.default_rng(1).standard_normal((5, 2, DIMENSION), np.float32)
RANK, MAX_INCREASE = 2, 0.001


class ModelLine(ModelCluster):
    def compute_threshold(self, version, rank=RANK):
        matrix = compute_distance_matrix(PARTS.reshape(-1, DIMENSION), self.banks[version][1])
        return float(np.sort(matrix.min(axis=1).reshape(len(PARTS), -1).max(axis=1))[-rank])

    def record_verdict(self, **fields):
        identity = {"station_id": "camera", "process_id": 1, "started_at": self.now + 0.5}
        self.record_event(events.Verdict, **PART_TYPE, **identity | fields)

    def judge_part(self, version, row_slice=slice(None), **fields):
        self.score_patches(version, row_slice)
        score, threshold = (
            self.events.pop(),
            fields.get("threshold", self.compute_threshold(version)),
        )
        outcome = "pass" if unpack_array(score.distances).max() <= threshold else "fail"
        defaults = {"outcome": outcome, "threshold": threshold, "scoring": "local"}
        self.record_verdict(score=score, **defaults | fields)

    def refuse_part(self, **fields):
        self.record_verdict(outcome="not_inspected", reason="no usable replica", **fields)


@pytest.fixture
def line():
    line = ModelLine()
    line.record_event(
        events.HeldOutParts,
        parts=pack_array(PARTS),
        rank=RANK,
        max_increase=MAX_INCREASE,
        **PART_TYPE,
    )
    for _ in range(3):
        line.submit_contribution()
        line.submit_contribution()
        line.publish_version()
    line.score_patches()
    assert len({line.compute_threshold(version) for version in (1, 2, 3)}) == 3
    return line


def test_replica_may_lag_behind_the_head(line):
    line.judge_part(1, seconds_since_confirmation=100.0)
    line.judge_part(3, scoring="cluster", seconds_since_confirmation=0.0)
    report = check_history(line.events)
    assert (report.violations, report.verdict_counts) == ([], {"local": 1, "cluster": 1})


def test_replica_may_use_a_version_that_a_restore_lost(line):
    line.restore_backup(2, 4)
    line.publish_version()
    line.judge_part(3)
    assert check_history(line.events).violations == []


def test_version_that_decreases_across_a_restart_and_a_switch(line):
    line.judge_part(3, scoring="cluster")
    line.judge_part(2, process_id=2)
    line.assert_caught("P2", "after version=3")


def test_replica_that_lacks_rows(line):
    line.judge_part(3, slice(10))
    line.assert_caught("P3", "wrong distances")


def test_threshold_of_another_version(line):
    line.judge_part(3, threshold=line.compute_threshold(2))
    line.assert_caught("P2", "has threshold")


def test_threshold_omits_the_defective_calibration_part_and_no_other(line):
    held_out, parts = line.events[0], np.concatenate([PARTS, 100 + PARTS[:1]])
    line.replace_event(held_out, parts=pack_array(parts), defective_indices=(len(PARTS),))
    line.judge_part(3)
    assert check_history(line.events).violations == []
    for rank in (RANK - 1, RANK + 2):
        line.events.pop()
        line.judge_part(3, threshold=line.compute_threshold(3, rank))
        line.assert_caught("P2", "has threshold")


def test_cap_only_lowers_a_threshold(line):
    lowest, _, highest = sorted((1, 2, 3), key=line.compute_threshold)
    line.judge_part(highest, threshold=(1 + MAX_INCREASE) * line.compute_threshold(lowest))
    assert check_history(line.events).violations == []
    line.events.pop()
    line.judge_part(lowest, threshold=(1 + MAX_INCREASE) * line.compute_threshold(lowest))
    line.assert_caught("P2", "has threshold")


def test_pass_above_the_threshold(line):
    line.judge_part(3, outcome="pass")
    line.assert_caught("P3", "outcome=pass")


def test_old_version_that_claims_a_recent_confirmation(line):
    line.now += 60
    line.judge_part(2, seconds_since_confirmation=10.0)
    line.assert_caught("staleness", "long after version=3")


def test_part_that_is_lost_despite_a_replica(line):
    line.judge_part(3)
    line.record_event(events.ReplicaLoss, station_id="camera", started_at=line.now, **PART_TYPE)
    line.refuse_part()
    line.assert_caught("P5", "lost a part")


def test_part_that_is_unlike_the_calibration_needs_only_its_score(line):
    line.judge_part(3)
    line.judge_part(3, outcome="not_inspected", is_unlike_calibration=True)
    assert check_history(line.events).violations == []
    line.refuse_part(is_unlike_calibration=True)
    line.assert_caught("P5", "lost a part")


@pytest.mark.parametrize(
    ("offset", "outcome", "expected"),
    [
        (0, "pass", []),
        (0, "not_inspected", ["P5"]),
        (100, "pass", ["whole part"]),
        (100, "not_inspected", []),
    ],
)
def test_the_comparison_with_the_calibration_parts_is_recomputed(line, offset, outcome, expected):
    line.replace_event(line.events[0], patch_counts=(2,) * len(PARTS))
    line.judge_part(3, outcome=outcome, is_unlike_calibration=outcome != "pass")
    score = replace(line.events[-1].score, patches=pack_array(PARTS.mean(axis=0) + offset))
    line.replace_event(line.events[-1], score=score)
    violations = check_history(line.events).violations
    assert [v.promise for v in violations if "calibration parts" in v.description] == expected


def test_parts_may_be_lost_without_a_replica(line):
    line.judge_part(3, scoring="cluster")
    line.refuse_part()
    line.judge_part(3)
    line.refuse_part(process_id=2)
    started_at = line.now
    line.refuse_part()
    line.record_event(events.ReplicaLoss, station_id="camera", started_at=started_at, **PART_TYPE)
    assert check_history(line.events).violations == []
