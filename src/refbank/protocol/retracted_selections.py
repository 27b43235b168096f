"""A retraction by station or time, as it applies to the uploads that a disaster has lost."""

from __future__ import annotations

import msgspec

from refbank.protocol.messages import Text


class SelectionRetraction(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Times are Unix seconds, and bound an upload's first acknowledgement."""

    station_pattern: Text | None = None  # a station ID, in which * and ? are wildcards
    since: float | None = None  # inclusive
    until: float | None = None  # exclusive
    reason: Text
