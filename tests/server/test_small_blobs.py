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
