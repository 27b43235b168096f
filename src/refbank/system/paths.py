"""Refuses a remote location where a local path is expected."""

from __future__ import annotations

import re
import sys

from refbank.errors import InvalidInputError

# As for scp and rsync, a colon before the first slash makes a location remote. A time of day, as
# in backup-10:30:00, is part of a file name.
_REMOTE_PATTERN = re.compile(r"[^/\\:]+:")
_TIME_PATTERN = re.compile(r"[^/\\:@]*\d\d:\d\d(?!\d)")
_WINDOWS_PATTERN = re.compile(r"[A-Za-z]:|\\\\")


def check_local_path(text: str, parameter: str, *, alternative: str | None = None) -> None:
    """Raise InvalidInputError for a URL or host:path, which would become a local file's name."""
    if _WINDOWS_PATTERN.match(text):
        is_remote = sys.platform != "win32"
    else:
        is_remote = bool(_REMOTE_PATTERN.match(text)) and not _TIME_PATTERN.match(text)
    if is_remote:
        shown = re.sub(r"//[^/]*@", "//", text)  # A URL may contain a password.
        supported = f"local paths and {alternative}" if alternative else "local paths"
        raise InvalidInputError(
            f"{parameter}={shown!r} is a URL or a path on another machine, but only {supported} "
            "are supported; mount that location, or begin a local name with ./"
        )
