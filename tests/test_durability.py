"""The syncs and checks that only a power loss, a slow member or a bad transfer would expose."""

import os
import ssl
from contextlib import closing
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from blake3 import blake3

from refbank.client.calls.versions import VersionCalls
from refbank.errors import UnavailableError
from refbank.protocol.ledger import Retraction
from refbank.server.archive.entry_copies import EntryCopies
from refbank.station.database import Database
from refbank.storage.blobs import BlobStore
from refbank.storage.etcd_client import EtcdClient
from refbank.storage.etcd_store import EtcdStore, encode_transaction
from refbank.storage.sqlite_guard import RevisionMarks
from refbank.system.files import create_directory, write_file_atomically


@pytest.fixture
def synced_paths(tmp_path, monkeypatch):
    """Lists the path that each file or directory under `tmp_path` had when it was synced."""
    paths = []

    def record_sync(descriptor):
        for path in (tmp_path, *tmp_path.rglob("*")):
            if os.path.samestat(path.stat(), os.fstat(descriptor)):
                paths.append(path)

    monkeypatch.setattr(os, "fsync", record_sync)
    return paths


def test_file_is_synced_before_its_rename_and_its_directory_afterwards(tmp_path, synced_paths):
    write_file_atomically(tmp_path / "file", b"content")
    assert [path.suffix or path for path in synced_paths] == [".partial", tmp_path]


def test_parent_of_each_new_directory_is_synced(tmp_path, synced_paths):
    create_directory(tmp_path / "a" / "b")
    assert synced_paths == [tmp_path, tmp_path / "a"]


def test_revision_mark_is_synced(tmp_path, synced_paths):
    marks = RevisionMarks(tmp_path / "metadata.sqlite", "node", "key", "cluster")
    marks.write_mark("writer", 7)
    assert synced_paths[-2:] == [marks.directory / "node.writer", marks.directory]


def test_entry_copy_that_is_already_present_is_synced(tmp_path, synced_paths):
    copies = EntryCopies(tmp_path)
    entries = [Retraction(contribution_id="c", retracted_by="a", reason="r", retracted_at=0.0)]
    copies.write_entries(entries)
    synced_paths.clear()
    copies.write_entries(entries)
    assert synced_paths == [copies.directory]


def test_station_database_syncs_each_commit(tmp_path):
    with closing(Database(tmp_path / "station.sqlite", "p", "s")) as database:
        assert database.run_query("PRAGMA synchronous") == [(2,)]  # FULL


def test_etcd_read_has_a_write_operation_so_that_it_passes_through_the_raft_log():
    assert "request_delete_range" in encode_transaction(reads=["key"])["success"][0]


@pytest.mark.parametrize("write", [{"puts": {"key": b""}}, {"deletes": ["key"]}])
async def test_etcd_write_is_not_repeated_after_an_unknown_outcome(monkeypatch, write):
    post_request = AsyncMock(side_effect=UnavailableError("the reply was lost"))
    monkeypatch.setattr(EtcdClient, "post_request", post_request)
    store = EtcdStore(lambda: ["a", "b"], ssl.create_default_context())
    with pytest.raises(UnavailableError):
        await store.transact(**write)
    assert post_request.await_count == 1


def test_fetched_blob_with_another_digest_is_not_stored(tmp_path):
    blobs = BlobStore(tmp_path)
    with closing(blobs.create_writer()) as writer:
        writer.write(b"corrupt")
        with pytest.raises(UnavailableError, match="received digest"):
            writer.commit(blake3(b"content").hexdigest())
    assert list(tmp_path.iterdir()) == []


async def test_downloaded_blob_with_another_digest_is_an_error():
    connection = SimpleNamespace(request_json=None, request_bytes=AsyncMock(return_value=b"other"))
    with pytest.raises(UnavailableError, match="corrupt"):
        await VersionCalls(connection).download_blob("p", blake3(b"content").hexdigest(), len)
