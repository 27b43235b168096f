"""Restarts each node on this release, while load processes of both releases run."""

from __future__ import annotations

import contextlib
import os
import subprocess
import sys
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import msgspec

import refbank
from refbank.client.sync_client import Client
from refbank.deployment.ports import PortReservations
from refbank.deployment.topology import MetadataKind
from refbank.replication.sharing import SHARING_DIRECTORY_VARIABLE
from refbank.testing.local_cluster import LocalCluster
from refbank.testing.upgrade import load
from refbank.testing.upgrade.audit import UpgradeAudit
from refbank.testing.waiting import wait_until

CURRENT_SOURCE = Path(refbank.__file__).parents[1]
_CREATE_BUNDLES_SCRIPT = """
import sys
from refbank.deployment.cluster_directory import ClusterDirectory
from refbank.deployment.processes import warm_kernel_cache
from refbank.deployment.topology import create_members, list_uniform_nodes
directory, metadata, *ports = sys.argv[1:]
nodes, choose_port = list_uniform_nodes(len(ports), 0), map(int, ports).__next__
members = create_members(nodes, metadata=metadata, tls=True, choose_port=choose_port)
ClusterDirectory(directory).create_cluster(members, metadata)
warm_kernel_cache()
"""
_EVENT_DECODER = msgspec.json.Decoder(load.Event)


@dataclass(frozen=True)
class UpgradeOptions:
    previous_source: Path  # the `src` directory of the earlier release
    node_count: int = 3
    metadata: MetadataKind = "etcd"
    row_count: int = 300
    capacity: int = 1_000_000
    phase_seconds: float = 0.0  # of further load after each restart


@dataclass(frozen=True)
class UpgradeReport:
    violations: Counter[str]
    events: dict[str, list[load.Event]]  # by the name of the load process


def _create_environment(source: Path) -> dict[str, str]:
    return {"PYTHONPATH": str(source), "OPENBLAS_NUM_THREADS": "1"}


def _run_python(source: Path, *arguments: object) -> None:
    command = [sys.executable, "-P", *map(str, arguments)]
    subprocess.run(command, env=os.environ | _create_environment(source), check=True)


class LoadProcess:
    """The stations' state and the events outlive a restart."""

    def __init__(self, cluster: LocalCluster, client: Client, directory: Path) -> None:
        self.name, self._directory = directory.name, directory
        self._events_path = directory.with_suffix(".jsonl")
        self._log_path = directory.with_suffix(".log")
        tokens = [
            client.create_credential("station", f"{self.name}-{mode}", may_replicate=True).token
            for mode in load.SCORING_MODES
        ]
        self._arguments = ["run", str(cluster.client_config_path), str(directory), *tokens]
        self._process: subprocess.Popen[bytes] | None = None

    def start_process(self, source: Path) -> None:
        sharing = {SHARING_DIRECTORY_VARIABLE: str(self._directory / "sharing")}
        with self._events_path.open("ab") as events_file, self._log_path.open("ab") as log_file:
            self._process = subprocess.Popen(
                [sys.executable, "-P", load.__file__, *self._arguments],
                stdin=subprocess.PIPE,
                stdout=events_file,
                stderr=log_file,
                env=os.environ | _create_environment(source) | sharing,
            )

    def _create_error(self) -> RuntimeError:
        log_end = self._log_path.read_text(errors="replace")[-4000:]
        return RuntimeError(f"the load process {self.name!r} has failed:\n{log_end}")

    def stop_process(self) -> None:
        assert self._process is not None
        self._process.communicate(timeout=load.TIMEOUT_SECONDS)
        if self._process.returncode:
            raise self._create_error()

    def kill_process(self) -> None:
        if self._process is not None:
            with self._process:
                self._process.kill()

    def read_events(self) -> list[load.Event]:
        complete_lines = self._events_path.read_bytes().rpartition(b"\n")[0]
        return _EVENT_DECODER.decode_lines(complete_lines)

    def wait_for_rounds(self, since: float) -> None:
        """Wait until each thread has finished a round that started after the monotonic `since`."""

        def have_rounds_finished() -> bool:
            if self._process is None or self._process.poll() is not None:
                raise self._create_error()
            rounds = [event for event in self.read_events() if isinstance(event, load.Round)]
            return len({r.thread_name for r in rounds if r.started_at > since}) == load.THREAD_COUNT

        wait_until(have_rounds_finished, load.TIMEOUT_SECONDS)


def _is_ready_for_restart(client: Client) -> bool:
    """The condition of docs/deployment.md."""
    status = client.get_status(timeout_seconds=load.TIMEOUT_SECONDS)
    is_replicated = all(part_type.live_replica_count >= 2 for part_type in status.part_types)
    return is_replicated and all(node.live and node.admitted for node in status.nodes)


def _wait_for_versions(client: Client, count: int) -> None:
    version = load.read_head_version(client) + count
    wait_until(lambda: load.read_head_version(client) >= version, load.TIMEOUT_SECONDS)


def _run_phase(client: Client, processes: list[LoadProcess], options: UpgradeOptions) -> None:
    """Wait until each kind of load has succeeded, and a version has been published after that."""
    started_at = time.monotonic()
    for process in processes:
        process.wait_for_rounds(started_at)
    _wait_for_versions(client, 1)
    time.sleep(options.phase_seconds)


def upgrade_cluster(directory: Path, options: UpgradeOptions) -> UpgradeReport:
    """The earlier release writes the bundles and the bank. `directory` keeps the logs."""
    previous_source, cluster_directory = options.previous_source, directory / "cluster"
    sources = [previous_source] * options.node_count
    with contextlib.ExitStack() as stack:
        reservations = stack.enter_context(contextlib.closing(PortReservations()))
        ports = [reservations.choose_port() for _ in sources]
        layout = (cluster_directory, options.metadata, *ports)
        _run_python(previous_source, "-c", _CREATE_BUNDLES_SCRIPT, *layout)
        cluster = LocalCluster(
            cluster_directory,
            config_overrides={"scoring_thread_count": 2, "merge_thread_count": 2},
            environment=lambda index: _create_environment(sources[index]),
            timer_scale=1.0,  # An earlier release may lack the setting.
        )
        stack.enter_context(cluster)
        bank = (cluster.client_config_path, options.row_count, options.capacity)
        _run_python(previous_source, load.__file__, "create-bank", *bank)
        client, processes = cluster.create_client(), []
        releases = {"previous": previous_source, "current": CURRENT_SOURCE}
        for name, source in (releases | {"upgraded": previous_source}).items():
            processes.append(process := LoadProcess(cluster, client, directory / name))
            stack.callback(process.kill_process)
            process.start_process(source)
        _run_phase(client, processes, options)
        for index in range(options.node_count):
            wait_until(lambda: _is_ready_for_restart(client), load.TIMEOUT_SECONDS)
            cluster.stop_node(index)
            _wait_for_versions(client, 3)  # The node misses uploads and removals.
            sources[index] = CURRENT_SOURCE
            cluster.start_node(index)
            cluster.wait_until_ready([index])
            wait_until(lambda: _is_ready_for_restart(client), load.TIMEOUT_SECONDS)
            _run_phase(client, processes, options)
        processes[-1].stop_process()
        processes[-1].start_process(CURRENT_SOURCE)
        for _ in range(2):  # The second round of an administrator finishes the first one.
            _run_phase(client, processes, options)
        for process in processes:
            process.stop_process()
        events = {process.name: process.read_events() for process in processes}
        audit = UpgradeAudit(client, [event for items in events.values() for event in items])
        return UpgradeReport(Counter(audit.list_violations(options.capacity)), events)
