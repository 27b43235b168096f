"""The checker accepts a line on an old `stable`, and catches one that runs ahead or goes back."""

import pytest
from msgspec.structs import replace

from refbank.testing.history import check_history, events

from .test_checker import PART_TYPE
from .test_verdict_checks import line as line  # three versions


def judge_on_stable(line, version, **fields):
    line.judge_part(version, **fields)
    verdict = line.events[-1]
    line.replace_event(verdict, score=replace(verdict.score, channel="stable"))


def read_stable(line, version):
    read = {"started_at": line.now + 0.5, "version": version, "head_version": line.head}
    line.record_event(events.ChannelRead, **read, **PART_TYPE)


def set_manual_policy(line, stable_version):
    line.record_event(
        events.PolicyCall, policy="manual", stable_version=stable_version, **PART_TYPE
    )


def test_a_client_on_the_head_may_score_on_an_older_stable_but_not_go_back_there(line):
    line.score_patches(2, channel="stable")
    assert check_history(line.events).violations == []
    line.score_patches(1, channel="stable")
    line.assert_caught("P2", "after version=2")


def test_a_verdict_ahead_of_a_later_read(line):
    read_stable(line, 1)
    judge_on_stable(line, 2)
    assert check_history(line.events).violations == []
    read_stable(line, 1)
    line.assert_caught("channel", "session=camera had seen version=2")


def test_only_a_restore_may_lose_a_promotion(line):
    read_stable(line, 2)
    line.restore_backup(2, 4)
    line.publish_version()
    read_stable(line, 1)
    assert check_history(line.events).violations == []
    read_stable(line, 2)
    read_stable(line, 1)
    line.assert_caught("channel", "a quorum had seen version=2")


@pytest.mark.parametrize("promoted_version", [2, 3])
def test_under_manual_only_a_promoted_version_is_stable(line, promoted_version):
    set_manual_policy(line, 1)
    line.record_event(events.PromotionCall, version=promoted_version, **PART_TYPE)
    judge_on_stable(line, 2)
    if promoted_version == 2:
        assert check_history(line.events).violations == []
    else:
        line.assert_caught("channel", "nobody had promoted")


def test_the_policy_auto_ends_that_rule(line):
    set_manual_policy(line, 1)
    line.record_event(events.PolicyCall, policy="auto", **PART_TYPE)
    judge_on_stable(line, 3)
    assert check_history(line.events).violations == []


def test_a_version_that_covers_a_registered_defect(line):
    line.record_event(events.CoveredDefect, contribution_id="c2", **PART_TYPE)
    judge_on_stable(line, 1)
    assert check_history(line.events).violations == []
    judge_on_stable(line, 2)
    line.assert_caught("gate", "contribution_id=c2")


def test_a_confirmation_refers_to_stable(line):
    line.now += 60
    judge_on_stable(line, 1, seconds_since_confirmation=0.0)
    line.assert_caught("staleness", "long after version=3")
    line.record_event(events.StableLag, started_at=0.0, **PART_TYPE)
    assert check_history(line.events).violations == []
    read_stable(line, 2)
    line.now += 60
    judge_on_stable(line, 1, seconds_since_confirmation=0.0)
    line.assert_caught("staleness", "long after version=2")
