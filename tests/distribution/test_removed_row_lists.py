"""The list of removed rows: its set operations, its deltas, and what a node reads for it."""

import numpy as np
import pytest
from msgspec.structs import replace

from refbank.protocol.id_ranges import IdRanges
from refbank.protocol.removal_notices import RemovalNotice, decode_notices, encode_notices
from refbank.protocol.removed_rows import (
    HeadRemovals,
    RemovalPosition,
    RemovedRowsStatement,
    sign_removed_rows,
    verify_removed_rows,
)
from refbank.protocol.scores import ScoreQuery, ScoreResult, decode_marks, encode_marks
from refbank.protocol.signatures import SigningKey
from refbank.replication.removed_row_list import RemovedRowList
from refbank.scoring.guarded_views import GuardedViews
from refbank.server.distribution.removal_marks import GuardState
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


def create_removals(start_revision, revision, vector_ids):
    start, position = (replace(POSITION, revision=r) for r in (start_revision, revision))
    return HeadRemovals(start, position, IdRanges.from_ids(vector_ids))


def test_notices_extend_a_list_only_without_a_gap():
    rows = RemovedRowList().add_list(*create_list([1], clean_version=3))
    rows = rows.add_notices(create_removals(10, 12, [2]))
    rows = RemovedRowList.decode(rows.add_notices(create_removals(11, 14, [2, 3])).encode())
    assert rows.has_removals(replace(POSITION, revision=14, retracted_version=9))
    assert rows.may_be_in_version(POSITION.lineage, 9)
    assert rows.add_notices(create_removals(10, 12, [2])) is rows
    rows = rows.add_notices(create_removals(15, 16, [4, 5]))
    assert list_ids(rows.ranges) == {1, 2, 3, 4, 5}
    assert not rows.has_removals(replace(POSITION, revision=16))
    assert not rows.has_removals(replace(POSITION, revision=1, epoch="1-"))


def test_a_marker_keeps_the_last_notices_that_fit_and_only_in_its_epoch():
    notices = [RemovalNotice(n, 0, IdRanges.from_ids([n]).encode()) for n in range(40)]
    assert decode_notices(encode_notices(notices, "0"), "0") == tuple(notices[-16:])
    assert decode_notices(encode_notices(notices, "0"), "1-a") == decode_notices(b"1", "0") == ()
    scattered_ids = np.random.default_rng(0).integers(0, 10**7, 10_000)
    large = RemovalNotice(40, 0, IdRanges.from_ids(scattered_ids).encode())
    assert decode_notices(encode_notices([*notices, large], "0"), "0") == ()
    assert decode_notices(encode_notices([large, notices[0]], "0"), "0") == (notices[0],)


def test_a_node_that_lacks_a_removals_rows_marks_every_patch():
    def list_marked(removals):
        state = GuardState(rows, removals, GuardedViews())
        marks = state.mark_result(result, ScoreQuery()).marks
        return np.flatnonzero(decode_marks(encode_marks(marks), 4)).tolist()

    rows = RemovedRowList().add_list(*create_list([1], clean_version=3))
    result = ScoreResult(3, "d", np.zeros(4), np.array([1, 2, 3, -1]))
    assert list_marked(create_removals(10, 10, [])) == [0]
    assert list_marked(create_removals(10, 11, [2])) == [0, 1, 3]
    assert list_marked(create_removals(11, 12, [2])) == list_marked(None) == [0, 1, 2, 3]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a head has room for 4 KiB of ranges")
def test_a_head_names_the_rows_of_a_large_withdrawal():
    ranges = IdRanges.from_ids(np.random.default_rng(0).choice(100_000, 10_000, replace=False))
    assert decode_notices(encode_notices([RemovalNotice(0, 0, ranges.encode())], "0"), "0")
