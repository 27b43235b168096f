"""A revert: retract what was acknowledged after a version, then promote the result.

Each step can be repeated, and a repeated request continues where the last one ended.
"""

from __future__ import annotations

import itertools
import time
from collections.abc import Sequence

import msgspec
from blake3 import blake3

from refbank.errors import ConflictError, InvalidInputError, UnavailableError
from refbank.protocol.channels import (
    PromotionRequest,
    RevertedStation,
    RevertPreview,
    RevertRequest,
    RevertResult,
    RevertScope,
)
from refbank.protocol.ledger import ContributionRecord, Retraction
from refbank.protocol.limits import MAX_SEQUENCE, PAGE_SIZE
from refbank.protocol.records import create_audit_record
from refbank.server.channels.promotions import REQUEST_WAIT_SECONDS, Promotions
from refbank.server.channels.store import ChannelSnapshot, read_snapshot
from refbank.server.cluster.catalog import decode_head
from refbank.server.ingest.record_set import RecordSet
from refbank.server.ingest.retractions import Retractions
from refbank.server.ledger.snapshot import LedgerSnapshot, list_ledger_keys


def _summarize_stations(records: Sequence[ContributionRecord]) -> tuple[RevertedStation, ...]:
    receipts = [record.receipt for record in records if record.retraction is None]
    receipts.sort(key=lambda receipt: (receipt.station_id, receipt.acknowledged_at))
    stations = []
    for station_id, group in itertools.groupby(receipts, lambda receipt: receipt.station_id):
        own = list(group)
        stations.append(
            RevertedStation(
                station_id=station_id,
                contribution_count=len(own),
                row_count=sum(receipt.row_count for receipt in own),
                first_acknowledged_at=own[0].acknowledged_at,
                last_acknowledged_at=own[-1].acknowledged_at,
            )
        )
    return tuple(stations)


def _describe_scope(scope: RevertScope, records: Sequence[ContributionRecord]) -> str:
    count = sum(record.retraction is None for record in records)
    stations = "all stations" if scope.station_ids is None else ", ".join(scope.station_ids[:20])
    return f"to_version={scope.to_version}: {count} contributions of {stations}"


class Reverts(Retractions):
    async def _list_later_records(
        self, snapshot: LedgerSnapshot, after_version: int, version: int, further_ids: Sequence[str]
    ) -> list[ContributionRecord]:
        """Return the contributions up to `version` and `further_ids`, unless they are earlier."""
        base = await self._archive.find_manifest(after_version)

        def list_records() -> list[ContributionRecord]:
            listed = self._history.list_contributions(
                version, None, base.next_vector_id - 1, MAX_SEQUENCE // 2
            )
            ids = [*(record.receipt.contribution_id for record in listed), *further_ids]
            records = snapshot.find_records(list(dict.fromkeys(ids))).values()
            return [r for r in records if r.version is None or r.version > after_version]

        return await self._read_locally(list_records)

    async def _list_records(
        self, snapshot: LedgerSnapshot, scope: RevertScope
    ) -> list[ContributionRecord]:
        records = await self._list_later_records(
            snapshot, scope.to_version, scope.head_version, scope.unpublished_ids
        )
        station_ids = None if scope.station_ids is None else set(scope.station_ids)
        return [r for r in records if station_ids is None or r.receipt.station_id in station_ids]

    async def preview_revert(
        self, to_version: int, station_ids: tuple[str, ...] | None
    ) -> RevertPreview:
        await self._archive.find_manifest(to_version)
        stable = (await read_snapshot(self._coordinator, self._name)).stable
        snapshot = await self.read_ledger(list_ledger_keys(self._name))
        head = decode_head(snapshot.records, self._name)
        scope = RevertScope(
            to_version=to_version,
            station_ids=station_ids,
            head_version=head.version if head else to_version,
            unpublished_ids=tuple(snapshot.unpublished),
        )
        records = await self._list_records(snapshot, scope)
        reverted_ids = {record.receipt.contribution_id for record in records}
        later = await self._list_later_records(
            snapshot, stable.version, scope.head_version, scope.unpublished_ids
        )
        promoted = [r for r in later if r.receipt.contribution_id not in reverted_ids]
        return RevertPreview(
            scope=scope,
            stations=_summarize_stations(records),
            promoted_stations=_summarize_stations(promoted),
        )

    async def _list_unseen_records(
        self, scope: RevertScope, version: int
    ) -> list[ContributionRecord]:
        """Return what `version` has of the contributions that came after the preview."""
        snapshot = await self.read_ledger(list_ledger_keys(self._name))
        records = await self._list_later_records(snapshot, scope.head_version, version, ())
        seen_ids = set(scope.unpublished_ids)
        return [
            record
            for record in records
            if record.receipt.contribution_id not in seen_ids and record.retraction is None
        ]

    async def _lacks_entry(
        self, records: Sequence[ContributionRecord], author: str, reason: str
    ) -> bool:
        """Return whether an earlier attempt has retracted `records`, but not written its entry."""
        retractions = (record.retraction for record in records if record.retraction)
        times = [
            r.retracted_at for r in retractions if (r.retracted_by, r.reason) == (author, reason)
        ]
        cursor: int | None = 0
        while times and cursor is not None:
            page = await RecordSet(self._archive).list_records(cursor, audit_only=True)
            entries = (r for r in page.records if r.audit and r.audit.action == "revert")
            if any(
                (r.author, r.reason) == (author, reason)
                for r in entries
                if r.created_at >= min(times)
            ):
                return False
            cursor = page.next_after_version
        return bool(times)

    async def _retract_records(
        self, request: RevertRequest, records: Sequence[ContributionRecord], author: str
    ) -> None:
        """The entry comes last, so a refused revert has none. Each retraction has its own."""
        ids = [record.receipt.contribution_id for record in records if record.retraction is None]
        if not ids and not await self._lacks_entry(records, author, request.reason):
            return
        ids.reverse()  # A large revert takes several versions, and the unpublished ones are last.
        entry = create_audit_record(
            "revert",
            author=author,
            reason=request.reason,
            description=_describe_scope(request.scope, records),
        )
        record_id = blake3(msgspec.json.encode([request, author])).hexdigest(16)
        for start in range(0, len(ids), PAGE_SIZE):
            retractions = [
                Retraction(
                    contribution_id=contribution_id,
                    retracted_by=author,
                    reason=request.reason,
                    retracted_at=entry.created_at,
                )
                for contribution_id in ids[start : start + PAGE_SIZE]
            ]
            await self.retract_contributions(retractions)
        await RecordSet(self._archive).add_records(
            [msgspec.structs.replace(entry, record_id=record_id)]
        )

    async def _wait_until_applied(self, ids: Sequence[str]) -> int:
        """Return the first version without the rows of `ids`."""
        signal, deadline = self._archive.version_changed, time.monotonic() + REQUEST_WAIT_SECONDS
        while True:
            count = signal.count
            versions = (await self._read_locally(self._history.find_rows, ids))["retracted_version"]
            applied_count = int((versions > 0).sum())
            if applied_count == len(ids):
                return int(versions.max())
            if time.monotonic() >= deadline:
                raise UnavailableError(
                    f"{len(ids)} contributions of part_type={self._name!r} are retracted, and "
                    f"versions have applied {applied_count}; repeat the request"
                )
            await signal.wait_after(count, deadline - time.monotonic())

    async def revert_part_type(
        self, request: RevertRequest, author: str, promotions: Promotions
    ) -> RevertResult:
        scope = request.scope
        records = await self._list_records(
            await self.read_ledger(list_ledger_keys(self._name)), scope
        )
        if not records:
            stations = "" if scope.station_ids is None else f" of station_ids={scope.station_ids}"
            raise InvalidInputError(
                f"part_type={self._name!r} has no contribution{stations:.300} after "
                f"to_version={scope.to_version}, so there is nothing to revert"
            )
        await self._retract_records(request, records, author)
        version = await self._wait_until_applied([r.receipt.contribution_id for r in records])
        promotion = PromotionRequest(version=version, reason=request.reason, override_gate=False)
        unseen = await self._list_unseen_records(scope, version)

        def check_snapshot(channel: ChannelSnapshot) -> None:
            """Under `auto`, later uploads need no decision."""
            is_held = channel.state.policy == "manual" or channel.state.suspension is not None
            if is_held and (stations := _summarize_stations(unseen)):
                counts = [f"{s.contribution_count} of {s.station_id}" for s in stations[:20]]
                raise ConflictError(
                    f"version={version} is not promoted, because it has {len(unseen)} "
                    f"contributions that came after the preview ({', '.join(counts)}); repeat the "
                    "revert to review them, or evaluate and promote that version"
                )

        try:
            snapshot = await promotions.promote_version(
                self._archive, promotion, author, check_snapshot
            )
        except ConflictError as error:
            raise ConflictError(f"the contributions are retracted, but {error}") from error
        return RevertResult(version=version, stable=snapshot.create_channel("stable"))
