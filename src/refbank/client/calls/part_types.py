"""The calls of a part type's lifecycle."""

from __future__ import annotations

import asyncio
import contextlib
import time

from refbank.client.calls.base import create_message, encode_reason
from refbank.client.calls.scoring import ScoringCalls
from refbank.client.calls.versions import VersionCalls
from refbank.errors import ConflictError, NotFoundError, UnavailableError
from refbank.protocol.connection import DEFAULT_TIMEOUT_SECONDS as TIMEOUT
from refbank.protocol.connection import format_path
from refbank.protocol.decision_replies import DeletionReply
from refbank.protocol.manifests import Manifest
from refbank.protocol.messages import (
    DEFAULT_CAPACITY,
    DEFAULT_EPSILON,
    CapacityRequest,
    PartType,
    PartTypeSettings,
    Tombstone,
)
from refbank.protocol.moves import Move, MoveRequest
from refbank.protocol.part_type_creation import PartTypeCreation
from refbank.protocol.transport import Query

RESIZE_TIMEOUT_SECONDS = 3600.0
MOVE_TIMEOUT_SECONDS = 86400.0
_POLL_SECONDS = 0.25


class PartTypeCalls(ScoringCalls, VersionCalls):
    async def _request_change(
        self,
        name: str,
        method: str,
        path: str,
        timeout_seconds: float,
        message: object = None,
        query: Query | None = None,
    ) -> PartType:
        return await self._request_at_revision(
            format_path(name, "revision"),
            method,
            path,
            PartType,
            timeout_seconds,
            message,
            query,
        )

    async def create_part_type(
        self,
        name: str,
        dimension: int = 256,
        capacity: int = DEFAULT_CAPACITY,
        *,
        extractor_id: str | None = None,
        epsilon: float = DEFAULT_EPSILON,
        shard_count: int | None = None,
        group: str | None = None,
        is_restored: bool = False,
        restored_id: str | None = None,
        timeout_seconds: float = TIMEOUT,
    ) -> PartType:
        """Create the part type, or return it if it exists with the same parameters.

        `group` names its storage group; the default is one with free space.

        The name of a deleted part type gets a new `part_type_id`, and continues its version
        numbers. With `is_restored`, the name and `restored_id` come from a backup, and the name
        may differ from another only by case.
        """
        message = create_message(
            PartTypeCreation,
            dimension=dimension,
            capacity=capacity,
            extractor_id=extractor_id,
            epsilon=epsilon,
            shard_count=shard_count,
            group=group,
        )
        query = {"is_restored": int(is_restored), "restored_id": restored_id}
        return await self._request_change(
            name, "PUT", format_path(name), timeout_seconds, message, query
        )

    async def get_part_type(
        self,
        name: str,
        *,
        part_type_id: str | None = None,
        from_quorum: bool = False,
        timeout_seconds: float = TIMEOUT,
    ) -> PartType:
        """With `part_type_id`, raise NotFoundError if the name belongs to another part type.

        Without `from_quorum`, the answering node may lack a recent change.
        """
        query = {"part_type_id": part_type_id, "from_quorum": "true" if from_quorum else None}
        return await self._request("GET", format_path(name), PartType, timeout_seconds, query=query)

    async def list_part_types(
        self, *, from_quorum: bool = False, timeout_seconds: float = TIMEOUT
    ) -> list[PartType]:
        """Without `from_quorum`, the answering node may lack a recent change."""
        path, query = "/v1/part-types", {"from_quorum": "true" if from_quorum else None}
        return await self._request("GET", path, list[PartType], timeout_seconds, query=query)

    async def configure_part_type(
        self,
        name: str,
        settings: PartTypeSettings,
        *,
        is_restored: bool = False,
        timeout_seconds: float = TIMEOUT,
    ) -> PartType:
        """Replace the settings that decide which nodes load the bank."""
        path, query = format_path(name, "settings"), {"is_restored": int(is_restored)}
        return await self._request_change(name, "PUT", path, timeout_seconds, settings, query)

    async def resize_part_type(
        self,
        name: str,
        capacity: int,
        *,
        reason: str | None = None,
        timeout_seconds: float = RESIZE_TIMEOUT_SECONDS,
    ) -> Manifest | None:
        """Change the capacity, and return the first head that is certified for it.

        Return None if the part type has no version yet. After a timeout, the merge goes on. The
        request for the change has at most the default timeout; the rest is for the merge.
        A larger bank that does not fit on the disks is refused. If the merge delays an upload or a
        removal for 150 s, or pauses acknowledgements for 10 s, the change takes several versions.
        After growth, stations send the patches that they had withheld.
        """
        message = create_message(CapacityRequest, capacity=capacity)
        path, deadline = format_path(name, "capacity"), time.monotonic() + timeout_seconds
        seconds = min(timeout_seconds, TIMEOUT)
        part_type = await self._request_change(
            name, "PUT", path, seconds, message, encode_reason(reason)
        )
        min_seconds = seconds
        while True:
            seconds = max(round(deadline - time.monotonic()), min_seconds)
            try:
                head = await self.get_manifest(name, timeout_seconds=seconds)
            except NotFoundError:
                head = None
            if head is not None and head.capacity == message.capacity:
                await self.raise_floor(name, head.version, head.digest)
                return head
            current = await self.get_part_type(
                name, part_type_id=part_type.part_type_id, from_quorum=True, timeout_seconds=seconds
            )
            if head is None:
                return None
            if current.capacity != message.capacity:
                raise ConflictError(f"another call has since set capacity={current.capacity}")
            if time.monotonic() > deadline:
                raise UnavailableError(
                    f"part_type={name!r} has capacity={capacity}, but no version with it within "
                    f"timeout_seconds={timeout_seconds:g}; the merge goes on"
                )
            await asyncio.sleep(_POLL_SECONDS)

    async def move_part_type(
        self,
        name: str,
        group: str,
        *,
        reason: str | None = None,
        timeout_seconds: float = MOVE_TIMEOUT_SECONDS,
    ) -> PartType:
        """Move it to another storage group, and return once a majority of that has all its data.

        The nodes continue after a timeout, and a repeated call only waits. Until the part type has
        switched to `group`, a call with its current group cancels the move.
        """
        message, path = create_message(MoveRequest, group=group), format_path(name, "move")
        deadline, seconds = time.monotonic() + timeout_seconds, min(timeout_seconds, TIMEOUT)
        move = await self._request_at_revision(
            format_path(name, "revision"),
            "PUT",
            path,
            Move,
            seconds,
            message,
            encode_reason(reason),
        )
        while move.state != "complete" and move.target == group:
            if time.monotonic() > deadline:
                raise UnavailableError(
                    f"the move of part_type={name!r} has state={move.state!r} after "
                    f"timeout_seconds={timeout_seconds:g}; it goes on, and the status lists any "
                    "failure as move_stalled"
                )
            await asyncio.sleep(_POLL_SECONDS)
            with contextlib.suppress(UnavailableError):  # The move outlasts an outage.
                move = await self._request("GET", path, Move, seconds)
        if move.target != group:
            raise ConflictError(f"another call has since chosen group={move.target!r}")
        return await self.get_part_type(name, from_quorum=True, timeout_seconds=seconds)

    async def retire_part_type(
        self, name: str, *, reason: str | None = None, timeout_seconds: float = TIMEOUT
    ) -> PartType:
        """Stop uploads and scoring, and unload the bank. All stored data stays."""
        return await self._request_change(
            name,
            "PUT",
            format_path(name, "retirement"),
            timeout_seconds,
            query=encode_reason(reason),
        )

    async def reactivate_part_type(
        self, name: str, *, reason: str | None = None, timeout_seconds: float = TIMEOUT
    ) -> PartType:
        """Undo `retire_part_type`."""
        path = format_path(name, "retirement")
        return await self._request_change(
            name, "DELETE", path, timeout_seconds, query=encode_reason(reason)
        )

    async def delete_part_type(
        self,
        name: str,
        *,
        part_type_id: str | None = None,
        reason: str | None = None,
        discard_audit_entries: bool = False,
        timeout_seconds: float = TIMEOUT,
    ) -> DeletionReply:
        """Delete the part type with all of its contributions and versions, for good.

        `part_type_id` defaults to the name's current one. A retry never deletes a later one.
        Its audit entries stay. If its storage group cannot read them, it is deleted only with
        `discard_audit_entries`.
        """
        if part_type_id is None:
            part_type = await self.get_part_type(
                name, from_quorum=True, timeout_seconds=timeout_seconds
            )
            part_type_id = part_type.part_type_id
        query = {"part_type_id": part_type_id, **encode_reason(reason)}
        if discard_audit_entries:
            query["discard_audit_entries"] = "true"
        return await self._request(
            "DELETE", format_path(name), DeletionReply, timeout_seconds, query=query
        )

    async def list_deleted_part_types(self, *, timeout_seconds: float = TIMEOUT) -> list[Tombstone]:
        """Return the tombstones from a quorum, oldest first."""
        path = "/v1/deleted-part-types"
        return await self._request("GET", path, list[Tombstone], timeout_seconds)
