import asyncio

import msgspec
import pytest

from refbank.protocol.messages import Member
from refbank.protocol.transport import NodeUnreachableError
from refbank.server.cluster.catalog import Catalog
from refbank.server.cluster.peers import Heartbeat, NodeState, Peers

OWN = Member(node_id="own", url="http://own")
VOTER = Member(node_id="voter", url="http://voter")
SCORER = Member(node_id="scorer", url="http://scorer", group=None, voting=False)


def create_state(member, boot_id="first"):
    fields = {field.name: 1 for field in msgspec.structs.fields(NodeState)}
    return NodeState(**fields | {"node_id": member.node_id, "boot_id": boot_id, "loaded": {}})


def receive_heartbeat(peers, state):
    peers.answer_heartbeat(Heartbeat(state=state, position=(0, 0), relay_cursor=None))


@pytest.fixture
def peers(tmp_path):
    catalog = Catalog(tmp_path / "catalog", [OWN, VOTER, SCORER])
    return Peers(OWN, catalog, None, lambda: create_state(OWN))


def test_incoming_heartbeat_does_not_prove_that_a_storage_peer_can_be_called(peers):
    receive_heartbeat(peers, create_state(VOTER))
    assert peers.get_state(VOTER) is None


def test_call_is_abandoned_when_a_live_peer_has_restarted(peers):
    async def wait_for_lost_reply():
        while True:
            await asyncio.sleep(0.1)
            receive_heartbeat(peers, create_state(SCORER, "second"))

    receive_heartbeat(peers, create_state(SCORER))
    with pytest.raises(NodeUnreachableError, match="restarted"):
        asyncio.run(peers.watch_call(SCORER, wait_for_lost_reply()))
