"""The audit log, the reviewer role, and what confirmed records survive."""

import subprocess
import sys
import time
from pathlib import Path

import msgspec
import pytest

from refbank import errors
from refbank.banks.backup_decisions import read_backup
from refbank.protocol.connection import format_path
from refbank.protocol.records import AuditedAction, LedgerRecord, create_audit_record
from refbank.protocol.withdrawals import RowSelection
from refbank.server.cluster.catalog import CATALOG_FILE_NAME, Catalog
from refbank.storage.directories import LocalDirectory
from refbank.testing import LocalCluster, NodeSpec
from refbank.testing.waiting import wait_until

from .test_recovery_commands import recover_without_second_disk, recover_without_sqlite_file

LIMIT = {"timeout_seconds": 180}


def publish_rows(client, name, rows, sequence):
    receipt = client.submit_contribution(
        name, rows, station_id="s1", sequence=sequence, skip_review=True, reason="import", **LIMIT
    )
    client.wait_until_published(receipt)
    return receipt.contribution_id


def hold_upload(client, name, rows, station_id):
    with pytest.raises(errors.HeldForReviewError) as held:
        client.submit_contribution(name, 1000 * rows, station_id=station_id, sequence=1)
    return held.value.contribution_id


def list_decisions(entries):
    return [(entry.action, entry.author, entry.reason) for entry in entries]


def test_each_decision_has_its_author_time_and_reason_also_after_the_deletion(
    admin_cli, admin_client, shared_cluster, empty_part_type, create_rows
):
    name, started_at = empty_part_type, time.time()
    ids = [publish_rows(admin_client, name, create_rows(100, seed), seed) for seed in (1, 2, 3)]
    held_ids = [hold_upload(admin_client, name, create_rows(100, i), f"s{i}") for i in (4, 5)]
    issued = admin_client.create_credential("reviewer", "ada", part_types=[name], reason="hired")
    reviewer = shared_cluster.create_client(issued.token)
    reviewer.reject_contribution(name, held_ids[0], reason="a dirty lens")
    for _ in range(2):
        reviewer.approve_contribution(name, held_ids[1], reason="a new\tvariant")
        reviewer.retract_contribution(name, ids[0], reason="cracks")
    rows = RowSelection(contribution_id=ids[1], row_indices=(7,))
    reviewer.withdraw_rows(name, [rows], reason="a scratch")
    for _ in range(2):
        admin_cli.read_text("part-type", "resize", name, "--capacity", 500, "--reason", "memory")
    assert publish_rows(admin_client, name, create_rows(100, 3), 3) == ids[2]  # a repetition
    expected = [
        *[("skipped_review", "admin", "import")] * 3,
        ("rejection", "ada", "a dirty lens"),
        ("approval", "ada", "a new\tvariant"),
        ("retraction", "ada", "cracks"),
        ("withdrawal", "ada", "a scratch"),
        ("resize", "admin", "memory"),
    ]
    entries = reviewer.list_audit_entries()
    assert list_decisions(entries) == expected
    assert entries[3].description == f"contribution_id={held_ids[0]} of station_id=s4"
    assert entries[-1].description == "capacity from 1000 to 500"
    assert all(started_at <= e.created_at <= time.time() and e.part_type == name for e in entries)
    selected = reviewer.list_audit_entries(name, since=entries[4].created_at, author="ada")
    assert selected == entries[4:7]

    admin_cli.read_text("credential", "revoke", issued.credential.credential_id, "--reason", "left")
    admin_cli.read_text("part-type", "delete", name, "--yes", "--reason", "end of life")
    deletion = ("deletion", "admin", "end of life")
    assert list_decisions(admin_client.list_audit_entries(name)) == [*expected, deletion]
    assert list_decisions(admin_client.list_audit_entries(since=started_at)) == [
        *expected[:3],
        ("credential", "admin", "hired"),
        *expected[3:],
        ("revocation", "admin", "left"),
        deletion,
    ]
    assert "a new\\tvariant" in admin_cli.read_text("audit", name, "--action", "approval")
    assert "does not exist" in admin_cli.read_error("audit", "mistyped")
    reader = shared_cluster.create_client(admin_client.create_credential("reader", "bob").token)
    assert reader.list_audit_entries(action="credential") == []


def test_member_changes_are_recorded_once(admin_cli, admin_client, shared_cluster):
    index = shared_cluster.add_node_bundle(NodeSpec(storage=False))
    member = shared_cluster.members[index]
    for _ in range(2):
        admin_client.add_member(member, reason="a new plant")
    for _ in range(2):
        admin_client.remove_member(member.node_id, reason="closed")
    entries = admin_client.list_audit_entries(action="membership")
    assert [(e.description.split()[:2], e.author, e.reason) for e in entries] == [
        (["added", f"node_id={member.node_id}"], "admin", "a new plant"),
        (["removed", f"node_id={member.node_id}"], "admin", "closed"),
    ]


def test_a_reviewer_does_not_administer_or_leave_its_part_types(
    admin_client, shared_cluster, empty_part_type, published_bank, create_rows
):
    name, other = empty_part_type, published_bank.name
    token = admin_client.create_credential("reviewer", "eve", part_types=[name]).token
    reviewer, rows = shared_cluster.create_client(token), create_rows(4, 1)
    reviewer.add_evaluation_part(name, rows, part_id="a", label="good")
    for call in (
        lambda: reviewer.create_credential("admin", "eve"),
        lambda: reviewer.list_credentials(),
        lambda: reviewer.resize_part_type(name, 10),
        lambda: reviewer.delete_part_type(name),
        lambda: reviewer.submit_contribution(name, rows, station_id="s1", sequence=1),
        lambda: reviewer.list_records(name),
        lambda: reviewer.retract_contribution(
            other, published_bank.receipt.contribution_id, reason="r"
        ),
        lambda: reviewer.add_evaluation_part(other, rows, part_id="a", label="good"),
        lambda: reviewer.list_audit_entries(other),
    ):
        with pytest.raises(errors.AuthenticationError):
            call()


def add_records(client, create_rows, seed):
    """Add records of each kind, one of which replaces an earlier one."""
    for suffix, label in (("good", "good"), ("crack", "defective"), ("removed", "good")):
        patches = create_rows(6, 10 * seed + len(suffix))
        client.add_evaluation_part("door", patches, part_id=f"{seed}-{suffix}", label=label)
    client.remove_evaluation_part("door", f"{seed}-removed", reason=f"blurred {seed}")
    client.renew_defect_threshold("door", "s1", threshold=seed, threshold_cap=9)
    client.register_defect("door", "s1", f"crack-{seed}", 100 * create_rows(3, seed))
    client.create_credential("reader", f"reader-{seed}", reason="audits")


def read_records(client):
    """The scores show that the patches are there."""
    return (
        client.list_evaluation_parts("door", **LIMIT),
        client.evaluate_version("door", 1).parts,
        client.list_registered_defects("door", **LIMIT),
        client.list_audit_entries(**LIMIT),
    )


def add_published_and_pending_records(client, create_rows):
    add_records(client, create_rows, 1)
    publish_rows(client, "door", create_rows(100, 1), 1)
    add_records(client, create_rows, 2)
    return read_records(client)


@pytest.mark.parametrize("is_following", [False, True])
def test_a_restore_keeps_the_records(cli, create_rows, monkeypatch, is_following):
    with LocalCluster(Path("old").absolute(), 1) as cluster:
        client, config = cluster.create_client(), ("--config", cluster.client_config_path)
        client.create_part_type("door", 16, 1000)
        if is_following:
            command = [sys.executable, "-m", "refbank", "backup", "backup", "--follow", *config]
            with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as follower:
                try:
                    assert follower.stdout.readline().startswith("Following")
                    expected = add_published_and_pending_records(client, create_rows)
                    wait_until(lambda: client.wait_until_backed_up("door"))
                    wait_until(lambda: has_version_and_credentials(Path("backup")))
                finally:
                    follower.kill()
        else:
            expected = add_published_and_pending_records(client, create_rows)
            cli.read_text("backup", "backup", *config)
            client.add_evaluation_part("door", create_rows(1, 0), part_id="later", label="good")
            assert [p.kind for p in client.get_status().problems if "back" in p.kind] == []
            assert client.wait_until_backed_up("door") is False
    with LocalCluster(Path("new").absolute(), 1) as cluster:
        cli.read_text("restore", "backup", "--config", cluster.client_config_path)
        assert read_records(cluster.create_client()) == expected
        cli.read_text("verify", "door", "--config", cluster.client_config_path)
        cli.read_text("backup", "backup", "--verify", "--config", cluster.client_config_path)


def test_a_restore_takes_newer_audit_entries_from_an_old_data_directory(cli, create_rows):
    with LocalCluster(Path("old").absolute(), 1) as cluster:
        client, directory = cluster.create_client(), cluster.get_data_directory(0)
        client.create_part_type("door", 16, 1000)
        cli.read_text("backup", "backup", "--config", cluster.client_config_path)
        expected = add_published_and_pending_records(client, create_rows)[-1]
    with LocalCluster(Path("new").absolute(), 1) as cluster:
        config = cluster.client_config_path
        cli.read_text("restore", "backup", "--old-data-directory", directory, "--config", config)
        assert cluster.create_client().list_audit_entries() == expected


def has_version_and_credentials(directory):
    try:
        index = read_backup(LocalDirectory(directory))
    except errors.InvalidInputError:  # A pass has deleted a decision file meanwhile.
        return False
    return index.entries[0].version == 1 and len(index.records) == 2


def read_recovered_records(client):
    """Omit the entry of the recovery itself, which must be the last."""
    *records, entries = read_records(client)
    assert entries.pop().action == "recovery"
    return *records, entries


def test_a_recovery_without_the_metadata_store_keeps_the_records(cli, create_rows):
    with LocalCluster("refbank-cluster", 1) as cluster:
        client = cluster.create_client()
        client.create_part_type("door", 16, 1000)
        expected = add_published_and_pending_records(client, create_rows)
        recover_without_sqlite_file(cli, cluster)
        wait_until(lambda: read_recovered_records(client) == expected)
        assert client.list_orphans() == []


def test_a_returning_node_brings_back_the_records_that_a_recovery_lost(cli, create_rows):
    with LocalCluster("refbank-cluster", 3, "etcd") as cluster:
        client = cluster.create_client()
        client.create_part_type("door", 16, 1000)
        publish_rows(client, "door", create_rows(100, 1), 1)
        catalog_path = cluster.get_data_directory(0) / CATALOG_FILE_NAME
        wait_until(lambda: "door" in Catalog(catalog_path, ()).heads)
        cluster.stop_node(0)
        add_records(client, create_rows, 1)
        expected = read_records(client)
        recover_without_second_disk(cli, cluster)
        wait_until(lambda: has_parts(client) and read_recovered_records(client) == expected)


def has_parts(client):
    return len(client.list_evaluation_parts("door", **LIMIT)) == 2


def post_records(client, path, records):
    future = client.submit_call(lambda c: c._request("POST", path, int, 180, message=records))
    assert future.result() == len(records)


def test_a_deletion_keeps_every_entry_also_of_the_names_earlier_part_type(
    admin_client, empty_part_type, create_rows
):
    name, fields = empty_part_type, {"author": "ada", "reason": None}
    records = [create_audit_record("approval", description=str(i), **fields) for i in range(1050)]
    post_records(admin_client, format_path(name, "records"), records)
    for reason in ("first", "second"):  # Both retractions have one ID.
        contribution_id = publish_rows(admin_client, name, create_rows(100, 1), 1)
        admin_client.retract_contribution(name, contribution_id, reason=reason)
        entries = admin_client.list_audit_entries(name)
        dimension = admin_client.get_part_type(name).dimension
        admin_client.delete_part_type(name, **LIMIT)
        assert admin_client.list_audit_entries(name)[:-1] == entries
        admin_client.create_part_type(name, dimension)
    assert [entry.reason for entry in entries if entry.action == "retraction"] == [
        "first",
        "second",
    ]


def test_a_deletion_without_its_storage_group_needs_an_option(tmp_path):
    with LocalCluster(tmp_path, nodes=[NodeSpec(), NodeSpec(group="b", voting=False)]) as cluster:
        client = cluster.create_client()
        client.create_part_type("door", 8, group="b")
        cluster.kill_node(1)
        wait_until(lambda: not all(node.admitted for node in client.get_status().nodes))
        with pytest.raises(errors.UnavailableError, match="discard-audit-entries"):
            client.delete_part_type("door", timeout_seconds=10)
        assert client.get_part_type("door", from_quorum=True)
        assert client.delete_part_type("door", discard_audit_entries=True, **LIMIT).name == "door"


def test_an_imported_record_replaces_no_entry(admin_client, empty_part_type, create_rows):
    name = empty_part_type
    contribution_id = publish_rows(admin_client, name, create_rows(100, 1), 1)
    admin_client.retract_contribution(name, contribution_id, reason="a mistake")
    admin_client.resize_part_type(name, 500)
    _, retraction, resize = entries = admin_client.list_audit_entries(name)
    audit = AuditedAction(action="approval", description="routine")
    forged = LedgerRecord(record_id=retraction.entry_id, author="eve", created_at=1, audit=audit)
    post_records(admin_client, format_path(name, "records"), [forged])
    forged = msgspec.structs.replace(forged, record_id=resize.entry_id, key=f"part-type/{name}")
    post_records(admin_client, "/v1/records", [forged])
    assert admin_client.list_audit_entries(name) == entries
    post_records(admin_client, format_path(name, "records"), [forged])
    admin_client.delete_part_type(name, **LIMIT)
    assert set(entries) < set(admin_client.list_audit_entries(name))
