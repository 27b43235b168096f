"""A line stays on its validated version through outages, restores and recoveries."""

import contextlib
import math
import subprocess
import sys

import numpy as np
import pytest

from refbank.banks.backup import lock_backup
from refbank.deployment.topology import NodeSpec
from refbank.errors import ConflictError
from refbank.protocol.messages import PartTypeSettings
from refbank.station import head_tracker
from refbank.storage.blobs import BlobStore
from refbank.storage.directories import LocalDirectory
from refbank.testing import LocalCluster
from refbank.testing.directories import find_part_type_directory
from refbank.testing.waiting import wait_until

from .test_channels import open_calibrated_station, start_manual_line, wait_for_verdict
from .test_defect_registration import create_defect, wait_for_gate
from .test_restores import Clusters, import_vectors, recover_snapshot, take_snapshot
from .test_restores import clusters as clusters

BOTH_PATHS = pytest.mark.parametrize("scoring", ["local", "cluster"])


def wait_for_pass(station, part, version):
    wait_until(lambda: wait_for_verdict(station, part, version).outcome == "pass", 120)


def publish_other_bases(line):
    """Publish versions until the head shares no base with the current one, and that is old."""
    for offset in range(2, 7):
        line.publish_vectors(line.sample_patches(400, offset=offset))


def list_problem_kinds(line):
    return [p.kind for p in line.client.get_status().problems if p.subject == line.part_type]


def run_backup_command(line, cluster, command_name, *options):
    arguments = [line.directory / "backup", *options, "--config", cluster.client_config_path]
    subprocess.run([sys.executable, "-m", "refbank", command_name, *arguments], check=True)


def calibrate_station(line, station):
    station.wait_until_ready(120)
    station.calibrate_threshold(line.sample_parts(19), 0.05)


@BOTH_PATHS
def test_a_restore_keeps_stable_with_its_shards_and_a_lost_removal(
    clientless_line, clusters, scoring
):
    line, name = clientless_line, clientless_line.part_type
    defect = line.export_bank()[:20]
    defect[0, :2] += 0.5 + (defect[0, :2] < 0.7)
    receipt = import_vectors(line, defect[:1])
    good = line.export_bank()[np.linalg.norm(line.export_bank()[:, :2] - 0.5, axis=1) < 0.4][:20]
    stable = line.client.set_promotion_policy(name, "manual")
    publish_other_bases(line)
    clusters.run_command("backup", "backup")
    with clusters.open_station(scoring=scoring) as station:
        calibrate_station(line, station)
        assert station.inspect_part(defect).outcome == "pass"
        line.retract_contribution(receipt)
        wait_until(lambda: list(line.directory.glob("s1/signed-removals-1/state")))
        wait_until(lambda: station.inspect_part(defect).outcome != "pass")

    clusters.restore_backup("backup")
    channel = line.client.get_channel(name)
    assert (channel.policy, channel.digest) == ("manual", stable.digest)
    assert channel.head_version > 10**9
    with clusters.open_station(scoring=scoring) as station:
        wait_for_pass(station, good, stable.version)
        assert station.inspect_part(defect).outcome == "not_inspected"
    assert '"layout_digest"' not in line.client.get_signed_head(name).statement
    assert "promotion_lost" not in list_problem_kinds(line)


@BOTH_PATHS
@pytest.mark.parametrize("is_version_lost", [False, True])
def test_the_status_asks_for_a_promotion_that_a_restore_has_lost(
    clientless_line, clusters, scoring, is_version_lost
):
    line, name = clientless_line, clientless_line.part_type
    stable = line.client.set_promotion_policy(name, "manual").version
    promoted = line.publish_vectors(line.sample_patches(10))
    clusters.run_command("backup", "backup")
    if is_version_lost:
        promoted = line.publish_vectors(line.sample_patches(10))
    line.client.promote_version(name, promoted, reason="validated")
    part = line.export_bank()[:20]
    with clusters.open_station(scoring=scoring) as station:
        calibrate_station(line, station)
        wait_for_pass(station, part, promoted)

    clusters.restore_backup("backup")
    with clusters.open_station(scoring=scoring) as station:
        wait_until(lambda: "promotion_lost" in list_problem_kinds(line), 120)
        assert line.client.get_channel(name).version == stable
        if is_version_lost:
            verdict = station.inspect_part(part, timeout_seconds=2)
            assert verdict.outcome == "not_inspected", (verdict.version, promoted, stable)
        else:
            wait_for_pass(station, part, promoted)
        head = line.get_head().version
        line.client.promote_version(name, head, reason="the status asks for it")
        wait_for_pass(station, part, head)
        wait_until(lambda: "promotion_lost" not in list_problem_kinds(line), 120)


def test_a_follower_has_a_policy_and_a_promotion_once_they_are_reported(clientless_line, clusters):
    line, name = clientless_line, clientless_line.part_type
    with clusters.follow_backup("backup"):
        assert line.client.set_promotion_policy(name, "manual").is_backed_up is not None
    clusters.restore_backup("backup")
    assert line.client.get_channel(name).policy == "manual"

    version = line.publish_vectors(line.sample_patches(10))
    line.publish_vectors(line.sample_patches(10))
    with clusters.follow_backup("second"):
        line.client.promote_version(name, version, reason="validated")
    clusters.restore_backup("second")
    channel = line.client.get_channel(name)
    assert (channel.version, channel.reason) == (version, "validated")


def test_a_promotion_is_not_backed_up_before_its_version(clientless_line, clusters):
    line, name = clientless_line, clientless_line.part_type
    line.client.set_promotion_policy(name, "manual")
    with clusters.follow_backup("backup"), contextlib.ExitStack() as stack:

        def suspend_passes():
            with contextlib.suppress(ConflictError):
                stack.enter_context(lock_backup(LocalDirectory(line.directory / "backup")))
                return True

        wait_until(suspend_passes)
        version = line.publish_vectors(line.sample_patches(10))
        assert line.client.promote_version(name, version, reason="validated").is_backed_up is False
    clusters.restore_backup("backup")
    assert line.client.get_channel(name).version == version


def test_a_repeated_restore_takes_the_protection_from_an_old_data_directory(
    clientless_line, clusters
):
    line, name, defect = clientless_line, clientless_line.part_type, create_defect(clientless_line)
    clusters.run_command("backup", "backup")
    line.client.set_promotion_policy(name, "manual")
    protect_defect(line, defect)
    clusters.restore_backup("backup", has_old_disk=True, is_repeated=True)
    version = line.publish_vectors(defect)
    assert line.client.get_channel(name).policy == "manual"
    with pytest.raises(ConflictError, match="defective"):
        line.client.promote_version(name, version, reason="validated")


def test_a_restore_takes_the_policy_from_an_old_data_directory(clientless_line, clusters):
    line, name = clientless_line, clientless_line.part_type
    clusters.run_command("backup", "backup")
    stable = line.client.set_promotion_policy(name, "manual").version
    clusters.restore_backup("backup", has_old_disk=True)
    channel = line.client.get_channel(name)
    assert (channel.policy, channel.version) == ("manual", stable)


def test_repeated_decisions_pass_the_gate_and_keep_a_later_policy(clientless_line, tmp_path):
    line, name = clientless_line, clientless_line.part_type
    with LocalCluster(tmp_path / "cluster", 1, "etcd") as cluster:
        line.client = cluster.create_client()
        stable, defect = start_manual_line(line), create_defect(line)
        covering = line.publish_vectors(defect)
        take_snapshot(cluster, tmp_path / "snapshot")
        line.client = cluster.create_client()
        protect_defect(line, defect)
        for policy in "auto", "manual", "auto":
            line.client.set_promotion_policy(name, policy)
        run_backup_command(line, cluster, "backup")
        recover_snapshot(cluster, tmp_path / "snapshot")
        line.client = cluster.create_client()

        run_backup_command(line, cluster, "restore", "--decisions-only")
        channel = wait_for_gate(line, covering)
        assert (channel.policy, channel.version) == ("auto", stable)
        line.client.set_promotion_policy(name, "manual")
        run_backup_command(line, cluster, "restore", "--decisions-only")
        assert line.client.get_channel(name).policy == "manual"


def test_stable_stays_until_a_lost_policy_is_repeated(clientless_line, tmp_path):
    line, name = clientless_line, clientless_line.part_type
    with LocalCluster(tmp_path / "cluster", 1, "etcd") as cluster:
        line.client = cluster.create_client()
        line.create_part_type()
        line.publish_vectors(line.sample_patches(100))
        take_snapshot(cluster, tmp_path / "snapshot")
        line.client = cluster.create_client()
        line.client.set_promotion_policy(name, "manual")
        run_backup_command(line, cluster, "backup")
        recover_snapshot(cluster, tmp_path / "snapshot")
        line.client = cluster.create_client()
        unvalidated = line.publish_vectors(create_defect(line))
        wait_until(lambda: "stable_behind" in list_problem_kinds(line))
        run_backup_command(line, cluster, "restore", "--decisions-only")
        channel = line.client.get_channel(name)
        assert channel.version < unvalidated
        assert (channel.policy, channel.is_suspended) == ("manual", False)


def test_a_lost_policy_suspends_stable_after_a_second_recovery_of_the_snapshot(
    clientless_line, tmp_path
):
    line, name = clientless_line, clientless_line.part_type
    with LocalCluster(tmp_path / "cluster", 1, "etcd") as cluster:
        line.client = cluster.create_client()
        line.create_part_type()
        line.publish_vectors(line.sample_patches(100))
        take_snapshot(cluster, tmp_path / "first")
        subprocess.run(["cp", "-a", tmp_path / "first", tmp_path / "second"], check=True)
        line.client.set_promotion_policy(name, "manual")
        with line.open_station(client=cluster.create_client()) as station:
            station.add_approved_patches(create_defect(line))
            line.sync_station(station)
        for snapshot_name in "first", "second":
            recover_snapshot(cluster, tmp_path / snapshot_name)
            line.client = cluster.create_client()
            with line.open_station(client=cluster.create_client()) as station:
                (receipt,) = line.sync_station(station)
                station.sync_contributions()  # It replaces its head of the earlier epoch.
            channel = line.client.get_channel(name)
            assert channel.is_suspended
            assert channel.version < line.client.wait_until_published(receipt)


@pytest.mark.parametrize("has_backup", [False, True])
def test_a_recovery_of_an_unprotected_part_type_stops_no_line(
    clientless_line, tmp_path, has_backup
):
    line, name = clientless_line, clientless_line.part_type
    with LocalCluster(tmp_path / "cluster", 1, "etcd") as cluster:
        line.client = cluster.create_client()
        line.create_part_type(1000)
        line.publish_vectors(line.sample_patches(300))
        part = line.export_bank()[:20]
        if has_backup:
            run_backup_command(line, cluster, "backup")
        take_snapshot(cluster, tmp_path / "snapshot")
        lost_version = line.publish_vectors(line.sample_patches(10))
        with open_calibrated_station(line, client=cluster.create_client()) as station:
            wait_for_pass(station, part, lost_version)
            station.sync_contributions()
            recover_snapshot(cluster, tmp_path / "snapshot")
            line.client = cluster.create_client()
            verdict = wait_until(
                lambda: (verdict := station.inspect_part(part)).outcome == "pass" and verdict, 120
            )
            assert verdict.version > lost_version
            version = line.publish_vectors(line.sample_patches(10))
            if has_backup:
                assert line.client.get_channel(name).version < version
                run_backup_command(line, cluster, "restore", "--decisions-only")
            wait_for_pass(station, part, version)


@pytest.mark.parametrize("protection", ["manual", "defect"])
def test_a_station_shows_that_a_restore_has_lost_a_protection(
    clientless_line, clusters, protection
):
    line, name, defect = clientless_line, clientless_line.part_type, create_defect(clientless_line)
    clusters.run_command("backup", "backup")
    if protection == "manual":
        line.client.set_promotion_policy(name, "manual")
    else:
        protect_defect(line, defect)
    clusters.sync_station(patches=defect)

    clusters.restore_backup("backup")
    stable = wait_for_gate(line, line.get_head().version).version
    (receipt,) = clusters.sync_station()
    wait_until(lambda: "stable_behind" in list_problem_kinds(line))
    with pytest.raises(subprocess.CalledProcessError):  # The backup lacks it too.
        clusters.run_command("restore", "backup", "--decisions-only")
    assert line.client.get_channel(name).version == stable
    version = line.client.wait_until_published(receipt)
    channel = line.client.set_promotion_policy(name, "auto")
    assert channel.version >= version
    assert not channel.is_suspended


def has_judged_suspension(line):
    problems = line.client.get_status().problems
    return any(p.kind == "stable_behind" and "lost the policy" in p.message for p in problems)


def protect_defect(line, defect):
    for label, part in ("good", line.sample_patches(20)), ("defective", defect):
        line.client.add_evaluation_part(line.part_type, part, part_id=label, label=label)


def test_a_sync_stores_a_protection_that_its_replica_has_not_seen(
    clientless_line, clusters, monkeypatch
):
    line, name, defect = clientless_line, clientless_line.part_type, create_defect(clientless_line)
    clusters.run_command("backup", "backup")
    monkeypatch.setattr(head_tracker, "_REPLICA_TIMEOUT_SECONDS", math.inf)
    with clusters.open_station(scoring="local") as station:
        station.wait_until_ready(120)
        heads = station._components._heads
        wait_until(lambda: heads._replica_head)
        heads.observe_head = lambda _: None  # The replica's long poll stays open.
        check_history = heads.check_history
        heads.check_history = lambda s: (check_history(s), protect_defect(line, defect))
        station.add_approved_patches(defect)
        (receipt,) = station.sync_contributions(timeout_seconds=120)

    clusters.restore_backup("backup")
    (receipt,) = clusters.sync_station()
    version, channel = line.client.wait_until_published(receipt), line.client.get_channel(name)
    assert channel.is_suspended and channel.version < version


def test_a_restore_suspends_stable_if_an_old_data_directory_has_later_defects(
    clientless_line, clusters
):
    line, name, defect = clientless_line, clientless_line.part_type, create_defect(clientless_line)
    clusters.run_command("backup", "backup")
    protect_defect(line, defect)
    clusters.restore_backup("backup", has_old_disk=True)
    version, channel = line.publish_vectors(defect), line.client.get_channel(name)
    assert channel.is_suspended and channel.version < version
    line.client.set_promotion_policy(name, "auto")  # The gate has the old disk's parts.
    assert [d.defect_id for d in wait_for_gate(line, version).block.defects] == ["defective"]


@pytest.mark.parametrize("is_backed_up", [False, True])
@pytest.mark.parametrize("protection", ["manual", "defect"])
def test_resends_are_not_promoted_if_a_protected_part_type_has_lost_all_versions(
    clientless_line, protection, is_backed_up
):
    def protect_part_type():
        if protection == "manual":
            line.client.set_promotion_policy(name, "manual")
        else:
            protect_defect(line, defect)

    line, name = clientless_line, clientless_line.part_type
    defect = line.sample_patches(1, offset=3)
    with contextlib.ExitStack() as stack:
        clusters = Clusters(line, stack)
        line.create_part_type()
        if is_backed_up:
            protect_part_type()
        clusters.run_command("backup", "backup")
        clusters.sync_station(patches=line.sample_patches(1000))
        if not is_backed_up:
            protect_part_type()
        clusters.sync_station(patches=defect)

        clusters.restore_backup("backup")
        receipts = clusters.sync_station()
        head_version = max(map(line.client.wait_until_published, receipts))
        wait_until(lambda: "promotion_lost" in list_problem_kinds(line))
        if not is_backed_up:  # A backup of the suspended part type has the resent rows.
            clusters.run_command("backup", "second")
            clusters.restore_backup("second")
            wait_until(lambda: has_judged_suspension(line))
        if protection == "defect":  # The gate judges against the empty version.
            if not is_backed_up:
                protect_part_type()
            line.client.set_promotion_policy(name, "auto")
            assert wait_for_gate(line, head_version).block is not None
        assert line.compute_distances(defect).max() == 0
        assert line.client.get_manifest(name, line.client.get_channel(name).version).row_count == 0
        line.client.promote_version(name, head_version, reason="validated", override_gate=True)
        wait_until(lambda: "promotion_lost" not in list_problem_kinds(line))


def test_a_verdict_list_names_the_contributors_that_are_closed_since_a_restore(
    clientless_line, clusters
):
    line, name = clientless_line, clientless_line.part_type
    clusters.sync_station("s1", line.sample_patches(1, offset=3))
    old_version = line.get_head().version
    clusters.run_command("backup", "backup")
    clusters.restore_backup("backup")
    listing = line.client.list_verdicts(name, version=old_version)
    assert "s1" in listing.missing_station_ids
    assert line.client.count_verdicts(name).restored_at == listing.restored_at > 0
    new_version = line.publish_vectors(line.sample_patches(1))
    for selection in {"since": listing.restored_at}, {"version": new_version}:
        listing = line.client.list_verdicts(name, **selection)
        assert (listing.stations, listing.restored_at) == ([], None)
        assert line.client.count_verdicts(name, **selection).restored_at is None


@BOTH_PATHS
def test_a_recovery_that_loses_the_head_leaves_the_line_on_stable(
    clientless_line, tmp_path, scoring
):
    line, line.scoring = clientless_line, scoring
    with LocalCluster(tmp_path / "cluster", 1, "etcd") as cluster:
        line.client = cluster.create_client()
        stable, part = start_manual_line(line), line.export_bank()[:20]
        take_snapshot(cluster, tmp_path / "snapshot")
        line.retract_contribution(import_vectors(line, line.sample_patches(1, offset=3)))
        with open_calibrated_station(line, client=cluster.create_client()) as station:
            station.sync_contributions()  # It stores the head that is about to be lost.
            recover_snapshot(cluster, tmp_path / "snapshot")
            line.client = cluster.create_client()
            wait_until(lambda: line.get_head().version > 10**9)
            wait_until(station._components._heads._given_up_path.exists)
            wait_for_pass(station, part, stable)
        assert line.client.get_channel(line.part_type).version == stable


def test_a_plant_serves_stable_after_a_restart_without_the_center(clientless_line, tmp_path):
    line, nodes = clientless_line, [NodeSpec(), NodeSpec(storage=False, site="plant")]
    with LocalCluster(tmp_path / "cluster", nodes=nodes) as cluster:
        line.client = cluster.create_client()
        stable, part = start_manual_line(line), line.export_bank()[:20]
        line.client.configure_part_type(line.part_type, PartTypeSettings(sites=("plant",)))
        publish_other_bases(line)
        head = line.get_head().version
        for scoring in "local", "cluster":
            client = cluster.create_client(site="plant")
            with open_calibrated_station(line, station_id=scoring, client=client, scoring=scoring):
                pass
        directory = find_part_type_directory(cluster.get_data_directory(1), line.part_type)
        wait_until((directory / "served-stable-version").exists)
        wait_until(lambda: client.score_patches(line.part_type, part).version == head)

        cluster.kill_node(0)
        cluster.stop_node(1)
        cluster.start_node(1)
        for scoring in "local", "cluster":
            client = cluster.create_client(site="plant")
            with line.open_station(scoring, client=client, scoring=scoring) as station:
                wait_for_pass(station, part, stable)


def test_the_shards_of_stable_are_rebuilt_if_no_node_has_them(clientless_line, tmp_path):
    line, line.scoring = clientless_line, "local"
    with LocalCluster(tmp_path / "cluster", 1) as cluster:
        line.client = cluster.create_client()
        stable, part = start_manual_line(line), line.export_bank()[:20]
        manifest = line.get_head()
        publish_other_bases(line)
        cluster.stop_node(0)
        directory = find_part_type_directory(cluster.get_data_directory(0), line.part_type)
        for digest in manifest.router, manifest.shards[0].base:
            BlobStore(directory / "blobs").delete(digest)
        cluster.start_node(0)
        cluster.wait_until_ready()
        with open_calibrated_station(line) as station:
            wait_for_pass(station, part, stable)
        result = line.client.score_patches(line.part_type, part, channel="stable")
        assert (result.version, result.digest) == (stable, manifest.digest)
