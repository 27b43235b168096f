import contextlib

from refbank.deployment.ports import PORT_COUNTER_VARIABLE, PortReservations


def choose_and_release_port():
    with contextlib.closing(PortReservations()) as reservations:
        return reservations.choose_port()


def test_a_counter_gives_no_released_port_to_another_cluster(tmp_path, monkeypatch):
    monkeypatch.setenv(PORT_COUNTER_VARIABLE, str(tmp_path / "counter"))
    monkeypatch.setattr(PortReservations, "reserve_port", lambda self, port: True)
    monkeypatch.setattr("refbank.deployment.ports._is_port_free", lambda port: True)
    assert len({choose_and_release_port() for _ in range(1000)}) == 1000
