"""The wait for copies after a restore, or after a recovery that may have lost writes. No I/O.

Stations and scoring-only nodes are *holders*: they store signed copies of removals, and stations
also the evidence of a policy or a protected defect. Until each has presented its copies, or an
operator has waived them, no part passes and `stable` stays. See journal/copy-waits.md.
"""

from __future__ import annotations

from collections.abc import Sequence
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from refbank.protocol.limits import MAX_TEXT_LENGTH

MAX_LISTED_HOLDER_COUNT = 20
_Id = Annotated[str, Meta(max_length=200)]


class CopyWait(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The holders that a part type awaits. The counts are 0 until the cluster has read them."""

    station_count: int = 0
    station_ids: tuple[str, ...] = ()  # the first ones
    node_count: int = 0
    node_ids: tuple[str, ...] = ()  # likewise, as the lost cluster named them
    awaits_backup: bool = False  # After a recovery, a follower may have confirmed lost decisions.

    @property
    def awaits_only_nodes(self) -> bool:
        """Scoring-only nodes store removals, but no evidence of a policy or a protected defect."""
        return bool(self.node_count) and not (self.station_count or self.awaits_backup)


# What the catalog stores. None: the wait has ended, but a station's list of holders can reopen it.
StoredWait = CopyWait | Literal["waived"] | None


class HolderNode(msgspec.Struct, frozen=True, order=True):
    """A scoring-only node's data directory, which a restore can give to a node with another ID."""

    cluster_id: _Id
    node_id: _Id


class NodePresentation(msgspec.Struct, frozen=True, kw_only=True):
    """A scoring-only node has presented all of its copies in the epoch `epoch_id`."""

    epoch_id: _Id
    nodes: tuple[HolderNode, ...]  # that its data directory has been


class WaiverRequest(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    reason: Annotated[str, Meta(min_length=1, max_length=MAX_TEXT_LENGTH)] | None = None


def format_epoch_id(cluster_id: str | None, epoch: str | None) -> str:
    """Return a name that each restore and each recovery changes."""
    return f"{cluster_id}/{epoch}"


def parse_epoch_id(epoch_id: str) -> tuple[str, str]:
    cluster_id, _, epoch = epoch_id.partition("/")
    return cluster_id, epoch


def summarize_holders(station_ids: Sequence[str], nodes: Sequence[HolderNode]) -> CopyWait:
    return CopyWait(
        station_count=len(station_ids),
        station_ids=tuple(station_ids[:MAX_LISTED_HOLDER_COUNT]),
        node_count=len(nodes),
        node_ids=tuple(node.node_id for node in nodes[:MAX_LISTED_HOLDER_COUNT]),
    )


def _format_ids(noun: str, ids: tuple[str, ...], count: int) -> list[str]:
    omitted = f" and {count - len(ids)} more" if count > len(ids) else ""
    return [f"{noun}{'s' * (count > 1)} {', '.join(ids)}{omitted}"] if count else []


def describe_holders(wait: CopyWait) -> str:
    texts = _format_ids("station", wait.station_ids, wait.station_count)
    texts += _format_ids("scoring-only node", wait.node_ids, wait.node_count)
    return " and ".join(texts + ["the backup"] * wait.awaits_backup)


def describe_copy_wait(part_type: str, wait: CopyWait | None = None) -> str:
    """Return why no part passes. A station has no `wait`, since its head names no holder."""
    prefix = f"no part of part_type={part_type!r} passes after a restore or a recovery until"
    if wait is None:
        return f"{prefix} all holders have presented their copies of removals; see `refbank status`"
    if not (holders := describe_holders(wait)):
        return (
            f"{prefix} the holders of copies are counted; repeat an interrupted `refbank restore`"
        )
    step = "Connect them"
    if wait.awaits_backup:
        step = "Run `refbank restore BACKUP --decisions-only`, and connect any others"
    return (
        f"{prefix} these have presented their copies of removals and protections: {holders}. "
        f"{step}. If one cannot return, or the nodes log that they are ignoring its removals, "
        "repeat the decisions that were not reported as backed up, and run "
        f"`refbank cluster waive-copies {part_type}`"
    )
