"""Single-decree Paxos, by which the voters of a new cluster choose its identity. No I/O.

The identity must be random, since the same bundles can start several clusters. It must also be
agreed before etcd starts, since etcd's own cluster ID derives from it.
"""

from __future__ import annotations

from collections.abc import Sequence

import msgspec

from refbank.protocol.identity import ClusterIdentity
from refbank.quorum import is_majority

Ballot = tuple[int, str]  # (round, the proposer's node ID)


class Proposal(msgspec.Struct, frozen=True):
    ballot: Ballot
    identity: ClusterIdentity | None = None  # None: the first phase, which asks for promises


class AcceptorState(msgspec.Struct, frozen=True):
    promised: Ballot = (0, "")
    accepted: Proposal | None = None


def apply_proposal(state: AcceptorState, proposal: Proposal) -> AcceptorState:
    """Return the state that the acceptor persists and then sends as its reply."""
    if proposal.ballot < state.promised:
        return state
    return AcceptorState(proposal.ballot, proposal if proposal.identity else state.accepted)


def has_majority(ballot: Ballot, replies: Sequence[AcceptorState], voter_count: int) -> bool:
    return is_majority(sum(reply.promised == ballot for reply in replies), voter_count)


def select_identity(
    replies: Sequence[AcceptorState], candidate: ClusterIdentity
) -> ClusterIdentity:
    """Return the identity for the second phase: one that may have been chosen, if there is any."""
    accepted = [reply.accepted for reply in replies if reply.accepted]
    latest = max(accepted, key=lambda proposal: proposal.ballot, default=None)
    return latest.identity if latest and latest.identity else candidate
