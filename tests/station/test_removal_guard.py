"""No part passes because of a removed row, although no version has applied the removal."""

import asyncio
import contextlib
import errno
import json
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from refbank import Client
from refbank.deployment.topology import NodeSpec
from refbank.errors import UnavailableError
from refbank.failpoints import FAILPOINT_DIRECTORY_VARIABLE, hold_failpoint
from refbank.protocol.heads import HeadStatement, read_statement
from refbank.protocol.id_ranges import IdRanges
from refbank.protocol.messages import PartTypeSettings
from refbank.protocol.removed_rows import (
    HeadRemovals,
    RemovalPosition,
    RemovedRowsStatement,
    sign_removed_rows,
)
from refbank.protocol.retention import RETAINED_VERSION_COUNT
from refbank.protocol.transport import NodeUnreachableError
from refbank.protocol.withdrawals import RowSelection
from refbank.replication.removed_row_poller import RemovedRowPoller
from refbank.scoring.local_scorer import LocalScorer
from refbank.scoring.remote.fan_out import FanOut
from refbank.scoring.remote.replicas import Replicas
from refbank.scoring.remote.scorer import RemoteScorer
from refbank.station.contributions.outbox import Outbox
from refbank.station.head_tracker import HeadTracker
from refbank.station.inspection import removal_tracker, scoring_paths
from refbank.station.inspection.position_marker import write_position_marker
from refbank.station.inspection.removal_guard import REFUSAL_PREFIX
from refbank.station.inspection.removal_tracker import RemovalTracker
from refbank.station.replica.source import ClientSource
from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until

from .conftest import Line

PLANT = 3
MODES = [{}, {"top_count": 1}, {"above_threshold_only": True}]


@contextlib.contextmanager
def run_cluster(directory):
    nodes = [NodeSpec()] * 3 + [NodeSpec(storage=False, site="plant")]
    environment = {FAILPOINT_DIRECTORY_VARIABLE: str(directory)}
    with LocalCluster(directory / "cluster", nodes=nodes, environment=environment) as cluster:
        cluster.failpoint_directory = directory
        yield cluster


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("guard")) as cluster:
        yield cluster


class GuardedLine(Line):
    """A bank with an approved defect. Row 1 of its upload is a normal patch that others cover."""

    def __init__(self, cluster, directory):
        super().__init__(cluster.create_client(), directory)
        self.cluster = cluster
        self.create_part_type(capacity=1000)
        self.client.configure_part_type(self.part_type, PartTypeSettings(sites=("plant",)))
        self.publish_vectors(self.sample_patches(300))
        self.good_part = self.export_bank()[:20]
        self.good_part[1, 0] += 0.005
        self.defect = self.good_part.copy()
        self.defect[0, :2] = 1.15
        self.receipt = self.client.submit_contribution(
            self.part_type, self.defect[:2], station_id="other", sequence=1, skip_review=True
        )
        self.version = self.client.wait_until_published(self.receipt, 300)
        # With that row gone, another patch has the largest distance in every mode.
        self.defect[2, 0] += 0.004

    def open_ready_station(self, **options):
        station = self.open_station(**options)
        station.wait_until_ready()
        wait_until(lambda: station.inspect_part(self.defect).version == self.version)
        station.calibrate_threshold([self.sample_patches(20) for _ in range(19)], 0.05)
        assert station.inspect_part(self.defect).outcome == "pass"
        return station

    def hold_merges(self):
        return hold_failpoint(self.cluster.failpoint_directory, f"merge-{self.part_type}")

    def remove_defect(self, kind="retraction"):
        contribution_id = self.receipt.contribution_id
        if kind == "retraction":
            self.client.retract_contribution(self.part_type, contribution_id, reason="a defect")
        else:
            rows = [RowSelection(contribution_id=contribution_id, row_indices=(0, 1))]
            self.client.withdraw_rows(self.part_type, rows, reason="a defect")

    def read_head_with_removal(self):
        head = read_statement(self.client.get_signed_head(self.part_type))
        return head if head.removal_revision else None

    def is_defect_refused(self, station):
        return (station.inspect_part(self.defect).reason or "").startswith(REFUSAL_PREFIX)

    def create_plant_client(self):
        """It reaches the center too, but prefers the plant's node."""
        issued = self.client.create_credential("station", "s1", may_replicate=True)
        return self.cluster.create_client(issued.token, site="plant")


@pytest.fixture
def line(shared_cluster, tmp_path):
    return GuardedLine(shared_cluster, tmp_path)


@pytest.fixture
def private_line(tmp_path):
    with run_cluster(tmp_path) as cluster:
        yield GuardedLine(cluster, tmp_path)


@pytest.mark.parametrize(
    ("scoring", "kind", "is_in_plant"),
    [
        ("local", "retraction", False),
        ("auto", "withdrawal", True),
        ("cluster", "withdrawal", False),
        ("cluster", "retraction", True),
    ],
)
def test_an_unmerged_removal_stops_its_defect_in_every_mode(line, scoring, kind, is_in_plant):
    client = line.create_plant_client() if is_in_plant else None
    with line.open_ready_station(scoring=scoring, client=client) as station:
        expected = [station.inspect_part(line.defect, **mode) for mode in MODES]
        with line.hold_merges():
            line.remove_defect(kind)
            wait_until(lambda: line.is_defect_refused(station))
            for mode, before in zip(MODES, expected, strict=True):
                verdict = station.inspect_part(line.defect, **mode)
                assert (verdict.outcome, verdict.version) == ("not_inspected", line.version)
                assert verdict.reason.startswith(REFUSAL_PREFIX)
                np.testing.assert_array_equal(verdict.distances, before.distances)
                wait_until(
                    lambda m=mode: station.inspect_part(line.good_part, **m).outcome == "pass"
                )
            for share in 0.01, 1.0:  # With 1.0, even the defect's patch has only an upper bound.
                verdict = station.inspect_part(line.defect, exact_above_share=share)
                assert verdict.reason.startswith(REFUSAL_PREFIX)
                verdict = station.inspect_part(line.good_part, exact_above_share=share)
                assert verdict.outcome == "pass"
            # Its distances are those of the version, whose nearest row is the removed one.
            assert station.inspect_part(line.good_part).distances[1] == 0
        wait_until(lambda: station.inspect_part(line.defect).outcome == "fail")


@pytest.mark.parametrize("is_in_plant", [False, True])
def test_a_replica_that_lags_a_compaction_is_guarded_and_catches_up_without_its_bases(
    line, monkeypatch, is_in_plant
):
    async def fetch_unless_held(source, digests):
        while is_lagging or new_bases.intersection(digests):
            await asyncio.sleep(0.05)
        await fetch_blobs(source, digests)

    def publish_version(row_count):
        version = line.publish_vectors(line.sample_patches(row_count))
        new_bases.update({shard.base for shard in line.get_head().shards} - first_bases)
        return version

    is_lagging, new_bases, fetch_blobs = False, set(), ClientSource.fetch_blobs
    first_bases = {shard.base for shard in line.get_head().shards}
    monkeypatch.setattr(ClientSource, "fetch_blobs", fetch_unless_held)
    client = line.create_plant_client() if is_in_plant else None
    with line.open_ready_station(scoring="local", client=client) as station:
        is_lagging = True
        line.remove_defect()
        while not new_bases:
            publish_version(40)
        for _ in range(RETAINED_VERSION_COUNT):
            version = publish_version(2)
        wait_until(lambda: line.is_defect_refused(station))
        assert station.inspect_part(line.good_part).version == line.version
        is_lagging = False
        wait_until(lambda: station.inspect_part(line.good_part).version == version)
        verdict = station.inspect_part(line.defect)
        assert (verdict.outcome, verdict.scoring) == ("fail", "local")
        for patches in line.defect, line.export_bank()[-20:]:
            expected = line.compute_distances(patches)
            assert station.inspect_part(patches).distances == pytest.approx(expected, rel=1e-6)


def test_the_guard_works_on_shards_of_several_nodes_and_through_a_gateway(line, monkeypatch):

    async def refuse_frames(*_):
        raise NodeUnreachableError("a proxy forwards no frames")

    def split_shards(_, route, version, channel):
        return {(shard,): line.version for shard in range(route.part_type.shard_count)}

    with line.open_ready_station() as station, line.hold_merges():
        line.remove_defect()
        for patch in [
            (Replicas, "group_shards", split_shards),
            (FanOut, "score_patches", refuse_frames),
        ]:
            monkeypatch.setattr(*patch)
            wait_until(lambda: line.is_defect_refused(station))
            wait_until(lambda: station.inspect_part(line.good_part, top_count=1).outcome == "pass")


def test_a_node_whose_list_lags_cannot_make_a_part_pass(line, monkeypatch):
    def score_with_removed_rows(scorer, patches, query, *arguments):
        if query.without_removed_rows:
            query = replace(query, without_removed_rows=False, threshold=None)
        return score_patches(scorer, patches, query, *arguments)

    score_patches = scoring_paths.ClusterScorer.score_patches
    monkeypatch.setattr(scoring_paths.ClusterScorer, "score_patches", score_with_removed_rows)
    with line.open_ready_station() as station, line.hold_merges():
        line.remove_defect()
        wait_until(lambda: line.is_defect_refused(station))


@pytest.mark.parametrize("scoring", ["local", "cluster"])
def test_a_version_without_removed_rows_takes_one_search(line, monkeypatch, scoring):
    def record_query(scorer, patches, query, *arguments):
        queries.append(query)
        return score_patches(scorer, patches, query, *arguments)

    def count_guard_searches(**mode):
        queries.clear()
        assert station.inspect_part(line.good_part[2:].repeat(2, 0)[:20], **mode).outcome == "pass"
        return sum(query.without_removed_rows for query in queries)

    scorer_type = LocalScorer if scoring == "local" else scoring_paths.ClusterScorer
    queries, score_patches = [], scorer_type.score_patches
    monkeypatch.setattr(scorer_type, "score_patches", record_query)
    with line.open_ready_station(scoring=scoring) as station:
        with line.hold_merges():
            line.remove_defect()
            wait_until(lambda: line.is_defect_refused(station))
            assert count_guard_searches() == 0  # No nearest row of this part is removed.
            assert count_guard_searches(above_threshold_only=True) >= 1
        wait_until(lambda: station.inspect_part(line.defect).outcome == "fail")
        wait_until(lambda: count_guard_searches(above_threshold_only=True) == 0)


@pytest.mark.parametrize("scoring", ["local", "cluster"])
def test_a_restarted_station_loads_the_list_before_any_pass(line, monkeypatch, scoring):
    async def fail_poll(*_):
        raise UnavailableError("the test blocks the poll")

    options = {"scoring": scoring, "trust_stored_version": True}
    line.open_ready_station(**options).close()
    with line.hold_merges():
        line.remove_defect()
        with monkeypatch.context() as patch:
            patch.setattr(RemovedRowPoller, "poll_nodes", fail_poll)
            station = line.open_station(**options)
            wait_until(lambda: "blocks the poll" in station.inspect_part(line.defect).reason)
        with station:
            wait_until(lambda: line.is_defect_refused(station))


def test_the_list_outlasts_restarts_of_the_station_and_the_plants_node_in_an_outage(private_line):
    line, cluster = private_line, private_line.cluster
    options = {"scoring": "local", "trust_stored_version": True}
    client = line.create_plant_client()
    line.open_ready_station(client=client, directory_name="absent", **options).close()
    with line.hold_merges():
        with line.open_ready_station(client=client, **options) as station:
            line.remove_defect()
            wait_until(lambda: line.is_defect_refused(station))
        wait_until(lambda: list(cluster.get_data_directory(PLANT).glob("removed-rows-1/part*")))
        # Its catalog has the removal, unless it was saved before.
        wait_until(
            lambda: (
                b"removal-markers" in (cluster.get_data_directory(PLANT) / "catalog").read_bytes()
            )
        )
        for index in range(cluster.node_count):
            cluster.kill_node(index)
        for directory_name in ("s1", "absent"):
            with line.open_station(
                client=client, directory_name=directory_name, **options
            ) as station:
                wait_until(lambda: station.inspect_part(line.good_part).outcome == "pass")
                assert line.is_defect_refused(station)
            cluster.start_node(PLANT)
            cluster.wait_until_ready([PLANT])


def test_a_removal_arrives_while_the_polled_node_hangs(private_line, monkeypatch):
    def record_url(poller, url, query):
        polled_urls.append(url) if query.wait_seconds else None
        return request_list(poller, url, query)

    line, polled_urls, request_list = private_line, [], RemovedRowPoller._request_list
    monkeypatch.setattr(RemovedRowPoller, "_request_list", record_url)
    client = line.create_plant_client()
    with line.open_ready_station(scoring="local", client=client) as station, line.hold_merges():
        wait_until(lambda: polled_urls[-1:] == [line.cluster.endpoints[PLANT]])
        line.cluster.pause_node(PLANT)
        line.remove_defect()
        wait_until(lambda: line.is_defect_refused(station))


def withhold_lists(monkeypatch, *, keeps_notices):
    def omit_list(poller, response, base):
        return verify_response(poller, replace(response, signed=None), base)

    def omit_notices(tracker, head):
        observe_head(tracker, replace(head, removal_notices=()))

    verify_response, observe_head = RemovedRowPoller._verify_response, RemovalTracker.observe_head
    monkeypatch.setattr(RemovedRowPoller, "_verify_response", omit_list)
    if not keeps_notices:  # as for a large removal, or beside a node of release 0.6.0
        monkeypatch.setattr(RemovalTracker, "observe_head", omit_notices)


def lacks_list(verdict):
    return "no node has sent their list" in (verdict.reason or "")


@pytest.mark.parametrize("keeps_notices", [True, False])
def test_a_known_removal_without_its_list_stops_the_defect_in_an_outage_and_after_a_restart(
    private_line, monkeypatch, keeps_notices
):
    def check_verdicts():
        if keeps_notices:
            wait_until(lambda: station.inspect_part(line.good_part).outcome == "pass")
            assert line.is_defect_refused(station)
        else:
            wait_until(lambda: lacks_list(station.inspect_part(line.good_part)))
            assert lacks_list(station.inspect_part(line.defect))

    line, options = private_line, {"scoring": "local", "trust_stored_version": True}
    with line.open_ready_station(**options) as station, line.hold_merges():
        withhold_lists(monkeypatch, keeps_notices=keeps_notices)
        line.remove_defect("withdrawal")
        wait_until(lambda: station.inspect_part(line.defect).outcome == "not_inspected")
        for index in range(line.cluster.node_count):
            line.cluster.kill_node(index)
        check_verdicts()
    with line.open_station(**options) as station:
        check_verdicts()


def test_no_verdict_after_a_head_passes_its_removed_defect(line, monkeypatch):
    """The poll of the head resumes before that of the list when an outage ends."""

    async def poll_without_answer(*_):
        await asyncio.sleep(0.1)

    with line.open_ready_station(scoring="local") as station, line.hold_merges():
        monkeypatch.setattr(RemovedRowPoller, "poll_nodes", poll_without_answer)
        line.remove_defect()
        head = wait_until(line.read_head_with_removal)
        station._components.removals.observe_head(head)
        assert line.is_defect_refused(station)
        assert station.inspect_part(line.good_part).outcome == "pass"


@pytest.mark.parametrize("uses_gateway", [False, True])
def test_a_pass_on_the_cluster_needs_the_removals_that_its_node_knows(
    line, monkeypatch, uses_gateway
):
    async def fail_poll(*_):
        is_blocked.set()
        raise UnavailableError("the test blocks the poll")

    async def refuse_frames(*_):
        raise NodeUnreachableError("a proxy forwards no frames")

    with line.open_ready_station(scoring="cluster") as station, line.hold_merges():
        if uses_gateway:
            monkeypatch.setattr(FanOut, "score_patches", refuse_frames)
        monkeypatch.setattr(RemoteScorer, "get_removal_revision", lambda *_: 0)
        with monkeypatch.context() as patch:
            is_blocked = threading.Event()
            patch.setattr(RemovedRowPoller, "poll_nodes", fail_poll)
            wait_until(is_blocked.is_set)
            line.remove_defect()
            wait_until(lambda: lacks_list(station.inspect_part(line.defect)))
        wait_until(lambda: line.is_defect_refused(station))


@pytest.mark.parametrize(
    "fault",
    [
        "full disk",
        "full copy-on-write disk",
        "corrupt file",
        pytest.param(
            "failed disk",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the disk takes no record"
            ),
        ),
    ],
)
def test_a_restart_in_an_outage_trusts_no_outdated_list(private_line, monkeypatch, fault):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    line, options = private_line, {"scoring": "local", "trust_stored_version": True}
    with line.hold_merges():
        with line.open_ready_station(**options) as station:
            if fault == "failed disk":
                monkeypatch.setattr(removal_tracker, "write_position_marker", fail_write)
            if fault in ("failed disk", "full copy-on-write disk"):
                monkeypatch.setattr(removal_tracker, "write_reserved_file", fail_write)
            if fault != "corrupt file":
                monkeypatch.setattr(removal_tracker, "write_state_file", fail_write)
            line.remove_defect()
            wait_until(lambda: line.is_defect_refused(station))
            for index in range(line.cluster.node_count):
                line.cluster.kill_node(index)
        monkeypatch.undo()
        if fault == "corrupt file":
            for path in station._components.directory.glob("removed-rows-*"):
                path.write_bytes(b"corrupt")
        with line.open_station(**options) as station:
            if fault == "full disk":
                wait_until(lambda: station.inspect_part(line.good_part).outcome == "pass")
                assert line.is_defect_refused(station)
                return
            wait_until(
                lambda: lacks_list(v := station.inspect_part(line.defect)) or v.outcome == "pass"
            )
            assert lacks_list(station.inspect_part(line.defect))
            for index in range(line.cluster.node_count):
                line.cluster.start_node(index)
            wait_until(lambda: station.inspect_part(line.good_part).outcome == "pass")
            assert station.inspect_part(line.defect).outcome != "pass"


@pytest.mark.parametrize("scoring", ["local", "cluster"])
def test_the_status_names_a_station_until_it_has_confirmed_a_removal(line, monkeypatch, scoring):
    """No version applies the removal, as under the policy `manual`."""

    def ignore_news(*_):
        is_cut_off.set()

    def is_listed():
        return "station_lags_retraction" in line.list_problem_kinds()

    is_cut_off = threading.Event()
    with line.open_ready_station(scoring=scoring), line.hold_merges():
        with monkeypatch.context() as patch:
            patch.setattr(RemovalTracker, "observe_head", ignore_news)
            patch.setattr(RemovalTracker, "_add_list", ignore_news)
            line.remove_defect()
            wait_until(lambda: is_cut_off.is_set() and is_listed())
        # The ignored answer has advanced the poll's cursor.
        line.client.withdraw_rows(
            line.part_type,
            [RowSelection(contribution_id=line.receipt.contribution_id, row_indices=(0,))],
            reason="a test",
        )
        wait_until(lambda: not is_listed())


def test_the_documented_http_station_uses_the_marks(line, tmp_path):
    def score_defect():
        result = subprocess.run(command, env=environment, capture_output=True, text=True)
        return json.loads(result.stdout)["score"] if result.returncode == 0 else 0.0

    np.save(tmp_path / "summary.npy", line.good_part[2:4])
    np.save(tmp_path / "part.npy", line.defect)
    script = Path(__file__).parents[2] / "examples" / "station.sh"
    command = [script, line.cluster.endpoints[0], line.part_type, "s9", "1"]
    command += [tmp_path / "summary.npy", tmp_path / "part.npy"]
    token = line.client.create_credential("station", "s9").token
    environment = os.environ | {"REFBANK_TOKEN": token, "no_proxy": "*"}
    assert 0 < score_defect() < 0.01
    line.client.set_promotion_policy(line.part_type, "manual")
    line.remove_defect()
    wait_until(lambda: score_defect() > 0.1)


def test_concurrent_removals_leave_no_gap_in_the_notices(line):
    receipts = [
        line.client.submit_contribution(
            line.part_type, line.sample_patches(3), station_id="many", sequence=n, skip_review=True
        )
        for n in range(1, 10)
    ]
    line.client.wait_until_published(receipts[-1], 300)
    records = line.client.list_contributions(line.part_type, station_id="many")
    clients = [
        Client([url], line.cluster.admin_token, ca_certificate=line.cluster.ca_certificate)
        for url in line.cluster.endpoints[:3]
    ]

    def retract(index):
        contribution_id = receipts[index].contribution_id
        clients[index % 3].retract_contribution(line.part_type, contribution_id, reason="a test")

    with line.hold_merges(), ThreadPoolExecutor(9) as executor:
        list(executor.map(retract, range(9)))
        head = wait_until(
            lambda: (h := line.read_head_with_removal()) and len(h.removal_notices) == 9 and h
        )
    for client in clients:
        client.close()
    removals, first_id = HeadRemovals.from_head(head), records[0].first_vector_id
    assert removals.start.revision == 0
    assert removals.ranges.bounds.tolist() == [first_id, first_id + 27]


@pytest.mark.parametrize("path", ["frames", "two rounds", "gateway"])
def test_a_score_keeps_its_distance_and_marks_the_removed_rows(line, monkeypatch, path):
    async def refuse_frames(*_):
        raise NodeUnreachableError("a proxy forwards no frames")

    def split_shards(_, route, version, channel):
        return {(shard,): line.version for shard in range(route.part_type.shard_count)}

    def list_marked(**options):
        result = line.client.score_patches(line.part_type, line.defect, **options)
        return np.flatnonzero(result.is_removed).tolist()

    expected = line.client.score_patches(line.part_type, line.defect)
    assert expected.distances[0] == 0 and list_marked(top_count=1) == []
    if path == "two rounds":
        monkeypatch.setattr(Replicas, "group_shards", split_shards)
    elif path == "gateway":
        monkeypatch.setattr(FanOut, "score_patches", refuse_frames)
    with line.hold_merges():
        line.remove_defect()
        wait_until(lambda: list_marked() == [0, 1])
        result = line.client.score_patches(line.part_type, line.defect)
        np.testing.assert_array_equal(result.distances, expected.distances)
        wait_until(lambda: 0 in list_marked(threshold=0.1))
        wait_until(lambda: 0 in list_marked(top_count=1))
        wait_until(lambda: list_marked(without_removed_rows=True) == [])
    monkeypatch.undo()
    wait_until(lambda: list_marked() == list_marked(top_count=1) == [])


def test_a_lagging_node_does_not_lower_the_position_that_a_restart_requires(tmp_path):
    bank = SimpleNamespace(part_type="door", part_type_id="door")
    head = HeadStatement(
        cluster=None,
        part_type=bank,
        version=5,
        digest="d",
        retracted_version=5,
        epoch="0",
        removal_revision=60,
    )
    position = RemovalPosition.from_head(head)
    write_position_marker(tmp_path, replace(position, revision=100))
    tracker = RemovalTracker(tmp_path, bank, SimpleNamespace(identity=None), lambda _: None)
    with contextlib.closing(tracker):
        tracker.trust_stored_list()
        for revision, is_missing in (60, True), (100, False):
            tracker.observe_head(replace(head, removal_revision=revision))
            ranges = IdRanges.from_ids([revision])
            statement = RemovedRowsStatement(
                position=replace(position, revision=revision),
                digest=ranges.digest,
                clean_version=None,
            )
            tracker._add_list(sign_removed_rows([], statement), ranges)
            assert (tracker.describe_missing_list(5, 0.0) is not None) == is_missing


def publish_own_defect(line, station):
    """Return a defect that passes because of the station's own batch, and that batch's ID."""
    defect = line.good_part.copy()
    defect[0, :2] = -0.3
    assert station.inspect_part(defect).outcome == "fail"
    station.confirm_batch(batch_id := station.add_approved_patches(defect))
    line.sync_station(station)
    wait_until(lambda: station.inspect_part(defect).outcome == "pass")
    return defect, batch_id


def test_a_withdrawal_in_an_outage_is_guarded_at_once_and_sent_without_a_sync(private_line):
    def check_verdicts():
        wait_until(lambda: station.inspect_part(line.good_part).outcome == "pass")
        for mode in MODES:
            assert station.inspect_part(defect, **mode).reason.startswith(REFUSAL_PREFIX)

    line, options = private_line, {"scoring": "local", "trust_stored_version": True}
    with line.open_ready_station(**options) as station:
        defect, batch_id = publish_own_defect(line, station)
        for index in range(line.cluster.node_count):
            line.cluster.kill_node(index)
        with pytest.raises(UnavailableError):
            station.withdraw_batch(batch_id, reason="a crack", timeout_seconds=0.1)
        check_verdicts()
        assert "lacks the withdrawal" in station.get_state().last_sync_error
    with line.open_station(**options) as station:
        check_verdicts()
        for index in range(line.cluster.node_count):
            line.cluster.start_node(index)
        wait_until(
            lambda: (outcome := station.inspect_part(defect).outcome) == "fail" or outcome == "pass"
        )
        assert station.inspect_part(defect).outcome != "pass"
        wait_until(lambda: station.get_state().last_sync_error is None)
    (record,) = line.client.list_contributions(line.part_type, station_id="s1")
    assert [item.reason for item in record.withdrawals] == ["a crack"]


def test_a_withdrawal_does_not_wait_for_a_running_sync(line, monkeypatch):
    def hold_sync(*_):
        is_syncing.set()
        may_continue.wait()

    is_syncing, may_continue = threading.Event(), threading.Event()
    with line.open_ready_station(scoring="local") as station, ThreadPoolExecutor(1) as executor:
        defect, batch_id = publish_own_defect(line, station)
        with monkeypatch.context() as patch:
            patch.setattr(HeadTracker, "check_history", hold_sync)
            sync = executor.submit(station.sync_contributions)
            try:
                wait_until(is_syncing.is_set)
                with pytest.raises(UnavailableError, match="still running"):
                    station.withdraw_batch(batch_id, timeout_seconds=0.1)
                assert station.inspect_part(defect).outcome != "pass"
                wait_until(lambda: station.inspect_part(defect).outcome == "fail")
            finally:
                may_continue.set()
            sync.result()
        line.sync_station(station)
        assert station.get_state().withdrawn_batch_ids == [batch_id]


def test_a_station_records_the_removal_of_its_rows_before_any_version_does(line):
    """An adopted cluster gets all of its patches again, except the recorded ones."""
    with line.open_ready_station(scoring="local") as station:
        publish_own_defect(line, station)
        (record,) = line.client.list_contributions(line.part_type, station_id="s1")
        with line.hold_merges():
            line.client.retract_contribution(
                line.part_type, record.receipt.contribution_id, reason="a crack"
            )
            wait_until(
                lambda: record.receipt.digest in station._components._heads.retractions.digests
            )


@contextlib.contextmanager
def withdraw_unconfirmed(line, station, batch_id, monkeypatch):
    """The cluster gets no withdrawal, as in an outage."""

    def refuse_call(*_, **__):
        raise UnavailableError("the test blocks this call")

    with monkeypatch.context() as patch:
        for name in ("withdraw_rows", "record_withdrawn_approval"):
            patch.setattr(line.client, name, refuse_call)
        with pytest.raises(UnavailableError):
            station.withdraw_batch(batch_id)
        yield


@pytest.mark.parametrize("is_uploaded", [False, True])
def test_a_pending_withdrawal_guards_no_background_of_other_batches(line, monkeypatch, is_uploaded):
    background, defect = line.sample_patches(1, offset=-0.5), line.good_part + 0.001
    defect[0, :2], defect[1] = (-0.3, 1.3), background
    version = line.publish_vectors(background)
    parts = [np.concatenate([line.sample_patches(19), background]) for _ in range(19)]
    with line.open_station() as station:
        wait_until(lambda: station.inspect_part(defect).version == version)
        station.calibrate_threshold(parts, 0.05)
        batch_id = station.add_approved_patches(defect)
    if is_uploaded:  # by a later state of the disk
        line.publish_vectors(defect[:1])
    good_part = np.concatenate([line.good_part[1:], background])
    with line.open_station() as station:
        wait_until(lambda: not is_uploaded or station.inspect_part(defect).outcome == "pass")
        with withdraw_unconfirmed(line, station, batch_id, monkeypatch):
            assert station.inspect_part(good_part).outcome == "pass"
            assert station.inspect_part(defect).outcome != "pass"


@pytest.mark.parametrize("has_origins", [False, True])
def test_a_pending_withdrawal_guards_an_evicted_batch(line, monkeypatch, has_origins):
    with line.open_ready_station() as station:
        defect, batch_id = publish_own_defect(line, station)
        line.sync_station(station)
        database = station._components.database
        outbox, references = Outbox(database), station._components.reference_set
        outbox.expire_vectors(float("inf"), 0)
        with database.open_transaction():
            for array_id in references.list_array_ids():
                references._delete_segment(array_id)
        if not has_origins:
            outbox.expire_vectors(float("inf"), 0)
        with withdraw_unconfirmed(line, station, batch_id, monkeypatch):
            assert station.inspect_part(defect).reason.startswith(REFUSAL_PREFIX)
            assert station.inspect_part(line.good_part).outcome == "pass"
