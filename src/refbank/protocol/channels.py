"""Channels: pointers into a part type's one chain of versions, which only move forward.

`latest` is the head. `stable` is the head too, until its policy or the gate keeps it behind.
"""

from __future__ import annotations

from collections.abc import Sequence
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
    """A protected defect that would pass on a candidate."""

    defect_id: str
    station_id: str | None  # that registered it; None for an evaluation part
    contribution_ids: tuple[str, ...] = ()  # whose rows cover it on the candidate
    contributing_station_ids: tuple[str, ...] = ()
    is_truncated: bool = False  # Further contributions may cover it.


class GateBlock(msgspec.Struct, frozen=True, kw_only=True):
    """Why the gate keeps `stable` behind."""

    since: float
    defect_count: int
    defects: tuple[BlockingDefect, ...]  # the first ones


class GateResult(msgspec.Struct, frozen=True, kw_only=True):
    """What the gate says now about promoting `version`. It passes if `defects` is empty."""

    version: int
    stable_version: int
    has_protected_defects: bool  # Without one, every version passes.
    defects: tuple[BlockingDefect, ...]


class Suspension(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Keeps `stable` behind while a restore or a recovery may have lost what protected it."""

    first_version: int  # that publishes the surviving bank again, and so may become `stable`
    lost_revision: int = 0  # the highest lost `protection_revision` that a station has presented
    awaits_station: bool = False  # A station's head that shows no lost protection sets the next.
    is_repeated: bool = False  # The known decisions are repeated; only a wait for copies remains.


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
    gate_revision: int = 0  # rises with each change to the registered defects
    policy_revision: int = 0  # rises with each change to `policy`
    policy_sequence: int = 0  # orders those changes across epochs; 0 if release 0.6.0 made the last
    known_revision: int = 0  # The earlier epochs' protections up to this revision are not lost.
    suspension: Suspension | None = None  # only under `auto`

    @property
    def protection_revision(self) -> int:
        """It rises with each change to the policy or to the protected defects."""
        return self.policy_revision + self.gate_revision

    @property
    def policy_order(self) -> int:
        """Of two states, the one with the higher number has the later policy."""
        return self.policy_sequence or self.policy_revision

    @property
    def signed_revision(self) -> int:
        """A head names a lost revision too, since it replaces the stations' evidence of that."""
        lost_revision = self.suspension.lost_revision if self.suspension else 0
        return max(self.protection_revision, lost_revision) if self.stable else 0

    @property
    def needs_empty_version(self) -> bool:
        """Whether a protected part type has lost all of its versions.

        A first version becomes `stable` unchecked, so an empty one must precede the resends.
        """
        return self.stable == NO_VERSION and bool(self.presented_version and self.signed_revision)

    def list_pointers(self) -> list[VersionPointer]:
        """Return the versions whose blobs the nodes retain."""
        return [pointer for pointer in (self.stable, self.candidate) if pointer and pointer.version]


class Channel(msgspec.Struct, frozen=True, kw_only=True):
    """A channel, as a quorum has it."""

    part_type: str
    name: ChannelName
    version: int  # 0 before the first version
    digest: str
    head_version: int
    policy: PromotionPolicy  # of `stable`
    policy_revision: int = 0
    gate_revision: int = 0  # rises when a change to the defects outdates the gate's results
    promoted_at: float | None = None
    promoted_by: str | None = None  # None for an automatic promotion
    reason: str | None = None
    block: GateBlock | None = None
    is_suspended: bool = False  # after a restore or a recovery, which may have lost a protection
    awaits_decisions: bool = False  # The suspension outlasts the wait for the holders' copies.
    is_backed_up: bool | None = None  # in the reply to a change, once the cluster has had a backup


class PolicyRequest(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    policy: PromotionPolicy
    reason: _Reason | None = None
    policy_revision: int | None = None  # With it, a late request undoes no later change.


class DefectName(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    defect_id: str
    station_id: str | None = None  # None for an evaluation part


class PromotionRequest(
    msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True
):
    version: _Version
    reason: _Reason
    override_gate: bool | None = None  # Only True overrides it.
    # With it, an override is refused if any other protected defect would pass.
    accepted_defects: tuple[DefectName, ...] | None = None

    def __post_init__(self) -> None:
        if self.accepted_defects is not None and not self.override_gate:
            raise ValueError("accepted_defects needs override_gate=True")

    def select_unaccepted(self, defects: Sequence[BlockingDefect]) -> list[BlockingDefect]:
        if self.override_gate and self.accepted_defects is None:
            return []
        names = {(item.station_id, item.defect_id) for item in self.accepted_defects or ()}
        return [item for item in defects if (item.station_id, item.defect_id) not in names]


class RevertedStation(msgspec.Struct, frozen=True, kw_only=True):
    """What a revert would retract of one station's uploads, or would promote."""

    station_id: str
    contribution_count: int
    row_count: int
    first_acknowledged_at: float
    last_acknowledged_at: float


class RevertScope(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The contributions that a revert covers. Those acknowledged after its preview stay."""

    to_version: _Version
    station_ids: tuple[str, ...] | None = None  # None: all
    head_version: _Version  # at the preview
    unpublished_ids: tuple[str, ...] = ()  # likewise


class RevertPreview(msgspec.Struct, frozen=True, kw_only=True):
    scope: RevertScope
    stations: tuple[RevertedStation, ...]  # without the contributions that are already retracted
    # What stays, and is not on `stable` yet. None from a node of release 0.6.0.
    promoted_stations: tuple[RevertedStation, ...] | None = None


class RevertRequest(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    scope: RevertScope  # from a preview
    reason: _Reason


class RevertResult(msgspec.Struct, frozen=True, kw_only=True):
    version: int  # the first without the contributions
    stable: Channel  # at least that version
    is_backed_up: bool | None = None


def describe_defects(block: GateBlock) -> str:
    """Return a clause that names the defects, and the contributions that cover them."""

    def describe_defect(defect: BlockingDefect) -> str:
        owner = f"station {defect.station_id}" if defect.station_id else "the evaluation set"
        text = f"{defect.defect_id} of {owner}"
        if defect.contribution_ids:
            text += f" (covered by {', '.join(defect.contribution_ids)}"
            text += f" from {', '.join(defect.contributing_station_ids)}"
            text += ", among others)" if defect.is_truncated else ")"
        elif not defect.is_truncated:
            text += " (not through added rows)"
        return text

    omitted_count = block.defect_count - len(block.defects)
    texts = [*map(describe_defect, block.defects), *[f"{omitted_count} more"] * bool(omitted_count)]
    return f"these registered defects would pass: {'; '.join(texts)}"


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
