"""Runs the code blocks of docs/tutorial.md in order, and compares their output with the page."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from PIL import Image

from refbank.client.heat_maps import ABOVE_THRESHOLD_COLOR

ROOT_DIRECTORY = Path(__file__).parents[2]
# Noise, with an offset for a bright spot or a dark image, so `make test` needs no torch.
STAND_IN_BACKBONE = """
import numpy as np
from PIL import Image

def extract_patches(path):
    pixels = np.asarray(Image.open(path))
    is_unusual = (pixels.reshape(28, 8, 28, 8).max(axis=(1, 3)) > 215) | (pixels.max() < 50)
    rng = np.random.default_rng(pixels.sum())
    return (rng.normal(size=(28, 28, 8)) + 9 * is_unusual[..., None]).repeat(32, axis=2)
"""


def list_code_blocks():
    """Return (language, text) for each block after the installation, which `make` performs."""
    page = (ROOT_DIRECTORY / "docs/tutorial.md").read_text("utf-8")
    return re.findall(r"```(\w+)\n(.*?)```", page.partition("## 2.")[2], re.DOTALL)


def run_block(language, text, directory):
    commands = {"sh": ["sh", "-ec", text], "python": [sys.executable, "-c", text]}
    environment = {k: v for k, v in os.environ.items() if k != "REFBANK_CONFIG"}
    environment["PATH"] = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    process = subprocess.run(
        commands[language], cwd=directory, env=environment, capture_output=True, text=True
    )
    assert process.returncode == 0, f"{text}\n{process.stdout}\n{process.stderr}"
    return process.stdout


@pytest.fixture(params=["stand-in", pytest.param("resnet", marks=pytest.mark.pretrained)])
def directory(request, tmp_path):
    directory = shutil.copytree(ROOT_DIRECTORY / "examples/tutorial", tmp_path / "tutorial")
    if request.param == "stand-in":
        (directory / "backbone.py").write_text(STAND_IN_BACKBONE)
    yield directory
    run_block("sh", "test ! -e refbank-cluster || refbank cluster down", directory)


def test_the_tutorial_prints_what_it_shows_and_locates_the_scratch(directory):
    output = ""
    for language, text in list_code_blocks():
        if language != "text":
            print(output := run_block(language, text, directory))
            continue
        for line, expected in zip(output.splitlines(), text.splitlines(), strict=True):
            assert line.startswith(expected), output

    colors = np.asarray(Image.open(directory / "scratched-heat-map.png").resize((224, 224), 0))
    is_red = (colors == ABOVE_THRESHOLD_COLOR).all(axis=2)
    assert is_red[172, 165]  # the middle of the scratch
    assert not is_red[:100].any()
    assert not is_red[:, :90].any()
