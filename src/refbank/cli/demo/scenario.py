"""The demo's steps: stations contribute while a node dies, then a station inspects parts,
also with every node down."""

from __future__ import annotations

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from refbank.cli.demo import checks
from refbank.cli.demo.checks import Check, Upload, VersionReport
from refbank.cli.output import create_progress
from refbank.client.sync_client import Client
from refbank.deployment.processes import warm_kernel_cache
from refbank.errors import NotFoundError
from refbank.failpoints import FAILPOINT_DIRECTORY_VARIABLE
from refbank.protocol.ledger import Receipt
from refbank.simulation.mixture import DIMENSION, Mixture
from refbank.station.station import Station
from refbank.testing.local_cluster import LocalCluster
from refbank.vectors import Vectors, convert_to_rows

PART_TYPE = "door-panel"
CAPACITY = 2000
NODE_COUNT = 5
STATION_COUNT = 8
ROUND_COUNT = 3
PATCHES_PER_ROUND = 1600
CALIBRATION_PART_COUNT = 100
FALSE_REJECT_RATE = 0.05
INSPECTED_PART_COUNT = 20  # normal ones, and as many defective ones
DEFECT_PATCH_COUNT = 80

_CRASH_ROUND_INDEX = 1
_CRASH_FAILPOINT = "publish-after-tree"
_FIRST_HELD_OUT_STREAM_INDEX = 1000
_PUBLICATION_TIMEOUT_SECONDS = 300.0


class RecordingClient(Client):
    """A station's client that records its uploads, as the independent input of the checks."""

    uploads: dict[str, Upload]  # by contribution ID

    def submit_contribution(self, part_type: str, vectors: Any, **options: Any) -> Receipt:
        receipt, head_version = super().submit_contribution(part_type, vectors, **options), 0
        with contextlib.suppress(NotFoundError):
            head_version = self.get_manifest(part_type).version
        upload = Upload(convert_to_rows(vectors).copy(), receipt, head_version)
        self.uploads.setdefault(receipt.contribution_id, upload)
        return receipt


class Scenario:
    def __init__(self, directory: Path, resources: contextlib.ExitStack) -> None:
        """Start the cluster and the stations; `resources` stops them."""
        self._started_at = time.monotonic()
        self._failpoint_directory = directory / "failpoints"
        self._failpoint_directory.mkdir()
        self._mixture = Mixture("overlapping", 0)
        self._uploads: dict[str, Upload] = {}
        self._parts: list[Vectors] = []
        self._resends: list[tuple[Receipt, Receipt]] = []
        self._progress = resources.enter_context(create_progress())
        self._task = self._progress.add_task("Demo", total=ROUND_COUNT + 5)

        self._log_step("Compiling the kernels for this CPU (cached after the first run)")
        warm_kernel_cache()
        self._log_step(f"Starting {NODE_COUNT} nodes")
        environment = {FAILPOINT_DIRECTORY_VARIABLE: os.fspath(self._failpoint_directory)}
        self._cluster = resources.enter_context(
            LocalCluster(directory / "cluster", NODE_COUNT, environment=environment)
        )
        self._client = self._cluster.create_client()
        self._client.create_part_type(PART_TYPE, DIMENSION, CAPACITY)
        self._stations = []
        for index in range(STATION_COUNT):
            station_id = f"p01-s{index:02}"
            # The first station scores on its own replica, and the others on the cluster.
            token = self._client.create_credential("station", station_id, may_replicate=True).token
            client = resources.enter_context(RecordingClient(self._cluster.endpoints, token))
            client.uploads = self._uploads
            station = Station(
                client,
                PART_TYPE,
                station_id=station_id,
                state_directory=directory / station_id,
                scoring="cluster" if index else "auto",
            )
            self._stations.append(resources.enter_context(station))

    def _log_event(self, message: str) -> None:
        print(f"{time.monotonic() - self._started_at:5.1f} s  {message}", flush=True)

    def _log_step(self, message: str) -> None:
        self._log_event(message)
        self._progress.advance(self._task)

    def _resend_uploads(self) -> None:
        """Repeat every third upload so far, as after lost acknowledgements."""
        for upload in list(self._uploads.values())[::3]:
            original = upload.receipt
            resent = self._client.submit_contribution(
                PART_TYPE,
                upload.vectors,
                station_id=original.station_id,
                sequence=original.sequence,
            )
            self._resends.append((original, resent))

    def _run_round(self, round_index: int) -> None:
        self._log_step(
            f"Round {round_index + 1}: {STATION_COUNT} stations approve "
            f"{PATCHES_PER_ROUND:,} patches each"
        )
        for index, station in enumerate(self._stations):
            patches = self._mixture.sample_patches(PATCHES_PER_ROUND, index, round_index)
            station.add_approved_patches(patches)
        with ThreadPoolExecutor(STATION_COUNT) as executor:
            batches = list(executor.map(Station.sync_contributions, self._stations))
        receipts = [receipt for batch in batches for receipt in batch]
        self._resend_uploads()
        versions = [
            self._client.wait_until_published(receipt, _PUBLICATION_TIMEOUT_SECONDS)
            for receipt in receipts
        ]
        self._log_event(
            f"  {sum(receipt.row_count for receipt in receipts):,} vectors uploaded, and "
            f"published by version {max(versions, default=None)}"
        )

    def _restart_crashed_node(self) -> Check:
        """The failpoint renames its file to `<name>.<process ID>.triggered`."""
        cluster = self._cluster
        for index, member in enumerate(cluster.members):
            name = f"{_CRASH_FAILPOINT}.{cluster.get_process_id(index)}.triggered"
            if (self._failpoint_directory / name).exists() and not cluster.is_node_running(index):
                summary = f"{member.node_id} died mid-merge (SIGKILL); another node took over"
                self._log_event(f"  {summary}. Restarting it")
                cluster.start_node(index)
                return Check("Crash", True, summary)
        return Check("Crash", False, "no node was killed mid-merge")

    def run_rounds(self) -> list[Check]:
        results = []
        for round_index in range(ROUND_COUNT):
            if round_index == _CRASH_ROUND_INDEX:
                (self._failpoint_directory / f"{_CRASH_FAILPOINT}.kill").touch()
            self._run_round(round_index)
            if round_index == _CRASH_ROUND_INDEX:
                results.append(self._restart_crashed_node())
        self._cluster.wait_until_ready()
        return results

    def inspect_parts(self) -> list[Check]:
        self._log_step(
            f"Calibrating on {CALIBRATION_PART_COUNT} normal parts, then inspecting "
            f"{INSPECTED_PART_COUNT} normal and {INSPECTED_PART_COUNT} defective ones"
        )
        station = self._stations[0]
        station.wait_until_ready()
        defect_counts = [0] * (CALIBRATION_PART_COUNT + INSPECTED_PART_COUNT)
        defect_counts += [DEFECT_PATCH_COUNT] * INSPECTED_PART_COUNT
        parts = [
            self._mixture.sample_image(0, _FIRST_HELD_OUT_STREAM_INDEX + index, defect_count)
            for index, defect_count in enumerate(defect_counts)
        ]
        station.calibrate_threshold(parts[:CALIBRATION_PART_COUNT], FALSE_REJECT_RATE)
        self._parts = parts = parts[CALIBRATION_PART_COUNT:]
        verdicts = [station.inspect_part(part) for part in parts]
        versions = {verdict.version for verdict in verdicts if verdict.version is not None}
        banks = {version: self._client.export_vectors(PART_TYPE, version) for version in versions}
        return [
            checks.check_exactness(parts, verdicts, banks),
            checks.check_verdicts(verdicts[:INSPECTED_PART_COUNT], verdicts[INSPECTED_PART_COUNT:]),
        ]

    def audit_versions(self) -> tuple[list[VersionReport], list[Check]]:
        self._log_step("Recomputing each version's radius, and that of centralized greedy")
        reports = [
            checks.create_version_report(self._client, manifest, self._uploads)
            for manifest in reversed(self._client.list_manifests(PART_TYPE))
        ]
        return reports, [
            checks.check_radii(reports),
            checks.check_ledger(reports, self._uploads, self._resends),
        ]

    def inspect_during_outage(self) -> Check:
        station = self._stations[0]
        self._log_step(
            f"Killing all {NODE_COUNT} nodes; {station.station_id} inspects on its own replica"
        )
        version = station.get_state().replica_version
        expected = [self._client.score_patches(PART_TYPE, p, version=version) for p in self._parts]
        for index in range(NODE_COUNT):
            self._cluster.kill_node(index)
        return checks.check_outage([station.inspect_part(p) for p in self._parts], expected)
