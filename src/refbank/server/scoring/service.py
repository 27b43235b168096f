"""Answers score requests from local shards, or as a gateway to other nodes' shards."""

from __future__ import annotations

import asyncio
import contextlib
import copy
import functools
import math
import time
from collections.abc import Awaitable, Callable, Sequence
from concurrent.futures import Future, InvalidStateError

import msgspec
from blake3 import blake3

from refbank.errors import NotFoundError, RefbankError, UnavailableError
from refbank.protocol.call_options import CallOptions
from refbank.protocol.limits import validate_digest
from refbank.protocol.manifests import Manifest, encode_manifest
from refbank.protocol.messages import PartType, Route
from refbank.protocol.node_health import NodeHealth
from refbank.protocol.part_type_ids import check_not_retired, check_part_type_id
from refbank.protocol.scores import ScoreQuery, ScoreResult
from refbank.protocol.transport import Transport
from refbank.scoring.remote.fan_out import FanOut
from refbank.scoring.scorer import BankScorer, check_extractor
from refbank.search import ExactIndex
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.distribution.removal_marks import GuardState
from refbank.server.network.dispatcher import Dispatcher
from refbank.server.network.dispatchers import Dispatchers
from refbank.server.scoring.grants import Grants
from refbank.server.scoring.host import ShardHost
from refbank.server.scoring.offered_load import OfferedLoads
from refbank.server.scoring.phases import record_phases
from refbank.server.scoring.placement import Placement
from refbank.server.scoring.searches import Scores, SearchJob
from refbank.server.scoring.statistics import ScoringStatistics, compute_demand_seconds
from refbank.server.scoring.workers import ScoringWorkers
from refbank.storage.blobs import MissingBlobError
from refbank.vectors import Distances, VectorIds, Vectors

_GATEWAY_TIMEOUT_SECONDS = 120.0
_OLD_VERSION_WAIT_SECONDS = 10.0
_REPLICA_COUNT_SECONDS = 60.0  # after a refusal


class NotLoadedError(UnavailableError):
    """This node does not hold the requested shards of a suitable version."""


def check_query(part_type: PartType, query: ScoreQuery) -> None:
    check_part_type_id(part_type, query.part_type_id)
    check_not_retired(part_type)
    check_extractor(part_type, query.extractor_id)
    for digest in filter(None, (query.digest, query.layout_digest)):
        validate_digest(digest)


class _LocalRoutes:
    """A gateway's RouteSource: its own view of the cluster, which is always current."""

    def __init__(self, service: ScoringService, name: str, is_storage_only: bool) -> None:
        self._service, self._name, self._is_storage_only = service, name, is_storage_only

    def get_route(self) -> Route:
        route = self._service.placement.create_route(self._name)
        return self._service.omit_scoring_only_nodes(route) if self._is_storage_only else route

    def request_refresh(self) -> None:
        """Heartbeats keep the view current."""

    async def read_version_file(self, version: int, name: str, layout_digest: str | None) -> bytes:
        return await self._service.read_version_file(self._name, version, name, layout_digest)


class _LoadedBankScorer:
    """The BankScorer of a node that holds every shard."""

    def __init__(self, service: ScoringService, part_type: PartType) -> None:
        self._service, self._part_type = service, part_type

    async def score_patches(
        self,
        patches: Vectors,
        query: ScoreQuery,
        excluded_ids: VectorIds | None,
        options: CallOptions,
    ) -> ScoreResult:
        return await self._service.score_loaded_bank(
            self._part_type, query, patches, excluded_ids, options
        )


class ScoringService:
    def __init__(
        self,
        coordinator: Coordinator,
        transport: Transport,
        placement: Placement,
        host: ShardHost,
        workers: ScoringWorkers,
        get_guard_state: Callable[[PartType], GuardState],
    ) -> None:
        self._get_guard_state = get_guard_state
        self._coordinator, self._transport, self._host = coordinator, transport, host
        self.placement, self.workers = placement, workers
        self.dispatchers = Dispatchers(workers.thread_count, workers.record_inflow)
        self.statistics = ScoringStatistics()
        self.offered_loads = OfferedLoads()
        self.grants = Grants(workers.has_room)
        # Of the part types with recent refusals. Replies carry them, so clients find new replicas.
        self.replica_counts: dict[str, int] = {}
        self._refusal_times: dict[str, float] = {}
        self._health = NodeHealth(transport)
        self._fan_outs: dict[tuple[str, bool], FanOut] = {}  # by part type and `is_storage_only`

    def start(self) -> None:
        self._loop = asyncio.get_running_loop()
        self.dispatchers.start()
        self.workers.start()
        self.grants.start()

    def stop(self) -> None:
        self.grants.stop()
        self.workers.stop()
        self.dispatchers.stop()

    def get_link_bytes_per_second(self) -> float | None:
        """Return the rate of parts when they last saturated the link, or None if it is unknown."""
        with self.grants as queue:
            return queue.lanes.get_link_rate()

    def record_attempt(
        self, name: str, part_count: float, byte_count: int, options: CallOptions, is_admitted: bool
    ) -> None:
        if (
            options.priority == "live"
            and options.caller
            and (is_admitted or not options.is_optional)
        ):
            now = time.monotonic()
            self.offered_loads.record_attempt(
                name,
                options.caller,
                part_count,
                byte_count,
                now,
                offered_count=options.offered_count,
                is_admitted=is_admitted,
            )
            if not is_admitted:
                self._refusal_times[name] = now

    def submit_job(
        self, job: SearchJob, name: str, part_count: float, options: CallOptions
    ) -> None:
        """Raise OverloadedError if the queue is full."""
        is_admitted = False
        try:
            self.workers.submit_job(job)
            is_admitted = True
        finally:
            self.record_attempt(name, part_count, job.patches.nbytes, options, is_admitted)

    def _count_replicas(self) -> None:
        counts, now = {}, time.monotonic()
        for name, refused_at in self._refusal_times.copy().items():
            if now > refused_at + _REPLICA_COUNT_SECONDS:
                del self._refusal_times[name]
            else:
                with contextlib.suppress(NotFoundError):
                    counts[name] = len(self.placement.create_route(name).replicas)
        self.replica_counts = counts

    async def supervise_threads(self) -> None:
        """Call it periodically."""
        self.workers.cancel_abandoned_searches()  # Workers that wait for a disk notice no deadline.
        self.dispatchers.supervise_channels()
        self.workers.leaves_core_free = self.dispatchers.needs_own_core
        self._count_replicas()

    async def find_route(self, name: str) -> Route:
        catalog = self._coordinator.catalog
        check_not_retired(await self._coordinator.find_part_type(name))
        if name not in catalog.heads:
            await self._coordinator.refresh_catalog()
            if name not in catalog.heads:
                raise NotFoundError(f"part_type={name!r} has an empty bank: no version yet")
        return self.placement.create_route(name)

    def omit_scoring_only_nodes(self, route: Route) -> Route:
        members = self._coordinator.catalog.list_members()
        urls = {member.url for member in members if not member.is_scoring_only}
        replicas = tuple(replica for replica in route.replicas if replica.url in urls)
        return msgspec.structs.replace(route, replicas=replicas)

    async def read_version_file(
        self, name: str, version: int, file_name: str, layout_digest: str | None = None
    ) -> bytes:
        """Return the encoded "manifest" or "router". A loaded version needs no other node."""
        replica = await self._host.open_replica(name)
        archive, stable = replica.archive, self._coordinator.catalog.get_separate_stable(name)
        if layout_digest is None:
            manifest = await replica.find_manifest(version)
        elif stable and (stable.version, stable.layout_digest) == (version, layout_digest):
            manifest = await replica.fetch_manifest(layout_digest)
        else:
            raise UnavailableError(f"layout_digest={layout_digest!r:.80} is not that of `stable`")
        digest = manifest.blob_digest if file_name == "manifest" else manifest.router
        if blake3(encoded := encode_manifest(manifest)).hexdigest() == digest:
            return encoded  # A node that cannot write could not fetch the blob.
        try:
            return bytes(await archive.fetcher.read_locally(archive.store.blobs.read, digest))
        except OSError:  # The disk is full or has failed.
            return await archive.fetcher.read_remote_blob(digest)
        except MissingBlobError as error:
            head = self._coordinator.catalog.heads.get(name)
            if file_name == "manifest" or head is None or version >= head.version:
                raise
            # Not NotFoundError: clients and gateways turn to `scores` only after this type.
            raise UnavailableError(
                f"no reachable node keeps the router of the superseded version={version}; to "
                "score on it, post to `scores` with that version"
            ) from error

    def select_version(
        self, name: str, shards: Sequence[int], query: ScoreQuery
    ) -> tuple[Manifest, Sequence[ExactIndex]]:
        """Raise NotLoadedError if none fits. Any thread may call it."""
        replica = self._host.replicas.get(name)
        selected = replica.select_version(query, shards) if replica else None
        # The name may have been deleted and reused since the request's header was checked.
        if (current := self._coordinator.catalog.part_types.get(name)) is not None:
            check_part_type_id(current, query.part_type_id)
        if selected is None or current is None:
            if replica is not None:
                self._loop.call_soon_threadsafe(replica.request_named_version, query, shards)
            raise NotLoadedError(
                f"node {self._coordinator.peers.member.node_id} has not loaded shards "
                f"{list(shards)} of part_type={name!r} for {query}"
            )
        return selected

    def create_job(
        self,
        part_type: PartType,
        shards: Sequence[int],
        query: ScoreQuery,
        patches: Vectors,
        upper_bounds: Distances | None,
        excluded_ids: VectorIds | None,
        options: CallOptions,
        dispatcher: Dispatcher,
        deliver_result: Callable[[SearchJob, ScoreResult | RefbankError], None],
    ) -> SearchJob:
        """Return a search of all of `shards` of one version, or refuse. Any thread may call it."""
        caller = options.caller
        assert caller is not None
        name = part_type.name
        manifest, indexes = self.select_version(name, shards, query)
        if manifest.row_count == 0:
            raise NotFoundError(
                f"version={manifest.version} of part_type={name!r} is an empty bank"
            )
        is_live, guard = options.priority == "live", self._get_guard_state(part_type)
        # A part whose shards span nodes has a share on each, and then a round with bounds.
        part_count = (
            len(shards) / part_type.shard_count if is_live and upper_bounds is None else 0.0
        )

        def deliver_outcome(job: SearchJob, outcome: Scores | RefbankError) -> None:
            if isinstance(outcome, RefbankError):
                deliver_result(job, outcome)
                return
            latency_seconds = None
            if is_live:
                record_phases(job, now := time.monotonic())
                latency_seconds = now - job.created_at
            seconds = compute_demand_seconds(job, self.workers.thread_count)
            self.statistics.record_request(name, caller, part_count, seconds, latency_seconds)
            epoch = self._coordinator.catalog.epoch
            result = ScoreResult(manifest.version, manifest.digest, *outcome, epoch)
            deliver_result(job, guard.mark_result(result, query))

        return SearchJob(
            account_key=(caller.credential_id, options.priority),
            workload=(name, len(shards)),
            indexes=indexes,
            patches=patches,
            upper_bounds=upper_bounds,
            excluded_ids=excluded_ids,
            views=guard.views if query.without_removed_rows else None,
            top_count=query.top_count,
            sufficient_distance=query.sufficient_distance,
            deadline=math.inf if options.deadline is None else options.deadline,
            deliver_outcome=functools.partial(dispatcher.call_soon, deliver_outcome),
        )

    async def score_loaded_bank(
        self,
        part_type: PartType,
        query: ScoreQuery,
        patches: Vectors,
        excluded_ids: VectorIds | None,
        options: CallOptions,
    ) -> ScoreResult:
        """Search every shard of one version on this node. Cancelling the call stops the search."""
        future: Future[ScoreResult | RefbankError] = Future()

        def deliver_result(_: SearchJob, outcome: ScoreResult | RefbankError) -> None:
            with contextlib.suppress(InvalidStateError):  # The call has been cancelled.
                future.set_result(outcome)

        shards, dispatcher = range(part_type.shard_count), self.dispatchers.select_dispatcher()
        job = self.create_job(
            part_type,
            shards,
            query,
            patches,
            None,
            excluded_ids,
            options,
            dispatcher,
            deliver_result,
        )
        self.submit_job(job, part_type.name, 1.0, options)
        try:
            outcome = await asyncio.wrap_future(future)
        except asyncio.CancelledError:
            self.workers.cancel_job(job)
            raise
        if isinstance(outcome, RefbankError):
            raise copy.copy(outcome)  # Raising `outcome` would tie it and the patches in a cycle.
        return outcome

    async def _select_scorer(
        self, part_type: PartType, query: ScoreQuery, is_storage_only: bool
    ) -> BankScorer[Awaitable[ScoreResult]]:
        """Search here if all shards are loaded, and otherwise on the replicas."""
        name, shards = part_type.name, range(part_type.shard_count)
        if (replica := self._host.replicas.get(name)) is not None:
            head = self._coordinator.catalog.heads.get(name)
            # Below a retraction, the route decides whether this node's replica may answer.
            min_version = query.version or (head and head.retracted_version) or 0
            stable = self._coordinator.catalog.get_separate_stable(name)
            if stable is not None and query.channel == "stable":
                min_version = min(min_version, stable.version)
            selected = replica.select_version(query, shards)
            if selected is not None and selected[0].version >= min_version:
                return _LoadedBankScorer(self, part_type)
            replica.request_named_version(query, shards)
        await self.find_route(name)
        if (key := (name, is_storage_only)) not in self._fan_outs:
            site = self._coordinator.peers.member.site
            routes = _LocalRoutes(self, name, is_storage_only)
            self._fan_outs[key] = FanOut(self._transport, self._health, routes, site)
        return self._fan_outs[key]

    async def score_bank(
        self,
        part_type: PartType,
        query: ScoreQuery,
        patches: Vectors,
        excluded_ids: VectorIds | None,
        options: CallOptions,
        *,
        is_storage_only: bool = False,
    ) -> ScoreResult:
        """Search every shard of one version. `is_storage_only` omits the scoring-only nodes."""
        scorer = await self._select_scorer(part_type, query, is_storage_only)
        guard = self._get_guard_state(part_type)
        try:
            async with asyncio.timeout(_GATEWAY_TIMEOUT_SECONDS):
                result = await scorer.score_patches(patches, query, excluded_ids, options)
        except TimeoutError:
            raise UnavailableError(f"no replica of part_type={part_type.name!r} answered") from None
        # A replica may know less than this node.
        return guard.mark_result(result, query) if isinstance(scorer, FanOut) else result

    async def score_old_version(
        self,
        part_type: PartType,
        query: ScoreQuery,
        patches: Vectors,
        excluded_ids: VectorIds | None,
        options: CallOptions,
    ) -> ScoreResult:
        """Load the whole of `query.version` from this storage node's disk, and search it."""
        replica = await self._host.open_replica(part_type.name)
        manifest = await replica.archive.find_manifest(query.version)
        await asyncio.wait(
            [replica.request_old_version(manifest)], timeout=_OLD_VERSION_WAIT_SECONDS
        )
        return await self.score_loaded_bank(part_type, query, patches, excluded_ids, options)
