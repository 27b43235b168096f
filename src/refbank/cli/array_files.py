"""Reading and writing the user's `.npy` files."""

from __future__ import annotations

from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from refbank.errors import InvalidInputError
from refbank.protocol.npy import decode_array
from refbank.system.files import check_suffix
from refbank.vectors import Vectors, convert_to_rows


def read_array(path: Path) -> NDArray[Any]:
    """Map the file into memory, so that its size is not limited by memory. A pipe is read."""
    content = np.memmap(path, mode="r").data if path.stat().st_size else path.read_bytes()
    return decode_array(content, str(path))


def convert_slice(rows: NDArray[Any], start: int, row_count: int, path: Path) -> Vectors:
    """Return up to `row_count` validated float32 rows from index `start`."""
    name = f"{path} (counted from row {start})" if start else str(path)
    return convert_to_rows(rows[start : start + row_count], name=name)


def check_array_paths(output_paths: Sequence[Path | None], input_path: Path | None = None) -> None:
    """Refuse, before any work, outputs that are misnamed or would overwrite another file given."""
    used_paths = [input_path.resolve()] if input_path else []
    for path in filter(None, output_paths):
        check_suffix(path, ".npy")
        if path.resolve() in used_paths:
            raise InvalidInputError(f"{path} is given twice; each output needs a file of its own")
        used_paths.append(path.resolve())


def write_array(path: Path, array: NDArray[Any]) -> None:
    """Write exactly to `path`; `np.save` would append a suffix."""
    with path.open("wb") as file:
        np.save(file, array, allow_pickle=False)
