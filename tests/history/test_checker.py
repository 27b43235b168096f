"""The checker accepts a correct history, and catches each planted violation."""

import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from refbank.errors import InvalidInputError
from refbank.protocol.ledger import Receipt
from refbank.protocol.manifests import Manifest
from refbank.simulation import brute_force as reference
from refbank.testing.history import HistoryWriter, check_history, events, read_history
from refbank.testing.history.events import compute_rows_digest, pack_array, unpack_array

CAPACITY, DIMENSION, ROW_COUNT = 20, 6, 30
PART_TYPE = {"part_type": "door"}


def compute_distance_matrix(first, second):
    return np.linalg.norm(first.astype(np.float64)[:, None] - second[None], axis=2)


class ModelCluster:
    """A correct, sequential implementation that writes a history."""

    def __init__(self):
        self.events, self.entries, self.blocks, self.banks = [], [], [], {}
        self.rng, self.now = np.random.default_rng(0), 0.0
        self.head, self.next_version = 0, 1

    def record_event(self, event_type, **fields):
        self.now += 1
        self.events.append(event_type(recorded_at=self.now, **fields))
        return self.events[-1]

    def replace_event(self, event, **changes):
        self.events[self.events.index(event)] = replace(event, **changes)

    def submit_contribution(self):
        vectors = self.rng.standard_normal((ROW_COUNT, DIMENSION), np.float32)
        index, digest = len(self.blocks), compute_rows_digest(vectors)
        identity = {"station_id": "s", "sequence": index, **PART_TYPE}
        receipt = Receipt(
            contribution_id=f"c{index}",
            digest=digest,
            row_count=ROW_COUNT,
            acknowledged_at=0.0,
            **identity,
        )
        self.blocks.append(vectors)
        self.entries.append(
            events.ListedContribution(f"c{index}", "s", digest, index * ROW_COUNT, False)
        )
        self.record_event(events.Submission, vectors=pack_array(vectors), **identity)
        acknowledgement = self.record_event(
            events.Acknowledgement, digest=digest, receipt=receipt, **identity
        )
        self.read_head()
        return acknowledgement

    def retract_contribution(self, index):
        for is_acknowledged in (False, True):
            self.record_event(
                events.RetractionCall,
                contribution_id=f"c{index}",
                is_acknowledged=is_acknowledged,
                **PART_TYPE,
            )
        self.entries[index] = replace(self.entries[index], is_retracted=True)
        self.read_head()

    def withdraw_rows(self, row_indices):
        """The rows are those of the first contribution, so their indices are their vector IDs."""
        call = {"contribution_id": "c0", "row_indices": row_indices, "approval": None, **PART_TYPE}
        for is_acknowledged in (False, True):
            self.record_event(events.WithdrawalCall, is_acknowledged=is_acknowledged, **call)
        self.entries[0] = replace(self.entries[0], withdrawn_ids=row_indices)
        self.read_head()

    def read_head(self):
        version = self.head
        return self.record_event(
            events.ManifestRead,
            started_at=self.now + 0.5,
            is_head=True,
            version=version,
            digest=f"d{version}" if version else None,
            **PART_TYPE,
        )

    def publish_version(self, entries=None, merged_entries=None, select_index=np.argmax):
        entries = self.entries if entries is None else entries
        merged_entries = merged_entries or [entry for entry in entries if not entry.is_retracted]
        input_ids = np.concatenate(
            [entry.first_vector_id + np.arange(ROW_COUNT) for entry in merged_entries]
        )
        input_ids = np.setdiff1d(
            input_ids, [i for e in merged_entries for i in e.withdrawn_ids]
        ).astype(int)
        inputs = np.concatenate(self.blocks)[input_ids]
        matrix, chosen = compute_distance_matrix(inputs, inputs), [0]
        while len(chosen) < CAPACITY:
            distances = matrix[chosen].min(axis=0)
            remaining = np.flatnonzero(distances)
            chosen.append(remaining[select_index(distances[remaining])])
        chosen.sort()
        previous, version = self.head, self.next_version
        self.head, self.next_version = version, version + 1
        self.banks[version] = input_ids[chosen], inputs[chosen]
        manifest = Manifest(
            format_version=1,
            version=version,
            digest=f"d{version}",
            previous_digest=f"d{previous}" if previous else None,
            dimension=DIMENSION,
            capacity=CAPACITY,
            row_count=CAPACITY,
            contribution_count=len(entries),
            vector_count=len(entries) * ROW_COUNT,
            coverage_radius=float(matrix[chosen].min(axis=0).max()),
            separation=float(min(matrix[pair] for pair in itertools.combinations(chosen, 2))),
            epsilon=0.01,
            certified_factor=2.02,
            raw_patch_factor=None,
            **dict.fromkeys(["created_at", "filter_threshold", "residual_radius"], 0.0),
            **dict.fromkeys(["rows_digest", "ledger", "row_changes", "router"], ""),
            **dict.fromkeys(["level_radii", "shards", "checkpoint"], ()),
            **PART_TYPE,
        )
        return self.record_event(
            events.Snapshot,
            manifest=manifest,
            contributions=list(entries),
            vector_ids=pack_array(input_ids[chosen]),
            vectors_digest=compute_rows_digest(inputs[chosen]),
            **PART_TYPE,
        )

    def score_patches(self, version=None, row_slice=slice(None), **fields):
        version = version or self.head
        vector_ids, rows = (array[row_slice] for array in self.banks[version])
        patches = np.concatenate(self.blocks[:2])
        matrix = compute_distance_matrix(patches, rows)
        return self.record_event(
            events.Score,
            session="camera",
            started_at=self.now + 0.5,
            patches=pack_array(patches),
            version=version,
            digest=f"d{version}",
            distances=pack_array(matrix.min(axis=1).astype(np.float32)),
            vector_ids=pack_array(vector_ids[matrix.argmin(axis=1)]),
            **fields,
            **PART_TYPE,
        )

    def restore_backup(
        self, version, entry_count, first_version=100, version_before_backup=None, **fields
    ):
        self.head, self.next_version = version, first_version
        del self.entries[entry_count:]
        self.record_event(
            events.Restore,
            version_before_backup=version_before_backup or version,
            backup_version=version,
            first_version=first_version,
            **fields,
            **PART_TYPE,
        )

    def assert_caught(self, promise, text):
        violations = check_history(self.events).violations
        assert {violation.promise for violation in violations} == {promise}
        assert any(text in violation.description for violation in violations), violations


@pytest.fixture
def cluster():
    cluster = ModelCluster()
    for _ in range(3):
        cluster.submit_contribution()
        cluster.submit_contribution()
        cluster.publish_version()
        cluster.score_patches()
    return cluster


def test_correct_history_passes(cluster):
    cluster.retract_contribution(0)
    cluster.publish_version()
    cluster.score_patches()
    cluster.score_patches(version=2, requested_version=2)
    report = check_history(cluster.events)
    assert report.violations == []
    assert (report.version_count, report.score_count, report.acknowledged_write_count) == (4, 5, 7)
    assert report.max_greedy_ratio == pytest.approx(1.0)


def test_certificates_are_recomputed_through_evictions_and_retractions(cluster):
    for index in range(12):
        cluster.submit_contribution()
        if index % 3 == 0:
            cluster.retract_contribution(index)
        cluster.publish_version()
    assert check_history(cluster.events).violations == []


def test_contribution_that_is_never_published(cluster):
    cluster.submit_contribution()
    cluster.assert_caught("P1", "missing from the last version")


def test_contribution_that_skips_one_version(cluster):
    cluster.submit_contribution()
    cluster.publish_version(cluster.entries[:-1])
    cluster.publish_version()
    cluster.assert_caught("P1", "missing from version=4")


def test_contribution_dropped_after_publication(cluster):
    cluster.publish_version(cluster.entries[1:])
    cluster.assert_caught("P1", "replaced the entry")


def test_duplicate_contribution(cluster):
    cluster.blocks.append(cluster.blocks[0])
    duplicate = replace(cluster.entries[0], contribution_id="c6", first_vector_id=6 * ROW_COUNT)
    cluster.publish_version([*cluster.entries, duplicate])
    cluster.assert_caught("P1", "more than once")


def test_resend_with_another_receipt(cluster):
    original = cluster.submit_contribution()
    receipt = replace(original.receipt, acknowledged_at=5.0)
    cluster.events.append(replace(original, receipt=receipt, recorded_at=cluster.now))
    cluster.publish_version()
    cluster.assert_caught("P1", "a resend returned")


def test_corrupt_export(cluster):
    cluster.replace_event(cluster.publish_version(), vectors_digest="0")
    cluster.assert_caught("P1", "differ from the submitted vectors")


def test_retracted_rows_that_stay(cluster):
    cluster.retract_contribution(0)
    cluster.publish_version(merged_entries=cluster.entries)
    cluster.assert_caught("P1", "retracted or unlisted")


def test_ignored_retraction(cluster):
    entries = list(cluster.entries)
    cluster.retract_contribution(0)
    cluster.publish_version(entries)
    cluster.assert_caught("P1", "the retraction of c0")


def test_retraction_without_request(cluster):
    cluster.entries[0] = replace(cluster.entries[0], is_retracted=True)
    cluster.publish_version()
    cluster.assert_caught("P1", "without a request")


def test_withdrawn_rows_leave_the_certificate_for_good(cluster):
    entries = list(cluster.entries)
    cluster.withdraw_rows((0, 5))
    cluster.publish_version()
    assert check_history(cluster.events).violations == []
    cluster.publish_version(entries)
    cluster.assert_caught("P1", "replaced the entry")


def test_withdrawn_rows_that_stay(cluster):
    entries = list(cluster.entries)
    cluster.withdraw_rows((0, 5))
    cluster.publish_version(merged_entries=entries)
    cluster.assert_caught("P1", "withdrawn, retracted or unlisted")


def test_ignored_withdrawal(cluster):
    entries = list(cluster.entries)
    cluster.withdraw_rows((0, 5))
    cluster.publish_version(entries)
    cluster.assert_caught("P1", "the withdrawal of (0, 5)")


def test_withdrawal_of_more_rows_than_requested(cluster):
    cluster.withdraw_rows((0,))
    cluster.entries[0] = replace(cluster.entries[0], withdrawn_ids=(0, 5))
    cluster.publish_version()
    cluster.assert_caught("P1", "without a request")


@pytest.mark.parametrize("is_completed", [False, True])
def test_rows_removed_by_a_retraction_that_must_complete(cluster, is_completed):
    call = {"contribution_id": "c0", "is_acknowledged": False, **PART_TYPE}
    cluster.record_event(events.RetractionCall, **call)
    cluster.entries[0] = replace(cluster.entries[0], withdrawn_ids=(0, 5))
    cluster.publish_version()
    if is_completed:
        cluster.entries[0] = replace(cluster.entries[0], withdrawn_ids=(), is_retracted=True)
        cluster.publish_version()
        assert check_history(cluster.events).violations == []
    else:
        cluster.assert_caught("P1", "without a request")


def test_retraction_that_erases_the_record_of_a_withdrawal(cluster):
    cluster.withdraw_rows((0, 5))
    cluster.publish_version()
    cluster.retract_contribution(0)
    cluster.entries[0] = replace(cluster.entries[0], withdrawn_ids=())
    cluster.publish_version()
    cluster.assert_caught("P1", "replaced the entry")


def test_version_going_backwards(cluster):
    cluster.score_patches(version=2)
    cluster.assert_caught("P2", "after version=3")


def test_overlapping_calls_may_return_either_version(cluster):
    cluster.replace_event(cluster.score_patches(version=2), started_at=cluster.now - 2.5)
    assert check_history(cluster.events).violations == []


def test_stale_head(cluster):
    cluster.replace_event(cluster.read_head(), version=2, digest="d2")
    assert any("the head was" in v.description for v in check_history(cluster.events).violations)


def test_one_number_with_two_digests(cluster):
    cluster.replace_event(cluster.score_patches(), digest="other")
    cluster.assert_caught("P2", "has the digests")


def test_capacity_changes_only_on_request(cluster):
    snapshot = cluster.publish_version()
    cluster.replace_event(snapshot, manifest=replace(snapshot.manifest, capacity=CAPACITY + 1))

    def has_violation():
        return any(v.promise == "P2" for v in check_history(cluster.events).violations)

    assert has_violation()
    cluster.record_event(events.ResizeCall, capacity=CAPACITY + 1, **PART_TYPE)
    assert not has_violation()


def test_mixed_version_answer(cluster):
    old = unpack_array(cluster.score_patches(version=2, requested_version=2).distances)
    score = cluster.score_patches()
    mixed = np.minimum(old, unpack_array(score.distances))
    cluster.replace_event(score, distances=pack_array(mixed))
    cluster.assert_caught("P3", "wrong distances")


def test_answer_from_half_of_the_shards(cluster):
    cluster.score_patches(row_slice=slice(0, None, 2))
    cluster.assert_caught("P3", "wrong distances")


@pytest.mark.parametrize(
    ("change_distances", "text"),
    [
        (lambda distances: distances[:-1], "distances for 60 patches"),
        (lambda distances: np.append(distances[:-1], np.nan), "59 distances"),
        (lambda distances: distances * (1 + 3e-6), "wrong distances"),
        (lambda distances: np.maximum(distances, 1e-20), "wrong distances"),
    ],
)
def test_incomplete_or_inexact_answer(cluster, change_distances, text):
    score = cluster.score_patches()
    cluster.replace_event(
        score, distances=pack_array(change_distances(unpack_array(score.distances)))
    )
    cluster.assert_caught("P3", text)


def test_wrong_nearest_row(cluster):
    score = cluster.score_patches()
    cluster.replace_event(score, vector_ids=pack_array(unpack_array(score.vector_ids)[::-1]))
    cluster.assert_caught("P3", "not the nearest")


@pytest.mark.parametrize("count", [1, 2])
def test_excluded_rows(cluster, count):
    nearest = cluster.score_patches()
    vector_ids, rows = cluster.banks[nearest.version]
    matrix = compute_distance_matrix(unpack_array(nearest.patches), rows)
    cluster.replace_event(
        nearest,
        excluded_ids=pack_array(vector_ids[np.argsort(matrix)[:, :count]].ravel()),
        distances=pack_array(np.sort(matrix)[:, count]),
        vector_ids=pack_array(vector_ids[np.argsort(matrix)[:, count]]),
    )
    assert check_history(cluster.events).violations == []
    cluster.score_patches(excluded_ids=nearest.vector_ids)
    cluster.assert_caught("P3", "wrong distances")


def test_score_without_removed_rows_may_name_any_row_at_its_true_distance(cluster):
    score = cluster.score_patches(row_slice=slice(1), without_removed_rows=True)
    assert check_history(cluster.events).violations == []
    cluster.replace_event(score, distances=pack_array(unpack_array(score.distances) * 0.999))
    cluster.assert_caught("P3", "wrong distances")


def test_only_a_distance_up_to_the_floor_may_be_an_upper_bound(cluster):
    score = cluster.score_patches(row_slice=slice(1), distance_floor=1e6)
    assert check_history(cluster.events).violations == []
    cluster.replace_event(score, distance_floor=0.0)
    cluster.assert_caught("P3", "wrong distances")


def test_top_count_that_omits_the_maximum(cluster):
    score = cluster.score_patches(top_count=2 * ROW_COUNT - 1)
    distances = unpack_array(score.distances)
    distances[distances.argmax()] = np.nan
    cluster.replace_event(score, distances=pack_array(distances))
    cluster.assert_caught("P3", "omits a larger distance")


@pytest.mark.parametrize(("field", "factor"), [("coverage_radius", 0.999), ("separation", 1.001)])
def test_false_certificate(cluster, field, factor):
    snapshot = cluster.publish_version()
    changes = {field: getattr(snapshot.manifest, field) * factor}
    cluster.replace_event(snapshot, manifest=replace(snapshot.manifest, **changes))
    cluster.assert_caught("P4", f"'{field} =")


def test_listed_contribution_outside_the_certificate(cluster):
    cluster.publish_version(merged_entries=cluster.entries[:1])
    cluster.assert_caught("P4", "coverage_radius = R")


def test_bank_that_misses_the_stated_factor(cluster):
    cluster.publish_version(select_index=np.argmin)
    cluster.assert_caught("P4", "R <= (1 + epsilon) s")


def test_approved_patch_that_a_station_lost(cluster):
    patches = pack_array(np.full((1, DIMENSION), 9.0))
    cluster.record_event(events.Coverage, station_id="s", version=3, patches=patches, **PART_TYPE)
    cluster.assert_caught("P4", "approved patch")


def test_late_publication(cluster):
    cluster.submit_contribution()
    cluster.now += 901
    cluster.read_head()
    cluster.publish_version()
    cluster.assert_caught("P5", "unpublished for 90")


def test_publication_may_wait_for_a_majority(cluster):
    cluster.submit_contribution()
    cluster.record_event(events.QuorumChange, has_quorum=False)
    cluster.now += 5000
    cluster.record_event(events.QuorumChange, has_quorum=True)
    cluster.read_head()
    cluster.publish_version()
    assert check_history(cluster.events).violations == []


def refuse_scores(cluster, count, can_fail_over=True, is_cluster_up=True):
    for _ in range(count):
        started_at = cluster.now
        if is_cluster_up:
            cluster.read_head()
        fields = {"session": "camera", "reason": "no replica", "can_fail_over": can_fail_over}
        cluster.record_event(events.Refusal, started_at=started_at, **fields, **PART_TYPE)


def test_scoring_outage_while_nodes_answer(cluster):
    refuse_scores(cluster, 27)
    cluster.score_patches()
    cluster.assert_caught("P5", "could not score for 28 s")


def test_scoring_may_stop_briefly_or_without_nodes(cluster):
    for _ in range(2):
        refuse_scores(cluster, 15)
        cluster.score_patches()
    refuse_scores(cluster, 100, is_cluster_up=False)
    refuse_scores(cluster, 100, can_fail_over=False)
    assert check_history(cluster.events).violations == []


def test_unmatched_retraction_that_applies_one_version_late(cluster):
    call = {"contribution_id": "c6", "is_acknowledged": True, "is_unmatched": True}
    cluster.record_event(events.RetractionCall, **call, **PART_TYPE)
    assert check_history(cluster.events).violations == []
    cluster.submit_contribution()
    cluster.publish_version()
    cluster.entries[6] = replace(cluster.entries[6], is_retracted=True)
    cluster.publish_version()
    cluster.assert_caught("P1", "version=4 ignores the unmatched retraction of c6")


def test_incomplete_history_does_not_pass(cluster):
    cluster.replace_event(cluster.score_patches(), version=4, digest="d4")
    cluster.assert_caught("history", "no snapshot")
    assert check_history([]).violations


def test_files_are_merged_and_an_incomplete_line_is_ignored(cluster, tmp_path):
    writers = itertools.cycle([HistoryWriter(tmp_path, "plant"), HistoryWriter(tmp_path, "plant")])
    for event in cluster.events:
        next(writers).record_event(event)
    path = next(tmp_path.iterdir())
    path.write_bytes(path.read_bytes() + b'{"type": "Sco')
    assert read_history(tmp_path) == cluster.events
    path.write_text('{"format_version": 2}\n')
    with pytest.raises(InvalidInputError, match="format_version=2"):
        read_history(tmp_path)


def test_reference_is_exact_far_from_the_origin():
    rows = (1e4 + 1e-3 * np.random.default_rng(1).standard_normal((300, 8))).astype(np.float32)
    expected = compute_distance_matrix(rows[:100], rows[50:]).min(axis=1)
    actual = reference.compute_nearest_distances(rows[:100], rows[50:])
    np.testing.assert_allclose(actual, expected, rtol=1e-12)


class TestRestore:
    def test_only_what_the_backups_lack_may_be_lost(self, cluster):
        for backup_version, first_version in ((2, 100), (100, 200), (2, 300)):
            cluster.restore_backup(backup_version, 4, first_version)
            cluster.publish_version()
            cluster.submit_contribution()
            cluster.publish_version()
            cluster.score_patches()
        assert check_history(cluster.events).violations == []

    @pytest.mark.parametrize("removal", ["retraction", "withdrawal"])
    def test_only_a_removal_after_the_start_of_the_backup_may_be_lost(self, cluster, removal):
        entries, before = list(cluster.entries), cluster.now
        if removal == "retraction":
            cluster.retract_contribution(0)
        else:
            cluster.withdraw_rows((0, 5))
        cluster.publish_version()
        cluster.entries, after = entries, cluster.now
        cluster.restore_backup(3, 6, backup_started_at=before)
        restore = cluster.events[-1]
        cluster.publish_version()
        assert check_history(cluster.events).violations == []
        cluster.replace_event(restore, backup_started_at=after)
        cluster.assert_caught("P1", f"the {removal} of")

    def test_snapshot_loses_a_pending_contribution(self, cluster):
        cluster.submit_contribution()
        cluster.restore_backup(3, 6, backup_started_at=cluster.now, keeps_reviews=True)
        cluster.publish_version()
        cluster.assert_caught("P1", "contribution c6 is missing")

    def test_contribution_of_the_backup_is_dropped(self, cluster):
        cluster.restore_backup(2, 3)
        cluster.publish_version()
        cluster.assert_caught("P1", "replaced the entry")

    def test_backup_is_older_than_the_head_at_its_start(self, cluster):
        cluster.restore_backup(2, 4, version_before_backup=3)
        cluster.publish_version()
        cluster.assert_caught("P1", "before the backup started")

    def test_lost_version_number_is_reissued(self, cluster):
        cluster.restore_backup(2, 4, first_version=3)
        cluster.publish_version()
        cluster.assert_caught("P2", "reissued the earlier version=3")

    def test_lost_version_answers_afterwards(self, cluster):
        cluster.restore_backup(2, 4)
        cluster.publish_version()
        cluster.score_patches(version=3)
        descriptions = [
            violation.description for violation in check_history(cluster.events).violations
        ]
        assert any("lost version=3, which answered afterwards" in text for text in descriptions)

    def test_floor_outlasts_the_restore(self, cluster):
        cluster.restore_backup(2, 4)
        cluster.score_patches(version=2)
        cluster.publish_version()
        cluster.assert_caught("P2", "after version=3")
