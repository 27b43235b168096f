"""Passes on a recovery's new versions wait until the cluster has checked the stored heads."""

from types import SimpleNamespace

import pytest

from refbank import Client, errors
from refbank.station import head_tracker
from refbank.testing import LocalCluster

from .test_restores import import_vectors, recover_snapshot, take_snapshot


@pytest.fixture
def single_node_cluster(clientless_line, tmp_path):
    with LocalCluster(tmp_path / "cluster", 1, "etcd") as cluster:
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
        recover_snapshot(cluster, tmp_path / "snapshot")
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


@pytest.mark.parametrize(
    "elapsed_seconds",
    [
        3600,
        pytest.param(
            50,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a long absence leaves the same gap"
            ),
        ),
    ],
)
def test_a_second_recovery_is_recognized_by_its_first_version(monkeypatch, elapsed_seconds):
    version = 1_800_000_000_000  # of the first recovery
    head = SimpleNamespace(version=version + 1, retracted_version=version + 1, cluster=None)
    monkeypatch.setattr(head_tracker, "read_statement", lambda signed: signed)
    tracker = SimpleNamespace(
        _heads=[head], _checked_version=head.version, _binding=SimpleNamespace(identity=None)
    )
    second_version = version + 1000 * elapsed_seconds
    assert head_tracker.HeadTracker._awaits_recovery_check(tracker, second_version)
