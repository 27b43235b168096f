"""Channels: pointers into a part type's one chain of versions, which only move forward.

`latest` is the head. `stable` is the head too, until its policy or the gate keeps it behind.
"""

from __future__ import annotations

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from refbank.errors import InvalidInputError
from refbank.protocol.limits import MAX_SEQUENCE, MAX_TEXT_LENGTH

ChannelName = Literal["stable", "latest"]
PromotionPolicy = Literal["auto", "manual"]

_Reason = Annotated[str, Meta(min_length=1, max_length=MAX_TEXT_LENGTH)]
_Version = Annotated[int, Meta(ge=1, le=MAX_SEQUENCE)]


class VersionPointer(msgspec.Struct, frozen=True, omit_defaults=True):
    """A committed version, or version 0 with an empty digest before the first."""

    version: int
    digest: str  # of the manifest
    # If the manifest's shards had been collected: a copy of it that names rebuilt ones.
    layout_digest: str | None = None

    @property
    def blob_digest(self) -> str:
        """The blob from which a replica learns which shards to load."""
        return self.layout_digest or self.digest


NO_VERSION = VersionPointer(0, "")


class BlockingDefect(msgspec.Struct, frozen=True, kw_only=True):
    """A registered defect that fails on `stable`, and would pass on a candidate."""

    defect_id: str
    station_id: str | None  # that registered it; None for an evaluation part
    contribution_ids: tuple[str, ...] = ()  # whose rows cover it on the candidate
    contributing_station_ids: tuple[str, ...] = ()


class GateBlock(msgspec.Struct, frozen=True, kw_only=True):
    """Why the gate keeps `stable` behind."""

    since: float
    defect_count: int
    defects: tuple[BlockingDefect, ...]  # the first ones


class ChannelState(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What the catalog and a backup store about a part type's `stable`."""

    policy: PromotionPolicy = "auto"
    stable: VersionPointer | None = None  # None while each commit moves it with the head
    promoted_at: float | None = None
    promoted_by: str | None = None  # None for an automatic promotion
    reason: str | None = None
    candidate: VersionPointer | None = None  # Its blobs are retained until it is promoted.
    block: GateBlock | None = None
    # The highest version that a station has seen as `stable`, if a restore or recovery lost that.
    presented_version: int = 0


class Channel(msgspec.Struct, frozen=True, kw_only=True):
    """A channel, as a quorum has it."""

    part_type: str
    name: ChannelName
    version: int  # 0 before the first version
    digest: str
    head_version: int
    policy: PromotionPolicy  # of `stable`
    promoted_at: float | None = None
    promoted_by: str | None = None  # None for an automatic promotion
    reason: str | None = None
    block: GateBlock | None = None
    layout_digest: str | None = None  # as in VersionPointer
    is_backed_up: bool | None = None  # after a change; None if the cluster has no backup follower


class PolicyRequest(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    policy: PromotionPolicy
    reason: _Reason | None = None


class PromotionRequest(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    version: _Version
    reason: _Reason
    override_gate: bool = False


def validate_channel(channel: object) -> ChannelName:
    if channel == "stable":
        return "stable"
    if channel == "latest":
        return "latest"
    raise InvalidInputError(f"channel={channel!r:.80}; expected 'stable' or 'latest'")


def select_pointer(
    head: VersionPointer, stable: VersionPointer | None, channel: ChannelName
) -> VersionPointer:
    """`stable` is None wherever a message omits it because it equals `head`."""
    return stable if channel == "stable" and stable is not None else head
