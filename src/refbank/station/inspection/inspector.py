"""Turns a part into a verdict: one score, one threshold and one floor, on either scoring path."""

from __future__ import annotations

import contextlib
import dataclasses
import functools
import time
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from refbank.errors import RefbankError, UnavailableError
from refbank.protocol.call_options import CallOptions
from refbank.protocol.manifests import Manifest
from refbank.protocol.scores import ScoreResult
from refbank.scoring.local_scorer import LocalScorer
from refbank.scoring.scorer import BankScorer
from refbank.station.calibration.calibrator import Calibrator, Threshold
from refbank.station.calibration.part_model import PartModel
from refbank.station.calibration.part_shapes import check_grid_width
from refbank.station.cluster_binding import ClusterBinding
from refbank.station.contributions.pending_withdrawals import PendingWithdrawals
from refbank.station.disk_worker import StalledDiskError
from refbank.station.floor import VersionFloor
from refbank.station.head_tracker import HeadTracker
from refbank.station.inspection.freshness import check_freshness
from refbank.station.inspection.known_defects import KnownDefects
from refbank.station.inspection.opening_check import OPEN_TIMEOUT_SECONDS, OpeningCheck
from refbank.station.inspection.removal_guard import ListedCopies, check_removed_rows
from refbank.station.inspection.removal_tracker import RemovalTracker
from refbank.station.inspection.scoring_paths import ScoringPaths
from refbank.station.inspection.search_modes import SearchMode, score_part
from refbank.station.part_type_client import PartTypeClient
from refbank.station.replica.status import ScoringPath
from refbank.station.results import Verdict
from refbank.system.clock import read_uptime_seconds

# How long a new version waits for the station to store its retractions.
_VERDICT_ADOPTION_SECONDS, _REPLICA_ADOPTION_SECONDS = 0.25, 1.0
_BATCH_HINT = ", unless normal_parts held batches of parts; then calibrate on single parts"


@dataclasses.dataclass(frozen=True, kw_only=True)
class Inspector:
    """Thread-safe. It is also the replica's `VersionListener`."""

    bank: PartTypeClient
    paths: ScoringPaths
    floor: VersionFloor
    binding: ClusterBinding
    opening_check: OpeningCheck
    heads: HeadTracker
    removals: RemovalTracker
    withdrawals: PendingWithdrawals
    calibrator: Calibrator
    known_defects: KnownDefects
    min_patch_count: int | None
    request_report: Callable[[], None]
    max_seconds_since_confirmation: float | None = None

    def inspect_part(self, part: NDArray[Any], mode: SearchMode, timeout_seconds: float) -> Verdict:
        def judge_on_path(
            path: ScoringPath, scorer: BankScorer[ScoreResult], options: CallOptions
        ) -> Verdict:
            bank = dataclasses.replace(self.bank, scorer=scorer)
            while True:
                judgment = self._judge_part(path, bank, part, mode, options)
                if judgment is None:
                    continue
                verdict, result = judgment
                if self.floor.advance_version(
                    result.version, result.digest, options.timeout_seconds
                ):
                    return verdict

        options, client = CallOptions("live", time.monotonic() + timeout_seconds), self.bank.client
        try:
            self.opening_check.require_completion(timeout_seconds)
            try:
                return self.paths.run_on_paths(judge_on_path, options)
            except UnavailableError:
                if not self.opening_check.drop_head_in_outage(options.timeout_seconds or 0.0):
                    raise
                return self.paths.run_on_paths(judge_on_path, options)
        except RefbankError:
            # A rebuilt cluster lacks the floor's version or the part type; name the real cause.
            if self.binding.identity and (observed := client.get_cluster_identity()):
                with contextlib.suppress(StalledDiskError):  # The timeout may have expired.
                    self.binding.check_identity(observed, options.timeout_seconds)
            raise

    def _guard_pass(
        self,
        verdict: Verdict,
        result: ScoreResult,
        path: ScoringPath,
        bank: PartTypeClient,
        part: NDArray[Any],
        options: CallOptions,
    ) -> Verdict:
        """Refuse a pass that depends on a removed row, or may do so."""
        version, removals = result.version, self.removals
        position = removals.observe_result(result) if path == "cluster" else None
        wait_seconds = (options.timeout_seconds or 0.0) / 2
        if reason := removals.describe_missing_list(version, wait_seconds, position):
            return dataclasses.replace(verdict, outcome="not_inspected", reason=reason)
        try:
            self.withdrawals.guard_version(
                bank, version, result.digest, self.calibrator.parts, options
            )
        except UnavailableError as error:
            reason = f"cannot find the rows that this station has withdrawn: {error}"
            return dataclasses.replace(verdict, outcome="not_inspected", reason=reason)
        if not (removed_ids := removals.get_guarded_ids()):
            return verdict
        if path == "local":
            may_hold = functools.partial(self.paths.may_hold_removed_rows, version)
        else:
            may_hold = functools.partial(removals.may_hold_removed_rows, version, result.digest)
        copies = ListedCopies(removals.get_copy_ids(), self.calibrator.parts)
        return check_removed_rows(verdict, part, removed_ids, bank, options, may_hold, copies)

    def _judge_part(
        self,
        path: ScoringPath,
        bank: PartTypeClient,
        part: NDArray[Any],
        mode: SearchMode,
        options: CallOptions,
    ) -> tuple[Verdict, ScoreResult] | None:
        """Return None if the threshold became outdated in the meantime."""
        if path == "local" and (observed := bank.client.get_cluster_identity()) is not None:
            # A restore makes the replica unusable.
            self.binding.check_identity(observed, options.timeout_seconds)
        threshold = self.calibrator.threshold  # read once, since a recalibration replaces it
        result, is_upper_bound = score_part(bank, part, mode, threshold, options)
        if path == "cluster":
            self.binding.check_identity(bank.client.get_cluster_identity(), options.timeout_seconds)
            wait_seconds = min(_VERDICT_ADOPTION_SECONDS, (options.timeout_seconds or 0.0) / 2)
            self.heads.adopt_version(result.version, wait_seconds)
            if (max_seconds := self.max_seconds_since_confirmation) is not None:
                age_seconds = self._measure_confirmation_age(path, result)
                if age_seconds is None or age_seconds > max_seconds:
                    wait_seconds = (options.timeout_seconds or 0.0) / 2
                    bank.client.wait_for_confirmation(bank.part_type, wait_seconds)
        verdict = Verdict(
            outcome="not_inspected",
            reason="the station has no calibration; call calibrate_threshold",
            score=None if np.isnan(score := np.fmax.reduce(result.distances)) else float(score),
            version=result.version,
            distances=result.distances,
            vector_ids=result.vector_ids,
            is_upper_bound=is_upper_bound,
            scoring=path,
            seconds_since_confirmation=self._measure_confirmation_age(path, result),
        )
        if threshold is not None:
            verdict = self._apply_threshold(
                verdict, threshold, bank.limit_timeout(options), part.shape
            )
            if verdict.outcome == "pass" and threshold.may_include_outliers:
                self.calibrator.wait_for_outlier_search(options.timeout_seconds or 0.0)
                return None
            verdict = self.known_defects.check_verdict(
                verdict, bank.limit_timeout(options), result.digest
            )
        if verdict.outcome == "pass":
            # The guard may need this station's own presentation of its copies.
            self.heads.wait_for_epoch_checks(result, path == "local", options.timeout_seconds or 0)
            # The guard is next, because the poll that it waits for can reveal a recovery.
            verdict = self._guard_pass(verdict, result, path, bank, part, options)
            if divergence := self.heads.describe_divergence(
                result, path == "local", options.timeout_seconds or 0.0
            ):
                verdict = dataclasses.replace(verdict, outcome="not_inspected", reason=divergence)
        verdict = check_freshness(
            verdict, self.paths.get_status(), time.monotonic(), self.max_seconds_since_confirmation
        )
        return verdict, result

    def _measure_confirmation_age(self, path: ScoringPath, result: ScoreResult) -> float | None:
        if path == "local" and self.paths.replica is not None:
            confirmed_at = self.paths.replica.get_confirmation_time(result.digest)
        else:
            client = self.bank.client
            confirmed_at = client.get_confirmation_time(
                self.bank.part_type, result.version, self.bank.channel
            )
        return None if confirmed_at is None else read_uptime_seconds() - confirmed_at

    def _apply_threshold(
        self, verdict: Verdict, threshold: Threshold, bank: PartTypeClient, shape: tuple[int, ...]
    ) -> Verdict:
        score, version, distances = verdict.score, verdict.version, verdict.distances
        assert version is not None and distances is not None
        self.calibrator.request_version(version)
        was_capped = threshold.needs_recalibration
        value = threshold.compute_value(bank, version)
        if threshold.needs_recalibration != was_capped:
            self.request_report()
        verdict = dataclasses.replace(
            verdict,
            outcome="pass" if score is None or score <= value else "fail",
            reason=None,
            threshold=value,
            calibration_version=threshold.calibration.version,
            needs_recalibration=threshold.needs_recalibration,
        )
        model = threshold.model
        check_grid_width(shape, model.min_patch_count, model.max_patch_count, "patches")
        # A missing patch may hold a defect, but cannot lower the score: a "fail" stands.
        if verdict.outcome == "pass" and (reason := self._check_patch_count(len(distances), model)):
            return dataclasses.replace(verdict, outcome="not_inspected", reason=reason)
        return verdict

    def _check_patch_count(self, patch_count: int, model: PartModel) -> str | None:
        """Return why an array of `patch_count` patches is not one whole part, if so."""
        if patch_count < (min_patch_count := self.min_patch_count or model.min_patch_count):
            return (
                f"the part is incomplete: patches has {patch_count} rows; expected at least "
                f"min_patch_count={min_patch_count}"
            ) + _BATCH_HINT * (min_patch_count % patch_count == 0)
        if patch_count > model.patch_count_limit:
            return (
                f"patches has {patch_count} rows, but the largest calibration part has "
                f"{model.max_patch_count}; expected one part, not a batch, and whole parts as the "
                "items of normal_parts"
            )
        return None

    def prepare_version(self, scorer: LocalScorer, manifest: Manifest) -> None:
        """Compute the threshold, fill the search's caches and store the floor ahead of time."""
        # The station's own extractor is checked in each verdict, which can report a mismatch.
        extractor_id = scorer.part_type.extractor_id
        bank = dataclasses.replace(self.bank, scorer=scorer, extractor_id=extractor_id)
        if manifest.row_count > 0:
            with contextlib.suppress(UnavailableError):  # After a timeout, a verdict does this.
                bank.score_background_patches(
                    np.zeros((1, manifest.dimension), np.float32), manifest.version
                )
                scorer.holds_removed_rows(manifest.version)
                if (threshold := self.calibrator.threshold) is not None:
                    value = threshold.compute_value(bank, manifest.version, "background")
                    version = manifest.version, manifest.digest
                    self.known_defects.find_passing(bank, version, value, "background")
        self.heads.adopt_version(
            manifest.version, _REPLICA_ADOPTION_SECONDS, manifest.previous_digest
        )
        self.floor.store_ahead(manifest.version, manifest.digest)

    def get_floor(self) -> tuple[int, str]:
        return max(filter(None, [(0, ""), self.floor.value, self.floor.stored_value]))

    def has_version(self, version: int, digest: str) -> bool:
        bank = dataclasses.replace(self.bank, timeout_seconds=OPEN_TIMEOUT_SECONDS)
        return bank.has_version(version, digest)

    def announce_version(self, version: int) -> None:
        self.calibrator.request_version(version)
        self.request_report()
