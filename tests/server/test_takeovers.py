"""A node that answers heartbeats but makes no progress costs no more than a dead one."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from refbank.errors import UnavailableError
from refbank.protocol.messages import Member
from refbank.protocol.moves import Move
from refbank.protocol.uploads import HAS_OTHER_NODES_HEADER
from refbank.server.api import slow_nodes
from refbank.server.api.routes import PART_TYPE
from refbank.server.channels import promoter
from refbank.server.cluster import broadcast
from refbank.server.cluster.backups import Backups
from refbank.server.cluster.catalog import Catalog
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.peers import TAKEOVER_SECONDS, Peers, rank_members
from refbank.server.mover import Mover

MEMBERS = [Member(node_id=str(index), url=f"http://{index}") for index in range(3)]
TARGETS = [Member(node_id=f"t{i}", url=f"http://t{i}", group="new", voting=False) for i in range(3)]


def create_peers(directory, own=MEMBERS[0], members=MEMBERS):
    """Return the view of `own`, and the states that it is based on."""
    peers = Peers(own, Catalog(directory / "catalog", members), None, None)
    states = {
        member: SimpleNamespace(
            admitted=True, can_write=True, delay_seconds=0, has_link_delay=False, is_cut_off=False
        )
        for member in members
    }
    peers.get_state = states.get
    return peers, states


def test_a_node_that_reaches_no_majority_reports_that_after_an_election_would_have_ended(tmp_path):
    peers, states = create_peers(tmp_path)
    peers._update_cut_off(100.0)
    states.pop(MEMBERS[1])
    peers._update_cut_off(200.0)
    assert not peers.is_cut_off
    state = states.pop(MEMBERS[2])
    peers._update_cut_off(202.0)
    assert not peers.is_cut_off
    peers._update_cut_off(210.0)
    assert peers.is_cut_off
    states[MEMBERS[2]] = state
    peers._update_cut_off(211.0)
    assert not peers.is_cut_off


async def test_a_voter_that_cannot_reach_etcd_is_cut_off_until_a_transaction_succeeds(tmp_path):
    peers, _ = create_peers(tmp_path)
    store = Mock(transact=AsyncMock(side_effect=UnavailableError("no quorum")))
    coordinator = Coordinator(peers._catalog, peers, store, store_has_quorum=True)
    with pytest.raises(UnavailableError):
        await coordinator.confirm_catalog()
    peers._update_cut_off(later := peers.store_failed_at + 10)
    assert peers.is_cut_off
    store.transact = AsyncMock(return_value=Mock(get_revision=lambda _: 0))
    await coordinator.confirm_catalog()
    peers._update_cut_off(later)
    assert not peers.is_cut_off


async def test_jobs_pass_from_a_node_that_is_cut_off_unless_all_are(tmp_path):
    peers, states = create_peers(tmp_path, MEMBERS[1])
    store = Mock(read_cached=AsyncMock(side_effect=UnavailableError("it has started")))
    backups = Mock(_coordinator=Mock(peers=peers, catalog=peers._catalog, store=store))
    await Backups.maintain_records(backups)
    states[MEMBERS[0]].is_cut_off = True
    assert peers.list_preferred(MEMBERS) == MEMBERS[1:]
    with pytest.raises(UnavailableError, match="it has started"):
        await Backups.maintain_records(backups)
    for state in states.values():
        state.is_cut_off = True
    assert peers.list_preferred(MEMBERS) == MEMBERS


@pytest.mark.parametrize("rank", range(3))
def test_each_node_runs_a_gate_without_result_one_delay_after_the_previous(
    tmp_path, monkeypatch, rank
):
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(promoter, "time", SimpleNamespace(monotonic=lambda: clock.now))
    peers, _ = create_peers(tmp_path, rank_members(MEMBERS, "door")[rank])
    channel = SimpleNamespace(block=None)
    catalog = Mock(list_group=lambda _: MEMBERS, channels={"door": channel})
    gate = promoter.Promoter(Mock(catalog=catalog, peers=peers), Mock())
    gate._runs, gate._get_gate_inputs = Mock(), lambda _: clock.now  # The head keeps changing.
    gate._lags["door"] = promoter._Lag(1, 0.0)

    def has_started_after(seconds):
        clock.now += seconds
        gate._runs.reset_mock()
        gate._start_run("door", clock.now)
        return gate._runs.start_task.called

    starts = [has_started_after(seconds) for seconds in (0, TAKEOVER_SECONDS, TAKEOVER_SECONDS)]
    assert starts == [index >= rank for index in range(3)]
    channel.block = "another node's result"
    assert has_started_after(1) == (rank == 0)


@pytest.mark.parametrize("has_other_nodes", [True, False])
async def test_a_node_that_is_cut_off_releases_a_call_that_can_go_elsewhere(
    tmp_path, monkeypatch, has_other_nodes
):
    monkeypatch.setattr(slow_nodes, "_POLL_SECONDS", 0.0)
    peers, states = create_peers(tmp_path)
    del states[MEMBERS[1]], states[MEMBERS[2]]
    peers.is_cut_off = True

    async def run_handler():
        for _ in range(100):
            await asyncio.sleep(0.001)

    request = SimpleNamespace(headers={HAS_OTHER_NODES_HEADER: "1"} if has_other_nodes else {})
    call = slow_nodes.abandon_when_slow(peers, request, PART_TYPE + "/contributions", run_handler())
    (result,) = await asyncio.gather(call, return_exceptions=True)
    assert isinstance(result, UnavailableError) == has_other_nodes


async def test_waiting_calls_share_one_failed_catch_up(nodes):
    archive, head, may_fail = nodes[0].archive, Mock(version=9), asyncio.Event()

    async def fail_slowly(_):
        await may_fail.wait()
        raise UnavailableError("no peer has answered")

    archive._extend_history = AsyncMock(side_effect=fail_slowly)
    calls = asyncio.gather(*(archive.catch_up(head) for _ in range(20)), return_exceptions=True)
    await asyncio.sleep(0)
    may_fail.set()
    assert {str(error) for error in await calls} == {"no peer has answered"}
    assert archive._extend_history.call_count == 1
    archive._extend_history = AsyncMock()
    await archive.catch_up(head)
    assert archive._extend_history.call_count == 1


@pytest.mark.parametrize(
    ("state", "down_members", "is_stalled"),
    [
        ("copying", TARGETS[:1], False),
        ("copying", TARGETS[:2], True),
        ("switched", TARGETS, True),
        ("complete", TARGETS, False),
    ],
)
def test_a_move_to_a_group_without_a_majority_is_reported(
    tmp_path, state, down_members, is_stalled
):
    peers, states = create_peers(tmp_path, members=MEMBERS + TARGETS)
    for member in down_members:
        del states[member]
    peers._round_started_at = float("inf")  # Its view stays current on a loaded machine.
    catalog = Mock(moves={"door": Move(source="main", target="new", state=state)})
    mover = Mover(Mock(catalog=catalog, peers=peers), Mock(), Mock(), Mock(), Mock())
    expected = [("move_stalled", "door")] * is_stalled
    assert [(problem.kind, problem.subject) for problem in mover.list_problems()] == expected


@pytest.mark.parametrize("fault", [None, "down", "refuses", "hangs"])
async def test_a_slow_link_carries_a_call_only_if_the_majority_needs_it(
    tmp_path, monkeypatch, fault
):
    monkeypatch.setattr(broadcast, "_DEFERRAL_SECONDS", 0.01 if fault == "hangs" else 600)
    peers, _ = create_peers(tmp_path)
    peers.has_slow_link = lambda member: member == MEMBERS[2]
    if fault == "down":
        peers.get_state = lambda member: None if member == MEMBERS[1] else Mock()
    called, may_end = [], asyncio.Event()

    async def call_member(member):
        called.append(member)
        if member == MEMBERS[1] and fault == "refuses":
            raise UnavailableError("full disk")
        if member == MEMBERS[1] and fault:
            await may_end.wait()

    await broadcast.call_until_enough(peers, "test", MEMBERS, call_member, lambda m: len(m) >= 2)
    may_end.set()
    assert called == (MEMBERS if fault else MEMBERS[:2])
