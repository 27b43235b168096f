"""Files as users save them are read, or named with their conversion."""

import io
import json
import pickle
import re
import stat
import struct
import zipfile
from pathlib import Path

import numpy as np
import pytest

from refbank.cli.array_files import read_array
from refbank.errors import InvalidInputError

ROWS = np.arange(48, dtype=np.float32).reshape(3, 16) - 7  # exact in bfloat16


def encode_with(write, *arguments, **options):
    write(buffer := io.BytesIO(), *arguments, **options)
    return buffer.getvalue()


def encode_safetensors(dtype="F32", data=None, names=("bank",)):
    data = ROWS.tobytes() if data is None else data
    entry = {"dtype": dtype, "shape": ROWS.shape, "data_offsets": [0, len(data)]}
    header = json.dumps({"__metadata__": {"format": "pt"}} | dict.fromkeys(names, entry)).encode()
    return struct.pack("<Q", len(header)) + header + data


def write_torch_archive(file, value):
    with zipfile.ZipFile(file, "w") as archive:
        archive.writestr("model/data.pkl", pickle.dumps(value))


READABLE_FILES = {
    "npy-3": encode_with(np.lib.format.write_array, ROWS, version=(3, 0)),
    "python-2": encode_with(np.save, ROWS).replace(b"(3, 16), }  ", b"(3L, 16L), }"),
    "npz": encode_with(np.savez, ROWS),
    "compressed": encode_with(np.savez_compressed, bank=np.asfortranarray(ROWS)),
    "safetensors": encode_safetensors(),
    "bfloat16": encode_safetensors("BF16", ROWS.view("<u2")[:, 1::2].tobytes()),
}
UNREADABLE_FILES = {
    r"a torch file.*torch\.load": encode_with(write_torch_archive, [1]),
    r"anomalib.*model\.memory_bank": encode_with(
        write_torch_archive, {"state_dict": {"model.memory_bank": 1}}
    ),
    "Faiss.*reconstruct_n": b"IxF2" + struct.pack("<iq", 256, 3) + ROWS.tobytes(),
    "a pickle": pickle.dumps(ROWS),
    "corrupt safetensors": encode_safetensors()[:-1],
    "dtype 'F8_E4M3'": encode_safetensors("F8_E4M3"),
    "pickled objects": encode_with(np.savez, np.full(2, None)),
}


@pytest.mark.parametrize("content", READABLE_FILES.values(), ids=READABLE_FILES)
def test_the_content_decides_the_format(tmp_path, content):
    (path := tmp_path / "bank.bin").write_bytes(content)
    np.testing.assert_array_equal(read_array(path), ROWS)


@pytest.mark.parametrize("pattern", UNREADABLE_FILES)
def test_other_formats_are_named(tmp_path, pattern):
    (path := tmp_path / "bank.npy").write_bytes(UNREADABLE_FILES[pattern])
    with pytest.raises(InvalidInputError, match=pattern):
        read_array(path)


@pytest.mark.parametrize(
    ("delimiter", "header", "encoding"),
    [(",", "", "utf-8"), (";", "a;b", "utf-8-sig"), ("\t", "a\tb", "utf-16"), (" ", "", "ascii")],
)
def test_the_conversion_of_a_csv_file_works(cli, delimiter, header, encoding):
    np.savetxt("in.csv", ROWS, delimiter=delimiter, header=header, comments="", encoding=encoding)
    message = cli.read_error("contribute", "any", "in.csv")
    exec(re.search(r"CSV.*with: (.*\)\))\.", message)[1], {"numpy": np})
    np.testing.assert_array_equal(read_array(Path("bank.npy")), ROWS)


@pytest.mark.parametrize(
    "content", [encode_with(np.savez, a=ROWS + 1, b=ROWS), encode_safetensors(names="ab")]
)
def test_one_of_several_arrays_must_be_named(admin_cli, empty_part_type, admin_client, content):
    Path("file").write_bytes(content)
    assert "--array, from ['a', 'b']" in admin_cli.read_error("contribute", empty_part_type, "file")
    admin_cli.read_text("contribute", empty_part_type, "file", "--array", "b")
    np.testing.assert_array_equal(admin_client.export_vectors(empty_part_type), ROWS)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("0,1,2\n.5,4,3\n", [[0.5, 4, 3]]),
        ('"0","1"\r\n"7","4"\r\n', [[7, 4]]),
        ("1.5,nan\n7,4\n", [[1.5, np.nan], [7, 4]]),
        ("1,2\n0,1\n", [[1, 2], [0, 1]]),
    ],
)
def test_the_conversion_of_a_csv_file_skips_exactly_its_header(
    tmp_path, monkeypatch, text, expected
):
    monkeypatch.chdir(tmp_path)
    Path("in.csv").write_text(text)
    with pytest.raises(InvalidInputError) as error:
        read_array(Path("in.csv"))
    exec(re.search(r"CSV.*with: (.*\)\))\.", str(error.value))[1], {"numpy": np})
    np.testing.assert_array_equal(np.load("bank.npy"), np.array(expected, float), strict=True)


def test_the_conversion_of_a_bfloat16_file_works(admin_cli, empty_part_type):
    np.save("in.npy", np.full((2, 16), 0x3FC0, "<u2").view("V2"))
    message = admin_cli.read_error("contribute", empty_part_type, "in.npy")
    expression = re.search(r"bfloat16.*with: (.*)", message)[1]
    np.testing.assert_array_equal(eval(expression, {"array": np.load("in.npy")}), 1.5)


def test_a_larger_residual_radius_for_a_known_file_is_refused(admin_cli, empty_part_type):
    np.save("in.npy", ROWS)
    arguments = "contribute", empty_part_type, "in.npy", "--residual-radius"
    admin_cli.read_text(*arguments, "0")
    assert "already has residual_radius=0" in admin_cli.read_error(*arguments, "40")


def test_exports_are_private(admin_cli, published_bank):
    Path("old.npy").touch(0o644)
    admin_cli.read_text("export", "published", "old.npy", "--vector-ids", "new.npy")
    assert {stat.S_IMODE(path.stat().st_mode) for path in Path().iterdir()} == {0o600}


def test_errors_quote_the_files_shape(admin_cli, published_bank):
    np.save("part.npy", np.ones((16, 5, 7)))
    message = admin_cli.read_error("score", "published", "part.npy")
    assert "part.npy has shape (16, 5, 7)" in message and "come first" in message


def test_a_utf16_configuration_is_named(cli):
    Path("client.toml").write_text('endpoints = []\ntoken = ""', "utf-16")
    assert "is UTF-16; save it as UTF-8" in cli.read_error("status", "--config", "client.toml")
