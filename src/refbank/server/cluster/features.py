"""The cluster's feature level: what every member's release can handle, running or not."""

from __future__ import annotations

import logging
from collections.abc import Mapping

import msgspec

from refbank.errors import ConflictError, UnavailableError
from refbank.protocol.messages import Credential
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_6, MIN_FEATURE_LEVEL
from refbank.server.cluster.coordinator import Coordinator

FEATURE_LEVEL_HEADER = "Refbank-Feature-Level"  # in each request of a node, from release 0.6.0

logger = logging.getLogger(__name__)


class FeatureLevel:
    """The stored level never falls, so it also speaks for members that are down."""

    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator, self._catalog = coordinator, coordinator.catalog
        self._refused_ids: set[str] = set()
        self._levels: dict[str, int] = {}  # the last one seen, by node ID

    def _list_member_levels(self) -> dict[str, int]:
        levels = {}
        for member in self._catalog.list_members():
            if (state := self._coordinator.peers.get_state(member)) is not None:
                level = self._levels[member.node_id] = state.feature_level
            else:
                level = max(self._levels.get(member.node_id, 0), self._catalog.feature_level)
            levels[member.node_id] = level
        return levels

    def _list_outdated_ids(self, level: int) -> list[str]:
        levels = self._list_member_levels()
        return [node_id for node_id, member_level in levels.items() if member_level < level]

    def check_peer(self, node_id: str, headers: Mapping[str, str]) -> None:
        """Give an outdated node no state: it would drop or ignore what protects the lines."""
        level, required = headers.get(FEATURE_LEVEL_HEADER), self._catalog.feature_level
        if self._catalog.has_fixed_stable if level is None else int(level) < required:
            message = (
                f"node {node_id} runs a release with feature_level={level or MIN_FEATURE_LEVEL}, "
                f"but the cluster needs {required}; upgrade it"
            )
            if node_id not in self._refused_ids:
                self._refused_ids.add(node_id)
                logger.warning("%s", message)
            raise UnavailableError(message)

    def compute_common_level(self) -> int:
        return min(self._list_member_levels().values(), default=0)

    async def _encode_station_credential_ids(self) -> bytes:
        """A station of release 0.6.0 is only listed as a holder of copies once it has reported."""
        records = (await self._coordinator.transact(reads=[keys.CREDENTIALS])).records
        listed = [msgspec.json.decode(item.value, type=Credential) for item in records.values()]
        return msgspec.json.encode(
            [item.credential_id for item in listed if item.role == "station" and not item.revoked]
        )

    async def record_level(self) -> None:
        """Raise the stored level to the one with which each member has been seen."""
        if self._catalog.feature_level < self.compute_common_level():
            snapshot = await self._coordinator.read_with_catalog([keys.FEATURE_LEVEL, keys.MEMBERS])
            if self._catalog.feature_level < (level := self.compute_common_level()):
                puts = {keys.FEATURE_LEVEL: b"%d" % level}
                if self._catalog.feature_level == FEATURE_LEVEL_0_6:
                    puts[keys.LEGACY_CREDENTIALS] = await self._encode_station_credential_ids()
                await self._coordinator.write_catalog(
                    {key: snapshot.get_revision(key) for key in (keys.FEATURE_LEVEL, keys.MEMBERS)},
                    puts,
                )

    async def has_level(self, level: int) -> bool:
        """Return whether every member supports `level`. If so, the catalog has recorded that."""
        await self.record_level()
        return not self._list_outdated_ids(level)

    async def require_level(self, level: int, action: str) -> None:
        if not await self.has_level(level):
            raise ConflictError(
                f"cannot {action} before every node runs this release (feature_level={level}); "
                f"upgrade and start, or remove, {', '.join(self._list_outdated_ids(level)[:10])}"
            )
