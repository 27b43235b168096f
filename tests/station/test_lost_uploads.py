"""The status names a station that cannot resend what a restore has lost."""

import contextlib
import sqlite3

from refbank.testing.waiting import wait_until

from .test_restores import clusters  # noqa: F401


def test_a_station_without_the_rows_of_a_lost_upload_is_listed(clientless_line, clusters):  # noqa: F811
    def list_subjects():
        problems = line.client.get_status().problems
        return [
            problem.subject for problem in problems if problem.kind == "station_incomplete_batches"
        ]

    line = clientless_line
    clusters.run_command("backup", "backup")
    for name, offset in (("intact", 3), ("corrupt", -3)):
        clusters.sync_station(name, line.sample_patches(3, offset) * 10, retention_seconds=1)
    with contextlib.closing(sqlite3.connect(line.directory / "corrupt/station.sqlite")) as database:
        database.executescript("UPDATE arrays SET data = zeroblob(length(data))")
    clusters.restore_backup("backup")
    clusters.sync_station("intact")
    with clusters.open_station("corrupt") as station:
        assert station.sync_contributions() == []
        (batch_id,) = station.get_state().incomplete_batch_ids
    assert wait_until(list_subjects) == [f"{line.part_type}/corrupt"]
    with clusters.open_station("corrupt") as station:
        station.confirm_batch(batch_id)
    wait_until(lambda: not list_subjects())
