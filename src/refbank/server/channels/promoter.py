"""Watches the part types whose `stable` is behind the head. The others cost nothing."""

from __future__ import annotations

import asyncio
import functools
import math
import time
from collections.abc import Iterator
from dataclasses import dataclass

from refbank.errors import RefbankError
from refbank.protocol.channels import ChannelState, describe_defects
from refbank.protocol.messages import Problem
from refbank.server.channels.promotions import Promotions
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.peers import is_due_by_rank
from refbank.server.concurrency import SingleFlight, log_failure
from refbank.timers import scale_timer

REVIEW_INTERVAL_SECONDS = 2.0
_SHARD_CHECK_SECONDS = 60.0
_MAX_UNEXPLAINED_SECONDS = 60.0  # behind under `auto`, without a result of the gate
_CONCURRENT_RUN_COUNT = 8


@dataclass
class _Lag:
    """One version of `stable` that is behind the head."""

    stable_version: int
    since: float  # by time.monotonic, like `due_at`
    due_at: float = 0.0
    judged_inputs: object = None  # of the last run that completed
    error: str | None = None  # of the last run
    # Since when new inputs have waited for a result in the catalog, and the last such result.
    waiting_since: float = math.inf
    block: object = None


class Promoter:
    """One node of the storage group runs a part type's gate, and the next one takes over."""

    def __init__(self, coordinator: Coordinator, promotions: Promotions) -> None:
        self._catalog, self._peers = coordinator.catalog, coordinator.peers
        self._promotions, self._runs = promotions, SingleFlight()
        self._slots = asyncio.Semaphore(_CONCURRENT_RUN_COUNT)
        self._changes = self._catalog.watch_part_types()
        self._lags: dict[str, _Lag] = {}
        self._presented_names: set[str] = set()

    def _get_gate_inputs(self, name: str) -> object:
        """The signed head names both channels' versions, the last removal and protection."""
        state = self._catalog.channels.get(name)
        if state is None or state.policy == "manual":
            return None
        rules = state.suspension, state.presented_version
        return self._catalog.get_signed_head(name), rules

    def _is_responsible(self, name: str, waiting_seconds: float = 0.0) -> bool:
        group = self._catalog.list_group(self._peers.member.group)
        members = self._peers.list_preferred(group)
        return is_due_by_rank(self._peers.member, members, name, waiting_seconds)

    async def _maintain_stable(self, name: str) -> None:
        async with self._slots:
            while (lag := self._lags.get(name)) is not None:
                inputs = self._get_gate_inputs(name)
                try:
                    runs_gate = inputs != lag.judged_inputs
                    await self._promotions.maintain_stable(name, runs_gate=runs_gate)
                except (RefbankError, OSError) as error:
                    if str(error) != lag.error:
                        log_failure(f"the promotion of {name}", error)
                    lag.error, lag.due_at = str(error), 0.0
                    return
                lag.error, lag.judged_inputs, lag.waiting_since = None, inputs, math.inf
                lag.due_at = time.monotonic() + scale_timer(_SHARD_CHECK_SECONDS)
                self._update_lag(name)
                if self._get_gate_inputs(name) == inputs or self._slots.locked():
                    return

    def _update_lag(self, name: str) -> None:
        catalog = self._catalog
        part_type, stable = catalog.part_types.get(name), catalog.get_separate_stable(name)
        is_own = part_type is not None and part_type.group == self._peers.member.group
        if stable is None or not is_own:
            self._lags.pop(name, None)
        elif name not in self._lags or self._lags[name].stable_version != stable.version:
            self._lags[name] = _Lag(stable.version, time.monotonic())
        if is_own and name in catalog.channels and catalog.channels[name].presented_version:
            self._presented_names.add(name)
        else:
            self._presented_names.discard(name)

    def _start_run(self, name: str, now: float) -> None:
        if (lag := self._lags.get(name)) is not None:
            has_new_inputs = self._get_gate_inputs(name) != lag.judged_inputs
            state = self._catalog.channels.get(name)
            if not has_new_inputs or (state and state.block) != lag.block:
                lag.waiting_since, lag.block = math.inf, state and state.block
            if has_new_inputs:
                lag.waiting_since = min(lag.waiting_since, time.monotonic())
            waiting_seconds = max(time.monotonic() - lag.waiting_since, 0.0)
            is_due = now >= lag.due_at or has_new_inputs
            if is_due and self._is_responsible(name, waiting_seconds):
                self._runs.start_task(name, functools.partial(self._maintain_stable, name))

    async def follow_catalog(self) -> None:
        """Call it after each change of the catalog."""
        for name in self._changes.take_names():
            self._update_lag(name)
            self._start_run(name, -1.0)

    async def review_lags(self) -> None:
        """Repeat failed runs, take over from a lost or stuck node, and check for lost shards."""
        for name in self._lags:
            self._start_run(name, time.monotonic())

    def _describe_lag(self, name: str, state: ChannelState, lag: _Lag) -> str | None:
        prefix = (
            f"Stations on stable stay at version {lag.stable_version} of {name}, and the head is "
            f"{self._catalog.heads[name].version}"
        )
        if state.block is not None:
            return (
                f"{prefix}, on which {describe_defects(state.block)}. Retract the covering "
                "contributions, or undo what has raised the threshold. Otherwise dismiss the "
                "defects, or run `refbank channel promote` with --override-gate."
            )
        if state.suspension is not None and state.suspension.is_repeated:
            return f"{prefix}. It moves once the problem copies_awaited has ended."
        if state.suspension is not None and lag.judged_inputs == self._get_gate_inputs(name):
            cause = "A station shows that the cluster has" if state.suspension.lost_revision else ""
            return (
                f"{prefix}. {cause or 'A recovery may have'} lost the policy manual or a protected "
                "defect. Run `refbank restore BACKUP --decisions-only`, or repeat those decisions "
                f"and run `refbank channel policy {name} auto` or `manual`."
            )
        if time.monotonic() - lag.since > scale_timer(_MAX_UNEXPLAINED_SECONDS):
            return f"{prefix}. The gate has no result: {lag.error or 'it is still running'}."
        return None

    def list_problems(self) -> Iterator[Problem]:
        channels = self._catalog.channels
        for name, lag in self._lags.items():
            state = channels.get(name)
            if state and state.policy == "auto" and self._catalog.get_separate_stable(name):
                is_reporter = state.block is not None or self._is_responsible(name)
                if is_reporter and (message := self._describe_lag(name, state, lag)):
                    yield Problem("stable_behind", name, message)
        for name in self._presented_names & channels.keys():
            if version := channels[name].presented_version:
                yield Problem(
                    "promotion_lost",
                    name,
                    f"A station has had version {version} of {name} as stable, and a restore or a "
                    "recovery has lost that promotion. Such stations may not inspect until stable "
                    "reaches it. A later version can hold rows that were kept back, so first "
                    "repeat any lost policy, protected defect and retraction. Then run "
                    f"`refbank channel promote {name} VERSION`.",
                )
