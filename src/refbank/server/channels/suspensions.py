"""Decides when `stable` waits because a restore or a recovery may have lost its protection.

The policy `manual` and the protected defects keep versions from `stable`, which cannot go back.
A cluster that has lost them would promote those versions' rows as soon as stations resend them.
These functions have no I/O. See journal/suspended-promotions.md.
"""

from __future__ import annotations

from msgspec.structs import replace

from refbank.protocol.channels import NO_VERSION, ChannelState, Suspension
from refbank.server.cluster.catalog import Head


def _suspend_promotions(state: ChannelState, head: Head | None, revision: int) -> ChannelState:
    """`revision` becomes `Suspension.lost_revision`."""
    if state.policy == "manual":
        return state
    if head is None:
        first_version = 0
    else:
        first_version = head.next_version if head.next_version > head.version + 1 else head.version
    return replace(
        state,
        stable=state.stable or (head.pointer if head else NO_VERSION),
        suspension=Suspension(first_version=first_version, lost_revision=revision),
    )


def begin_epoch(state: ChannelState, head: Head | None, *, is_suspended: bool) -> ChannelState:
    """Return the state with which a restore or a recovery continues from `state`."""
    state = replace(state, known_revision=state.protection_revision)
    if is_suspended or state.suspension:
        revision = state.suspension.lost_revision if state.suspension else 0
        return _suspend_promotions(state, head, revision)
    return state


def recover_state(state: ChannelState, head: Head | None, *, has_backup: bool) -> ChannelState:
    """Return the state after a recovery that may have lost the part type's last writes."""
    recovered = begin_epoch(state, head, is_suspended=True)
    is_unprotected = state.suspension.awaits_station if state.suspension else state.stable is None
    if has_backup or not is_unprotected:
        return recovered
    assert recovered.suspension is not None
    return replace(recovered, suspension=replace(recovered.suspension, awaits_station=True))


def apply_presented_revision(state: ChannelState, head: Head | None, revision: int) -> ChannelState:
    """Return the state once a station has presented a head.

    `revision` is its `protection_revision` if it is of an earlier epoch, and else 0. A recovered
    cluster publishes only once the running stations have had time to present theirs, so the first
    one that ends a suspension promotes nothing before the others can begin it again.
    """
    suspension = state.suspension
    if revision <= state.known_revision:
        has_ended = suspension is not None and suspension.awaits_station
        return replace(state, suspension=None) if has_ended else state
    if suspension is None:
        return _suspend_promotions(state, head, revision)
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
