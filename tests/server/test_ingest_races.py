"""A write that pauses before its transaction must not overrule what happened meanwhile."""

import asyncio
import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest

from refbank import Client, errors
from refbank.failpoints import FAILPOINT_DIRECTORY_VARIABLE, FORWARDING_FAILPOINT, hold_failpoint
from refbank.server.cluster import keys
from refbank.storage.sqlite_store import SqliteStore
from refbank.testing import LocalCluster
from refbank.testing.faults.targets import wait_until_triggered

pytestmark = pytest.mark.timeout(900)

SEEDS = itertools.count(100)
TIMEOUT = {"timeout_seconds": 180.0}
REPLICATED = "ingest-after-replication"


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return tmp_path_factory.mktemp("races")


@pytest.fixture(scope="module")
def cluster(directory):
    environment = {FAILPOINT_DIRECTORY_VARIABLE: str(directory)}
    with (
        hold_failpoint(directory, FORWARDING_FAILPOINT),
        LocalCluster(directory / "cluster", 3, environment=environment) as cluster,
    ):
        yield cluster


class Race:
    """`paused` knows only node 0, and `other` only the other nodes."""

    def __init__(self, cluster, directory, paused, other):
        self.cluster, self.directory, self.paused, self.other = cluster, directory, paused, other
        self.name = other.create_part_type(f"part-{next(SEEDS)}", 16, 1000, **TIMEOUT).name

    def send_rows(self, client, rows, station_id="s1", sequence=1, **options):
        return client.submit_contribution(
            self.name, rows, station_id=station_id, sequence=sequence, **options, **TIMEOUT
        )

    def hold_rows(self, rows):
        with pytest.raises(errors.HeldForReviewError) as caught:
            self.send_rows(self.other, rows)
        return caught.value.contribution_id

    def run_calls(self, failpoint, paused_call, other_call):
        """Run `other_call` while `paused_call` waits at `failpoint`; return both results."""
        armed_path = self.directory / f"{failpoint}.stop"
        armed_path.touch()
        with ThreadPoolExecutor(1) as pool:
            future = pool.submit(paused_call)
            try:
                wait_until_triggered(armed_path)
                result = other_call()
            finally:
                self.cluster.resume_node(0)
        return future.exception() or future.result(), result

    def count_listings(self, create_rows):
        receipt = self.send_rows(self.other, create_rows(10, next(SEEDS)), "last")
        version = self.other.wait_until_published(receipt)
        return len(self.other.list_contributions(self.name, version, station_id="s1"))


@pytest.fixture
def race(cluster, directory, create_rows):
    with (
        Client(cluster.endpoints[:1], cluster.admin_token) as paused,
        Client(cluster.endpoints[1:], cluster.admin_token) as other,
    ):
        race = Race(cluster, directory, paused, other)
        other.wait_until_published(race.send_rows(other, create_rows(300, 0), "healthy"))
        yield race


def test_rejection_wins_over_a_paused_approval(race, create_rows):
    contribution_id = race.hold_rows(1000 * create_rows(100, 1))
    outcome, _ = race.run_calls(
        REPLICATED,
        lambda: race.paused.approve_contribution(race.name, contribution_id, **TIMEOUT),
        lambda: race.other.reject_contribution(race.name, contribution_id, **TIMEOUT),
    )
    assert isinstance(outcome, errors.ConflictError)
    assert race.count_listings(create_rows) == 0


def test_approval_wins_over_a_paused_rejection(race, create_rows):
    contribution_id = race.hold_rows(1000 * create_rows(100, 1))
    outcome, _ = race.run_calls(
        "review-before-rejection",
        lambda: race.paused.reject_contribution(race.name, contribution_id, **TIMEOUT),
        lambda: race.other.approve_contribution(race.name, contribution_id, **TIMEOUT),
    )
    assert isinstance(outcome, errors.ConflictError)
    assert race.count_listings(create_rows) == 1


def test_held_upload_takes_the_sequence_of_a_paused_one(race, create_rows):
    outcome, _ = race.run_calls(
        REPLICATED,
        lambda: race.send_rows(race.paused, create_rows(100, 1)),
        lambda: race.hold_rows(1000 * create_rows(100, 1)),
    )
    assert isinstance(outcome, errors.ConflictError)


def test_held_upload_holds_a_paused_one_of_its_station(race, create_rows):
    outcome, _ = race.run_calls(
        REPLICATED,
        lambda: race.send_rows(race.paused, create_rows(100, 1), sequence=2),
        lambda: race.hold_rows(1000 * create_rows(100, 1)),
    )
    assert isinstance(outcome, errors.HeldForReviewError)


@pytest.mark.parametrize("is_published", [False, True])
@pytest.mark.parametrize("gain", [1, 1000])
def test_paused_upload_returns_the_receipt_of_its_resend(race, create_rows, gain, is_published):
    rows = gain * create_rows(100, 1)

    def resend_rows():
        receipt = race.send_rows(race.other, rows, skip_review=True)
        if is_published:
            race.other.wait_until_published(receipt)
        return receipt

    outcome, receipt = race.run_calls(
        REPLICATED, lambda: race.send_rows(race.paused, rows), resend_rows
    )
    assert outcome == receipt
    assert race.other.list_held_contributions(race.name) == []
    assert race.count_listings(create_rows) == 1


@pytest.mark.parametrize("gain", [1, 1000])
def test_upload_is_replicated_again_after_the_reset_of_a_counted_disk(race, create_rows, gain):
    async def record_disk_resets():
        store = SqliteStore(race.directory / "cluster" / "metadata.sqlite")
        await store.transact(puts={f"{keys.DISK_RESETS}node-{i}": b"" for i in range(3)})
        await store.close()

    def expect_second_replication():
        asyncio.run(record_disk_resets())
        armed_path = race.directory / "ingest-after-local-write.stop"
        armed_path.touch()
        race.cluster.resume_node(0)
        wait_until_triggered(armed_path)

    rows = gain * create_rows(100, 1)
    outcome, _ = race.run_calls(
        REPLICATED, lambda: race.send_rows(race.paused, rows), expect_second_replication
    )
    assert isinstance(outcome, errors.HeldForReviewError) == (gain > 1)
