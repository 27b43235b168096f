"""Each parser returns or raises InvalidInputError, within a memory limit, for any input.

For a longer run: `pytest tests/fuzz tests/http/test_fuzz.py --hypothesis-profile=thorough`.
"""

import contextlib
import functools
import resource
import struct

import msgspec
import numpy as np
import psutil
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from refbank.banks.segments import decode_segment, encode_segment
from refbank.errors import InvalidInputError
from refbank.protocol.frames import (
    CANCELLATION,
    MAX_FRAME_BODY_BYTES,
    MAX_FRAME_HEADER_BYTES,
    FrameParser,
)
from refbank.protocol.manifests import Manifest, decode_manifest
from refbank.protocol.npy import decode_array, encode_array
from refbank.protocol.routing import Router
from refbank.vectors import convert_to_rows

MAX_ALLOCATED_BYTES = 2**29
ROWS = np.arange(24, dtype=np.float32).reshape(6, 4)
NPY = b"".join(encode_array(ROWS))
SEGMENT = b"".join(encode_segment("test", {"rows": ROWS, "count": np.array(7)}))
ROUTER_MATRIX = np.float32([[1, 2, 0, 0, 0, 0], [0, 0, *ROWS[0]], [0, 1, *ROWS[5]]])
DEEP_JSON = b'{"unknown":' + b"[" * 100_000

LENGTHS = st.sampled_from([0, 1, 4, 6, 24, -1, 2**31, 2**40, 2**63, 10**400, True])
SHAPES = st.lists(LENGTHS, max_size=4).map(tuple) | st.integers(30, 70).map(lambda n: (1,) * n)
DTYPES = st.sampled_from(
    ["<f4", ">f8", "<f16", "|u1", "|b1", "|O", "|S0", "|V0", "<M8[x]", "T", "4f4", "f4,f4", ",", ""]
)
LITERALS = st.recursive(
    st.none() | LENGTHS | DTYPES | SHAPES | st.text(max_size=3),
    lambda items: st.lists(items, max_size=3) | st.lists(items, max_size=3).map(tuple),
    max_leaves=6,
)

FUZZ_SETTINGS = settings(max_examples=max(500, settings().max_examples))
pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning", "ignore::SyntaxWarning")


@pytest.fixture(autouse=True, scope="module")
def limit_memory():
    original = resource.getrlimit(resource.RLIMIT_AS)
    limit = psutil.Process().memory_info().vms + MAX_ALLOCATED_BYTES
    resource.setrlimit(resource.RLIMIT_AS, (limit, original[1]))
    yield
    resource.setrlimit(resource.RLIMIT_AS, original)


@st.composite
def mutate_bytes(draw, original):
    content = bytearray(original)
    for _ in range(draw(st.integers(1, 4))):
        start = draw(st.integers(0, len(content)))
        replacement = draw(st.binary(max_size=4) | LENGTHS.map(lambda length: b"%d" % length))
        content[start : start + draw(st.sampled_from([0, 1, len(replacement)]))] = replacement
    return bytes(content)


def create_npy(header, data=b""):
    return NPY[:8] + struct.pack("<H", len(encoded := header.encode())) + encoded + data


def create_segment(header):
    return SEGMENT[:12] + struct.pack("<I", len(header)) + header


@st.composite
def draw_npy(draw):
    header = {
        "descr": draw(DTYPES | LITERALS),
        "fortran_order": draw(st.booleans()),
        "shape": draw(SHAPES),
    }
    return create_npy(repr(header), bytes(draw(st.sampled_from([0, 1, 4, 16, 96]))))


@FUZZ_SETTINGS
@given(draw_npy() | mutate_bytes(NPY))
@example(create_npy("-" * 4000 + "1"))
@example(create_npy("[-" * 199 + "-" * 3000 + "1"))
@example(create_npy(repr({"descr": (), "fortran_order": False, "shape": ()})))
@example(create_npy(f"{{'descr': 'f4', 'fortran_order': False, 'shape': (0x{'f' * 3900},)}}"))
@example(create_npy(repr({"descr": "|S0", "fortran_order": False, "shape": (-1,)})))
@example(create_npy(repr({"descr": "<M8[s/0]", "fortran_order": False, "shape": ()})))
def test_npy(body):
    with contextlib.suppress(InvalidInputError):
        rows = convert_to_rows(decode_array(body))
        assert rows.size < len(body) and np.isfinite(rows).all()


@FUZZ_SETTINGS
@given(
    mutate_bytes(SEGMENT)
    | st.lists(st.tuples(st.text(max_size=1), DTYPES, SHAPES) | LITERALS, max_size=3).map(
        lambda arrays: create_segment(msgspec.json.encode({"kind": "test", "arrays": arrays}))
    )
)
@example(create_segment(DEEP_JSON))
def test_segment(content):
    with contextlib.suppress(InvalidInputError):
        arrays = decode_segment(content, "test")
        assert sum(array.nbytes for array in arrays.values()) < len(content)


@FUZZ_SETTINGS
@given(
    st.builds(Manifest, format_version=st.just(1)).map(msgspec.json.encode).flatmap(mutate_bytes)
)
@example(DEEP_JSON)
@example(b'{"format_version": 1, "part_type": "\xff"}')
def test_manifest(encoded):
    with contextlib.suppress(InvalidInputError):
        assert decode_manifest(encoded).format_version == 1


@FUZZ_SETTINGS
@given(st.dictionaries(st.integers(0, 17), st.integers(-2, 300) | st.floats(width=32), max_size=3))
def test_router(edits):
    matrix = ROUTER_MATRIX.copy()
    matrix.flat[list(edits)] = list(edits.values())
    with contextlib.suppress(InvalidInputError):
        router = Router.decode(b"".join(encode_array(matrix)))
        home_shards, bounds = router.route_patches(ROWS)
        assert set(home_shards) <= set(range(router.shard_count)) and (bounds >= 0).all()


def feed_parser(parser, content, draw_size, is_discarded=False):
    """Return the frames that `content` completes."""
    frames = []
    while content:
        buffer = parser.get_buffer()
        size = min(len(buffer), len(content), draw_size())
        assert size > 0
        buffer[:size], content = content[:size], content[size:]
        if (frame := parser.record_bytes(size)) is not None:
            frames.append(frame)
        elif is_discarded and parser.missing_bytes:
            parser.discard_frame()
    return frames


@FUZZ_SETTINGS
@given(st.lists(st.tuples(st.binary(), st.binary(), st.booleans()), max_size=4), st.data())
def test_frames_survive_any_fragmentation_and_refusal(frames, data):
    parser, draw_size = FrameParser(), functools.partial(data.draw, st.integers(1, 20))
    for header, body, is_discarded in frames:
        content = struct.pack("<IIII", 2**32 - 1, 0, len(header), len(body)) + body + header
        cancellation, frame = feed_parser(parser, content, draw_size, is_discarded)
        assert cancellation is CANCELLATION and frame is not CANCELLATION
        assert frame == ((b"", b"") if is_discarded else (header, body))


@FUZZ_SETTINGS
@given(st.lists(st.sampled_from([b"\0", bytes(3), b"\xff" * 4]) | st.binary(max_size=4)), st.data())
def test_any_bytes_give_frames_within_the_limits_or_close_the_connection(pieces, data):
    parser, content = FrameParser(), b"".join(pieces)
    with contextlib.suppress(ConnectionAbortedError):
        frames = feed_parser(parser, content, functools.partial(data.draw, st.integers(1, 20)))
        assert sum(8 + len(header) + len(body) for header, body in frames) <= len(content)
    assert parser.missing_bytes <= MAX_FRAME_HEADER_BYTES + MAX_FRAME_BODY_BYTES


def test_large_frame_is_charged_one_huge_page_not_its_declared_size():
    parser = FrameParser()
    feed_parser(parser, struct.pack("<II", 0, 2**28), lambda: 8)
    assert parser.count_new_memory(8) == 2**21
    feed_parser(parser, bytes(100), lambda: 100)
    assert parser.count_new_memory(100) == 100
