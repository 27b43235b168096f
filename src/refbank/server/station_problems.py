"""Derives problems from the stations' reports. No I/O.

A problem lasts as long as its report: a station that is cut off goes on inspecting as it did.
"""

from __future__ import annotations

import statistics
from collections.abc import Iterator, Sequence

import msgspec

from refbank.protocol.messages import Problem
from refbank.protocol.stations import (
    MIN_REPORTED_SYNC_FAILURE_COUNT,
    REPORT_INTERVAL_SECONDS,
    ReceivedReport,
    StationReport,
)
from refbank.server.replica_reports import has_replica, may_inspect_offline

_SILENCE_SECONDS = 3 * REPORT_INTERVAL_SECONDS
# Of a threshold and its part type's median, either way. See journal/station-thresholds.md.
_MAX_THRESHOLD_RATIO = 1.15
_MAX_UNINSPECTED_SHARE = 0.05  # as in deploy/alerts.yml

LastRemoval = tuple[str | None, int]  # the epoch and the revision of a RemovalPosition


def _add_report_age(
    problem: Problem, part_type: str, received: ReceivedReport, now: float
) -> Problem:
    age_seconds = now - received.received_at
    if age_seconds < _SILENCE_SECONDS or not may_inspect_offline(received.report):
        return problem
    message = (
        f"{problem.message.removesuffix('.')}. Its last report is {age_seconds / 60:.0f} minutes "
        "old, and it may still be inspecting. If that PC is out of service, run "
        f"`refbank part-type forget-station {part_type} {received.station_id}`."
    )
    return msgspec.structs.replace(problem, message=message)


def lags_retraction(
    report: StationReport, retracted_version: int, stable_version: int | None = None
) -> bool:
    """`retracted_version` is the newest version that retracts a contribution, or 0.

    A station that has `stable_version` of its channel does not lag: its removal guard applies.
    """
    if report.channel == "stable" and stable_version is not None:
        retracted_version = min(retracted_version, stable_version)
    return has_replica(report) and 0 < (report.loaded_version or 0) < retracted_version


def lacks_removal(report: StationReport, last_removal: LastRemoval) -> bool:
    """Return whether an open station has not confirmed that its guard has `last_removal`."""
    epoch, revision = last_removal
    confirmed_revision = (report.removal_revision or 0) if report.epoch == epoch else 0
    return confirmed_revision < revision and not report.is_closed


def _find_defect_problems(part_type: str, received: ReceivedReport) -> Iterator[Problem]:
    """An alert has only a problem's kind and subject, so each contribution is a subject too."""
    station_id, defects = received.station_id, received.report.passing_defects
    if overridden_ids := [defect.defect_id for defect in defects if defect.is_overridden]:
        yield Problem(
            kind="known_defect_overridden",
            subject=f"{part_type}/{station_id}",
            message=f"Station {station_id} passes parts of {part_type} by an override, although "
            f"these known defects would pass too: {', '.join(overridden_ids)}. Retract the "
            "contributions in its state, or call remove_known_defect.",
        )
    if blocking := [defect for defect in defects if not defect.is_overridden]:
        contribution_ids = {i: None for defect in blocking for i in defect.contribution_ids}
        yield Problem(
            kind="known_defect_passes",
            subject=f"{part_type}/{station_id}",
            message=f"Station {station_id} passes no part of {part_type}, because these known "
            f"defects would pass: {', '.join(defect.defect_id for defect in blocking)}. "
            + (
                f"Retract the contributions {', '.join(contribution_ids)}"
                if contribution_ids
                else "Check its calibration, and known_defects in its state"
            )
            + ", or call override_known_defect.",
        )
    for defect in blocking:
        for contribution_id in defect.contribution_ids:
            yield Problem(
                kind="contribution_covers_defect",
                subject=f"{part_type}/{contribution_id}",
                message=f"Contribution {contribution_id} makes the known defect {defect.defect_id} "
                f"of station {station_id} pass. Review it, then retract it.",
            )


def _find_option_problems(
    part_type: str, received: ReceivedReport, stable_version: int | None
) -> Iterator[Problem]:
    """`latest` counts only while it gives the station a version that `stable` lacks."""
    report, options = received.report, list(received.report.unsafe_options)
    if report.channel == "latest" and stable_version and (report.version or 0) > stable_version:
        options.append("channel=latest")
    if options and not report.is_closed:
        yield Problem(
            kind="station_protection_off",
            subject=f"{part_type}/{received.station_id}",
            message=f"Station {received.station_id} runs {part_type} with {', '.join(options)}, so "
            "it may pass defects that the defaults stop. Unless that is still intended, calibrate "
            "or open it without these options.",
        )


def _find_sync_problems(part_type: str, received: ReceivedReport) -> Iterator[Problem]:
    subject, sync = f"{part_type}/{received.station_id}", received.report.sync
    if sync.failure_count >= MIN_REPORTED_SYNC_FAILURE_COUNT:
        yield Problem(
            kind="station_sync_failing",
            subject=subject,
            message=f"The last {sync.failure_count} syncs of station {received.station_id} on "
            f"{part_type} have failed, so its approvals and withdrawals wait: {sync.error}",
        )
    elif (error := received.report.withdrawal_error) is not None:
        yield Problem(
            kind="station_sync_failing",
            subject=subject,
            message=f"Station {received.station_id} has withdrawn an approval of {part_type}, but "
            f"other stations may still pass that part: {error}",
        )
    if sync.budget_notice is not None:
        yield Problem(
            kind="station_budget_used_up",
            subject=subject,
            message=f"At station {received.station_id} on {part_type}, {sync.budget_notice}.",
        )


def find_station_problems(
    part_type: str,
    received: ReceivedReport,
    retracted_version: int,
    now: float,
    stable_version: int | None = None,
    last_removal: LastRemoval = (None, 0),
) -> Iterator[Problem]:
    for problem in _find_reported_problems(
        part_type, received, retracted_version, stable_version, last_removal
    ):
        yield _add_report_age(problem, part_type, received, now)


def _find_reported_problems(
    part_type: str,
    received: ReceivedReport,
    retracted_version: int,
    stable_version: int | None,
    last_removal: LastRemoval,
) -> Iterator[Problem]:
    subject, report = f"{part_type}/{received.station_id}", received.report
    is_kept_back = stable_version is not None and (report.version or 0) < retracted_version
    if report.guarded_share > 0 and is_kept_back and not report.is_closed:
        yield Problem(
            kind="stable_lacks_repair",
            subject=subject,
            message=f"Station {received.station_id} has refused {report.guarded_share:.1%} of its "
            f"last {report.recent_part_count} parts of {part_type}, which pass on version "
            f"{report.version} only because of removed rows. Some may be good parts. Version "
            f"{retracted_version} is the first that has replaced all of those rows; promote it or "
            "a later one.",
        )
    if lacks_removal(report, last_removal):
        yield Problem(
            kind="station_lags_retraction",
            subject=subject,
            message=f"Station {received.station_id} has not confirmed the last retraction or "
            f"withdrawal of {part_type}, so it may pass the removed defects. A connected station "
            "confirms within seconds. Otherwise check its network, or stop its line.",
        )
    elif lags_retraction(report, retracted_version, stable_version):
        yield Problem(
            kind="station_lags_retraction",
            subject=subject,
            message=f"Station {received.station_id} scored on version "
            f"{received.report.loaded_version} of {part_type} when it last reported. Version "
            f"{retracted_version} retracts rows, so it may pass defects. Check its network, and "
            "replica_error of its get_state().",
        )
    if received.report.replica_stall is not None and not received.report.is_closed:
        yield Problem(
            kind="station_replica_stuck",
            subject=subject,
            message=f"The replica of station {received.station_id} on {part_type} does not follow "
            f"its channel; {received.report.replica_stall}",
        )
    share = received.report.uninspected_share or 0.0
    if share > _MAX_UNINSPECTED_SHARE and not received.report.is_closed:
        yield Problem(
            kind="station_not_inspecting",
            subject=subject,
            message=f"Station {received.station_id} has not inspected {share:.1%} of its last "
            f"{received.report.recent_part_count} parts of {part_type}. Read the reason of its "
            "verdicts, for example with `refbank station explain`.",
        )
    if received.report.needs_recalibration:
        yield Problem(
            kind="station_needs_recalibration",
            subject=subject,
            message=f"The threshold of station {received.station_id} on {part_type} is capped, or "
            "its calibration parts are corrupt, so it may reject normal parts. Review the recent "
            "contributions and retractions, then call calibrate_threshold with current normal "
            "parts.",
        )
    if received.report.has_young_bank:
        yield Problem(
            kind="station_young_bank",
            subject=subject,
            message=f"The bank of {part_type} lacks patches of many calibration parts of station "
            f"{received.station_id}, so that station may pass defects or reject normal parts. "
            "Approve more parts there; its threshold then recovers by itself, unless its "
            "calibration parts are copies of one image.",
        )
    if received.report.lacks_image_limits:
        yield Problem(
            kind="station_lacks_image_limits",
            subject=subject,
            message=f"The calibration of station {received.station_id} on {part_type} has no image "
            "sizes, since it is from a release before 0.7.0 or from arrays. So a frame that is cut "
            "short, blurred or of another bit depth can pass. Calibrate it again on images.",
        )
    yield from _find_option_problems(part_type, received, stable_version)
    yield from _find_defect_problems(part_type, received)
    yield from _find_sync_problems(part_type, received)
    if received.report.has_shift:
        yield Problem(
            kind="station_shift",
            subject=subject,
            message=f"The recent parts of station {received.station_id} on {part_type} differ from "
            "its calibration parts, so it shares no approved part. Check its lens, focus and "
            "lighting. If the change is intended, call calibrate_threshold with current parts.",
        )
    if count := received.report.unconfirmed_batch_count:
        batch_ids = received.report.unconfirmed_batch_ids
        yield Problem(
            kind="station_unconfirmed_batches",
            subject=subject,
            message=f"Station {received.station_id} has {count} approval batches of {part_type} "
            "that are unlike its calibration parts, or repeat a withdrawn one: "
            f"{', '.join(map(str, batch_ids))}"
            f"{', ...' * (count > len(batch_ids))}. Look at their images, then call confirm_batch "
            "or withdraw_batch for each.",
        )
    if count := received.report.uncovered_batch_count:
        batch_ids = received.report.uncovered_batch_ids
        yield Problem(
            kind="station_incomplete_batches",
            subject=subject,
            message=f"Station {received.station_id} has evicted {count} approval batches of "
            f"{part_type} with patches that only removed rows covered, or whose acknowledged "
            "upload a restore or a recovery has lost, so such parts may fail: "
            f"{', '.join(map(str, batch_ids))}{', ...' * (count > len(batch_ids))}. Look at their "
            "images, then approve each again, or dismiss it with confirm_batch.",
        )
    if received.has_concurrent_session or received.report.has_shared_id:
        yield Problem(
            kind="shared_station_id",
            subject=subject,
            message=f"Several PCs use station_id={received.station_id!r} on {part_type}. Give "
            "each its own ID, credential and state directory.",
        )


def find_threshold_problems(
    part_type: str, reports: Sequence[ReceivedReport], now: float
) -> Iterator[Problem]:
    """Name the stations whose threshold is far from the median of their part type.

    Of two middle values the lower counts, since a high threshold fails silently.
    """
    thresholds = {
        received.station_id: (received.report.threshold, received)
        for received in reports
        if received.report.threshold is not None
    }
    median = statistics.median_low([threshold for threshold, _ in thresholds.values()] or [0.0])
    for station_id, (threshold, received) in thresholds.items():
        if max(threshold, median) > _MAX_THRESHOLD_RATIO * min(threshold, median):
            effect = "pass defects" if threshold > median else "reject normal parts"
            problem = Problem(
                kind="station_threshold_outlying",
                subject=f"{part_type}/{station_id}",
                message=f"The threshold of station {station_id} on {part_type} is "
                f"{threshold:.4g}, and the median of {len(thresholds)} stations is {median:.4g}, "
                f"so it may {effect}. Check its camera, calibration parts and false_reject_rate, "
                "then call calibrate_threshold.",
            )
            yield _add_report_age(problem, part_type, received, now)
