"""Decides whether a certificate is a storage node's, by asking each node at its listed address.

The authority's signature is not enough: a company's authority also signs for other machines. Names
are not enough either, since another service on a node's machine has the same ones. The public key
is compared, because a renewal keeps it.
"""

from __future__ import annotations

import asyncio
import contextlib
import functools
import logging
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
from aiohttp import web
from blake3 import blake3
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from refbank.errors import RefbankError
from refbank.protocol.messages import Member
from refbank.protocol.transport import Transport
from refbank.server.concurrency import SingleFlight
from refbank.server.config import NodeConfig
from refbank.server.rejoin.stores import GetMembers, create_ssl_context

KEY_DIGESTS_PATH = "/internal/admission/key-digests"
_LOOKUP_TIMEOUT_SECONDS = 2.0

logger = logging.getLogger(__name__)


def _compute_key_digest(certificate: x509.Certificate) -> str:
    key = certificate.public_key().public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
    return blake3(key).hexdigest()


def _read_key_digest(path: Path) -> str:
    return _compute_key_digest(x509.load_pem_x509_certificates(path.read_bytes())[0])


class NodeCertificates:
    def __init__(self, config: NodeConfig, transport: Transport, get_members: GetMembers) -> None:
        self._config, self._transport, self._get_members = config, transport, get_members
        self._own_digests = {_read_key_digest(config.certificate)}
        self._digests = {config.node_id: self._own_digests}  # by node ID
        self._lookups = SingleFlight()
        self._last_refused_digest = ""

    async def answer_key_digests(self, _: web.Request) -> web.Response:
        # etcd uses a replaced file at once, and the node only after its restart.
        with contextlib.suppress(OSError, ValueError):
            self._own_digests.add(_read_key_digest(self._config.certificate))
        return web.Response(body=msgspec.json.encode(self._own_digests))

    async def _read_served_key(self, node_id: str, url: str) -> None:
        parts, context = urlsplit(url), create_ssl_context(self._config)
        async with asyncio.timeout(_LOOKUP_TIMEOUT_SECONDS):
            _, writer = await asyncio.open_connection(parts.hostname, parts.port, ssl=context)
        with contextlib.closing(writer):
            encoded = writer.get_extra_info("ssl_object").getpeercert(binary_form=True)
        digest = _compute_key_digest(x509.load_der_x509_certificate(encoded))
        self._digests.setdefault(node_id, set()).add(digest)

    async def _look_up_node(self, member: Member) -> None:
        """Ask `member` for its keys, or else read one from a TLS handshake with it."""
        try:
            self._digests[member.node_id] = await self._transport.request_json(
                member.url,
                "GET",
                KEY_DIGESTS_PATH,
                set[str],
                timeout_seconds=_LOOKUP_TIMEOUT_SECONDS,
            )
            return
        except RefbankError as error:
            logger.debug("node %s did not report its keys: %s", member.node_id, error)
        if (url := member.etcd_peer_url) is not None:  # Served even while the node is paused.
            with contextlib.suppress(OSError):
                await self._read_served_key(member.node_id, url)

    def _is_known_key(self, digest: str) -> bool:
        node_ids = {self._config.node_id, *(member.node_id for member in self._get_members())}
        return any(digest in self._digests.get(node_id, ()) for node_id in node_ids)

    async def is_node_certificate(self, encoded_certificate: bytes) -> bool:
        """The caller has verified the DER certificate, and that the client holds its key."""
        try:
            certificate = x509.load_der_x509_certificate(encoded_certificate)
            digest = _compute_key_digest(certificate)
        except ValueError:
            return False
        if self._is_known_key(digest):
            return True
        lookups = {
            self._lookups.start_task(m.node_id, functools.partial(self._look_up_node, m))
            for m in self._get_members()
            if m.group is not None
        }
        while lookups:
            _, lookups = await asyncio.wait(lookups, return_when=asyncio.FIRST_COMPLETED)
            if self._is_known_key(digest):
                return True
        if digest != self._last_refused_digest:
            logger.warning(
                "refused access to etcd: no reachable storage node has the key of certificate %r",
                certificate.subject.rfc4514_string(),
            )
        self._last_refused_digest = digest
        return False

    async def close(self) -> None:
        if lookups := list(self._lookups.tasks.values()):
            await asyncio.wait(lookups)
