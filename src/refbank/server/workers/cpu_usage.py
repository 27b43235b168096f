"""Measures the CPU time that a worker gets, and the cores that are idle."""

from __future__ import annotations

import contextlib
import os
import time
from dataclasses import dataclass, replace
from pathlib import Path

import psutil

from refbank.lateness import MAX_SLOWDOWN
from refbank.system.cores import count_available_cores

_IDLE_SAMPLE_SECONDS = 2.0
_MIN_CORE_COUNT = 0.1


@dataclass(frozen=True)
class CpuSample:
    """One interval of a process. Its CPU and queued times are sums over its threads."""

    elapsed_seconds: float
    core_count: float
    cpu_seconds: float
    queued_seconds: float  # runnable, but waiting for a core
    excluded_core_count: float = 0.0
    disk_bytes: int = 0  # read from the disk, or written to the page cache

    @property
    def used_core_count(self) -> float:
        return self.cpu_seconds / self.elapsed_seconds

    def exclude_cores(self, core_count: float) -> CpuSample:
        """Return the sample as on a machine without `core_count` cores, which others have used."""
        remaining_count = max(self.core_count - core_count, self.used_core_count, _MIN_CORE_COUNT)
        count = min(remaining_count, self.core_count)
        return replace(self, core_count=count, excluded_core_count=self.core_count - count)

    @property
    def unshared_work_seconds(self) -> float:
        """Return `work_seconds` on the whole machine, as admission estimates it."""
        return replace(self, core_count=self.core_count + self.excluded_core_count).work_seconds

    @property
    def work_seconds(self) -> float:
        """Return how long the interval's work would have taken on idle cores."""
        thread_count = (self.cpu_seconds + self.queued_seconds) / self.elapsed_seconds
        return self.cpu_seconds / min(max(thread_count, 1.0), self.core_count)

    @property
    def runnable_seconds(self) -> float:
        """Return for how long it ran or waited for a core, if its threads took turns."""
        return min(self.cpu_seconds + self.queued_seconds, self.elapsed_seconds)

    @property
    def speed(self) -> float:
        return min(self.work_seconds / self.elapsed_seconds, 1.0)

    @property
    def is_starved(self) -> bool:
        """Return whether it was slow for lack of a core, rather than blocked on a disk."""
        return MAX_SLOWDOWN * self.speed < 1 and self.queued_seconds > self.cpu_seconds


class CpuSampler:
    """Raises psutil.NoSuchProcess."""

    def __init__(self, process_id: int, core_count: int) -> None:
        self._process, self._core_count = psutil.Process(process_id), core_count
        self._sampled_at, self._cpu_seconds = time.monotonic(), sum(self._process.cpu_times()[:2])
        self._queued_seconds, self._disk_bytes = (
            self._read_queued_seconds(),
            self._read_disk_bytes(),
        )

    def _read_disk_bytes(self) -> int:
        with contextlib.suppress(AttributeError, OSError, psutil.AccessDenied):
            counters = self._process.io_counters()
            return int(counters.read_bytes + counters.write_bytes)
        return 0

    def _read_queued_seconds(self) -> dict[str, float]:
        """Return each thread's total. Only Linux reports it."""
        totals = {}
        for path in Path(f"/proc/{self._process.pid}/task").glob("*/schedstat"):
            with contextlib.suppress(OSError):
                totals[path.parent.name] = int(path.read_bytes().split()[1]) / 1e9
        return totals

    def take_sample(self) -> CpuSample:
        now, cpu_seconds = time.monotonic(), sum(self._process.cpu_times()[:2])
        previous, self._queued_seconds = self._queued_seconds, self._read_queued_seconds()
        previous_bytes, self._disk_bytes = self._disk_bytes, self._read_disk_bytes()
        sample = CpuSample(
            max(now - self._sampled_at, 1e-6),
            self._core_count,
            cpu_seconds - self._cpu_seconds,
            sum(total - previous.get(key, 0.0) for key, total in self._queued_seconds.items()),
            disk_bytes=max(self._disk_bytes - previous_bytes, 0),
        )
        self._sampled_at, self._cpu_seconds = now, cpu_seconds
        return sample


class IdleCores:
    """The idle time of this node's cores, which other nodes and programs may share."""

    def __init__(self) -> None:
        self._core_count = count_available_cores()
        self._sampled_at, self._idle_seconds = time.monotonic(), self._read_idle_seconds()
        self._was_idle = True  # in the last sample
        self.has_spare_capacity = True  # A merge that started here would not be late.

    @staticmethod
    def _read_idle_seconds() -> float:
        times = psutil.cpu_times(percpu=True)
        cores = os.sched_getaffinity(0) if hasattr(os, "sched_getaffinity") else range(len(times))
        # A container may list only its own cores.
        return sum(t.idle for i, t in enumerate(times) if i in cores or len(times) <= len(cores))

    def update_share(self) -> None:
        if (elapsed_seconds := time.monotonic() - self._sampled_at) >= _IDLE_SAMPLE_SECONDS:
            previous, self._idle_seconds = self._idle_seconds, self._read_idle_seconds()
            self._sampled_at += elapsed_seconds
            idle_count = (self._idle_seconds - previous) / elapsed_seconds
            is_idle = MAX_SLOWDOWN * idle_count >= self._core_count
            # One idle sample can be newer than the report of a starved merger on the same cores.
            self.has_spare_capacity, self._was_idle = is_idle and self._was_idle, is_idle
