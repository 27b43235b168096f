"""A Station never reads several parts as one, and never stores masked patches."""

import numpy as np
import pytest

from refbank.errors import InvalidInputError


@pytest.fixture
def station(line):
    line.create_part_type()
    line.publish_vectors(line.sample_patches(100))
    with line.open_station() as station:
        yield station


def test_inspection_refuses_every_form_of_a_batch(line, station):
    parts = line.sample_parts(9)
    station.calibrate_threshold(parts, 0.1)
    grids = [part.reshape(4, 5, 8) for part in parts[:3]]
    for batch in (parts[:3], grids, np.stack(parts[:3]), np.stack(grids), np.stack(grids).tolist()):
        verdict = station.inspect_part(batch)
        assert verdict.outcome == "not_inspected" and "not a batch" in verdict.reason
    for part in (parts[0], parts[:1], list(parts[0]), grids[0], grids[:1], grids[0].tolist()):
        assert station.inspect_part(part).outcome == "pass"
    verdict = station.inspect_part(line.sample_patches(24).reshape(8, 3, 8))
    assert verdict.outcome == "not_inspected" and "channel axis" in verdict.reason


def test_calibration_refuses_batches_of_parts(line, station):
    batches = [np.stack(line.sample_parts(3)) for _ in range(9)]
    for normal_parts in (
        [list(batch) for batch in batches],
        [batch.reshape(3, 4, 5, 8) for batch in batches],
        [*batches, batches[0][:1]],  # a data loader's last batch
    ):
        with pytest.raises(InvalidInputError, match=r"normal_parts\[0\].*not a batch"):
            station.calibrate_threshold(normal_parts, 0.1)
    assert station.get_state().calibration is None

    # Equal batches look like grids, so the verdicts name the cause.
    station.calibrate_threshold(batches, 0.1)
    verdict = station.inspect_part(batches[0][0])
    assert verdict.outcome == "not_inspected" and "held batches" in verdict.reason
    with (
        line.open_station("s2", min_patch_count=20) as other,
        pytest.raises(InvalidInputError, match="3 parts of 20 patches"),
    ):
        other.calibrate_threshold(batches, 0.1)


def test_masked_patches_are_not_approved(line, station):
    patches = np.ma.array(line.sample_patches(20))
    patches[3] = np.ma.masked
    with pytest.raises(InvalidInputError, match="masked"):
        station.add_approved_patches(patches)
    assert station.get_state().patch_count == 0


def test_refusal_of_an_ambiguous_grid_names_a_conversion_that_works(line, station):
    grids = [line.sample_patches(128).reshape(4, 32, 8) for _ in range(9)]
    with line.open_station("s2", min_patch_count=20) as other:
        with pytest.raises(InvalidInputError, match=r"reshape\(-1, 8\)"):
            other.calibrate_threshold(grids, 0.1)
        other.calibrate_threshold([grid.reshape(-1, 8) for grid in grids], 0.1)
        assert other.inspect_part(np.resize(line.export_bank(), (4, 32, 8))).outcome == "pass"
        (defect := np.resize(line.export_bank(), (4, 32, 8)))[3, 31] += 1
        assert other.inspect_part(defect).outcome == "fail"


@pytest.mark.xfail(
    strict=True, raises=InvalidInputError, reason="its shape is also that of a batch of 4 parts"
)
def test_a_wide_grid_calibrates_with_a_low_min_patch_count(line, station):
    grids = [line.sample_patches(128).reshape(4, 32, 8) for _ in range(9)]
    with line.open_station("s2", min_patch_count=20) as other:
        assert other.calibrate_threshold(grids, 0.1).part_count == 9
