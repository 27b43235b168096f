"""Decides which of a client's endpoints get its whole token. No I/O.

A plant's node could misuse a whole token. A station's token names the storage nodes and its site's
scoring-only nodes as of its issue. Any other endpoint may be a proxy, a newer storage node or a
plant's node, so it gets only the scoring token until a storage node has signed a current list.
"""

from __future__ import annotations

import contextlib
import math
from collections.abc import Iterable, Sequence

import msgspec

from refbank.errors import AuthenticationError, UnavailableError
from refbank.protocol.credentials import Claims, compute_url_digest, read_token_claims
from refbank.protocol.signatures import SigningKey, verify_signature

SCORING_URLS_PATH = "/v1/scoring-urls"
_LIST_LIFETIME_SECONDS = 600.0  # An endpoint may be configured before its node is added.
_RETRY_SECONDS = 5.0


class ScoringUrlQuery(msgspec.Struct, frozen=True):
    nonce: str = ""


class ScoringUrls(msgspec.Struct, frozen=True, kw_only=True):
    """The current and the recently removed scoring-only nodes."""

    url_digests: tuple[str, ...]
    signatures: tuple[str, ...]  # of the nonce and the digests, by each key that issues tokens


def _encode_content(nonce: str, url_digests: Sequence[str]) -> bytes:
    return msgspec.msgpack.encode((nonce, url_digests))


def sign_scoring_urls(keys: Iterable[SigningKey], nonce: str, urls: Iterable[str]) -> ScoringUrls:
    url_digests = tuple(map(compute_url_digest, urls))
    content = _encode_content(nonce, url_digests)
    signatures = tuple(key.sign_message("scoring-urls", content) for key in keys)
    return ScoringUrls(url_digests=url_digests, signatures=signatures)


class EndpointTrust:
    """Times are those of `time.monotonic`."""

    def __init__(self, endpoints: Sequence[str], token: str) -> None:
        self._endpoints, self._claims = endpoints, Claims(public_key="", proof_digest="")
        with contextlib.suppress(AuthenticationError):  # The first call reports a malformed token.
            self._claims = read_token_claims(token) or self._claims
        self._scoring_urls = self._select_urls(self._claims.scoring_url_digests)
        self._unnamed_urls: set[str] = set()
        if self._claims.storage_url_digests and len(set(endpoints)) > 1:
            named_urls = self._scoring_urls | self._select_urls(self._claims.storage_url_digests)
            self._unnamed_urls = set(endpoints) - named_urls
        self._has_list, self._list_due_at = False, -math.inf
        self.trusted_urls = self._list_trusted_urls()

    def _select_urls(self, url_digests: Sequence[str]) -> set[str]:
        return {url for url in self._endpoints if compute_url_digest(url) in url_digests}

    def _list_trusted_urls(self) -> list[str]:
        """A client that lists only scoring-only nodes needs them for every call."""
        urls = [url for url in self._endpoints if url not in self._scoring_urls]
        if not urls:
            return list(self._endpoints)
        return [url for url in urls if self._has_list or url not in self._unnamed_urls]

    def believes_refusal(self, url: str) -> bool:
        """A scoring-only node may be outdated or compromised, so its refusal is only a failure."""
        return url in self.trusted_urls or url not in self._scoring_urls

    def is_storage_node(self, url: str) -> bool:
        """Return whether the token or a signed list shows that `url` is no scoring-only node."""
        is_known = bool(self._claims.storage_url_digests) and url not in self._scoring_urls
        return is_known and url in self.trusted_urls

    def needs_list(self, now: float) -> bool:
        return bool(self._unnamed_urls) and (now >= self._list_due_at or not self.trusted_urls)

    def record_failure(self, now: float) -> None:
        self._list_due_at = now + _RETRY_SECONDS

    def add_list(self, nonce: str, encoded: bytes, now: float) -> None:
        """Take the response to a ScoringUrlQuery. Raises UnavailableError unless it is signed."""
        try:
            signed = msgspec.json.decode(encoded, type=ScoringUrls)
        except msgspec.DecodeError as error:
            raise UnavailableError(f"the list of scoring-only nodes is invalid: {error}") from error
        content = _encode_content(nonce, signed.url_digests)
        if not any(
            verify_signature(self._claims.public_key, "scoring-urls", content, signature)
            for signature in signed.signatures[:2]
        ):
            raise UnavailableError("no storage node has signed the list of scoring-only nodes")
        self._scoring_urls |= self._select_urls(signed.url_digests)
        self._has_list, self._list_due_at = True, now + _LIST_LIFETIME_SECONDS
        self.trusted_urls = self._list_trusted_urls()
