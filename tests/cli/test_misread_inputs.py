"""Arguments that contradict a file, or each other, are reported before anything is written."""

from pathlib import Path

import numpy as np
import pytest

from refbank.client.heat_maps import write_heat_map
from refbank.errors import InvalidInputError

pytestmark = pytest.mark.usefixtures("published_bank")


@pytest.mark.parametrize("shape", [(5, 7, 16), (2, 5, 7, 16), (2, 3, 35, 16)])
def test_grid_that_contradicts_the_shape_is_refused(admin_cli, shape):
    np.save("part.npy", np.ones(shape))
    assert "--grid" in admin_cli.read_error("score", "published", "part.npy", "--grid", 7, 5)


def test_heat_map_refuses_a_transposed_grid(tmp_path):
    with pytest.raises(InvalidInputError, match=r"shape \(5, 7\)"):
        write_heat_map(np.ones((5, 7)), (7, 5), tmp_path / "map.png")


@pytest.mark.parametrize(
    "arguments",
    [
        ("score", "published", "part.npy", "--output", "out.csv"),
        ("score", "published", "part.npy", "--heat-map", "out.jpg"),
        ("export", "published", "out.npz"),
        ("export", "published", "out.npy", "--vector-ids", "out.txt"),
    ],
)
def test_output_suffix_that_contradicts_the_format_is_refused(admin_cli, arguments):
    np.save("part.npy", np.ones((5, 7, 16)))
    assert f"{arguments[-1]} has the suffix" in admin_cli.read_error(*arguments)
    assert [path.name for path in Path().iterdir()] == ["part.npy"]


def test_output_never_overwrites_another_argument(admin_cli):
    np.save("part.npy", np.ones((5, 16)))
    assert "twice" in admin_cli.read_error("score", "published", "part.npy", "-o", "./part.npy")
    assert "twice" in admin_cli.read_error("export", "published", "a", "--vector-ids", "a")
    assert np.load("part.npy").shape == (5, 16)


def test_ambiguous_channel_axis_is_refused(admin_cli, empty_part_type, assert_nothing_stored):
    np.save("batch.npy", np.ones((1, 16, 5, 16)))
    np.save("part.npy", np.ones((16, 5, 16)))
    for name in ("batch.npy", "part.npy"):
        assert "channel" in admin_cli.read_error("contribute", empty_part_type, name)
        assert "channel" in admin_cli.read_error("score", "published", name)
    assert_nothing_stored(empty_part_type)
    assert len(admin_cli.read_json("score", "published", "part.npy", "--grid", 1, 5)["parts"]) == 16


def test_flattened_batch_without_a_grid_is_reported(admin_cli):
    np.save("batch.npy", np.ones((2, 784, 16)))
    assert "pass --grid" in admin_cli.run_command("score", "published", "batch.npy").error_output
