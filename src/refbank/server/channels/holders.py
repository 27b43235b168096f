"""Keeps a confirmed record of each station of a part type, so that a backup lists the holders.

The record also names the last epoch in which the station has presented its copies.
"""

from __future__ import annotations

import functools
import logging
import time
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from refbank.concurrency import gather_or_cancel
from refbank.errors import UnavailableError
from refbank.protocol.credentials import create_unlisted_credential
from refbank.protocol.holder_lists import (
    HolderReply,
    HolderStatement,
    HolderUpdate,
    sign_holders,
)
from refbank.protocol.identity import classify_cluster
from refbank.protocol.records import (
    LatestRecords,
    LedgerRecord,
    StoredHolder,
    apply_records,
    create_record,
    format_holder_key,
    list_holders,
)
from refbank.protocol.stations import REPORT_INTERVAL_SECONDS, StationReport
from refbank.server.archive.archive import Archive
from refbank.server.archive.archives import Archives
from refbank.server.channels.copy_waits import CopyWaits
from refbank.server.cluster.administration import revoke_credential
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_7
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.concurrency import SingleFlight
from refbank.server.ingest.record_set import RecordSet, Update
from refbank.server.keyring import Keyring
from refbank.server.quality.records import PartTypeRecords
from refbank.timers import scale_timer

_CACHE_SECONDS = 60.0
# A station of release 0.6.0 presents its copies within seconds, but does not report that. It
# counts once one session has reported for this long in the epoch.
_LEGACY_PRESENTATION_SECONDS = scale_timer(REPORT_INTERVAL_SECONDS / 2)

logger = logging.getLogger(__name__)


def _decide_record(station_id: str, epoch_id: str, latest: LatestRecords) -> Update | None:
    """With an empty `epoch_id`, only list the station."""
    record = latest.get(format_holder_key(station_id))
    stored = record.value if record else None
    if isinstance(stored, StoredHolder) and (not epoch_id or epoch_id == stored.presented_epoch_id):
        return None
    value = StoredHolder(station_id=station_id, presented_epoch_id=epoch_id)
    return Update(replace(create_record(station_id), value=value))


def _is_listed(station_id: str, latest: Mapping[str, LedgerRecord]) -> bool:
    """A waiver's record has no value."""
    record = latest.get(format_holder_key(station_id))
    return record is not None and record.value is not None


def _decide_awaited_record(station_id: str, latest: LatestRecords) -> Update | None:
    value = StoredHolder(station_id=station_id)
    record = replace(create_record(station_id), value=value)
    return None if _is_listed(station_id, latest) else Update(record)


@dataclass
class _CachedHolders:
    read_at: float  # by time.monotonic
    epoch_ids: dict[str, str | None]  # `presented_epoch_id` by station ID


class Holders:
    def __init__(
        self,
        coordinator: Coordinator,
        archives: Archives,
        records: PartTypeRecords,
        waits: CopyWaits,
    ) -> None:
        self._coordinator, self._catalog = coordinator, coordinator.catalog
        self._archives, self._records, self._waits = archives, records, waits
        self._cache: dict[str, _CachedHolders] = {}  # by name, like the next
        # By station ID: the epoch and session ID, and the monotonic time of their first report.
        self._legacy_sessions: dict[str, dict[str, tuple[tuple[str, str], float]]] = {}
        self._legacy_tasks = SingleFlight()
        self._catalog.add_removal_listener(lambda name: self._cache.pop(name, None))
        self._catalog.add_removal_listener(lambda name: self._legacy_sessions.pop(name, None))

    async def _read_holders(self, archive: Archive, max_age_seconds: float) -> _CachedHolders:
        cached, now = self._cache.get(archive.name), time.monotonic()
        if cached is None or now - cached.read_at >= max_age_seconds:
            holders = list_holders(await RecordSet(archive).read_latest())
            epoch_ids = {item.station_id: item.presented_epoch_id for item in holders}
            cached = self._cache[archive.name] = _CachedHolders(now, epoch_ids)
        return cached

    async def _record_station(self, archive: Archive, station_id: str, epoch_id: str) -> None:
        epoch_ids = (await self._read_holders(archive, _CACHE_SECONDS)).epoch_ids
        if station_id not in epoch_ids or epoch_id not in ("", epoch_ids[station_id]):
            await self._records.update_value(
                archive,
                format_holder_key(station_id),
                functools.partial(_decide_record, station_id, epoch_id),
                "list a station as a holder of copies",
            )
            epoch_ids[station_id] = epoch_id
            self._waits.request_count(archive.name)

    async def _repeat_revocations(self, revoked_ids: Collection[str], author: str) -> None:
        for credential_id in sorted(set(revoked_ids) - self._catalog.revoked_ids):
            logger.warning("the revocation of credential_id=%s was lost", credential_id)
            unlisted = create_unlisted_credential(credential_id)
            await revoke_credential(self._coordinator, credential_id, unlisted, author=author)

    async def _list_awaited_stations(self, archive: Archive, station_ids: Sequence[str]) -> None:
        """Each new record outranks those of earlier epochs, including a waiver's."""
        await gather_or_cancel(
            self._records.update_value(
                archive,
                format_holder_key(station_id),
                functools.partial(_decide_awaited_record, station_id),
                "list a station as a holder of copies",
            )
            for station_id in station_ids
        )

    async def add_restored_records(self, archive: Archive, records: Sequence[LedgerRecord]) -> None:
        """Unite the part type's set with a source's `records`, and await the stations they add."""
        if not any(isinstance(record.value, StoredHolder) for record in records):
            await self._records.add_records(archive, records)
            return
        latest = await RecordSet(archive).read_latest()
        apply_records(united := dict(latest), records)
        station_ids = [item.station_id for item in list_holders(united)]
        lost_ids = [key for key in station_ids if not _is_listed(key, latest)]
        await self._coordinator.refresh_catalog()
        has_ended = self._catalog.copy_waits.get(archive.name) is None
        if has_ended and self._catalog.awaited_nodes is not None:
            # These records make the repetition of an interrupted call reopen the wait.
            await self._list_awaited_stations(archive, lost_ids)
        await self._records.add_records(archive, records)
        if lost_ids or any(item.presented_epoch_id is None for item in list_holders(latest)):
            await self._waits.reopen_wait(archive)

    async def apply_list(self, archive: Archive, statement: HolderStatement, author: str) -> None:
        """Repeat the revocations of a verified list, and await the stations that only it names."""
        identity = self._catalog.identity
        if identity is None or classify_cluster(statement.cluster, identity) == "foreign":
            return
        await self._repeat_revocations(statement.revoked_ids, author)
        if statement.part_type_id != archive.part_type_id:
            return
        latest = await RecordSet(archive).read_latest()
        lost_ids = [key for key in statement.station_ids if not _is_listed(key, latest)]
        if self._catalog.copy_waits.get(archive.name) == "waived":  # Its stations stay unlisted.
            lost_ids = [key for key in lost_ids if format_holder_key(key) not in latest]
        await self._list_awaited_stations(archive, lost_ids)
        if lost_ids or any(item.presented_epoch_id is None for item in list_holders(latest)):
            await self._waits.reopen_wait(archive)

    async def record_presentation(
        self, archive: Archive, station_id: str, update: HolderUpdate, keyring: Keyring
    ) -> HolderReply:
        """The caller has applied `update.signed`. It reads nothing for a listed station."""
        catalog, name = self._catalog, archive.name
        await self._record_station(
            archive, station_id, update.epoch_id if update.is_complete else ""
        )
        max_age_seconds = 0.0 if update.needs_current_list or update.signed else _CACHE_SECONDS
        holders = await self._read_holders(archive, max_age_seconds)
        if update.signed is not None:  # The reply spares the last station a wait for the next head.
            await self._waits.count_holders(archive)
        elif catalog.awaits_copies(name):  # The node that wrote the record may have crashed.
            self._waits.request_count(name)
        if catalog.identity is None or catalog.epoch_id != update.epoch_id:
            raise UnavailableError(f"epoch_id={update.epoch_id!r} is not the current one")
        statement = HolderStatement(
            cluster=catalog.identity,
            epoch_id=update.epoch_id,
            part_type_id=archive.part_type_id,
            station_ids=tuple(sorted({station_id, *holders.epoch_ids})),
            revoked_ids=tuple(sorted(catalog.revoked_ids)),
            key_endorsement=keyring.key_endorsement,
        )
        signed = sign_holders(keyring.get_signing_key(), statement)
        return HolderReply(
            signed=None if signed.signature == update.signature else signed,
            head=catalog.get_signed_head(name) if update.signed else None,
        )

    def observe_report(self, name: str, station_id: str, report: StationReport) -> None:
        """On the collector of reports: list a station of release 0.6.0."""
        catalog, now = self._catalog, time.monotonic()
        is_own = report.part_type_id in (None, catalog.part_types[name].part_type_id)
        if report.lists_itself or not is_own or catalog.feature_level < FEATURE_LEVEL_0_7:
            return
        sessions = self._legacy_sessions.setdefault(name, {})
        session = catalog.epoch_id, report.session_id
        if station_id not in sessions or sessions[station_id][0] != session:
            sessions[station_id] = session, now
        is_presented = now - sessions[station_id][1] >= _LEGACY_PRESENTATION_SECONDS
        epoch_id = catalog.epoch_id if is_presented and catalog.awaits_copies(name) else ""

        async def record_station() -> None:
            await self._record_station(
                await self._archives.open_archive(name), station_id, epoch_id
            )

        self._legacy_tasks.start_task(f"listing {station_id} as a holder of {name}", record_station)
