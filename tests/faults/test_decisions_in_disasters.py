"""Short runs of the disaster campaign, and the rules of its model."""

import pytest

from refbank.testing.faults.decision_model import PartTypeModel, Step, Upload
from refbank.testing.faults.disaster_faults import run_disasters


@pytest.mark.timeout(1800)
@pytest.mark.parametrize(
    ("seed", "disasters"), [(1, ["recovery", "restore"]), (2, ["restore_with_old_disks"])]
)
def test_kept_decisions_outlast_disasters(tmp_path, seed, disasters):
    run_disasters(tmp_path / "run", seed, disasters)


def test_only_a_step_without_a_source_may_be_lost():
    manual, auto, retraction = steps = [Step(1), Step(2), Step(3, is_kept=True)]
    upload = Upload(Step(0), None, None, True, protection=auto, retraction=retraction)
    model = PartTypeModel("door", "main", steps, [upload], [(manual, "manual"), (auto, "auto")])
    assert model.list_possible_policies() == {"auto"}
    model.keep_steps(2)
    model.lose_other_steps()
    assert model.list_possible_policies() == {"manual", "auto"}
    assert upload.list_guarantees() == ["retraction"]
