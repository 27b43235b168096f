"""Repeats the decisions that only a returning voter's etcd directory has, before it is replaced."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import shutil
from collections.abc import Mapping
from pathlib import Path

import msgspec

from refbank.errors import RefbankError, UnavailableError
from refbank.protocol.credentials import UNLISTED_SUBJECT
from refbank.protocol.ledger import Removal
from refbank.protocol.part_type_ids import compute_current_generation, parse_generation
from refbank.protocol.removals import convert_to_stored
from refbank.server.archive.archive import Archive
from refbank.server.archive.archives import Archives
from refbank.server.cluster import keys
from refbank.server.cluster.administration import decode_credentials, restore_credential
from refbank.server.cluster.catalog import (
    Catalog,
    decode_epoch,
    decode_part_type,
    decode_tombstones,
)
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.config import NodeConfig
from refbank.server.etcd.offline_store import (
    ETCD_START_TIMEOUT_SECONDS,
    HostFailureError,
    read_own_snapshot,
)
from refbank.server.etcd.process import ETCD_DIRECTORY_NAME
from refbank.server.etcd.wal import list_wal_files
from refbank.server.ingest.lost_holds import restore_holds
from refbank.server.ledger.held_uploads import HeldEntry, list_held_keys, list_review_keys
from refbank.server.ledger.snapshot import decode_removals, list_removal_keys
from refbank.storage.metadata import Record

_PREALLOCATED_LOG_BYTES = 2**27  # etcd allocates up to two log files at its start.
_MAX_READ_ATTEMPT_COUNT = 4  # Each doubles the timeout for etcd's start.

logger = logging.getLogger(__name__)


def _check_free_space(etcd_directory: Path) -> None:
    """Raise UnavailableError if the disk has no space to run etcd on a copy of `etcd_directory`."""
    if list_wal_files(etcd_directory):
        sizes = (path.stat().st_size for path in etcd_directory.rglob("*"))
        required_bytes = sum(sizes) + _PREALLOCATED_LOG_BYTES
        if (free_bytes := shutil.disk_usage(etcd_directory.parent).free) < required_bytes:
            raise UnavailableError(
                f"the disk has {free_bytes / 1e6:,.0f} MB free; reading {etcd_directory} needs "
                f"{required_bytes / 1e6:,.0f} MB"
            )


async def _repeat_rejections(
    archive: Archive, name: str, old_records: Mapping[str, Record]
) -> None:
    """Restore the review records, from which a station learns the batches of a rejected upload."""
    prefix = keys.format_rejected_key(name, "")
    current = await archive.coordinator.transact(reads=[prefix])
    for key, record in old_records.items():
        if key.startswith(prefix) and key not in current.records:
            review = msgspec.json.decode(record.value, type=HeldEntry).review
            held_key, reservation_key = list_held_keys(review)
            await archive.coordinator.transact(
                conditions={reservation_key: 0},
                puts={reservation_key: review.contribution_id.encode()},
            )
            await archive.coordinator.transact(
                conditions={key: 0}, puts={key: record.value}, deletes=[held_key]
            )
            logger.warning("repeated the rejection of contribution_id=%s", review.contribution_id)


async def _copy_lost_removals(archive: Archive, name: str, removals: list[Removal]) -> None:
    """As entry copies they are orphans, which the node adds to the set once it is admitted."""
    records = (await archive.coordinator.transact(reads=list_removal_keys(name))).records
    known_ids = {item.removal_id for item in decode_removals(records).get(name, ())}
    entries = [convert_to_stored(item) for item in removals if item.removal_id not in known_ids]
    await asyncio.to_thread(archive.copies.write_entries, entries)


async def _restore_credentials(coordinator: Coordinator, old_records: Mapping[str, Record]) -> None:
    result = await coordinator.transact(reads=[keys.CREDENTIALS])
    current = {item.credential_id: item for item in decode_credentials(result.records)}
    for credential in decode_credentials(old_records):
        if (listed := current.get(credential.credential_id)) is None:
            await restore_credential(coordinator, credential)
        elif listed.revoked and listed.subject == UNLISTED_SUBJECT != credential.subject:
            # A revocation has recorded only its ID.
            await restore_credential(coordinator, msgspec.structs.replace(credential, revoked=True))


def find_part_type_id(catalog: Catalog, name: str, old_records: Mapping[str, Record]) -> str | None:
    """Return the ID to which the old store's decisions apply; None if it is deleted or replaced."""
    current = catalog.part_types.get(name)
    if old := decode_part_type(old_records, name):
        part_type_id = old.part_type_id
    else:  # Its record is corrupt, or the decisions await the name's next part type.
        part_type_id = current.part_type_id if current else name
        generation = compute_current_generation(decode_tombstones(old_records, name))
        if generation != parse_generation(name, part_type_id):
            return None
    # Without `current`, the recovery has lost the part type, which may be created again.
    is_replaced = current is not None and current.part_type_id != part_type_id
    return None if is_replaced or part_type_id in catalog.tombstones else part_type_id


class LostDecisions:
    def __init__(self, config: NodeConfig, coordinator: Coordinator, archives: Archives) -> None:
        self._config, self._coordinator, self._archives = config, coordinator, archives
        self._completed_epoch = self._failed_read_count = 0

    def may_need_held_blobs(self) -> bool:
        """Return whether `repeat_decisions` may yet hold an upload that the cluster lacks."""
        peers = self._coordinator.peers
        return (
            self._config.metadata == "etcd"
            and peers.member.is_voter
            and self._coordinator.catalog.position[0] != self._completed_epoch
            and not peers.list_admitted([peers.member])
        )

    async def _read_old_records(self) -> Mapping[str, Record]:
        """Return the intact records, or none if the directory is repeatedly unreadable."""
        etcd_directory = self._config.data_directory / ETCD_DIRECTORY_NAME
        with contextlib.suppress(OSError):  # The read reports a damaged directory.
            await asyncio.to_thread(_check_free_space, etcd_directory)
        while self._failed_read_count < _MAX_READ_ATTEMPT_COUNT:
            timeout_seconds = ETCD_START_TIMEOUT_SECONDS * 2**self._failed_read_count
            try:
                snapshot = await read_own_snapshot(
                    self._config, skips_corrupt=True, start_timeout_seconds=timeout_seconds
                )
            except HostFailureError:
                raise
            except RefbankError as error:
                self._failed_read_count += 1
                logger.warning("reading the old etcd directory failed: %s", error)
            else:
                return snapshot.records
        logger.warning("the decisions in %s are not repeated", etcd_directory)
        return {}

    async def repeat_decisions(self) -> None:
        """Idempotent. Corrupt data is skipped, but a lack of resources raises."""
        await self._coordinator.refresh_catalog()
        catalog = self._coordinator.catalog
        if (epoch := catalog.position[0]) == self._completed_epoch:
            return
        old_records = await self._read_old_records()
        if decode_epoch(old_records) >= epoch:
            old_records = {}
        for name, removals in decode_removals(old_records).items():
            review_prefixes = tuple(list_review_keys(name, ""))
            has_decisions = removals or any(key.startswith(review_prefixes) for key in old_records)
            if has_decisions and (part_type_id := find_part_type_id(catalog, name, old_records)):
                archive = await self._archives.open_directory(part_type_id)
                await _repeat_rejections(archive, name, old_records)
                await _copy_lost_removals(archive, name, removals)
                if name in self._archives.list_stored_names():
                    await restore_holds(archive, old_records, removals)
        await _restore_credentials(self._coordinator, old_records)
        self._completed_epoch, self._failed_read_count = epoch, 0
