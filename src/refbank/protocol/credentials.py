"""Bearer tokens, signed with the cluster secret so that any node verifies them offline."""

from __future__ import annotations

import functools
import hmac
import secrets

from refbank.errors import AuthenticationError
from refbank.protocol.limits import validate_name
from refbank.protocol.messages import Credential, IssuedCredential, Role

_TOKEN_FORMAT = "rb1"
_ROLES: dict[str, Role] = {role: role for role in ("admin", "station", "reader", "node")}


def _sign_claims(cluster_secret: str, claims: str) -> bytes:
    return hmac.digest(cluster_secret.encode(), claims.encode(), "sha256").hex().encode()


def issue_credential(cluster_secret: str, role: Role, subject: str) -> IssuedCredential:
    credential = Credential(
        credential_id=secrets.token_hex(8), role=role, subject=validate_name(subject, "subject")
    )
    claims = f"{_TOKEN_FORMAT}~{role}~{subject}~{credential.credential_id}"
    token = f"{claims}~{_sign_claims(cluster_secret, claims).decode()}"
    return IssuedCredential(credential=credential, token=token)


@functools.lru_cache(maxsize=16_384)
def verify_token(cluster_secret: str, token: str) -> Credential:
    """Return the credential in `token`. The caller checks the revocation list."""
    claims, _, signature = token.rpartition("~")
    if not token.isascii() or not hmac.compare_digest(
        signature.encode(), _sign_claims(cluster_secret, claims)
    ):
        raise AuthenticationError("the bearer token is missing or was not issued by this cluster")
    return read_claims(token)


def read_claims(token: str) -> Credential:
    """Return the credential in a token that the cluster accepts. Nothing is verified here."""
    _, role, subject, credential_id, _ = token.split("~")
    return Credential(credential_id=credential_id, role=_ROLES[role], subject=subject)
