"""A retracted defect never returns through another image of it."""

import numpy as np
import pytest

from refbank import errors
from refbank.station.contributions import summarizer, synchronizer


def approve_defect(line, station):
    station.add_approved_patches(defect := line.sample_patches(1, offset=3))
    (receipt,) = line.sync_station(station)
    return defect, receipt


def assert_only_the_defect_is_excluded(line, station, defect, new_mode):
    line.settle_stations(station)
    line.publish_vectors(line.sample_patches(1))  # Its version has every retraction.
    assert line.compute_distances(defect) > 2
    assert line.compute_distances(new_mode) == 0
    assert station.get_state().suspect_contribution_ids == []


@pytest.fixture(params=["full", "filling"])
def bank(request, line):
    line.create_part_type()
    line.publish_vectors(line.sample_patches(2000 if request.param == "full" else 20))


def test_a_retraction_that_is_published_during_the_recheck(line, bank, monkeypatch):
    with line.open_station() as station:
        defect, receipt = approve_defect(line, station)
        station.add_approved_patches(defect + 0.001)
        station.add_approved_patches(new_mode := line.sample_patches(1, offset=-3))
        score_uncovered = synchronizer.score_uncovered

        def retract_then_score(*arguments):
            line.retract_contribution(receipt)
            score_uncovered(*arguments)

        monkeypatch.setattr(synchronizer, "score_uncovered", retract_then_score)
        assert_only_the_defect_is_excluded(line, station, defect, new_mode)


def test_a_retraction_that_no_version_lists_before_the_upload(line, monkeypatch):
    line.create_part_type()
    line.publish_vectors(line.sample_patches(20))
    with line.open_station() as station:
        defect, receipt = approve_defect(line, station)
        station.add_approved_patches(defect + 0.001)
        station.add_approved_patches(new_mode := line.sample_patches(1, offset=-3))

        def retract_after_summary(name):
            if name == "station-after-outbox-write":
                line.client.retract_contribution(
                    line.part_type, receipt.contribution_id, reason="x"
                )

        monkeypatch.setattr(summarizer, "trigger_failpoint", retract_after_summary)
        assert_only_the_defect_is_excluded(line, station, defect, new_mode)


def test_an_unsent_summary_loses_only_the_second_image(line):
    line.create_part_type()
    line.publish_vectors(line.sample_patches(20))
    with line.open_station() as station:
        defect, receipt = approve_defect(line, station)
        new_mode = line.sample_patches(1, offset=-3)
        station.add_approved_patches(np.concatenate([defect + 0.001, new_mode]))
        assert station.sync_contributions(timeout_seconds=0) == []
        assert station.get_state().unsent_contribution_count == 1
        line.retract_contribution(receipt)
        assert_only_the_defect_is_excluded(line, station, defect, new_mode)


def test_a_bulk_retraction_quarantines_the_second_image_of_each_defect(line):
    line.create_part_type()
    line.publish_vectors(line.sample_patches(20))
    defects, receipts = np.concatenate([line.sample_patches(1, x) for x in (3, 9, 27)]), []
    with line.open_station() as station:
        batch_ids = []
        for defect in defects:
            batch_ids.append(station.add_approved_patches(defect[None]))
            receipts += line.sync_station(station)
        station.add_approved_patches(defects + 0.001)
        for receipt in receipts:
            line.retract_contribution(receipt)
        assert line.sync_station(station) == []
        assert station.get_state().quarantined_batch_ids == batch_ids


def test_a_second_image_that_was_sent_before_the_retraction_is_suspect(line):
    line.create_part_type()
    line.publish_vectors(line.sample_patches(20))
    with line.open_station() as station:
        defect, receipt = approve_defect(line, station)
        receipts = []
        for patches in (defect + 0.001, line.sample_patches(5)):
            station.add_approved_patches(patches)
            receipts += line.sync_station(station)
        line.retract_contribution(receipt)
        line.settle_stations(station)
        assert station.get_state().suspect_contribution_ids == [receipts[0].contribution_id]


@pytest.mark.parametrize("syncs_before_the_retraction", [False, True])
def test_a_replacement_disk_withholds_a_second_image(line, bank, syncs_before_the_retraction):
    with line.open_station() as station:
        defect, receipt = approve_defect(line, station)
    with line.open_station(directory_name="replacement") as station:
        if syncs_before_the_retraction:
            assert line.sync_station(station) == []
        station.add_approved_patches(defect + 0.001)
        station.add_approved_patches(new_mode := line.sample_patches(1, offset=-3))
        line.retract_contribution(receipt)
        assert_only_the_defect_is_excluded(line, station, defect, new_mode)


def test_a_station_reads_only_its_own_retracted_vectors(cluster, line):
    line.create_part_type()
    vectors = line.sample_patches(30)
    receipt = line.client.submit_contribution(line.part_type, vectors, station_id="s1", sequence=1)
    line.client.wait_until_published(receipt)
    own, other = (
        cluster.create_client(line.client.create_credential("station", name).token)
        for name in ("s1", "s2")
    )
    with pytest.raises(errors.NotFoundError):
        own.export_retracted_vectors(receipt)
    line.client.retract_contribution(line.part_type, receipt.contribution_id, reason="a defect")
    np.testing.assert_array_equal(own.export_retracted_vectors(receipt), vectors)
    with pytest.raises(errors.AuthenticationError):
        other.export_retracted_vectors(receipt)


def test_features_of_another_extractor_never_mix_with_the_stored_ones(line):
    line.client.create_part_type(line.part_type, line.DIMENSION, extractor_id="resnet")
    with line.open_station(extractor_id="typo"):
        pass
    with line.open_station() as station:
        station.add_approved_patches(line.sample_patches(5))
        with pytest.raises(errors.InvalidInputError, match="extractor_id"):
            station.sync_contributions()
    with line.open_station(extractor_id="resnet") as station:
        assert [receipt.row_count for receipt in line.sync_station(station)] == [5]
    with pytest.raises(errors.ConflictError, match="extractor_id='resnet', not 'vit'"):
        line.open_station(extractor_id="vit")
