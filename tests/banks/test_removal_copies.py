"""How many removals a holder can present after a restore, and which numbers a restore reserves."""

from types import SimpleNamespace

import pytest

from refbank.banks.backup_restores import reserve_first_version
from refbank.protocol.identity import ClusterIdentity
from refbank.protocol.ledger import Retraction
from refbank.protocol.signatures import SigningKey
from refbank.protocol.signed_removals import (
    RemovalCheck,
    RemovalPage,
    SignedRemovals,
    verify_removals,
)
from refbank.replication import removal_log
from refbank.server.distribution.removed_rows_reader import _sign_unpublished
from refbank.server.ledger.tail import Tail
from refbank.storage.directories import LocalDirectory

CLUSTER = ClusterIdentity(cluster_id="c", created_at_ms=1)
PAGE_COUNT = 1030


def list_presented_pages(directory):
    log, presented = removal_log.RemovalLog(directory), []
    log.start_check("restored")
    while page := log.read_unchecked_page():
        presented.append(int(page.statement))
        log.record_check(RemovalCheck(outcome="repeated"))
    return presented


def test_a_holder_presents_every_page_and_reads_those_of_release_0_6(tmp_path):
    log = removal_log.RemovalLog(tmp_path)
    head = SimpleNamespace(cluster=CLUSTER, part_type=SimpleNamespace(part_type_id="door"))
    for index in range(PAGE_COUNT):
        signed = SignedRemovals(statement=str(index), signature="")
        log.append_page(head, RemovalPage(signed=signed, after_version=index))
    state = (tmp_path / "state").read_bytes()
    assert list_presented_pages(tmp_path) == list(range(PAGE_COUNT))[::-1]

    (tmp_path / "state").write_bytes(state)
    for index in range(1024, PAGE_COUNT):
        (tmp_path / f"page-{index}").rename(tmp_path / f"page-{index - 1024}")
    assert list_presented_pages(tmp_path)[:1024] == list(range(PAGE_COUNT))[::-1][:1024]


@pytest.mark.xfail(strict=True, reason="every station gets them with each change of the list")
def test_a_station_gets_a_copy_of_every_unpublished_removal():
    fields = {"retracted_by": "alice", "reason": "a lamp failed", "retracted_at": 1.0}
    tail = Tail.create([Retraction(contribution_id=f"{i:032x}", **fields) for i in range(1000)])
    signed = _sign_unpublished(key := SigningKey("secret"), CLUSTER, "door", tail)
    assert len(verify_removals([key.public_key], signed).removals) == 1000


def test_a_repeated_restore_keeps_its_number_and_another_one_avoids_it(tmp_path):
    directory = LocalDirectory(tmp_path)
    assert [reserve_first_version(directory, "first", 1000) for _ in range(2)] == [1000, 1000]
    assert reserve_first_version(directory, "second", 1001) > 1_000_000
    assert reserve_first_version(directory, "third", 10**9) == 10**9


@pytest.mark.xfail(strict=True, reason="the second restore has no trace of the first")
def test_restores_of_two_copies_of_a_backup_avoid_each_other(tmp_path):
    first, second = (reserve_first_version(LocalDirectory(tmp_path / n), n, 1000) for n in "ab")
    assert first != second
