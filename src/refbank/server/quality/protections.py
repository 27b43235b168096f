"""Which defects the gate protects, according to a part type's records. No I/O.

A station's registration is a protection, since a station only registers a part that it has
rejected. A defective evaluation part is protected once a record says that it has failed on
`stable`. An override suspends either until the defect fails on `stable` again.
"""

from __future__ import annotations

from collections.abc import Iterable, Mapping

from blake3 import blake3
from msgspec.structs import replace

from refbank.protocol.evaluation import RegisteredDefect
from refbank.protocol.records import (
    LedgerRecord,
    StoredPart,
    StoredProtection,
    compute_next_sequence,
)

_MAX_ADDITION_GAP_SECONDS = 5.0


def compute_fingerprint(defect: StoredPart | RegisteredDefect) -> str:
    """That of an evaluation part depends only on its patches, so another ID or class keeps it."""
    if isinstance(defect, StoredPart):
        return defect.digest[:32]
    return blake3(f"{defect.station_id}/{defect.defect_id}/{defect.digest}".encode()).hexdigest(16)


def is_adding_good_parts(latest: Mapping[str, LedgerRecord], now: float) -> bool:
    """Return whether a series of good parts is being added, which counts as one change.

    The threshold of its first few parts is far too low. Defects that exceed only that would be
    protected, and would block every version.
    """
    records = (record for key, record in latest.items() if key.startswith("part/"))
    newest = max(records, key=lambda record: record.created_at, default=None)
    return (
        newest is not None
        and isinstance(newest.value, StoredPart)
        and newest.value.label == "good"
        and 0 <= now - newest.created_at < _MAX_ADDITION_GAP_SECONDS
    )


class Protections:
    def __init__(self, latest: Mapping[str, LedgerRecord]) -> None:
        self._overrides: dict[str, bool] = {}  # the newest `is_overridden`, by fingerprint
        self._newest: LedgerRecord | None = None
        pairs = [(r, r.value) for r in latest.values() if isinstance(r.value, StoredProtection)]
        # Of two concurrent records, the one that protects applies.
        pairs.sort(key=lambda pair: (pair[0].sequence, not pair[1].is_overridden))
        for record, value in pairs:
            self._overrides |= dict.fromkeys(value.fingerprints, value.is_overridden)
            self._newest = record

    def is_overridden(self, defect: StoredPart | RegisteredDefect) -> bool:
        return bool(self._overrides) and self._overrides.get(compute_fingerprint(defect), False)

    def is_protected(self, defect: StoredPart | RegisteredDefect) -> bool:
        if isinstance(defect, StoredPart):
            return self._overrides.get(compute_fingerprint(defect)) is False
        return not self.is_overridden(defect)

    def extend_record(
        self,
        record: LedgerRecord,
        defects: Iterable[StoredPart | RegisteredDefect],
        first_version: int,
        *,
        is_overridden: bool,
    ) -> LedgerRecord:
        """Return `record` with a value that protects or overrides `defects`."""
        fingerprints = tuple(dict.fromkeys(map(compute_fingerprint, defects)))
        return replace(
            record,
            key=f"protection/{record.record_id}",
            sequence=compute_next_sequence(self._newest, record.created_at, first_version),
            value=StoredProtection(fingerprints=fingerprints, is_overridden=is_overridden),
        )
