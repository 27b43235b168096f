"""Unites a running cluster's `stable` with the state that a restore has read from its sources."""

from __future__ import annotations

from msgspec.structs import replace

from refbank.protocol.channel_union import unite_channel_states
from refbank.protocol.channels import NO_VERSION, ChannelState, Suspension
from refbank.server.archive.archive import Archive
from refbank.server.channels.store import ChannelSnapshot, read_snapshot, write_state
from refbank.server.channels.suspensions import suspend_promotions
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_7, Head, decode_head
from refbank.server.ingest.gate_revisions import confirm_state


def continue_state(
    current: ChannelState, restored: ChannelState, head: Head | None
) -> ChannelState:
    """Return the union, suspended. Any `stable` of `restored` is in the chain of `head`."""
    other = replace(restored, policy_sequence=restored.policy_order, gate_revision=0)
    if current.policy_revision and not current.policy_sequence and not restored.policy_sequence:
        # Release 0.6.0 has made both changes, perhaps in two epochs, so their order is unknown.
        is_manual = "manual" in (current.policy, restored.policy)
        other = replace(other, policy="manual" if is_manual else "auto", policy_sequence=0)
        other = replace(other, policy_revision=current.policy_revision)
    state = unite_channel_states(current, [other], head.pointer if head else NO_VERSION)
    if state.policy != current.policy:  # A signed head and a late request depend on the revision.
        revision = max(state.policy_revision, current.policy_revision + 1)
        state = replace(state, policy_revision=revision)
    if state.policy == "manual":
        return state
    lost_revision = restored.suspension.lost_revision if restored.suspension else 0
    if (suspension := current.suspension) is None:
        return suspend_promotions(state, head, lost_revision)
    lost_revision = max(lost_revision, suspension.lost_revision)
    suspension = Suspension(first_version=suspension.first_version, lost_revision=lost_revision)
    return replace(state, suspension=suspension)


async def unite_channel(archive: Archive, restored: ChannelState) -> ChannelSnapshot:
    """A promotion of a version that the cluster has lost is not repeated."""
    while True:
        snapshot = await read_snapshot(archive.coordinator, archive.name)
        await archive.catch_up(head := decode_head(snapshot.result.records, archive.name))
        if (stable := restored.stable) is not None:
            is_in_chain = archive.store.history.get_manifest_digest(stable.version) == stable.digest
            stable = stable if is_in_chain else None
        state = continue_state(snapshot.state, replace(restored, stable=stable), head)
        if archive.coordinator.catalog.feature_level < FEATURE_LEVEL_0_7:
            state = replace(state, policy_sequence=0)
        if state == snapshot.state:
            await confirm_state(archive)
            return snapshot
        await write_state(archive, snapshot, state)


async def require_empty_version(archive: Archive) -> None:
    """Keep a backup's uploads out of the unchecked first `stable` of a protected part type."""
    while True:
        snapshot = await read_snapshot(archive.coordinator, archive.name)
        if snapshot.head != NO_VERSION or snapshot.state.needs_empty_version:
            break
        state = replace(snapshot.state, presented_version=1)
        if not state.needs_empty_version or await write_state(archive, snapshot, state):
            break
    await archive.coordinator.refresh_catalog()
