"""A part waits for its own station's checks after a restore, within its timeout."""

import time

import pytest

from refbank.station.holder_list import HolderList
from refbank.station.inspection import removal_tracker

from .test_copy_waits import calibrate_station, publish_defect, wait_for_pass
from .test_restores import clusters as clusters


@pytest.mark.parametrize("slow_step", ["request", "reply"])
def test_the_first_part_after_a_restore_waits_for_a_slow_presentation(
    clientless_line, clusters, monkeypatch, slow_step
):
    line, exchange_lists = clientless_line, HolderList._exchange_lists
    *_, good = publish_defect(line)
    with clusters.open_station(scoring="cluster") as station:
        calibrate_station(line, station)
        wait_for_pass(station, good)
    clusters.run_command("backup", "backup")
    clusters.restore_backup("backup")

    def exchange_slowly(holders, update, timeout_seconds):
        delay_seconds = (removal_tracker._WAIT_SECONDS + 2) * (update.signed is not None)
        time.sleep(delay_seconds * (slow_step == "request"))
        reply = exchange_lists(holders, update, timeout_seconds)
        time.sleep(delay_seconds * (slow_step == "reply"))
        return reply

    monkeypatch.setattr(HolderList, "_exchange_lists", exchange_slowly)
    with clusters.open_station(scoring="cluster") as station:
        verdict = station.inspect_part(good, timeout_seconds=180)
        assert (verdict.outcome, verdict.reason) == ("pass", None)
