"""A station says when its syncs keep failing or a budget is used up, and so does the status."""

import pytest

from refbank import errors
from refbank.protocol.stations import MAX_REASON_LENGTH, truncate_reason
from refbank.station.contributions.synchronizer import Synchronizer


def list_messages(line, kind):
    problems = line.client.get_status().problems
    return [p.message for p in problems if (p.kind, p.subject) == (kind, f"{line.part_type}/s1")]


def test_failed_uploads_are_a_problem_across_restarts_until_a_sync_succeeds(line, monkeypatch):
    def refuse_upload(*_, **__):
        raise errors.UnavailableError("the uplink is too slow")

    line.create_part_type()
    with monkeypatch.context() as patch:
        patch.setattr(line.client, "submit_contribution", refuse_upload)
        for expected_count in (1, 2):
            with line.open_station() as station:
                station.add_approved_patches(line.sample_patches(50))
                assert station.sync_contributions() == []
                assert station.get_state().failed_sync_count == expected_count
    with line.open_station() as station:
        assert "the uplink is too slow" in station.get_state().last_sync_error
        line.wait_until(lambda: list_messages(line, "station_sync_failing"))
        assert "the uplink is too slow" in list_messages(line, "station_sync_failing")[0]
        assert line.sync_station(station)
        assert station.get_state().failed_sync_count == 0
        line.wait_until(lambda: not list_messages(line, "station_sync_failing"))


def test_syncs_that_raise_are_a_problem(line, monkeypatch):
    def fail_sync(*_):
        raise MemoryError("no room for the summary")

    line.create_part_type()
    monkeypatch.setattr(Synchronizer, "sync_contributions", fail_sync)
    with line.open_station() as station:
        for _ in range(2):
            with pytest.raises(MemoryError):
                station.sync_contributions()
        assert station.get_state().last_sync_error == "MemoryError: no room for the summary"
        line.wait_until(lambda: list_messages(line, "station_sync_failing"))


def test_a_used_up_upload_budget_is_reported_until_no_patch_waits(line, caplog):
    line.create_part_type(capacity=1000)
    with line.open_station(upload_vectors_per_hour=100) as station:
        station.add_approved_patches(line.sample_patches(150))
        assert [receipt.row_count for receipt in station.sync_contributions()] == [100]
        assert station.sync_contributions() == []
        state = station.get_state()
        assert state.last_sync_error is None
        assert "upload_vectors_per_hour=100 is used up, so 50 " in state.budget_notice
        assert state.budget_notice in caplog.text
        line.wait_until(lambda: list_messages(line, "station_budget_used_up"))
        line.settle_stations(station)
        assert station.get_state().budget_notice is None
        line.wait_until(lambda: not list_messages(line, "station_budget_used_up"))


def test_a_budget_that_fits_all_patches_is_not_reported(line):
    line.create_part_type(capacity=1000)
    with line.open_station(upload_vectors_per_hour=100) as station:
        station.add_approved_patches(line.sample_patches(100))
        assert [receipt.row_count for receipt in station.sync_contributions()] == [100]
        assert station.get_state().budget_notice is None


def test_refused_approvals_are_reported_until_a_sync_frees_the_disk_budget(line):
    line.create_part_type()
    with line.open_station(disk_budget_bytes=2**20, upload_vectors_per_hour=10**6) as station:
        with pytest.raises(errors.OverloadedError):
            for _ in range(100):
                station.add_approved_patches(line.sample_patches(2000))
        assert "disk_budget_bytes=1048576" in station.get_state().budget_notice
        line.wait_until(lambda: list_messages(line, "station_budget_used_up"))
        line.sync_station(station)
        line.wait_until(lambda: not list_messages(line, "station_budget_used_up"))


def test_a_reason_is_limited_in_bytes():
    reason = truncate_reason("\udcff" + "検" * 1000)
    assert reason.endswith("検") and len(reason.encode()) <= MAX_REASON_LENGTH
