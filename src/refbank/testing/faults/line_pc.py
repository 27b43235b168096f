"""A PC with one station process for each scoring mode, and what every fault expects of them."""

from __future__ import annotations

import contextlib
import logging
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence

import msgspec
import numpy as np

from refbank.failpoints import FAILPOINT_DIRECTORY_VARIABLE
from refbank.replication.sharing import SHARING_DIRECTORY_VARIABLE
from refbank.station.replica.status import ScoringMode
from refbank.testing.faults import audit, line_load
from refbank.testing.faults.network_faults import list_hosts, open_network, separate_hosts
from refbank.testing.faults.part_types import COLOCATED
from refbank.testing.faults.sandbox import Disk
from refbank.testing.faults.testbed import FaultTestbed
from refbank.testing.history import events

HOST_NAME = "line-pc"
SCORING_MODES: tuple[ScoringMode, ...] = ("local", "auto", "cluster")

logger = logging.getLogger(__name__)


class LineStation:
    """The process of one station, with a station's credential and failpoints of its own."""

    def __init__(self, line: LinePc, scoring: ScoringMode) -> None:
        self._line, self.scoring, self.station_id = line, scoring, f"line-{scoring}"
        self.state_directory = line.disk_directory / self.station_id
        self.failpoint_directory = line.directory / f"{self.station_id}.failpoints"
        self.failpoint_directory.mkdir(exist_ok=True)
        self._last_verdict_path = line.directory / f"{self.station_id}.verdict"
        self.process: subprocess.Popen[bytes] | None = None
        self.issue_credential()

    def issue_credential(self) -> None:
        with audit.require_success("recovery", "issuing a credential"):
            self.issued = self._line.testbed.client.create_credential(
                "station",
                self.station_id,
                part_types=[COLOCATED.name],
                may_replicate=True,
                timeout_seconds=audit.LIVENESS_TIMEOUT_SECONDS,
            )

    def start_process(self, *, trust_stored_version: bool = False) -> None:
        line, testbed = self._line, self._line.testbed
        certificate = testbed.cluster.ca_certificate
        config = line_load.LineConfig(
            endpoints=[testbed.cluster.endpoints[index] for index in testbed.nodes],
            token=self.issued.token,
            ca_certificate=None if certificate is None else str(certificate),
            site=line.site,
            station_id=self.station_id,
            scoring=self.scoring,
            has_rows_on_disk=line.has_rows_on_disk,
            trust_stored_version=trust_stored_version,
            state_directory=str(self.state_directory),
            history_directory=str(testbed.history_directory),
            last_verdict_path=str(self._last_verdict_path),
            patches_path=str(line.patches_path),
        )
        prefix = testbed.network.get_command_prefix(HOST_NAME) if testbed.network else []
        environment = {
            "OPENBLAS_NUM_THREADS": "1",
            FAILPOINT_DIRECTORY_VARIABLE: str(self.failpoint_directory),
            SHARING_DIRECTORY_VARIABLE: str(line.disk_directory / "sharing"),
        }
        with (line.directory / f"{self.station_id}.log").open("ab") as log_file:
            self.process = subprocess.Popen(
                [*prefix, sys.executable, "-m", line_load.__name__],
                stdin=subprocess.PIPE,
                stdout=log_file,
                stderr=log_file,
                env=os.environ | environment,
                start_new_session=True,  # for a share of the CPU like that of a node
            )
        assert self.process.stdin is not None
        with self.process.stdin as stdin:
            stdin.write(msgspec.json.encode(config))

    def send_signal(self, signal_number: int) -> None:
        assert self.process is not None
        self.process.send_signal(signal_number)

    def kill_process(self) -> None:
        if self.process is not None:
            self.process.kill()
            self.process.wait()

    def expect_verdict(
        self, expectation: str, is_expected: Callable[[events.Verdict], bool]
    ) -> events.Verdict:
        """Return a verdict that started after this call, or raise PromiseError."""
        started_at, verdicts = time.monotonic(), list[events.Verdict]()

        def list_problems() -> list[str]:
            if self.process is None or self.process.poll() is not None:
                raise audit.PromiseError("recovery", f"{self.station_id} exited by itself")
            if not self._last_verdict_path.exists():
                return [f"{self.station_id} has no verdict"]
            verdict = msgspec.json.decode(self._last_verdict_path.read_bytes(), type=events.Verdict)
            verdicts[:] = [verdict]
            if verdict.started_at > started_at and is_expected(verdict):
                return []
            return [
                f"{self.station_id} has no {expectation}: its last has scoring={verdict.scoring}, "
                f"version={verdict.score and verdict.score.version} and reason={verdict.reason!r}"
            ]

        audit.wait_until_resolved("P5", list_problems)
        seconds = time.monotonic() - started_at
        logger.info("%s had a %s after %.1f s", self.station_id, expectation, seconds)
        return verdicts[0]

    def expect_judgment(self, min_version: int = 1, path: str | None = None) -> events.Verdict:
        """The station judges a part on `path`; by default on its replica if its mode has one."""
        path = path or ("cluster" if self.scoring == "cluster" else "local")
        return self.expect_verdict(
            f"judgment with scoring={path} on version>={min_version}",
            lambda verdict: (
                verdict.outcome != "not_inspected"
                and verdict.scoring == path
                and verdict.score is not None
                and verdict.score.version >= min_version
            ),
        )

    @contextlib.contextmanager
    def allow_lost_verdicts(self) -> Iterator[None]:
        started_at = time.monotonic()
        try:
            yield
        finally:
            self._line.testbed.history.record_event(
                events.ReplicaLoss(
                    part_type=COLOCATED.name, station_id=self.station_id, started_at=started_at
                )
            )


class LinePc:
    """Its disk outlives each fault, so the stations return to versions that they have missed."""

    def __init__(self, testbed: FaultTestbed, site: str | None, has_rows_on_disk: bool) -> None:
        self.has_rows_on_disk = has_rows_on_disk
        self.testbed, self.site, self.directory = testbed, site, testbed.directory / HOST_NAME
        self.disk_directory = self.directory / "disk"
        self.patches_path = self.directory / "patches.npy"
        if not self.directory.exists():
            self._install_machine()
        self.stations = [LineStation(self, scoring) for scoring in SCORING_MODES]

    def _install_machine(self) -> None:
        testbed = self.testbed
        self.disk_directory.mkdir(parents=True)
        if testbed.network is not None:
            testbed.network.add_host(HOST_NAME)
        testbed.mount_disk(self.disk_directory)
        np.save(
            self.patches_path, patches := COLOCATED.sample_vectors(np.random.default_rng(0), 4096)
        )
        testbed.history.record_event(
            events.HeldOutParts(
                part_type=COLOCATED.name,
                parts=events.pack_array(line_load.select_held_out_parts(patches)),
                rank=line_load.THRESHOLD_RANK,
                max_increase=line_load.MAX_THRESHOLD_INCREASE,
                defective_indices=(line_load.DEFECTIVE_PART_INDEX,),
                patch_counts=line_load.HELD_OUT_PATCH_COUNTS,
            )
        )

    @property
    def replica_stations(self) -> list[LineStation]:
        return [station for station in self.stations if station.scoring != "cluster"]

    def start_stations(
        self, stations: Sequence[LineStation] = (), *, trust_stored_version: bool = False
    ) -> None:
        for station in stations or self.stations:
            station.start_process(trust_stored_version=trust_stored_version)

    def kill_stations(self, stations: Sequence[LineStation] = ()) -> None:
        for station in stations or self.stations:
            station.kill_process()

    def publish_version(self) -> int:
        return audit.publish_probe(self.testbed.client, COLOCATED)

    def expect_catching_up(self, stations: Sequence[LineStation] = ()) -> None:
        version = self.publish_version()
        for station in stations or self.stations:
            station.expect_judgment(version)

    @contextlib.contextmanager
    def allow_disconnection(self) -> Iterator[None]:
        """Meanwhile, a station need not learn of a removal."""
        started_at = time.monotonic()
        try:
            yield
        finally:
            self.testbed.history.record_event(
                events.LineOutage(part_type=COLOCATED.name, started_at=started_at)
            )

    @contextlib.contextmanager
    def cut_off(self) -> Iterator[None]:
        """Drop the PC's packets. Without a private network, pause every node instead."""
        testbed = self.testbed
        with self.allow_disconnection(), contextlib.ExitStack() as stack:
            if testbed.network is not None:
                network = stack.enter_context(open_network(testbed))
                separate_hosts(network, [HOST_NAME], list_hosts(testbed.nodes))
            else:
                stack.enter_context(testbed.allow_lost_quorum())
                for index in testbed.nodes:
                    testbed.cluster.pause_node(index)
                    stack.callback(testbed.cluster.resume_node, index)
            yield

    def inject_disk_fault(
        self, fault: Callable[[list[Disk]], contextlib.AbstractContextManager[object]]
    ) -> contextlib.AbstractContextManager[object]:
        return fault([self.testbed.disks[self.disk_directory]])

    def expect_offline_restart(self, stations: Sequence[LineStation]) -> None:
        """Restart the stations without a network. Each judges parts on the version on its disk."""
        self.kill_stations(stations)
        with self.cut_off():
            self.start_stations(stations, trust_stored_version=True)
            for station in stations:
                station.expect_judgment()


@contextlib.contextmanager
def run_line_pc(
    testbed: FaultTestbed, site: str | None = None, *, has_rows_on_disk: bool = False
) -> Iterator[LinePc]:
    """Yield stations that follow the head, and require the same of them afterwards."""
    line = LinePc(testbed, site, has_rows_on_disk)
    try:
        line.start_stations()
        line.expect_catching_up()
        yield line
        line.expect_catching_up()
    finally:
        line.kill_stations()
