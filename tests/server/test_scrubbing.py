import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from refbank.server.archive import archives
from refbank.storage.blobs import BlobStore


@pytest.mark.parametrize("is_collected", [True, False])
def test_scrubbing_reports_a_corrupt_blob_but_no_collected_one(
    tmp_path, monkeypatch, caplog, is_collected
):
    blobs = BlobStore(tmp_path)
    digest, read_chunks = blobs.write([b"content"]), blobs.read_chunks

    def change_and_read(digest):
        if is_collected:
            blobs.delete(digest)
        else:
            blobs.get_path(digest).write_bytes(b"corrupt")
        return read_chunks(digest)

    monkeypatch.setattr(blobs, "read_chunks", change_and_read)
    monkeypatch.setattr(archives, "_SCRUB_IDLE_RATIO", 0)
    scrubber = archives.Archives(tmp_path, Mock(), None)
    scrubber.list_opened = lambda: [SimpleNamespace(name="a", store=SimpleNamespace(blobs=blobs))]
    asyncio.run(scrubber.scrub_blobs())
    expected = [] if is_collected else [f"blob {digest} of part_type=a was corrupt"]
    records = [r for r in caplog.records if r.name.startswith("refbank.server")]
    assert [record.getMessage() for record in records] == expected
    assert blobs.corrupt_count == len(expected)
