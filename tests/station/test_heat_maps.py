import io

import numpy as np
import pytest
from PIL import Image

from refbank import errors
from refbank.client.heat_maps import (
    ABOVE_THRESHOLD_COLOR,
    MISSING_COLOR,
    render_overlay,
    write_heat_map,
)


def test_patches_are_row_major_and_only_those_above_the_threshold_are_red(tmp_path):
    write_heat_map([0, 1, 2, 2.01, np.nan, 0.5], (2, 3), tmp_path / "map.png", threshold=2)
    pixels = np.asarray(Image.open(tmp_path / "map.png"))
    assert pixels.shape == (340, 510, 3)
    colors = pixels[::170, ::170]
    assert np.argwhere((colors == ABOVE_THRESHOLD_COLOR).all(axis=2)).tolist() == [[1, 0]]
    assert tuple(colors[1, 1]) == MISSING_COLOR
    assert colors[0, 0].sum() < colors[1, 2].sum() < colors[0, 1].sum() < colors[0, 2].sum()


@pytest.mark.parametrize("distances", [[0, 0], [1, 7]])
def test_nothing_is_red_without_a_threshold(tmp_path, distances):
    write_heat_map(distances, (1, 2), tmp_path / "map.png")
    assert ABOVE_THRESHOLD_COLOR not in [c for _, c in Image.open(tmp_path / "map.png").getcolors()]


@pytest.mark.parametrize(
    ("grid_shape", "threshold"), [((2, 2), None), ((-2, -3), None), ((6,), None), ((2, 3), np.nan)]
)
def test_bad_arguments_are_refused(tmp_path, grid_shape, threshold):
    with pytest.raises(errors.InvalidInputError):
        write_heat_map(np.ones(6), grid_shape, tmp_path / "map.png", threshold)
    assert not (tmp_path / "map.png").exists()


@pytest.mark.parametrize(
    ("size", "expected_size"), [((4096, 1), (1024, 1)), ((1200, 1600), (768, 1024))]
)
def test_an_overlay_of_a_large_image_keeps_its_aspect_ratio(size, expected_size):
    overlay = render_overlay(Image.new("L", size), np.ones((2, 2)), threshold=2)
    assert Image.open(io.BytesIO(overlay)).size == expected_size
