"""The Station: contributes approved patches to a shared bank, and judges live parts on it."""

from __future__ import annotations

import dataclasses
import functools
import logging
import os
import tempfile
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import AbstractContextManager, suppress
from pathlib import Path
from typing import IO, Concatenate, ParamSpec, Self, TypeVar

from numpy.typing import ArrayLike

from refbank.client.async_client import AsyncClient
from refbank.client.calls.base import create_message
from refbank.client.sync_client import Client
from refbank.errors import (
    InvalidInputError,
    OverloadedError,
    RefbankError,
    UnavailableError,
)
from refbank.images.decoding import ImageSource
from refbank.protocol.audit import StationAttribution
from refbank.protocol.channels import ChannelName
from refbank.protocol.connection import DEFAULT_TIMEOUT_SECONDS
from refbank.protocol.decision_replies import WithdrawnContributionIds
from refbank.protocol.identity import get_cluster_id
from refbank.protocol.ledger import Receipt
from refbank.protocol.limits import validate_name
from refbank.protocol.messages import RetractionRequest
from refbank.protocol.origins import validate_image_url
from refbank.protocol.verdicts import Outcome, VerdictFilter
from refbank.station.audit.listing import VerdictPage
from refbank.station.audit.records import create_record, validate_part_id
from refbank.station.audit.trail import DEFAULT_AUDIT_BUDGET_BYTES
from refbank.station.calibration.calibrator import CALIBRATION_FILE_NAME, CalibrationOptions
from refbank.station.calibration.part_shapes import convert_to_part
from refbank.station.calibration.threshold_rule import Calibration
from refbank.station.components import Components
from refbank.station.image_input import locate_defect
from refbank.station.inspection import calibration_export
from refbank.station.inspection.readiness import wait_until_ready
from refbank.station.inspection.search_modes import SearchMode
from refbank.station.options import (
    StationOptions,
    resolve_thread_count,
    validate_timeout,
)
from refbank.station.replica.status import ScoringMode
from refbank.station.results import StationState, Verdict
from refbank.station.running_calls import RunningCalls, check_not_reentrant, wait_until_unlocked
from refbank.station.sync_status import describe_upload_budget
from refbank.vectors import convert_to_rows, quote_shape

DEFAULT_RETENTION_SECONDS = 30 * 86_400.0
DEFAULT_MAX_THRESHOLD_INCREASE = 0.05
DEFAULT_WITHDRAWAL_REASON = "withdrawn at the station"
INSPECTION_TIMEOUT_SECONDS = 10.0

Part = ArrayLike | ImageSource  # patches, or an image if the part type has an extractor
P = ParamSpec("P")
T = TypeVar("T")

logger = logging.getLogger(__name__)


def _defer_close(
    method: Callable[Concatenate[Station, P], T],
) -> Callable[Concatenate[Station, P], T]:
    """Run a signal handler's `close` after `method`, which may hold a lock that `close` needs."""

    @functools.wraps(method)
    def run_method(self: Station, /, *arguments: P.args, **options: P.kwargs) -> T:
        return self._calls.run_call(lambda: method(self, *arguments, **options))

    return run_method


def _track_call(
    method: Callable[Concatenate[Station, P], T],
) -> Callable[Concatenate[Station, P], T]:
    """Like `_defer_close`, and another thread's `close` waits for `method` too."""

    @functools.wraps(method)
    def run_method(self: Station, /, *arguments: P.args, **options: P.kwargs) -> T:
        return self._calls.run_tracked_call(lambda: method(self, *arguments, **options))

    return run_method


class Station:
    """Contributes approved parts to a shared bank, and judges live parts. See docs/station.md.

    Thread-safe. `inspect_part` shares no lock with a sync or a calibration. In a signal handler,
    call only `close`, which takes effect when the interrupted call ends.
    A forked child must create its own Station. A fork waits for a kernel's compilation, and up to
    10 s for running database calls; if one takes longer, the child cannot create a Station.
    """

    def __init__(
        self,
        client: Client,
        part_type: str,
        *,
        station_id: str,
        state_directory: Path | str,
        extractor_id: str | None = None,
        channel: ChannelName = "stable",
        scoring: ScoringMode = "auto",
        thread_count: int | None = None,
        replica_memory_bytes: int | None = None,
        disk_budget_bytes: int | None = None,
        audit_budget_bytes: int = DEFAULT_AUDIT_BUDGET_BYTES,
        upload_vectors_per_hour: int | None = None,
        retention_seconds: float = DEFAULT_RETENTION_SECONDS,
        min_patch_count: int | None = None,
        max_threshold_increase: float = DEFAULT_MAX_THRESHOLD_INCREASE,
        max_seconds_since_confirmation: float | None = None,
        trust_stored_version: bool = False,
        adopt_cluster_id: str | None = None,
        clock: Callable[[], float] = time.time,
    ) -> None:
        """Open or create the state, also while the cluster is unreachable.

        The credential of `client` must be that of `station_id`, or an administrator's.
        `extractor_id` is required if the part type has one, unless the station takes images. A
        state directory that holds features refuses another ID.
        Verdicts follow `channel`: "stable" has the promoted versions, and "latest" every version. A
        station that is above its channel keeps its version until the channel passes it.
        `scoring` is "local" for a replica of the bank in this process, "cluster" for the nodes, or
        "auto" for the replica whenever this credential and PC can hold it and it is loaded.
        `thread_count` threads search the replica, and as many select a summary; by default one for
        each core, and at most 4.
        `upload_vectors_per_hour` is by default 16,384 for each 800 patches of a part, and at least
        16,384. It refills continuously, up to one hour's worth; other patches wait for a later
        sync.
        `disk_budget_bytes` bounds the approved patches and the outbox. By default it is 16 GiB for
        each 819 kB of a part, within half of the free disk space, and at least 16 GiB. Beyond it,
        the oldest patches that a sync has sent or found covered are evicted. Both defaults follow
        the median size of the last 15 approved parts.
        `audit_budget_bytes` bounds the stored verdicts, of which the oldest are evicted.
        The replica keeps its rows in memory if they fit the available memory and
        `replica_memory_bytes`, and otherwise reads them from the disk. Its codes always stay, so 1
        means only the codes. If most parts then take over 50 ms, it adds an int8 copy of the rows,
        if that fits.
        `retention_seconds` is how long a listed contribution can be resent to a restored cluster,
        within a quarter of the disk budget.
        A part with fewer than `min_patch_count` patches never passes; the default is the patch
        count of the smallest accepted calibration part. Neither does one with over 1.5 times the
        patches of the largest.
        A recalibration in the background raises the threshold by at most `max_threshold_increase`,
        as a share of its lowest value since `calibrate_threshold`.
        No part passes on a version whose last confirmation as current is unknown or older than
        `max_seconds_since_confirmation`, which should be 60 or more. It is unknown after a reboot,
        and outside Linux after any restart. By default, an outage never stops a running line; set
        it where a missed removal costs more than a stop (journal/station-replicas.md).
        The station judges no part until a node has named the current version, since its disk could
        be an old one. With `trust_stored_version`, it judges on its replica if no node answers,
        unless a verdict has named a newer version. Set that only if the PC is never restored from
        an image (journal/station-opening.md).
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
        options = StationOptions(
            part_type=self.part_type,
            station_id=self.station_id,
            extractor_id=extractor_id,
            channel=channel,
            scoring=scoring,
            thread_count=resolve_thread_count(thread_count),
            replica_memory_bytes=replica_memory_bytes,
            disk_budget_bytes=disk_budget_bytes,
            audit_budget_bytes=audit_budget_bytes,
            upload_vectors_per_hour=upload_vectors_per_hour,
            retention_seconds=retention_seconds,
            min_patch_count=min_patch_count,
            max_threshold_increase=max_threshold_increase,
            max_seconds_since_confirmation=max_seconds_since_confirmation,
            trust_stored_version=trust_stored_version,
            adopt_cluster_id=adopt_cluster_id,
        )
        client.check_station_right(station_id)  # Otherwise the status could never show it.
        self._clock, self._sync_lock = clock, threading.RLock()
        self._process_id, self._calls = os.getpid(), RunningCalls()
        self._components = Components(client, Path(state_directory).absolute(), options, clock)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Wait for running calls, then release the state directory. The client stays open."""
        if os.getpid() != self._process_id:  # The parent process still uses the state.
            return
        if not self._calls.defer_callback(self.close):  # A signal handler may interrupt a call.
            self._release_components()

    @_defer_close
    def _release_components(self) -> None:
        self._components.mark_closed()
        self._calls.wait_for_calls()
        with self._sync_lock:
            self._components.close()

    def _check_open(self) -> None:
        if os.getpid() != self._process_id:
            raise InvalidInputError("this Station belongs to a parent process; create a new one")
        if self._components.is_closed:
            raise InvalidInputError("this Station is closed")

    def _check_writable(self) -> None:
        self._check_open()
        self._components.database.check_not_reentrant()

    @_defer_close
    def wait_until_ready(self, timeout_seconds: float = 300.0) -> None:
        """Return once the chosen path can score, or raise the reason why it cannot.

        With `scoring="auto"` it waits for the replica if that can be loaded, and accepts the
        cluster otherwise or at the timeout.
        """
        components = self._components
        self._check_open()
        deadline = time.monotonic() + timeout_seconds
        wait_until_ready(
            components.paths,
            components.bank,
            components.opening_check,
            components.removals,
            components.get_dimension,
            timeout_seconds,
        )
        if components.images.is_expected:
            components.images.wait_for_extractor(max(deadline - time.monotonic(), 0.0))
        components.calibrator.wait_for_outlier_search(deadline - time.monotonic())

    @_defer_close
    def add_approved_patches(
        self,
        patches: Part,
        *,
        part_id: str | None = None,
        operator: str | None = None,
        image_url: str | None = None,
        deduplicate: bool = False,
    ) -> int:
        """Store one approval batch durably, and return its batch ID. Needs no cluster.

        A batch is listed in `get_state().unconfirmed_batch_ids` and is not shared if it has a part
        that is unlike the calibration parts, is approved during a shift, or repeats the patches of
        a withdrawn batch. The first calibration also lists the earlier parts that are unlike it.
        Its rows in the bank trace to `part_id`, `operator` and `image_url`, an http or https link.
        With `deduplicate`, a repeated call returns the first one's batch ID, unless that batch has
        been evicted, withdrawn or quarantined. It is off because callers may expect a new ID; pass
        it if you retry the call (journal/bugs/repeated-approval-stored-twice.md).
        Batch IDs increase, and are below 2**53. Raises OverloadedError if patches that await a sync
        fill `disk_budget_bytes`.
        """
        components = self._components
        self._check_writable()
        patches, image = components.images.convert_part(patches, DEFAULT_TIMEOUT_SECONDS)
        model = parts.model if (parts := components.calibrator.parts) else None
        try:
            batch_id = components.database.run_interruptible(
                components.approvals.add_batch,
                patches,
                image and image.measures,
                validate_part_id(part_id),
                model,
                components.monitor.has_shift,
                deduplicate,
                create_message(StationAttribution, operator=operator).operator,
                validate_image_url(image_url),
            )
        except OverloadedError as error:
            components.sync_monitor.record_approval(error)
            raise
        components.sync_monitor.record_approval(None)
        return batch_id

    @_defer_close
    def confirm_batch(self, batch_id: int) -> None:
        """Let the next sync share an unconfirmed batch, once a person has seen its images."""
        self._check_writable()
        components = self._components
        components.database.run_interruptible(components.approvals.confirm_batch, batch_id)

    @_defer_close
    def withdraw_batch(
        self,
        batch_id: int,
        *,
        reason: str = DEFAULT_WITHDRAWAL_REASON,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> WithdrawnContributionIds:
        """Remove one approval from the bank and from all later uploads, and nothing else.

        Return the acknowledged contributions with its rows; `wait_until_retracted` accepts each.
        The list's `is_backed_up` says whether a backup of the cluster has the withdrawal.
        Unsent near copies are quarantined, and sent ones are listed in
        `get_state().suspect_batch_ids`. After UnavailableError, the station passes no part because
        of those rows, and keeps sending the withdrawal. After NotRecordedError, repeat the call.
        A batch with over 100,000 uploaded rows is refused; retract its contributions instead. The
        batch ID of a replaced PC raises NotFoundError; use `Client.withdraw_approval`.
        """
        components = self._components
        self._check_writable()
        check_not_reentrant(self._sync_lock)
        reason = create_message(RetractionRequest, reason=reason).reason
        if not wait_until_unlocked(self._sync_lock, 0.0):
            self._withdraw_beside_sync(batch_id, reason, validate_timeout(timeout_seconds))
        with self._sync_lock:
            self._check_open()
            try:
                bank = components.get_sync_bank(validate_timeout(timeout_seconds))
                contribution_ids = components.database.run_interruptible(
                    components.synchronizer.withdraw_batch, bank, batch_id, reason
                )
            finally:
                components.reports.request_report()
        return WithdrawnContributionIds(contribution_ids, bank.wait_until_backed_up())

    def _withdraw_beside_sync(self, batch_id: int, reason: str, timeout_seconds: float) -> None:
        """Start the withdrawal at once, and wait for the running sync."""

        def start_withdrawal() -> None:
            self._check_open()
            components = self._components
            components.database.run_interruptible(
                components.synchronizer.start_withdrawal, components.bank, batch_id, reason
            )

        self._calls.run_tracked_call(start_withdrawal)
        if not wait_until_unlocked(self._sync_lock, timeout_seconds):
            raise UnavailableError(
                f"the withdrawal of batch_id={batch_id} has started, and the next sync completes "
                f"it; a sync is still running after timeout_seconds={timeout_seconds:g}"
            )

    @_defer_close
    def sync_contributions(
        self, *, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    ) -> list[Receipt]:
        """Register the known defects, then summarize and send. Return the receipts that are new.

        If the cluster is unavailable for `timeout_seconds`, the summary stays in the outbox for
        the next sync, and `get_state().last_sync_error` gives the cause. An upload that is held
        for review is listed in `get_state().held_uploads`. Other errors are raised.
        If patches wait because `upload_vectors_per_hour` is used up, `get_state().budget_notice`
        and the log say so.
        """
        components = self._components
        self._check_writable()  # A forked child may have inherited the lock while it was held.
        check_not_reentrant(self._sync_lock)
        with self._sync_lock:
            self._check_open()
            bank = components.get_sync_bank(validate_timeout(timeout_seconds))
            synchronizer = components.synchronizer
            self._check_earlier_batches()
            try:
                receipts = components.database.run_interruptible(
                    synchronizer.sync_contributions,
                    bank,
                    components.paths.get_local_manifest,
                    components.registrar.sync_defects,
                )
            except Exception as error:
                components.sync_monitor.record_sync(error, None)
                raise
            properties = components.database.read_properties()
            budget_notice = describe_upload_budget(
                components.reference_set.count_patches()[1],
                properties.spent_vector_count,
                components.budgets.compute_upload_vectors_per_hour(),
            )
            failure = synchronizer.last_error or components.registrar.refusal
            components.sync_monitor.record_sync(failure, budget_notice)
            if synchronizer.last_error is None:
                # An idle line should not restart with a threshold from many versions ago.
                components.request_recalibration(properties.checked_version)
                if components.state_reader.has_foreign_uploads():
                    logger.error("another PC contributes as station_id=%r", self.station_id)
                components.reports.request_report()
            return receipts

    @_defer_close
    def calibrate_threshold(
        self,
        normal_parts: Iterable[Part],
        false_reject_rate: float = 0.01,
        *,
        exclude_outliers: bool = True,
        allow_young_bank: bool = False,
        operator: str | None = None,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> Calibration:
        """Set the threshold from normal parts that were never approved into the bank.

        Each item of `normal_parts` is one part. At least 1 / `false_reject_rate` - 1 parts are
        needed. The station keeps them, and recalibrates in the background on each new version.
        `timeout_seconds` applies to each request.
        The next sync adds the calibration to the cluster's audit log, with `operator`.

        With n parts and no outlier, the threshold is the floor(`false_reject_rate` * (n + 1))-th
        largest of their scores, so on average at most that share of similar parts fails. One time
        in twenty, a target of 1% gives over 3% with 99 parts, and over 1.6% with 999.

        Parts that score far above the others, are unlike them or have a very different patch count
        are set aside and listed in `outlier_indices`. On a mature bank that adds about one point to
        the rate; `expected_reject_rate` has the estimate. Pass `exclude_outliers=False` only once a
        person has found them normal: every defect that scores below the highest part then passes.

        A young bank raises InvalidInputError, since the threshold would pass defects. It lacks
        patches of about a fifth of the parts, or covers them far worse than they cover each other.
        Blank parts that would set the threshold, and copies of one or two images, raise it too.
        With `allow_young_bank=True` the call succeeds, and `has_young_bank` is true until the bank
        has grown; the threshold recovers with it. Pass it only for a trial on which no real part
        depends (journal/bugs/young-bank-calibration.md).
        """
        attribution = create_message(StationAttribution, operator=operator)
        options = create_message(
            CalibrationOptions,
            false_reject_rate=false_reject_rate,
            exclude_outliers=exclude_outliers,
            allow_young_bank=allow_young_bank,
            timeout_seconds=validate_timeout(timeout_seconds),
        )
        dimension = self._prepare_calibration(options.timeout_seconds)
        parts = self._components.images.convert_parts(normal_parts, options.timeout_seconds)

        record_decision = functools.partial(self._record_calibration, attribution, "")
        calibration = self._components.calibrator.calibrate_threshold(
            parts, dimension, self._components.options.min_patch_count, options, record_decision
        )
        self._check_earlier_batches()
        return calibration

    def _record_calibration(
        self, attribution: StationAttribution, note: str, calibration: Calibration
    ) -> AbstractContextManager[None]:
        description = (
            f"threshold={calibration.threshold:.6g} on version={calibration.version}{note}"
        )
        components = self._components
        return components.registrar.decisions.record_decision(
            "calibration", description, attribution, components.directory / CALIBRATION_FILE_NAME
        )

    def _check_earlier_batches(self) -> None:
        components = self._components
        if (parts := components.calibrator.parts) is not None:
            with suppress(RefbankError):  # The next sync repeats it, and reports a disk's error.
                components.database.check_not_reentrant()
                components.database.run_interruptible(
                    components.approvals.check_earlier_batches, parts.model
                )

    def _prepare_calibration(self, timeout_seconds: float) -> int:
        """Return the dimension."""
        components = self._components
        self._check_open()
        components.calibrator.check_not_reentrant()
        dimension = components.get_dimension(timeout_seconds)
        floor = components.bank.client.get_floor(self.part_type, components.bank.channel)
        components.paths.wait_for_known_version(floor[0] if floor else 0, timeout_seconds)
        return dimension

    @_defer_close
    def export_calibration(self, path: Path | str) -> Calibration:
        """Write the calibration parts, the threshold's cap and the known defects to one file."""
        self._check_open()
        properties = self._components.database.read_properties()
        return calibration_export.export_to_file(self._components.directory, properties, Path(path))

    @_defer_close
    def import_calibration(
        self,
        file: Path | str | IO[bytes],
        *,
        allow_other_station: bool = False,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> Calibration:
        """Continue the calibration of a replaced PC on the current version, and add its defects.

        It must be of this part type and extractor, and unless `allow_other_station`, of this ID.
        It replays each later removal to find the threshold cap, so an old export of a large bank is
        slow.
        """
        timeout_seconds = validate_timeout(timeout_seconds)
        if allow_other_station not in (False, True):  # The text "false" would be true.
            raise InvalidInputError(
                f"allow_other_station={allow_other_station!r:.80}; expected True or False"
            )
        return self._import_file(file, allow_other_station, timeout_seconds, may_replace=True)

    def _import_file(
        self,
        file: Path | str | IO[bytes],
        allow_other_station: bool,
        timeout_seconds: float,
        *,
        may_replace: bool,
    ) -> Calibration:
        components = self._components
        dimension = self._prepare_calibration(timeout_seconds)
        with calibration_export.open_export(
            Path(file) if isinstance(file, str) else file
        ) as export:
            properties, imported = components.database.read_properties(), export.header.calibration
            calibration_export.check_origin(export.header, properties, allow_other_station)

            def import_defects() -> None:
                self._check_open()
                for defect in export.read_defects():
                    components.known_defects.import_defect(*defect)

            self._calls.run_tracked_call(import_defects)  # first: no part may pass without them
            cluster_bank = dataclasses.replace(
                components.bank,
                scorer=components.paths.cluster_scorer,
                timeout_seconds=timeout_seconds,
            )
            note = f", imported from station_id={export.header.station_id},"
            calibration = components.calibrator.import_calibration(
                export.read_parts(),
                dimension,
                imported,
                cluster_bank,
                may_replace=may_replace,
                record_decision=functools.partial(
                    self._record_calibration, StationAttribution(), note
                ),
            )
        self._check_earlier_batches()
        return calibration

    @_defer_close
    def share_calibration(self, *, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> None:
        """Store the current calibration in the cluster, for `copy_calibration` at new stations.

        A part type shares up to 16 calibrations of 256 MiB; `Client.unshare_calibration` deletes
        one.
        """
        components, timeout_seconds = self._components, validate_timeout(timeout_seconds)
        self._check_open()
        properties = components.database.read_properties()
        export = calibration_export.create_shared_export(components.directory, properties)
        components.binding.check_cluster(timeout_seconds)
        components.bank.client.share_calibration(
            self.part_type,
            self.station_id,
            export,
            part_type_id=components.bank.part_type_id,
            timeout_seconds=timeout_seconds,
        )

    @_defer_close
    def copy_calibration(
        self, station_id: str, *, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    ) -> Calibration:
        """Take a first calibration from `station_id`, which has called `share_calibration`.

        It is valid only for the same view, lens and lighting. The known defects are not copied.
        The credential must have the right to replicate.
        """
        components, timeout_seconds = self._components, validate_timeout(timeout_seconds)
        self._check_open()
        components.calibrator.check_uncalibrated()
        with tempfile.TemporaryFile(dir=components.directory) as file:
            components.bank.client.download_calibration(
                self.part_type, station_id, file.write, timeout_seconds=timeout_seconds
            )
            return self._import_file(file, True, timeout_seconds, may_replace=False)

    @_track_call
    def inspect_part(
        self,
        patches: Part,
        *,
        part_id: str | None = None,
        top_count: int | None = None,
        above_threshold_only: bool = False,
        exact_above_share: float | None = None,
        include_heat_map: bool = False,
        timeout_seconds: float = INSPECTION_TIMEOUT_SECONDS,
    ) -> Verdict:
        """Judge one part. It never raises: any failure gives "not_inspected" and the reason.

        With `top_count`, only that many of the largest distances are computed and the others are
        NaN. The score and the outcome are the same. With `above_threshold_only`, only the distances
        above the threshold are computed, so a part that passes has the score None.
        With `exact_above_share`, such as 0.7, the score and the distances above that share of the
        threshold are exact. `is_upper_bound` flags the others: they are at most that share, vary
        between calls, and their `vector_ids` need not be the nearest rows.
        These modes are several times as fast on real features, and off because they omit distances.
        Use one if the cycle time is short and no full map is needed (journal/station-latency.md).
        For an image, `include_heat_map` lays the distances over it.
        The verdict is stored under `part_id`. While the disk fails or hangs, verdicts wait in
        memory, no part waits over 50 ms for that, and `get_state().audit_error` gives the cause.
        """
        components = self._components
        valid_part_id, part = None, None
        try:
            self._check_open()
            valid_part_id = validate_part_id(part_id)
            mode = SearchMode(top_count, above_threshold_only, exact_above_share)
            deadline = time.monotonic() + validate_timeout(timeout_seconds)
            patches, image = components.images.convert_part(patches, timeout_seconds, is_live=True)
            if image is not None:
                timeout_seconds = max(deadline - time.monotonic(), 0.0)
            part = convert_to_part(patches, "patches")
            with quote_shape(part.shape, "patches"):
                verdict = components.inspector.inspect_part(
                    part, mode, validate_timeout(timeout_seconds)
                )
            verdict = components.monitor.check_part(part, image and image.measures, verdict)
            if image is not None:
                verdict = locate_defect(verdict, image, include_heat_map)
        except Exception as error:  # The line needs an outcome for every part.
            if not isinstance(error, RefbankError):
                logger.exception("the inspection failed")
            verdict = Verdict(outcome="not_inspected", reason=f"{type(error).__name__}: {error}")
        if components.outcomes.add_verdict(verdict):
            components.reports.request_report()
        cluster_id = get_cluster_id(components.binding.identity)
        components.audit.add_record(
            create_record(verdict, valid_part_id, self._clock(), cluster_id, part)
        )
        return verdict

    @_track_call
    def add_known_defect(
        self,
        patches: Part,
        *,
        defect_id: str,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> None:
        """Keep a defective part that fails now. While it would pass, no part passes.

        The call registers it with the cluster, so that no version on which it would pass becomes
        `stable`. After an outage, the station does that once it connects. An override of it ends.
        If its file is later missing or corrupt, no part passes until it is added again or removed.
        """
        components, timeout_seconds = self._components, validate_timeout(timeout_seconds)
        self._check_open()
        defect_id = validate_name(defect_id, "defect_id")
        patches, _ = components.images.convert_part(patches, timeout_seconds)
        part = convert_to_part(patches, "patches")
        with quote_shape(part.shape, "patches"):
            verdict = components.inspector.inspect_part(part, SearchMode(), timeout_seconds)
        rows = convert_to_rows(part, name="patches")
        components.known_defects.add_defect(defect_id, rows, verdict)
        components.register_new_defects(timeout_seconds)

    @_track_call
    def override_known_defect(
        self, defect_id: str, *, operator: str | None = None, reason: str | None = None
    ) -> None:
        """Let parts pass although this defect would. The override ends once it fails again.

        The next sync ends its registration, and adds the override to the cluster's audit log.
        """
        self._check_open()
        attribution = create_message(StationAttribution, operator=operator, reason=reason)
        components, description = self._components, f"defect_id={defect_id}"
        path, decisions = (
            components.known_defects.get_path(defect_id),
            components.registrar.decisions,
        )
        with decisions.record_decision("override", description, attribution, path):
            components.known_defects.override_defect(defect_id, components.bank)

    @_track_call
    def remove_known_defect(
        self, defect_id: str, *, operator: str | None = None, reason: str | None = None
    ) -> None:
        """Forget a known defect.

        The next sync ends its registration, and adds the removal to the cluster's audit log.
        """
        self._check_open()
        attribution = create_message(StationAttribution, operator=operator, reason=reason)
        decisions, description = self._components.registrar.decisions, f"defect_id={defect_id}"
        path = self._components.known_defects.get_path(defect_id)
        with decisions.record_decision("defect_removal", description, attribution, path):
            self._components.known_defects.remove_defect(defect_id)

    @_defer_close
    def list_verdicts(
        self,
        part_id: str | None = None,
        *,
        since: float | None = None,
        until: float | None = None,
        outcome: Outcome | None = None,
        version: int | None = None,
        limit: int = 100,
        cursor: int | None = None,
    ) -> VerdictPage:
        """Return the stored verdicts that match all filters, newest first. `until` is exclusive.

        If there are more than `limit`, pass the list's `next_cursor` as `cursor` for the next ones.
        """
        self._check_open()
        selection = create_message(
            VerdictFilter,
            part_id=validate_part_id(part_id),
            since=since,
            until=until,
            outcome=outcome,
            version=version,
        )
        return self._components.audit.list_records(selection, limit, cursor)

    @_defer_close
    def get_state(self) -> StationState:
        """Return what the station holds, and why it waits or refuses parts. Needs no cluster."""
        self._check_open()
        return self._components.database.run_interruptible(self._components.state_reader.read_state)
