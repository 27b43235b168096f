"""Stores compiled kernels in place of Numba's index and data files.

Numba neither syncs nor checksums those, so after a power loss every process can fail to load them.
It also fails the call if the disk is full, and two processes that compile different signatures can
choose the same data file. Here each entry is one checksummed file that is named after its key.
"""

from __future__ import annotations

import pickle
import sys
from contextlib import suppress
from pathlib import Path
from typing import Any

import numba
from blake3 import blake3
from numba.core.serialize import dumps

from refbank.system.files import read_checked_file, write_checked_file


class KernelCacheFiles:
    """Has the interface of `numba.core.caching.IndexDataCacheFile`, for one function."""

    def __init__(self, directory: Path, function_name: str, source_path: Path) -> None:
        self._directory, self._function_name = directory, function_name
        source_digest = blake3(source_path.read_bytes()).hexdigest()
        self._environment = (source_digest, numba.__version__, sys.implementation.cache_tag)

    def _get_path(self, key: object) -> Path:
        """The name is short, because Windows limits a path to 260 characters."""
        identity = repr((self._function_name, self._environment, key))
        return self._directory / f"{blake3(identity.encode()).hexdigest(16)}.kernel"

    def load(self, key: object) -> Any:
        with suppress(OSError):
            if (content := read_checked_file(self._get_path(key))) is not None:
                return pickle.loads(content)
        return None

    def save(self, key: object, compiled: object) -> None:
        with suppress(OSError):
            write_checked_file(self._get_path(key), dumps(compiled))
