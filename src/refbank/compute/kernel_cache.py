"""Stores compiled kernels in place of Numba's cache.

Numba neither syncs nor checksums its files, so after a power loss every process can fail to load
them. It also fails the call if the disk is full, ignores a read-only directory, and lets two
processes choose the same data file. Here each entry is one checksummed file, named after its key.
"""

from __future__ import annotations

import functools
import importlib.util
import logging
import marshal
import pickle
import pkgutil
import sys
import tempfile
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import numba
from blake3 import blake3
from numba.core.compiler import CompileResult
from numba.core.serialize import dumps
from numba.misc.appdirs import AppDirs

from refbank.system.files import read_checked_file, write_checked_file

logger = logging.getLogger(__name__)

# Kernels inline functions and constants of these packages, so a change there invalidates them all.
_INLINED_PACKAGES = ("refbank.compute", "refbank.search")


@functools.cache
def _read_module_content(name: str) -> bytes:
    """Return the source of the module `name`, or its bytecode in a bundle without sources."""
    if (path := Path(getattr(sys.modules.get(name), "__file__", ""))).is_file():
        return path.read_bytes()
    spec: Any = importlib.util.find_spec(name)
    return marshal.dumps(spec.loader.get_code(name), 2)  # Later versions are not deterministic.


@functools.cache
def _compute_package_digest(name: str) -> str:
    spec: Any = importlib.util.find_spec(name)
    directories = spec.submodule_search_locations
    contents = [path.read_bytes() for path in sorted(Path(directories[0]).rglob("*.py"))]
    if not contents:
        modules = pkgutil.walk_packages(directories, f"{name}.")
        contents = [_read_module_content(name) for name in sorted(m.name for m in modules)]
    return blake3(b"".join(contents)).hexdigest()


@functools.cache
def _find_directories() -> tuple[list[Path], Path | None]:
    """Return the directories to read, which end with the first writable one, and that one."""
    directories = [Path(numba.config.CACHE_DIR, "refbank")] if numba.config.CACHE_DIR else []
    if not getattr(sys, "frozen", False):  # A bundle may be unpacked again for each start.
        directories.append(Path(__file__).with_name("__pycache__"))
    directories.append(Path(AppDirs("numba", appauthor=False).user_cache_dir, "refbank"))
    for count, directory in enumerate(directories, 1):
        with suppress(OSError):
            directory.mkdir(parents=True, exist_ok=True)
            tempfile.TemporaryFile(dir=directory).close()
            return directories[:count], directory
    return directories, None


@functools.cache
def _warn_about_read_only_cache() -> None:
    logger.warning(
        "each start compiles the search kernels, because none of %s has them or is writable; "
        "set NUMBA_CACHE_DIR to a writable directory",
        [str(directory) for directory in _find_directories()[0]],
    )


class KernelCache:
    """Has the interface of `numba.core.caching.FunctionCache`. `function` is no closure."""

    cache_path = None

    def __init__(self, function: Callable[..., Any]) -> None:
        assert function.__closure__ is None
        source = _read_module_content(function.__module__) + function.__qualname__.encode()
        package_digests = "".join(map(_compute_package_digest, _INLINED_PACKAGES))
        self.digest = blake3(source + package_digests.encode()).hexdigest()

    def _get_file_name(self, signature: object, codegen: Any) -> str:
        """The name is short, because Windows limits a path to 260 characters."""
        target = codegen.magic_tuple()  # the platform, and the CPU's name and features
        key = (self.digest, signature, target, numba.__version__, sys.implementation.cache_tag)
        return f"{blake3(repr(key).encode()).hexdigest(16)}.kernel"

    def load_overload(self, signature: object, context: Any) -> Any:
        context.refresh()
        name = self._get_file_name(signature, context.codegen())
        for directory in _find_directories()[0]:
            with suppress(OSError):
                if (content := read_checked_file(directory / name)) is not None:
                    return CompileResult._rebuild(context, *pickle.loads(content))
        return None

    def save_overload(self, signature: object, result: Any) -> None:
        if (directory := _find_directories()[1]) is None:
            _warn_about_read_only_cache()
        elif not result.library.has_dynamic_globals:  # Those are addresses in this process.
            path = directory / self._get_file_name(signature, result.codegen)
            with suppress(OSError):
                write_checked_file(path, dumps(result._reduce()))
                path.chmod(0o644)  # An image is often built by one user and run by another.
