"""A station registers its known defects, so that no version that passes one is promoted."""

import asyncio
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import numpy as np
import pytest

from refbank import errors
from refbank.testing.waiting import wait_until


def open_station(line, **options):
    line.create_part_type(2000)
    line.publish_vectors(line.sample_patches(600))
    station = line.open_station(**options)
    station.wait_until_ready(120)
    calibrate(line, station)
    return station


def calibrate(line, station, rate=0.05, **options):
    return station.calibrate_threshold(
        line.sample_parts(30), rate, allow_young_bank=True, **options
    )


def create_defect(line, offset=5.0, count=3):
    """Return a normal part with `count` far patches, which come first."""
    return np.concatenate([line.sample_patches(count, offset), line.sample_patches(20)])


def list_defect_ids(line):
    return [item.defect_id for item in line.client.list_registered_defects(line.part_type)]


def wait_for_gate(line, version):
    """Return `stable` once the gate has promoted or blocked `version`."""

    def find_result():
        channel = line.client.get_channel(line.part_type, "stable")
        return (channel.version >= version or channel.block) and channel

    return wait_until(find_result)


def test_a_covering_contribution_reaches_no_line_until_it_is_retracted(line_on_each_path):
    line = line_on_each_path
    with open_station(line) as station:
        defect, good = create_defect(line), line.export_bank()[:20]
        station.add_known_defect(defect, defect_id="crack")
        line.sync_station(station)
        (registered,) = line.client.list_registered_defects(line.part_type)
        assert registered.patch_count < 6 and registered.threshold < registered.threshold_cap
        healthy = line.publish_vectors(line.sample_patches(50))
        assert wait_for_gate(line, healthy).version == healthy

        mistake = line.client.submit_contribution(
            line.part_type, defect, station_id="plant-4", sequence=1, skip_review=True
        )
        channel = wait_for_gate(line, line.client.wait_until_published(mistake, 300))
        (blocking,) = channel.block.defects
        assert (channel.version, blocking.station_id, blocking.defect_id) == (
            healthy,
            "s1",
            "crack",
        )
        assert blocking.contribution_ids == (mistake.contribution_id,)
        assert [station.inspect_part(part).outcome for part in (good, defect)] == ["pass", "fail"]

        repaired = line.retract_contribution(mistake)
        wait_until(lambda: station.inspect_part(good).version == repaired)
        assert station.inspect_part(defect).outcome == "fail"


def test_a_registration_that_races_a_commit_protects_against_every_later_version(line):
    with open_station(line) as station, ThreadPoolExecutor(1) as pool:
        for index in range(3):
            defect = create_defect(line, 5.0 * (index + 1))
            station.add_known_defect(defect, defect_id=f"crack-{index}")
            publication = pool.submit(line.publish_vectors, line.sample_patches(5))
            station.sync_contributions()
            covering = line.publish_vectors(defect)
            assert wait_for_gate(line, covering).version < covering
            publication.result()
            station.remove_known_defect(f"crack-{index}")
            station.sync_contributions()
            wait_until(lambda: not line.client.get_channel(line.part_type, "stable").block)
            assert wait_for_gate(line, covering).version >= covering


def test_a_stations_own_approval_of_its_defect_is_not_promoted(line):
    with open_station(line) as station:
        defect, first = create_defect(line), line.get_head().version
        station.add_known_defect(defect, defect_id="crack")
        station.confirm_batch(station.add_approved_patches(defect, operator="Ana Lúcia"))
        (receipt,) = line.sync_station(station)
        assert wait_for_gate(line, line.get_head().version).version == first
        record = line.client.get_contribution(line.part_type, receipt.contribution_id)
        origin = line.client.trace_vector(line.part_type, record.first_vector_id).origin
        assert origin.operator == "Ana Lúcia"


def test_a_sync_renews_the_cap_and_sends_the_stations_decisions(line):
    with open_station(line) as station:
        for defect_id, count in (("crack", 100), ("stain", 3)):
            station.add_known_defect(create_defect(line, count=count), defect_id=defect_id)
        line.sync_station(station)
        line.client.dismiss_defect(line.part_type, "s1", "crack", reason="a good part")
        threshold = calibrate(line, station, 0.4, operator="Ana").threshold
        with pytest.raises(errors.InvalidInputError, match="line break"):
            station.remove_known_defect("stain", operator="A\nB")
        with pytest.raises(errors.InvalidInputError, match="surrogates"):
            station.remove_known_defect("stain", reason="caf\udce9")
        with pytest.raises(errors.NotFoundError):
            station.override_known_defect("mistyped", operator="Bo")
        station.remove_known_defect("stain", operator="Bo", reason="a good part too")
    with line.open_station() as station:  # The decisions are stored until a sync.
        for _ in range(2):
            line.sync_station(station)
    (crack,) = line.client.list_registered_defects(line.part_type)
    assert (crack.patch_count, crack.dismissed_by, crack.threshold) == (64, "admin", threshold)
    assert crack.threshold_cap == pytest.approx(1.05 * threshold)
    entries = line.client.list_audit_entries(line.part_type)
    assert [(entry.action, entry.operator, entry.reason) for entry in entries] == [
        ("skipped_review", None, None),
        ("calibration", None, None),
        ("dismissal", None, "a good part"),
        ("calibration", "Ana", None),
        ("defect_removal", "Bo", "a good part too"),
        ("defect_removal", None, None),  # the node's entry for the end of the registration
    ]


@pytest.mark.parametrize("method_name", ["override_known_defect", "remove_known_defect"])
def test_a_crash_just_after_a_decision_keeps_its_entry(line, monkeypatch, method_name):
    def copy_state():
        """The known defects call it once they have stored the change."""
        if threading.current_thread() is threading.main_thread():
            ignore = shutil.ignore_patterns("audit*", "*.partial")
            shutil.copytree(line.directory / "s1", line.directory / "crashed", ignore=ignore)

    with open_station(line) as station:
        station.add_known_defect(create_defect(line), defect_id="crack")
        monkeypatch.setattr(station._components.known_defects, "_on_change", copy_state)
        getattr(station, method_name)("crack", operator="Bo")
        monkeypatch.undo()
    with line.open_station(directory_name="crashed") as station:
        line.sync_station(station)
    assert len(line.client.list_audit_entries(line.part_type, author="Bo")) == 1


def test_an_override_lets_the_blocked_version_reach_the_running_line(line_on_each_path):
    line = line_on_each_path
    with open_station(line) as station:
        defect, good = create_defect(line), line.export_bank()[:20]
        station.add_known_defect(defect, defect_id="crack")
        line.sync_station(station)
        version = line.publish_vectors(defect)
        assert wait_for_gate(line, version).block
        station.override_known_defect("crack", operator="Bo", reason="released by the customer")
        assert station.inspect_part(good).outcome == "pass"  # The defect still fails here.
        line.sync_station(station)
        wait_until(lambda: station.inspect_part(good).version == version)
        assert station.inspect_part(good).outcome == "pass"
        (entry,) = line.client.list_audit_entries(line.part_type, author="Bo")
        assert (entry.action, entry.reason) == ("override", "released by the customer")
        (receipt,) = (r.receipt for r in line.client.list_contributions(line.part_type)[1:])
        line.retract_contribution(receipt)
        wait_until(lambda: station.inspect_part(good) and not is_overridden(station))
        line.sync_station(station)
        assert list_defect_ids(line) == ["crack"]


def is_overridden(station):
    return station.get_state().known_defects[0].is_overridden


def test_an_old_disk_ends_no_later_registration_and_repeats_a_lost_one(line):
    with open_station(line) as station:
        station.add_known_defect(create_defect(line), defect_id="crack")
        line.sync_station(station)
    shutil.copytree(line.directory / "s1", line.directory / "old")
    with line.open_station() as station:
        station.add_known_defect(create_defect(line), defect_id="dent")
        line.sync_station(station)
    line.client.unregister_defect(line.part_type, "s1", "crack")
    with line.open_station(directory_name="old") as station:
        line.sync_station(station)
    assert list_defect_ids(line) == ["crack", "dent"]


def test_a_known_defect_is_registered_without_a_sync(line):
    with open_station(line) as station:
        station.add_known_defect(create_defect(line), defect_id="crack")
        assert list_defect_ids(line) == ["crack"]


def test_a_registration_that_an_outage_has_failed_is_repeated_without_a_sync(line, monkeypatch):
    with open_station(line) as station:
        with monkeypatch.context() as patch:
            failure = Mock(side_effect=errors.UnavailableError("no node answers"))
            patch.setattr(line.client, "register_defect", failure)
            station.add_known_defect(create_defect(line), defect_id="crack")
        wait_until(lambda: list_defect_ids(line) == ["crack"])


@pytest.mark.parametrize("is_refused", [False, True])
def test_a_defect_stays_registered_while_it_changes_its_id(line, monkeypatch, is_refused):
    def check_and_unregister(*arguments, **options):
        assert "scratch-17" in list_defect_ids(line)
        unregister_defect(*arguments, **options)

    unregister_defect = line.client.unregister_defect
    monkeypatch.setattr(line.client, "unregister_defect", check_and_unregister)
    with open_station(line) as station:
        station.add_known_defect(defect := create_defect(line), defect_id="tmp-1")
        line.sync_station(station)
        with monkeypatch.context() as patch:
            failure = Mock(side_effect=errors.InvalidInputError("the limit is reached"))
            patch.setattr(line.client, "register_defect", failure)
            station.add_known_defect(defect, defect_id="scratch-17")
            station.remove_known_defect("tmp-1")
            if is_refused:
                station.sync_contributions()
                assert list_defect_ids(line) == ["tmp-1"]
        line.sync_station(station)
    assert list_defect_ids(line) == ["scratch-17"]


def test_adding_a_defect_again_ends_its_override(line):
    with open_station(line) as station:
        station.add_known_defect(defect := create_defect(line), defect_id="crack")
        line.sync_station(station)
        assert wait_for_gate(line, line.publish_vectors(defect)).block
        station.override_known_defect("crack")
        station.add_known_defect(defect, defect_id="crack")
        assert not is_overridden(station)
        line.sync_station(station)
    assert list_defect_ids(line) == ["crack"]


def test_a_refused_registration_is_reported_and_stops_no_contribution(line, monkeypatch):
    def refuse_defect(*_, **__):
        raise errors.InvalidInputError("the limit is reached")

    with open_station(line) as station:
        station.confirm_batch(station.add_approved_patches(line.sample_patches(20)))
        with monkeypatch.context() as patch:
            patch.setattr(line.client, "register_defect", refuse_defect)
            station.add_known_defect(create_defect(line), defect_id="crack")
            assert station.sync_contributions()
        assert "the limit is reached" in station.get_state().last_sync_error
        line.sync_station(station)
    assert list_defect_ids(line) == ["crack"]


def test_a_revoked_stations_defect_blocks_until_it_is_dismissed(line, cluster):
    issued = line.client.create_credential("station", "retired-pc")
    client = cluster.create_client(issued.token)
    with open_station(line, station_id="retired-pc", client=client) as station:
        station.add_known_defect(defect := create_defect(line), defect_id="crack")
        station.sync_contributions()
    version = line.publish_vectors(defect)
    assert wait_for_gate(line, version).block
    line.client.revoke_credential(issued.credential.credential_id)
    with pytest.raises(errors.ConflictError, match="crack"):
        line.client.promote_version(line.part_type, version, reason="r", override_gate=False)
    line.client.dismiss_defect(line.part_type, "retired-pc", "crack", reason="a good part")
    wait_until(lambda: line.client.get_channel(line.part_type, "stable").version == version)


def test_the_asynchronous_client_protects_a_defective_evaluation_part(line, cluster):
    async def add_parts():
        async with cluster.create_async_client() as client:
            parts = [("good", part) for part in line.sample_parts(20)] + [("defective", defect)]
            await asyncio.gather(
                *(
                    client.add_evaluation_part(line.part_type, part, part_id=str(i), label=label)
                    for i, (label, part) in enumerate(parts)
                )
            )

    line.create_part_type(2000)
    first, defect = line.publish_vectors(line.sample_patches(600)), create_defect(line)
    asyncio.run(add_parts())
    channel = wait_for_gate(line, line.publish_vectors(defect))
    assert (channel.version, [item.defect_id for item in channel.block.defects]) == (first, ["20"])
    assert line.client.evaluate_version(line.part_type).missed_part_ids == ["20"]
