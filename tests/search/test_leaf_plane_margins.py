"""Each bound of a cell with anchors admits each row at exactly its distance, not only the nearest.

A search result hides most invalid bounds: a seed skips the filters, another row of the quarter
passes them, or the row is not the nearest one.
"""

import numpy as np
import pytest

from refbank.search import Cancellation, compute_distances, prepare_indexes, search_indexes
from refbank.search.cpu.format import layout
from refbank.search.cpu.format.scope import get_scopes
from refbank.search.cpu.query import query, workspace
from refbank.search.cpu.query.plane_slots import THRESHOLD_MARGIN
from refbank.search.cpu.runtime.products import HAS_NARROW_SUMS
from refbank.search.cpu.runtime.tiles import request_tiles

from .test_leaf_planes import (
    ArraySource,
    assert_equal_results,
    build_with_anchors,
    convert_to_valid_rows,
    count_work,
    sample_features,
)

ABSENT_ROW_ID = 2**62


def search_without_seeds(index, patches, bounds):
    """Return the row IDs. A query that already has a row needs no seed, and loses each tie."""
    search = query.Search(get_scopes(index._subindexes), patches, 1, Cancellation())
    search.queries["distance"], search.queries["row_id"] = bounds, ABSENT_ROW_ID
    search.find_nearest()
    return search.get_results()[1]


def read_slots(index, patches):
    """Return the fields that the kernel computes for the eligible `patches`, one array each."""
    workspace._idle_workspaces.clear()
    slot_count = count_work(index, patches)[1]["slots"]
    table = workspace._idle_workspaces[-1][1].get_field("slot_table")
    slots, sections = table.get_field("slots")[:slot_count], table.get_field("head_slots")
    _, records, pairs = sections.reshape(3, -1)
    record_dtype = workspace.PLANE_SLOT.record_dtype
    records = np.ndarray(slot_count, record_dtype, records, strides=workspace.HEAD_SLOT_BYTES)
    stages = table.get_field("stages")[: 2 * workspace.MAX_BATCH_QUERIES * 64].reshape(2, -1, 64)
    headers, codes = np.split(stages[:, :slot_count], [workspace.SLOT_STAGE_BYTES], axis=2)
    multipliers = np.rint(headers.copy().view(np.float32)[:, :, 0] / (-2 * records["scale"]))
    fields = {
        "patch": patches[slots["query"]],
        "error": slots["error"].astype(np.float64),
        "gap": slots["residual_gap"].astype(np.float64),
        "score_term": slots["term"].astype(np.float64),
        "codes": np.hstack(codes * multipliers[:, :, None].astype(np.float64)),
        "pairs": pairs.view(np.int16).reshape(-1, 2, 2)[:slot_count].astype(np.float64),
        "anchors": records["table_offsets"].copy().view(np.uint16).reshape(-1, 4) // 16,
        "weights": records["weights"].copy().view(np.int8).reshape(-1, 4).astype(np.float64),
        "plane_term": records["term"].astype(np.float64),
        "scale": records["scale"].astype(np.float64),
    }
    return {name: values[records["is_eligible"] != 0] for name, values in fields.items()}


def iterate_halves(index):
    """Yield each half leaf's rows, their codes, and its fields in the leaf planes."""
    (subindex,) = index._subindexes
    (segment,), partition = subindex.segments, subindex.partition
    blocks = segment.leaf_planes._target.get_field("blocks")
    blocks = blocks.reshape(2 * len(segment.group_leaves), -1)
    leaf_bytes = segment.codes.reshape(len(segment.leaves), -1)
    starts = np.append(segment.leaves["row_start"], len(segment.row_ids))

    def decode_codes(content, lane_count):
        codes = content.reshape(-1, lane_count, 4).transpose(1, 0, 2).reshape(lane_count, -1)
        return codes.astype(np.float64) - layout.CODE_OFFSET

    for leaf, content in enumerate(leaf_bytes):
        group = np.searchsorted(segment.group_leaves, leaf, "right") - 1
        stage_bytes = layout.LEAF_VECTOR_BYTES + layout.LEAF_ROWS * layout.HEAD_AXES
        stages = content[layout.LEAF_VECTOR_BYTES :][: 2 * stage_bytes].reshape(2, -1)
        codes = decode_codes(stages[:, layout.LEAF_VECTOR_BYTES :], layout.LEAF_ROWS)
        for side in range(2):
            lanes = slice(side * layout.HALF_ROWS, (side + 1) * layout.HALF_ROWS)
            rows = segment.vectors[starts[leaf] : starts[leaf + 1]][lanes]
            number, half = divmod(2 * (leaf - segment.group_leaves[group]) + side, 16)
            block = blocks[2 * group + number]
            vectors = block[: layout.BLOCK_CENTERS].view(np.float32)[half:].astype(np.float64)
            center = decode_codes(block[layout.BLOCK_CENTERS : layout.BLOCK_PAIRS], 16)[half]
            pairs = block[layout.BLOCK_PAIRS : layout.BLOCK_TABLE].view(np.int16)
            pairs = pairs.reshape(16, 2, layout.HALF_ROWS, 2)[half, :, : len(rows)]
            table = block[layout.BLOCK_TABLE :].reshape(len(partition.anchors), 16)[:, half]
            if len(rows):
                yield rows, codes[lanes][: len(rows)], vectors, center, pairs, table


def measure_slacks(index, patches):
    """Return the number of pairs of a patch and a row, and the least slack of three tests.

    They are the leaf plane and both integer stages, with the pair's true distance as the bound.
    A slack is relative to the squared reach R^2, and leaves out `THRESHOLD_MARGIN` as far as the
    float32 operations of the kernel may spend it.
    """
    slots, pair_count, slacks = read_slots(index, patches), 0, np.full(3, np.inf)
    error, gap, scale = (slots[name][:, None] for name in ("error", "gap", "scale"))
    for rows, codes, vectors, center, pairs, table in iterate_halves(index):
        offsets = slots["patch"][:, None].astype(np.float64) - rows
        squares, row_error = np.square(offsets).sum(axis=2), vectors[layout.ERROR_VECTOR]
        inner_bounds, errors = np.sqrt(np.maximum(squares - gap**2, 0)), error + row_error
        reaches = squares + errors * (2 * inner_bounds + errors)
        limits = reaches - slots["score_term"][:, None] - row_error**2
        unit = scale * vectors[layout.SCALE_VECTOR]

        supports = (table[slots["anchors"]] * slots["weights"]).sum(axis=1, keepdims=True)
        supports = supports * vectors[layout.TABLE_STEP_VECTOR] + vectors[layout.TABLE_BASE_VECTOR]
        bounds = slots["codes"] @ center[:, None] * unit + supports + layout.REACH_FACTOR * limits
        differences = [(bounds - slots["plane_term"][:, None]) / layout.REACH_FACTOR]

        thresholds = (vectors[layout.TERM_VECTOR] - limits) / (2 * unit) - (THRESHOLD_MARGIN - 3)
        first_codes = codes.copy()
        first_codes[:, layout.HEAD_AXES :] = center[layout.HEAD_AXES :]
        for stage, stage_codes in enumerate((first_codes, codes)):
            sums = slots["codes"] @ stage_codes.T + slots["pairs"][:, stage] @ pairs[stage].T
            differences.append((sums - thresholds) * 2 * unit)
        slacks = np.minimum(slacks, (differences / reaches).min(axis=(1, 2), initial=np.inf))
        pair_count += squares.size
    return pair_count, slacks


def sample_case(rng, kind, dimension, row_count):
    """Return rows of a norm near 1, and patches on lines through them."""
    rows = sample_features(rng, row_count, dimension).astype(np.float64)
    if kind == "exact_codes":
        rows[:] = 0
        rows[:, 17:64], rows[:, 16] = rng.integers(-6, 7, (row_count, 47)) / 64, 127 / 256
    elif kind == "collinear":  # Cauchy-Schwarz is then an equality.
        rows = rng.standard_normal((row_count, 1)) * rng.choice([-1, 1], dimension) / dimension**0.5
    elif kind == "mixed_norms":
        rows *= 10 ** rng.uniform(-4, 0, (row_count, 1))
    elif kind == "duplicates":
        rows = rng.choice(rows[:3], row_count)
    elif kind == "large_second_stage":  # AVX2's larger multiplier is then that stage's.
        rows[:, :32] *= 0.02
    elif kind == "large_tails":
        rows[:, :64] *= 10 ** rng.uniform(-3, -1)
    first, second = rows[rng.integers(row_count, size=(2, 64))]
    second[::2] = 0
    steps = 10 ** rng.uniform(-4, 0.3, (64, 1)) * rng.choice([-1, 0, 1], (64, 1))
    return rows, first + steps * (second - first)


KINDS = "features", "exact_codes", "collinear", "mixed_norms", "duplicates"
KINDS += "large_second_stage", "large_tails"


def build_case(kind, scale):
    values = sample_case(np.random.default_rng(0), kind, 160, 300)
    rows, patches = (convert_to_valid_rows(scale * array) for array in values)
    return build_with_anchors(rows, 112, 2 * scale, center=np.zeros_like(rows[0])), rows, patches


@pytest.mark.parametrize("scale", [1e-9, 1.0, 1e15])
@pytest.mark.parametrize("kind", KINDS)
def test_each_bound_is_at_most_the_true_distance(kind, scale):
    index, rows, patches = build_case(kind, scale)
    pair_count, slacks = measure_slacks(index, patches)
    assert pair_count > len(rows) * len(patches) / 2
    assert np.all(slacks >= 0)


@pytest.mark.parametrize("uses_tiles", [False, True])
@pytest.mark.parametrize("kind", KINDS)
def test_filters_admit_an_only_live_row_at_its_distance(monkeypatch, kind, uses_tiles):
    if uses_tiles and not request_tiles():
        pytest.skip("this process cannot use AMX tiles")
    monkeypatch.setattr(query, "MIN_TILE_VISITORS", 1 if uses_tiles else 2**40)
    index, rows, patches = build_case(kind, 1.0)
    for row_id in range(0, len(rows), 5):
        view = index.exclude_rows(np.isin(np.arange(len(rows)), row_id, invert=True).take)
        bounds = compute_distances(patches, np.broadcast_to(rows[row_id], patches.shape))
        assert np.all(search_without_seeds(view, patches, bounds) == row_id)


@pytest.mark.skipif(not HAS_NARROW_SUMS, reason="only AVX2 has a scale for each stage")
def test_second_stage_has_a_finer_scale_if_its_coordinates_are_smaller():
    index, _, patches = build_case("features", 1.0)
    codes = read_slots(index, patches)["codes"].astype(np.int64)
    first, second = (np.gcd.reduce(stage, axis=1) for stage in np.split(codes, 2, axis=1))
    assert np.median(second) <= np.median(first) / 2


def test_plane_admits_a_row_that_is_tiny_beside_its_leaf_scale():
    """The offset of the uint8 centers exceeds the plane's margin unless it cancels in integers.

    The row has a half leaf of its own, and codes of zero. Its anchor makes the plane tight, and
    the product with the offset is just above a power of two, where float32 errs most.
    """
    rng = np.random.default_rng(0)
    for _ in range(150):
        ratio = rng.uniform(0.0349, 0.0354) / np.sqrt(32)
        leaf_scale = np.sqrt(rng.uniform(1.0002, 1.01) / (layout.CODE_OFFSET * ratio))
        rows = np.zeros((33, 96), np.float32)
        rows[:32, 20], rows[32, 32:64] = 127 * leaf_scale, ratio * leaf_scale
        radius = 8 * rng.integers(2, 1000) * ratio * leaf_scale / 127 * (1 + 1e-6)
        anchors = np.tile(rows[32, :64] / np.float32(layout.NORMAL_SCALE), (64, 1))
        index = build_with_anchors(rows, 96, radius, anchors, np.zeros(96, np.float32))
        assert search_without_seeds(index, rows[32:], 0.0) == 32


def test_versions_that_load_their_rows_separately_share_no_row_copies(search_by_brute_force):
    """A version loads only its live rows, so its copies of the others are zero."""
    rng = np.random.default_rng(0)
    rows, patches = sample_features(rng, 3000, 512, 0.4), sample_features(rng, 100, 512, 0.4)
    index = build_with_anchors(rows, 96, 3.5).attach_source(ArraySource(rows))
    index = index.change_residency("codes")
    updated = index.update(rows[:0], [], np.arange(0, len(rows), 3))
    prepare_indexes([updated.change_residency("rows")])
    assert_equal_results(
        search_indexes([index.change_residency("rows")], patches),
        search_by_brute_force(rows, np.arange(len(rows)), patches),
    )
