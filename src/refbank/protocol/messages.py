"""JSON messages of the public API. Times are Unix seconds."""

from __future__ import annotations

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from refbank.protocol.channels import ChannelName, PromotionPolicy, VersionPointer, select_pointer
from refbank.protocol.ledger import MergeProgress
from refbank.protocol.limits import (
    MAX_CAPACITY,
    MAX_CREDENTIAL_PART_TYPE_COUNT,
    MAX_SHARD_COUNT,
    MAX_TEXT_LENGTH,
    PAGE_SIZE,
)
from refbank.vectors import MAX_DIMENSION

Text = Annotated[str, Meta(min_length=1, max_length=MAX_TEXT_LENGTH)]
Capacity = Annotated[int, Meta(ge=1, le=MAX_CAPACITY)]
ReplicaCount = Annotated[int, Meta(ge=2, le=1000)]
PartTypeNames = Annotated[
    tuple[str, ...], Meta(min_length=1, max_length=MAX_CREDENTIAL_PART_TYPE_COUNT)
]
IssuedRole = Literal["admin", "reviewer", "station", "reader"]
Role = Literal[IssuedRole, "node", "scorer"]  # scorer: a scoring-only node

NO_QUORUM_HEADER = "Refbank-No-Quorum"  # The node sees no majority of the voting nodes.
GROUP_URLS_HEADER = "Refbank-Group-Urls"  # a part type's storage nodes, separated by spaces

DEFAULT_CAPACITY = 2_000_000
DEFAULT_EPSILON = 0.002


class PartTypeRequest(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    dimension: Annotated[int, Meta(ge=1, le=MAX_DIMENSION)]
    capacity: Capacity = DEFAULT_CAPACITY
    extractor_id: Text | None = None
    # The upper limit keeps the certified factor 2 (1 + epsilon) below 2.05.
    epsilon: Annotated[float, Meta(ge=0.001, le=0.024)] = DEFAULT_EPSILON
    shard_count: Annotated[int, Meta(ge=1, le=MAX_SHARD_COUNT)] | None = None


class PartTypeSettings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The settings of a part type that can change. They never affect a score."""

    replica_count: ReplicaCount = 2  # least number of replicas of each shard at each site
    max_shards_per_node: Annotated[int, Meta(ge=1)] | None = None  # None: as many as fit
    sites: tuple[Text, ...] = ()  # plants that hold it, besides the storage nodes' sites
    pinned_versions: tuple[Annotated[int, Meta(ge=1)], ...] = ()


class PartType(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    dimension: int
    capacity: int
    extractor_id: str | None
    epsilon: float
    shard_count: int
    group: str  # storage group
    settings: PartTypeSettings = PartTypeSettings()
    part_type_id: str = ""  # see part_type_ids.py
    first_version: int = 1  # its versions have at least this number
    is_retired: bool = False

    def __post_init__(self) -> None:
        if not self.part_type_id:
            msgspec.structs.force_setattr(self, "part_type_id", self.name)


class CapacityRequest(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    capacity: Capacity


class Tombstone(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """All that remains of a deleted part type."""

    name: str
    part_type_id: str
    last_version: int  # 0 if it had none
    next_version: int  # the lowest number that the name's next part type may use
    deleted_at: float
    deleted_by: str
    # Credentials that were limited to the name reach no later part type of it. False before 0.5.0.
    ends_credentials: bool = False
    was_empty: bool = False  # It had no ledger entry, so each entry under its ID is an orphan.
    creation_epoch: int = 0  # Entries from an earlier epoch are a lost part type's orphans.
    # What the deletion has destroyed although no backup had it, so that `--undelete` lacks it.
    lost_decisions: tuple[Literal["removals", "records"], ...] = ()


class Member(
    msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, cache_hash=True
):
    """A node, as the membership list records it."""

    node_id: str
    url: str
    group: str | None = "main"  # storage group; None for a node without the storage role
    voting: bool = True
    scoring: bool = True
    site: str = "main"
    etcd_client_url: str | None = None  # voting nodes of an etcd cluster only
    etcd_peer_url: str | None = None

    def __post_init__(self) -> None:
        if self.group == "":  # TOML has no null.
            msgspec.structs.force_setattr(self, "group", None)

    @property
    def is_voter(self) -> bool:
        return self.voting and self.group is not None

    @property
    def is_scoring_only(self) -> bool:
        return self.group is None and self.scoring

    @property
    def is_spare(self) -> bool:
        """A node without a role waits to replace a storage node."""
        return self.group is None and not self.scoring


class Replica(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    url: str
    site: str
    version: int
    shards: tuple[int, ...]
    stable_version: int | None = None  # that it has loaded for `stable`, if not `version`

    def get_version(self, channel: ChannelName) -> int:
        """Return 0 if it has not loaded `channel`."""
        if channel == "stable" and self.stable_version is not None:
            return self.stable_version
        return self.version


class Route(msgspec.Struct, frozen=True, kw_only=True):
    """Where the shards of a part type are loaded. A hint: every replica confirms the digest."""

    part_type: PartType
    version: int
    digest: str
    replicas: tuple[Replica, ...]
    has_quorum: bool = False  # the answering node sees one, so no restore has replaced its cluster
    age_seconds: float | None = 0.0  # since a quorum last confirmed the version; None if none has
    stable: VersionPointer | None = None  # None while that channel is the head
    has_channels: bool = False  # No node runs release 0.5.0, which refuses a request's `channel`.
    epoch: str | None = None  # as in HeadStatement; None from release 0.6.0
    removal_revision: int = 0  # likewise

    def get_pointer(self, channel: ChannelName) -> VersionPointer:
        return select_pointer(VersionPointer(self.version, self.digest), self.stable, channel)


class RetractionRequest(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    reason: Text


class BulkRetractionRequest(RetractionRequest, frozen=True, kw_only=True):
    contribution_ids: Annotated[tuple[str, ...], Meta(max_length=PAGE_SIZE)]


class CredentialRequest(
    msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True
):
    role: IssuedRole
    subject: str  # the station ID, or a person's or program's name
    part_types: PartTypeNames | None = None  # None: all
    may_replicate: bool = False


class Credential(msgspec.Struct, frozen=True, kw_only=True):
    credential_id: str
    role: Role
    subject: str
    revoked: bool = False
    part_types: tuple[str, ...] | None = None  # the only ones that it may use; None: all
    may_replicate: bool = False  # it may hold replicas of their banks, as any administrator may
    # For each of `part_types`, the generation of that name at its issue. Empty if all were 1.
    generations: tuple[int, ...] = ()
    # Likewise, the digits of its ID, or None if it did not exist yet. Empty before release 0.6.0.
    id_digits: tuple[str | None, ...] = ()


class IssuedCredential(msgspec.Struct, frozen=True, kw_only=True):
    credential: Credential
    token: str  # returned once; the cluster does not store it

    def __repr__(self) -> str:
        return f"IssuedCredential({self.credential!r})"


class NodeStatus(msgspec.Struct, frozen=True, kw_only=True):
    member: Member
    live: bool
    admitted: bool  # caught up; its stored data counts toward majorities
    loaded_shards: dict[str, tuple[int, ...]]  # by part type
    cpu_seconds: float  # of the node and its child processes since the start
    resident_bytes: int
    can_write: bool = True  # False while writes to its data disk fail or stall
    release: str | None = None  # None if it sent no report
    # Subjects by credential ID: unrevoked tokens that can write, and that this scoring-only node
    # has received since its start.
    exposed_credentials: dict[str, str] = {}


class OpenStation(msgspec.Struct, frozen=True, kw_only=True):
    """What a station last reported about its scoring."""

    station_id: str
    scoring: Literal["local", "cluster"] | None  # None if it did not say
    scoring_reason: str | None
    loaded_version: int | None  # of its replica
    reported_at: float
    lags_retraction: bool  # it scores on a replica that still has retracted rows
    threshold: float | None = None  # None without a calibration
    recent_part_count: int = 0  # that the next two fields describe
    reject_rate: float | None = None  # of the parts that passed or failed
    uninspected_share: float | None = None
    site: str | None = None  # its plant
    release: str | None = None  # None up to release 0.5.0


class PartTypeStatus(msgspec.Struct, frozen=True, kw_only=True):
    part_type: PartType
    version: int  # 0 before the first version
    row_count: int
    coverage_radius: float | None
    published_at: float | None
    pending_count: int | None  # acknowledged but unpublished; None without a quorum
    oldest_pending_at: float | None
    live_replica_count: int  # of the least replicated shard
    parts_per_second: float
    latency_p99_seconds: float | None  # recent, at the slowest replica
    held_count: int | None = None  # uploads that await a review; None without a quorum
    oldest_held_at: float | None = None
    deferred_retraction_count: int = 0  # that the head has left to later versions
    stable_version: int | None = None  # None from a node of release 0.5.0
    promotion_policy: PromotionPolicy = "auto"
    stations: tuple[OpenStation, ...] = ()
    merge: MergeProgress | None = None  # of the running one


class Problem(msgspec.Struct, frozen=True):
    """A condition that needs an operator. Later releases may add kinds."""

    kind: str
    subject: str  # the node, group, part type or station that it concerns
    message: str


class ClusterStatus(msgspec.Struct, frozen=True, kw_only=True):
    has_quorum: bool
    nodes: tuple[NodeStatus, ...]
    part_types: tuple[PartTypeStatus, ...]
    problems: tuple[Problem, ...] = ()
    is_upgraded: bool = False  # every node, running or not, has release 0.6.0 or a later one


class StationStatus(msgspec.Struct, frozen=True, kw_only=True):
    station_id: str
    contribution_count: int
    last_sequence: int
    last_acknowledged_at: float


class ReviewNotice(msgspec.Struct, frozen=True, kw_only=True):
    """Why an upload is not acknowledged. With the state over_quota, it was not stored."""

    contribution_id: str
    state: Literal["held", "over_quota", "rejected"]
    reason: str


class ErrorResponse(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    code: str
    message: str
    review: ReviewNotice | None = None
