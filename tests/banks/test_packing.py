"""Packed blobs read like loose ones, and no crash or corruption loses an intact blob."""

import shutil

import numpy as np
import pytest

from refbank.banks import disk_space, packing
from refbank.banks.export import read_vectors
from refbank.banks.store import PartTypeStore
from refbank.errors import InvalidInputError
from refbank.storage.blobs import BlobStore, CorruptBlobError
from refbank.storage.packs import decode_digests, encode_digests


def pack_blobs(blobs, digests, blob_count):
    for sizes in packing.plan_packs(blobs, digests, blob_count):
        packing.write_pack(blobs, sizes)


@pytest.fixture
def blobs(tmp_path):
    return BlobStore(tmp_path / "blobs")


@pytest.fixture
def contents(blobs):
    return {blobs.write([content]): content for content in (b"%d" % i * i for i in range(7))}


def read_all(blobs, digests):
    return {digest: bytes(blobs.read(digest)) for digest in digests}


def test_another_process_finds_the_blobs_after_they_are_packed(blobs, contents):
    reader, digests = BlobStore(blobs.directory), list(contents)
    assert "0" * 64 not in reader
    pack_blobs(blobs, [*digests[:2], "0" * 64, *digests], 3)
    assert blobs.list_digests() == decode_digests(blobs.list_digests_compactly()) == digests[-1:]
    assert read_all(reader, digests) == contents
    assert reader.read_range(digests[4], 1, 99) == b"444" and reader.measure_blob(digests[4]) == 4
    index = reader.packs.read_index()
    assert reader.find_missing([*digests, *index.names, "0" * 64]) == ["0" * 64]
    assert index.find_packed(encode_digests(digests)).tolist() == [True] * 6 + [False]
    assert [reader.verify(name) for name in index.names] == [True, True]


def test_a_pack_also_ends_at_its_size_limit(blobs, contents, monkeypatch):
    monkeypatch.setattr(packing, "MAX_PACK_BYTES", 9)
    assert [sum(sizes.values()) for sizes in packing.plan_packs(blobs, contents)] == [10, 11]


@pytest.mark.parametrize(
    "step", ["before-commit", "before-install", "after-install", "during-deletion"]
)
def test_a_crash_at_any_step_loses_nothing(blobs, contents, monkeypatch, step):
    def crash(name):
        if name == f"pack-{step}":
            raise KeyboardInterrupt

    monkeypatch.setattr(packing, "trigger_failpoint", crash)
    with pytest.raises(KeyboardInterrupt):
        pack_blobs(blobs, contents, 7)
    assert read_all(BlobStore(blobs.directory), contents) == contents


def test_packing_leaves_the_disk_reserve(blobs, contents, monkeypatch):
    monkeypatch.setattr(disk_space, "_compute_reserve_bytes", lambda total_bytes: total_bytes)
    with pytest.raises(disk_space.InsufficientSpaceError):
        pack_blobs(blobs, contents, 7)
    assert set(blobs.list_digests()) == set(contents)


def test_a_corrupt_blob_is_not_packed(blobs, contents):
    blobs.get_path(list(contents)[3]).write_bytes(b"xxx")
    with pytest.raises(CorruptBlobError):
        pack_blobs(blobs, contents, 7)
    assert len(blobs.list_digests()) == 6 and blobs.packs.read_index().names == ()


def test_one_corrupt_byte_of_a_pack_costs_at_most_one_blob_until_its_repair(blobs, contents):
    pack_blobs(blobs, contents, 7)
    (name,) = blobs.packs.read_index().names
    path = blobs.packs.get_path(name)
    original = path.read_bytes()
    for offset in [*range(0, len(original), 5), len(original) - 1]:
        path.write_bytes(original[:offset] + bytes([original[offset] ^ 4]) + original[offset + 1 :])
        scrubber, other = BlobStore(blobs.directory), BlobStore(blobs.directory)
        other.packs.read_index()
        assert not scrubber.verify(name)
        lost = other.find_missing(list(contents))
        assert len(lost) <= 1 and other.loss_count > 0
        for digest in lost:
            other.write([contents[digest]])
        packing.rewrite_damaged_packs(other)
        assert read_all(BlobStore(blobs.directory), contents) == contents
        assert other.packs.read_index().damaged == {}
        shutil.rmtree(blobs.packs.directory)
        blobs.packs.create_directory()
        for digest in blobs.list_digests():
            blobs.delete(digest)


def test_a_loose_copy_is_deleted_only_if_the_packed_one_is_intact(blobs, contents):
    pack_blobs(blobs, contents, 7)
    digests = [blobs.write([content]) for content in list(contents.values())[-2:]]
    path = blobs.packs.get_path(*blobs.packs.read_index().names)
    path.write_bytes(path.read_bytes()[:-1] + b"x")
    blobs.delete_duplicates(digests)
    assert blobs.list_digests() == digests[1:] and read_all(blobs, contents) == contents


def test_only_a_pack_is_installed(blobs, contents):
    with pytest.raises(InvalidInputError, match="not a pack"):
        blobs.install_pack(list(contents)[3])


def test_packs_with_other_boundaries_are_not_copied_twice(tmp_path, blobs, contents):
    other = BlobStore(tmp_path / "other")
    pack_blobs(other, [other.write([content]) for content in list(contents.values())[:4]], 2)
    pack_blobs(blobs, contents, 3)
    summaries = packing.summarize_packs(blobs)
    (expected,) = (item.digest for item in summaries if list(contents)[5] in item.samples)
    assert packing.select_missing_packs(other, summaries) == [expected]


def test_a_packed_history_merges_retracts_and_exports(publisher):
    contributions = [publisher.create_contribution(40) for _ in range(6)]
    for contribution in contributions:
        publisher.publish_version([contribution])
    ((_, digests),) = publisher.store.history.iterate_permanent_blobs()
    pack_blobs(publisher.store.blobs, decode_digests(digests), 4)
    publisher.store.history.path.unlink()
    head = publisher.publish_version(retracted=contributions[:1])
    store = PartTypeStore(publisher.store.directory)
    store.extend_history(head)
    np.testing.assert_array_equal(read_vectors(store, np.arange(240)), publisher.get_all_vectors())
    assert head.row_count == 100 and head.certified_factor <= 2.02
