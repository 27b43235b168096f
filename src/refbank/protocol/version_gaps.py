"""The points in a chain of versions at which a restore or a recovery may have lost uploads."""

from __future__ import annotations

import msgspec

_CLOCK_MARGIN_SECONDS = 900.0  # by which the clocks of two nodes may differ


class VersionGap(msgspec.Struct, frozen=True, kw_only=True):
    """Uploads that were acknowledged between the two times, in Unix seconds, may have been lost."""

    version: int  # the first after the restore or recovery
    kept_at: float  # when the last surviving version was created; 0 if none has survived
    resumed_at: float

    @property
    def earliest_resend_at(self) -> float:
        return self.resumed_at - _CLOCK_MARGIN_SECONDS

    def overlaps_range(self, since: float | None, until: float) -> bool:
        is_before = until < self.kept_at - _CLOCK_MARGIN_SECONDS
        return not is_before and (since or 0.0) < self.resumed_at + _CLOCK_MARGIN_SECONDS
