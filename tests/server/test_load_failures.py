from refbank.server.scoring.host import LoadFailures


def test_only_a_lasting_and_recent_failure_counts():
    failures = LoadFailures()
    failures.record_failure("a", 0.0, 0.1)
    assert not failures.is_persistent(10.0)
    failures.record_failure("a", 6.0, 6.1)
    failures.record_success("b")
    assert failures.is_persistent(10.0)
    assert not failures.is_persistent(60.0)
    failures.record_failure("a", 60.0, 60.1)
    assert not failures.is_persistent(61.0)
    failures.record_failure("a", 66.0, 66.1)
    failures.record_success("a")
    assert not failures.is_persistent(67.0)
