import numpy as np
import pytest

from refbank.errors import InvalidInputError
from refbank.simulation.scenario import Scenario, override_scenario
from refbank.simulation.schedule import (
    assign_part_types,
    count_replicas,
    get_station_slice,
    schedule_parts,
    schedule_uploads,
)
from refbank.simulation.workloads import load_workload

FLEET = Scenario(
    station_count=720, part_type_count=30, line_size=6, duration_seconds=200, dropout_fraction=0
)


def test_part_types_follow_zipf_and_none_is_idle():
    counts = np.bincount(assign_part_types(FLEET))
    assert counts.sum() == 720 and len(counts) == 30 and counts.min() >= 6
    assert counts[0] / counts[1] == pytest.approx(2, rel=0.1)
    assert counts[0] / counts[9] == pytest.approx(10, rel=0.2)


def test_a_line_triggers_together_at_the_stated_rate():
    first = schedule_parts(FLEET, 0)
    np.testing.assert_array_equal(first, schedule_parts(FLEET, 5))
    assert not np.isin(first, schedule_parts(FLEET, 6)).any()
    count = sum((schedule_parts(FLEET, index) >= 0).sum() for index in range(720))
    assert count / 200 == pytest.approx(1440, rel=0.005)


def test_a_shift_change_pauses_the_station():
    times = schedule_parts(override_scenario(FLEET, shift_seconds=50, shift_pause_seconds=4), 0)
    gap_starts = times[:-1][np.diff(times) > 4]
    np.testing.assert_allclose(gap_starts, [50, 100, 150], atol=1)


def test_an_offline_station_sees_no_parts_and_uploads_afterwards():
    scenario = override_scenario(
        FLEET, dropout_fraction=1, dropout_seconds=50, first_upload_seconds=100
    )
    uploads = schedule_uploads(scenario)
    assert sorted(upload.station_index for upload in uploads) == list(range(720))
    assert 40 < sum(upload.is_resent for upload in uploads) < 110
    delayed = [upload for upload in uploads if upload.scheduled_seconds > 100]
    assert 130 < len(delayed) < 230
    for upload in delayed:
        before_upload = upload.scheduled_seconds - schedule_parts(scenario, upload.station_index)
        assert not ((before_upload > 0) & (before_upload < 50)).any()


def test_machines_partition_the_stations():
    stations = [index for machine in range(7) for index in get_station_slice(FLEET, machine, 7)]
    assert sorted(stations) == list(range(720))


def test_stations_of_a_line_run_on_different_machines():
    lines = [index // FLEET.line_size for index in get_station_slice(FLEET, 0, 7)]
    assert len(set(lines)) == len(lines)


@pytest.mark.parametrize(
    "fields",
    [
        {"profile": "unknown"},
        {"station_count": 0},
        {"station_count": 12},
        {"normal_file": "normal.npy"},
        {"name_prefix": "../x"},
        {"shift_seconds": 1},
    ],
)
def test_an_invalid_scenario_names_the_field(fields):
    with pytest.raises(InvalidInputError, match=next(iter(fields))):
        override_scenario(FLEET, **fields)


def test_real_features_keep_the_scored_parts_out_of_the_bank(tmp_path):
    images = np.arange(20 * 5 * 2, dtype=np.float32).reshape(20, 5, 2)
    np.save(tmp_path / "normal.npy", images)
    np.save(tmp_path / "defective.npy", -1 - images)
    scenario = Scenario(
        normal_file=str(tmp_path / "normal.npy"),
        defective_file=str(tmp_path / "defective.npy"),
        fill_contribution_count=9,
        fill_row_count=7,
    )
    workload = load_workload(scenario, 0)
    fill = np.concatenate([workload.create_fill_contribution(index) for index in range(9)])
    assert len(np.unique(fill, axis=0)) == 63
    contributed = np.concatenate([fill, workload.create_upload(0, 1)])
    for index in range(0, 40, 2):
        assert not np.isin(workload.create_part(0, index), contributed).any()
        assert (workload.create_part(0, index + 1) < 0).all()
    with pytest.raises(InvalidInputError, match="has 20 images"):
        load_workload(override_scenario(scenario, fill_row_count=11), 0)


def test_only_busy_part_types_get_more_than_the_least_replica_count():
    assert set(count_replicas(FLEET)) == {2}
    counts = count_replicas(override_scenario(FLEET, replica_parts_per_second=100))
    assert (counts[0], counts[-1]) == (4, 2)  # 360 and 12 parts/s
