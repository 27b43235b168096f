"""The aiohttp application: authentication, readiness, forwarding and error responses."""

from __future__ import annotations

import contextlib
import logging
import random
import re
import time
from typing import cast

from aiohttp import hdrs, web

from refbank.errors import (
    AuthenticationError,
    ForeignClusterError,
    NotFoundError,
    RefbankError,
    ReviewError,
    UnavailableError,
)
from refbank.protocol.enrollment import REDEMPTION_PATH
from refbank.protocol.identity import CLUSTER_HEADER, CLUSTER_ID_HEADER
from refbank.protocol.limits import MAX_CONTRIBUTION_BYTES
from refbank.protocol.messages import NO_QUORUM_HEADER, Credential, Member
from refbank.protocol.scores import SHARD_SCORES_PATH
from refbank.protocol.uploads import IncompleteUploadError
from refbank.server.api.administration import AdministrationApi
from refbank.server.api.audit import AuditApi
from refbank.server.api.authorization import authorize_call, check_audience, list_own_urls
from refbank.server.api.backups import DECISION_CALLS, BackupApi, add_backup_state
from refbank.server.api.body_memory import MemoryBudget, Reservation
from refbank.server.api.calibrations import CalibrationApi
from refbank.server.api.channels import ChannelApi
from refbank.server.api.chunks import ChunkApi
from refbank.server.api.connections import Connection
from refbank.server.api.console import (
    PAGE_FILES,
    adapt_refusal,
    check_browser_change,
    create_no_console_page,
    read_token,
)
from refbank.server.api.contributions import ContributionApi
from refbank.server.api.copy_waits import CopyWaitApi
from refbank.server.api.enrollments import EnrollmentApi
from refbank.server.api.error_responses import create_error_response
from refbank.server.api.evaluation import EvaluationApi
from refbank.server.api.extractors import ExtractorApi
from refbank.server.api.forwarding import FORWARDED_HEADER, forward_request
from refbank.server.api.heads import HeadApi
from refbank.server.api.identity_proofs import IdentityProofApi
from refbank.server.api.internal import InternalApi
from refbank.server.api.monitoring import MonitoringApi
from refbank.server.api.orphans import OrphanApi
from refbank.server.api.part_types import PartTypeApi
from refbank.server.api.records import RecordApi
from refbank.server.api.request_turns import RequestTurns
from refbank.server.api.requests import (
    CREDENTIAL_KEY,
    RESERVATION_KEY,
    UPLOAD_QUEUE_KEY,
    check_body_size,
    create_json_response,
    defer_continue,
    get_large_body,
    read_body,
    send_response,
)
from refbank.server.api.restore import RestoreApi
from refbank.server.api.review_responses import create_review_response
from refbank.server.api.reviews import ReviewApi
from refbank.server.api.routes import NODES, PART_TYPE, PIECES_PATH, Endpoint, Handler
from refbank.server.api.scores import ScoreApi
from refbank.server.api.shard_scores import ShardScoreApi
from refbank.server.api.signed_removals import SignedRemovalApi
from refbank.server.api.slow_nodes import (
    abandon_when_slow,
    is_ledger_path,
    list_usable_holders,
    refuse_over_slow_link,
)
from refbank.server.api.stations import StationApi
from refbank.server.api.upload_queue import UploadQueue
from refbank.server.api.uploads import QUEUED_PATHS
from refbank.server.api.verdicts import VerdictApi
from refbank.server.api.version_gaps import VersionGapApi
from refbank.server.api.versions import VersionApi
from refbank.server.api.withdrawals import WithdrawalApi
from refbank.server.identity.poller import IDENTITY_PATH
from refbank.server.keyring import Caller
from refbank.server.metrics import record_request
from refbank.server.node import Node

# For scores, and again for all other requests, so that uploads never hold up a part.
_BODY_MEMORY_BYTES = 3 * MAX_CONTRIBUTION_BYTES
_SCORE_WAIT_SECONDS, _UPLOAD_WAIT_SECONDS = 0.5, 30.0  # for that memory

logger = logging.getLogger(__name__)

# A node of any release may read these: a local health check, and data that never changes.
_STATELESS_PATH = re.compile(
    r"/internal/state|/internal/part-types/[^/]+/blobs/\w+"
    r"|/v1/part-types/[^/]+/versions/\d+/manifest"
)


def _authenticate_request(node: Node, request: web.Request) -> Caller:
    own_urls = list_own_urls(node.config.member, node.catalog)
    caller = node.keyring.authenticate_caller(read_token(request), request.headers, own_urls)
    credential = caller.credential
    node.check_revocation(credential)
    node.unlisted_credentials.record_use(credential)
    if node.peers.member.is_scoring_only and caller.can_write:
        node.reporter.exposed_credentials[credential.credential_id] = credential.subject
    connection = cast(Connection, request.protocol)
    connection.set_credential(credential)
    if request.match_info.get("credential_id") == credential.credential_id:
        connection.clear_credential()  # A credential that revokes itself still gets the response.
    return caller


def _check_cluster(node: Node, request: web.Request, credential: Credential) -> None:
    """Refuse a request that is meant for another cluster, before it has any effect."""
    cluster_id = request.headers.get(CLUSTER_ID_HEADER)
    is_node = credential.role in ("node", "scorer")
    if is_node and not (request.method == "GET" and _STATELESS_PATH.fullmatch(request.path)):
        node.feature_level.check_peer(credential.subject, request.headers)
    if cluster_id is None:
        if is_node and request.method != "GET":
            raise ForeignClusterError(f"a node's message needs the header {CLUSTER_ID_HEADER}")
        return
    if is_node:
        node.identity.record_peer(credential.subject, cluster_id)
    if request.path != IDENTITY_PATH:
        node.identity.check_caller(cluster_id)


async def _list_members_in_scope(
    node: Node, endpoint: Endpoint, request: web.Request
) -> list[Member]:
    if endpoint.scope == "storage":
        is_local = node.peers.member.group is not None
        return [node.peers.member] if is_local else node.catalog.list_voters()
    part_type = await node.coordinator.find_part_type(request.match_info["part_type"])
    group = node.catalog.list_group(part_type.group)
    if FORWARDED_HEADER in request.headers:
        return group
    if endpoint.path == PIECES_PATH:
        holders = [m for m in group if m.url == request.query.get("holder_url")]
        if holders := list_usable_holders(node.peers, holders, request):
            return holders
    elif is_ledger_path(endpoint.path) and node.peers.is_slow(node.peers.member):
        return node.peers.list_preferred(group)
    if endpoint.path in (PIECES_PATH, *QUEUED_PATHS) and not node.disk.has_upload_space:
        return [member for member in group if member != node.peers.member] or group
    return group if node.disk.can_write else node.peers.list_writable(group) or group


def _create_handler(
    node: Node, endpoint: Endpoint, budget: MemoryBudget, turns: RequestTurns | None
) -> Handler:
    link_pacer = None if endpoint.path.endswith("/scores") else node.transport.link_pacer

    async def dispatch_request(request: web.Request) -> web.StreamResponse:
        if endpoint.path in PAGE_FILES and node.peers.member.is_scoring_only:
            with contextlib.suppress(RefbankError):
                _authenticate_request(node, request)  # The status lists a token that was sent.
            return create_no_console_page()
        check_browser_change(request, endpoint)
        caller = _authenticate_request(node, request)
        credential = caller.credential
        if turns is not None and credential.role == "station":
            await turns.wait_for_turn()
        if endpoint.path != SHARD_SCORES_PATH:  # Its session checks each frame for deletions.
            credential = node.catalog.limit_credential(credential)
        request[CREDENTIAL_KEY] = credential
        authorize_call(caller, endpoint, request.match_info.get("part_type"))
        _check_cluster(node, request, credential)
        if (name := request.match_info.get("part_type")) is not None and not (
            endpoint.accepts_lost_part_type
            and node.catalog.is_for_later_part_type(caller.credential, name)
        ):
            await node.coordinator.confirm_part_type_access(caller.credential, name)
        check_audience(caller, node.config.member, endpoint.path)
        if endpoint.roles != NODES:
            check_body_size(request, endpoint.max_body_bytes)
            node.check_readiness()
            part_type = request.match_info.get("part_type")
            request[RESERVATION_KEY] = Reservation(budget, credential.credential_id, part_type)
        refuse_over_slow_link(node.peers, request, endpoint.path)
        # Any node serves a manifest, but a slow one would first have to store it.
        if endpoint.scope != "any" or (
            is_ledger_path(endpoint.path) and node.peers.is_slow(node.peers.member)
        ):
            members = await _list_members_in_scope(node, endpoint, request)
            if node.peers.member not in members:
                members = random.sample(members, len(members))
                members = node.peers.list_preferred(members) or node.peers.list_admitted(members)
                body = await read_body(request, endpoint.max_body_bytes)
                return await forward_request(node, request, members, body)
        if endpoint.path in QUEUED_PATHS:
            request.app[UPLOAD_QUEUE_KEY].check_room(credential.credential_id)
        # Internal handlers watch the disk themselves, and a scoring connection outlives a stall.
        if endpoint.roles == NODES or endpoint.is_long_lived or endpoint.path == SHARD_SCORES_PATH:
            return await endpoint.handler(request)
        call = node.disk.watch_request(endpoint.handler(request))
        response = await abandon_when_slow(node.peers, request, endpoint.path, call)
        if (endpoint.method, endpoint.path) in DECISION_CALLS:
            return await add_backup_state(node, request, response)
        return response

    async def create_response(request: web.Request) -> web.StreamResponse:
        started_at = time.perf_counter()
        try:
            response = await dispatch_request(request)
            if (reservation := request.get(RESERVATION_KEY)) is not None:
                reservation.release_bytes()
                await reservation.reserve_bytes(len(get_large_body(response) or b""))
        except ReviewError as error:  # The node has refused nothing, so its status is not counted.
            record_request(endpoint.path, error.code, time.perf_counter() - started_at)
            return create_review_response(error, is_upload=endpoint.method == "POST")
        except IncompleteUploadError as error:  # It starts each resumable upload.
            record_request(endpoint.path, error.code, time.perf_counter() - started_at)
            return create_error_response(error)
        except AuthenticationError as error:
            response = adapt_refusal(request, create_error_response(error), error)
        except RefbankError as error:
            response = create_error_response(error)
        except OSError as error:
            node.disk.record_error(error)
            logger.warning("%s %s failed: %s", endpoint.method, endpoint.path, error)
            reason = error.strerror or type(error).__name__
            response = create_error_response(UnavailableError(f"I/O error: {reason}"))
        except Exception:
            logger.exception("%s %s failed", endpoint.method, endpoint.path)
            response = create_error_response(RefbankError("internal error; see the node's log"))
        if endpoint.roles != NODES:
            record_request(endpoint.path, response.status, time.perf_counter() - started_at)
        return response

    async def handle_request(request: web.Request) -> web.StreamResponse:
        try:
            response = _close_if_unauthenticated(request, await create_response(request))
            return await send_response(request, response, link_pacer)
        finally:
            if (reservation := request.get(RESERVATION_KEY)) is not None:
                reservation.release_bytes()

    return handle_request


def _close_if_unauthenticated(
    request: web.Request, response: web.StreamResponse
) -> web.StreamResponse:
    if not cast(Connection, request.protocol).has_credential:
        response.force_close()
    return response


def list_endpoints(node: Node) -> list[Endpoint]:
    apis = (
        ShardScoreApi,
        ScoreApi,
        ContributionApi,
        ReviewApi,
        StationApi,
        VerdictApi,
        HeadApi,
        IdentityProofApi,
        SignedRemovalApi,
        WithdrawalApi,
        VersionApi,
        ChannelApi,
        PartTypeApi,
        AdministrationApi,
        EnrollmentApi,
        EvaluationApi,
        ExtractorApi,
        CalibrationApi,
        AuditApi,
        RecordApi,
        BackupApi,
        RestoreApi,
        OrphanApi,
        CopyWaitApi,
        VersionGapApi,
        MonitoringApi,
        InternalApi,
        ChunkApi,
    )
    return [endpoint for api in apis for endpoint in api(node).list_endpoints()]


def create_application(node: Node) -> web.Application:
    async def get_health(request: web.Request) -> web.StreamResponse:
        with contextlib.suppress(RefbankError):
            _authenticate_request(node, request)  # A client then keeps its connection.
        response = create_json_response({"status": "ready"})
        if not node.is_ready or node.is_draining:
            response = create_error_response(UnavailableError("the node is not ready"))
        return _close_if_unauthenticated(request, response)

    async def redeem_enrollment(request: web.Request) -> web.StreamResponse:
        try:
            response = await EnrollmentApi(node).redeem_enrollment(request)
        except RefbankError as error:
            response = create_error_response(error)
        return _close_if_unauthenticated(request, response)

    async def add_cluster_header(_: web.Request, response: web.StreamResponse) -> None:
        response.headers[CLUSTER_HEADER] = node.identity.format_header()
        if not node.peers.has_quorum():
            response.headers[NO_QUORUM_HEADER] = "1"
        if response.status == AuthenticationError.http_status and node.peers.member.is_scoring_only:
            response.headers[hdrs.WWW_AUTHENTICATE] = "Bearer"  # A browser then asks for no token.

    async def refuse_unknown_path(request: web.Request) -> web.StreamResponse:
        try:
            _authenticate_request(node, request)
            raise NotFoundError(f"no endpoint matches {request.method} {request.path!r:.200}")
        except RefbankError as error:
            return _close_if_unauthenticated(request, create_error_response(error))

    application, turns = web.Application(), RequestTurns()
    application[UPLOAD_QUEUE_KEY] = UploadQueue()
    score_budget = MemoryBudget(_BODY_MEMORY_BYTES, _SCORE_WAIT_SECONDS)
    other_budget = MemoryBudget(_BODY_MEMORY_BYTES, _UPLOAD_WAIT_SECONDS)
    for endpoint in list_endpoints(node):
        is_scoring = endpoint.path in (SHARD_SCORES_PATH, PART_TYPE + "/scores")
        budget = score_budget if is_scoring else other_budget
        handler = _create_handler(node, endpoint, budget, None if is_scoring else turns)
        application.router.add_route(
            endpoint.method, endpoint.path, handler, expect_handler=defer_continue
        )
    application.on_response_prepare.append(add_cluster_header)
    application.router.add_get("/health", get_health)
    application.router.add_post(REDEMPTION_PATH, redeem_enrollment)
    application.router.add_route(
        "*", "/{path:.*}", refuse_unknown_path, expect_handler=defer_continue
    )
    return application
