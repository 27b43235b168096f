import numpy as np
import pytest

from refbank.errors import InvalidInputError
from refbank.search import ExactIndex
from refbank.search.cpu.format.layout import CELL, CHUNK, LEAF


@pytest.fixture(scope="module")
def arrays():
    rng = np.random.default_rng(0)
    parts = [
        10 * rng.normal(size=96) + rng.normal(size=(1500, 8)) @ rng.normal(size=(8, 96))
        for _ in range(4)
    ]
    return ExactIndex.build(np.concatenate(parts) + rng.normal(0, 0.01, (6000, 96))).get_arrays()


@pytest.mark.parametrize(
    ("name", "struct", "field"),
    [
        *(("chunks", CHUNK, field) for field in CHUNK.fields),
        *(("cells", CELL, field) for field in list(CELL.fields)[:5]),
        ("leaves", LEAF, "cell"),
        ("group_leaves", None, None),
        ("id_order", None, None),
    ],
)
def test_an_index_with_a_wrong_offset_or_count_is_refused(arrays, name, struct, field):
    for bit in range(4, 31):
        changed = arrays[name].copy()
        values = changed.view(struct.record_dtype)[field] if struct else changed
        values[bit % len(values)] ^= 1 << bit
        with pytest.raises(InvalidInputError, match="the stored search index has invalid"):
            ExactIndex.from_arrays(arrays | {name: changed})


def test_an_index_with_a_short_array_is_refused(arrays):
    assert ExactIndex.from_arrays(arrays).row_count == 6000
    for name in "vectors", "codes", "boxes", "nibbles", "bases", "centers", "center_blocks":
        with pytest.raises(InvalidInputError, match="the stored search index has invalid"):
            ExactIndex.from_arrays(arrays | {name: arrays[name][:-1]})


def test_an_index_whose_bounds_admit_an_absent_leaf_is_refused(arrays):
    cells = arrays["cells"].copy()
    cells.view(CELL.record_dtype)["projection_error"] = 1e37
    for changed in {"cells": cells}, {"boxes": np.nan_to_num(arrays["boxes"], posinf=0)}:
        with pytest.raises(InvalidInputError, match="the stored search index has invalid"):
            ExactIndex.from_arrays(arrays | changed)
