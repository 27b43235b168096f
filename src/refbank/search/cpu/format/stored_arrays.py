"""Converts subindexes to named arrays of plain dtypes and back, without copying them."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from dataclasses import MISSING, fields, replace
from itertools import count, takewhile
from typing import Any

import numpy as np
from numpy.typing import NDArray

from refbank.search.cpu.format.centers import CenterCodes
from refbank.search.cpu.format.layout import CELL, CHUNK, LEAF, QUANTIZED_ROW, RESIDUAL
from refbank.search.cpu.format.partition import Partition
from refbank.search.cpu.format.planes import Planes
from refbank.search.cpu.format.row_source import RowSource
from refbank.search.cpu.format.segment import Segment
from refbank.search.cpu.format.separators import Separators
from refbank.search.cpu.format.subindex import Subindex
from refbank.search.cpu.indexing.strata import NormRange, compute_norms
from refbank.search.cpu.runtime.cancellation import Cancellation

Arrays = dict[str, NDArray[Any]]
StoredArrays = Mapping[str, NDArray[Any]]

_RECORD_DTYPES = {
    "cells": CELL.record_dtype,
    "chunks": CHUNK.record_dtype,
    "leaves": LEAF.record_dtype,
    "residuals": RESIDUAL.record_dtype,
    "quantized_rows": QUANTIZED_ROW.record_dtype,
}


def _export_fields(owner: Any, prefix: str) -> Arrays:
    arrays = {}
    for name in (field.name for field in fields(owner)):
        if isinstance(array := getattr(owner, name), np.ndarray):
            view = array.view(np.uint8 if name in _RECORD_DTYPES else array.dtype)
            view.flags.writeable = False
            arrays[prefix + name] = view
    return arrays


def _import_fields(owner_type: Any, arrays: StoredArrays, prefix: str, **values: Any) -> Any:
    """Return an `owner_type` with the given `values`, and its other fields from `arrays`."""
    for field in fields(owner_type):
        is_required = field.default is MISSING and field.default_factory is MISSING
        if field.name not in values and (is_required or prefix + field.name in arrays):
            array = np.asarray(arrays[prefix + field.name])
            values[field.name] = array.view(_RECORD_DTYPES.get(field.name, array.dtype))
    return owner_type(**values)


def _export_model(subindex: Subindex) -> Arrays:
    """Return the arrays of the partition and the planes."""
    partition, planes = subindex.partition, subindex.planes
    owners: dict[str, Any] = {"": partition, "center_": partition.center_codes}
    if planes:
        owners |= {"planes_": planes, "planes_center_": planes.center_codes}
    if separators := partition.separators:
        owners |= {"separator_": separators, "separator_center_": separators.center_codes}
        owners["separator_robust_"] = separators.robust_codes
    return {k: v for name, owner in owners.items() for k, v in _export_fields(owner, name).items()}


def _import_model(arrays: StoredArrays, dimension: int, segments: Sequence[Segment]) -> Subindex:
    def import_codes(prefix: str) -> Any:
        return _import_fields(CenterCodes, arrays, prefix, dimension=dimension)

    separators = planes = None
    if "separator_robust_origin" in arrays:
        codes = {
            f"{name}_codes": import_codes(f"separator_{name}_") for name in ("center", "robust")
        }
        separators = _import_fields(Separators, arrays, "separator_", **codes)
    # Release 0.1.0 wrote "plane_". It must not find "planes_", whose anchors can lack groups.
    for prefix in "plane_", "planes_":
        if prefix + "table" in arrays:
            center_codes = import_codes(prefix + "center_")
            planes = _import_fields(Planes, arrays, prefix, center_codes=center_codes)
    partition = _import_fields(
        Partition, arrays, "", center_codes=import_codes("center_"), separators=separators
    )
    return Subindex(partition, tuple(segments), planes)


def export_base(subindex: Subindex) -> Arrays:
    """Return read-only arrays for a subindex with one segment, whose rows are in memory."""
    (segment,) = subindex.segments
    return _export_fields(segment, "") | _export_model(subindex)


def import_base(arrays: StoredArrays, source: RowSource | None) -> Subindex:
    """With a `source`, the array "vectors" has no rows."""
    values: dict[str, Any] = {} if "separator_robust_origin" in arrays else {"supports": None}
    values["norm_range"] = arrays.get("norm_range")
    segment = _import_fields(Segment, arrays, "", source=source, **values)
    if "norm_range" not in arrays:  # release 0.1.0
        norms = []
        segment.map_live_rows(lambda _, rows: norms.append(compute_norms(rows)), 1, Cancellation())
        segment = replace(segment, norm_range=np.array(NormRange.measure(np.concatenate(norms))))
    return _import_model(arrays, arrays["vectors"].shape[1], [segment])


def export_subindex(subindex: Subindex) -> Arrays:
    """Return read-only arrays for any subindex, without its float32 rows."""
    arrays = _export_model(subindex)
    for number, segment in enumerate(subindex.segments):
        arrays |= _export_fields(segment, f"{number}/")
        del arrays[f"{number}/vectors"]
    return arrays


def import_subindex(arrays: StoredArrays, dimension: int, source: RowSource | None) -> Subindex:
    no_rows = np.empty((0, dimension), np.float32)
    segments = [
        _import_fields(Segment, group, "", vectors=no_rows, source=source)
        for group in split_numbered_arrays(arrays)
    ]
    return _import_model(arrays, dimension, segments)


def split_numbered_arrays(arrays: StoredArrays) -> list[Arrays]:
    """Return the arrays whose names begin with "0/", "1/" and so on, without those prefixes."""
    groups = (
        {name.removeprefix(prefix): arrays[name] for name in arrays if name.startswith(prefix)}
        for prefix in map("{}/".format, count())
    )
    return list(takewhile(bool, groups))
