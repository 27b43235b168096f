"""The last reports of stations that score in their plant, stored on each storage node's disk.

Such a station goes on inspecting while it is cut off, and cannot report again to a restarted or
new collector. Its last report is the only evidence that it may pass defects.
"""

from __future__ import annotations

import asyncio
import time
from pathlib import Path

import msgspec

from refbank.protocol.stations import ReceivedReport, StationReport
from refbank.server.concurrency import Signal
from refbank.system.files import read_checked_file, write_checked_file

REPLICA_EXPIRY_SECONDS = 30 * 86400.0
_FILE_NAME = "replica-reports-1"  # 1 is the format version

_Reports = dict[str, dict[str, ReceivedReport]]  # by part type ID and station ID


def has_replica(report: StationReport) -> bool:
    return report.scoring == "local" and not report.is_closed


def may_inspect_offline(report: StationReport) -> bool:
    """Return whether the station can go on without the center, on its replica or a plant's node."""
    return has_replica(report) or (report.has_site_node and not report.is_closed)


class ReplicaReports:
    """It also keeps the report that supersedes one, so that an older copy cannot return."""

    def __init__(self, data_directory: Path) -> None:
        self._path, self._is_saved = data_directory / _FILE_NAME, True
        self._reports = msgspec.json.decode(read_checked_file(self._path) or b"{}", type=_Reports)
        self._lock = asyncio.Lock()
        self.changed = Signal()  # A station has started or stopped scoring on its replica.

    def list_part_type_ids(self) -> list[str]:
        return list(self._reports)

    def list_reports(self, part_type_id: str) -> list[ReceivedReport]:
        return list(self._reports.get(part_type_id, {}).values())

    def export_reports(self, part_type_id: str, peer_time: float) -> list[ReceivedReport]:
        """Convert each `received_at` to the clock of a peer that has just read `peer_time`.

        A report from the future predates a correction of this node's clock, and has no known age.
        """
        now = time.time()
        return [
            msgspec.structs.replace(received, received_at=peer_time - (now - received.received_at))
            for received in self.list_reports(part_type_id)
            if received.received_at <= now
        ]

    def add_report(
        self, part_type_id: str, received: ReceivedReport, *, is_copy: bool = False
    ) -> None:
        """With `is_copy`, it comes from another node, and counts only if it is the newest."""
        reports, uses_replica = (
            self._reports.setdefault(part_type_id, {}),
            may_inspect_offline(received.report),
        )
        previous = reports.get(received.station_id)
        if is_copy:
            now = time.time()
            is_superseded = previous and received.received_at <= previous.received_at <= now
            if is_superseded or received.received_at <= now - REPLICA_EXPIRY_SECONDS:
                return
        elif previous is None and not uses_replica:
            return
        reports[received.station_id], self._is_saved = received, False
        if previous is None or may_inspect_offline(previous.report) != uses_replica:
            self.changed.notify()

    async def save_reports(self) -> None:
        async with self._lock:
            if self._is_saved:
                return
            min_time = time.time() - REPLICA_EXPIRY_SECONDS
            self._reports = {
                part_type_id: current
                for part_type_id, reports in self._reports.items()
                if (current := {k: v for k, v in reports.items() if v.received_at > min_time})
            }
            content, self._is_saved = msgspec.json.encode(self._reports), True
            try:
                await asyncio.to_thread(write_checked_file, self._path, content)
            except OSError:
                self._is_saved = False
                raise
