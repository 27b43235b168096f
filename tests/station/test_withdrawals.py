"""One approval leaves the bank, and nothing else does."""

import json
import shutil
import subprocess
import sys

import numpy as np
import pytest

from refbank import errors
from refbank.protocol.origins import Approval, ApprovalRows, Origins
from refbank.protocol.withdrawals import RowSelection
from refbank.station.contributions import delivery, reference_set
from refbank.testing import LocalCluster


@pytest.fixture
def line(line):
    line.create_part_type(capacity=1000)
    line.publish_vectors(line.sample_patches(300))
    return line


def sample_defective_part(line, offset=3):
    part = line.sample_patches(20)
    part[7, :2] = offset
    return part


def wait_until_withdrawn(line, contribution_ids):
    return {line.client.wait_until_retracted(line.part_type, key, 120) for key in contribution_ids}


def trace_patch(line, patch):
    (vector_id,) = line.client.score_patches(line.part_type, patch[None]).vector_ids
    return int(vector_id), line.client.trace_vector(line.part_type, vector_id)


def run_command(cluster, *arguments):
    command = [sys.executable, "-m", "refbank", *map(str, arguments)]
    command += ["--config", cluster.client_config_path]
    return subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL)


def test_batch_in_several_contributions_leaves_in_one_version(line, cluster, tmp_path):
    part, others = sample_defective_part(line), [line.sample_patches(20, i) for i in (5, 7)]
    with line.open_station(upload_vectors_per_hour=16) as station:
        station.add_approved_patches(others[0])
        batch_id = station.add_approved_patches(part)
        station.add_approved_patches(others[1])
        line.settle_stations(station)
        row_count = line.get_head().row_count
        contribution_ids = station.withdraw_batch(batch_id, reason="a scratch")
        assert len(contribution_ids) > 1
        (version,) = wait_until_withdrawn(line, contribution_ids)
        assert station.withdraw_batch(batch_id) == contribution_ids
        line.settle_stations(station)
        state = station.get_state()
    assert (line.get_head().version, line.get_head().row_count) == (version, row_count - 20)
    assert line.compute_distances(part).min() > 0 == line.compute_distances(np.vstack(others)).max()
    assert state.withdrawn_batch_ids == [batch_id]
    assert state.quarantined_batch_ids == state.suspect_contribution_ids == []
    records = [line.client.get_contribution(line.part_type, key) for key in contribution_ids]
    removed_ids = line.client.list_removed_vector_ids(
        line.part_type, after_version=version - 1, version=version
    )
    assert sorted(i for r in records for i in r.withdrawn_vector_ids) == removed_ids.tolist()
    assert {(r.retraction, r.withdrawals[0].reason) for r in records} == {(None, "a scratch")}
    assert run_command(cluster, "verify", line.part_type).returncode == 0


def test_backup_keeps_withdrawals_and_origins(clientless_line, tmp_path):
    line = clientless_line
    with LocalCluster(tmp_path / "old", 1) as cluster:
        line.client, part = cluster.create_client(), sample_defective_part(line)
        line.create_part_type()
        with line.open_station() as station:
            station.add_approved_patches(normal := line.sample_patches(20), part_id="good")
            batch_id = station.add_approved_patches(part)
            station.sync_contributions()
            wait_until_withdrawn(line, station.withdraw_batch(batch_id))
        assert run_command(cluster, "backup", tmp_path / "backup").returncode == 0
    with LocalCluster(tmp_path / "new", 1) as cluster:
        line.client = cluster.create_client()
        assert run_command(cluster, "restore", tmp_path / "backup").returncode == 0
        _, record = trace_patch(line, normal[0])
        assert (record.origin.part_id, len(record.withdrawn_vector_ids)) == ("good", 20)
        assert line.get_head().row_count == 20
        assert run_command(cluster, "verify", line.part_type).returncode == 0


def test_unsent_batch_and_its_near_copy_are_never_sent(line):
    part, copy = sample_defective_part(line), sample_defective_part(line, 3.1)
    with line.open_station() as station:
        batch_id = station.add_approved_patches(part)
        station.add_approved_patches(copy)
        assert station.withdraw_batch(batch_id) == []
        line.settle_stations(station)
    assert line.compute_distances(part[7:8]) > 2
    assert np.count_nonzero(line.compute_distances(copy) == 0) > 15


def test_near_copy_is_found_before_the_first_version(line):
    line.part_type += "-empty"
    line.create_part_type(capacity=1000)
    part, copy = sample_defective_part(line), sample_defective_part(line, 4.2)
    with line.open_station() as station:
        station.add_approved_patches(line.sample_patches(300))
        batch_id = station.add_approved_patches(part)
        station.add_approved_patches(copy)  # It is 0.6 times as far from the defect as the rest.
        station.withdraw_batch(batch_id)
        line.settle_stations(station)
    assert line.compute_distances(part[7:8]) > 2


def test_withdrawal_in_an_outage_is_completed_by_the_next_sync(line, monkeypatch):
    def refuse_call(*_, **__):
        raise errors.UnavailableError("the test blocks this call")

    part, copy = sample_defective_part(line), sample_defective_part(line, 3.1)
    with line.open_station() as station:
        batch_id = station.add_approved_patches(part)
        (receipt,) = line.sync_station(station)
        station.add_approved_patches(copy)
        with monkeypatch.context() as patch:
            patch.setattr(line.client, "submit_contribution", refuse_call)
            assert station.sync_contributions() == []  # The copy waits in the outbox.
        with monkeypatch.context() as patch:
            patch.setattr(line.client, "withdraw_rows", refuse_call)
            with pytest.raises(errors.UnavailableError, match="until the next sync"):
                station.withdraw_batch(batch_id)
            assert len(station.sync_contributions()) == 1  # Other uploads do not wait.
            state = station.get_state()
            assert state.suspect_batch_ids == [batch_id] and "blocks" in state.last_sync_error
    with line.open_station() as station:
        line.settle_stations(station)
        assert station.get_state().suspect_contribution_ids == []
    wait_until_withdrawn(line, [receipt.contribution_id])
    assert line.compute_distances(part[7:8]) > 2


@pytest.mark.parametrize("retention_seconds", [1, 10**6])
def test_sent_near_copy_is_reported_until_it_is_withdrawn(line, retention_seconds):
    copy, part = sample_defective_part(line, 3.1), sample_defective_part(line)
    with line.open_station(retention_seconds=retention_seconds) as station:
        copy_id = station.add_approved_patches(copy)
        (copy_receipt,) = line.sync_station(station)
        batch_id = station.add_approved_patches(part)
        line.settle_stations(station)
        line.sync_station(station)
        wait_until_withdrawn(line, station.withdraw_batch(batch_id))
        state = station.get_state()
        assert state.suspect_contribution_ids == [copy_receipt.contribution_id]
        assert state.suspect_batch_ids == [copy_id] and line.compute_distances(copy).max() == 0
        wait_until_withdrawn(line, station.withdraw_batch(copy_id))
        assert station.get_state().suspect_contribution_ids == []
    assert line.compute_distances(part[7:8]) > 2


def test_held_upload_loses_the_batch_when_it_is_approved(line):
    junk = [255 * line.sample_patches(100, offset) for offset in (1, 3)]
    with line.open_station() as station:
        batch_id = station.add_approved_patches(junk[0])
        station.add_approved_patches(junk[1], part_id="kept")
        assert station.sync_contributions() == station.withdraw_batch(batch_id) == []
        (held,) = station.get_state().held_uploads
    receipt = line.client.approve_contribution(line.part_type, held.contribution_id)
    version = line.client.wait_until_published(receipt)
    assert line.compute_distances(junk[0], version).min() > 1
    assert trace_patch(line, junk[1][0])[1].origin.part_id == "kept"


def test_administrator_also_withdraws_the_batch_from_a_held_upload(line):
    def submit_rows(rows, sequence):
        indices, approval = tuple(range(len(rows))), Approval(batch_id=1, approved_at=1.0)
        batch = ApprovalRows(approval=approval, row_indices=indices, patch_indices=indices)
        origins = Origins(approvals=(batch,), sent_at=2.0)
        return line.client.submit_contribution(
            line.part_type, rows, station_id="s1", sequence=sequence, origins=origins
        )

    published, held = sample_defective_part(line), 255 * line.sample_patches(200, 1)
    line.client.wait_until_published(submit_rows(published, 1))
    with pytest.raises(errors.HeldForReviewError) as refusal:
        submit_rows(held, 2)
    vector_id, _ = trace_patch(line, published[7])
    line.client.withdraw_approval(line.part_type, vector_id, reason="a scratch")
    receipt = line.client.approve_contribution(line.part_type, refusal.value.contribution_id)
    assert line.compute_distances(held, line.client.wait_until_published(receipt)).min() > 1


@pytest.mark.usefixtures("consecutive_batch_ids")
def test_administrator_starts_from_any_row(line, cluster, monkeypatch):
    monkeypatch.setattr(reference_set, "_SEGMENT_BYTES", 3 * 4 * line.DIMENSION)
    part, other = sample_defective_part(line), line.sample_patches(20, 5)
    with line.open_station(directory_name="replaced") as station:
        assert station.add_approved_patches(other) == 1
        line.settle_stations(station)
    with line.open_station(upload_vectors_per_hour=16) as station:
        assert station.add_approved_patches(part.reshape(4, 5, -1), part_id="A-1042") == 1
        line.sync_station(station)
    vector_id, record = trace_patch(line, part[7])
    origin = record.origin
    assert (origin.batch_id, origin.part_id, origin.patch_index) == (1, "A-1042", 7)
    assert (
        "A-1042" in run_command(cluster, "contributions", "trace", line.part_type, vector_id).stdout
    )
    arguments = ("contributions", "withdraw", line.part_type, vector_id, "--reason", "a scratch")
    assert "16 rows" in run_command(cluster, *arguments).stderr  # It asks first.
    (withdrawn,) = json.loads(run_command(cluster, *arguments, "--yes", "--json").stdout)
    assert len(withdrawn["withdrawn_vector_ids"]) == 16
    with line.open_station() as station:
        assert line.sync_station(station) == []  # The batch's last 4 patches stay unsent.
        assert station.get_state().withdrawn_batch_ids == [1]
    assert line.compute_distances(part).min() > 0 == line.compute_distances(other).max()


@pytest.mark.parametrize("retention_seconds", [1, 10**6])
def test_station_completes_a_withdrawal_from_an_upload_without_origins(
    line, monkeypatch, retention_seconds
):
    monkeypatch.setattr(delivery, "create_origins", lambda *_: None)  # as in release 0.3.0
    part, other = sample_defective_part(line), line.sample_patches(20, 5)
    with line.open_station(retention_seconds=retention_seconds) as station:
        station.add_approved_patches(other)
        station.add_approved_patches(part)
        line.settle_stations(station)
        line.sync_station(station)
        vector_id, record = trace_patch(line, part[7])
        assert record.origin is None
        contribution_ids = line.client.withdraw_approval(line.part_type, vector_id, reason="r")
        (first_version,) = wait_until_withdrawn(line, contribution_ids)
        line.sync_station(station)
        assert wait_until_withdrawn(line, contribution_ids) == {first_version + 1}
    assert line.compute_distances(part).min() > 0 == line.compute_distances(other).max()


def test_old_disk_does_not_send_a_withdrawn_batch_again(line):
    part = sample_defective_part(line)
    with line.open_station() as station:
        batch_id = station.add_approved_patches(part)
    shutil.copytree(line.directory / "s1", line.directory / "old")
    with line.open_station() as station:
        line.sync_station(station)
        wait_until_withdrawn(line, station.withdraw_batch(batch_id))
    with line.open_station(directory_name="old") as station:
        station.add_approved_patches(line.sample_patches(1, 5))
        line.settle_stations(station)
    assert line.compute_distances(part).min() > 0


def test_invalid_withdrawals_change_nothing(line, cluster):
    client, name = line.client, line.part_type
    (identifier,) = client.list_contribution_ids(name)
    token = client.create_credential("station", "s1").token

    def withdraw_rows(client, *selections):
        rows = [RowSelection(contribution_id=key, row_indices=(i,)) for key, i in selections]
        client.withdraw_rows(name, rows, reason="r")

    with pytest.raises(errors.AuthenticationError, match="only its own"):
        withdraw_rows(cluster.create_client(token), (identifier, 0))
    with pytest.raises(errors.InvalidInputError, match="row_count=300"):
        withdraw_rows(client, (identifier, 300))
    with pytest.raises(errors.InvalidInputError, match="row_indices"):
        withdraw_rows(client, (identifier, -1))
    with pytest.raises(errors.NotFoundError):
        withdraw_rows(client, (identifier, 0), ("unknown", 0))
    assert client.get_contribution(name, identifier).withdrawals == ()
    with line.open_station() as station:
        valid_id = station.add_approved_patches(line.sample_patches(1))
        for batch_id in (0, 1, valid_id - 1, valid_id + 1, 2**64):
            with pytest.raises(errors.NotFoundError, match=f"batch_id={batch_id}"):
                station.withdraw_batch(batch_id)
        for arguments in (
            {"batch_id": "1"},
            {"batch_id": True},
            {"batch_id": valid_id, "reason": ""},
        ):
            with pytest.raises(errors.InvalidInputError):
                station.withdraw_batch(**arguments)
        assert station.get_state().withdrawn_batch_ids == []
