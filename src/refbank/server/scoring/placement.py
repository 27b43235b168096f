"""This node's view of where shards should be and where they are."""

from __future__ import annotations

import itertools
import time
from collections import Counter
from collections.abc import Collection
from pathlib import Path

import msgspec

from refbank.errors import NotFoundError, RefbankError, UnavailableError
from refbank.protocol.manifests import Manifest
from refbank.protocol.messages import Member, Replica, Route
from refbank.server.cluster.broadcast import call_until_enough
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_6, FEATURE_LEVEL_0_7, Catalog
from refbank.server.cluster.peers import NodeState, Peers, rank_members
from refbank.server.concurrency import Signal
from refbank.server.scoring.planning import Assignment, Host
from refbank.server.scoring.pool_plan import CENTRAL_POOL, MAX_INLINE_DEMAND_COUNT, PoolPlan
from refbank.system.files import read_checked_file

_RESTART_SECONDS = 30.0  # how long a node that was asked to stop keeps its shards
_UNREACHABLE_SECONDS = 6.0  # the same for one whose heartbeats are late, as on a congested link
_RETRACTION_LOAD_SECONDS = 60.0  # A plant's parts do not cross its link for an ordinary download.
_MAX_RETRACTION_LAG_SECONDS = 900.0  # for clients without a removal guard
_REDUNDANCY_CHECK_SECONDS = 1.0  # the interval for a node with many banks


class StageRequest(msgspec.Struct, frozen=True, kw_only=True):
    digest: str
    shards: tuple[int, ...]


class Placement:
    def __init__(self, catalog: Catalog, peers: Peers) -> None:
        self._catalog, self._peers = catalog, peers
        self.surge_planned = Signal()  # A plan on another thread has ended.
        self._plans: dict[str, PoolPlan] = {}
        self._hosts: dict[Member, tuple[NodeState, Host]] = {}  # the last one of each node
        self._redundancy_checks: dict[str, tuple[float, bool]] = {}  # by node ID, with the time
        self._stopped: dict[Member, tuple[NodeState, float]] = {}
        self._last_seen: dict[Member, tuple[NodeState, float]] = {}
        # By part type and URL: the first retracting version that a replica lacks, and since when.
        self._retraction_lags: dict[str, dict[str, tuple[int, float]]] = {}

    def get_pools(self) -> dict[Member, str]:
        members = self._catalog.list_members()
        central_sites = {member.site for member in members if member.group is not None}
        return {m: CENTRAL_POOL if m.site in central_sites else m.site for m in members}

    def restore_own_state(self, path: Path) -> None:
        """Plan like the other nodes, which remember the state in which this node stopped."""
        if (content := read_checked_file(path)) is not None:
            stopped_at = time.monotonic() - abs(time.time() - path.stat().st_mtime)
            state = msgspec.json.decode(content, type=NodeState)
            self._stopped[self._peers.member] = (state, stopped_at)

    def _create_host(self, member: Member, state: NodeState) -> Host:
        known_state, host = self._hosts.get(member, (None, None))
        if host is None or state != known_state:
            loaded_counts = {name: len(loaded.shards) for name, loaded in state.loaded.items()}
            new_host = Host(
                member,
                state.core_count,
                state.shard_memory_bytes,
                loaded_counts | state.loading,
                state.shard_limits,
                frozenset(state.loading),
                state.feature_level >= FEATURE_LEVEL_0_7,
            )
            host = host if host is not None and host == new_host else new_host
            self._hosts[member] = state, host
        return host

    def _find_restarting_host(self, member: Member) -> Host | None:
        """Return `member` as it was when it recently stopped, if others serve all of its shards.

        It then stays in the plan. Otherwise a rolling restart would copy every bank twice.
        """
        state, now = self._peers.get_state(member), time.monotonic()
        if state is not None and state.is_draining:
            self._stopped[member] = (state, now)
        if member not in self._stopped:
            return None
        stopped_state, stopped_at = self._stopped[member]
        if now - stopped_at > _RESTART_SECONDS or not (state or stopped_state).can_load:
            del self._stopped[member]
            return None
        return (
            self._create_host(member, stopped_state) if self._is_redundant(stopped_state) else None
        )

    def _find_unreachable_host(self, member: Member) -> Host | None:
        """Return `member` as it was a moment ago, if others serve all of its shards.

        Otherwise one late heartbeat would start downloads, which delay further heartbeats.
        """
        now = time.monotonic()
        if (state := self._peers.get_state(member)) is not None:
            self._last_seen[member] = (state, now)
        elif member in self._last_seen:
            state, seen_at = self._last_seen[member]
            is_recent = now - seen_at < _UNREACHABLE_SECONDS
            was_serving = state.can_score and state.can_load and state.loaded
            if is_recent and was_serving and self._is_redundant(state):
                return self._create_host(member, state)
        return None

    def _is_redundant(self, state: NodeState) -> bool:
        """Return whether the nodes that score now have every shard of `state`."""
        now, last_check = time.monotonic(), self._redundancy_checks.get(state.node_id)
        is_large = len(state.loaded) > MAX_INLINE_DEMAND_COUNT
        if is_large and last_check and now - last_check[0] < _REDUNDANCY_CHECK_SECONDS:
            return last_check[1]
        states = filter(None, map(self._peers.get_state, self._catalog.list_members()))
        others = [other.loaded for other in states if other.can_score]
        is_redundant = not any(
            set(loaded.shards).difference(
                *(other[name].shards for other in others if name in other)
            )
            for name, loaded in state.loaded.items()
        )
        self._redundancy_checks[state.node_id] = now, is_redundant
        return is_redundant

    def _list_hosts(self, pool: str, excluded: Collection[Member]) -> list[Host]:
        loading: list[Host] = []
        failing: list[Host] = []
        for member, member_pool in self.get_pools().items():
            if member_pool != pool or member in excluded or member.is_spare:
                continue
            if host := self._find_unreachable_host(member) or self._find_restarting_host(member):
                loading.append(host)
            # When many nodes start together, the first one must not be assigned every bank.
            elif (s := self._peers.get_state(member)) and (s.can_score or s.is_starting):
                (loading if s.can_load else failing).append(self._create_host(member, s))
        # A node that cannot load new versions serves its old ones until others have taken over.
        hosts = loading or failing
        # Storage nodes stand in when no scoring node is left.
        return [host for host in hosts if host.member.scoring] or hosts

    def _update_plan(self, pool: str) -> PoolPlan:
        if pool not in self._plans:
            self._plans[pool] = PoolPlan(pool, self._catalog, self.surge_planned)
        self._plans[pool].update_plan(self._list_hosts(pool, ()))
        return self._plans[pool]

    def _find_assignment(
        self, pool: str, name: str, draft: Manifest | None, excluded: Collection[Member] = ()
    ) -> Assignment:
        """With `draft`, return the assignment that will hold once it is committed."""
        row_count = draft.row_count if draft else None
        plan = self._update_plan(pool)
        return plan.find_assignment(name, row_count, self._list_hosts(pool, excluded))

    def get_own_plan(self) -> dict[str, Assignment] | None:
        """Return None while a plan for the current nodes is being computed."""
        if (pool := self.get_pools().get(self._peers.member)) is None:
            return {}
        plan = self._update_plan(pool)
        return plan.assignments if plan.has_current_hosts else None

    def get_replicas(self, name: str, draft: Manifest | None = None) -> Assignment:
        """Return the shards that each node, at any site, should hold."""
        part_type = self._catalog.part_types.get(name)  # None if it has just been deleted
        pools = [CENTRAL_POOL, *(part_type.settings.sites if part_type else ())]
        assignments = (self._find_assignment(pool, name, draft) for pool in pools)
        return {m: shards for assignment in assignments for m, shards in assignment.items()}

    def is_loaded(self, name: str, assignment: Assignment) -> bool:
        """Return whether the nodes of `assignment` report the configured number of replicas."""
        planned_counts, loaded_counts = Counter[int](), Counter[int]()
        for member, shards in assignment.items():
            planned_counts.update(shards)
            if (state := self._peers.get_state(member)) and name in state.loaded:
                loaded_counts.update(set(shards).intersection(state.loaded[name].shards))
        replica_count = self._catalog.part_types[name].settings.replica_count
        return bool(assignment) and all(
            loaded_counts[shard] >= min(count, replica_count)
            for shard, count in planned_counts.items()
        )

    def is_served_elsewhere(
        self, name: str, shards: Collection[int], assignment: Assignment
    ) -> bool:
        """Return whether nodes that rank before this one serve `shards`.

        The order is total, so the last holders of a shard never all get True.
        """
        own, pools = self._peers.member, self.get_pools()
        members = rank_members((m for m in pools if pools[m] == pools.get(own)), name)
        members.sort(key=lambda member: member not in assignment)
        remaining = set(shards)
        for member in itertools.takewhile(lambda member: member != own, members):
            if (
                (state := self._peers.get_state(member))
                and state.can_score
                and name in state.loaded
            ):
                remaining.difference_update(state.loaded[name].shards)
        return not remaining

    def list_replicas(self, name: str) -> tuple[Replica, ...]:
        return tuple(
            Replica(
                url=member.url,
                site=member.site,
                version=loaded.version,
                shards=loaded.shards,
                stable_version=loaded.stable_version,
            )
            for member in self._catalog.list_members()
            if (state := self._peers.get_state(member))
            and state.can_score
            and (loaded := state.loaded.get(name))
        )

    def _list_usable_replicas(self, name: str) -> tuple[Replica, ...]:
        """Omit the replicas that are stuck below a retraction, since they would pass its defects.

        If no others have all shards, they stay for a limited time, and without a quorum for good.
        """
        replicas, now = self.list_replicas(name), time.monotonic()
        retracted_version = self._catalog.heads[name].retracted_version or 0
        previous_lags, lags = self._retraction_lags.get(name, {}), {}
        for replica in replicas:
            if replica.version < retracted_version:
                lag = previous_lags.get(replica.url, (0, now))
                lags[replica.url] = lag if replica.version < lag[0] else (retracted_version, now)
        self._retraction_lags[name] = lags
        if not lags:
            return replicas
        current_shards = {shard for r in replicas if r.url not in lags for shard in r.shards}
        has_substitutes = len(current_shards) == self._catalog.part_types[name].shard_count

        def is_omitted(url: str) -> bool:
            lag_seconds = now - lags[url][1]
            if not has_substitutes:
                return lag_seconds > _MAX_RETRACTION_LAG_SECONDS and self._peers.has_quorum()
            state = self._peers.get_state(self._catalog.members[self._catalog.node_ids_by_url[url]])
            return lag_seconds > _RETRACTION_LOAD_SECONDS or not (state and state.can_load)

        return tuple(r for r in replicas if r.url not in lags or not is_omitted(r.url))

    def create_route(self, name: str) -> Route:
        part_type, head = self._catalog.part_types.get(name), self._catalog.heads.get(name)
        if part_type is None or head is None:
            raise NotFoundError(f"part_type={name!r} was deleted during the request")
        replicas, is_rolled_back = self._list_usable_replicas(name), name in self._catalog.rollbacks
        return Route(
            part_type=part_type,
            version=head.version,
            digest=head.digest,
            replicas=replicas,
            has_quorum=self._peers.has_quorum(),
            # A client would apply the age to the lost versions above `head`.
            age_seconds=None if is_rolled_back else self._catalog.get_age_seconds(),
            stable=self._catalog.get_separate_stable(name),
            has_channels=self._catalog.feature_level >= FEATURE_LEVEL_0_6,
            epoch=self._catalog.epoch,
            removal_revision=self._catalog.get_removal_revision(name),
        )

    async def stage_version(self, draft: Manifest) -> None:
        """Load a draft on the replicas, so that it is scoreable the moment it is committed."""
        name, failed = draft.part_type, set[Member]()

        async def stage_on_member(member: Member) -> None:
            request = StageRequest(digest=draft.blob_digest, shards=replicas[member])
            path = f"/internal/part-types/{name}/staged"
            try:
                await self._peers.call_peer(member, "PUT", path, message=request)
            except (RefbankError, OSError):
                failed.add(member)
                raise

        def covers_all_shards(staged: list[Member]) -> bool:
            return required <= {shard for member in staged for shard in central.get(member, ())}

        # A replica that sends heartbeats can still be unreachable from here, or unable to load.
        central = self._find_assignment(CENTRAL_POOL, name, draft)
        required = {shard for shards in central.values() for shard in shards}
        replicas = self.get_replicas(name, draft)
        while True:
            try:
                return await call_until_enough(
                    self._peers,
                    "staging",
                    [*replicas],
                    stage_on_member,
                    covers_all_shards,
                    replicas,
                )
            except UnavailableError:
                replicas = central = self._find_assignment(CENTRAL_POOL, name, draft, failed)
                if not central:
                    raise
