"""Stations across restores from a backup, and on a rebuilt cluster."""

import contextlib
import errno
import itertools
import shutil
import sqlite3
import subprocess
import sys

import msgspec
import numpy as np
import pytest

from refbank import Client, errors
from refbank.protocol.signatures import SigningKey
from refbank.protocol.signed_removals import RemovalQuery, RemovalStatement, sign_removals
from refbank.protocol.withdrawals import RowSelection
from refbank.replication import removal_log
from refbank.station import head_tracker
from refbank.station.inspection import inspector
from refbank.station.replica.source import ClientSource
from refbank.testing import LocalCluster
from refbank.testing.backup_follower import run_backup_follower
from refbank.testing.faults.identity_faults import reinstall_storage_nodes


class Clusters:
    """A sequence of one-node clusters, of which `line` uses the newest."""

    def __init__(self, line, stack):
        self._line, self._stack, self._indices = line, stack, itertools.count()
        self.start_cluster()

    def start_cluster(self):
        self._stack.close()
        directory = self._line.directory / f"cluster-{next(self._indices)}"
        self._cluster = self._stack.enter_context(LocalCluster(directory, 1))
        self._line.client = self._cluster.create_client()

    def run_command(self, name, backup_name, *arguments):
        arguments = [name, self._line.directory / backup_name, *arguments]
        options = ["--config", self._cluster.client_config_path]
        subprocess.run([sys.executable, "-m", "refbank", *arguments, *options], check=True)

    @contextlib.contextmanager
    def follow_backup(self, backup_name):
        """Kill the follower as soon as the block's removals are reported as backed up."""
        line = self._line
        with run_backup_follower(line.directory / backup_name, self._cluster.client_config_path):
            yield
            line.wait_until(lambda: line.client.wait_until_backed_up(line.part_type))

    def restore_backup(self, backup_name, has_old_disk=False, is_repeated=False):
        """With `is_repeated`, a first run lacks the old disk."""
        options = ["--old-data-directory", self._cluster.get_data_directory(0)] * has_old_disk
        self.start_cluster()
        if is_repeated:
            self.run_command("restore", backup_name)
        self.run_command("restore", backup_name, *options)

    def open_station(self, station_id="s1", **options):
        token = self._line.client.create_credential("station", station_id, may_replicate=True).token
        client = self._cluster.create_client(token)
        return self._line.open_station(station_id, client=client, **options)

    def sync_station(self, station_id="s1", patches=None, **options):
        with self.open_station(station_id, **options) as station:
            if patches is not None:
                station.add_approved_patches(patches)
            receipts = self._line.sync_station(station)
            self._line.settle_stations(station)
        return receipts


@pytest.fixture
def clusters(clientless_line):
    with contextlib.ExitStack() as stack:
        clusters = Clusters(clientless_line, stack)
        clientless_line.create_part_type()
        clientless_line.publish_vectors(clientless_line.sample_patches(2000))
        yield clusters


def test_a_retraction_holds_in_every_later_restore(clientless_line, clusters):
    line = clientless_line
    resent, replaced = line.sample_patches(1, offset=3), line.sample_patches(1, offset=-3)
    (receipt,) = clusters.sync_station("s2", replaced)
    clusters.run_command("backup", "early")
    clusters.sync_station("s1", resent)
    clusters.run_command("backup", "late")
    line.retract_contribution(receipt)
    clusters.sync_station("s2", directory_name="replacement")

    # The resend gets another receipt than the one that the later backup holds.
    clusters.restore_backup("early")
    line.retract_contribution(*clusters.sync_station("s1"))
    for backup_name in (None, "late", "early"):
        if backup_name:
            clusters.restore_backup(backup_name)
        assert clusters.sync_station("s1") == []
        assert clusters.sync_station("s2", directory_name="replacement") == []
        line.publish_vectors(line.sample_patches(1))
        assert line.compute_distances(np.concatenate([resent, replaced])).min() > 2


def test_a_retracted_defect_never_passes_at_its_station_after_a_restore(clientless_line, clusters):
    line, part = clientless_line, clientless_line.export_bank()[:20]
    part[0, :2] += 0.5 + (part[0, :2] < 0.7)
    (receipt,) = clusters.sync_station(patches=part[:1])
    clusters.run_command("backup", "backup")
    with clusters.open_station() as station:
        station.calibrate_threshold(line.sample_parts(19), 0.05)
        assert station.inspect_part(part).outcome == "pass"
        line.retract_contribution(receipt)
        line.sync_station(station)
    clusters.restore_backup("backup")
    with clusters.open_station() as station:
        outcomes = set()
        line.wait_until(
            lambda: outcomes.add(station.inspect_part(part).outcome) or "fail" in outcomes
        )
        assert "pass" not in outcomes
        line.wait_until(lambda: station.inspect_part(line.sample_patches(20)).outcome == "pass")


@pytest.mark.xfail(
    strict=True, reason="a restore with new keys looks like an outage to old bundles"
)
def test_a_plant_node_with_an_old_bundle_stops_serving_after_a_restore(clientless_line, tmp_path):
    def run_command(name, cluster):
        arguments = [name, tmp_path / "backup", "--config", cluster.client_config_path]
        subprocess.run([sys.executable, "-m", "refbank", *arguments], check=True)

    line, part = clientless_line, clientless_line.sample_patches(20)
    with LocalCluster(tmp_path / "old", 1, scoring_node_count=1) as old_cluster:
        line.client = old_cluster.create_client()
        line.create_part_type()
        line.publish_vectors(part)
        token = line.client.create_credential("station", "s1").token
        run_command("backup", old_cluster)
        with Client(old_cluster.endpoints[1:], token) as plant_client:
            old_cluster.kill_node(0)
            plant_client.score_patches(line.part_type, part, timeout_seconds=180)
            with LocalCluster(tmp_path / "new", 1) as new_cluster:
                run_command("restore", new_cluster)
                with pytest.raises(errors.UnavailableError):
                    plant_client.score_patches(line.part_type, part)


def test_a_backup_keeps_an_unmatched_retraction(clientless_line, clusters):
    line, defect = clientless_line, clientless_line.sample_patches(1, offset=3)
    clusters.run_command("backup", "backup")
    (receipt,) = clusters.sync_station(patches=defect)
    clusters.restore_backup("backup")
    result = line.client.retract_contribution(line.part_type, receipt.contribution_id, reason="r")
    assert result.state == "unmatched"
    clusters.run_command("backup", "backup")
    clusters.restore_backup("backup")
    assert clusters.sync_station()[0].contribution_id == receipt.contribution_id
    assert line.compute_distances(defect) > 2


def test_an_unmatched_retraction_stops_a_resend_under_another_id(clientless_line, clusters):
    line, defect = clientless_line, clientless_line.sample_patches(1, offset=3)
    clusters.run_command("backup", "backup")
    with clusters.open_station() as station:
        station.add_approved_patches(defect)
        batch_id = station.add_approved_patches(line.sample_patches(1, offset=-3))
        (receipt,) = line.sync_station(station)
        station.withdraw_batch(batch_id)
    clusters.restore_backup("backup")
    line.client.retract_contribution(line.part_type, receipt.contribution_id, reason="r")
    assert clusters.sync_station() == []


def test_an_old_disk_keeps_a_retraction_that_it_has_only_seen(clientless_line, clusters):
    line, defect = clientless_line, clientless_line.sample_patches(1, offset=3)
    clusters.run_command("backup", "backup")
    with clusters.open_station() as station:
        station.add_approved_patches(defect)
    shutil.copytree(line.directory / "s1", line.directory / "old")
    line.retract_contribution(*clusters.sync_station(patches=line.sample_patches(1, offset=-3)))
    with clusters.open_station(directory_name="old") as station:
        line.wait_until(lambda: station._components._heads.retractions.digests)
    clusters.restore_backup("backup")
    assert clusters.sync_station(directory_name="old") == []


def withdraw_rows(line, receipt, row_indices):
    rows = RowSelection(contribution_id=receipt.contribution_id, row_indices=tuple(row_indices))
    line.client.withdraw_rows(line.part_type, [rows], reason="a defect")
    line.client.wait_until_retracted(line.part_type, receipt.contribution_id, 300)


def import_vectors(line, vectors, sequence=1):
    receipt = line.client.submit_contribution(
        line.part_type, vectors, station_id="import", sequence=sequence, skip_review=True
    )
    line.client.wait_until_published(receipt, 300)
    return receipt


@pytest.mark.parametrize("scoring", ["local", "cluster"])
def test_a_station_repeats_the_lost_retraction_of_an_import(clientless_line, clusters, scoring):
    line, part = clientless_line, clientless_line.export_bank()[:20]
    part[0, :2] += 0.5 + (part[0, :2] < 0.7)
    receipt = import_vectors(line, part[:1])
    clusters.run_command("backup", "backup")
    with clusters.open_station(scoring=scoring) as station:
        station.wait_until_ready()
        station.calibrate_threshold(line.sample_parts(19), 0.05)
        assert station.inspect_part(part).outcome == "pass"
        line.retract_contribution(receipt)
        line.wait_until(lambda: list(line.directory.glob("s1/signed-removals-1/state")))
    clusters.restore_backup("backup")
    with clusters.open_station(scoring=scoring) as station:
        outcomes = set()
        line.wait_until(
            lambda: outcomes.add(station.inspect_part(part).outcome) or {"pass", "fail"} & outcomes
        )
        assert "pass" not in outcomes
        line.wait_until(lambda: station.inspect_part(line.sample_patches(20)).outcome == "pass")


@pytest.mark.parametrize("has_old_disk", [False, True])
def test_any_surviving_copy_repeats_lost_removals(clientless_line, clusters, has_old_disk):
    line = clientless_line
    defects = np.concatenate([line.sample_patches(1, offset) for offset in (4, 8, 12, 16)])
    healthy = line.sample_patches(1, offset=-4)
    retracted = import_vectors(line, defects[:1])
    large = import_vectors(line, np.concatenate([line.sample_patches(9999), defects[1:2]]), 2)
    clusters.run_command("backup", "backup")
    (resent,) = clusters.sync_station("s1", defects[2:3])
    (partial,) = clusters.sync_station("s2", np.concatenate([defects[3:], healthy]))
    vector_id = line.client.score_patches(line.part_type, defects[3:]).vector_ids[0]
    record = line.client.get_contribution(line.part_type, partial.contribution_id)
    withdraw_rows(line, partial, [int(vector_id) - record.first_vector_id])
    withdraw_rows(line, large, range(1, 10_000))  # It spans several pages.
    line.retract_contribution(retracted)
    version = line.retract_contribution(resent)
    if not has_old_disk:
        with clusters.open_station("witness") as station:
            log = station._components._heads._removals
            line.wait_until(lambda: log._state.after_version == version)

    clusters.restore_backup("backup", has_old_disk)
    with clusters.open_station("witness") as station:
        line.sync_station(station)
        line.wait_until(lambda: not station._components._heads._awaits_removals())
    for station_id in ("s1", "s2"):
        clusters.sync_station(station_id)
    assert line.compute_distances(defects).min() > 2
    assert line.compute_distances(healthy) == 0
    record = line.client.get_contribution(line.part_type, large.contribution_id)
    assert record.list_withdrawn_rows() == list(range(1, 10_000))


def test_unsigned_removals_and_those_of_another_part_type_are_ignored(clientless_line, clusters):
    line = clientless_line
    client, defect = line.client, line.sample_patches(1, offset=3)
    retracted, kept = import_vectors(line, -defect), import_vectors(line, defect, 2)
    query = RemovalQuery(after_version=0, max_version=line.retract_contribution(retracted))
    signed = client.get_signed_removals(line.part_type, query).signed
    text = signed.statement.replace(retracted.contribution_id, kept.contribution_id)
    statement = msgspec.json.decode(text, type=RemovalStatement)
    invalid = sign_removals(SigningKey("other"), msgspec.structs.replace(statement, version=99))
    for item in (invalid, msgspec.structs.replace(invalid, signature=signed.signature)):
        assert client.check_signed_removals(line.part_type, item).outcome == "ignored"
    assert client.get_contribution(line.part_type, kept.contribution_id).retraction is None
    client.create_part_type(other := f"{line.part_type}-2", line.DIMENSION)
    assert client.check_signed_removals(other, signed).outcome == "ignored"


@pytest.mark.parametrize("evidence", ["running station", "reopened station", "old disk"])
def test_a_lost_deletion_with_a_surviving_copy_prevents_resends(
    clientless_line, clusters, evidence
):
    line = clientless_line
    clusters.run_command("backup", "without")
    line.part_type += "-later"
    line.create_part_type()
    clusters.sync_station(patches=line.sample_patches(5))
    clusters.run_command("backup", "with")
    with clusters.open_station() as station:
        if evidence == "running station":
            line.client.delete_part_type(line.part_type)
            with pytest.raises(errors.NotFoundError):
                station.sync_contributions()
    if evidence != "running station":
        line.client.delete_part_type(line.part_type)
    if evidence == "reopened station":
        with pytest.raises(errors.NotFoundError):
            clusters.open_station()
    catalog_path = clusters._cluster.get_data_directory(0) / "catalog"
    line.wait_until(lambda: b"catalog/tombstones/" in catalog_path.read_bytes())
    clusters.restore_backup("without", has_old_disk=evidence == "old disk")
    line.create_part_type()
    with pytest.raises(errors.NotFoundError, match="new state_directory"):
        clusters.sync_station()
    assert line.client.list_station_changes(line.part_type, "s1", after_version=0) == []
    if evidence == "running station":  # A backup from before the deletion undoes it.
        clusters.restore_backup("with")
        assert clusters.sync_station(patches=line.sample_patches(1, offset=3))


@pytest.mark.parametrize("is_resent_first", [False, True])
def test_a_lost_withdrawal_applies_to_a_resend_under_another_id(
    clientless_line, clusters, is_resent_first
):
    line = clientless_line
    first, second, healthy = (line.sample_patches(1, offset) for offset in (4, 8, -4))
    clusters.run_command("backup", "backup")
    with clusters.open_station() as station:
        batch_ids = [station.add_approved_patches(rows) for rows in (first, second, healthy)]
        (receipt,) = line.sync_station(station)
        station.withdraw_batch(batch_ids[0], reason="a defect")
    vector_id = int(line.client.score_patches(line.part_type, second).vector_ids[0])
    rows = line.client.find_approval(line.part_type, vector_id)
    line.client.withdraw_rows(
        line.part_type, rows.contributions, reason="a defect", approval=rows.approval
    )
    version = line.client.wait_until_retracted(line.part_type, receipt.contribution_id, 300)
    query = RemovalQuery(after_version=0, max_version=version)
    signed = line.client.get_signed_removals(line.part_type, query).signed

    clusters.restore_backup("backup")
    if not is_resent_first:
        line.client.check_signed_removals(line.part_type, signed)
    (resent,) = clusters.sync_station()
    assert resent.contribution_id != receipt.contribution_id
    if is_resent_first:
        line.client.check_signed_removals(line.part_type, signed)
        clusters.sync_station()
        line.client.wait_until_retracted(line.part_type, resent.contribution_id, 300)
    assert line.compute_distances(np.concatenate([first, second])).min() > 2
    assert line.compute_distances(healthy) == 0


def test_a_lost_row_withdrawal_applies_to_an_earlier_resend_under_another_id(
    clientless_line, clusters
):
    line = clientless_line
    first, second, healthy = (line.sample_patches(1, offset) for offset in (4, 8, -4))
    clusters.run_command("backup", "backup")
    with clusters.open_station() as station:
        batch_ids = [station.add_approved_patches(rows) for rows in (first, second, healthy)]
        (receipt,) = line.sync_station(station)
        station.withdraw_batch(batch_ids[0], reason="a defect")
    vector_id = int(line.client.score_patches(line.part_type, second).vector_ids[0])
    rows = line.client.find_approval(line.part_type, vector_id)
    line.client.withdraw_rows(line.part_type, rows.contributions, reason="a defect")
    version = line.client.wait_until_retracted(line.part_type, receipt.contribution_id, 300)
    query = RemovalQuery(after_version=0, max_version=version)
    signed = line.client.get_signed_removals(line.part_type, query).signed

    clusters.restore_backup("backup")
    (resent,) = clusters.sync_station()
    assert resent.contribution_id != receipt.contribution_id
    line.client.check_signed_removals(line.part_type, signed)
    clusters.sync_station()
    assert line.client.get_contribution(line.part_type, resent.contribution_id).withdrawals
    line.client.wait_until_retracted(line.part_type, resent.contribution_id, 300)
    assert line.compute_distances(np.concatenate([first, second])).min() > 2
    assert line.compute_distances(healthy) == 0


@pytest.mark.parametrize("is_resent_first", [False, True])
def test_a_withdrawal_from_a_lost_held_upload_applies_to_a_resend_under_another_id(
    clientless_line, clusters, is_resent_first
):
    line = clientless_line
    first, second = line.sample_patches(1, 2000), line.sample_patches(1, 4000)
    healthy = line.sample_patches(100, -1000)
    clusters.run_command("backup", "backup")
    with clusters.open_station() as station:
        batch_ids = [station.add_approved_patches(rows) for rows in (first, second, healthy)]
        assert station.sync_contributions() == []
        station.withdraw_batch(batch_ids[0], reason="a defect")
    (held,) = line.client.list_held_contributions(line.part_type)
    # A summary starts with its farthest row, which is `second`.
    selection = RowSelection(contribution_id=held.contribution_id, row_indices=(0,))
    line.client.withdraw_rows(line.part_type, [selection], reason="a defect")
    clusters.run_command("backup", "late")

    clusters.restore_backup("backup")
    if is_resent_first:
        with clusters.open_station() as station:
            assert station.sync_contributions() == []
    clusters.run_command("restore", "late")
    with clusters.open_station() as station:
        assert station.sync_contributions() == []
    (resent,) = line.client.list_held_contributions(line.part_type)
    assert resent.contribution_id != held.contribution_id
    receipt = line.client.approve_contribution(line.part_type, resent.contribution_id)
    line.client.wait_until_published(receipt)
    assert line.compute_distances(np.concatenate([first, second])).min() > 1000
    assert line.compute_distances(healthy).max() < 1


def take_snapshot(cluster, snapshot_directory):
    cluster.stop_node(0)
    subprocess.run(["cp", "-a", cluster.get_data_directory(0), snapshot_directory], check=True)
    cluster.start_node(0)
    cluster.wait_until_ready()


def recover_snapshot(cluster, snapshot_directory):
    cluster.stop_node(0)
    shutil.rmtree(cluster.get_data_directory(0))
    snapshot_directory.rename(cluster.get_data_directory(0))
    arguments = ["cluster", "recover", "--config", cluster.get_config_path(0), "--yes"]
    subprocess.run([sys.executable, "-m", "refbank", *arguments], check=True)
    cluster.start_node(0)
    cluster.wait_until_ready()


def test_an_idle_station_passes_no_retracted_defect_after_a_recovery(
    clientless_line, tmp_path, monkeypatch
):
    def refuse_check(*_, **__):
        raise errors.UnavailableError("no quorum")

    line, verdicts = clientless_line, []
    with LocalCluster(tmp_path / "cluster", 1, "etcd") as cluster:
        line.client = cluster.create_client()
        line.create_part_type()
        line.publish_vectors(line.sample_patches(2000))
        part = line.export_bank()[:20]
        part[0, :2] += 0.5 + (part[0, :2] < 0.7)
        receipt = import_vectors(line, part[:1])
        take_snapshot(cluster, tmp_path / "snapshot")
        with line.open_station(client=cluster.create_client()) as station:
            station.wait_until_ready()
            station.calibrate_threshold(line.sample_parts(19), 0.05)
            line.wait_until(lambda: station.inspect_part(part).outcome == "pass")
            line.retract_contribution(receipt)
            line.wait_until(lambda: list(line.directory.glob("s1/signed-removals-1/state")))
            monkeypatch.setattr(Client, "check_signed_head", refuse_check)
            recover_snapshot(cluster, tmp_path / "snapshot")
            with contextlib.suppress(errors.UnavailableError):
                station._components._heads.check_history(30)
            line.wait_until(
                lambda: verdicts.append(station.inspect_part(part)) or verdicts[-1].version
            )
    assert verdicts[-1].outcome != "pass"


@pytest.mark.parametrize("has_new_version", [False, True])
def test_a_recovery_between_two_polls_lets_no_retracted_defect_pass(
    clientless_line, tmp_path, monkeypatch, has_new_version
):
    def refuse_check(*_, **__):
        raise errors.UnavailableError("no quorum")

    monkeypatch.setattr(head_tracker, "_POLL_SECONDS", 3600.0)
    monkeypatch.setattr(inspector, "_VERDICT_ADOPTION_SECONDS", 60.0)
    line, verdicts = clientless_line, []
    with LocalCluster(tmp_path / "cluster", 1, "etcd") as cluster:
        line.client = cluster.create_client()
        line.create_part_type()
        line.publish_vectors(line.sample_patches(2000))
        part = line.export_bank()[:20]
        part[0, :2] += 0.5 + (part[0, :2] < 0.7)
        receipt = import_vectors(line, part[:1])
        take_snapshot(cluster, tmp_path / "snapshot")
        with line.open_station(client=cluster.create_client(), scoring="cluster") as station:
            station.calibrate_threshold(line.sample_parts(19), 0.05)
            line.wait_until(lambda: station.inspect_part(part).outcome == "pass")
            version, heads = line.retract_contribution(receipt), station._components._heads
            line.wait_until(
                lambda: heads.check_history(30) or heads._removals._state.after_version == version
            )
            monkeypatch.setattr(Client, "check_signed_head", refuse_check)
            recover_snapshot(cluster, tmp_path / "snapshot")
            if has_new_version:
                line.publish_vectors(line.sample_patches(1))
            line.wait_until(
                lambda: (
                    verdicts.append(station.inspect_part(part, timeout_seconds=60))
                    or verdicts[-1].version
                )
            )
    assert verdicts[-1].outcome != "pass"


def test_a_station_with_a_full_disk_repeats_a_lost_retraction(
    clientless_line, tmp_path, monkeypatch
):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    line, defect = clientless_line, clientless_line.sample_patches(1, offset=3)
    with LocalCluster(tmp_path / "cluster", 1, "etcd") as cluster:
        line.client = cluster.create_client()
        line.create_part_type()
        line.publish_vectors(line.sample_patches(20))
        receipt = import_vectors(line, defect)
        take_snapshot(cluster, tmp_path / "snapshot")
        with line.open_station(client=cluster.create_client(), scoring="cluster") as station:
            heads = station._components._heads
            with monkeypatch.context() as patch:
                patch.setattr(removal_log, "write_checked_file", fail_write)
                line.retract_contribution(receipt)
                line.wait_until(lambda: heads.check_history(30) or heads._removals.has_pages)
                recover_snapshot(cluster, tmp_path / "snapshot")
                arguments = line.part_type, receipt.contribution_id
                line.wait_until(lambda: line.client.get_contribution(*arguments).retracted_version)
            directory = line.directory / "s1" / removal_log.REMOVALS_DIRECTORY_NAME
            line.wait_until((directory / "state").exists)
            assert (directory / "page-0").exists()


def create_part_type_after_backup(line, clusters):
    clusters.run_command("backup", "backup")
    line.part_type += "-later"
    line.create_part_type()


def test_an_old_disk_keeps_the_removals_of_a_part_type_newer_than_the_backup(
    clientless_line, clusters
):
    create_part_type_after_backup(line := clientless_line, clusters)
    healthy, defect = line.sample_patches(5), line.sample_patches(1, offset=3)
    clusters.sync_station("s1", healthy)
    line.retract_contribution(*clusters.sync_station("s2", defect))
    clusters.restore_backup("backup", has_old_disk=True)
    line.create_part_type()
    line.client.waive_copies(line.part_type)  # Its first version waits for both stations.
    for station_id in ("s1", "s2"):
        clusters.sync_station(station_id)
    assert line.compute_distances(healthy).max() == 0
    assert line.compute_distances(defect).min() > 2


def test_an_open_station_gives_no_verdict_after_a_lost_deletion(clientless_line, tmp_path):
    def run_command(*arguments):
        options = [tmp_path / "backup", "--config", cluster.client_config_path]
        subprocess.run([sys.executable, "-m", "refbank", *arguments, *options], check=True)

    def is_refused():
        verdict = station.inspect_part(line.sample_patches(20))
        assert verdict.outcome == "not_inspected"
        return "new state_directory" in verdict.reason

    line = clientless_line
    with LocalCluster(tmp_path / "cluster", 1) as cluster:
        line.client = cluster.create_client()
        run_command("backup")
        line.create_part_type()
        line.publish_vectors(line.sample_patches(2000))
        with line.open_station(client=cluster.create_client()) as station:
            station.wait_until_ready()
            station.calibrate_threshold(line.sample_parts(19), 0.05)
            station.sync_contributions()
            line.client.delete_part_type(line.part_type)
            with pytest.raises(errors.NotFoundError):
                station.sync_contributions()
            reinstall_storage_nodes(cluster, [0])
            cluster.start_node(0)
            cluster.wait_until_ready([0])
            run_command("restore", "--keep-credentials")
            line.client = cluster.create_client()
            line.create_part_type()
            line.publish_vectors(line.sample_patches(2000))
            line.wait_until(is_refused)


@pytest.mark.parametrize("is_name_reused", [False, True])
def test_a_station_that_adopted_no_version_resends_no_deleted_rows(
    clientless_line, clusters, monkeypatch, is_name_reused
):
    create_part_type_after_backup(line := clientless_line, clusters)
    empty_head = line.client.get_signed_head(line.part_type)
    with (
        monkeypatch.context() as patch
    ):  # The station closes before it learns of the first version.
        patch.setattr(Client, "get_signed_head", lambda *_, **__: empty_head)
        clusters.sync_station(patches=line.sample_patches(5), scoring="cluster")
    clusters.run_command("backup", "with")
    line.client.delete_part_type(line.part_type)
    if is_name_reused:
        line.create_part_type()
    with pytest.raises(errors.NotFoundError):
        clusters.open_station()
    clusters.restore_backup("backup")
    line.create_part_type()
    with contextlib.suppress(errors.NotFoundError):
        assert not clusters.sync_station(), "the deleted rows are resent"
    clusters.restore_backup("with")  # A backup from before the deletion undoes it.
    assert clusters.sync_station(patches=line.sample_patches(1, offset=3))


def test_a_station_that_met_a_deletion_resends_to_a_restored_part_type_without_a_version(
    clientless_line, clusters
):
    (line := clientless_line).part_type += "-empty"
    line.create_part_type()
    clusters.run_command("backup", "backup")
    clusters.sync_station(patches=line.sample_patches(5))
    line.client.delete_part_type(line.part_type)
    with pytest.raises(errors.NotFoundError):
        clusters.open_station()
    clusters.restore_backup("backup")
    assert clusters.sync_station()


def test_an_unmarked_resend_of_a_rejected_upload_is_refused_after_a_restore(
    clientless_line, clusters
):
    def submit_defect():
        with contextlib.suppress(errors.ReviewError):
            return line.client.submit_contribution(
                line.part_type, defect, station_id="s1", sequence=1
            )

    line, defect = clientless_line, clientless_line.sample_patches(1, offset=3)
    with clusters.follow_backup("backup"):
        line.retract_contribution(import_vectors(line, defect))
        submit_defect()
        (held,) = line.client.list_held_contributions(line.part_type)
        line.client.reject_contribution(line.part_type, held.contribution_id)
    clusters.restore_backup("backup")
    assert submit_defect() is None, "the rejected upload is acknowledged"


def test_an_unanswered_rejected_upload_is_refused_after_a_recovery(
    clientless_line, tmp_path, monkeypatch
):
    def submit_without_response(*arguments, **options):
        with contextlib.suppress(errors.HeldForReviewError):
            submit_contribution(*arguments, **options)
        raise errors.UnavailableError("the response was lost")

    line, submit_contribution = clientless_line, Client.submit_contribution
    defect = line.sample_patches(1, offset=3)
    with LocalCluster(tmp_path / "cluster", 1, "etcd") as cluster:
        line.client = cluster.create_client()
        line.create_part_type()
        line.publish_vectors(line.sample_patches(2000))
        take_snapshot(cluster, tmp_path / "snapshot")
        line.retract_contribution(import_vectors(line, defect))
        with monkeypatch.context() as patch, line.open_station() as station:
            patch.setattr(Client, "submit_contribution", submit_without_response)
            station.add_approved_patches(defect)
            assert station.sync_contributions() == []
        (held,) = line.client.list_held_contributions(line.part_type)
        line.client.reject_contribution(line.part_type, held.contribution_id)
        recover_snapshot(cluster, tmp_path / "snapshot")
        with line.open_station() as station:
            receipts = []
            line.wait_until(
                lambda: (
                    receipts.extend(station.sync_contributions())
                    or receipts
                    or station.get_state().held_uploads
                )
            )
        assert not receipts, "the rejected upload is acknowledged"


def test_a_plant_node_repeats_a_lost_retraction(clientless_line, tmp_path):
    def run_command(*arguments):
        options = [tmp_path / "backup", "--config", cluster.client_config_path]
        subprocess.run([sys.executable, "-m", "refbank", *arguments, *options], check=True)

    line, defect = clientless_line, clientless_line.sample_patches(1, offset=3)
    with LocalCluster(tmp_path / "cluster", 1, scoring_node_count=1) as cluster:
        line.client = cluster.create_client()
        line.create_part_type()
        line.publish_vectors(line.sample_patches(20))
        receipt = import_vectors(line, defect)
        run_command("backup")
        line.retract_contribution(receipt)
        line.wait_until(lambda: list(cluster.get_data_directory(1).glob("signed-*/*/state")))
        cluster.kill_node(1)
        reinstall_storage_nodes(cluster, [0])
        cluster.start_node(0)
        cluster.wait_until_ready([0])
        run_command("restore", "--keep-credentials")
        with Client(cluster.endpoints[:1], cluster.admin_token) as line.client:
            assert line.compute_distances(defect) == 0
            cluster.start_node(1)
            line.wait_until(lambda: line.compute_distances(defect)[0] > 2)


def test_a_retraction_that_no_station_has_seen_survives_a_restore(clientless_line, clusters):
    line, defect = clientless_line, clientless_line.sample_patches(1, offset=3)
    with clusters.follow_backup("backup"):
        line.retract_contribution(*clusters.sync_station(patches=defect))
    clusters.restore_backup("backup")
    clusters.sync_station()
    assert line.compute_distances(defect) > 2


@pytest.mark.parametrize("retention_seconds", [1, 10**6])
def test_a_restore_keeps_healthy_rows_of_a_quarantined_batch(
    clientless_line, clusters, retention_seconds
):
    line = clientless_line
    healthy, defect = (line.sample_patches(1, offset) for offset in (-9, 3))
    clusters.run_command("backup", "backup")
    options = {"upload_vectors_per_hour": 1, "retention_seconds": retention_seconds}
    with clusters.open_station(**options) as station:
        station.add_approved_patches(np.concatenate([healthy, defect]))
        (first,), (second,) = line.sync_station(station), line.sync_station(station)
        line.retract_contribution(second)
        assert line.sync_station(station) == []
    clusters.restore_backup("backup")
    assert [receipt.digest for receipt in clusters.sync_station()] == [first.digest]
    assert line.compute_distances(defect) > 2


def test_a_restore_discards_the_replica(clientless_line, clusters, monkeypatch):
    async def refuse_download(*_):
        raise errors.UnavailableError("the test blocks downloads")

    line = clientless_line
    clusters.run_command("backup", "backup")
    line.publish_vectors(lost := line.sample_patches(1, offset=3))
    with clusters.open_station(scoring="local") as station:
        station.wait_until_ready()
        assert station.inspect_part(lost).score == 0
    clusters.restore_backup("backup")
    with monkeypatch.context() as patch:
        patch.setattr(ClientSource, "fetch_blobs", refuse_download)
        with clusters.open_station(scoring="local") as station:
            line.wait_until(lambda: "blocks" in (station.get_state().replica_error or ""))
            assert station.get_state().replica_version is None
            assert not (line.directory / "s1" / "replica" / "served-version").exists()
    with clusters.open_station(scoring="local") as station:
        station.wait_until_ready()
        assert station.inspect_part(lost).score == pytest.approx(line.compute_distances(lost)[0])


def test_lost_contributions_are_sent_again_after_the_retention_period(clientless_line, clusters):
    line, patches, receipts = clientless_line, {}, {}
    clusters.run_command("backup", "backup")
    for name, offset in (("current", 3), ("upgraded", -3)):
        patches[name] = line.sample_patches(3, offset) * 10
        (receipts[name],) = clusters.sync_station(name, patches[name], retention_seconds=1)
        clusters.sync_station(name, retention_seconds=1)
    # Release 0.2.0 kept no fingerprints of the rows that it deleted.
    with contextlib.closing(
        sqlite3.connect(line.directory / "upgraded/station.sqlite")
    ) as database:
        assert database.execute("DELETE FROM fingerprints").rowcount == 1
        database.commit()
    clusters.restore_backup("backup")
    (rebuilt,) = clusters.sync_station("current")
    assert rebuilt.contribution_id == receipts["current"].contribution_id
    clusters.sync_station("upgraded")
    assert line.compute_distances(np.concatenate(list(patches.values()))).max() == 0


def test_an_approved_upload_is_not_screened_again_after_a_restore(clientless_line, clusters):
    line, receipts = clientless_line, {}
    clusters.run_command("backup", "backup")
    options = {"retained": {}, "expired": {"retention_seconds": 1}}
    for offset, name in enumerate(options, 1):
        with clusters.open_station(name, **options[name]) as station:
            station.add_approved_patches(255**offset * line.sample_patches(200, offset))
            assert station.sync_contributions() == []
            receipts[name] = line.sync_station(station)[0]
            for _ in range(2):
                line.sync_station(station)
    clusters.restore_backup("backup")
    for name in options:
        with clusters.open_station(name) as station:
            assert station.sync_contributions()[0].digest == receipts[name].digest


def test_state_without_an_identity_refuses_a_cluster_below_its_floor(clientless_line, clusters):
    line = clientless_line
    line.publish_vectors(line.sample_patches(1))
    clusters.open_station().close()
    (line.directory / "s1" / "cluster").unlink()  # as release 0.2.0 left it
    clusters.start_cluster()
    line.create_part_type()
    line.publish_vectors(part := line.sample_patches(20))
    cluster_id = line.client.get_cluster_identity().cluster_id
    with clusters.open_station() as station:
        assert f"adopt_cluster_id={cluster_id!r}" in station.inspect_part(part).reason
    with clusters.open_station(adopt_cluster_id=cluster_id) as station:
        assert station.inspect_part(part).version == 1


def test_a_rebuilt_cluster_is_named_and_refused_until_it_is_adopted(clientless_line, clusters):
    line = clientless_line
    clusters.sync_station(patches=(patches := line.sample_patches(1, offset=3)))
    with clusters.open_station() as station:
        station.calibrate_threshold(line.sample_parts(99))
        old_id = station.get_state().cluster_id
    clusters.start_cluster()
    line.create_part_type()
    for _ in range(3):  # above the station's floor
        line.publish_vectors(part := line.sample_patches(20))
    new_id = line.client.get_cluster_identity().cluster_id

    with clusters.open_station(adopt_cluster_id="another") as station:
        verdict = station.inspect_part(part)
        assert (verdict.outcome, verdict.version) == ("not_inspected", None)
        assert station.sync_contributions() == []
        for message in (verdict.reason, station.get_state().last_sync_error):
            assert old_id in message and f"adopt_cluster_id={new_id!r}" in message
        with pytest.raises(errors.ForeignClusterError):
            station.calibrate_threshold(line.sample_parts(99))
        assert station.get_state().floor_version == 2
    assert line.client.list_station_changes(line.part_type, "s1", after_version=0) == []

    with clusters.open_station(adopt_cluster_id=new_id) as station:
        line.settle_stations(station)
        assert "calibrate_threshold" in station.inspect_part(part).reason
        calibration = station.calibrate_threshold(line.sample_parts(99))
    assert line.compute_distances(patches) == 0
    with clusters.open_station(adopt_cluster_id=new_id) as station:
        assert station.get_state().calibration == calibration
        assert station.inspect_part(part).outcome == "pass"


def test_a_running_replica_is_refused_by_most_endpoints_with_other_keys(clientless_line, tmp_path):
    line, part = clientless_line, clientless_line.sample_patches(20)
    with LocalCluster(tmp_path / "own", 1) as cluster, LocalCluster(tmp_path / "other", 2) as other:
        line.client = cluster.create_client()
        line.create_part_type()
        line.publish_vectors(part)
        old_id = line.client.get_cluster_identity().cluster_id
        other.pause_node(0)
        other.pause_node(1)
        with (
            Client([*cluster.endpoints, *other.endpoints], cluster.admin_token) as client,
            line.open_station(client=client, scoring="auto") as station,
        ):
            station.wait_until_ready()
            station.calibrate_threshold(line.sample_parts(19), 0.05)
            assert station.inspect_part(part).outcome == "pass"

            cluster.kill_node(0)
            other.resume_node(0)
            other.resume_node(1)
            line.wait_until(lambda: station.inspect_part(part, timeout_seconds=1).outcome != "pass")
            line.wait_until(lambda: old_id in (station.inspect_part(part).reason or ""))


def test_a_running_replica_is_refused_by_one_endpoint_with_its_keys(clientless_line, tmp_path):
    line, part = clientless_line, clientless_line.sample_patches(20)
    with LocalCluster(tmp_path / "own", 1) as cluster, LocalCluster(tmp_path / "other", 1) as other:
        line.client = cluster.create_client()
        line.create_part_type()
        line.publish_vectors(part)
        old_id = line.client.get_cluster_identity().cluster_id
        other.kill_node(0)
        with (
            Client([*cluster.endpoints, *other.endpoints], cluster.admin_token) as client,
            line.open_station(client=client, scoring="auto") as station,
        ):
            station.wait_until_ready()
            station.calibrate_threshold(line.sample_parts(19), 0.05)

            cluster.kill_node(0)
            other.start_node(0)
            line.wait_until(lambda: old_id in (station.get_state().replica_error or ""))
            # The other cluster has other keys, and one endpoint of two is no majority.
            assert station.inspect_part(part).outcome == "pass"

            other.kill_node(0)
            reinstall_storage_nodes(cluster, [0])
            cluster.start_node(0)
            line.wait_until(lambda: station.inspect_part(part, timeout_seconds=1).outcome != "pass")
            line.wait_until(lambda: old_id in (station.inspect_part(part).reason or ""))


def test_a_rejected_upload_is_held_again_after_a_restore(clientless_line, clusters):
    """The restored cluster has neither the rejection nor the retraction that caused the hold."""
    line = clientless_line
    defect = line.sample_patches(1, offset=3)
    clusters.run_command("backup", "early")
    line.retract_contribution(*clusters.sync_station("s2", defect))
    with clusters.open_station() as station:
        station.add_approved_patches(defect)
        assert station.sync_contributions() == []
    (held,) = line.client.list_held_contributions(line.part_type)
    line.client.reject_contribution(line.part_type, held.contribution_id, reason="a defect")
    clusters.restore_backup("early")
    with clusters.open_station() as station:
        assert station.sync_contributions() == []
    (resent,) = line.client.list_held_contributions(line.part_type)
    assert resent.contribution_id == held.contribution_id
    assert "may have been rejected" in resent.reason


@pytest.mark.usefixtures("without_registration")
def test_an_override_ends_if_a_restore_has_lost_the_covering_row(clientless_line, clusters):
    line, defect = clientless_line, clientless_line.export_bank()[:20]
    defect[0, 2] = 0.5
    clusters.run_command("backup", "backup")
    with clusters.open_station() as station:
        station.calibrate_threshold(line.sample_parts(19), 0.05)
        station.add_known_defect(defect, defect_id="scratch")
        line.publish_vectors(defect)
        line.wait_until(lambda: "'scratch'" in (station.inspect_part(defect).reason or ""))
        station.override_known_defect("scratch")
    clusters.restore_backup("backup")
    line.publish_vectors(defect)
    with clusters.open_station() as station:

        def has_override_ended():
            assert station.inspect_part(defect).outcome != "pass"
            return not station.get_state().known_defects[0].is_overridden

        line.wait_until(has_override_ended)


def test_a_rejected_upload_stays_unpublished_after_a_restore_if_its_response_was_lost(
    clientless_line, clusters, monkeypatch
):
    line, submit_contribution = clientless_line, Client.submit_contribution

    def submit_without_response(*arguments, **options):
        with contextlib.suppress(errors.HeldForReviewError):
            submit_contribution(*arguments, **options)
        raise errors.UnavailableError("the response was lost")

    defect = line.sample_patches(1, offset=3)
    clusters.run_command("backup", "early")
    line.retract_contribution(*clusters.sync_station("s2", defect))
    with monkeypatch.context() as patch, clusters.open_station() as station:
        patch.setattr(Client, "submit_contribution", submit_without_response)
        station.add_approved_patches(defect)
        assert station.sync_contributions() == []
        assert not station.get_state().held_uploads
    (held,) = line.client.list_held_contributions(line.part_type)
    line.client.reject_contribution(line.part_type, held.contribution_id, reason="a defect")
    clusters.restore_backup("early")
    with clusters.open_station() as station:
        for receipt in station.sync_contributions():
            line.client.wait_until_published(receipt)
    assert line.compute_distances(defect).min() > 2, "the rejected upload is published"


def test_adoption_discards_the_previous_clusters_floor_in_the_client(clientless_line, clusters):
    line = clientless_line
    line.publish_vectors(line.sample_patches(20))
    with clusters.open_station() as station:
        assert station.get_state().floor_version == 2
    previous_head = line.client.get_manifest(line.part_type)
    clusters.start_cluster()
    line.create_part_type()
    line.publish_vectors(part := line.sample_patches(20))
    # A Station that opens during an outage does this.
    line.client.raise_floor(line.part_type, previous_head.version, previous_head.digest)
    cluster_id = line.client.get_cluster_identity().cluster_id
    with line.open_station("s1", client=line.client, adopt_cluster_id=cluster_id):
        assert line.client.get_floor(line.part_type)[0] == 1
        assert line.client.score_patches(line.part_type, part).version == 1
