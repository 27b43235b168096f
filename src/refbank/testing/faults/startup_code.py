"""Runs a fault's code at the start of a node's process, and of its children."""

from __future__ import annotations

import os
from pathlib import Path


def install_startup_code(directory: Path, code: str) -> dict[str, str]:
    """Return the environment of such a process. It imports the same refbank as this one."""
    directory.mkdir(exist_ok=True)
    (directory / "sitecustomize.py").write_text(code)
    paths = [str(directory), os.environ.get("PYTHONPATH")]
    return {"PYTHONPATH": os.pathsep.join(filter(None, paths))}
