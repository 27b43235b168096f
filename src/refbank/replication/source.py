"""What a subscriber needs from the cluster: the committed head, and blobs by digest."""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Protocol

from refbank.protocol.heads import SignedHead
from refbank.protocol.identity import ClusterIdentity
from refbank.protocol.messages import PartType
from refbank.system.clock import read_uptime_seconds


@dataclass(frozen=True, kw_only=True)
class HeadNotice:
    """The newest version of the source's channel that the answering node knows."""

    part_type: PartType
    version: int  # 0 before the first version
    digest: str  # of the manifest; empty before the first version
    cluster: ClusterIdentity | None
    # A quorum had `confirmed_digest` as its head this long ago; None if that is unknown.
    age_seconds: float | None
    confirmed_digest: str | None = None  # `digest`, unless the node has a higher version
    # When `age_seconds` was measured at the earliest, by `read_uptime_seconds`.
    answered_at: float = field(default_factory=read_uptime_seconds)
    signed: SignedHead | None = None
    retracted_version: int | None = None  # as in HeadStatement
    layout_digest: str | None = None  # as in VersionPointer

    @property
    def is_confirmed(self) -> bool:
        return self.confirmed_digest == self.digest


class BlobSource(Protocol):
    """Fills one BlobStore, which is given at construction."""

    async def fetch_blobs(self, digests: Iterable[str]) -> None:
        """Store each absent blob durably, after checking its content against its digest.

        Raises UnavailableError if no holder delivers one, and OSError if the disk fails. A call
        that fails or is cancelled keeps its progress for the next one.
        """


class VersionSource(BlobSource, Protocol):
    """The source of one channel of a part type, for a subscriber outside the cluster.

    For it, the head is the newest version of that channel.
    """

    async def wait_for_head(self, known_version: int | None, wait_seconds: float) -> HeadNotice:
        """Return the head once it is above `known_version`, or else after about `wait_seconds`.

        With None, return at once. A lagging node can answer with a head below `known_version`.
        Makes one attempt on each node, and then raises UnavailableError, also if no node offers
        replicas. That is an InvalidHeadError if the newest head has failed verification. Raises
        AuthenticationError if the credential is revoked or may not replicate the part type, and
        NotFoundError if the part type does not exist.
        """
