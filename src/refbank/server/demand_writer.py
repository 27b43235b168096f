"""Gathers the nodes' loads on the voting nodes, and records each part type's demand.

A node names its surging part types in its heartbeats, and their replicas are then asked at once.
Every voter does this work, but the one of rank n after n delays. A demand that is already recorded
is not written again, so the later ones write only if the earlier ones are stalled.
"""

from __future__ import annotations

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence

import msgspec

from refbank.protocol.messages import Member
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_7, LinkLimit
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.node_state import NodeState
from refbank.server.cluster.peers import rank_members
from refbank.server.reporting import NodeReport
from refbank.server.scoring.demands import (
    DECAY_SECONDS,
    DemandFilter,
    Key,
    ReplicaLoad,
    SurgeSamples,
    estimate_demand,
    update_link_limit,
)

ROUND_INTERVAL_SECONDS, SURGE_INTERVAL_SECONDS = 3.0, 0.25
_ROUND_TAKEOVER_SECONDS, _SURGE_TAKEOVER_SECONDS = 30.0, 2.0  # for each rank
_ROUND_TIMEOUT_SECONDS = 10.0  # A node of release 0.6.0 may have a long queue on its link.
_SURGE_TIMEOUT_SECONDS = 2.0
_MIN_DEMAND_CHANGE_CORES = 0.2
_MIN_RATE_CHANGE = 5.0  # parts per second
_MAX_REPORTS_PER_SECOND = 50.0  # bounds the gathering node's traffic in a large cluster
_BATCH_SIZE = 100  # records in one transaction

logger = logging.getLogger(__name__)


def _encode_changes(
    prefix: str, recorded: Mapping[str, Mapping[str, object]], changes: Mapping[Key, object]
) -> dict[str, bytes]:
    """None deletes a pool's value."""
    records: dict[str, dict[str, object]] = {}
    for (name, pool), value in changes.items():
        records.setdefault(name, dict(recorded.get(name, {})))[pool] = value
    return {
        prefix + name: msgspec.json.encode({k: v for k, v in by_pool.items() if v is not None})
        for name, by_pool in records.items()
    }


class DemandWriter:
    def __init__(
        self,
        coordinator: Coordinator,
        get_pools: Callable[[], Mapping[Member, str]],
        request_report: Callable[[Member, float], Awaitable[NodeReport | None]],
    ) -> None:
        self._coordinator, self._get_pools = coordinator, get_pools
        self._catalog, self._peers = coordinator.catalog, coordinator.peers
        self._request_report = request_report  # with a timeout in seconds
        self._core_filter = DemandFilter(1.3, _MIN_DEMAND_CHANGE_CORES)
        self._surge_filter = DemandFilter(1.15, _MIN_DEMAND_CHANGE_CORES / 2)  # corrects an onset
        self._rate_filter = DemandFilter(1.1, _MIN_RATE_CHANGE)
        self._core_samples, self._rate_samples = SurgeSamples(), SurgeSamples()
        self._link_limits: dict[Key, LinkLimit] = {}  # newer than the catalog's
        self._round_ended_at = self._surge_handled_at = time.monotonic()

    def _list_states(self) -> dict[Member, NodeState]:
        members = self._catalog.list_members()
        return {member: state for member in members if (state := self._peers.get_state(member))}

    def _find_rank(self) -> int | None:
        """A voter of release 0.6.0 has none, since it does not see refused parts."""
        voters = [
            voter
            for voter in self._peers.list_admitted(self._catalog.list_voters())
            if (state := self._peers.get_state(voter)) and state.feature_level >= FEATURE_LEVEL_0_7
        ]
        own = self._peers.member
        return rank_members(voters, "demands").index(own) if own in voters else None

    def _get_link_limit(self, key: Key) -> LinkLimit | None:
        return self._link_limits.get(key) or self._catalog.link_limits.get(key[0], {}).get(key[1])

    async def _gather_loads(
        self, states: Mapping[Member, NodeState], timeout_seconds: float
    ) -> tuple[dict[Key, list[ReplicaLoad]], set[str]]:
        """Also return the part types of the nodes that have not answered."""
        pools, loads, unknown_names = self._get_pools(), defaultdict(list), set[str]()
        reports = await asyncio.gather(*(self._request_report(m, timeout_seconds) for m in states))
        for (member, state), report in zip(states.items(), reports, strict=True):
            if report is None:
                unknown_names.update(state.loaded)
                continue
            for name, load in report.list_replica_loads(state.core_count).items():
                if name in self._catalog.part_types:
                    loads[name, pools[member]].append(load)
        return loads, unknown_names

    def _estimate_demands(
        self, loads: Mapping[Key, Sequence[ReplicaLoad]], surging_names: Collection[str]
    ) -> tuple[dict[Key, float], dict[Key, float]]:
        """Return the cores and the rates."""
        cores, rates = {}, {}
        for key, replica_loads in loads.items():
            cores[key], rates[key] = estimate_demand(
                replica_loads, self._get_link_limit(key), is_surging=key[0] in surging_names
            )
        return cores, rates

    async def _write_changes(
        self,
        cores: Mapping[Key, float],
        rates: Mapping[Key, float],
        limits: Mapping[Key, LinkLimit | None],
    ) -> None:
        catalog = self._catalog
        puts = _encode_changes(keys.DEMANDS, catalog.demands, cores)
        puts |= _encode_changes(keys.RATES, catalog.rates, rates)
        if catalog.feature_level >= FEATURE_LEVEL_0_7:
            puts |= _encode_changes(keys.LINK_LIMITS, catalog.link_limits, limits)
        items = list(puts.items())
        for start in range(0, len(items), _BATCH_SIZE):
            await self._coordinator.write_catalog({}, dict(items[start : start + _BATCH_SIZE]))
        for (name, _), core_count in cores.items():
            logger.info("recorded the demand of part_type=%r: core_count=%s", name, core_count)

    async def publish_surges(self) -> None:
        """Raise the demands of the surging part types. Call it every SURGE_INTERVAL_SECONDS."""
        states, now = self._list_states() if self._peers.member.voting else {}, time.monotonic()
        names = {name for state in states.values() for name in state.surging_names}
        if not names or (rank := self._find_rank()) is None:
            self._surge_handled_at = now
            return
        if now - self._surge_handled_at < rank * _SURGE_TAKEOVER_SECONDS:
            return
        states = {m: state for m, state in states.items() if not names.isdisjoint(state.loaded)}
        loads, _ = await self._gather_loads(states, _SURGE_TIMEOUT_SECONDS)
        loads = {key: replica_loads for key, replica_loads in loads.items() if key[0] in names}
        pools, limits = self._get_pools(), {}
        for (name, pool), replica_loads in loads.items():
            count = sum(name in s.loaded and pools.get(m) == pool for m, s in states.items())
            if limit := update_link_limit(self._get_link_limit((name, pool)), replica_loads, count):
                limits[name, pool] = self._link_limits[name, pool] = limit
        cores, rates = self._estimate_demands(loads, names)
        cores = self._core_samples.confirm_values(cores, now)
        rates = self._rate_samples.confirm_values(rates, now)
        # A later voter has few samples, and must not take their noise for a stalled writer.
        rises = (self._core_filter if rank else self._surge_filter).list_rises(
            self._catalog.demands, cores
        )
        await self._write_changes(
            rises,
            self._rate_filter.list_rises(self._catalog.rates, rates),
            {key: limits[key] for key in limits.keys() & rises.keys()},
        )
        await asyncio.sleep(max(len(states) / _MAX_REPORTS_PER_SECOND, SURGE_INTERVAL_SECONDS))
        self._surge_handled_at = time.monotonic()

    async def publish_demands(self) -> None:
        """Record all demands that have risen or decayed. Call it every ROUND_INTERVAL_SECONDS."""
        rank, catalog = self._find_rank(), self._catalog
        if rank is None or time.monotonic() - self._round_ended_at < rank * _ROUND_TAKEOVER_SECONDS:
            return
        states = {member: state for member, state in self._list_states().items() if state.loaded}
        loads, unknown_names = await self._gather_loads(states, _ROUND_TIMEOUT_SECONDS)
        now = self._round_ended_at = time.monotonic()
        cores, rates = self._estimate_demands(loads, ())
        changes = []
        for demand_filter, recorded, measured in (
            (self._core_filter, catalog.demands, cores),
            (self._rate_filter, catalog.rates, rates),
        ):
            decays = demand_filter.list_decays(recorded, measured, now, (rank + 1) * DECAY_SECONDS)
            decays = {key: value for key, value in decays.items() if key[0] not in unknown_names}
            changes.append(decays | demand_filter.list_rises(recorded, measured))
        # The limit of an idle bank is measured anew, since the links may have changed by then.
        expired = [k for k, value in changes[0].items() if not value and self._get_link_limit(k)]
        self._link_limits = {
            (name, pool): limit
            for (name, pool), limit in self._link_limits.items()
            if name in catalog.part_types and (name, pool) not in expired
        }
        await self._write_changes(changes[0], changes[1], dict.fromkeys(expired))
        await asyncio.sleep(len(states) / _MAX_REPORTS_PER_SECOND)
