"""A station whose uploads screening holds."""

import pytest

from refbank import errors


@pytest.fixture
def far_patches(line):
    return 255 * line.sample_patches(300, offset=1)


@pytest.fixture
def station(cluster, line, far_patches):
    """A station with its own credential and one held upload, of a part of its first batch."""
    line.create_part_type()
    line.publish_vectors(line.sample_patches(2000))
    client = cluster.create_client(line.client.create_credential("station", "s1").token)
    with line.open_station(client=client, upload_vectors_per_hour=200) as station:
        line.held_batch_id = station.add_approved_patches(far_patches)
        assert station.sync_contributions() == []
        yield station


def sync_without_approval(line, station):
    line.now += 3600
    receipts = station.sync_contributions()
    assert station.get_state().last_sync_error is None
    return receipts


def test_later_summaries_are_held_too_and_approvals_yield_the_receipts(line, station):
    (held,) = line.client.list_held_contributions(line.part_type)
    assert sync_without_approval(line, station) == []
    later_id = station.add_approved_patches(new_mode := line.sample_patches(1, offset=2))
    assert sync_without_approval(line, station) == []
    _, later = line.client.list_held_contributions(line.part_type)
    assert (held.batch_ids, later.batch_ids) == ((line.held_batch_id,), (later_id,))
    line.client.approve_contribution(line.part_type, later.contribution_id)
    (receipt,) = sync_without_approval(line, station)
    line.client.wait_until_published(receipt)
    assert (receipt.row_count, line.compute_distances(new_mode)) == (1, 0)
    state = station.get_state()
    (upload,) = state.held_uploads
    assert (upload.contribution_id, upload.batch_ids) == (
        held.contribution_id,
        [line.held_batch_id],
    )
    assert (upload.reason, upload.is_stored) == (held.reason, True)
    assert (state.unsent_contribution_count, state.waiting_patch_count) == (0, 100)

    station.close()
    approved = line.client.approve_contribution(line.part_type, held.contribution_id)
    with line.open_station() as reopened:
        assert line.sync_station(reopened)[0] == approved
        assert reopened.get_state().waiting_patch_count == 0


def test_held_rows_cover_no_other_patch(line, station, far_patches):
    farthest = far_patches[[line.compute_distances(far_patches).argmax()]]
    station.add_approved_patches(farthest + 0.001)
    receipts = sync_without_approval(line, station)
    assert len(receipts) + len(station.get_state().held_uploads) == 2


def test_a_rejection_quarantines_the_batches_for_good(line, station):
    (held,) = line.client.list_held_contributions(line.part_type)
    line.client.reject_contribution(line.part_type, held.contribution_id)
    station.add_approved_patches(line.sample_patches(1, offset=2))
    assert [receipt.row_count for receipt in sync_without_approval(line, station)] == [1]
    assert sync_without_approval(line, station) == []
    state = station.get_state()
    assert (state.held_uploads, state.quarantined_batch_ids) == ([], [line.held_batch_id])
    assert (state.rejected_contribution_ids, state.waiting_patch_count) == (
        [held.contribution_id],
        0,
    )
    assert line.client.list_held_contributions(line.part_type) == []


def test_an_upload_beyond_the_review_quota_is_sent_again_before_later_ones(line, monkeypatch):
    submit_contribution = line.client.submit_contribution

    def refuse_upload(*arguments, sequence, **options):
        if sequence == 1:
            raise errors.ReviewQuotaError("the quota is full", "id", "far rows")
        return submit_contribution(*arguments, sequence=sequence, **options)

    line.create_part_type()
    with line.open_station() as station:
        station.add_approved_patches(line.sample_patches(5))
        with monkeypatch.context() as patches:
            patches.setattr(line.client, "submit_contribution", refuse_upload)
            assert sync_without_approval(line, station) == []
            station.add_approved_patches(line.sample_patches(3))
            assert sync_without_approval(line, station) == []
        assert [upload.is_stored for upload in station.get_state().held_uploads] == [False]
        assert [receipt.row_count for receipt in sync_without_approval(line, station)] == [5, 3]
        assert station.get_state().held_uploads == []


def test_a_rejection_spares_the_batches_of_acknowledged_contributions(line, far_patches):
    line.create_part_type(capacity=5000)
    line.publish_vectors(line.sample_patches(2000))
    with line.open_station(upload_vectors_per_hour=200) as station:
        healthy_id = station.add_approved_patches(line.sample_patches(400))
        assert len(sync_without_approval(line, station)) == 1
        faulty_id = station.add_approved_patches(far_patches[:180])
        assert sync_without_approval(line, station) == []
        (held,) = station.get_state().held_uploads
        assert held.batch_ids == [healthy_id, faulty_id]
        line.client.reject_contribution(line.part_type, held.contribution_id)
        (receipt,) = sync_without_approval(line, station)
        assert 100 < receipt.row_count <= 180  # the healthy rest, without the 20 rejected rows
        assert station.get_state().quarantined_batch_ids == [faulty_id]
