"""Selects contributions by station and time."""

from __future__ import annotations

import fnmatch
from dataclasses import dataclass

from refbank.errors import InvalidInputError


@dataclass(frozen=True)
class Selection:
    station_pattern: str | None = None  # a station ID, in which * and ? are wildcards
    since: float | None = None  # Unix seconds, inclusive
    until: float | None = None  # exclusive

    def __post_init__(self) -> None:
        if self.station_pattern == "":
            raise InvalidInputError("the station pattern is empty; expected an ID such as 'p07-*'")
        if self.since is not None and self.until is not None and not self.since < self.until:
            raise InvalidInputError(f"since={self.since} is not before until={self.until}")

    @property
    def station_id(self) -> str | None:
        """The only station that matches, if the pattern has no wildcard."""
        pattern = self.station_pattern
        return pattern if pattern is not None and set(pattern).isdisjoint("*?[") else None

    def includes_upload(self, station_id: str, unix_seconds: float) -> bool:
        return (
            fnmatch.fnmatchcase(station_id, self.station_pattern or "*")
            and (self.since is None or self.since <= unix_seconds)
            and (self.until is None or unix_seconds < self.until)
        )
