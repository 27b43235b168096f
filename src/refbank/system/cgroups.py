"""The memory and CPU limits of this process's control groups, of version 1 or 2."""

from __future__ import annotations

import contextlib
import math
import re
from pathlib import Path, PurePosixPath

PROCESS_DIRECTORY = Path("/proc/self")

# The files of the limits and the usage, and the prefix of the hierarchical keys in memory.stat.
_MEMORY_FILES = (
    ("memory.max", "memory.current", ""),
    ("memory.high", "memory.current", ""),
    ("memory.limit_in_bytes", "memory.usage_in_bytes", "total_"),
)


def _read_text(path: Path) -> str:
    """Return "" for an unreadable file: a level need not have every controller."""
    try:
        return path.read_text(errors="surrogateescape")
    except OSError:
        return ""


def _decode_mount_path(field: str) -> str:
    return re.sub(r"\\([0-7]{3})", lambda match: chr(int(match[1], 8)), field)


def list_cgroup_directories(controller: str) -> list[Path]:
    """Return the directories of this process's group and of its visible ancestors."""
    groups: dict[str, PurePosixPath] = {}  # by controller; version 2 has the empty name
    for line in _read_text(PROCESS_DIRECTORY / "cgroup").splitlines():
        _, names, path = line.split(":", 2)
        groups |= dict.fromkeys(names.split(","), PurePosixPath(path))
    directories = []
    for line in _read_text(PROCESS_DIRECTORY / "mountinfo").splitlines():
        mount, _, filesystem = (part.split(" ") for part in line.partition(" - "))
        if filesystem[0] == "cgroup2":
            group = groups.get("")
        elif filesystem[0] == "cgroup" and controller in filesystem[-1].split(","):
            group = groups.get(controller)
        else:
            continue
        # In a container, the root of the mount can be the group itself or one of its ancestors.
        root, mount_point = map(_decode_mount_path, mount[3:5])
        if group is not None and group.is_relative_to(root) and ".." not in group.parts:
            relative = group.relative_to(root)
            directories += [Path(mount_point, level) for level in (relative, *relative.parents)]
    return directories


def read_core_limit() -> float:
    """Return the least CPU quota, in cores; infinity without one."""
    limit = math.inf
    for directory in list_cgroup_directories("cpu"):
        names = ("cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us")
        with contextlib.suppress(ValueError):  # The quota is "max", or there is no file.
            quota, period = map(int, " ".join(_read_text(directory / n) for n in names).split())
            if quota > 0:
                limit = min(limit, quota / period)
    return limit


def read_memory_limits() -> tuple[float, float]:
    """Return the least memory limit and the least unused part of any limit, in bytes.

    The page cache counts as unused, because the kernel reclaims it before it enforces a limit.
    """
    limit_bytes = available_bytes = math.inf
    for directory in list_cgroup_directories("memory"):
        for limit_name, usage_name, prefix in _MEMORY_FILES:
            if not (text := _read_text(directory / limit_name).strip()).isdigit():
                continue
            lines = _read_text(directory / "memory.stat").splitlines()
            sizes = {key: int(size) for key, size in map(str.split, lines)}
            cache_bytes = sum(sizes.get(f"{prefix}{age}_file", 0) for age in ("active", "inactive"))
            used_bytes = max(int(_read_text(directory / usage_name) or 0) - cache_bytes, 0)
            # Version 1 reports there the limit of an ancestor that a container cannot see.
            level_bytes = min(int(text), sizes.get("hierarchical_memory_limit", math.inf))
            limit_bytes = min(limit_bytes, level_bytes)
            available_bytes = min(available_bytes, max(level_bytes - used_bytes, 0))
    return limit_bytes, available_bytes
