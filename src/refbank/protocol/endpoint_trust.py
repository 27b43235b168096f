"""Decides which of a client's endpoints get its whole token. No I/O.

A plant's node could misuse a whole token. A token that can write names the storage nodes as of its
issue, and a station's also names its site's scoring-only nodes. Any other endpoint may be a proxy,
a newer storage node or a plant's node, so it gets only the scoring token until a storage node has
signed a current list. If every endpoint is scoring-only, that list's storage nodes replace them.
"""

from __future__ import annotations

import contextlib
import math
from collections.abc import Iterable, Sequence

import msgspec

from refbank.errors import AuthenticationError, UnavailableError
from refbank.protocol.credentials import Claims, compute_url_digest, read_token_claims
from refbank.protocol.signatures import Purpose, SigningKey, verify_signature

SCORING_URLS_PATH = "/v1/scoring-urls"
_LIST_LIFETIME_SECONDS = 600.0  # An endpoint may be configured before its node is added.
_RETRY_SECONDS = 5.0


class ScoringUrlQuery(msgspec.Struct, frozen=True):
    nonce: str = ""


class ScoringUrls(msgspec.Struct, frozen=True, kw_only=True):
    """The current and the recently removed scoring-only nodes."""

    url_digests: tuple[str, ...]
    signatures: tuple[str, ...]  # of the nonce and the digests, by each key that issues tokens
    storage_urls: tuple[str, ...] = ()  # Release 0.6.0 sends none.
    storage_signatures: tuple[str, ...] = ()  # of the nonce and `storage_urls`


def _encode_content(nonce: str, items: Sequence[str]) -> bytes:
    return msgspec.msgpack.encode((nonce, items))


def sign_scoring_urls(
    keys: Sequence[SigningKey], nonce: str, urls: Iterable[str], storage_urls: Sequence[str]
) -> ScoringUrls:
    url_digests = tuple(map(compute_url_digest, urls))
    content, storage = _encode_content(nonce, url_digests), _encode_content(nonce, storage_urls)
    return ScoringUrls(
        url_digests=url_digests,
        signatures=tuple(key.sign_message("scoring-urls", content) for key in keys),
        storage_urls=tuple(storage_urls),
        storage_signatures=tuple(key.sign_message("storage-urls", storage) for key in keys),
    )


class EndpointTrust:
    """Times are those of `time.monotonic`."""

    def __init__(self, endpoints: Sequence[str], token: str) -> None:
        self._endpoints, self._claims = endpoints, Claims(public_key="", proof_digest="")
        with contextlib.suppress(AuthenticationError):  # The first call reports a malformed token.
            self._claims = read_token_claims(token) or self._claims
        self._scoring_urls = self._select_urls(self._claims.scoring_url_digests)
        self._unnamed_urls: set[str] = set()
        if self._claims.storage_url_digests:
            named_urls = self._scoring_urls | self._select_urls(self._claims.storage_url_digests)
            self._unnamed_urls = set(endpoints) - named_urls
        self._has_list, self._list_due_at = False, -math.inf
        self._storage_urls: Sequence[str] = ()  # of the last signed list
        self.trusted_urls = self._list_trusted_urls()

    def _select_urls(self, url_digests: Sequence[str]) -> set[str]:
        return {url for url in self._endpoints if compute_url_digest(url) in url_digests}

    @property
    def _lists_only_scoring_nodes(self) -> bool:
        return self._scoring_urls.issuperset(self._endpoints)

    def _list_trusted_urls(self) -> list[str]:
        if self._lists_only_scoring_nodes:
            return list(self._storage_urls)
        urls = [url for url in self._endpoints if url not in self._scoring_urls]
        return [url for url in urls if self._has_list or url not in self._unnamed_urls]

    def believes_refusal(self, url: str) -> bool:
        """A scoring-only node may be outdated or compromised, so its refusal is only a failure."""
        return url not in self._scoring_urls or self._lists_only_scoring_nodes

    def is_storage_node(self, url: str) -> bool:
        """Return whether the token or a signed list shows that `url` is no scoring-only node."""
        is_known = bool(self._claims.storage_url_digests) and url not in self._scoring_urls
        return is_known and url in self.trusted_urls

    def needs_list(self, now: float) -> bool:
        uses_list = bool(self._unnamed_urls) or self._lists_only_scoring_nodes
        return not self.trusted_urls or (uses_list and now >= self._list_due_at)

    def _is_signed(self, purpose: Purpose, content: bytes, signatures: Sequence[str]) -> bool:
        public_key = self._claims.public_key
        return any(verify_signature(public_key, purpose, content, s) for s in signatures[:2])

    def record_failure(self, now: float) -> None:
        self._list_due_at = now + _RETRY_SECONDS

    def add_list(self, nonce: str, encoded: bytes, now: float) -> None:
        """Take the response to a ScoringUrlQuery. Raises UnavailableError unless it is signed."""
        try:
            signed = msgspec.json.decode(encoded, type=ScoringUrls)
        except msgspec.DecodeError as error:
            raise UnavailableError(f"the list of scoring-only nodes is invalid: {error}") from error
        content = _encode_content(nonce, signed.url_digests)
        if not self._is_signed("scoring-urls", content, signed.signatures):
            raise UnavailableError("no storage node has signed the list of scoring-only nodes")
        self._scoring_urls |= self._select_urls(signed.url_digests)
        storage = _encode_content(nonce, signed.storage_urls)
        if self._is_signed("storage-urls", storage, signed.storage_signatures):
            self._storage_urls = signed.storage_urls
        self._has_list, self._list_due_at = True, now + _LIST_LIFETIME_SECONDS
        self.trusted_urls = self._list_trusted_urls()
        if not self.trusted_urls:
            raise UnavailableError(
                f"endpoints={list(self._endpoints)} has only scoring-only nodes, which must not "
                "get a token that can write; add a storage node's URL"
            )
