"""What the cluster knows of its backups: their followers, and the decisions that they lack.

A pending record is deleted once a backup and every registered follower have its decision. So a
decision without a record is in a backup, provided that one has been completed.
"""

from __future__ import annotations

import asyncio
import contextlib
import math
import secrets
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Literal

import msgspec
from msgspec.structs import replace

from refbank.cluster_clock import get_cluster_time
from refbank.errors import UnavailableError
from refbank.protocol.backups import (
    BACKUP_WAIT_SECONDS,
    DATA_KIND,
    BackupChanges,
    BackupConfirmation,
    Decision,
    FollowerHeartbeat,
    StorePosition,
    format_uploads_subject,
    parse_uploads_subject,
)
from refbank.protocol.messages import Problem
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import decode_epoch
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.pending_decisions import (
    PendingRecord,
    encode_pending_decision,
    format_pending_key,
)
from refbank.storage.metadata import Record, TransactionResult

MAINTENANCE_INTERVAL_SECONDS = 5.0
FOLLOWER_TIMEOUT_SECONDS = 30.0  # without a heartbeat, after which replies no longer wait
MAX_PENDING_COUNT = 1000  # Above it, each subject's records are combined into one.
_POLL_INTERVAL_SECONDS = 0.05
_BATCH_SIZE = 100  # records in one transaction
_LISTED_DECISION_COUNT = 10  # in a problem's message
_COMBINED_ID = "combined"
_REMOVAL_KINDS = ("retraction", "withdrawal", "rejection")
_SINGLE_RUN_ID = "single-run"
_POSITION_KEYS = (keys.CLUSTER_ID, keys.EPOCH)
_CHANGE_KEYS = (keys.CATALOG_CHANGED, keys.AUDIT_CHANGED)


class Follower(msgspec.Struct, frozen=True, kw_only=True):
    heartbeat: FollowerHeartbeat
    heartbeat_count: int
    # A new one tells the follower that it may have missed pending records.
    registration_id: str
    epoch: int
    is_down: bool = False  # It is listed as a problem, but no longer registered.


class BackupState(msgspec.Struct, frozen=True, kw_only=True):
    has_backup: bool = False
    is_restored: bool = False  # Its data has had a backup, which lacks every new decision.
    # Until the next complete backup: it may also lack decisions that have no pending record.
    has_unlisted_decisions: bool = False
    followers: dict[str, Follower] = {}  # by follower ID

    def list_registered_ids(self) -> set[str]:
        return {key for key, follower in self.followers.items() if not follower.is_down}

    def omit_down_followers(self, location: str | None = None) -> BackupState:
        """With `location`, omit only those of that backup."""
        followers = {
            key: follower
            for key, follower in self.followers.items()
            if not follower.is_down or location not in (None, follower.heartbeat.location)
        }
        return replace(self, followers=followers)


def decode_backup_state(records: Mapping[str, Record]) -> BackupState:
    record = records.get(keys.BACKUP_STATE)
    return msgspec.json.decode(record.value, type=BackupState) if record else BackupState()


def may_have_follower(records: Mapping[str, Record]) -> bool:
    """A recovery's `records` may only have the catalog, which does not list the followers."""
    if keys.BACKUP_STATE not in records:
        return keys.HAS_BACKUP in records
    return bool(decode_backup_state(records).followers)


def encode_recovered_state(records: Mapping[str, Record]) -> dict[str, bytes]:
    """Return the state after a recovery, whose `records` may lack pending records, or the state.

    Nothing counts as backed up until a pass has compared the recovered cluster with its backup.
    """
    state = decode_backup_state(records)
    if not (state.has_backup or state.is_restored or keys.HAS_BACKUP in records):
        return {}
    state = replace(state, has_backup=False, is_restored=True, has_unlisted_decisions=True)
    return {keys.BACKUP_STATE: msgspec.json.encode(state)}


def encode_pending_upload(records: Mapping[str, Record], part_type: str) -> dict[str, bytes]:
    """Return the put by which an acknowledgement tells the followers, if `records` has any.

    A part type has one such record with one value, so concurrent uploads share a transaction.
    """
    if not decode_backup_state(records).list_registered_ids():
        return {}
    decision = Decision(
        kind=DATA_KIND,
        subject=format_uploads_subject(part_type),
        decision_id="uploads",
        description="uploads",
        author="",
        created_at=0.0,
    )
    return encode_pending_decision(decision)


def decode_pending_records(records: Mapping[str, Record]) -> dict[str, PendingRecord]:
    return {
        key: msgspec.json.decode(record.value, type=PendingRecord)
        for key, record in records.items()
        if key.startswith(keys.PENDING_DECISIONS)
    }


def list_unsaved_kinds(records: Mapping[str, Record]) -> set[Literal["removals", "records"]]:
    """Return what a cluster's backup may lack. `records` has one subject's pending records."""
    state = decode_backup_state(records)
    if state.has_unlisted_decisions:
        return {"removals", "records"}
    pending = decode_pending_records(records) if state.has_backup or state.is_restored else {}
    kinds = {record.decision.kind for record in pending.values()} - {"deletion"}
    if any(record.count > 1 for record in pending.values()):
        return {"removals", "records"}
    return {"removals" if kind in _REMOVAL_KINDS else "records" for kind in kinds}


def _decode_store_position(snapshot: TransactionResult) -> StorePosition:
    if (record := snapshot.records.get(keys.CLUSTER_ID)) is None:
        raise UnavailableError("the cluster has not recorded its identity yet")
    epoch = decode_epoch(snapshot.records)
    return StorePosition(cluster_id=record.value.decode(), epoch=epoch, revision=snapshot.revision)


def _describe_decision(decision: Decision) -> str:
    date = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(decision.created_at))
    return f"{decision.kind} of {decision.description} by {decision.author} at {date}"


def list_backup_problems(records: Mapping[str, Record], now: float) -> Iterator[Problem]:
    """`records` has the prefix BACKUP."""
    state = decode_backup_state(records)
    for follower in state.followers.values():
        location, error = follower.heartbeat.location, follower.heartbeat.error
        if follower.is_down:
            message = "its follower has stopped; start `refbank backup --follow`, or take a backup"
            yield Problem(
                "backup_follower_down", location, f"{message}. {error}" if error else message
            )
        elif error:
            yield Problem("backup_failing", location, error)
    if state.has_unlisted_decisions:
        message = (
            "a recovery or an old data directory may have added decisions that no backup has, so "
            "run `refbank backup`"
        )
        yield Problem("decisions_not_backed_up", "cluster", message)
    by_subject, has_follower = defaultdict(list), bool(state.list_registered_ids())
    is_tracked = state.has_backup or state.is_restored
    for record in decode_pending_records(records).values() if is_tracked else ():
        is_being_copied = has_follower and abs(now - record.decision.created_at) < 1.0
        if not record.backup_ids and not is_being_copied and record.decision.kind != DATA_KIND:
            by_subject[record.decision.subject].append(record)
    for subject, pending in by_subject.items():
        pending.sort(key=lambda record: -record.decision.created_at)
        listed = [_describe_decision(item.decision) for item in pending[:_LISTED_DECISION_COUNT]]
        if earlier_count := sum(record.count for record in pending) - len(listed):
            listed.append(f"{earlier_count} earlier ones")
        message = f"a restore would undo these, so run `refbank backup`: {'; '.join(listed)}"
        yield Problem("decisions_not_backed_up", subject, message)


class Backups:
    def __init__(
        self, coordinator: Coordinator, clock: Callable[[], float] = time.monotonic
    ) -> None:
        self._coordinator, self._clock = coordinator, clock
        # When this node first saw each current heartbeat, so that no clocks are compared.
        self._seen_at: dict[tuple[str, int], float] = {}

    async def _update_state(self, update: Callable[[BackupState, int], BackupState]) -> BackupState:
        """`update` also gets the epoch."""
        while True:
            snapshot = await self._coordinator.transact(reads=[keys.BACKUP_STATE, keys.EPOCH])
            state = update(decode_backup_state(snapshot.records), decode_epoch(snapshot.records))
            result = await self._coordinator.transact(
                conditions={keys.BACKUP_STATE: snapshot.get_revision(keys.BACKUP_STATE)},
                puts={keys.BACKUP_STATE: msgspec.json.encode(state)},
            )
            if result.succeeded:
                return state

    async def begin_backup(self) -> StorePosition:
        """Keep the pending records from now on."""
        snapshot = await self._coordinator.transact(reads=[*_POSITION_KEYS, keys.BACKUP_STATE])
        if keys.BACKUP_STATE not in snapshot.records:
            await self._update_state(lambda state, _: state)
            snapshot = await self._coordinator.transact(reads=_POSITION_KEYS)
        return _decode_store_position(snapshot)

    async def _mark_catalog(self) -> None:
        """Every storage node keeps the catalog, so a recovery knows this without the old store."""
        if not (await self._coordinator.transact(reads=[keys.HAS_BACKUP])).records:
            await self._coordinator.write_catalog({keys.HAS_BACKUP: 0}, {keys.HAS_BACKUP: b"1"})

    async def record_restore(self, has_later_decisions: bool = False) -> None:
        """Report the decisions from now on. The earlier ones are those of the restore."""
        await self._mark_catalog()
        while True:
            snapshot = await self._coordinator.transact(reads=[keys.BACKUP_STATE])
            state = decode_backup_state(snapshot.records)  # A refused backup has stored one too.
            if state.has_backup:  # It has tracked the restore's decisions as well.
                return
            state = replace(state, is_restored=True, has_unlisted_decisions=has_later_decisions)
            result = await self._coordinator.transact(
                conditions={keys.BACKUP_STATE: snapshot.get_revision(keys.BACKUP_STATE)},
                puts={keys.BACKUP_STATE: msgspec.json.encode(state)},
                deletes=[] if state.followers else [keys.PENDING_DECISIONS],
            )
            if result.succeeded:
                return

    async def register_follower(self, follower_id: str, heartbeat: FollowerHeartbeat) -> str:
        """Return the ID of the registration, which stays while the heartbeats are in time."""

        def add_follower(state: BackupState, epoch: int) -> BackupState:
            known = state.followers.get(follower_id)
            if known is None or known.is_down or known.epoch != epoch:
                state = state.omit_down_followers(heartbeat.location)
                known = Follower(
                    heartbeat=heartbeat,
                    heartbeat_count=0,
                    registration_id=secrets.token_hex(8),
                    epoch=epoch,
                )
            follower = replace(
                known, heartbeat=heartbeat, heartbeat_count=known.heartbeat_count + 1
            )
            return replace(state, followers=state.followers | {follower_id: follower})

        return (await self._update_state(add_follower)).followers[follower_id].registration_id

    async def unregister_follower(self, follower_id: str) -> None:
        """It stays listed as down until it returns, or a single run has completed a backup."""

        def mark_down(state: BackupState, _: int) -> BackupState:
            followers = {
                key: replace(follower, is_down=True) if key == follower_id else follower
                for key, follower in state.followers.items()
            }
            return replace(state, followers=followers)

        await self._update_state(mark_down)

    async def read_changes(self, follower_id: str) -> BackupChanges:
        reads = [*_POSITION_KEYS, *_CHANGE_KEYS, keys.PENDING_DECISIONS]
        snapshot = await self._coordinator.transact(reads=reads)
        pending = decode_pending_records(snapshot.records).values()
        subjects = {r.decision.subject for r in pending if follower_id not in r.backup_ids}
        upload_subjects = set(filter(parse_uploads_subject, subjects))
        return BackupChanges(
            position=_decode_store_position(snapshot),
            cluster_time=get_cluster_time(),
            catalog_revision=max(map(snapshot.get_revision, _CHANGE_KEYS)),
            subjects=tuple(subjects - upload_subjects),
            upload_subjects=tuple(upload_subjects),
        )

    async def _write_records(
        self, snapshot: TransactionResult, records: Mapping[str, PendingRecord | None]
    ) -> bool:
        """Replace, or for None delete, the records that are as in `snapshot`.

        Return False if one has changed, or if a follower may have registered.
        """
        names = list(records)
        for batch in (names[i : i + _BATCH_SIZE] for i in range(0, len(names), _BATCH_SIZE)):
            result = await self._coordinator.transact(
                conditions={k: snapshot.get_revision(k) for k in (*batch, keys.BACKUP_STATE)},
                puts={key: msgspec.json.encode(records[key]) for key in batch if records[key]},
                deletes=[key for key in batch if records[key] is None],
            )
            if not result.succeeded:
                return False
        return True

    async def confirm_backup(self, confirmation: BackupConfirmation) -> None:
        """Record that a backup has the decisions up to a position."""
        subject, position = confirmation.subject, confirmation.position
        backup_id = confirmation.follower_id or _SINGLE_RUN_ID
        prefix = keys.PENDING_DECISIONS if subject is None else format_pending_key(subject)
        while True:
            reads = [*_POSITION_KEYS, keys.BACKUP_STATE, prefix]
            snapshot = await self._coordinator.transact(reads=reads)
            current = _decode_store_position(snapshot)
            if replace(current, revision=min(current.revision, position.revision)) != position:
                return  # A restore or a recovery has renumbered the revisions.
            registered_ids = decode_backup_state(snapshot.records).list_registered_ids()
            records: dict[str, PendingRecord | None] = {}
            for key, record in decode_pending_records(snapshot.records).items():
                if snapshot.get_revision(key) <= position.revision:
                    ids = record.backup_ids | {backup_id}
                    records[key] = (
                        None if registered_ids <= ids else replace(record, backup_ids=ids)
                    )
            if await self._write_records(snapshot, records):
                break

        def record_completion(state: BackupState, _: int) -> BackupState:
            state = replace(state, has_backup=True, has_unlisted_decisions=False)
            return state if confirmation.follower_id else state.omit_down_followers()

        if subject is None:
            await self._mark_catalog()
            await self._update_state(record_completion)

    async def wait_until_backed_up(
        self, subject: str, max_seconds: float = math.inf
    ) -> bool | None:
        """Return whether a backup has all decisions so far on `subject`; None if there is none.

        It waits only while a follower is registered, and raises nothing without a quorum.
        """
        reads, is_backed_up = [keys.BACKUP_STATE, format_pending_key(subject)], False
        awaited_keys: set[str] | None = None
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(min(BACKUP_WAIT_SECONDS, max_seconds)):
                while True:
                    records = (await self._coordinator.transact(reads=reads)).records
                    if not (state := decode_backup_state(records)).has_backup:
                        return False if state.is_restored else None
                    pending = decode_pending_records(records)
                    awaited_keys = awaited_keys or {*pending, reads[1] + _COMBINED_ID}
                    remaining = [pending[key] for key in awaited_keys & pending.keys()]
                    is_backed_up = all(record.backup_ids for record in remaining)
                    if not remaining or not state.list_registered_ids():
                        break
                    await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        return is_backed_up

    async def _expire_followers(self, state: BackupState) -> None:
        def get_key(follower: Follower) -> tuple[str, int]:
            return follower.registration_id, follower.heartbeat_count

        now = self._clock()
        current_keys = [get_key(state.followers[key]) for key in state.list_registered_ids()]
        self._seen_at = {key: self._seen_at.get(key, now) for key in current_keys}
        expired = {k for k, at in self._seen_at.items() if now - at > FOLLOWER_TIMEOUT_SECONDS}

        def mark_expired(state: BackupState, _: int) -> BackupState:
            followers = {
                key: replace(follower, is_down=True) if get_key(follower) in expired else follower
                for key, follower in state.followers.items()
            }
            return replace(state, followers=followers)

        if expired:
            await self._update_state(mark_expired)

    async def _combine_records(
        self, snapshot: TransactionResult, subject: str, names: Sequence[str]
    ) -> None:
        """Replace some of the subject's records by one, in one transaction."""
        combined_key = format_pending_key(subject, _COMBINED_ID)
        deleted_keys = [key for key in names if key != combined_key][: _BATCH_SIZE - 1]
        read_keys = {*deleted_keys, combined_key} & snapshot.records.keys()
        records = [*decode_pending_records({k: snapshot.records[k] for k in read_keys}).values()]
        records = [r for r in records if r.decision.kind != DATA_KIND] or records
        combined = PendingRecord(
            decision=max((r.decision for r in records), key=lambda decision: decision.created_at),
            count=sum(record.count for record in records),
        )
        await self._write_records(snapshot, {combined_key: combined, **dict.fromkeys(deleted_keys)})

    async def maintain_records(self) -> None:
        """On one voting node: unregister silent followers, and bound the pending records."""
        peers = self._coordinator.peers
        voters = self._coordinator.catalog.list_voters()
        if (peers.list_preferred(voters) or peers.list_admitted(voters))[:1] != [peers.member]:
            return
        snapshot = await self._coordinator.store.read_cached([keys.BACKUP])
        state, pending = (
            decode_backup_state(snapshot.records),
            decode_pending_records(snapshot.records),
        )
        registered_ids, is_unused = (
            state.list_registered_ids(),
            keys.BACKUP_STATE not in snapshot.records,
        )
        # A cluster's first backup copies everything, so it needs no earlier record.
        completed_keys = [
            key
            for key, record in pending.items()
            if is_unused or (record.backup_ids and registered_ids <= record.backup_ids)
        ]
        await self._write_records(snapshot, dict.fromkeys(completed_keys))
        if len(pending) - len(completed_keys) > MAX_PENDING_COUNT:
            keys_by_subject = defaultdict(list)
            for key, record in pending.items():
                if not record.backup_ids:
                    keys_by_subject[record.decision.subject].append(key)
            for subject, names in keys_by_subject.items():
                if len(names) > 1:
                    await self._combine_records(snapshot, subject, names)
        await self._expire_followers(state)
