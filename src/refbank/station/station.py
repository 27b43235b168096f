"""The Station: contributes approved patches to a shared bank, and judges live parts on it."""

from __future__ import annotations

import contextlib
import dataclasses
import functools
import logging
import os
import shutil
import threading
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import IO, Self

from numpy.typing import ArrayLike

from refbank.client.async_client import AsyncClient
from refbank.client.calls.base import create_message
from refbank.client.sync_client import Client
from refbank.errors import (
    AuthenticationError,
    ConflictError,
    ForeignClusterError,
    InvalidInputError,
    RefbankError,
    UnavailableError,
)
from refbank.protocol.connection import DEFAULT_TIMEOUT_SECONDS
from refbank.protocol.identity import get_cluster_id
from refbank.protocol.ledger import Receipt
from refbank.protocol.limits import validate_name
from refbank.protocol.messages import RetractionRequest
from refbank.protocol.stations import ReceivedReport
from refbank.station.audit.records import VerdictRecord, create_record, validate_part_id
from refbank.station.audit.trail import DEFAULT_AUDIT_BUDGET_BYTES, AuditTrail
from refbank.station.calibration.calibrator import CALIBRATION_FILE_NAME, Calibrator
from refbank.station.calibration.part_shapes import convert_to_part
from refbank.station.calibration.threshold_rule import Calibration
from refbank.station.cluster_binding import ClusterBinding
from refbank.station.contributions.approvals import Approvals
from refbank.station.contributions.reference_set import ReferenceSet
from refbank.station.contributions.synchronizer import Synchronizer, SyncLimits
from refbank.station.floor import VersionFloor
from refbank.station.head_tracker import HeadTracker
from refbank.station.inspection import calibration_export
from refbank.station.inspection.inspector import Inspector
from refbank.station.inspection.known_defects import KnownDefects
from refbank.station.inspection.opening_check import OPEN_TIMEOUT_SECONDS, OpeningCheck
from refbank.station.inspection.outcome_window import OutcomeWindow
from refbank.station.inspection.part_monitor import PartMonitor
from refbank.station.inspection.readiness import wait_until_ready
from refbank.station.inspection.scoring_paths import ClusterScorer, ScoringPaths, SyncScorer
from refbank.station.options import check_inspection_options, check_limits, resolve_thread_count
from refbank.station.part_type_binding import PartTypeBinding
from refbank.station.part_type_client import PartTypeClient
from refbank.station.replica.replica import StationReplica
from refbank.station.replica.source import ClientSource
from refbank.station.replica.status import ScoringMode
from refbank.station.reports import ReportSender
from refbank.station.results import StationState, Verdict
from refbank.station.state_directory import open_state_directory
from refbank.station.state_reader import StateReader
from refbank.vectors import convert_to_rows, quote_shape

DEFAULT_DISK_BUDGET_BYTES = 16 * 2**30
DEFAULT_UPLOAD_VECTORS_PER_HOUR = 16_384
DEFAULT_RETENTION_SECONDS = 30 * 86_400.0
DEFAULT_MAX_THRESHOLD_INCREASE = 0.05
DEFAULT_WITHDRAWAL_REASON = "withdrawn at the station"
INSPECTION_TIMEOUT_SECONDS = 10.0
_RETAINED_DISK_SHARE = 0.25  # of the disk budget, for summaries that a version lists

logger = logging.getLogger(__name__)


class Station:
    """Thread-safe. `inspect_part` shares no lock with a sync or a calibration."""

    def __init__(
        self,
        client: Client,
        part_type: str,
        *,
        station_id: str,
        state_directory: Path | str,
        extractor_id: str | None = None,
        scoring: ScoringMode = "auto",
        thread_count: int | None = None,
        replica_memory_bytes: int | None = None,
        disk_budget_bytes: int = DEFAULT_DISK_BUDGET_BYTES,
        audit_budget_bytes: int = DEFAULT_AUDIT_BUDGET_BYTES,
        upload_vectors_per_hour: int = DEFAULT_UPLOAD_VECTORS_PER_HOUR,
        retention_seconds: float = DEFAULT_RETENTION_SECONDS,
        min_patch_count: int | None = None,
        max_threshold_increase: float = DEFAULT_MAX_THRESHOLD_INCREASE,
        max_seconds_since_confirmation: float | None = None,
        trust_stored_version: bool = False,
        adopt_cluster_id: str | None = None,
        clock: Callable[[], float] = time.time,
    ) -> None:
        """Open or create the state, also while the cluster is unreachable.

        `scoring` is "local" for a replica of the bank in this process, "cluster" for the nodes, or
        "auto" for the replica whenever this credential and PC can hold it and it is loaded.
        `thread_count` threads search the replica, and as many select a summary; by default one
        for each core, and at most 4.
        `audit_budget_bytes` bounds the stored verdicts, of which the oldest are evicted.
        The replica keeps its rows in memory if they fit the available memory and
        `replica_memory_bytes`, and otherwise reads them from the disk. Its codes always stay.
        `retention_seconds` is how long a listed contribution can be resent to a restored cluster.
        A part with fewer than `min_patch_count` patches never passes; the default is the patch
        count of the smallest calibration part.
        A recalibration in the background raises the threshold by at most `max_threshold_increase`,
        as a share of its lowest value since `calibrate_threshold`.
        No part passes on a version whose last confirmation as the head is unknown or older than
        `max_seconds_since_confirmation`. By default, an outage never stops a running line.
        The station judges no part until a node has named the current version, since its disk could
        be an old one. With `trust_stored_version`, it judges on its replica if no node answers.
        `adopt_cluster_id` moves the state to that cluster although it was not restored from the
        state's own. The version floor and the calibration are then deleted.
        `clock` returns Unix seconds; a simulation passes its own.
        """
        if isinstance(client, AsyncClient):
            raise InvalidInputError(
                "client is an AsyncClient; Station needs a Client, such as Client.from_config. "
                "From asyncio, call the station's methods with asyncio.to_thread"
            )
        self.part_type = validate_name(part_type, "part_type")
        self.station_id = validate_name(station_id, "station_id")
        check_limits(
            replica_memory_bytes=replica_memory_bytes,
            disk_budget_bytes=disk_budget_bytes,
            upload_vectors_per_hour=upload_vectors_per_hour,
            retention_seconds=retention_seconds,
            min_patch_count=min_patch_count,
            max_seconds_since_confirmation=max_seconds_since_confirmation,
        )
        check_inspection_options(scoring, max_threshold_increase, trust_stored_version)
        thread_count = resolve_thread_count(thread_count)
        limits = SyncLimits(
            thread_count=thread_count,
            upload_vectors_per_hour=upload_vectors_per_hour,
            retention_seconds=retention_seconds,
            max_retained_bytes=int(_RETAINED_DISK_SHARE * disk_budget_bytes),
        )
        self._clock, self._sync_lock, self._is_closed = clock, threading.Lock(), False
        self._min_patch_count = min_patch_count
        self._process_id = os.getpid()
        self._outcomes = OutcomeWindow()
        self._directory = directory = Path(state_directory).absolute()
        self._replica_memory_bytes = replica_memory_bytes
        with contextlib.ExitStack() as stack:
            self._database = stack.enter_context(
                open_state_directory(directory, part_type, station_id, extractor_id)
            )
            self._audit = AuditTrail(directory, part_type, audit_budget_bytes)
            stack.callback(self._audit.close)
            self._reference_set = ReferenceSet(self._database, disk_budget_bytes)
            properties = self._database.read_properties()
            self._floor = VersionFloor(directory / "floor")
            cluster_scorer = ClusterScorer(client, part_type, self._floor)
            type_binding = PartTypeBinding(self._database, client)
            self._bank = PartTypeClient(
                client,
                part_type,
                type_binding,
                extractor_id,
                cluster_scorer,
                DEFAULT_TIMEOUT_SECONDS,
            )
            self._binding = ClusterBinding(directory, self._bank, self._floor, properties.cluster)
            self._heads = HeadTracker(directory, client, part_type, station_id, self._binding)
            self._paths = self._open_paths(directory, scoring, thread_count, cluster_scorer)
            stack.callback(self._paths.close)
            self._bank = dataclasses.replace(self._bank, scorer=self._paths)
            self._synchronizer = Synchronizer(
                self._database, self._reference_set, self._binding, self._heads, limits, clock
            )
            self._opening_check = OpeningCheck(
                self._bank,
                self._binding,
                self._floor,
                self._paths,
                trust_stored_version=trust_stored_version,
            )
            self._connect_to_cluster(directory, adopt_cluster_id)
            self._opening_check.start()
            stack.callback(self._opening_check.close)
            self._heads.start()
            stack.callback(self._heads.close)
            self._reports = ReportSender(self._send_report)
            self._calibrator = Calibrator(
                directory, self._bank, max_threshold_increase, self._reports.request_report
            )
            stack.callback(self._calibrator.close)
            self._monitor = PartMonitor(directory, self._calibrator, self._reports.request_report)
            self._approvals = Approvals(
                self._database, self._reference_set, min_patch_count, self._reports.request_report
            )
            self._known_defects = KnownDefects(directory, self._reports.request_report)
            self._state_reader = StateReader(
                station_id=station_id,
                audit=self._audit,
                bank=self._bank,
                binding=self._binding,
                calibrator=self._calibrator,
                database=self._database,
                floor=self._floor,
                known_defects=self._known_defects,
                monitor=self._monitor,
                outcomes=self._outcomes,
                paths=self._paths,
                reference_set=self._reference_set,
                reports=self._reports,
                synchronizer=self._synchronizer,
            )
            self._reports.start()
            stack.callback(self._reports.close)
            self._inspector = Inspector(
                bank=self._bank,
                paths=self._paths,
                floor=self._floor,
                binding=self._binding,
                opening_check=self._opening_check,
                heads=self._heads,
                calibrator=self._calibrator,
                known_defects=self._known_defects,
                min_patch_count=min_patch_count,
                request_report=self._reports.request_report,
                max_seconds_since_confirmation=max_seconds_since_confirmation,
            )
            if self._paths.replica is not None:
                self._paths.replica.start(self._inspector)
                stack.callback(self._paths.close)  # First, which ends every wait for a version.
            self._resources = stack.pop_all()

    def _open_paths(
        self, directory: Path, mode: ScoringMode, thread_count: int, scorer: ClusterScorer
    ) -> ScoringPaths:
        client, part_type, replica = self._bank.client, self.part_type, None
        reason = "scoring='cluster'"
        try:
            if mode != "cluster":
                client.check_replica_right(part_type)
                replica = StationReplica(
                    directory / "replica",
                    part_type,
                    functools.partial(ClientSource, self._bank, self._heads.observe_head),
                    self._binding,
                    thread_count,
                    self._replica_memory_bytes,
                )
        except (AuthenticationError, OSError) as error:
            if mode == "local":
                raise
            shutil.rmtree(directory / "replica", ignore_errors=True)
            mode, reason = "cluster", str(error)
            logger.warning("without a replica, an outage stops this station: %s", error)
        return ScoringPaths(mode, reason, self._floor, scorer, replica)

    def _check_or_adopt_cluster(self, directory: Path, adopt_cluster_id: str | None) -> None:
        try:
            self._binding.check_cluster(OPEN_TIMEOUT_SECONDS)
        except ForeignClusterError:
            observed = self._bank.client.get_cluster_identity()
            if observed is None or observed.cluster_id != adopt_cluster_id:
                raise
            # Version numbers start again. Storing the identity also syncs both deletions.
            (directory / CALIBRATION_FILE_NAME).unlink(missing_ok=True)
            self._floor.delete_floor()
            self._bank.part_type_binding.unbind_part_type()
            self._binding.store_identity(observed)

    def _connect_to_cluster(self, directory: Path, adopt_cluster_id: str | None) -> None:
        """A foreign cluster is no error here, since its restore may still be in progress."""
        try:
            self._check_or_adopt_cluster(directory, adopt_cluster_id)
            self._fetch_dimension(OPEN_TIMEOUT_SECONDS)
            self._opening_check.read_head()
        except ForeignClusterError as error:
            logger.error("%s", error)
            self._synchronizer.last_error = error
            return
        except UnavailableError as error:
            logger.info("the station opens without the cluster's head: %s", error)
            self._opening_check.record_failure(error)
        self._paths.cluster_scorer.raise_client_floor()
        if self._paths.mode != "local":
            self._bank.client.prepare_scoring(self.part_type)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Wait for a running sync, then release the state directory. The client stays open."""
        if os.getpid() != self._process_id:  # The parent process still uses the state.
            return
        self._is_closed = True
        if self._paths.replica is not None:  # Otherwise the cluster takes it to be cut off.
            self._reports.request_report()
        with self._sync_lock:
            self._resources.close()

    def _check_open(self) -> None:
        if os.getpid() != self._process_id:
            raise InvalidInputError("this Station belongs to a parent process; create a new one")
        if self._is_closed:
            raise InvalidInputError("this Station is closed")

    def _get_bank(self, timeout_seconds: float) -> PartTypeClient:
        return dataclasses.replace(self._bank, timeout_seconds=timeout_seconds)

    def _fetch_dimension(self, timeout_seconds: float) -> int:
        part_type = self._bank.part_type_binding.fetch_part_type(timeout_seconds)
        return self._adopt_dimension(part_type.dimension)

    def _adopt_dimension(self, dimension: int) -> int:
        with self._database.update_properties() as properties:
            if properties.dimension not in (None, dimension):
                raise ConflictError(
                    f"state_directory holds patches of dimension {properties.dimension}, but "
                    f"part_type={self.part_type!r} has dimension {dimension}"
                )
            properties.dimension = dimension
        return dimension

    def wait_until_ready(self, timeout_seconds: float = 300.0) -> None:
        """Return once the chosen path can score, or raise the reason why it cannot.

        With `scoring="auto"` it waits for the replica if that can be loaded, and accepts the
        cluster otherwise or at the timeout.
        """
        self._check_open()
        deadline = time.monotonic() + timeout_seconds
        wait_until_ready(
            self._paths, self._bank, self._opening_check, self._get_dimension, timeout_seconds
        )
        self._calibrator.wait_for_outlier_search(deadline - time.monotonic())

    def _get_dimension(self, timeout_seconds: float) -> int:
        """A usable replica makes the cluster unnecessary."""
        replica = self._paths.replica
        if replica and self._paths.has_usable_replica() and (scorer := replica.get_scorer()):
            return self._adopt_dimension(scorer.part_type.dimension)
        self._binding.check_cluster(timeout_seconds)
        return self._fetch_dimension(timeout_seconds)

    def add_approved_patches(self, patches: ArrayLike, *, part_id: str | None = None) -> int:
        """Store one approval batch durably, and return its batch ID. Needs no cluster.

        A batch with a part that is unlike the calibration parts, or one that is approved during a
        shift, is listed in `get_state().unconfirmed_batch_ids` and is not shared. Its rows in the
        bank trace to `part_id`.
        """
        self._check_open()
        model = parts.model if (parts := self._calibrator.parts) else None
        return self._approvals.add_batch(
            patches, validate_part_id(part_id), model, self._monitor.has_shift
        )

    def confirm_batch(self, batch_id: int) -> None:
        """Let the next sync share an unconfirmed batch, once a person has seen its images."""
        self._check_open()
        self._approvals.confirm_batch(batch_id)

    def withdraw_batch(
        self,
        batch_id: int,
        *,
        reason: str = DEFAULT_WITHDRAWAL_REASON,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> list[str]:
        """Remove one approval from the bank and from all later uploads, and nothing else.

        Return the acknowledged contributions with its rows; `wait_until_retracted` accepts each.
        Unsent near copies are quarantined, and sent ones are listed in
        `get_state().suspect_batch_ids`. After UnavailableError, the next sync completes the call.
        """
        self._check_open()
        batch_id = self._reference_set.check_batch_id(batch_id)
        reason = create_message(RetractionRequest, reason=reason).reason
        with self._sync_lock:
            self._check_open()
            try:
                bank = self._get_sync_bank(timeout_seconds)
                return self._synchronizer.withdraw_batch(bank, batch_id, reason)
            finally:
                self._reports.request_report()

    def _get_sync_bank(self, timeout_seconds: float) -> PartTypeClient:
        scorer = SyncScorer(self._paths, self._bank.client, self.part_type)
        return dataclasses.replace(self._get_bank(timeout_seconds), scorer=scorer)

    def sync_contributions(
        self, *, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    ) -> list[Receipt]:
        """Recheck, summarize and send. Return the receipts that are new to this station.

        If the cluster is unavailable for `timeout_seconds`, the summary stays in the outbox for
        the next sync, and `get_state().last_sync_error` gives the cause. An upload that is held
        for review is listed in `get_state().held_uploads`. Other errors are raised.
        """
        self._check_open()  # A forked child may have inherited the lock while it was held.
        with self._sync_lock:
            self._check_open()
            bank = self._get_sync_bank(timeout_seconds)
            receipts = self._synchronizer.sync_contributions(bank, self._paths.get_local_manifest)
            properties = self._database.read_properties()
            if self._synchronizer.last_error is None:
                # An idle line should not restart with a threshold from many versions ago.
                self._calibrator.request_version(properties.checked_version)
                if self._state_reader.has_foreign_uploads():
                    logger.error("another PC contributes as station_id=%r", self.station_id)
                self._reports.request_report()
            return receipts

    def calibrate_threshold(
        self,
        normal_parts: Iterable[ArrayLike],
        false_reject_rate: float = 0.01,
        *,
        exclude_outliers: bool = True,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> Calibration:
        """Set the threshold from normal parts that were never approved into the bank.

        Each item of `normal_parts` holds the patches of one part. At least
        1 / `false_reject_rate` - 1 parts are needed. The station keeps them, and recalibrates in
        the background on each new version. `timeout_seconds` applies to each request.
        Parts that score far above the others, or are unlike them, are set aside and listed in
        `outlier_indices`. Pass `exclude_outliers=False` once a person has found them normal.
        """
        dimension = self._prepare_calibration(timeout_seconds)
        return self._calibrator.calibrate_threshold(
            normal_parts,
            dimension,
            self._min_patch_count,
            false_reject_rate,
            exclude_outliers,
            timeout_seconds,
        )

    def _prepare_calibration(self, timeout_seconds: float) -> int:
        """Return the dimension."""
        self._check_open()
        dimension = self._get_dimension(timeout_seconds)
        floor = self._bank.client.get_floor(self.part_type)
        self._paths.wait_for_known_version(floor[0] if floor else 0, timeout_seconds)
        return dimension

    def export_calibration(self, path: Path | str) -> Calibration:
        """Write the calibration parts, the threshold's cap and the known defects to one file."""
        self._check_open()
        properties = self._database.read_properties()
        return calibration_export.export_to_file(self._directory, properties, Path(path))

    def import_calibration(
        self,
        file: Path | str | IO[bytes],
        *,
        allow_other_station: bool = False,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> Calibration:
        """Continue the calibration of a replaced PC on the current version, and add its defects.

        It must be of this part type and extractor, and unless `allow_other_station`, of this ID.
        """
        dimension = self._prepare_calibration(timeout_seconds)
        with calibration_export.open_export(
            Path(file) if isinstance(file, str) else file
        ) as export:
            properties, imported = self._database.read_properties(), export.header.calibration
            calibration_export.check_origin(export.header, properties, allow_other_station)
            for defect in export.read_defects():  # first, so that no part passes without them
                self._known_defects.import_defect(*defect)
            return self._calibrator.calibrate_threshold(
                export.read_parts(),
                dimension,
                self._min_patch_count,
                imported.false_reject_rate,
                imported.exclude_outliers,
                timeout_seconds,
                imported,
            )

    def inspect_part(
        self,
        patches: ArrayLike,
        *,
        part_id: str | None = None,
        top_count: int | None = None,
        above_threshold_only: bool = False,
        timeout_seconds: float = INSPECTION_TIMEOUT_SECONDS,
    ) -> Verdict:
        """Judge one part. It never raises: any failure gives "not_inspected" and the reason.

        With `top_count`, only that many of the largest distances are computed and the others
        are NaN. The score and the outcome are the same. With `above_threshold_only`, only the
        distances above the threshold are computed, so a part that passes has the score None.
        The verdict is stored in the audit trail, under `part_id`.
        """
        valid_part_id = None
        try:
            self._check_open()
            valid_part_id = validate_part_id(part_id)
            part = convert_to_part(patches, "patches")
            with quote_shape(part.shape, "patches"):
                verdict = self._inspector.inspect_part(
                    part, top_count, above_threshold_only, timeout_seconds
                )
            verdict = self._monitor.check_part(part, verdict)
        except Exception as error:  # The line needs an outcome for every part.
            if not isinstance(error, RefbankError):
                logger.exception("the inspection failed")
            verdict = Verdict(outcome="not_inspected", reason=f"{type(error).__name__}: {error}")
        self._outcomes.add_outcome(verdict.outcome)
        cluster_id = get_cluster_id(self._binding.identity)
        self._audit.add_record(create_record(verdict, valid_part_id, self._clock(), cluster_id))
        return verdict

    def add_known_defect(
        self,
        patches: ArrayLike,
        *,
        defect_id: str,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> None:
        """Register a defective part that fails now. While it would pass, no part passes."""
        self._check_open()
        validate_name(defect_id, "defect_id")
        part = convert_to_part(patches, "patches")
        with quote_shape(part.shape, "patches"):
            verdict = self._inspector.inspect_part(part, None, False, timeout_seconds)
        self._known_defects.add_defect(defect_id, convert_to_rows(part, name="patches"), verdict)

    def override_known_defect(self, defect_id: str) -> None:
        """Let parts pass although this defect would. The override ends once it fails again."""
        self._check_open()
        self._known_defects.set_override(defect_id, True)

    def remove_known_defect(self, defect_id: str) -> None:
        self._check_open()
        self._known_defects.remove_defect(defect_id)

    def list_verdicts(self, part_id: str | None = None, *, limit: int = 100) -> list[VerdictRecord]:
        """Return the stored verdicts of `part_id`, or of all parts, newest first."""
        self._check_open()
        return self._audit.list_records(part_id, limit)

    def _send_report(self, session_id: str) -> ReceivedReport:
        return self._state_reader.send_report(session_id, self._is_closed)

    def get_state(self) -> StationState:
        self._check_open()
        return self._state_reader.read_state()
