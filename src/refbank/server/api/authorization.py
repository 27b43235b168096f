"""Decides whether a credential may call an endpoint, and what it sees of the status. No I/O."""

from __future__ import annotations

import msgspec

from refbank.errors import AuthenticationError
from refbank.protocol.credentials import check_part_type_access, may_access_part_type
from refbank.protocol.messages import ClusterStatus, Credential
from refbank.protocol.scores import SHARD_SCORES_PATH
from refbank.server.api.routes import Endpoint
from refbank.server.problems import list_problems

# These name no part type in their path, and apply a credential's part types themselves or hold no
# data. Every other such path refuses a credential that is limited to part types.
_FILTERED_PATHS = frozenset(
    {"/v1/part-types", "/v1/status", SHARD_SCORES_PATH, "/", "/dashboard.js", "/dashboard.css"}
)


def authorize_call(credential: Credential, endpoint: Endpoint, part_type: str | None) -> None:
    """`part_type` is the one in the request's path."""
    if credential.role not in endpoint.roles:
        raise AuthenticationError(
            f"role={credential.role!r} may not call {endpoint.method} {endpoint.path}"
        )
    if part_type is not None:
        check_part_type_access(credential, part_type)
    elif credential.part_types is not None and endpoint.path not in _FILTERED_PATHS:
        raise AuthenticationError(
            f"{endpoint.method} {endpoint.path} covers all part types, but the credential is "
            f"limited to part_types={list(credential.part_types)}"
        )


def filter_status(status: ClusterStatus, credential: Credential) -> ClusterStatus:
    """Remove what concerns other part types, or may name one."""
    if credential.part_types is None:
        return status

    def is_visible(part_type: str) -> bool:
        return may_access_part_type(credential, part_type)

    nodes = tuple(
        msgspec.structs.replace(
            node, loaded_shards={k: v for k, v in node.loaded_shards.items() if is_visible(k)}
        )
        for node in status.nodes
    )
    part_types = tuple(item for item in status.part_types if is_visible(item.part_type.name))
    filtered = msgspec.structs.replace(status, nodes=nodes, part_types=part_types)
    reported = [p for p in status.problems if is_visible(p.subject.partition("/")[0])]
    return msgspec.structs.replace(filtered, problems=list_problems(filtered, reported))
