"""The part types of the workload, and their vectors."""

from __future__ import annotations

import functools
from dataclasses import dataclass

import numpy as np

from refbank.client.sync_client import Client
from refbank.protocol.messages import PartTypeSettings
from refbank.simulation.mixture import Mixture
from refbank.vectors import Vectors

_POOL_ROW_COUNT = 8192
_JITTER = 0.02


@dataclass(frozen=True)
class WorkloadPartType:
    """Small enough that the checker can recompute every version, and full within seconds."""

    name: str
    profile: str
    dimension: int
    capacity: int
    shard_count: int
    max_shards_per_node: int | None = None

    def create_on_cluster(
        self, client: Client, timeout_seconds: float, bank_scale: int = 1
    ) -> None:
        client.create_part_type(
            self.name,
            dimension=self.dimension,
            capacity=self.capacity * bank_scale,
            shard_count=self.shard_count,
            timeout_seconds=timeout_seconds,
        )
        self.assign_to_sites(client, (), timeout_seconds)

    def assign_to_sites(
        self, client: Client, sites: tuple[str, ...], timeout_seconds: float
    ) -> None:
        settings = PartTypeSettings(max_shards_per_node=self.max_shards_per_node, sites=sites)
        client.configure_part_type(self.name, settings, timeout_seconds=timeout_seconds)

    def sample_vectors(self, rng: np.random.Generator, row_count: int) -> Vectors:
        """Return rows that no other call returns."""
        pool = _create_pool(self.profile)
        rows = pool[rng.integers(len(pool), size=row_count), : self.dimension]
        return (rows + rng.normal(0.0, _JITTER, rows.shape)).astype(np.float32)


@functools.cache
def _create_pool(profile: str) -> Vectors:
    return Mixture(profile, 0).sample_patches(_POOL_ROW_COUNT, 0, 0)


COLOCATED = WorkloadPartType("colocated", "clustered", 64, 1000, 3)
SPREAD = WorkloadPartType("spread", "overlapping", 24, 400, 2, max_shards_per_node=1)
INSPECTED = WorkloadPartType("inspected", "clustered", 16, 200, 2)  # fed by Station objects

SUMMARY_PART_TYPES = (COLOCATED, SPREAD)
PART_TYPES = (*SUMMARY_PART_TYPES, INSPECTED)
