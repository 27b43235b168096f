import numpy as np
import pytest

from refbank.banks.export import read_vectors
from refbank.banks.segments import decode_segment, encode_segment
from refbank.banks.vector_reader import VectorReader
from refbank.errors import InvalidInputError, NotFoundError
from refbank.storage.blobs import MissingBlobError

ARRAYS = {
    "matrix": np.arange(6, dtype=np.float32).reshape(2, 3),
    "empty": np.empty((0, 5), np.int8),
    "scalar": np.array(7),
    "strided": np.arange(10)[::2],
}
ENCODED = b"".join(encode_segment("test", ARRAYS))


def test_arrays_survive_a_round_trip():
    decoded = decode_segment(ENCODED, "test")
    assert decoded.keys() == ARRAYS.keys()
    for name, array in ARRAYS.items():
        np.testing.assert_array_equal(decoded[name], array, strict=True)


@pytest.mark.parametrize(
    ("content", "kind", "message"),
    [
        (ENCODED[:8] + b"\2" + ENCODED[9:], "test", "format_version=2"),
        (ENCODED, "other", "expected kind='other'"),
        (ENCODED + b"\0", "test", "bytes"),
        (ENCODED.replace(b"<i8", b"|O8"), "test", "malformed"),
        (b"", "test", "not a refbank segment"),
    ],
    ids=["version", "kind", "trailing data", "objects", "empty"],
)
def test_an_invalid_segment_is_refused(content, kind, message):
    with pytest.raises(InvalidInputError, match=message):
        decode_segment(content, kind)


@pytest.mark.parametrize("dimension", [1, 5, 4096])
def test_scattered_rows_are_read_in_any_order(create_publisher, dimension):
    publisher = create_publisher(dimension=dimension, capacity=2)
    publisher.publish_random_rows(1, 300, 17)
    vectors = publisher.get_all_vectors()
    for count in (0, 1, 20, 1000):
        ids = publisher.rng.integers(0, len(vectors), count)
        np.testing.assert_array_equal(read_vectors(publisher.store, ids), vectors[ids])
    for vector_id in (-1, len(vectors)):
        with pytest.raises(NotFoundError):
            read_vectors(publisher.store, np.array([vector_id]))


def test_a_reader_that_knows_a_file_still_notices_its_damage_and_its_repair(publisher):
    first, second = publisher.create_contribution(8), publisher.create_contribution(8)
    publisher.publish_version([first, second])
    blobs, ids = publisher.store.blobs, np.array([9, 1, 7])
    reader = VectorReader(blobs, publisher.store.history.get_table(), 8)
    reader.read_vectors(ids[:1])
    expected, content = publisher.get_all_vectors()[ids], blobs.get_path(first.blob).read_bytes()
    for _ in "with one known file", "with both":
        np.testing.assert_array_equal(reader.read_vectors(ids), expected)
    blobs.get_path(first.blob).write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    for _ in "corrupt", "deleted":
        with pytest.raises(MissingBlobError, match=first.blob):
            reader.read_vectors(ids)
    blobs.write([content])
    np.testing.assert_array_equal(reader.read_vectors(ids), expected)


def test_no_damage_to_a_contribution_reaches_a_result(publisher):
    first, second = publisher.create_contribution(8), publisher.create_contribution(8)
    publisher.publish_version([first, second])
    path = publisher.store.blobs.get_path(first.blob)
    content = path.read_bytes()
    header, records = content[: -8 * 40], content[-8 * 40 :]
    damaged_contents = [
        *(content[:i] + bytes([content[i] ^ 128]) + content[i + 1 :] for i in range(len(content))),
        content[:-1],
        header + bytes(len(records)),
        header + records[40:] + records[:40],
        publisher.store.blobs.get_path(second.blob).read_bytes(),
    ]
    for damaged in damaged_contents:
        path.write_bytes(damaged)
        with pytest.raises(MissingBlobError) as error:
            read_vectors(publisher.store, np.arange(16))
        assert error.value.digest == first.blob and not path.exists()
