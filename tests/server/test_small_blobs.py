import threading

from refbank.server.archive import small_blobs
from refbank.server.archive.small_blobs import encode_small_blobs, store_small_blobs
from refbank.storage.blobs import BlobStore


def test_one_response_has_the_intact_small_blobs_and_the_others_remain(tmp_path):
    source, target = BlobStore(tmp_path / "source"), BlobStore(tmp_path / "target")
    large, corrupt, small = (source.write([text]) for text in (bytes(2**21), b"corrupt", b"small"))
    source.get_path(corrupt).write_bytes(b"CORRUPT")
    digests = [large, corrupt, absent := 64 * "0", small]
    body = encode_small_blobs(source, digests)
    assert store_small_blobs(target, body, digests) == [large, corrupt, absent]
    assert list(target.list_digests()) == [small]


def test_a_slow_disk_syncs_the_blobs_of_a_bundle_together(tmp_path, monkeypatch):
    monkeypatch.setattr(small_blobs, "_MAX_SERIAL_SECONDS", 0.0)
    source, target = BlobStore(tmp_path / "source"), BlobStore(tmp_path / "target")
    digests = [source.write([bytes([index])]) for index in range(8)]
    barrier, write = threading.Barrier(len(digests)), target.write

    def write_together(*arguments, **options):
        barrier.wait(60)
        return write(*arguments, **options)

    target.write, body = write_together, small_blobs.encode_small_blobs(source, digests)
    assert small_blobs.store_small_blobs(target, body, digests) == []
    assert target.find_missing(digests) == []
