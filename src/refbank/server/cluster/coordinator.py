"""Authoritative reads and writes of the metadata store, and keeping the catalog current."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import math
import random
import time
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from typing import Any

import msgspec

from refbank.errors import AuthenticationError, NotFoundError, RefbankError, UnavailableError
from refbank.failpoints import trigger_failpoint
from refbank.protocol.credentials import check_part_type_access
from refbank.protocol.limits import validate_name
from refbank.protocol.messages import Credential, Member, PartType, Problem, Tombstone
from refbank.protocol.part_type_ids import (
    create_replacement_error,
    get_issued_identity,
    is_lost_id,
    matches_id,
)
from refbank.quorum import is_majority
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import (
    FEATURE_LEVEL,
    Catalog,
    CatalogUpdate,
    Position,
    decode_position,
)
from refbank.server.cluster.catalog_log import (
    LOG_PREFIX,
    LOGGED_MARKER,
    RETAINED_ENTRY_COUNT,
    Anchor,
    decode_changes,
    encode_logged_puts,
    list_entry_keys,
)
from refbank.server.cluster.lost_part_types import LostPartTypes
from refbank.server.cluster.peers import NodeState, Peers
from refbank.server.concurrency import start_background_task
from refbank.storage.batched_store import BatchedStore
from refbank.storage.metadata import MetadataStore, Record, TransactionResult

CONFIRMATION_INTERVAL_SECONDS = 3.0
_PING_TIMEOUT_SECONDS = 3.0
_ANNOUNCEMENT_WAIT_SECONDS = 1.0
_TRIM_PROBABILITY = 1 / 64  # after a write, so that the log's size is independent of the node count
_TRIM_BATCH_SIZE = 100

ReadKeys = Callable[[Sequence[str]], Awaitable[TransactionResult]]


def create_deletion_error(tombstone: Tombstone) -> NotFoundError:
    date = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(tombstone.deleted_at))
    return NotFoundError(
        f"part_type={tombstone.name!r} does not exist: {tombstone.deleted_by} deleted "
        f"part_type_id={tombstone.part_type_id!r} at {date}"
    )


class Coordinator:
    def __init__(
        self, catalog: Catalog, peers: Peers, store: MetadataStore | None, *, store_has_quorum: bool
    ) -> None:
        """`store` is None without the storage role. SQLite has no quorum of its own."""
        self.catalog, self.peers, self._store = catalog, peers, store
        self._store_has_quorum = store_has_quorum
        self.batched_store = store and BatchedStore(store)  # for all part types' transactions
        self._polled_revision = -1
        self.lost_part_types = LostPartTypes(catalog)
        self._outdated_problem: Problem | None = None

    @property
    def store(self) -> MetadataStore:
        if self._store is None:
            raise UnavailableError(f"node {self.peers.member.node_id} has no storage role")
        return self._store

    async def transact(self, **arguments: Any) -> TransactionResult:
        """Like `MetadataStore.transact`; always requires a live majority of the voting nodes."""
        if not self._store_has_quorum:
            await self._require_live_majority()
        return await self.store.transact(**arguments)

    async def _require_live_majority(self) -> None:
        async def check_admitted(member: Member) -> bool:
            try:
                body = await self.peers.call_peer(
                    member, "GET", "/internal/state", timeout_seconds=_PING_TIMEOUT_SECONDS
                )
            except RefbankError:
                return False
            return msgspec.json.decode(body, type=NodeState).admitted

        voters = self.catalog.list_voters()
        checks = [start_background_task(check_admitted(voter), "a ping") for voter in voters]
        admitted_count = 0
        for check in asyncio.as_completed(checks):
            admitted_count += await check
            if is_majority(admitted_count, len(voters)):
                return
        await self.store.read_cached([])  # An outdated file is the cause, and its error says so.
        raise UnavailableError(f"no quorum: {admitted_count} of {len(voters)} voting nodes are up")

    def _get_root(self) -> Coordinator:
        """Return the node's own coordinator, which reports the problems."""
        return self

    def list_problems(self) -> list[Problem]:
        return [self._outdated_problem] if self._outdated_problem else []

    def _check_store_position(self, records: Mapping[str, Record], known: Position) -> None:
        """Refuse a store that has lost commits which this node knows of, as on a majority of old
        disks. Its heads would issue their version numbers again."""
        position, self._outdated_problem = decode_position(records), None
        if position < known:
            message = (
                f"the metadata store's catalog has (epoch, revision)={position}, but a node has "
                f"seen {known}; stop the voting nodes and run `refbank cluster recover`"
            )
            self._outdated_problem = Problem("metadata_outdated", "catalog", message)
            raise UnavailableError(message)

    async def _read_whole_catalog(self) -> TransactionResult:
        """Also check the store's position."""
        known = self.catalog.position
        result = await self.store.transact(reads=[keys.CATALOG, keys.CATALOG_CHANGED])
        self._check_store_position(result.records, known)
        self.catalog.apply_snapshot(result.records)
        return result

    def _apply_log(self, anchor: Anchor, result: TransactionResult) -> bool:
        """Return whether the catalog now has all of `result`, which read `anchor.list_reads()`."""
        if not anchor.is_current_history(result.records):
            return False
        if result.get_revision(keys.CATALOG_CHANGED) < self.catalog.position[1]:
            return True  # A later read, or a peer, has overtaken this one.
        current = self.catalog.log_anchor
        if current is None or (changes := decode_changes(result.records, current)) is None:
            return False
        self.catalog.apply_logged_changes(changes)
        return True

    async def _write_after_anchor(
        self,
        conditions: Mapping[str, int | bytes],
        puts: Mapping[str, bytes],
        deletes: Sequence[str],
        reads: Sequence[str],
    ) -> tuple[Anchor, TransactionResult] | None:
        """Return None, having written nothing, unless the store's log continues this catalog."""
        if (anchor := self.catalog.log_anchor) is None:
            return None
        log_conditions: dict[str, int | bytes] = {
            anchor.key: anchor.revision,
            keys.CATALOG_CHANGED: LOGGED_MARKER,
        }
        result = await self.transact(
            conditions={**conditions, **log_conditions},
            puts=encode_logged_puts(puts, deletes, follows_gap=False),
            deletes=deletes,
            reads=[*anchor.list_reads(), *reads],
        )
        is_final = result.succeeded or anchor.is_current_history(result.records)
        return (anchor, result) if is_final else None

    async def write_catalog(
        self,
        conditions: Mapping[str, int | bytes],
        puts: Mapping[str, bytes],
        deletes: Sequence[str] = (),
        recipients: Iterable[Member] | None = None,
        reads: Sequence[str] = (),
    ) -> TransactionResult:
        """Run a transaction that changes the catalog, and tell `recipients` (default: all).

        The result also has the catalog's keys among `conditions`.
        """
        position, started_at = self.catalog.position, time.monotonic()
        reads = [*reads, *(key for key in conditions if key.startswith(keys.CATALOG))]
        write = functools.partial(self._write_after_anchor, conditions, puts, deletes, reads)
        if (written := await write()) is None:
            await self._get_root()._read_whole_catalog()
            written = await write()
        if written is None:
            result = await self.transact(
                conditions=conditions,
                puts=encode_logged_puts(puts, deletes, follows_gap=True),
                deletes=deletes,
                reads=[keys.CATALOG, *reads],
            )
        else:
            result = written[1]
        trigger_failpoint("catalog-after-commit")
        if written is None:
            self.catalog.apply_snapshot(result.records)
        elif not self._apply_log(*written):
            await self._get_root()._read_whole_catalog()
        self.catalog.record_confirmation(started_at)
        if result.succeeded and random.random() < _TRIM_PROBABILITY:
            start_background_task(self._get_root().trim_log(), "trimming the catalog's log")
        if not result.succeeded:  # The changes are those of other nodes, which announce them.
            recipients = [self.peers.member]
        await self.announce_changes(position, recipients)
        return result

    async def trim_log(self) -> None:
        """Delete the oldest entries first, so that those after any anchor are complete."""
        records = (await self.store.read_cached([LOG_PREFIX])).records
        old_keys = list_entry_keys(records)[:-RETAINED_ENTRY_COUNT]
        for start in range(0, len(old_keys), _TRIM_BATCH_SIZE):
            await self.store.transact(deletes=old_keys[start : start + _TRIM_BATCH_SIZE])

    async def announce_changes(
        self, position: Position, recipients: Iterable[Member] | None = None
    ) -> None:
        """Push the changes after `position`. A node that misses them gets them by heartbeat."""

        async def send_update(member: Member, update: CatalogUpdate | None) -> Position | None:
            """Return the member's position, unless it runs release 0.5.0."""
            body = await self.peers.call_peer(member, "POST", "/internal/catalog", message=update)
            return msgspec.json.decode(body, type=Position) if body else None

        async def update_member(member: Member) -> None:
            with contextlib.suppress(RefbankError):
                if member.node_id == self.peers.member.node_id:
                    await self.catalog.save_revocations()
                # It has ignored the update if it lacks a commit that was announced to others.
                elif (known := await send_update(member, update)) and known < position:
                    await send_update(member, self.catalog.create_update(known))

        if (update := self.catalog.create_update(position)) is not None:
            tasks = [
                start_background_task(update_member(member), "an announcement")
                for member in (self.catalog.list_members() if recipients is None else recipients)
                if self.peers.get_state(member)
            ]
            if tasks:
                await asyncio.wait(tasks, timeout=_ANNOUNCEMENT_WAIT_SECONDS)

    async def read_with_catalog(
        self, reads: Sequence[str] = (), *, read: ReadKeys | None = None
    ) -> TransactionResult:
        """Read `reads`, and bring the catalog up to that instant or a later one.

        By default `read` is from a quorum.
        """
        read = read or (lambda all_keys: self.transact(reads=all_keys))
        if (anchor := self.catalog.log_anchor) is not None:
            result = await read([*anchor.list_reads(), *reads])
            if self._apply_log(anchor, result):
                return result
        result = await read([keys.CATALOG, keys.CATALOG_CHANGED, *reads])
        self.catalog.apply_snapshot(result.records)
        return result

    async def refresh_catalog(self) -> None:
        """Bring the catalog up to date with a quorum."""
        if self._store is not None:
            await self.read_with_catalog()
            return
        epoch, revision = self.catalog.get_requested_position()
        for voter in self.peers.list_admitted(self.catalog.list_voters()):
            with contextlib.suppress(UnavailableError):
                for query in ({"epoch": epoch, "revision": revision}, {}):
                    body = await self.peers.call_peer(
                        voter, "GET", "/internal/catalog", query=query
                    )
                    update = msgspec.json.decode(body, type=CatalogUpdate | None)
                    self.catalog.apply_peer_update(update)
                    if update is None or update.position <= self.catalog.position:
                        break
                return
        raise UnavailableError("no quorum: no voting node could read the catalog")

    async def confirm_catalog(self) -> None:
        """On a voting node: check the catalog with a quorum. Heartbeats pass its age on."""
        if not self.peers.member.is_voter or not self.peers.has_quorum():
            return
        started_at, known = time.monotonic(), self.catalog.position
        try:
            result = await self.transact(reads=[keys.CATALOG_CHANGED])
        except UnavailableError:
            self.peers.store_failed_at = min(self.peers.store_failed_at, started_at)
            raise
        self.peers.store_failed_at = math.inf
        revision = result.get_revision(keys.CATALOG_CHANGED)
        if revision < known[1] or self._outdated_problem is not None:
            await self._read_whole_catalog()
        if revision > self.catalog.position[1]:
            await self.refresh_catalog()
        self.catalog.record_confirmation(started_at)

    async def poll_catalog(self, changed_revision: int) -> None:
        """Update the catalog if CATALOG_CHANGED has a new revision; seed the members at first."""
        if changed_revision != self._polled_revision:
            result = await self.read_with_catalog(read=self.store.read_cached)
            self._polled_revision = result.get_revision(keys.CATALOG_CHANGED)
        await self.seed_members()

    async def seed_members(self) -> None:
        """Record a new cluster's members. A recovery needs that record."""
        if not self.catalog.has_members_record:
            members = msgspec.json.encode(self.catalog.list_members())
            puts = {keys.MEMBERS: members, keys.FEATURE_LEVEL: b"%d" % FEATURE_LEVEL}
            await self.write_catalog({keys.MEMBERS: 0}, puts)

    def check_part_type_access(self, credential: Credential, name: str) -> None:
        """Also refuse a credential that was issued for another part type of that name."""
        check_part_type_access(credential, name)
        if self.catalog.is_for_later_part_type(credential, name):
            raise UnavailableError(f"this node lacks the credential's part_type={name!r}")
        if self.catalog.is_access_ended(credential, name):
            if name not in self.catalog.part_types:
                raise create_deletion_error(self.catalog.list_tombstones(name)[-1])
            raise AuthenticationError(
                f"the credential of {credential.subject!r} was issued for the deleted part_type="
                f"{name!r}; issue another for the new one"
            )

    async def confirm_part_type_access(self, credential: Credential, name: str) -> None:
        """Like `check_part_type_access`, but ask a quorum if this node's catalog may lag."""
        if self.catalog.is_for_later_part_type(credential, name):
            await self.refresh_catalog()
            if self.catalog.is_for_later_part_type(credential, name):
                part_type_id = get_issued_identity(credential, name)[1]
                if part_type_id is not None:
                    self.lost_part_types.record_request(part_type_id)
                raise NotFoundError(
                    f"the credential of {credential.subject!r} was issued for a later part_type="
                    f"{name!r}, which a restore or a recovery has lost; create that again with "
                    f"--part-type-id {part_type_id or 'and its ID'}, or issue another credential"
                )
        self.check_part_type_access(credential, name)

    async def find_part_type(self, name: str) -> PartType:
        """Return a part type from the catalog. Only its absence needs a quorum."""
        if name not in self.catalog.part_types:
            validate_name(name, "part_type")
            await self.refresh_catalog()
            if name not in self.catalog.part_types:
                if deleted := self.catalog.list_tombstones(name):
                    raise create_deletion_error(deleted[-1])
                raise NotFoundError(f"part_type={name!r} does not exist")
        return self.catalog.part_types[name]

    async def find_part_type_by_id(self, name: str, part_type_id: str | None) -> PartType:
        """Like `find_part_type`, unless the name has another ID. None means its first one."""
        part_type = await self.find_part_type(name)
        if part_type_id is not None and is_lost_id(part_type, part_type_id):
            await self.refresh_catalog()
            part_type = await self.find_part_type(name)
        if not matches_id(part_type, part_type_id):
            raise create_replacement_error(part_type, part_type_id)
        return part_type
