"""Assembles the components of a Station on its state directory, and starts their threads."""

from __future__ import annotations

import contextlib
import dataclasses
import functools
import logging
import shutil
from collections.abc import Callable
from pathlib import Path

from refbank.client.head_survey import is_revocation
from refbank.client.sync_client import Client
from refbank.errors import (
    AuthenticationError,
    ForeignClusterError,
    NotFoundError,
    RefbankError,
    UnavailableError,
)
from refbank.protocol.connection import DEFAULT_TIMEOUT_SECONDS
from refbank.protocol.heads import SignedHead, read_statement
from refbank.protocol.identity import classify_cluster
from refbank.protocol.stations import ReceivedReport
from refbank.station.audit.query_responder import QueryResponder
from refbank.station.audit.trail import AuditTrail
from refbank.station.calibration.calibrator import CALIBRATION_FILE_NAME, Calibrator
from refbank.station.cluster_binding import ClusterBinding
from refbank.station.contributions.approvals import Approvals
from refbank.station.contributions.budgets import Budgets
from refbank.station.contributions.dimensions import adopt_dimension
from refbank.station.contributions.outbox import Outbox
from refbank.station.contributions.pending_withdrawals import PendingWithdrawals
from refbank.station.contributions.reference_set import ReferenceSet
from refbank.station.contributions.synchronizer import Synchronizer, SyncLimits
from refbank.station.deletion_record import read_deletion
from refbank.station.floor import VersionFloor
from refbank.station.head_tracker import HeadTracker
from refbank.station.image_input import ImageInput
from refbank.station.inspection.defect_registration import DefectRegistrar
from refbank.station.inspection.floor_deposits import FloorDeposits
from refbank.station.inspection.inspector import Inspector
from refbank.station.inspection.known_defects import KnownDefects
from refbank.station.inspection.opening_check import OPEN_TIMEOUT_SECONDS, OpeningCheck
from refbank.station.inspection.outcome_window import OutcomeWindow
from refbank.station.inspection.part_monitor import PartMonitor
from refbank.station.inspection.removal_tracker import RemovalTracker
from refbank.station.inspection.scoring_paths import ClusterScorer, ScoringPaths, SyncScorer
from refbank.station.options import (
    StationOptions,
)
from refbank.station.part_type_binding import PartTypeBinding
from refbank.station.part_type_client import PartTypeClient
from refbank.station.replica.replica import StationReplica
from refbank.station.replica.source import ClientSource
from refbank.station.reports import ReportSender
from refbank.station.state_directory import has_features, open_state_directory
from refbank.station.state_reader import StateReader
from refbank.station.sync_status import SyncMonitor

_REGISTRATION_TIMEOUT_SECONDS = 10.0
_PAGE_TIMEOUT_SECONDS = 20.0  # of an answer to a verdict query; `close` waits for one page

logger = logging.getLogger(__name__)


class Components:
    def __init__(
        self, client: Client, directory: Path, options: StationOptions, clock: Callable[[], float]
    ) -> None:
        self.directory, self.options, self.is_closed = directory, options, False
        part_type, station_id = options.part_type, options.station_id
        self.outcomes = OutcomeWindow()
        self._dimension: int | None = None  # the last one that `_adopt_dimension` has stored
        with contextlib.ExitStack() as stack:
            self.database = stack.enter_context(
                open_state_directory(directory, part_type, station_id, options.extractor_id)
            )
            self.audit = AuditTrail(directory, part_type, options.audit_budget_bytes)
            stack.callback(self.audit.close)
            self.budgets = Budgets(
                self.database, directory, options.upload_vectors_per_hour, options.disk_budget_bytes
            )
            self.reference_set = ReferenceSet(self.database, self.budgets)
            properties = self.database.read_properties()
            self._floor = VersionFloor(directory / "floor")
            stack.callback(self._floor.close)
            cluster_scorer = ClusterScorer(client, part_type, self._floor, options.channel)
            type_binding = PartTypeBinding(
                self.database,
                client,
                read_deletion(directory),
                is_unused=not has_features(self.database, directory),
            )
            stack.callback(type_binding.close)
            self.bank = PartTypeClient(
                client,
                part_type,
                type_binding,
                options.extractor_id,
                cluster_scorer,
                DEFAULT_TIMEOUT_SECONDS,
                options.channel,
            )
            self.binding = ClusterBinding(directory, self.bank, self._floor, properties.cluster)
            stack.callback(self.binding.close)
            stack.callback(self._discard_foreign_floor, cluster_scorer)
            self._heads = HeadTracker(directory, client, part_type, station_id, self.binding)
            self.removals = RemovalTracker(
                directory, self.bank, self.binding, self._heads.observe_head_epoch
            )
            stack.callback(self.removals.close)
            self._heads.present_unpublished_removals = self.removals.present_unpublished_removals
            self._heads.holders.observe_head = self.removals.observe_head
            self.paths = self._open_paths(cluster_scorer)
            stack.callback(self.paths.close)
            self.bank = dataclasses.replace(self.bank, scorer=self.paths)
            self._withdrawals = PendingWithdrawals(
                directory,
                self.bank,
                station_id,
                self.binding,
                self.reference_set,
                Outbox(self.database),
                self.removals.set_own_withdrawals,
            )
            stack.callback(self._withdrawals.close)
            self.synchronizer = Synchronizer(
                self.database,
                self.reference_set,
                self.binding,
                self._heads,
                self.removals.get_removed_ids,
                self._withdrawals,
                SyncLimits(self.budgets, options.thread_count, options.retention_seconds),
                clock,
            )
            deposits = FloorDeposits(self.bank, station_id, self._floor)
            self._floor.announce_version = deposits.announce_floor
            self.opening_check = OpeningCheck(
                self.bank,
                self.binding,
                self._floor,
                self.paths,
                self.removals,
                deposits,
                trust_stored_version=options.trust_stored_version,
            )
            try:
                self._connect_to_cluster()
            except AuthenticationError as error:
                # A restart without a network could use the replica of a revoked token.
                if is_revocation(error) and client.confirm_revocation(
                    timeout_seconds=OPEN_TIMEOUT_SECONDS
                ):
                    self.paths.close()
                    shutil.rmtree(directory / "replica", ignore_errors=True)
                raise
            self.removals.start(deposits.observe_node)
            self.opening_check.start()
            stack.callback(self.opening_check.close)
            self._heads.start()
            stack.callback(self._heads.close)
            self.images = ImageInput(directory, self.bank, options.thread_count)
            stack.callback(self.images.close)
            send_page = functools.partial(
                client.send_answer_page,
                part_type,
                station_id,
                timeout_seconds=_PAGE_TIMEOUT_SECONDS,
            )
            self._responder = QueryResponder(self.audit, station_id, send_page)
            stack.callback(self._responder.close)
            self.reports = ReportSender(directory, self._send_report)
            self.removals.request_report = self.reports.request_report
            self._withdrawals.request_report = self.reports.request_report
            self._withdrawals.start()
            self.calibrator = Calibrator(
                directory, self.bank, options.max_threshold_increase, self.reports.request_report
            )
            stack.callback(self.calibrator.close)
            self.monitor = PartMonitor(directory, self.calibrator, self.reports.request_report)
            stack.callback(self.monitor.close)
            self.approvals = Approvals(
                self.database,
                self.reference_set,
                self._heads.retractions,
                options.min_patch_count,
                self.reports.request_report,
            )
            self.known_defects = KnownDefects(directory, self.reports.request_report)
            stack.callback(self.known_defects.close)
            self.registrar = DefectRegistrar(
                directory, station_id, self.known_defects, self.calibrator
            )
            self.sync_monitor = SyncMonitor(directory, self.reports.request_report)
            self.state_reader = StateReader(
                options=options,
                station_id=station_id,
                audit=self.audit,
                bank=self.bank,
                binding=self.binding,
                calibrator=self.calibrator,
                database=self.database,
                floor=self._floor,
                images=self.images,
                known_defects=self.known_defects,
                monitor=self.monitor,
                outcomes=self.outcomes,
                paths=self.paths,
                reference_set=self.reference_set,
                removals=self.removals,
                reports=self.reports,
                sync_monitor=self.sync_monitor,
                synchronizer=self.synchronizer,
                withdrawals=self._withdrawals,
            )
            self.reports.start()
            stack.callback(self.reports.close)
            self.inspector = Inspector(
                bank=self.bank,
                paths=self.paths,
                floor=self._floor,
                binding=self.binding,
                opening_check=self.opening_check,
                heads=self._heads,
                removals=self.removals,
                withdrawals=self._withdrawals,
                calibrator=self.calibrator,
                known_defects=self.known_defects,
                min_patch_count=options.min_patch_count,
                request_report=self.reports.request_report,
                max_seconds_since_confirmation=options.max_seconds_since_confirmation,
            )
            if self.paths.replica is not None:
                self.paths.replica.start(self.inspector)
                stack.callback(self.paths.close)  # First, which ends every wait for a version.
            self._resources = stack.pop_all()

    def _observe_head(self, head: SignedHead) -> None:
        self._heads.observe_head(head)
        self.removals.observe_head(read_statement(head))

    def _open_paths(self, scorer: ClusterScorer) -> ScoringPaths:
        client, part_type, replica = self.bank.client, self.options.part_type, None
        mode, reason = self.options.scoring, "scoring='cluster'"
        try:
            if mode != "cluster":
                client.check_replica_right(part_type)
                replica = StationReplica(
                    self.directory / "replica",
                    part_type,
                    functools.partial(ClientSource, self.bank, self._observe_head),
                    self.binding,
                    self.removals.views,
                    self.options.thread_count,
                    self.options.replica_memory_bytes,
                )
                if replica.missing_retraction_version:
                    self.removals.require_version(replica.missing_retraction_version)
        except (AuthenticationError, OSError) as error:
            if mode == "local":
                raise
            shutil.rmtree(self.directory / "replica", ignore_errors=True)
            mode, reason = "cluster", str(error)
            logger.warning("without a replica, an outage stops this station: %s", error)
        return ScoringPaths(mode, reason, self._floor, scorer, replica)

    def _discard_foreign_floor(self, scorer: ClusterScorer) -> None:
        """In an outage, the client gets this station's floor before its cluster is known."""
        client, own, floor = self.bank.client, self.binding.identity, self._floor.value
        with contextlib.suppress(RefbankError):  # The client may be closed.
            observed = client.get_cluster_identity()
            is_foreign = own and observed and classify_cluster(own, observed) == "foreign"
            if is_foreign or observed is None:  # `discard_floor` needs the floor's last value.
                scorer.update_client_floor()
            if floor and is_foreign:
                client.discard_floor(self.options.part_type, *floor)

    def _check_or_adopt_cluster(self) -> None:
        try:
            self.binding.check_cluster(OPEN_TIMEOUT_SECONDS)
        except ForeignClusterError:
            observed = self.bank.client.get_cluster_identity()
            if observed is None or observed.cluster_id != self.options.adopt_cluster_id:
                raise
            # Version numbers start again. Storing the identity also syncs both deletions.
            (self.directory / CALIBRATION_FILE_NAME).unlink(missing_ok=True)
            if self._floor.value is not None:  # An earlier Station may have given it to the client.
                self.bank.client.discard_floor(self.options.part_type, *self._floor.value)
            self._floor.delete_floor()
            self.bank.part_type_binding.unbind_part_type()
            self.binding.store_identity(observed)
        identity = self.binding.identity
        if identity is not None and identity.cluster_id == self.options.adopt_cluster_id:
            self.bank.part_type_binding.replace_lost_id(OPEN_TIMEOUT_SECONDS)

    def _connect_to_cluster(self) -> None:
        """A foreign cluster is no error here, since its restore may still be in progress."""
        try:
            self._check_or_adopt_cluster()
            self._fetch_dimension(OPEN_TIMEOUT_SECONDS)
            self.opening_check.read_head()
        except ForeignClusterError as error:
            logger.error("%s", error)
            self.synchronizer.last_error = error
            return
        except NotFoundError:
            with contextlib.suppress(RefbankError):
                self._heads.check_history(OPEN_TIMEOUT_SECONDS)  # which reports a lost part type
            raise
        except UnavailableError as error:
            logger.info("the station opens without the cluster's head: %s", error)
            self.opening_check.record_failure(error)
        self.paths.cluster_scorer.raise_client_floor()
        if self.paths.mode != "local":
            self.bank.client.prepare_scoring(self.options.part_type)

    def _adopt_dimension(self, dimension: int) -> int:
        """A known one needs no database, whose lock a write to a stalled disk may hold."""
        if dimension != self._dimension:
            self._dimension = adopt_dimension(self.database, self.reference_set, dimension)
        return dimension

    def _fetch_dimension(self, timeout_seconds: float) -> int:
        part_type = self.bank.part_type_binding.fetch_part_type(timeout_seconds)
        return self._adopt_dimension(part_type.dimension)

    def get_dimension(self, timeout_seconds: float) -> int:
        """A usable replica makes the cluster unnecessary."""
        replica = self.paths.replica
        if replica and self.paths.has_usable_replica() and (scorer := replica.get_scorer()):
            return self._adopt_dimension(scorer.part_type.dimension)
        self.binding.check_cluster(timeout_seconds)
        return self._fetch_dimension(timeout_seconds)

    def get_sync_bank(self, timeout_seconds: float) -> PartTypeClient:
        bank = dataclasses.replace(self.bank, timeout_seconds=timeout_seconds)
        return dataclasses.replace(bank, scorer=SyncScorer(self.paths, bank))

    def request_recalibration(self, head_version: int) -> None:
        """Start one if the station's channel has moved, as far as the station knows."""
        stable_version = self._heads.stable_version if self.options.channel == "stable" else None
        self.calibrator.request_version(min(head_version, stable_version or head_version))

    def _send_report(self, session_id: str) -> ReceivedReport:
        received = self.state_reader.send_report(session_id, self.is_closed)
        self._responder.start_answers(() if self.is_closed else received.queries)
        if not self.is_closed:
            self.register_new_defects(_REGISTRATION_TIMEOUT_SECONDS)
        return received

    def register_new_defects(self, timeout_seconds: float) -> None:
        """An outage delays the caller only briefly, since each report repeats the attempt."""
        timeout_seconds = min(timeout_seconds, _REGISTRATION_TIMEOUT_SECONDS)
        self.registrar.register_new_defects(
            dataclasses.replace(self.bank, timeout_seconds=timeout_seconds),
            functools.partial(self.binding.check_cluster, timeout_seconds),
        )

    def mark_closed(self) -> None:
        self.is_closed = True
        self.reports.request_report()  # Otherwise the cluster takes it to be cut off.

    def close(self) -> None:
        if self.audit.has_unreported_records():  # of the calls that were still running
            self.reports.request_report()
        self._resources.close()
