"""A node's durable copy of the catalog. It holds committed state only, but may be stale."""

from __future__ import annotations

import asyncio
import dataclasses
import itertools
import logging
import secrets
import time
from collections import ChainMap
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from refbank.formats import decode_record
from refbank.protocol.channels import (
    NO_VERSION,
    ChannelName,
    ChannelState,
    VersionPointer,
    select_pointer,
)
from refbank.protocol.copy_waits import CopyWait, HolderNode, StoredWait, format_epoch_id
from refbank.protocol.heads import HeadStatement, SignedHead, sign_head
from refbank.protocol.identity import ClusterIdentity, get_cluster_id, sign_lineage
from refbank.protocol.messages import Credential, Member, PartType, Tombstone
from refbank.protocol.moves import Move
from refbank.protocol.part_type_ids import is_access_ended, is_issued_for_unknown
from refbank.protocol.removal_notices import RemovalNotice, decode_notices
from refbank.protocol.signatures import SigningKey
from refbank.server.cluster import keys
from refbank.server.cluster.catalog_file import CatalogFile
from refbank.server.cluster.catalog_log import Anchor, LoggedChanges, find_anchor
from refbank.server.cluster.catalog_seals import Seal, SealedContent
from refbank.server.cluster.copy_wait_keys import decode_awaited_nodes
from refbank.server.cluster.member_history import (
    decode_removed_members,
    get_members_revision,
    have_diverged,
)
from refbank.server.concurrency import ChangeSet, Signal
from refbank.server.keyring import Keyring
from refbank.server.mappings import apply_item_changes
from refbank.storage.metadata import Record

T = TypeVar("T")
Position = tuple[int, int]  # (epoch, revision)

CATALOG_FILE_NAME = "catalog"
CATALOG_FORMAT_VERSION = 1
MIN_FEATURE_LEVEL = 2  # of release 0.5.0; a node below it counts as down
FEATURE_LEVEL_0_6 = 3  # the formats that release 0.6.0 adds, which a node of 0.5.0 cannot read
FEATURE_LEVEL_0_7 = 4  # the formats that release 0.7.0 adds, which a node of 0.6.0 drops or refuses
FEATURE_LEVEL = FEATURE_LEVEL_0_7  # of this release
_STORED_WAIT: Any = StoredWait
_MAX_LINEAGE_LENGTH = 8  # Each signed head lists these epochs.
# A change to one of these changes the signed head of every part type.
_STATEMENT_KEYS = frozenset({keys.IDENTITY, keys.FEATURE_LEVEL, keys.EPOCH, keys.EPOCH_LINEAGE})

logger = logging.getLogger(__name__)


class Head(msgspec.Struct, frozen=True, kw_only=True):
    """The newest committed version of a part type."""

    version: int
    digest: str
    next_version: int  # version + 1, except after a restore or disaster recovery
    row_count: int
    coverage_radius: float
    published_at: float
    vector_count: int = 0  # as in the manifest; 0 after a restore, or from release 0.5.0
    merge_slowdown: float = 1.0  # the duration of recent merges over their estimate
    retracted_version: int | None = None  # as in HeadStatement
    retraction_budget: int | None = None  # of the next version; see retraction_budget.py
    deferred_retraction_count: int = 0  # They stay in the tail.
    has_deferred_withdrawals: bool = False  # likewise; the next version splits large ones
    # Removals were too slow for the uploads' deadline. Uploads are refused until the next version.
    has_interrupted_removals: bool = False
    resize_step: int | None = None  # rows that the next version of a slow resize adds or evicts
    is_resize_postponed: bool = False  # The larger bank did not fit on a disk.

    @property
    def pointer(self) -> VersionPointer:
        return VersionPointer(self.version, self.digest)


class Rollback(msgspec.Struct, frozen=True, kw_only=True):
    """The highest signed version of a part type that the cluster is known to have lost."""

    version: int
    digest: str
    reported_by: str
    reported_at: float


class LinkLimit(msgspec.Struct, frozen=True):
    """What the links of a part type's replicas in one pool carried when they refused parts."""

    bytes_per_second: float  # of one replica
    replica_count: int  # at the first measurement
    total_bytes_per_second: float  # the most that all replicas have admitted since then


def _may_follow(head: Head | None, earlier: Head) -> bool:
    return head is not None and (head.version > earlier.version or head.digest == earlier.digest)


def decode_head(records: Mapping[str, Record], part_type: str) -> Head | None:
    record = records.get(keys.HEADS + part_type)
    return msgspec.json.decode(record.value, type=Head) if record else None


def decode_channel_state(records: Mapping[str, Record], part_type: str) -> ChannelState:
    record = records.get(keys.CHANNELS + part_type)
    return msgspec.json.decode(record.value, type=ChannelState) if record else ChannelState()


def decode_part_type(records: Mapping[str, Record], name: str) -> PartType | None:
    record = records.get(keys.PART_TYPES + name)
    return msgspec.json.decode(record.value, type=PartType) if record else None


def decode_tombstones(records: Mapping[str, Record], name: str) -> list[Tombstone]:
    record = records.get(keys.TOMBSTONES + name)
    return msgspec.json.decode(record.value, type=list[Tombstone]) if record else []


def decode_first_version(records: Mapping[str, Record]) -> int:
    return int(records[keys.FIRST_VERSION].value) if keys.FIRST_VERSION in records else 1


def decode_epoch(records: Mapping[str, Record]) -> int:
    return int(records[keys.EPOCH].value) if keys.EPOCH in records else 0


def decode_epoch_lineage(records: Mapping[str, Record]) -> list[str]:
    """Return the last values of `HeadStatement.epoch`, of which the current one is last."""
    record, number = records.get(keys.EPOCH_LINEAGE), str(decode_epoch(records))
    lineage = record.value.decode().split() if record else []
    if not lineage or lineage[-1].partition("-")[0] != number:
        lineage.append(number)  # The first epoch, or that of a recovery by release 0.5.0.
    return lineage


def extend_epoch_lineage(records: Mapping[str, Record], epoch: int) -> bytes:
    """Return the lineage after a recovery that has chosen the number `epoch`."""
    lineage = [*decode_epoch_lineage(records), f"{epoch}-{secrets.token_hex(8)}"]
    return " ".join(lineage[-_MAX_LINEAGE_LENGTH:]).encode()


def decode_identity(records: Mapping[str, Record]) -> ClusterIdentity | None:
    record = records.get(keys.IDENTITY)
    return msgspec.json.decode(record.value, type=ClusterIdentity) if record else None


def decode_position(records: Mapping[str, Record]) -> Position:
    """Return the position of one read of the whole `catalog/` prefix."""
    revisions = (r.revision for key, r in records.items() if key.startswith(keys.CATALOG))
    return decode_epoch(records), max(revisions, default=0)


def _decode_feature_level(records: Mapping[str, Record]) -> int:
    """`records` may be unverified."""
    record = records.get(keys.FEATURE_LEVEL)
    return int(record.value) if record and record.value.isdigit() else 0


def _list_part_type_names(catalog_keys: Iterable[str]) -> set[str]:
    """Return the part types to which any of `catalog_keys` belongs."""
    others = (keys.REVOCATIONS, keys.RECEIPT_KEYS)
    paths = (key.split("/") for key in catalog_keys if not key.startswith(others))
    return {path[2] for path in paths if len(path) > 2}


def _select_part_type_records(
    records: Mapping[str, Record], names: Collection[str]
) -> dict[str, Record]:
    if not names:
        return {}
    items = ((key, record) for key, record in records.items() if key.count("/") > 1)
    return {
        key: record
        for key, record in items
        if key.split("/", 3)[2] in names and _list_part_type_names([key])
    }


def _sort_by_revision(records: Mapping[str, Record]) -> dict[str, Record]:
    return dict(sorted(records.items(), key=lambda item: item[1].revision))


class CatalogUpdate(msgspec.Struct, frozen=True, kw_only=True):
    """The records written after `after_revision`, up to `position`."""

    format_version: int = CATALOG_FORMAT_VERSION
    position: Position
    after_revision: int
    records: dict[str, Record]
    seal: Seal | None = None  # None in a file of release 0.2.0
    members_revision: int | None = None  # at `position`; None in a file from before 0.5.0
    # Part types of which keys have been deleted. `records` has all of their remaining ones.
    replaced_names: tuple[str, ...] = ()
    lost_revoked_ids: tuple[str, ...] = ()  # only in a node's own file; see Catalog
    # Earlier sealed catalogs that prove those revocations to a recovery. Only with all records.
    revocation_proofs: tuple[CatalogUpdate, ...] = ()


class Catalog:
    """A change costs time for the changed records only. Each mapping is replaced when it changes,
    so a caller may keep one across an await, or read it on another thread."""

    def __init__(
        self, path: Path, initial_members: Sequence[Member], keyring: Keyring | None = None
    ) -> None:
        """Without `keyring`, for reading a stopped node's file, nothing is signed or verified."""
        self._file, self._keyring = CatalogFile(path), keyring
        self._seal: Seal | None = None  # of the records at `position`
        self._sealed = SealedContent()  # of the last seal
        self._unsealed_keys: set[str] = set()  # changed or deleted since then
        self._needs_snapshot = False  # The last update's seal was invalid.
        self._records: dict[str, Record] = {}  # in the order of their revisions
        self._change_sets: list[ChangeSet] = []
        self.position: Position = (0, 0)
        self.changed = Signal()
        self._confirmed_at: float | None = None  # by time.monotonic
        self.members = {member.node_id: member for member in initial_members}
        self.node_ids_by_url = {member.url: member.node_id for member in initial_members}
        self.removed_members: list[Member] = []
        self.identity: ClusterIdentity | None = None  # None in a catalog of release 0.2.0
        self.part_types: dict[str, PartType] = {}
        self.names_by_id: dict[str, str] = {}  # of the part types
        self.tombstones: dict[str, Tombstone] = {}  # by part type ID
        self._tombstones_by_name: dict[str, list[Tombstone]] = {}
        self.feature_level = 0
        self._epoch_lineage: tuple[str, ...] = ()  # empty below FEATURE_LEVEL_0_6
        self._removal_listeners: list[Callable[[str], object]] = []
        self.heads: dict[str, Head] = {}
        self.channels: dict[str, ChannelState] = {}
        self.rollbacks: dict[str, Rollback] = {}
        self.copy_waits: dict[str, StoredWait] = {}
        self.awaited_nodes: tuple[HolderNode, ...] | None = None
        self.moves: dict[str, Move] = {}
        self.demands: dict[str, dict[str, float]] = {}
        self.rates: dict[str, dict[str, float]] = {}
        self.link_limits: dict[str, dict[str, LinkLimit]] = {}
        self.revoked_ids: set[str] = set()  # of this catalog, and of every earlier one on this node
        self.lost_revoked_ids: set[str] = set()  # those that a recovery or a rollback has dropped
        self._revocation_proofs: tuple[CatalogUpdate, ...] = ()
        self._recorded_revocations: dict[str, bool] = {}
        for content in self._file.read_parts():
            update = decode_record(content, CatalogUpdate, CATALOG_FORMAT_VERSION, str(path))
            self.revoked_ids = self.revoked_ids.union(update.lost_revoked_ids)
            self.lost_revoked_ids.update(update.lost_revoked_ids)
            self._revocation_proofs += update.revocation_proofs
            verified = self._verify_update(update)
            self.apply_update(update)
            self._adopt_seal(update, verified)
        self._saved_position = self.position
        self._saved_seal: Seal | None = self._seal
        self._saved_revoked_ids = self.revoked_ids
        self._needs_rewrite = False  # The file's records may be no earlier state of these.
        self._save_lock = asyncio.Lock()

    @property
    def log_anchor(self) -> Anchor | None:
        return find_anchor(self._records, self.position[1])

    @property
    def has_members_record(self) -> bool:
        return keys.MEMBERS in self._records

    @property
    def members_revision(self) -> int:
        return get_members_revision(self._records)

    @property
    def epoch(self) -> str | None:
        """See `HeadStatement.epoch`."""
        return self._epoch_lineage[-1] if self._epoch_lineage else None

    @property
    def epoch_id(self) -> str:
        return format_epoch_id(get_cluster_id(self.identity), self.epoch)

    @property
    def has_fixed_stable(self) -> bool:
        """Whether some part type's `stable` does not move with the head."""
        return any(state.stable is not None for state in self.channels.values())

    @property
    def has_had_disaster(self) -> bool:
        """Whether a restore or a recovery has built this catalog, which may have lost records."""
        return self.position[0] > 0 or bool(self.identity and self.identity.ancestors)

    def add_removal_listener(self, forget_part_type: Callable[[str], object]) -> None:
        """Have it called with the name of each part type that is deleted, lost or retired, or
        whose head is lost, before any other code sees that change. It must not block."""
        self._removal_listeners.append(forget_part_type)

    def watch_part_types(self) -> ChangeSet:
        """Return a set that gets the name of each part type whose records or signed head change.

        It starts with all names, and gets them all after a change of the members.
        """
        self._change_sets.append(change_set := ChangeSet(self.part_types))
        return change_set

    def record_confirmation(self, confirmed_at: float) -> None:
        """Record that this catalog has all that a quorum had committed at `confirmed_at`."""
        self._confirmed_at = max(confirmed_at, self._confirmed_at or confirmed_at)

    def get_age_seconds(self) -> float | None:
        """Return the time since the last confirmation; None if this process has had none."""
        return None if self._confirmed_at is None else time.monotonic() - self._confirmed_at

    def get_removal_revision(self, name: str) -> int:
        """Return 0 until the part type's first removal."""
        marker = self._records.get(keys.REMOVAL_MARKERS + name)
        return marker.revision if marker else 0

    def get_removal_notices(self, name: str) -> tuple[RemovalNotice, ...]:
        marker = self._records.get(keys.REMOVAL_MARKERS + name)
        return decode_notices(marker.value, self.epoch) if marker else ()

    def get_separate_stable(self, name: str) -> VersionPointer | None:
        """Return None while `stable` is the head."""
        state, head = self.channels.get(name), self.heads.get(name)
        if state is None or head is None or state.stable == head.pointer:
            return None
        return state.stable

    def count_served_banks(self, name: str) -> int:
        """A `stable` that only waits for the gate shares the head's memory."""
        state = self.channels.get(name)
        is_suspended = state and state.suspension and self.get_separate_stable(name)
        return 2 if state and (state.policy == "manual" or state.block or is_suspended) else 1

    def awaits_copies(self, name: str) -> bool:
        return isinstance(self.copy_waits.get(name), CopyWait)

    def awaits_protections(self, name: str) -> bool:
        """Return whether an awaited holder may show a lost policy or protected defect."""
        wait = self.copy_waits.get(name)
        return isinstance(wait, CopyWait) and not wait.awaits_only_nodes

    def list_holder_nodes(self) -> list[HolderNode]:
        """Return the scoring-only members, and the earlier ones that a part type still awaits."""
        cluster_id, members = get_cluster_id(self.identity) or "", self.members.values()
        nodes = {HolderNode(cluster_id, m.node_id) for m in members if m.is_scoring_only}
        is_waiting = any(map(self.awaits_copies, self.copy_waits))
        return sorted(nodes.union(self.awaited_nodes or ()) if is_waiting else nodes)

    def awaits_first_version(self, name: str) -> bool:
        """Return whether an upload would enter the first `stable` after a disaster."""
        state, head = self.channels.get(name), self.heads.get(name)
        if state is None or state.suspension is None or head is None:
            return state is not None and state.needs_empty_version
        return head.version < state.suspension.first_version

    def get_channel_pointer(self, name: str, channel: ChannelName) -> VersionPointer:
        head = self.heads[name].pointer if name in self.heads else NO_VERSION
        return select_pointer(head, self.get_separate_stable(name), channel)

    def list_members(self) -> list[Member]:
        return list(self.members.values())

    def list_voters(self) -> list[Member]:
        return [m for m in self.members.values() if m.is_voter]

    def list_group(self, group: str | None) -> list[Member]:
        return [m for m in self.members.values() if group is not None and m.group == group]

    def list_holding_groups(self, name: str) -> tuple[str, ...]:
        """Return the part type's storage group, and during a move the other one too."""
        if move := self.moves.get(name):
            return move.list_groups()
        return (part_type.group,) if (part_type := self.part_types.get(name)) else ()

    def list_holders(self, name: str) -> list[Member]:
        return [m for group in self.list_holding_groups(name) for m in self.list_group(group)]

    def list_tombstones(self, name: str) -> Sequence[Tombstone]:
        return self._tombstones_by_name.get(name, ())

    def is_access_ended(self, credential: Credential, name: str) -> bool:
        current = self.part_types.get(name)
        return is_access_ended(credential, name, current, self.list_tombstones(name))

    def is_for_later_part_type(self, credential: Credential, name: str) -> bool:
        """Return whether `credential` is for a part type of `name` that this catalog lacks."""
        current = self.part_types.get(name)
        return is_issued_for_unknown(credential, name, current, self.list_tombstones(name))

    def limit_credential(self, credential: Credential, *, omits_later: bool = False) -> Credential:
        """Return `credential` without the part types that were deleted after it was issued.

        `omits_later` also omits those that this catalog lacks, so a refresh outdates the result.
        """
        is_kept = [
            not self.is_access_ended(credential, name)
            and not (omits_later and self.is_for_later_part_type(credential, name))
            for name in credential.part_types or ()
        ]
        if all(is_kept):
            return credential
        return msgspec.structs.replace(
            credential,
            **{
                field: tuple(itertools.compress(getattr(credential, field), is_kept))
                for field in ("part_types", "generations", "id_digits")
            },
        )

    def create_update(self, known: Position) -> CatalogUpdate | None:
        """Return what a node at position `known` lacks."""
        if known >= self.position:
            return None
        after = known[1] if known[0] == self.position[0] else 0
        newest_first = reversed(self._records.items())
        records = dict(itertools.takewhile(lambda item: item[1].revision > after, newest_first))
        names = _list_part_type_names(k for k in records if after and k.startswith(keys.TOMBSTONES))
        if names and self.feature_level < FEATURE_LEVEL_0_6:
            after, records, names = 0, dict(self._records), set()
        records |= _select_part_type_records(self._records, names)
        if (seal := self._get_seal()) is not None and after and _STATEMENT_KEYS.isdisjoint(records):
            heads = {n: seal.heads[n] for n in _list_part_type_names(records) if n in seal.heads}
            seal = msgspec.structs.replace(seal, heads=heads)
        return CatalogUpdate(
            position=self.position,
            after_revision=after,
            records=records,
            seal=seal,
            members_revision=self.members_revision,
            replaced_names=tuple(sorted(names)),
            revocation_proofs=self._revocation_proofs if known == (0, 0) else (),
        )

    def _keep_revocation_proofs(self, new_records: Mapping[str, Record]) -> None:
        """Keep each sealed catalog that has a revocation which `new_records` lack."""
        current = CatalogUpdate(
            position=self.position, after_revision=0, records=self._records, seal=self._seal
        )
        self._revocation_proofs = tuple(
            proof
            for proof in (*self._revocation_proofs, current)
            if proof.seal
            and any(
                key.startswith(keys.REVOCATIONS) for key in proof.records if key not in new_records
            )
        )

    def _create_head_statement(self, part_type: PartType) -> HeadStatement:
        """Every storage node must derive the same statement from the same records, because a seal
        covers it. A field that an older release lacks therefore waits for the feature level."""
        head = self.heads.get(part_type.name)
        version, digest = (head.version, head.digest) if head else (0, "")
        is_upgraded = self.feature_level >= FEATURE_LEVEL_0_6
        marker = self._records.get(keys.REMOVAL_MARKERS + part_type.name)
        channel = self.channels.get(part_type.name)
        return HeadStatement(
            cluster=self.identity,
            part_type=part_type,
            version=version,
            digest=digest,
            retracted_version=head.retracted_version if head else None,
            needs_confirmation=True,
            epoch=self.epoch,
            earlier_epochs=self._epoch_lineage[:-1],
            removal_revision=(marker.revision if marker else 0) if is_upgraded else None,
            removal_notices=self.get_removal_notices(part_type.name),
            needs_confirmed_state=self.feature_level >= FEATURE_LEVEL_0_7,
            stable=self.get_separate_stable(part_type.name),
            protection_revision=channel.signed_revision if channel else 0,
            awaits_copies=self.awaits_copies(part_type.name),
        )

    def _sign_head(self, key: SigningKey, name: str) -> SignedHead:
        statement = self._create_head_statement(self.part_types[name])
        known = self._sealed.heads.get(name)
        if known is not None and known.statement == msgspec.json.encode(statement).decode():
            return known
        return sign_head(key, statement)

    def _get_seal(self) -> Seal | None:
        """Return the seal that came with the records. A storage node creates it on first use."""
        if self._seal is None and self._keyring and (key := self._keyring.signing_key):
            base, changed_keys = self._sealed, self._unsealed_keys
            if not _STATEMENT_KEYS.isdisjoint(changed_keys):
                base, changed_keys = SealedContent(), set(self._records)
            heads = {
                name: self._sign_head(key, name) if name in self.part_types else None
                for name in _list_part_type_names(changed_keys)
            }
            self._sealed = base.extend(
                self._records,
                changed_keys,
                heads,
                signs_tree=self.feature_level >= FEATURE_LEVEL_0_6,
            )
            self._seal = self._sealed.create_seal(key, self.position, self.identity)
            self._unsealed_keys = set()
        return self._seal

    def get_signed_head(self, part_type: str) -> SignedHead | None:
        """Return None on a scoring-only node that no storage node's signature has reached yet."""
        seal = self._get_seal()
        return seal.heads.get(part_type) if seal else None

    def list_lineage_signatures(self, identity: ClusterIdentity) -> list[str]:
        """Return this node's own signatures of `identity`, and the one that it has received."""
        private_keys = self._keyring.private_keys if self._keyring else []
        received = [self._seal.lineage_signature] if self._seal else []
        own = [sign_lineage(key, identity) for key in private_keys]
        return list(dict.fromkeys(filter(None, [*own, *received])))

    def get_requested_position(self) -> Position:
        """Return the position after which this node asks its peers for records."""
        has_key = self._keyring is None or self._keyring.signing_key is not None
        is_sealed = has_key or self._seal is not None
        return self.position if is_sealed and not self._needs_snapshot else (0, 0)

    def _list_deleted_keys(self, update: CatalogUpdate) -> set[str]:
        replaced = self._records
        if update.after_revision:
            replaced = _select_part_type_records(replaced, update.replaced_names)
        return replaced.keys() - update.records.keys()

    def _merge_records(self, update: CatalogUpdate) -> Mapping[str, Record] | None:
        """Return a view of all records at the update's position, or None if it leaves a gap."""
        if update.after_revision == 0:
            return update.records
        if update.position[0] == self.position[0] and update.after_revision <= self.position[1]:
            kept = self._records
            if deleted_keys := self._list_deleted_keys(update):
                kept = apply_item_changes(kept, dict.fromkeys(deleted_keys))
            records = ChainMap(update.records, kept)
            if update.members_revision in (None, get_members_revision(records)):
                return records
        return None

    def diverges_from(self, update: CatalogUpdate) -> bool:
        records = self._merge_records(update)
        if records is None:
            return False
        return update.position[0] == self.position[0] and have_diverged(self._records, records)

    def _verify_update(self, update: CatalogUpdate) -> SealedContent | None:
        """Return what the update's seal covers, if that is valid."""
        records, seal = self._merge_records(update), update.seal
        if self._keyring is None or records is None or seal is None:
            return None
        is_delta = update.after_revision and self._get_seal()
        content = (self._sealed if is_delta else SealedContent()).extend(
            records,
            {*update.records, *self._list_deleted_keys(update)} if is_delta else records,
            {**dict.fromkeys(update.replaced_names), **seal.heads},
            signs_tree=_decode_feature_level(records) >= FEATURE_LEVEL_0_6,
        )
        is_valid = content.verify_seal(self._keyring.public_key, update.position, seal)
        return content if is_valid else None

    def _adopt_seal(self, update: CatalogUpdate, verified: SealedContent | None) -> None:
        # An update at this catalog's own position is not applied, and may have other records.
        is_applied = self.position == update.position and all(
            self._records.get(key) == record for key, record in update.records.items()
        )
        if verified is not None and update.seal is not None and is_applied:
            self._seal = msgspec.structs.replace(update.seal, heads=verified.heads)
            self._sealed = dataclasses.replace(verified, records=self._records)
            self._unsealed_keys = set()

    def apply_peer_update(self, update: CatalogUpdate | None, *, prevails: bool = False) -> None:
        """Like `apply_update`, but only if a storage node has signed the resulting catalog."""
        if update is None or self._merge_records(update) is None:
            return
        is_requested = self.position <= update.position > self.get_requested_position()
        if not (prevails if self.diverges_from(update) else is_requested):
            return
        verified = self._verify_update(update)
        if verified is None and self._keyring is not None and not self._keyring.trusts_every_node:
            if not self._needs_snapshot:
                logger.warning(
                    "ignoring a catalog at position=%s without a valid signature", update.position
                )
            self._needs_snapshot = True
            return
        self._needs_snapshot, had_seal = False, self._seal is not None
        self.apply_update(update, prevails=prevails)
        self._adopt_seal(update, verified)
        if (
            self._seal is not None
            and not had_seal
            and not (self._keyring and self._keyring.signing_key)
        ):
            self._announce_changes(self.part_types)

    def apply_logged_changes(self, changes: LoggedChanges) -> None:
        """Adopt the writes that the store's log has after `log_anchor`."""
        if not changes.records:
            return
        names = _list_part_type_names(changes.deletes)
        records = _select_part_type_records(self._records, names) | changes.records
        update = CatalogUpdate(
            position=(self.position[0], max(r.revision for r in changes.records.values())),
            after_revision=self.position[1],
            records={key: r for key, r in records.items() if not changes.is_deleted(key, r)},
            replaced_names=tuple(names),
        )
        self.apply_update(update, prevails=True)

    def apply_snapshot(self, records: Mapping[str, Record]) -> None:
        """Adopt the result of one read of the whole `catalog/` prefix, if it is newer."""
        snapshot = {key: record for key, record in records.items() if key.startswith(keys.CATALOG)}
        position = decode_position(snapshot)
        update = CatalogUpdate(position=position, after_revision=0, records=snapshot)
        # After a rollback, the store may have reused this catalog's revision for other records.
        is_reused = position == self.position and snapshot != self._records
        self.apply_update(update, prevails=position > self.position or is_reused)

    def apply_update(self, update: CatalogUpdate | None, *, prevails: bool = False) -> None:
        """Adopt `update` without verifying it: it is from the store or from this node's disk.

        Positions do not order catalogs that have diverged. Between those, `prevails` decides.
        """
        if update is None:
            return
        has_diverged = self.diverges_from(update)
        if not prevails and (has_diverged or update.position <= self.position):
            return
        identity = decode_identity(update.records)
        if identity and self.identity and identity.cluster_id != self.identity.cluster_id:
            return
        if (records := self._merge_records(update)) is None:
            return
        is_same_epoch, previous_records = update.position[0] == self.position[0], self._records
        changes = {k: r for k, r in update.records.items() if previous_records.get(k) != r}
        deleted_keys = self._list_deleted_keys(update)
        if deleted_keys or self._revocation_proofs:
            self._keep_revocation_proofs(records)
        is_rewritten = any(record.revision <= self.position[1] for record in changes.values())
        if is_rewritten or (deleted_keys and not update.after_revision):
            self._records, self._needs_rewrite = _sort_by_revision(records), True
        else:
            self._records = previous_records.copy()
            for key in (*deleted_keys, *changes):
                self._records.pop(key, None)
            self._records.update(_sort_by_revision(changes))
        self.position, self._seal = update.position, None
        self._unsealed_keys.update(changes, deleted_keys)
        changed_keys = sorted({*changes, *deleted_keys})
        previous, previous_heads = self.part_types, self.heads
        self._decode_changes(changed_keys)
        names = _list_part_type_names(changed_keys)
        if has_diverged or keys.MEMBERS in changes or not _STATEMENT_KEYS.isdisjoint(changed_keys):
            names.update(self.part_types)
        for name in filter(previous.__contains__, names):
            old, new, head = previous[name], self.part_types.get(name), previous_heads.get(name)
            # A recovery supersedes its lost heads with higher numbers. Nothing else does.
            is_lost = head is not None and (
                has_diverged or (is_same_epoch and not _may_follow(self.heads.get(name), head))
            )
            is_replaced = new is None or new.part_type_id != old.part_type_id
            if is_lost or is_replaced or (new is not None and new.is_retired > old.is_retired):
                for forget_part_type in self._removal_listeners:
                    forget_part_type(name)
        self._announce_changes(names)

    def _announce_changes(self, names: Collection[str]) -> None:
        for change_set in self._change_sets:
            change_set.add_names(names)
        self.changed.notify()

    def _decode_changes(self, changed_keys: Sequence[str]) -> None:
        def update_values(values: dict[str, T], prefix: str, value_type: type[T]) -> dict[str, T]:
            if own_keys := [key for key in changed_keys if key.startswith(prefix)]:
                values = values.copy()
            for key in own_keys:
                if (record := self._records.get(key)) is None:
                    del values[key.removeprefix(prefix)]
                else:
                    value = msgspec.json.decode(record.value, type=value_type)
                    values[key.removeprefix(prefix)] = value
            return values

        if self.has_members_record and {keys.MEMBERS, keys.REMOVED_MEMBERS} & {*changed_keys}:
            members = msgspec.json.decode(self._records[keys.MEMBERS].value, type=list[Member])
            self.members = {member.node_id: member for member in members}
            removed = decode_removed_members(self._records)  # An older release does not update it.
            urls = {member.url for member in members}
            self.removed_members = [
                m for m in removed if m.node_id not in self.members and m.url not in urls
            ]
            self.node_ids_by_url = {m.url: m.node_id for m in (*removed, *members)}
        self.identity = decode_identity(self._records)
        self.feature_level = _decode_feature_level(self._records)
        is_upgraded = self.feature_level >= FEATURE_LEVEL_0_6
        self._epoch_lineage = tuple(decode_epoch_lineage(self._records)) if is_upgraded else ()
        part_types = update_values(self.part_types, keys.PART_TYPES, PartType)
        if part_types is not self.part_types:
            self.part_types = part_types
            self.names_by_id = {item.part_type_id: name for name, item in part_types.items()}
        tombstones = update_values(self._tombstones_by_name, keys.TOMBSTONES, list[Tombstone])
        if tombstones is not self._tombstones_by_name:
            self._tombstones_by_name = tombstones
            self.tombstones = {t.part_type_id: t for items in tombstones.values() for t in items}
        self.heads = update_values(self.heads, keys.HEADS, Head)
        self.channels = update_values(self.channels, keys.CHANNELS, ChannelState)
        self.rollbacks = update_values(self.rollbacks, keys.ROLLBACKS, Rollback)
        self.copy_waits = update_values(self.copy_waits, keys.COPY_WAITS, _STORED_WAIT)
        if keys.AWAITED_NODES in changed_keys:
            self.awaited_nodes = decode_awaited_nodes(self._records)
        self.moves = update_values(self.moves, keys.MOVES, Move)
        self.demands = update_values(self.demands, keys.DEMANDS, dict[str, float])
        self.rates = update_values(self.rates, keys.RATES, dict[str, float])
        self.link_limits = update_values(self.link_limits, keys.LINK_LIMITS, dict[str, LinkLimit])
        recorded = update_values(self._recorded_revocations, keys.REVOCATIONS, bool)
        if recorded is not self._recorded_revocations or self.lost_revoked_ids:
            self._recorded_revocations = recorded
            self.revoked_ids = self.revoked_ids.union(recorded)
            self.lost_revoked_ids = self.revoked_ids.difference(recorded)

    async def _append_changes(self) -> bool:
        """Return False if the file needs a snapshot. A damaged change must lose no revocation."""
        is_appendable = self._file.can_append and self.feature_level >= FEATURE_LEVEL_0_6
        if not is_appendable or self._needs_rewrite or self.revoked_ids != self._saved_revoked_ids:
            return False
        update = self.create_update(self._saved_position) if self._saved_seal else None
        if update is None or not update.after_revision:
            return False
        return await asyncio.to_thread(self._file.append_changes, msgspec.json.encode(update))

    async def _write_snapshot(self) -> None:
        if update := self.create_update((0, 0)):
            lost_ids = tuple(sorted(self.lost_revoked_ids))
            update = msgspec.structs.replace(update, lost_revoked_ids=lost_ids)
            self._needs_rewrite = False  # After a failure, the file accepts no append.
            await asyncio.to_thread(self._file.write_snapshot, msgspec.json.encode(update))

    async def _save_changes(self) -> None:
        async with self._save_lock:
            position, seal, revoked_ids = self.position, self._get_seal(), self.revoked_ids
            if (position, seal) != (self._saved_position, self._saved_seal):
                if not await self._append_changes():
                    position, seal = self.position, self._get_seal()
                    await self._write_snapshot()
                self._saved_position, self._saved_seal = position, seal
                self._saved_revoked_ids = revoked_ids

    async def save_catalog(self) -> None:
        """Return once the catalog as of this call is durable."""
        await asyncio.shield(self._save_changes())  # The lock must outlast the writing thread.

    async def save_revocations(self) -> None:
        """Return once `revoked_ids` is durable. Other changes wait for the periodic save."""
        if self.revoked_ids != self._saved_revoked_ids:
            await self.save_catalog()
