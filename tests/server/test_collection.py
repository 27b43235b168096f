import asyncio

from refbank.server.archive.collection import GarbageCollector
from refbank.storage.blobs import BlobStore


def test_blob_survives_until_a_version_after_its_write_is_indexed(tmp_path):
    async def run():
        blobs = BlobStore(tmp_path)
        collector, digest = GarbageCollector(blobs), blobs.write([b"upload"])
        await collector.delete_unreferenced({digest}, head_version=4, indexed_version=4)
        assert digest in blobs
        # A retried upload, now conditional on version 5, reuses the blob.
        await collector.protect_blobs([digest], head_version=5)
        await collector.delete_unreferenced({digest}, head_version=5, indexed_version=5)
        assert digest in blobs
        await collector.delete_unreferenced({digest}, head_version=6, indexed_version=6)
        assert digest not in blobs

    asyncio.run(run())


def test_delayed_old_write_cannot_expose_a_blob_written_before_a_restart(tmp_path):
    async def run():
        blobs = BlobStore(tmp_path)
        collector, digest = GarbageCollector(blobs), blobs.write([b"acknowledged at head 9"])
        await collector.protect_blobs([digest], head_version=2)
        await collector.delete_unreferenced({digest}, head_version=9, indexed_version=9)
        assert digest in blobs

    asyncio.run(run())
