"""The messages with which a station restarts during an outage, beside a node of its plant."""

from __future__ import annotations

from typing import Annotated

import msgspec
from msgspec import Meta

from refbank.protocol.channels import ChannelName
from refbank.protocol.limits import MAX_SEQUENCE
from refbank.protocol.messages import Text

OUTAGE_CHECKS_RESOURCE = "replica/outage-checks"


class OutageCheckRequest(msgspec.Struct, frozen=True, kw_only=True):
    station_id: Text
    channel: ChannelName = "latest"  # whose version is the head in the answer
    # A deposit: the station judges on no higher version before it has told this node.
    floor_version: Annotated[int, Meta(ge=0, le=MAX_SEQUENCE)] | None = None
    # The floor on a running station's disk. A disk that later has a lower one is an old image.
    stored_version: Annotated[int, Meta(ge=0, le=MAX_SEQUENCE)] | None = None


class OutageCheck(msgspec.Struct, frozen=True, kw_only=True):
    # The node has a quorum, or all blobs of the head that it names. Always True for a report.
    can_serve_head: bool
    deposited_version: int | None  # the station's highest since this node last had a quorum
    stored_version: int | None = None  # likewise
