"""Authoritative reads and writes of the metadata store, and keeping the catalog current."""

from __future__ import annotations

import asyncio
import contextlib
import time
from collections.abc import Iterable, Mapping, Sequence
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
from refbank.server.cluster.lost_part_types import LostPartTypes
from refbank.server.cluster.peers import NodeState, Peers
from refbank.server.concurrency import start_background_task
from refbank.storage.metadata import MetadataStore, TransactionResult

CONFIRMATION_INTERVAL_SECONDS = 3.0
_PING_TIMEOUT_SECONDS = 3.0
_ANNOUNCEMENT_WAIT_SECONDS = 1.0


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

    def list_problems(self) -> list[Problem]:
        return [self._outdated_problem] if self._outdated_problem else []

    async def _check_store_position(self, known: Position) -> None:
        """Refuse a store that has lost commits which this node knows of, as on a majority of old
        disks. Its heads would issue their version numbers again."""
        position = decode_position((await self.store.transact(reads=[keys.CATALOG])).records)
        self._outdated_problem = None
        if position < known:
            message = (
                f"the metadata store's catalog has (epoch, revision)={position}, but a node has "
                f"seen {known}; stop the voting nodes and run `refbank cluster recover`"
            )
            self._outdated_problem = Problem("metadata_outdated", "catalog", message)
            raise UnavailableError(message)

    async def write_catalog(
        self,
        conditions: Mapping[str, int | bytes],
        puts: Mapping[str, bytes],
        deletes: Sequence[str] = (),
        recipients: Iterable[Member] | None = None,
        reads: Sequence[str] = (),
    ) -> TransactionResult:
        """Run a transaction that changes the catalog, and tell `recipients` (default: all)."""
        position = self.catalog.position
        await self._check_store_position(position)
        started_at = time.monotonic()
        result = await self.transact(
            conditions=conditions,
            puts={**puts, keys.CATALOG_CHANGED: b"1"},
            deletes=deletes,
            reads=[keys.CATALOG, *reads],
        )
        trigger_failpoint("catalog-after-commit")
        self.catalog.apply_snapshot(result.records)
        self.catalog.record_confirmation(started_at)
        await self.announce_changes(position, recipients)
        return result

    async def announce_changes(
        self, position: Position, recipients: Iterable[Member] | None = None
    ) -> None:
        """Push the changes after `position`. A node that misses them gets them by heartbeat."""

        async def send_update(member: Member) -> None:
            with contextlib.suppress(RefbankError):
                await self.peers.call_peer(member, "POST", "/internal/catalog", message=update)

        if (update := self.catalog.create_update(position)) is not None:
            tasks = [
                start_background_task(send_update(member), "an announcement")
                for member in (self.catalog.list_members() if recipients is None else recipients)
                if self.peers.get_state(member)
            ]
            if tasks:
                await asyncio.wait(tasks, timeout=_ANNOUNCEMENT_WAIT_SECONDS)

    async def refresh_catalog(self) -> None:
        """Bring the catalog up to date with a quorum."""
        if self._store is not None:
            self.catalog.apply_snapshot((await self.transact(reads=[keys.CATALOG])).records)
            return
        for voter in self.peers.list_admitted(self.catalog.list_voters()):
            with contextlib.suppress(UnavailableError):
                body = await self.peers.call_peer(voter, "GET", "/internal/catalog")
                self.catalog.apply_peer_update(msgspec.json.decode(body, type=CatalogUpdate | None))
                return
        raise UnavailableError("no quorum: no voting node could read the catalog")

    async def confirm_catalog(self) -> None:
        """On a voting node: check the catalog with a quorum. Heartbeats pass its age on."""
        if not self.peers.member.is_voter or not self.peers.has_quorum():
            return
        started_at, known = time.monotonic(), self.catalog.position
        result = await self.transact(reads=[keys.CATALOG_CHANGED])
        revision = result.get_revision(keys.CATALOG_CHANGED)
        if revision < known[1] or self._outdated_problem is not None:
            await self._check_store_position(known)
        if revision > self.catalog.position[1]:
            await self.refresh_catalog()
        self.catalog.record_confirmation(started_at)

    async def poll_catalog(self, changed_revision: int) -> None:
        """Reread the catalog if CATALOG_CHANGED has a new revision; seed the members at first."""
        if changed_revision != self._polled_revision:
            result = await self.store.read_cached([keys.CATALOG, keys.CATALOG_CHANGED])
            self.catalog.apply_snapshot(result.records)
            marker = result.records.get(keys.CATALOG_CHANGED)
            self._polled_revision = marker.revision if marker else 0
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
