"""Measures the fleet's verdict counts and queries, and checks every total.

`cluster` sends the reports and answers of simulated stations to real nodes, at the real interval.
`history` fills one node's file with 90 days. `trail` searches a station's full audit trail.
`defects` lets many stations register their known defects at once, as in their first syncs.
"""

import argparse
import asyncio
import contextlib
import random
import tempfile
import time
from collections import Counter
from pathlib import Path

import numpy as np

from refbank.concurrency import gather_or_cancel, run_coroutine
from refbank.errors import InvalidInputError, RefbankError, UnavailableError
from refbank.protocol import verdicts
from refbank.protocol.stations import REPORT_INTERVAL_SECONDS, StationReport
from refbank.release import RELEASE
from refbank.server.verdicts.aggregation import aggregate_counts
from refbank.server.verdicts.counts import find_jumps
from refbank.server.verdicts.store import CountStore
from refbank.server.verdicts.table import StationTallies
from refbank.station.audit.listing import scan_records
from refbank.station.audit.records import VerdictRecord
from refbank.station.audit.sessions import VerdictNumberer
from refbank.station.audit.store import AUDIT_FILE_NAME, AuditWriter
from refbank.station.audit.trail import DEFAULT_AUDIT_BUDGET_BYTES
from refbank.testing import LocalCluster

SITE_COUNT, PARTS_PER_MINUTE, DEFECT_COUNT = 40, 120, 8
BIN_SHARES = np.array([1, 4, 19, 39, 28, 8, 0.6, 0.2, 0.1, 0.05, 0.05]) / 100  # 1% are rejected
RNG = np.random.default_rng(0)


def sample_counters(part_count, count, shares=BIN_SHARES):
    bins = RNG.multinomial(part_count, shares, count)
    outcomes = [bins[:, :6].sum(axis=1), bins[:, 6:].sum(axis=1), np.zeros(count, int)]
    return list(map(tuple, np.column_stack([*outcomes, bins]).tolist()))


def format_station_id(index):
    return f"p{index % SITE_COUNT:02}-s{index // SITE_COUNT:03}"


def format_percentiles(seconds):
    values = np.percentile(seconds, [50, 90, 99, 100])
    return ", ".join(map("{} {:.3f} s".format, ("p50", "p90", "p99", "last"), values))


class Fleet:
    """Each station judges 120 parts between two reports, and gets a new version for each."""

    def __init__(self, client):
        self.client, self.sends_tallies, self.is_judging, self.bad_version = (
            client,
            True,
            True,
            None,
        )
        self.totals, self.report_seconds, self.failure_count = Counter(), [], 0
        self.answer_times, self.unconfirmed_ids = [], set()
        self.extent = verdicts.TrailExtent(oldest_at=time.time(), oldest_version=1)

    async def answer_query(self, name, station_id, query, pass_count):
        fields = {"station_id": station_id, "outcome": "pass", "version": query.filter.version}
        fields |= {"inspected_at": time.time(), "score": 0.71234567, "threshold": 1.0123456}
        records = tuple(
            verdicts.FleetVerdict(part_id=f"{station_id}-{index:08}", reason=None, **fields)
            for index in range(pass_count)
        )
        for index, items in enumerate((records, ())):
            page = verdicts.AnswerPage(
                answer_id="a", index=index, is_last=index > 0, verdicts=items, extent=self.extent
            )
            await self.client.send_answer_page(name, station_id, query.query_id, page)
        self.answer_times.append(time.monotonic())

    async def run_station(self, name, station_id):
        unconfirmed, pass_counts, answered_ids, series_id = {}, {}, set(), random.getrandbits(32)
        await asyncio.sleep(random.uniform(0, REPORT_INTERVAL_SECONDS))
        while True:
            if self.sends_tallies and self.is_judging:
                version = len(pass_counts) + 1
                is_bad = name == "type-0" and version >= (self.bad_version or 2**62)
                shares = np.roll(BIN_SHARES, 1) if is_bad else BIN_SHARES  # 9% are rejected
                (counters,) = sample_counters(PARTS_PER_MINUTE, 1, shares)
                hour, pass_counts[version] = int(time.time() // 3600), counters[0]
                unconfirmed[version] = verdicts.Tally(hour, series_id, version, counters)
                self.totals[name, version] += counters[0]
                self.unconfirmed_ids.add(station_id)
            batch = None
            if self.sends_tallies and unconfirmed:
                batch = verdicts.TallyBatch(max(unconfirmed), tuple(unconfirmed.values()))
            report = StationReport(session_id="a", release=RELEASE, tallies=batch)
            started_at = time.monotonic()
            try:
                reply = await self.client.send_station_report(
                    name, station_id, report, timeout_seconds=2.0
                )
                self.report_seconds.append(time.monotonic() - started_at)
                unconfirmed = {k: v for k, v in unconfirmed.items() if k > reply.confirmed_sequence}
                if not unconfirmed:
                    self.unconfirmed_ids.discard(station_id)
                for query in reply.queries:
                    if query.query_id not in answered_ids:
                        count = pass_counts.get(query.filter.version, 0)
                        await self.answer_query(name, station_id, query, count)
                        answered_ids.add(query.query_id)
            except RefbankError:
                self.failure_count += 1
            await asyncio.sleep(REPORT_INTERVAL_SECONDS * random.uniform(0.9, 1.1))

    async def measure_load(self, sends_tallies):
        async def read_cpu_seconds():
            return np.array([node.cpu_seconds for node in (await self.client.get_status()).nodes])

        self.sends_tallies = sends_tallies
        await asyncio.sleep(25)  # the last flush of the previous setting
        started_cpu_seconds, started_at = await read_cpu_seconds(), time.monotonic()
        self.report_seconds, self.failure_count = [], 0
        await asyncio.sleep(REPORT_INTERVAL_SECONDS)
        cores = (await read_cpu_seconds() - started_cpu_seconds) / (time.monotonic() - started_at)
        print(
            f"{sends_tallies=}: cores of each node {cores.round(3)}; {self.failure_count} lost; "
            f"reports {format_percentiles(self.report_seconds)}"
        )


async def drive_fleet(cluster, options):
    async with cluster.create_async_client() as client:
        names, fleet = [f"type-{i}" for i in range(options.part_type_count)], Fleet(client)
        for name in names:  # Concurrent creations fail each other's transactions.
            await client.create_part_type(name, 16, 1000)
        large_count = options.station_count // 3
        tasks = [
            asyncio.create_task(
                fleet.run_station(
                    names[0 if index < large_count else 1 + index % (len(names) - 1)],
                    format_station_id(index),
                )
            )
            for index in range(options.station_count)
        ]
        await asyncio.sleep(REPORT_INTERVAL_SECONDS)
        for sends_tallies in (False, True) * options.repeat_count:
            await fleet.measure_load(sends_tallies)

        started_at = time.monotonic()
        listing = await client.list_verdicts(names[0], version=1, outcome="pass")
        assert (len(listing.verdicts), listing.missing_station_ids) == (
            fleet.totals[names[0], 1],
            [],
        )
        print(
            f"listed {len(listing.verdicts)} verdicts of {len(listing.stations)} stations in "
            f"{time.monotonic() - started_at:.1f} s; answers "
            f"{format_percentiles(np.array(fleet.answer_times) - started_at)}"
        )

        assert not [p for p in (await client.get_status()).problems if "jump" in p.kind]
        fleet.bad_version = 1 + max(version for name, version in fleet.totals if name == names[0])
        while not fleet.totals[names[0], fleet.bad_version]:
            await asyncio.sleep(0.1)
        started_at, subject = time.monotonic(), f"{names[0]}/version-{fleet.bad_version}"
        while subject not in [problem.subject for problem in (await client.get_status()).problems]:
            await asyncio.sleep(3)
        print(
            f"{subject} is a problem {time.monotonic() - started_at:.0f} s after its first report"
        )

        fleet.is_judging = False
        while fleet.unconfirmed_ids:
            await asyncio.sleep(1)
        for task in tasks:
            task.cancel()
        cluster.kill_node(0)
        counts, seconds = Counter(), []
        for name in names:
            started_at = time.monotonic()
            for row in (await client.count_verdicts(name, group_by="version")).rows:
                counts[name, row.version] = row.pass_count
            seconds.append(time.monotonic() - started_at)
        assert counts == fleet.totals
        print(f"all counts are exact without node 0; {format_percentiles(seconds)}")


def run_cluster(directory, options):
    with LocalCluster(directory, options.node_count, "etcd") as cluster:
        run_coroutine(drive_fleet(cluster, options))


async def register_defects(cluster, options):
    async def sync_station(station_id):
        """Repeat an interrupted sync, as a station does."""
        patches = RNG.normal(50, 1, (DEFECT_COUNT, 32, 256))
        while True:
            with contextlib.suppress(UnavailableError):
                async with slots:
                    listed = await client.list_registered_defects("door", station_id=station_id)
                    await client.renew_defect_threshold(
                        "door", station_id, threshold=5, threshold_cap=5
                    )
                    for index in range(len(listed), DEFECT_COUNT):
                        await client.register_defect(
                            "door", station_id, f"d{index}", patches[index]
                        )
                    return finish_seconds.append(time.monotonic() - started_at)
            timeouts.append(station_id)

    async with cluster.create_async_client() as client:
        await client.create_part_type("door", 256, 10_000)
        rows, slots = RNG.normal(0, 1, (5000, 256)), asyncio.Semaphore(256)
        await client.wait_until_published(
            await client.submit_contribution("door", rows, station_id="s", sequence=1)
        )
        started_at, finish_seconds, timeouts = time.monotonic(), [], []
        await gather_or_cancel(
            map(sync_station, map(format_station_id, range(options.station_count)))
        )
        count = len(await client.list_registered_defects("door"))
        assert count == DEFECT_COUNT * options.station_count
        print(
            f"{count} defects, {count / max(finish_seconds):.0f}/s, {len(timeouts)} timeouts; "
            f"stations finished after {format_percentiles(finish_seconds)}"
        )


def run_defects(directory, options):
    with LocalCluster(directory, options.node_count, "etcd") as cluster:
        run_coroutine(register_defects(cluster, options))


def run_history(directory, options):
    station_count, version_count = options.station_count, options.versions_per_hour
    current_hour, pass_count = int(time.time() // 3600), 0
    hours = range(current_hour - 24 * options.day_count + 1, current_hour + 1)
    with contextlib.closing(CountStore(directory / "counts")) as store:
        for hour in hours:
            items = []
            for index in range(station_count):
                rows = sample_counters(60 * PARTS_PER_MINUTE // version_count, version_count)
                series_id, first = random.getrandbits(32), (hour - hours[0]) * (version_count - 1)
                tallies = [
                    verdicts.Tally(hour, series_id, first + i + 1, r) for i, r in enumerate(rows)
                ]
                station_id = format_station_id(index)
                items.append(StationTallies("door", station_id, station_id[:3], tallies))
                pass_count += sum(row[0] for row in rows)
            store.add_tallies(items, current_hour)
        hour_bytes = store.count_used_bytes() / station_count / len(hours)
        print(
            f"{hour_bytes / version_count:.1f} bytes a tally; 7,200 "
            f"such stations for 90 days: {hour_bytes * 7200 * 2160 / 2**30:.2f} GiB"
        )
        started_at = time.monotonic()
        assert find_jumps(store, "door", "door") == []
        print(f"search for a jump: {time.monotonic() - started_at:.3f} s")
        for fields in (
            {"group_by": "hour"},
            {"group_by": "site"},
            {"group_by": "hour,site"},
            {"group_by": "station_id", "version": version_count},
            {"group_by": "station_id"},
        ):
            started_at, query = time.monotonic(), verdicts.CountQuery(**fields)
            try:
                rows = aggregate_counts(store, "door", query, range(current_hour + 1)).rows
                assert "version" in fields or sum(row.pass_count for row in rows) == pass_count
                outcome = f"{len(rows)} rows"
            except InvalidInputError:
                outcome = "refused"
            print(f"{fields}: {outcome} in {time.monotonic() - started_at:.2f} s")


def run_trail(directory, options):
    fields = {"outcome": "pass", "score": 1.2345678, "threshold": 2.3456789, "scoring": "local"}
    fields |= {"patch_count": 800, "worst_patch_index": 400, "nearest_vector_id": 1234567}
    fields |= {
        "calibration_version": 1234,
        "seconds_since_confirmation": 1.234,
        "cluster_id": "0" * 32,
    }
    path, count = directory / AUDIT_FILE_NAME, options.day_count * 24 * 60 * PARTS_PER_MINUTE
    numberer = VerdictNumberer(())
    with contextlib.closing(AuditWriter(path, "door", DEFAULT_AUDIT_BUDGET_BYTES)) as writer:
        for start in range(0, count, 7200):
            records = (
                VerdictRecord(
                    part_id=f"A-{i:012}", inspected_at=1.8e9 + i / 2, version=1 + i // 300, **fields
                )
                for i in range(start, start + 7200)
            )
            writer.append_records(list(map(numberer.number_verdict, records)))
    started_at, selection = time.monotonic(), verdicts.VerdictFilter(version=count // 600)
    assert sum(map(len, scan_records(directory, selection, 2000))) == 300
    seconds = time.monotonic() - started_at
    print(f"searched {count} verdicts, {path.stat().st_size / 2**30:.2f} GiB, in {seconds:.1f} s")


def main():
    runners = {
        "cluster": run_cluster,
        "defects": run_defects,
        "history": run_history,
        "trail": run_trail,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=runners)
    parser.add_argument("--station-count", type=int, default=7200)
    parser.add_argument("--part-type-count", type=int, default=3000)
    parser.add_argument("--node-count", type=int, default=3)
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--versions-per-hour", type=int, default=24)
    parser.add_argument("--day-count", type=int, default=90)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as path:
        runners[options.mode](Path(path), options)


if __name__ == "__main__":
    main()
