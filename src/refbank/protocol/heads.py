"""Signed heads. A subscriber verifies one with the public key in its own token.

The head names its manifest's digest, and the manifest those of all other blobs, so any node may
serve them.
"""

from __future__ import annotations

import functools
from typing import Literal

import msgspec

from refbank.errors import AuthenticationError, UnavailableError
from refbank.protocol.channels import ChannelName, VersionPointer, select_pointer
from refbank.protocol.credentials import read_public_key
from refbank.protocol.identity import ClusterIdentity
from refbank.protocol.messages import PartType
from refbank.protocol.removal_notices import RemovalNotice
from refbank.protocol.signatures import SigningKey, verify_signature


class InvalidHeadError(UnavailableError):
    """A node has answered with a head that fails verification."""

    claimed_version = 0


class HeadStatement(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A version that `cluster` has committed. A newer one may exist."""

    cluster: ClusterIdentity | None
    part_type: PartType
    version: int  # 0 before the first version
    digest: str  # of the manifest; empty before the first version
    # The newest version that applied a retraction, or 0. None if unknown, as for release 0.3.0.
    retracted_version: int | None = None
    # Without it, a station of release 0.5.0 accepts the head's age without a HeadConfirmation.
    needs_confirmation: bool = False
    # Each recovery draws a new one, and each restore a new cluster ID. Compare it only for
    # equality. None until every node of the cluster runs release 0.6.0.
    epoch: str | None = None
    earlier_epochs: tuple[str, ...] = ()  # the last ones from which recoveries led to `epoch`
    # Within one epoch, it rises with each acknowledged removal, merged or not; 0 before the first.
    # None whenever `epoch` is. See removed_rows.py.
    removal_revision: int | None = None
    removal_notices: tuple[RemovalNotice, ...] = ()  # the last ones up to `removal_revision`
    # Every node runs release 0.7.0, so a HeadConfirmation without `state` has been tampered with.
    needs_confirmed_state: bool = False
    stable: VersionPointer | None = None  # None while that channel is the head
    protection_revision: int = 0  # as in ChannelState; 0 while `stable` moves with each commit
    awaits_copies: bool = False  # No part may pass; see copy_waits.py.

    def get_pointer(self, channel: ChannelName) -> VersionPointer:
        return select_pointer(VersionPointer(self.version, self.digest), self.stable, channel)


class SignedHead(msgspec.Struct, frozen=True, kw_only=True):
    statement: str  # a HeadStatement as JSON
    signature: str


class HeadCheck(msgspec.Struct, frozen=True, kw_only=True):
    """What a cluster finds when a station presents a signed head.

    - present: the history has that version and digest.
    - lost: the cluster has gone back in time, and publishing waits for a recovery.
    - obsolete: the head is another cluster's, or a recovery has given its version up.
    """

    outcome: Literal["present", "lost", "obsolete"]
    message: str = ""


@functools.lru_cache(maxsize=64)
def read_statement(head: SignedHead) -> HeadStatement:
    """Return the statement without verifying it."""
    return msgspec.json.decode(head.statement, type=HeadStatement)


def sign_head(key: SigningKey, statement: HeadStatement) -> SignedHead:
    encoded = msgspec.json.encode(statement)
    return SignedHead(statement=encoded.decode(), signature=key.sign_message("head", encoded))


def read_head_key(token: str) -> str:
    """Return the public key with which the holder of `token` verifies heads."""
    if (public_key := read_public_key(token)) is None:
        raise AuthenticationError(
            "a token of release 0.2.0 holds no key to verify a replica's versions; issue one with "
            "`refbank credential create --may-replicate`"
        )
    return public_key


def verify_head(public_key: str, part_type: str, head: SignedHead) -> HeadStatement:
    """Return the statement. After InvalidHeadError, ask another node."""
    if not verify_signature(public_key, "head", head.statement.encode(), head.signature):
        raise InvalidHeadError(
            f"the head of part_type={part_type!r} is not signed by the issuer of this token"
        )
    statement = read_statement(head)
    if statement.part_type.name != part_type:
        raise InvalidHeadError(
            f"expected the head of part_type={part_type!r}, not of {statement.part_type.name!r}"
        )
    return statement
