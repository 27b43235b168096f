"""Decides when `stable` waits because a restore or a recovery may have lost its protection.

The policy `manual` and the protected defects keep versions from `stable`, which cannot go back.
A cluster that has lost them would promote those versions' rows as soon as stations resend them.
These functions have no I/O. See journal/suspended-promotions.md and journal/copy-waits.md.
"""

from __future__ import annotations

from msgspec.structs import replace

from refbank.protocol.channels import NO_VERSION, ChannelState, Suspension
from refbank.server.cluster.catalog import Head


def suspend_promotions(state: ChannelState, head: Head | None, lost_revision: int) -> ChannelState:
    """Keep `stable` until the protections up to `lost_revision` have been repeated."""
    if state.policy == "manual":
        return state
    if head is None:
        first_version = 0
    else:
        first_version = head.next_version if head.next_version > head.version + 1 else head.version
    if state.suspension is not None:
        lost_revision = max(lost_revision, state.suspension.lost_revision)
    return replace(
        state,
        stable=state.stable or (head.pointer if head else NO_VERSION),
        suspension=Suspension(first_version=first_version, lost_revision=lost_revision),
    )


def suspend_until_presented(state: ChannelState, head: Head | None) -> ChannelState:
    """Keep `stable` during a wait for copies that has begun after the decisions were repeated."""
    if state.suspension or not (suspended := suspend_promotions(state, head, 0)).suspension:
        return state
    return replace(suspended, suspension=replace(suspended.suspension, is_repeated=True))


def begin_epoch(state: ChannelState, head: Head | None, *, is_suspended: bool) -> ChannelState:
    """Return the state with which a restore or a recovery continues from `state`."""
    state = replace(state, known_revision=state.protection_revision)
    if is_suspended or state.suspension:
        return suspend_promotions(state, head, 0)
    return state


def recover_state(
    state: ChannelState, head: Head | None, *, is_complete: bool, has_backup: bool
) -> ChannelState:
    """Return the state after a recovery. Unless `is_complete`, it may have lost the last writes."""
    recovered, earlier = begin_epoch(state, head, is_suspended=not is_complete), state.suspension
    if (suspension := recovered.suspension) is None:
        return recovered
    if is_complete and earlier is not None:
        return replace(
            recovered, suspension=replace(earlier, first_version=suspension.first_version)
        )
    is_unprotected = earlier.awaits_station if earlier else state.stable is None
    awaits_station = is_unprotected and not has_backup
    return replace(recovered, suspension=replace(suspension, awaits_station=awaits_station))


def apply_presented_revision(state: ChannelState, head: Head | None, revision: int) -> ChannelState:
    """Return the state once a station has presented a head.

    `revision` is its `protection_revision` if it is of an earlier epoch, and else 0.
    """
    suspension = state.suspension
    if revision <= state.known_revision:
        if suspension is None or not suspension.awaits_station:
            return state
        return replace(
            state, suspension=replace(suspension, awaits_station=False, is_repeated=True)
        )
    if suspension is None:
        return suspend_promotions(state, head, revision)
    revision = max(revision, suspension.lost_revision)
    suspension = Suspension(first_version=suspension.first_version, lost_revision=revision)
    return replace(state, suspension=suspension)


def apply_repeated_revision(
    state: ChannelState, revision: int | None, *, awaits_copies: bool = False
) -> ChannelState:
    """Return the state once the protections up to `revision`, if any, are repeated or given up.

    The suspension outlasts `awaits_copies`, since an awaited station may know a later revision.
    """
    if (suspension := state.suspension) is None:
        return state
    if revision is not None:
        state = replace(state, known_revision=max(state.known_revision, revision))
        is_repeated = suspension.lost_revision <= state.known_revision
        suspension = replace(suspension, is_repeated=is_repeated)
    has_ended = suspension.is_repeated and not awaits_copies
    return replace(state, suspension=None if has_ended else suspension)
