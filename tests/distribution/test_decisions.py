"""The tree, the pace of a transfer and the cache's bounds."""

import os
import shutil
import socket
import sys
import time
from types import SimpleNamespace

import pytest

from refbank.protocol.messages import Member, PartType
from refbank.server.cluster.distribution_tree import list_sources
from refbank.server.distribution import link_pacing
from refbank.server.distribution.cache import (
    CachedBank,
    delete_other_blobs,
    record_request,
    select_kept_names,
    select_relayed_blobs,
)
from refbank.server.distribution.link_pacing import TARGET_DELAY_SECONDS, Pace, update_pace
from refbank.storage.blobs import BlobStore

PART_TYPE = PartType(
    name="door",
    dimension=8,
    capacity=9,
    extractor_id=None,
    epsilon=0.002,
    shard_count=1,
    group="main",
)
MEMBERS = [
    *(Member(node_id=f"voter-{i}", url="") for i in range(3)),
    *(
        Member(node_id=f"{site}-{i}", url="", group=None, voting=False, site=site)
        for site in ("main", "east", "west")
        for i in range(2)
    ),
]


def list_source_ids(site, live_members=MEMBERS, key="station"):
    return [member.node_id for member in list_sources(live_members, MEMBERS, PART_TYPE, site, key)]


@pytest.mark.parametrize(
    ("site", "expected"),
    [("east", ["east"] * 2), ("main", []), ("misspelled", []), (None, [])],
)
def test_own_plant_comes_first_voters_last_and_other_plants_never(site, expected):
    kinds = [node_id.partition("-")[0] for node_id in list_source_ids(site)]
    assert kinds == [*expected, "main", "main", "voter", "voter", "voter"]


def test_a_plant_agrees_on_its_relay_while_central_subscribers_spread():
    keys = [f"station-{index}" for index in range(50)]
    (relay_id,) = {list_source_ids("east", key=key)[0] for key in keys}
    assert {list_source_ids(None, key=key)[0] for key in keys} == {"main-0", "main-1"}
    live_members = [member for member in MEMBERS if member.node_id != relay_id]
    assert list_source_ids("east", live_members)[1] == relay_id


@pytest.mark.parametrize("link_bytes_per_second", [1.25e6, 12.5e6, 125e6])
@pytest.mark.parametrize("live_share", [0, 0.6])
def test_a_transfer_takes_the_spare_capacity_with_a_short_queue(link_bytes_per_second, live_share):
    pace, queue_seconds, samples, interval_seconds = Pace(), 0.0, [], 0.12
    spare_bytes_per_second = (1 - live_share) * link_bytes_per_second
    for _ in range(400):
        excess = (pace.bytes_per_second - spare_bytes_per_second) / link_bytes_per_second
        queue_seconds = max(queue_seconds + excess * interval_seconds, 0)
        delivered = min(pace.bytes_per_second, spare_bytes_per_second)
        samples.append((delivered, queue_seconds))
        pace = update_pace(pace, delivered, queue_seconds, interval_seconds)
    assert sum(delivered for delivered, _ in samples[100:]) > 0.9 * 300 * spare_bytes_per_second
    assert max(seconds for _, seconds in samples[100:]) < 3 * TARGET_DELAY_SECONDS


def test_the_cache_keeps_the_recently_requested_banks_that_fit():
    now = 1e9
    banks = [
        CachedBank("abandoned", now - 30 * 86400, 1),
        CachedBank("older", now - 100, 60),
        CachedBank("newer", now - 10, 60),
        CachedBank("small", now - 200, 30),
    ]
    assert select_kept_names(banks, 100, now) == ["newer", "small"]


def test_only_old_files_that_are_not_kept_are_deleted(tmp_path):
    blobs = BlobStore(tmp_path)
    kept, new, old = (blobs.write([content]) for content in (b"kept", b"new", b"old"))
    for digest in ("a" * 64, "b" * 64):
        (tmp_path / f"{digest}.download").touch()
    for name in (kept, old, "a" * 64 + ".download", "b" * 64 + ".download"):
        os.utime(tmp_path / name, (time.time() - 1000,) * 2)
    delete_other_blobs(blobs, {kept, "a" * 64})
    assert {path.name for path in tmp_path.iterdir()} == {kept, new, "a" * 64 + ".download"}


@pytest.mark.parametrize(("free_bytes", "is_kept"), [(24e9, True), (1e9, False)])
def test_a_requested_bank_stays_while_the_disk_has_its_reserve(
    tmp_path, monkeypatch, free_bytes, is_kept
):
    blobs = BlobStore(tmp_path / "blobs")
    monkeypatch.setattr(
        shutil, "disk_usage", lambda _: SimpleNamespace(total=252e9, free=free_bytes)
    )
    assert select_relayed_blobs({"door": blobs}) == {}
    record_request(blobs)
    assert ("door" in select_relayed_blobs({"door": blobs})) == is_kept


class MockSocket:
    """A path without a queue, whose round trip the test sets."""

    def __init__(self):
        self.rate = self.acknowledged_bytes = 0
        self.round_trip_seconds = 0.002

    def setsockopt(self, level, _, value):
        if level == socket.SOL_SOCKET:
            self.rate = value

    def getsockopt(self, *_):
        self.acknowledged_bytes += int(0.125 * min(self.rate, 12.5e6))
        fields = 1448, int(1e6 * self.round_trip_seconds), self.acknowledged_bytes
        return link_pacing._TCP_INFO.pack(*fields)


@pytest.mark.skipif(sys.platform != "linux", reason="Only Linux paces transfers.")
def test_a_transfer_recovers_after_its_path_has_become_longer(monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: now)
    monkeypatch.setattr(link_pacing, "time", clock)
    now, connection, rates = 0.0, MockSocket(), []
    pacer = link_pacing.LinkPacer(connection, "plant", link_pacing.BaseDelays())
    for step in range(240):
        now, connection.round_trip_seconds = 0.125 * step, 0.002 if step < 10 else 0.08
        pacer.adjust_rate()
        rates.append(connection.rate)
    assert min(rates) == 1e5
    assert rates[-1] >= 12.5e6
