"""What a restart without a network needs besides the blobs and the served version."""

from __future__ import annotations

import threading
import time
from collections.abc import Collection
from pathlib import Path

import msgspec

from refbank.protocol.messages import PartType
from refbank.station.state_files import read_state_file, write_state_file
from refbank.system.clock import read_uptime_seconds

_RECENT_HEAD_COUNT = 3
_DISTANT_PAST_SECONDS = -1e9


class StoredRecord(msgspec.Struct, frozen=True, kw_only=True):
    cluster_id: str | None
    part_type: PartType
    confirmed_at: dict[str, float]  # Unix seconds, by manifest digest
    retraction_known_at: dict[int, float] = {}  # Unix seconds, as RetractionTimes


class ReplicaRecord:
    """Times are those of `read_uptime_seconds`. Their mappings are replaced, never changed."""

    def __init__(self, path: Path) -> None:
        self.path, self._write_lock = path, threading.Lock()
        self.stored = stored = read_state_file(path, StoredRecord)
        now, offset_seconds = time.time(), read_uptime_seconds() - time.time()
        # A PC without a battery starts with an early clock, so a later time is of unknown age.
        self.confirmation_times = {
            digest: seconds + offset_seconds
            for digest, seconds in (stored.confirmed_at if stored else {}).items()
            if seconds <= now
        }
        self.retraction_times = {
            version: seconds + offset_seconds if seconds <= now else _DISTANT_PAST_SECONDS
            for version, seconds in (stored.retraction_known_at if stored else {}).items()
        }

    def belongs_to(self, cluster_id: str | None) -> bool:
        return self.stored is not None and self.stored.cluster_id == cluster_id

    def has_unstored_retraction(self) -> bool:
        stored_times = self.stored.retraction_known_at if self.stored else {}
        return not self.retraction_times.keys() <= stored_times.keys()

    def add_confirmation(
        self, digest: str, confirmed_at: float, loaded_digests: Collection[str]
    ) -> None:
        """Keep the times of the versions in use and of the latest few heads."""
        times = self.confirmation_times
        kept = {*list(times)[-_RECENT_HEAD_COUNT:], *loaded_digests}
        self.confirmation_times = {
            **{key: seconds for key, seconds in times.items() if key in kept},
            digest: max(times.get(digest, confirmed_at), confirmed_at),
        }

    def _write_file(self, cluster_id: str | None, part_type: PartType) -> None:
        offset = time.time() - read_uptime_seconds()
        record = StoredRecord(
            cluster_id=cluster_id,
            part_type=part_type,
            confirmed_at={key: at + offset for key, at in self.confirmation_times.items()},
            retraction_known_at={key: at + offset for key, at in self.retraction_times.items()},
        )
        write_state_file(self.path, record)
        self.stored = record

    def write_owner(self, cluster_id: str | None, part_type: PartType) -> None:
        with self._write_lock:
            self._write_file(cluster_id, part_type)

    def write_times(self) -> None:
        with self._write_lock:
            if self.stored is not None:
                self._write_file(self.stored.cluster_id, self.stored.part_type)
