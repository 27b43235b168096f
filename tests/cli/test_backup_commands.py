import errno
import functools
import shutil
import time
from pathlib import Path

import pytest

from refbank import Station
from refbank.banks.backup import list_entry_blobs, read_backup_index
from refbank.banks.store import open_blob_store, read_ledger_chunk
from refbank.cli import backup_pass
from refbank.client.restore import RestoreClient
from refbank.concurrency import run_coroutine
from refbank.errors import AuthenticationError, NotFoundError, UnavailableError
from refbank.protocol.credentials import create_credential, read_claims
from refbank.protocol.withdrawals import RowSelection
from refbank.server.cluster import keys
from refbank.storage.directories import LocalDirectory
from refbank.storage.sqlite_store import SqliteStore
from refbank.testing import LocalCluster
from refbank.testing.backup_follower import run_backup_follower
from refbank.testing.directories import find_part_type_directory
from refbank.testing.waiting import wait_until


@pytest.fixture
def publish_part_type(create_rows):
    def publish_rows(client, name, sequence=1):
        client.create_part_type(name, 16, 1000)
        rows = create_rows(50, sequence)
        receipt = client.submit_contribution(
            name, rows, station_id="s", sequence=sequence, skip_review=True
        )
        return client.get_manifest(name, client.wait_until_published(receipt))

    return publish_rows


@pytest.fixture
def old_cluster(cli, tmp_path, monkeypatch):
    """A running node. The directory `new` has a copy of its original bundle."""
    cluster = LocalCluster(tmp_path / "old", 1)
    shutil.copytree("old", "new")
    monkeypatch.setenv("REFBANK_CONFIG", str(cluster.client_config_path))
    with cluster:
        yield cluster


def test_restore_keeps_revocations_if_the_certificate_has_crlf(cli, old_cluster, publish_part_type):
    client = old_cluster.create_client()
    publish_part_type(client, "door")
    earlier, later = (client.create_credential("admin", name) for name in ("alice", "bob"))
    client.revoke_credential(earlier.credential.credential_id)
    cli.read_text("backup", "backup")
    old_cluster.close()
    for path in Path("new").rglob("ca.crt"):
        path.write_bytes(path.read_bytes().replace(b"\n", b"\r\n"))
    with LocalCluster("new") as cluster:
        arguments = ["restore", "backup", "-c", cluster.client_config_path]
        assert "--keep-credentials" in cli.read_error(*arguments)
        arguments += ["--keep-credentials", "--revoke"]
        own_id = read_claims(cluster.admin_token).credential_id
        assert "its own credential_id" in cli.read_error(*arguments, own_id)
        unlisted = create_credential("admin", "carol")
        for credential, expected in ((later.credential, "did you mean"), (unlisted, "checksum")):
            credential_id = credential.credential_id
            mistyped_id = "01"[credential_id[0] == "0"] + credential_id[1:]
            assert expected in cli.read_error(*arguments, mistyped_id)
        assert cluster.create_client().list_credentials() == [read_claims(cluster.admin_token)]
        for _ in range(2):
            cli.read_text(*arguments, later.credential.credential_id)
        entries = cluster.create_client().list_audit_entries(action="revocation")
        assert [(e.description.split()[-1], e.author, e.reason) for e in entries] == [
            ("alice", "admin", None),
            ("bob", "admin", "refbank restore --revoke"),
        ]
        for issued in (earlier, later):
            with pytest.raises(AuthenticationError, match="revoked"):
                cluster.create_client(issued.token).list_credentials()


def test_restore_with_the_old_keys_keeps_a_later_revocation(cli, old_cluster):
    client = old_cluster.create_client()
    issued = client.create_credential("admin", "alice")
    with run_backup_follower("backup", old_cluster.client_config_path):
        wait_until(lambda: client.revoke_credential(issued.credential.credential_id).is_backed_up)
    old_cluster.close()
    with LocalCluster("new") as cluster:
        cli.read_text("restore", "backup", "--keep-credentials", "-c", cluster.client_config_path)
        with pytest.raises(AuthenticationError):
            cluster.create_client(issued.token).list_credentials()


def test_restore_numbers_above_a_backup_from_a_later_clock(cli, old_cluster, publish_part_type):
    """The backup's version numbers are an hour ahead of the clocks of the restore."""
    first_version = time.time_ns() // 10**6 + 3_600_000

    async def set_first_version():
        store = SqliteStore(Path("old/metadata.sqlite").absolute())
        await store.transact(puts={keys.FIRST_VERSION: b"%d" % first_version})
        await store.close()

    run_coroutine(set_first_version())
    client = old_cluster.create_client()
    assert publish_part_type(client, "door").version >= first_version
    cli.read_text("backup", "backup")
    lost_version = max(publish_part_type(client, name, 2).version for name in ("door", "hood"))
    old_cluster.close()
    with LocalCluster("restored", 1) as cluster:
        cli.read_text("restore", "backup", "-c", cluster.client_config_path)
        client = cluster.create_client()
        assert client.get_manifest("door").version > lost_version
        assert publish_part_type(client, "hood").version > lost_version


def test_restore_gives_no_lost_vector_id_to_another_row(cli, old_cluster, publish_part_type):
    client = old_cluster.create_client()
    publish_part_type(client, "door")
    cli.read_text("backup", "backup")
    publish_part_type(client, "door", 2)
    publish_part_type(client, "hood", 2)
    lost_ids = {name: int(client.export_vector_ids(name)[-1]) for name in ("door", "hood")}
    old_cluster.close()
    for directory in ("restored", "restored-again"):
        with LocalCluster(directory, 1) as cluster:
            cli.read_text("restore", "backup", "-c", cluster.client_config_path)
            client = cluster.create_client()
            for name, lost_id in lost_ids.items():
                manifest = publish_part_type(client, name, 3)
                records = client.list_contributions(name)
                assert lost_id < records[-1].first_vector_id < 2**53
                assert manifest.vector_count == sum(r.receipt.row_count for r in records)
                with pytest.raises(NotFoundError, match=f"no vector_id={lost_id}"):
                    client.trace_vector(name, lost_id)
                lost_ids[name] = last_id = manifest.next_vector_id - 1
                assert client.trace_vector(name, last_id).receipt == records[-1].receipt


def test_a_bank_with_skipped_vector_ids_is_recomputed_and_verified(
    cli, old_cluster, publish_part_type
):
    publish_part_type(old_cluster.create_client(), "door")
    cli.read_text("backup", "backup")
    old_cluster.close()
    for sequence in (2, 3):
        with LocalCluster(f"restored-{sequence}", 1) as cluster:
            client, options = cluster.create_client(), ("-c", cluster.client_config_path)
            cli.read_text("restore", "backup", *options)
            publish_part_type(client, "door", sequence)
            record = client.list_contributions("door")[1]
            contribution_id = record.receipt.contribution_id
            rows = RowSelection(contribution_id=contribution_id, row_indices=(sequence,))
            client.withdraw_rows("door", [rows], reason="a scratch")
            client.wait_until_retracted("door", contribution_id)
            vector_ids = client.export_vector_ids("door").tolist()
            assert record.first_vector_id + sequence not in vector_ids and vector_ids[-1] > 2**32
            scores = client.score_patches("door", client.export_vectors("door"))
            assert scores.vector_ids.tolist() == vector_ids
            cli.read_text("verify", "door", *options)
            cli.read_text("backup", "backup", *options)
            checkpoint_digest = client.get_manifest("door").checkpoint[-1]
            open_blob_store(find_part_type_directory(Path("backup"), "door")).delete(
                checkpoint_digest
            )


@pytest.mark.parametrize("keeps_id", [True, False])
def test_a_station_resends_to_a_lost_part_type_that_reused_a_name(
    cli, old_cluster, create_rows, keeps_id
):
    client = old_cluster.create_client()
    client.create_part_type("door", 16)
    Station(client, "door", station_id="s0", state_directory="deleted").close()
    client.delete_part_type("door")
    cli.read_text("backup", "backup")
    lost_id = client.create_part_type("door", 16).part_type_id
    with Station(client, "door", station_id="s1", state_directory="lost") as station:
        station.add_approved_patches(create_rows(100, 0))
        (receipt,) = station.sync_contributions()
    old_cluster.close()
    with LocalCluster("restored", 1) as cluster:
        client, options = cluster.create_client(), ("-c", cluster.client_config_path)
        cli.read_text("restore", "backup", *options)
        options += ("--part-type-id", lost_id) if keeps_id else ()
        cli.read_text("part-type", "create", "door", "--dimension", 16, *options)
        cluster_id = None if keeps_id else client.fetch_cluster_identity().cluster_id
        open_station = functools.partial(Station, client, "door", adopt_cluster_id=cluster_id)
        with open_station(station_id="s1", state_directory="lost") as station:
            station.sync_contributions()
        assert (
            client.get_contribution("door", receipt.contribution_id).receipt.digest
            == receipt.digest
        )
        with pytest.raises(NotFoundError, match="was deleted"):
            open_station(station_id="s0", state_directory="deleted")


def test_a_station_of_a_part_type_deleted_after_the_backup_resends_nothing(
    cli, old_cluster, create_rows
):
    client = old_cluster.create_client()
    cli.read_text("backup", "backup")
    client.create_part_type("door", 16)
    with Station(client, "door", station_id="s1", state_directory="state") as station:
        station.add_approved_patches(create_rows(100, 0))
        station.sync_contributions()
    client.delete_part_type("door")
    old_cluster.close()
    with LocalCluster("restored", 1) as cluster:
        cli.read_text("restore", "backup", "-c", cluster.client_config_path)
        (client := cluster.create_client()).create_part_type("door", 16)
        with pytest.raises(NotFoundError, match="new state_directory"):
            Station(client, "door", station_id="s1", state_directory="state")
        assert client.list_station_changes("door", "s1", after_version=0) == []


def test_an_upload_is_refused_until_the_restore_has_loaded_its_part_type(
    cli, old_cluster, publish_part_type, create_rows, monkeypatch
):
    async def fail_head(*_):
        raise UnavailableError("interrupted")

    publish_part_type(old_cluster.create_client(), "door")
    cli.read_text("backup", "backup")
    old_cluster.close()
    with LocalCluster("restored", 1) as cluster:
        client, arguments = (
            cluster.create_client(),
            ("restore", "backup", "-c", cluster.client_config_path),
        )
        with monkeypatch.context() as patch:
            patch.setattr(RestoreClient, "restore_head", fail_head)
            assert "interrupted" in cli.read_error(*arguments)
        with pytest.raises(UnavailableError):
            client.submit_contribution(
                "door", create_rows(50, 2), station_id="s", sequence=2, timeout_seconds=2
            )
        cli.read_text(*arguments)
        publish_part_type(client, "door", 2)
        assert client.get_manifest("door").row_count == 100


def test_verify_reports_a_corrupt_copy_of_a_deleted_part_type(cli, old_cluster, publish_part_type):
    client = old_cluster.create_client()
    manifest = publish_part_type(client, "door")
    cli.read_text("backup", "backup")
    client.delete_part_type("door")
    cli.read_text("backup", "backup", "--verify")
    blobs = open_blob_store(find_part_type_directory(Path("backup"), "door"))
    (entry,) = read_ledger_chunk(blobs, manifest.ledger).entries
    blobs.get_path(entry.contribution.blob).write_bytes(b"corrupt")
    expected = publish_part_type(client, "hood")
    for _ in range(2):
        assert entry.contribution.blob in cli.read_error("backup", "backup", "--verify")
    assert [item.digest for item in read_backup_index(LocalDirectory(Path("backup"))).entries] == [
        expected.digest
    ]


@pytest.mark.parametrize("is_deletion_backed_up", [False, True])
def test_pruning_precedes_the_copying(
    cli, old_cluster, publish_part_type, monkeypatch, is_deletion_backed_up
):
    def fail_download(*_, **__):
        raise OSError(errno.ENOSPC, "No space left on device")

    client = old_cluster.create_client()
    for name in ("door", "hood"):
        publish_part_type(client, name)
    cli.read_text("backup", "backup")
    tombstone = client.delete_part_type("door")
    if is_deletion_backed_up:
        cli.read_text("backup", "backup")
    monkeypatch.setattr(backup_pass, "download_missing_blob", fail_download)
    assert "No space" in cli.read_error("backup", "backup", "--prune-deleted")
    kept_id = client.get_part_type("hood").part_type_id
    assert [path.name for path in Path("backup/part-types").iterdir()] == [kept_id]
    index = read_backup_index(LocalDirectory(Path("backup")))
    assert [entry.part_type.name for entry in index.entries] == ["hood"]
    assert (index.deleted_entries, index.tombstones) == ((), (tombstone,))


@pytest.mark.parametrize(
    ("function_name", "reuses_name", "options"),
    [
        ("has_version", False, ()),
        ("download_missing_blob", False, ("--prune-deleted",)),
        ("_read_head_and_removals", True, ("--verify",)),
    ],
)
def test_backup_completes_if_a_part_type_is_deleted_meanwhile(
    cli, old_cluster, publish_part_type, monkeypatch, function_name, reuses_name, options
):
    """The deletion precedes the backup's first call of `function_name`."""
    client, function = old_cluster.create_client(), getattr(backup_pass, function_name)
    deleted_head = publish_part_type(client, "door")
    cli.read_text("backup", "backup")
    publish_part_type(client, "door", 2)
    expected = {"hood": publish_part_type(client, "hood").digest}

    def delete_and_call(*arguments, **keywords):
        monkeypatch.setattr(backup_pass, function_name, function)
        client.delete_part_type("door")
        if reuses_name:
            expected["door"] = publish_part_type(client, "door", 3).digest
        return function(*arguments, **keywords)

    monkeypatch.setattr(backup_pass, function_name, delete_and_call)
    cli.read_text("backup", "backup", *options)
    index = read_backup_index(LocalDirectory(Path("backup")))
    assert {entry.part_type.name: entry.digest for entry in index.entries} == expected
    assert [entry.part_type for entry in index.entries] == client.list_part_types()
    assert [tombstone.name for tombstone in index.tombstones] == ["door"]
    assert [entry.digest for entry in index.deleted_entries] == [deleted_head.digest]
    for entry in (*index.entries, *index.deleted_entries):
        list_entry_blobs(LocalDirectory(Path("backup")), entry, verify=True)
