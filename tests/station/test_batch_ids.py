"""A batch ID of a replaced PC."""

import contextlib

import pytest

from refbank import errors


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="each state directory numbers its batches from 1"
)
def test_a_batch_id_of_a_replaced_pc_withdraws_no_other_part(line):
    line.create_part_type(capacity=1000)
    with line.open_station(directory_name="replaced") as station:
        batch_id = station.add_approved_patches(line.sample_patches(20, 5))
    with line.open_station() as station:
        station.add_approved_patches(line.sample_patches(20))
        with contextlib.suppress(errors.NotFoundError):
            station.withdraw_batch(batch_id)
        assert station.get_state().withdrawn_batch_ids == []
