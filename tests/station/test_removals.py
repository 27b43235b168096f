"""Withdrawals, retractions and rejections combined with eviction, lost replies and other disks."""

import asyncio
import contextlib
import functools
import shutil
import sqlite3
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest

from refbank import AsyncClient, errors
from refbank.protocol.origins import Approval, ApprovalRows, Origins
from refbank.protocol.withdrawals import RowSelection
from refbank.station.contributions import delivery, withdrawals
from refbank.station.contributions.quarantine import Neighborhood
from refbank.station.part_type_client import PartTypeClient

DIMENSION, PATCH_COUNT = 128, 40
SMALL_BUDGET_BYTES = 300_000


@pytest.fixture
def line(line):
    line.client.create_part_type(line.part_type, DIMENSION, 100_000)
    line.publish_vectors(create_part(1000, 500))
    return line


def create_part(seed, patch_count=PATCH_COUNT):
    return np.random.default_rng(seed).standard_normal((patch_count, DIMENSION), np.float32)


def count_bank_rows(line, *parts):
    """Count each part's rows in a version that has applied everything acknowledged so far."""
    version = line.publish_vectors(create_part(2000 + line.get_head().version, 1))
    rows = {row.tobytes() for row in line.export_bank(version)}
    return [sum(patch.tobytes() in rows for patch in part) for part in parts]


def find_vector_id(line, patch):
    return int(line.client.score_patches(line.part_type, patch[None]).vector_ids[0])


def save_disk(line):
    shutil.copytree(line.directory / "s1", line.directory / "old")


def save_database(line):
    """An open station's threads may rename its other files meanwhile."""
    (line.directory / "old").mkdir()
    shutil.copy(line.directory / "s1/station.sqlite", line.directory / "old")


def evict_batches(line, station, kept_part=None):
    """Evict every stored batch. `kept_part` is approved last, and stays."""
    for seed in range(100, 108):
        station.add_approved_patches(create_part(seed))
        line.sync_station(station)
    return None if kept_part is None else station.add_approved_patches(kept_part)


def sync_with_timeout(line, station, monkeypatch):
    """Return the upload that has timed out, as a function that delivers it."""
    calls, submit_contribution = [], line.client.submit_contribution

    def delay_upload(*arguments, **options):
        calls.append(functools.partial(submit_contribution, *arguments, **options))
        raise errors.UnavailableError("the test delays this upload")

    def deliver_upload():
        with contextlib.suppress(errors.ConflictError, errors.HeldForReviewError):
            calls[0]()

    with monkeypatch.context() as patch:
        patch.setattr(line.client, "submit_contribution", delay_upload)
        assert station.sync_contributions() == []
    return deliver_upload


def review_uploads(line, decide):
    for upload in (uploads := line.client.list_held_contributions(line.part_type)):
        decide(line.part_type, upload.contribution_id)
    return len(uploads)


@pytest.mark.parametrize("patch_count", [1, PATCH_COUNT])
@pytest.mark.parametrize("removal", ["withdrawal", "retraction"])
def test_part_that_is_approved_again_after_its_removal_is_sent(line, removal, patch_count):
    part = create_part(0, patch_count)
    with line.open_station() as station:
        for index in range(3):
            batch_id = station.add_approved_patches(part, part_id=f"A-{index}")
            if removal == "withdrawal" and index > 0:
                station.confirm_batch(batch_id)
            (receipt,) = line.sync_station(station)
            assert count_bank_rows(line, part) == [patch_count]
            record = line.client.trace_vector(line.part_type, find_vector_id(line, part[0]))
            assert (record.origin.part_id, record.origin.patch_index) == (f"A-{index}", 0)
            if removal == "withdrawal":
                station.withdraw_batch(batch_id)
            else:
                line.retract_contribution(receipt)
                line.sync_station(station)
    assert count_bank_rows(line, part) == [0]


def test_only_approvals_before_an_interrupted_withdrawal_are_its_copies(line):
    part = create_part(0)
    with line.open_station() as station:
        batch_id = station.add_approved_patches(part)
        line.sync_station(station)
        copy_id = station.add_approved_patches(part[:10])
        with pytest.raises(errors.UnavailableError):
            station.withdraw_batch(batch_id, timeout_seconds=0)
        station.add_approved_patches(part[10:])
        line.settle_stations(station)
        assert station.get_state().incomplete_batch_ids == [copy_id]
    assert count_bank_rows(line, part[:10], part[10:]) == [0, PATCH_COUNT - 10]


def test_withdrawal_of_a_variants_first_part_spares_its_later_parts(line):
    parts = [create_part(seed) + 3 for seed in range(8)]
    parts[0][:4] += 10  # a defect, of which the last part is a second image
    parts[7][:4] += 10
    with line.open_station() as station:
        batch_ids = [station.add_approved_patches(part) for part in parts[:5]]
        line.sync_station(station)
        batch_ids += [station.add_approved_patches(part) for part in parts[5:]]
        station.withdraw_batch(batch_ids[0])
        line.settle_stations(station)
        assert count_bank_rows(line, *parts[5:]) == [PATCH_COUNT, PATCH_COUNT, PATCH_COUNT - 4]
        assert station.get_state().incomplete_batch_ids == batch_ids[7:]


@pytest.mark.parametrize(
    "is_wrong_product",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a wrong product has the same features"
            ),
        ),
    ],
)
def test_sent_parts_of_a_novel_product_are_suspect_only_if_it_is_wrong(line, is_wrong_product):
    with line.open_station() as station:
        batch_ids = [station.add_approved_patches(create_part(seed) + 3) for seed in range(5)]
        line.sync_station(station)
        station.withdraw_batch(batch_ids[0])
        line.settle_stations(station)
        assert station.get_state().suspect_batch_ids == (batch_ids[1:] if is_wrong_product else [])


def test_rows_keep_their_origin_when_their_batch_is_evicted_before_the_upload(line):
    parts = [create_part(seed) for seed in range(5)]
    with line.open_station(disk_budget_bytes=SMALL_BUDGET_BYTES) as station:
        batch_ids = []
        for index, part in enumerate(parts):
            batch_ids.append(station.add_approved_patches(part, part_id=f"A-{index}"))
            station.sync_contributions(timeout_seconds=0)
        assert station.get_state().patch_count < 5 * PATCH_COUNT
        line.settle_stations(station)
    origin = line.client.trace_vector(line.part_type, find_vector_id(line, parts[0][7])).origin
    assert (origin.batch_id, origin.part_id, origin.patch_index) == (batch_ids[0], "A-0", 7)


def test_an_origin_without_a_time_matches_no_other_contribution(line):
    parts, indices = [create_part(seed) for seed in range(3)], tuple(range(PATCH_COUNT))
    for sequence, approved_at in enumerate([None, 1.0, None]):
        approval = Approval(batch_id=1, approved_at=approved_at)
        batch = ApprovalRows(approval=approval, row_indices=indices, patch_indices=indices)
        receipt = line.client.submit_contribution(
            line.part_type,
            parts[sequence],
            station_id="s1",
            sequence=sequence,
            origins=Origins(approvals=(batch,), sent_at=2.0),
        )
    line.client.wait_until_published(receipt)
    for part in parts:
        found = line.client.find_approval(line.part_type, find_vector_id(line, part[0]))
        assert found.row_count == PATCH_COUNT


@pytest.mark.parametrize("has_origins", [True, False])
@pytest.mark.parametrize("directory_name", ["old", "new"])
@pytest.mark.usefixtures("consecutive_batch_ids")
def test_another_disk_quarantines_only_the_batches_behind_a_retraction(
    line, monkeypatch, directory_name, has_origins
):
    if not has_origins:
        monkeypatch.setattr(delivery, "create_origins", lambda *_: None)  # as in release 0.3.0
    defective, good = create_part(0), create_part(1)
    with line.open_station() as station:
        batch_id = station.add_approved_patches(defective)
    save_disk(line)
    with line.open_station(upload_vectors_per_hour=16) as station:
        line.retract_contribution(*line.sync_station(station))
    with line.open_station(directory_name=directory_name) as station:
        station.add_approved_patches(good)
    with line.open_station(directory_name=directory_name) as station:
        line.settle_stations(station)
        assert station.get_state().quarantined_batch_ids == [batch_id] * (directory_name == "old")
    assert count_bank_rows(line, defective, good) == [0, PATCH_COUNT]


def test_withdrawal_of_an_evicted_batch_quarantines_its_copy(line):
    part = create_part(0)
    with line.open_station(disk_budget_bytes=SMALL_BUDGET_BYTES) as station:
        batch_id = station.add_approved_patches(part)
        copy_id = evict_batches(line, station, part + 0.001)
        station.withdraw_batch(batch_id)
        line.settle_stations(station)
        assert count_bank_rows(line, part, part + 0.001) == [0, 0]
        assert station.get_state().incomplete_batch_ids == [copy_id]


@pytest.mark.parametrize("error_type", [None, errors.UnavailableError, errors.OverloadedError])
@pytest.mark.parametrize("has_old_nodes", [False, True])
def test_withdrawal_of_a_batch_that_was_summarized_offline_quarantines_its_copy(
    line, monkeypatch, error_type, has_old_nodes
):
    def fail_request(*_, **__):
        raise errors.UnavailableError("no node answered")

    if has_old_nodes:
        export_rows = Mock(side_effect=errors.NotFoundError("release 0.4.0 lacks this path"))
        monkeypatch.setattr(line.client, "export_withdrawn_vectors", export_rows)
    part = 10 + create_part(0, 12)  # In the bank, these rows look as near as normal ones.
    copy = part + 1.2 * create_part(1, 12)
    monkeypatch.setattr(
        line.client,
        "submit_contribution",
        functools.partial(line.client.submit_contribution, skip_review=True),
    )
    with line.open_station() as station:
        batch_id = station.add_approved_patches(part)
        with monkeypatch.context() as patch:
            patch.setattr(delivery.Delivery, "reconcile_ledger", fail_request)
            assert station.sync_contributions() == []
        line.sync_station(station)
        copy_id = station.add_approved_patches(copy)
        if error_type is None:
            station.withdraw_batch(batch_id)
        else:
            with monkeypatch.context() as patch:
                patch.setattr(line.client, "withdraw_rows", Mock(side_effect=error_type("refused")))
                with pytest.raises(errors.UnavailableError):
                    station.withdraw_batch(batch_id)
                station.sync_contributions()
                assert station.get_state().last_sync_error == "refused"
        line.settle_stations(station)
        assert count_bank_rows(line, part, copy) == [0, 0]
        assert station.get_state().incomplete_batch_ids == [copy_id]


@pytest.mark.parametrize("directory_name", ["s1", "new"])
def test_retraction_of_unscored_rows_quarantines_their_copy(line, monkeypatch, directory_name):
    """Until the station waits for the retraction, it scores on the version that has the rows."""

    def fail_request(*_, **__):
        raise errors.UnavailableError("no node answered")

    def score_on_floor(bank, patches, version=None, excluded_ids=None, distance_floor=None):
        version = version or line.client.get_floor(line.part_type)[0]
        return bank.score_patches(
            patches, version=version, excluded_ids=excluded_ids, priority="background"
        )

    part = 10 + create_part(0, 12)
    copy = part + 1.2 * create_part(1, 12)
    submit_contribution = functools.partial(line.client.submit_contribution, skip_review=True)
    monkeypatch.setattr(line.client, "submit_contribution", submit_contribution)
    with line.open_station() as station:
        station.add_approved_patches(part)
        with monkeypatch.context() as patch:
            patch.setattr(delivery.Delivery, "reconcile_ledger", fail_request)
            assert station.sync_contributions() == []
        (receipt,) = line.sync_station(station)
    monkeypatch.setattr(PartTypeClient, "score_background_patches", score_on_floor)
    with line.open_station(directory_name=directory_name, scoring="cluster") as station:
        copy_id = station.add_approved_patches(copy)
        line.client.retract_contribution(line.part_type, receipt.contribution_id, reason="r")
        line.settle_stations(station)
        assert count_bank_rows(line, part, copy) == [0, 0]
        assert station.get_state().incomplete_batch_ids == [copy_id]


def test_retraction_that_empties_the_bank_quarantines_a_copy(line):
    (record,) = line.client.list_contributions(line.part_type)
    line.retract_contribution(record.receipt)
    part = create_part(0)
    with line.open_station() as station:
        station.add_approved_patches(part)
        (receipt,) = line.sync_station(station)
        copy_id = station.add_approved_patches(part + 0.1)
        station.add_approved_patches(create_part(1))
        line.retract_contribution(receipt)
        line.settle_stations(station)
        assert count_bank_rows(line, part + 0.1, create_part(1)) == [0, PATCH_COUNT]
        assert station.get_state().incomplete_batch_ids == [copy_id]


def test_replacement_disk_quarantines_the_copy_of_a_withdrawn_part(line):
    part = create_part(0)
    for directory_name, patches in (("s1", part), ("new", part[:5])):
        with line.open_station(directory_name=directory_name) as station:
            station.add_approved_patches(patches)
            line.sync_station(station)
    line.client.withdraw_approval(line.part_type, find_vector_id(line, part[0]), reason="r")
    assert count_bank_rows(line, part) == [0]
    with line.open_station(directory_name="new") as station:
        assert line.sync_station(station) == []


def test_replacement_disk_waits_for_the_rows_of_a_retraction(line, monkeypatch):
    part, list_changes = create_part(0), line.client.list_station_changes

    def list_as_unpublished(*arguments, **options):
        records = list_changes(*arguments, **{**options, "after_version": 0})
        return [msgspec.structs.replace(r, version=None, first_vector_id=None) for r in records]

    with line.open_station() as station:
        station.add_approved_patches(part)
        line.retract_contribution(*line.sync_station(station))
    monkeypatch.setattr(line.client, "list_station_changes", list_as_unpublished)
    with line.open_station(directory_name="new") as station:
        station.add_approved_patches(part[:5])
        assert line.sync_station(station) == []


def test_withdrawal_of_single_rows_leaves_the_rest_of_their_batch(line):
    part = create_part(0)
    with line.open_station() as station:
        station.add_approved_patches(part)
        (receipt,) = line.sync_station(station)
        station.add_approved_patches(part)
        rows = RowSelection(contribution_id=receipt.contribution_id, row_indices=(3, 5))
        line.client.withdraw_rows(line.part_type, [rows], reason="two outliers")
        line.client.wait_until_retracted(line.part_type, receipt.contribution_id)
        line.settle_stations(station)
    assert count_bank_rows(line, part) == [PATCH_COUNT - 2]


def test_withdrawal_that_the_disk_refuses_raises_another_error_than_an_outage(line):
    with line.open_station() as station:
        batch_id = station.add_approved_patches(create_part(0))
        line.sync_station(station)
        station._components.database.run_query("PRAGMA query_only = ON")
        with pytest.raises(errors.RefbankError, match="not recorded") as failure:
            station.withdraw_batch(batch_id)
        assert not isinstance(failure.value, errors.UnavailableError)
        assert station.get_state().withdrawn_batch_ids == []
        station._components.database.run_query("PRAGMA query_only = OFF")
        assert len(station.withdraw_batch(batch_id)) == 1
        line.settle_stations(station)
    assert count_bank_rows(line, create_part(0)) == [0]


def test_replacement_disk_sends_a_rejected_part_only_if_it_is_approved_afterwards(line):
    part = create_part(1)
    with line.open_station() as station:
        for patches in (100 * create_part(0), part):
            station.add_approved_patches(patches)
            assert station.sync_contributions() == []
    with line.open_station(directory_name="new") as station:
        batch_id = station.add_approved_patches(part)
        review_uploads(line, line.client.reject_contribution)
        assert line.sync_station(station) == []
        assert station.get_state().quarantined_batch_ids == [batch_id]
        station.add_approved_patches(part)
        line.sync_station(station)
    assert count_bank_rows(line, part) == [PATCH_COUNT]


def approve_in_format_3(line, part):
    with line.open_station() as station:
        station.add_approved_patches(part)
    with contextlib.closing(sqlite3.connect(line.directory / "s1/station.sqlite")) as database:
        tables = "approvals withdrawals upload_rows incomplete_batches row_withdrawals"
        tables += " batch_digests untimed_batches segment_digests unchecked_batches"
        for table in tables.split():
            database.execute(f"DROP TABLE IF EXISTS {table}")
        database.execute("PRAGMA user_version = 3")


@pytest.mark.usefixtures("consecutive_batch_ids")
def test_administrator_withdraws_all_uploads_of_a_batch_without_a_time(line):
    other, part = create_part(0), create_part(1)
    for patches in (other, part):
        approve_in_format_3(line, patches)
        with line.open_station(upload_vectors_per_hour=PATCH_COUNT // 2) as station:
            line.settle_stations(station)
        shutil.rmtree(line.directory / "s1")
    line.client.withdraw_approval(line.part_type, find_vector_id(line, part[0]), reason="r")
    assert count_bank_rows(line, other, part) == [PATCH_COUNT, 0]


@pytest.mark.parametrize("has_origins", [True, False])
@pytest.mark.usefixtures("consecutive_batch_ids")
def test_old_disk_withdraws_a_batch_without_a_time(line, monkeypatch, has_origins):
    if not has_origins:
        monkeypatch.setattr(delivery, "create_origins", lambda *_: None)  # as in release 0.3.0
    other, part = create_part(0), create_part(1)
    approve_in_format_3(line, part)
    save_disk(line)
    with line.open_station() as station:
        station.add_approved_patches(other)
        (receipt,) = line.sync_station(station)
    with line.open_station(directory_name="old") as station:
        assert station.withdraw_batch(1) == [receipt.contribution_id]
        assert count_bank_rows(line, other, part) == [PATCH_COUNT, 0]
        assert line.sync_station(station) == []


def test_a_removed_rows_small_radius_does_not_hide_another_rows_large_one():
    rows, patches = np.array([[0.0], [1.0]], np.float32), np.array([[3.0], [11.0]], np.float32)
    neighborhood = Neighborhood(rows, np.array([20.0, 1.0]), 0.0)
    assert neighborhood.find_members(patches, False).tolist() == [True, False]


def test_later_approval_is_not_evicted_while_a_copy_covers_it_in_an_outage(line):
    part = create_part(0)
    with line.open_station(disk_budget_bytes=SMALL_BUDGET_BYTES) as station:
        batch_id, copy_id = map(station.add_approved_patches, (part, part))
        station.withdraw_batch(batch_id, timeout_seconds=0)
        station.confirm_batch(station.add_approved_patches(part))
        station.sync_contributions(timeout_seconds=0)
        fill_disk(station)
        line.settle_stations(station)
        assert station.get_state().incomplete_batch_ids == [copy_id]
    assert count_bank_rows(line, part) == [PATCH_COUNT]


@pytest.mark.parametrize("removal", ["rejection", "withdrawal"])
def test_old_disk_learns_of_a_removal_from_a_held_upload(line, removal):
    removed, good = create_part(1), create_part(2)
    with line.open_station() as station:
        station.add_approved_patches(100 * create_part(0))
        assert station.sync_contributions() == []
        batch_id = station.add_approved_patches(removed)  # It is held as a later upload.
        station.add_approved_patches(removed)
    save_disk(line)
    with line.open_station() as station:
        assert station.sync_contributions() == []
        if removal == "withdrawal":
            station.withdraw_batch(batch_id)
        else:
            assert review_uploads(line, line.client.reject_contribution) == 2
    with line.open_station(directory_name="old") as station:
        station.add_approved_patches(good)
    with line.open_station(directory_name="old") as station:
        line.settle_stations(station)
    assert count_bank_rows(line, removed, good) == [0, PATCH_COUNT]


def test_old_disk_does_not_send_a_batch_that_was_withdrawn_before_its_upload(line):
    with line.open_station() as station:
        batch_id = station.add_approved_patches(create_part(0))
        save_database(line)
        assert station.withdraw_batch(batch_id) == []
    with line.open_station(directory_name="old") as station:
        assert line.sync_station(station) == []
        assert station.get_state().withdrawn_batch_ids == [batch_id]


@pytest.mark.parametrize("is_delayed", [False, True])
@pytest.mark.parametrize("directory_name", ["s1", "old"])
def test_withdrawal_covers_an_upload_that_timed_out(line, monkeypatch, directory_name, is_delayed):
    good, defective = create_part(0), create_part(1)
    with line.open_station() as station:
        station.add_approved_patches(good)
        batch_id = station.add_approved_patches(defective)
    save_disk(line)
    with line.open_station() as station:
        deliver_upload = sync_with_timeout(line, station, monkeypatch)
    if not is_delayed:
        deliver_upload()
    with line.open_station(directory_name=directory_name) as station:
        assert len(station.withdraw_batch(batch_id)) == (0 if is_delayed else 1)
        deliver_upload()
        assert count_bank_rows(line, defective) == [0]
        line.settle_stations(station)
    assert count_bank_rows(line, defective, good) == [0, PATCH_COUNT]


@pytest.mark.parametrize("arrives_during_call", [False, True])
def test_administrators_withdrawal_covers_a_late_upload(line, monkeypatch, arrives_during_call):
    part, withdraw_rows = create_part(0), AsyncClient.withdraw_rows
    with line.open_station(upload_vectors_per_hour=PATCH_COUNT // 2) as station:
        station.add_approved_patches(part)
        line.sync_station(station)
        line.now += 3600
        deliver_upload = sync_with_timeout(line, station, monkeypatch)

    async def deliver_then_withdraw(*arguments, **options):
        await asyncio.to_thread(deliver_upload)
        return await withdraw_rows(*arguments, **options)

    if arrives_during_call:
        monkeypatch.setattr(AsyncClient, "withdraw_rows", deliver_then_withdraw)
    line.client.withdraw_approval(line.part_type, 500, reason="a scratch")
    deliver_upload()
    assert count_bank_rows(line, part) == [0]


def test_a_withdrawal_in_an_outage_reaches_the_cluster_before_the_next_sync(line):
    with line.open_station() as station:
        batch_id = station.add_approved_patches(create_part(0))
        save_database(line)
        assert station.withdraw_batch(batch_id, timeout_seconds=0) == []
        line.wait_until(
            lambda: line.client.list_station_reviews(line.part_type, "s1").withdrawn_approvals
        )
    with line.open_station(directory_name="old") as station:
        assert line.sync_station(station) == []


@pytest.mark.xfail(strict=True, reason="the withdrawal existed only on the lost disk")
def test_old_disk_does_not_send_a_batch_that_was_withdrawn_in_an_outage(
    private_cluster, private_line
):
    (line := private_line).create_part_type()
    with private_cluster.create_client() as client, line.open_station(client=client) as station:
        batch_id = station.add_approved_patches(create_part(0))
        save_database(line)
        for index in range(private_cluster.node_count):
            private_cluster.stop_node(index)
        station.withdraw_batch(batch_id, timeout_seconds=0)
    for index in range(private_cluster.node_count):
        private_cluster.start_node(index)
    private_cluster.wait_until_ready()
    with line.open_station(directory_name="old") as station:
        assert line.sync_station(station) == []


def test_interrupted_withdrawal_covers_a_held_upload_whose_reply_was_lost(line, monkeypatch):
    good, defective = 100 * create_part(0), 100 * create_part(1)
    with line.open_station() as station:
        station.add_approved_patches(good)
        batch_id = station.add_approved_patches(defective)
        sync_with_timeout(line, station, monkeypatch)()
        with pytest.raises(errors.UnavailableError):
            station.withdraw_batch(batch_id, timeout_seconds=0)
        assert station.sync_contributions() == []
    assert review_uploads(line, line.client.approve_contribution) == 1
    assert count_bank_rows(line, defective, good) == [0, PATCH_COUNT]


def test_batch_beyond_the_withdrawal_limit_is_refused_without_a_change(line, monkeypatch):
    monkeypatch.setattr(withdrawals, "MAX_WITHDRAWN_ROW_COUNT", PATCH_COUNT - 1, raising=False)
    with line.open_station() as station:
        batch_id = station.add_approved_patches(create_part(0))
        (receipt,) = line.sync_station(station)
        with pytest.raises(errors.InvalidInputError, match=receipt.contribution_id):
            station.withdraw_batch(batch_id)
        state = station.get_state()
    assert state.withdrawn_batch_ids == state.quarantined_batch_ids == []


@pytest.mark.parametrize("error_type", [errors.InvalidInputError, errors.OverloadedError])
def test_refused_withdrawal_delays_no_other(line, monkeypatch, error_type):
    parts, withdraw_rows = [create_part(0), create_part(1)], line.client.withdraw_rows

    def refuse_first_batch(*arguments, approval, **options):
        if approval.batch_id == batch_ids[0]:
            raise error_type("too many rows")
        return withdraw_rows(*arguments, approval=approval, **options)

    monkeypatch.setattr(line.client, "withdraw_rows", refuse_first_batch)
    # The announcement of a batch would withdraw its rows too.
    monkeypatch.setattr(line.client, "record_withdrawn_approval", lambda *_, **__: None)
    with line.open_station() as station:
        batch_ids = [station.add_approved_patches(part) for part in parts]
        line.sync_station(station)
        for batch_id in batch_ids:
            with pytest.raises(errors.UnavailableError):
                station.withdraw_batch(batch_id, timeout_seconds=0)
        station.sync_contributions()
        assert station.get_state().last_sync_error == "too many rows"
    assert count_bank_rows(line, *parts) == [PATCH_COUNT, 0]


def test_withdrawal_from_a_rejected_upload_removes_the_other_rows(line):
    with pytest.raises(errors.HeldForReviewError) as held:
        line.client.submit_contribution(
            line.part_type, 100 * create_part(0), station_id="s1", sequence=1
        )
    review_uploads(line, line.client.reject_contribution)
    keys = [held.value.contribution_id, *line.client.list_contribution_ids(line.part_type)]
    rows = [RowSelection(contribution_id=key, row_indices=(0,)) for key in keys]
    result = line.client.withdraw_rows(
        line.part_type, rows, reason="r", approval=Approval(batch_id=1)
    )
    assert (result.held_ids, result.contribution_ids) == ([], keys[1:])


def test_disk_budget_refuses_approvals_and_keeps_the_waiting_patches(line):
    parts = []
    options = {"disk_budget_bytes": SMALL_BUDGET_BYTES, "upload_vectors_per_hour": 16}
    with line.open_station(**options) as station, pytest.raises(errors.OverloadedError):
        for part in map(create_part, range(12)):
            station.add_approved_patches(part)
            parts.append(part)
            line.sync_station(station)
    with line.open_station(disk_budget_bytes=SMALL_BUDGET_BYTES) as station:
        line.settle_stations(station)
        station.add_approved_patches(create_part(12))
    assert count_bank_rows(line, *parts) == [PATCH_COUNT] * len(parts)


def fill_disk(station):
    with pytest.raises(errors.OverloadedError):
        for seed in range(100, 120):
            station.add_approved_patches(create_part(seed))


def test_disk_budget_keeps_patches_whose_cover_is_retracted(line):
    part = create_part(0)
    receipt = line.client.submit_contribution(line.part_type, part, station_id="x", sequence=1)
    line.client.wait_until_published(receipt)
    options = {"disk_budget_bytes": SMALL_BUDGET_BYTES, "upload_vectors_per_hour": PATCH_COUNT}
    with line.open_station(**options) as station:
        station.add_approved_patches(part)
        station.add_approved_patches(create_part(1))
        line.sync_station(station)
        line.retract_contribution(receipt)
        assert station.sync_contributions() == []  # The upload budget is used up.
        assert station.get_state().waiting_patch_count == PATCH_COUNT
        fill_disk(station)
    with line.open_station() as station:
        line.settle_stations(station)
    assert count_bank_rows(line, part) == [PATCH_COUNT]


def test_a_replicas_withdrawn_rows_cover_no_later_approval_in_an_outage(line, monkeypatch):
    def refuse_call(*_, **__):
        raise errors.UnavailableError("the test blocks this call")

    part = create_part(0)
    with line.open_station(scoring="local", disk_budget_bytes=SMALL_BUDGET_BYTES) as station:
        batch_id = station.add_approved_patches(part)
        line.sync_station(station)
        line.client.resize_part_type(line.part_type, 500 + PATCH_COUNT)
        line.wait_until(lambda: line.get_head().filter_threshold > 0)
        line.sync_station(station)
        line.wait_until(lambda: station.get_state().replica_version == line.get_head().version)
        with monkeypatch.context() as patch:
            patch.setattr(line.client, "list_station_changes", refuse_call)
            with pytest.raises(errors.UnavailableError):
                station.withdraw_batch(batch_id)
            station.confirm_batch(station.add_approved_patches(part))
            assert station.sync_contributions() == []
            fill_disk(station)
        line.client.resize_part_type(line.part_type, 10_000)
        line.settle_stations(station)
    assert count_bank_rows(line, part) == [PATCH_COUNT]


def test_batch_with_corrupt_patches_is_listed(line):
    with line.open_station() as station:
        batch_id = station.add_approved_patches(create_part(0))
    with contextlib.closing(sqlite3.connect(line.directory / "s1/station.sqlite")) as database:
        database.executescript("UPDATE arrays SET data = zeroblob(length(data))")
    with line.open_station() as station:
        assert line.sync_station(station) == []
        assert station.get_state().incomplete_batch_ids == [batch_id]


def test_station_settles_and_reads_only_its_own_uploads(line, cluster):
    name, admin = line.part_type, line.client
    (record,) = admin.list_station_changes(name, "other", after_version=0)
    own, other = (
        cluster.create_client(admin.create_credential("station", subject).token)
        for subject in ("other", "s1")
    )
    with pytest.raises(errors.NotFoundError):
        own.export_withdrawn_vectors(record)
    key = record.receipt.contribution_id
    admin.withdraw_rows(name, [RowSelection(contribution_id=key, row_indices=(7, 2))], reason="r")
    record = admin.get_contribution(name, key)
    assert (own.export_withdrawn_vectors(record) == create_part(1000, 500)[[2, 7]]).all()
    for call in (
        lambda: other.export_withdrawn_vectors(record),
        lambda: other.list_approvals(record.receipt),
        lambda: other.list_station_reviews(name, "other"),
        lambda: other.cancel_sequence(name, "other", 1),
        lambda: other.record_withdrawn_approval(name, "other", Approval(batch_id=1)),
    ):
        with pytest.raises(errors.AuthenticationError):
            call()
