"""Each vector operation that is an LLVM intrinsic or uses a lane mask equals NumPy's result."""

import numba
import numpy as np
import pytest
from numba.extending import intrinsic
from numpy.testing import assert_array_equal

from refbank.compute import simd
from refbank.errors import InvalidInputError
from refbank.search import concatenate_patches
from refbank.search.cpu.runtime.head_products import CONTINUES_SUMS, multiply_stage
from refbank.search.cpu.runtime.leaf_products import (
    compute_query_scale,
    multiply_leaf,
    multiply_quarter,
)
from refbank.search.cpu.runtime.products import (
    HAS_NARROW_SUMS,
    QUERY_CODE_LIMIT,
    multiply_nibbles,
    multiply_tile,
)
from refbank.vectors import convert_to_rows


@intrinsic
def get_pointer(typing_context, array):
    def generate_code(context, builder, signature, values):
        return context.make_array(array)(context, builder, values[0]).data

    return numba.types.CPointer(array.dtype)(array), generate_code


@pytest.fixture
def rng():
    return np.random.default_rng(0)


def test_selection_by_mask_keeps_the_order_also_in_place(rng):
    @numba.njit
    def select_values(values, masks, mask, count):
        pointer = get_pointer(values)
        return simd.select_by_mask(pointer, pointer, get_pointer(masks), mask, count)

    for count in range(70):
        for mask in 1, 0x8000, -1:
            values, masks = rng.integers(2**16, size=(2, count + 16), dtype=np.int32)
            expected = values[:count][masks[:count] & mask != 0]
            assert_array_equal(values[: select_values(values, masks, mask, count)], expected)


def test_prefix_load_zeroes_the_other_lanes(rng):
    @numba.njit
    def copy_prefix(target, source, count):
        simd.store_vector(get_pointer(target), simd.load_prefix(get_pointer(source), count))

    source, target = rng.standard_normal((2, 16), np.float32)
    for count in range(-20, 20):
        copy_prefix(target, source, count)
        assert_array_equal(target, np.where(np.arange(16) < count, source, 0))


@pytest.mark.parametrize("lane_count", [16, 64])
def test_masks_reductions_and_rounding(rng, lane_count):
    @numba.njit
    def apply_operations(values, masked, rounded):
        vector = simd.load_vector(get_pointer(values), lane_count)
        mask = simd.compare_at_most(vector, values[3])
        simd.store_vector(get_pointer(masked), simd.mask_with_infinity(vector, mask))
        simd.store_vector(get_pointer(rounded), simd.round_lanes(vector))
        return (
            simd.reduce_sum(vector),
            simd.reduce_minimum(vector),
            simd.reduce_minimum(simd.fold_minimum(vector)),
            simd.reduce_maximum(simd.clear_signs(vector)),
            simd.count_bits(mask),
            simd.find_first_bit(mask),
        )

    masked, rounded = np.empty(lane_count, np.float32), np.empty(lane_count, np.int8)
    for values in rng.integers(-500, 500, (100, lane_count)).astype(np.float32) / 4:
        is_set = values <= values[3]
        reductions = values.sum(), values.min(), values.min(), np.abs(values).max()
        results = apply_operations(values, masked, rounded)
        assert results == (*reductions, is_set.sum(), is_set.argmax())
        assert_array_equal(masked, np.where(is_set, values, np.inf))
        assert_array_equal(rounded, np.rint(values))


def test_integer_products(rng):
    @numba.njit
    def multiply_codes(matrix, query, products):
        codes, biases = get_pointer(query), (np.int32(7),)
        (sums,) = multiply_tile(get_pointer(matrix), 64, 128, (codes,), biases, None, 0)
        simd.store_vector(get_pointer(products), simd.convert_to_float(sums))
        return multiply_nibbles(get_pointer(matrix), codes, 64)

    products = np.empty(64, np.float32)
    for _ in range(20):
        matrix = rng.integers(256, size=(32, 64, 4), dtype=np.uint8)
        query = rng.integers(-QUERY_CODE_LIMIT, QUERY_CODE_LIMIT + 1, 128)
        packed = matrix.ravel()[:64]
        nibble_product = multiply_codes(matrix, query.astype(np.int8), products)
        assert nibble_product == np.append(packed & 15, packed >> 4) @ query
        assert_array_equal(products, 7 + np.einsum("ijk,ik->j", matrix, query.reshape(32, 4)))


@pytest.mark.parametrize(
    ("matrix_type", "matrix_range", "query_type", "query_limit"),
    [(np.uint8, (0, 255), np.int8, QUERY_CODE_LIMIT), (np.int16, (-999, 999), np.int16, 999)],
)
def test_integer_products_of_extreme_codes(rng, matrix_type, matrix_range, query_type, query_limit):
    @numba.njit
    def multiply_codes(matrix, queries, products):
        codes = get_pointer(queries[0]), get_pointer(queries[1]), get_pointer(queries[2])
        biases = np.int32(-3), np.int32(5), np.int32(0)
        sums = multiply_tile(get_pointer(matrix), 32, 4 * len(matrix), codes, biases, None, 0)
        for index in range(3):
            simd.store_vector(get_pointer(products[index]), simd.convert_to_float(sums[index]))

    lane_width, products = 4 // np.dtype(matrix_type).itemsize, np.empty((3, 32), np.float32)
    for word_count in 4, 8, 1024:
        matrix = rng.choice(matrix_range, (word_count, 32, lane_width))
        matrix[:, 0], matrix[:, 1] = matrix_range
        queries = rng.choice([-query_limit, query_limit], (3, word_count, lane_width))
        queries[0] = query_limit
        multiply_codes(matrix.astype(matrix_type), queries.astype(query_type), products)
        expected = np.einsum("ijk,qik->qj", matrix, queries) + np.array([[-3], [5], [0]])
        assert_array_equal(products, expected.astype(np.float32))


@numba.njit
def quantize_query(values, codes):
    codes[:] = np.rint(values / compute_query_scale(get_pointer(values), len(values), 1e-16))


def iterate_extreme_products(rng, axis_count):
    """Yield a leaf, query codes and their products, which reach both limits of a 16-bit lane."""
    axes, codes = np.arange(axis_count), np.empty(axis_count, np.int8)
    # AVX2 rounds these up by nearly 0.5 each, so that the codes of one lane sum to 254.
    rounded_up = np.where(axes % 32 == 0, 247 - 15 * 15.501, np.where(axes & 2, 0, 15.501))
    for weights in [1, axes & 2, ~axes & 2, axes >= axis_count - 32, axes < 2, rounded_up] * 20:
        signs = np.where(rng.random(axis_count) < rng.choice([0, 0.5, 1]), -1, 1)
        noise = rng.uniform(1, rng.choice([1, 1.02]), axis_count)
        values = (signs * weights * noise).astype(np.float32)
        rows = rng.integers(256, size=(64, axis_count), dtype=np.uint8)
        rows[:2] = 255 * (signs > 0), 255 * (signs < 0)
        quantize_query(values, codes)
        assert np.abs(codes).max() >= 15
        yield (
            rows.reshape(64, -1, 4).swapaxes(0, 1).copy(),
            codes,
            (rows.astype(np.int64) - 128) @ codes,
        )


def test_query_scale_keeps_the_products_of_a_leaf_from_overflowing(rng):
    @numba.njit
    def multiply_codes(matrix, codes, bias, products):
        rows, biases = get_pointer(matrix), (bias,)
        (sums,) = multiply_leaf(rows, len(codes), (get_pointer(codes),), biases, rows, 0)
        simd.store_vector(get_pointer(products), simd.convert_to_float(sums))
        (sums,) = multiply_quarter(rows, len(codes), (get_pointer(codes),), biases)
        simd.store_vector(get_pointer(products) + 64, simd.convert_to_float(sums))

    products = np.empty(64 + 16, np.float32)
    for axis_count in 16, 32, 48, 256:
        for matrix, codes, expected in iterate_extreme_products(rng, axis_count):
            bias = np.int32(-128 * codes.sum())  # Numba's sum of int8 is wrong under emulated SVE.
            multiply_codes(matrix, codes, bias, products)
            assert_array_equal(products, np.append(expected, expected[:16]))


@pytest.mark.skipif(not CONTINUES_SUMS, reason="this instruction set uses multiply_rows")
def test_stage_products_of_extreme_codes_with_each_multiplier(rng):
    @numba.njit
    def multiply_codes(matrix, codes, offsets, multipliers, products):
        patches = (get_pointer(codes),)
        sums = multiply_stage(get_pointer(matrix), 256, 2, patches, (offsets,), (multipliers,))
        for quarter in range(2):
            simd.store_vector(
                get_pointer(products[quarter]), simd.convert_to_float(sums[quarter][0])
            )

    products = np.empty((2, 16), np.float32)
    for matrix, codes, expected in iterate_extreme_products(rng, 32):
        offsets = -128 * codes.reshape(8, 2, 2).sum(axis=(0, 2))
        offsets = np.int16(offsets).view(np.int32) if HAS_NARROW_SUMS else np.int32([offsets.sum()])
        for multiplier in range(1, 10) if HAS_NARROW_SUMS else [1]:
            multiply_codes(matrix, codes, offsets[0], np.int32(0x10001 * multiplier), products)
            assert_array_equal(products.ravel(), multiplier * expected[:32])


@pytest.mark.skipif(simd.REGISTER_LANES != 8, reason="other paths have 32 or smaller registers")
def test_function_with_products_aligns_its_stack_for_spills():
    @numba.njit
    def multiply_codes(matrix, query):
        (sums,) = multiply_tile(
            get_pointer(matrix), 64, 128, (get_pointer(query),), (np.int32(0),), None, 0
        )
        return simd.reduce_sum(simd.convert_to_float(sums))

    multiply_codes(np.zeros(64 * 128, np.uint8), np.zeros(128, np.int8))
    assert "$-32, %rsp" in multiply_codes.inspect_asm(multiply_codes.signatures[0])


@pytest.mark.parametrize("value", [0, -1e16, 1.0000001e16, -2e16, np.inf, -np.inf, np.nan, -np.nan])
@pytest.mark.parametrize("index", [0, 500, -1])
def test_fast_check_of_values_agrees_with_the_conversion(value, index):
    rows = np.ones((33, 31), np.float32)
    rows.flat[index] = value
    for blocks in [rows], np.split(rows, [1, 20]):
        if abs(value) <= 1e16:
            assert_array_equal(concatenate_patches(blocks), convert_to_rows(rows))
        else:
            with pytest.raises(InvalidInputError, match="patches"):
                concatenate_patches(blocks)
