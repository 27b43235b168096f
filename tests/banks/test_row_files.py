"""A shard whose rows stay in its segments: results, damaged files and a hung disk."""

import gc
import os
import threading
import weakref

import numpy as np
import pytest

from refbank.banks.shard_loading import open_shard
from refbank.banks.shard_rows import DamagedRowsError
from refbank.banks.shards import load_shard, write_base, write_delta
from refbank.errors import UnavailableError
from refbank.replication import row_files
from refbank.replication.residency import BankMemory, plan_residencies
from refbank.replication.row_files import RowFiles
from refbank.search import Cancellation, ExactIndex, SearchCancelledError, search_indexes
from refbank.station.replica import stored_codes
from refbank.storage import file_reads
from refbank.storage.blobs import BlobStore, MissingBlobError

ROWS = np.random.default_rng(0).standard_normal((3000, 24), np.float32)
IDS = 7 * np.arange(len(ROWS))


@pytest.fixture(params=["batched", "portable"])
def files(tmp_path, monkeypatch, request):
    if request.param == "portable":
        monkeypatch.setattr(file_reads, "HAS_BATCHED_READS", False)
    return RowFiles(BlobStore(tmp_path / "blobs"))


@pytest.fixture
def layouts(files):
    """A base and two deltas, of which the second readmits removed rows."""
    base = write_base(files.blobs, ExactIndex.build(ROWS[:2000], row_ids=IDS[:2000]))
    first = write_delta(files.blobs, base, ROWS[2000:], IDS[2000:], IDS[:100])
    return base, first, write_delta(files.blobs, first, ROWS[:50], IDS[:50], IDS[2900:])


def assert_same_results(shard, files):
    expected = search_indexes([load_shard(files.blobs, shard.layout).index], ROWS + 0.1)
    np.testing.assert_array_equal(search_indexes([shard.index], ROWS + 0.1), expected)


@pytest.mark.parametrize("residency", ["codes", "quantized", "rows"])
def test_results_equal_those_of_the_loaded_segments(files, layouts, residency):
    shard = open_shard(files, layouts[0], None).change_residency(residency)
    for layout in layouts:
        shard = open_shard(files, layout, shard)
        assert shard.index.residency == residency
        assert_same_results(shard, files)
    assert_same_results(open_shard(files, layouts[2], None), files)


def test_empty_base_takes_rows(files):
    base = write_base(files.blobs, ExactIndex.build(ROWS[:0]))
    assert_same_results(
        open_shard(files, write_delta(files.blobs, base, ROWS, IDS, IDS[:0]), None), files
    )


def damage_file(path, damage):
    if damage == "delete":
        path.unlink()
    elif damage == "truncate":
        os.truncate(path, 1000)
    else:
        content = bytearray(path.read_bytes())
        offset = (
            20 if damage == "header" else max(content.find(ROWS[i].tobytes()) for i in (500, 2500))
        )
        content[offset] ^= 1
        path.write_bytes(content)


@pytest.mark.parametrize("damage", ["row", "truncate", "delete"])
@pytest.mark.parametrize("file_index", [0, 1])
def test_no_damaged_row_reaches_a_search(files, layouts, damage, file_index):
    shard, digest = open_shard(files, layouts[2], None), layouts[2].list_blobs()[file_index]
    content = files.blobs.read(digest)
    damage_file(files.blobs.get_path(digest), damage)
    with pytest.raises(DamagedRowsError):
        search_indexes([shard.index], ROWS)
    with pytest.raises(DamagedRowsError):
        shard.change_residency("rows")
    assert files.damaged_digests == {digest}
    files.blobs.write([content])
    assert_same_results(shard, files)


@pytest.mark.parametrize("damage", ["row", "header", "truncate", "delete"])
@pytest.mark.parametrize("file_index", [0, 1])
def test_damaged_segment_is_removed_instead_of_opened(files, layouts, damage, file_index):
    digest = layouts[2].list_blobs()[file_index]
    damage_file(files.blobs.get_path(digest), damage)
    with pytest.raises(MissingBlobError, match=digest):
        open_shard(files, layouts[2], None)
    assert digest not in files.blobs


def test_hung_disk_ends_a_search_and_fails_later_ones_at_once(files, layouts, monkeypatch):
    shard, resumed, calls = open_shard(files, layouts[2], None), threading.Event(), []
    cancellation = Cancellation()

    def read_after_resumption(request):
        calls.append(cancellation.cancel())
        assert resumed.wait(120)
        return file_reads.read_ranges(request)

    monkeypatch.setattr(row_files, "read_ranges", read_after_resumption)
    with pytest.raises(SearchCancelledError):
        search_indexes([shard.index], ROWS[:5], cancellation=cancellation)
    with monkeypatch.context() as patch:
        patch.setattr(row_files, "STALL_TIMEOUT_SECONDS", 0.05)
        for _ in range(3):
            with pytest.raises(UnavailableError, match="answered no read"):
                search_indexes([shard.index], ROWS[:5])
    resumed.set()
    files._stalled_read.result()
    assert len(calls) == 2
    assert_same_results(shard, files)


def test_dropped_shard_frees_its_memory_and_files_without_a_collection(files, layouts):
    gc.disable()
    try:
        shard = open_shard(files, layouts[2], None).change_residency("rows")
        search_indexes([shard.index], ROWS[:50])
        assert files.list_used_digests() == set(layouts[2].list_blobs())
        rows = weakref.ref(shard.index._get_segments()[0].vectors.base)
        del shard
        assert (rows(), files.list_used_digests()) == (None, set())
    finally:
        gc.enable()


def test_stored_codes_open_without_a_read_and_only_if_intact(files, layouts, tmp_path, monkeypatch):
    monkeypatch.setattr(stored_codes, "MIN_SHARD_BYTES", 0)
    monkeypatch.setattr(stored_codes, "_MIN_ARRAY_BYTES", 20_000)
    directory = tmp_path / "codes"
    stored_codes.StoredCodes(directory).write_shards([open_shard(files, layouts[1], None)])
    with monkeypatch.context() as patch:
        patch.setattr(row_files, "read_ranges", None)
        stored = stored_codes.StoredCodes(directory).read_shard(files, layouts[2])
    assert stored.layout == layouts[1]
    assert_same_results(open_shard(files, layouts[2], stored), files)
    assert stored_codes.StoredCodes(directory).read_shard(files, layouts[0]) is None
    for path in list(directory.iterdir()):
        content = path.read_bytes()
        path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
        assert stored_codes.StoredCodes(directory).read_shard(files, layouts[2]) is None
        path.write_bytes(content)


def create_bank(residency="codes", demand=0.0):
    return BankMemory({"codes": 25, "quantized": 50, "rows": 125}, residency, demand)


@pytest.mark.parametrize(
    ("residency", "limit_bytes", "expected"),
    [
        ("codes", 140, "rows"),
        ("codes", 130, "quantized"),
        ("rows", 130, "rows"),
        ("rows", 120, "quantized"),
        ("rows", 1, "codes"),
    ],
)
def test_bank_keeps_what_fits_and_needs_a_margin_to_grow(residency, limit_bytes, expected):
    assert plan_residencies([create_bank(residency)], limit_bytes) == [expected]


def test_rows_go_to_a_much_busier_bank():
    banks = [create_bank("rows", 100), create_bank("codes", 120), create_bank()]
    assert plan_residencies(banks, 215) == ["rows", "quantized", "codes"]
    banks[2] = create_bank("codes", 200)
    assert plan_residencies(banks, 215) == ["quantized", "codes", "rows"]
