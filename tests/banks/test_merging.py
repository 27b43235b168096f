import functools
import subprocess
import sys

import msgspec
import numpy as np
import pytest

from refbank import coreset
from refbank.banks import checkpoints, layout, merging, tasks
from refbank.banks.compaction import needs_compaction, needs_new_router
from refbank.banks.export import read_removed_ids, read_row_ids, read_vectors, rebuild_index
from refbank.banks.shard_cache import retain_shards
from refbank.banks.shards import load_shard
from refbank.banks.verify import verify_version
from refbank.coreset.cells import MAX_SMALL_RUN_COUNT
from refbank.errors import ConflictError, InvalidInputError
from refbank.protocol.stations import UNKNOWN_RESIDUAL_RADIUS
from refbank.search import search_indexes
from refbank.storage.blobs import MissingBlobError
from refbank.storage.packs import decode_digests


def compute_distance_matrix(first, second):
    return np.linalg.norm(first[:, None].astype(np.float64) - second[None], axis=2)


def assert_matches_brute_force(publisher, manifest, retracted=()):
    store, vectors = publisher.store, publisher.get_all_vectors()[: manifest.vector_count]
    excluded = {contribution.receipt.contribution_id for contribution in retracted}
    is_kept = np.concatenate(
        [np.full(len(rows), name not in excluded) for name, rows in publisher.vectors.items()]
    )[: manifest.vector_count]
    row_ids = read_row_ids(store, manifest)
    bank = vectors[row_ids]
    assert is_kept[row_ids].all()
    distinct_count = len(np.unique(vectors[is_kept], axis=0))
    assert len(row_ids) == manifest.row_count == min(manifest.capacity, distinct_count)
    np.testing.assert_array_equal(read_vectors(store, row_ids), bank)

    expected = compute_distance_matrix(vectors, bank).min(axis=1)
    assert manifest.coverage_radius == pytest.approx(expected[is_kept].max(), rel=1e-12)
    pairs = compute_distance_matrix(bank, bank)[np.triu_indices(len(bank), 1)]
    assert manifest.separation == (pytest.approx(pairs.min(), rel=1e-12) if len(pairs) else None)
    assert manifest.certified_factor <= 2.02 + 1e-12
    indexes = [load_shard(store.blobs, shard).index for shard in manifest.shards]
    np.testing.assert_allclose(search_indexes(indexes, vectors)[0], expected, rtol=1e-12)
    report = verify_version(store, manifest, 1)
    assert report.passed, report


@pytest.mark.parametrize(("capacity", "shard_count"), [(1, 2), (2, 5), (100, 1), (100, 3)])
def test_every_version_matches_brute_force(create_publisher, capacity, shard_count):
    publisher = create_publisher(capacity=capacity, shard_count=shard_count)
    for row_counts in [(1,), (3, 40), (30,) * 6, (1,), (5,), (200,), (2, 2)]:
        manifest = publisher.publish_random_rows(*row_counts)
        assert_matches_brute_force(publisher, manifest)
        is_full = manifest.row_count == capacity > 1
        assert manifest.filter_threshold == (manifest.separation if is_full else 0)


def test_old_versions_export_after_their_recomputable_blobs_are_deleted(publisher):
    manifests = [publisher.publish_random_rows(60) for _ in range(25)]
    store, vectors = publisher.store, publisher.get_all_vectors()
    expected = [
        np.sort(np.concatenate([load_shard(store.blobs, s).index.get_row_ids() for s in m.shards]))
        for m in manifests
    ]
    ((_, permanent),) = store.history.iterate_permanent_blobs()
    for digest in set(store.blobs.list_digests()) - set(decode_digests(permanent)):
        store.blobs.delete(digest)
    for manifest, row_ids in zip(manifests, expected, strict=True):
        np.testing.assert_array_equal(read_row_ids(store, manifest), row_ids)
    index = rebuild_index(store, manifests[9], 1)
    np.testing.assert_array_equal(index.get_vectors(expected[9]), vectors[expected[9]])
    removed = set().union(*(set(expected[i - 1]) - set(expected[i]) for i in range(5, 20)))
    assert read_removed_ids(store, 5, 20).tolist() == sorted(removed) != []
    assert verify_version(store, manifests[9], 1, check_shards=False).passed


def test_duplicate_vectors_become_one_row(publisher):
    rows = publisher.rng.standard_normal((7, 8))
    contributions = [publisher.create_contribution(np.tile(rows, (n, 1))) for n in (1, 30)]
    assert_matches_brute_force(publisher, publisher.publish_version(contributions))
    assert (publisher.head.row_count, publisher.head.coverage_radius) == (7, 0)


def test_splitting_the_tree_into_tasks_keeps_five_levels_and_the_result(
    create_publisher, monkeypatch
):
    whole = create_publisher("whole", capacity=20).publish_random_rows(*[2] * 720)
    monkeypatch.setattr(tasks, "MAX_TASK_VALUE_COUNT", 8 * 2 * 16)
    publisher = create_publisher("split", capacity=20)
    split = publisher.publish_random_rows(*[2] * 720)
    assert len(split.level_radii) == 5
    assert split.digest == whole.digest
    assert_matches_brute_force(publisher, split)
    assert_matches_brute_force(publisher, publisher.publish_random_rows(*[9] * 21))
    assert tasks.FAN_IN == coreset.FAN_IN


@pytest.mark.parametrize("has_parent", [False, True])
def test_drafts_on_drafts_accumulate_relative_to_the_committed_parent(publisher, has_parent):
    parent = publisher.publish_random_rows(150) if has_parent else None
    contributions = [publisher.create_contribution(120) for _ in range(3)]
    draft = publisher.build_draft(contributions[:1])
    draft = publisher.build_draft(contributions[1:2], retracted=contributions[:1], base=draft)
    manifest = publisher.publish_version(contributions[2:], base=draft)

    assert manifest.previous_digest == (parent.digest if parent else None)
    chunk = publisher.store.read_ledger_chunk(manifest)
    assert [entry.contribution for entry in chunk.entries] == contributions
    assert len(chunk.retractions) == 1
    assert_matches_brute_force(publisher, manifest, contributions[:1])
    before = set(read_row_ids(publisher.store, parent)) if parent else set()
    removed = read_removed_ids(publisher.store, manifest.version - 1, manifest.version)
    assert set(removed) == before - set(read_row_ids(publisher.store, manifest))


def test_retraction_removes_the_outlier_and_everything_can_be_retracted(publisher):
    normal = publisher.create_contribution(300)
    publisher.publish_version([normal])
    defect = publisher.create_contribution(np.full((1, 8), 50.0))
    manifest = publisher.publish_version([defect])
    novelty = publisher.store.history.get_contribution("c1").novelty
    assert novelty.uncovered_fraction == 1 and novelty.max_distance > 100
    assert publisher.store.history.get_contribution("c0").novelty is None
    assert 300 in read_row_ids(publisher.store, manifest)

    assert_matches_brute_force(publisher, publisher.publish_version(retracted=[defect]), [defect])
    empty = publisher.publish_version(retracted=[normal, defect, normal])
    assert (empty.row_count, empty.coverage_radius, empty.separation) == (0, 0, None)
    assert len(publisher.store.read_ledger_chunk(empty).retractions) == 1
    assert verify_version(publisher.store, empty, 1).passed
    assert_matches_brute_force(publisher, publisher.publish_random_rows(150), [normal, defect])


def test_residual_radius_bounds_withheld_patches_also_after_a_retraction(publisher):
    partial = publisher.publish_version([publisher.create_contribution(50, residual_radius=0.5)])
    assert (partial.residual_radius, partial.raw_patch_factor) == (0.5, None)
    outlier = publisher.create_contribution(np.full((1, 8), 50.0), "s1", residual_radius=0.25)
    full = publisher.publish_version([publisher.create_contribution(200), outlier])
    assert full.raw_patch_factor == pytest.approx(
        2 * (full.coverage_radius + max(0.5, full.separation)) / full.separation, rel=1e-5
    )

    manifest = publisher.publish_version(retracted=[outlier])
    withheld = np.full((1, 8), 50.0) + 0.5 / np.sqrt(8)
    distance = compute_distance_matrix(withheld, publisher.get_all_vectors()[:-1]).min()
    assert distance <= manifest.residual_radius


@pytest.mark.parametrize("is_committed", [False, True])
def test_residual_radius_bounds_withheld_patches_after_an_empty_bank(publisher, is_committed):
    first = publisher.create_contribution(np.full((1, 8), 50.0), residual_radius=0.5)
    publisher.publish_version([first])
    empty = publisher.build_draft(retracted=[first])
    assert empty.residual_radius == UNKNOWN_RESIDUAL_RADIUS
    if is_committed:
        publisher.commit_draft(empty)
    second = publisher.create_contribution(np.zeros((1, 8)))
    manifest = publisher.publish_version([second], base=empty)
    assert manifest.residual_radius == pytest.approx(0.5 + 50 * np.sqrt(8))


def test_a_later_report_under_the_same_station_id_does_not_lower_the_residual_radius(publisher):
    for reported, expected in [(2, 2), (9, 9), (0, 9), (1, 9)]:
        contribution = publisher.create_contribution(5, "a", reported)
        assert publisher.publish_version([contribution]).residual_radius == expected
    assert publisher.publish_version(retracted=[contribution]).residual_radius >= 9


def test_residual_radius_covers_every_filter_threshold_without_a_report(publisher):
    spread = publisher.create_contribution(100 * np.random.default_rng(1).normal(size=(200, 8)))
    first = publisher.publish_version([spread])
    assert first.residual_radius >= first.filter_threshold > 0
    publisher.publish_version(retracted=[spread])
    later = publisher.publish_random_rows(200)
    assert later.residual_radius >= first.filter_threshold > later.filter_threshold


def test_raw_patch_factor_is_unknown_while_the_bank_fills_or_holds_an_import(publisher):
    assert publisher.publish_random_rows(5).raw_patch_factor is None
    imported = publisher.create_contribution(200, "loader", UNKNOWN_RESIDUAL_RADIUS)
    manifest = publisher.publish_version([imported, publisher.create_contribution(200)])
    assert (manifest.raw_patch_factor, manifest.row_count) == (None, manifest.capacity)
    assert manifest.residual_radius == pytest.approx(manifest.filter_threshold, rel=1e-5)
    assert publisher.publish_version(retracted=[imported]).raw_patch_factor > 2


def test_republishing_keeps_the_bank_and_may_skip_version_numbers(publisher):
    first = publisher.publish_random_rows(300)
    second = publisher.publish_version(version=1_800_000_000_000)
    assert (second.rows_digest, second.shards) == (first.rows_digest, first.shards)
    assert second.coverage_radius == first.coverage_radius
    assert publisher.store.history.get_manifest_digest(2) is None
    assert_matches_brute_force(publisher, publisher.publish_random_rows(50))


def test_recompute_needs_only_permanent_blobs(publisher):
    retracted = publisher.create_contribution(80)
    publisher.publish_version([retracted, publisher.create_contribution(300)])
    head = publisher.publish_version(retracted=[retracted])
    for digest in head.list_recomputable_blobs():
        publisher.store.blobs.delete(digest)
    contribution = publisher.create_contribution(100)
    with pytest.raises(MissingBlobError):
        publisher.build_draft([contribution])
    manifest = publisher.publish_version([contribution], recompute=True)
    assert_matches_brute_force(publisher, manifest, [retracted])
    assert_matches_brute_force(publisher, publisher.publish_random_rows(100), [retracted])


@pytest.mark.parametrize("fault", ["delete", "flip", "truncate"])
def test_a_faulty_blob_is_reported_or_does_not_affect_the_draft(publisher, fault):
    for _ in range(3):
        publisher.publish_random_rows(150)
    contributions, blobs = [publisher.create_contribution(150)], publisher.store.blobs
    digests, reported = blobs.list_digests(), set()
    expected = publisher.build_draft(contributions)
    for digest in digests:
        path = blobs.get_path(digest)
        content = path.read_bytes()
        middle = len(content) // 2
        flipped = bytes(value ^ 1 for value in content[middle:])
        path.write_bytes(content[:middle] + (flipped if fault == "flip" else b""))
        if fault == "delete":
            path.unlink()
        retain_shards([])
        try:
            draft = publisher.build_draft(contributions)
        except MissingBlobError as error:
            assert error.digest == digest and digest not in blobs
            reported.add(digest)
            path.write_bytes(content)
            draft = publisher.build_draft(contributions)
        assert draft == expected
        path.write_bytes(content)
    assert reported >= {contributions[0].blob, *publisher.head.list_recomputable_blobs()}


def test_state_of_another_bank_is_refused(publisher):
    publisher.publish_random_rows(300)
    contribution = publisher.create_contribution(100)
    first, second = (publisher.build_draft([contribution], version=n) for n in (2, 3))
    other = publisher.build_draft([publisher.create_contribution(100)])
    with pytest.raises(InvalidInputError, match="another bank"):
        publisher.build_draft(base=msgspec.structs.replace(first, checkpoint=other.checkpoint))

    late = [publisher.create_contribution(10)]
    outputs = publisher.run_tasks(tasks.plan_merge_tasks(publisher.part_type, second, late))
    with pytest.raises(InvalidInputError, match="not for base_digest"):
        merging.build_draft(
            publisher.store.directory, publisher.part_type, first, 2, late, [], outputs, 1.0, 1
        )
    with pytest.raises(ConflictError, match="twice"):
        publisher.build_draft([contribution], base=first)
    with pytest.raises(ConflictError, match="is not in the ledger"):
        publisher.build_draft(retracted=late)


def test_a_small_change_writes_at_most_three_times_its_rows(create_publisher):
    publisher = create_publisher(dimension=256, capacity=2000)
    base, blobs = publisher.publish_random_rows(2500), publisher.store.blobs
    outliers = 3 * publisher.rng.standard_normal((30, 256))
    manifest = publisher.publish_version([publisher.create_contribution(outliers)])
    added = set(read_row_ids(publisher.store, manifest)) - set(read_row_ids(publisher.store, base))
    written = set(manifest.list_blobs()) - set(base.list_blobs())
    assert sum(blobs.get_path(d).stat().st_size for d in written) <= 3 * len(added) * 1024


def test_manifests_stay_small_and_shards_balanced_under_drift(create_publisher, monkeypatch):
    monkeypatch.setattr(layout, "MAX_DELTA_COUNT", 3)
    publisher = create_publisher(dimension=2, capacity=600, shard_count=4)
    manifests, previous = [publisher.publish_random_rows(900)], [None] * 4
    for step in range(60):
        rows = publisher.rng.standard_normal((12, 2)) + np.array([8 + step / 4, 0])
        manifests.append(
            manifest := publisher.publish_version([publisher.create_contribution(rows)])
        )
        if needs_compaction(manifest):
            publisher.prepare_compaction()
        assert len(manifest.checkpoint) <= checkpoints.MAX_CHANGE_SET_COUNT + MAX_SMALL_RUN_COUNT
        for shard, shard_layout in enumerate(manifest.shards):
            assert len(shard_layout.deltas) <= 3
            assert shard_layout.changed_row_count <= max(shard_layout.base_row_count, 1)
            previous[shard] = load_shard(publisher.store.blobs, shard_layout, previous[shard])
        loaded_ids = np.sort(np.concatenate([shard.index.get_row_ids() for shard in previous]))
        np.testing.assert_array_equal(loaded_ids, read_row_ids(publisher.store, manifest))
    assert len({manifest.router for manifest in manifests}) > 1
    assert max(shard.row_count for shard in manifest.shards) <= 2 * 600 / 4
    assert_matches_brute_force(publisher, manifest)


def publish_until(publisher, condition):
    """Publish versions that are too small to write a base themselves."""
    bases = [shard.base for shard in publisher.head.shards]
    while not condition(publisher.head):
        assert [shard.base for shard in publisher.publish_random_rows(30).shards] == bases


@pytest.mark.parametrize("condition", [needs_compaction, needs_new_router])
def test_a_later_version_adopts_a_compaction_with_the_changes_since(create_publisher, condition):
    publisher = create_publisher(capacity=400)
    retracted = publisher.create_contribution(8)
    publisher.publish_version([retracted, publisher.create_contribution(300)])
    publish_until(publisher, condition)
    compaction, publisher.compaction = publisher.prepare_compaction(), None
    assert (compaction.router is not None) == (condition is needs_new_router)
    previous = publisher.publish_version([publisher.create_contribution(8)], [retracted])

    publisher.compaction = compaction
    draft = publisher.build_draft([publisher.create_contribution(5)])
    manifest = publisher.publish_version([publisher.create_contribution(5)], base=draft)
    assert set(compaction.list_blobs()) <= set(manifest.list_blobs()) - set(previous.list_blobs())
    assert compaction.shards and compaction.is_superseded_by(manifest)
    assert all(len(manifest.shards[shard].deltas) <= 2 for shard in compaction.shards)
    assert_matches_brute_force(publisher, manifest, [retracted])


def test_a_compaction_of_a_lost_version_is_not_adopted(create_publisher):
    publisher = create_publisher(capacity=400)
    publisher.publish_random_rows(300)
    publish_until(publisher, needs_compaction)
    compaction = publisher.prepare_compaction()
    lost = msgspec.structs.replace(compaction.source, digest="0" * 64)
    publisher.compaction = msgspec.structs.replace(compaction, source=lost)
    assert set(compaction.list_blobs()).isdisjoint(publisher.publish_random_rows(5).list_blobs())


def test_a_draft_that_changes_much_of_the_bank_writes_its_own_bases(create_publisher):
    publisher = create_publisher(capacity=600)
    publisher.publish_random_rows(300)
    assert not any(shard.deltas for shard in publisher.publish_random_rows(200).shards)


def test_the_store_and_the_planner_do_not_import_numba():
    code = "import sys, refbank.banks.store, refbank.banks.tasks; sys.exit('numba' in sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True)


def test_without_space_only_the_small_newest_deltas_are_combined(create_publisher, monkeypatch):
    monkeypatch.setattr(layout, "MAX_DELTA_COUNT", 4)
    publisher = create_publisher(dimension=64, capacity=10_000, shard_count=1)
    publisher.publish_random_rows(2000)
    limited = functools.partial(layout.LayoutWriter.__init__, max_combined_bytes=20_000)
    monkeypatch.setattr(
        layout.LayoutWriter,
        "__init__",
        lambda *arguments, max_combined_bytes=None, **options: limited(*arguments, **options),
    )
    for _ in range(5):
        large = publisher.publish_random_rows(100).shards[0]
    assert len(large.deltas) == 5
    for _ in range(9):
        shard = (manifest := publisher.publish_random_rows(1)).shards[0]
        assert large.is_prefix_of(shard) and len(shard.deltas) <= 7
    assert (shard.row_count, shard.changed_row_count) == (2509, 509)
    assert_matches_brute_force(publisher, manifest)
