"""A batch ID of a replaced PC, or of a later state of the disk, names no batch of this one."""

import shutil
import time
from types import SimpleNamespace

import pytest

from refbank import errors
from refbank.station.contributions import reference_set


@pytest.mark.parametrize("clock_seconds", [None, 60, 10**9])
@pytest.mark.parametrize("has_image", [False, True])
def test_a_batch_id_of_another_disk_names_no_part(line, monkeypatch, has_image, clock_seconds):
    if clock_seconds is not None:  # Each boot resets the clock.
        clock = SimpleNamespace(time=time.time, time_ns=lambda: clock_seconds * 10**9)
        monkeypatch.setattr(reference_set, "time", clock)
    line.create_part_type(capacity=1000)
    if has_image:
        with line.open_station() as station:
            first_id = station.add_approved_patches(line.sample_patches(20))
        shutil.copytree(line.directory / "s1", line.directory / "replaced")
    with line.open_station(directory_name="replaced") as station:
        lost_id = station.add_approved_patches(line.sample_patches(20, 5))
    with line.open_station() as station:
        new_id = station.add_approved_patches(line.sample_patches(20))
        for method in (station.withdraw_batch, station.confirm_batch):
            with pytest.raises(errors.NotFoundError, match=f"batch_id={lost_id}"):
                method(lost_id)
        own_ids = [first_id, new_id] if has_image else [new_id]
        for batch_id in own_ids:
            station.withdraw_batch(batch_id)
        assert station.get_state().withdrawn_batch_ids == own_ids
    assert new_id < 2**53


@pytest.mark.xfail(strict=True, reason="both disks have issued that ID, so it names two parts")
def test_a_batch_id_that_two_disks_issued_before_release_0_5_withdraws_nothing(
    line, consecutive_batch_ids
):
    line.create_part_type()
    with line.open_station(directory_name="replaced") as station:
        lost_id = station.add_approved_patches(line.sample_patches(20, 5))
    with line.open_station() as station:
        station.add_approved_patches(line.sample_patches(20))
        with pytest.raises(errors.NotFoundError):
            station.withdraw_batch(lost_id)
