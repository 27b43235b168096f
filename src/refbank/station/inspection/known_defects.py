"""Checks each version and threshold against the defects that are registered with the station."""

from __future__ import annotations

import dataclasses
import logging
import threading
from collections.abc import Callable
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from refbank.errors import (
    ConflictError,
    InvalidInputError,
    NotFoundError,
    RefbankError,
)
from refbank.protocol.call_options import Priority
from refbank.protocol.scores import ScoreResult
from refbank.station.calibration.calibrator import Threshold
from refbank.station.inspection.defect_files import DefectFiles, KnownDefect
from refbank.station.part_type_client import PartTypeClient
from refbank.station.results import KnownDefectState, Verdict
from refbank.vectors import Vectors, compute_vectors_digest

MAX_DEFECT_COUNT = 200  # Their samples are then as large as two parts.
_SAMPLE_PATCH_COUNT = 8
_CACHED_VERSION_COUNT = 2  # the replica's current version, and the one that it prepares
_TRACE_TIMEOUT_SECONDS = 1.0

logger = logging.getLogger(__name__)


@dataclasses.dataclass(kw_only=True)
class _Score:
    """Of one defect on one version."""

    lower_bound: float  # the score of its sample
    exact_score: float | None = None  # computed only once the bound is within a threshold
    # The rows that are nearer to its sample than the bank was at its registration.
    new_vector_ids: list[int]
    contribution_ids: list[str] | None = None  # None until those rows have been traced


def _create_score(defect: KnownDefect, result: ScoreResult, start: int) -> _Score:
    rows = slice(start, start + len(defect.sample_distances))
    is_nearer = result.distances[rows] < np.array(defect.sample_distances, np.float32)
    return _Score(
        lower_bound=float(result.distances[rows].max()),
        new_vector_ids=result.vector_ids[rows][is_nearer].tolist(),
    )


def _describe_cause(state: KnownDefectState) -> str:
    if state.is_corrupt:
        return f"the stored defect_id={state.defect_id!r} is corrupt; add it again or remove it"
    cause = (
        f"retract the contributions {', '.join(state.contribution_ids)}"
        if state.contribution_ids
        else "review the recent contributions and the calibration"
    )
    return (
        f"the known defect_id={state.defect_id!r} would pass on version {state.version}; {cause}, "
        "or call override_known_defect"
    )


class KnownDefects:
    """Thread-safe. Its dictionaries are replaced, never mutated, so a verdict needs no lock."""

    def __init__(self, directory: Path, on_change: Callable[[], None]) -> None:
        """`on_change` is called when a defect starts or stops to pass, and after each edit."""
        self._files, self._on_change = DefectFiles(directory), on_change
        self._lock = threading.Lock()
        self._defects: dict[str, KnownDefect | None] = {}  # None if its file is corrupt
        for defect_id in self._files.list_defect_ids():
            stored = self._files.read_defect(defect_id)
            self._defects[defect_id] = stored and stored[0]
        self._scores: dict[str, dict[str, _Score]] = {}  # by the version's and the defect's digest
        self._newest_version, self._passing = 0, dict[str, list[str]]()  # contribution IDs

    def add_defect(self, defect_id: str, patches: Vectors, verdict: Verdict) -> None:
        """`verdict` is that of `patches`, with all distances."""
        digest, distances = compute_vectors_digest(patches), verdict.distances
        with self._lock:
            if not self._is_new(defect_id, digest):
                return
            if verdict.threshold is None or verdict.score is None or distances is None:
                raise InvalidInputError(f"cannot judge defect_id={defect_id!r}: {verdict.reason}")
            if verdict.score <= verdict.threshold:
                raise InvalidInputError(
                    f"defect_id={defect_id!r} already passes: on version {verdict.version}, its "
                    f"score {verdict.score:.6g} is within the threshold {verdict.threshold:.6g}"
                )
            indices = np.argsort(-distances)[:_SAMPLE_PATCH_COUNT]
            indices = indices[distances[indices] > verdict.threshold]
            defect = KnownDefect(
                dimension=patches.shape[1],
                digest=digest,
                sample_data=patches[indices].tobytes(),
                sample_distances=distances[indices].tolist(),
            )
            self._files.write_defect(defect_id, defect, patches)
            self._defects = self._defects | {defect_id: defect}
        self._on_change()

    def import_defect(self, defect_id: str, defect: KnownDefect, patches: Vectors) -> None:
        """Register a defect of another PC, even if it passes now. Its override ends."""
        defect = msgspec.structs.replace(defect, is_overridden=False)
        with self._lock:
            if self._is_new(defect_id, defect.digest):
                self._files.write_defect(defect_id, defect, patches)
                self._defects = self._defects | {defect_id: defect}
        self._on_change()

    def _is_new(self, defect_id: str, digest: str) -> bool:
        """Return False if the defect is registered, and raise if it cannot be."""
        if (stored := self._defects.get(defect_id)) is not None:
            if stored.digest == digest:
                return False
            raise ConflictError(
                f"defect_id={defect_id!r} has other patches; call remove_known_defect first"
            )
        if len(self._defects.keys() - {defect_id}) >= MAX_DEFECT_COUNT:
            raise InvalidInputError(f"a station holds at most {MAX_DEFECT_COUNT} known defects")
        return True

    def _check_exists(self, defect_id: str) -> None:
        if defect_id not in self._defects:
            raise NotFoundError(f"the station has no known defect with defect_id={defect_id!r:.80}")

    def remove_defect(self, defect_id: str) -> None:
        with self._lock:
            self._check_exists(defect_id)
            self._files.delete_defect(defect_id)
            self._defects = {key: d for key, d in self._defects.items() if key != defect_id}
            self._passing = {key: ids for key, ids in self._passing.items() if key != defect_id}
        self._on_change()

    def set_override(self, defect_id: str, is_overridden: bool) -> None:
        with self._lock:
            self._check_exists(defect_id)
            if (stored := self._files.read_defect(defect_id)) is None:
                raise InvalidInputError(f"defect_id={defect_id!r} is corrupt; remove it instead")
            defect = msgspec.structs.replace(stored[0], is_overridden=is_overridden)
            self._files.write_defect(defect_id, defect, stored[1])
            self._defects = self._defects | {defect_id: defect}
        logger.warning("known defect_id=%r has is_overridden=%s", defect_id, is_overridden)
        self._on_change()

    def list_states(self) -> list[KnownDefectState]:
        with self._lock:
            return self._create_states(self._newest_version or None, self._passing)

    def _create_states(
        self, version: int | None, passing: dict[str, list[str]]
    ) -> list[KnownDefectState]:
        return [
            KnownDefectState(
                defect_id=defect_id,
                version=version,
                would_pass=defect_id in passing,
                contribution_ids=passing.get(defect_id, []),
                is_overridden=defect is not None and defect.is_overridden,
                is_corrupt=defect is None,
            )
            for defect_id, defect in sorted(self._defects.items())
        ]

    def _score_samples(
        self, bank: PartTypeClient, version: tuple[int, str], priority: Priority
    ) -> dict[str, _Score]:
        """Return the scores by defect ID, with at most one search for each version."""
        defects = {key: defect for key, defect in self._defects.items() if defect is not None}
        scores = self._scores.get(version[1], {})
        if missing := [defect for defect in defects.values() if defect.digest not in scores]:
            samples = [defect.get_sample() for defect in missing]
            result = bank.score_patches(
                np.concatenate(samples), version=version[0], priority=priority
            )
            starts: NDArray[np.intp] = np.cumsum([0, *map(len, samples[:-1])])
            scores = scores | {
                defect.digest: _create_score(defect, result, start)
                for defect, start in zip(missing, starts, strict=True)
            }
            entries = [*self._scores.items(), (version[1], scores)]
            self._scores = dict(entries[-_CACHED_VERSION_COUNT:])
        return {key: scores[defect.digest] for key, defect in defects.items()}

    def find_passing(
        self, bank: PartTypeClient, version: tuple[int, str], threshold: float, priority: Priority
    ) -> dict[str, _Score]:
        """Return the defects that would pass on `version`, a number and a digest."""
        passing = {}
        for defect_id, score in self._score_samples(bank, version, priority).items():
            if score.lower_bound > threshold:
                continue
            if score.exact_score is None and (stored := self._files.read_defect(defect_id)):
                result = bank.score_patches(
                    stored[1], version=version[0], top_count=1, priority=priority
                )
                score.exact_score = float(np.nanmax(result.distances))
            if score.exact_score is None or score.exact_score <= threshold:
                passing[defect_id] = score
        return passing

    def _trace_rows(self, bank: PartTypeClient, score: _Score, *, is_retry: bool) -> list[str]:
        """A verdict tries only once, so that it does not wait for an unreachable cluster again."""
        if score.contribution_ids is None or (is_retry and not score.contribution_ids):
            score.contribution_ids = []
            try:
                records = [
                    bank.client.trace_vector(
                        bank.part_type, vector_id, timeout_seconds=_TRACE_TIMEOUT_SECONDS
                    )
                    for vector_id in score.new_vector_ids
                ]
                score.contribution_ids = [*{r.receipt.contribution_id: None for r in records}]
            except RefbankError as error:
                logger.warning("cannot trace the rows that cover a known defect: %s", error)
        return score.contribution_ids

    def _check_version(
        self, bank: PartTypeClient, version: tuple[int, str], threshold: float, priority: Priority
    ) -> list[KnownDefectState]:
        passing = {
            defect_id: self._trace_rows(bank, score, is_retry=priority == "background")
            for defect_id, score in self.find_passing(bank, version, threshold, priority).items()
        }
        if version[0] > self._newest_version or passing != self._passing:
            with self._lock:
                has_changed = version[0] >= self._newest_version and passing != self._passing
                if version[0] >= self._newest_version:
                    self._newest_version, self._passing = version[0], passing
            if has_changed:
                logger.warning("on version %d, these known defects pass: %s", version[0], passing)
                self._on_change()
        if not passing and None not in self._defects.values():
            return []
        return [s for s in self._create_states(version[0], passing) if s.blocks_passes()]

    def check_verdict(self, verdict: Verdict, bank: PartTypeClient, digest: str) -> Verdict:
        """Turn a pass into "not_inspected" if a known defect would get the same verdict."""
        if not self._defects or verdict.outcome != "pass":
            return verdict
        assert verdict.version is not None and verdict.threshold is not None
        states = self._check_version(bank, (verdict.version, digest), verdict.threshold, "live")
        if not states:
            return verdict
        reason = _describe_cause(states[0]) + f" ({len(states)} defects in all)" * (len(states) > 1)
        return dataclasses.replace(verdict, outcome="not_inspected", reason=reason)

    def check_newest_version(self, bank: PartTypeClient, threshold: Threshold | None) -> None:
        """Keep the states current on an idle line, and end the overrides that are not needed."""
        defects = {key: defect for key, defect in self._defects.items() if defect is not None}
        if threshold is None or not defects:
            return
        try:
            probe = bank.score_background_patches(next(iter(defects.values())).get_sample()[:1])
            version = probe.version, probe.digest
            value = threshold.compute_value(bank, probe.version, "background")
            self._check_version(bank, version, value, "background")
            # Until a recalibration ends, `value` may be too low.
            if threshold.calibration.version == probe.version:
                passing = self.find_passing(bank, version, value, "background")
                for defect_id, defect in defects.items():
                    if defect.is_overridden and defect_id not in passing:
                        self.set_override(defect_id, False)
        except (RefbankError, OSError) as error:
            logger.info("the next report or verdict checks the known defects: %s", error)
