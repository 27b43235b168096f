"""A node's durable copy of the catalog. It holds committed state only, but may be stale."""

from __future__ import annotations

import asyncio
import itertools
import logging
import secrets
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import TypeVar

import msgspec

from refbank.formats import decode_record
from refbank.protocol.channels import (
    NO_VERSION,
    ChannelName,
    ChannelState,
    VersionPointer,
    select_pointer,
)
from refbank.protocol.heads import HeadStatement, SignedHead, sign_head
from refbank.protocol.identity import ClusterIdentity, sign_lineage
from refbank.protocol.messages import Credential, Member, PartType, Tombstone
from refbank.protocol.part_type_ids import is_access_ended, is_issued_for_unknown
from refbank.server.cluster import keys
from refbank.server.cluster.catalog_seals import Seal, create_seal, verify_seal
from refbank.server.cluster.member_history import (
    decode_removed_members,
    get_members_revision,
    have_diverged,
)
from refbank.server.concurrency import Signal
from refbank.server.keyring import Keyring
from refbank.storage.metadata import Record
from refbank.system.files import read_checked_file, write_checked_file

T = TypeVar("T")
Position = tuple[int, int]  # (epoch, revision)

CATALOG_FILE_NAME = "catalog"
CATALOG_FORMAT_VERSION = 1
MIN_FEATURE_LEVEL = 2  # of release 0.5.0; a node below it counts as down
FEATURE_LEVEL_0_6 = 3  # the formats that release 0.6.0 adds, which a node of 0.5.0 cannot read
FEATURE_LEVEL = FEATURE_LEVEL_0_6  # of this release
_MAX_LINEAGE_LENGTH = 8  # Each signed head lists these epochs.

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


class CatalogUpdate(msgspec.Struct, frozen=True, kw_only=True):
    """The records written after `after_revision`, up to `position`."""

    format_version: int = CATALOG_FORMAT_VERSION
    position: Position
    after_revision: int
    records: dict[str, Record]
    seal: Seal | None = None  # None in a file of release 0.2.0
    members_revision: int | None = None  # at `position`; None in a file from before 0.5.0
    lost_revoked_ids: tuple[str, ...] = ()  # only in a node's own file; see Catalog
    # Earlier sealed catalogs that prove those revocations to a recovery. Only with all records.
    revocation_proofs: tuple[CatalogUpdate, ...] = ()


class Catalog:
    def __init__(
        self, path: Path, initial_members: Sequence[Member], keyring: Keyring | None = None
    ) -> None:
        """Without `keyring`, for reading a stopped node's file, nothing is signed or verified."""
        self._path, self._keyring = path, keyring
        self._seal: Seal | None = None  # of the records at `position`
        self._signed_heads: dict[HeadStatement, SignedHead] = {}
        self._needs_snapshot = False  # The last update's seal was invalid.
        self._records: dict[str, Record] = {}
        self.position: Position = (0, 0)
        self.changed = Signal()
        self._confirmed_at: float | None = None  # by time.monotonic
        self.members = {member.node_id: member for member in initial_members}
        self.node_ids_by_url = {member.url: member.node_id for member in initial_members}
        self.removed_members: list[Member] = []
        self.identity: ClusterIdentity | None = None  # None in a catalog of release 0.2.0
        self.part_types: dict[str, PartType] = {}
        self.tombstones: dict[str, Tombstone] = {}  # by part type ID
        self._tombstones_by_name: dict[str, list[Tombstone]] = {}
        self.feature_level = 0
        self._epoch_lineage: tuple[str, ...] = ()  # empty below FEATURE_LEVEL_0_6
        self._removal_listeners: list[Callable[[str], object]] = []
        self.heads: dict[str, Head] = {}
        self.channels: dict[str, ChannelState] = {}
        self.rollbacks: dict[str, Rollback] = {}
        self.demands: dict[str, dict[str, float]] = {}
        self.rates: dict[str, dict[str, float]] = {}
        self.revoked_ids: set[str] = set()  # of this catalog, and of every earlier one on this node
        self.lost_revoked_ids: set[str] = set()  # those that a recovery or a rollback has dropped
        self._revocation_proofs: tuple[CatalogUpdate, ...] = ()
        if (content := read_checked_file(path)) is not None:
            update = decode_record(content, CatalogUpdate, CATALOG_FORMAT_VERSION, str(path))
            self.revoked_ids = set(update.lost_revoked_ids)
            self._revocation_proofs = update.revocation_proofs
            self.apply_update(update)
            self._seal = self._verify_update(update)
        self._saved_state, self._saved_revoked_ids = (self.position, self._seal), self.revoked_ids
        self._save_lock = asyncio.Lock()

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
    def has_had_disaster(self) -> bool:
        """Whether a restore or a recovery has built this catalog, which may have lost records."""
        return self.position[0] > 0 or bool(self.identity and self.identity.ancestors)

    def add_removal_listener(self, forget_part_type: Callable[[str], object]) -> None:
        """Have it called with the name of each part type that is deleted, lost or retired, or
        whose head is lost, before any other code sees that change. It must not block."""
        self._removal_listeners.append(forget_part_type)

    def record_confirmation(self, confirmed_at: float) -> None:
        """Record that this catalog has all that a quorum had committed at `confirmed_at`."""
        self._confirmed_at = max(confirmed_at, self._confirmed_at or confirmed_at)

    def get_age_seconds(self) -> float | None:
        """Return the time since the last confirmation; None if this process has had none."""
        return None if self._confirmed_at is None else time.monotonic() - self._confirmed_at

    def get_separate_stable(self, name: str) -> VersionPointer | None:
        """Return None while `stable` is the head."""
        state, head = self.channels.get(name), self.heads.get(name)
        if state is None or head is None or state.stable == head.pointer:
            return None
        return state.stable

    def get_channel_pointer(self, name: str, channel: ChannelName) -> VersionPointer:
        head = self.heads[name].pointer if name in self.heads else NO_VERSION
        return select_pointer(head, self.get_separate_stable(name), channel)

    def list_members(self) -> list[Member]:
        return list(self.members.values())

    def list_voters(self) -> list[Member]:
        return [m for m in self.members.values() if m.is_voter]

    def list_group(self, group: str | None) -> list[Member]:
        return [m for m in self.members.values() if group is not None and m.group == group]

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
        records = {key: record for key, record in self._records.items() if record.revision > after}
        if any(key.startswith(keys.TOMBSTONES) for key in records):  # Keys have been deleted.
            after, records = 0, dict(self._records)
        has_changed_all_heads = keys.IDENTITY in records or keys.FEATURE_LEVEL in records
        if (seal := self._get_seal()) is not None and after and not has_changed_all_heads:
            names = {key.rpartition("/")[2] for key in records}
            heads = {name: head for name, head in seal.heads.items() if name in names}
            seal = msgspec.structs.replace(seal, heads=heads)
        return CatalogUpdate(
            position=self.position,
            after_revision=after,
            records=records,
            seal=seal,
            members_revision=self.members_revision,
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
            and any(key.startswith(keys.REVOCATIONS) for key in proof.records.keys() - new_records)
        )

    def _create_head_statement(self, part_type: PartType) -> HeadStatement:
        """Every storage node must derive the same statement from the same records, because a seal
        covers it. A field that an older release lacks therefore waits for the feature level."""
        head = self.heads.get(part_type.name)
        version, digest = (head.version, head.digest) if head else (0, "")
        is_upgraded = self.feature_level >= FEATURE_LEVEL_0_6
        marker = self._records.get(keys.REMOVAL_MARKERS + part_type.name)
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
            stable=self.get_separate_stable(part_type.name),
        )

    def _get_seal(self) -> Seal | None:
        """Return the seal that came with the records. A storage node creates it on first use."""
        if self._seal is None and self._keyring and (key := self._keyring.signing_key):
            statements = map(self._create_head_statement, self.part_types.values())
            self._signed_heads = {
                s: self._signed_heads.get(s) or sign_head(key, s) for s in statements
            }
            heads = {s.part_type.name: head for s, head in self._signed_heads.items()}
            self._seal = create_seal(key, self.position, self._records, heads, self.identity)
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

    def _merge_records(self, update: CatalogUpdate) -> dict[str, Record] | None:
        """Return all records at the update's position, or None if it leaves a gap."""
        if update.after_revision == 0:
            return dict(update.records)
        if update.position[0] == self.position[0] and update.after_revision <= self.position[1]:
            records = self._records | update.records
            if update.members_revision in (None, get_members_revision(records)):
                return records
        return None

    def diverges_from(self, update: CatalogUpdate) -> bool:
        records = self._merge_records(update) or {}
        return update.position[0] == self.position[0] and have_diverged(self._records, records)

    def _verify_update(self, update: CatalogUpdate) -> Seal | None:
        """Return the complete seal at the update's position, if it is valid."""
        records, seal = self._merge_records(update), update.seal
        if self._keyring is None or records is None or seal is None:
            return None
        if update.after_revision and (own := self._get_seal()):
            seal = msgspec.structs.replace(seal, heads=own.heads | seal.heads)
        is_valid = verify_seal(self._keyring.public_key, update.position, records, seal)
        return seal if is_valid else None

    def apply_peer_update(self, update: CatalogUpdate | None, *, prevails: bool = False) -> None:
        """Like `apply_update`, but only if a storage node has signed the resulting catalog."""
        if update is None or self._merge_records(update) is None:
            return
        is_requested = self.position <= update.position > self.get_requested_position()
        if not (prevails if self.diverges_from(update) else is_requested):
            return
        seal = self._verify_update(update)
        if seal is None and self._keyring is not None and not self._keyring.trusts_every_node:
            if not self._needs_snapshot:
                logger.warning(
                    "ignoring a catalog at position=%s without a valid signature", update.position
                )
            self._needs_snapshot = True
            return
        self._needs_snapshot = False
        self.apply_update(update, prevails=prevails)
        if seal is not None and self.position == update.position:
            self._seal = seal
            self.changed.notify()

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
        is_same_epoch = update.position[0] == self.position[0]
        self._keep_revocation_proofs(records)
        self._records, self.position, self._seal = records, update.position, None
        if self.has_members_record:
            members = msgspec.json.decode(self._records[keys.MEMBERS].value, type=list[Member])
            self.members = {member.node_id: member for member in members}
            removed = decode_removed_members(self._records)  # An older release does not update it.
            urls = {member.url for member in members}
            self.removed_members = [
                m for m in removed if m.node_id not in self.members and m.url not in urls
            ]
            self.node_ids_by_url = {m.url: m.node_id for m in (*removed, *members)}
        self.identity = decode_identity(self._records)
        previous, self.part_types = self.part_types, self._decode_prefix(keys.PART_TYPES, PartType)
        self._tombstones_by_name = self._decode_prefix(keys.TOMBSTONES, list[Tombstone])
        tombstones = self._tombstones_by_name.values()
        self.tombstones = {item.part_type_id: item for items in tombstones for item in items}
        level = self._records.get(keys.FEATURE_LEVEL)
        self.feature_level = int(level.value) if level else 0
        if self.feature_level >= FEATURE_LEVEL_0_6:
            self._epoch_lineage = tuple(decode_epoch_lineage(self._records))
        else:
            self._epoch_lineage = ()
        previous_heads, self.heads = self.heads, self._decode_prefix(keys.HEADS, Head)
        self.channels = self._decode_prefix(keys.CHANNELS, ChannelState)
        self.rollbacks = self._decode_prefix(keys.ROLLBACKS, Rollback)
        self.demands = self._decode_prefix(keys.DEMANDS, dict[str, float])
        self.rates = self._decode_prefix(keys.RATES, dict[str, float])
        recorded_ids = set(self._decode_prefix(keys.REVOCATIONS, bool))
        self.revoked_ids = self.revoked_ids | recorded_ids
        self.lost_revoked_ids = self.revoked_ids - recorded_ids
        # A recovery supersedes its lost heads with higher numbers. Nothing else does.
        lost_names = {
            name
            for name, head in previous_heads.items()
            if has_diverged or (is_same_epoch and not _may_follow(self.heads.get(name), head))
        }
        self._announce_removals(previous, lost_names)
        self.changed.notify()

    def _announce_removals(self, previous: Mapping[str, PartType], lost_names: set[str]) -> None:
        for name, old in previous.items():
            new = self.part_types.get(name)
            if (
                not new
                or new.part_type_id != old.part_type_id
                or new.is_retired > old.is_retired
                or name in lost_names
            ):
                for forget_part_type in self._removal_listeners:
                    forget_part_type(name)

    def _decode_prefix(self, prefix: str, value_type: type[T]) -> dict[str, T]:
        return {
            key.removeprefix(prefix): msgspec.json.decode(record.value, type=value_type)
            for key, record in self._records.items()
            if key.startswith(prefix)
        }

    async def save_catalog(self) -> None:
        async with self._save_lock:
            state, revoked_ids = (self.position, self._get_seal()), self.revoked_ids
            if self._saved_state != state and (update := self.create_update((0, 0))):
                lost_ids = tuple(sorted(self.lost_revoked_ids))
                content = msgspec.json.encode(
                    msgspec.structs.replace(update, lost_revoked_ids=lost_ids)
                )
                await asyncio.to_thread(write_checked_file, self._path, content)
                self._saved_state, self._saved_revoked_ids = state, revoked_ids

    async def save_revocations(self) -> None:
        """Return once `revoked_ids` is durable. Other changes wait for the periodic save."""
        if self.revoked_ids != self._saved_revoked_ids:
            await asyncio.shield(self.save_catalog())
