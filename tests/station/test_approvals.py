"""A confirmed approval is stored, and no accepted argument makes a state directory unopenable."""

import contextlib
import itertools
import sqlite3
import sys

import numpy as np
import pytest

from refbank import errors
from refbank.station.contributions import summary, synchronizer


@pytest.fixture
def line(line):
    line.create_part_type(capacity=1000)
    return line


def run_script(line, script):
    with contextlib.closing(sqlite3.connect(line.directory / "s1/station.sqlite")) as database:
        database.executescript(script)


def approve_with_interrupt(station, patches, event_index):
    """Raise KeyboardInterrupt at one of the points where a signal handler can run."""
    indices = itertools.count()

    def raise_interrupt(frame, event, _):
        in_transaction_code = frame.f_code.co_filename.endswith(("database.py", "contextlib.py"))
        if in_transaction_code and event in ("call", "c_return") and next(indices) == event_index:
            raise KeyboardInterrupt

    sys.setprofile(raise_interrupt)
    try:
        station.add_approved_patches(patches)
    finally:
        sys.setprofile(None)
    return next(indices)


def test_approvals_after_a_caught_interrupt_are_committed(line):
    interrupts = []  # Their tracebacks keep any suspended context manager alive.
    with line.open_station() as station:
        event_count = approve_with_interrupt(station, line.sample_patches(1), None)
        for event_index in [*range(25), *range(event_count - 15, event_count)]:
            with pytest.raises(KeyboardInterrupt) as interrupt:
                approve_with_interrupt(station, line.sample_patches(1), event_index)
            interrupts.append(interrupt)
            batch_id = station.add_approved_patches(line.sample_patches(1))
            with contextlib.closing(sqlite3.connect(line.directory / "s1/station.sqlite")) as other:
                assert other.execute("SELECT max(batch_id) FROM batches").fetchone() == (batch_id,)


@pytest.mark.parametrize("syncs_offline", [False, True])
def test_offline_approval_of_another_dimension_is_quarantined(line, monkeypatch, syncs_offline):
    def refuse_call(*_, **__):
        raise errors.UnavailableError("the test blocks this call")

    grid = line.sample_patches(25).reshape(5, 5, -1)
    with monkeypatch.context() as patch:
        patch.setattr(line.client, "get_part_type", refuse_call)
        with line.open_station() as station:
            batch_id = station.add_approved_patches(grid.transpose(2, 0, 1))
            if syncs_offline:
                assert station.sync_contributions() == []
            station.add_approved_patches(grid)
            assert station.sync_contributions() == []
    with line.open_station() as station:
        assert [receipt.row_count for receipt in line.sync_station(station)] == [25]
        assert station.get_state().quarantined_batch_ids == [batch_id]
        with pytest.raises(errors.InvalidInputError):
            station.add_approved_patches(grid.transpose(2, 0, 1))


def test_a_value_that_cannot_be_decoded_is_not_stored(line):
    with pytest.raises(errors.InvalidInputError, match="extractor_id"):
        line.open_station(extractor_id=50)
    with line.open_station() as station:
        station.add_approved_patches(line.sample_patches(5))
        now, line.now = line.now, float("nan")
        with pytest.raises(errors.InvalidInputError):
            station.sync_contributions()
    line.now = now
    with line.open_station() as station:
        assert len(line.sync_station(station)) == 1


@pytest.mark.usefixtures("consecutive_batch_ids")
def test_format_4_opens_with_undecodable_values_and_lists_its_quarantined_copies(line):
    line.publish_vectors(line.sample_patches(300))
    defect, waiting = line.sample_patches(1, offset=3), line.sample_patches(5)
    with line.open_station() as station:
        batch_id, copy_id = map(station.add_approved_patches, (defect, defect))
        station.withdraw_batch(batch_id)
        station.add_approved_patches(waiting, part_id="A-1")
        station.sync_contributions(timeout_seconds=0)
    run_script(
        line,
        """
        DROP TABLE upload_rows; DROP TABLE incomplete_batches; DROP TABLE row_withdrawals;
        DROP TABLE batch_digests; DROP TABLE IF EXISTS untimed_batches; DELETE FROM fingerprints;
        ALTER TABLE withdrawals DROP last_batch_id; ALTER TABLE withdrawals DROP needs_cancellation;
        ALTER TABLE approvals DROP operator; ALTER TABLE approvals DROP image_url;
        UPDATE properties SET encoded = json_set(
            json_remove(CAST(encoded AS TEXT), '$.has_listed_incomplete_batches'),
            '$.extractor_id', 50, '$.spent_at', NULL);
        DROP TABLE segment_digests; DROP TABLE unchecked_batches;
        PRAGMA user_version = 4;
        """,
    )
    with line.open_station() as station:
        assert [receipt.row_count for receipt in line.sync_station(station)] == [5]
        assert station.get_state().incomplete_batch_ids == [copy_id]
    (vector_id,) = line.client.score_patches(line.part_type, waiting[3:4]).vector_ids
    origin = line.client.trace_vector(line.part_type, vector_id).origin
    assert (origin.part_id, origin.patch_index) == ("A-1", 3)


def test_a_repeated_approval_is_deduplicated_until_its_batch_is_withdrawn(line):
    part = line.sample_patches(20)
    with line.open_station() as station:
        batch_ids = [
            station.add_approved_patches(part, part_id=part_id, deduplicate=True)
            for part_id in ("A-1", "A-1", "A-2")
        ]
        first_id = batch_ids[0]
        assert batch_ids == [first_id, first_id, first_id + 1]
        assert station.get_state().patch_count == 40
        station.withdraw_batch(first_id)
        assert station.add_approved_patches(part, part_id="A-1", deduplicate=True) == first_id + 2


def test_an_approval_after_an_administrators_withdrawal_is_a_new_batch(line):
    part = line.sample_patches(20)
    with line.open_station() as station:
        batch_id = station.add_approved_patches(part, deduplicate=True)
        line.sync_station(station)
        assert station.add_approved_patches(part, deduplicate=True) == batch_id
        line.client.withdraw_approval(line.part_type, 0, reason="a scratch")
        line.wait_until(
            lambda: station.add_approved_patches(part, deduplicate=True) == batch_id + 1
        )
        assert station.add_approved_patches(part, deduplicate=True) == batch_id + 1
        line.sync_station(station)
        state = station.get_state()
        assert (state.withdrawn_batch_ids, state.incomplete_batch_ids) == (
            [batch_id],
            [batch_id + 1],
        )
        assert station.add_approved_patches(part, deduplicate=True) == batch_id + 2
        station.confirm_batch(batch_id + 2)
        line.sync_station(station)
    assert line.compute_distances(part).max() == 0


@pytest.mark.parametrize("deduplicate", [False, True])
@pytest.mark.parametrize("state", ["stored", "evicted", "migrated"])
def test_a_repeated_approval_does_not_undo_a_withdrawal(line, state, deduplicate):
    defect = line.sample_patches(20, offset=5)
    line.publish_vectors(line.sample_patches(20))
    with line.open_station() as station:
        batch_id = station.add_approved_patches(defect, part_id="A-7", deduplicate=deduplicate)
        line.sync_station(station)
        (contribution_id,) = station.withdraw_batch(batch_id)
        line.client.wait_until_retracted(line.part_type, contribution_id, 300)
        line.sync_station(station)
        if state == "evicted":
            station._components.reference_set.evict_segments(2**60)
            assert station.get_state().patch_count == 0
        if state == "migrated":
            for table in ("segment_digests", "unchecked_batches"):
                station._components.database.run_query(f"DROP TABLE {table}")
            station._components.database.run_query("PRAGMA user_version = 6")
    with line.open_station() as station:
        repeated_ids = [
            station.add_approved_patches(patches, part_id=part_id, deduplicate=deduplicate)
            for patches, part_id in ((defect, "A-7"), (defect.astype(np.float64), None))
        ]
        assert line.sync_station(station) == []
        reason = f"it repeats batch_id={batch_id}, which was withdrawn"
        assert station.get_state().unconfirmed_reasons == dict.fromkeys(repeated_ids, reason)
    assert line.compute_distances(defect).min() > 1


def test_a_batch_that_becomes_unconfirmed_during_a_summary_is_not_sent(line, monkeypatch):
    select_farthest = summary.Candidates.select_farthest
    with line.open_station() as station:
        batch_id = station.add_approved_patches(line.sample_patches(5))
        station.add_approved_patches(line.sample_patches(3))

        def detect_shift(*arguments):
            station._components.reference_set.require_confirmation(batch_id, "a shift")
            return select_farthest(*arguments)

        monkeypatch.setattr(summary.Candidates, "select_farthest", detect_shift)
        assert [receipt.row_count for receipt in line.sync_station(station)] == [3]


def test_a_sync_survives_a_retraction_that_empties_the_bank(line, monkeypatch):
    line.publish_vectors(line.sample_patches(20))
    (record,) = line.client.list_station_changes(line.part_type, "other", after_version=0)
    score_uncovered = synchronizer.score_uncovered

    def retract_then_score(*arguments):
        line.retract_contribution(record.receipt)
        score_uncovered(*arguments)

    monkeypatch.setattr(synchronizer, "score_uncovered", retract_then_score)
    with line.open_station() as station:
        station.add_approved_patches(patches := line.sample_patches(5))
        line.sync_station(station)
    np.testing.assert_array_equal(line.compute_distances(patches), 0)


def evict_all_batches(station):
    """Keep no thinned segment either."""
    components = station._components
    components.reference_set.evict_segments(components.budgets.compute_disk_budget_bytes())
    assert components.reference_set.list_array_ids() == []


@pytest.mark.parametrize("decision", ["confirm_batch", "withdraw_batch"])
@pytest.mark.parametrize(
    ("part_count", "is_evicted_first"),
    [
        (1, False),
        (1, True),
        (5, False),
        pytest.param(
            5, True, marks=pytest.mark.xfail(strict=True, reason="only the batch has a summary")
        ),
    ],
)
def test_an_earlier_faulty_part_is_listed_until_a_person_decides(
    line, part_count, is_evicted_first, decision
):
    line.publish_vectors(line.sample_patches(500))
    parts = np.stack(line.sample_parts(part_count))
    parts[part_count // 2] += 3
    with line.open_station() as station:
        station.add_approved_patches(np.stack(line.sample_parts(part_count)))
        batch_id = station.add_approved_patches(parts)
        line.settle_stations(station)
        if is_evicted_first:
            evict_all_batches(station)
        station.calibrate_threshold(line.sample_parts(19), 0.05)
        assert station.get_state().unconfirmed_batch_ids == [batch_id]
        evict_all_batches(station)
        assert station.get_state().unconfirmed_batch_ids == [batch_id]
        getattr(station, decision)(batch_id)
        assert station.get_state().unconfirmed_batch_ids == []
