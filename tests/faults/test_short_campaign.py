"""The short fault set. Each class is one run."""

import os
import shutil
import subprocess
import sys

import pytest

from refbank.testing.faults.failpoint_faults import list_failpoints
from refbank.testing.faults.process_faults import FAKETIME_LIBRARY
from refbank.testing.faults.runner import run_faults
from refbank.testing.faults.sandbox import can_mount_disks, get_sandbox_prefix
from refbank.testing.faults.testbed import RunOptions

pytestmark = [pytest.mark.timeout(1800), pytest.mark.under_load]


def assert_promises_hold(tmp_path, options, fault_names):
    report = run_faults(tmp_path / "run", options, fault_names)
    assert report.violations == [], f"see {tmp_path}/run/faults.log"
    assert report.fault_counts.keys() == set(fault_names)
    assert report.version_count > len(fault_names)
    return report


def require_tool(name, is_installed):
    """`make test` provides the tool, so CI must not pass without its faults."""
    if not is_installed:
        end_test = pytest.fail if os.environ.get("REFBANK_REQUIRE_FAULT_TOOLS") else pytest.skip
        end_test(f"needs {name}; run `make fault-tools`, and add .tools/bin to PATH")


def require_sandbox():
    """The probe does not use `Network`, so that a bug there fails instead of skipping."""
    require_tool("nft", shutil.which("nft"))
    probe = "ip link add type veth && ip link add type bridge && nft add table ip probe"
    command = ["env", *get_sandbox_prefix(), "sh", "-c", probe]
    if (result := subprocess.run(command, capture_output=True, text=True)).returncode != 0:
        pytest.skip(f"this machine provides no private network: {result.stderr}")


def assert_promises_hold_in_sandbox(tmp_path, seed, fault_names, node_count=5):
    require_sandbox()
    result = subprocess.run(
        [
            *(sys.executable, "-m", "refbank.testing.faults", "campaign", tmp_path),
            *(f"--first-seed={seed}", "--run-count=1", f"--node-count={node_count}"),
            *(f"--fault={name}" for name in fault_names),
        ],
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout + result.stderr
    assert result.stdout.splitlines()[-1].startswith(f"{len(fault_names)} faults")


class TestNodeCrashes:
    def test_promises_hold(self, tmp_path):
        fault_names = [
            "kill_etcd_leader",
            "pause_merger",
            "kill@ingest-after-ledger-commit",
            "kill@catalog-after-commit",
            "kill_majority",
            "kill_all",
        ]
        assert_promises_hold(tmp_path, RunOptions(seed=1), fault_names)


class TestPacking:
    def test_promises_hold(self, tmp_path):
        fault_names = ["kill@pack-before-install", "kill@pack-during-deletion", "damage_packs"]
        fault_names.append("kill@follower-after-decisions")
        assert_promises_hold(tmp_path, RunOptions(seed=23, node_count=3), fault_names)


class TestLostDisks:
    def test_promises_hold(self, tmp_path):
        fault_names = [
            "restore_disks",
            "corrupt_running_disks",
            "form_stale_majority",
            "kill@rejoin-after-learner",
            "replace_dead_node",
        ]
        assert_promises_hold(tmp_path, RunOptions(seed=2), fault_names)


class TestLargerBanks:
    """Shards of over 1,024 rows have trained indexes, which the other runs never reach."""

    def test_promises_hold(self, tmp_path):
        fault_names = ["kill_merger", "kill_all"]
        options = RunOptions(seed=8, node_count=3, bank_scale=30)
        assert_promises_hold(tmp_path, options, fault_names)


class TestDividedMerges:
    def test_promises_hold(self, tmp_path):
        fault_names = ["kill_node_in_divided_merge", "pause_node_in_divided_merge"]
        assert_promises_hold(tmp_path, RunOptions(seed=31, node_count=3), fault_names)


class TestNodesWithRowsOnDisk:
    def test_promises_hold(self, tmp_path):
        fault_names = ["damage_storage_node_rows", "damage_scoring_node_rows"]
        assert_promises_hold(tmp_path, RunOptions(seed=24, node_count=3), fault_names)


class TestStationsOnSqlite:
    def test_promises_hold(self, tmp_path):
        fault_names = [
            "kill@station-after-send",
            "restore_station_disk",
            "return_with_backlog",
            "kill@publish-after-staging",
            "hide_shard",
            "empty_disks",
            "pause_majority",
        ]
        options = RunOptions(seed=3, metadata="sqlite", node_count=3)
        assert_promises_hold(tmp_path, options, fault_names)


class TestLostSqliteFile:
    def test_promises_hold(self, tmp_path):
        options = RunOptions(seed=10, metadata="sqlite", node_count=3)
        assert_promises_hold(tmp_path, options, ["restore_sqlite_file", "lose_sqlite_file"])


class TestFaultyStation:
    def test_promises_hold(self, tmp_path):
        fault_names = [
            "kill_all",
            "break_camera",
            "kill@ingest-after-hold",
            "kill@review-after-rejection",
            "empty_disks",
        ]
        report = assert_promises_hold(tmp_path, RunOptions(seed=9, node_count=3), fault_names)
        assert min(report.review_counts.values()) > 0, report.review_counts


class TestForeignDisksAndRestores:
    def test_promises_hold(self, tmp_path):
        fault_names = ["restore_with_surviving_nodes", "insert_foreign_disk"]
        assert_promises_hold(tmp_path, RunOptions(seed=12, node_count=3), fault_names)


class TestSnapshotsAndWithdrawals:
    def test_promises_hold(self, tmp_path):
        fault_names = ["kill@station-after-withdrawal-write", "restore_snapshots_of_all_nodes"]
        assert_promises_hold(tmp_path, RunOptions(seed=15, node_count=3), fault_names)


class TestClocks:
    def test_promises_hold(self, tmp_path):
        require_tool("faketime", FAKETIME_LIBRARY)
        assert_promises_hold(tmp_path, RunOptions(seed=16, node_count=3), ["jump_clocks"])


class TestChangedMembership:
    def test_promises_hold(self, tmp_path):
        fault_names = ["restore_disk_of_earlier_membership", "kill@station-after-renumbering"]
        assert_promises_hold(tmp_path, RunOptions(seed=17, node_count=3), fault_names)


class TestStationReplicas:
    def test_promises_hold(self, tmp_path):
        fault_names = [
            "lose_sharing_station",
            "corrupt_running_replicas",
            "restore_line_disk",
            "restore_line_disk_without_quorum",
            "revoke_line_credential",
            "serve_wrong_bytes_to_line",
        ]
        options = RunOptions(seed=13, metadata="sqlite", node_count=3)
        report = assert_promises_hold(tmp_path, options, fault_names)
        assert min(report.verdict_counts["local"], report.verdict_counts["cluster"]) > 0


class TestManualChannel:
    def test_promises_hold(self, tmp_path):
        options = RunOptions(seed=31, node_count=3)
        report = assert_promises_hold(tmp_path, options, ["kill_all+stable"])
        assert report.verdict_counts["not_inspected"] > 0  # The guard has refused the defect.


class TestGate:
    def test_promises_hold(self, tmp_path):
        options = RunOptions(seed=32, metadata="sqlite", node_count=3)
        assert_promises_hold(tmp_path, options, ["kill_nodes_while_gate_blocks"])


class TestPartitions:
    def test_promises_hold(self, tmp_path):
        fault_names = ["partition_etcd_leader", "drop_connections_one_way", "partition_all"]
        assert_promises_hold_in_sandbox(tmp_path, 4, fault_names)


class TestConnectionRegressions:
    """Each of these faults once stopped publishing or scoring; see journal/faults-findings.md."""

    def test_promises_hold(self, tmp_path):
        fault_names = ["block_merger_connections", "block_replica_connections", "reboot_silently"]
        assert_promises_hold_in_sandbox(tmp_path, 6, fault_names)


@pytest.mark.skipif(not can_mount_disks(), reason="loop devices need root")
class TestFailingDisks:
    def test_promises_hold(self, tmp_path):
        fault_names = ["cut_all_power", "fill_minority_disks", "fill_all_disks"]
        assert_promises_hold_in_sandbox(tmp_path, 5, fault_names)


@pytest.mark.skipif(not can_mount_disks(), reason="loop devices need root")
class TestStationReplicasWithoutNetwork:
    def test_promises_hold(self, tmp_path):
        fault_names = ["retract_while_line_is_cut_off", "fill_line_disk", "switch_scoring_modes"]
        assert_promises_hold_in_sandbox(tmp_path, 14, fault_names, node_count=3)


@pytest.mark.skipif(not can_mount_disks(), reason="loop devices need root")
class TestDiskRegressions:
    """Each of these faults once stopped publishing or scoring; see journal/faults-findings.md."""

    def test_promises_hold(self, tmp_path):
        fault_names = ["fill_replica_disks", "block_replica_disks", "fill_plant_disks"]
        assert_promises_hold_in_sandbox(tmp_path, 7, fault_names)


def test_failpoints_of_a_rejoin_get_a_node_with_an_empty_disk():
    """Otherwise no process reaches them."""
    names = {failpoint.name for failpoint in list_failpoints() if failpoint.is_in_rejoin}
    assert names >= {"admission-after-boot-record", "rejoin-after-repair", "rejoin-after-learner"}
