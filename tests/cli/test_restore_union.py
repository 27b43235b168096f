"""Each source's decisions survive a restore or a recovery, whatever the command and its order."""

import contextlib
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from refbank import Client
from refbank.banks.backup import read_backup_index, write_backup_index
from refbank.banks.store import open_blob_store
from refbank.cli import backup_pass
from refbank.deployment.topology import NodeSpec
from refbank.errors import AuthenticationError, NotFoundError, UnavailableError
from refbank.protocol.channels import VersionPointer
from refbank.server.cluster.catalog import Catalog
from refbank.storage.directories import LocalDirectory
from refbank.system.files import lock_directory
from refbank.testing import LocalCluster
from refbank.testing.backup_follower import run_backup_follower
from refbank.testing.directories import find_part_type_directory
from refbank.testing.faults.identity_faults import reinstall_storage_nodes
from refbank.testing.waiting import wait_until

OLD_DISK = ("--old-data-directory", "cluster-0/nodes/node-0/data")


class Site:
    """One cluster at a time, which the command line uses."""

    def __init__(self, cli, monkeypatch, create_rows, stack):
        self._cli, self._monkeypatch, self._create_rows = cli, monkeypatch, create_rows
        self._stack, self._cluster_count = stack, 0

    def start_cluster(self, metadata="sqlite", **options):
        self._stack.close()
        directory = Path(f"cluster-{self._cluster_count}").absolute()
        self._cluster_count += 1
        self.cluster = self._stack.enter_context(LocalCluster(directory, 1, metadata, **options))
        self._monkeypatch.setenv("REFBANK_CONFIG", str(self.cluster.client_config_path))
        self.client = self.cluster.create_client()

    def create_bank(self, name="door", **options):
        part_type = self.client.create_part_type(name, 16, 1000, shard_count=1, **options)
        self.publish_rows(0, name)
        return part_type.part_type_id

    def publish_rows(self, seed, name="door", station_id="s", **options):
        rows = self._create_rows(50, seed)
        receipt = self.client.submit_contribution(
            name, rows, station_id=station_id, sequence=seed, skip_review=True, **options
        )
        self.version = self.client.wait_until_published(receipt)
        return receipt

    def has_rows(self, seed, name="door"):
        scores = self.client.score_patches(name, self._create_rows(50, seed), channel="latest")
        return bool(scores.distances.max() == 0)

    def get_channel(self, name="door"):
        return self.client.get_channel(name, raises_floor=False)

    def list_problem_kinds(self):
        return {problem.kind for problem in self.client.get_status().problems}

    def wait_for_catalog(self, condition, index=0):
        path = self.cluster.get_data_directory(index) / "catalog"
        wait_until(lambda: condition(Catalog(path, ())))

    def take_snapshot(self, index=0):
        self.cluster.stop_node(index)
        directory = self.cluster.get_data_directory(index)
        subprocess.run(["cp", "-a", directory, f"snapshot-{index}"], check=True)
        self.cluster.start_node(index)
        self.cluster.wait_until_ready()

    def load_snapshot(self, index=0):
        self.cluster.stop_node(index)
        shutil.rmtree(self.cluster.get_data_directory(index))
        Path(f"snapshot-{index}").rename(self.cluster.get_data_directory(index))

    def recover_cluster(self):
        self._cli.read_text(
            "cluster", "recover", "--yes", "--config", self.cluster.get_config_path(0)
        )
        self.cluster.start_node(0)
        self.cluster.wait_until_ready([0])
        self.client = self._stack.enter_context(
            Client(self.cluster.endpoints[:1], self.cluster.admin_token)
        )

    def recover_snapshot(self):
        self.load_snapshot()
        self.recover_cluster()


@pytest.fixture
def site(cli, monkeypatch, create_rows):
    with contextlib.ExitStack() as stack:
        yield Site(cli, monkeypatch, create_rows, stack)


@pytest.mark.parametrize("order", [("older", "newer"), ("newer", "older")])
def test_the_latest_policy_wins_in_each_order_of_backups(cli, site, order):
    site.start_cluster("etcd")
    site.client.create_part_type("door", 16, 1000)
    site.client.set_promotion_policy("door", "manual")
    site.client.delete_part_type("door")  # Its audit entries stay under the name.
    site.create_bank()
    site.take_snapshot()
    for policy in "manual", "auto":
        site.client.set_promotion_policy("door", policy)
    cli.read_text("backup", "older")
    site.client.set_promotion_policy("door", "manual")
    cli.read_text("backup", "newer")
    site.recover_snapshot()
    for target in order:
        cli.read_text("restore", target, "--decisions-only")
    assert site.get_channel().policy == "manual"


def test_changes_after_a_recovery_outrank_the_lost_ones(cli, site, create_rows):
    site.start_cluster("etcd")
    site.create_bank()
    cli.read_text("backup", "backup")
    site.take_snapshot()
    for policy in "manual", "auto":
        site.client.set_promotion_policy("door", policy)
    cli.read_text("backup", "backup")
    site.recover_snapshot()
    site.client.set_promotion_policy("door", "manual")
    site.client.add_evaluation_part("door", create_rows(5, 1), part_id="p", label="good")
    (record,) = (r for r in site.client.list_records("door").records if r.blob)
    assert record.sequence > 1000 * 2**32  # beyond the time of any wrong clock, in milliseconds

    # The follower is refused, since the cluster lacks the backup's records.
    with (
        contextlib.suppress(UnavailableError),
        run_backup_follower(Path("backup"), site.cluster.client_config_path),
    ):
        pass
    assert site.client.wait_until_backed_up("door") is False
    cli.read_text("restore", "backup", "--decisions-only")
    assert site.get_channel().policy == "manual"


@pytest.mark.parametrize("has_store", [True, False])
def test_nothing_counts_as_backed_up_after_a_recovery(cli, site, has_store):
    site.start_cluster()
    site.create_bank()
    receipt = site.publish_rows(1)
    cli.read_text("backup", "backup")
    site.cluster.stop_node(0)
    Path("outdated").mkdir()
    for path in Path("cluster-0").glob("metadata.sqlite*") if has_store else ():
        shutil.copy(path, "outdated")
    site.cluster.start_node(0)
    site.cluster.wait_until_ready()
    site.client.retract_contribution("door", receipt.contribution_id, reason="a crack")
    site.client.wait_until_retracted("door", receipt.contribution_id)
    site.cluster.stop_node(0)
    for path in Path("cluster-0").glob("metadata.sqlite*"):
        path.unlink()
    shutil.copytree("outdated", "cluster-0", dirs_exist_ok=True)
    site.recover_cluster()
    assert site.client.wait_until_backed_up("door") is False
    wait_until(lambda: "decisions_not_backed_up" in site.list_problem_kinds())
    cli.read_text("backup", "backup")
    assert site.client.wait_until_backed_up("door") is True
    wait_until(lambda: "decisions_not_backed_up" not in site.list_problem_kinds())


def test_stable_goes_back_with_the_head_of_its_own_group(cli, site):
    nodes = [NodeSpec(group="voters"), NodeSpec(group="archive", voting=False)]
    site.start_cluster("etcd", nodes=nodes)
    site.create_bank(group="archive")
    site.client.set_promotion_policy("door", "manual")
    site.publish_rows(1)
    surviving = site.client.promote_version("door", site.version, reason="validated")
    site.wait_for_catalog(lambda c: c.get_channel_pointer("door", "stable").version == 2, 1)
    site.take_snapshot(1)
    site.publish_rows(2)
    site.client.promote_version("door", site.version, reason="validated")
    site.cluster.stop_node(0)
    site.load_snapshot(1)
    site.cluster.start_node(1)
    arguments = "cluster", "recover", "--yes", "--config", site.cluster.get_config_path(0)
    wait_until(lambda: cli.run_command(*arguments).exit_code == 0)
    site.cluster.start_node(0)
    site.cluster.wait_until_ready()
    site.client = site.cluster.create_client()
    assert site.get_channel().digest == surviving.digest


def test_a_backup_whose_stable_is_outside_its_chain_is_restored(cli, site):
    site.start_cluster()
    site.create_bank()
    site.publish_rows(1)
    site.client.set_promotion_policy("door", "manual")
    cli.read_text("backup", "backup")
    index = read_backup_index(directory := LocalDirectory(Path("backup")))
    channel = replace(index.entries[0].channel, stable=VersionPointer(2, 64 * "0"))
    entry = replace(index.entries[0], channel=channel)
    write_backup_index(directory, replace(index, entries=(entry,)))
    site.start_cluster()
    cli.read_text("restore", "backup")
    assert (site.get_channel().policy, site.get_channel().version) == ("manual", 1)


@pytest.mark.parametrize("is_repeated", [False, True])
def test_an_old_disk_adds_its_deletions_and_its_newer_part_types(
    cli, site, create_rows, is_repeated
):
    site.start_cluster()
    deleted_id = site.create_bank()
    cli.read_text("backup", "backup")
    site.client.delete_part_type("door")
    expected_ids = [site.create_bank(name) for name in ("door", "hood")]
    for name in "door", "hood":
        site.client.set_promotion_policy(name, "manual", reason="release by hand")
        site.client.add_evaluation_part(name, create_rows(5, 1), part_id="p", label="good")
    site.start_cluster()
    for options in [()] * is_repeated + [OLD_DISK, OLD_DISK]:
        cli.read_text("restore", "backup", *options)
    assert [item.part_type_id for item in site.client.list_deleted_part_types()] == [deleted_id]
    assert [p.part_type_id for p in site.client.list_part_types(from_quorum=True)] == expected_ids
    for name in "door", "hood":
        assert site.get_channel(name).policy == "manual"
        assert [part.part_id for part in site.client.list_evaluation_parts(name)] == ["p"]
        entries = site.client.list_audit_entries(name, action="promotion_policy")
        assert [entry.reason for entry in entries] == ["release by hand"]
    wait_until(lambda: "decisions_not_backed_up" in site.list_problem_kinds())


def test_an_old_disk_is_accepted_after_the_restored_cluster_has_been_backed_up(cli, site):
    site.start_cluster()
    site.create_bank()
    receipt = site.publish_rows(1)
    cli.read_text("backup", "backup")
    site.client.retract_contribution("door", receipt.contribution_id, reason="a crack")
    site.client.wait_until_retracted("door", receipt.contribution_id)
    site.publish_rows(2)
    site.start_cluster()
    cli.read_text("restore", "backup")
    cli.read_text("backup", "backup")
    assert site.has_rows(1)
    cli.read_text("restore", "backup", "--decisions-only", *OLD_DISK)
    assert not site.has_rows(1)


def test_a_corrupt_ledger_chunk_of_an_old_disk_is_an_error(cli, site):
    site.start_cluster()
    site.create_bank()
    cli.read_text("backup", "backup")
    site.publish_rows(1)
    ledger = site.client.get_manifest("door").ledger
    site.publish_rows(2)
    site.wait_for_catalog(lambda catalog: catalog.heads["door"].version == 3)
    site.start_cluster()
    blobs = open_blob_store(find_part_type_directory(Path(OLD_DISK[1]), "door"))
    blobs.get_path(ledger).write_bytes(b"corrupt")
    result = cli.run_command("restore", "backup", *OLD_DISK)
    assert result.exit_code == 1 and "is corrupt at version=2" in result.error_output
    assert site.has_rows(0)


@pytest.mark.parametrize("is_repeated", [False, True])
def test_stable_waits_for_the_removals_and_defects_of_an_old_disk(
    cli, site, create_rows, is_repeated
):
    site.start_cluster()
    site.create_bank()
    cli.read_text("backup", "backup")
    site.client.add_evaluation_part("door", create_rows(5, 8), part_id="g", label="good")
    site.client.add_evaluation_part("door", 9 + create_rows(5, 9), part_id="d", label="defective")
    site.start_cluster()
    for options in [()] * is_repeated + [OLD_DISK]:
        cli.read_text("restore", "backup", *options)
    assert site.get_channel().is_suspended


def test_the_gate_judges_no_restored_version_before_the_removals(cli, site, monkeypatch):
    def check_and_add_removals(client, name, removals):
        states.append(client.get_channel(name, raises_floor=False).is_suspended)
        return add_removals(client, name, removals)

    site.start_cluster()
    site.create_bank()
    cli.read_text("backup", "backup")
    site.start_cluster()
    add_removals, states = Client.add_removals, []
    monkeypatch.setattr(Client, "add_removals", check_and_add_removals)
    for options in (), ("--decisions-only",):
        cli.read_text("restore", "backup", *options)
        wait_until(lambda: not site.get_channel().is_suspended)
    assert states == [True, True]


def test_an_undeleted_part_type_has_the_removals_that_no_backup_had_at_its_deletion(cli, site):
    site.start_cluster()
    part_type_id = site.create_bank()
    receipt = site.publish_rows(1)
    cli.read_text("backup", "backup")
    site.client.retract_contribution("door", receipt.contribution_id, reason="a crack")
    site.client.wait_until_retracted("door", receipt.contribution_id)
    site.client.set_promotion_policy("door", "manual")
    site.client.delete_part_type("door")
    cli.read_text("backup", "backup")
    site.start_cluster()
    cli.read_text("restore", "backup", "--undelete", part_type_id)
    assert site.has_rows(0) and not site.has_rows(1)
    assert site.get_channel().is_suspended  # The deletion has destroyed the policy.


def test_a_repeated_deletion_retires_a_part_type_that_may_have_newer_rows(cli, site):
    site.start_cluster("etcd")
    site.create_bank()
    site.take_snapshot()
    site.client.delete_part_type("door")
    cli.read_text("backup", "backup")
    site.recover_snapshot()
    assert "part-type delete door" in cli.read_error("restore", "backup", "--decisions-only")
    assert site.client.get_part_type("door", from_quorum=True).is_retired


@pytest.mark.parametrize("disaster", ["recovery", "restore"])
def test_a_plant_node_repeats_lost_revocations_and_deletions(cli, site, disaster):
    site.start_cluster("etcd", scoring_node_count=1)
    site.create_bank()
    issued, cluster = site.client.create_credential("reader", "stolen"), site.cluster
    cli.read_text("backup", "backup")
    site.take_snapshot()
    deleted_id = site.create_bank("hood")
    for name in "hood", "door":
        site.client.delete_part_type(name)
    site.client.revoke_credential(issued.credential.credential_id)
    pattern, key = "witnessed-catalogs-1/" + 16 * "?", issued.credential.credential_id.encode()

    def has_witnessed_revocation():
        with contextlib.suppress(FileNotFoundError):
            return any(key in p.read_bytes() for p in cluster.get_data_directory(1).glob(pattern))

    wait_until(has_witnessed_revocation)
    cluster.kill_node(1)
    if disaster == "recovery":
        site.recover_snapshot()
    else:
        reinstall_storage_nodes(cluster, [0])
        cluster.start_node(0)
        cluster.wait_until_ready([0])
        cli.read_text("restore", "backup", "--keep-credentials")
    with Client(cluster.endpoints[:1], cluster.admin_token) as client:
        assert not client.list_deleted_part_types()
        cluster.start_node(1)
        wait_until(lambda: client.get_part_type("door", from_quorum=True).is_retired)
        wait_until(client.list_deleted_part_types)
        assert [item.part_type_id for item in client.list_deleted_part_types()] == [deleted_id]
    with Client(cluster.endpoints[:1], issued.token) as client, pytest.raises(AuthenticationError):
        client.list_part_types()


def test_a_retraction_by_station_covers_later_resends_but_no_new_upload(cli, site):
    site.start_cluster()
    site.create_bank()
    cli.read_text("backup", "backup")
    lost = {1: site.publish_rows(1, station_id="faulty"), 2: site.publish_rows(2)}
    site.start_cluster()
    cli.read_text("restore", "backup")
    cli.read_text("contributions", "retract", "--station-id", "fau*", "--reason", "a lamp", "--yes")
    for seed, receipt in lost.items():
        site.publish_rows(seed, station_id=receipt.station_id, receipt_signature=receipt.signature)
    site.publish_rows(3, station_id="faulty")
    assert [site.has_rows(seed) for seed in (1, 2, 3)] == [False, True, True]
    assert (
        site.client.get_contribution("door", lost[1].contribution_id).retraction.reason == "a lamp"
    )


def create_orphan(site):
    """Lose an upload of the station `faulty` that a stopped node of another group still has."""
    nodes = [NodeSpec(), NodeSpec(voting=False)]
    site.start_cluster("etcd", nodes=nodes)
    site.create_bank()
    site.take_snapshot()
    receipt = site.publish_rows(1, station_id="faulty")
    site.cluster.stop_node(1)
    site.recover_snapshot()
    site.cluster.start_node(1)
    site.cluster.wait_until_ready()
    wait_until(site.client.list_orphans)
    return receipt


def test_a_retraction_by_station_covers_orphans(cli, site):
    receipt = create_orphan(site)
    cli.read_text("contributions", "retract", "--station-id", "faulty", "--reason", "r", "--yes")
    cli.read_text("orphans", "restore", "door")
    site.publish_rows(2)
    assert site.client.get_contribution("door", receipt.contribution_id).retraction
    assert not site.has_rows(1)


@pytest.mark.xfail(strict=True, raises=NotFoundError, reason="docs/known-issues.md: orphans")
def test_an_orphan_returns_to_the_ledger_without_an_operator(site):
    receipt = create_orphan(site)
    site.publish_rows(2)
    site.client.get_contribution("door", receipt.contribution_id)


def test_a_creation_with_an_id_discards_no_policy_or_evaluation_part(cli, site, create_rows):
    site.start_cluster()
    for name in "door", "hood":
        site.client.create_part_type(name, 16, 1000)
    site.client.set_promotion_policy("door", "manual")
    site.client.add_evaluation_part("hood", create_rows(5, 1), part_id="p", label="good")
    for name in "door", "hood":
        options = "--dimension", 16, "--part-type-id", f"{name}@1-00000000"
        error = cli.read_error("part-type", "create", name, *options)
        assert "has a policy, evaluation parts or defects" in error


def test_the_warning_has_the_clusters_time(cli, site, monkeypatch):
    site.start_cluster()
    site.create_bank()
    with monkeypatch.context() as patch:
        patch.setattr(backup_pass, "time", type("FastClock", (), {"time": lambda: 4e9}))
        cli.read_text("backup", "backup")
    site.start_cluster()
    result = cli.run_command("restore", "backup")
    assert "lacks the retractions after 20" in result.error_output
    assert "after 2096" not in result.error_output


def test_two_restores_of_a_backup_use_distant_version_numbers(cli, site):
    site.start_cluster()
    site.create_bank()
    cli.read_text("backup", "backup")
    versions = []
    for _ in range(2):
        site.start_cluster()
        cli.read_text("restore", "backup")
        versions.append(site.client.get_manifest("door").version)
    assert versions[1] - versions[0] >= 3_000_000


def test_a_recovery_waits_until_its_killed_node_has_exited(cli, site, monkeypatch):
    def release_and_sleep(seconds):
        lock.close()
        sleep(seconds)

    site.start_cluster()
    site.create_bank()
    site.cluster.kill_node(0)
    sleep = time.sleep
    with contextlib.ExitStack() as lock:
        lock.enter_context(lock_directory(site.cluster.get_data_directory(0), "node"))
        monkeypatch.setattr("refbank.deployment.stopped_nodes.sleep", release_and_sleep)
        site.recover_cluster()
    assert site.has_rows(0)


def test_a_refused_backup_does_not_hide_the_decisions_after_a_restore(cli, site):
    site.start_cluster()
    site.create_bank()
    receipt = site.publish_rows(1)
    cli.read_text("backup", "backup")
    site.start_cluster()
    cli.read_error("backup", "backup")
    cli.read_text("restore", "backup")
    reply = site.client.retract_contribution("door", receipt.contribution_id, reason="a crack")
    assert reply.is_backed_up is False


def test_corrupt_patches_of_an_evaluation_part_are_an_error(cli, site, create_rows):
    site.start_cluster()
    part_type_id = site.create_bank()
    site.client.add_evaluation_part("door", create_rows(5, 1), part_id="p", label="good")
    (digest,) = site.client.list_records("door").blobs
    cli.read_text("backup", "backup")
    site.client.delete_part_type("door")
    (path,) = Path("backup").rglob(digest)
    path.write_bytes(b"corrupt")
    assert digest in cli.read_error("backup", "backup", "--verify")
    site.start_cluster()
    result = cli.run_command("restore", "backup", "--undelete", part_type_id)
    assert result.exit_code == 1 and "are missing or corrupt" in result.error_output
    site.client.remove_evaluation_part("door", "p", reason="its patches are lost")
    cli.read_text("restore", "backup", "--undelete", part_type_id)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no station keeps a signed deletion")
def test_a_deletion_that_only_clients_have_seen_survives_a_restore(cli, site):
    site.start_cluster()
    cli.read_text("backup", "backup")
    site.create_bank()
    site.client.delete_part_type("door")
    site.start_cluster()
    cli.read_text("restore", "backup")
    assert site.client.list_deleted_part_types()


def test_a_recovery_keeps_an_unused_enrollment_and_a_known_use(cli, site):
    def enroll_station(issued, directory):
        site.client.list_credentials()  # It waits for the quorum, and the command does not.
        return cli.run_command(
            "credential", "enroll", issued["url"], issued["code"], "-o", directory
        )

    site.start_cluster("etcd")
    used, unused = (cli.read_json("credential", "create", name, "--enroll") for name in "ab")
    site.take_snapshot()
    assert enroll_station(used, "first").exit_code == 0
    cli.read_text("backup", "backup")
    site.recover_snapshot()
    cli.read_text("restore", "backup", "--decisions-only")
    assert "used" in enroll_station(used, "second").get_error_line()
    assert enroll_station(unused, "third").exit_code == 0


def test_a_restore_names_the_old_disks_that_alone_can_have_a_decision(cli, site):
    site.start_cluster(nodes=[NodeSpec()] * 3)
    site.create_bank()
    receipt = site.publish_rows(1)
    cli.read_text("backup", "backup")
    site.wait_for_catalog(lambda catalog: "door" in catalog.part_types)
    site.cluster.stop_node(0)
    site.client.retract_contribution("door", receipt.contribution_id, reason="a crack")
    site.start_cluster()
    result = cli.run_command("restore", "backup", *OLD_DISK)
    assert result.exit_code == 1 and "node-1, node-2 alone can have" in result.error_output
    options = [f"--old-data-directory=cluster-0/nodes/node-{index}/data" for index in (0, 1, 2)]
    cli.read_text("restore", "backup", *options)
    assert not site.has_rows(1)
