"""Stations and clients follow `stable`, which only a promotion moves while its policy is manual."""

import numpy as np
import pytest

from refbank import errors
from refbank.protocol.messages import PartTypeSettings
from refbank.station.inspection.removal_guard import REFUSAL_PREFIX
from refbank.storage.blobs import BlobStore
from refbank.testing.directories import find_part_type_directory
from refbank.testing.waiting import wait_until


def start_manual_line(line, capacity=1000):
    """Return the first version, which is `stable`."""
    line.create_part_type(capacity)
    line.client.set_promotion_policy(line.part_type, "manual")
    return line.publish_vectors(line.sample_patches(300))


def get_stable_version(line):
    return line.client.get_channel(line.part_type, "stable").version


def open_calibrated_station(line, **options):
    station = line.open_station(**options)
    station.wait_until_ready(120)
    station.calibrate_threshold(line.sample_parts(30), 0.05, allow_young_bank=True)
    return station


def wait_for_verdict(station, part, version):
    def inspect_part():
        verdict = station.inspect_part(part)
        assert (verdict.version or 0) <= version
        return verdict.version == version and verdict

    return wait_until(inspect_part, 120)


def publish_until_collected(cluster, line, version):
    """Publish ever larger versions until no node has a shard of `version`."""
    base = line.client.get_manifest(line.part_type, version).shards[0].base
    directories = (cluster.get_data_directory(index) for index in range(3))
    stores = [BlobStore(find_part_type_directory(d, line.part_type) / "blobs") for d in directories]

    def publish_version():
        line.publish_vectors(line.sample_patches(600, offset=line.get_head().version))
        return not any(base in store for store in stores)

    wait_until(publish_version, 240)


def test_without_a_policy_or_a_defect_stable_is_the_head(line):
    line.create_part_type()
    assert get_stable_version(line) == 0
    for _ in range(2):
        version = line.publish_vectors(line.sample_patches(30))
        assert line.client.get_floor(line.part_type, "stable")[0] == version
        channel = line.client.get_channel(line.part_type, "stable")
        assert (channel.version, channel.policy) == (version, "auto")
        assert channel.digest == line.get_head().digest


def test_a_floor_of_stable_can_be_carried_to_a_new_client(cluster, line):
    name, first = line.part_type, start_manual_line(line)
    line.publish_vectors(line.sample_patches(9))
    floors = {channel: line.client.get_floor(name, channel) for channel in ("stable", "latest")}
    with cluster.create_client() as client:
        for channel, floor in floors.items():
            client.raise_floor(name, *floor, channel)
        assert {channel: client.get_floor(name, channel) for channel in floors} == floors
        assert client.score_patches(name, line.sample_patches(9), channel="stable").version == first


def test_a_client_has_one_floor_for_each_channel(line):
    client, name, patches = line.client, line.part_type, line.sample_patches(9, offset=2)
    first = start_manual_line(line)
    second = line.publish_vectors(patches)
    assert client.get_channel(name, "latest").version == second
    assert client.score_patches(name, patches).version == second
    assert client.score_patches(name, patches, version=second, channel="stable").version == second
    result = client.score_patches(name, patches, channel="stable")
    assert result.version == get_stable_version(line) == first
    np.testing.assert_allclose(result.distances, line.compute_distances(patches, first), rtol=1e-6)

    channel = client.promote_version(name, second, reason="validated on line 4")
    assert (channel.version, channel.reason) == (second, "validated on line 4")
    assert client.score_patches(name, patches, channel="stable").version == second
    assert client.promote_version(name, second, reason="a repetition") == channel
    with pytest.raises(errors.ConflictError, match="never goes back"):
        client.promote_version(name, first, reason="older")
    with pytest.raises(errors.NotFoundError):
        client.promote_version(name, second + 1, reason="not published")

    third = line.publish_vectors(line.sample_patches(9))
    assert get_stable_version(line) == second
    assert client.set_promotion_policy(name, "auto").version == third
    assert line.publish_vectors(line.sample_patches(9)) == get_stable_version(line)


@pytest.mark.parametrize(
    "call",
    [
        lambda line: line.client.get_channel(line.part_type, "beta"),
        lambda line: line.client.score_patches(line.part_type, np.ones((1, 8)), channel=None),
        lambda line: line.client.set_promotion_policy(line.part_type, "never"),
        lambda line: line.client.promote_version(line.part_type, 0, reason="zero"),
        lambda line: line.client.promote_version(line.part_type, 1, reason=""),
        lambda line: line.client.revert_part_type(line.part_type, 1, reason="r", station_ids="s1"),
        lambda line: line.client.revert_part_type(line.part_type, 1, reason="r", station_ids=[]),
        lambda line: line.open_station(channel="Stable"),
    ],
)
def test_invalid_arguments_are_refused(line, call):
    with pytest.raises(errors.InvalidInputError):
        call(line)


def test_a_station_stays_on_stable_while_it_syncs_against_the_head(line_on_each_path):
    line = line_on_each_path
    first, novel = start_manual_line(line, capacity=400), line.sample_patches(20, offset=3)
    part = line.export_bank()[:20]
    with (
        open_calibrated_station(line, max_seconds_since_confirmation=60) as station,
        open_calibrated_station(line, station_id="s2", channel="latest") as canary,
    ):
        second = line.publish_vectors(np.concatenate([novel, line.sample_patches(300)]))
        assert wait_for_verdict(canary, novel, second).score < 0.1
        station.add_approved_patches(line.export_bank(second)[-20:])
        if station.get_state().unconfirmed_batch_ids:
            station.confirm_batch(*station.get_state().unconfirmed_batch_ids)
        assert line.sync_station(station) == []  # The head covers those patches.
        verdict = station.inspect_part(novel)
        assert (verdict.outcome, verdict.version, verdict.scoring) == ("fail", first, line.scoring)
        assert wait_until(lambda: station.inspect_part(part).outcome == "pass", 60)
        assert station.get_state().calibration.version == first

        line.client.promote_version(line.part_type, second, reason="validated")
        assert wait_for_verdict(station, novel, second).score < 0.1


def test_the_status_lists_the_options_that_turn_a_protection_off(line):
    def find_message():
        key = "station_protection_off", f"{line.part_type}/s1"
        problems = line.client.get_status().problems
        return next((p.message for p in problems if (p.kind, p.subject) == key), "")

    start_manual_line(line)
    version = line.publish_vectors(line.sample_patches(50))
    with open_calibrated_station(line, channel="latest", trust_stored_version=True) as station:
        wait_for_verdict(station, line.sample_patches(20), version)
        options = {"allow_young_bank": True, "exclude_outliers": False}
        station.calibrate_threshold(line.sample_parts(30), 0.05, **options)
        expected = "exclude_outliers=False, trust_stored_version=True, channel=latest"
        wait_until(lambda: expected in find_message())
    wait_until(lambda: not find_message())


def test_a_station_above_its_channel_keeps_its_version(line_on_each_path):
    line = line_on_each_path
    first = start_manual_line(line)
    second, part = line.publish_vectors(line.sample_patches(50)), line.export_bank()[:20]
    with open_calibrated_station(line, channel="latest") as station:
        wait_for_verdict(station, part, second)
    third = line.publish_vectors(line.sample_patches(50))
    with line.open_station(max_seconds_since_confirmation=60) as station:
        station.wait_until_ready(120)
        assert wait_until(lambda: wait_for_verdict(station, part, second).outcome == "pass", 60)
        assert line.client.score_patches(line.part_type, part, channel="stable").version == first
        line.client.promote_version(line.part_type, third, reason="validated")
        wait_for_verdict(station, part, third)


def test_a_removal_reaches_an_old_stable_without_a_promotion(line_on_each_path, monkeypatch):
    line, name = line_on_each_path, line_on_each_path.part_type
    start_manual_line(line)
    good, defect = line.export_bank()[:20], line.export_bank()[:20]
    defect[0, :2] = 1.4
    receipt = line.client.submit_contribution(
        name, defect[:1], station_id="other", sequence=1, skip_review=True
    )
    stable = line.client.wait_until_published(receipt)
    line.client.promote_version(name, stable, reason="nobody saw the defect")
    with open_calibrated_station(line) as station:
        assert station.inspect_part(defect).outcome == "pass"
        repaired = line.retract_contribution(receipt)
        wait_until(lambda: REFUSAL_PREFIX in (station.inspect_part(defect).reason or ""), 60)
        wait_until(lambda: line.list_problem_kinds() == ["stable_lacks_repair"], 60)
        (problem,) = (p for p in line.client.get_status().problems if "lacks_repair" in p.kind)
        assert f"Version {repaired} is the first" in problem.message

        line.sync_station(station)  # The station's stored head now has the retraction.
        calls, get_signed_head = [], line.client.get_signed_head
        monkeypatch.setattr(
            line.client,
            "get_signed_head",
            lambda *args, **options: calls.append(1) or get_signed_head(*args, **options),
        )
        verdicts = [station.inspect_part(good) for _ in range(100)]
        assert {(verdict.outcome, verdict.version) for verdict in verdicts} == {("pass", stable)}
        assert len(calls) < 50  # Only the background poll asks for the head.

        line.client.promote_version(name, repaired, reason="without the defect")
        assert wait_for_verdict(station, defect, repaired).outcome == "fail"


@pytest.mark.parametrize("max_shards_per_node", [None, 1])
def test_stable_is_retained_and_a_collected_version_can_be_promoted(
    cluster, line, max_shards_per_node
):
    client, name, line.scoring = line.client, line.part_type, "local"
    first = start_manual_line(line, capacity=20_000)
    client.configure_part_type(name, PartTypeSettings(max_shards_per_node=max_shards_per_node))
    second = line.publish_vectors(line.sample_patches(900, offset=0.5))
    publish_until_collected(cluster, line, second)
    patches = line.sample_patches(20, offset=0.7)

    def check_version(version, station):
        expected = line.compute_distances(patches, version)
        with cluster.create_client() as other:
            result = other.score_patches(name, patches, channel="stable", timeout_seconds=120)
        assert (result.version, result.digest) == (
            version,
            client.get_manifest(name, version).digest,
        )
        for distances in result.distances, wait_for_verdict(station, patches, version).distances:
            np.testing.assert_allclose(distances, expected, rtol=1e-6)

    with line.open_station() as station:
        check_version(first, station)
        client.promote_version(name, second, reason="validated for weeks")
        check_version(second, station)
    publish_until_collected(cluster, line, line.get_head().version)
    for station_id in "s1", "s2":  # One has the rebuilt shards on its disk.
        with line.open_station(station_id) as station:
            check_version(second, station)


def test_a_revert_retracts_what_was_previewed_and_promotes_the_result(line):
    client, name = line.client, line.part_type
    first = start_manual_line(line)
    rows = {key: line.sample_patches(5, offset=2 + index) for index, key in enumerate("abc")}

    def publish_rows(station_id, sequence, vectors):
        receipt = client.submit_contribution(
            name, vectors, station_id=station_id, sequence=sequence, skip_review=True
        )
        return client.wait_until_published(receipt)

    def list_kept_keys():
        distances = {
            key: client.score_patches(name, vectors, channel="stable").distances
            for key, vectors in rows.items()
        }
        return [key for key in rows if distances[key].max() == 0]

    publish_rows("a", 1, rows["a"])
    last = publish_rows("b", 1, rows["b"])
    preview = client.preview_revert(name, first)
    assert [(s.station_id, s.row_count) for s in preview.stations] == [("a", 5), ("b", 5)]
    (promoted,) = client.preview_revert(name, first, station_ids=["a"]).promoted_stations
    assert (promoted.station_id, preview.promoted_stations) == ("b", ())

    version = client.revert_part_type(name, to_version=first, reason="bad", station_ids=["a"])
    assert version == get_stable_version(line) > last
    assert list_kept_keys() == ["b"]

    publish_rows("c", 1, rows["c"])
    with pytest.raises(errors.ConflictError, match=r"are retracted, but .* \(1 of c\)"):
        client.apply_revert(name, preview, reason="all of them")
    assert get_stable_version(line) == version
    preview = client.preview_revert(name, first, station_ids=["a", "b"])
    assert (preview.stations, [s.station_id for s in preview.promoted_stations]) == ((), ["c"])
    result = client.apply_revert(name, preview, reason="all of them")
    assert result.version == result.stable.version > version
    assert client.apply_revert(name, preview, reason="all of them") == result
    assert list_kept_keys() == ["c"]
    with pytest.raises(errors.InvalidInputError, match="nothing to revert"):
        client.revert_part_type(name, result.version, reason="nothing came later")
