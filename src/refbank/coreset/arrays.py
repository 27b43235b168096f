"""Conversion between dataclasses of arrays and the versioned mappings that are stored."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass, fields
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from refbank.formats import check_format_version

FORMAT_VERSION = 1


@dataclass(frozen=True, eq=False)
class ArrayRecord:
    """Base class of the stored records. Every field is a one-dimensional array."""

    def get_arrays(self) -> dict[str, NDArray[Any]]:
        arrays = {field.name: getattr(self, field.name) for field in fields(self)}
        return {"format_version": np.array([FORMAT_VERSION], np.int64), **arrays}

    @classmethod
    def from_arrays(cls, arrays: Mapping[str, NDArray[Any]]) -> Self:
        check_format_version(int(arrays["format_version"][0]), FORMAT_VERSION, cls.__name__)
        return cls(**{field.name: arrays[field.name] for field in fields(cls)})
