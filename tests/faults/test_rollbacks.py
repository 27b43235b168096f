"""Snapshots of all nodes, and retractions that a restore or a recovery loses."""

import contextlib
import functools
import json
import shutil
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

import msgspec
import numpy as np
import pytest

from refbank import Client, Station, errors
from refbank.protocol.heads import read_statement, sign_head
from refbank.protocol.signatures import SigningKey
from refbank.protocol.withdrawals import RowSelection
from refbank.server.config import read_node_config
from refbank.station import head_tracker
from refbank.station.head_tracker import add_head
from refbank.testing import LocalCluster, waiting

pytestmark = pytest.mark.timeout(600)

RNG = np.random.default_rng(1)
DEFECT = RNG.normal(size=(1, 8)) + 5
wait_until = functools.partial(waiting.wait_until, timeout_seconds=120)


def list_sockets(directory, names):
    return [name for name in names if Path(directory, name).is_socket()]


class Factory:
    """One machine with all nodes, its snapshot, and a station on another disk."""

    def __init__(self, directory, stack, node_count=1, metadata="sqlite"):
        self._directory = directory
        self.cluster = stack.enter_context(LocalCluster(directory / "nodes", node_count, metadata))
        self.admin = self.cluster.create_client()
        self.admin.create_part_type("panel", 8, 1000)
        self.token = self.admin.create_credential("station", "s1", may_replicate=True).token
        self.publish_vectors()

    def submit_vectors(self, part_type="panel", **options):
        options |= {"station_id": "other", "sequence": RNG.integers(2**40), "skip_review": True}
        return self.admin.submit_contribution(part_type, RNG.normal(size=(50, 8)), **options)

    def publish_vectors(self, part_type="panel"):
        return self.admin.wait_until_published(self.submit_vectors(part_type))

    def retract_contribution(self, receipt):
        self.admin.retract_contribution("panel", receipt.contribution_id, reason="a defect")
        return self.admin.wait_until_retracted("panel", receipt.contribution_id)

    @contextlib.contextmanager
    def stop_nodes(self):
        for index in range(self.cluster.node_count):
            self.cluster.kill_node(index)
        yield
        for index in range(self.cluster.node_count):
            self.cluster.start_node(index)
        self.cluster.wait_until_ready()

    def take_snapshot(self):
        with self.stop_nodes():
            shutil.copytree(self._directory / "nodes", self._directory / "old", ignore=list_sockets)

    def restore_snapshot(self):
        with self.stop_nodes():
            shutil.rmtree(self._directory / "nodes")
            shutil.copytree(self._directory / "old", self._directory / "nodes")

    def run_command(self, *arguments, config=None):
        command = [sys.executable, "-m", "refbank", *arguments]
        command += ["--config", config or self.cluster.client_config_path]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def recover_cluster(self):
        with self.stop_nodes():
            self.run_command("cluster", "recover", "--yes", config=self.cluster.get_config_path(0))

    def open_station(self, scoring="cluster"):
        client, directory = self.cluster.create_client(self.token), self._directory / "station"
        return Station(client, "panel", station_id="s1", state_directory=directory, scoring=scoring)

    def list_rollbacks(self):
        return [p for p in self.admin.get_status().problems if p.kind == "cluster_rolled_back"]

    def score_defect(self):
        return self.admin.score_patches("panel", DEFECT).distances[0]


@pytest.fixture
def stack():
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def factory(tmp_path, stack):
    return Factory(tmp_path, stack)


@pytest.mark.parametrize(
    ("scoring", "node_count", "metadata"), [("local", 1, "sqlite"), ("cluster", 3, "etcd")]
)
def test_running_station_stops_publishing_and_repairs_the_recovery(
    tmp_path, stack, scoring, node_count, metadata
):
    factory = Factory(tmp_path, stack, node_count, metadata)
    station = stack.enter_context(factory.open_station(scoring))
    station.add_approved_patches(DEFECT)
    (defect,) = station.sync_contributions()
    factory.admin.wait_until_published(defect)
    factory.admin.create_part_type("other", 8, 1000)
    factory.take_snapshot()
    station.add_approved_patches(RNG.normal(size=(5, 8)))
    (normal,) = station.sync_contributions()
    lost_version = factory.retract_contribution(defect)
    wait_until(lambda: station.inspect_part(DEFECT).version == lost_version)

    factory.restore_snapshot()  # The station has not synced since the retraction.
    wait_until(factory.list_rollbacks)
    (problem,) = factory.list_rollbacks()
    assert problem.subject == "panel" and "refbank cluster recover" in problem.message
    with pytest.raises(errors.UnavailableError, match=f"lost version={lost_version}"):
        factory.submit_vectors(timeout_seconds=1)
    with pytest.raises(errors.UnavailableError, match="lost version"):
        factory.admin.retract_contribution(
            "panel", defect.contribution_id, reason="again", timeout_seconds=1
        )
    assert station.sync_contributions() == []
    assert "lost version" in station.get_state().last_sync_error
    assert factory.publish_vectors("other") == 1

    factory.recover_cluster()
    assert factory.admin.wait_until_retracted("panel", defect.contribution_id, 120) > lost_version
    (resent,) = station.sync_contributions()
    assert resent.contribution_id == normal.contribution_id
    factory.admin.wait_until_published(resent)
    assert factory.score_defect() > 1 and not factory.list_rollbacks()


@pytest.mark.parametrize("scoring", ["local", "cluster"])
def test_station_that_opens_after_its_number_was_reused_passes_nothing(factory, scoring):
    factory.take_snapshot()
    parts = RNG.normal(size=(19, 10, 8))
    lost_version = factory.publish_vectors()
    with factory.open_station(scoring) as station:
        station.calibrate_threshold(parts, 0.1)
        assert station.inspect_part(DEFECT).version == lost_version
        part = min(parts, key=lambda part: station.inspect_part(part).score)
        assert station.inspect_part(part).outcome == "pass"
    factory.restore_snapshot()
    while factory.publish_vectors() <= lost_version:
        pass
    with factory.open_station(scoring) as station:
        wait_until(factory.list_rollbacks)
        wait_until(lambda: "may lack retractions" in (station.inspect_part(part).reason or ""))
        factory.recover_cluster()
        wait_until(lambda: station.inspect_part(part).outcome == "pass")


def test_plant_node_that_keeps_the_lost_head_does_not_hide_the_rollback(factory, monkeypatch):
    monkeypatch.setattr(head_tracker, "_POLL_SECONDS", 0.2)
    factory.take_snapshot()
    factory.publish_vectors()
    head = factory.admin.get_signed_head("panel")
    monkeypatch.setattr(Client, "get_signed_head", lambda *_, **__: head)
    with factory.open_station() as station:
        station.sync_contributions()
        factory.restore_snapshot()
        monkeypatch.setattr(head_tracker, "_CHECK_INTERVAL_SECONDS", 0.0)
        wait_until(factory.list_rollbacks)


def test_route_confirms_no_version_between_a_rollback_and_its_recovery(factory):
    def fetch_age_seconds():
        request = urllib.request.Request(
            f"{factory.cluster.endpoints[0]}/v1/part-types/panel/route",
            headers={"Authorization": f"Bearer {factory.cluster.admin_token}"},
        )
        with urllib.request.urlopen(request, timeout=60) as response:
            return json.load(response)["age_seconds"]

    factory.take_snapshot()
    factory.publish_vectors()
    head = factory.admin.get_signed_head("panel")
    factory.restore_snapshot()
    assert factory.admin.check_signed_head("panel", head).outcome == "lost"
    assert fetch_age_seconds() is None
    factory.recover_cluster()
    wait_until(lambda: fetch_age_seconds() is not None)


@pytest.mark.real_timers  # The report must arrive before the wait ends.
def test_pending_contribution_is_published_only_by_the_recovery(factory):
    factory.take_snapshot()
    lost_version, head = factory.publish_vectors(), factory.admin.get_signed_head("panel")
    key = read_node_config(factory.cluster.get_config_path(0)).read_keyring().signing_key
    factory.restore_snapshot()
    # As if the lost versions came from a recovery whose clock was ahead.
    future_version = 2 * time.time_ns() // 10**6
    future = sign_head(key, msgspec.structs.replace(read_statement(head), version=future_version))
    receipt = factory.submit_vectors()
    for item in (head, future, head):
        assert factory.admin.check_signed_head("panel", item).outcome == "lost"
    version = factory.admin.get_manifest("panel").version
    factory.admin.create_part_type("control", 8)
    for sequence in (1, 2):  # Later uploads are merged, so the pending one has had its turn.
        control_receipt = factory.admin.submit_contribution(
            "control", np.full((1, 8), sequence), station_id="s", sequence=sequence
        )
        factory.admin.wait_until_published(control_receipt)
    assert factory.admin.get_manifest("panel").version == version <= lost_version
    factory.recover_cluster()
    factory.admin.wait_until_published(receipt)
    assert factory.publish_vectors() > future_version
    assert factory.admin.check_signed_head("panel", head).outcome == "obsolete"


def test_lost_part_type_cannot_reuse_its_numbers(factory):
    factory.take_snapshot()
    factory.admin.create_part_type("new", 8, 1000)
    factory.publish_vectors("new")
    head = factory.admin.get_signed_head("new")
    factory.restore_snapshot()
    assert factory.admin.check_signed_head("new", head).outcome == "lost"
    factory.admin.create_part_type("new", 8, 1000)
    with pytest.raises(errors.UnavailableError, match="lost version=1"):
        factory.submit_vectors("new", timeout_seconds=1)


def test_no_other_claim_stops_publishing(factory):
    head = factory.admin.get_signed_head("panel")
    statement, replace = read_statement(head), msgspec.structs.replace
    key = read_node_config(factory.cluster.get_config_path(0)).read_keyring().signing_key
    higher, client = replace(statement, version=99), factory.cluster.create_client(factory.token)
    for claim in (
        sign_head(SigningKey("another secret"), higher),
        replace(sign_head(key, higher), signature=head.signature),
        sign_head(key, replace(higher, cluster=replace(statement.cluster, cluster_id="another"))),
        sign_head(key, replace(higher, cluster=None)),
        sign_head(key, replace(higher, part_type=replace(statement.part_type, name="other"))),
        sign_head(key, replace(statement, version=0, digest="")),
        replace(head, statement="{"),
    ):
        assert client.check_signed_head("panel", claim).outcome == "obsolete"
    factory.publish_vectors()
    assert client.check_signed_head("panel", head).outcome == "present"
    assert not factory.list_rollbacks()

    def create_head(version, digest):
        return sign_head(key, replace(statement, version=version, digest=digest))

    # A station gives a head up only for one that is known to follow it.
    first, second = create_head(5, "a"), create_head(6, "b")
    assert add_head([first], second, "a") == [second]
    assert add_head([first], second, "other") == [first, second]
    assert add_head([first], create_head(5, "c"), None) == [first]
    assert add_head([second], first, None) == [second]
    protected = sign_head(key, replace(read_statement(first), protection_revision=1))
    assert add_head([first], protected, None) == add_head([protected], first, None) == [protected]


def test_withdrawal_outlives_a_rollback(factory):
    """The snapshot has one contribution with the withdrawn batch, and lacks another."""
    admin, normal = factory.admin, RNG.normal(size=(5, 8)).astype(np.float32)
    with factory.open_station() as station:
        batch_id = station.add_approved_patches(DEFECT)
        admin.wait_until_published(*station.sync_contributions())
        factory.take_snapshot()
        lost_batch_id = station.add_approved_patches(-DEFECT)
        station.add_approved_patches(normal)
        station.sync_contributions()
        station.withdraw_batch(lost_batch_id)
        (vector_id,) = admin.score_patches("panel", DEFECT).vector_ids
        (identifier,) = admin.withdraw_approval("panel", vector_id, reason="a defect")
        version = admin.wait_until_retracted("panel", identifier)
        wait_until(lambda: station.inspect_part(DEFECT).version >= version)
    factory.restore_snapshot()
    factory.recover_cluster()
    with factory.open_station() as station:
        assert admin.wait_until_retracted("panel", identifier, 120) > version  # without a sync
        admin.wait_until_published(*station.sync_contributions())
        assert station.get_state().withdrawn_batch_ids == [batch_id, lost_batch_id]
    distances = admin.score_patches("panel", np.concatenate([DEFECT, -DEFECT, normal])).distances
    assert distances[:2].min() > 1 and distances[2:].max() == 0


def test_recovery_keeps_an_unpublished_withdrawal(factory):
    receipt = factory.submit_vectors()
    rows = [RowSelection(contribution_id=receipt.contribution_id, row_indices=(3,))]
    factory.admin.wait_until_published(receipt)
    factory.admin.withdraw_rows("panel", rows, reason="a defect")
    with factory.stop_nodes():
        for path in factory.cluster.directory.path.glob("metadata.sqlite*"):
            path.unlink()
        factory.run_command(
            "cluster", "recover", "--yes", config=factory.cluster.get_config_path(0)
        )
    version = factory.admin.wait_until_retracted("panel", receipt.contribution_id, 120)
    assert factory.admin.get_manifest("panel", version).row_count == 99


def test_retraction_precedes_the_resend(factory):
    admin, unknown_id = factory.admin, "0" * 32
    with pytest.raises(errors.NotFoundError):  # Nothing has been lost.
        admin.retract_contribution("panel", unknown_id, reason="a typing error")
    factory.take_snapshot()
    with factory.open_station() as station:
        station.add_approved_patches(DEFECT)
        (receipt,) = station.sync_contributions()
    factory.restore_snapshot()
    factory.recover_cluster()
    identifier = receipt.contribution_id
    with pytest.raises(errors.NotFoundError):
        factory.cluster.create_client(factory.token).retract_contribution(
            "panel", identifier, reason="not an administrator"
        )
    with pytest.raises(errors.NotFoundError):
        admin.retract_contribution("panel", identifier[1:], reason="no valid ID")
    assert "unmatched" in factory.run_command(
        "contributions", "retract", "panel", identifier, "--reason", "a defect"
    )
    repeated = admin.retract_contribution("panel", identifier, reason="again")
    assert (repeated.state, repeated.retraction.reason) == ("unmatched", "a defect")
    factory.recover_cluster()
    (listed,) = json.loads(factory.run_command("contributions", "unmatched", "panel", "--json"))
    assert listed["retraction"]["contribution_id"] == identifier

    with factory.open_station() as station:
        (resent,) = station.sync_contributions()
    version = admin.wait_until_published(resent)
    assert admin.get_contribution("panel", identifier).retracted_version == version
    assert factory.score_defect() > 1
    assert admin.list_unmatched_retractions("panel") == []
