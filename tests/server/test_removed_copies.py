"""The cluster holds later copies of a withdrawn or retracted defect, and lists earlier ones."""

import itertools
from unittest.mock import Mock

import numpy as np
import pytest

from refbank import Station
from refbank.errors import HeldForReviewError, InvalidInputError, NotFoundError
from refbank.protocol.ledger import ContributionQuery
from refbank.protocol.withdrawals import RowSelection
from refbank.server.ledger.ingest_decision import Upload
from refbank.server.review import removed_rows
from refbank.server.review.copy_rule import find_neighbors
from refbank.server.review.removed_rows import RemovedContribution, RemovedRows
from refbank.simulation.mixture import PROFILES, Mixture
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
    assert list(copies) == [first_id, second_id]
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
    assert list(bank.list_copies()) == [own_id]  # It is another station's than that removal.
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


def test_a_bulk_retraction_does_not_displace_a_withdrawn_defect(monkeypatch):
    monkeypatch.setattr(removed_rows, "_MAX_ROW_COUNT", 16)
    rng = np.random.default_rng(0)
    live_rows, faulty_rows = rng.standard_normal((2, 500, 16), np.float32)
    rows = np.concatenate([100 * faulty_rows, DEFECT])
    removals = [
        RemovedContribution("faulty", range(500), True),
        RemovedContribution("a", [500], False),
    ]
    removed = RemovedRows(removals, rows.__getitem__, live_rows)
    assert "vector_id=500" in removed.find_copies(UPLOAD, DEFECT, live_rows[:0]).reason


@pytest.mark.parametrize("profile", PROFILES)
def test_only_the_defect_of_a_mostly_healthy_contribution_has_copies(profile):
    mixture = Mixture(profile, 0)
    live_rows, healthy_rows = mixture.sample_patches(2000, 0, 0), mixture.sample_patches(4000, 2, 0)
    rows = np.concatenate([mixture.sample_image(1, 0, 5), mixture.sample_patches(2000, 1, 1)])
    removed = RemovedRows(
        [RemovedContribution("a", range(len(rows)), True)], rows.__getitem__, live_rows
    )
    copies = rows[:5] + 0.002
    found = removed.find_copies(UPLOAD, np.concatenate([copies, healthy_rows]), live_rows[:0]).rows
    assert len(found) > 0
    assert np.isin(found[:, 0], copies[:, 0]).all()


@pytest.mark.parametrize("profile", PROFILES)
def test_only_the_earlier_copies_of_a_removed_parts_defect_are_listed(profile):
    mixture = Mixture(profile, 0)
    rows = mixture.sample_image(1, 0, 5)
    live_rows = np.concatenate([rows[:5] + 0.002, mixture.sample_patches(3000, 0, 0)])
    removals = [RemovedContribution("a", range(len(rows)), True)]
    removed = RemovedRows(removals, rows.__getitem__, live_rows, may_have_copies=True)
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
    removed = RemovedRows(
        [RemovedContribution("a", range(len(rows)), True)], rows.__getitem__, live_rows
    )
    monkeypatch.setattr(removed_rows, "find_neighbors", spy := Mock(wraps=find_neighbors))
    uploaded_rows = np.concatenate([rng.standard_normal((20_000, 16), np.float32), DEFECT])
    assert np.array_equal(removed.find_copies(UPLOAD, uploaded_rows, rows[:0]).rows, DEFECT)
    distance_count = sum(len(call.args[0]) * len(call.args[1]) for call in spy.call_args_list)
    assert distance_count < len(uploaded_rows) * len(rows) / 4


@pytest.mark.parametrize("dimension", [1, 4])
def test_few_dimensions_do_not_multiply_the_removed_rows_that_are_searched(dimension):
    def count_read_rows(dimension):
        rng = np.random.default_rng(0)
        read_vectors = Mock(side_effect=lambda ids: np.zeros((len(ids), dimension), np.float32))
        live_sample = rng.standard_normal((100, dimension), np.float32)
        RemovedRows([RemovedContribution("a", range(2**21), True)], read_vectors, live_sample)
        return len(read_vectors.call_args.args[0])

    assert 0 < count_read_rows(dimension) <= count_read_rows(64)
