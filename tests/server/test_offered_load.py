from types import SimpleNamespace

import pytest

from refbank.server.scoring.offered_load import OfferedLoad, OfferedLoads


def record_attempts(loads, name, role, count, now, offered_count=1, is_admitted=True):
    caller = SimpleNamespace(credential_id=name, role=role)
    for _ in range(count):
        loads.record_attempt(
            "door", caller, 1.0, 100, now, offered_count=offered_count, is_admitted=is_admitted
        )


def test_retries_add_refusals_but_no_demand():
    loads = OfferedLoads()
    record_attempts(loads, "a", "admin", 30, 10.0)
    record_attempts(loads, "a", "admin", 30, 11.0, offered_count=2, is_admitted=False)
    record_attempts(loads, "a", "admin", 300, 12.5, offered_count=0, is_admitted=False)
    assert loads.summarize_loads(13.0) == {
        "door": OfferedLoad(
            offered_parts_per_second=30,
            offered_bytes_per_second=3000,
            admitted_parts_per_second=10,
            admitted_bytes_per_second=1000,
            refused_parts_per_second=110,
            refused_bytes_per_second=11_000,
        )
    }
    assert loads.summarize_loads(13.0, 1.0)["door"].refused_parts_per_second == 300
    assert loads.summarize_loads(16.0) == {}


def test_one_flooding_station_adds_bounded_demand():
    loads = OfferedLoads()
    for name in "abc":
        record_attempts(loads, name, "station", 6, 10.0)
    record_attempts(loads, "faulty", "station", 3000, 10.0, is_admitted=False)
    assert loads.summarize_loads(13.0)["door"].offered_parts_per_second == pytest.approx(16)
