"""Orphans stay within the operator's reach, and the commands for them can be repeated."""

import shutil

import pytest

from refbank.banks.store import PartTypeStore
from refbank.protocol.records import LedgerRecord
from refbank.protocol.withdrawals import RowSelection
from refbank.server.archive.entry_copies import EntryCopies, read_all_copies
from refbank.server.cluster.audit_records import Attribution
from refbank.server.ledger.tail import get_contribution_id
from refbank.testing import LocalCluster, NodeSpec
from refbank.testing.directories import find_part_type_directory
from refbank.testing.waiting import wait_until

from .test_audit_log import post_records

pytestmark = pytest.mark.timeout(900)

LIMIT = {"timeout_seconds": 240}
UPLOAD = {"skip_review": True, **LIMIT}


def omit_records(entries):
    """No discard deletes the audit entries of `skip_review`."""
    return [entry for entry in entries if not isinstance(entry, LedgerRecord)]


@pytest.fixture
def cluster(cli):
    """Three voters, and the stopped spare node-3."""
    nodes = [NodeSpec()] * 3 + [NodeSpec(storage=False, scoring=False)]
    overrides = {"replacement_delay_seconds": 10}
    with LocalCluster(
        "refbank-cluster", metadata="etcd", nodes=nodes, config_overrides=overrides
    ) as cluster:
        cluster.stop_node(3)
        yield cluster


def recover_from_first_node(cli, cluster):
    """Erase the disk of node-1, and leave node-2 stopped."""
    for index in (1, 2):
        cluster.stop_node(index)
    shutil.rmtree(cluster.get_data_directory(1))
    cli.read_text("cluster", "recover", "--yes", "-c", cluster.get_config_path(0))
    for index in (0, 1):
        cluster.start_node(index)


@pytest.fixture
def orphan_ids(cli, cluster, create_rows):
    """The contributions that a recovery has lost, and that only the stopped node-2 holds."""
    client = cluster.create_client()
    client.create_part_type("door", 16, 1000, **LIMIT)
    catalog_path = cluster.get_data_directory(0) / "catalog"
    wait_until(lambda: b"part-types/door" in catalog_path.read_bytes(), **LIMIT)
    cluster.stop_node(0)
    receipts = [
        client.submit_contribution(
            "door", create_rows(10, seed), station_id="s", sequence=seed, skip_review=True, **LIMIT
        )
        for seed in range(3)
    ]
    recover_from_first_node(cli, cluster)
    return [receipt.contribution_id for receipt in receipts]


def wait_until_listed(client, expected_ids):
    wait_until(
        lambda: {orphan.contribution_id for orphan in client.list_orphans()} == set(expected_ids),
        **LIMIT,
    )
    wait_until(lambda: all(node.admitted for node in client.get_status().nodes[:3]), **LIMIT)


def test_restore_and_discard_can_be_repeated(cli, cluster, orphan_ids):
    client = cluster.create_client()
    assert "start node-2" in cli.read_error("orphans", "restore", "door")
    cluster.start_node(2)
    wait_until_listed(client, orphan_ids)
    assert "no orphans with" in cli.read_error("orphans", "restore", "door", "0" * 32)
    assert "does not exist" in cli.read_error("orphans", "restore", "dor")
    assert "no discard has named" in cli.read_error("orphans", "discard", "door", "0" * 32, "--yes")
    commands = [
        ("restore", "door", orphan_ids[0]),
        ("discard", "door", orphan_ids[1], "--yes", "--reason", "defective"),
        ("restore", "door"),
    ]
    for arguments, expected_id in zip(commands, orphan_ids, strict=True):
        (orphan,) = cli.read_json("orphans", *arguments)
        assert orphan["contribution_id"] == expected_id
        assert cli.read_json("orphans", *arguments) == []
    assert cli.read_json("orphans", "discard", "door") == []
    assert client.list_orphans() == []
    (entry,) = client.list_audit_entries("door", action="orphan_discard")
    assert (entry.description, entry.reason) == (f"contribution_id={orphan_ids[1]}", "defective")


def test_a_discard_that_a_node_failure_interrupts_can_be_repeated(cli, cluster, orphan_ids):
    client = cluster.create_client()
    cluster.start_node(2)
    wait_until_listed(client, orphan_ids)
    cluster.kill_node(2)
    # The discard was recorded, and the node was killed after it had deleted the first copy.
    description = ", ".join(f"contribution_id={key}" for key in orphan_ids[:2])
    record = Attribution("admin").create_record("part-type/door", "orphan_discard", description)
    post_records(client, "/v1/records", [record])
    (directory,) = cluster.get_data_directory(2).glob("*/door@*/entries")
    copies = EntryCopies(directory.parent)
    copies.delete_entries(
        [entry for entry in copies.list_entries() if get_contribution_id(entry) == orphan_ids[0]]
    )
    command = ("orphans", "discard", "door", *orphan_ids[:2], "--yes")
    cluster.start_node(2)
    wait_until_listed(client, orphan_ids[1:])

    def discard_orphans():  # The answering node may not see node-2 as live yet.
        return (
            cli.run_command(*command).exit_code == 0
            and len(omit_records(copies.list_entries())) == 1
        )

    wait_until(discard_orphans, **LIMIT)
    wait_until_listed(client, orphan_ids[2:])
    assert list(map(get_contribution_id, omit_records(copies.list_entries()))) == orphan_ids[2:]


def test_a_second_recovery_keeps_restored_and_undecided_orphans_apart(cli, cluster, orphan_ids):
    client = cluster.create_client()
    cluster.start_node(2)
    wait_until_listed(client, orphan_ids)
    (restored,) = wait_until(
        lambda: client.restore_orphans("door", orphan_ids[:1], **LIMIT), **LIMIT
    )
    for index in (0, 1):
        cluster.stop_node(index)
    cli.read_text("cluster", "recover", "--yes", "-c", cluster.get_config_path(0))
    for index in (0, 1):
        cluster.start_node(index)
    version = client.wait_until_published(restored.receipt, **LIMIT)
    assert len(client.export_vector_ids("door", version, **LIMIT)) == 10
    wait_until_listed(client, orphan_ids[1:])


def test_a_returning_node_repeats_exactly_the_lost_removals(cli, cluster, create_rows):
    client = cluster.create_client()

    def publish_rows(seed):
        rows = create_rows(10, seed)
        receipt = client.submit_contribution("door", rows, station_id="s", sequence=seed, **UPLOAD)
        return receipt.contribution_id, client.wait_until_published(receipt, **LIMIT)

    def list_rows(seeds, start=0):
        return {bytes(row) for seed in seeds for row in create_rows(10, seed)[start:]}

    def export_rows(version=None):
        return set(map(bytes, client.export_vectors("door", version, **LIMIT)))

    client.create_part_type("door", 16, 1000, **LIMIT)
    wait_until_listed(client, [])
    cluster.stop_node(1)  # So node-0 is in the majority that stores the first two versions.
    ids = [publish_rows(seed)[0] for seed in (0, 1)]
    cluster.start_node(1)
    wait_until_listed(client, [])
    cluster.stop_node(0)
    ids += [publish_rows(seed)[0] for seed in (2, 3)]
    for retracted_id, withdrawn_id in (ids[:2], ids[2:]):
        selection = RowSelection(contribution_id=withdrawn_id, row_indices=(0, 1, 2))
        client.withdraw_rows("door", [selection], reason="defect", **LIMIT)
        client.retract_contribution("door", retracted_id, reason="defect", **LIMIT)
    recover_from_first_node(cli, cluster)
    client = cluster.create_client()
    assert export_rows(publish_rows(4)[1]) == list_rows([0, 1, 4])

    cluster.start_node(2)
    wait_until_listed(client, ids[2:])
    wait_until(lambda: {r.contribution_id for r in client.list_removals("door")} == {*ids}, **LIMIT)
    expected = list_rows([4]) | list_rows([1], 3)
    assert export_rows(publish_rows(2)[1]) == expected
    assert export_rows(publish_rows(3)[1]) == expected | list_rows([3], 3)
    wait_until_listed(client, [])
    cli.read_text("verify", "door")


def lose_part_type(cli, cluster, rows, **options):
    """Return the receipt of a lost part type's contribution, which the stopped node-2 holds."""
    client = cluster.create_client()
    wait_until(lambda: all(node.admitted for node in client.get_status().nodes[:3]), **LIMIT)
    cluster.stop_node(0)
    client.create_part_type("hood", 16, 1000, **options, **LIMIT)
    receipt = client.submit_contribution("hood", rows, station_id="s", sequence=0, **UPLOAD)
    client.wait_until_published(receipt, **LIMIT)
    recover_from_first_node(cli, cluster)
    return receipt


@pytest.mark.parametrize(
    ("is_node_stopped", "has_own_data"),
    [
        (True, False),
        (False, True),
        (True, True),
    ],
)
def test_deleting_a_recreated_part_type_keeps_the_orphans(
    cli, cluster, create_rows, is_node_stopped, has_own_data
):
    receipt = lose_part_type(cli, cluster, create_rows(10, 0))
    client, directory = (
        cluster.create_client(),
        find_part_type_directory(cluster.get_data_directory(2), "hood"),
    )
    if not is_node_stopped:
        cluster.start_node(2)
        wait_until_listed(client, [receipt.contribution_id])
    client.create_part_type("hood", 8, 1000, is_restored=True, restored_id=directory.name, **LIMIT)
    if has_own_data:
        rows = create_rows(10, 1)[:, :8].copy()
        own = client.submit_contribution("hood", rows, station_id="t", sequence=0, **UPLOAD)
        client.wait_until_published(own, **LIMIT)
    client.delete_part_type("hood", **LIMIT)
    if not is_node_stopped:
        cluster.stop_node(2)
    cluster.start_node(2)
    wait_until(lambda: {path.name for path in directory.glob("*")} <= {"orphans"}, **LIMIT)
    assert sum(path.is_file() for path in directory.glob("orphans/blobs/*")) == 1
    wait_until_listed(client, [receipt.contribution_id])

    def restore_orphan():  # The answering node may not see node-2 as live yet.
        client.restore_orphans("hood", [receipt.contribution_id])
        return not directory.exists()

    client.create_part_type("hood", 16, 1000, **LIMIT)
    wait_until(restore_orphan, **LIMIT)
    version = client.wait_until_published(receipt, **LIMIT)
    assert [record.receipt for record in client.list_contributions("hood")] == [receipt]
    assert len(client.export_vector_ids("hood", version)) == 10
    assert client.list_orphans() == []


def test_a_lost_id_of_release_0_5_does_not_follow_the_new_part_type_of_its_name(
    cli, cluster, create_rows
):
    receipt = lose_part_type(cli, cluster, create_rows(10, 0), is_restored=True, restored_id="hood")
    client, directory = cluster.create_client(), cluster.get_data_directory(2) / "part-types/hood"
    client.create_part_type("hood", 16, 1000, **LIMIT)
    own = client.submit_contribution(
        "hood", create_rows(10, 1), station_id="t", sequence=0, **UPLOAD
    )
    client.wait_until_published(own, **LIMIT)
    cluster.start_node(2)
    wait_until_listed(client, [receipt.contribution_id])
    assert PartTypeStore(directory).history.get_head() is None
    wait_until(lambda: cli.run_command("orphans", "restore", "hood").exit_code == 0, **LIMIT)
    client.wait_until_published(receipt, **LIMIT)
    assert [record.receipt for record in client.list_contributions("hood")] == [own, receipt]
    wait_until_listed(client, [])


def test_a_spare_replaces_only_a_node_without_orphans(cluster, orphan_ids):
    client = cluster.create_client()

    def is_replaced():
        return "node-2" not in [node.member.node_id for node in client.get_status(**LIMIT).nodes]

    def count_refusals():
        return cluster.get_log_path(3).read_text().count("node-2 may hold orphans")

    def check_refusal():
        wait_until(lambda: all(node.admitted for node in client.get_status().nodes[:2]), **LIMIT)
        refusal_count = count_refusals()
        cluster.start_node(3)
        wait_until(lambda: count_refusals() > refusal_count or is_replaced(), **LIMIT)
        assert not is_replaced()
        cluster.stop_node(3)
        cluster.start_node(2)
        wait_until_listed(client, orphan_ids)

    check_refusal()  # The node has been down since the recovery.
    cluster.stop_node(2)
    check_refusal()  # It has reported its orphans.
    client.restore_orphans("door", orphan_ids)
    wait_until(lambda: "has_orphans=False" in cluster.get_log_path(2).read_text(), **LIMIT)
    cluster.stop_node(2)
    cluster.start_node(3)
    wait_until(is_replaced, **LIMIT)


def test_a_spare_whose_assignment_a_recovery_lost_reports_its_orphans(cli, cluster, create_rows):
    client = cluster.create_client()

    def list_storage_ids():
        nodes = client.get_status(**LIMIT).nodes
        return {node.member.node_id for node in nodes if node.admitted and node.member.group}

    client.create_part_type("door", 16, 1000, **LIMIT)
    catalog_path = cluster.get_data_directory(0) / "catalog"
    wait_until(lambda: b"part-types/door" in catalog_path.read_bytes(), **LIMIT)
    cluster.stop_node(0)
    cluster.start_node(3)
    wait_until(lambda: list_storage_ids() == {"node-1", "node-2", "node-3"}, **LIMIT)
    cluster.stop_node(1)  # So node-3 is in the majority that stores the contribution.
    rows = create_rows(10, 0)
    receipt = client.submit_contribution("door", rows, station_id="s", sequence=0, **UPLOAD)
    for index in (2, 3):
        cluster.stop_node(index)
    for index in (1, 2):
        shutil.rmtree(cluster.get_data_directory(index))
    cli.read_text("cluster", "recover", "--yes", "-c", cluster.get_config_path(0))
    for index in range(3):
        cluster.start_node(index)
    client = cluster.create_client()
    wait_until(lambda: list_storage_ids() == {"node-0", "node-1", "node-2"}, **LIMIT)

    cluster.start_node(3)
    wait_until(lambda: len(list_storage_ids()) == 4, **LIMIT)
    wait_until_listed(client, [receipt.contribution_id])
    wait_until(lambda: client.restore_orphans("door", [receipt.contribution_id], **LIMIT), **LIMIT)
    version = client.wait_until_published(receipt, **LIMIT)
    assert set(map(bytes, client.export_vectors("door", version, **LIMIT))) == set(map(bytes, rows))


def test_orphans_of_a_node_that_was_removed_while_down_can_be_restored(cli, cluster, orphan_ids):
    client = cluster.create_client()

    def wait_until_admitted(count):
        def count_admitted():
            return sum(node.admitted for node in client.get_status(**LIMIT).nodes)

        wait_until(lambda: count_admitted() == count, **LIMIT)

    wait_until_admitted(2)
    wait_until(lambda: "node-2 cannot" in cli.run_command("orphans", "list").error_output, **LIMIT)
    try:
        result = cli.run_command("cluster", "replace-node", "node-2", "127.0.0.1")
        assert result.exit_code == 0, result.error_output
        assert "node-2 may have the only copy" in result.error_output
        wait_until_admitted(3)
        cluster.stop_node(1)
        shutil.rmtree(directory := cluster.get_data_directory(1))
        shutil.copytree(cluster.get_data_directory(2) / "part-types", directory / "part-types")
        cluster.start_node(1)
        wait_until(lambda: len(client.list_orphans(**LIMIT)) == len(orphan_ids), **LIMIT)
        restored = wait_until(lambda: client.restore_orphans("door", orphan_ids, **LIMIT), **LIMIT)
        assert [orphan.contribution_id for orphan in restored] == orphan_ids
        version = client.wait_until_published(restored[-1].receipt, **LIMIT)
        assert len(client.export_vector_ids("door", version, **LIMIT)) == 30
    finally:
        cli.read_text("cluster", "down")


def test_discarding_the_orphans_of_a_lost_part_type_keeps_its_removals(cli, cluster, create_rows):
    def publish_rows(seed):
        rows = create_rows(10, seed)
        receipt = client.submit_contribution("hood", rows, station_id="s", sequence=seed, **UPLOAD)
        return receipt.contribution_id, client.wait_until_published(receipt, **LIMIT)

    client = cluster.create_client()
    wait_until(lambda: all(node.admitted for node in client.get_status().nodes[:3]), **LIMIT)
    cluster.stop_node(0)
    lost_id = client.create_part_type("hood", 16, 1000, **LIMIT).part_type_id
    ids = [publish_rows(seed)[0] for seed in (0, 1)]
    selection = RowSelection(contribution_id=ids[0], row_indices=(0, 1, 2))
    client.withdraw_rows("hood", [selection], reason="defect", **LIMIT)
    client.retract_contribution("hood", ids[1], reason="defect", **LIMIT)
    recover_from_first_node(cli, cluster)
    cluster.start_node(2)
    wait_until_listed(client := cluster.create_client(), ids)

    def discard_orphans():  # The answering node may not see node-2 as live yet.
        client.discard_orphans("hood", ids, **LIMIT)
        return not omit_records(read_all_copies(cluster.get_data_directory(2)).entries[lost_id])

    wait_until(discard_orphans, **LIMIT)
    client.create_part_type("hood", 16, 1000, **LIMIT)
    versions = [publish_rows(seed)[1] for seed in (0, 1)]
    rows = client.export_vectors("hood", versions[-1], **LIMIT)
    assert sorted(map(bytes, rows)) == sorted(map(bytes, create_rows(10, 0)[3:]))
