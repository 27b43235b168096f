"""A threshold never loosens by itself."""

import pytest

from refbank import errors
from refbank.station.calibration.calibrator import Calibrator
from refbank.station.calibration.threshold_rule import Calibration, cap_calibration
from refbank.station.state_files import read_state_file, write_state_file


def create_calibration(threshold):
    return Calibration(threshold=threshold, version=1, false_reject_rate=0.01, part_count=99)


def test_small_increases_do_not_add_up_and_the_lowest_value_counts():
    previous, results = None, []
    for threshold in (10, 10.4, 10.8, 11.2, 8, 8.3, 10, 8.2):
        previous = cap_calibration(create_calibration(threshold), previous, 0.05)
        results.append((round(previous.threshold, 6), previous.needs_recalibration))
    assert [value for value, _ in results] == [10, 10.4, 10.5, 10.5, 8, 8.3, 8.4, 8.2]
    assert [index for index, (_, is_capped) in enumerate(results) if is_capped] == [2, 3, 6]


@pytest.fixture
def retract_obsolete_data(line):
    """The bank holds an old lighting, at the origin, and a new one."""
    line.create_part_type(capacity=1000)
    vectors = line.sample_patches(400)
    receipt = line.client.submit_contribution(line.part_type, vectors, station_id="x", sequence=1)
    line.publish_vectors(line.sample_patches(400, offset=2))
    return lambda: line.retract_contribution(receipt)


def create_defective_part(line):
    part = line.export_bank()[-20:]
    part[0, :2] = 3.5
    return part


def wait_until_recalibrated(line, station, version):
    line.wait_until(lambda: station.get_state().calibration.version == version)


def test_obsolete_calibration_parts_cap_the_threshold_and_raise_a_problem(
    line, retract_obsolete_data
):
    with line.open_station() as station:
        threshold = station.calibrate_threshold(line.sample_parts(99)).threshold
        version, part = retract_obsolete_data(), create_defective_part(line)
        verdicts = [station.inspect_part(part)]
        wait_until_recalibrated(line, station, version)
        verdicts.append(station.inspect_part(part))
        assert station.get_state().calibration.uncapped_threshold > verdicts[0].score
        line.wait_until(lambda: line.list_problem_kinds() == ["station_needs_recalibration"])
    with line.open_station() as station:
        verdicts.append(station.inspect_part(part))
        version = line.publish_vectors(line.sample_patches(1, offset=2))
        verdicts.append(station.inspect_part(part))
        wait_until_recalibrated(line, station, version)
        verdicts.append(station.inspect_part(part))
        for verdict in verdicts:
            assert (verdict.outcome, verdict.needs_recalibration) == ("fail", True)
            assert verdict.threshold == pytest.approx(1.05 * threshold)
        assert station.get_state().needs_recalibration

        # An explicit calibration may raise it by any amount.
        assert station.calibrate_threshold(line.sample_parts(99)).threshold > 2 * threshold
        assert not station.inspect_part(part).needs_recalibration
        line.wait_until(lambda: line.list_problem_kinds() == [])


def test_the_cap_applies_before_the_recalibration_and_to_a_calibration_of_release_0_2(
    line, retract_obsolete_data, monkeypatch
):
    with line.open_station() as station:
        threshold = station.calibrate_threshold(line.sample_parts(99)).threshold
    path = line.directory / "s1" / "calibration"
    stored = read_state_file(path, list)
    names = ("threshold", "version", "false_reject_rate", "part_count")
    write_state_file(path, [{name: stored[0][name] for name in names}, *stored[1:]])
    retract_obsolete_data()
    monkeypatch.setattr(Calibrator, "request_version", lambda *_: None)
    with line.open_station(max_threshold_increase=0.2) as station:
        verdict = station.inspect_part(create_defective_part(line))
        assert verdict.calibration_version < verdict.version
        assert (verdict.outcome, verdict.needs_recalibration) == ("fail", True)
        assert verdict.threshold == pytest.approx(1.2 * threshold)
        line.wait_until(lambda: line.list_problem_kinds() == ["station_needs_recalibration"])


@pytest.mark.parametrize("value", [-0.01, 5, float("nan")])
def test_an_invalid_limit_is_refused(clientless_line, value):
    with pytest.raises(errors.InvalidInputError, match="max_threshold_increase"):
        clientless_line.open_station(max_threshold_increase=value)
