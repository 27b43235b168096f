"""The endpoints that load a backup into a part type that has no version yet."""

from __future__ import annotations

import itertools
import time
from typing import Annotated

import msgspec
from aiohttp import web

from refbank.errors import ConflictError, InvalidInputError, UnavailableError
from refbank.protocol.channels import ChannelState
from refbank.protocol.identity import Ancestor, add_ancestors, encode_identity
from refbank.protocol.ledger import Contribution
from refbank.protocol.limits import (
    MAX_CONTRIBUTION_ROW_COUNT,
    MAX_JSON_BYTES,
    UPLOAD_PAGE_BYTES,
    validate_digest,
    validate_name,
)
from refbank.protocol.messages import Credential
from refbank.protocol.scores import Version
from refbank.server.api.audit import read_attribution
from refbank.server.api.requests import (
    create_json_response,
    parse_parameters,
    read_body,
    read_message,
)
from refbank.server.api.routes import ADMINISTRATORS, PART_TYPE, Endpoint
from refbank.server.api.uploads import MAX_UPLOAD_BYTES
from refbank.server.archive.archive import Archive
from refbank.server.channels import restored_channels
from refbank.server.channels.suspensions import begin_epoch
from refbank.server.cluster import administration, keys
from refbank.server.cluster.audit_records import format_subject
from refbank.server.cluster.catalog import (
    FEATURE_LEVEL_0_6,
    FEATURE_LEVEL_0_7,
    Head,
    decode_first_version,
    decode_head,
    decode_identity,
)
from refbank.server.node import Node

_REPLICATION_BATCH_SIZE = 2000
# Each response header lists the ancestors, and HTTP clients limit a header to 8 KB.
_MAX_ANCESTOR_COUNT = 32
# A stored row has a checksum.
_MAX_LOST_UPLOAD_BYTES = MAX_JSON_BYTES + MAX_UPLOAD_BYTES + 8 * MAX_CONTRIBUTION_ROW_COUNT


class NumberingQuery(msgspec.Struct, frozen=True):
    min_first_version: Version = 1  # from the backup and the caller's clock


class AncestorsQuery(msgspec.Struct, frozen=True):
    has_later_decisions: bool = False  # The restore has had another source than the backup.


class LostUploadQuery(msgspec.Struct, frozen=True):
    entry_bytes: Annotated[int, msgspec.Meta(ge=1)]  # of the Contribution that precedes its blob
    as_orphan: bool = False


async def _read_digests(request: web.Request) -> list[str]:
    return [validate_digest(digest) for digest in await read_message(request, list[str])]


class RestoreApi:
    def __init__(self, node: Node) -> None:
        self._node, self._coordinator = node, node.coordinator

    def list_endpoints(self) -> list[Endpoint]:
        path, roles = PART_TYPE + "/restore", ADMINISTRATORS
        return [
            Endpoint("POST", "/v1/restore", self.begin_restore, roles, "storage"),
            Endpoint("PUT", "/v1/restore/ancestors", self.record_ancestors, roles, "storage"),
            Endpoint("POST", "/v1/restore/credentials", self.restore_credential, roles, "storage"),
            Endpoint("POST", path + "/missing-blobs", self.find_missing_blobs, roles, "group"),
            Endpoint("POST", path + "/blobs", self.store_blob, roles, "group", UPLOAD_PAGE_BYTES),
            Endpoint("POST", path + "/joined-blobs", self.join_blobs, roles, "group"),
            Endpoint("PUT", path + "/packs/{digest}", self.restore_pack, roles, "group"),
            Endpoint("PUT", path + "/head/{digest}", self.restore_head, roles, "group"),
            Endpoint("PUT", path + "/channel", self.unite_channel, roles, "group"),
            Endpoint(
                "POST",
                path + "/uploads",
                self.restore_upload,
                roles,
                "group",
                _MAX_LOST_UPLOAD_BYTES,
            ),
        ]

    async def begin_restore(self, request: web.Request) -> web.Response:
        """Start all new chains of versions at the current Unix time in milliseconds.

        Versions take more than a millisecond each, so this exceeds every number that the lost
        cluster issued, even if that cluster was itself restored.
        """
        query = parse_parameters(request.query, NumberingQuery)
        min_version = max(query.min_first_version, time.time_ns() // 10**6)
        while True:
            snapshot = await self._coordinator.transact(reads=[keys.FIRST_VERSION])
            version = max(decode_first_version(snapshot.records), min_version)
            conditions = {keys.FIRST_VERSION: snapshot.get_revision(keys.FIRST_VERSION)}
            puts = {keys.FIRST_VERSION: b"%d" % version}
            if (await self._coordinator.transact(conditions=conditions, puts=puts)).succeeded:
                return create_json_response(version)

    async def record_ancestors(self, request: web.Request) -> web.Response:
        """The last step of a restore. Until then, the cluster is foreign to the lost one's nodes
        and stations, so none of them writes to a part type that is still to be loaded."""
        lineage = await read_message(request, tuple[Ancestor, ...])
        query = parse_parameters(request.query, AncestorsQuery)
        if not lineage:
            raise InvalidInputError(
                "the body is an empty list; expected the backup's cluster first"
            )
        for ancestor in lineage:
            if ancestor.cluster_id is not None:
                validate_name(ancestor.cluster_id, "cluster_id")
            if ancestor.authority_digest is not None:
                validate_digest(ancestor.authority_digest)
        while True:
            snapshot = await self._coordinator.transact(reads=[keys.IDENTITY, keys.FIRST_VERSION])
            if (identity := decode_identity(snapshot.records)) is None:
                raise UnavailableError("the cluster has not recorded its identity yet")
            restored = add_ancestors(identity, lineage, time.time_ns() // 10**6)
            if restored == identity or keys.FIRST_VERSION not in snapshot.records:
                return create_json_response(identity)  # The backup is of this cluster.
            await self._node.backups.record_restore(query.has_later_decisions)
            if len(ancestors := restored.ancestors) > _MAX_ANCESTOR_COUNT:
                # The oldest one relates all the clusters in between.
                ancestors = (*ancestors[: _MAX_ANCESTOR_COUNT - 1], ancestors[-1])
                restored = msgspec.structs.replace(restored, ancestors=ancestors)
            result = await self._coordinator.write_catalog(
                {keys.IDENTITY: snapshot.get_revision(keys.IDENTITY)},
                {keys.IDENTITY: encode_identity(restored).encode()},
            )
            if result.succeeded:
                return create_json_response(restored)

    async def restore_credential(self, request: web.Request) -> web.Response:
        credential = await read_message(request, Credential)
        attribution = read_attribution(request) if "reason" in request.query else None
        await administration.restore_credential(self._coordinator, credential, attribution)
        if attribution is not None:
            subject = format_subject("credential", credential.credential_id)
            await self._node.cluster_records.confirm_subject(subject)
        return create_json_response(credential)

    async def _open_empty_archive(self, request: web.Request) -> Archive:
        archive = await self._node.archives.open_archive(request.match_info["part_type"])
        if (head := self._node.catalog.heads.get(archive.name)) is not None:
            raise ConflictError(f"part_type={archive.name!r} already has version={head.version}")
        return archive

    async def find_missing_blobs(self, request: web.Request) -> web.Response:
        archive, digests = await self._open_empty_archive(request), await _read_digests(request)
        missing = await archive.fetcher.find_missing_blobs(digests)
        return create_json_response(missing)

    async def store_blob(self, request: web.Request) -> web.Response:
        archive = await self._open_empty_archive(request)
        body = await read_body(request, UPLOAD_PAGE_BYTES)
        digest, content = await archive.write_new_blob([body])
        await archive.replicate_new_blob(digest, 0, content)
        return create_json_response(digest)

    async def join_blobs(self, request: web.Request) -> web.Response:
        """Store the concatenation of uploaded pages. The pages are collected as garbage later."""
        archive, pages = await self._open_empty_archive(request), await _read_digests(request)
        blobs = archive.store.blobs
        await archive.fetcher.fetch_blobs(pages)
        byte_count = await archive.fetcher.read_locally(lambda: sum(map(blobs.measure_blob, pages)))
        with archive.space.claim_space(archive.part_type, byte_count):
            digest = await archive.fetcher.read_locally(
                lambda: blobs.write(itertools.chain.from_iterable(map(blobs.read_chunks, pages)))
            )
        await archive.replicate_new_blob(digest, 0)
        return create_json_response(digest)

    async def restore_pack(self, request: web.Request) -> web.Response:
        """The other nodes copy the pack when they are asked for its blobs."""
        archive = await self._open_empty_archive(request)
        await archive.fetcher.install_pack(digest := validate_digest(request.match_info["digest"]))
        return create_json_response(digest)

    async def _replicate_chain(self, archive: Archive, head_digest: str) -> None:
        """Return once a majority holds every permanent blob of the head and its ancestors."""
        digests: list[str] = []
        next_digest: str | None = head_digest

        def read_versions() -> None:
            nonlocal next_digest
            while next_digest is not None and len(digests) < _REPLICATION_BATCH_SIZE:
                manifest = archive.store.read_manifest(next_digest)
                entries = archive.store.read_ledger_chunk(manifest).entries
                digests.extend([manifest.digest, manifest.ledger, manifest.row_changes])
                digests.extend(entry.contribution.blob for entry in entries)
                next_digest = manifest.previous_digest

        await archive.fetcher.copy_packs()
        while next_digest is not None or digests:
            await archive.fetcher.read_locally(read_versions)
            await archive.replicate_blobs(digests[:_REPLICATION_BATCH_SIZE], 0, wait_for_all=False)
            del digests[:_REPLICATION_BATCH_SIZE]

    async def _encode_channel(
        self, request: web.Request, archive: Archive, head: Head
    ) -> dict[str, bytes]:
        """`stable` is fixed at first, since the head's versions list the registered defects."""
        state = await read_message(request, ChannelState) if request.body_exists else ChannelState()
        if state.stable is None and not await self._node.feature_level.has_level(FEATURE_LEVEL_0_6):
            return {}
        await self._node.feature_level.require_level(FEATURE_LEVEL_0_6, "restore a channel")
        if (stable := state.stable or head.pointer) != head.pointer:
            validate_digest(stable.blob_digest)
            version = (await archive.read_manifest(validate_digest(stable.digest))).version
            if not version == stable.version <= head.version:
                raise InvalidInputError(f"stable={stable} is no ancestor of version={head.version}")
        state = msgspec.structs.replace(state, stable=stable, candidate=None, block=None)
        is_upgraded = await self._node.feature_level.has_level(FEATURE_LEVEL_0_7)
        state = msgspec.structs.replace(state, policy_sequence=state.policy_order * is_upgraded)
        state = begin_epoch(state, head, is_suspended=True)
        return {keys.CHANNELS + archive.name: msgspec.json.encode(state)}

    async def restore_head(self, request: web.Request) -> web.Response:
        """Make an uploaded manifest the head, and have its bank published under a new number."""
        archive = await self._node.archives.open_archive(request.match_info["part_type"])
        name, part_type = archive.name, archive.part_type
        head_key, pending_key = keys.HEADS + name, keys.PENDING + name
        manifest = await archive.read_manifest(validate_digest(request.match_info["digest"]))
        found = (manifest.part_type, manifest.dimension, len(manifest.shards))
        expected = (name, part_type.dimension, part_type.shard_count)
        if found != expected:
            raise ConflictError(
                f"the manifest has (part_type, dimension, shard_count) = {found}; "
                f"expected {expected}"
            )
        move_key = keys.MOVES + name  # A move would outdate the majority that gets the blobs.
        snapshot = await archive.coordinator.transact(
            reads=[head_key, move_key, keys.FIRST_VERSION]
        )
        if keys.FIRST_VERSION not in snapshot.records:
            raise ConflictError("no restore has begun; call POST /v1/restore first")
        if decode_head(snapshot.records, name) is None:
            await self._replicate_chain(archive, manifest.digest)
            head = Head(
                version=manifest.version,
                digest=manifest.digest,
                next_version=max(decode_first_version(snapshot.records), manifest.version + 1),
                row_count=manifest.row_count,
                coverage_radius=manifest.coverage_radius,
                published_at=manifest.created_at,
            )
            channel_puts = await self._encode_channel(request, archive, head)
            await archive.coordinator.write_catalog(
                {head_key: 0, pending_key: 0, move_key: snapshot.get_revision(move_key)},
                {head_key: msgspec.json.encode(head), pending_key: b"1", **channel_puts},
                [keys.HOLDS + name],
            )
        # This also succeeds for a repeated call, after the bank has been published again.
        await archive.read_head()
        if archive.store.history.get_manifest_digest(manifest.version) != manifest.digest:
            raise ConflictError(f"part_type={name!r} already has other contributions")
        if name in self._node.catalog.channels:
            await self._node.channels.release_stable(archive)
        return create_json_response(manifest.version)

    async def restore_upload(self, request: web.Request) -> web.Response:
        node, query = self._node, parse_parameters(request.query, LostUploadQuery)
        archive = await node.archives.open_archive(request.match_info["part_type"])
        body = memoryview(await read_body(request, _MAX_LOST_UPLOAD_BYTES))
        try:
            entry = msgspec.json.decode(body[: query.entry_bytes], type=Contribution)
        except msgspec.DecodeError as error:
            raise InvalidInputError(f"the body starts with no contribution: {error}") from None
        if not query.as_orphan:
            await restored_channels.require_empty_version(archive)
        state = await node.orphans.adopt_upload(
            archive, node.create_ingest(archive), entry, body[query.entry_bytes :], query.as_orphan
        )
        return create_json_response(state)

    async def unite_channel(self, request: web.Request) -> web.Response:
        state = await read_message(request, ChannelState)
        await self._node.feature_level.require_level(FEATURE_LEVEL_0_6, "restore a channel")
        archive = await self._node.archives.open_archive(request.match_info["part_type"])
        snapshot = await restored_channels.unite_channel(archive, state)
        return create_json_response(snapshot.create_channel("stable"))
