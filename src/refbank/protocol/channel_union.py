"""Unites the states that several sources have of one part type's `stable`. No I/O."""

from __future__ import annotations

from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from refbank.protocol.channels import ChannelState, Suspension, VersionPointer


def _get_policy_rank(state: ChannelState) -> tuple[int, bool, int]:
    """Two histories can have the same order, and then `manual` wins."""
    return state.policy_order, state.policy == "manual", state.policy_sequence


def _unite_suspensions(suspensions: list[Suspension]) -> Suspension | None:
    def get_rank(item: Suspension) -> tuple[int, bool, bytes]:
        return item.lost_revision, not item.is_repeated, msgspec.json.encode(item)

    return max(suspensions, key=get_rank, default=None)


def unite_channel_states(
    base: ChannelState, others: Iterable[ChannelState], head: VersionPointer
) -> ChannelState:
    """Return `base` with the latest policy and the highest `stable`, whatever the order.

    `head` belongs to `base`. A promotion of a later version is lost with that version; the caller
    omits any other `stable` that is not in the chain of `head`.
    """
    states = [base, *others]
    latest = max(states, key=_get_policy_rank)
    # A change of the policy ends a suspension.
    suspensions = [
        s.suspension for s in states if s.suspension and s.policy_order == latest.policy_order
    ]
    united = replace(
        base,
        policy=latest.policy,
        policy_sequence=latest.policy_sequence,
        policy_revision=max(state.policy_revision for state in states),
        gate_revision=max(state.gate_revision for state in states),
        suspension=_unite_suspensions(suspensions) if latest.policy == "auto" else None,
        block=base.block if latest.policy == "auto" else None,
    )
    if united.policy == "auto" and not any(s.stable or s.suspension for s in states):
        return united
    stable = base.stable or head
    promotions = [
        ((s.stable.version, msgspec.json.encode(s)), s.stable, s)
        for s in states
        if s.stable and stable.version < s.stable.version <= head.version
    ]
    if not promotions:
        return replace(united, stable=stable)
    _, stable, promoted = max(promotions, key=lambda item: item[0])
    return replace(
        united,
        stable=VersionPointer(stable.version, stable.digest),  # Another layout's blobs are absent.
        promoted_at=promoted.promoted_at,
        promoted_by=promoted.promoted_by,
        reason=promoted.reason,
        candidate=None,
        block=None,
        presented_version=base.presented_version * (base.presented_version > stable.version),
    )
