"""The list of removed rows: its set operations, its deltas, and what a node reads for it."""

import numpy as np
import pytest
from msgspec.structs import replace

from refbank.protocol.id_ranges import IdRanges
from refbank.protocol.removed_rows import (
    RemovalPosition,
    RemovedRowsStatement,
    sign_removed_rows,
    verify_removed_rows,
)
from refbank.protocol.signatures import SigningKey
from refbank.replication.removed_row_list import RemovedRowList
from refbank.server.distribution.removed_rows_offer import RemovedRowsOffer

KEY, ID_COUNT = SigningKey("secret"), 80
POSITION = RemovalPosition(
    cluster_id="c", part_type_id="p", epoch="0-", revision=10, retracted_version=3
)


def list_ids(ranges):
    return set(np.flatnonzero(ranges.contains_ids(np.arange(ID_COUNT))).tolist())


def create_list(vector_ids, clean_version=None, **position):
    ranges = IdRanges.from_ids(vector_ids)
    statement = RemovedRowsStatement(
        position=replace(POSITION, **position), digest=ranges.digest, clean_version=clean_version
    )
    return sign_removed_rows([KEY], statement), ranges


def test_ranges_behave_as_sets_and_have_one_encoding():
    rng = np.random.default_rng(0)
    for _ in range(500):
        ranges, sets = [], []
        for count in rng.integers(0, 8, 2):
            starts = rng.integers(0, 60, count)
            stops = starts + rng.integers(0, 12, count)
            ranges.append(IdRanges.from_ranges(starts, stops))
            sets.append({i for bounds in zip(starts, stops, strict=True) for i in range(*bounds)})
        for result, expected in [
            (ranges[0], sets[0]),
            (ranges[0] | ranges[1], sets[0] | sets[1]),
            (ranges[0] - ranges[1], sets[0] - sets[1]),
        ]:
            assert list_ids(IdRanges.decode(result.encode())) == expected
            assert result.digest == IdRanges.from_ids(sorted(expected)).digest


@pytest.mark.parametrize("encoded", [b"text", IdRanges([5, 3]).encode(), IdRanges([5]).encode()])
def test_malformed_ranges_are_refused(encoded):
    with pytest.raises(ValueError, match="ID ranges"):
        IdRanges.decode(encoded)


def test_only_the_issuers_key_and_the_signed_ranges_are_accepted():
    signed, _ = create_list([1, 2])
    assert verify_removed_rows(KEY.public_key, signed)
    assert not verify_removed_rows(SigningKey("other").public_key, signed)
    with pytest.raises(ValueError, match="digest"):
        RemovedRowList().add_list(signed, IdRanges.from_ids([1]))


def test_a_lagging_node_neither_shrinks_the_list_nor_marks_a_version_as_clean():
    rows = RemovedRowList().add_list(*create_list([1, 2], revision=11))
    rows = rows.add_list(*create_list([1], clean_version=3))
    assert list_ids(rows.ranges) == {1, 2} and rows.may_be_in_version(POSITION.lineage, 3)
    rows = rows.add_list(*create_list([1, 2], clean_version=4, revision=11, retracted_version=4))
    assert [rows.may_be_in_version(POSITION.lineage, v) for v in (3, 4)] == [True, False]
    assert rows.may_be_in_version(("c", "p", "another epoch"), 5)


def test_the_rows_of_a_list_that_a_restore_has_lost_stay_guarded():
    rows = RemovedRowList().add_list(*create_list([1, 2], clean_version=3))
    restored = {"cluster_id": "restored", "revision": 2}
    rows = RemovedRowList.decode(rows.add_list(*create_list([1], 2, **restored)).encode())
    assert list_ids(rows.ranges) == {1, 2} and rows.may_be_in_version(rows.position.lineage, 9)
    rows = rows.add_list(*create_list([1, 2], 9, **restored, retracted_version=9))
    assert not rows.may_be_in_version(rows.position.lineage, 9)


def test_a_caller_with_a_recent_list_gets_only_the_added_ranges():
    offer, digests = RemovedRowsOffer(RemovedRowList()), []
    for count in range(1, 71):
        offer = offer.add_list(*create_list(range(count), revision=10 + count))
        digests.append(offer.rows.signed_ranges.digest)
    for digest, first_id, expects_delta in [
        (digests[-1], 70, True),
        (digests[-3], 68, True),
        (digests[0], 0, False),
        (None, 0, False),
    ]:
        encoded, is_delta = offer.encode_ranges(digest)
        assert list_ids(IdRanges.decode(encoded)) == set(range(first_id, 70))
        assert is_delta == expects_delta
    restored = offer.add_list(*create_list([0], cluster_id="restored"))
    assert restored.encode_ranges(digests[-1]) == (IdRanges.from_ids([0]).encode(), False)
