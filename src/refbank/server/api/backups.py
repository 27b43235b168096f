"""The endpoints of backups and their followers, and the wait of the replies to decisions."""

from __future__ import annotations

import contextlib
import math
from typing import Any, cast

import msgspec
from aiohttp import web

from refbank.banks.store import read_ledger_chunk
from refbank.errors import InvalidInputError, NotFoundError
from refbank.protocol.backups import (
    BackupConfirmation,
    BackupStatus,
    FollowerHeartbeat,
    SubjectState,
    UploadList,
    format_head_digests,
)
from refbank.protocol.call_options import Extension
from refbank.protocol.channels import ChannelState
from refbank.protocol.limits import validate_name
from refbank.protocol.removals import RemovalListQuery
from refbank.server.api.requests import create_json_response, parse_parameters, read_message
from refbank.server.api.routes import ADMINISTRATORS, EVERYONE, PART_TYPE, Endpoint
from refbank.server.cluster import keys
from refbank.server.cluster.administration import decode_credentials
from refbank.server.cluster.audit_records import (
    decode_audit_records,
    format_subject,
    format_subject_prefix,
)
from refbank.server.cluster.catalog import (
    FEATURE_LEVEL_0_6,
    FEATURE_LEVEL_0_7,
    decode_channel_state,
    decode_head,
    decode_part_type,
    decode_tombstones,
)
from refbank.server.ingest.ledger import Ledger
from refbank.server.node import Node

_PAGE_VERSION_COUNT = 64
# Their replies have the field `is_backed_up`; see protocol/decision_replies.py.
DECISION_CALLS = {
    ("PUT", PART_TYPE + "/contributions/{contribution_id}/retraction"),
    ("POST", PART_TYPE + "/retractions"),
    ("POST", PART_TYPE + "/withdrawals"),
    ("PUT", PART_TYPE + "/contributions/{contribution_id}/rejection"),
    ("PUT", PART_TYPE + "/promotion-policy"),
    ("POST", PART_TYPE + "/promotions"),
    ("POST", PART_TYPE + "/reverts"),
    ("DELETE", PART_TYPE),
    ("DELETE", "/v1/credentials/{credential_id}"),
}
# They hold a part type's removals and records that no version lists yet.
_UNVERSIONED_PREFIXES = (
    keys.TAILS,
    keys.RECORDS,
    keys.UNMATCHED_RETRACTIONS,
    keys.REJECTED_UPLOADS,
    keys.DEFERRED_WITHDRAWALS,
    keys.WITHDRAWN_APPROVALS,
)


async def _wait_until_backed_up(node: Node, request: web.Request, subject: str) -> bool | None:
    """Take at most half of the caller's timeout, since its decision already applies."""
    timeout_seconds = math.inf
    with contextlib.suppress(InvalidInputError):
        timeout_seconds = Extension.decode_headers(request.headers).timeout_seconds or math.inf
    return await node.backups.wait_until_backed_up(subject, timeout_seconds / 2)


async def add_backup_state(
    node: Node, request: web.Request, response: web.StreamResponse
) -> web.StreamResponse:
    """Return the reply to a committed decision, once it is known whether a backup has it."""
    subject = request.match_info.get("part_type") or request.match_info["credential_id"]
    if (is_backed_up := await _wait_until_backed_up(node, request, subject)) is None:
        return response
    message: Any = msgspec.json.decode(cast(bytes, cast(web.Response, response).body))
    for record in message if isinstance(message, list) else [message]:
        record["is_backed_up"] = is_backed_up
    return create_json_response(message)


def _get_follower_id(request: web.Request) -> str:
    return validate_name(request.match_info["follower_id"], "follower_id")


class BackupApi:
    def __init__(self, node: Node) -> None:
        self._node, self._coordinator, self._backups = node, node.coordinator, node.backups

    def list_endpoints(self) -> list[Endpoint]:
        follower = "/v1/backup/followers/{follower_id}"
        calls = [
            ("POST", "/v1/backup", self.begin_backup),
            ("POST", "/v1/backup/confirmations", self.confirm_backup),
            ("GET", "/v1/backup/unversioned", self.list_unversioned_names),
            ("GET", "/v1/backup/heads", self.list_head_digests),
            ("GET", "/v1/backup/subjects/{subject}", self.get_subject_state),
            ("PUT", follower, self.register_follower),
            ("DELETE", follower, self.unregister_follower),
            ("GET", follower + "/changes", self.get_backup_changes),
        ]
        return [
            Endpoint("GET", PART_TYPE + "/backup", self.wait_until_backed_up, EVERYONE, "storage"),
            Endpoint(
                "GET", PART_TYPE + "/backup/uploads", self.list_uploads, ADMINISTRATORS, "group"
            ),
            *(Endpoint(*call, ADMINISTRATORS, "storage") for call in calls),
        ]

    async def _require_pending_records(self) -> None:
        """A node of release 0.5.0 commits decisions without them."""
        await self._node.feature_level.require_level(FEATURE_LEVEL_0_6, "follow the cluster")

    async def begin_backup(self, _: web.Request) -> web.Response:
        await self._require_pending_records()
        return create_json_response(await self._backups.begin_backup())

    async def confirm_backup(self, request: web.Request) -> web.Response:
        message = await read_message(request, BackupConfirmation)
        await self._require_pending_records()
        await self._backups.confirm_backup(message)
        return create_json_response(message)

    async def list_unversioned_names(self, _: web.Request) -> web.Response:
        records = (await self._coordinator.read_with_catalog(_UNVERSIONED_PREFIXES)).records
        names = {
            key.removeprefix(prefix).partition("/")[0]
            for prefix in _UNVERSIONED_PREFIXES
            for key in records
            if key.startswith(prefix)
        }
        channels = self._node.catalog.channels
        names.update(name for name, state in channels.items() if state != ChannelState())
        return create_json_response(sorted(names))

    async def list_head_digests(self, _: web.Request) -> web.Response:
        await self._coordinator.refresh_catalog()
        catalog = self._node.catalog
        return create_json_response(
            {
                name: format_head_digests(
                    head.digest, catalog.get_channel_pointer(name, "stable").blob_digest
                )
                for name, head in catalog.heads.items()
            }
        )

    async def get_subject_state(self, request: web.Request) -> web.Response:
        subject = validate_name(request.match_info["subject"], "subject")
        reads = [key + subject for key in (keys.PART_TYPES, keys.TOMBSTONES, keys.CREDENTIALS)]
        reads.append(keys.CHANNELS + subject)
        reads.append(format_subject_prefix(format_subject("part-type", subject)))
        reads.append(format_subject_prefix(format_subject("credential", subject)))
        records = (await self._coordinator.transact(reads=reads)).records
        return create_json_response(
            SubjectState(
                part_type=decode_part_type(records, subject),
                tombstones=tuple(decode_tombstones(records, subject)),
                credential=next(iter(decode_credentials(records)), None),
                channel=decode_channel_state(records, subject),
                records=tuple(decode_audit_records(records)),
            )
        )

    async def list_uploads(self, request: web.Request) -> web.Response:
        if not await self._node.feature_level.has_level(FEATURE_LEVEL_0_7):
            raise NotFoundError("a backup copies uploads once every node has release 0.7.0")
        after_version = parse_parameters(request.query, RemovalListQuery).after_version
        archive = await self._node.archives.open_archive(request.match_info["part_type"])
        snapshot = await Ledger(archive).read_ledger([keys.format_entry_prefix(archive.name)])
        head, store = decode_head(snapshot.records, archive.name), archive.store

        def create_page() -> UploadList:
            version = head.version if head else 0
            versions = store.history.list_versions(after_version, version)
            page = versions[:_PAGE_VERSION_COUNT]
            chunks = (read_ledger_chunk(store.blobs, item.ledger) for item in page)
            uploads = [entry.contribution for chunk in chunks for entry in chunk.entries]
            if page != versions:
                return UploadList(uploads=uploads, version=page[-1].version, has_next_page=True)
            return UploadList(uploads=[*uploads, *snapshot.tail.contributions], version=version)

        return create_json_response(await archive.fetcher.read_locally(create_page))

    async def register_follower(self, request: web.Request) -> web.Response:
        heartbeat = await read_message(request, FollowerHeartbeat)
        await self._require_pending_records()
        return create_json_response(
            await self._backups.register_follower(_get_follower_id(request), heartbeat)
        )

    async def unregister_follower(self, request: web.Request) -> web.Response:
        await self._backups.unregister_follower(follower_id := _get_follower_id(request))
        return create_json_response(follower_id)

    async def get_backup_changes(self, request: web.Request) -> web.Response:
        return create_json_response(await self._backups.read_changes(_get_follower_id(request)))

    async def wait_until_backed_up(self, request: web.Request) -> web.Response:
        part_type = await self._coordinator.find_part_type(request.match_info["part_type"])
        is_backed_up = await _wait_until_backed_up(self._node, request, part_type.name)
        return create_json_response(BackupStatus(is_backed_up=is_backed_up))
