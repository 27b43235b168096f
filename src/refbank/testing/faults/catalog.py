"""Every fault by name, and what each needs from the machine."""

from __future__ import annotations

import functools
from collections.abc import Callable

from refbank.testing.faults import (
    channel_faults,
    combined_faults,
    disaster_faults,
    disk_faults,
    divided_merge_faults,
    identity_faults,
    membership_faults,
    metadata_faults,
    network_faults,
    node_row_faults,
    operator_faults,
    pack_faults,
    process_faults,
    replica_faults,
    retraction_faults,
    review_faults,
    row_file_faults,
    slow_faults,
    snapshot_faults,
    station_faults,
)
from refbank.testing.faults.failpoint_faults import interrupt_at_failpoint, list_failpoints
from refbank.testing.faults.sandbox import can_mount_disks
from refbank.testing.faults.testbed import FaultTestbed, RunOptions

Fault = Callable[[FaultTestbed], None]

_PORTABLE_FAULTS: list[Fault] = [
    process_faults.kill_minority,
    process_faults.pause_minority,
    process_faults.kill_merger,
    process_faults.pause_merger,
    process_faults.kill_children,
    process_faults.restart_in_turn,
    process_faults.crash_repeatedly,
    process_faults.kill_all,
    process_faults.pause_all,
    process_faults.kill_majority,
    process_faults.pause_majority,
    process_faults.hide_shard,
    disk_faults.empty_disks,
    disk_faults.empty_disk_during_outage,
    disk_faults.restore_disks,
    disk_faults.form_stale_majority,
    disk_faults.corrupt_stopped_disks,
    disk_faults.corrupt_running_disks,
    identity_faults.insert_foreign_disk,
    identity_faults.restore_with_surviving_nodes,
    station_faults.kill_station,
    station_faults.empty_station_disk,
    station_faults.restore_station_disk,
    station_faults.return_with_backlog,
    station_faults.jump_station_clock,
    retraction_faults.retract_during_sync,
    membership_faults.replace_dead_node,
    membership_faults.add_and_remove_voter,
    membership_faults.add_and_lose_scoring_node,
    membership_faults.kill_all_during_membership_changes,
    membership_faults.kill_all_during_replacement,
    combined_faults.combine_minority_faults,
    combined_faults.combine_faults_without_recovery,
]
_DIVIDED_MERGE_FAULTS: list[Fault] = [
    divided_merge_faults.kill_node_in_divided_merge,
    divided_merge_faults.pause_node_in_divided_merge,
]
_OPERATOR_FAULTS: list[Fault] = [
    operator_faults.resize_while_merger_dies,
    operator_faults.reuse_deleted_name,
    membership_faults.kill_all_during_moves,
]
_NODE_ROW_FAULTS: list[Fault] = [
    node_row_faults.damage_storage_node_rows,
    node_row_faults.damage_scoring_node_rows,
]
_ETCD_FAULTS: list[Fault] = [
    process_faults.kill_etcd_leader,
    process_faults.pause_etcd_leader,
    process_faults.pause_etcd_process,
    disk_faults.corrupt_etcd_records,
    disk_faults.kill_all_during_rejoin,
]
_SQLITE_FAULTS: list[Fault] = [
    metadata_faults.lose_sqlite_file,
    metadata_faults.restore_sqlite_file,
]
_NETWORK_FAULTS: list[Fault] = [
    network_faults.partition_minority,
    network_faults.partition_merger,
    network_faults.partition_all,
    network_faults.partition_with_bridge,
    network_faults.drop_packets_one_way,
    network_faults.drop_connections_one_way,
    network_faults.drop_replies_to_plants,
    network_faults.drop_random_packets,
    network_faults.block_merger_connections,
    network_faults.block_replica_connections,
    network_faults.reboot_silently,
    membership_faults.cut_off_plant,
    membership_faults.replace_partitioned_node,
]
_MOUNTED_DISK_FAULTS: list[Fault] = [
    disk_faults.fill_minority_disks,
    disk_faults.fill_replica_disks,
    disk_faults.block_replica_disks,
    disk_faults.fill_all_disks,
    disk_faults.slow_disks,
    disk_faults.cut_minority_power,
    disk_faults.cut_all_power,
    station_faults.cut_station_power,
    membership_faults.fill_plant_disks,
]
_LINE_FAULTS: list[Fault] = [
    replica_faults.kill_line_at_each_update_step,
    replica_faults.lose_sharing_station,
    replica_faults.compact_under_line,
    replica_faults.kill_all_under_line,
    replica_faults.switch_scoring_modes,
    replica_faults.corrupt_running_replicas,
    replica_faults.corrupt_stopped_replicas,
    replica_faults.delete_replica_directories,
    replica_faults.restore_line_disk,
    replica_faults.restore_line_disk_without_quorum,
    replica_faults.revoke_line_credential,
    replica_faults.kill_line_plant_nodes,
    replica_faults.serve_wrong_bytes_to_line,
    replica_faults.restore_cluster_under_line,
    row_file_faults.kill_line_at_each_collection_step,
    row_file_faults.corrupt_rows_on_disk,
    row_file_faults.block_row_reads,
]
_CHANNEL_FAULTS: list[Fault] = [
    channel_faults.kill_at_each_promotion_step,
    channel_faults.kill_nodes_while_gate_blocks,
]
_LINE_DISK_FAULTS: list[Fault] = [
    replica_faults.cut_line_power_at_each_update_step,
    replica_faults.fill_line_disk,
    replica_faults.block_line_disk,
    row_file_faults.cut_line_power_at_each_collection_step,
    row_file_faults.fill_disk_during_compaction,
]


def list_faults(options: RunOptions) -> dict[str, Fault]:
    """Return the faults that a run with `options` can inject on this machine."""
    has_etcd, is_current = options.metadata == "etcd", options.previous_release is None
    groups: list[tuple[list[Fault], bool]] = [
        (_PORTABLE_FAULTS, True),
        ([review_faults.break_camera], True),
        ([snapshot_faults.restore_snapshots_of_all_nodes, pack_faults.damage_packs], is_current),
        ([snapshot_faults.restore_snapshots_with_pending_writes], is_current),
        ([snapshot_faults.kill_recovery_between_stores], is_current and has_etcd),
        ([membership_faults.restore_disk_of_earlier_membership], is_current),
        (_OPERATOR_FAULTS, is_current),
        (_DIVIDED_MERGE_FAULTS, is_current),
        (_NODE_ROW_FAULTS, is_current),
        (_ETCD_FAULTS, has_etcd),
        (_SQLITE_FAULTS, not has_etcd and is_current),
        (_NETWORK_FAULTS, options.is_sandboxed),
        ([network_faults.partition_etcd_leader], options.is_sandboxed and has_etcd),
        (_MOUNTED_DISK_FAULTS, options.is_sandboxed and can_mount_disks()),
        (_LINE_FAULTS, True),
        (_CHANNEL_FAULTS, is_current),
        ([replica_faults.retract_while_merges_wait], is_current),
        ([replica_faults.retract_while_line_is_cut_off], options.is_sandboxed),
        (_LINE_DISK_FAULTS, options.is_sandboxed and can_mount_disks()),
        ([process_faults.jump_clocks], process_faults.FAKETIME_LIBRARY is not None),
    ]
    faults = {fault.__name__: fault for group, is_usable in groups if is_usable for fault in group}
    faults |= replica_faults.list_faults_under_line(faults)
    faults |= channel_faults.list_faults_under_stable(faults) if is_current else {}
    faults |= disaster_faults.list_disaster_faults() if is_current and has_etcd else {}
    faults |= slow_faults.list_slow_faults(options)
    for failpoint in list_failpoints():
        is_new = failpoint.is_in_packing or failpoint.is_in_follower
        if (has_etcd or not failpoint.is_in_rejoin) and (is_current or not is_new):
            for action in ("kill", "stop"):
                fault = functools.partial(interrupt_at_failpoint, failpoint, action)
                faults[f"{action}@{failpoint.name}"] = fault
    return faults
