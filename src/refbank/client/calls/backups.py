"""The calls of `refbank backup`, and the question whether a backup has a decision."""

from __future__ import annotations

from typing import cast

import msgspec

from refbank.client.calls.base import BaseCalls
from refbank.protocol.backups import (
    BackupChanges,
    BackupConfirmation,
    BackupStatus,
    FollowerHeartbeat,
    StorePosition,
    SubjectState,
    UploadList,
    UploadState,
)
from refbank.protocol.connection import DEFAULT_TIMEOUT_SECONDS as TIMEOUT
from refbank.protocol.connection import format_path
from refbank.protocol.ledger import Contribution
from refbank.protocol.limits import validate_name

_RESTORE_TIMEOUT_SECONDS = 3600.0  # The restored bank is published first.


def _format_follower_path(follower_id: str) -> str:
    return f"/v1/backup/followers/{validate_name(follower_id, 'follower_id')}"


class BackupCalls(BaseCalls):
    async def wait_until_backed_up(
        self, part_type: str, *, timeout_seconds: float = TIMEOUT
    ) -> bool | None:
        """Return whether a backup has all of the part type's removals so far.

        It waits a few seconds for a follower. None means that the cluster has never had a backup.
        """
        path = format_path(part_type, "backup")
        return (await self._request("GET", path, BackupStatus, timeout_seconds)).is_backed_up

    async def begin_backup(self, *, timeout_seconds: float = TIMEOUT) -> StorePosition:
        """Return the position to confirm once everything has been copied."""
        return await self._request("POST", "/v1/backup", StorePosition, timeout_seconds)

    async def confirm_backup(
        self, confirmation: BackupConfirmation, *, timeout_seconds: float = TIMEOUT
    ) -> None:
        path = "/v1/backup/confirmations"
        await self._request("POST", path, BackupConfirmation, timeout_seconds, message=confirmation)

    async def list_unversioned_names(self, *, timeout_seconds: float = TIMEOUT) -> list[str]:
        """Return the part types of which a backup may need more than the newest version."""
        return await self._request("GET", "/v1/backup/unversioned", list[str], timeout_seconds)

    async def list_head_digests(self, *, timeout_seconds: float = TIMEOUT) -> dict[str, str]:
        """Return by part type the result of `format_head_digests`, from a quorum."""
        return await self._request("GET", "/v1/backup/heads", dict[str, str], timeout_seconds)

    async def get_subject_state(
        self, subject: str, *, timeout_seconds: float = TIMEOUT
    ) -> SubjectState:
        path = f"/v1/backup/subjects/{validate_name(subject, 'subject')}"
        return await self._request("GET", path, SubjectState, timeout_seconds)

    async def list_uploads(
        self, part_type: str, after_version: int = 0, *, timeout_seconds: float = TIMEOUT
    ) -> UploadList:
        """Return the acknowledged uploads that `after_version` lacks, from a quorum."""
        path, uploads = format_path(part_type, "backup", "uploads"), list[Contribution]()
        while True:
            query = {"after_version": after_version}
            page = await self._request("GET", path, UploadList, timeout_seconds, query=query)
            uploads, after_version = uploads + page.uploads, page.version
            if not page.has_next_page:
                return UploadList(uploads=uploads, version=page.version)

    async def restore_upload(
        self,
        part_type: str,
        upload: Contribution,
        blob: bytes | memoryview,
        *,
        as_orphan: bool,
        timeout_seconds: float = _RESTORE_TIMEOUT_SECONDS,
    ) -> UploadState:
        """Put a lost upload back into the ledger. With an empty `blob`, it becomes an orphan."""
        path, entry = format_path(part_type, "restore", "uploads"), msgspec.json.encode(upload)
        query = {"entry_bytes": len(entry), "as_orphan": int(as_orphan)}
        state = await self._request(
            "POST", path, str, timeout_seconds, chunks=[entry, blob], query=query
        )
        return cast(UploadState, state)

    async def register_follower(
        self, follower_id: str, heartbeat: FollowerHeartbeat, *, timeout_seconds: float = TIMEOUT
    ) -> str:
        """Return the registration's ID. After a new one, the follower must compare everything."""
        path = _format_follower_path(follower_id)
        return await self._request("PUT", path, str, timeout_seconds, message=heartbeat)

    async def unregister_follower(
        self, follower_id: str, *, timeout_seconds: float = TIMEOUT
    ) -> None:
        await self._request("DELETE", _format_follower_path(follower_id), str, timeout_seconds)

    async def get_backup_changes(
        self, follower_id: str, *, timeout_seconds: float = TIMEOUT
    ) -> BackupChanges:
        path = _format_follower_path(follower_id) + "/changes"
        return await self._request("GET", path, BackupChanges, timeout_seconds)
