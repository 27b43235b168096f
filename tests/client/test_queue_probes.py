import asyncio

import msgspec
import pytest

from refbank.client.failover import NodeHealth
from refbank.client.queue_probes import QueueProber
from refbank.errors import OverloadedError
from refbank.protocol.frames import Frame
from refbank.protocol.scores import ProbeReply
from refbank.protocol.transport import NodeUnreachableError

FULL_SECONDS = 1.0


class ScriptedTransport:
    """Each node has a backlog, an error, or None if it never answers."""

    def __init__(self, backlogs):
        self.backlogs = backlogs

    async def exchange_frames(self, url, path, header, body):
        backlog = self.backlogs[url]
        if backlog is None:
            await asyncio.Event().wait()
        if isinstance(backlog, Exception):
            raise backlog
        reply = ProbeReply(backlog_seconds=backlog, is_full=backlog == FULL_SECONDS)
        return Frame(msgspec.json.encode(reply), b"")


def select_url(**backlogs):
    async def probe_nodes():
        prober = QueueProber(ScriptedTransport(backlogs), NodeHealth())
        try:
            return await prober.select_url(list(backlogs))
        finally:
            await prober.close()

    return asyncio.run(probe_nodes())


def test_shorter_of_the_first_two_queues_is_selected():
    assert select_url(a=0.2, b=0.1, c=0.0) == "b"
    assert select_url(a=0.1, b=0.2) == "a"


@pytest.mark.parametrize("failure", [None, NodeUnreachableError("refused"), FULL_SECONDS])
def test_failing_node_is_not_selected(failure):
    assert select_url(a=failure, b=0.2) == "b"


def test_overload_needs_a_refusal_from_both_nodes():
    assert select_url(a=FULL_SECONDS, b=None) is None
    with pytest.raises(OverloadedError):
        select_url(a=FULL_SECONDS, b=FULL_SECONDS)


@pytest.mark.parametrize(
    ("latency_seconds", "node_seconds", "expected"),
    [(0.006, 0.005, False), (0.051, 0.05, True), (0.2, 0.05, False)],
    ids=["fast search", "slow search", "slow network"],
)
def test_probes_are_sent_only_when_they_can_pay(latency_seconds, node_seconds, expected):
    prober = QueueProber(ScriptedTransport({}), NodeHealth())
    prober.record_answer(latency_seconds, node_seconds)
    assert prober.is_active == expected
