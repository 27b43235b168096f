"""The messages between a cluster and its backups. Times are Unix seconds."""

from __future__ import annotations

from typing import Literal

import msgspec

from refbank.protocol.channels import ChannelState
from refbank.protocol.ledger import Contribution
from refbank.protocol.messages import Credential, PartType, Text, Tombstone
from refbank.protocol.records import LedgerRecord

BACKUP_WAIT_SECONDS = 4.0  # the longest that the reply to a decision waits for a follower
DATA_KIND = "data"  # of a record that a follower copies like a decision, but that the status omits
_UPLOADS_SUFFIX = ":uploads"  # No name contains a colon.

# Of a lost upload that has been returned to the cluster. A removed one needs no orphan.
UploadState = Literal["acknowledged", "orphan", "removed"]


def format_uploads_subject(part_type: str) -> str:
    """Uploads have a subject of their own, so that no decision waits for their download."""
    return part_type + _UPLOADS_SUFFIX


def parse_uploads_subject(subject: str) -> str | None:
    """Return the part type, or None for the subject of decisions."""
    return subject.removesuffix(_UPLOADS_SUFFIX) if subject.endswith(_UPLOADS_SUFFIX) else None


class Decision(msgspec.Struct, frozen=True, kw_only=True):
    """Who has taken a decision that a restore must not undo, when, and why."""

    kind: str  # retraction, withdrawal, rejection, deletion or revocation; later releases add more
    subject: str  # the part type's name, or the credential's ID
    decision_id: str  # unique for the subject; every repetition has the same
    description: str  # of what it affects, for people
    author: str
    reason: str | None = None
    created_at: float


class StorePosition(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A point in the history of a cluster's metadata store."""

    cluster_id: str
    epoch: int
    revision: int


class BackupChanges(msgspec.Struct, frozen=True, kw_only=True):
    """What a follower has to copy."""

    position: StorePosition
    catalog_revision: int  # changes with each version, part type and audit record
    subjects: tuple[str, ...]  # of the decisions that the follower lacks
    cluster_time: float | None = None  # None from release 0.6.0
    upload_subjects: tuple[str, ...] = ()  # likewise of uploads; see `format_uploads_subject`


class UploadList(msgspec.Struct, frozen=True, kw_only=True):
    """One page of acknowledged uploads. The last one includes the unpublished ones."""

    uploads: list[Contribution]
    version: int  # the last one that the page covers
    has_next_page: bool = False


class SubjectState(msgspec.Struct, frozen=True, kw_only=True):
    """What the decisions on a subject have left, apart from a part type's ledger."""

    part_type: PartType | None
    tombstones: tuple[Tombstone, ...]
    credential: Credential | None
    channel: ChannelState = ChannelState()  # of `part_type`
    records: tuple[LedgerRecord, ...] = ()  # the cluster's own


class BackupConfirmation(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A backup has durably stored every decision up to `position`."""

    position: StorePosition
    subject: str | None = None  # None: on all subjects, and the backup is complete
    follower_id: str | None = None  # None: a single run of `refbank backup`


class FollowerHeartbeat(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    location: Text  # of the backup, for people
    error: Text | None = None  # why the backup is not current


class BackupStatus(msgspec.Struct, frozen=True, kw_only=True):
    is_backed_up: bool | None  # None if the cluster has never had a backup


def format_head_digests(head_digest: str | None, stable_digest: str | None) -> str | None:
    """Return what changes whenever a backup has blobs to copy. `stable_digest` is a blob's."""
    is_separate = stable_digest not in (None, head_digest)
    return f"{head_digest} {stable_digest}" if is_separate else head_digest
