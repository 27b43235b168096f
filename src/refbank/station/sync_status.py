"""Why a station's approvals do not reach the bank: failed syncs, or a budget that is used up."""

from __future__ import annotations

import contextlib
import logging
from collections.abc import Callable
from pathlib import Path

import msgspec

from refbank.protocol.stations import MIN_REPORTED_SYNC_FAILURE_COUNT, SyncStatus, truncate_reason
from refbank.station.state_files import read_state_file, write_state_file

_USED_UP_SHARE = 0.9  # A sync selects nothing with a small rest of the budget.

logger = logging.getLogger(__name__)


def _list_conditions(status: SyncStatus) -> tuple[bool, bool]:
    is_failing = status.failure_count >= MIN_REPORTED_SYNC_FAILURE_COUNT
    return is_failing, status.budget_notice is not None


def describe_upload_budget(
    waiting_patch_count: int, spent_vector_count: float, upload_vectors_per_hour: int
) -> str | None:
    """Return a notice if patches wait for the budget, given the counts right after a sync."""
    if not waiting_patch_count or spent_vector_count < _USED_UP_SHARE * upload_vectors_per_hour:
        return None
    return (
        f"the budget of upload_vectors_per_hour={upload_vectors_per_hour} is used up, so "
        f"{waiting_patch_count} approved patches wait for later syncs. Raise it if they keep "
        "waiting"
    )


class SyncMonitor:
    """Thread-safe. The status is stored, since a program may open the station for each sync."""

    def __init__(self, directory: Path, request_report: Callable[[], None]) -> None:
        self._path, self._request_report = directory / "sync-status", request_report
        self._status = SyncStatus()
        self._disk_budget_notice: str | None = None
        with contextlib.suppress(OSError):
            self._status = read_state_file(self._path, SyncStatus) or self._status

    def get_status(self) -> SyncStatus:
        notice = self._disk_budget_notice or self._status.budget_notice
        return msgspec.structs.replace(self._status, budget_notice=notice)

    def record_sync(self, error: Exception | None, budget_notice: str | None) -> None:
        """`error` is None for a complete sync. Syncs must not overlap."""
        previous = self.get_status()
        if budget_notice is not None:
            logger.warning("%s", budget_notice)
        if error is None:
            status, self._disk_budget_notice = SyncStatus(budget_notice=budget_notice), None
        else:
            status = SyncStatus(
                failure_count=previous.failure_count + 1,
                error=truncate_reason(f"{type(error).__name__}: {error}"),
                budget_notice=budget_notice,
            )
        if status != self._status:
            self._status = status
            with contextlib.suppress(OSError):  # A full disk may be the failure itself.
                write_state_file(self._path, status)
        if _list_conditions(self.get_status()) != _list_conditions(previous):
            self._request_report()

    def record_approval(self, refusal: Exception | None) -> None:
        """`refusal` says that the disk budget is used up; None for an approval that was stored."""
        notice = None if refusal is None else truncate_reason(f"approvals are refused: {refusal}")
        if notice != self._disk_budget_notice:
            self._disk_budget_notice = notice
            self._request_report()
