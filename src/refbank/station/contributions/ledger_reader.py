"""Reads a station's share of the ledger at each sync, without downloading all of it each time."""

from __future__ import annotations

from refbank.protocol.ledger import ContributionRecord
from refbank.protocol.manifests import Manifest
from refbank.station.part_type_client import PartTypeClient

MAX_CHANGE_COUNT = 256  # since the cached listing; also the size from which one is cached


class LedgerReader:
    """A version's listing never changes, so it stays valid while the cluster has that version."""

    def __init__(self) -> None:
        self._manifest: Manifest | None = None
        self._listed: list[ContributionRecord] = []

    def read_records(
        self, bank: PartTypeClient, station_id: str, head: Manifest | None
    ) -> list[ContributionRecord]:
        """Return the records from a quorum. Of two for one contribution, the later is current."""
        manifest, listed = self._manifest, self._listed
        if not (head and manifest and bank.has_version(manifest.version, manifest.digest)):
            manifest, listed = head, bank.list_contributions(station_id, head)
        changed = bank.list_changes(station_id, manifest.version if manifest else 0)
        is_cached = len(changed) <= MAX_CHANGE_COUNT < len(listed)
        self._manifest, self._listed = (manifest, listed) if is_cached else (None, [])
        return listed + changed
