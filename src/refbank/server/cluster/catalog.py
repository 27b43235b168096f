"""A node's durable copy of the catalog. It holds committed state only, but may be stale."""

from __future__ import annotations

import asyncio
import logging
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import TypeVar

import msgspec

from refbank.files import read_checked_file, write_checked_file
from refbank.formats import decode_record
from refbank.protocol.identity import ClusterIdentity
from refbank.protocol.messages import Member, PartType
from refbank.server.cluster import keys
from refbank.server.concurrency import Signal
from refbank.storage.metadata import Record

T = TypeVar("T")
Position = tuple[int, int]  # (epoch, revision)

CATALOG_FILE_NAME = "catalog"
CATALOG_FORMAT_VERSION = 1

logger = logging.getLogger(__name__)


class Head(msgspec.Struct, frozen=True, kw_only=True):
    """The newest committed version of a part type."""

    version: int
    digest: str
    next_version: int  # version + 1, except after a restore or disaster recovery
    row_count: int
    coverage_radius: float
    published_at: float
    merge_slowdown: float = 1.0  # the duration of recent merges over their estimate


def decode_head(records: Mapping[str, Record], part_type: str) -> Head | None:
    record = records.get(keys.HEADS + part_type)
    return msgspec.json.decode(record.value, type=Head) if record else None


def decode_first_version(records: Mapping[str, Record]) -> int:
    return int(records[keys.FIRST_VERSION].value) if keys.FIRST_VERSION in records else 1


def decode_epoch(records: Mapping[str, Record]) -> int:
    return int(records[keys.EPOCH].value) if keys.EPOCH in records else 0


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


class Catalog:
    def __init__(self, path: Path, initial_members: Sequence[Member]) -> None:
        self._path = path
        self._records: dict[str, Record] = {}
        self.position: Position = (0, 0)
        self.changed = Signal()
        self._confirmed_at: float | None = None  # by time.monotonic
        self.members = {member.node_id: member for member in initial_members}
        self.identity: ClusterIdentity | None = None  # None in a catalog of release 0.2.0
        self.part_types: dict[str, PartType] = {}
        self.heads: dict[str, Head] = {}
        self.demands: dict[str, dict[str, float]] = {}
        self.rates: dict[str, dict[str, float]] = {}
        self.revoked_ids: set[str] = set()
        if (content := read_checked_file(path)) is not None:
            update = decode_record(content, CatalogUpdate, CATALOG_FORMAT_VERSION, str(path))
            self.apply_update(update)
        self._saved_position, self._saved_revoked_ids = self.position, self.revoked_ids
        self._save_lock = asyncio.Lock()

    @property
    def has_members_record(self) -> bool:
        return keys.MEMBERS in self._records

    def record_confirmation(self, confirmed_at: float) -> None:
        """Record that this catalog has all that a quorum had committed at `confirmed_at`."""
        self._confirmed_at = max(confirmed_at, self._confirmed_at or confirmed_at)

    def get_age_seconds(self) -> float | None:
        """Return the time since the last confirmation; None if this process has had none."""
        return None if self._confirmed_at is None else time.monotonic() - self._confirmed_at

    def list_members(self) -> list[Member]:
        return list(self.members.values())

    def list_voters(self) -> list[Member]:
        return [m for m in self.members.values() if m.is_voter]

    def list_group(self, group: str | None) -> list[Member]:
        return [m for m in self.members.values() if group is not None and m.group == group]

    def create_update(self, known: Position) -> CatalogUpdate | None:
        """Return what a node at position `known` lacks."""
        if known >= self.position:
            return None
        after = known[1] if known[0] == self.position[0] else 0
        records = {key: record for key, record in self._records.items() if record.revision > after}
        return CatalogUpdate(position=self.position, after_revision=after, records=records)

    def apply_snapshot(self, records: Mapping[str, Record]) -> None:
        """Adopt the result of one read of the whole `catalog/` prefix, if it is newer."""
        snapshot = {key: record for key, record in records.items() if key.startswith(keys.CATALOG)}
        self.apply_update(
            CatalogUpdate(position=decode_position(snapshot), after_revision=0, records=snapshot)
        )

    def apply_update(self, update: CatalogUpdate | None) -> None:
        if update is None or update.position <= self.position:
            return
        identity = decode_identity(update.records)
        if identity and self.identity and identity.cluster_id != self.identity.cluster_id:
            return
        if update.after_revision == 0:
            self._records = dict(update.records)
        elif update.position[0] == self.position[0] and update.after_revision <= self.position[1]:
            self._records.update(update.records)
        else:
            return
        self.position = update.position
        if self.has_members_record:
            members = msgspec.json.decode(self._records[keys.MEMBERS].value, type=list[Member])
            self.members = {member.node_id: member for member in members}
        self.identity = decode_identity(self._records)
        self.part_types = self._decode_prefix(keys.PART_TYPES, PartType)
        self.heads = self._decode_prefix(keys.HEADS, Head)
        self.demands = self._decode_prefix(keys.DEMANDS, dict[str, float])
        self.rates = self._decode_prefix(keys.RATES, dict[str, float])
        self.revoked_ids = set(self._decode_prefix(keys.REVOCATIONS, bool))
        self.changed.notify()

    def _decode_prefix(self, prefix: str, value_type: type[T]) -> dict[str, T]:
        return {
            key.removeprefix(prefix): msgspec.json.decode(record.value, type=value_type)
            for key, record in self._records.items()
            if key.startswith(prefix)
        }

    async def save_catalog(self) -> None:
        async with self._save_lock:
            position, revoked_ids = self.position, self.revoked_ids
            if self._saved_position != position:
                content = msgspec.json.encode(self.create_update((0, 0)))
                await asyncio.to_thread(write_checked_file, self._path, content)
                self._saved_position, self._saved_revoked_ids = position, revoked_ids

    async def save_revocations(self) -> None:
        """Return once `revoked_ids` is durable. Other changes wait for the periodic save."""
        if self.revoked_ids != self._saved_revoked_ids:
            await asyncio.shield(self.save_catalog())
