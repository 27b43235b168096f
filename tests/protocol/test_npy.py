import io
import pickle
from unittest.mock import Mock

import numpy as np
import pytest

from refbank.errors import InvalidInputError
from refbank.protocol.npy import decode_array, encode_array
from refbank.vectors import convert_to_rows

ROWS = np.arange(24, dtype=np.float32).reshape(6, 4)


def save_array(array):
    file = io.BytesIO()
    np.save(file, array, allow_pickle=True)
    return file.getvalue()


@pytest.mark.parametrize(
    "array",
    [ROWS.astype(dtype) for dtype in ("<f2", "<f8", ">f4")]
    + [np.asfortranarray(ROWS), ROWS.reshape(2, 3, 4), np.asfortranarray(ROWS.reshape(1, 2, 3, 4))],
)
def test_every_layout_gives_the_same_rows(array):
    assert np.array_equal(convert_to_rows(decode_array(save_array(array)), 4), ROWS)


def test_numpy_reads_what_is_encoded():
    assert np.array_equal(np.load(io.BytesIO(b"".join(encode_array(ROWS)))), ROWS)


@pytest.mark.parametrize(
    ("body", "cause"),
    [
        (b"", "not a .npy"),
        (pickle.dumps(ROWS), "pickle"),
        (save_array(np.array([{}], object)), "pickled"),
        (save_array(ROWS)[:-1], "truncated"),
        (save_array(ROWS).replace(b"(6, 4), }  ", b"(-6, -4), }"), "invalid.*shape"),
    ],
)
def test_bad_body_names_the_cause(body, cause):
    with pytest.raises(InvalidInputError, match=cause):
        decode_array(body)


def test_a_header_survives_a_collision_of_parsers(encode_npy, monkeypatch):
    header = {"descr": "<f4", "fortran_order": False, "shape": (1, 1, 1, 6, 4)}
    parse_literal = Mock(side_effect=[SystemError("recursion depth mismatch"), header])
    monkeypatch.setattr("refbank.protocol.npy.ast", Mock(literal_eval=parse_literal))
    np.testing.assert_array_equal(decode_array(encode_npy(ROWS[None, None, None]))[0, 0, 0], ROWS)
