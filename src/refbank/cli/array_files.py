"""Reading the user's `.npy`, `.npz` and safetensors files, and writing `.npy` files."""

from __future__ import annotations

import contextlib
import io
import zipfile
import zlib
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import Annotated, Any

import msgspec
import numpy as np
import typer
from numpy.lib.format import MAGIC_PREFIX
from numpy.typing import NDArray

from refbank.cli.foreign_formats import describe_archive, describe_file
from refbank.errors import InvalidInputError
from refbank.formats import DECODE_ERRORS
from refbank.protocol.npy import decode_array, encode_array
from refbank.system.files import check_suffix, is_overwritten_in_place, open_private_file
from refbank.vectors import Vectors, convert_to_rows

ArrayOption = Annotated[
    str | None, typer.Option("--array", help="Name of the array in a file that holds several.")
]

_MAX_NPY_HEADER_BYTES = 10_012  # that `numpy.load` accepts
_MAX_PICKLE_SAMPLE_BYTES = 2**24
_MAX_LISTED_NAME_COUNT = 10
_SAFETENSORS_DTYPES = {
    "BF16": "<u2",
    **{f"{kind}{8 * size}": f"<{kind.lower()}{size}" for kind in "IU" for size in (1, 2, 4, 8)},
    **{f"F{8 * size}": f"<f{size}" for size in (2, 4, 8)},
}
_Size = Annotated[int, msgspec.Meta(ge=0)]


class _Tensor(msgspec.Struct):
    """An entry of a safetensors header."""

    dtype: str
    shape: tuple[_Size, ...]
    data_offsets: tuple[_Size, _Size]


def _select_name(names: Collection[str], name: str | None, path: Path) -> str:
    if name is None and len(names) == 1:
        return next(iter(names))
    if name is not None and name in names:
        return name
    listed = sorted(names, key=lambda item: ("bank" not in item, item))[:_MAX_LISTED_NAME_COUNT]
    raise InvalidInputError(
        f"{path} holds {len(names)} arrays{f', but no {name!r}' if name else ''}; select one with "
        f"--array, from {listed}{' and others' * (len(names) > len(listed))}"
    )


def _read_npz(source: Path | io.BytesIO, name: str | None, path: Path) -> NDArray[Any]:
    try:
        with zipfile.ZipFile(source) as archive:
            members = archive.namelist()
            if names := [item.removesuffix(".npy") for item in members if item.endswith(".npy")]:
                name = _select_name(names, name, path)
                content = archive.read(f"{name}.npy")
                return decode_array(content, f"{name!r} in {path}", _MAX_NPY_HEADER_BYTES)
            pickled = b""
            for member in [item for item in members if item.endswith("/data.pkl")][:1]:
                with archive.open(member) as file:
                    pickled = file.read(_MAX_PICKLE_SAMPLE_BYTES)
    except (zipfile.BadZipFile, zlib.error, EOFError, RuntimeError) as error:
        raise InvalidInputError(f"{path} is a truncated or corrupt .npz file: {error}") from error
    raise InvalidInputError(f"{path} is {describe_archive(path, members, pickled)}")


def _read_safetensors(content: memoryview, name: str | None, path: Path) -> NDArray[Any]:
    """The safetensors package would copy the tensor, and has no bfloat16 for NumPy."""
    data_offset = 8 + int.from_bytes(content[:8], "little")
    try:
        entries = msgspec.json.decode(content[8:data_offset], type=dict[str, msgspec.Raw])
        entries.pop("__metadata__", None)
        tensor = msgspec.json.decode(entries[_select_name(entries, name, path)], type=_Tensor)
        if tensor.dtype not in _SAFETENSORS_DTYPES:
            raise InvalidInputError(
                f"{path} has dtype {tensor.dtype!r:.40}; expected F16, BF16, F32, F64 or integers"
            )
        data = content[data_offset:][slice(*tensor.data_offsets)]
        array = np.frombuffer(data, _SAFETENSORS_DTYPES[tensor.dtype]).reshape(tensor.shape)
    except InvalidInputError:
        raise
    except (*DECODE_ERRORS, ValueError) as error:
        raise InvalidInputError(
            f"{path} is a truncated or corrupt safetensors file: {error}"
        ) from error
    if tensor.dtype == "BF16":  # the upper half of a float32
        array = np.left_shift(array, 16, dtype=np.uint32).view(np.float32)
    return array


def read_array(path: Path, name: str | None = None) -> NDArray[Any]:
    """The content decides the format. Files are mapped, so that memory does not limit their size.

    A pipe, a member of a `.npz` file and bfloat16 values are held in memory.
    """
    is_mapped = path.stat().st_size > 0 and path.is_file()
    content = np.memmap(path, mode="r").data if is_mapped else memoryview(path.read_bytes())
    start = bytes(content[:9])
    if start.startswith(MAGIC_PREFIX):
        if name is not None:
            raise InvalidInputError(f"{path} is a .npy file of one unnamed array; omit --array")
        return decode_array(content, str(path), _MAX_NPY_HEADER_BYTES)
    if start[:4] in (b"PK\x03\x04", b"PK\x05\x06"):
        return _read_npz(path if is_mapped else io.BytesIO(content), name, path)
    if start[4:] == b"\0\0\0\0{":
        return _read_safetensors(content, name, path)
    raise InvalidInputError(f"{path} is {describe_file(path, content)}")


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


def write_arrays(arrays: dict[Path, NDArray[Any]]) -> None:
    """Write each array for its owner alone. No file is replaced before all are written."""
    with contextlib.ExitStack() as stack:
        for path in sorted(arrays, key=is_overwritten_in_place):
            file = stack.enter_context(open_private_file(path))
            file.writelines(encode_array(arrays[path]))
            file.flush()
