"""The checker catches a pass that needs a removed row, and a refusal that does not."""

import numpy as np
import pytest

from refbank.testing.history import events
from refbank.testing.history.events import QuorumChange
from refbank.testing.history.guard_checks import check_removal_guard
from refbank.testing.history.model import PartTypeHistory

from .test_checker import PART_TYPE
from .test_verdict_checks import ModelLine


@pytest.fixture
def line():
    """Its parts are the rows of both contributions, and version 1 barely covers them."""
    line = ModelLine()
    line.submit_contribution()
    line.submit_contribution()
    line.publish_version()
    line.threshold = float(events.unpack_array(line.score_patches(1).distances).max())
    return line


def list_promises(line, quorum_changes=()):
    history = PartTypeHistory(line.events)
    return [violation.promise for violation in check_removal_guard(history, quorum_changes)]


@pytest.mark.parametrize("kind", ["retraction", "withdrawal"])
@pytest.mark.parametrize(("delay_seconds", "expected"), [(0, []), (5, ["removal guard"])])
def test_a_pass_may_need_a_removed_row_for_5_seconds(line, kind, delay_seconds, expected):
    if kind == "retraction":
        line.retract_contribution(0)
    else:
        line.withdraw_rows(tuple(np.arange(len(line.blocks[0])).tolist()))
    line.now += delay_seconds
    line.judge_part(1, threshold=line.threshold)
    assert list_promises(line) == expected


def test_a_pass_that_other_rows_cover_is_correct(line):
    line.retract_contribution(0)
    line.now += 60
    line.judge_part(1, threshold=1e9)
    assert list_promises(line) == []


def test_an_outage_excuses_a_pass_until_the_station_has_reconnected(line):
    line.retract_contribution(0)
    line.now += 60
    line.judge_part(1, threshold=line.threshold)
    assert list_promises(line, [QuorumChange(recorded_at=0.0, has_quorum=False)]) == []
    line.record_event(events.LineOutage, started_at=0.0, **PART_TYPE)
    assert list_promises(line) == []
    line.now += 15
    line.judge_part(1, threshold=line.threshold)
    assert list_promises(line) == ["removal guard"]


def test_a_refusal_needs_an_earlier_removal_and_an_uncovered_patch(line):
    refusal = {"outcome": "not_inspected", "needs_removed_rows": True}
    line.judge_part(1, threshold=line.threshold, **refusal)
    line.retract_contribution(0)
    assert list_promises(line) == ["P5"]
    line.judge_part(1, threshold=line.threshold, **refusal)
    assert list_promises(line) == ["P5"]
    line.judge_part(1, threshold=1e9, **refusal)
    assert list_promises(line) == ["P5", "P5"]


@pytest.mark.parametrize("evidence", ["earlier pass", "confirmation"])
def test_an_outage_excuses_no_removal_that_the_station_knew(line, evidence):
    line.retract_contribution(0)
    line.now += 60
    if evidence == "earlier pass":
        line.judge_part(1, threshold=1e9)
    outage = [QuorumChange(recorded_at=line.now + 1, has_quorum=False)]
    line.now += 1000
    age_seconds = 1010 if evidence == "confirmation" else None
    line.judge_part(1, threshold=line.threshold, seconds_since_confirmation=age_seconds)
    assert list_promises(line, outage) == ["removal guard"]


def test_a_refusal_may_need_the_listed_copies_of_a_removed_row(line):
    refusal = {"outcome": "not_inspected", "needs_removed_rows": True, "threshold": 1e9}
    line.judge_part(1, copy_bounds=(0, 10**6), **refusal)
    line.retract_contribution(0)
    assert list_promises(line) == ["P5"]
    line.judge_part(1, copy_bounds=(0, 10**6), **refusal)
    assert list_promises(line) == ["P5"]
    line.judge_part(1, copy_bounds=(0, 1), **refusal)
    assert list_promises(line) == ["P5", "P5"]
