"""Passes on a recovery's new versions wait until the cluster has checked the stored heads."""

import contextlib

import pytest

from refbank import AsyncClient, Client, errors
from refbank.failpoints import FAILPOINT_DIRECTORY_VARIABLE, hold_failpoint
from refbank.station import epoch_checks, head_tracker
from refbank.testing import LocalCluster

from .test_restores import import_vectors, recover_snapshot, take_snapshot


@pytest.fixture
def single_node_cluster(clientless_line, tmp_path):
    environment = {FAILPOINT_DIRECTORY_VARIABLE: str(tmp_path)}
    with LocalCluster(tmp_path / "cluster", 1, "etcd", environment=environment) as cluster:
        clientless_line.client = cluster.create_client()
        clientless_line.create_part_type()
        clientless_line.publish_vectors(clientless_line.sample_patches(2000))
        yield cluster


@pytest.mark.parametrize("case", ["late_head", "other_removal"])
def test_no_retracted_defect_passes_on_a_new_version_before_the_check(
    clientless_line, single_node_cluster, tmp_path, monkeypatch, case
):
    def refuse_request(*_, **__):
        raise errors.UnavailableError("no response")

    monkeypatch.setattr(head_tracker, "_POLL_SECONDS", 3600.0)
    line, cluster, verdicts = clientless_line, single_node_cluster, []
    part = line.export_bank()[:20]
    part[0, :2] += 0.5 + (part[0, :2] < 0.7)
    receipt = import_vectors(line, part[:1])
    take_snapshot(cluster, tmp_path / "snapshot")
    with line.open_station(client=cluster.create_client()) as station:
        station.calibrate_threshold(line.sample_parts(19), 0.05)
        line.wait_until(lambda: station.inspect_part(part).outcome == "pass")
        version, heads = line.retract_contribution(receipt), station._components._heads
        line.wait_until(
            lambda: heads.check_history(30) or heads._removals._state.after_version == version
        )
        monkeypatch.setattr(Client, "check_signed_head", refuse_request)
        monkeypatch.setattr(AsyncClient, "check_signed_removals", refuse_request)
        recover_snapshot(cluster, tmp_path / "snapshot")
        line.client.set_promotion_policy(line.part_type, "auto")  # No head check resumes stable.
        other_receipt = import_vectors(line, line.sample_patches(1), 2)
        if case == "other_removal":
            line.retract_contribution(other_receipt)
        else:
            monkeypatch.setattr(Client, "get_signed_head", refuse_request)
        line.wait_until(
            lambda: (
                verdicts.append(station.inspect_part(part, timeout_seconds=60))
                or (verdicts[-1].version or 0) > version
            )
        )
    assert {verdict.outcome for verdict in verdicts} == {"not_inspected"}


def test_parts_pass_after_a_lossless_recovery_although_a_node_names_the_old_head(
    clientless_line, single_node_cluster, tmp_path, monkeypatch
):
    def passes_on_new_version():
        verdict = station.inspect_part(line.sample_patches(20))
        return verdict.outcome == "pass" and verdict.version >= version

    line, cluster = clientless_line, single_node_cluster
    line.retract_contribution(import_vectors(line, line.sample_patches(1, offset=3)))
    old_head = line.client.get_signed_head(line.part_type)
    monkeypatch.setattr(Client, "get_signed_head", lambda *_, **__: old_head)
    take_snapshot(cluster, tmp_path / "snapshot")
    with line.open_station(client=cluster.create_client()) as station:
        station.calibrate_threshold(line.sample_parts(19), 0.05)
        station._components._heads.check_history(30)
        recover_snapshot(cluster, tmp_path / "snapshot")
        version = line.publish_vectors(line.sample_patches(1))
        line.wait_until(passes_on_new_version)


@pytest.mark.parametrize("scoring", ["cluster", "local"])
def test_a_second_recovery_is_recognized_by_its_epoch(
    clientless_line, single_node_cluster, tmp_path, monkeypatch, scoring
):
    """Its first version is only seconds above the station's, and its heads do not arrive."""

    def refuse_request(*_, **__):
        raise errors.UnavailableError("no response")

    def has_new_version():
        verdicts.append(station.inspect_part(part, timeout_seconds=60))
        return (verdicts[-1].version or 0) > version

    line, cluster, verdicts = clientless_line, single_node_cluster, []
    take_snapshot(cluster, tmp_path / "first")
    recover_snapshot(cluster, tmp_path / "first")
    line.client.set_promotion_policy(line.part_type, "auto")
    line.retract_contribution(import_vectors(line, line.sample_patches(1, offset=3)))
    take_snapshot(cluster, tmp_path / "second")
    version, part = line.get_head().version, line.export_bank()[:20]  # Bank rows never fail.
    with line.open_station(client=cluster.create_client(), scoring=scoring) as station:
        station.calibrate_threshold(line.sample_parts(19), 0.05)
        line.wait_until(lambda: station.inspect_part(line.sample_patches(20)).outcome == "pass")
        station._components._heads.check_history(30)
        with monkeypatch.context() as patch:
            patch.setattr(epoch_checks, "_VERSIONS_PER_LEGACY_EPOCH", 2**60)
            for name in ("check_signed_head", "get_signed_head"):
                patch.setattr(Client, name, refuse_request)
            recover_snapshot(cluster, tmp_path / "second")
            line.wait_until(has_new_version)
            assert verdicts[-1].reason.startswith("after a restore or a recovery")
        line.wait_until(lambda: has_new_version() and verdicts[-1].outcome == "pass")


def test_no_part_passes_on_a_version_that_a_recovery_has_given_up(
    clientless_line, single_node_cluster, tmp_path
):
    """The cluster lacks that version's vector IDs, so its list of removed rows cannot name them."""

    def wait_for_refusal():
        line.wait_until(
            lambda: (station.inspect_part(defect).reason or "").startswith("after a restore or a")
        )

    line, cluster = clientless_line, single_node_cluster
    good_part = line.export_bank()[:20]
    defect = good_part.copy()
    defect[0, :2] += 0.5 + (defect[0, :2] < 0.7)
    take_snapshot(cluster, tmp_path / "snapshot")
    receipt = import_vectors(line, defect[:1])
    with contextlib.ExitStack() as held_merges:
        with line.open_station(client=cluster.create_client(), scoring="local") as station:
            station.wait_until_ready()
            station.calibrate_threshold(line.sample_parts(19), 0.05)
            line.wait_until(lambda: station.inspect_part(defect).outcome == "pass")
            station._components._heads.check_history(30)
            held_merges.enter_context(hold_failpoint(tmp_path, f"merge-{line.part_type}"))
            recover_snapshot(cluster, tmp_path / "snapshot")
            line.client.retract_contribution(line.part_type, receipt.contribution_id, reason="bad")
            wait_for_refusal()
        with line.open_station(client=cluster.create_client(), scoring="local") as station:
            wait_for_refusal()
            held_merges.close()
            line.wait_until(lambda: station.inspect_part(good_part).outcome == "pass")
            assert station.inspect_part(defect).outcome == "fail"


@pytest.mark.parametrize("case", ["unchecked", "outage"])
def test_a_restarted_station_passes_no_part_on_a_given_up_version(
    clientless_line, single_node_cluster, tmp_path, monkeypatch, case
):
    def refuse_request(*_, **__):
        raise errors.UnavailableError("no response")

    def inspect_defect():
        verdicts.append(station.inspect_part(defect))
        return (verdicts[-1].reason or "").startswith("after a restore or a")

    def open_station():
        return line.open_station(
            client=cluster.create_client(), scoring="local", trust_stored_version=True
        )

    line, cluster, verdicts = clientless_line, single_node_cluster, []
    defect = line.export_bank()[:20]
    defect[0, :2] += 0.5 + (defect[0, :2] < 0.7)
    take_snapshot(cluster, tmp_path / "snapshot")
    receipt = import_vectors(line, defect[:1])
    with open_station() as station:
        station.wait_until_ready()
        station.calibrate_threshold(line.sample_parts(19), 0.05)
        line.wait_until(lambda: station.inspect_part(defect).outcome == "pass")
        station._components._heads.check_history(30)
    with hold_failpoint(tmp_path, f"merge-{line.part_type}"):
        recover_snapshot(cluster, tmp_path / "snapshot")
        line.client.retract_contribution(line.part_type, receipt.contribution_id, reason="bad")
        if case == "unchecked":
            monkeypatch.setattr(Client, "check_signed_head", refuse_request)
        else:
            with open_station() as station:
                station._components._heads.check_history(30)
            cluster.kill_node(0)
        with open_station() as station:
            line.wait_until(lambda: inspect_defect() or verdicts[-1].outcome == "pass")
    assert {verdict.outcome for verdict in verdicts} == {"not_inspected"}


def test_good_parts_pass_on_the_cluster_after_the_loss_of_an_unpublished_retraction(
    clientless_line, tmp_path
):
    line = clientless_line
    environment = {FAILPOINT_DIRECTORY_VARIABLE: str(tmp_path)}
    with LocalCluster(tmp_path / "cluster", 1, "etcd", environment=environment) as cluster:
        line.client = cluster.create_client()
        line.create_part_type(capacity=5000)
        retracted_rows = line.sample_patches(2000)
        receipt = import_vectors(line, retracted_rows)
        version = line.publish_vectors(retracted_rows[:20] + 0.001)  # These cover the part too.
        part = retracted_rows[:20]
        take_snapshot(cluster, tmp_path / "snapshot")
        with line.open_station(client=cluster.create_client()) as station:
            station.calibrate_threshold(line.sample_parts(19), 0.05)
            with hold_failpoint(tmp_path, f"merge-{line.part_type}"):
                line.client.retract_contribution(
                    line.part_type, receipt.contribution_id, reason="bad"
                )
                line.wait_until(lambda: station._components.removals.get_removed_ids(version))
                line.wait_until(lambda: station.inspect_part(part).outcome == "pass")
                recover_snapshot(cluster, tmp_path / "snapshot")
            identifier = receipt.contribution_id
            line.wait_until(
                lambda: line.client.get_contribution(line.part_type, identifier).retraction
            )
            version = line.client.wait_until_retracted(line.part_type, identifier, 300)
            record = line.client.get_contribution(line.part_type, identifier)
            assert record.retraction.reason == "bad"
            line.wait_until(lambda: (station.inspect_part(part).version or 0) >= version)
            station._components._heads.check_history(30)
            assert station.inspect_part(part).reason is None


def test_a_recovery_of_release_0_5_is_recognized_by_its_first_version():
    epochs = [epoch_checks.identify_epoch("c", None, v) for v in (7, 8, 1_800_000_000_000)]
    assert epochs[0] == epochs[1] == ("c", "0") != epochs[2]
