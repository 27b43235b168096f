"""The confirmed records that a part type's committed versions list."""

from __future__ import annotations

import bisect
import threading
from collections.abc import Iterable, Sequence

from refbank.protocol.records import LedgerRecord, apply_records


class RecordIndex:
    """Thread-safe. It keeps the latest record of each key; the others stay in ledger chunks."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._latest: dict[str, LedgerRecord] = {}
        self._listing_versions: dict[str, int] = {}  # by record ID
        self._versions: list[int] = []  # ascending; those that list a record
        self._audit_versions: list[int] = []  # those that list an audit entry

    def append_version(self, version: int, records: Sequence[LedgerRecord]) -> None:
        if records:
            with self._lock:
                apply_records(self._latest, records)
                self._listing_versions.update((record.record_id, version) for record in records)
                self._versions.append(version)
                if any(record.audit for record in records):
                    self._audit_versions.append(version)

    def compute_latest(self, unpublished: Iterable[LedgerRecord] = ()) -> dict[str, LedgerRecord]:
        """Return the latest record of each key, among the listed ones and `unpublished`."""
        with self._lock:
            latest = dict(self._latest)
        apply_records(latest, unpublished)
        return latest

    def is_listed(self, record_id: str, max_version: float) -> bool:
        return 0 < self._listing_versions.get(record_id, 0) <= max_version

    def list_versions(
        self, after_version: int, max_version: int, *, with_audit_entries: bool = False
    ) -> list[int]:
        """Return the versions that list a record, in ascending order."""
        with self._lock:
            versions = self._audit_versions if with_audit_entries else self._versions
            start, stop = (bisect.bisect(versions, item) for item in (after_version, max_version))
            return versions[start:stop]
