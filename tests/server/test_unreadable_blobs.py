"""A blob on a bad sector is reported and replaced, but never deleted without a verified copy."""

import errno
import io
import os
from types import SimpleNamespace

import pytest

from refbank.banks.packing import write_pack
from refbank.server.archive import archives
from refbank.server.archive.packer import Packer
from refbank.storage import blob_files
from refbank.storage.blobs import BlobStore, MissingBlobError


@pytest.fixture
def read_faults(monkeypatch):
    """Maps an inode to an error number and the offset from which its reads fail."""
    faults = {}

    class FailingFile(io.FileIO):
        def limit_size(self, size):
            number, offset = faults.get(os.fstat(self.fileno()).st_ino, (0, 2**40))
            if self.tell() >= offset:
                raise OSError(number, os.strerror(number))
            return min(size, offset - self.tell())

        def read(self, size):
            return super().read(self.limit_size(size))

        def readinto(self, buffer):
            return super().readinto(buffer[: self.limit_size(len(buffer))])

    monkeypatch.setattr(blob_files, "io", SimpleNamespace(FileIO=FailingFile))
    monkeypatch.setattr(archives, "_SCRUB_IDLE_RATIO", 0)
    return faults


@pytest.fixture
def fail_reads(read_faults, tmp_path):
    def fail_reads(path, number=errno.EIO, offset=4):
        os.link(path, tmp_path / path.name)  # so that no other file gets the inode
        read_faults[path.stat().st_ino] = number, offset

    return fail_reads


def create_scrubber(node):
    scrubber = archives.Archives(node.blobs.directory, node.coordinator, None)
    scrubber.list_opened = lambda: [node.archive]
    return scrubber


async def publish_blob(node):
    await node.submit_rows(1)
    await node.publish_version()
    return node.write_rows(1)


def pack_blob(node, digest):
    write_pack(node.blobs, {digest: node.blobs.measure_blob(digest)})
    return node.blobs.packs.get_path(*node.blobs.packs.read_index().names)


@pytest.mark.parametrize(("is_packed", "offset"), [(False, 0), (False, 4), (True, 4), (True, 100)])
async def test_an_unreadable_blob_is_fetched_again(nodes, fail_reads, is_packed, offset):
    digest = await publish_blob(node := nodes[0])
    fail_reads(pack_blob(node, digest) if is_packed else node.blobs.get_path(digest), offset=offset)
    await create_scrubber(node).scrub_blobs()
    await node.archive.maintain_archive()
    assert node.blobs.read(digest) == nodes[1].blobs.read(digest)
    assert not list(node.blobs.directory.glob("*.unreadable"))


@pytest.mark.parametrize(("is_packed", "offset"), [(False, 4), (True, 4), (True, 100)])
async def test_the_last_copy_is_reported_and_outlives_its_read_errors(
    nodes, fail_reads, read_faults, is_packed, offset
):
    digest, scrubber = await publish_blob(node := nodes[0]), create_scrubber(node)
    expected = nodes[1].blobs.read(digest)
    nodes[1].blobs.delete(digest)
    node.archive.fetcher._list_sources = lambda *_: []
    fail_reads(pack_blob(node, digest) if is_packed else node.blobs.get_path(digest), offset=offset)
    await scrubber.scrub_blobs()
    assert BlobStore(node.blobs.directory).find_missing([digest]) == [digest]
    with pytest.raises(MissingBlobError):
        await node.archive.maintain_archive()
    (problem,) = scrubber.list_problems()
    assert problem.kind == "blob_unreadable" and digest in problem.message
    node.archive._repaired_loss_count = node.blobs.loss_count  # as after a restart
    await Packer(scrubber, "0").pack_archive(node.archive)

    read_faults.clear()
    await node.archive.maintain_archive()
    assert node.blobs.read(digest) == expected
    assert list(scrubber.list_problems()) == []


async def test_another_read_error_is_no_corruption_and_does_not_end_the_pass(nodes, fail_reads):
    blobs, scrubber = nodes[0].blobs, create_scrubber(nodes[0])
    denied, corrupt = blobs.write([b"denied"]), blobs.write([b"content"])
    fail_reads(blobs.get_path(denied), errno.EACCES)
    blobs.get_path(corrupt).write_bytes(b"cont")
    await scrubber.scrub_blobs()
    assert blobs.find_missing([denied, corrupt]) == [corrupt]
    (problem,) = scrubber.list_problems()
    assert denied in problem.message and "Permission denied" in problem.message


async def test_an_acknowledgement_counts_no_corrupt_copy(nodes):
    digest = nodes[1].write_rows(1)
    nodes[1].blobs.get_path(digest).write_bytes(b"corrupt")
    await nodes[0].submit_rows(1)
    assert nodes[0].blobs.verify(digest) and nodes[1].blobs.verify(digest)
