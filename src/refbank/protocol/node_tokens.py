"""Tokens between nodes. Each is valid at one node, so that its receiver cannot use it elsewhere.

    TOKEN@NODE_ID@URL@SIGNATURE

TOKEN names a holder key among its claims, and that key signs the receiver's ID and URL.
"""

from __future__ import annotations

from collections.abc import Collection
from dataclasses import dataclass

from refbank.errors import AuthenticationError
from refbank.protocol.credentials import INVALID_TOKEN_MESSAGE, verify_token
from refbank.protocol.messages import Credential
from refbank.protocol.signatures import SigningKey, verify_signature

# During `cluster rotate-secret`: the new key's token, while Authorization has the old secret's.
NODE_TOKEN_HEADER = "Refbank-Node-Token"


@dataclass(frozen=True)
class Audience:
    node_id: str  # empty if the sender does not know who listens at `url`
    url: str


def address_token(token: str, holder_key: SigningKey, audience: Audience) -> str:
    signed = f"{token}@{audience.node_id}@{audience.url.encode().hex()}"
    return f"{signed}@{holder_key.sign_message('audience', signed.encode())}"


def is_addressed_token(token: str) -> bool:
    return token.count("@") == 3


def verify_addressed_token(public_keys: Collection[str], token: str) -> tuple[Credential, Audience]:
    inner_token, node_id, url, signature = token.split("@")
    credential, claims = verify_token(public_keys, inner_token)
    signed = token.rpartition("@")[0].encode(errors="replace")
    if not verify_signature(claims.holder_key or "", "audience", signed, signature):
        raise AuthenticationError(INVALID_TOKEN_MESSAGE)
    try:
        return credential, Audience(node_id, bytes.fromhex(url).decode())
    except ValueError as error:
        raise AuthenticationError(INVALID_TOKEN_MESSAGE) from error
