"""Backups to a real S3 server on the loopback interface."""

import json
import os
import secrets
import shutil
import signal
import sys
import tarfile
from pathlib import Path
from types import SimpleNamespace

import boto3
import numpy as np
import pytest

from refbank.banks import packing
from refbank.banks.backup import (
    INDEX_COPY_NAME,
    INDEX_NAME,
    list_entry_blobs,
    lock_backup,
    open_backup_blobs,
    read_all_removals,
    read_backup_index,
)
from refbank.banks.backup_decisions import has_follower, lock_for_following, read_backup
from refbank.cli import backup_pass
from refbank.cli.backup import open_backup_directory
from refbank.errors import ConflictError
from refbank.failpoints import FAILPOINT_DIRECTORY_VARIABLE
from refbank.storage.packs import Packs
from refbank.storage.s3 import bucket, leases
from refbank.testing import LocalCluster
from refbank.testing.backup_follower import run_backup_follower
from refbank.testing.s3_server import S3Server
from refbank.testing.waiting import wait_until


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    if shutil.which("minio") is None:
        end_test = pytest.fail if os.environ.get("REFBANK_REQUIRE_FAULT_TOOLS") else pytest.skip
        end_test("needs minio; run `make minio`, and add .tools/bin to PATH")
    server = S3Server(tmp_path_factory.mktemp("s3"))
    try:
        server.start_server()
        yield server
    finally:
        server.close()


@pytest.fixture(autouse=True)
def target(server, monkeypatch):
    """A prefix in a new bucket. No variable of the user's can lead a request to another host."""
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    for name, value in server.environment.items():
        monkeypatch.setenv(name, value)
    client, name = boto3.session.Session().client("s3"), f"bucket-{secrets.token_hex(4)}"
    client.create_bucket(Bucket=name)
    return SimpleNamespace(url=f"s3://{name}/plant 1/backup", bucket=bucket.Bucket(name))


@pytest.fixture
def cluster(cli, monkeypatch):
    with LocalCluster(Path("old").absolute(), 1) as cluster:
        monkeypatch.setenv("REFBANK_CONFIG", str(cluster.client_config_path))
        yield cluster


@pytest.fixture
def publish_rows(create_rows):
    def publish_seed(client, name, seed):
        """Return the ID of the contribution `create_rows(100, seed)`."""
        client.create_part_type(name, 16, 5000)
        receipt = client.submit_contribution(
            name, create_rows(100, seed), station_id="s", sequence=seed, skip_review=True
        )
        client.wait_until_published(receipt)
        return receipt.contribution_id

    return publish_seed


def list_keys(target):
    return list(target.bucket.list_objects("", is_recursive=True))


def test_a_backup_is_packed_repaired_pruned_and_restored(
    cli, cluster, target, publish_rows, create_rows, monkeypatch
):
    client = cluster.create_client()
    monkeypatch.setattr(packing, "MAX_PACK_BYTES", 10_000)
    publish_rows(client, "door", 1), publish_rows(client, "deleted", 1)
    cli.read_text("backup", target.url)
    publish_rows(client, "door", 2), publish_rows(client, "door", 3)
    client.add_evaluation_part("door", create_rows(5, 9), part_id="good-1", label="good")
    client.delete_part_type("deleted")
    cli.read_text("backup", target.url, "--prune-deleted")
    assert not [key for key in list_keys(target) if "deleted" in key]
    pack_key = next(key for key in list_keys(target) if key.endswith(".pack"))
    content = target.bucket.read_object(pack_key).content
    target.bucket.write_object(pack_key, content[:-1] + bytes([content[-1] ^ 0xFF]))
    target.bucket.write_object(f"plant 1/backup/{INDEX_NAME}", b"corrupt")

    with LocalCluster("new", 1) as restored:
        new_client = restored.create_client()
        arguments = ("restore", target.url, "--config", restored.client_config_path)
        warning, error = cli.run_command(*arguments).error_output.splitlines()
        assert f"using {INDEX_COPY_NAME}" in warning
        assert f"in {target.url}/part-types/door" in error and "missing or corrupt" in error
        cli.read_text("backup", target.url, "--verify")
        assert not [key for key in list_keys(target) if key.endswith(".damaged")]
        with monkeypatch.context() as patch:
            usage = SimpleNamespace(free=0)
            patch.setattr(shutil, "disk_usage", lambda _: usage)
            assert "set TMPDIR" in cli.read_error(*arguments)
        assert new_client.list_part_types() == []

        result = cli.run_command(*arguments)
        assert result.exit_code == 0 and "recomputes" not in result.error_output
        assert "patches of" not in result.error_output
        np.testing.assert_array_equal(
            new_client.export_vectors("door"), client.export_vectors("door")
        )
        assert new_client.list_evaluation_parts("door") == client.list_evaluation_parts("door")
    assert sorted(path.name for path in Path().iterdir()) == ["new", "old"]


def test_a_follower_confirms_only_stored_decisions_and_outlasts_an_outage(
    cli, cluster, server, target, publish_rows, create_rows, monkeypatch
):
    def retract_contribution(index):
        return client.retract_contribution("door", ids[index], reason="a crack").is_backed_up

    client, directory = cluster.create_client(), open_backup_directory(target.url)
    ids = [publish_rows(client, "door", seed) for seed in (1, 2, 3)]
    environment = os.environ | {FAILPOINT_DIRECTORY_VARIABLE: os.getcwd()}
    with run_backup_follower(target.url, cluster.client_config_path, environment) as follower:
        server.kill_server()
        try:
            assert retract_contribution(0) is False
        finally:
            server.start_server()
        wait_until(lambda: retract_contribution(0))
        version = client.wait_until_retracted("door", ids[0])
        wait_until(lambda: read_backup_index(directory).entries[0].version == version)

        Path("backup-before-index.kill").touch()
        publish_rows(client, "door", 4)
        assert follower.wait(180) == -signal.SIGKILL
    (entry,) = read_backup(directory).entries
    list_entry_blobs(directory, entry, verify=True)
    with run_backup_follower(target.url, cluster.client_config_path):  # once the leases expire
        wait_until(lambda: retract_contribution(1))
    (entry,) = read_backup(directory).entries
    assert {item.target for item in read_all_removals(directory, entry)} == set(ids[:2])

    monkeypatch.setattr(leases, "EXPIRY_SECONDS", 0)
    with LocalCluster("new", 1) as restored:
        cli.read_text("restore", target.url, "--config", restored.client_config_path)
        expected = np.concatenate([create_rows(100, 3), create_rows(100, 4)])
        np.testing.assert_array_equal(restored.create_client().export_vectors("door"), expected)


@pytest.mark.parametrize("failpoint", ["backup-before-index", "backup-after-index"])
def test_a_paused_writer_does_not_damage_its_successors_backup(
    cli, cluster, target, publish_rows, monkeypatch, failpoint
):
    """The first writer does not notice that it has lost the lease, as if it had just checked."""

    def run_successor(name):
        if name == failpoint and not successor_indexes:
            successor_indexes.append(None)
            publish_rows(client, "door", 3)
            with lock_backup(directory):
                successor = backup_pass.BackupPass(client, directory, cluster.client_config_path)
                successor_indexes.append(successor.update_backup())

    client, directory = cluster.create_client(), open_backup_directory(target.url)
    successor_indexes = []
    publish_rows(client, "door", 1)
    cli.read_text("backup", target.url)
    publish_rows(client, "door", 2)
    monkeypatch.setattr(leases, "EXPIRY_SECONDS", 0)
    monkeypatch.setattr(leases, "_RENEWAL_INTERVAL_SECONDS", 3600)
    monkeypatch.setattr(leases.WriterLease, "check_validity", lambda _: None)
    monkeypatch.setattr(backup_pass, "trigger_failpoint", run_successor)
    result = cli.run_command("backup", target.url)
    assert ("another writer" in result.error_output) == (failpoint == "backup-before-index")
    index = read_backup_index(directory)
    assert index == successor_indexes[-1]
    assert directory.read_checked_file(INDEX_COPY_NAME) == directory.read_checked_file(INDEX_NAME)
    _, recomputable = list_entry_blobs(directory, index.entries[0], verify=True)
    assert set(recomputable) == set(client.get_manifest("door").list_recomputable_blobs())


def test_a_backup_of_an_earlier_release_is_restored_with_read_access(cli, target, monkeypatch):
    with tarfile.open(Path(__file__).parents[1] / "compatibility" / "0.5.0.tar.xz") as archive:
        files = {m.name: archive.extractfile(m).read() for m in archive if m.isfile()}
    for name, content in files.items():
        target.bucket.write_object(f"plant 1/{name.removeprefix('./')}", content)
    expected = json.loads(target.bucket.read_object("plant 1/expected.json").content)
    statement = {
        "Effect": "Allow",
        "Action": ["s3:GetObject", "s3:ListBucket"],
        "Resource": "arn:aws:s3:::*",
    }
    client = boto3.session.Session().client("sts", "us-east-1", endpoint_url=target.bucket.endpoint)
    credentials = client.assume_role(
        RoleArn="arn:minio:iam:::role/reader",
        RoleSessionName="reader",
        Policy=json.dumps({"Version": "2012-10-17", "Statement": [statement]}),
    )["Credentials"]
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", credentials["AccessKeyId"])
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", credentials["SecretAccessKey"])
    monkeypatch.setenv("AWS_SESSION_TOKEN", credentials["SessionToken"])
    with LocalCluster("new", 1) as cluster:
        arguments = (target.url, "--config", cluster.client_config_path)
        cli.read_text("restore", *arguments)
        assert "lack the permission" in cli.read_error("backup", *arguments)
        result = cluster.create_client().score_patches(
            "panel", expected["patches"], version=expected["version"]
        )
    assert result.digest == expected["digest"]
    np.testing.assert_allclose(result.distances, expected["distances"], rtol=1e-6)


def test_a_writer_excludes_all_and_restores_share_the_lock(target, monkeypatch):
    monkeypatch.setattr(leases, "_RENEWAL_INTERVAL_SECONDS", 0.2)
    monkeypatch.setattr(leases, "EXPIRY_SECONDS", 600)
    first, second = (open_backup_directory(target.url) for _ in range(2))
    for is_first_shared, is_second_shared in ((False, False), (False, True), (True, False)):
        with (
            lock_backup(first, is_shared=is_first_shared),
            pytest.raises(ConflictError, match=f"another backup or restore is using {target.url}"),
            lock_backup(second, is_shared=is_second_shared),
        ):
            pass
    with lock_backup(first, is_shared=True), lock_backup(second, is_shared=True):
        pass
    with lock_for_following(first) as expected_id, lock_backup(second):
        assert has_follower(second)
    assert not has_follower(second)
    with lock_for_following(second) as follower_id:
        assert follower_id == expected_id


def test_a_writer_keeps_an_expired_lease_until_another_takes_it(target, monkeypatch):
    for name, value in (("EXPIRY", 0), ("_VALIDITY", 0), ("_RENEWAL_INTERVAL", 3600)):
        monkeypatch.setattr(leases, f"{name}_SECONDS", value)
    first, second = (open_backup_directory(target.url) for _ in range(2))
    with lock_backup(first):
        digest = (blobs := open_backup_blobs(first, "door")).write([b"kept"])
        with lock_backup(second):
            for write in (lambda: blobs.write([b"new"]), lambda: blobs.delete(digest)):
                with pytest.raises(ConflictError):
                    write()
    assert open_backup_blobs(second, "door").list_digests() == [digest]


@pytest.mark.timeout(180)
def test_a_pack_that_is_deleted_after_the_listing_counts_as_absent(target):
    blobs = open_backup_blobs(open_backup_directory(target.url), "door")
    packing.write_pack(blobs, {(digest := blobs.write([b"content"])): 7})
    packs = open_backup_directory(f"{target.url}/part-types/door/blobs/packs").cache_listings()
    assert len(list(packs.iterate_names())) == 1
    blobs.files.delete_directory()
    assert Packs(packs).open_blob(digest) is None


def test_a_conditional_write_can_be_repeated_after_a_lost_response(target):
    etag = target.bucket.replace_object("key", b"first", None)
    assert target.bucket.replace_object("key", b"first", None) == etag
    with pytest.raises(bucket.PreconditionError):
        target.bucket.replace_object("key", b"second", None)


def test_a_server_without_conditional_writes_is_refused(target, monkeypatch):
    def ignore_condition(self, key, content, expected_etag, **options):
        return self.write_object(key, content)

    monkeypatch.setattr(bucket.Bucket, "replace_object", ignore_condition)
    directory = open_backup_directory(target.url)
    with pytest.raises(OSError, match="ignores If-Match"), lock_backup(directory):
        pass


def test_a_large_blob_is_transferred_in_parts(target):
    content = np.random.default_rng(0).bytes(bucket._PART_BYTES + 1)
    digest = open_backup_blobs(open_backup_directory(target.url), "door").write([content])
    blobs = open_backup_blobs(open_backup_directory(target.url), "door")
    assert blobs.verify(digest) and blobs.read(digest) == content
    with open_backup_directory(target.url).open_local_copy("part-types/door/blobs") as copy:
        assert open_backup_blobs(copy, "door").verify(digest)
    assert not copy.path.exists()
    blobs.delete(digest)
    assert list_keys(target) == []


@pytest.mark.parametrize("arguments", [("backup",), ("backup", "--follow"), ("restore",)])
@pytest.mark.parametrize(
    ("variables", "expected"),
    [
        ({"AWS_SECRET_ACCESS_KEY": "hidden"}, "the credentials are wrong"),
        ({"AWS_ACCESS_KEY_ID": "unknown"}, "the credentials are wrong"),
        ({"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": ""}, "there are no credentials"),
        ({"AWS_SESSION_TOKEN": "hidden\nline"}, "the credentials"),
        ({"AWS_PROFILE": "absent"}, "profile (absent) could not be found"),
        ({"AWS_ENDPOINT_URL": "user:hidden@127.0.0.1"}, "invalid S3 endpoint"),
    ],
)
def test_a_wrong_setting_is_named(cli, server, target, monkeypatch, arguments, variables, expected):
    for name, value in variables.items():
        monkeypatch.setenv(name, value)
    error = cli.read_error(*arguments, target.url)
    assert expected in error
    assert "hidden" not in error and server.environment["AWS_SECRET_ACCESS_KEY"] not in error


def test_an_unreachable_endpoint_is_named(cli, target, tmp_path, monkeypatch):
    stopped = S3Server(tmp_path)  # It only reserves a port.
    endpoint = stopped.environment["AWS_ENDPOINT_URL"]
    monkeypatch.setenv("AWS_ENDPOINT_URL", endpoint.replace("//", "//user:hidden@"))
    error = cli.read_error("backup", target.url)
    stopped.close()
    assert f"{endpoint} (AWS_ENDPOINT_URL) is unreachable" in error and "hidden" not in error


@pytest.mark.parametrize(
    ("url", "expected"),
    [
        ("s3://absent/backup", "the bucket does not exist"),
        ("s3://127.0.0.1:9000/bucket", "AWS_ENDPOINT_URL"),
        ("s3://key:hidden/part@bucket/backup", "AWS_SECRET_ACCESS_KEY"),
        ("s3://bucket/backup?secret=hidden", "expected s3://BUCKET/PREFIX"),
        ("s3://bucket/a/../b", "expected s3://BUCKET/PREFIX"),
        ("s3://", "expected s3://BUCKET/PREFIX"),
    ],
)
def test_a_wrong_url_is_refused(cli, url, expected):
    error = cli.read_error("backup", url)
    assert expected in error and "hidden" not in error
    assert list(Path().iterdir()) == []


def test_a_restore_writes_nothing_to_a_mistyped_prefix(cli, target):
    assert f"{target.url}/{INDEX_NAME} is missing" in cli.read_error("restore", target.url)
    assert list_keys(target) == []


def test_the_missing_extra_is_named(cli, target, monkeypatch):
    for name in [name for name in sys.modules if name.startswith("refbank.storage.s3.")]:
        monkeypatch.delitem(sys.modules, name)
    monkeypatch.setitem(sys.modules, "boto3", None)
    assert "the extra [s3]" in cli.read_error("backup", target.url)
