"""Marks a stopped node's disk as stale, so that it cannot resume the history that it holds.

A recovery writes to one disk. To the others, their start looks like the end of a power loss.
"""

from __future__ import annotations

import contextlib
from pathlib import Path

from refbank.errors import ConflictError, RefbankError
from refbank.server.config import BOOTSTRAP_MARKER_NAME, NodeConfig
from refbank.server.identity.label import discard_cluster_state, is_cache_only
from refbank.server.rejoin.sqlite_check import list_bundle_configs
from refbank.server.rejoin.state import STATE_FILE_NAME, StateFile
from refbank.system.files import check_file_owner, lock_directory, sync_directory


async def mark_disk_stale(config: NodeConfig, *, abandon_recovery: bool = False) -> None:
    """The node then catches up before it votes or scores. Only a cache is deleted."""
    check_file_owner(config.data_directory / STATE_FILE_NAME)
    with lock_directory(config.data_directory, "node"):
        if is_cache_only(config):  # It has no progress record, and would serve its old catalog.
            discard_cluster_state(config)
            return
        state = StateFile(config.data_directory, config.node_id, has_marker=False).state
        has_recovery = state.progress and state.progress.epoch and state.progress.counter == 1
        if has_recovery and not abandon_recovery:
            raise ConflictError(
                f"data_directory={config.data_directory} holds the result of `refbank cluster "
                "recover`; mark only the other nodes, or pass --abandon-recovery if this disk is "
                "from a snapshot or another node has been recovered since"
            )
        await _clear_progress(config)


async def _clear_progress(config: NodeConfig) -> None:
    directory = config.data_directory
    if (directory / STATE_FILE_NAME).exists():
        state_file = StateFile(directory, config.node_id, has_marker=False)
        await state_file.update_state(progress=None, may_bootstrap=False)
    (directory / BOOTSTRAP_MARKER_NAME).unlink(missing_ok=True)
    sync_directory(directory)


async def mark_sibling_disks(config_path: Path, config: NodeConfig) -> list[str]:
    """Mark the other stopped nodes that run in the same cluster directory. Return their IDs."""
    node_ids = []
    for other in list_bundle_configs(config_path.resolve().parent.parent, config):
        if other.node_id != config.node_id and (other.data_directory / STATE_FILE_NAME).exists():
            with (
                contextlib.suppress(RefbankError, OSError),
                lock_directory(other.data_directory, "node"),
            ):
                check_file_owner(other.data_directory / STATE_FILE_NAME)
                await _clear_progress(other)
                node_ids.append(other.node_id)
    return node_ids
