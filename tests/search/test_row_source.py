"""An index whose rows come from a source returns the same bits as one with resident rows."""

import gc
import tracemalloc
import weakref

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from refbank.banks.segments import decode_segment, encode_segment
from refbank.errors import InvalidInputError, UnavailableError
from refbank.search import (
    Cancellation,
    ExactIndex,
    SearchCancelledError,
    prepare_indexes,
    search_indexes,
)
from refbank.search.cpu import index as index_module
from refbank.search.cpu.format import row_source
from refbank.search.cpu.indexing import clustering
from refbank.search.cpu.query import deferral

DIMENSION, ID_STRIDE = 171, 2**33 + 1
RESIDENCIES = "rows", "quantized", "codes"


class CheckingSource:
    """Serves row i as the sparse id `ID_STRIDE * i`, and checks the contract of `RowSource`."""

    def __init__(self, rows):
        self.rows, self.read_count, self.on_read = rows, 0, lambda: None
        self.row_ids = ID_STRIDE * np.arange(len(rows))
        self.is_live = np.ones(len(rows), bool)

    def read_rows(self, row_ids, cancellation):
        assert len(row_ids) and (np.diff(row_ids) > 0).all()
        assert self.is_live[row_ids // ID_STRIDE].all()
        self.read_count += len(row_ids)
        self.on_read()
        rows = self.rows[row_ids // ID_STRIDE]
        assert rows.nbytes <= row_source.MAX_READ_BYTES
        return rows

    def build_index(self, selection=slice(None)):
        index = ExactIndex.build(self.rows[selection], row_ids=self.row_ids[selection])
        return index.attach_source(self)


def store_arrays(arrays):
    """Return views of one buffer, as a stored blob gives."""
    return decode_segment(np.frombuffer(b"".join(encode_segment("a", arrays)), "u1").data, "a")


def sample_patches(rows, count=200):
    """Return patches that range from copies of rows to points that are far from all."""
    noise = np.random.default_rng(1).standard_normal((count, rows.shape[1]))
    return (rows[:count] + np.geomspace(1e-9, 1e6, count)[:, None] * noise).astype(np.float32)


@pytest.fixture(scope="module", params=["planes", "boxes", "cells", "identity"])
def bank(request, sample_subspace_mixture, search_by_brute_force):
    """Return two updated shards with their own sources, patches, and their expected results."""
    rng, kind = np.random.default_rng(0), request.param
    rows = sample_subspace_mixture(rng, 24_000, DIMENSION, 40 if kind == "cells" else 1, 24, 0.1)
    if kind == "identity":
        rows = rng.standard_normal(rows.shape, np.float32)
    rows[-500:], rows[1000:1100] = rows[:500], 50 * rows[1000:1100]  # ties, and a second stratum
    indexes, patches = [], sample_patches(rows)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(clustering, "MIN_PLANE_ROWS", 0)
        patch.setattr(clustering, "MAX_PLANE_SURVIVAL", 2 if kind == "planes" else 0)
        for numbers in np.arange(len(rows)).reshape(-1, 2).T:
            source = CheckingSource(rows)
            index, ids = source.build_index(numbers[:10_000]), source.row_ids[numbers]
            indexes.append(index.update(None, ids[10_000:], ids[:25]))
            source.is_live[:50] = False
    return indexes, patches, search_by_brute_force(rows[50:], source.row_ids[50:], patches)


@pytest.mark.parametrize(
    "settings",
    [{}, {"ESTIMATE_MARGIN": -0.5}, {"LIST_CAPACITY": 50}],
    ids=["default", "estimates_too_low", "full_list"],
)
@pytest.mark.parametrize(
    "residencies", [("codes", "codes"), ("quantized", "quantized"), ("rows", "codes")], ids="-".join
)
def test_every_option_gives_the_bits_of_resident_rows(bank, residencies, settings, monkeypatch):
    resident, patches, expected = bank
    for name, value in settings.items():
        monkeypatch.setattr(deferral, name, value)
    indexes = list(map(ExactIndex.change_residency, resident, residencies))
    for thread_count in 1, 3:
        assert_array_equal(search_indexes(indexes, patches, thread_count=thread_count), expected)
    distances, row_ids = expected
    for options in (
        {"upper_bounds": distances},
        {"upper_bounds": np.nextafter(distances, -1)},
        {"excluded_row_ids": np.c_[row_ids, np.roll(row_ids, 1)]},
        {"top_count": 5},
    ):
        result = search_indexes(indexes, patches, **options)
        assert_array_equal(result, search_indexes(resident, patches, **options))
    threshold = np.sort(distances)[130]
    result = search_indexes(indexes, patches, sufficient_distance=threshold)
    is_above = distances >= threshold
    assert_array_equal(np.array(result)[:, is_above], np.array(expected)[:, is_above])
    assert ((distances <= result[0]) & (result[0] < threshold))[~is_above].all()


@pytest.mark.parametrize("residency", RESIDENCIES)
def test_stored_codes_open_without_a_read_and_reach_every_residency(bank, residency):
    resident, patches, expected = bank
    indexes = []
    for index in resident:
        source, arrays = index._source, index.change_residency(residency).get_codes()
        source.read_count = 0
        indexes.append(ExactIndex.from_codes(store_arrays(arrays), source))
        assert source.read_count == 0
        assert indexes[-1].residency == residency.replace("rows", "codes")
        assert indexes[-1].count_bytes() == sum(a.nbytes for a in arrays.values()) - 24
    for target in residency, *RESIDENCIES:
        indexes = [index.change_residency(target, thread_count=2) for index in indexes]
        assert_array_equal(search_indexes(indexes, patches), expected)


def test_stored_base_opens_without_its_rows(bank):
    resident, patches, expected = bank
    indexes = []
    for index in resident:
        arrays = index.get_arrays()
        assert "first_lengths" in arrays
        del arrays["vectors"]
        if not indexes:  # as in release 0.1.0
            del arrays["first_norm_range"]
        indexes.append(ExactIndex.from_arrays(arrays, source=index._source, dimension=DIMENSION))
    assert_array_equal(search_indexes(indexes, patches), expected)


@pytest.fixture
def source(sample_subspace_mixture):
    return CheckingSource(sample_subspace_mixture(np.random.default_rng(0), 20_000, DIMENSION))


def test_search_reads_few_rows_and_fewer_with_a_quantized_copy(source):
    index, read_counts = source.build_index(slice(300, None)), []
    for residency in RESIDENCIES:
        changed, source.read_count = index.change_residency(residency), 0
        changed.search(source.rows[:300])
        read_counts.append(source.read_count)
    assert read_counts[0] == 0
    assert read_counts[1] < read_counts[2] < 1500


@pytest.mark.parametrize("residency", RESIDENCIES)
def test_update_of_any_size_holds_few_rows_at_once(
    source, residency, monkeypatch, search_by_brute_force
):
    monkeypatch.setattr(index_module, "MIN_UPDATE_BYTES", 0)
    index, ids = source.build_index(slice(8000)).change_residency(residency), source.row_ids
    source.read_count, source.is_live[:5000] = 0, False
    index = index.update(None, [], ids[:5000])
    assert source.read_count == 0
    tracemalloc.start()
    index = index.update(None, ids[8000:], [])
    final_bytes, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak_bytes - final_bytes < 0.25 * source.rows.nbytes
    assert (index.residency, source.read_count) == (residency, 12_000)
    patches = sample_patches(source.rows[4900:])
    expected = search_by_brute_force(source.rows[5000:], ids[5000:], patches)
    assert_array_equal(search_indexes([index], patches), expected)
    assert_array_equal(index.get_vectors(ids[[9000, 5000, 9000]]), source.rows[[9000, 5000, 9000]])


@pytest.mark.parametrize("scale", [0, 1e-30, 1])
def test_tied_rows_give_the_smallest_id_within_the_list_capacity(scale, monkeypatch):
    monkeypatch.setattr(deferral, "LIST_CAPACITY", 1000)
    monkeypatch.setattr(row_source, "MAX_READ_BYTES", 2**16)
    source = CheckingSource(np.full((5000, DIMENSION), scale, np.float32))
    index = source.build_index(slice(None, None, -1)).change_residency("codes")
    patches = np.random.default_rng(0).standard_normal((20, DIMENSION), np.float32)
    assert_array_equal(search_indexes([index], patches)[1], 0)
    assert source.read_count < 1.3 * len(source.rows)


def test_failure_and_cancellation_in_a_read_pass_through_and_leave_no_state(source):
    resident, cancellation = source.build_index(), Cancellation()
    index, patches = resident.change_residency("codes"), sample_patches(source.rows)

    def fail_read():
        raise UnavailableError("a row is corrupt")

    for source.on_read, message in (fail_read, "corrupt"), (cancellation.cancel, "cancelled"):
        with pytest.raises(UnavailableError, match=message):
            search_indexes([index], patches, thread_count=2, cancellation=cancellation)
    for call in (
        lambda: prepare_indexes([index], cancellation=cancellation),
        lambda: index.change_residency("rows", cancellation=cancellation),
    ):
        with pytest.raises(SearchCancelledError):
            call()
    assert_array_equal(search_indexes([index], patches), search_indexes([resident], patches))


def test_rows_of_another_shape_are_refused(source):
    index = source.build_index().change_residency("codes")
    patches, source.rows = source.rows[:5], source.rows[:, 1:]
    with pytest.raises(ValueError, match="read_rows returned shape"):
        index.search(patches)


def test_dropped_rows_and_indexes_are_freed_without_a_garbage_collection(source):
    content = np.frombuffer(b"".join(encode_segment("a", source.build_index().get_arrays())), "u1")
    content, patches = content.copy(), source.rows[:5]
    gc.disable()
    try:
        index = ExactIndex.from_arrays(decode_segment(content.data, "a")).attach_source(source)
        references, content = [weakref.ref(content)], None
        for residency in "codes", "quantized", "rows":
            prepare_indexes([index])
            index.search(patches)
            index = index.change_residency(residency)
            assert references[0]() is None
        index.search(patches)
        references.append(weakref.ref(index.get_codes()["0/0/codes"].base))
        del index
        assert references[1]() is None
    finally:
        gc.enable()


def test_calls_that_need_a_source_or_rows_name_what_is_missing(source):
    index = ExactIndex.build(source.rows[:10])
    for call, message in (
        (lambda: index.change_residency("codes"), "attach_source"),
        (lambda: index.update(None, [11], []), "attach_source"),
        (lambda: index.change_residency("disk"), "residency='disk'"),
        (index.attach_source(source).change_residency("codes").get_arrays, "needs 'rows'"),
    ):
        with pytest.raises(InvalidInputError, match=message):
            call()


def test_empty_index_keeps_its_source_and_residency(source):
    arrays = ExactIndex.build(source.rows[:0]).get_arrays()
    index = ExactIndex.from_arrays(arrays, source=source).change_residency("quantized")
    index = ExactIndex.from_codes(index.get_codes(), source).update(None, source.row_ids[:9], [])
    assert (index.residency, index.search(source.rows[8:9])[1]) == ("quantized", 8 * ID_STRIDE)


def test_small_updates_share_one_segment(source):
    index = source.build_index(slice(19_000))
    for row_ids in np.split(source.row_ids[19_000:19_266], [200, 245, 256, 258]):
        index = index.update(None, row_ids, [])
    assert len(index._subindexes[0].segments) == 2
