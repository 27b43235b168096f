"""Passes stations' reports from a scoring-only node to their collectors, a few seconds at a time.

A storage node then gets one request for each plant, however many stations the plant has.
"""

from __future__ import annotations

import asyncio
import time
from collections import defaultdict

import msgspec

from refbank.errors import OverloadedError, RefbankError
from refbank.protocol.messages import Member
from refbank.protocol.stations import ReceivedReport, StationReport, remove_counts
from refbank.server.cluster.peers import Peers
from refbank.server.concurrency import Signal, start_background_task
from refbank.server.station_reports import StationReports
from refbank.server.verdicts.counts import VerdictCounter

BATCH_PATH = "/internal/station-reports"
MAX_BATCH_BYTES = 2**26
_INTERVAL_SECONDS = 5.0
_LAST_REPORT_TIMEOUT_SECONDS = 0.8  # A station waits 1 s.
_MAX_REPORT_COUNT = 8192  # of one interval
_MAX_CREDENTIAL_REPORT_COUNT = 4096
_MAX_TALLY_COUNT = 50_000  # of one interval; the stations repeat further ones
_MAX_SESSION_COUNT = 2**16
REPLY_PARAMETER = "batch_reply"  # Without it, the reply is only `concurrent_stations`, as in 0.5.0.

StationKey = tuple[str, str]  # the part type and the station ID
SessionKey = tuple[str, str, str]  # the same, and the session ID


class RelayedReport(msgspec.Struct, frozen=True, array_like=True):
    part_type: str
    station_id: str
    token: str  # the station's own, so that a node cannot report for another plant's stations
    report: StationReport


class BatchReply(msgspec.Struct, frozen=True):
    concurrent_stations: set[StationKey]
    confirmed_sequences: list[tuple[SessionKey, int]]


class ReportBatches:
    def __init__(self, peers: Peers, reports: StationReports, counter: VerdictCounter) -> None:
        self._peers, self._reports, self._counter = peers, reports, counter
        self._confirmed_sequences: dict[SessionKey, int] = {}
        self._tally_count = 0
        self._pending: list[RelayedReport] = []
        self._counts: defaultdict[str, int] = defaultdict(int)  # by token
        self._concurrent_stations: set[StationKey] = set()
        self.added = Signal()

    def add_report(self, item: RelayedReport) -> ReceivedReport:
        """Answer with what the collector said about the station's previous report."""
        is_full = len(self._pending) >= _MAX_REPORT_COUNT
        if is_full or self._counts[item.token] >= _MAX_CREDENTIAL_REPORT_COUNT:
            raise OverloadedError(f"{len(self._pending)} reports already wait on this node")
        state = remove_counts(item.report)
        self._tally_count += len(item.report.tallies.tallies) if item.report.tallies else 0
        has_room = self._tally_count <= _MAX_TALLY_COUNT
        self._pending.append(item if has_room else msgspec.structs.replace(item, report=state))
        session = (item.part_type, item.station_id, state.session_id)
        sequence = self._confirmed_sequences.get(session, 0) if self._counter.is_enabled else None
        self._counts[item.token] += 1
        self.added.notify()
        return ReceivedReport(
            station_id=item.station_id,
            report=state,
            received_at=time.time(),
            has_concurrent_session=(item.part_type, item.station_id) in self._concurrent_stations,
            confirmed_sequence=sequence,
        )

    async def send_last_report(self, last: RelayedReport) -> None:
        """Pass on a closing station's pending reports now, since this node may stop too."""
        batch = [r for r in self._pending if r.report.session_id == last.report.session_id]
        if (collector := self._reports.get_collector(last.part_type)) != self._peers.member:
            self._pending = [r for r in self._pending if r not in batch]
            task = start_background_task(self._send_batch(collector, batch), "relaying a report")
            await asyncio.wait([task], timeout=_LAST_REPORT_TIMEOUT_SECONDS)

    def _keep_last_reports(self, batch: list[RelayedReport]) -> None:
        """An open station reports again within a minute, but a closed one does not."""
        room = _MAX_REPORT_COUNT // 2 - len(self._pending)
        if kept := [item for item in batch if item.report.is_closed][: max(room, 0)]:
            self._pending[:0] = kept
            self.added.notify()

    async def _send_batch(self, collector: Member, batch: list[RelayedReport]) -> None:
        try:
            body = await self._peers.call_peer(
                collector,
                "POST",
                BATCH_PATH,
                message=batch,
                query={REPLY_PARAMETER: 1},
                timeout_seconds=30.0,
            )
        except RefbankError:
            self._keep_last_reports(batch)
            return
        reply = msgspec.json.decode(body, type=BatchReply | set[StationKey])
        reply = reply if isinstance(reply, BatchReply) else BatchReply(reply, [])
        self._concurrent_stations -= {(item.part_type, item.station_id) for item in batch}
        self._concurrent_stations |= reply.concurrent_stations
        if len(self._confirmed_sequences) > _MAX_SESSION_COUNT:  # Most have been closed.
            self._confirmed_sequences.clear()
        self._confirmed_sequences.update(reply.confirmed_sequences)

    async def send_batches(self) -> None:
        pending, self._pending, self._tally_count = self._pending, [], 0
        self._counts.clear()
        collectors = {
            name: self._reports.get_collector(name) for name in {r.part_type for r in pending}
        }
        batches = defaultdict(list)
        for item in pending:
            batches[collectors[item.part_type]].append(item)
        self._keep_last_reports(batches.pop(self._peers.member, []))  # It reaches no storage node.
        if pending:
            sends = [self._send_batch(*item) for item in batches.items()]
            await asyncio.gather(*sends, asyncio.sleep(_INTERVAL_SECONDS))
