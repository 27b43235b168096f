"""Numbers a station's verdicts, and remembers the issued numbers apart from the verdicts."""

from __future__ import annotations

import contextlib
import os
import secrets
import time
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

import msgspec

from refbank.protocol.verdict_gaps import CLOCK_TOLERANCE_SECONDS, join_ranges
from refbank.protocol.verdicts import Tally, VerdictRange, VerdictSession
from refbank.station.audit.records import VerdictRecord
from refbank.station.audit.tallies import TallyCounter
from refbank.station.state_files import read_state_file
from refbank.system.clock import read_boot_id
from refbank.system.files import add_checksum, write_file_atomically

_FILE_NAME = "audit-sessions"
SESSIONS_FILE_BYTES = 2**15  # always, so that a full disk can overwrite it; about 100 sessions
_CHECKSUM_BYTES = len(add_checksum(b""))


class NumberedVerdict(msgspec.Struct, frozen=True, array_like=True):
    session_id: str
    number: int  # 0 in a crash log of release 0.6.0
    tally: Tally | None  # that includes this verdict
    record: VerdictRecord

    def create_range(self) -> VerdictRange:
        at, version = self.record.inspected_at, self.record.version or 0
        return VerdictRange(self.number, self.number, 1, at, at, version, version, True)


class _SessionsFile(msgspec.Struct, frozen=True):
    boot_id: str | None  # of the last session
    sessions: list[VerdictSession]


def extend_ranges(
    ranges: Mapping[str, VerdictRange], verdicts: Iterable[NumberedVerdict]
) -> dict[str, VerdictRange]:
    """Return `ranges`, by session ID, with those of `verdicts` that are past their ends."""
    result = dict(ranges)
    for verdict in verdicts:
        earlier = result.get(verdict.session_id)
        if verdict.number > (earlier.last_number if earlier else 0):
            result[verdict.session_id] = join_ranges(earlier, verdict.create_range())
    return result


def read_sessions(directory: Path, *, has_ended: bool) -> list[VerdictSession]:
    """`has_ended` says that no station is open, which a changed boot ID also shows."""
    if (content := read_state_file(directory / _FILE_NAME, _SessionsFile)) is None:
        return []
    *earlier, last = content.sessions
    may_have_rebooted = has_ended if content.boot_id is None else content.boot_id != read_boot_id()
    had_power_loss = may_have_rebooted and not last.is_closed
    return [*earlier, msgspec.structs.replace(last, had_power_loss=had_power_loss)]


def write_sessions(directory: Path, sessions: Sequence[VerdictSession]) -> None:
    """Keep the newest that fit. On a full disk, the file is overwritten in place."""
    content, max_bytes = (
        _SessionsFile(read_boot_id(), list(sessions)),
        SESSIONS_FILE_BYTES - _CHECKSUM_BYTES,
    )
    while len(encoded := msgspec.json.encode(content)) > max_bytes:
        del content.sessions[0]
    data, path = add_checksum(encoded.ljust(max_bytes)), directory / _FILE_NAME
    try:
        write_file_atomically(path, data)
    except OSError:
        with contextlib.suppress(OSError), path.open("r+b", buffering=0) as file:
            file.write(data)
            os.fsync(file.fileno())


class VerdictNumberer:
    """Not thread-safe. No I/O."""

    def __init__(self, earlier_sessions: Sequence[VerdictSession]) -> None:
        self._earlier = [msgspec.structs.replace(s, has_successor=True) for s in earlier_sessions]
        self._counter = TallyCounter()
        self._session_id, self._opened_at = secrets.token_hex(8), time.time()
        self._range: VerdictRange | None = None
        self._cluster_origin: float | None = None  # the cluster's time at the monotonic time 0
        # The bounds of the verdicts' clock offsets, or without `_cluster_origin` of their origins.
        self._offsets: tuple[float, float] | None = None

    def number_verdict(self, record: VerdictRecord) -> NumberedVerdict:
        offset = record.inspected_at - time.monotonic() - (self._cluster_origin or 0.0)
        low, high = self._offsets or (offset, offset)
        self._offsets = (min(low, offset), max(high, offset))
        is_wrong = self._cluster_origin is not None and abs(offset) > CLOCK_TOLERANCE_SECONDS
        tally = self._counter.add_record(record, record.inspected_at - offset * is_wrong)
        number = self._range.last_number + 1 if self._range else 1
        verdict = NumberedVerdict(self._session_id, number, tally, record)
        self._range = join_ranges(self._range, verdict.create_range())
        return verdict

    def record_cluster_time(self, cluster_time: float) -> None:
        """A session that never reached the cluster is taken to have had the present offset."""
        origin, offset = cluster_time - time.monotonic(), time.time() - cluster_time
        if self._cluster_origin is None:
            self._offsets = self._offsets and (self._offsets[0] - origin, self._offsets[1] - origin)
            self._earlier = [
                msgspec.structs.replace(item, clock_offsets=item.clock_offsets or (offset, offset))
                for item in self._earlier
            ]
        self._cluster_origin = origin

    def list_sessions(self, *, is_closed: bool) -> list[VerdictSession]:
        """The current one is the last."""
        current = VerdictSession(
            session_id=self._session_id,
            opened_at=self._opened_at,
            verdicts=self._range,
            is_closed=is_closed,
            clock_offsets=None if self._cluster_origin is None else self._offsets,
        )
        return [*self._earlier, current]
