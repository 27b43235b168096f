import psutil
import pytest

from refbank.errors import InvalidInputError
from refbank.testing import LocalCluster
from refbank.timers import TIMER_SCALE_VARIABLE, scale_timer, set_timer_scale


def test_timers_have_their_real_values_by_default(monkeypatch):
    monkeypatch.delenv(TIMER_SCALE_VARIABLE)
    assert [scale_timer(seconds) for seconds in (0.1, 0.5, 25.0)] == [0.1, 0.5, 25.0]


def test_a_scaled_timer_has_a_minimum_and_never_grows():
    with set_timer_scale(0.1):
        assert [scale_timer(seconds) for seconds in (0.1, 0.5, 25.0)] == [0.1, 0.25, 2.5]
    with set_timer_scale(2):
        assert scale_timer(25.0) == 25.0


@pytest.mark.real_timers
def test_a_cluster_scales_its_nodes_and_this_process_until_it_closes(tmp_path):
    with LocalCluster(tmp_path, 1, timer_scale=0.5) as cluster:
        assert psutil.Process(cluster.get_process_id(0)).environ()[TIMER_SCALE_VARIABLE] == "0.5"
        assert scale_timer(10.0) == 5.0
    assert scale_timer(10.0) == 10.0


@pytest.mark.parametrize("timer_scale", [0, 1.5, float("nan")])
def test_a_scale_outside_of_its_range_is_refused(tmp_path, timer_scale):
    with pytest.raises(InvalidInputError, match="timer_scale="):
        LocalCluster(tmp_path, timer_scale=timer_scale)
