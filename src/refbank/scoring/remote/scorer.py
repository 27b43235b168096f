"""A client's scoring state for one part type: its cached route and its version floors."""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import random
import time

import msgspec

from refbank.concurrency import cancel_tasks
from refbank.errors import (
    InvalidInputError,
    NotFoundError,
    OverloadedError,
    RefbankError,
    UnavailableError,
)
from refbank.protocol.call_options import CallOptions, Priority
from refbank.protocol.channels import ChannelName
from refbank.protocol.connection import DEFAULT_TIMEOUT_SECONDS, Connection, format_path
from refbank.protocol.failover import retry_until_timeout
from refbank.protocol.messages import Route
from refbank.protocol.node_health import PROBE_INTERVAL_SECONDS, Status
from refbank.protocol.npy import encode_array
from refbank.protocol.outages import OutageGuard
from refbank.protocol.scores import PATCHES_PER_PART, WITH_MARKS_HEADER, ScoreQuery, ScoreResult
from refbank.protocol.transport import NodeUnreachableError
from refbank.scoring.remote.fan_out import FanOut, score_on_channel
from refbank.scoring.remote.throttle import Throttle
from refbank.system.clock import read_uptime_seconds
from refbank.vectors import VectorIds, Vectors, reshape_to_rows

ROUTE_LIFETIME_SECONDS = 10.0
_MAX_ROUTE_AGE_SECONDS = ROUTE_LIFETIME_SECONDS + 2  # A running line never waits.
_REFRESH_WAIT_SECONDS = 1.5  # It includes a failover from a silent node.
_MAX_REFRESH_WAIT_SECONDS = 5.0  # after a pause, while some endpoint has not failed
_MIN_REFRESH_INTERVAL_SECONDS = 0.25
_ID_CHECK_TIMEOUT_SECONDS = 1.0
_GATEWAY_RETRY_SECONDS = 2.0  # After a gateway's failure, replicas that seem down get this long.
_MAX_BULK_ATTEMPT_COUNT = 3  # of a call that the floor overtakes; a live part has no limit
_REQUEST_BYTES = 8 * 2**20
_REQUEST_PATCH_COUNT = 2**16
_OVERLOAD_SECONDS_PER_PART = 0.5
_EXPECTATION_SECONDS = 5.0  # After a gateway's overload, a body waits for "100 Continue".
_TIMER_ERROR_SECONDS = 0.01
_MAX_RETRY_TOKENS = 10.0
_RETRY_TOKENS_PER_PART = 0.05  # for each answered one; the retry of a part costs 1


class RemoteScorer:
    def __init__(self, connection: Connection, part_type: str, site: str | None) -> None:
        self._connection, self._part_type = connection, part_type
        self._fan_out = FanOut(connection.transport, connection.health, self, site)
        self._fan_out.replicas.has_gateway = self._has_gateway
        self._gateway_failed_at = self._gateway_overloaded_at = -float("inf")
        self._route: Route | None = None
        self._route_cluster_id: str | None = None
        self._route_url: str | None = None  # asked first; None for a connected endpoint
        self._refresh_task: asyncio.Task[None] | None = None
        self._preparation: asyncio.Task[None] | None = None
        self._refreshed_at = self._received_at = -float("inf")  # `read_uptime_seconds`
        self._refresh_deadline = self._max_refresh_deadline = -float("inf")
        self._first_route_lock = asyncio.Lock()
        self._route_lifetime_seconds = ROUTE_LIFETIME_SECONDS
        self._has_other_nodes = False
        self._retry_tokens, self._throttle = _MAX_RETRY_TOKENS, Throttle()
        self.floor: tuple[int, str] | None = None  # of `latest`, so of every version that it knows
        self._stable_floor: tuple[int, str] | None = None
        self._floor_raised_at = -float("inf")  # `read_uptime_seconds`
        self.confirmation: tuple[int, float] | None = None  # a quorum's head, and when it was read
        self._confirmed_stable_version = 0  # of that read
        self.outage_guard = OutageGuard(connection.health, self._list_node_urls)

    def _list_node_urls(self) -> list[str]:
        replicas = self._route.replicas if self._route else ()
        return list(dict.fromkeys([*self._connection.endpoints, *(r.url for r in replicas)]))

    def _has_gateway(self) -> bool:
        has_failed = time.monotonic() - self._gateway_failed_at < _GATEWAY_RETRY_SECONDS
        connection = self._connection
        return not has_failed and not all(map(connection.health.is_down, connection.endpoints))

    def get_floor(self, channel: ChannelName) -> tuple[int, str] | None:
        return self._stable_floor if channel == "stable" else self.floor

    def get_confirmation_time(self, version: int, channel: ChannelName) -> float | None:
        """Return when `channel` was last seen at most at `version`. Any thread may call it."""
        if (confirmation := self.confirmation) is None:
            return None
        seen_version = self._confirmed_stable_version if channel == "stable" else confirmation[0]
        return confirmation[1] if seen_version <= version else None

    def get_removal_revision(self, epoch: str | None) -> int:
        """Return that of the route behind `get_confirmation_time`. Any thread may call it."""
        route = self._route if self._has_route() else None
        return route.removal_revision if route and route.epoch == epoch else 0

    def raise_floor(
        self, version: int, digest: str, channel: ChannelName = "latest", *, is_stored: bool = False
    ) -> None:
        """With `is_stored`, `version` may be older than any confirmation of a lower head."""
        if channel == "stable" and version > (self._stable_floor or (0,))[0]:
            self._stable_floor = version, digest
        if self.floor is None or version > self.floor[0]:
            self.floor, self._floor_raised_at = (version, digest), read_uptime_seconds()
        if is_stored and self.floor[0] == version:
            self._floor_raised_at = -float("inf")
            if self.confirmation is not None and self.confirmation[0] < version:
                self.confirmation = None

    def discard_floor(self, version: int, digest: str) -> None:
        if self.floor == (version, digest):
            self.floor = None
        if self._stable_floor == (version, digest):
            self._stable_floor = None

    def get_route(self) -> Route:
        assert self._route is not None
        return self._route

    def request_refresh(self) -> None:
        is_due = read_uptime_seconds() - self._refreshed_at > _MIN_REFRESH_INTERVAL_SECONDS
        if is_due and (self._refresh_task is None or self._refresh_task.done()):
            self._refresh_task = asyncio.create_task(self._refresh_route_quietly())
            self._refresh_deadline = time.monotonic() + _REFRESH_WAIT_SECONDS
            if self._is_route_old():
                self._max_refresh_deadline = time.monotonic() + _MAX_REFRESH_WAIT_SECONDS

    def start_preparation(self) -> None:
        async def prepare_scoring() -> None:
            with contextlib.suppress(RefbankError, TimeoutError):
                async with asyncio.timeout(DEFAULT_TIMEOUT_SECONDS):
                    await self._fetch_first_route()
                    await self._fan_out.replicas.connect_to_replicas()

        if self._preparation is None or self._preparation.done():
            self._preparation = asyncio.create_task(prepare_scoring())

    async def read_version_file(self, version: int, name: str, layout_digest: str | None) -> bytes:
        path = format_path(self._part_type, "versions", version, name)
        query = {"layout_digest": layout_digest}
        return (await self._connection.request_once("GET", path, query=query))[1]

    async def close(self) -> None:
        await cancel_tasks([task for task in (self._refresh_task, self._preparation) if task])
        await self.outage_guard.close()

    async def _refresh_route(self) -> None:
        self._refreshed_at = sent_at = read_uptime_seconds()
        connection, path = self._connection, format_path(self._part_type, "route")
        if self._route is not None and not self._route.has_quorum:
            # A node that is cut off cannot know of newer versions or a restore; another may.
            self._route_url = random.choice(connection.endpoints)
        elif self._route_url is not None and connection.health.is_down(self._route_url):
            self._route_url = None
        _, body = await connection.request_once("GET", path, first_url=self._route_url)
        is_first, self._route = self._route is None, msgspec.json.decode(body, type=Route)
        self._route_cluster_id = connection.cluster.cluster_id
        self._received_at = read_uptime_seconds()
        if self._route.has_quorum and self._route.age_seconds is not None:
            self._confirmed_stable_version = self._route.get_pointer("stable").version
            self._record_confirmation(self._route.version, sent_at - self._route.age_seconds)
        # A sole replica may be the next node of a rolling restart, once the other one is back.
        has_sole_replica = len(self._route.replicas) <= 1
        self._has_other_nodes |= len(connection.endpoints) > 1 or not has_sole_replica
        seconds = ROUTE_LIFETIME_SECONDS / (5 if has_sole_replica and self._has_other_nodes else 1)
        # Stations that start together must not refresh together. The first time needs a handshake.
        self._route_lifetime_seconds = seconds * random.uniform(0.1 if is_first else 0.7, 1.0)

    def _record_confirmation(self, version: int, confirmed_at: float) -> None:
        """A head below an already published floor is rolled back, and confirms no later version."""
        if not self._is_below_floor(version) or confirmed_at <= self._floor_raised_at:
            self.confirmation = (version, confirmed_at)
        elif self.confirmation is not None and self.confirmation[0] <= version:
            self.confirmation = None  # It may also postdate the rollback.

    def _has_route(self) -> bool:
        """Return False also for the route of a cluster that a restore has replaced."""
        is_current = self._route_cluster_id == self._connection.cluster.cluster_id
        return self._route is not None and is_current

    async def _fetch_first_route(self) -> None:
        async with self._first_route_lock:  # Concurrent requests would each open a connection.
            if not self._has_route():
                await self._refresh_route()

    async def _refresh_route_quietly(self) -> None:
        with contextlib.suppress(RefbankError, TimeoutError):
            async with asyncio.timeout(DEFAULT_TIMEOUT_SECONDS):
                await self._refresh_route()

    def _is_route_old(self) -> bool:
        return read_uptime_seconds() - self._received_at > _MAX_ROUTE_AGE_SECONDS

    async def wait_for_current_route(self) -> None:
        """Wait for the running refresh of an old route. An outage of the endpoints is no error."""
        task, connection = self._refresh_task, self._connection
        if task is None or task.done() or not self._is_route_old():
            return
        await asyncio.wait([task], timeout=self._refresh_deadline - time.monotonic())
        while (
            not task.done()
            and time.monotonic() < self._max_refresh_deadline
            and Status.HEALTHY in map(connection.health.get_status, connection.endpoints)
        ):
            await asyncio.wait([task], timeout=PROBE_INTERVAL_SECONDS)

    async def _score_once(
        self,
        patches: Vectors,
        query: ScoreQuery,
        excluded_ids: VectorIds | None,
        options: CallOptions,
    ) -> ScoreResult:
        if not self._has_route():
            await self._fetch_first_route()
        elif read_uptime_seconds() - self._refreshed_at > self._route_lifetime_seconds:
            self.request_refresh()
        route = self.get_route()
        if any(len(replica.shards) < route.part_type.shard_count for replica in route.replicas):
            await self.wait_for_current_route()  # Spread shards are scored on its version.
        # A request names its route's part type, since another of that name has other shards.
        route_id = self.get_route().part_type.part_type_id
        if query.part_type_id not in (None, route_id):
            parameters = {"part_type_id": query.part_type_id}
            await self._connection.request_once(
                "GET", format_path(self._part_type), query=parameters
            )
            await self._refresh_route()
            raise UnavailableError(f"the route of part_type_id={query.part_type_id!r} is unknown")
        try:
            sent_query = msgspec.structs.replace(query, part_type_id=route_id)
            return await self._score_on_route(patches, sent_query, excluded_ids, options)
        except (NotFoundError, InvalidInputError) as error:
            if query.part_type_id is None and await self._has_other_part_type(route_id):
                raise UnavailableError(f"part_type_id={route_id!r} was replaced") from error
            raise

    async def _has_other_part_type(self, part_type_id: str) -> bool:
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(_ID_CHECK_TIMEOUT_SECONDS):
                await self._refresh_route()
        return self.get_route().part_type.part_type_id != part_type_id

    async def _score_on_route(
        self,
        patches: Vectors,
        query: ScoreQuery,
        excluded_ids: VectorIds | None,
        options: CallOptions,
    ) -> ScoreResult:
        reshape_to_rows(patches, self.get_route().part_type.dimension, name="patches, as rows,")
        if query.with_upper_bounds and not self.get_route().has_channels:
            # A node of release 0.5.0 refuses the parameter. An exact distance is a bound too.
            query = msgspec.structs.replace(query, threshold=None, with_upper_bounds=False)
        try:
            return await self._fan_out.score_patches(patches, query, excluded_ids, options)
        except UnavailableError as error:
            if not isinstance(error, OverloadedError):
                # Not `sort_urls`, which prefers the nodes in use: without a reachable voter, a
                # plant's nodes know only their own site's replicas.
                self._route_url = random.choice(self._connection.endpoints)
            # An endpoint, as a gateway, may reach replicas that this client cannot, and it loads
            # versions that the replicas no longer hold.
            stable = self.get_route().stable if query.channel == "stable" else None
            if stable and query.version is None and stable.version < (query.min_version or 0):
                query = msgspec.structs.replace(query, version=query.min_version)
            is_old = query.version is not None and type(error) is UnavailableError
            if not is_old and not isinstance(error, NodeUnreachableError):
                raise
            return await score_on_channel(
                self,
                query,
                lambda sent: self._score_on_gateway(patches, sent, excluded_ids, options),
            )

    async def _score_on_gateway(
        self,
        patches: Vectors,
        query: ScoreQuery,
        excluded_ids: VectorIds | None,
        options: CallOptions,
    ) -> ScoreResult:
        parameters, chunks = msgspec.to_builtins(query), [*encode_array(patches)]
        parameters["without_removed_rows"] = 1 if query.without_removed_rows else None
        parameters["with_upper_bounds"] = 1 if query.with_upper_bounds else None
        if excluded_ids is not None:
            parameters["excluded_count"] = excluded_ids.size
            chunks.append(excluded_ids.tobytes())
        request_headers = options.encode_headers() | {WITH_MARKS_HEADER: "1"}
        if time.monotonic() < self._gateway_overloaded_at + _EXPECTATION_SECONDS:
            request_headers["Expect"] = "100-continue"
        try:
            headers, body = await self._connection.request_once(
                "POST",
                format_path(self._part_type, "scores"),
                is_live_part=options.priority == "live",
                headers=request_headers,
                query=parameters,
                chunks=chunks,
            )
        except (UnavailableError, asyncio.CancelledError) as error:
            self._gateway_failed_at = time.monotonic()
            if isinstance(error, OverloadedError):
                self._gateway_overloaded_at = self._gateway_failed_at
                error.is_costly = True  # It has ended the connection.
            raise
        return ScoreResult.decode(headers, body)

    async def _score_batch(
        self,
        patches: Vectors,
        query: ScoreQuery,
        timeout_seconds: float,
        excluded_ids: VectorIds | None,
        priority: Priority,
    ) -> ScoreResult:
        started_at = time.monotonic()
        offered_count = self._throttle.offer_part(started_at) if priority == "live" else 1
        if not offered_count:
            raise OverloadedError(f"the nodes of part_type={self._part_type!r} are shedding load")
        next_options = CallOptions(priority, started_at + timeout_seconds, None, offered_count)
        part_count = min(max(1.0, len(patches) / PATCHES_PER_PART), _MAX_RETRY_TOKENS)

        async def attempt_scoring() -> ScoreResult:
            nonlocal next_options
            options = next_options
            next_options = CallOptions(priority, options.deadline, None, 0)
            version, digest = self.get_floor(query.channel) or (0, "")
            if version <= (query.min_version or 0) or query.version not in (None, version):
                return await self._score_once(patches, query, excluded_ids, options)
            floor_query = msgspec.structs.replace(query, min_version=version, digest=digest)
            return await self._score_once(patches, floor_query, excluded_ids, options)

        def may_retry_overload(error: OverloadedError, elapsed_seconds: float) -> bool:
            """A background request waits. A live part is retried briefly, and only within a budget
            that a sustained overload exhausts, since retries would then deepen it."""
            if priority == "background":
                return True
            if error.is_shedding:
                self._throttle.record_refusal(time.monotonic(), is_costly=error.is_costly)
            is_late = elapsed_seconds > _OVERLOAD_SECONDS_PER_PART * part_count
            if error.is_shedding or is_late or self._retry_tokens < part_count:
                return False
            self._retry_tokens -= part_count
            return True

        pacer = self._connection.transport.pacer
        with pacer.enter_live() if priority == "live" else contextlib.nullcontext():
            try:
                result = await retry_until_timeout(
                    attempt_scoring, timeout_seconds, may_retry_overload
                )
            except UnavailableError:
                # A timeout beside busy nodes also shows an overload, perhaps of this client.
                now, health = time.monotonic(), self._connection.health
                is_timeout = now >= started_at + timeout_seconds - _TIMER_ERROR_SECONDS
                if priority == "live" and is_timeout and health.has_keepalive_since(started_at):
                    self._throttle.record_refusal(now)
                raise
        if priority == "live":
            self._throttle.record_answer(time.monotonic())
        earned_tokens = _RETRY_TOKENS_PER_PART * part_count
        self._retry_tokens = min(self._retry_tokens + earned_tokens, _MAX_RETRY_TOKENS)
        return result

    def _is_below_floor(self, version: int, channel: ChannelName = "latest") -> bool:
        return version < (self.get_floor(channel) or (0,))[0]

    def _describe_restarts(self, attempt_count: int) -> str:
        return (
            f"{attempt_count} attempts of this call were discarded, because concurrent calls of "
            f"this client returned newer versions of part_type={self._part_type!r}; pass "
            "version=, or use a separate client for long calls"
        )

    async def score_patches(
        self,
        patches: Vectors,
        query: ScoreQuery,
        timeout_seconds: float | None,
        excluded_ids: VectorIds | None,
        priority: Priority = "live",
    ) -> ScoreResult:
        """Score any number of patches on one version, which is at or above the channel's floor.

        The caller's own floor in `query` binds no other call, since it may be above the channel.
        """
        batch_size = min(_REQUEST_BYTES // patches[0].nbytes, _REQUEST_PATCH_COUNT)
        starts = range(0, len(patches), batch_size)
        if timeout_seconds is None:
            timeout_seconds = DEFAULT_TIMEOUT_SECONDS * len(starts)
        deadline = time.monotonic() + timeout_seconds
        is_bulk = len(starts) > 1 or priority == "background"
        for attempt_count in itertools.count(1):
            results: list[ScoreResult] = []
            batch_query = query
            for start in starts:
                batch = patches[start : start + batch_size]
                ids = None if excluded_ids is None else excluded_ids[start : start + batch_size]
                remaining_seconds = round(max(deadline - time.monotonic(), 0.0), 3)
                scoring = self._score_batch(batch, batch_query, remaining_seconds, ids, priority)
                try:
                    results.append(await scoring)
                except UnavailableError as error:
                    if attempt_count == 1 or type(error) is not UnavailableError:
                        raise
                    message = self._describe_restarts(attempt_count - 1)
                    raise UnavailableError(f"{message}. Its last attempt: {error}") from error
                version, digest = results[0].version, results[0].digest
                if query.version is None and self._is_below_floor(version, query.channel):
                    break
                batch_query = msgspec.structs.replace(query, version=version, digest=digest)
            digests = {result.digest for result in results}
            if self.floor is not None and self.floor[0] == version:
                digests.add(self.floor[1])
            if len(digests) > 1:
                raise UnavailableError(f"version={version} has conflicting digests {digests}")
            # A concurrent call may have raised the floor while this one was in flight.
            if query.version is not None or not self._is_below_floor(version, query.channel):
                break
            if is_bulk and attempt_count == _MAX_BULK_ATTEMPT_COUNT:
                raise UnavailableError(self._describe_restarts(attempt_count))
        is_channel_version = query.version is None and (
            version > (query.min_version or 0)
            or version <= self.get_route().get_pointer(query.channel).version
        )
        self.raise_floor(version, digest, query.channel if is_channel_version else "latest")
        return ScoreResult.concatenate(results).finalize(query.top_count, query.reported_threshold)
