"""A cluster of two storage groups with a follower, and the manual's steps after disasters."""

from __future__ import annotations

import contextlib
import logging
import random
import shutil
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

from refbank.deployment.topology import NodeSpec
from refbank.testing.backup_follower import run_backup_follower
from refbank.testing.faults import audit
from refbank.testing.faults.disk_faults import replace_content
from refbank.testing.faults.identity_faults import reinstall_storage_nodes
from refbank.testing.faults.sandbox import run_command
from refbank.testing.local_cluster import LocalCluster

GROUPS = "main", "second"  # Only the first one votes.

logger = logging.getLogger(__name__)


class DisasterCluster(LocalCluster):
    def __init__(self, directory: Path, group_size: int) -> None:
        nodes = [NodeSpec(group=g, voting=g == "main") for g in GROUPS for _ in range(group_size)]
        super().__init__(
            directory / "cluster",
            metadata="etcd",
            nodes=nodes,
            config_overrides={"scoring_thread_count": 1, "merge_thread_count": 1},
        )
        self.indices = {g: [i for i, n in enumerate(nodes) if n.group == g] for g in GROUPS}
        self._path, self._backup_count = directory, 0
        self._follower_scope = contextlib.ExitStack()
        self.has_follower = False

    @property
    def backup_directory(self) -> Path:
        return self._path / f"backup-{self._backup_count}"

    def close(self) -> None:
        self.kill_follower()
        super().close()

    def start_follower(self) -> None:
        """Return once the backup is complete."""
        self.kill_follower()
        with audit.require_success("restore", "starting the follower"):
            follower = run_backup_follower(self.backup_directory, self.client_config_path)
            self._follower_scope.enter_context(follower)
        self.has_follower = True

    def kill_follower(self) -> None:
        self._follower_scope.close()
        self.has_follower = False

    def _run_refbank(self, *arguments: str | Path) -> list[str]:
        """Return the command's error, if it has failed."""
        command = [sys.executable, "-m", "refbank", *map(str, arguments)]
        try:
            result = subprocess.run(
                command, capture_output=True, text=True, timeout=2 * audit.LIVENESS_TIMEOUT_SECONDS
            )
        except subprocess.TimeoutExpired:
            raise audit.PromiseError("restore", f"{command[2:]} has not ended") from None
        logger.info("%s exited with %d: %s", command[2:], result.returncode, result.stderr)
        return [result.stderr] if result.returncode else []

    def _require_command(self, *arguments: str | Path) -> None:
        if errors := self._run_refbank(*arguments):
            raise audit.PromiseError("restore", f"refbank {arguments[0]} failed: {errors[0]}")

    def _run_restore(self, *options: str | Path) -> list[str]:
        arguments = self.backup_directory, *options, "--config", self.client_config_path
        return self._run_refbank("restore", *arguments)

    def _start_nodes(self, indices: Sequence[int]) -> None:
        for index in indices:
            self.start_node(index)
        with audit.require_success("recovery", "starting the nodes"):
            self.wait_until_ready()

    def _kill_everything(self) -> None:
        self.kill_follower()
        for stop in self.pause_node, self.kill_node:
            for index in range(self.node_count):
                stop(index)

    def _copy_disk(self, index: int, kind: str) -> Path:
        shutil.rmtree(path := self._path / f"{kind}-{index}", ignore_errors=True)
        run_command("cp", "-a", self.get_data_directory(index), path)
        return path

    def take_snapshots(self, group: str) -> None:
        for index in self.indices[group]:
            self.stop_node(index)
        for index in self.indices[group]:
            self._copy_disk(index, "snapshot")
        self._start_nodes(self.indices[group])

    def restore_backup(self, rng: random.Random, *, has_old_disks: bool) -> None:
        """Lose all nodes. The old disks turn up in the first run, or in a repetition."""
        self._kill_everything()
        indices, options = range(self.node_count), list[str | Path](["--keep-credentials"])
        runs = [options.copy()] * (rng.random() < 0.3)
        for index in rng.sample(indices, len(indices)) if has_old_disks else ():
            options += "--old-data-directory", self._copy_disk(index, "old-disk")
        reinstall_storage_nodes(self, indices)
        self._start_nodes(indices)
        for run_options in (*runs, options):
            if errors := self._run_restore(*run_options):
                raise audit.PromiseError("restore", f"the restore failed: {errors[0]}")

    def recover_from_snapshots(self) -> None:
        """Follow "Snapshots of all nodes" in docs/recovery.md. Later backups have a new target."""
        self._kill_everything()
        for index in range(self.node_count):
            replace_content(self.get_data_directory(index), self._path / f"snapshot-{index}")
        for index in self.indices["second"]:
            self.start_node(index)
        first_index, *other_indices = self.indices["main"]
        arguments = "cluster", "recover", "--yes", "--config", self.get_config_path(first_index)
        audit.wait_until_resolved("recovery", lambda: self._run_refbank(*arguments))
        for index in other_indices:
            self._require_command("cluster", "mark-stale", "--config", self.get_config_path(index))
        self._start_nodes(self.indices["main"])
        errors = self._run_restore("--decisions-only")
        if errors and "refbank channel policy" not in errors[0]:  # The scenario sets the policy.
            raise audit.PromiseError("restore", f"--decisions-only failed: {errors[0]}")
        self._backup_count += 1
