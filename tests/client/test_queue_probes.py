import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from refbank.errors import OverloadedError
from refbank.protocol.failover import NodeHealth
from refbank.protocol.frames import Frame
from refbank.protocol.messages import Replica
from refbank.protocol.scores import ProbeReply, ScoreQuery, ShardReply, ShardRequest
from refbank.protocol.transport import NodeUnreachableError
from refbank.scoring.remote import queue_probes
from refbank.scoring.remote.queue_probes import QueueProber
from refbank.scoring.remote.replicas import Replicas

FULL_SECONDS = 1.0
REQUEST = ShardRequest(part_type="door", shards=(0,), query=ScoreQuery(), patch_count=800)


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


def create_replicas(transport, urls):
    route = SimpleNamespace(
        replicas=[Replica(url=url, site="main", version=1, shards=(0,)) for url in urls]
    )
    routes = SimpleNamespace(get_route=lambda: route, request_refresh=lambda: None)
    return Replicas(transport, NodeHealth(), routes, None)


def select_url(**backlogs):
    async def probe_nodes():
        prober = QueueProber(ScriptedTransport(backlogs), NodeHealth())
        try:
            return (await prober.select_url(list(backlogs)))[0]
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


def test_hedge_sends_patches_only_once_the_other_replica_has_room():
    backlogs, sent_urls = [FULL_SECONDS, FULL_SECONDS, 0.1], []

    class DrainingTransport:
        async def exchange_frames(self, url, *frame):
            return await ScriptedTransport({url: backlogs.pop(0)}).exchange_frames(url, *frame)

    async def send_to_url(url):
        sent_urls.append(url)
        if len(sent_urls) == 1:
            await asyncio.Event().wait()
        return len(backlogs), ShardReply()

    replicas = create_replicas(DrainingTransport(), "ab")
    assert asyncio.run(replicas.send_request(REQUEST, send_to_url)) == 0
    assert sorted(sent_urls) == ["a", "b"]


@pytest.mark.parametrize("failure", [None, NodeUnreachableError("refused")])
def test_failed_node_does_not_keep_the_others_from_being_compared(failure, monkeypatch):
    monkeypatch.setattr(queue_probes, "_SILENCE_SECONDS", 0.0)
    replicas = create_replicas(ScriptedTransport({"a": failure, "b": 0.02, "c": 0.01}), "abc")

    async def send_to_url(url):
        if url == "a":
            raise NodeUnreachableError("refused")
        return url, ShardReply(utilization=0.9, seconds=1.0)

    async def send_requests():
        urls = [await replicas.send_request(REQUEST, send_to_url) for _ in range(60)]
        await replicas.close()
        return urls

    assert asyncio.run(send_requests())[20:].count("c") >= 38
