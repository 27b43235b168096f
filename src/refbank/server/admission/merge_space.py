"""Keeps uploads from taking the disk space that their own merges need.

A merge writes its new rows a second time. If that does not fit, nothing is published any more,
not even a removal, since each version lists all acknowledged uploads.
"""

from __future__ import annotations

import math
import time
from collections.abc import Mapping

from refbank.banks.disk_space import estimate_base_bytes
from refbank.errors import OverloadedError
from refbank.protocol.messages import PartType
from refbank.server.admission.pending_work import PendingWork
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.group_choice import measure_free_bytes

_REFRESH_SECONDS = 0.2
# The nodes' reports of free space are up to this old, so they may lack what a merge has written.
_REPORT_AGE_SECONDS = 5.0
# They may also lack the uploads themselves.
_COPY_COUNT = 2


def _estimate_merge_bytes(part_type: PartType, row_count: int) -> int:
    row_count = min(row_count, part_type.capacity)
    return _COPY_COUNT * estimate_base_bytes(row_count, part_type.dimension)


class MergeSpace:
    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator, self._refreshed_at = coordinator, -math.inf
        self._free_bytes = self._merge_bytes = 0
        # By part type and head version: when that merge was last pending, and its bytes.
        self._merges: dict[tuple[str, int], tuple[float, int]] = {}

    def _refresh_estimates(self, pending: Mapping[str, PendingWork], group: str) -> None:
        self._refreshed_at, part_types = time.monotonic(), self._coordinator.catalog.part_types
        for name in pending.keys() & part_types.keys():
            byte_count = _estimate_merge_bytes(part_types[name], pending[name].tail.row_count)
            self._merges[name, pending[name].head_version] = self._refreshed_at, byte_count
        oldest = self._refreshed_at - _REPORT_AGE_SECONDS
        self._merges = {key: item for key, item in self._merges.items() if item[0] > oldest}
        self._merge_bytes = sum(byte_count for _, byte_count in self._merges.values())
        self._free_bytes = measure_free_bytes(self._coordinator, group) or 0

    def check_upload(
        self, pending: Mapping[str, PendingWork], part_type: PartType, row_count: int
    ) -> None:
        """Raise OverloadedError unless a majority has room to merge it and all of `pending`."""
        if time.monotonic() - self._refreshed_at > _REFRESH_SECONDS:
            self._refresh_estimates(pending, part_type.group)
        required_bytes = self._merge_bytes + _estimate_merge_bytes(part_type, row_count)
        if 0 < self._free_bytes < required_bytes:  # A full disk refuses the upload by itself.
            raise OverloadedError(
                f"the disks of part_type={part_type.name!r} have {self._free_bytes / 1e6:,.0f} MB "
                f"for uploads, and merging this one and the unpublished ones needs "
                f"{required_bytes / 1e6:,.0f} MB; retry later, or enlarge them"
            )
