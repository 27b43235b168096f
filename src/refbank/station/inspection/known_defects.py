"""Checks each version and threshold against the defects that are registered with the station."""

from __future__ import annotations

import contextlib
import dataclasses
import functools
import logging
import math
import threading
import time
from collections.abc import Callable, Mapping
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
from refbank.protocol.evaluation import MAX_DEFECT_PATCH_COUNT, MAX_STATION_DEFECT_COUNT
from refbank.protocol.scores import ScoreResult
from refbank.station.calibration.calibrator import Calibrator
from refbank.station.disk_worker import DiskWorker
from refbank.station.inspection.defect_covers import CoverTracer, find_cover, find_nearest_rows
from refbank.station.inspection.defect_files import Cover, DefectFiles, KnownDefect, remove_override
from refbank.station.part_type_client import PartTypeClient
from refbank.station.results import KnownDefectState, Verdict
from refbank.vectors import Vectors, compute_vectors_digest

MAX_DEFECT_COUNT = MAX_STATION_DEFECT_COUNT  # Their samples are then as large as two parts.
_SAMPLE_PATCH_COUNT = 8
_CHANNEL_TIMEOUT_SECONDS = 3.0
_CACHED_VERSION_COUNT = 2  # the replica's current version, and the one that it prepares

logger = logging.getLogger(__name__)


@dataclasses.dataclass(kw_only=True)
class _Score:
    """Of one defect on one version."""

    sample_result: ScoreResult
    lower_bound: float  # the score of its sample
    exact_score: float | None = None  # computed only once the bound is within a threshold


def _create_score(defect: KnownDefect, result: ScoreResult, start: int) -> _Score:
    rows = slice(start, start + len(defect.sample_distances))
    distances, vector_ids = result.distances[rows], result.vector_ids[rows]
    return _Score(
        sample_result=ScoreResult(result.version, result.digest, distances, vector_ids),
        lower_bound=float(distances.max()),
    )


def _get_score_key(defect: KnownDefect) -> tuple[str, bytes]:
    """Two registrations of the same patches can have different samples."""
    return defect.digest, defect.sample_data


def _describe_cause(state: KnownDefectState) -> str:
    if state.is_corrupt:
        return (
            f"the stored defect_id={state.defect_id!r} is missing or corrupt; add it again or "
            "remove it"
        )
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
    """Thread-safe. Its dictionaries are replaced, never mutated, so reading needs no lock."""

    def __init__(self, directory: Path, on_change: Callable[[], None]) -> None:
        """`on_change` is called when a defect starts or stops to pass, and after each edit."""
        self._files, self._on_change = DefectFiles(directory), on_change
        self._lock = threading.Lock()  # Verdicts take it too, so it is never held during I/O.
        self._write_lock, self._disk = threading.Lock(), DiskWorker("read a known defect")
        self._defects: dict[str, KnownDefect | None] = {}  # None if its file is corrupt
        for defect_id in self._files.list_defect_ids():
            stored = self._files.read_defect(defect_id)
            self._defects[defect_id] = stored and stored[0]
        self._scores: dict[str, dict[tuple[str, bytes], _Score]] = {}  # by the version's digest
        self._newest_version, self._passing = 0, dict[str, list[str]]()  # contribution IDs
        self._covers: dict[str, Cover] = {}  # the nearest rows of the same defects
        self._tracer = "", CoverTracer()  # with its version's digest
        self._unstored_ids: set[str] = set()  # of overrides; only for the disk's thread
        self._disk.submit(self._run_write, self._files.update_index)

    def close(self) -> None:
        self._disk.shutdown()
        self._store_overrides()

    def _run_write(self, write: Callable[[], None]) -> None:
        try:
            with self._write_lock:
                write()
        except OSError as error:  # A full disk must not stop the line.
            logger.error("cannot update the stored known defects: %s", error)

    def _store_overrides(self, *defect_ids: str) -> None:
        """Store the overrides of `defect_ids`, and those whose earlier write has failed."""

        def store_override(defect_id: str) -> None:
            if (defect := self._defects.get(defect_id)) is not None:
                self._files.update_override(defect_id, defect)
            self._unstored_ids.discard(defect_id)

        self._unstored_ids.update(defect_ids)
        for defect_id in sorted(self._unstored_ids):
            self._run_write(functools.partial(store_override, defect_id))

    def _store_defect(self, defect_id: str, defect: KnownDefect, patches: Vectors) -> None:
        self._files.write_defect(defect_id, defect, patches)
        with self._lock:
            self._defects = self._defects | {defect_id: defect}

    def add_defect(self, defect_id: str, patches: Vectors, verdict: Verdict) -> None:
        """`verdict` is that of `patches`, with all distances. An earlier override ends."""
        digest, distances = compute_vectors_digest(patches), verdict.distances
        with self._write_lock:
            registered = self._find_registered(defect_id, digest)
            if registered is not None and not registered.is_overridden:
                self._files.write_defect(defect_id, registered, patches)  # Its file may be lost.
                return
            if verdict.threshold is None or verdict.score is None or distances is None:
                raise InvalidInputError(f"cannot judge defect_id={defect_id!r}: {verdict.reason}")
            if verdict.score <= verdict.threshold:
                raise InvalidInputError(
                    f"defect_id={defect_id!r} already passes: on version {verdict.version}, its "
                    f"score {verdict.score:.6g} is within the threshold {verdict.threshold:.6g}. "
                    "Register a missed defect with `refbank evaluation-set add`"
                )
            registered_indices = np.argsort(-distances)[:MAX_DEFECT_PATCH_COUNT]
            registered_indices = registered_indices[
                distances[registered_indices] > verdict.threshold
            ]
            indices = registered_indices[:_SAMPLE_PATCH_COUNT]
            defect = KnownDefect(
                dimension=patches.shape[1],
                digest=digest,
                sample_data=patches[indices].tobytes(),
                sample_distances=distances[indices].tolist(),
                threshold=verdict.threshold,
                registered_indices=registered_indices.tolist(),
            )
            self._store_defect(defect_id, defect, patches)
        self._on_change()

    def import_defect(self, defect_id: str, defect: KnownDefect, patches: Vectors) -> None:
        """Register a defect of another PC, even if it passes now. Its override ends."""
        with self._write_lock:
            self._find_registered(defect_id, defect.digest)
            self._store_defect(defect_id, remove_override(defect), patches)
        self._on_change()

    def _find_registered(self, defect_id: str, digest: str) -> KnownDefect | None:
        """Return None for a new defect, and raise if it cannot be registered."""
        if (stored := self._defects.get(defect_id)) is not None:
            if stored.digest == digest:
                return stored
            raise ConflictError(
                f"defect_id={defect_id!r} has other patches; call remove_known_defect first"
            )
        if len(self._defects.keys() - {defect_id}) >= MAX_DEFECT_COUNT:
            raise InvalidInputError(f"a station holds at most {MAX_DEFECT_COUNT} known defects")
        return None

    def _check_exists(self, defect_id: str) -> None:
        if defect_id not in self._defects:
            raise NotFoundError(f"the station has no known defect with defect_id={defect_id!r:.80}")

    def get_path(self, defect_id: str) -> Path:
        self._check_exists(defect_id)
        return self._files.get_path(defect_id)

    def remove_defect(self, defect_id: str) -> None:
        with self._write_lock:
            self._check_exists(defect_id)
            self._files.delete_defect(defect_id)
            with self._lock:
                self._defects = {key: d for key, d in self._defects.items() if key != defect_id}
                self._passing = {key: ids for key, ids in self._passing.items() if key != defect_id}
        self._on_change()

    def _find_held_version(self, bank: PartTypeClient, defect_id: str) -> int:
        """Return the channel's version if the gate may keep it behind for this defect, else 0."""
        if defect_id in self._defects and defect_id not in self._passing:
            with contextlib.suppress(RefbankError):
                channel = bank.client.get_channel(
                    bank.part_type, bank.channel, timeout_seconds=_CHANNEL_TIMEOUT_SECONDS
                )
                return channel.version if channel.version < channel.head_version else 0
        return 0

    def override_defect(self, defect_id: str, bank: PartTypeClient | None = None) -> None:
        held_version = 0 if bank is None else self._find_held_version(bank, defect_id)
        with self._write_lock:
            self._check_exists(defect_id)
            if (stored := self._files.read_defect(defect_id)) is None:
                raise InvalidInputError(f"defect_id={defect_id!r} is corrupt; remove it instead")
            cover = self._covers.get(defect_id) if defect_id in self._passing else None
            defect = msgspec.structs.replace(
                stored[0],
                is_overridden=True,
                overridden_cover=cover,
                overridden_after_version=held_version,
            )
            self._store_defect(defect_id, defect, stored[1])
        logger.warning("known defect_id=%r has is_overridden=True", defect_id)
        self._on_change()

    def _update_override(self, defect_id: str, previous: KnownDefect, defect: KnownDefect) -> None:
        """Apply the change at once, unless a caller has made another, and store it afterwards."""
        with self._lock:
            if self._defects.get(defect_id) is not previous:
                return
            self._defects = self._defects | {defect_id: defect}
        self._disk.submit(self._store_overrides, defect_id)
        if not defect.is_overridden:
            logger.warning("known defect_id=%r has failed, so its override has ended", defect_id)
            self._on_change()

    def get_defects(self) -> Mapping[str, KnownDefect | None]:
        """A defect whose file is corrupt has None."""
        return self._defects

    def read_registered_patches(self, defect_id: str) -> Vectors | None:
        """Return the patches that the cluster's gate needs; None if the defect's file is lost."""
        if (stored := self._files.read_defect(defect_id)) is None:
            return None
        indices = stored[0].registered_indices
        return stored[0].get_sample() if indices is None else stored[1][indices]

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
        if missing := [item for item in defects.values() if _get_score_key(item) not in scores]:
            samples = [defect.get_sample() for defect in missing]
            result = bank.score_patches(
                np.concatenate(samples), version=version[0], priority=priority
            )
            starts: NDArray[np.intp] = np.cumsum([0, *map(len, samples[:-1])])
            scores = scores | {
                _get_score_key(defect): _create_score(defect, result, start)
                for defect, start in zip(missing, starts, strict=True)
            }
            entries = [*self._scores.items(), (version[1], scores)]
            self._scores = dict(entries[-_CACHED_VERSION_COUNT:])
        return {key: scores[_get_score_key(defect)] for key, defect in defects.items()}

    def _compute_exact_score(
        self, bank: PartTypeClient, defect_id: str, version: int, priority: Priority
    ) -> float | None:
        """Return None if the defect's file is missing or corrupt."""
        read_defect = functools.partial(self._files.read_defect, defect_id)
        if (stored := self._disk.run_operation(read_defect, bank.timeout_seconds)) is None:
            return None
        result = bank.score_patches(stored[1], version=version, top_count=1, priority=priority)
        return float(np.nanmax(result.distances))

    def find_passing(
        self, bank: PartTypeClient, version: tuple[int, str], threshold: float, priority: Priority
    ) -> dict[str, _Score]:
        """Return the defects that would pass on `version`, a number and a digest."""
        passing = {}
        for defect_id, score in self._score_samples(bank, version, priority).items():
            if score.lower_bound > threshold:
                continue
            if score.exact_score is None:
                score.exact_score = self._compute_exact_score(bank, defect_id, version[0], priority)
            if score.exact_score is None or score.exact_score <= threshold:
                passing[defect_id] = score
        return passing

    def _get_tracer(self, digest: str) -> CoverTracer:
        if (entry := self._tracer)[0] != digest:
            entry = self._tracer = digest, CoverTracer()
        return entry[1]

    def _check_override(
        self,
        bank: PartTypeClient,
        tracer: CoverTracer,
        defect_id: str,
        cover: Cover,
        threshold: float,
        deadline: float | None,
    ) -> bool:
        """Return whether an override applies to a defect that would pass."""
        if (defect := self._defects.get(defect_id)) is None or not defect.is_overridden:
            return False
        earlier = defect.overridden_cover
        if earlier is not None and earlier.vector_ids == cover.vector_ids:
            return True
        latest = self._covers.get(defect_id)
        if earlier and latest and latest.vector_ids == earlier.vector_ids:
            earlier = latest  # Without a skipped version, the cluster need not be asked.

        def find_version_cover(bank: PartTypeClient, version: int) -> Cover | None:
            priority: Priority = "background" if deadline is None else "live"
            score = self._compute_exact_score(bank, defect_id, version, priority)
            if score is None or score > threshold:
                return None
            result = bank.score_patches(defect.get_sample(), version=version, priority=priority)
            return find_nearest_rows(result)

        has_gap = earlier is not None and tracer.has_gap(
            bank, earlier, cover, deadline, find_version_cover
        )
        if has_gap is not None and cover.version >= self._newest_version:
            updated = msgspec.structs.replace(defect, overridden_cover=cover)
            self._update_override(
                defect_id, defect, remove_override(defect) if has_gap else updated
            )
        return has_gap is False

    def _check_version(
        self,
        bank: PartTypeClient,
        version: tuple[int, str],
        threshold: float,
        max_threshold: float,
        priority: Priority,
    ) -> list[KnownDefectState]:
        """Return the defects that block passes, and end the overrides of those that have failed.

        A running recalibration may raise `threshold` to at most `max_threshold`.
        """
        deadline = time.monotonic() + bank.timeout_seconds / 2 if priority == "live" else None
        defects, tracer = self._defects, self._get_tracer(version[1])
        scores = self.find_passing(bank, version, threshold, priority)
        covers = {
            defect_id: find_cover(defect, score.sample_result, threshold)
            for defect_id, score in scores.items()
            if (defect := self._defects.get(defect_id)) is not None
        }
        nearest = {key: find_nearest_rows(scores[key].sample_result) for key in covers}
        if version[0] >= self._newest_version:
            for defect_id, score in self._score_samples(bank, version, priority).items():
                has_failed = (score.exact_score or score.lower_bound) > max_threshold
                defect = defects.get(defect_id)
                if has_failed and defect and defect.has_override_on(version[0]):
                    self._update_override(defect_id, defect, remove_override(defect))
        blocking_ids = {
            defect_id
            for defect_id, cover in nearest.items()
            if not self._check_override(bank, tracer, defect_id, cover, threshold, deadline)
        }
        passing = tracer.trace_covers(bank, covers, deadline)
        with self._lock:
            has_changed = version[0] >= self._newest_version and passing != self._passing
            if version[0] >= self._newest_version:
                self._newest_version, self._passing, self._covers = version[0], passing, nearest
        if has_changed:
            logger.warning("on version %d, these known defects pass: %s", version[0], passing)
            self._on_change()
        if not blocking_ids and None not in self._defects.values():
            return []
        states = self._create_states(version[0], passing)
        return [state for state in states if state.is_corrupt or state.defect_id in blocking_ids]

    def check_verdict(self, verdict: Verdict, bank: PartTypeClient, digest: str) -> Verdict:
        """Turn a pass into "not_inspected" if a known defect would get the same verdict."""
        if not self._defects or verdict.outcome != "pass":
            return verdict
        version, threshold = verdict.version, verdict.threshold
        assert version is not None and threshold is not None
        max_threshold = threshold if verdict.calibration_version == version else math.inf
        states = self._check_version(bank, (version, digest), threshold, max_threshold, "live")
        if not states:
            return verdict
        reason = _describe_cause(states[0]) + f" ({len(states)} defects in all)" * (len(states) > 1)
        return dataclasses.replace(verdict, outcome="not_inspected", reason=reason)

    def check_newest_version(self, bank: PartTypeClient, calibrator: Calibrator) -> None:
        """Keep the states and the overrides current on an idle line."""
        self._disk.submit(self._store_overrides)
        defects = [defect for defect in self._defects.values() if defect is not None]
        if (threshold := calibrator.threshold) is None or not defects:
            return
        try:
            probe = bank.score_background_patches(defects[0].get_sample()[:1])
            calibrator.request_version(probe.version)  # Until that ends, `value` may be too low.
            value = threshold.compute_value(bank, probe.version, "background")
            is_exact = threshold.calibration.version == probe.version
            max_value = value if is_exact else threshold.max_value
            self._check_version(bank, (probe.version, probe.digest), value, max_value, "background")
        except (RefbankError, OSError) as error:
            logger.info("the next report or verdict checks the known defects: %s", error)
