"""The status shows each station's threshold and outcomes, and names an outlying threshold."""

from refbank import Verdict
from refbank.station.inspection.outcome_window import WINDOW_PART_COUNT, OutcomeWindow


def test_the_rates_describe_only_the_recent_parts():
    window = OutcomeWindow()
    assert window.compute_rates() == (0, None, None, 0.0)
    window.add_verdict(Verdict(outcome="not_inspected"))
    assert window.compute_rates() == (1, None, 1.0, 0.0)
    for _ in range(WINDOW_PART_COUNT):
        window.add_verdict(Verdict(outcome="fail"))
    assert window.compute_rates() == (WINDOW_PART_COUNT, 1.0, 0.0, 0.0)


def test_the_status_names_the_station_with_a_far_higher_threshold(line):
    def get_reported_station():
        statuses = line.client.get_status().part_types
        (status,) = (p for p in statuses if p.part_type.name == line.part_type)
        return next(station for station in status.stations if station.station_id == "s1")

    line.create_part_type()
    line.publish_vectors(line.sample_patches(2000))
    parts, far_parts = line.sample_parts(99), [line.sample_patches(20, 1) for _ in range(99)]
    with line.open_station("s1") as healthy, line.open_station("s2") as faulty:
        threshold = healthy.calibrate_threshold(parts).threshold
        faulty.calibrate_threshold(far_parts)
        line.wait_until(lambda: line.list_problem_kinds("s2") == ["station_threshold_outlying"])
        assert line.list_problem_kinds("s1") == []

        outcomes = [healthy.inspect_part(p).outcome for p in (parts[0], far_parts[0], [], "text")]
        assert outcomes == ["pass", "fail", "not_inspected", "not_inspected"]
        healthy.sync_contributions()  # sends a report
        line.wait_until(lambda: get_reported_station().recent_part_count == 4)
        reported = get_reported_station()
        assert reported.threshold == threshold
        assert (reported.reject_rate, reported.uninspected_share) == (0.5, 0.5)

        faulty.calibrate_threshold(parts)
        line.wait_until(lambda: line.list_problem_kinds("s2") == [])
