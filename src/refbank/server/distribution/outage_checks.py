"""What a node without a quorum tells a restarted station: whether its head is within reach, and
which floor the station had before."""

from __future__ import annotations

import asyncio

from refbank.banks.store import read_manifest
from refbank.protocol.channels import ChannelName
from refbank.protocol.manifests import list_replica_blobs
from refbank.protocol.messages import Credential
from refbank.protocol.outage_checks import OutageCheck, OutageCheckRequest
from refbank.server.archive.archives import Archives
from refbank.server.cluster.coordinator import Coordinator
from refbank.storage.blobs import MissingBlobError

_MAX_DEPOSIT_COUNT = 100_000


class OutageChecks:
    """Deposits stay in memory: while a node is down, a station may reach a higher version."""

    def __init__(self, coordinator: Coordinator, archives: Archives) -> None:
        self._catalog, self._peers = coordinator.catalog, coordinator.peers
        self._archives = archives
        self._deposits: dict[tuple[str, str, str], int] = {}  # by credential, part type, station
        self._stored_versions: dict[tuple[str, str, str], int] = {}

    def expire_deposits(self) -> None:
        """Call it before a station can see that this node has a quorum, which ends its deposits."""
        if self._peers.has_quorum():
            self._deposits.clear()
            self._stored_versions.clear()

    async def _has_head_blobs(self, name: str, channel: ChannelName) -> bool:
        if (pointer := self._catalog.get_channel_pointer(name, channel)).version == 0:
            return True
        blobs = (await self._archives.open_archive(name)).store.blobs
        try:
            manifest = await asyncio.to_thread(read_manifest, blobs, pointer.blob_digest)
        except MissingBlobError:
            return False
        return not await asyncio.to_thread(blobs.find_missing, list_replica_blobs(manifest))

    async def check_outage(
        self, name: str, credential: Credential, request: OutageCheckRequest
    ) -> OutageCheck:
        if self._peers.has_quorum():
            self.expire_deposits()
            return OutageCheck(can_serve_head=True, deposited_version=None)
        station_id = credential.subject if credential.role == "station" else request.station_id
        key, has_version = (credential.credential_id, name, station_id), False
        for versions, version in (
            (self._deposits, request.floor_version),
            (self._stored_versions, request.stored_version),
        ):
            has_version |= version is not None
            if version is not None and (key in versions or len(versions) < _MAX_DEPOSIT_COUNT):
                versions[key] = max(versions.get(key, 0), version)
        return OutageCheck(
            can_serve_head=has_version or await self._has_head_blobs(name, request.channel),
            deposited_version=self._deposits.get(key),
            stored_version=self._stored_versions.get(key),
        )
