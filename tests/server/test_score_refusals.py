"""The problem that a node lists while it refuses score requests."""

import pytest

from refbank.server.score_refusals import WINDOW_SECONDS, ScoreRefusals


@pytest.mark.parametrize(
    ("counts", "expected"),
    [
        ({200: 490, 429: 2046}, "2046 of 2536 score requests"),
        ({200: 1, 429: 20, 503: 5}, "it is overloaded"),
        ({429: 5, 503: 20}, "read its log"),
        ({503: 9}, None),
        ({200: 5000, 429: 20}, None),
        ({400: 100, 401: 100, 404: 100}, None),
    ],
)
def test_a_share_of_refusals_is_a_problem_for_one_window(counts, expected):
    refusals = ScoreRefusals()
    for status, count in counts.items():
        for index in range(count):
            refusals.record_response(status, 100.0 + index % 3)
    problems = list(refusals.list_problems("node-0", 105.0))
    if expected is None:
        assert problems == []
    else:
        (problem,) = problems
        assert (problem.kind, problem.subject) == ("scores_refused", "node-0")
        assert expected in problem.message
    assert list(refusals.list_problems("node-0", 103.0 + WINDOW_SECONDS)) == []
