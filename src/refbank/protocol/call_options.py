"""What a node needs to schedule a score request: its priority, its deadline and its caller.

The options travel as HTTP headers, or as the extension of a frame's header.
"""

from __future__ import annotations

import time
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from refbank.errors import InvalidInputError
from refbank.protocol.frames import EXTENSION_SEPARATOR
from refbank.protocol.messages import Credential

Priority = Literal["live", "background"]

PRIORITY_HEADER = "Refbank-Priority"
TIMEOUT_HEADER = "Refbank-Timeout-Seconds"
MAX_LIVE_PATCH_COUNT = 4096  # a 64 x 64 grid; a larger call without a priority is a bulk call
MAX_OFFERED_COUNT = 100


def select_priority(priority: Priority | None, patch_count: int) -> Priority:
    if priority not in ("live", "background", None):
        raise InvalidInputError(f"priority={priority!r:.80}; expected 'live' or 'background'")
    return priority or ("background" if patch_count > MAX_LIVE_PATCH_COUNT else "live")


class Extension(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The encoded options. Unknown fields are ignored, so that later releases can add some."""

    part_type: str | None = None  # of a probe
    # The probe's part follows, unless the node's backlog is at least that of another replica.
    announces_part: bool = False
    other_backlog_seconds: float | None = None
    priority: Priority | None = None
    timeout_seconds: Annotated[float, Meta(ge=0)] | None = None
    # The parts that this request adds to the demand: 0 for a further attempt at one part, and more
    # if the client has dropped parts without sending them.
    offered_count: Annotated[int, Meta(ge=0, le=MAX_OFFERED_COUNT)] = 1
    is_optional: bool = False  # It waits for no grant, since another node has it or may take it.
    caller: Credential | None = None  # on whose behalf a gateway asks; only a node may set it

    @classmethod
    def decode_headers(cls, headers: Mapping[str, str]) -> Extension:
        names = {"priority": PRIORITY_HEADER, "timeout_seconds": TIMEOUT_HEADER}
        fields = {field: headers[name] for field, name in names.items() if name in headers}
        try:
            return msgspec.convert(fields, cls, strict=False)
        except msgspec.ValidationError as error:
            raise InvalidInputError(
                f"invalid {PRIORITY_HEADER} or {TIMEOUT_HEADER} header: {error}"
            ) from error


@dataclass(frozen=True)
class CallOptions:
    priority: Priority = "live"
    deadline: float | None = None  # by `time.monotonic`
    caller: Credential | None = None  # None: the credential of the connection
    offered_count: int = 1  # as in Extension, like the next
    is_optional: bool = False

    @property
    def timeout_seconds(self) -> float | None:
        return None if self.deadline is None else max(self.deadline - time.monotonic(), 0.0)

    def encode_extension(
        self,
        part_type: str | None = None,
        *,
        announces_part: bool = False,
        other_backlog_seconds: float | None = None,
    ) -> bytes:
        """Return what to append to a frame's header."""
        extension = Extension(
            part_type=part_type,
            announces_part=announces_part,
            other_backlog_seconds=other_backlog_seconds,
            priority=self.priority,
            timeout_seconds=self.timeout_seconds,
            offered_count=self.offered_count,
            is_optional=self.is_optional,
            caller=self.caller,
        )
        return EXTENSION_SEPARATOR + msgspec.json.encode(extension)

    def encode_headers(self) -> dict[str, str]:
        headers: dict[str, str] = {PRIORITY_HEADER: self.priority}
        if (timeout_seconds := self.timeout_seconds) is not None:
            headers[TIMEOUT_HEADER] = repr(timeout_seconds)
        return headers
