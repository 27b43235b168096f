"""The state of a station's replica, and which scoring path follows from it. No I/O."""

from __future__ import annotations

import math
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Literal

from refbank.replication.resources import is_disk_full
from refbank.search import Residency

ScoringMode = Literal["auto", "local", "cluster"]
ScoringPath = Literal["local", "cluster"]

# A replica whose updates fail for this long, although nodes answer, is stuck.
MAX_FAILING_SECONDS = 60.0
MAX_LOADING_SECONDS = 900.0  # an update that takes longer without an error counts as stuck
MAX_POLL_FAILURE_SECONDS = 900.0  # after which no part passes


@dataclass(frozen=True, kw_only=True)
class ReplicaStatus:
    """Times are those of `time.monotonic`."""

    version: int = 0  # the loaded one; 0 if none
    head_version: int | None = None  # the newest that is known to exist
    behind_since: float | None = None  # the start of the current wait for a version
    error: Exception | None = None  # of the last attempt to follow the head
    is_blocked: bool = False  # `error` lasts until someone changes the credential or this PC
    failing_since: float | None = None  # nodes announce a version that cannot be loaded
    polled_at: float = math.inf  # when a poll last gave a verified head, or found no node with one
    # The first and the last time since a verified head that one failed verification, and why.
    invalid_heads: tuple[float, float, str] | None = None
    residency: Residency | None = None
    # The first failure's time and the last message of each background step that keeps failing.
    background_errors: Mapping[str, tuple[float, str]] = field(default_factory=dict)

    def has_failed(self, now: float) -> bool:
        """Return whether updates fail persistently, although nodes answer."""
        since = self.failing_since
        return since is not None and (self.is_blocked or now - since > MAX_FAILING_SECONDS)

    def describe_poll_failure(self, now: float, max_seconds: float) -> str | None:
        """Return why the station has been unable to learn of a version for over `max_seconds`.

        An outage is no such failure, and does not end one.
        """
        first_at, last_at, cause = self.invalid_heads or (0.0, 0.0, "")
        if (seconds := last_at - first_at) > max_seconds:
            return f"the nodes' heads have failed verification for {seconds:.0f} s: {cause}"
        if (seconds := now - self.polled_at) > max_seconds:
            cause = "" if self.error is None else f": {self.describe_lag(0)}"
            return f"the polling of the head has failed or stalled for {seconds:.0f} s{cause}"
        return None

    def describe_stall(self, now: float) -> str | None:
        """Return why the replica is stuck below the head, or None if it is not."""
        prefix = f"it has version={self.version} and cannot load version={self.head_version}"
        if failure := self.describe_poll_failure(now, MAX_FAILING_SECONDS):
            return failure
        if self.has_failed(now):
            return f"{prefix}: {self.describe_lag(0)}"
        seconds = 0.0 if self.behind_since is None else now - self.behind_since
        if self.version < (self.head_version or 0) and seconds > MAX_LOADING_SECONDS:
            return f"{prefix}: the update has run for {seconds:.0f} s"
        for failed_at, message in self.background_errors.values():
            if now - failed_at > MAX_LOADING_SECONDS:
                return f"it cannot maintain its files: {message}"
        return None

    def describe_lag(self, floor_version: int) -> str:
        if self.error is not None:
            return f"{type(self.error).__name__}: {self.error}"
        if self.head_version == 0:
            return "the bank is empty: no version yet"
        if self.version == 0:
            return "the replica is loading"
        return f"the replica has version={self.version}, and is loading version>={floor_version}"


@dataclass(frozen=True)
class PathChoice:
    paths: tuple[ScoringPath, ...]  # each is tried if those before it are unavailable
    reason: str


def select_paths(
    mode: ScoringMode, status: ReplicaStatus, floor_version: int, now: float
) -> PathChoice:
    """A verdict from the cluster can raise the floor above the replica, which then cannot bridge
    an outage. So "auto" stays on a usable replica unless that has stopped following the head."""
    if status.version < max(floor_version, 1):
        paths: tuple[ScoringPath, ...] = ("local",) if mode == "local" else ("cluster", "local")
        return PathChoice(paths, status.describe_lag(floor_version))
    if status.failing_since is None:
        if mode == "auto" and status.residency not in (None, "rows"):  # The disk may fail.
            return PathChoice(("local", "cluster"), "the replica is loaded")
        return PathChoice(("local",), "the replica is loaded")
    reason = f"the replica cannot load version={status.head_version}: {status.describe_lag(0)}"
    # A full disk stores a floor only now and then. Once it has stored one above the replica, no
    # path can judge on later versions or in an outage.
    if mode == "auto" and status.has_failed(now) and not is_disk_full(status.error):
        return PathChoice(("cluster", "local"), reason)
    return PathChoice(("local",), reason)
