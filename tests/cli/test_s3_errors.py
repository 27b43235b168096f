"""Corrupt objects and misleading responses of a real S3 server."""

import io
import os
from types import SimpleNamespace

import numpy as np
import pytest
from botocore.awsrequest import AWSResponse
from urllib3.exceptions import ProtocolError

from refbank.banks import packing
from refbank.banks.backup import INDEX_NAME, has_backup_index, lock_backup, open_backup_blobs
from refbank.cli.backup import open_backup_directory
from refbank.errors import ConflictError
from refbank.storage.s3 import bucket, leases
from refbank.testing import LocalCluster

from .test_s3_backup import cluster, list_keys, publish_rows, server, target  # noqa: F401

# ruff: noqa: F811


class _Body(io.BytesIO):
    def stream(self, **_):
        yield self.read()


def register_handler(s3_bucket, event, handler):
    for client in (s3_bucket._client, s3_bucket._quick_client):
        client.meta.events.register(event, handler)


def inject_errors(s3_bucket, operation, status, code, count=10**6):
    """Answer the next `count` requests. Without `code`, the response has no S3 error."""
    remaining, body = iter(range(count)), f"<Error><Code>{code}</Code></Error>" if code else ""

    def answer_request(request, **_):
        response = AWSResponse(request.url, status, {}, _Body(body.encode()))
        return None if next(remaining, None) is None else response

    register_handler(s3_bucket, f"before-send.s3.{operation}", answer_request)


def corrupt_stored_object(server, target, key):
    """Flip a bit on the server's disk, which then refuses to read the object."""
    directory = server.data_directory / target.bucket.name / key
    path = max((p for p in directory.rglob("*") if p.is_file()), key=os.path.getsize)
    content = bytearray(path.read_bytes())
    content[-20] ^= 1
    path.write_bytes(content)


@pytest.mark.parametrize("corrupt_count", [1, 10**6])
def test_a_corrupt_response_causes_no_endless_repair(
    cli, cluster, target, publish_rows, monkeypatch, corrupt_count
):
    def read_corrupt_range(self, key, *arguments):
        content = read_range(self, key, *arguments)
        if key.endswith(digest):
            assert len(reads) < 20
            reads.append(key)
            return content[:-1] + b"?" if len(reads) <= corrupt_count else content
        return content

    client, reads, read_range = cluster.create_client(), [], bucket.Bucket.read_range
    publish_rows(client, "door", 1)
    digest = client.get_manifest("door").digest
    monkeypatch.setattr(bucket.Bucket, "read_range", read_corrupt_range)
    result = cli.run_command("backup", target.url)
    assert ("is corrupt after its repair" in result.error_output) == (corrupt_count > 1)
    assert result.exit_code == (corrupt_count > 1)
    assert any(key.endswith(digest) for key in list_keys(target))


@pytest.mark.parametrize("kind", ["shard", "index", "pack"])
def test_an_unreadable_object_is_treated_like_a_corrupt_file(
    cli, cluster, server, target, publish_rows, monkeypatch, kind
):
    client = cluster.create_client()
    monkeypatch.setattr(packing, "MAX_PACK_BYTES", 10_000)
    for seed in (1, 2, 3):
        publish_rows(client, "door", seed)
    cli.read_text("backup", target.url)
    shard_digests = tuple(client.get_manifest("door").list_recomputable_blobs())
    suffix = {"shard": shard_digests, "index": INDEX_NAME, "pack": ".pack"}[kind]
    key = next(key for key in list_keys(target) if key.endswith(suffix))
    content = target.bucket.read_object(key).content
    corrupt_stored_object(server, target, key)
    with pytest.raises(bucket.S3Error):
        target.bucket._read_body(key, True)

    if kind == "pack":  # It has the only copy of an upload.
        cli.read_text("backup", target.url, "--verify")
    with LocalCluster("new", 1) as restored:
        cli.read_text("restore", target.url, "--config", restored.client_config_path)
        vectors = restored.create_client().export_vectors("door")
    np.testing.assert_array_equal(vectors, client.export_vectors("door"))
    cli.read_text("backup", target.url, "--verify")
    stored = {key: target.bucket._read_body(key, True).content for key in list_keys(target)}
    assert kind != "shard" or stored[key] == content


def test_a_failing_server_makes_no_object_corrupt(target):
    for key in ("first", "second"):
        target.bucket.write_object(key, b"content")
    inject_errors(target.bucket, "GetObject", 501, "NotImplemented")
    with pytest.raises(bucket.S3Error, match="NotImplemented"):
        target.bucket.read_range("first", 0, 7)


def test_a_conditional_write_is_repeated_after_a_concurrent_one(target):
    inject_errors(target.bucket, "PutObject", 409, "ConditionalRequestConflict", 2)
    assert target.bucket.replace_object("key", b"a", None) == target.bucket.read_object("key").etag


def test_a_response_whose_body_breaks_is_repeated(target):
    def raise_error():
        raise ProtocolError("Connection broken")

    def break_body(parsed, **_):
        if next(remaining, None) is not None:
            parsed["Body"] = SimpleNamespace(read=raise_error)

    remaining = iter(range(2))
    target.bucket.write_object("key", b"content")
    register_handler(target.bucket, "after-call.s3.GetObject", break_body)
    assert target.bucket.read_range("key", 0, 7) == b"content"


@pytest.mark.parametrize(("status", "code"), [(404, None), (403, "AccessDenied")])
def test_only_the_listing_confirms_an_ambiguous_absence(target, status, code):
    directory = open_backup_directory(target.url)
    directory.write_checked_file(INDEX_NAME, b"content")
    for operation in ("GetObject", "HeadObject"):
        inject_errors(directory._bucket, operation, status, code)
    assert has_backup_index(directory) and directory.read_checked_file("absent") is None
    with pytest.raises(bucket.S3Error):
        directory.read_checked_file(INDEX_NAME)
    inject_errors(directory._bucket, "ListObjectsV2", status, code)
    with pytest.raises(bucket.S3Error):
        has_backup_index(directory)


def test_a_gateways_clock_expires_no_lease(target, monkeypatch):
    def advance_clock(parsed, **_):
        parsed["ResponseMetadata"]["HTTPHeaders"]["date"] = "Fri, 01 Jan 2100 00:00:00 GMT"

    monkeypatch.setattr(leases, "_RENEWAL_INTERVAL_SECONDS", 0.2)
    monkeypatch.setattr(leases, "EXPIRY_SECONDS", 600)
    first, second = (open_backup_directory(target.url) for _ in range(2))
    register_handler(second._bucket, "after-call.s3.GetObject", advance_clock)
    with lock_backup(first), pytest.raises(ConflictError), lock_backup(second):
        pass


def test_a_paused_writer_yields_to_a_reader_that_has_begun(target, monkeypatch):
    for name, value in (("EXPIRY", 0), ("_VALIDITY", 0), ("_RENEWAL_INTERVAL", 3600)):
        monkeypatch.setattr(leases, f"{name}_SECONDS", value)
    first, second = (open_backup_directory(target.url) for _ in range(2))
    with lock_backup(first):
        digest = (blobs := open_backup_blobs(first, "door")).write([b"kept"])
        with lock_backup(second, is_shared=True), pytest.raises(ConflictError):
            blobs.delete(digest)
    assert digest in open_backup_blobs(second, "door")
