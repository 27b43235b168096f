"""The known defects that stations have registered for the whole fleet."""

from __future__ import annotations

import asyncio
from collections.abc import Iterable, Iterator, Mapping

from msgspec.structs import replace

from refbank.errors import ConflictError, InvalidInputError, NotFoundError
from refbank.protocol import evaluation
from refbank.protocol.evaluation import DefectThreshold, RegisteredDefect
from refbank.protocol.messages import Credential
from refbank.protocol.records import (
    LatestRecords,
    LedgerRecord,
    StoredDefect,
    StoredThreshold,
    create_audit_record,
    create_record,
    is_near_limit,
)
from refbank.server.archive.archive import Archive
from refbank.server.ingest.record_set import Update
from refbank.server.quality.records import PartTypeRecords
from refbank.vectors import Vectors, compute_vectors_digest


def format_defect_key(station_id: str, defect_id: str) -> str:
    return f"defect/{station_id}/{defect_id}"


def _format_threshold_key(station_id: str) -> str:
    return f"threshold/{station_id}"


def _get_defect(latest: Mapping[str, LedgerRecord], key: str) -> StoredDefect | None:
    value = latest[key].value if key in latest else None
    return value if isinstance(value, StoredDefect) else None


class Registrations:
    """A registration protects its defect until a record dismisses, removes or overrides it."""

    def __init__(self, records: PartTypeRecords) -> None:
        self._records = records

    # Changes

    async def renew_threshold(
        self, archive: Archive, station_id: str, message: DefectThreshold, caller: Credential
    ) -> None:
        key = _format_threshold_key(station_id)
        value = StoredThreshold(
            station_id=station_id,
            threshold=message.threshold,
            threshold_cap=message.threshold_cap,
            credential_id=caller.credential_id,
        )

        def decide(latest: dict[str, LedgerRecord]) -> Update | None:
            if (stored := latest[key].value if key in latest else None) == value:
                return None
            # Any other renewal fails the running promotion, which a large fleet would so starve.
            channel = archive.coordinator.catalog.channels.get(archive.name)
            is_routine = (
                isinstance(stored, StoredThreshold)
                and stored.threshold_cap >= value.threshold_cap
                and channel is not None
                and channel.block is None
            )
            record = replace(create_record(caller.subject), value=value)
            return Update(record, is_routine=is_routine)

        await self._records.update_value(archive, key, decide, "register a defect")

    async def register_defect(
        self,
        archive: Archive,
        station_id: str,
        defect_id: str,
        patches: Vectors,
        author: str,
        request_id: str | None = None,
    ) -> None:
        """Other patches replace the registered ones. The same ones stay dismissed."""
        key, digest = format_defect_key(station_id, defect_id), compute_vectors_digest(patches)
        defect = StoredDefect(
            station_id=station_id, defect_id=defect_id, patch_count=len(patches), digest=digest
        )

        def decide(latest: LatestRecords) -> Update | None:
            if (stored := _get_defect(latest, key)) is not None and stored.digest == digest:
                return None
            if _format_threshold_key(station_id) not in latest:
                raise ConflictError(f"station_id={station_id!r} must first send its threshold")
            own_count, count = (1 + latest.count_other_defects(key, i) for i in (station_id, None))
            limits = [
                (f"station_id={station_id!r}", own_count, evaluation.MAX_STATION_DEFECT_COUNT),
                (f"part_type={archive.name!r}", count, evaluation.MAX_PART_TYPE_DEFECT_COUNT),
            ]
            for subject, new_count, max_count in limits:
                if new_count > max_count:
                    raise InvalidInputError(
                        f"cannot register defect_id={defect_id!r}: {subject} has reached the limit "
                        f"of {max_count} registered defects; see `refbank defects list`"
                    )
            is_near = is_near_limit(count, evaluation.MAX_PART_TYPE_DEFECT_COUNT)
            return Update(replace(create_record(author), value=defect), is_near)

        await self._records.update_value(
            archive, key, decide, "register a defect", patches, request_id=request_id
        )

    async def unregister_defect(
        self,
        archive: Archive,
        station_id: str,
        defect_id: str,
        author: str,
        request_id: str | None = None,
    ) -> None:
        """An unknown defect is no error."""
        key = format_defect_key(station_id, defect_id)

        def decide(latest: dict[str, LedgerRecord]) -> Update | None:
            if _get_defect(latest, key) is None:
                return None
            description = f"the registration of defect_id={defect_id} of station_id={station_id}"
            record = create_audit_record(
                "defect_removal", author=author, reason=None, description=description
            )
            return Update(record)

        await self._records.update_value(
            archive, key, decide, "unregister a defect", request_id=request_id
        )

    async def dismiss_defect(
        self,
        archive: Archive,
        station_id: str,
        defect_id: str,
        author: str,
        reason: str,
        request_id: str | None = None,
    ) -> None:
        key = format_defect_key(station_id, defect_id)

        def decide(latest: dict[str, LedgerRecord]) -> Update | None:
            if (defect := _get_defect(latest, key)) is None:
                raise NotFoundError(
                    f"station_id={station_id!r} has registered no defect_id={defect_id!r} for "
                    f"part_type={archive.name!r}"
                )
            if defect.is_dismissed:
                return None
            description = f"defect_id={defect_id} of station_id={station_id}"
            record = create_audit_record(
                "dismissal", author=author, reason=reason, description=description
            )
            return Update(replace(record, value=replace(defect, is_dismissed=True)))

        await self._records.update_value(
            archive, key, decide, "dismiss a defect", request_id=request_id
        )

    # Queries

    def _create_messages(
        self, latest: Mapping[str, LedgerRecord], record_keys: Iterable[str]
    ) -> Iterator[RegisteredDefect]:
        """Omit a defect whose threshold a recovery has lost. Its station registers it again."""
        for record in map(latest.__getitem__, record_keys):
            if not isinstance(defect := record.value, StoredDefect):
                continue
            renewal = latest.get(_format_threshold_key(defect.station_id))
            if renewal is not None and isinstance(threshold := renewal.value, StoredThreshold):
                yield RegisteredDefect(
                    station_id=defect.station_id,
                    defect_id=defect.defect_id,
                    patch_count=defect.patch_count,
                    digest=defect.digest,
                    threshold=threshold.threshold,
                    threshold_cap=threshold.threshold_cap,
                    credential_id=threshold.credential_id,
                    updated_at=record.created_at,
                    dismissed_by=record.author if defect.is_dismissed else None,
                    dismissal_reason=record.reason if defect.is_dismissed else None,
                )

    async def list_defects(
        self, latest: Mapping[str, LedgerRecord], station_id: str | None = None
    ) -> list[RegisteredDefect]:
        """Return the defects of one station or of all, ordered by their IDs."""
        prefix = "defect/" if station_id is None else format_defect_key(station_id, "")
        if not (defect_keys := [key for key in latest if key.startswith(prefix)]):
            return []
        messages = self._create_messages(latest, sorted(defect_keys))
        return await asyncio.to_thread(list, messages)
