"""Names the files that refbank does not read, and says how to convert each."""

from __future__ import annotations

import codecs
import re
from collections.abc import Sequence
from pathlib import Path

_TORCH_LEGACY_MAGIC = b"\x80\x02\x8a\x0al\xfc\x9cF\xf9 j\xa8P\x19"
# A type code of four letters, and the dimension as int32.
_FAISS_MAGIC = re.compile(rb"I(x[A-Z]\w|w[A-Z]\w|v[A-Z]\w|[HN][NS]\w).[\0-\x10]\0\0", re.DOTALL)
_NUMBER_TABLE = re.compile(r"^[ \t\"]*[-+]?\.?\d[-+.\deE\" ]*([,;\t ])[-+.\deE\",;\t ]*\r?$", re.M)
_NUMBER = re.compile(r"[-+]?\.?\d[-+.\deE]*")
_TEXT_SAMPLE_BYTES = 2**18
_PICKLE_WARNING = "which can run code when it is loaded"


def _describe_torch_file(path: Path, is_checkpoint: bool) -> str:
    load = f"torch.load({str(path)!r}, map_location='cpu', weights_only=True)"
    if is_checkpoint:
        return (
            f"an anomalib checkpoint in the torch format, {_PICKLE_WARNING}; convert it with: "
            f"numpy.save('bank.npy', {load}['state_dict']['model.memory_bank'].float().numpy()). "
            "If torch refuses it and you trust the file, pass weights_only=False"
        )
    return (
        f"a torch file, {_PICKLE_WARNING}; convert it with: "
        f"numpy.save('bank.npy', {load}.detach().float().numpy()). "
        "If it holds a dictionary or a model, select the tensor first"
    )


def _count_header_lines(text: str, match: re.Match[str], delimiter: str | None) -> int:
    """`match` is the first line with only numbers. A row with a missing value is no header."""
    for index, line in enumerate(lines := text[: match.end()].split("\n")):
        cells = [cell for item in line.split(delimiter) if (cell := item.strip(' "\r'))]
        # pandas names the columns 0, 1, 2 and so on.
        is_first_row = all(item.startswith(("sep=", '"sep=', "#")) for item in lines[:index])
        if is_first_row and cells == list(map(str, range(len(cells)))):
            continue
        if any(map(_NUMBER.fullmatch, cells)) and not line.startswith("#"):
            return index
    return len(lines)


def describe_archive(path: Path, names: Sequence[str], pickled: bytes) -> str:
    """Describe a ZIP file without `.npy` members. `pickled` is the start of its data.pkl."""
    if pickled:
        return _describe_torch_file(path, b"state_dict" in pickled and b"memory_bank" in pickled)
    return f"a ZIP archive of {len(names)} files, none of which is a .npy array"


def describe_file(path: Path, content: memoryview) -> str:
    """Complete the sentence "`path` is ..." for a file in none of the supported formats."""
    start = bytes(content[:_TEXT_SAMPLE_BYTES])
    if start.startswith(_TORCH_LEGACY_MAGIC):
        return _describe_torch_file(path, b"state_dict" in start and b"memory_bank" in start)
    if _FAISS_MAGIC.match(start):
        return (
            f"a Faiss index; convert it with: index = faiss.read_index({str(path)!r}); "
            "numpy.save('bank.npy', index.reconstruct_n(0, index.ntotal)). "
            "Only an index with flat storage returns the original vectors"
        )
    if start.startswith(b"\x80"):
        return f"a pickle, {_PICKLE_WARNING}; load it yourself, and write it with numpy.save"
    is_utf16 = start.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    encoding = "utf-16" if is_utf16 else "utf-8-sig"
    if match := _NUMBER_TABLE.search(text := start.decode(encoding, errors="replace")):
        delimiter = next((character for character in ";\t," if character in match[0]), None)
        return (
            f"CSV text; convert it with: numpy.save('bank.npy', numpy.loadtxt({str(path)!r}, "
            f"delimiter={delimiter!r}, skiprows={_count_header_lines(text, match, delimiter)}, "
            f"encoding={encoding!r}, quotechar='\"', ndmin=2)). Remove any index column, and use "
            "decimal points. Check that skiprows is the number of header lines"
        )
    return "not a .npy, .npz or safetensors file; write JSON or other data with numpy.save"
