"""Runs the code blocks of docs/tutorial.md in order, and compares their output with the page."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import onnx
import pytest
from PIL import Image

ROOT_DIRECTORY = Path(__file__).parents[2]
EXPORT_COMMAND = "refbank extractor export resnet50 resnet50.onnx"
# Noise, with an offset for a bright spot or a dark image, so `make test` needs no torch.
STAND_IN_MODEL = """
<ir_version: 8, opset_import: ["": 17]>
stand_in (float[1, 3, 224, 224] pixels) => (float[1, 8, 28, 28] features)
<float bright = {0.843}, float dark = {0.2}, float offset = {9}> {
    phases = Conv<strides = [8, 8]>(pixels, weights)
    noise = Sin(phases)
    gray = ReduceMax<axes = [1]>(pixels)
    block_maxima = MaxPool<kernel_shape = [8, 8], strides = [8, 8]>(gray)
    maximum = GlobalMaxPool(gray)
    is_bright = Greater(block_maxima, bright)
    is_dark = Less(maximum, dark)
    is_unusual = Or(is_bright, is_dark)
    shifted = Add(noise, offset)
    features = Where(is_unusual, shifted, noise)
}
"""


def create_stand_in():
    model = onnx.parser.parse_model(STAND_IN_MODEL)
    weights = np.random.default_rng(0).normal(0, 100, (8, 3, 8, 8)).astype(np.float32)
    model.graph.initializer.append(onnx.numpy_helper.from_array(weights, "weights"))
    return model.SerializeToString()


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
        (directory / "resnet50.onnx").write_bytes(create_stand_in())
    yield directory
    run_block("sh", "test ! -e refbank-cluster || refbank cluster down", directory)


def test_the_tutorial_prints_what_it_shows_and_locates_the_scratch(directory):
    output = ""
    for language, text in list_code_blocks():
        if text.strip() == EXPORT_COMMAND and (directory / "resnet50.onnx").exists():
            continue
        if language != "text":
            print(output := run_block(language, text, directory))
            continue
        for line, expected in zip(output.splitlines(), text.splitlines(), strict=True):
            assert line.startswith(expected), output

    colors = np.asarray(Image.open(directory / "scratched-heat-map.png"), int)
    is_red = colors[..., 0] > colors[..., 1] + 80
    assert is_red[172, 165]  # the middle of the scratch
    assert not is_red[:100].any()
    assert not is_red[:, :90].any()
