"""A station's upload and disk budgets. Their defaults follow the size of its approved parts."""

from __future__ import annotations

import shutil
import statistics
from dataclasses import dataclass
from pathlib import Path

from refbank.protocol.scores import PATCHES_PER_PART
from refbank.station.database import Database, Properties

# The smallest defaults. They suit parts of up to PATCHES_PER_PART patches, or _BASE_PART_BYTES.
BASE_UPLOAD_VECTORS_PER_HOUR = 16_384
BASE_DISK_BUDGET_BYTES = 16 * 2**30
_BASE_PART_BYTES = PATCHES_PER_PART * 256 * 4
# Of the free space and the station's own database. The replica and other programs need the rest.
_MAX_DISK_SHARE = 0.5
_RETAINED_DISK_SHARE = 0.25  # of the disk budget, for summaries that a version lists
# A part's size is the median of the recent approvals, so one bulk import changes no budget.
_MIN_PART_COUNT, _RECENT_PART_COUNT = 3, 15
# Without a calibration, a larger approval is taken for several concatenated parts.
MAX_UNCALIBRATED_PATCH_COUNT = 8192


def record_part_size(properties: Properties, patch_count: int) -> None:
    counts = [*properties.recent_patch_counts, patch_count]
    properties.recent_patch_counts = counts[-_RECENT_PART_COUNT:]


def _get_part_patch_count(properties: Properties) -> int:
    """Return 0 if it is unknown."""
    counts = properties.recent_patch_counts
    return statistics.median_low(counts) if len(counts) >= _MIN_PART_COUNT else 0


@dataclass(frozen=True)
class Budgets:
    """Thread-safe. An option of None selects the default."""

    database: Database
    directory: Path
    upload_vectors_per_hour: int | None
    disk_budget_bytes: int | None

    def compute_upload_vectors_per_hour(self) -> int:
        if self.upload_vectors_per_hour is not None:
            return self.upload_vectors_per_hour
        patch_count = max(_get_part_patch_count(self.database.read_properties()), PATCHES_PER_PART)
        return BASE_UPLOAD_VECTORS_PER_HOUR * patch_count // PATCHES_PER_PART

    def compute_disk_budget_bytes(self) -> int:
        if self.disk_budget_bytes is not None:
            return self.disk_budget_bytes
        properties = self.database.read_properties()
        part_bytes = 4 * (properties.dimension or 0) * _get_part_patch_count(properties)
        if part_bytes <= _BASE_PART_BYTES:
            return BASE_DISK_BUDGET_BYTES
        usable_bytes = shutil.disk_usage(self.directory).free + self.database.count_file_bytes()
        scaled_bytes = BASE_DISK_BUDGET_BYTES * part_bytes // _BASE_PART_BYTES
        return max(BASE_DISK_BUDGET_BYTES, min(scaled_bytes, int(_MAX_DISK_SHARE * usable_bytes)))

    def compute_max_retained_bytes(self) -> int:
        return int(_RETAINED_DISK_SHARE * self.compute_disk_budget_bytes())
