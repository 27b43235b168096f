"""The messages with which a subscriber follows a part type's head and fetches its blobs."""

from __future__ import annotations

from typing import Annotated

import msgspec
from msgspec import Meta

from refbank.protocol.channels import ChannelName
from refbank.protocol.confirmations import HeadConfirmation
from refbank.protocol.heads import SignedHead
from refbank.protocol.limits import MAX_SEQUENCE
from refbank.protocol.messages import PartType, Text

MAX_HEAD_WAIT_SECONDS = 60.0


class HeadQuery(msgspec.Struct, frozen=True, kw_only=True):
    known_version: Annotated[int, Meta(ge=0, le=MAX_SEQUENCE)] | None = None
    wait_seconds: Annotated[float, Meta(ge=0, le=MAX_HEAD_WAIT_SECONDS)] = 0.0
    site: Text | None = None  # the subscriber's
    part_type_id: str | None = None
    nonce: Annotated[str, Meta(max_length=64)] | None = None  # asks for a confirmation
    channel: ChannelName = "latest"  # to which `known_version` and the response refer


class Source(msgspec.Struct, frozen=True):
    """A node that serves heads and blobs."""

    url: str
    site: str


class HeadResponse(msgspec.Struct, frozen=True, kw_only=True):
    """The newest version of the query's channel that the answering node knows."""

    part_type: PartType
    version: int  # 0 before the first version
    digest: str  # of the manifest; empty before the first version
    signed: SignedHead  # the same three fields and the cluster's identity; trust only these
    age_seconds: float | None  # since a quorum last confirmed it; None if none has
    sources: tuple[Source, ...]  # the nodes that this subscriber should ask, best first
    confirmation: HeadConfirmation | None = None  # None without a nonce, or if no voter answered
