"""What a node tells the others about itself."""

from __future__ import annotations

import msgspec


class LoadedShards(msgspec.Struct, frozen=True, omit_defaults=True):
    version: int
    shards: tuple[int, ...]
    stable_version: int | None = None  # as in Replica


class NodeState(msgspec.Struct, frozen=True, kw_only=True):
    node_id: str
    boot_id: str  # changes with each start of the process
    admitted: bool
    can_score: bool
    can_write: bool  # its disk is neither full nor stalled
    can_load: bool  # it can write, and does not keep failing to load a head
    core_count: int
    shard_memory_bytes: int
    loaded: dict[str, LoadedShards]
    is_starting: bool = False  # it is compiling or loading its kernels
    is_draining: bool = False  # it was asked to stop
    has_role: bool = True  # False if the process started as a spare
    feature_level: int = 0  # of its release
    shard_limits: dict[str, int] = {}  # of the banks that do not fit on its disk whole
    loading: dict[str, int] = {}  # the shards that it is about to hold, if more than `loaded`
    members_revision: int = 0  # of its catalog
    awaits_witnesses: bool = False  # see witness_wait.py
    delay_seconds: float = 0.0  # of its disk or its link; see delays.py
    has_link_delay: bool = False
    is_cut_off: bool = False  # It cannot reach a majority of its group, or the metadata store.
    upload_space_bytes: int | None = None  # on a storage node's disk; None in release 0.5.0
    # The part types whose merge on this node is late, each with whether it lacks CPU time.
    late_merges: dict[str, bool] = {}
    # The part types to which it has just been receiving large uploads, whose merges wait for those.
    receiving: frozenset[str] = frozenset()
    surging_names: tuple[str, ...] = ()  # part types that may need more replicas; see demands.py
