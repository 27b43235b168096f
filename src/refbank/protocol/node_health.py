"""The one table of what a client or a gateway knows about each node, and the probes that fill it.

A node that has failed gets probes instead of requests until it answers (journal/node-health.md).
"""

from __future__ import annotations

import asyncio
import contextlib
import enum
import math
import random
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Coroutine, Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any, Literal, TypeVar

import msgspec

from refbank.concurrency import cancel_tasks
from refbank.errors import OverloadedError, RefbankError, UnavailableError
from refbank.protocol.repetition import discard_result, repeat_until_answered
from refbank.protocol.scores import SHARD_SCORES_PATH, ProbeReply
from refbank.protocol.transport import CONNECT_TIMEOUT_SECONDS, NodeUnreachableError, Transport
from refbank.timers import scale_timer

T = TypeVar("T")
Channel = Literal["http", "frames"]  # each has its own connections to a node
Probe = asyncio.Task[float | RefbankError]  # the node's backlog in seconds, or why it has none

PROBE_INTERVAL_SECONDS = 0.3  # while a request is unanswered
SILENCE_TIMEOUT_SECONDS = 0.7  # of a probe; it may need a handshake over a WAN
OUTAGE_TIMEOUT_SECONDS = 2.0  # without an answer from any node
_MAX_RETRY_SECONDS = 10.0  # between the probes of a node that keeps failing
_UTILIZATION_LIFETIME_SECONDS = 5.0
_SLOWDOWN_HALF_LIFE_SECONDS = 5.0  # of its logarithm
_MAX_SLOWDOWN = 3.0
# A first request costs a TLS handshake. Stations that start together spread theirs over minutes.
_UNCONNECTED_WEIGHT = 0.05  # of all such nodes together
_STORM_SECONDS = 30.0  # without optional HTTP connections, after a node has named a time to retry
_BUSY_FACTOR, _MAX_BUSY_SECONDS = 3.0, 10.0  # The first is times the duration of a handshake.
MIN_REPEAT_SECONDS = 0.25  # between the attempts at a load balancer
_LOSS_LIFETIME_SECONDS = 60.0  # Requests are repeated for this long after a lost probe.


class Status(enum.IntEnum):
    HEALTHY = 0
    SUSPECT = 1  # It has refused a request, or another node has overtaken it.
    DOWN = 2  # It has lost a connection, or left a probe unanswered.


@dataclass
class NodeState:
    """Times are those of `time.monotonic`. No I/O."""

    failure: Status = Status.HEALTHY  # the last outcome
    failing_since: float = math.inf
    retry_at: float = math.inf
    awaited_since: float = math.inf  # the start of the oldest probe since the last answer
    answered_at: float = -math.inf  # also with a refusal
    keepalive_at: float = -math.inf
    utilization: float = 0.0
    measured_at: float = -math.inf
    slowdown: float = 1.0  # the recent peak of an answer's latency over the usual one
    slowed_at: float = -math.inf
    probe_lost_at: float = -math.inf  # It stayed unanswered, although a later one was answered.
    is_connected: dict[Channel, bool] = field(default_factory=dict)  # False during the handshake

    def get_status(self, now: float) -> Status:
        if now < self.keepalive_at + PROBE_INTERVAL_SECONDS:  # Only a new connection has failed.
            return min(self.failure, Status.SUSPECT)
        return Status.DOWN if now - self.awaited_since > SILENCE_TIMEOUT_SECONDS else self.failure

    def record_failure(self, status: Status, now: float) -> None:
        """The next probe waits about as long as the node has been failing."""
        self.failure, self.failing_since = status, min(self.failing_since, now)
        seconds = min(
            SILENCE_TIMEOUT_SECONDS + now - self.failing_since, scale_timer(_MAX_RETRY_SECONDS)
        )
        self.retry_at = now + seconds * random.uniform(0.5, 1.0)

    def record_outcome(self, channel: Channel, error: RefbankError | None, now: float) -> None:
        """An overload is no failure: a node refuses each caller and priority separately."""
        self.awaited_since = math.inf
        if type(error) is not NodeUnreachableError:
            self.answered_at, self.is_connected[channel] = now, True
        if isinstance(error, NodeUnreachableError):
            self.is_connected.clear()
            self.record_failure(Status.DOWN, now)
        elif isinstance(error, UnavailableError) and not isinstance(error, OverloadedError):
            self.record_failure(Status.SUSPECT, now)
        else:
            self.failure, self.failing_since, self.retry_at = Status.HEALTHY, math.inf, math.inf

    def get_slowdown(self, now: float) -> float:
        return math.pow(
            self.slowdown, 0.5 ** ((now - self.slowed_at) / _SLOWDOWN_HALF_LIFE_SECONDS)
        )

    def compute_weight(self, channel: Channel, unconnected_count: int, now: float) -> float:
        """Return the node's relative chance to be chosen among those of its status."""
        is_recent = now - self.measured_at < _UTILIZATION_LIFETIME_SECONDS
        weight = max(1.0 - (self.utilization if is_recent else 0.3), 0.1) ** 3
        # Utilization omits a congested link, and time that a virtual machine loses to its host.
        weight /= self.get_slowdown(now) ** 4
        if self.is_connected.get(channel):
            return weight
        return weight * _UNCONNECTED_WEIGHT / unconnected_count


class NodeHealth:
    """Use it from the event loop of `transport`, and `close` it there."""

    def __init__(self, transport: Transport, endpoints: Collection[str] = ()) -> None:
        """Each of `endpoints` may be a load balancer, until it is known as a node's own URL."""
        self._possible_balancer_urls, self._has_sole_endpoint = set(endpoints), len(endpoints) == 1
        self._overtaken_probes: set[asyncio.Task[Any]] = set()
        self._transport, self.handshakes = transport, transport.handshakes
        self._nodes: defaultdict[str, NodeState] = defaultdict(NodeState)
        self._probes: dict[tuple[str, Channel, bytes], Probe] = {}  # while they run
        self.answered_at = self._keepalive_at = -math.inf  # of any node
        self._deferred_at = -math.inf  # when a node last named a time to retry
        transport.record_keepalive = self._record_keepalive

    def _record_keepalive(self, url: str) -> None:
        """It replaces a probe, which would need a second connection over a busy link."""
        node = self._nodes[url]
        node.keepalive_at = node.answered_at = self.answered_at = time.monotonic()
        self._keepalive_at = node.keepalive_at
        node.awaited_since = math.inf

    def has_keepalive_since(self, since: float) -> bool:
        return self._keepalive_at > since

    def has_keepalive(self, url: str) -> bool:
        return time.monotonic() < self._nodes[url].keepalive_at + PROBE_INTERVAL_SECONDS

    async def close(self) -> None:
        await cancel_tasks([*self._probes.values(), *self._overtaken_probes])

    def record_node_urls(self, urls: Iterable[str]) -> None:
        self._possible_balancer_urls.difference_update(urls)

    def _may_be_balancer(self, url: str) -> bool:
        """One of several endpoints that has never answered is more likely a busy node."""
        has_answered = self._nodes[url].answered_at > -math.inf
        return url in self._possible_balancer_urls and (has_answered or self._has_sole_endpoint)

    def _loses_requests(self, url: str, within_seconds: float = _LOSS_LIFETIME_SECONDS) -> bool:
        return time.monotonic() - self._nodes[url].probe_lost_at < within_seconds

    def _probe_for_losses(self, url: str) -> None:
        if self._loses_requests(url):
            is_due = not self._loses_requests(url, _LOSS_LIFETIME_SECONDS / 2)
        else:
            is_due = not self.handshakes.get_cooldown_seconds()
        if is_due and self._may_be_balancer(url):
            self.start_probe(url, "http")

    def _is_awaiting_handshake(self, url: str) -> bool:
        """Return whether a handshake acts as the probe. A balancer may pass one to a hung node."""
        return self.handshakes.get_start_time(url) < math.inf and not self._may_be_balancer(url)

    def get_status(self, url: str) -> Status:
        return self._nodes[url].get_status(time.monotonic())

    def is_down(self, url: str) -> bool:
        return self.get_status(url) is Status.DOWN

    def is_connected(self, url: str, channel: Channel) -> bool:
        return self._nodes[url].is_connected.get(channel, False)

    def accepts_optional_request(self, url: str, channel: Channel) -> bool:
        """Return whether a request that is not necessary, such as a hedge, may go to `url`."""
        is_deferred = channel == "http" and time.monotonic() - self._deferred_at < _STORM_SECONDS
        is_busy = is_deferred or self.handshakes.get_cooldown_seconds()
        return self.is_connected(url, channel) or not is_busy

    def get_busy_seconds(self) -> float:
        """Return how long an answer may take in a storm, in which a failover would add load."""
        now, handshakes = time.monotonic(), self.handshakes
        if now - self._deferred_at < _STORM_SECONDS:
            return _MAX_BUSY_SECONDS
        if now - handshakes.last_ended_at > _MAX_BUSY_SECONDS:
            return 0.0
        return min(_BUSY_FACTOR * handshakes.last_seconds, _MAX_BUSY_SECONDS)

    @contextlib.contextmanager
    def track_request(self, url: str, channel: Channel) -> Iterator[None]:
        node = self._nodes[url]
        node.is_connected.setdefault(channel, False)
        if channel == "frames":  # Only a route names their destinations.
            self._possible_balancer_urls.discard(url)
        try:
            yield
        except RefbankError as error:
            node.record_outcome(channel, error, time.monotonic())
            if isinstance(error, OverloadedError) and error.retry_seconds is not None:
                self._deferred_at = time.monotonic()
            raise
        else:
            node.record_outcome(channel, None, time.monotonic())
        finally:
            self.answered_at = max(self.answered_at, node.answered_at)

    def record_lost_race(self, url: str) -> None:
        node = self._nodes[url]
        node.record_failure(max(node.failure, Status.SUSPECT), time.monotonic())
        self.record_slowdown(url, _MAX_SLOWDOWN)

    def record_slowdown(self, url: str, slowdown: float) -> None:
        node, now = self._nodes[url], time.monotonic()
        if slowdown > node.get_slowdown(now):
            node.slowdown, node.slowed_at = min(slowdown, _MAX_SLOWDOWN), now

    def record_utilization(self, url: str, utilization: float) -> None:
        node = self._nodes[url]
        node.utilization, node.measured_at = utilization, time.monotonic()

    def is_contended(self, url: str) -> bool:
        """Return whether parts have recently had to wait for the node."""
        node = self._nodes[url]
        is_recent = time.monotonic() - node.measured_at < _UTILIZATION_LIFETIME_SECONDS
        return is_recent and node.utilization >= 1

    def probe_failed_nodes(self, urls: Iterable[str], channel: Channel) -> None:
        for url in urls:
            is_due = time.monotonic() > self._nodes[url].retry_at
            is_due = is_due and not self._is_awaiting_handshake(url)
            if is_due and self.accepts_optional_request(url, channel):
                self.start_probe(url, channel)

    def sort_urls(self, urls: Collection[str], channel: Channel) -> list[str]:
        """Order nodes by status, then connected first, then at random by weight.

        It probes the failed nodes that are due, and connects to one that the draw has preferred.
        """
        self.probe_failed_nodes(urls, channel)
        now, keys = time.monotonic(), {}
        unconnected_count = sum(not self.is_connected(url, channel) for url in urls)
        for url in urls:
            node = self._nodes[url]
            # An idle HTTP connection is upgraded to frames without another handshake.
            handshake_rank = (
                not node.is_connected.get(channel),
                channel not in node.is_connected,
                not node.is_connected.get("http"),
            )
            draw = random.expovariate(node.compute_weight(channel, unconnected_count, now))
            keys[url] = (node.get_status(now), handshake_rank, draw)
        ordered = sorted(keys, key=keys.__getitem__)
        if ordered and self.is_connected(ordered[0], channel):
            drawn_url = min(keys, key=lambda url: (keys[url][0], keys[url][2]))
            if drawn_url != ordered[0] and self.accepts_optional_request(drawn_url, channel):
                self.start_probe(drawn_url, channel)
        return ordered

    async def _request_health(self, url: str) -> None:
        """At a load balancer, any node's answer counts."""
        deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS

        async def send_probe() -> None:
            seconds = deadline - time.monotonic()
            await self._transport.request_bytes(url, "GET", "/health", timeout_seconds=seconds)

        async def wait_until_due() -> None:
            await asyncio.sleep(MIN_REPEAT_SECONDS)
            if not self._loses_requests(url):
                await self.handshakes.wait_for_cooldown()

        def record_loss(probe: asyncio.Task[None]) -> None:
            if probe.cancel():
                self._nodes[url].probe_lost_at = time.monotonic()

        def watch_probe(probe: asyncio.Task[None]) -> None:
            self._overtaken_probes.add(probe)
            probe.add_done_callback(self._overtaken_probes.discard)
            probe.add_done_callback(discard_result)
            asyncio.get_running_loop().call_later(SILENCE_TIMEOUT_SECONDS, record_loss, probe)

        if self._may_be_balancer(url):
            await repeat_until_answered(send_probe, wait_until_due, watch_probe)
        else:
            await send_probe()

    async def repeat_if_lost(
        self,
        url: str,
        send_request: Callable[[], Coroutine[Any, Any, T]],
        delay_seconds: float,
        growth_factor: float = 1.5,
        has_response: Callable[[], bool] = lambda: False,
    ) -> T:
        """Return the answer of the idempotent `send_request`.

        While probes show that a load balancer at `url` passes some requests to a hung node, it is
        sent again after `delay_seconds`, which grows by `growth_factor` each time.
        """

        async def wait_until_due() -> None:
            nonlocal delay_seconds
            await asyncio.sleep(delay_seconds)
            delay_seconds *= growth_factor
            poll_seconds = PROBE_INTERVAL_SECONDS
            while True:
                if not has_response():
                    self._probe_for_losses(url)
                    if self._loses_requests(url):
                        return
                await asyncio.sleep(poll_seconds)
                poll_seconds = min(growth_factor * poll_seconds, CONNECT_TIMEOUT_SECONDS)

        if url not in self._possible_balancer_urls:
            return await send_request()
        return await repeat_until_answered(send_request, wait_until_due)

    async def _request_backlog(self, url: str, channel: Channel, header: bytes) -> float:
        if channel == "http":
            await self._request_health(url)
            return 0.0
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
                frame = await self._transport.exchange_frames(url, SHARD_SCORES_PATH, header, ())
            reply = msgspec.json.decode(frame.header, type=ProbeReply)
        except TimeoutError:
            raise NodeUnreachableError(f"{url} did not answer a probe") from None
        except msgspec.DecodeError:  # The request that follows gets the node's reason.
            return 0.0
        if reply.is_full:
            raise OverloadedError(
                f"the scoring queue of {url} is full",
                is_shedding=reply.is_shedding,
                is_costly=reply.is_costly,
            )
        return reply.backlog_seconds

    async def _run_probe(self, url: str, channel: Channel, header: bytes) -> float | RefbankError:
        try:
            with self.track_request(url, channel):
                return await self._request_backlog(url, channel, header)
        except RefbankError as error:
            return error
        finally:
            del self._probes[url, channel, header]

    def start_probe(self, url: str, channel: Channel, header: bytes = b"") -> Probe:
        """Return the probe, which concurrent callers share. None of them may cancel it."""
        if (key := (url, channel, header)) not in self._probes:
            node = self._nodes[url]
            node.awaited_since = min(node.awaited_since, time.monotonic())
            self._probes[key] = asyncio.create_task(self._run_probe(*key))
        return self._probes[key]

    async def _is_silent(self, url: str, channel: Channel, timeout_seconds: float) -> bool:
        if self._is_awaiting_handshake(url):
            started_at = self.handshakes.get_start_time(url)
            await asyncio.sleep(timeout_seconds)
            if is_silent := self.handshakes.get_start_time(url) == started_at:
                self._nodes[url].record_failure(Status.DOWN, time.monotonic())
            return is_silent
        done, _ = await asyncio.wait([self.start_probe(url, channel)], timeout=timeout_seconds)
        outcome = done.pop().result() if done else UnavailableError()
        return isinstance(outcome, UnavailableError) and not isinstance(outcome, OverloadedError)

    async def wait_until_silent(self, url: str, channel: Channel, timeout_seconds: float) -> None:
        """Return once a probe of `url` fails or is unanswered. A busy node still answers."""
        started_at = time.monotonic()
        while True:
            await self.handshakes.wait_for_cooldown()
            if channel == "frames" and self.has_keepalive(url):
                await asyncio.sleep(PROBE_INTERVAL_SECONDS)
                continue
            if await self._is_silent(url, channel, timeout_seconds) and not (
                channel == "frames" and self.has_keepalive(url)
            ):
                return
            seconds = PROBE_INTERVAL_SECONDS + time.monotonic() - started_at
            await asyncio.sleep(min(seconds, CONNECT_TIMEOUT_SECONDS))

    def select_last_answering_url(self, urls: Iterable[str]) -> str:
        return max(urls, key=lambda url: self._nodes[url].answered_at)

    async def wait_for_answer(self, urls: Collection[str], since: float, seconds: float) -> bool:
        """Probe `urls`. Return whether any node answers anything within `seconds` of `since`."""
        if any(map(self.has_keepalive, urls)):
            return True
        connecting_urls = set(filter(self._is_awaiting_handshake, urls))
        pending = {
            self.start_probe(url, "frames" if self.is_connected(url, "frames") else "http")
            for url in set(urls) - connecting_urls
        }
        # A cooldown shows that a node has just finished a handshake.
        while self.answered_at < since and not self.handshakes.get_cooldown_seconds():
            remaining_seconds = since + seconds - time.monotonic()
            if remaining_seconds <= 0 or not (pending or connecting_urls):
                return False
            if pending:
                _, pending = await asyncio.wait(
                    pending, timeout=remaining_seconds, return_when=asyncio.FIRST_COMPLETED
                )
            else:
                await asyncio.sleep(min(remaining_seconds, PROBE_INTERVAL_SECONDS))
        return True
