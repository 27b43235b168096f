"""An immutable set of vector IDs, stored as ranges. No I/O."""

from __future__ import annotations

import functools
import zlib
from collections.abc import Callable

import numpy as np
from blake3 import blake3
from numpy.typing import ArrayLike, NDArray

from refbank.vectors import VectorIds

_MAX_DECODED_BYTES = 2**28  # 16 million ranges
Mask = NDArray[np.bool_]


class IdRanges:
    """`bounds` alternates starts and exclusive stops, in strictly ascending order."""

    def __init__(self, bounds: ArrayLike = ()) -> None:
        self.bounds: VectorIds = np.asarray(bounds, "<i8")

    @classmethod
    def from_ranges(cls, starts: ArrayLike, stops: ArrayLike) -> IdRanges:
        """The ranges may be empty, adjacent, overlapping and in any order."""
        starts, stops = np.sort(np.asarray(starts, np.int64)), np.sort(np.asarray(stops, np.int64))
        is_bound = np.ones(len(starts) + 1, np.bool_)
        is_bound[1:-1] = starts[1:] > stops[:-1]
        pairs = np.column_stack([starts[is_bound[:-1]], stops[is_bound[1:]]])
        return cls(pairs[pairs[:, 0] < pairs[:, 1]].reshape(-1))

    @classmethod
    def from_ids(cls, vector_ids: ArrayLike) -> IdRanges:
        ids = np.asarray(vector_ids, np.int64)
        return cls.from_ranges(ids, ids + 1)

    @classmethod
    def decode(cls, encoded: bytes) -> IdRanges:
        """Raise ValueError unless `encoded` is a result of `encode`."""
        try:
            data = zlib.decompressobj().decompress(encoded, _MAX_DECODED_BYTES)
        except zlib.error as error:
            raise ValueError(f"the ID ranges are not compressed by zlib: {error}") from error
        bounds = np.frombuffer(data, "<i8").cumsum()
        if len(bounds) % 2 or (bounds[1:] <= bounds[:-1]).any():
            raise ValueError("the ID ranges are not pairs of ascending bounds")
        return cls(bounds)

    def encode(self) -> bytes:
        """Return the differences of consecutive bounds, as little-endian int64, compressed."""
        return zlib.compress(np.diff(self.bounds, prepend=0).astype("<i8").tobytes(), 1)

    @functools.cached_property
    def digest(self) -> str:
        return blake3(self.bounds.tobytes()).hexdigest()

    def __bool__(self) -> bool:
        return len(self.bounds) > 0

    def contains_ids(self, vector_ids: VectorIds) -> Mask:
        is_contained: Mask = self.bounds.searchsorted(vector_ids, "right") & 1 == 1
        return is_contained

    def _combine_ranges(self, other: IdRanges, operation: Callable[[Mask, Mask], Mask]) -> IdRanges:
        # A stable sort merges the two ascending runs in linear time.
        bounds = np.sort(np.concatenate([self.bounds, other.bounds]), kind="stable")
        is_start = operation(self.contains_ids(bounds), other.contains_ids(bounds))
        return IdRanges(bounds[np.diff(is_start, prepend=False)])

    def __or__(self, other: IdRanges) -> IdRanges:
        return self._combine_ranges(other, np.logical_or) if other else self

    def __sub__(self, other: IdRanges) -> IdRanges:
        return self._combine_ranges(other, np.greater)
