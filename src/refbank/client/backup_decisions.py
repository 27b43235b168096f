"""The half of a follower that copies decisions and uploads at once, and stays registered."""

from __future__ import annotations

import asyncio
import contextlib
import socket
import time
from collections.abc import Sequence
from typing import NamedTuple, NoReturn

from refbank.banks.backup import BackupEntry, BackupIndex, has_backup_index
from refbank.banks.backup_decisions import FOLLOWER_LOCK_OWNER, DecisionFile, write_decision_file
from refbank.client.async_client import AsyncClient
from refbank.client.backup_blobs import BlobCopier
from refbank.concurrency import cancel_tasks
from refbank.errors import ConflictError, NotFoundError, RefbankError, UnavailableError
from refbank.failpoints import trigger_failpoint
from refbank.protocol.backups import (
    BackupConfirmation,
    FollowerHeartbeat,
    StorePosition,
    SubjectState,
    parse_uploads_subject,
)
from refbank.protocol.identity import get_cluster_id
from refbank.protocol.ledger import Removal
from refbank.protocol.limits import MAX_TEXT_LENGTH
from refbank.protocol.messages import PartType
from refbank.protocol.records import LedgerRecord
from refbank.storage.directories import Directory, LockLostError

_POLL_INTERVAL_SECONDS = 0.2
_HEARTBEAT_INTERVAL_SECONDS = 5.0
_RETRY_DELAY_SECONDS = 1.0
_POLL_TIMEOUT_SECONDS = 10.0
_SHUTDOWN_TIMEOUT_SECONDS = 3.0
_MAX_CONCURRENT_SUBJECT_COUNT = 64  # of decisions
_MAX_CONCURRENT_UPLOAD_COUNT = 8  # Each download has a thread.
STALL_SECONDS = 30.0  # without progress of a pass that is due, after which the status lists it


class ClusterView(NamedTuple):
    """A pass is due when this has changed."""

    cluster_id: str
    registration_id: str | None  # None until the backup has an index of this cluster
    catalog_revision: int


def is_replaced_follower(error: BaseException) -> bool:
    """Return whether another follower has taken the backup, as after a long pause."""
    return isinstance(error, LockLostError) and error.owner == FOLLOWER_LOCK_OWNER


def _convert_to_text(text: str) -> str:
    return text.encode(errors="backslashreplace").decode()[:MAX_TEXT_LENGTH]


class DecisionCopier:
    """Runs on the event loop of a client of its own. The thread of the passes calls `set_index`,
    sets `pass_error` and `pass_step`, and reads `view`, `error` and `has_missing_blobs`."""

    def __init__(self, directory: Directory, follower_id: str) -> None:
        self._directory, self._follower_id = directory, follower_id
        self._location = _convert_to_text(f"{socket.gethostname()}:{directory.resolve_address()}")
        self._cluster_id: str | None = None
        self._entries: dict[str, BackupEntry] = {}  # by name
        self._stored_ids: dict[
            str, set[str]
        ] = {}  # of recent removals and records, by part type ID
        # By part type ID: the version and the unpublished uploads that were last copied.
        self._copied_uploads: dict[str, tuple[int, set[str]]] = {}
        self._missing_blobs: set[str] = set()
        self.has_missing_blobs = False  # since the last pass, which reports and retries them
        self._tasks: dict[str, asyncio.Task[None]] = {}  # by subject
        self._subject_errors: dict[str, str] = {}
        self._unconfirmed_states: dict[str, SubjectState] = {}  # stored already, by subject
        self._registration_id: str | None = None
        self._heartbeat_at, self._heartbeat_cluster = 0.0, ("", 0)
        self.view: ClusterView | None = None  # None while the cluster does not answer
        self.poll_error: str | None = None
        self.pass_error: str | None = None
        # While a pass is due: what it does, and the monotonic time of its last progress.
        self.pass_step: tuple[str, float] | None = None

    def _describe_stall(self) -> str | None:
        if (step := self.pass_step) is None or time.monotonic() < step[1] + STALL_SECONDS:
            return None
        return f"the follower has copied nothing for {STALL_SECONDS:g} s, since it {step[0]}"

    @property
    def error(self) -> str | None:
        errors = self.poll_error, self.pass_error, *self._subject_errors.copy().values()
        return next(filter(None, errors), None) or self._describe_stall()

    def set_index(self, index: BackupIndex) -> None:
        self._entries = {entry.part_type.name: entry for entry in index.entries}
        self._cluster_id = get_cluster_id(index.cluster)

    async def _check_stored_version(
        self, client: AsyncClient, subject: str, state: SubjectState
    ) -> int:
        """Return the backup's version, or 0, provided that the cluster has the same."""
        entry, part_type, version = self._entries.get(subject), state.part_type, 0
        deleted_ids = [tombstone.part_type_id for tombstone in state.tombstones]
        if entry is not None and (stored_id := entry.part_type.part_type_id) not in deleted_ids:
            version = entry.version
            if part_type is None or part_type.part_type_id != stored_id:
                raise ConflictError(f"the cluster lacks the backup's part_type_id={stored_id!r}")
            if version and (await client.get_manifest(subject, version)).digest != entry.digest:
                raise ConflictError(f"the cluster has another version={version} than the backup")
        return version

    def _store_decisions(self, file: DecisionFile) -> None:
        write_decision_file(self._directory, file)
        if not has_backup_index(self._directory):
            raise ConflictError(f"{self._directory} no longer has the backup's index")

    def _create_copier(self, client: AsyncClient, part_type: PartType) -> BlobCopier:
        entry = self._entries.get(part_type.name)
        failed_digests = self._missing_blobs.union(entry.missing_blobs if entry else ())
        return BlobCopier(client, self._directory, part_type, failed_digests)

    async def _store_file(self, file: DecisionFile) -> None:
        await asyncio.to_thread(self._store_decisions, file)
        if file.missing_blobs:
            self._missing_blobs.update(file.missing_blobs)
            self.has_missing_blobs = True

    async def _copy_uploads(self, client: AsyncClient, name: str, position: StorePosition) -> None:
        state = await client.get_subject_state(name)
        version = await self._check_stored_version(client, name, state)
        if (part_type := state.part_type) is None:
            return
        copied_version, copied_ids = self._copied_uploads.get(part_type.part_type_id, (0, set()))
        copier = self._create_copier(client, part_type)
        listed = await copier.copy_uploads(max(version, copied_version), copied_ids)
        if uploads := [u for u in listed.uploads if u.receipt.contribution_id not in copied_ids]:
            if (await client.get_part_type(name, from_quorum=True)).part_type_id != (
                part_type.part_type_id
            ):
                raise UnavailableError(f"part_type={name!r} was deleted meanwhile")
            file = DecisionFile(
                cluster_id=position.cluster_id,
                state=state,
                uploads=tuple(uploads),
                missing_blobs=tuple(copier.missing),
            )
            await self._store_file(file)
        listed_ids = {item.receipt.contribution_id for item in listed.uploads}
        self._copied_uploads[part_type.part_type_id] = listed.version, listed_ids

    async def _copy_subject(
        self, client: AsyncClient, subject: str, position: StorePosition
    ) -> None:
        """The reads follow `position`, so they include every decision up to it."""
        confirmation = BackupConfirmation(
            position=position, subject=subject, follower_id=self._follower_id
        )
        if name := parse_uploads_subject(subject):
            await self._copy_uploads(client, name, position)
            await client.confirm_backup(confirmation)
            return
        state = await client.get_subject_state(subject)
        version = await self._check_stored_version(client, subject, state)
        listed, listed_records, missing = list[Removal](), list[LedgerRecord](), set[str]()
        if state.part_type is not None:
            listed = await client.list_removals(subject, after_version=version)
            copier = self._create_copier(client, state.part_type)
            listed_records, missing = await copier.copy_records(version), copier.missing
        key = state.part_type.part_type_id if state.part_type else subject
        stored_ids = self._stored_ids.get(key, set())
        removals = tuple(item for item in listed if item.removal_id not in stored_ids)
        records = tuple(item for item in listed_records if item.record_id not in stored_ids)
        file = DecisionFile(
            cluster_id=position.cluster_id,
            state=state,
            removals=removals,
            records=records,
            missing_blobs=tuple(missing),
        )
        if removals or records or self._unconfirmed_states.get(subject) != state:
            trigger_failpoint("follower-before-decisions")
            await self._store_file(file)
            trigger_failpoint("follower-after-decisions")
        self._stored_ids[key] = {item.removal_id for item in listed}
        self._stored_ids[key].update(item.record_id for item in listed_records)
        channel = state.channel
        if channel.promoted_by and channel.stable and channel.stable.version > version:
            # A restore keeps the promotion only once a pass has copied its version.
            self._unconfirmed_states[subject] = state
            return
        self._unconfirmed_states.pop(subject, None)
        await client.confirm_backup(confirmation)

    async def _run_task(self, client: AsyncClient, subject: str, position: StorePosition) -> None:
        try:
            await self._copy_subject(client, subject, position)
            self._subject_errors.pop(subject, None)
        except (RefbankError, OSError) as error:
            if is_replaced_follower(error):
                raise
            name = parse_uploads_subject(subject)
            description = f"uploads to {name}" if name else f"decisions on {subject}"
            self._subject_errors[subject] = f"cannot copy the {description}: {error}"
            await asyncio.sleep(_RETRY_DELAY_SECONDS)

    async def _send_heartbeat(self, client: AsyncClient, timeout_seconds: float) -> None:
        error = self.error
        heartbeat = FollowerHeartbeat(
            location=self._location, error=error and _convert_to_text(error)
        )
        self._registration_id = await client.register_follower(
            self._follower_id, heartbeat, timeout_seconds=timeout_seconds
        )
        self._heartbeat_at = time.monotonic()

    def _start_tasks(
        self, client: AsyncClient, subjects: Sequence[str], position: StorePosition, max_count: int
    ) -> None:
        """A subject whose storage group is unavailable must not keep the others waiting."""
        for subject in sorted(subjects, key=self._subject_errors.__contains__):
            healthy = (self._tasks.keys() - self._subject_errors.keys()).intersection(subjects)
            if subject not in self._tasks and len(healthy) < max_count:
                self._tasks[subject] = asyncio.create_task(
                    self._run_task(client, subject, position)
                )

    async def _poll_changes(self, client: AsyncClient) -> ClusterView:
        # A task that ends during the request may be listed in its answer, but needs no repetition.
        for subject in [subject for subject, task in self._tasks.items() if task.done()]:
            self._tasks.pop(subject).result()
        changes = await client.get_backup_changes(
            self._follower_id, timeout_seconds=_POLL_TIMEOUT_SECONDS
        )
        position, self.poll_error = changes.position, None
        is_due = time.monotonic() > self._heartbeat_at + _HEARTBEAT_INTERVAL_SECONDS
        if position.cluster_id != self._cluster_id:
            if is_due and self._cluster_id is None and (self.error or self._registration_id):
                await self._send_heartbeat(client, _POLL_TIMEOUT_SECONDS)  # The first pass fails.
            return ClusterView(position.cluster_id, None, changes.catalog_revision)
        subjects = {*changes.subjects, *changes.upload_subjects}
        self._subject_errors = {k: v for k, v in self._subject_errors.items() if k in subjects}
        if self._heartbeat_cluster != (position.cluster_id, position.epoch):
            self._copied_uploads.clear()  # An upload that was lost may be acknowledged again.
        self._start_tasks(client, changes.subjects, position, _MAX_CONCURRENT_SUBJECT_COUNT)
        self._start_tasks(client, changes.upload_subjects, position, _MAX_CONCURRENT_UPLOAD_COUNT)
        if is_due or self._heartbeat_cluster != (position.cluster_id, position.epoch):
            await self._send_heartbeat(client, _POLL_TIMEOUT_SECONDS)
            self._heartbeat_cluster = (position.cluster_id, position.epoch)
        return ClusterView(position.cluster_id, self._registration_id, changes.catalog_revision)

    async def copy_decisions(self, client: AsyncClient) -> NoReturn:
        """Run until cancelled. Raises an error that no retry can end, such as a revocation."""
        try:
            while True:
                try:
                    self.view = await self._poll_changes(client)
                except UnavailableError as error:
                    self.view, self.poll_error = None, f"the cluster is unavailable: {error}"
                except NotFoundError as error:
                    message = f"a follower needs release 0.6.0 or later on every node: {error}"
                    raise ConflictError(message) from error
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        finally:
            await cancel_tasks(self._tasks.values())

    async def unregister(self, client: AsyncClient) -> None:
        """The status then lists the follower as down, with its last error."""
        if self._registration_id is not None:
            with contextlib.suppress(RefbankError):
                await self._send_heartbeat(client, _SHUTDOWN_TIMEOUT_SECONDS)
                await client.unregister_follower(
                    self._follower_id, timeout_seconds=_SHUTDOWN_TIMEOUT_SECONDS
                )
