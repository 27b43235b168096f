"""The calls that show what a restore or a recovery may lack, and waive the awaited copies."""

from __future__ import annotations

from typing import Any

from refbank.client.calls.base import BaseCalls, create_message
from refbank.protocol.connection import DEFAULT_TIMEOUT_SECONDS as TIMEOUT
from refbank.protocol.connection import format_path
from refbank.protocol.copy_waits import CopyWait, HolderNode, WaiverRequest
from refbank.protocol.holder_lists import HolderReply, HolderUpdate, KeyEndorsement
from refbank.protocol.limits import validate_name
from refbank.protocol.version_gaps import VersionGap

_OptionalWait: Any = CopyWait | None
_OptionalNodes: Any = tuple[HolderNode, ...] | None


class CopyWaitCalls(BaseCalls):
    async def list_copy_waits(self, *, timeout_seconds: float = TIMEOUT) -> dict[str, CopyWait]:
        """Return whom each part type awaits before its parts pass again. Needs a quorum."""
        return await self._request("GET", "/v1/copy-waits", dict[str, CopyWait], timeout_seconds)

    async def waive_copies(
        self, part_type: str, *, reason: str | None = None, timeout_seconds: float = TIMEOUT
    ) -> CopyWait | None:
        """Let parts pass without the awaited copies. Return whom the part type awaited, if any."""
        path = format_path(part_type, "copy-waivers")
        message = create_message(WaiverRequest, reason=reason)
        wait: CopyWait | None = await self._request(
            "POST", path, _OptionalWait, timeout_seconds, message=message
        )
        return wait

    async def update_holder(
        self,
        part_type: str,
        station_id: str,
        update: HolderUpdate,
        *,
        timeout_seconds: float = TIMEOUT,
    ) -> HolderReply:
        """List the station as a holder of copies, which it has presented in `update.epoch_id`."""
        path = format_path(part_type, "holders", validate_name(station_id, "station_id"))
        return await self._request("PUT", path, HolderReply, timeout_seconds, message=update)

    async def check_key_endorsement(
        self, part_type: str, endorsement: KeyEndorsement, *, timeout_seconds: float = TIMEOUT
    ) -> bool:
        """Return whether the cluster now accepts the copies that the endorsed key has signed."""
        path = format_path(part_type, "key-endorsements")
        return await self._request("POST", path, bool, timeout_seconds, message=endorsement)

    async def list_holder_nodes(
        self, *, timeout_seconds: float = TIMEOUT
    ) -> tuple[HolderNode, ...] | None:
        """Return the scoring-only nodes, or None if the cluster does not list its holders yet."""
        nodes: tuple[HolderNode, ...] | None = await self._request(
            "GET", "/v1/holder-nodes", _OptionalNodes, timeout_seconds
        )
        return nodes

    async def list_legacy_credential_ids(self, *, timeout_seconds: float = TIMEOUT) -> list[str]:
        """Return the station credentials from before the upgrade that began to list holders."""
        return await self._request("GET", "/v1/legacy-credentials", list[str], timeout_seconds)

    async def list_version_gaps(
        self, part_type: str, *, timeout_seconds: float = TIMEOUT
    ) -> list[VersionGap]:
        """Return the periods of which a restore or a recovery may have lost uploads."""
        path = format_path(part_type, "version-gaps")
        return await self._request("GET", path, list[VersionGap], timeout_seconds)
