"""The `stable` channel: it never goes back, and no score or verdict runs ahead of it."""

from __future__ import annotations

import bisect
import itertools
import math
from collections.abc import Iterator
from typing import NamedTuple

from refbank.testing.history.events import (
    ChannelRead,
    CoveredDefect,
    ManifestRead,
    PolicyCall,
    PromotionCall,
    Restore,
    Score,
    StableLag,
    Verdict,
)
from refbank.testing.history.model import PartTypeHistory, Timeline, Violation


class Observation(NamedTuple):
    """`stable` had `version` at some time up to `recorded_at`."""

    source: str
    started_at: float
    recorded_at: float
    version: int


def _list_observations(history: PartTypeHistory) -> list[Observation]:
    verdicts = [verdict.score for verdict in history.list_events(Verdict) if verdict.score]
    scores = [
        Observation(f"session={score.session}", score.started_at, score.recorded_at, score.version)
        for score in (*history.list_events(Score), *verdicts)
        if score.channel == "stable" and score.requested_version is None
    ]
    reads = [
        Observation("a quorum", read.started_at, read.recorded_at, read.version)
        for read in history.list_events(ChannelRead)
    ]
    return scores + reads


def create_stable_timeline(history: PartTypeHistory) -> Timeline:
    """Return lower bounds on `stable`. Outside each `StableLag`, every version is one."""
    lags = history.list_events(StableLag)
    reads: list[Score | ManifestRead] = [
        *history.list_events(Score),
        *history.list_events(ManifestRead),
    ]
    reads = [
        read
        for read in reads
        if not any(lag.started_at <= read.recorded_at <= lag.recorded_at for lag in lags)
    ]
    return Timeline(
        [(read.recorded_at, read.version) for read in reads]
        + [(item.recorded_at, item.version) for item in _list_observations(history)]
    )


def _check_reads(history: PartTypeHistory) -> Iterator[Violation]:
    """A quorum's `stable` is at least every version that was seen as `stable` before.

    So no station has run ahead of it either. Only a restore may lose a promotion.
    """
    restore_times = [restore.recorded_at for restore in history.list_events(Restore)]
    observations = sorted(_list_observations(history), key=lambda item: item.recorded_at)
    reads = history.list_events(ChannelRead)
    for period, group in itertools.groupby(
        observations, lambda item: bisect.bisect(restore_times, item.recorded_at)
    ):
        own = list(group)
        timeline = Timeline((item.recorded_at, item.version) for item in own)
        for read in reads:
            if bisect.bisect(restore_times, read.recorded_at) != period:
                continue
            if read.version < (version := timeline.get_version_before(read.started_at)):
                source = next(item.source for item in own if item.version == version)
                yield Violation(
                    "channel",
                    f"stable was version={read.version} at {read.started_at:.3f}, after {source} "
                    f"had seen version={version} as stable",
                )
    for read in reads:
        if read.version > read.head_version:
            yield Violation("channel", f"stable was version={read.version}, above the head")


def _check_manual_periods(history: PartTypeHistory) -> Iterator[Violation]:
    """Under `manual`, `stable` takes only the versions that someone has promoted."""
    calls, promotions = history.list_events(PolicyCall), history.list_events(PromotionCall)
    observations = _list_observations(history)
    for index, call in enumerate(calls):
        if call.policy != "manual" or not call.stable_version:
            continue
        ended_at = next((c.recorded_at for c in calls[index:] if c.policy == "auto"), math.inf)
        for item in observations:
            is_allowed = item.version <= call.stable_version or item.recorded_at >= ended_at
            if not is_allowed and not any(
                promotion.version == item.version and promotion.recorded_at <= item.recorded_at
                for promotion in promotions
            ):
                yield Violation(
                    "channel",
                    f"{item.source} had version={item.version} as stable at "
                    f"{item.recorded_at:.3f}, which nobody had promoted",
                )


def _check_gate(history: PartTypeHistory) -> Iterator[Violation]:
    observations = _list_observations(history)
    for defect in history.list_events(CoveredDefect):
        versions = history.listing_versions[defect.contribution_id]
        versions = versions - history.retracted_versions[defect.contribution_id]
        for item in observations:
            if item.version in versions:
                yield Violation(
                    "gate",
                    f"{item.source} had version={item.version} as stable, which lets a registered "
                    f"defect pass because of contribution_id={defect.contribution_id}",
                )


def check_channels(history: PartTypeHistory) -> Iterator[Violation]:
    """`history` is the whole one, across restores."""
    yield from _check_reads(history)
    yield from _check_manual_periods(history)
    yield from _check_gate(history)
