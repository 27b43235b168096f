from refbank.quorum import compute_majority, compute_max_minority, is_majority


def test_majority_is_more_than_half():
    assert [compute_majority(count) for count in range(7)] == [1, 1, 2, 2, 3, 3, 4]
    assert [compute_max_minority(count) for count in range(1, 7)] == [0, 0, 1, 1, 2, 2]
    assert (is_majority(2, 3), is_majority(2, 4), is_majority(0, 0)) == (True, False, False)
