"""From the nodes' loads to the catalog's demands, with a simulated clock."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from refbank.protocol.messages import Credential, Member
from refbank.server import demand_writer
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import FEATURE_LEVEL, FEATURE_LEVEL_0_6, Catalog
from refbank.server.cluster.catalog_log import LoggedChanges
from refbank.server.cluster.peers import LoadedShards, rank_members
from refbank.server.reporting import NodeReport, Reporter
from refbank.server.scoring.demands import (
    DECAY_SECONDS,
    ReplicaLoad,
    SurgeDetector,
    estimate_demand,
    update_link_limit,
)
from refbank.server.scoring.node_loads import MAX_UTILIZATION
from refbank.server.scoring.offered_load import OfferedLoad, OfferedLoads
from refbank.server.scoring.statistics import ScoringLoad, ScoringStatistics
from refbank.storage.metadata import Record
from tests.server.test_many_part_types import create_state, publish_versions

PART_BYTES, CORE_COUNT = 800_000, 4


def create_load(offered_rate, max_rate, *, part_seconds=0.001, is_link_limited=True):
    """Return the load of a node that admits up to `max_rate` parts a second."""
    rate = min(offered_rate, max_rate)
    rates = offered_rate, rate, offered_rate - rate
    return ReplicaLoad(
        ScoringLoad(parts_per_second=rate, core_count=rate * part_seconds, latency_p99_seconds=0),
        OfferedLoad(
            **{
                f"{kind}_{unit}_per_second": value * factor
                for kind, value in zip(("offered", "admitted", "refused"), rates, strict=True)
                for unit, factor in (("parts", 1), ("bytes", PART_BYTES))
            }
        ),
        max_rate * PART_BYTES if is_link_limited and offered_rate > max_rate else None,
        CORE_COUNT,
    )


def estimate_replica_count(loads, limit=None):
    return estimate_demand(loads, limit, is_surging=True)[0] / CORE_COUNT / MAX_UTILIZATION


def test_saturated_links_call_for_twice_the_links_that_the_offered_parts_fill():
    loads = [create_load(42, 14)] * 2
    limit = update_link_limit(None, loads, 2)
    assert estimate_replica_count(loads, limit) == pytest.approx(12)
    relieved = [create_load(7, 14)] * 12
    assert update_link_limit(limit, relieved, 12) == limit
    assert estimate_demand(relieved, limit, is_surging=False)[0] == pytest.approx(6)


def test_saturated_cores_call_for_the_cores_of_the_offered_parts():
    loads = [create_load(100, 20, part_seconds=0.2, is_link_limited=False)] * 2
    assert update_link_limit(None, loads, 2) is None
    assert estimate_demand(loads, None, is_surging=True) == pytest.approx((40, 200))


def test_background_calls_do_not_grow_with_refused_parts():
    load = create_load(100, 10, part_seconds=0.01)
    served = msgspec.structs.replace(load.served, core_count=2.1, background_core_count=2.0)
    core_count, _ = estimate_demand([load._replace(served=served)], None, is_surging=True)
    assert core_count == pytest.approx(3)


def test_slow_link_that_all_senders_share_adds_replicas_only_once():
    limit, counts = None, [2]
    for noise in (1, 1, 0.8, 1.2, 0.9, 1.1, 1, 1):
        loads = [create_load(15 / counts[-1], 5 * noise / counts[-1])] * counts[-1]
        limit = update_link_limit(limit, loads, counts[-1])
        counts.append(round(estimate_replica_count(loads, limit)))
    assert counts[1] == 12 and max(counts) <= 15


def test_link_limit_falls_if_added_replicas_help_but_are_slower():
    limit = update_link_limit(None, [create_load(30, 20)] * 2, 2)
    limit = update_link_limit(limit, [create_load(20, 10)] * 8, 8)
    assert limit.bytes_per_second == 10 * PART_BYTES


def test_one_slow_node_is_no_measure_of_the_other_replicas():
    loads = [create_load(50, 1), create_load(50, 300)]
    assert estimate_replica_count(loads, update_link_limit(None, loads, 2)) <= 4


def test_exaggerated_count_of_dropped_parts_is_bounded():
    loads = [create_load(1e300, 1, is_link_limited=False)] * 2
    assert estimate_demand(loads, None, is_surging=True)[1] == 64


@pytest.mark.parametrize(("rate", "part_seconds"), [(150, 0.001), (2, 1.0)])
def test_faulty_station_has_the_same_demand_on_any_number_of_replicas(rate, part_seconds):
    """It fills whatever it is given, beside an ordinary station."""
    statistics, offered_loads = ScoringStatistics(), OfferedLoads()
    for name, count, seconds in ("faulty", 10 * rate, part_seconds), ("ordinary", 1, 0.0):
        caller = Credential(credential_id=name, role="station", subject=name)
        for _ in range(count):
            statistics.record_request("p", caller, 1, seconds, 0.01)
        offered_loads.record_attempt(
            "p", caller, 1, PART_BYTES, 0.5, offered_count=count, is_admitted=False
        )
    served, offered = statistics.summarize_loads()["p"], offered_loads.summarize_loads(1, 1)["p"]
    load = ReplicaLoad(served, offered, None, CORE_COUNT)
    few, many = (estimate_demand([load] * count, None, is_surging=True) for count in (2, 20))
    assert many[1] - few[1] == pytest.approx(18)  # the ordinary station's
    assert many[0] < 2 * few[0]


@pytest.mark.parametrize(("now", "expected_rate"), [(100, 10), (1000, 500)])
def test_station_is_limited_while_the_node_has_recently_seen_another(now, expected_rate):
    loads = OfferedLoads()
    for name, count, sent_at in ("ordinary", 1, 0), ("fast", 1, 1), ("fast", 500, now - 0.5):
        caller = Credential(credential_id=name, role="station", subject=name)
        loads.record_attempt("p", caller, 1, 1, sent_at, offered_count=count, is_admitted=False)
    assert loads.summarize_loads(now, 1)["p"].offered_parts_per_second == expected_rate


def detect_surges(loads, recorded_rates):
    detector = SurgeDetector()
    return [
        detector.list_surging_names({"p": load} if load else {}, recorded_rates, step / 4)
        for step, load in enumerate(loads)
    ]


def test_surge_is_named_after_a_second_and_a_burst_is_not():
    refusing = create_load(20, 10).offered
    assert detect_surges([refusing] * 6 + [None] * 8, {}) == [()] * 4 + [("p",)] * 9 + [()]
    assert not any(detect_surges(([refusing] * 3 + [None] * 9) * 3, {}))


def test_served_rate_is_a_surge_until_it_is_recorded():
    loads = [create_load(100, 300).offered] * 5
    assert detect_surges(loads, {})[-1] == ("p",)
    assert detect_surges(loads, {"p": {"": 200.0}})[-1] == ()


class Cluster:
    """Three voters, and scoring nodes of which the first two have the part type "p"."""

    def __init__(self, directory, monkeypatch):
        self.voters = rank_members(
            [Member(node_id=f"v{index}", url=f"http://v{index}") for index in range(3)], "demands"
        )
        self.scorers = [
            Member(node_id=f"s{index}", url=f"http://s{index}", group=None, voting=False)
            for index in range(6)
        ]
        self.catalog = Catalog(directory / "catalog", self.voters + self.scorers)
        publish_versions(self.catalog, ["p", "q"], 1)
        self.put_records({keys.FEATURE_LEVEL: b"%d" % FEATURE_LEVEL})
        self.now, self.load, self.is_surging = 0.0, None, False
        self.asked, self.writer_ids, self.silent = [], [], []
        monkeypatch.setattr(demand_writer, "time", SimpleNamespace(monotonic=lambda: self.now))
        asyncio = SimpleNamespace(gather=demand_writer.asyncio.gather, sleep=AsyncMock())
        monkeypatch.setattr(demand_writer, "asyncio", asyncio)
        self.writers = [self.create_writer(voter) for voter in self.voters]

    def put_records(self, puts):
        revision = self.catalog.position[1] + 1
        records = {key: Record(value, revision) for key, value in puts.items()}
        self.catalog.apply_logged_changes(LoggedChanges(records))

    def create_writer(self, voter):
        async def write_catalog(conditions, puts):
            self.writer_ids.append(voter.node_id)
            self.put_records(puts)

        peers = Mock(member=voter, get_state=self.get_state, list_admitted=list)
        coordinator = Mock(catalog=self.catalog, peers=peers, write_catalog=write_catalog)
        pools = dict.fromkeys(self.catalog.list_members(), "")
        return demand_writer.DemandWriter(coordinator, lambda: pools, self.request_report)

    def get_state(self, member):
        name = "p" if member in self.scorers[:2] else "q"
        return create_state(
            member,
            feature_level=FEATURE_LEVEL,
            loaded={} if member.voting else {name: LoadedShards(1, (0,))},
            surging_names=("p",) if self.is_surging and member == self.scorers[0] else (),
        )

    async def request_report(self, member, timeout_seconds):
        self.asked.append(member)
        if member in self.silent:
            return None
        if member not in self.scorers[:2] or self.load is None:
            return NodeReport()
        return NodeReport(
            loads={"p": self.load.served},
            offered_loads={"p": self.load.offered},
            link_bytes_per_second=self.load.link_bytes_per_second,
        )

    async def run_writers(self, seconds, writers=None, step_seconds=1.0):
        for _ in range(round(seconds / step_seconds)):
            self.now += step_seconds
            for writer in writers or self.writers:
                await writer.publish_surges()
                await writer.publish_demands()

    def get_core_count(self):
        return self.catalog.demands.get("p", {}).get("", 0.0)


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    return Cluster(tmp_path, monkeypatch)


async def test_surge_is_recorded_once_from_its_replicas_alone(cluster):
    cluster.load, cluster.is_surging = create_load(42, 14), True
    await cluster.writers[0].publish_surges()
    assert cluster.get_core_count() == 6 and cluster.asked == cluster.scorers[:2]
    await cluster.run_writers(100)
    assert cluster.writer_ids == [cluster.voters[0].node_id]


@pytest.mark.parametrize(("seconds", "core_count"), [(3, 6), (4, 12)])
async def test_rise_after_the_onset_counts_only_if_it_lasts(cluster, seconds, core_count):
    cluster.is_surging = True
    for rate, duration_seconds in (42, 5), (84, seconds), (42, 5):
        cluster.load = create_load(rate, 14)
        await cluster.run_writers(duration_seconds, cluster.writers[:1])
    assert cluster.get_core_count() == core_count


@pytest.mark.parametrize(("is_surging", "seconds"), [(True, 2), (False, 30)])
async def test_next_voter_takes_over_from_a_stalled_one(cluster, is_surging, seconds):
    cluster.load, cluster.is_surging = create_load(100, 300, part_seconds=0.01), is_surging
    await cluster.run_writers(seconds - 1, cluster.writers[1:])
    assert cluster.get_core_count() == 0
    await cluster.run_writers(1, cluster.writers[1:])
    assert cluster.get_core_count() == 2 and cluster.writer_ids == [cluster.voters[1].node_id]
    cluster.load, cluster.is_surging = None, False
    await cluster.run_writers(2 * DECAY_SECONDS + 90, cluster.writers[1:], 30)
    assert cluster.get_core_count() == 0


async def test_demand_of_a_link_outlasts_its_writer_and_ends_with_the_parts(cluster):
    cluster.load, cluster.is_surging = create_load(42, 14), True
    await cluster.run_writers(1)
    cluster.load, cluster.is_surging = create_load(42, 100), False
    cluster.writers = [cluster.create_writer(voter) for voter in cluster.voters]
    await cluster.run_writers(4 * DECAY_SECONDS, step_seconds=30)
    assert cluster.get_core_count() == 6 and len(cluster.writer_ids) == 1
    cluster.load = None
    await cluster.run_writers(DECAY_SECONDS - 30, step_seconds=30)
    assert cluster.get_core_count() == 6
    await cluster.run_writers(60, step_seconds=30)
    assert cluster.get_core_count() == 0 and not cluster.catalog.link_limits["p"]


async def test_small_demand_decays_too(cluster):
    cluster.put_records({keys.DEMANDS + "p": b'{"": 0.35}'})
    await cluster.run_writers(3 * DECAY_SECONDS, step_seconds=30)
    assert cluster.get_core_count() == 0 and len(cluster.writer_ids) == 1


async def test_demand_stays_while_a_replica_does_not_report(cluster):
    cluster.put_records({keys.DEMANDS + "p": b'{"": 5}'})
    cluster.silent = cluster.scorers[:1]
    await cluster.run_writers(4 * DECAY_SECONDS, step_seconds=30)
    assert cluster.get_core_count() == 5


async def test_link_limit_is_not_stored_during_an_upgrade(cluster):
    cluster.put_records({keys.FEATURE_LEVEL: b"%d" % FEATURE_LEVEL_0_6})
    cluster.load, cluster.is_surging = create_load(42, 14), True
    await cluster.run_writers(1)
    assert cluster.get_core_count() == 6 and not cluster.catalog.link_limits


@pytest.mark.parametrize(("level", "core_count"), [(FEATURE_LEVEL_0_6, 3), (FEATURE_LEVEL, 0.014)])
async def test_voters_of_the_last_release_get_the_refused_parts_as_load(cluster, level, core_count):
    load, scoring = create_load(42, 14), Mock(workers=Mock(thread_count=CORE_COUNT))
    scoring.statistics.summarize_loads.return_value = {"p": load.served}
    scoring.offered_loads.summarize_loads.return_value = {"p": load.offered}
    scoring.get_link_bytes_per_second.return_value = load.link_bytes_per_second
    peers = Mock(get_state=lambda member: create_state(member, feature_level=level))
    reporter = Reporter(Mock(catalog=cluster.catalog, peers=peers), scoring, Mock())
    reporter.surging_names = ("p",)
    report = await reporter.create_report(with_processes=False)
    assert report.loads["p"].core_count == pytest.approx(core_count)
