"""Holds a starting node back until it knows that its disk belongs to the running cluster.

The gate answers only the peers' questions about identity, and takes a voter's catalog to learn
whom to ask. It writes nothing to a foreign disk.
"""

from __future__ import annotations

import asyncio
import logging
import random
import secrets
import time
from collections.abc import Callable, Mapping

import msgspec
from aiohttp import web

from refbank.errors import AuthenticationError, ConflictError, RefbankError, UnavailableError
from refbank.protocol.identity import ClusterIdentity, compute_authority_digest
from refbank.protocol.messages import Member
from refbank.quorum import is_majority
from refbank.server.api.authorization import check_audience, list_own_urls
from refbank.server.api.error_responses import create_error_response
from refbank.server.api.requests import create_json_response, read_message
from refbank.server.cluster.catalog import (
    CATALOG_FILE_NAME,
    Catalog,
    CatalogUpdate,
    decode_identity,
)
from refbank.server.cluster.keys import IDENTITY
from refbank.server.cluster.member_announcements import CATALOG_PATH, MAX_CATALOG_BYTES
from refbank.server.concurrency import log_failure
from refbank.server.config import BOOTSTRAP_MARKER_NAME, NodeConfig
from refbank.server.identity import ballots
from refbank.server.identity.ballots import AcceptorState, Proposal
from refbank.server.identity.join_decision import IdentityReport, decide_join
from refbank.server.identity.label import (
    FOREIGN_DISK_ADVICE,
    Label,
    check_own_disk,
    discard_cluster_state,
    has_storage_state,
    is_cache_only,
    load_label,
    read_label,
    write_label,
)
from refbank.server.identity.poller import (
    IDENTITY_PATH,
    LATE_PEER_WAIT_SECONDS,
    POLL_TIMEOUT_SECONDS,
    IdentityPoller,
)
from refbank.server.identity.store import OWNER_KEYS, check_store_records, name_store
from refbank.server.identity.upgrade_check import find_history_conflict
from refbank.storage.metadata import Record
from refbank.storage.sqlite_store import SqliteStore

BALLOT_PATH = "/internal/identity/ballots"
_STARTING_INTERVAL_SECONDS = 0.2
_REFUSED_INTERVAL_SECONDS = 1.0

logger = logging.getLogger(__name__)


async def _read_sqlite_owner(config: NodeConfig) -> Mapping[str, Record]:
    """Return no records for a file that is absent or unreadable, which the admission reports."""
    path = config.sqlite_file
    if config.metadata != "sqlite" or config.member.group is None or not (path and path.exists()):
        return {}
    store = SqliteStore(path)
    try:
        return (await store.read_cached([*OWNER_KEYS, IDENTITY])).records
    except UnavailableError:
        return {}
    finally:
        await store.close()


class Gate:
    def __init__(self, config: NodeConfig, *, was_refused: bool) -> None:
        """`was_refused`: the previous process of this node saw another cluster prevail.

        Raises ConflictError for a disk that no peer could vouch for.
        """
        check_own_disk(config)
        self._config, self._label, self._keyring = config, load_label(config), config.read_keyring()
        self._has_own_bundle = self._label.deployment_id == config.deployment_id
        self._was_refused = was_refused
        self._catalog = catalog = Catalog(config.data_directory / CATALOG_FILE_NAME, config.members)
        self._poller = IdentityPoller(config, catalog)
        self._members = catalog.list_members() if self._has_own_bundle else list(config.members)
        self._voters = [member for member in self._members if member.is_voter]
        has_marker = (config.data_directory / BOOTSTRAP_MARKER_NAME).exists()
        self._may_bootstrap = has_marker and not has_storage_state(config)
        self._label_lock, self._ballot_round = asyncio.Lock(), 0
        self._majority_answered_at: float | None = None
        self._reason = f"node {config.node_id} is starting"
        # What a voter has announced. A disk without an identity has no catalog of its own.
        self._announced = Catalog(config.data_directory / CATALOG_FILE_NAME, (), self._keyring)

    # Answering

    def _create_report(self) -> IdentityReport:
        label = self._label
        return IdentityReport(
            identity=label.identity,
            is_provisional=label.is_provisional,
            epoch=self._catalog.position[0],
        )

    async def _save_label(self, label: Label) -> None:
        await asyncio.to_thread(write_label, self._config.data_directory, label)
        self._label = label

    async def _accept_proposal(self, proposal: Proposal) -> AcceptorState:
        async with self._label_lock:
            if self._label.identity is not None or not self._may_bootstrap:
                raise UnavailableError(f"node {self._config.node_id} forms no new cluster")
            state = ballots.apply_proposal(self._label.acceptor, proposal)
            if state != self._label.acceptor:
                await self._save_label(msgspec.structs.replace(self._label, acceptor=state))
            return state

    async def _answer_request(self, request: web.Request) -> web.Response:
        try:
            token = request.headers.get("Authorization", "").partition(" ")[2]
            own_urls = list_own_urls(self._config.member, self._catalog)
            caller = self._keyring.authenticate_caller(token, request.headers, own_urls)
        except AuthenticationError:
            return create_error_response(UnavailableError("the node is not ready"))
        try:
            role = None if caller.is_scoring_token else caller.credential.role
            if role in ("node", "scorer") and request.path == IDENTITY_PATH:
                return create_json_response(self._create_report())
            if role == "node" and request.path == BALLOT_PATH:
                check_audience(caller, self._config.member, BALLOT_PATH)
                accepting = self._accept_proposal(await read_message(request, Proposal))
                return create_json_response(await asyncio.shield(accepting))
            if role == "node" and (request.method, request.path) == ("POST", CATALOG_PATH):
                check_audience(caller, self._config.member, CATALOG_PATH)
                if self._label.identity is None:
                    update = await read_message(request, CatalogUpdate, MAX_CATALOG_BYTES)
                    self._announced.apply_peer_update(update)
            raise UnavailableError(self._reason)
        except RefbankError as error:
            return create_error_response(error)
        except OSError as error:
            return create_error_response(UnavailableError(f"I/O error: {error.strerror}"))

    def create_application(self) -> web.Application:
        async def handle_request(request: web.Request) -> web.Response:
            response = await self._answer_request(request)
            response.force_close()  # The caller's next request may be for the running node.
            return response

        application = web.Application()
        application.router.add_route("*", "/{path:.*}", handle_request)
        return application

    # Forming a new cluster

    async def _send_proposal(self, proposal: Proposal) -> list[AcceptorState]:
        async def send_to_voter(voter: Member) -> AcceptorState | None:
            try:
                return await self._poller.transport.request_json(
                    voter.url,
                    "POST",
                    BALLOT_PATH,
                    AcceptorState,
                    message=proposal,
                    timeout_seconds=POLL_TIMEOUT_SECONDS,
                )
            except RefbankError:
                return None

        others = [voter for voter in self._voters if voter.node_id != self._config.node_id]
        own_reply = await self._accept_proposal(proposal)
        replies = [own_reply, *filter(None, await asyncio.gather(*map(send_to_voter, others)))]
        self._ballot_round = max(self._ballot_round, *(reply.promised[0] for reply in replies))
        return replies

    async def _propose_identity(self) -> ClusterIdentity | None:
        """Return the chosen identity, or None if this ballot had no majority."""
        self._ballot_round = max(self._ballot_round, self._label.acceptor.promised[0]) + 1
        ballot, voter_count = (self._ballot_round, self._config.node_id), len(self._voters)
        replies = await self._send_proposal(Proposal(ballot))
        if not ballots.has_majority(ballot, replies, voter_count):
            return None
        candidate = ClusterIdentity(
            cluster_id=secrets.token_hex(8),
            authority_digest=compute_authority_digest(self._config.ca_certificate),
            created_at_ms=time.time_ns() // 10**6,
        )
        identity = ballots.select_identity(replies, candidate)
        replies = await self._send_proposal(Proposal(ballot, identity))
        return identity if ballots.has_majority(ballot, replies, voter_count) else None

    def _may_propose(self, answer_count: int) -> bool:
        """A voter that has not answered yet may hold an existing cluster."""
        if not (self._may_bootstrap and self._config.member.is_voter):
            return False
        if not is_majority(answer_count, len(self._voters)):
            self._majority_answered_at = None
            return False
        self._majority_answered_at = self._majority_answered_at or time.monotonic()
        has_waited = time.monotonic() - self._majority_answered_at > LATE_PEER_WAIT_SECONDS
        # So may a voter that was added after this bundle was written. A SQLite file would show it.
        may_have_grown = len(self._voters) == 1 and self._config.metadata == "etcd"
        return has_waited or (answer_count == len(self._voters) and not may_have_grown)

    # Deciding

    async def _join_cluster(self, identity: ClusterIdentity, *, is_provisional: bool) -> None:
        async with self._label_lock:
            if (previous := self._label.identity) is not None:
                logger.warning("discarding the cached state of cluster_id=%s", previous.cluster_id)
                await asyncio.to_thread(discard_cluster_state, self._config)
            deployment_id = self._config.deployment_id
            await self._save_label(
                Label(deployment_id=deployment_id, identity=identity, is_provisional=is_provisional)
            )
        logger.info("the node has joined cluster_id=%s", identity.cluster_id)

    def _set_reason(self, reason: str, log: Callable[[str], None]) -> None:
        if (reason := f"node {self._config.node_id} {reason}") != self._reason:
            self._reason = reason
            log(reason)

    def _describe_refusal(self, own: ClusterIdentity, running: ClusterIdentity) -> str:
        reason = (
            f"is refused: data_directory={self._config.data_directory} belongs to another cluster, "
            f"cluster_id={own.cluster_id}, but its peers run cluster_id={running.cluster_id}; "
            f"{FOREIGN_DISK_ADVICE}"
        )
        if is_cache_only(self._config) and not running.ancestors:
            reason += ", unless a restore of its cluster's backup is still to complete"
        return reason

    def _may_follow(self, report: IdentityReport, sqlite_owner: ClusterIdentity | None) -> bool:
        """Return False for a peer that this node's empty disk already knows to be foreign."""
        if (identity := report.identity) is None or report.has_quorum:
            return True
        if not self._may_bootstrap:
            return sqlite_owner is None or sqlite_owner.cluster_id == identity.cluster_id
        # Release 0.2.0 cannot have created the cluster of a later release's bundles.
        return self._config.deployment_id is None or not identity.is_upgraded

    async def _check_unlabeled_disk(self, reports: Mapping[str, IdentityReport]) -> None:
        """At the first start after the upgrade, the label would vouch for any disk."""
        config, catalog, identity = self._config, self._catalog, self._label.identity
        is_unlabeled = catalog.identity is None and read_label(config.data_directory) is None
        if identity is None or not (is_unlabeled and catalog.has_members_record):
            return
        voters = {m.node_id: m for m in (*self._voters, *config.members) if m.is_voter}
        urls = [m.url for key, m in voters.items() if key in reports and key != config.node_id]
        if (conflict := await find_history_conflict(catalog, self._poller.transport, urls)) is None:
            return
        if not is_cache_only(config):
            raise ConflictError(
                f"data_directory={config.data_directory} belongs to another cluster of release "
                f"0.2.0: {conflict}; {FOREIGN_DISK_ADVICE}"
            )
        logger.warning("the cache is not that of this cluster: %s", conflict)
        await self._join_cluster(identity, is_provisional=False)

    async def _try_join_cluster(self) -> bool:
        config, own = self._config, self._label.identity
        members = [*(self._announced.list_voters() if own is None else ()), *self._members]
        reports = await self._poller.collect_reports(members, self._create_report())
        if own is None:
            owner = decode_identity(await _read_sqlite_owner(config))
            reports = {key: r for key, r in reports.items() if self._may_follow(r, owner)}
        decision = decide_join(
            config.node_id,
            reports,
            {voter.node_id for voter in self._voters},
            is_cache_only=is_cache_only(config),
            needs_confirmation=self._was_refused or not self._has_own_bundle,
            is_identity_known=self._has_own_bundle or not (own and own.is_upgraded),
        )
        if decision.action == "serve":
            await self._check_unlabeled_disk(reports)
            return True
        if decision.action == "join" and decision.identity is not None:
            is_provisional = own is None or self._label.is_provisional
            await self._join_cluster(decision.identity, is_provisional=is_provisional)
            if own is None and self._announced.identity == decision.identity:
                await self._announced.save_catalog()  # With its members, no marker bootstraps.
            return True
        if own is not None and decision.identity is not None:
            self._was_refused = True
            self._set_reason(self._describe_refusal(own, decision.identity), logger.error)
        elif own is not None and not self._was_refused:
            self._set_reason(
                f"waits for its peers: data_directory={config.data_directory} was written under "
                "another cluster's bundle",
                logger.warning,
            )
        elif own is None:
            self._set_reason("has an empty disk, and waits for a voting node", logger.info)
            answer_count = sum(voter.node_id in reports for voter in self._voters)
            if self._may_propose(answer_count) and (identity := await self._propose_identity()):
                await self._join_cluster(identity, is_provisional=False)
                return True
        return False

    async def _repeat_until_passed(self) -> None:
        while True:
            try:
                if await self._try_join_cluster():
                    return
            except (UnavailableError, OSError) as error:
                log_failure("joining a cluster", error)
            seconds = _REFUSED_INTERVAL_SECONDS if self._was_refused else _STARTING_INTERVAL_SECONDS
            await asyncio.sleep(seconds * random.uniform(0.5, 1.5))  # Proposers must not duel.

    async def wait_until_passed(self) -> None:
        """Return once the node may run. Raises ForeignClusterError for a foreign SQLite file."""
        config = self._config
        try:
            # The file is the only evidence if the disk of a single node is damaged.
            is_lone = len(self._voters) == 1 and config.member.is_voter
            if self._label.identity is None and is_lone and not self._may_bootstrap:
                identity = decode_identity(await _read_sqlite_owner(config))
                if identity is not None:
                    await self._join_cluster(identity, is_provisional=True)
            await self._repeat_until_passed()
        finally:
            await self._poller.transport.close()
        assert self._label.identity is not None
        records = await _read_sqlite_owner(config)
        check_store_records(records, self._label.identity, name_store(config))
