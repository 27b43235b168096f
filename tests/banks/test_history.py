import msgspec
import pytest

from refbank.banks.store import PartTypeStore
from refbank.errors import ConflictError, InvalidInputError
from refbank.storage.blobs import MissingBlobError
from refbank.storage.packs import decode_digests


@pytest.fixture
def contributions(publisher):
    """Versions 1, 2 and 10 hold vector IDs 0-29, 30-59 and 60-69; version 10 retracts c1."""
    items = [publisher.create_contribution(10, station_id=f"s{i % 2}") for i in range(7)]
    publisher.publish_version(items[:3])
    publisher.publish_version(items[3:6])
    publisher.publish_version(items[6:], retracted=[items[1]], version=10)
    return items


def list_ids(records):
    return [record.receipt.contribution_id for record in records]


def test_queries_after_reopening(publisher, contributions):
    history = PartTypeStore(publisher.store.directory).history
    assert history.get_head() == (10, publisher.head.digest)
    digests = [history.get_manifest_digest(version) for version in (10, 2, 1)]
    assert history.list_manifest_digests(5) == digests
    assert history.list_manifest_digests(1, max_version=9) == [digests[1]]

    digest = contributions[4].receipt.digest
    assert list_ids(history.find_duplicate("s0", 2, digest)) == ["c2", "c4"]
    assert history.find_duplicate("s1", 2, digest) == history.find_duplicate("x", 2, digest) == []
    assert history.find_duplicate("s0", 99, digest[:16] + "0" * 48) == []
    assert history.get_contribution("c7") is None
    record = history.get_contribution("c1")
    assert (record.version, record.retracted_version, record.retraction.reason) == (1, 10, "defect")
    assert list_ids(map(history.trace_vector, (0, 9, 10, 69))) == ["c0", "c0", "c1", "c6"]
    assert [history.trace_vector(i) for i in (-1, 70, 2**63 - 1)] == [None] * 3

    assert list_ids(history.list_contributions(10, None, 10, 3)) == ["c2", "c3", "c4"]
    assert list_ids(history.list_contributions(10, None, -1, 2, since=1004.0)) == ["c4", "c5"]
    assert list_ids(history.list_station_changes("s1", 2, ["c5", "c6"])) == ["c1", "c5"]
    earlier = history.list_contributions(2, "s1", -1, 100)
    assert list_ids(earlier) == ["c1", "c3", "c5"] and earlier[0].retraction is None
    stations = [msgspec.structs.astuple(station) for station in history.list_stations()]
    assert stations == [("s0", 4, 6, 1006.0), ("s1", 3, 5, 1005.0)]
    head = publisher.head
    expected = {head.digest, head.ledger, head.row_changes, contributions[6].blob}
    ((version, permanent),) = history.iterate_permanent_blobs(2)
    assert (version, set(decode_digests(permanent))) == (10, expected)


def test_an_empty_history_answers_every_query(publisher):
    history = publisher.store.history
    assert history.get_head() is history.trace_vector(0) is history.get_contribution("c") is None
    assert history.list_stations() == list(history.iterate_permanent_blobs()) == []
    assert history.list_contributions(1, None, -1, 10) == history.list_manifest_digests(3) == []


def test_append_is_idempotent_and_refuses_a_fork(publisher, contributions):
    store = publisher.store
    first, second = publisher.build_draft(), publisher.build_draft(retracted=contributions[:1])
    for manifest in (first, first, publisher.head):
        store.append_version(manifest)
    with pytest.raises(ConflictError, match="does not follow the head"):
        store.append_version(second)
    assert store.history.get_head() == (11, first.digest)


def test_a_damaged_log_is_only_shorter(publisher, contributions):
    history = publisher.store.history
    content, expected = history.path.read_bytes(), history.list_contributions(10, None, -1, 100)
    for offset in range(0, len(content), 7):
        flipped = content[:offset] + bytes([content[offset] ^ 4]) + content[offset + 1 :]
        for damaged in (flipped, content[:offset]):
            history.path.write_bytes(damaged)
            assert history.list_contributions(10, None, -1, 100) == expected
            store = PartTypeStore(publisher.store.directory)
            assert store.history.get_head() != history.get_head()
            store.extend_history(publisher.head)
            assert store.history.list_contributions(10, None, -1, 100) == expected
            assert history.path.read_bytes() == content


def test_a_corrupt_ledger_chunk_is_an_error_and_not_a_missed_duplicate(publisher, contributions):
    publisher.store.blobs.get_path(publisher.head.ledger).write_bytes(b"{}")
    with pytest.raises(MissingBlobError):
        PartTypeStore(publisher.store.directory).history.find_duplicate("s0", 6, "0" * 64)


def test_a_ledger_chunk_of_an_unknown_format_is_refused(publisher, contributions):
    digest = publisher.store.blobs.write([b'{"format_version": 6}'])
    with pytest.raises(InvalidInputError, match="format_version=6"):
        publisher.store.read_ledger_chunk(msgspec.structs.replace(publisher.head, ledger=digest))


def test_a_stale_merger_ignores_later_versions(publisher, contributions):
    base = publisher.head
    late = publisher.create_contribution(10)
    expected = publisher.build_draft([late])
    publisher.publish_version([publisher.create_contribution(10)], retracted=contributions[:1])
    assert publisher.build_draft([late], base=base, version=11) == expected


def test_a_worker_recovers_from_caching_versions_that_were_lost(publisher):
    kept = publisher.publish_random_rows(10)
    publisher.publish_version()
    publisher.build_draft()
    publisher.store.history.discard_versions()
    publisher.commit_draft(kept)
    publisher.publish_version(version=100)
    with pytest.raises(ConflictError):
        publisher.build_draft()
    assert publisher.publish_version().version == 101
