"""Passes stations' reports from a scoring-only node to their collectors, a few seconds at a time.

A storage node then gets one request for each plant, however many stations the plant has.
"""

from __future__ import annotations

import asyncio
import contextlib
import time
from collections import defaultdict

import msgspec

from refbank.errors import OverloadedError, RefbankError
from refbank.protocol.messages import Member
from refbank.protocol.stations import ReceivedReport, StationReport
from refbank.server.cluster.peers import Peers
from refbank.server.concurrency import Signal
from refbank.server.station_reports import StationReports

BATCH_PATH = "/internal/station-reports"
MAX_BATCH_BYTES = 2**26
_INTERVAL_SECONDS = 5.0
_MAX_REPORT_COUNT = 8192  # of one interval
_MAX_CREDENTIAL_REPORT_COUNT = 4096

StationKey = tuple[str, str]  # the part type and the station ID


class RelayedReport(msgspec.Struct, frozen=True, array_like=True):
    part_type: str
    station_id: str
    token: str  # the station's own, so that a node cannot report for another plant's stations
    report: StationReport


class ReportBatches:
    def __init__(self, peers: Peers, reports: StationReports) -> None:
        self._peers, self._reports = peers, reports
        self._pending: list[RelayedReport] = []
        self._counts: defaultdict[str, int] = defaultdict(int)  # by token
        self._concurrent_stations: set[StationKey] = set()
        self.added = Signal()

    def add_report(self, item: RelayedReport) -> ReceivedReport:
        """Answer with what the collector said about the station's previous report."""
        is_full = len(self._pending) >= _MAX_REPORT_COUNT
        if is_full or self._counts[item.token] >= _MAX_CREDENTIAL_REPORT_COUNT:
            raise OverloadedError(f"{len(self._pending)} reports already wait on this node")
        self._pending.append(item)
        self._counts[item.token] += 1
        self.added.notify()
        return ReceivedReport(
            station_id=item.station_id,
            report=item.report,
            received_at=time.time(),
            has_concurrent_session=(item.part_type, item.station_id) in self._concurrent_stations,
        )

    async def _send_batch(self, collector: Member, batch: list[RelayedReport]) -> None:
        with contextlib.suppress(RefbankError):  # Each station reports again within a minute.
            body = await self._peers.call_peer(
                collector, "POST", BATCH_PATH, message=batch, timeout_seconds=30.0
            )
            self._concurrent_stations -= {(item.part_type, item.station_id) for item in batch}
            self._concurrent_stations |= msgspec.json.decode(body, type=set[StationKey])

    async def send_batches(self) -> None:
        pending, self._pending = self._pending, []
        self._counts.clear()
        collectors = {
            name: self._reports.get_collector(name) for name in {r.part_type for r in pending}
        }
        batches = defaultdict(list)
        for item in pending:
            batches[collectors[item.part_type]].append(item)
        batches.pop(self._peers.member, None)  # It reaches no storage node.
        if batches:
            sends = [self._send_batch(*item) for item in batches.items()]
            await asyncio.gather(*sends, asyncio.sleep(_INTERVAL_SECONDS))
