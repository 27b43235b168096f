import asyncio
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
from virtual_time import VirtualTimeLoop

from refbank.errors import OverloadedError, UnavailableError
from refbank.protocol.call_options import CallOptions, Extension
from refbank.protocol.frames import EXTENSION_SEPARATOR, Frame
from refbank.protocol.handshakes import Handshakes
from refbank.protocol.messages import Replica, Route
from refbank.protocol.node_health import NodeHealth
from refbank.protocol.scores import ProbeReply, ScoreQuery, ShardReply, ShardRequest
from refbank.protocol.transport import NodeUnreachableError
from refbank.scoring.remote.fan_out import FanOut


@pytest.fixture
def run_in_virtual_time(monkeypatch):
    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        clock = SimpleNamespace(monotonic=runner.get_loop().time)
        for module in ("node_health", "failover", "outages", "handshakes", "upload_pacing"):
            monkeypatch.setattr(f"refbank.protocol.{module}.time", clock)
        monkeypatch.setattr("refbank.replication.hedged_reads.time", clock)
        for module in ("replicas", "scorer"):
            monkeypatch.setattr(f"refbank.scoring.remote.{module}.time", clock)
        yield runner.run


class SimulatedCluster:
    """A Transport and a RouteSource. Each node answers with its URL."""

    def __init__(self, run, urls, site=None, search_seconds=0.005):
        defaults = {"state": "up", "backlog_seconds": 0.0, "version": 1, "refused": ()}
        defaults["shards"] = (0,)
        self.nodes = {
            url: SimpleNamespace(search_seconds=search_seconds, **defaults) for url in urls
        }
        self.run, self.part_urls, self.probe_urls = run, [], []
        self.handshakes = Handshakes()
        self.health = NodeHealth(self)
        self.fan_out = FanOut(self, self.health, self, site)

    def get_route(self):
        replicas = [
            Replica(url=url, site=url.partition("-")[0], version=node.version, shards=node.shards)
            for url, node in self.nodes.items()
        ]
        shard_count = len({shard for replica in replicas for shard in replica.shards})
        part_type = SimpleNamespace(name="door", shard_count=shard_count)
        return Route(part_type=part_type, replicas=replicas, version=0, digest="")

    def request_refresh(self):
        """The route is current."""

    async def _reach_node(self, url):
        await asyncio.sleep(0.001)
        while self.nodes[url].state == "paused":
            await asyncio.sleep(0.01)
        if self.nodes[url].state == "killed":
            raise NodeUnreachableError(f"{url} did not answer")

    async def request_bytes(self, url, method, path, timeout_seconds):
        self.probe_urls.append(url)
        try:
            await asyncio.wait_for(self._reach_node(url), timeout_seconds)
        except TimeoutError:
            raise NodeUnreachableError(f"{url} did not answer") from None

    async def exchange_frames(self, url, path, header, body, is_paced=False):
        (self.part_urls if body else self.probe_urls).append(url)
        await self._reach_node(url)
        request, _, encoded = header.partition(EXTENSION_SEPARATOR)
        extension, node = msgspec.json.decode(encoded or b"{}", type=Extension), self.nodes[url]
        is_full = (extension.priority, extension.caller) in node.refused
        if not body:
            reply = ProbeReply(backlog_seconds=node.backlog_seconds, is_full=is_full)
            return Frame(msgspec.json.encode(reply), b"")
        if is_full:
            raise OverloadedError("full")
        if (msgspec.json.decode(request, type=ShardRequest).query.min_version or 0) > node.version:
            raise UnavailableError("not loaded")
        if node.state == "damaged":
            raise UnavailableError("the rows are corrupt")
        await asyncio.sleep(seconds := node.backlog_seconds + node.search_seconds)
        return Frame(msgspec.json.encode(ShardReply(digest=url, seconds=seconds)), bytes(16))

    def score_parts(self, count=1, options=CallOptions(), **query):  # noqa: B008
        """Return the node that answered each part, and its latency. Parts are 0.5 s apart."""

        async def score_part():
            await asyncio.sleep(0.5)
            loop, patches = asyncio.get_running_loop(), np.zeros((1, 4), np.float32)
            started_at = loop.time()
            result = await self.fan_out.score_patches(patches, ScoreQuery(**query), None, options)
            return result.digest, loop.time() - started_at

        return zip(*[self.run(score_part()) for _ in range(count)], strict=True)

    def warm_up(self):
        self.run(self.fan_out.replicas.connect_to_replicas())
        self.score_parts(60)
        self.part_urls.clear()
        self.probe_urls.clear()
        return self


@pytest.fixture
def simulate_cluster(run_in_virtual_time):
    return lambda *args, **options: SimulatedCluster(run_in_virtual_time, *args, **options)
