"""No part passes because of a removed row, although no version has applied the removal."""

import asyncio
import contextlib

import numpy as np
import pytest
from msgspec.structs import replace

from refbank.deployment.topology import NodeSpec
from refbank.errors import UnavailableError
from refbank.failpoints import FAILPOINT_DIRECTORY_VARIABLE, hold_failpoint
from refbank.protocol.messages import PartTypeSettings
from refbank.protocol.retention import RETAINED_VERSION_COUNT
from refbank.protocol.transport import NodeUnreachableError
from refbank.protocol.withdrawals import RowSelection
from refbank.replication.removed_row_poller import RemovedRowPoller
from refbank.scoring.local_scorer import LocalScorer
from refbank.scoring.remote.fan_out import FanOut
from refbank.scoring.remote.replicas import Replicas
from refbank.station import components
from refbank.station.inspection import removal_tracker, scoring_paths, unlisted_retractions
from refbank.station.inspection.removal_guard import REFUSAL_PREFIX
from refbank.station.replica import replica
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


def test_a_head_whose_list_no_node_sends_stops_all_passes(line, monkeypatch):
    def omit_list(poller, response, base):
        return verify_response(poller, replace(response, signed=None), base)

    verify_response = RemovedRowPoller._verify_response
    with line.open_ready_station(scoring="local") as station, line.hold_merges():
        monkeypatch.setattr(RemovedRowPoller, "_verify_response", omit_list)
        line.remove_defect()
        wait_until(
            lambda: "no node has sent" in (station.inspect_part(line.good_part).reason or "")
        )
        assert station.inspect_part(line.defect).outcome == "not_inspected"


def test_in_an_outage_parts_pass_for_15_minutes_without_a_list(private_line, monkeypatch):
    def omit_list(poller, response, base):
        return verify_response(poller, replace(response, signed=None), base)

    def get_outcome():
        return station.inspect_part(line.good_part, timeout_seconds=60).outcome

    line, verify_response = private_line, RemovedRowPoller._verify_response
    options = {"scoring": "local", "trust_stored_version": True}
    with line.open_ready_station(**options) as station, line.hold_merges():
        monkeypatch.setattr(RemovedRowPoller, "_verify_response", omit_list)
        line.remove_defect()
        wait_until(lambda: get_outcome() == "not_inspected")
        for index in range(PLANT):
            line.cluster.kill_node(index)
        wait_until(lambda: get_outcome() == "pass")
    with line.open_station(**options) as station:
        wait_until(lambda: get_outcome() == "pass")
        monkeypatch.setattr(removal_tracker, "_UNLISTED_GRACE_SECONDS", 0.0)
        assert get_outcome() == "not_inspected"


@pytest.mark.parametrize("scoring", ["local", "auto"])
def test_without_a_list_the_nodes_check_a_replica_below_a_retraction(line, monkeypatch, scoring):
    """So it is while the cluster has a node of release 0.5.0."""

    def read_old_statement(head):
        return replace(read_statement(head), epoch=None, removal_revision=None)

    async def answer_without_list(*_):
        await asyncio.sleep(0.1)

    async def refuse_download(*_):
        raise UnavailableError("the test blocks the download")

    read_statement = components.read_statement
    for module in (components, replica):
        monkeypatch.setattr(module, "read_statement", read_old_statement)
    monkeypatch.setattr(RemovedRowPoller, "poll_nodes", answer_without_list)
    monkeypatch.setattr(unlisted_retractions, "_CHECK_SECONDS", 120)
    monkeypatch.setattr(scoring_paths, "_CLUSTER_ATTEMPT_SECONDS", 120)
    with line.open_ready_station(scoring=scoring) as station:
        with monkeypatch.context() as patch:
            patch.setattr(ClientSource, "fetch_blobs", refuse_download)
            line.retract_contribution(line.receipt)
            wait_until(lambda: station._components.paths.get_status().unlisted_version)
            verdict = station.inspect_part(line.defect, timeout_seconds=120)
            assert verdict.outcome == ("fail" if scoring == "auto" else "not_inspected")
            assert station.inspect_part(line.good_part, timeout_seconds=120).outcome == "pass"
            if scoring == "local":
                patch.setattr(removal_tracker, "_UNLISTED_GRACE_SECONDS", 0.0)
                line.publish_vectors(line.sample_patches(1))
                line.retract_contribution(
                    line.client.list_contributions(line.part_type)[-1].receipt
                )
                wait_until(lambda: "0.5.0" in (station.inspect_part(line.good_part).reason or ""))
        wait_until(lambda: station.inspect_part(line.defect).outcome == "fail")
        wait_until(lambda: station.inspect_part(line.good_part).outcome == "pass")
