"""What load processes record. Recordings of several processes and machines merge into one."""

from __future__ import annotations

import enum
import zlib
from collections.abc import Sequence
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from refbank.errors import InvalidInputError
from refbank.formats import decode_record
from refbank.simulation.scenario import Scenario

RECORDING_FORMAT_VERSION = 1


class Outcome(enum.IntEnum):
    SERVED = 0
    OVERLOADED = 1
    REFUSED = 2  # any other error, or the timeout


PART_DTYPE = np.dtype(
    [
        ("scheduled_seconds", "<f4"),
        ("latency_seconds", "<f4"),  # from the scheduled arrival to the answer or the refusal
        ("send_delay_seconds", "<f4"),  # the load process's own share of that latency
        ("version", "<u4"),  # modulo 2**32; the report only counts the distinct values
        ("part_type_index", "<u2"),
        ("outcome", "u1"),
    ]
)
Parts = NDArray[np.void]
# The last answered request of a part; zeros if there was none, or if a gateway answered.
EXCHANGE_DTYPE = np.dtype(
    [
        ("seconds", "<f2"),  # from the first byte sent to the reply
        ("node_seconds", "<f2"),  # in the node's queue and search
        ("url_checksum", "<u4"),  # see `compute_url_checksum`
        ("attempt_count", "u1"),
    ]
)


def compute_url_checksum(url: str) -> int:
    return zlib.crc32(url.encode())


class UploadRecord(msgspec.Struct, frozen=True, kw_only=True):
    """Durations count from `scheduled_seconds`. None means that the step failed."""

    part_type_index: int
    scheduled_seconds: float
    acknowledgement_seconds: float | None
    freshness_seconds: float | None
    was_held: bool = False  # by screening; the simulator approves it at once


class UsageSample(msgspec.Struct, frozen=True, kw_only=True):
    """The server processes' counters, by node ID, for the nodes that answered."""

    seconds: float
    cpu_seconds: dict[str, float]
    resident_bytes: dict[str, int]
    min_replica_count: int  # live replicas of the least replicated shard


class Recording(msgspec.Struct, kw_only=True):
    """Times are seconds from `start_at`. The fields with defaults add up in a merge."""

    format_version: int
    scenario: Scenario
    start_at: float
    machine_count: int
    machine_indices: list[int] = []
    encoded_parts: bytes = b""  # elements of PART_DTYPE
    encoded_exchanges: bytes = b""  # one element of EXCHANGE_DTYPE for each part, since 0.6.0
    uploads: list[UploadRecord] = []
    usage: list[UsageSample] = []
    errors: list[str] = []  # examples of refusals
    violations: list[str] = []  # of a promise
    checked_patch_count: int = 0

    @property
    def parts(self) -> Parts:
        return np.frombuffer(self.encoded_parts, PART_DTYPE)

    @property
    def exchanges(self) -> NDArray[np.void]:
        return np.frombuffer(self.encoded_exchanges, EXCHANGE_DTYPE)


def merge_recordings(recordings: Sequence[Recording]) -> Recording:
    if len({(r.scenario, r.start_at, r.machine_count) for r in recordings}) != 1:
        raise InvalidInputError(
            "expected recordings with one scenario, start time and machine count"
        )
    merged = msgspec.structs.replace(recordings[0])
    for field in msgspec.structs.fields(Recording):
        for recording in () if field.required else recordings[1:]:
            setattr(
                merged, field.name, getattr(merged, field.name) + getattr(recording, field.name)
            )
    if len(set(merged.machine_indices)) < len(merged.machine_indices):
        raise InvalidInputError(f"the recordings repeat a machine: {merged.machine_indices}")
    return merged


def write_recording(path: Path, recording: Recording) -> None:
    path.write_bytes(msgspec.msgpack.encode(recording))


def read_recording(path: Path) -> Recording:
    encoded, description = path.read_bytes(), f"the simulation recording {path}"
    return decode_record(
        encoded, Recording, RECORDING_FORMAT_VERSION, description, msgspec.msgpack.decode
    )
