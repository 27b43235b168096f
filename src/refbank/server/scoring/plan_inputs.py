"""The nodes and the banks that a placement is planned from."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass, field, replace

from refbank.forks import cached_property
from refbank.protocol.messages import Member, PartType
from refbank.replication.residency import BYTES_PER_VALUE, estimate_row_bytes

GIL_SECONDS_PER_PART = 0.001  # with TLS; all workers of a node share one interpreter lock
_RESIDENT_BYTES_PER_VALUE = 5  # float32 rows and their index, without the copies of wide rows


@dataclass(frozen=True)
class Host:
    member: Member
    core_count: int
    memory_bytes: int
    loaded_counts: Mapping[str, int] = field(default_factory=dict)  # shards, with loading ones
    shard_limits: Mapping[str, int] = field(default_factory=dict)  # by its disk; see disk_budget.py
    loading_names: frozenset[str] = frozenset()
    is_upgraded: bool = True  # False for release 0.6.0, whose plan differs


@dataclass(frozen=True)
class Demand:
    part_type: PartType
    row_count: int
    core_count: float  # in use for scoring
    parts_per_second: float = 0.0
    bank_count: int = 1  # 2 while `stable` may have other bases than the head
    is_tight: bool = False  # It gets no room to grow, since another bank would have no replica.

    def compute_utilization(self, host: Host) -> float:
        """Return how busy `host` would be as the only replica."""
        gil_utilization = self.parts_per_second * GIL_SECONDS_PER_PART
        return max(self.core_count / host.core_count, gil_utilization)

    @property
    def name(self) -> str:
        return self.part_type.name

    @property
    def is_busy(self) -> bool:
        return bool(self.core_count or self.parts_per_second)

    @cached_property
    def copy_factor(self) -> float:
        """Return how much the copies of wide rows enlarge a bank. Rows on a disk have none."""
        dimension = self.part_type.dimension
        return estimate_row_bytes("rows", dimension) / (BYTES_PER_VALUE["rows"] * dimension)

    @cached_property
    def tight_row_count(self) -> int:
        """Return the rows, rounded up by at most a sixteenth, or to a multiple of 1,024."""
        step = max(1 << max(self.row_count.bit_length() - 5, 0), 1024)
        return -(-self.row_count // step) * step

    @cached_property
    def shard_bytes(self) -> int:
        # Rounded up to a power of two, so that a growing bank seldom moves.
        row_count = min(self.part_type.capacity, 1 << max(self.row_count - 1, 0).bit_length())
        if self.is_tight:
            row_count = min(row_count, self.tight_row_count)
        row_count *= self.bank_count
        total_bytes = row_count * self.part_type.dimension * _RESIDENT_BYTES_PER_VALUE
        return round(total_bytes * self.copy_factor) // self.part_type.shard_count + 1

    @cached_property
    def at_capacity(self) -> Demand:
        return replace(self, row_count=self.part_type.capacity)

    @property
    def bank_bytes(self) -> int:
        return self.shard_bytes * self.part_type.shard_count
