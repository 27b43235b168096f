import msgspec
import numpy as np
import pytest

from refbank.banks.segments import read_segment, write_segment
from refbank.banks.verify import verify_version
from refbank.protocol.ledger import Retraction
from refbank.protocol.manifests import decode_manifest, encode_manifest


def list_failures(publisher, **changes):
    encoded = encode_manifest(msgspec.structs.replace(publisher.head, **changes))
    report = verify_version(publisher.store, decode_manifest(encoded), 1)
    assert report.passed == all(check.passed for check in report.checks)
    return [check.name for check in report.checks if not check.passed]


@pytest.fixture
def first(publisher):
    manifest = publisher.publish_random_rows(200)
    publisher.publish_random_rows(100, 100)
    return manifest


def test_each_false_claim_fails_its_check(publisher, first):
    head = publisher.head
    assert list_failures(publisher) == []
    assert list_failures(publisher, version=1) == ["digest chain"]
    assert list_failures(publisher, contribution_count=2) == ["ledger"]
    assert list_failures(publisher, rows_digest=first.rows_digest) == ["rows"]
    assert list_failures(publisher, shards=first.shards, router=first.router) == ["shards"]
    assert list_failures(publisher, shards=head.shards[::-1]) == ["shards"]
    assert list_failures(publisher, coverage_radius=head.coverage_radius * 0.9999) == [
        "coverage radius"
    ]
    assert list_failures(publisher, separation=head.separation * 1.0001) == ["separation"]
    assert list_failures(publisher, capacity=101) == ["certificate"]


def test_a_shard_with_the_right_rows_and_wrong_codes_fails(publisher, first):
    blobs, (layout, *others) = publisher.store.blobs, publisher.head.shards
    arrays = read_segment(blobs, layout.base, "shard-base")
    arrays["codes"] = np.full_like(arrays["codes"], 0x4F)
    layout = msgspec.structs.replace(layout, base=write_segment(blobs, "shard-base", **arrays))
    assert list_failures(publisher, shards=(layout, *others)) == ["shards"]


def test_a_false_ledger_fails(publisher, first):
    chunk = publisher.store.read_ledger_chunk(publisher.head)

    def list_ledger_failures(**changes):
        encoded = msgspec.json.encode(msgspec.structs.replace(chunk, **changes))
        return list_failures(publisher, ledger=publisher.store.blobs.write([encoded]))

    repeated = msgspec.structs.replace(chunk.entries[0], first_vector_id=300)
    assert list_ledger_failures(entries=(chunk.entries[0], repeated)) == ["ledger"]
    retraction = Retraction(contribution_id="c0", retracted_by="a", reason="b", retracted_at=0)
    assert list_ledger_failures(retractions=(retraction,)) == ["rows"]


def test_progress_reaches_its_total(publisher, first):
    reports = []
    verify_version(publisher.store, publisher.head, 1, lambda *counts: reports.append(counts))
    assert reports == sorted(reports) and reports[-1] == (500, 500)


def publish_with_sequence(publisher, sequence, *, is_recovered=False):
    """The publisher's versions have created_at=1.0, so an earlier receipt has missed one."""
    contribution = publisher.create_contribution(5)
    receipt = msgspec.structs.replace(
        contribution.receipt, sequence=sequence, acknowledged_at=0.5 if is_recovered else 2.0
    )
    publisher.publish_version([msgspec.structs.replace(contribution, receipt=receipt)])


@pytest.mark.parametrize(
    ("is_first_recovered", "is_second_recovered", "expected"),
    [(False, False, ["ledger"]), (False, True, []), (True, False, ["ledger"])],
)
def test_only_a_recovered_entry_may_repeat_a_sequence(
    publisher, first, is_first_recovered, is_second_recovered, expected
):
    publish_with_sequence(publisher, 77, is_recovered=is_first_recovered)
    publish_with_sequence(publisher, 77, is_recovered=is_second_recovered)
    assert list_failures(publisher) == expected


@pytest.mark.parametrize(("was_orphan", "offset_seconds"), [(False, -0.01), (True, 0.01)])
def test_clocks_do_not_decide_whether_a_sequence_may_repeat(
    publisher, first, was_orphan, offset_seconds
):
    publish_with_sequence(publisher, 77)
    contribution = publisher.create_contribution(5)
    acknowledged_at = publisher.head.created_at + offset_seconds
    receipt = msgspec.structs.replace(
        contribution.receipt, sequence=77, acknowledged_at=acknowledged_at
    )
    contribution = msgspec.structs.replace(contribution, receipt=receipt, was_orphan=was_orphan)
    publisher.publish_version([contribution])
    assert list_failures(publisher) == ([] if was_orphan else ["ledger"])
