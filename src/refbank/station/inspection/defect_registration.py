"""Keeps the cluster's registrations equal to this station's known defects, for the gate."""

from __future__ import annotations

import contextlib
import logging
import math
from pathlib import Path

from refbank.errors import ConflictError, InvalidInputError, NotFoundError
from refbank.protocol.evaluation import MAX_DISTANCE, RegisteredDefect
from refbank.station.audit.decision_outbox import DecisionOutbox
from refbank.station.calibration.calibrator import Calibrator
from refbank.station.inspection.defect_files import KnownDefect
from refbank.station.inspection.known_defects import KnownDefects
from refbank.station.part_type_client import PartTypeClient
from refbank.station.state_files import read_state_file, write_state_file
from refbank.vectors import compute_vectors_digest

# Each renewal is kept for good, and most versions move a threshold a little.
_MIN_RELATIVE_CHANGE = 0.01

logger = logging.getLogger(__name__)


class DefectRegistrar:
    """Syncs must not overlap. A station without defects and decisions sends no request.

    It ends only the registrations that this state directory has known. So a replacement PC or an
    old disk leaves the others in force.
    """

    def __init__(
        self, directory: Path, station_id: str, defects: KnownDefects, calibrator: Calibrator
    ) -> None:
        self._path, self._station_id = directory / "registered-defect-ids", station_id
        self._defects, self._calibrator = defects, calibrator
        self.decisions = DecisionOutbox(directory)
        self.refusal: InvalidInputError | None = None  # of a registration in the last sync
        self._digests: dict[tuple[str, bytes], str] = {}  # of the patches to register
        self._owned_ids: set[str] = set()
        with contextlib.suppress(OSError):
            self._owned_ids = read_state_file(self._path, set[str]) or set()

    def _store_owned_ids(self, defect_ids: set[str]) -> None:
        if defect_ids != self._owned_ids:
            self._owned_ids = defect_ids
            with contextlib.suppress(OSError):  # A full disk must not leave a defect unprotected.
                write_state_file(self._path, defect_ids)

    def _renew_threshold(
        self,
        bank: PartTypeClient,
        registered: RegisteredDefect | None,
        threshold: float,
        cap: float,
    ) -> None:
        cap, client = min(cap, MAX_DISTANCE), bank.client
        if not (
            registered is not None
            and registered.credential_id == client.credential_id
            and (1 - _MIN_RELATIVE_CHANGE) * registered.threshold_cap
            <= cap
            <= registered.threshold_cap
            and math.isclose(threshold, registered.threshold, rel_tol=_MIN_RELATIVE_CHANGE)
        ):
            client.renew_defect_threshold(
                bank.part_type,
                self._station_id,
                threshold=threshold,
                threshold_cap=cap,
                timeout_seconds=bank.timeout_seconds,
            )

    def _register_defect(
        self, bank: PartTypeClient, defect_id: str, defect: KnownDefect, known_digest: str | None
    ) -> None:
        key = defect.digest, defect.sample_data
        if known_digest is not None and self._digests.get(key) == known_digest:
            return
        if (patches := self._defects.read_registered_patches(defect_id)) is None:
            return
        self._digests[key] = compute_vectors_digest(patches)
        if self._digests[key] != known_digest:
            bank.client.register_defect(
                bank.part_type,
                self._station_id,
                defect_id,
                patches,
                extractor_id=bank.get_extractor_id(),
                part_type_id=bank.part_type_id,
                timeout_seconds=bank.timeout_seconds,
            )

    def _update_registrations(self, bank: PartTypeClient) -> None:
        defects, station_id = self._defects.get_defects(), self._station_id
        if not defects and not self._owned_ids:
            return
        self._store_owned_ids(self._owned_ids | defects.keys())
        listed = bank.client.list_registered_defects(
            bank.part_type, station_id=station_id, timeout_seconds=bank.timeout_seconds
        )
        digests = {item.defect_id: item.digest for item in listed}
        # A corrupt defect keeps its registration.
        kept = {key: item for key, item in defects.items() if not (item and item.is_overridden)}
        for defect_id in sorted(self._owned_ids.intersection(digests) - kept.keys()):
            bank.client.unregister_defect(
                bank.part_type, station_id, defect_id, timeout_seconds=bank.timeout_seconds
            )
        self._store_owned_ids(set(defects))
        if not kept or (threshold := self._calibrator.threshold) is None:
            return
        value = threshold.calibration.threshold
        self._renew_threshold(bank, next(iter(listed), None), value, threshold.max_value)
        for defect_id, defect in kept.items():
            try:
                if defect is not None:
                    self._register_defect(bank, defect_id, defect, digests.get(defect_id))
            except InvalidInputError as error:  # A limit must not stop the contributions.
                logger.error("%s", error)
                self.refusal = error

    def sync_defects(self, bank: PartTypeClient) -> None:
        """Register the defects, and send the decisions. Raises UnavailableError in an outage."""
        self.refusal = None
        try:
            self.decisions.send_entries(bank, self._station_id)
            self._update_registrations(bank)
        except (ConflictError, NotFoundError) as error:
            logger.warning("known defects protect only this station until an upgrade: %s", error)
