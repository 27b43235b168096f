"""A draft is the same whichever nodes compute its subtasks."""

import msgspec
import numpy as np
import pytest

from refbank.banks import division, merging, shard_cache, subtask_worker, tasks
from refbank.banks.shard_cache import retain_shards
from refbank.banks.subtasks import IndexSubtask, NewBase, SearchSubtask, Subtask, SubtaskResult
from refbank.banks.verify import verify_version
from refbank.coreset import bank_indexes, repair, searches, selection
from refbank.storage.blobs import BlobStore, MissingBlobError


class RandomGroup:
    """Runs some subtasks on the blobs of another directory, with another number of threads."""

    node_count = 3

    def __init__(self, publisher, directory, seed):
        self._blobs, self._directory = publisher.store.blobs, directory
        self._other_blobs, self._rng = BlobStore(directory / "blobs"), np.random.default_rng(seed)
        self.remote_bodies, self.progress, self.new_bases = [], [], []

    def _run_remotely(self, subtask):
        for digest in self._other_blobs.find_missing(self._blobs.list_digests()):
            self._other_blobs.write(self._blobs.read_chunks(digest))
        if self._rng.random() < 0.1:  # Its worker has restarted.
            subtask_worker.drop_temporary_indexes()
            retain_shards([])
        result = subtask_worker.run_subtask(self._directory, subtask.body, 2)
        assert result.answers(subtask)
        for digest in result.blobs:
            self._blobs.write(self._other_blobs.read_chunks(digest))
        self.remote_bodies.append(
            msgspec.msgpack.decode(subtask.body, type=SearchSubtask | IndexSubtask)
        )
        return result.body

    def run_subtasks(self, subtasks, run_locally):
        is_remote = self._rng.random(len(subtasks)) < 0.7
        for index in np.flatnonzero(~is_remote).tolist():
            run_locally(index)
        return {i: self._run_remotely(subtasks[i]) for i in np.flatnonzero(is_remote).tolist()}

    def report_progress(self, progress):
        (self.new_bases if isinstance(progress, NewBase) else self.progress).append(progress)


@pytest.fixture(autouse=True)
def treat_small_input_as_large(monkeypatch):
    monkeypatch.setattr(tasks, "MAX_REDUCED_VALUE_COUNT", 8 * 100)
    monkeypatch.setattr(selection, "MAX_ORDERED_COUNT", 32)
    monkeypatch.setattr(bank_indexes, "MIN_KEPT_ROW_COUNT", 32)
    monkeypatch.setattr(division, "MIN_QUERIES_PER_THREAD", 16)
    monkeypatch.setattr(division, "MIN_BASE_VALUE_COUNT", 1)


def publish_history(publisher):
    """A first version, a large later one, a retraction, and a draft on a draft."""
    first = [publisher.create_contribution(200) for _ in range(6)]
    manifests = [publisher.publish_version(first)]
    shifted = [publisher.create_contribution(1 + publisher.rng.random((300, 8)) * 4) for _ in "ab"]
    manifests.append(publisher.publish_version(shifted))
    manifests.append(publisher.publish_version(retracted=first[:2]))
    draft = publisher.build_draft([publisher.create_contribution(500)])
    manifests.append(publisher.publish_version([publisher.create_contribution(500)], base=draft))
    return [*manifests, publisher.publish_version(retracted=shifted[:1], recompute=True)]


@pytest.mark.parametrize(("seed", "is_large"), [(0, False), (1, False), (2, True)])
def test_versions_do_not_depend_on_the_nodes_that_computed_them(
    create_publisher, tmp_path, monkeypatch, seed, is_large
):
    if is_large:
        monkeypatch.setattr(shard_cache, "MAX_RESIDENT_VALUE_COUNT", 0)
        monkeypatch.setattr(merging, "_MAX_INDEX_VALUE_COUNT", 8 * 150)
    expected = publish_history(create_publisher("alone", capacity=500))
    publisher = create_publisher("divided", capacity=500)
    publisher.group = group = RandomGroup(publisher, tmp_path / "other", seed)
    manifests = publish_history(publisher)
    assert [item.digest for item in manifests] == [item.digest for item in expected]
    assert verify_version(publisher.store, manifests[-1], 1).passed
    bodies = [body for body in group.remote_bodies if isinstance(body, SearchSubtask)]
    assert 0 < len(bodies) < len(group.remote_bodies)
    assert {isinstance(rows, int) for body in bodies for rows in body.row_sets} == {True, False}


@pytest.mark.parametrize("has_collisions", [False, True])
@pytest.mark.parametrize("head_row_count", [0, 50])
def test_an_import_is_indexed_once_and_gives_the_same_version(
    create_publisher, tmp_path, monkeypatch, head_row_count, has_collisions
):
    def publish_import(publisher):
        if head_row_count:
            publisher.publish_random_rows(head_row_count)
        rows = publisher.rng.standard_normal((900, 8))
        return publisher.publish_version(list(map(publisher.create_contribution, [rows, rows[:9]])))

    if has_collisions:  # The early bases then lack some rows.
        hash_vectors = repair.hash_vectors
        monkeypatch.setattr(repair, "hash_vectors", lambda rows: hash_vectors(rows) % 4099)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(
            merging,
            "repair_bank",
            lambda *arguments, index_bank, **options: repair.repair_bank(*arguments, **options),
        )
        expected = publish_import(create_publisher("temporary", capacity=1000))
    publisher, sizes = create_publisher("bases", capacity=1000), []
    publisher.group = group = RandomGroup(publisher, tmp_path / "other", 0)
    build_index = searches.IndexedRows.build_index

    def record_build(rows, *arguments):
        sizes.append(len(rows.vector_ids))
        return build_index(rows, *arguments)

    monkeypatch.setattr(searches.IndexedRows, "build_index", record_build)
    manifest = publish_import(publisher)
    assert manifest.digest == expected.digest and manifest.row_count == head_row_count + 900
    assert verify_version(publisher.store, manifest, 1).passed
    assert max(sizes, default=0) < 450 and bool(sizes) == has_collisions
    assert any(isinstance(body, SearchSubtask) for body in group.remote_bodies)


def test_a_large_bank_is_merged_without_its_rows_in_memory(create_publisher, monkeypatch):
    expected = publish_history(create_publisher("resident", capacity=500))
    monkeypatch.setattr(shard_cache, "MAX_RESIDENT_VALUE_COUNT", 8 * 499)
    publisher, residencies, search_indexes = (
        create_publisher(capacity=500),
        set(),
        searches.search_indexes,
    )

    def record_search(indexes, *arguments, **options):
        residencies.update(index.residency for index in indexes)
        return search_indexes(indexes, *arguments, **options)

    monkeypatch.setattr(searches, "search_indexes", record_search)
    assert (
        publisher.publish_version([publisher.create_contribution(200) for _ in range(6)]).digest
        == expected[0].digest
    )
    publisher.publish_random_rows(300)
    assert residencies == {"codes"} and verify_version(publisher.store, publisher.head, 1).passed


def test_a_corrupt_row_file_of_a_large_bank_counts_as_missing(publisher, monkeypatch):
    monkeypatch.setattr(shard_cache, "MAX_RESIDENT_VALUE_COUNT", 0)
    publisher.publish_random_rows(300)
    contribution = publisher.create_contribution(100)
    expected = publisher.build_draft([contribution])  # The shards are now cached.
    path = publisher.store.blobs.get_path(digest := publisher.head.shards[0].base)
    content = path.read_bytes()
    path.write_bytes(bytes(len(content)))
    with pytest.raises(MissingBlobError, match=digest):
        publisher.build_draft([contribution])
    assert digest not in publisher.store.blobs
    publisher.store.blobs.write([content])
    assert publisher.build_draft([contribution]).digest == expected.digest


def test_progress_rises_in_rows_and_ends_at_the_coverage_radius(create_publisher, tmp_path):
    publisher = create_publisher(capacity=500)
    publisher.group = group = RandomGroup(publisher, tmp_path / "other", 0)
    manifest = publisher.publish_random_rows(*[200] * 6)
    row_counts = [progress.row_count for progress in group.progress]
    assert row_counts == sorted(row_counts) and len(set(row_counts)) > 3
    last = group.progress[-1]
    assert (last.row_count, last.radius, last.is_certified) == (500, manifest.coverage_radius, True)
    assert manifest.level_radii == (0.0, manifest.coverage_radius)


@pytest.mark.parametrize("counts", [[5], [100_000], [0, 70_000, 3, 900]])
def test_ranges_cover_each_query_once(counts):
    covered = [[] for _ in counts]
    for index, queries in division.split_queries(counts, 5, 2):
        covered[index] += range(counts[index])[queries]
    assert covered == [list(range(count)) for count in counts]


def test_a_result_that_was_altered_or_answers_another_subtask_is_recognized():
    result = SubtaskResult.create(b"first", b"distances")
    assert result.answers(Subtask([], b"first")) and not result.answers(Subtask([], b"second"))
    assert not msgspec.structs.replace(result, body=b"distancez").answers(Subtask([], b"first"))
