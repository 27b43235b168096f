"""Decides whether a credential may call an endpoint, and what it sees of the status. No I/O."""

from __future__ import annotations

import msgspec

from refbank.errors import AuthenticationError, UnavailableError
from refbank.protocol.credentials import (
    check_part_type_access,
    is_station_scoring_call,
    may_access_part_type,
)
from refbank.protocol.endpoint_trust import SCORING_URLS_PATH
from refbank.protocol.identity import IDENTITY_PROOF_PATH
from refbank.protocol.messages import ClusterStatus, Credential, Member
from refbank.protocol.scores import SHARD_SCORES_PATH
from refbank.server.api.console import PAGE_FILES
from refbank.server.api.routes import PART_TYPE, Endpoint
from refbank.server.chunks.connection import CHUNKS_PATH
from refbank.server.chunks.offers import OFFER_PATH
from refbank.server.cluster.catalog import Catalog
from refbank.server.cluster.peers import HEARTBEAT_PATH
from refbank.server.distribution.report_batches import BATCH_PATH
from refbank.server.identity.poller import IDENTITY_PATH
from refbank.server.ingest.catalog_witness import CATALOG_CHECKS_PATH
from refbank.server.ingest.head_witness import HEAD_CHECKS_PATH
from refbank.server.ingest.removal_witness import PRESENTATIONS_PATH
from refbank.server.keyring import Caller
from refbank.server.problems import list_problems

# These name no part type in their path, and apply a credential's part types themselves or hold no
# data. Every other such path refuses a credential that is limited to part types.
# Nodes report them, and they concern no single part type.
_NODE_PROBLEM_KINDS = (
    "disk_full",
    "etcd_failing",
    "foreign_node",
    "metadata_outdated",
    "node_not_reporting",
    "packing_lacks_space",
    "peer_link_broken",
)
OWN_CREDENTIAL_PATH = "/v1/own-credential"
_FILTERED_PATHS = frozenset(
    {
        "/v1/part-types",
        "/v1/status",
        OWN_CREDENTIAL_PATH,
        SCORING_URLS_PATH,
        SHARD_SCORES_PATH,
        IDENTITY_PROOF_PATH,
    }
).union(PAGE_FILES)
RELAYED_REPORT_PATH = PART_TYPE + "/replica/reports/{station_id}"
_STATION_PATHS = RELAYED_REPORT_PATH, PART_TYPE + "/replica/outage-checks"
# A scoring token of any role may call these.
_SCORING_PATHS = frozenset(
    {
        SHARD_SCORES_PATH,
        IDENTITY_PROOF_PATH,
        PART_TYPE + "/replica/head",
        PART_TYPE + "/replica/blobs/{digest}",
        PART_TYPE + "/replica/removed-rows",
    }
)
# All that a scoring-only node may call with its own credential. None changes stored data, except
# that a head which the cluster has signed and lost records a rollback, and such decisions recur.
# A presentation only ends the wait for scoring-only nodes' copies.
SCORER_CALLS = frozenset(
    {
        ("POST", HEARTBEAT_PATH),
        ("POST", BATCH_PATH),
        ("POST", HEAD_CHECKS_PATH),
        ("POST", PRESENTATIONS_PATH),
        ("POST", CATALOG_CHECKS_PATH),
        ("POST", PART_TYPE + "/removal-checks"),
        ("GET", PART_TYPE + "/signed-removals"),
        *(("GET", path) for path in _SCORING_PATHS),
        ("GET", IDENTITY_PATH),
        ("GET", "/internal/state"),
        ("GET", "/internal/report"),
        ("GET", "/internal/catalog"),
        ("GET", "/internal/part-types/{part_type}/blobs/{digest}"),
        ("GET", OFFER_PATH),
        ("GET", CHUNKS_PATH),
        ("GET", PART_TYPE + "/versions/{version}/manifest"),
        ("GET", PART_TYPE + "/versions/{version}/router"),
    }
)


def list_own_urls(own: Member, catalog: Catalog) -> tuple[str, str]:
    """Return the URLs at which peers address the node whose bundle lists it as `own`."""
    return own.url, catalog.members.get(own.node_id, own).url


def check_audience(caller: Caller, own: Member, path: str) -> None:
    """Refuse a token that an earlier node at this URL may have received.

    A sender with an outdated member list can still learn the current one from a storage node.
    """
    if caller.audience is None or caller.audience.node_id == own.node_id:
        return
    if path != IDENTITY_PATH and (path != HEARTBEAT_PATH or own.is_scoring_only):
        raise UnavailableError(
            f"the token is for node_id={caller.audience.node_id!r:.80}, but node {own.node_id} "
            "listens at this address"
        )


def may_send_report(caller: Caller) -> bool:
    """An administrator reports under any station ID, so it needs its whole token."""
    role = caller.credential.role
    return role == "station" or (role == "admin" and not caller.is_scoring_token)


def _permits_scoring_token(caller: Caller, endpoint: Endpoint) -> bool:
    path = endpoint.path
    is_read = path in _SCORING_PATHS or is_station_scoring_call(endpoint.method, path)
    return is_read or (path in _STATION_PATHS and caller.credential.role == "station")


def authorize_call(caller: Caller, endpoint: Endpoint, part_type: str | None) -> None:
    """`part_type` is the one in the request's path."""
    credential = caller.credential
    if caller.is_scoring_token and not _permits_scoring_token(caller, endpoint):
        raise AuthenticationError(
            f"the token lacks its last part, so it may not call {endpoint.method} {endpoint.path}"
        )
    is_scorer_call = (
        credential.role == "scorer" and (endpoint.method, endpoint.path) in SCORER_CALLS
    )
    if credential.role not in endpoint.roles and not is_scorer_call:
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
            node,
            loaded_shards={k: v for k, v in node.loaded_shards.items() if is_visible(k)},
            exposed_credentials={},
        )
        for node in status.nodes
    )
    part_types = tuple(item for item in status.part_types if is_visible(item.part_type.name))
    filtered = msgspec.structs.replace(status, nodes=nodes, part_types=part_types)
    reported = []
    for problem in status.problems:
        name_index = -1 if problem.kind == "worker_out_of_memory" else 0
        if problem.kind == "blob_unreadable":  # Its message has a path, which names a part type.
            message = "a stored file is missing or damaged; check this node's disk and its log"
            reported.append(msgspec.structs.replace(problem, message=message))
        elif problem.kind in _NODE_PROBLEM_KINDS or is_visible(
            problem.subject.split("/")[name_index]
        ):
            reported.append(problem)
    return msgspec.structs.replace(filtered, problems=list_problems(filtered, reported))
