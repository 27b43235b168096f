import math

import msgspec
import numpy as np
import pytest

from refbank.errors import InvalidInputError
from refbank.simulation.recordings import (
    EXCHANGE_DTYPE,
    PART_DTYPE,
    Outcome,
    Recording,
    UploadRecord,
    UsageSample,
    merge_recordings,
    read_recording,
    write_recording,
)
from refbank.simulation.report import compute_cumulative_cpu_seconds, create_report
from refbank.simulation.scenario import Scenario


def create_parts():
    """Return 100 parts a second for 100 seconds, each served in 10 ms."""
    parts = np.zeros(10_000, PART_DTYPE)
    parts["scheduled_seconds"], parts["latency_seconds"] = np.arange(10_000) / 100, 0.01
    return parts


def create_recording(parts, machine_index=0, machine_count=1, start_at=0.0, **fields):
    return Recording(
        format_version=1,
        scenario=Scenario(duration_seconds=100),
        start_at=start_at,
        machine_count=machine_count,
        machine_indices=[machine_index],
        encoded_parts=parts.tobytes(),
        **fields,
    )


def create_sample(seconds, **cpu_seconds):
    return UsageSample(
        seconds=seconds, cpu_seconds=cpu_seconds, resident_bytes={}, min_replica_count=2
    )


def test_a_quick_refusal_is_a_miss():
    parts = create_parts()
    parts["outcome"][::50] = Outcome.OVERLOADED
    report = create_report(create_recording(parts))
    assert report.latency_ms.p50 == pytest.approx(10) and report.latency_ms.p99 == math.inf
    assert (report.refused_count, report.served_parts_per_second) == (200, 98)


def test_the_worst_window_shows_a_stall_that_the_overall_p99_hides():
    parts = create_parts()
    parts["latency_seconds"][5000:5020] = 0.5
    report = create_report(create_recording(parts))
    assert report.latency_ms.p99 == pytest.approx(10)
    assert report.worst_window_p99_ms == 500 and 40 < report.worst_window_start_seconds <= 50


def test_the_slowest_parts_are_broken_down_apart_from_the_typical_ones():
    parts, exchanges = create_parts(), np.zeros(10_000, EXCHANGE_DTYPE)
    parts["send_delay_seconds"], exchanges["seconds"], exchanges["node_seconds"] = 1e-3, 7e-3, 4e-3
    parts["latency_seconds"][::100], exchanges["seconds"][::100] = 0.3, 0.25
    report = create_report(create_recording(parts, encoded_exchanges=exchanges.tobytes()))
    assert msgspec.structs.astuple(report.typical_part_ms) == pytest.approx((1, 2, 3, 4), abs=0.01)
    assert msgspec.structs.astuple(report.slow_part_ms) == pytest.approx((1, 49, 246, 4), abs=0.01)


def test_a_failed_upload_is_never_fresh():
    upload = UploadRecord(
        part_type_index=0, scheduled_seconds=0, acknowledgement_seconds=1, freshness_seconds=None
    )
    report = create_report(create_recording(create_parts(), uploads=[upload]))
    assert report.failed_upload_count == 1 and report.freshness_seconds.max == math.inf


def test_cpu_time_survives_absent_and_restarted_nodes():
    usage = [
        create_sample(0, a=100, b=50),
        create_sample(5, a=110),
        create_sample(10, a=108, b=60),
        create_sample(15, a=120, b=3),
    ]
    assert compute_cumulative_cpu_seconds(usage) == [0, 10, 20, 33]


def test_recordings_of_machines_merge(tmp_path):
    parts, usage = create_parts(), [create_sample(0, a=1), create_sample(100, a=201)]
    first = create_recording(parts[::2], 0, 2, usage=usage, checked_patch_count=3)
    second = create_recording(parts[1::2], 1, 2, violations=["wrong"], checked_patch_count=4)
    write_recording(tmp_path / "second", second)
    report = create_report(merge_recordings([first, read_recording(tmp_path / "second")]))
    assert (report.part_count, report.checked_patch_count, report.violation_count) == (10_000, 7, 1)
    assert report.parts_per_core_second == 50
    assert math.isnan(create_report(first).parts_per_core_second)
    for other in (first, create_recording(parts, 1, 2, start_at=5.0)):
        with pytest.raises(InvalidInputError):
            merge_recordings([first, other])


def test_an_unknown_format_is_refused(tmp_path):
    (tmp_path / "future").write_bytes(msgspec.msgpack.encode({"format_version": 2}))
    with pytest.raises(InvalidInputError, match="format_version=2"):
        read_recording(tmp_path / "future")
