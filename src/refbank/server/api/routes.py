"""Declares an endpoint together with who may call it and which node answers it."""

from __future__ import annotations

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Literal

from aiohttp import web

from refbank.protocol.limits import MAX_JSON_BYTES
from refbank.protocol.messages import Role

Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]

NODES: frozenset[Role] = frozenset({"node"})
ADMINISTRATORS: frozenset[Role] = frozenset({"admin"})
CONTRIBUTORS: frozenset[Role] = frozenset({"admin", "station"})
REVIEWERS: frozenset[Role] = frozenset({"admin", "reviewer"})
REMOVERS: frozenset[Role] = REVIEWERS | CONTRIBUTORS  # A station removes only its own rows.
READERS: frozenset[Role] = REVIEWERS | {"reader"}
EVERYONE: frozenset[Role] = READERS | CONTRIBUTORS | NODES

PART_TYPE = "/v1/part-types/{part_type}"
PIECES_PATH = PART_TYPE + "/upload-pieces"


@dataclass(frozen=True)
class Endpoint:
    method: str
    path: str
    handler: Handler
    roles: frozenset[Role]
    # A node outside the scope forwards the request: "storage" is any storage node, and "group"
    # a member of the part type's storage group.
    scope: Literal["any", "storage", "group"] = "any"
    max_body_bytes: int = MAX_JSON_BYTES
    is_long_lived: bool = False  # it watches the disk itself, where it needs the disk
    accepts_lost_part_type: bool = False  # also for a credential that is limited to it
