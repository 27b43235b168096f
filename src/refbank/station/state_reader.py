"""Collects a station's state from its components, for its program and for the cluster."""

from __future__ import annotations

import dataclasses
import time

import msgspec

from refbank.protocol.ledger import compute_contribution_id
from refbank.protocol.limits import is_valid_name
from refbank.protocol.stations import (
    MAX_REPORTED_ID_COUNT,
    ReceivedReport,
    ReportedDefect,
    StationReport,
    truncate_reason,
)
from refbank.protocol.verdicts import MAX_TALLY_COUNT
from refbank.release import RELEASE
from refbank.station.audit.trail import AuditTrail
from refbank.station.calibration.calibrator import Calibrator
from refbank.station.cluster_binding import ClusterBinding
from refbank.station.contributions.outbox import Outbox, OutboxEntry
from refbank.station.contributions.pending_withdrawals import PendingWithdrawals
from refbank.station.contributions.reference_set import ReferenceSet
from refbank.station.contributions.synchronizer import Synchronizer
from refbank.station.contributions.untracked_contributions import is_id_shared
from refbank.station.contributions.withdrawals import list_withdrawn_batches
from refbank.station.database import Database
from refbank.station.floor import VersionFloor
from refbank.station.image_input import ImageInput
from refbank.station.inspection.known_defects import KnownDefects
from refbank.station.inspection.outcome_window import OutcomeWindow
from refbank.station.inspection.part_monitor import PartMonitor
from refbank.station.inspection.removal_tracker import RemovalTracker
from refbank.station.inspection.scoring_paths import ScoringPaths
from refbank.station.options import StationOptions
from refbank.station.part_type_client import PartTypeClient
from refbank.station.reports import ReportSender, truncate_report
from refbank.station.results import HeldUpload, StationState
from refbank.station.sync_status import SyncMonitor

_REPORT_TIMEOUT_SECONDS = 2.0


@dataclasses.dataclass(frozen=True, kw_only=True)
class StateReader:
    """Thread-safe."""

    station_id: str
    audit: AuditTrail
    bank: PartTypeClient
    binding: ClusterBinding
    calibrator: Calibrator
    database: Database
    floor: VersionFloor
    images: ImageInput
    known_defects: KnownDefects
    monitor: PartMonitor
    options: StationOptions
    outcomes: OutcomeWindow
    paths: ScoringPaths
    reference_set: ReferenceSet
    removals: RemovalTracker
    reports: ReportSender
    sync_monitor: SyncMonitor
    synchronizer: Synchronizer
    withdrawals: PendingWithdrawals

    def has_foreign_uploads(self) -> bool:
        return is_id_shared(self.database.read_properties().foreign_discoveries or ())

    def _needs_recalibration(self) -> bool:
        threshold = self.calibrator.threshold
        return threshold is not None and threshold.needs_recalibration

    def _list_unsafe_options(self) -> tuple[str, ...]:
        threshold = self.calibrator.threshold
        states = {
            "exclude_outliers=False": threshold and not threshold.calibration.exclude_outliers,
            "trust_stored_version=True": self.options.trust_stored_version,
            "adopt_cluster_id": self.options.adopt_cluster_id is not None,
        }
        return tuple(name for name, is_set in states.items() if is_set)

    def send_report(self, session_id: str, is_closed: bool) -> ReceivedReport:
        client, floor = self.bank.client, self.floor.value
        if client.get_cluster_identity() != self.binding.identity:
            self.binding.check_cluster(_REPORT_TIMEOUT_SECONDS)
        choice = self.paths.select_paths()
        threshold, rates = self.calibrator.threshold, self.outcomes.compute_rates()
        if not is_closed:
            bank = dataclasses.replace(self.bank, timeout_seconds=_REPORT_TIMEOUT_SECONDS)
            self.known_defects.check_newest_version(bank, self.calibrator)
            self.calibrator.check_newest_version(bank)
        defects = [
            ReportedDefect(state.defect_id, tuple(state.contribution_ids), state.is_overridden)
            for state in self.known_defects.list_states()
            if state.would_pass or state.is_corrupt
        ]
        defects.sort(key=lambda defect: defect.is_overridden)
        stall = self.paths.get_status().describe_stall(time.monotonic())
        uncovered_ids = self.reference_set.evicted_covers.list_uncovered_batch_ids()
        unconfirmed_ids = list(self.reference_set.list_unconfirmed_batches())
        epoch, removal_revision = self.removals.get_position()
        report = StationReport(
            session_id=session_id,
            previous_session_ids=self.reports.previous_session_ids,
            part_type_id=self.bank.part_type_id,
            channel=self.bank.channel,
            version=None if floor is None else floor[0],
            needs_recalibration=self._needs_recalibration(),
            has_young_bank=bool(threshold and threshold.calibration.has_young_bank),
            lacks_image_limits=self.images.is_used and self.monitor.lacks_image_limits,
            has_shared_id=self.has_foreign_uploads(),
            scoring=choice.paths[0],
            scoring_reason=truncate_reason(choice.reason),
            loaded_version=self.paths.get_status().version or None,
            replica_stall=stall and truncate_reason(stall),
            epoch=epoch,
            removal_revision=removal_revision,
            is_closed=is_closed,
            threshold=None if threshold is None else threshold.calibration.threshold,
            recent_part_count=rates.part_count,
            reject_rate=rates.reject_rate,
            uninspected_share=rates.uninspected_share,
            guarded_share=rates.guarded_share,
            has_shift=self.monitor.has_shift,
            unconfirmed_batch_count=len(unconfirmed_ids),
            unconfirmed_batch_ids=tuple(unconfirmed_ids[:MAX_REPORTED_ID_COUNT]),
            uncovered_batch_count=len(uncovered_ids),
            uncovered_batch_ids=tuple(uncovered_ids[:MAX_REPORTED_ID_COUNT]),
            passing_defects=tuple(defects[:MAX_REPORTED_ID_COUNT]),
            unsafe_options=self._list_unsafe_options(),
            sync=self.sync_monitor.get_status(),
            withdrawal_error=(error := self.withdrawals.error) and truncate_reason(error),
            release=RELEASE,
            lists_itself=True,
            site=client.site if is_valid_name(client.site) else None,
        )
        batch = self.audit.read_tallies()
        has_backlog = batch is not None and len(batch.tallies) == MAX_TALLY_COUNT
        sessions = self.audit.list_reported_sessions(is_closed=is_closed and not has_backlog)
        report = msgspec.structs.replace(
            truncate_report(report), tallies=batch, verdict_sessions=sessions
        )
        received = client.send_station_report(
            self.bank.part_type, self.station_id, report, timeout_seconds=_REPORT_TIMEOUT_SECONDS
        )
        self.audit.confirm_tallies(received.confirmed_sequence or 0)
        if received.cluster_time is not None:
            self.audit.record_cluster_time(received.cluster_time)
        return received

    def _compute_contribution_id(self, entry: OutboxEntry) -> str:
        return compute_contribution_id(self.bank.part_type, self.station_id, entry.digest)

    def read_state(self) -> StationState:
        with self.database.open_transaction():
            patch_count, waiting_count = self.reference_set.count_patches()
            entries = Outbox(self.database).list_entries()
            quarantined_ids = self.reference_set.list_quarantined_batch_ids()
            floor, error = self.floor.value, self.synchronizer.last_error
            threshold, cluster = self.calibrator.threshold, self.binding.identity
            choice, replica = self.paths.select_paths(), self.paths.get_status()
            unconfirmed = self.reference_set.list_unconfirmed_batches()
            rates, defects = self.outcomes.compute_rates(), self.known_defects.list_states()
            sync = self.sync_monitor.get_status()
            withdrawn_ids = list_withdrawn_batches(self.database)
            suspects = [entry for entry in entries if entry.is_suspect(quarantined_ids)]
            return StationState(
                patch_count=patch_count,
                waiting_patch_count=waiting_count,
                discarded_patch_count=self.database.read_properties().discarded_patch_count,
                unsent_contribution_count=sum(
                    e.is_unsent() and not e.awaits_review() for e in entries
                ),
                used_disk_bytes=self.database.count_used_bytes(),
                quarantined_batch_ids=[i for i in quarantined_ids if i not in withdrawn_ids],
                withdrawn_batch_ids=list(withdrawn_ids),
                incomplete_batch_ids=self.reference_set.list_incomplete_batch_ids(),
                unconfirmed_batch_ids=list(unconfirmed),
                unconfirmed_reasons=unconfirmed,
                held_uploads=[
                    HeldUpload(
                        contribution_id=self._compute_contribution_id(entry),
                        batch_ids=entry.batch_ids,
                        reason=entry.review_reason,
                        is_stored=entry.review_state == "held",
                    )
                    for entry in filter(OutboxEntry.awaits_review, entries)
                ],
                rejected_contribution_ids=[
                    self._compute_contribution_id(entry)
                    for entry in entries
                    if entry.review_state == "rejected"
                ],
                suspect_contribution_ids=list(map(self._compute_contribution_id, suspects)),
                suspect_batch_ids=sorted(
                    {i for entry in suspects for i in entry.list_suspect_batch_ids(quarantined_ids)}
                ),
                channel=self.bank.channel,
                floor_version=None if floor is None else floor[0],
                calibration=None if threshold is None else threshold.calibration,
                needs_recalibration=self._needs_recalibration(),
                known_defects=defects,
                blocking_defect_ids=[item.defect_id for item in defects if item.blocks_passes()],
                has_shift=self.monitor.has_shift,
                recent_part_count=rates.part_count,
                reject_rate=rates.reject_rate,
                uninspected_share=rates.uninspected_share,
                has_shared_id=self.has_foreign_uploads() or self.reports.has_concurrent_session,
                cluster_id=None if cluster is None else cluster.cluster_id,
                last_sync_error=(sync.error or self.withdrawals.error)
                if error is None
                else str(error),
                failed_sync_count=sync.failure_count,
                budget_notice=sync.budget_notice,
                audit_error=self.audit.error,
                unaudited_verdict_count=self.audit.dropped_count,
                scoring=choice.paths[0],
                scoring_reason=choice.reason,
                replica_version=replica.version or None,
                replica_residency=replica.residency,
                replica_bytes=self.paths.replica.count_bytes() if self.paths.replica else 0,
                replica_error=None if replica.error is None else str(replica.error),
            )
