"""The cluster holds later copies of a withdrawn or retracted defect, and lists earlier ones."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from refbank import Station
from refbank.client.calls import reviews
from refbank.errors import ConflictError, HeldForReviewError, InvalidInputError, NotFoundError
from refbank.protocol.id_ranges import IdRanges
from refbank.protocol.ledger import ContributionQuery
from refbank.protocol.removed_rows import RemovalPosition, RemovedRowsStatement, sign_removed_rows
from refbank.protocol.withdrawals import RowSelection
from refbank.replication.removed_row_list import RemovedRowList
from refbank.server.ingest.ingest import Ingest
from refbank.server.ledger.ingest_decision import Upload
from refbank.server.review import removed_rows
from refbank.server.review.copy_rule import list_neighbors
from refbank.server.review.copy_screen import CopyView
from refbank.server.review.removed_outliers import OutlierScan
from refbank.server.review.removed_rows import RemovedContribution, RemovedRows
from refbank.simulation.mixture import PROFILES, Mixture
from refbank.station.inspection.removal_guard import REFUSAL_PREFIX
from refbank.testing.waiting import wait_until

DEFECT = 9 * np.eye(1, 16, dtype=np.float32)
UPLOAD = Upload(
    part_type="p", station_id="b", sequence=1, digest="", row_count=1, residual_radius=0
)


class Bank:
    def __init__(self, client, name):
        self.client, self.name = client, name
        self._sequences, self._rng = itertools.count(1), np.random.default_rng(0)
        self.publish_rows("seed", self.sample_rows(2000))

    def sample_rows(self, row_count):
        return self._rng.standard_normal((row_count, 16), np.float32)

    def sample_defective_part(self):
        return np.concatenate([DEFECT + 0.1 * self.sample_rows(1), self.sample_rows(50)])

    def publish_rows(self, station_id, rows, **options):
        receipt = self.client.submit_contribution(
            self.name, rows, station_id=station_id, sequence=next(self._sequences), **options
        )
        self.client.wait_until_published(receipt)
        return receipt.contribution_id

    def remove_defect(self, contribution_id, removal):
        if removal == "retraction":
            self.client.retract_contribution(self.name, contribution_id, reason="a scratch")
        else:
            selection = RowSelection(contribution_id=contribution_id, row_indices=(0,))
            self.client.withdraw_rows(self.name, [selection], reason="a scratch")
        self.client.wait_until_retracted(self.name, contribution_id)

    def sync_station(self, station):
        for receipt in station.sync_contributions():
            self.client.wait_until_published(receipt)
        assert station.get_state().last_sync_error is None

    def list_copies(self):
        return {copy.contribution_id: copy for copy in self.client.list_near_copies(self.name)}

    def describe_problem(self):
        key, problems = ("near_copies_in_bank", self.name), self.client.get_status().problems
        return next((p.message for p in problems if (p.kind, p.subject) == key), "")

    def measure_defect_distance(self):
        return np.linalg.norm(self.client.export_vectors(self.name) - DEFECT, axis=1).min()


@pytest.fixture
def bank(admin_client, empty_part_type):
    return Bank(admin_client, empty_part_type)


@pytest.mark.parametrize("removal", ["withdrawal", "retraction"])
def test_another_stations_copy_is_held_until_one_is_approved(bank, removal):
    bank.remove_defect(bank.publish_rows("a", part := bank.sample_defective_part()), removal)
    bank.publish_rows("b", part[1:])
    with pytest.raises(HeldForReviewError, match="vector_id=2000 of station a") as info:
        bank.publish_rows("b", bank.sample_defective_part())
    bank.client.approve_contribution(bank.name, info.value.contribution_id)
    bank.publish_rows("c", bank.sample_defective_part())
    assert bank.list_copies() == {}


@pytest.mark.parametrize("removal", ["withdrawal", "retraction"])
def test_earlier_copies_are_listed_until_each_is_removed_or_kept(bank, removal):
    first_id, own_id, second_id, removed_id = (
        bank.publish_rows(station_id, bank.sample_defective_part()) for station_id in "baca"
    )
    assert bank.list_copies() == {}
    bank.remove_defect(removed_id, removal)
    copies = bank.list_copies()
    assert list(copies) == [first_id, own_id, second_id]
    copy = copies[first_id]
    assert (copy.vector_id, copy.row_index, copy.station_id) == (2000, 0, "b")
    assert (copy.removed_vector_id, copy.removed_station_id) == (2153, "a")
    assert 0 < copy.distance < 1
    wait_until(lambda: first_id in bank.describe_problem())

    with pytest.raises(InvalidInputError, match="reason"):  # The node refuses it.
        bank.client.keep_near_copies(bank.name, first_id, reason=None)
    assert bank.client.keep_near_copies(bank.name, first_id, reason="normal") == [copy]
    assert bank.client.keep_near_copies(bank.name, first_id, reason="normal") == []
    bank.remove_defect(second_id, removal)
    assert list(bank.list_copies()) == [own_id]
    wait_until(lambda: own_id in bank.describe_problem())
    bank.remove_defect(own_id, removal)
    assert bank.list_copies() == {}
    wait_until(lambda: not bank.describe_problem())
    with pytest.raises(NotFoundError):
        bank.client.keep_near_copies(bank.name, "0" * 32, reason="normal")


def test_an_earlier_copy_is_found_in_the_bank_when_the_sample_lacks_it(bank):
    bank.publish_rows("seed", bank.sample_rows(100_000))
    copy_id = bank.publish_rows("b", bank.sample_defective_part())
    bank.remove_defect(bank.publish_rows("a", bank.sample_defective_part()), "retraction")
    assert list(bank.list_copies()) == [copy_id]


def test_a_withheld_copy_is_held_and_a_new_approval_at_the_same_station_is_not(bank, tmp_path):
    def open_station(station_id):
        options = {"state_directory": tmp_path / station_id, "scoring": "cluster"}
        return Station(bank.client, bank.name, station_id=station_id, **options)

    with open_station("a") as first, open_station("b") as second:
        batch_id = first.add_approved_patches(bank.sample_defective_part())
        bank.sync_station(first)
        copy_batch_id = second.add_approved_patches(bank.sample_defective_part())
        bank.sync_station(second)
        for contribution_id in first.withdraw_batch(batch_id):
            bank.client.wait_until_retracted(bank.name, contribution_id)
        bank.sync_station(second)
        assert bank.measure_defect_distance() > 4
        (held,) = bank.client.list_held_contributions(bank.name)
        assert (held.station_id, held.batch_ids) == ("b", (copy_batch_id,))
        first.add_approved_patches(bank.sample_defective_part())
        bank.sync_station(first)
        assert bank.measure_defect_distance() < 1


def test_a_station_without_origins_cannot_send_what_its_withdrawn_row_covered(bank):
    faint_defect, direction = 0.6 * DEFECT, np.eye(1, 16, 1, dtype=np.float32)
    bank.remove_defect(bank.publish_rows("old", faint_defect, residual_radius=3.0), "withdrawal")
    bank.publish_rows("old", -np.abs(bank.sample_rows(50)), residual_radius=3.0)
    with pytest.raises(HeldForReviewError, match="upgrade this station"):
        bank.publish_rows("old", faint_defect + 2.5 * direction, residual_radius=3.0)


async def test_a_copy_is_held_before_the_retraction_is_published(nodes, create_rows):
    async def submit_rows(station_id, rows):
        query = ContributionQuery(station_id=station_id, sequence=1)
        return await nodes[0].ingest.submit_contribution(query, rows)

    await submit_rows("seed", create_rows(500, 1))
    receipt = await submit_rows("a", defect := 10 * create_rows(1, 2))
    await nodes[0].publish_version()
    await submit_rows("healthy", create_rows(5, 3))
    await nodes[0].retract_contribution(receipt)
    with pytest.raises(HeldForReviewError, match="retracted vector_id=500"):
        await submit_rows("b", defect)


def find_removed_rows(rows, live_rows, **options):
    """Return RemovedRows for the retraction of all `rows`."""
    outliers = OutlierScan().scan_rows(IdRanges([0, len(rows)]), 0, rows.__getitem__, live_rows)
    vector_ids = np.flatnonzero(outliers.contains_ids(np.arange(len(rows)))).tolist()
    removals = [RemovedContribution("a", vector_ids, True)]
    return RemovedRows(removals, rows.__getitem__, live_rows, **options)


@pytest.mark.parametrize("index", [0, 3000, 4999])
def test_a_defect_is_found_anywhere_among_more_removed_rows_than_fit_in_memory(monkeypatch, index):
    monkeypatch.setattr(removed_rows, "_MAX_BLOCK_ROW_COUNT", 512)
    rng = np.random.default_rng(0)
    rows = 100 * rng.standard_normal((5000, 16), np.float32)
    rows[index], live_rows = DEFECT, rng.standard_normal((500, 16), np.float32)
    copies = find_removed_rows(rows, live_rows).find_copies(UPLOAD, DEFECT, live_rows[:0])
    assert f"vector_id={index} " in copies.reason


def test_each_published_removed_row_is_scanned_once():
    rows = np.concatenate([np.random.default_rng(0).standard_normal((600, 16)), DEFECT])
    scan, read_vectors = OutlierScan(), Mock(side_effect=rows.astype(np.float32).__getitem__)
    for stop in (550, 601, 601):
        outliers = scan.scan_rows(IdRanges([500, stop]), 590, read_vectors, rows[:500])
    assert [len(call.args[0]) for call in read_vectors.call_args_list] == [50, 51, 11]
    assert outliers.contains_ids(np.array([600])).all()


def test_over_a_thousand_later_retractions_hide_no_copy(bank):
    copy_id = bank.publish_rows("b", bank.sample_defective_part())
    bank.remove_defect(bank.publish_rows("a", bank.sample_defective_part()), "retraction")

    def submit_rows(sequence, rows):
        options = {"station_id": "bulk", "sequence": sequence, "timeout_seconds": 600}
        return bank.client.submit_contribution(bank.name, rows, skip_review=True, **options)

    with ThreadPoolExecutor(16) as pool:
        receipts = list(pool.map(submit_rows, range(1030), bank.sample_rows(1030)[:, None]))
    ids = [receipt.contribution_id for receipt in receipts]
    bank.client.retract_contributions(bank.name, ids, reason="a dirty lens")
    bank.client.wait_until_retracted(bank.name, ids)
    assert list(bank.list_copies()) == [copy_id]
    with pytest.raises(HeldForReviewError):  # although the listed copy is in the bank
        bank.publish_rows("c", bank.sample_defective_part())


@pytest.mark.parametrize("scoring", ["local", "cluster"])
def test_no_part_passes_on_a_listed_copy_until_it_is_kept(bank, tmp_path, scoring):
    def inspect_part(part):
        return line.inspect_part(part, timeout_seconds=120)

    def sample_part(row_count=50):
        return bank.sample_rows(row_count)

    options = {"station_id": "line", "state_directory": tmp_path, "scoring": scoring}
    with Station(bank.client, bank.name, **options) as line:
        line.wait_until_ready()
        line.calibrate_threshold([sample_part() for _ in range(19)], 0.05, allow_young_bank=True)
        good = bank.client.export_vectors(bank.name)[:50]
        defect = np.concatenate([2 * DEFECT, good[1:]])
        copy_id = bank.publish_rows("b", np.concatenate([defect[:1] + 0.01, sample_part(200)]))
        removed_id = bank.publish_rows("a", np.concatenate([defect[:1], sample_part(200)]))
        wait_until(lambda: inspect_part(defect).outcome == "pass")
        bank.remove_defect(removed_id, "withdrawal")
        version = bank.client.get_manifest(bank.name).version
        wait_until(lambda: (v := inspect_part(defect)).version == version and v.outcome != "pass")
        assert inspect_part(defect).reason.startswith(REFUSAL_PREFIX)
        assert inspect_part(good).outcome == "pass"
        wait_until(lambda: bank.client.score_patches(bank.name, defect).is_removed[0])
        assert bank.client.keep_near_copies(bank.name, copy_id, reason="a normal edge")
        wait_until(lambda: inspect_part(defect).outcome == "pass")


@pytest.mark.parametrize("options", [{}, {"above_threshold_only": True}])
def test_a_background_that_is_listed_as_a_copy_stops_no_good_part(bank, tmp_path, options):
    def inspect_good_part():
        return line.inspect_part(good, timeout_seconds=120, **options)

    def add_background(rows):
        return np.concatenate([3 * DEFECT, rows])

    good = add_background(bank.client.export_vectors(bank.name)[:50])
    removed_id = bank.publish_rows("a", add_background(bank.sample_rows(200)))
    copy_id = bank.publish_rows("b", add_background(bank.sample_rows(200)))
    with Station(bank.client, bank.name, station_id="line", state_directory=tmp_path) as line:
        line.wait_until_ready()
        parts = [add_background(bank.sample_rows(50)) for _ in range(19)]
        line.calibrate_threshold(parts, 0.05, allow_young_bank=True)
        bank.remove_defect(removed_id, "withdrawal")
        assert list(bank.list_copies()) == [copy_id]
        version = bank.client.get_manifest(bank.name).version
        wait_until(line._components.removals.get_copy_ids)
        wait_until(lambda: inspect_good_part().version == version)
        assert inspect_good_part().outcome == "pass"


def test_a_list_from_before_a_decision_changes_neither_set():
    def add_list(rows, revision, **bounds):
        position = RemovalPosition(
            cluster_id="c",
            part_type_id="p",
            epoch=str(revision),
            revision=revision,
            retracted_version=1,
        )
        statement = RemovedRowsStatement(
            position=position, digest=IdRanges().digest, clean_version=1, **bounds
        )
        return RemovedRowList.decode(
            rows.add_list(sign_removed_rows([], statement), IdRanges()).encode()
        )

    rows = add_list(RemovedRowList(), 3, copy_bounds=(5, 6), kept_bounds=(6, 7))
    for revision, copy_bounds in [(2, (5, 7)), (1, ())]:  # as after restores
        rows = add_list(rows, revision, copy_bounds=copy_bounds)
        assert rows.guarded_ranges.bounds.tolist() == [5, 6]
        assert rows.may_be_in_version(rows.position.lineage, 9)


def test_a_later_copy_is_held_before_the_earlier_one_is_listed(bank):
    bank.publish_rows("b", bank.sample_defective_part())
    removed_id = bank.publish_rows("a", bank.sample_defective_part())
    bank.client.retract_contribution(bank.name, removed_id, reason="a scratch")
    with pytest.raises(HeldForReviewError):
        bank.publish_rows("b", bank.sample_defective_part())


def test_a_stations_own_copy_in_the_version_of_the_removal_is_an_earlier_one():
    live_rows = np.random.default_rng(0).standard_normal((500, 16), np.float32)
    removals = [RemovedContribution("a", [0], False, version=7)]
    removed = RemovedRows(removals, DEFECT.__getitem__, live_rows, may_have_copies=True)
    assert [bool(removed.find_earlier_copies(DEFECT, v)) for v in (6, 7, 8)] == [True, True, False]


def test_an_evicted_copy_hides_no_later_one_and_is_listed_when_it_returns(bank):
    def list_guarded_ids():
        result = bank.client.score_patches(bank.name, copies)
        return set(result.vector_ids[result.is_removed].tolist())

    bank.publish_rows("seed", bank.sample_rows(30_000))
    copies = DEFECT + 0.1 * bank.sample_rows(2)
    bank.publish_rows("b", copies[:1])
    bank.publish_rows("c", copies[1:])
    bank.remove_defect(bank.publish_rows("a", DEFECT), "retraction")
    assert len(bank.list_copies()) == 1
    with pytest.raises(HeldForReviewError):
        bank.publish_rows("d", DEFECT + 0.1 * bank.sample_rows(1))
    bank.client.resize_part_type(bank.name, 40_000, reason="memory")
    wait_until(lambda: len(list_guarded_ids()) == 2, 300)


def test_the_patches_around_a_copied_defect_are_listed_with_it(bank):
    part = np.concatenate([DEFECT, 0.6 * DEFECT])  # The second one is no outlier.
    bank.publish_rows("b", np.concatenate([part + 0.01, bank.sample_rows(200)]))
    bank.remove_defect(bank.publish_rows("a", part), "retraction")
    assert [copy.row_index for copy in bank.client.list_near_copies(bank.name)] == [0, 1]


def test_only_the_copies_that_the_reviewer_has_seen_are_kept(bank, shared_cluster):
    defects = np.concatenate([DEFECT, np.roll(DEFECT, 1)])
    copy_id = bank.publish_rows("b", np.concatenate([defects + 0.01, bank.sample_rows(200)]))
    removed_ids = [
        bank.publish_rows("a", np.concatenate([row[None], bank.sample_rows(200)]))
        for row in defects
    ]
    bank.remove_defect(removed_ids[0], "withdrawal")
    (seen,) = bank.client.list_near_copies(bank.name)
    bank.remove_defect(removed_ids[1], "withdrawal")
    _, unseen = shared_cluster.create_client().list_near_copies(bank.name)
    with pytest.raises(ConflictError, match="has grown"):
        shared_cluster.create_client().keep_near_copies(bank.name, copy_id, reason="an edge")
    assert bank.client.keep_near_copies(bank.name, copy_id, reason="an edge") == [seen]
    assert bank.client.list_near_copies(bank.name) == [unseen]
    with pytest.raises(ConflictError, match="has grown"):  # a repetition of the first decision
        shared_cluster.create_client().keep_near_copies(bank.name, copy_id, reason="an edge")
    options = {"reason": "another edge", "vector_ids": [unseen.vector_id]}
    assert shared_cluster.create_client().keep_near_copies(bank.name, copy_id, **options)
    entries = bank.client.list_audit_entries(bank.name, action="kept_copies")
    assert [entry.reason for entry in entries] == ["an edge", "another edge"]


@pytest.mark.parametrize(("station_id", "removal"), [("a", "withdrawal"), ("b", "retraction")])
def test_an_approval_asks_again_if_the_held_upload_has_a_copy_of_a_later_removal(
    bank, monkeypatch, station_id, removal
):
    removed_id = bank.publish_rows(station_id, bank.sample_defective_part())
    with pytest.raises(HeldForReviewError):
        bank.publish_rows("b", 1000 * bank.sample_rows(100))
    with pytest.raises(HeldForReviewError, match="earlier upload") as info:
        bank.publish_rows("b", bank.sample_defective_part())
    bank.remove_defect(removed_id, removal)
    with monkeypatch.context() as patch:  # The second request repeats the first.
        patch.setattr(reviews, "secrets", SimpleNamespace(token_hex=lambda count: "00" * count))
        for _ in range(2):
            with pytest.raises(ConflictError, match="vector_id=2000"):
                bank.client.approve_contribution(bank.name, info.value.contribution_id)
    assert "vector_id=2000" in bank.client.list_held_contributions(bank.name)[1].reason
    assert bank.client.list_audit_entries(bank.name, action="approval") == []
    bank.client.approve_contribution(bank.name, info.value.contribution_id)
    assert len(bank.client.list_audit_entries(bank.name, action="approval")) == 1


async def test_an_upload_is_screened_again_after_a_removal_is_published(
    nodes, create_rows, monkeypatch
):
    async def submit_rows(station_id, rows):
        query = ContributionQuery(station_id=station_id, sequence=1)
        return await nodes[0].ingest.submit_contribution(query, rows)

    async def remove_defect_first(*arguments):
        monkeypatch.setattr(Ingest, "_write_blob", write_blob)
        await nodes[0].retract_contribution(receipt)
        await nodes[0].publish_version()
        return await write_blob(*arguments)

    await submit_rows("seed", create_rows(500, 1))
    receipt = await submit_rows("a", defect := 10 * create_rows(1, 2))
    await nodes[0].publish_version()
    write_blob = Ingest._write_blob
    monkeypatch.setattr(Ingest, "_write_blob", remove_defect_first)
    with pytest.raises(HeldForReviewError, match="retracted vector_id=500"):
        await submit_rows("b", defect)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the search follows the removal")
async def test_a_copy_is_guarded_once_the_removal_is_acknowledged(nodes, create_rows):
    defect = 10 * create_rows(1, 2)
    for station_id, rows in ("seed", create_rows(500, 1)), ("b", defect + 0.01), ("a", defect):
        query = ContributionQuery(station_id=station_id, sequence=1, skip_review=True)
        receipt = await nodes[0].ingest.submit_contribution(query, rows)
    await nodes[0].publish_version()
    await nodes[0].retract_contribution(receipt)
    assert (await CopyView.read_from_quorum(nodes[0].archive)).guarded_ids


def test_the_copies_of_a_retired_part_type_are_not_listed_as_none(bank):
    bank.remove_defect(bank.publish_rows("a", bank.sample_defective_part()), "retraction")
    bank.client.retire_part_type(bank.name, reason="the lines have stopped")
    with pytest.raises(ConflictError, match="retired"):
        bank.list_copies()


@pytest.mark.parametrize("profile", PROFILES)
def test_only_the_defect_of_a_mostly_healthy_contribution_has_copies(profile):
    mixture = Mixture(profile, 0)
    live_rows, healthy_rows = mixture.sample_patches(2000, 0, 0), mixture.sample_patches(4000, 2, 0)
    rows = np.concatenate([mixture.sample_image(1, 0, 5), mixture.sample_patches(2000, 1, 1)])
    removed = find_removed_rows(rows, live_rows)
    copies = rows[:5] + 0.002
    found = removed.find_copies(UPLOAD, np.concatenate([copies, healthy_rows]), live_rows[:0]).rows
    assert len(found) > 0
    assert np.isin(found[:, 0], copies[:, 0]).all()


@pytest.mark.parametrize("profile", PROFILES)
def test_only_the_earlier_copies_of_a_removed_parts_defect_are_listed(profile):
    mixture = Mixture(profile, 0)
    rows = mixture.sample_image(1, 0, 5)
    live_rows = np.concatenate([rows[:5] + 0.002, mixture.sample_patches(3000, 0, 0)])
    removed = find_removed_rows(rows, live_rows, may_have_copies=True)
    assert set() < set(removed.find_earlier_copies(live_rows)) <= set(range(5))


@pytest.mark.xfail(strict=True, reason="a distant image of a defect resembles a rare normal patch")
def test_an_image_at_most_of_the_defects_novelty_is_held(bank):
    bank.remove_defect(bank.publish_rows("a", DEFECT), "retraction")
    with pytest.raises(HeldForReviewError):
        bank.publish_rows("b", DEFECT + 5 * np.eye(1, 16, 1, dtype=np.float32))


def test_ordinary_rows_of_a_large_upload_are_not_compared_with_all_removed_rows(monkeypatch):
    rng = np.random.default_rng(0)
    live_rows, faulty_rows = rng.standard_normal((2, 4000, 16), np.float32)
    rows = np.concatenate([DEFECT, 100 * faulty_rows])
    removed = find_removed_rows(rows, live_rows)
    monkeypatch.setattr(removed_rows, "list_neighbors", spy := Mock(wraps=list_neighbors))
    uploaded_rows = np.concatenate([rng.standard_normal((20_000, 16), np.float32), DEFECT])
    assert np.array_equal(removed.find_copies(UPLOAD, uploaded_rows, rows[:0]).rows, DEFECT)
    distance_count = sum(len(call.args[0]) * len(call.args[1]) for call in spy.call_args_list)
    assert distance_count < len(uploaded_rows) * len(rows) / 4
