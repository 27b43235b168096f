"""Bearer tokens, which any node verifies offline, and the rights that they carry.

    rb2~ROLE~SUBJECT~CREDENTIAL_ID~CLAIMS.SIGNATURE.PROOF
    rb1~ROLE~SUBJECT~CREDENTIAL_ID~HMAC                      (release 0.2.0)

CLAIMS is base64url JSON, and SIGNATURE covers all that precedes it. PROOF is a random value whose
digest is among the claims. Without it, the token is a *scoring token*, which permits only scoring
and replication. A client sends nothing more to nodes that are not among its endpoints, or that are
scoring-only; see endpoint_trust.py.
"""

from __future__ import annotations

import base64
import difflib
import hashlib
import hmac
import re
import secrets
from collections.abc import Collection

import msgspec
from blake3 import blake3

from refbank.errors import AuthenticationError, InvalidInputError, NotFoundError
from refbank.protocol.limits import validate_name
from refbank.protocol.messages import Credential, IssuedCredential, Member, Role
from refbank.protocol.signatures import SigningKey, verify_signature

_FORMAT, _LEGACY_FORMAT = "rb2", "rb1"
_MAX_SCORING_URL_COUNT, _MAX_STORAGE_URL_COUNT = 64, 16  # HTTP servers limit a header to 8 KB.
_STATION_SCORING_CALLS = re.compile(
    "GET /health|GET /v1/scoring-urls|POST /v1/part-types/[^/]+/scores|GET /v1/part-types"
    "(/[^/]+(/route|/signed-head|/versions/(?!head/)[^/]+/(manifest|router))?)?"
)
UNLISTED_SUBJECT = "unknown"
INVALID_TOKEN_MESSAGE = "the bearer token is missing or was not issued by this cluster"


class Claims(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    public_key: str  # the issuer's; the token's holder verifies heads with it
    proof_digest: str
    part_types: tuple[str, ...] | None = None
    may_replicate: bool = False
    generations: tuple[int, ...] = ()
    id_digits: tuple[str | None, ...] = ()
    holder_key: str | None = None  # of a node's token; see node_tokens.py
    scoring_url_digests: tuple[str, ...] = ()  # of endpoints that get only the scoring token
    storage_url_digests: tuple[str, ...] = ()  # If set, other endpoints need a signed list first.


def may_access_part_type(credential: Credential, part_type: str) -> bool:
    return credential.part_types is None or part_type in credential.part_types


def may_hold_replica(credential: Credential, part_type: str) -> bool:
    """Return whether `credential` may download the rows and search indexes of `part_type`."""
    has_right = credential.may_replicate or credential.role in ("admin", "node", "scorer")
    return has_right and may_access_part_type(credential, part_type)


def check_part_type_access(credential: Credential, part_type: str) -> None:
    if not may_access_part_type(credential, part_type):
        raise AuthenticationError(
            f"the credential of {credential.subject!r} is limited to "
            f"part_types={list(credential.part_types or ())}; it may not use "
            f"part_type={part_type!r:.80}"
        )


def check_replica_right(credential: Credential, part_type: str) -> None:
    check_part_type_access(credential, part_type)
    if not may_hold_replica(credential, part_type):
        raise AuthenticationError(
            f"the credential of {credential.subject!r} may not hold a replica of "
            f"part_type={part_type!r}; issue one with `refbank credential create --may-replicate`"
        )


def _append_checksum(random_digits: str) -> str:
    return random_digits + compute_token_digest(random_digits)[:6]


def create_credential(
    role: Role,
    subject: str,
    part_types: Collection[str] | None = None,
    may_replicate: bool = False,
    request_key: str | None = None,
) -> Credential:
    """Equal arguments with a `request_key` give the same ID."""
    if part_types is not None:
        part_types = tuple(sorted({validate_name(name, "part_types") for name in part_types}))
    content = (request_key or secrets.token_hex(16), role, subject, part_types, may_replicate)
    return Credential(
        credential_id=_append_checksum(
            hashlib.sha256(msgspec.json.encode(content)).hexdigest()[:16]
        ),
        role=role,
        subject=validate_name(subject, "subject"),
        part_types=part_types,
        may_replicate=may_replicate,
    )


def has_checksum(credential_id: str) -> bool:
    """Before release 0.5.0, IDs had 16 digits and no checksum."""
    return len(credential_id) > 16


def validate_unlisted_id(credential_id: str, listed: Collection[Credential]) -> str:
    """Refuse an ID that its checksum or the list shows to be mistyped."""
    prefix = f"credential_id={credential_id!r:.80} is not listed"
    # An ID that was itself revoked as unlisted may be the mistyped one.
    listed_ids = [c.credential_id for c in listed if c.subject != UNLISTED_SUBJECT]
    if similar_ids := difflib.get_close_matches(credential_id, listed_ids, n=1, cutoff=0.8):
        raise NotFoundError(f"{prefix}; did you mean {similar_ids[0]!r}?")
    if not re.fullmatch("[0-9a-f]{16}([0-9a-f]{6})?", credential_id):
        raise InvalidInputError(f"{prefix}; expected 22 or 16 hexadecimal digits")
    if has_checksum(credential_id) and credential_id != _append_checksum(credential_id[:16]):
        raise NotFoundError(f"{prefix}, and its checksum is wrong; correct the ID")
    return credential_id


def create_unlisted_credential(credential_id: str) -> Credential:
    """Return the record that stands for a credential of which only the ID is known."""
    return Credential(credential_id=credential_id, role="station", subject=UNLISTED_SUBJECT)


def compute_token_digest(text: str) -> str:
    return blake3(text.encode(errors="replace")).hexdigest(16)


def compute_url_digest(url: str) -> str:
    return compute_token_digest(url)[:8]


def list_scoring_urls(members: Collection[Member], site: str | None) -> list[str]:
    """Return the scoring-only nodes of `site` that a token has room to name."""
    return [m.url for m in members if m.is_scoring_only and m.site == site][:_MAX_SCORING_URL_COUNT]


def list_storage_urls(members: Collection[Member]) -> list[str]:
    """Return the storage nodes and spares that a token has room to name."""
    return [m.url for m in members if not m.is_scoring_only][:_MAX_STORAGE_URL_COUNT]


def _format_prefix(token_format: str, credential: Credential) -> str:
    return f"{token_format}~{credential.role}~{credential.subject}~{credential.credential_id}"


def sign_token(
    key: SigningKey,
    credential: Credential,
    holder_key: str | None = None,
    scoring_urls: Collection[str] = (),
    storage_urls: Collection[str] = (),
) -> str:
    proof = secrets.token_hex(16)
    claims = Claims(
        public_key=key.public_key,
        proof_digest=compute_token_digest(proof),
        holder_key=holder_key,
        scoring_url_digests=tuple(map(compute_url_digest, scoring_urls)),
        storage_url_digests=tuple(map(compute_url_digest, storage_urls)),
        part_types=credential.part_types,
        may_replicate=credential.may_replicate,
        generations=credential.generations,
        id_digits=credential.id_digits,
    )
    encoded = base64.urlsafe_b64encode(msgspec.json.encode(claims)).decode().rstrip("=")
    signed = f"{_format_prefix(_FORMAT, credential)}~{encoded}"
    return f"{signed}.{key.sign_message('token', signed.encode())}.{proof}"


def sign_legacy_token(cluster_secret: str, credential: Credential) -> str:
    """Return the token that release 0.2.0 issues and accepts. It has no room for rights."""
    signed = _format_prefix(_LEGACY_FORMAT, credential)
    return f"{signed}~{hmac.digest(cluster_secret.encode(), signed.encode(), 'sha256').hex()}"


def issue_credential(cluster_secret: str, role: Role, subject: str) -> IssuedCredential:
    credential = create_credential(role, subject)
    return IssuedCredential(
        credential=credential, token=sign_token(SigningKey(cluster_secret), credential)
    )


def is_legacy_token(token: str) -> bool:
    return token.startswith(_LEGACY_FORMAT + "~")


def is_scoring_token(token: str) -> bool:
    return token.endswith(".")


def derive_scoring_token(token: str) -> str:
    """Return `token` without its proof. One of release 0.2.0 has none, and stays as it is."""
    return token.rpartition(".")[0] + "." if token.startswith(_FORMAT + "~") else token


def _parse_token(token: str) -> tuple[Credential, Claims | None]:
    try:
        token_format, role, subject, credential_id, rest = token.split("~")
        fields: dict[str, object] = {"role": role, "subject": subject}
        claims = None
        if token_format != _LEGACY_FORMAT:
            encoded = base64.urlsafe_b64decode(rest.partition(".")[0] + "==")
            claims = msgspec.json.decode(encoded, type=Claims)
            fields |= {"part_types": claims.part_types, "may_replicate": claims.may_replicate}
            fields |= {"generations": claims.generations, "id_digits": claims.id_digits}
        return msgspec.convert(fields | {"credential_id": credential_id}, Credential), claims
    except (ValueError, RecursionError, msgspec.MsgspecError) as error:
        raise AuthenticationError(INVALID_TOKEN_MESSAGE) from error


def read_claims(token: str) -> Credential:
    """Return the credential that `token` names, with its rights. Nothing is verified here."""
    return _parse_token(token)[0]


def read_token_claims(token: str) -> Claims | None:
    """Return None for a token of release 0.2.0. Nothing is verified here."""
    return _parse_token(token)[1]


def is_station_scoring_call(method: str, path: str) -> bool:
    """Return whether a scoring token permits the call, besides frames and replication.

    A scoring-only node answers these without a storage node. `path` may be a template.
    """
    return _STATION_SCORING_CALLS.fullmatch(f"{method} {path}") is not None


def read_public_key(token: str) -> str | None:
    """Return the public key of the token's issuer, or None for a token of release 0.2.0."""
    claims = _parse_token(token)[1]
    return None if claims is None else claims.public_key


def verify_token(public_keys: Collection[str], token: str) -> tuple[Credential, Claims]:
    """Return the content of a token or scoring token that one of `public_keys` has signed."""
    credential, claims = _parse_token(token)
    signed, _, proof = token.rpartition(".")
    signed, _, signature = signed.rpartition(".")
    if not (
        claims is not None
        and token.isascii()
        and claims.public_key in public_keys
        and verify_signature(claims.public_key, "token", signed.encode(), signature)
        and (not proof or compute_token_digest(proof) == claims.proof_digest)
    ):
        raise AuthenticationError(INVALID_TOKEN_MESSAGE)
    return credential, claims


def verify_legacy_token(cluster_secret: str, token: str) -> Credential:
    credential = read_claims(token)
    if not token.isascii() or not hmac.compare_digest(
        token, sign_legacy_token(cluster_secret, credential)
    ):
        raise AuthenticationError(INVALID_TOKEN_MESSAGE)
    return credential
