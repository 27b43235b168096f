"""What a restart without a network needs besides the blobs and the served version."""

from __future__ import annotations

import threading
import time
from collections.abc import Collection
from pathlib import Path

import msgspec

from refbank.protocol.messages import PartType
from refbank.station.state_files import read_state_file, write_state_file
from refbank.system.clock import read_boot_id, read_uptime_seconds

_RECENT_HEAD_COUNT = 3


class StoredRecord(msgspec.Struct, frozen=True, kw_only=True):
    cluster_id: str | None
    part_type: PartType
    confirmed_at: dict[str, float]  # Unix seconds, by manifest digest
    retraction_known_at: dict[int, float] = {}  # by version; only release 0.5.0 wrote any
    # A PC without a battery resumes its clock from the shutdown, so only the uptime proves an age.
    boot_id: str | None = None
    booted_at: float = 0.0  # Unix seconds, by the clock of the other times


def _convert_to_uptime(record: StoredRecord, unix_seconds: float) -> float | None:
    """Return None if the age of this time of `record` is unknown, as after a reboot."""
    uptime_seconds, now = unix_seconds - record.booted_at, read_uptime_seconds()
    if record.boot_id is None or record.boot_id != read_boot_id() or uptime_seconds > now:
        return None
    # The uptime may omit a pause of a virtual machine, so the larger of both ages applies.
    return min(uptime_seconds, now - (time.time() - unix_seconds))


class ReplicaRecord:
    """Times are those of `read_uptime_seconds`. Their mapping is replaced, never changed."""

    def __init__(self, path: Path) -> None:
        self.path, self._write_lock = path, threading.Lock()
        self.stored = stored = read_state_file(path, StoredRecord)
        self.confirmation_times: dict[str, float] = {}
        if stored is not None:
            for digest, seconds in stored.confirmed_at.items():
                if (uptime_seconds := _convert_to_uptime(stored, seconds)) is not None:
                    self.confirmation_times[digest] = uptime_seconds

    def belongs_to(self, cluster_id: str | None) -> bool:
        return self.stored is not None and self.stored.cluster_id == cluster_id

    def get_missing_retraction_version(self) -> int:
        """Return the newest retracting version that release 0.5.0 knew the replica to lack."""
        return max(self.stored.retraction_known_at if self.stored else (), default=0)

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
            boot_id=read_boot_id(),
            booted_at=offset,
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
