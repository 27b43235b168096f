"""Seven stations share a bank, and one plant approves defective parts by mistake."""

import contextlib
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from refbank.testing.waiting import wait_until

STATION_IDS = [f"plant-{number}" for number in range(1, 8)]
CARELESS_ID = "plant-4"
DEFECT_COUNT, REGISTERED_INDICES = 20, {"plant-1": 0, "plant-2": 7, "plant-6": 13}


def create_defects(good_part):
    """Each has one patch outside the normal square, at a position of its own."""
    defects = np.repeat(good_part[None], DEFECT_COUNT, axis=0)
    angles = np.linspace(0, 2 * np.pi, DEFECT_COUNT, endpoint=False)
    defects[:, 0, :2] = 0.5 + np.stack([np.cos(angles), np.sin(angles)], axis=1)
    return defects


def count_detections(station, defects):
    return sum(station.inspect_part(part, timeout_seconds=60).outcome == "fail" for part in defects)


@contextlib.contextmanager
def run_lines(stations, good_part):
    """Yield the outcomes of a good part, which every station inspects for as long as it lasts."""
    outcomes, is_done = Counter(), threading.Event()

    def inspect_parts():
        while not is_done.wait(0.05):
            for station in stations:
                verdict = station.inspect_part(good_part, timeout_seconds=60)
                outcomes[verdict.outcome, verdict.reason] += 1

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(inspect_parts)
        try:
            yield outcomes
        finally:
            is_done.set()
        future.result()


def test_one_plants_mistake_loses_no_detection_and_stops_no_line(cluster, line):
    client, name = line.client, line.part_type
    line.create_part_type(capacity=5000)
    first_version = line.publish_vectors(line.sample_patches(1000))
    good_part = line.export_bank()[:20]
    defects = create_defects(good_part)

    with contextlib.ExitStack() as stack:

        def open_station(station_id, **options):
            token = client.create_credential("station", station_id, may_replicate=True).token
            own_client = stack.enter_context(cluster.create_client(token))
            station = line.open_station(station_id, client=own_client, thread_count=1, **options)
            stack.enter_context(station).wait_until_ready(120)
            station.calibrate_threshold(line.sample_parts(40), 0.05)
            return station

        stations = {
            station_id: open_station(station_id, scoring=("auto", "local", "cluster")[index % 3])
            for index, station_id in enumerate(STATION_IDS)
        }
        unprotected = open_station("canary", channel="latest")
        for station_id, index in REGISTERED_INDICES.items():
            stations[station_id].add_known_defect(defects[index], defect_id=f"crack-{index}")
            line.sync_station(stations[station_id])

        with run_lines(stations.values(), good_part) as outcomes:
            careless = stations[CARELESS_ID]
            for part in defects:
                careless.add_approved_patches(part)
            for batch_id in careless.get_state().unconfirmed_batch_ids:
                careless.confirm_batch(batch_id)
            (receipt,) = line.sync_station(careless)
            assert count_detections(unprotected, defects) == 0

            block = wait_until(lambda: client.get_channel(name).block)
            assert {(d.station_id, d.contribution_ids) for d in block.defects} == {
                (station_id, (receipt.contribution_id,)) for station_id in REGISTERED_INDICES
            }
            line.publish_vectors(line.sample_patches(50))  # Healthy approvals wait behind it.
            for station in stations.values():
                assert count_detections(station, defects) == DEFECT_COUNT
            wait_until(lambda: "stable_behind" in {p.kind for p in client.get_status().problems})
            assert client.get_channel(name).version == first_version

            version = client.revert_part_type(
                name, first_version, reason="approved by mistake", station_ids=[CARELESS_ID]
            )
            for station in stations.values():
                wait_until(lambda s=station: s.inspect_part(good_part).version == version)
                assert count_detections(station, defects) == DEFECT_COUNT
        assert list(outcomes) == [("pass", None)]
    actions = [entry.action for entry in client.list_audit_entries(name)]
    assert actions.count("revert") == actions.count("retraction") == 1
