"""Brings back the revocations and deletions that a restore or a recovery has lost.

Each node stores a sealed catalog that has all of those it knows, and presents it once the current
catalog lacks one. A scoring-only node cannot forge a seal, and a replay has no further effect.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import random
import secrets
from collections.abc import Collection, Iterable
from pathlib import Path

import msgspec
from msgspec.structs import replace

from refbank.errors import ConflictError
from refbank.protocol.credentials import create_unlisted_credential
from refbank.protocol.identity import get_cluster_id
from refbank.protocol.messages import Tombstone
from refbank.protocol.part_type_ids import LOST_DELETION_REASON, parse_generation
from refbank.protocol.records import has_deletion_record
from refbank.server.cluster import keys, part_types
from refbank.server.cluster.administration import revoke_credential
from refbank.server.cluster.audit_records import (
    Attribution,
    decode_audit_records,
    format_subject,
    format_subject_prefix,
)
from refbank.server.cluster.catalog import Catalog, CatalogUpdate, decode_identity
from refbank.server.cluster.catalog_seals import SealedContent
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.peers import Peers
from refbank.system.files import create_directory, read_checked_file, write_checked_file

CATALOG_CHECKS_PATH = "/internal/catalog-checks"
_DIRECTORY_NAME = "witnessed-catalogs-1"  # 1 is the format version
_TIMEOUT_SECONDS = 60.0

logger = logging.getLogger(__name__)


def _list_revoked_ids(update: CatalogUpdate) -> list[str]:
    prefix = keys.REVOCATIONS
    return [key.removeprefix(prefix) for key in update.records if key.startswith(prefix)]


def _list_tombstones(update: CatalogUpdate) -> list[Tombstone]:
    values = (r.value for key, r in update.records.items() if key.startswith(keys.TOMBSTONES))
    return [item for value in values for item in msgspec.json.decode(value, type=list[Tombstone])]


def _list_decision_ids(update: CatalogUpdate) -> frozenset[str]:
    return frozenset(_list_revoked_ids(update)).union(
        item.part_type_id for item in _list_tombstones(update)
    )


def _is_sealed_by(update: CatalogUpdate, public_keys: Collection[str]) -> bool:
    if (seal := update.seal) is None:
        return False
    content = SealedContent().extend(update.records, update.records, seal.heads, signs_tree=True)
    return any(content.verify_seal(key, update.position, seal) for key in public_keys)


async def _repeat_deletion(
    coordinator: Coordinator, tombstone: Tombstone, author: str, *, is_ancestors: bool
) -> None:
    """A part type that exists is only retired, and only once, since it may have newer data."""
    name, key = tombstone.name, tombstone.part_type_id
    if (current := coordinator.catalog.part_types.get(name)) is None or current.part_type_id != key:
        if current and parse_generation(name, current.part_type_id) <= parse_generation(name, key):
            tombstone = replace(tombstone, ends_credentials=False)  # They are those of `current`.
        with contextlib.suppress(ConflictError):  # It has just been created again.
            await part_types.restore_tombstone(coordinator, tombstone)
        return
    prefix = format_subject_prefix(format_subject("part-type", name))
    records = decode_audit_records((await coordinator.transact(reads=[prefix])).records)
    is_undeleted = is_ancestors and has_deletion_record(records, key)
    is_repeated = any(
        r.reason == LOST_DELETION_REASON and r.audit and r.audit.description.endswith(key)
        for r in records
    )
    if not is_undeleted and not is_repeated:
        attribution = Attribution(author, LOST_DELETION_REASON)
        await part_types.update_part_type(
            coordinator, current, attribution=attribution, is_retired=True
        )


async def add_lost_decisions(
    coordinator: Coordinator, update: CatalogUpdate, public_keys: Collection[str], author: str
) -> None:
    """Unite the cluster's revocations and deletions with those of an earlier, sealed catalog."""
    await coordinator.refresh_catalog()
    catalog = coordinator.catalog
    if not await asyncio.to_thread(_is_sealed_by, update, public_keys):
        logger.warning("ignoring a catalog from %s without a valid signature", author)
        return
    cluster_id = get_cluster_id(decode_identity(update.records))
    lineage = [a.cluster_id for a in catalog.identity.list_lineage()] if catalog.identity else []
    if cluster_id not in lineage:
        return
    for key in set(_list_revoked_ids(update)) - (catalog.revoked_ids - catalog.lost_revoked_ids):
        await revoke_credential(coordinator, key, create_unlisted_credential(key), author=author)
    for tombstone in _list_tombstones(update):
        if tombstone.part_type_id not in catalog.tombstones:
            is_ancestors = cluster_id != lineage[0]
            await _repeat_deletion(coordinator, tombstone, author, is_ancestors=is_ancestors)


class CatalogWitness:
    def __init__(self, catalog: Catalog, peers: Peers, data_directory: Path) -> None:
        self._catalog, self._peers = catalog, peers
        self._directory = data_directory / _DIRECTORY_NAME
        self._updates: dict[frozenset[str], tuple[Path, CatalogUpdate]] = {}  # by their decisions
        self._unstored_paths: set[Path] = set()
        self._seen: tuple[object, ...] = (None, None, None)
        self._current_ids = frozenset[str]()
        with contextlib.suppress(OSError):
            for path in self._directory.iterdir():
                if content := read_checked_file(path):
                    update = msgspec.json.decode(content, type=CatalogUpdate)
                    self._updates[_list_decision_ids(update)] = path, update
        self._observe_catalog()
        if current := catalog.create_update((0, 0)):
            self._add_updates(current.revocation_proofs)

    def _add_updates(self, updates: Iterable[CatalogUpdate]) -> None:
        for update in updates:
            if (ids := _list_decision_ids(update)) and update.seal and ids not in self._updates:
                path = self._directory / secrets.token_hex(8)
                self._updates[ids] = path, replace(update, revocation_proofs=())
                self._unstored_paths.add(path)

    def _observe_catalog(self) -> None:
        catalog = self._catalog
        seen = catalog.tombstones, catalog.revoked_ids, catalog.lost_revoked_ids  # each is replaced
        is_changed = any(new is not old for new, old in zip(seen, self._seen, strict=True))
        if is_changed and (update := catalog.create_update((0, 0))) and update.seal:
            self._seen, self._current_ids = seen, _list_decision_ids(update)
            self._add_updates([update])

    def _store_updates(self) -> None:
        with contextlib.suppress(OSError):  # The disk is full.
            for path, update in self._updates.values():
                if path in self._unstored_paths:
                    create_directory(self._directory)
                    write_checked_file(path, msgspec.json.encode(update))
                    self._unstored_paths.remove(path)

    async def _forget_update(self, ids: frozenset[str]) -> None:
        path, _ = self._updates.pop(ids)
        self._unstored_paths.discard(path)
        await asyncio.to_thread(path.unlink, missing_ok=True)

    async def present_catalogs(self) -> None:
        self._observe_catalog()
        if self._unstored_paths:
            await asyncio.to_thread(self._store_updates)
        voters = self._peers.list_admitted(self._catalog.list_voters())
        for ids, (_, update) in list(self._updates.items()):
            if ids < self._current_ids and not self._unstored_paths:
                await self._forget_update(ids)
            elif not ids <= self._current_ids and voters:
                await self._peers.call_peer(
                    random.choice(voters),
                    "POST",
                    CATALOG_CHECKS_PATH,
                    message=update,
                    timeout_seconds=_TIMEOUT_SECONDS,
                )
                await self._forget_update(ids)
