"""The evidence that begins and ends a suspension of automatic promotions."""

import pytest

from refbank.protocol.channels import ChannelState, Suspension
from refbank.server.channels import suspensions
from refbank.server.cluster.catalog import Head

HEAD = Head(
    version=7, digest="d", next_version=1000, row_count=1, coverage_radius=0.0, published_at=0.0
)
PROTECTED = ChannelState(stable=HEAD.pointer, gate_revision=3)


def recover_state(state, *, has_backup, is_complete=False):
    return suspensions.recover_state(state, HEAD, is_complete=is_complete, has_backup=has_backup)


def present_head(state, *, revision, awaits_copies=False):
    state = suspensions.apply_presented_revision(state, HEAD, revision)
    return suspensions.apply_repeated_revision(state, None, awaits_copies=awaits_copies)


def test_a_manual_policy_needs_no_suspension():
    state = ChannelState(policy="manual", stable=HEAD.pointer, policy_revision=1)
    state = recover_state(state, has_backup=False)
    assert present_head(state, revision=5).suspension is None


@pytest.mark.parametrize(
    ("state", "has_backup", "revision", "is_resumed"),
    [
        (ChannelState(), False, 0, True),
        (ChannelState(), False, 1, False),
        (ChannelState(), True, 0, False),
        (PROTECTED, False, 3, False),
        (recover_state(ChannelState(), has_backup=False), False, 0, True),
        (recover_state(PROTECTED, has_backup=False), False, 0, False),
    ],
)
def test_a_station_ends_a_suspension_only_without_a_backup_and_a_protection(
    state, has_backup, revision, is_resumed
):
    state = recover_state(state, has_backup=has_backup)
    assert (state.stable, state.suspension.first_version) == (HEAD.pointer, 1000)
    assert (present_head(state, revision=revision).suspension is None) == is_resumed


@pytest.mark.parametrize("revisions", [(0, 2), (2, 0), (2, 1, 0)])
def test_a_lost_protection_prevails_in_any_order(revisions):
    state = recover_state(ChannelState(), has_backup=False)
    for revision in revisions:
        state = present_head(state, revision=revision)
    assert state.suspension == Suspension(first_version=1000, lost_revision=2)


def test_a_backup_ends_a_suspension_only_if_no_station_knows_more():
    state = suspensions.begin_epoch(PROTECTED, HEAD, is_suspended=False)
    assert present_head(state, revision=3) == state
    state = present_head(state, revision=5)
    assert suspensions.apply_repeated_revision(state, 4).suspension is not None
    resumed = suspensions.apply_repeated_revision(state, 5)
    assert resumed.suspension is None
    assert present_head(resumed, revision=5) == resumed
    assert present_head(resumed, revision=6).suspension is not None


def test_a_suspension_outlasts_the_next_restore():
    state = present_head(ChannelState(), revision=2)
    assert suspensions.begin_epoch(state, HEAD, is_suspended=False).suspension == state.suspension


def test_a_suspension_outlasts_the_wait_for_copies_and_a_complete_recovery():
    state = recover_state(ChannelState(), has_backup=False)
    state = present_head(state, revision=0, awaits_copies=True)
    assert suspensions.apply_repeated_revision(state, 9, awaits_copies=True).suspension is not None
    assert recover_state(state, has_backup=False, is_complete=True) == state
    assert suspensions.apply_repeated_revision(state, None).suspension is None
    state = present_head(state, revision=2, awaits_copies=True)
    assert suspensions.apply_repeated_revision(state, None).suspension is not None
