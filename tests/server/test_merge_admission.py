"""Admission keeps a merge within the publication deadline, whatever the data."""

import asyncio
import contextlib
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from refbank.errors import InvalidInputError, OverloadedError, UnavailableError
from refbank.server.admission import backlog_limits, merge_costs
from refbank.server.admission.backlog import Backlog
from refbank.server.admission.backlog_limits import MergeContext, PendingUpload, PendingUploads
from refbank.server.admission.pending_work import PendingWork
from refbank.server.cluster.catalog import FEATURE_LEVEL, FEATURE_LEVEL_0_6
from refbank.server.ledger.tail import Tail
from refbank.server.merging.scheduler import MergeScheduler
from refbank.storage.metadata import Record, TransactionResult

PART_TYPE = SimpleNamespace(
    name="p", part_type_id="p", extractor_id=None, dimension=256, capacity=2_000_000
)
EMPTY_BANK, FULL_BANK = MergeContext(PART_TYPE, 0, 8), MergeContext(PART_TYPE, 2_000_000, 8)
# Sampled seconds of one pair of rows.
CLUSTERED, DIFFUSE, UNPRUNABLE = 0.1e-9, 0.25e-9, 1e-9
ROW_COUNT, MAX_ROW_COUNT = 16_384, 2**18


def admit_uploads(context, uploads, admitted=()):
    admitted = list(admitted)
    for upload in uploads:
        if PendingUploads(admitted).decide_admission(upload, context).refusal:
            break
        admitted.append(upload)
    return admitted


def create_flood(row_count, pair_seconds):
    return [PendingUpload(f"s{index}", row_count, pair_seconds) for index in range(720)]


def estimate_total(context, uploads):
    return PendingUploads(uploads).estimate_seconds(context).sum()


@pytest.mark.parametrize("pair_seconds", [CLUSTERED, DIFFUSE])
def test_a_healthy_first_build_is_admitted_whole(pair_seconds):
    assert len(admit_uploads(EMPTY_BANK, create_flood(4000, pair_seconds))) == 720
    one_station = [PendingUpload("s0", MAX_ROW_COUNT, pair_seconds)] * 8
    assert len(admit_uploads(EMPTY_BANK, one_station)) == 8


@pytest.mark.parametrize("context", [EMPTY_BANK, FULL_BANK, MergeContext(PART_TYPE, 1_900_000, 2)])
def test_costlier_data_fills_the_backlog_sooner(context):
    floods = [
        admit_uploads(context, create_flood(ROW_COUNT, seconds))
        for seconds in (CLUSTERED, UNPRUNABLE, 4 * UNPRUNABLE)
    ]
    assert 720 > len(floods[0]) > len(floods[1]) > len(floods[2]) > 0
    assert all(estimate_total(context, flood) <= 420 for flood in floods)


def test_slow_merges_and_an_old_backlog_reduce_the_room():
    flood = create_flood(ROW_COUNT, CLUSTERED)
    slow = MergeContext(PART_TYPE, 2_000_000, 8, slowdown=3.0)
    assert 120 < estimate_total(slow, admit_uploads(slow, flood)) <= 140
    assert admit_uploads(MergeContext(PART_TYPE, 0, 8, age_seconds=401), flood) == []


@pytest.mark.parametrize(
    ("row_count", "pair_seconds", "capacity"),
    [
        (ROW_COUNT, UNPRUNABLE, 2_000_000),
        (MAX_ROW_COUNT, 2.7 * UNPRUNABLE, 2_000_000),  # one upload above the station's limit
        (MAX_ROW_COUNT, 0.0, 1000),
    ],
)
def test_one_station_leaves_room_for_an_hour_of_the_others(row_count, pair_seconds, capacity):
    context = MergeContext(SimpleNamespace(dimension=256, capacity=capacity), capacity, 8)
    faulty = admit_uploads(context, [PendingUpload("faulty", row_count, pair_seconds)] * 100)
    assert 0 < len(faulty) < 100
    admitted = admit_uploads(context, create_flood(4000, DIFFUSE)[:24], faulty)
    assert len(admitted) == len(faulty) + 24
    assert estimate_total(context, admitted) <= 720


def test_one_station_cannot_take_all_ledger_entries():
    uploads = PendingUploads([PendingUpload("faulty", 1)] * 4000)
    assert "faulty" in uploads.decide_admission(PendingUpload("faulty", 1), FULL_BANK).refusal
    assert uploads.decide_admission(PendingUpload("s1", 1), FULL_BANK).refusal is None


def test_only_a_large_backlog_is_sampled():
    upload = PendingUpload("new", 4000)
    hourly, large = (
        PendingUploads(create_flood(4000, np.nan)[:count]).decide_admission(upload, FULL_BANK)
        for count in (24, 80)
    )
    assert not (hourly.refusal or hourly.needs_sample or hourly.should_sample)
    assert large.needs_sample
    # In an empty bank they would be cheap, unless only float64 tells them apart.
    first = PendingUploads(create_flood(4000, np.nan)[:90]).decide_admission(upload, EMPTY_BANK)
    assert first.needs_sample


def test_a_storm_is_sampled_before_its_uploads_must_wait():
    decisions = [
        PendingUploads(create_flood(1000, np.nan)[:count]).decide_admission(
            PendingUpload("new", 1000), FULL_BANK
        )
        for count in range(200)
    ]
    sampled_count = [decision.should_sample for decision in decisions].index(True)
    assert 2 * sampled_count < [decision.needs_sample for decision in decisions].index(True)


@pytest.fixture
def admit_upload():
    """Admit to a full bank on 2 cores, with a sampler that reports the given cost."""
    head = SimpleNamespace(
        version=1, digest="d", row_count=2_000_000, merge_slowdown=1.0, vector_count=0
    )
    backlog = Backlog(
        SimpleNamespace(
            catalog=SimpleNamespace(
                feature_level=FEATURE_LEVEL,
                heads={"p": head},
                part_types={},
                add_removal_listener=lambda _: None,
            )
        ),
        2,
    )
    archive = AsyncMock(part_type=PART_TYPE, space=Mock())
    archive.name = "p"

    def run_admission(station_id, contribution_id, row_count, pair_seconds, values=0, **options):
        archive.fetcher.run_with_blobs.return_value = [pair_seconds]
        vectors = np.broadcast_to(np.float32(values), (row_count, 256))
        asyncio.run(backlog.admit_upload(archive, station_id, contribution_id, vectors, **options))

    return run_admission


async def test_an_unreadable_tail_hides_no_other_part_type_from_the_scheduler():
    async def read_cached(keys):
        if keys == ["tail/door/entries/"]:
            raise UnavailableError("timeout")
        return TransactionResult(True, 1, {k: Record(b"1", 1) for k in keys if "pending/" in k})

    catalog = SimpleNamespace(
        heads={},
        part_types=dict.fromkeys(["door", "hood"], SimpleNamespace(group="main")),
        list_members=list,
        add_removal_listener=lambda _: None,
    )
    peers = SimpleNamespace(member=SimpleNamespace(group="main", voting=False))
    store = SimpleNamespace(read_cached=read_cached)
    backlog = Backlog(SimpleNamespace(catalog=catalog, peers=peers, store=store), 1)
    await backlog.poller.poll_backlog()
    assert backlog.pending["hood"].tail_revision == 1


async def test_the_backlog_of_all_part_types_can_be_published_in_time():
    head = SimpleNamespace(
        version=1, digest="d", row_count=2_000_000, merge_slowdown=1.0, vector_count=0
    )
    heads = {f"p{index}": head for index in range(30)}
    catalog = SimpleNamespace(
        feature_level=FEATURE_LEVEL, heads=heads, part_types={}, add_removal_listener=lambda _: None
    )
    backlog, archive = (
        Backlog(SimpleNamespace(catalog=catalog), 2),
        AsyncMock(part_type=PART_TYPE, space=Mock()),
    )
    vectors = np.broadcast_to(np.float32(0), (80_000, 256))  # about 250 s each
    archive.fetcher.run_with_blobs.return_value = [UNPRUNABLE]
    with pytest.raises(OverloadedError):
        for name in heads:
            archive.name, archive.part_type = (
                name,
                SimpleNamespace(**vars(PART_TYPE) | {"name": name}),
            )
            await backlog.admit_upload(archive, "s", "c", vectors)


class Group:
    """One node's backlog of full banks, on 2 cores. Each upload is sampled at `pair_seconds`."""

    def __init__(self, pair_seconds, node_count=1, part_type_count=30, score_bank=None):
        head = SimpleNamespace(
            version=1, digest="d", row_count=2_000_000, merge_slowdown=1.0, vector_count=0
        )
        self.names = [f"p{index}" for index in range(part_type_count)]
        self.members = [SimpleNamespace(node_id=f"n{index}") for index in range(node_count)]
        self.catalog = SimpleNamespace(
            feature_level=FEATURE_LEVEL,
            heads=dict.fromkeys(self.names, head),
            part_types={
                name: SimpleNamespace(**vars(PART_TYPE) | {"name": name, "group": "main"})
                for name in self.names
            },
            rollbacks={},
            list_group=lambda _: self.members,
            add_removal_listener=lambda _: None,
        )
        self._archives = {}
        for name, part_type in self.catalog.part_types.items():
            archive = self._archives[name] = AsyncMock(part_type=part_type, space=Mock())
            archive.name, archive.fetcher.run_with_blobs.return_value = name, [pair_seconds]
        self.backlog = Backlog(
            SimpleNamespace(catalog=self.catalog),
            2,
            AsyncMock(side_effect=self._archives.get),
            is_single_host=False,
            score_bank=score_bank,
        )

    async def admit_upload(self, name, station_id, row_count):
        vectors = np.broadcast_to(np.float32(0), (row_count, 256))
        await self.backlog.admit_upload(self._archives[name], station_id, station_id, vectors)

    async def count_admitted(self, names, station_count, row_count):
        count = 0
        for station in range(station_count):
            for name in names:
                with contextlib.suppress(OverloadedError):
                    await self.admit_upload(name, f"s{station}", row_count)
                    count += 1
        return count

    def add_polled_upload(self, name, row_count, **fields):
        """Another node has acknowledged it, so this one has no sample."""
        receipt = SimpleNamespace(
            station_id="s", contribution_id="c", row_count=row_count, digest="0" * 64
        )
        tail = Tail((SimpleNamespace(receipt=receipt, blob="b"),))
        self.backlog.pending[name] = PendingWork(1, tail=tail, **fields)


@pytest.mark.parametrize(("node_count", "majority"), [(1, 1), (5, 3)])
async def test_flooded_part_types_fit_a_majority_and_leave_room_for_a_quiet_one(
    node_count, majority
):
    group = Group(UNPRUNABLE, node_count)
    count = await group.count_admitted(group.names[:10], 30, 4000)
    seconds = estimate_total(MergeContext(PART_TYPE, 2_000_000, 2), create_flood(4000, 1e-9)[:1])
    assert 600 < count * seconds / majority < 750
    await group.admit_upload("p29", "s", 1000)


@pytest.mark.parametrize("node_count", [1, 5])
async def test_one_node_can_merge_the_largest_backlog_twice_in_time(node_count):
    group = Group(UNPRUNABLE, node_count)
    count = await group.count_admitted(["p0"], 100, 4000)
    context = MergeContext(PART_TYPE, 2_000_000, 2)
    seconds = estimate_total(context, create_flood(4000, UNPRUNABLE)[:count])
    assert 400 < seconds <= 420


@pytest.mark.parametrize(("capacity", "expected_count"), [(2**22, 48), (2**22 + 1, 16)])
def test_fewer_bytes_are_admitted_if_all_may_enter_the_bank(capacity, expected_count):
    part_type = SimpleNamespace(dimension=256, capacity=capacity)
    uploads = create_flood(MAX_ROW_COUNT, 0.0)
    assert len(admit_uploads(MergeContext(part_type, 0, 8), uploads)) == expected_count


async def test_an_upload_whose_merge_would_not_fit_the_disk_is_refused():
    group = Group(CLUSTERED)
    group._archives["p0"].space.check_space.side_effect = OverloadedError("no space")
    with pytest.raises(OverloadedError, match="no space"):
        group.backlog.check_admission(group._archives["p0"], "large", 4000)
    with pytest.raises(OverloadedError, match="no space"):
        await group.admit_upload("p0", "large", 4000)


async def test_an_hour_of_all_part_types_is_admitted_at_once():
    group = Group(CLUSTERED, 5)
    for name in group.names[1:]:
        group.add_polled_upload(name, 24 * 4000)
    assert await group.count_admitted(["p0"], 24, 4000) == 24


@pytest.mark.parametrize(("pair_seconds", "expected"), [(CLUSTERED, 1), (UNPRUNABLE, 0)])
async def test_other_nodes_uploads_count_at_their_sampled_cost(pair_seconds, expected):
    group = Group(pair_seconds)
    for name in group.names[:4]:
        group.add_polled_upload(name, 80_000)
    assert await group.count_admitted(["p29"], 1, 4000) == expected


async def test_part_types_that_cannot_merge_do_not_block_the_others():
    group = Group(UNPRUNABLE)
    for name in group.names[:4]:
        group.add_polled_upload(name, 80_000, waiting_since=time.monotonic() - 901)
    await group.admit_upload("p29", "s", 4000)


async def test_the_fixed_cost_of_many_small_versions_fits_the_deadline():
    """A node on one core publishes a small version in under 0.4 s."""
    group = Group(CLUSTERED, 1, part_type_count=2000)
    group.catalog.heads.clear()
    count = await group.count_admitted(group.names, 1, 256)
    assert 1500 < count < 750 / 0.4


async def test_the_fixed_cost_of_a_version_is_that_of_release_0_5_until_the_upgrade_is_complete():
    """With 1,000 part types, each of three such nodes has published a small version in 4 s."""
    group = Group(CLUSTERED, 3, part_type_count=1000)
    group.catalog.heads.clear()
    group.catalog.feature_level = FEATURE_LEVEL_0_6 - 1
    count = await group.count_admitted(group.names[:450], 1, 256)
    assert 700 < 4 * count / 2 < 750


@pytest.mark.parametrize(
    ("bank_distance", "row_count", "expected"),
    [
        pytest.param(0.5, 4000, 40, id="covered rows"),
        pytest.param(9.0, 4000, 5, id="far rows"),
        pytest.param(9.0, 40_000, InvalidInputError, id="too many far rows"),
        pytest.param(UnavailableError(), 40_000, 0, id="no replica"),
    ],
)
async def test_the_history_behind_evicted_rows_counts(bank_distance, row_count, expected):
    result = SimpleNamespace(distances=np.full(256, bank_distance))
    is_down = isinstance(bank_distance, Exception)
    group = Group(
        CLUSTERED,
        score_bank=AsyncMock(side_effect=bank_distance if is_down else None, return_value=result),
    )
    group.catalog.heads["p0"].vector_count = 200_000_000
    archive = group._archives["p0"]
    archive.read_manifest.return_value = SimpleNamespace(epsilon=0.01, separation=1.0)
    vectors, count = np.random.default_rng(0).standard_normal((row_count, 8), np.float32), 0
    with (
        contextlib.suppress(OverloadedError),
        pytest.raises(InvalidInputError)
        if expected is InvalidInputError
        else contextlib.nullcontext(),
    ):
        for count in range(41):
            await group.backlog.admit_upload(archive, f"s{count}", f"c{count}", 100 * vectors)
    assert count == (0 if expected is InvalidInputError else expected)


async def test_pending_retractions_reduce_the_room():
    counts = []
    for fields in {}, {"tail": Tail(retractions=("r",))}, {"has_interrupted_removals": True}:
        group = Group(UNPRUNABLE)
        group.backlog.pending["p0"] = PendingWork(1, first_seen_at=time.monotonic() - 500, **fields)
        counts.append(await group.count_admitted(["p0"], 40, 4000))
    assert 40 > counts[0] > counts[1] > 24 > counts[2] == 0


@pytest.mark.parametrize("busy_index", [0, 1])
def test_an_idle_node_starts_before_one_with_a_long_merge(busy_index, monkeypatch):
    group, now = Group(UNPRUNABLE, 2), time.monotonic()
    monkeypatch.setattr(
        "refbank.server.merging.scheduler.time", SimpleNamespace(monotonic=lambda: now)
    )
    group.add_polled_upload("p0", 80_000, lease=Record(b"n%d/token" % busy_index, 1))
    group.add_polled_upload("p1", 80_000, first_seen_at=now - 100, lease_changed_at=now)
    for index, member in enumerate(group.members):
        peers = SimpleNamespace(member=member, list_writable=list, list_preferred=list)
        peers.has_slow_disk = lambda _: False
        services = SimpleNamespace(
            coordinator=SimpleNamespace(catalog=group.catalog, peers=peers),
            workers=SimpleNamespace(is_full=False),
        )
        backlog, witness_wait = group.backlog, SimpleNamespace(may_publish=True)
        scheduler = MergeScheduler(services, None, backlog, None, witness_wait, None)
        loads = backlog.estimate_merger_loads()
        assert scheduler._should_start("p1", backlog.pending["p1"], loads) == (index != busy_index)


def test_the_largest_upload_is_admitted_or_refused_by_its_sampled_cost(admit_upload):
    with pytest.raises(InvalidInputError, match=r"262144 rows .* about 8\d\d s.*split it"):
        admit_upload("s1", "c1", MAX_ROW_COUNT, UNPRUNABLE)
    admit_upload("s1", "c2", MAX_ROW_COUNT, CLUSTERED)


@pytest.mark.parametrize(("row_count", "is_screened"), [(16_384, False), (40_000, True)])
def test_near_ties_with_the_bank_are_sampled_and_refused(admit_upload, row_count, is_screened):
    with pytest.raises(InvalidInputError, match="check the features"):
        admit_upload("s1", "c1", row_count, 15 * UNPRUNABLE, is_screened=is_screened)
    admit_upload("s1", "c2", row_count, CLUSTERED, is_screened=is_screened)


def test_a_screened_upload_is_sampled_if_some_of_its_rows_are_near_zero(admit_upload):
    values = np.ones((20_000, 1))
    values[::3] = 1e-5
    with pytest.raises(InvalidInputError, match="check the features"):
        admit_upload("s1", "c1", len(values), 15 * UNPRUNABLE, values)
    admit_upload("s1", "c2", len(values), 15 * UNPRUNABLE, values=1)  # not sampled


def test_near_ties_of_several_stations_are_sampled_and_refused(admit_upload):
    admit_upload("s1", "c1", 14_000, 15 * UNPRUNABLE, values=1)
    with pytest.raises(OverloadedError, match="of merging"):
        for name in "s2", "s3", "s4":
            admit_upload(name, name, 9_000, 15 * UNPRUNABLE, values=1)


def test_an_admitted_upload_counts_once_before_the_tail_lists_it(admit_upload):
    for _ in range(2):
        admit_upload("s1", "c1", 80_000, UNPRUNABLE)
    with pytest.raises(OverloadedError, match="of merging"):
        admit_upload("s2", "c2", 80_000, UNPRUNABLE)
    admit_upload("s2", "c3", 80_000, CLUSTERED)


async def test_small_uploads_share_a_decision_and_still_stop_at_each_limit(monkeypatch):
    def decide_admission(*arguments):
        decisions.append(decide(*arguments))
        return decisions[-1]

    decide, decisions, group = PendingUploads.decide_admission, [], Group(CLUSTERED, 1, 1)
    monkeypatch.setattr(PendingUploads, "decide_admission", decide_admission)
    monkeypatch.setattr(backlog_limits, "_MAX_COUNT", 1000)
    monkeypatch.setattr(backlog_limits, "_MAX_STATION_COUNT", 300)
    monkeypatch.setattr(merge_costs, "_ALLOWANCE_SECONDS", 3600.0)
    archive, vectors = group._archives["p0"], np.ones((4, 256), np.float32)
    assert await group.count_admitted(["p0"], 500, 4) == 500
    assert len(decisions) < 20
    with pytest.raises(OverloadedError, match="301 uploads of station_id='flood'"):
        for index in range(500):
            await group.backlog.admit_upload(archive, "flood", f"f{index}", vectors)
    with pytest.raises(OverloadedError, match="1001 uploads"):
        for index in range(500):
            await group.backlog.admit_upload(archive, f"t{index}", f"t{index}", vectors)


async def test_a_coarse_sample_is_repeated_precisely_before_it_refuses_for_good():
    async def run_function(*_, is_coarse):
        return [UNPRUNABLE if is_coarse else CLUSTERED]

    async def run_with_blobs(operation):
        return await operation()

    group = Group(None, 1, 1)
    archive, group.backlog.workers.run_function = group._archives["p0"], run_function
    archive.fetcher.run_with_blobs = run_with_blobs
    group.add_polled_upload("p0", 90_000)
    await group.backlog._start_sampling(archive)
    costs = group.backlog._get_costs(archive.part_type)
    coarse_seconds = group.backlog.estimate_seconds(archive.part_type, costs._tail)[0]
    assert costs.is_coarse
    with contextlib.suppress(OverloadedError):
        await group.admit_upload("p0", "other", 100_000)
    await asyncio.gather(*group.backlog._samplings.tasks.values())
    assert group.backlog.estimate_seconds(archive.part_type, costs._tail)[0] < coarse_seconds / 2
    await group.admit_upload("p0", "other", 100_000)
