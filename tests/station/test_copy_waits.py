"""After a restore or a recovery, no part passes until the holders have presented their copies."""

import contextlib
import shutil
import subprocess
import sys
import time
import urllib.error
import urllib.request
from datetime import UTC, datetime

import numpy as np
import pytest
from msgspec.structs import replace

from refbank import Client, errors
from refbank.banks.backup import read_backup_index, write_backup_index
from refbank.deployment.topology import NodeSpec
from refbank.protocol.copy_waits import CopyWait
from refbank.protocol.heads import read_statement
from refbank.protocol.npy import encode_array
from refbank.protocol.stations import StationReport
from refbank.storage.directories import LocalDirectory
from refbank.testing import LocalCluster
from refbank.testing.backup_follower import run_backup_follower
from refbank.testing.faults.identity_faults import reinstall_storage_nodes
from refbank.testing.waiting import wait_until

from ..security.test_secret_rotation import run_cluster_command, share_secret
from .test_restores import Clusters, import_vectors, recover_snapshot, take_snapshot
from .test_restores import clusters as clusters


def run_command(cluster, *arguments):
    """Return the output of both streams."""
    command = [sys.executable, "-m", "refbank", *arguments, "--config", cluster.client_config_path]
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert result.returncode == 0, result.stdout
    return result.stdout


def publish_defect(line):
    """Return a part that passes only because of the returned contribution, and a good part."""
    bank = line.export_bank()
    defect, good = bank[:20].copy(), bank[np.linalg.norm(bank[:, :2] - 0.5, axis=1) < 0.4][:20]
    defect[0, :2] += 0.5 + (defect[0, :2] < 0.7)
    return defect, import_vectors(line, defect[:1]), good


def calibrate_station(line, station):
    station.wait_until_ready(120)
    station.calibrate_threshold(line.sample_parts(19), 0.05)
    station.sync_contributions(timeout_seconds=120)


def retract_before_witness(line, witness, receipt):
    line.retract_contribution(receipt)
    witness.sync_contributions(timeout_seconds=120)
    wait_until(lambda: (line.directory / "witness/signed-removals-1/state").exists())


def wait_for_holders(line, **expected):
    wait_until(lambda: line.client.list_copy_waits() == {line.part_type: CopyWait(**expected)})


def wait_for_refusal(station, part):
    def is_refused():
        verdict = station.inspect_part(part, timeout_seconds=2)
        assert verdict.outcome != "pass"
        return "presented their copies" in (verdict.reason or "")

    wait_until(is_refused)


def wait_for_pass(station, good, defect=None):
    def has_passed():
        assert defect is None or station.inspect_part(defect).outcome != "pass"
        return station.inspect_part(good).outcome == "pass"

    wait_until(has_passed)
    assert defect is None or station.inspect_part(defect).outcome != "pass"


@pytest.mark.parametrize("scoring", ["local", "cluster"])
@pytest.mark.parametrize("is_listed", [True, False], ids=["in the backup", "newer than the backup"])
def test_a_line_waits_for_the_station_that_knows_a_lost_retraction(
    clientless_line, clusters, scoring, is_listed
):
    line = clientless_line
    defect, receipt, good = publish_defect(line)
    if not is_listed:
        clusters.run_command("backup", "backup")
    with contextlib.ExitStack() as stack:
        with clusters.open_station("line", scoring=scoring) as station:
            witness = stack.enter_context(clusters.open_station("witness"))
            witness.sync_contributions(timeout_seconds=120)
            calibrate_station(line, station)
            wait_for_pass(station, defect)
        if is_listed:
            clusters.run_command("backup", "backup")
        retract_before_witness(line, witness, receipt)

    clusters.restore_backup("backup")
    with clusters.open_station("line", scoring=scoring) as station:
        wait_for_refusal(station, defect)
        wait_for_holders(line, station_count=1, station_ids=("witness",))
        wait_for_refusal(station, good)
        assert line.client.get_channel(line.part_type).is_suspended
        wait_until(
            lambda: any(
                problem.kind == "copies_awaited" and "station witness." in problem.message
                for problem in line.client.get_status().problems
            )
        )
        with clusters.open_station("witness"):
            wait_for_pass(station, good, defect)
    wait_until(lambda: not line.client.get_channel(line.part_type).is_suspended)


def test_a_follower_that_was_current_is_no_proof(clientless_line, clusters):
    line, cluster = clientless_line, clusters._cluster
    defect, receipt, _ = publish_defect(line)
    with clusters.open_station("witness") as witness:
        witness.sync_contributions(timeout_seconds=120)
        with run_backup_follower(line.directory / "backup", cluster.client_config_path):
            wait_until(lambda: line.client.wait_until_backed_up(line.part_type))
        retract_before_witness(line, witness, receipt)

    clusters.start_cluster()
    output = run_command(cluster := clusters._cluster, "restore", line.directory / "backup")
    assert "station witness." in output and "waive-copies" in output
    assert line.client.score_patches(line.part_type, defect).is_removed.all()
    request = urllib.request.Request(
        f"{cluster.endpoints[0]}/v1/part-types/{line.part_type}/scores?channel=stable",
        b"".join(encode_array(defect)),
        {"Authorization": f"Bearer {cluster.admin_token}"},
    )
    with pytest.raises(urllib.error.HTTPError, match="503") as refusal:
        urllib.request.urlopen(request)
    refusal.value.close()
    clusters.sync_station("witness")
    wait_until(lambda: not line.client.list_copy_waits())
    with urllib.request.urlopen(request) as response:
        assert response.status == 200


def test_a_station_whose_copies_cannot_be_verified_stays_awaited(clientless_line, clusters):
    line = clientless_line
    _, receipt, _ = publish_defect(line)
    clusters.sync_station("witness")
    clusters.run_command("backup", "backup")
    clusters.restore_backup("backup")
    with clusters.open_station("witness") as witness:
        retract_before_witness(line, witness, receipt)

    clusters.restore_backup("backup")  # It does not know the keys of the first restore.
    for _ in range(2):
        clusters.sync_station("witness")
    assert line.client.list_copy_waits()[line.part_type].station_ids == ("witness",)
    assert receipt.contribution_id in clusters._cluster.get_log_path(0).read_text()


def test_a_restore_accepts_copies_from_after_a_secret_rotation(clientless_line, clusters, tmp_path):
    line, cluster = clientless_line, LocalCluster(tmp_path / "shared", 1)
    share_secret(cluster)
    with cluster:
        line.client = cluster.create_client()
        line.create_part_type()
        receipt = import_vectors(line, line.sample_patches(20))
        run_command(cluster, "backup", line.directory / "backup")
        for options in [], ["--finish"]:
            assert run_cluster_command(cluster, "rotate-secret", *options)[0] == 0
            cluster.stop_node(0)
            cluster.start_node(0)
            cluster.wait_until_ready()
        with Client.from_config(cluster.client_config_path) as line.client:
            line.publish_vectors(line.sample_patches(20))
            with line.open_station("witness") as witness:
                retract_before_witness(line, witness, receipt)

    clusters.restore_backup("backup")
    clusters.sync_station("witness")
    assert line.client.get_contribution(line.part_type, receipt.contribution_id).retraction


def test_a_waiver_resumes_the_lines_and_unlists_the_station(clientless_line, clusters):
    line, name = clientless_line, clientless_line.part_type
    _, _, good = publish_defect(line)
    clusters.sync_station("scrapped")
    with clusters.open_station("line") as station:
        calibrate_station(line, station)
    clusters.run_command("backup", "backup")

    clusters.restore_backup("backup")
    with clusters.open_station("line") as station:
        wait_for_holders(line, station_count=1, station_ids=("scrapped",))
        version = line.publish_vectors(line.sample_patches(1))
        assert line.client.get_channel(name).version < version
        assert "until the awaited copies" in run_command(clusters._cluster, "channel", "show", name)
        with pytest.raises(errors.AuthenticationError):
            station._components.bank.client.waive_copies(name)
        output = run_command(clusters._cluster, "cluster", "waive-copies", "--reason", "scrapped")
        assert output == f"{name}: waived the copies of station scrapped\n"
        assert line.client.get_channel(name).version == version
        wait_for_pass(station, good)
        clusters.run_command("restore", "backup")
        assert line.client.list_copy_waits() == {}
    (entry,) = line.client.list_audit_entries(name, action="recovery")
    assert (entry.description, entry.reason) == (
        "waived the copies of station scrapped",
        "scrapped",
    )

    clusters.run_command("backup", "second")
    clusters.restore_backup("second")
    wait_for_holders(line, station_count=1, station_ids=("line",))


@pytest.mark.parametrize("has_version", [True, False])
def test_an_import_reaches_no_stable_before_a_station_shows_the_lost_policy(
    clientless_line, has_version
):
    line, name = clientless_line, clientless_line.part_type
    defect = line.sample_patches(1, offset=3)
    with contextlib.ExitStack() as stack:
        clusters = Clusters(line, stack)
        line.create_part_type()
        if has_version:
            line.publish_vectors(line.sample_patches(100))
        clusters.sync_station()
        clusters.run_command("backup", "backup")
        line.publish_vectors(line.sample_patches(100))
        line.client.set_promotion_policy(name, "manual")
        clusters.sync_station()

        clusters.restore_backup("backup")
        if has_version:
            line.publish_vectors(defect)
        else:  # A first version would become `stable` unchecked.
            with pytest.raises(errors.OverloadedError):
                line.client.submit_contribution(
                    name, defect, station_id="import", sequence=1, timeout_seconds=2
                )
        clusters.sync_station()
        version = line.publish_vectors(defect + 1)
        channel = line.client.get_channel(name)
        assert channel.awaits_decisions and channel.version < version
        assert line.client.list_copy_waits() == {}
        stable = line.client.get_manifest(name, channel.version)
        assert stable.contribution_count == int(has_version)


def test_the_first_station_after_a_recovery_ends_no_suspension(clientless_line, tmp_path):
    def sync_station(station_id):
        with line.open_station(station_id, client=cluster.create_client()) as station:
            line.sync_station(station)

    line, name = clientless_line, clientless_line.part_type
    with LocalCluster(tmp_path / "cluster", 1, "etcd") as cluster:
        line.client = cluster.create_client()
        line.create_part_type()
        line.publish_vectors(line.sample_patches(100))
        sync_station("idle")
        sync_station("witness")
        take_snapshot(cluster, tmp_path / "snapshot")
        line.client = cluster.create_client()
        line.client.set_promotion_policy(name, "manual")
        sync_station("witness")

        recover_snapshot(cluster, tmp_path / "snapshot")
        line.client = cluster.create_client()
        sync_station("idle")
        wait_for_holders(line, station_count=1, station_ids=("witness",))
        version = line.publish_vectors(line.sample_patches(1, offset=3))
        sync_station("witness")
        wait_until(lambda: not line.client.list_copy_waits())
        channel = line.client.get_channel(name)
        assert channel.awaits_decisions and channel.version < version


def test_a_restore_waits_for_the_data_directory_of_a_plant_node(clientless_line, tmp_path):
    line, defect = clientless_line, clientless_line.sample_patches(1, offset=3)
    with LocalCluster(tmp_path / "old", 1, scoring_node_count=1) as old:
        line.client = old.create_client()
        line.create_part_type()
        line.publish_vectors(line.sample_patches(20))
        receipt = import_vectors(line, defect)
        run_command(old, "backup", tmp_path / "backup")
        line.retract_contribution(receipt)
        wait_until(lambda: list(old.get_data_directory(1).glob("signed-*/*/state")))

    nodes = [NodeSpec(), NodeSpec(storage=False), NodeSpec(storage=False)]
    with LocalCluster(tmp_path / "new", nodes=nodes) as cluster:
        line.client = cluster.create_client()
        assert "scoring-only node node-1." in run_command(cluster, "restore", tmp_path / "backup")
        # The new node-1 has an empty data directory, and node-2 gets the old one.
        cluster.stop_node(2)
        wait_until(lambda: list(cluster.get_data_directory(1).glob("signed-*/.holder-nodes")))
        assert line.client.list_copy_waits()[line.part_type].node_ids == ("node-1",)
        shutil.rmtree(cluster.get_data_directory(2))
        shutil.copytree(old.get_data_directory(1), cluster.get_data_directory(2))
        cluster.start_node(2)
        wait_until(lambda: not line.client.list_copy_waits())
        assert line.client.get_contribution(line.part_type, receipt.contribution_id).retraction


def test_a_station_repeats_a_lost_revocation_and_lists_its_own_credential(
    clientless_line, tmp_path
):
    line = clientless_line
    with LocalCluster(tmp_path / "cluster", 1) as cluster:
        line.client = cluster.create_client()
        line.create_part_type()
        line.publish_vectors(line.sample_patches(20))
        stolen = line.client.create_credential("station", "stolen")
        run_command(cluster, "backup", tmp_path / "backup")
        newer = line.client.create_credential("station", "s1")
        line.client.revoke_credential(stolen.credential.credential_id)
        with line.open_station(client=cluster.create_client(newer.token)) as station:
            line.sync_station(station)
        cluster.kill_node(0)
        reinstall_storage_nodes(cluster, [0])
        cluster.start_node(0)
        cluster.wait_until_ready()
        run_command(cluster, "restore", tmp_path / "backup", "--keep-credentials")

        line.client = cluster.create_client()
        with line.open_station(client=cluster.create_client(newer.token)) as station:
            line.sync_station(station)
        assert newer.credential in line.client.list_credentials()
        with pytest.raises(errors.AuthenticationError, match="revoked"):
            cluster.create_client(stolen.token).get_manifest(line.part_type)


def test_a_backup_without_holders_awaits_its_station_credentials(clientless_line, clusters):
    line, name = clientless_line, clientless_line.part_type
    line.client.create_credential("station", "s1")
    line.client.create_credential("station", "elsewhere", part_types=["other"])
    revoked = line.client.create_credential("station", "revoked").credential
    line.client.revoke_credential(revoked.credential_id)
    clusters.run_command("backup", "backup")
    directory = LocalDirectory(line.directory / "backup")
    write_backup_index(directory, replace(read_backup_index(directory), holder_nodes=None))

    clusters.restore_backup("backup")
    assert line.client.list_copy_waits() == {name: CopyWait(station_count=1, station_ids=("s1",))}


def test_a_station_of_the_last_release_is_listed_and_counted_by_its_reports(
    clientless_line, clusters
):
    def send_report():
        line.client.send_station_report(line.part_type, "old", StationReport(session_id="1"))

    line = clientless_line
    send_report()
    wait_until(lambda: line.client.list_records(line.part_type, after_version=0).records)
    clusters.run_command("backup", "backup")
    clusters.restore_backup("backup")
    wait_for_holders(line, station_count=1, station_ids=("old",))
    wait_until(lambda: send_report() or not line.client.list_copy_waits())


def test_a_retraction_by_time_names_the_uploads_whose_time_is_unknown(clientless_line, clusters):
    def retract_range(start, end):
        since, until = (datetime.fromtimestamp(t, UTC).isoformat() for t in (start, end))
        options = "--since", since, "--until", until, "--reason", "a lamp failed", "--yes"
        return run_command(clusters._cluster, "contributions", "retract", name, *options)

    line, name = clientless_line, clientless_line.part_type
    defect = line.sample_patches(1, offset=3)
    kept = import_vectors(line, line.sample_patches(1))
    clusters.run_command("backup", "backup")
    lost = line.client.submit_contribution(name, defect, station_id="tool", sequence=1)
    assert "unknown" not in retract_range(
        kept.acknowledged_at - 0.001, kept.acknowledged_at + 0.001
    )

    clusters.restore_backup("backup")
    resent = line.client.submit_contribution(name, defect, station_id="tool", sequence=1)
    first, later = (clusters.sync_station(patches=line.sample_patches(1, o))[0] for o in (5, 7))
    output = retract_range(kept.acknowledged_at - 0.001, lost.acknowledged_at + 0.001)
    assert resent.contribution_id in output and first.contribution_id in output
    assert later.contribution_id not in output  # A Station resends before it sends new approvals.
    assert "unknown" not in retract_range(kept.acknowledged_at - 0.001, time.time() + 60)


def test_a_stale_head_of_an_unknown_epoch_stops_no_station(line):
    line.create_part_type()
    line.publish_vectors(line.sample_patches(2000))
    _, _, good = publish_defect(line)
    with line.open_station() as station:
        calibrate_station(line, station)
        statement = read_statement(line.client.get_signed_head(line.part_type))
        station._components._heads.observe_head_epoch(replace(statement, epoch="earlier"))
        wait_for_pass(station, good)


def test_a_part_type_that_is_newer_than_the_backup_awaits_its_stations(clientless_line, clusters):
    line = clientless_line
    clusters.run_command("backup", "backup")
    line.part_type += "-later"
    line.create_part_type()
    part_type_id = line.client.get_part_type(line.part_type).part_type_id
    clusters.sync_station("witness", line.sample_patches(20))
    clusters.sync_station("line")

    clusters.restore_backup("backup")
    line.client.create_part_type(
        line.part_type, line.DIMENSION, 100, is_restored=True, restored_id=part_type_id
    )
    clusters.sync_station("line")
    wait_for_holders(line, station_count=1, station_ids=("witness",))
    (receipt,) = clusters.sync_station("witness")
    version = line.client.wait_until_published(receipt)
    wait_until(lambda: line.client.get_channel(line.part_type).version == version)


def test_the_waiver_covers_a_retired_part_type(clientless_line, clusters):
    line = clientless_line
    clusters.sync_station()
    line.client.retire_part_type(line.part_type, reason="a model change")
    clusters.run_command("backup", "backup")
    clusters.restore_backup("backup")
    assert "station s1" in run_command(clusters._cluster, "cluster", "waive-copies")
    assert line.client.list_copy_waits() == {}
