"""The calls for the status, credentials and members."""

from __future__ import annotations

import secrets
from collections.abc import Collection

from refbank.client.calls.backups import BackupCalls
from refbank.client.calls.base import create_message, encode_reason
from refbank.protocol import enrollment
from refbank.protocol.connection import DEFAULT_TIMEOUT_SECONDS as TIMEOUT
from refbank.protocol.credentials import read_claims
from refbank.protocol.decision_replies import RevocationReply
from refbank.protocol.limits import (
    validate_name,
)
from refbank.protocol.messages import (
    ClusterStatus,
    Credential,
    CredentialRequest,
    IssuedCredential,
    IssuedRole,
    Member,
)

_REVISION_PATH = "/v1/members-revision"


class AdministrationCalls(BackupCalls):
    async def get_status(self, *, timeout_seconds: float = TIMEOUT) -> ClusterStatus:
        """Return one node's view of the problems, nodes and part types. Needs no quorum."""
        return await self._request("GET", "/v1/status", ClusterStatus, timeout_seconds)

    async def create_credential(
        self,
        role: IssuedRole,
        subject: str,
        *,
        part_types: Collection[str] | None = None,
        may_replicate: bool = False,
        site: str | None = None,
        reason: str | None = None,
        timeout_seconds: float = TIMEOUT,
    ) -> IssuedCredential:
        """Issue a token. For the role "station", `subject` is the only ID it contributes as.

        `part_types` limits any token but an administrator's to those, which need not exist yet.
        `may_replicate` lets it hold replicas of their banks, and so read every row.
        A station's client withholds the whole token from the scoring-only nodes of `site`.
        """
        message = create_message(
            CredentialRequest,
            role=role,
            subject=subject,
            part_types=part_types,
            may_replicate=may_replicate,
        )
        return await self._request(
            "POST",
            "/v1/credentials",
            IssuedCredential,
            timeout_seconds,
            message=message,
            query={"site": site, "request_id": secrets.token_hex(16), **encode_reason(reason)},
        )

    async def create_enrollment(
        self, bundle: enrollment.ClientBundle, *, timeout_seconds: float = TIMEOUT
    ) -> str:
        """Return a code for `refbank credential enroll`. It fetches `bundle` once, for 7 days."""
        code = enrollment.create_code()
        message = enrollment.Enrollment(
            credential_id=read_claims(bundle.token).credential_id,
            encrypted_bundle=enrollment.encrypt_bundle(code, bundle),
        )
        path = enrollment.ENROLLMENT_PATH.format(
            enrollment_id=enrollment.derive_enrollment_id(code)
        )
        await self._request("PUT", path, str, timeout_seconds, message=message)
        return code

    async def list_credentials(self, *, timeout_seconds: float = TIMEOUT) -> list[Credential]:
        """Return the issued credentials, without their tokens."""
        return await self._request("GET", "/v1/credentials", list[Credential], timeout_seconds)

    async def revoke_credential(
        self, credential_id: str, *, reason: str | None = None, timeout_seconds: float = TIMEOUT
    ) -> RevocationReply:
        """Revoke a credential for good, and close its connections.

        After a restore or a recovery, `credential_id` may be unlisted. It is the fourth
        `~`-separated field of the token.
        """
        path = f"/v1/credentials/{validate_name(credential_id, 'credential_id')}"
        return await self._request(
            "DELETE", path, RevocationReply, timeout_seconds, query=encode_reason(reason)
        )

    async def add_member(
        self, member: Member, *, reason: str | None = None, timeout_seconds: float = TIMEOUT
    ) -> None:
        """Record a new node. `refbank cluster add-node` also writes its bundle."""
        path = f"/v1/members/{validate_name(member.node_id, 'node_id')}"
        await self._request_at_revision(
            _REVISION_PATH,
            "PUT",
            path,
            list[Member],
            timeout_seconds,
            member,
            encode_reason(reason),
        )

    async def remove_member(
        self,
        node_id: str,
        *,
        is_replaced: bool = False,
        reason: str | None = None,
        timeout_seconds: float = TIMEOUT,
    ) -> None:
        """Remove a node, once the others hold its data.

        `is_replaced` permits a loss of redundancy, because another node is added next.
        """
        path = f"/v1/members/{validate_name(node_id, 'node_id')}"
        query = {"is_replaced": int(is_replaced), **encode_reason(reason)}
        await self._request_at_revision(
            _REVISION_PATH, "DELETE", path, list[Member], timeout_seconds, query=query
        )
