"""Keeps the cluster's registrations equal to this station's known defects, for the gate."""

from __future__ import annotations

import contextlib
import logging
import math
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

from refbank.errors import (
    ConflictError,
    InvalidInputError,
    NotFoundError,
    RefbankError,
    UnavailableError,
)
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
    """Thread-safe. A station without defects and decisions sends no request.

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
        self._lock = threading.Lock()
        self._sent_defects: dict[str, str] = {}  # their digests by ID, as of the last attempt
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

    def _compute_digest(self, defect_id: str, defect: KnownDefect) -> str | None:
        """Return that of the patches to register; None if the defect's file is lost."""
        if (key := (defect.digest, defect.sample_data)) not in self._digests:
            if (patches := self._defects.read_registered_patches(defect_id)) is None:
                return None
            self._digests[key] = compute_vectors_digest(patches)
        return self._digests[key]

    def _select_protected(self) -> dict[str, KnownDefect]:
        defects = self._defects.get_defects().items()
        return {key: item for key, item in defects if item is not None and not item.is_overridden}

    def _register_defects(
        self, bank: PartTypeClient, listed: list[RegisteredDefect]
    ) -> dict[str, str]:
        """Return the digests of the defects that remain unregistered, by ID."""
        digests, defects = (
            {item.defect_id: item.digest for item in listed},
            self._select_protected(),
        )
        self._store_owned_ids(self._owned_ids | defects.keys())
        missing = {
            defect_id: digest
            for defect_id, defect in defects.items()
            if (digest := self._compute_digest(defect_id, defect)) is not None
            and digest != digests.get(defect_id)
        }
        self.refusal = None
        if not defects or (threshold := self._calibrator.threshold) is None:
            return missing
        value = threshold.calibration.threshold
        self._renew_threshold(bank, next(iter(listed), None), value, threshold.max_value)
        for defect_id in list(missing):
            if (patches := self._defects.read_registered_patches(defect_id)) is None:
                continue
            try:
                bank.client.register_defect(
                    bank.part_type,
                    self._station_id,
                    defect_id,
                    patches,
                    extractor_id=bank.get_extractor_id(),
                    part_type_id=bank.part_type_id,
                    timeout_seconds=bank.timeout_seconds,
                )
                del missing[defect_id]
            except InvalidInputError as error:  # A limit must not stop the contributions.
                logger.error("%s", error)
                self.refusal = error
        return missing

    def _list_registered(self, bank: PartTypeClient) -> list[RegisteredDefect]:
        return bank.client.list_registered_defects(
            bank.part_type, station_id=self._station_id, timeout_seconds=bank.timeout_seconds
        )

    def _update_registrations(self, bank: PartTypeClient) -> None:
        """Register first, so that a defect stays protected while it changes its ID."""
        if not (defects := self._defects.get_defects()) and not self._owned_ids:
            return
        self._store_owned_ids(self._owned_ids | defects.keys())
        missing = self._register_defects(bank, listed := self._list_registered(bank))
        defects = self._defects.get_defects()
        # A corrupt defect keeps its registration.
        kept_ids = {key for key, item in defects.items() if not (item and item.is_overridden)}
        obsolete = [item for item in listed if item.defect_id in self._owned_ids - kept_ids]
        ended = [item for item in obsolete if item.digest not in missing.values()]
        for item in ended:
            bank.client.unregister_defect(
                bank.part_type,
                self._station_id,
                item.defect_id,
                timeout_seconds=bank.timeout_seconds,
            )
            self._sent_defects.pop(item.defect_id, None)
        self._store_owned_ids({*defects, *(i.defect_id for i in obsolete if i not in ended)})
        if ended and missing:  # The limit may admit them now.
            self._register_defects(bank, self._list_registered(bank))

    @contextlib.contextmanager
    def _acquire_lock(self, bank: PartTypeClient) -> Iterator[None]:
        if not self._lock.acquire(timeout=bank.timeout_seconds):
            raise UnavailableError("an earlier registration of the known defects has not ended")
        try:
            yield
        finally:
            self._lock.release()

    def register_new_defects(
        self, bank: PartTypeClient, check_cluster: Callable[[], object]
    ) -> None:
        """Register what has changed since the last call. After an outage, the next one does it.

        It raises no error of the cluster, which the next sync reports.
        """
        digests = {key: defect.digest for key, defect in self._select_protected().items()}
        if digests.items() <= self._sent_defects.items() or self._calibrator.threshold is None:
            return
        try:
            with self._acquire_lock(bank):
                check_cluster()
                self._register_defects(bank, self._list_registered(bank))
                self._sent_defects = digests
        except UnavailableError as error:
            logger.warning("known defects protect only this station until it connects: %s", error)
        except RefbankError as error:
            logger.error("known defects protect only this station: %s", error)
            self._sent_defects = digests

    def sync_defects(self, bank: PartTypeClient) -> None:
        """Register the defects, and send the decisions. Raises UnavailableError in an outage."""
        self.refusal = None
        try:
            self.decisions.send_entries(bank, self._station_id)
            with self._acquire_lock(bank):
                self._update_registrations(bank)
        except (ConflictError, NotFoundError) as error:
            logger.warning("known defects protect only this station until an upgrade: %s", error)
