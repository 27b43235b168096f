"""Which bank rows make a known defect pass, and which contributions they come from."""

from __future__ import annotations

import logging
import time
from collections.abc import Callable
from dataclasses import replace

import numpy as np

from refbank.errors import NotFoundError, RefbankError, UnavailableError
from refbank.protocol.ledger import ContributionRecord
from refbank.protocol.scores import ScoreResult
from refbank.station.inspection.defect_files import Cover, KnownDefect
from refbank.station.part_type_client import PartTypeClient

_TRACE_TIMEOUT_SECONDS = 1.0
# To the distance at the registration. Normal rows come a little nearer as the bank grows.
_MAX_DISTANCE_RATIO = 0.9

logger = logging.getLogger(__name__)


def find_cover(defect: KnownDefect, result: ScoreResult, threshold: float) -> Cover:
    """Return the rows whose removal would make the defect fail. `result` is that of its sample.

    A row counts only if it would also hide the patch at the threshold of the registration.
    """
    registered = np.array(defect.sample_distances, np.float32)
    limits = np.minimum(_MAX_DISTANCE_RATIO * registered, defect.threshold or threshold)
    is_covered = (result.distances <= limits) & (registered > threshold)
    return Cover(result.version, [*dict.fromkeys(result.vector_ids[is_covered].tolist())])


def find_nearest_rows(result: ScoreResult) -> Cover:
    """Return the rows that an override depends on, including those that `find_cover` omits.

    While all of them are in the bank, no distance of the defect's sample exceeds that in `result`.
    """
    return Cover(result.version, [*dict.fromkeys(result.vector_ids.tolist())])


class CoverTracer:
    """Asks the cluster about the rows of one version. Thread-safe.

    A `deadline` is that of a verdict. Once a request has failed, verdicts send no more of them.
    """

    def __init__(self) -> None:
        self._records: dict[int, ContributionRecord] = {}  # by vector ID
        self._has_failed = False

    def _compute_timeout(self, bank: PartTypeClient, deadline: float | None) -> float:
        if deadline is None:
            return bank.timeout_seconds
        if self._has_failed or (seconds := deadline - time.monotonic()) <= 0:
            raise UnavailableError("the rows are traced in the background")
        return min(seconds, _TRACE_TIMEOUT_SECONDS)

    def _record_failure(self, error: RefbankError) -> None:
        if not self._has_failed:
            logger.warning("cannot trace the rows that cover a known defect: %s", error)
        self._has_failed = True

    def _trace_rows(
        self, bank: PartTypeClient, vector_ids: list[int], deadline: float | None
    ) -> None:
        for vector_id in vector_ids:
            if vector_id not in self._records:
                self._records[vector_id] = bank.client.trace_vector(
                    bank.part_type,
                    vector_id,
                    from_quorum=False,
                    timeout_seconds=self._compute_timeout(bank, deadline),
                )

    def trace_covers(
        self, bank: PartTypeClient, covers: dict[str, Cover], deadline: float | None
    ) -> dict[str, list[str]]:
        """Return the contribution IDs of each cover, as far as they are known."""
        if deadline is not None:
            deadline = min(deadline, time.monotonic() + _TRACE_TIMEOUT_SECONDS)
        try:
            self._trace_rows(bank, [i for c in covers.values() for i in c.vector_ids], deadline)
        except RefbankError as error:
            self._record_failure(error)
        names = {key: item.receipt.contribution_id for key, item in self._records.copy().items()}
        return {
            key: [*dict.fromkeys(names[i] for i in cover.vector_ids if i in names)]
            for key, cover in covers.items()
        }

    def _may_lack_rows(
        self, bank: PartTypeClient, cover: Cover, version: int, deadline: float | None
    ) -> bool:
        """Return whether a row of `cover` may have left the bank up to `version`."""
        try:
            timeout_seconds = self._compute_timeout(bank, deadline)
            bank.client.get_manifest(bank.part_type, cover.version, timeout_seconds=timeout_seconds)
        except NotFoundError:  # No version lists the rows that a restore or a recovery has lost.
            return True
        removed_ids = bank.client.list_removed_vector_ids(
            bank.part_type,
            after_version=cover.version,
            version=version,
            timeout_seconds=self._compute_timeout(bank, deadline),
        )
        return bool(np.isin(cover.vector_ids, removed_ids).any())

    def has_gap(
        self,
        bank: PartTypeClient,
        earlier: Cover,
        current: Cover,
        deadline: float | None,
        find_version_cover: Callable[[PartTypeClient, int], Cover | None],
    ) -> bool | None:
        """Return whether the defect failed on a version between both covers. None means unknown.

        It may have if a row of `earlier` left the bank before all rows of `current` were in it.
        `find_version_cover` then scores it on such a version, and returns None if it fails.
        """
        if not set(earlier.vector_ids) - set(current.vector_ids):
            return False
        try:
            last_version = current.version - 1  # on which `current` may have been incomplete
            if last_version > earlier.version and current.vector_ids:
                self._trace_rows(bank, current.vector_ids, deadline)
                last_version = max(self._records[i].version or 0 for i in current.vector_ids) - 1
            if last_version <= earlier.version:
                return False
            if not self._may_lack_rows(bank, earlier, last_version, deadline):
                return False
        except RefbankError as error:
            self._record_failure(error)
            return None
        try:
            timeout_seconds = self._compute_timeout(bank, deadline)
            cover = find_version_cover(replace(bank, timeout_seconds=timeout_seconds), last_version)
        except RefbankError as error:  # A version that cannot be scored counts as a failure.
            self._record_failure(error)
            return True if deadline is None else None
        return cover is None or self.has_gap(bank, earlier, cover, deadline, find_version_cover)
