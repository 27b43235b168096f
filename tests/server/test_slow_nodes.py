"""A slow node passes ledger requests on, unless its client has no other node."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from refbank.errors import UnavailableError
from refbank.protocol.connection import Connection
from refbank.protocol.messages import Member
from refbank.protocol.uploads import HAS_OTHER_NODES_HEADER
from refbank.server.api import slow_nodes
from refbank.server.api.routes import PART_TYPE, PIECES_PATH
from refbank.server.cluster.catalog import Catalog
from refbank.server.cluster.peers import Peers

MEMBERS = [Member(node_id=str(index), url=f"http://{index}") for index in range(3)]
CONTRIBUTIONS_PATH = PART_TYPE + "/contributions"


def create_peers(directory, fault, live_count=3):
    """Return the view of node 0, whose `fault` is a slow "disk", a slow "link" or None."""
    peers = Peers(MEMBERS[0], Catalog(directory / "catalog", MEMBERS), None, None)
    states = {
        member: SimpleNamespace(
            admitted=True, can_write=True, delay_seconds=0, has_link_delay=False, is_cut_off=False
        )
        for member in MEMBERS[:live_count]
    }
    states[MEMBERS[0]].delay_seconds = 0.5 * bool(fault)
    states[MEMBERS[0]].has_link_delay = fault == "link"
    peers.get_state = states.get
    peers.link_delay = Mock(get_delay_seconds=lambda _: 0.5 * (fault == "link"))
    return peers


@pytest.mark.parametrize("fault", [None, "disk", "link"])
def test_a_slow_disk_shows_also_if_the_majority_needs_it(tmp_path, fault):
    peers = create_peers(tmp_path, fault, live_count=2)
    assert list(map(peers.has_slow_disk, MEMBERS)) == [fault == "disk", False, False]


def create_request(has_other_nodes):
    return SimpleNamespace(headers={HAS_OTHER_NODES_HEADER: "1"} if has_other_nodes else {})


@pytest.mark.parametrize(
    ("fault", "live_count", "path", "has_other_nodes", "is_abandoned"),
    [
        (None, 3, CONTRIBUTIONS_PATH, True, False),
        ("disk", 3, CONTRIBUTIONS_PATH, False, True),
        ("disk", 3, PART_TYPE + "/versions/{version}/manifest", False, True),
        ("disk", 2, CONTRIBUTIONS_PATH, True, False),  # The majority needs it.
        ("disk", 3, PIECES_PATH, True, False),
        ("link", 3, PIECES_PATH, True, True),
        ("link", 3, PIECES_PATH, False, False),
        ("link", 2, PIECES_PATH, True, False),
        ("link", 1, CONTRIBUTIONS_PATH, True, True),  # Its heartbeats are lost.
        ("link", 3, PART_TYPE + "/scores", True, False),
    ],
)
async def test_a_running_request_is_abandoned_only_if_its_retry_is_faster(
    tmp_path, monkeypatch, fault, live_count, path, has_other_nodes, is_abandoned
):
    monkeypatch.setattr(slow_nodes, "_POLL_SECONDS", 0.0)

    async def run_handler():
        for _ in range(100):
            await asyncio.sleep(0.001)
        return "response"

    peers, request = create_peers(tmp_path, fault, live_count), create_request(has_other_nodes)
    call = slow_nodes.abandon_when_slow(peers, request, path, run_handler())
    (result,) = await asyncio.gather(call, return_exceptions=True)
    assert isinstance(result, UnavailableError) if is_abandoned else result == "response"


@pytest.mark.parametrize(
    ("fault", "has_other_nodes", "is_kept"),
    [("disk", True, True), ("link", False, True), ("link", True, False)],
)
def test_an_upload_leaves_its_staged_bytes_only_for_a_faster_link(
    tmp_path, fault, has_other_nodes, is_kept
):
    peers, request = create_peers(tmp_path, fault), create_request(has_other_nodes)
    assert peers.list_preferred(MEMBERS) == MEMBERS[1:]
    assert (MEMBERS[0] in slow_nodes.list_usable_holders(peers, MEMBERS, request)) == is_kept


async def test_a_client_leaves_a_node_with_a_slow_link_alone(tmp_path, monkeypatch):
    monkeypatch.setattr("refbank.protocol.connection._SLOW_LINK_SECONDS", 3600.0)
    slow_url, fast_url = "http://127.0.0.1:1", "http://127.0.0.1:2"
    connection, urls = Connection([slow_url, fast_url], "token", None), []

    @contextlib.asynccontextmanager
    async def open_response(url, method, path, headers=None, **_):
        if path == CONTRIBUTIONS_PATH:
            urls.append(url)
        if url == slow_url:
            request = SimpleNamespace(headers=headers or {})
            slow_nodes.refuse_over_slow_link(create_peers(tmp_path, "link"), request, path)
        yield Mock(read=AsyncMock(return_value=b""))

    connection.transport.open_response = open_response
    for _ in range(3):
        await connection.request_once("GET", CONTRIBUTIONS_PATH, first_url=slow_url)
    await connection.close()
    assert urls == [slow_url, fast_url, fast_url, fast_url]
