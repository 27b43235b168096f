"""Chooses among the replicas of a part type, and hedges a request that is late."""

from __future__ import annotations

import asyncio
import dataclasses
import functools
import time
from collections.abc import Awaitable, Callable, Sequence
from contextvars import ContextVar
from typing import NamedTuple, Protocol

from refbank.errors import OverloadedError, RefbankError, UnavailableError
from refbank.protocol.call_options import CallOptions, Priority
from refbank.protocol.channels import ChannelName
from refbank.protocol.failover import race_nodes
from refbank.protocol.messages import Credential, Replica, Route
from refbank.protocol.node_health import OUTAGE_TIMEOUT_SECONDS, NodeHealth, Probe, Status
from refbank.protocol.scores import PATCHES_PER_PART, ScoreResult, ShardReply, ShardRequest

Shards = tuple[int, ...]

_MIN_HEDGE_SECONDS: dict[Priority, float] = {"live": 0.07, "background": OUTAGE_TIMEOUT_SECONDS}
_MIN_PROBED_SECONDS = 0.02  # on a node; faster requests gain too little from a probe
_MIN_USUAL_SECONDS = 0.01  # Below it, no replica counts as slow.
_SECOND_REPLY_SECONDS = 0.003  # waited at least, unless the first probed node is idle
_OVERLOAD_SECONDS = 5.0  # after a refused body, patches go only to a node whose probe shows room
# A node that sends keepalives is only busy. Within this time, few of its parts are hedged, since
# second copies would fill the other links too.
_BUSY_NODE_SECONDS, _HEDGE_TOKENS_PER_ANSWER, _MAX_HEDGE_TOKENS = 1.0, 0.05, 3.0
# After a node has let parts wait, announcements replace the probes, and a part is hedged later.
_CONTENDED_SECONDS, _CONTENDED_HEDGE_SECONDS = 2.0, 0.3
_REFUSAL_SECONDS = 2.0  # Shards are grouped without a refusing replica; above the retries' backoff.
_PREPARED_REPLICA_COUNT = 3  # of each shard; a client adds the others one by one


class Exchange(NamedTuple):
    """A request that a replica has answered."""

    url: str
    attempt_count: int  # with hedges and failovers
    seconds: float  # from the first byte sent to the reply
    node_seconds: float  # the part of `seconds` that the node spent on its queue and the search


# A task that sets a list gets the exchanges of its calls appended to it.
TRACED_EXCHANGES: ContextVar[list[Exchange] | None] = ContextVar("exchanges", default=None)


class RouteSource(Protocol):
    def get_route(self) -> Route:
        """Return the newest known route without waiting."""

    def request_refresh(self) -> None: ...

    async def read_version_file(self, version: int, name: str, layout_digest: str | None) -> bytes:
        """Return the encoded "manifest" or "router" of `version`, or of that rebuilt layout."""


@dataclasses.dataclass
class LatencyEstimate:
    """Moving averages of the answers of one priority. No I/O."""

    part_seconds: float = 0.04
    usual_seconds: float = 0.0  # a geometric mean, for each part
    probe_gain_seconds: float = 0.0  # probes are sent while it is positive

    def record_answer(self, latency_seconds: float, node_seconds: float, part_count: float) -> None:
        seconds = max(latency_seconds / part_count, _MIN_USUAL_SECONDS)
        self.usual_seconds = (self.usual_seconds or seconds) ** 0.95 * seconds**0.05
        # It rises faster than it falls, so that hedging stops when every replica is slow.
        difference = latency_seconds / part_count - self.part_seconds
        self.part_seconds += (0.3 if difference > 0 else 0.05) * difference
        # A probe adds a round trip, so it also needs `node_seconds` above the network's time.
        gain_seconds = node_seconds - max(latency_seconds - node_seconds, _MIN_PROBED_SECONDS)
        self.probe_gain_seconds += 0.25 * (gain_seconds - self.probe_gain_seconds)

    def compute_hedge_seconds(self, priority: Priority, part_count: float) -> float:
        return max(_MIN_HEDGE_SECONDS[priority], 2.5 * self.part_seconds * part_count)


class Replicas:
    def __init__(self, health: NodeHealth, routes: RouteSource, site: str | None) -> None:
        self._health, self._routes, self._site = health, routes, site
        # While it returns True, a request fails as soon as all of its replicas are down.
        self.has_gateway: Callable[[], bool] = lambda: False
        self._estimates = {priority: LatencyEstimate() for priority in _MIN_HEDGE_SECONDS}
        # A node refuses each caller and priority separately. An entry ends with its overload.
        self._overloaded_until: dict[tuple[Priority, Credential | None], float] = {}
        self._contended_until = self._shedding_until = self._hedge_tokens = 0.0
        self._refusing_until: dict[str, float] = {}  # by URL

    async def connect_to_replicas(self) -> None:
        """Open one connection at a time, since the whole fleet may be starting."""
        replicas = self._routes.get_route().replicas
        local_replicas = [replica for replica in replicas if replica.site == self._site]
        shards = {replica.url: replica.shards for replica in local_replicas or replicas}
        connected: list[int] = []
        for url in self._health.sort_urls(shards, "frames"):
            if any(connected.count(shard) < _PREPARED_REPLICA_COUNT for shard in shards[url]):
                if connected:
                    await self._health.handshakes.wait_for_cooldown()
                await asyncio.wait([self._health.start_probe(url, "frames")])
                connected += shards[url] if self._health.is_connected(url, "frames") else ()

    def group_shards(
        self, route: Route, min_version: int, channel: ChannelName = "latest"
    ) -> dict[Shards, int]:
        """Cover all shards with few replicas, preferring responsive ones at this site.

        Return each group of shards with the version that its replica has loaded for `channel`.
        """
        remaining = set(range(route.part_type.shard_count))
        groups, now = {}, time.monotonic()
        while remaining:
            replicas = [r for r in route.replicas if not remaining.isdisjoint(r.shards)]
            if not replicas:
                self._routes.request_refresh()
                raise UnavailableError(
                    f"shards {sorted(remaining)} of part_type={route.part_type.name!r} "
                    "have no reachable replica"
                )
            best = max(
                replicas,
                key=lambda replica: (
                    not self._health.is_down(replica.url),
                    replica.get_version(channel) >= min_version,
                    now >= self._refusing_until.get(replica.url, 0.0),
                    replica.site == self._site,
                    len(remaining.intersection(replica.shards)),
                    replica.get_version(channel),
                ),
            )
            groups[tuple(sorted(remaining.intersection(best.shards)))] = best.get_version(channel)
            remaining.difference_update(best.shards)
        # A failed replica that is in no group would otherwise never be probed.
        self._health.probe_failed_nodes([replica.url for replica in route.replicas], "frames")
        return groups

    def _list_urls(self, request: ShardRequest, refusing_urls: set[str]) -> list[str]:
        shards, health = set(request.shards), self._health
        replicas = [r for r in self._routes.get_route().replicas if shards.issubset(r.shards)]
        local_replicas = [replica for replica in replicas if replica.site == self._site]

        def is_usable(replica: Replica) -> bool:
            return not (health.is_down(replica.url) or replica.url in refusing_urls)

        # Other sites are a last resort: they are neither hedged to nor used for overflow.
        candidates = local_replicas if any(map(is_usable, local_replicas)) else replicas
        urls = health.sort_urls([replica.url for replica in candidates], "frames")
        return [] if all(map(health.is_down, urls)) and self.has_gateway() else urls

    async def _compare_backlogs(
        self, urls: Sequence[str], encode_probe: Callable[..., bytes], timeout_seconds: float
    ) -> tuple[str | None, float]:
        """Return the one of `urls` with the shortest backlog, and that backlog; or (None, 0).

        The probes go out in turn and announce the part, so the cameras of a line see each other.
        Raises OverloadedError if all are full, which spares them from receiving the part.
        """
        unprobed_urls, pending = list(urls), dict[Probe, str]()
        backlogs: dict[str, float] = {}
        full_count = 0
        while (unprobed_urls or pending) and 0 not in backlogs.values():
            if unprobed_urls:
                url, backlog = unprobed_urls.pop(0), min(backlogs.values(), default=None)
                header = encode_probe(announces_part=True, other_backlog_seconds=backlog)
                pending[self._health.start_probe(url, "frames", header)] = url
            seconds = _SECOND_REPLY_SECONDS if unprobed_urls else timeout_seconds
            done, _ = await asyncio.wait(
                pending, timeout=seconds, return_when=asyncio.FIRST_COMPLETED
            )
            if not (done or unprobed_urls):
                break
            for probe in done:
                url, outcome = pending.pop(probe), probe.result()
                if not isinstance(outcome, RefbankError):
                    backlogs[url] = outcome
                    # The other reply can save at most this backlog.
                    timeout_seconds = _SECOND_REPLY_SECONDS + outcome / 8
                elif isinstance(outcome, OverloadedError):
                    full_count += 1
                    if full_count == len(urls):
                        raise OverloadedError(
                            str(outcome),
                            is_shedding=outcome.is_shedding,
                            is_costly=outcome.is_costly,
                        )
        return min(backlogs.items(), key=lambda item: item[1]) if backlogs else (None, 0.0)

    def _is_ready(self, url: str) -> bool:
        is_healthy = self._health.get_status(url) is Status.HEALTHY
        return is_healthy and self._health.is_connected(url, "frames")

    async def _delay_hedge(self, running_urls: set[str], requested_at: float) -> None:
        while any(map(self._health.has_keepalive, running_urls)):
            if self._hedge_tokens >= 1:
                self._hedge_tokens -= 1
                return
            if time.monotonic() > requested_at + _BUSY_NODE_SECONDS:
                return
            await asyncio.sleep(_MIN_HEDGE_SECONDS["live"] / 2)

    def _record_utilization(self, url: str, utilization: float) -> None:
        self._health.record_utilization(url, utilization)
        if utilization >= 1:
            self._contended_until = time.monotonic() + _CONTENDED_SECONDS

    async def send_request(
        self,
        request: ShardRequest,
        options: CallOptions,
        send_to_url: Callable[[str, CallOptions], Awaitable[tuple[ScoreResult, ShardReply]]],
    ) -> ScoreResult:
        """Return the first answer of a replica of `request.shards`."""
        key, now = (options.priority, options.caller), time.monotonic()
        is_overloaded = now < self._overloaded_until.get(key, 0.0)
        try:
            return await self._race_replicas(request, options, send_to_url, is_overloaded)
        except OverloadedError as error:
            if not error.was_announced:
                now = time.monotonic()
                current = {other: end for other, end in self._overloaded_until.items() if end > now}
                self._overloaded_until = current | {key: now + _OVERLOAD_SECONDS}
            raise

    async def _race_replicas(
        self,
        request: ShardRequest,
        options: CallOptions,
        send_to_url: Callable[[str, CallOptions], Awaitable[tuple[ScoreResult, ShardReply]]],
        is_overloaded: bool,
    ) -> ScoreResult:
        health, estimate = self._health, self._estimates[options.priority]
        part_count = max(1.0, request.patch_count / PATCHES_PER_PART)
        hedge_seconds = estimate.compute_hedge_seconds(options.priority, part_count)
        requested_at, refusing_urls, running_urls = time.monotonic(), set[str](), set[str]()
        urls, probed_url = self._list_urls(request, refusing_urls), None
        attempt_count = 0
        encode_probe = functools.partial(
            dataclasses.replace(options, deadline=None).encode_extension, request.part_type
        )
        offered_count = options.offered_count  # of the next attempt
        refusal: OverloadedError | None = None  # of the last announcement
        is_contended = requested_at < self._contended_until and options.priority == "live"
        # It then waits only at the second replica. If all are shedding, one refusal is enough.
        is_first_optional = is_contended and requested_at > self._shedding_until
        is_first_optional &= len(urls) > 1 and self._is_ready(urls[1])
        if is_contended:
            hedge_seconds = max(hedge_seconds, _CONTENDED_HEDGE_SECONDS)
        elif is_overloaded or estimate.probe_gain_seconds > 0:
            healthy_urls = [
                url
                for url in urls[:2]
                if health.get_status(url) is Status.HEALTHY
                and health.accepts_optional_request(url, "frames")
            ]
            if is_overloaded or len(healthy_urls) == 2:
                probed_url, backlog_seconds = await self._compare_backlogs(
                    healthy_urls, encode_probe, hedge_seconds
                )
                hedge_seconds += 1.5 * backlog_seconds

        def list_urls() -> list[str]:
            if attempt_count == 0 and urls:
                return sorted(urls, key=lambda url: url != probed_url)
            if time.monotonic() - requested_at > OUTAGE_TIMEOUT_SECONDS:
                self._routes.request_refresh()
            next_urls = self._list_urls(request, refusing_urls)
            if refusal is not None and refusal.is_shedding and not running_urls:
                return [u for u in next_urls if self._is_ready(u) and not health.is_contended(u)]
            return next_urls

        async def request_scores(url: str) -> ScoreResult:
            nonlocal attempt_count, offered_count, refusal
            attempt_count += 1
            own_count, offered_count = offered_count, 0
            is_optional = is_first_optional and attempt_count == 1
            try:
                if attempt_count > 1 and (refusal is None or running_urls):
                    await self._delay_hedge(running_urls, requested_at)
                    is_optional = not all(map(health.is_down, running_urls))
                    outcome = await asyncio.shield(
                        health.start_probe(url, "frames", encode_probe())
                    )
                    if isinstance(outcome, RefbankError):
                        raise outcome
                    if running_urls:  # The late node's queue is probably as long.
                        await asyncio.sleep(outcome)
                attempt_options = options
                if is_optional or attempt_count > 1:
                    attempt_options = dataclasses.replace(
                        options, offered_count=own_count, is_optional=is_optional
                    )
                running_urls.add(url)
                started_at = time.monotonic()
                result, reply = await send_to_url(url, attempt_options)
            except UnavailableError as error:
                if isinstance(error, OverloadedError):  # Its reply tells if a refresh would help.
                    if options.priority == "live" and error.was_announced:
                        self._record_utilization(url, 1.0)
                        refusal, offered_count = error, own_count if is_optional else 0
                        if error.is_shedding:
                            self._shedding_until = self._contended_until
                else:
                    refusing_urls.add(url)
                    self._refusing_until[url] = time.monotonic() + _REFUSAL_SECONDS
                    self._routes.request_refresh()
                raise
            finally:
                running_urls.discard(url)
            self._record_utilization(url, reply.utilization)
            self._hedge_tokens = min(
                self._hedge_tokens + _HEDGE_TOKENS_PER_ANSWER, _MAX_HEDGE_TOKENS
            )
            seconds = time.monotonic() - started_at
            estimate.record_answer(seconds, reply.seconds, part_count)
            if (exchanges := TRACED_EXCHANGES.get()) is not None:
                exchanges.append(Exchange(url, attempt_count, seconds, reply.seconds))
            if options.priority == "live":
                health.record_slowdown(url, seconds / part_count / estimate.usual_seconds)
            return result

        return await race_nodes(
            health, "frames", list_urls, request_scores, hedge_seconds=hedge_seconds
        )
