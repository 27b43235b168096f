"""Work that a merge skips, the sample behind its cost estimate, and the disk that it may take."""

import itertools
from types import SimpleNamespace

import numpy as np
import pytest

from refbank.banks import cost_sampling, merging
from refbank.banks.contributions import compute_digest_key
from refbank.banks.disk_space import InsufficientSpaceError
from refbank.banks.export import read_row_ids
from refbank.banks.tasks import Leaf, create_leaves
from refbank.banks.verify import verify_version


@pytest.mark.parametrize("bank_row_count", [0, 50, 300])
@pytest.mark.parametrize("retracted_indices", [[0], [1], [2], [0, 1, 2]])
def test_a_new_contribution_that_is_already_retracted_is_not_merged(
    publisher, monkeypatch, bank_row_count, retracted_indices
):
    if bank_row_count:
        publisher.publish_random_rows(bank_row_count)
    contributions = [publisher.create_contribution(40) for _ in range(3)]
    scored_ids, score_vectors = [], merging.score_vectors

    def record_scores(indexes, reader, vector_ids, thread_count, top_count=None):
        scored_ids.extend(vector_ids if top_count is None else [])
        return score_vectors(indexes, reader, vector_ids, thread_count, top_count)

    monkeypatch.setattr(merging, "score_vectors", record_scores)
    head = publisher.publish_version(contributions, [contributions[i] for i in retracted_indices])
    new_ids = bank_row_count + np.arange(120).reshape(3, 40)
    assert scored_ids == np.delete(new_ids, retracted_indices, axis=0).ravel().tolist()
    row_ids, vectors = read_row_ids(publisher.store, head), publisher.get_all_vectors()
    assert not np.isin(new_ids[retracted_indices], row_ids).any()
    assert head.vector_count == bank_row_count + 120
    assert verify_version(publisher.store, head, 1).passed
    if len(row_ids):
        offsets = vectors[new_ids[retracted_indices].ravel(), None] - vectors[row_ids]
        expected_gap = np.linalg.norm(offsets, axis=2).min(axis=1).max()
        assert head.retraction_gap == pytest.approx(expected_gap, rel=1e-5)


def test_the_cost_sample_searches_bank_rows_and_uploads_apart_and_no_row_finds_itself(
    publisher, monkeypatch
):
    publisher.publish_random_rows(80)
    searches, search_indexes = [], cost_sampling.search_indexes

    def record_search(indexes, queries, **options):
        distances, _ = search_indexes(indexes, queries, **options)
        assert distances.min() > 0
        searches.append((sum(index.row_count for index in indexes), len(queries)))

    monkeypatch.setattr(cost_sampling, "search_indexes", record_search)
    monkeypatch.setattr(cost_sampling.time, "thread_time", itertools.count().__next__)
    uploads = []
    for row_count in (20, 10, 30):
        contribution = publisher.create_contribution(row_count)
        key = compute_digest_key(contribution.receipt.digest)
        uploads.append(Leaf(contribution.blob, 0, row_count, key))
        pair_seconds = cost_sampling.measure_stored_uploads(
            publisher.store.directory, 8, publisher.head, uploads, [[contribution.blob]]
        )
    assert searches == [(80, 20), (20, 20), (80, 10), (30, 10), (80, 30), (60, 30)]
    assert pair_seconds == [pytest.approx(1 / 30 / 140)]

    rows = publisher.rng.standard_normal((10, 8), np.float32)
    for head, stored, row_count in (publisher.head, uploads, 150), (None, [], 10):
        arguments = (publisher.store.directory, 8, head, stored, rows, len(rows))
        assert cost_sampling.measure_new_upload(*arguments) == [pytest.approx(1 / 10 / row_count)]


@pytest.mark.parametrize(("seconds", "expected_counts"), [(0.0, [120]), (1.0, [120, 40, 40, 40])])
def test_uploads_share_a_timed_search_unless_it_is_slow(
    publisher, monkeypatch, seconds, expected_counts
):
    def record_search(indexes, queries, **options):
        assert search_indexes(indexes, queries, **options)[0].min() > 0
        query_counts.append(len(queries))

    publisher.publish_random_rows(80)
    query_counts, search_indexes = [], cost_sampling.search_indexes
    monkeypatch.setattr(cost_sampling, "search_indexes", record_search)
    monkeypatch.setattr(cost_sampling.time, "thread_time", itertools.count(0, seconds).__next__)
    contributions = [publisher.create_contribution(40) for _ in range(3)]
    uploads = [Leaf(c.blob, 0, 40, compute_digest_key(c.receipt.digest)) for c in contributions]
    pair_seconds = cost_sampling.measure_stored_uploads(
        publisher.store.directory, 8, publisher.head, uploads, [[u.blob for u in uploads]]
    )
    assert query_counts[::2] == expected_counts
    assert pair_seconds == [pytest.approx(seconds / 40 / 200)] * 3


@pytest.mark.parametrize(
    ("fixed_seconds", "expected_seconds"), [(0, 1600), (100, 1700), (10_000, 8.5 * 10_100)]
)
def test_the_sampled_time_grows_like_that_from_the_coarse_to_the_precise_sample(
    fixed_seconds, expected_seconds
):
    """At least half of the precise sample's time is assumed to grow with the rows."""
    samples = [
        SimpleNamespace(
            row_count=count, fraction=count / 1600, time_query=lambda _, n=count: fixed_seconds + n
        )
        for count in (25, 100)
    ]
    assert 1600 * cost_sampling._time_pair(samples, {}) == pytest.approx(expected_seconds)


def test_without_spare_disk_a_large_change_is_a_delta_and_no_base_is_written(
    create_publisher, monkeypatch
):
    publisher = create_publisher(capacity=1000)
    first = publisher.publish_random_rows(100)
    publisher.may_compact = False
    head = publisher.publish_random_rows(400)
    assert [shard.base for shard in head.shards] == [shard.base for shard in first.shards]
    assert verify_version(publisher.store, head, 1).passed

    usage = SimpleNamespace(total=10**9, free=2 * 10**8 + 1000)
    monkeypatch.setattr("shutil.disk_usage", lambda _: usage)
    digests = set(publisher.store.blobs.list_digests())
    with pytest.raises(InsufficientSpaceError, match="leaves 200 MB for new rows"):
        publisher.prepare_compaction()
    assert set(publisher.store.blobs.list_digests()) == digests
    usage.free += 10**7
    assert publisher.prepare_compaction().shards


def test_alternating_part_types_keep_their_cost_samples(create_publisher, monkeypatch):
    publishers, directories = [create_publisher(name) for name in ("door", "hood")], []
    sample_bank = cost_sampling._sample_bank

    def record_sample(directory, *arguments):
        directories.append(directory)
        return sample_bank(directory, *arguments)

    monkeypatch.setattr(cost_sampling, "_sample_bank", record_sample)
    leaves = [create_leaves([publisher.create_contribution(50)], 0) for publisher in publishers]
    for publisher, [leaf] in 2 * list(zip(publishers, leaves, strict=True)):
        cost_sampling.measure_stored_uploads(
            publisher.store.directory, 8, None, [leaf], [[leaf.blob]], is_coarse=True
        )
    assert directories == [publisher.store.directory for publisher in publishers]
