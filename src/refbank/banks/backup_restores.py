"""The first version number that each restore of a backup has used, so that the next avoids it.

Clocks alone can give two restores overlapping numbers, and thus overlapping vector IDs.
"""

from __future__ import annotations

import contextlib

from refbank.banks.version_numbers import compute_version_above_claim
from refbank.errors import ConflictError
from refbank.storage.directories import Directory

_DIRECTORY_NAME = "restores"


def reserve_first_version(directory: Directory, cluster_id: str, min_version: int) -> int:
    """Return a number beyond those of the other clusters, and record it unless that is refused."""
    restores, version = directory / _DIRECTORY_NAME, min_version
    with contextlib.suppress(FileNotFoundError):
        for name in restores.iterate_names():
            if name != cluster_id and (content := restores.read_checked_file(name)):
                version = max(version, compute_version_above_claim(int(content)))
    with contextlib.suppress(OSError, ConflictError):  # A restore needs only read access.
        restores.create_directory()
        own_version = int(restores.read_checked_file(cluster_id) or 0)
        restores.write_checked_file(cluster_id, b"%d" % max(version, own_version))
    return version
