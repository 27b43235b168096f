"""One cluster under load, and what every fault expects of it."""

from __future__ import annotations

import contextlib
import functools
import logging
import os
import random
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Self

import msgspec

from refbank.deployment.topology import MetadataKind, NodeSpec
from refbank.errors import UnavailableError
from refbank.failpoints import FAILPOINT_DIRECTORY_VARIABLE
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.quorum import compute_majority, compute_max_minority
from refbank.replication.sharing import SHARING_DIRECTORY_VARIABLE
from refbank.server.archive.packer import PACK_BLOB_COUNT_VARIABLE
from refbank.testing.faults import audit, sync_delay
from refbank.testing.faults.part_types import PART_TYPES
from refbank.testing.faults.plant import create_recording_client
from refbank.testing.faults.sandbox import Disk, Network, can_mount_disks
from refbank.testing.faults.station_load import PlantDirectory
from refbank.testing.history import HistoryWriter, RecordingClient
from refbank.testing.history.events import QuorumChange, Recovery, Restore
from refbank.testing.local_cluster import LocalCluster

PLANT_COUNT = 2
_SINGLE_THREAD_ENVIRONMENT = {"OPENBLAS_NUM_THREADS": "1"}

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class RunOptions:
    seed: int
    metadata: MetadataKind = "etcd"
    node_count: int = 5
    is_sandboxed: bool = False  # whether this process runs under `get_sandbox_prefix`
    bank_scale: int = 1  # multiplies the capacities of SUMMARY_PART_TYPES
    previous_release: str | None = None  # the PYTHONPATH of each process until its first restart
    delays_syncs: bool = False  # whether the nodes run under sync_delay.py
    measures_gaps: bool = False  # whether the probes of availability.py run


@contextlib.contextmanager
def repeat_in_background(action: Callable[[], None]) -> Iterator[None]:
    is_done = threading.Event()

    def repeat_action() -> None:
        while not is_done.wait(0.05):
            action()

    action()
    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(repeat_action)
        try:
            yield
        finally:
            is_done.set()
        future.result()


class Plant:
    """The process of one plant."""

    def __init__(self, directory: PlantDirectory, command_prefix: Sequence[str]) -> None:
        self.directory, self._command_prefix = directory, command_prefix
        self.process: subprocess.Popen[bytes] | None = None

    @property
    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def start_process(self, arguments: Sequence[str | Path], environment: dict[str, str]) -> None:
        command = [sys.executable, "-m", "refbank.testing.faults", "plant"]
        sharing_directory = str(self.directory.path / "sharing")  # Each plant is a PC of its own.
        with (self.directory.path / "plant.log").open("ab") as log_file:
            self.process = subprocess.Popen(
                [*self._command_prefix, *command, self.directory.path, *arguments],
                stdout=log_file,
                stderr=log_file,
                env=os.environ | environment | {SHARING_DIRECTORY_VARIABLE: sharing_directory},
            )

    def kill_process(self) -> None:
        if self.process is not None:
            self.process.kill()
            self.process.wait()


class FaultTestbed:
    """Nodes are named by their LocalCluster index."""

    def __init__(self, directory: Path, options: RunOptions) -> None:
        self.directory, self.rng = directory, random.Random(options.seed)
        self._options = options
        self.history_directory = directory / "history"
        self.history = HistoryWriter(self.history_directory, "testbed")
        self.restores: list[Restore | Recovery] = []
        self.failpoint_directory = directory / "failpoints"
        self.failpoint_directory.mkdir()
        self.environment = _SINGLE_THREAD_ENVIRONMENT | {
            FAILPOINT_DIRECTORY_VARIABLE: str(self.failpoint_directory),
            PACK_BLOB_COUNT_VARIABLE: "16",
        }
        self.node_environments: dict[int, dict[str, str]] = {}
        self.network = Network() if options.is_sandboxed else None
        self.has_disks = options.is_sandboxed and can_mount_disks()
        self.disks: dict[Path, Disk] = {}  # by mount point
        self.voters = list(range(options.node_count))
        self.nodes = list(self.voters)  # the current members
        self.cluster = LocalCluster(
            directory / "cluster",
            metadata=options.metadata,
            nodes=[NodeSpec(host=self._add_host(f"node-{index}")) for index in self.voters],
            config_overrides={"scoring_thread_count": 2, "merge_thread_count": 1},
            environment=lambda index: self.environment | self.node_environments.get(index, {}),
            command_prefix=self._get_node_prefix,
            timer_scale=1.0,
        )
        for index in self.nodes:
            self.mount_disk(self.cluster.get_data_directory(index))
        self.plants = [self._create_plant(f"plant-{index}") for index in range(PLANT_COUNT)]
        self._resources = contextlib.ExitStack()
        self.connect_client()

    def __enter__(self) -> Self:
        environment = self.environment
        if self._options.previous_release is not None:
            self.environment = environment | {"PYTHONPATH": self._options.previous_release}
        with self._resources as stack:
            stack.enter_context(self.cluster)
            stack.callback(self.kill_plants)
            audit.create_part_types(self.client, self._options.bank_scale)
            self.start_plants()
            self.expect_serving()
            self._resources = stack.pop_all()
        self.environment = environment
        return self

    def __exit__(self, *_: object) -> None:
        self._resources.close()

    def _add_host(self, name: str) -> str:
        return self.network.add_host(name) if self.network else "127.0.0.1"

    def _get_command_prefix(self, name: str) -> list[str]:
        return self.network.get_command_prefix(name) if self.network else []

    def _get_node_prefix(self, index: int) -> list[str]:
        prefix = self._get_command_prefix(f"node-{index}")
        if self._options.delays_syncs:
            prefix += sync_delay.get_command_prefix(self.get_sync_delay_path(index))
        return prefix

    def get_sync_delay_path(self, index: int) -> Path:
        return self.directory / f"node-{index}.sync-delay"

    def mount_disk(self, mount_point: Path) -> None:
        if self.has_disks:
            image_path = self.directory / f"{len(self.disks)}.ext4"
            self.disks[mount_point] = Disk(mount_point, image_path, self._options.bank_scale)

    def _create_plant(self, name: str) -> Plant:
        directory = PlantDirectory(self.directory / "plants" / name)
        self._add_host(name)
        self.mount_disk(directory.disk_directory)
        return Plant(directory, self._get_command_prefix(name))

    # Clients

    def create_client(self, indices: Iterable[int], site: str | None = None) -> RecordingClient:
        config = read_config_file(self.cluster.client_config_path, ClientConfig)
        endpoints = tuple(self.cluster.endpoints[index] for index in indices)
        return create_recording_client(
            self.history, msgspec.structs.replace(config, endpoints=endpoints, site=site)
        )

    def write_client_config(self) -> Path:
        """Return a file for `--config` that names the current members."""
        path = self.cluster.client_config_path.with_name("members-client.toml")
        config = msgspec.toml.decode(self.cluster.client_config_path.read_bytes())
        config["endpoints"] = [self.cluster.endpoints[index] for index in self.nodes]
        path.write_bytes(msgspec.toml.encode(config))
        return path

    def connect_client(self) -> None:
        """Replace `client` with one that knows the current members."""
        self.client = self.create_client(self.nodes)
        self._resources.callback(self.client.close)

    def start_plants(self) -> None:
        endpoints = [f"--endpoint={self.cluster.endpoints[index]}" for index in self.nodes]
        paths = [self.cluster.client_config_path, self.history_directory]
        for plant in self.plants:
            seed_option = f"--seed={self.rng.getrandbits(31)}"
            if not plant.is_running:
                plant.start_process([*paths, seed_option, *endpoints], self.environment)

    def kill_plants(self) -> None:
        for plant in self.plants:
            plant.kill_process()

    # Nodes

    def create_node(
        self, *, is_voting: bool, is_scoring: bool = True, site: str = "main", group: str = "main"
    ) -> int:
        """Configure a node that is not yet a member. Without any role, it is a spare."""
        for removed in set(range(self.cluster.node_count)).difference(self.nodes):
            self.cluster.directory.remove_member(f"node-{removed}")  # It allows only 7 voters.
        host = self._add_host(f"node-{self.cluster.node_count}")
        has_storage = is_voting or group != "main"
        index = self.cluster.add_node_bundle(
            NodeSpec(
                host=host,
                site=site,
                group=group,
                storage=has_storage,
                voting=is_voting,
                scoring=is_scoring,
            )
        )
        self.cluster.directory.update_node_config(f"node-{index}", {"replacement_delay_seconds": 3})
        self.mount_disk(self.cluster.get_data_directory(index))
        return index

    def get_disk(self, index: int) -> Disk:
        return self.disks[self.cluster.get_data_directory(index)]

    def choose_nodes(self, count: int) -> list[int]:
        indices = self.rng.sample(self.voters, count)
        logger.info("chose nodes %s", indices)
        return indices

    def choose_minority(self) -> list[int]:
        max_count = compute_max_minority(len(self.voters))
        return self.choose_nodes(self.rng.choice([1, max_count, max_count]))

    def choose_majority(self) -> list[int]:
        return self.choose_nodes(compute_majority(len(self.voters)))

    def list_other_nodes(self, indices: Sequence[int]) -> list[int]:
        return [index for index in self.voters if index not in indices]

    def kill_nodes(self, indices: Sequence[int]) -> None:
        """Kill the nodes at the same instant."""
        for index in indices:
            self.cluster.pause_node(index)
        for index in indices:
            self.cluster.kill_node(index)

    def start_nodes(self, indices: Iterable[int]) -> None:
        for index in indices:
            self.cluster.start_node(index)

    def sleep_randomly(self, max_seconds: float) -> None:
        time.sleep(self.rng.uniform(0, max_seconds))

    # Expectations. Each raises PromiseError.

    @contextlib.contextmanager
    def allow_lost_quorum(self) -> Iterator[None]:
        self.history.record_event(QuorumChange(has_quorum=False))
        try:
            yield
        finally:
            self.history.record_event(QuorumChange(has_quorum=True))

    def expect_serving(self) -> None:
        """Every running plant scores every part type, with its version floors in force."""
        started_at = time.monotonic()
        audit.wait_until_resolved(
            "P5",
            lambda: [
                f"{plant.directory.name} cannot score part_type={part_type.name}"
                for plant in self.plants
                for part_type in PART_TYPES
                if plant.is_running and plant.directory.read_progress(part_type.name) < started_at
            ],
        )
        logger.info("serving after %.1f s", time.monotonic() - started_at)

    def expect_publishing(self) -> None:
        started_at = time.monotonic()
        audit.publish_probes(self.client)
        logger.info("published after %.1f s", time.monotonic() - started_at)
        self.expect_serving()

    def expect_no_acknowledgement(self, indices: Sequence[int]) -> None:
        part_type = self.rng.choice(PART_TYPES)
        vectors = [[self.rng.random()] * part_type.dimension]
        with self.create_client(indices) as client, contextlib.suppress(UnavailableError):
            receipt = client.submit_contribution(
                part_type.name,
                vectors,
                station_id="minority",
                sequence=self.rng.getrandbits(40),
                timeout_seconds=2.0,
            )
            raise audit.PromiseError("P1", f"nodes {indices} returned {receipt} without a majority")

    def _list_unrecovered(self, index: int, client: RecordingClient) -> list[str]:
        if not self.cluster.is_node_running(index):
            raise audit.PromiseError("recovery", f"node-{index} exited by itself")
        try:
            client.get_manifest(PART_TYPES[0].name, timeout_seconds=2.0)
            statuses = client.get_status(timeout_seconds=5.0).nodes
        except UnavailableError as error:
            return [f"node-{index} does not answer: {error}"]
        if any(s.member.node_id == f"node-{index}" and s.admitted for s in statuses):
            return []
        return [f"node-{index} is not admitted"]

    def expect_recovery(self, indices: Sequence[int] = ()) -> None:
        """The nodes, by default all, are admitted, and each can read the head from a quorum."""
        started_at = time.monotonic()
        for index in indices or self.nodes:
            with self.create_client([index]) as client:
                list_problems = functools.partial(self._list_unrecovered, index, client)
                audit.wait_until_resolved("recovery", list_problems)
        for plant in self.plants:
            if not plant.is_running:
                raise audit.PromiseError("recovery", f"{plant.directory.name} exited by itself")
        logger.info("recovered after %.1f s", time.monotonic() - started_at)
