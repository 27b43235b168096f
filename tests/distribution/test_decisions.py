"""The tree and the cache's bounds."""

import os
import shutil
import time
from types import SimpleNamespace

import pytest

from refbank.protocol.messages import Member, PartType
from refbank.server.cluster.distribution_tree import list_sources
from refbank.server.distribution.cache import (
    CachedBank,
    delete_other_blobs,
    record_request,
    select_kept_names,
    select_relayed_blobs,
)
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
