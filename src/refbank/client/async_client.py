"""The asynchronous client: the one implementation of every API call."""

from __future__ import annotations

import asyncio
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, Literal, Self, TypeVar

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import ArrayLike

from refbank.client.connection import DEFAULT_TIMEOUT_SECONDS as TIMEOUT
from refbank.client.connection import Connection, format_path
from refbank.client.scorer import Scorer
from refbank.errors import InvalidInputError, UnavailableError
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.protocol.ledger import ContributionQuery, ContributionRecord, Receipt
from refbank.protocol.limits import (
    DOWNLOAD_PAGE_BYTES,
    MAX_CONTRIBUTION_BYTES,
    MAX_WAIT_SECONDS,
    PAGE_SIZE,
    validate_digest,
    validate_name,
)
from refbank.protocol.manifests import Manifest, decode_manifest
from refbank.protocol.messages import (
    DEFAULT_CAPACITY,
    DEFAULT_EPSILON,
    ClusterStatus,
    Credential,
    CredentialRequest,
    IssuedCredential,
    Member,
    PartType,
    PartTypeRequest,
    PartTypeSettings,
    RetractionRequest,
    StationStatus,
)
from refbank.protocol.npy import decode_array, encode_array
from refbank.protocol.scores import ScoreQuery, ScoreResult, convert_excluded_ids
from refbank.vectors import VectorIds, Vectors, convert_to_rows

T = TypeVar("T")

UPLOAD_TIMEOUT_SECONDS = 60.0
PUBLICATION_TIMEOUT_SECONDS = 900.0


def _create_message(message_type: type[T], **fields: Any) -> T:
    """Validate the caller's arguments against `message_type`. NumPy scalars are accepted."""
    values = {k: v.item() if isinstance(v, np.generic) else v for k, v in fields.items()}
    try:
        return msgspec.convert(values, message_type)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid argument in {values!r:.300}: {error}") from error


def _format_version_path(part_type: str, version: int | None, name: str) -> str:
    number = _create_message(ScoreQuery, version=version).version
    return format_path(part_type, "versions", number or "head", name)


def _format_contribution_path(part_type: str, contribution_id: str) -> str:
    identifier = validate_name(contribution_id, "contribution_id")
    return format_path(part_type, "contributions", identifier)


class AsyncClient:
    """A client for one event loop. Each call retries and fails over until its timeout."""

    def __init__(
        self,
        endpoints: Sequence[str],
        token: str,
        *,
        ca_certificate: Path | str | None = None,
        site: str | None = None,
    ) -> None:
        """`site` names this client's plant, whose replicas it prefers."""
        self._connection = Connection(endpoints, token, ca_certificate)
        self._request = self._connection.request_json
        self._site = site
        self._scorers: dict[str, Scorer] = {}

    @classmethod
    def from_config(cls, path: Path | str) -> Self:
        return cls(**msgspec.structs.asdict(read_config_file(Path(path), ClientConfig)))

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        for scorer in self._scorers.values():
            await scorer.close()
        await self._connection.close()

    # Scoring

    def _get_scorer(self, part_type: str) -> Scorer:
        if validate_name(part_type, "part_type") not in self._scorers:
            self._scorers[part_type] = Scorer(self._connection, part_type, self._site)
        return self._scorers[part_type]

    async def score_patches(
        self,
        part_type: str,
        patches: ArrayLike,
        *,
        version: int | None = None,
        top_count: int | None = None,
        excluded_vector_ids: ArrayLike | None = None,
        extractor_id: str | None = None,
        timeout_seconds: float | None = None,
    ) -> ScoreResult:
        """Return each patch's exact nearest distance within one version.

        Without `version`, the version is never below one that this client has scored on or waited
        for. With `top_count`, only that many of the largest distances are computed; the other
        patches get NaN and -1. The default timeout is 30 seconds for each 8 MiB of patches.
        With `excluded_vector_ids`, each patch ignores one row, such as its nearest.
        """
        query = _create_message(
            ScoreQuery, version=version, top_count=top_count, extractor_id=extractor_id
        )
        rows = convert_to_rows(patches, name="patches")
        excluded_ids = convert_excluded_ids(excluded_vector_ids, len(rows))
        scorer = self._get_scorer(part_type)
        return await scorer.score_patches(rows, query, timeout_seconds, excluded_ids)

    async def prepare_scoring(self, part_type: str) -> None:
        """Start to connect to the replicas, so that the first part waits for no handshake.

        Returns at once, also while the cluster is unreachable. `Station` calls it when it opens.
        """
        self._get_scorer(part_type).start_preparation()

    async def get_floor(self, part_type: str) -> tuple[int, str] | None:
        """Return the highest (version, digest) that this client has scored on or waited for."""
        return self._get_scorer(part_type).floor

    async def raise_floor(self, part_type: str, version: int, digest: str) -> None:
        self._get_scorer(part_type).raise_floor(version, digest)

    # Part types

    async def create_part_type(
        self,
        name: str,
        dimension: int = 256,
        capacity: int = DEFAULT_CAPACITY,
        *,
        extractor_id: str | None = None,
        epsilon: float = DEFAULT_EPSILON,
        shard_count: int | None = None,
        timeout_seconds: float = TIMEOUT,
    ) -> PartType:
        """Create the part type, or return it if it exists with the same parameters."""
        message = _create_message(
            PartTypeRequest,
            dimension=dimension,
            capacity=capacity,
            extractor_id=extractor_id,
            epsilon=epsilon,
            shard_count=shard_count,
        )
        path = format_path(name)
        return await self._request("PUT", path, PartType, timeout_seconds, message=message)

    async def get_part_type(self, name: str, *, timeout_seconds: float = TIMEOUT) -> PartType:
        return await self._request("GET", format_path(name), PartType, timeout_seconds)

    async def list_part_types(self, *, timeout_seconds: float = TIMEOUT) -> list[PartType]:
        return await self._request("GET", "/v1/part-types", list[PartType], timeout_seconds)

    async def configure_part_type(
        self, name: str, settings: PartTypeSettings, *, timeout_seconds: float = TIMEOUT
    ) -> PartType:
        path = format_path(name, "settings")
        return await self._request("PUT", path, PartType, timeout_seconds, message=settings)

    # Contributions

    async def _request_ledger(
        self,
        part_type: str,
        method: str,
        path: str,
        response_type: type[T],
        timeout_seconds: float,
        **options: Any,
    ) -> T:
        """Like `_request`, but go straight to the part type's storage group."""
        started_at = time.monotonic()
        urls = await self._connection.find_group_urls(part_type, timeout_seconds)
        remaining_seconds = round(timeout_seconds - (time.monotonic() - started_at), 2)
        return await self._request(
            method, path, response_type, remaining_seconds, preferred_urls=urls, **options
        )

    async def submit_contribution(
        self,
        part_type: str,
        vectors: ArrayLike,
        *,
        station_id: str,
        sequence: int,
        residual_radius: float = 0.0,
        extractor_id: str | None = None,
        timeout_seconds: float = UPLOAD_TIMEOUT_SECONDS,
    ) -> Receipt:
        """Store a summary durably. A resend returns the original receipt."""
        query = _create_message(
            ContributionQuery,
            station_id=validate_name(station_id, "station_id"),
            sequence=sequence,
            residual_radius=residual_radius,
            extractor_id=extractor_id,
        )
        rows = convert_to_rows(vectors)
        if rows.nbytes > MAX_CONTRIBUTION_BYTES:
            raise InvalidInputError(
                f"vectors has {rows.nbytes} bytes; the limit of one contribution is "
                f"{MAX_CONTRIBUTION_BYTES} bytes, so split it"
            )
        return await self._request_ledger(
            part_type,
            "POST",
            format_path(part_type, "contributions"),
            Receipt,
            timeout_seconds,
            query=msgspec.structs.asdict(query),
            chunks=encode_array(rows),
            admission_request=(format_path(part_type, "admission"), {"row_count": len(rows)}),
        )

    async def get_contribution(
        self, part_type: str, contribution_id: str, *, timeout_seconds: float = TIMEOUT
    ) -> ContributionRecord:
        """Return the ledger's record, published or not, from a quorum."""
        path = _format_contribution_path(part_type, contribution_id)
        return await self._request_ledger(
            part_type, "GET", path, ContributionRecord, timeout_seconds
        )

    async def _wait_for_version(
        self,
        part_type: str,
        contribution_id: str,
        event: Literal["published", "retracted"],
        timeout_seconds: float,
    ) -> int:
        path = _format_contribution_path(part_type, contribution_id)
        deadline = time.monotonic() + timeout_seconds
        while (remaining_seconds := round(deadline - time.monotonic(), 3)) > 0:
            wait_seconds = min(remaining_seconds / 2, MAX_WAIT_SECONDS)
            query = {"wait_until": event, "wait_seconds": wait_seconds}
            record = await self._request_ledger(
                part_type, "GET", path, ContributionRecord, remaining_seconds, query=query
            )
            if (version := record.get_event_version(event)) is not None:
                manifest = await self.get_manifest(part_type, version)
                await self.raise_floor(part_type, version, manifest.digest)
                return version
            if remaining_seconds < 0.5:
                break
        raise UnavailableError(
            f"contribution_id={contribution_id!r} was not {event} within "
            f"timeout_seconds={timeout_seconds:g}"
        )

    async def wait_until_published(
        self, receipt: Receipt, timeout_seconds: float = PUBLICATION_TIMEOUT_SECONDS
    ) -> int:
        """Return the first version that lists the contribution. It is scoreable."""
        return await self._wait_for_version(
            receipt.part_type, receipt.contribution_id, "published", timeout_seconds
        )

    async def retract_contribution(
        self, part_type: str, contribution_id: str, *, reason: str, timeout_seconds: float = TIMEOUT
    ) -> ContributionRecord:
        """Record a retraction: the next version excludes the contribution's vectors for good."""
        path = _format_contribution_path(part_type, contribution_id) + "/retraction"
        message = _create_message(RetractionRequest, reason=reason)
        return await self._request(
            "PUT", path, ContributionRecord, timeout_seconds, message=message
        )

    async def wait_until_retracted(
        self,
        part_type: str,
        contribution_id: str,
        timeout_seconds: float = PUBLICATION_TIMEOUT_SECONDS,
    ) -> int:
        """Return the first version without the vectors of a retracted contribution."""
        return await self._wait_for_version(
            part_type, contribution_id, "retracted", timeout_seconds
        )

    async def list_contributions(
        self,
        part_type: str,
        version: int | None = None,
        *,
        station_id: str | None = None,
        timeout_seconds: float = TIMEOUT,
    ) -> list[ContributionRecord]:
        """Return the contributions that `version` (default: the head) lists, in ledger order."""
        manifest = await self.get_manifest(part_type, version, timeout_seconds=timeout_seconds)
        path = _format_version_path(part_type, manifest.version, "contributions")
        records: list[ContributionRecord] = []
        while True:
            after_vector_id = records[-1].first_vector_id if records else None
            query = {"station_id": station_id, "after_vector_id": after_vector_id}
            page = await self._request(
                "GET", path, list[ContributionRecord], timeout_seconds, query=query
            )
            records += page
            if len(page) < PAGE_SIZE:
                return records

    async def list_contribution_ids(
        self, part_type: str, version: int | None = None, *, timeout_seconds: float = TIMEOUT
    ) -> list[str]:
        records = await self.list_contributions(part_type, version, timeout_seconds=timeout_seconds)
        return [record.receipt.contribution_id for record in records]

    async def trace_vector(
        self, part_type: str, vector_id: int, *, timeout_seconds: float = TIMEOUT
    ) -> ContributionRecord:
        """Return the contribution that holds `vector_id`."""
        path = format_path(part_type, "vectors", int(vector_id))
        return await self._request("GET", path, ContributionRecord, timeout_seconds)

    async def list_stations(
        self, part_type: str, *, timeout_seconds: float = TIMEOUT
    ) -> list[StationStatus]:
        path = format_path(part_type, "stations")
        return await self._request("GET", path, list[StationStatus], timeout_seconds)

    # Versions

    async def get_manifest(
        self, part_type: str, version: int | None = None, *, timeout_seconds: float = TIMEOUT
    ) -> Manifest:
        """Return the manifest of `version`; by default that of the head, read from a quorum."""
        path = _format_version_path(part_type, version, "manifest")
        return decode_manifest(await self._connection.request_bytes("GET", path, timeout_seconds))

    async def list_manifests(
        self, part_type: str, limit: int = 100, *, timeout_seconds: float = TIMEOUT
    ) -> list[Manifest]:
        """Return the newest `limit` manifests, newest first."""
        path = format_path(part_type, "versions")
        query = {"limit": limit}
        return await self._request("GET", path, list[Manifest], timeout_seconds, query=query)

    async def export_vectors(
        self,
        part_type: str,
        version: int | None = None,
        *,
        report_progress: Callable[[int], object] = lambda row_count: None,
        timeout_seconds: float = TIMEOUT,
    ) -> Vectors:
        """Return the rows of a version by ascending vector ID. The timeout is for each page."""
        manifest = await self.get_manifest(part_type, version, timeout_seconds=timeout_seconds)
        path = _format_version_path(part_type, manifest.version, "vectors")
        vectors = np.empty((manifest.row_count, manifest.dimension), np.float32)
        limit = DOWNLOAD_PAGE_BYTES // (4 * manifest.dimension)
        for offset in range(0, manifest.row_count, limit):
            query = {"offset": offset, "limit": limit}
            body = await self._connection.request_bytes("GET", path, timeout_seconds, query=query)
            vectors[offset : offset + limit] = decode_array(body)
            report_progress(min(offset + limit, manifest.row_count))
        return vectors

    async def _request_ids(self, path: str, timeout_seconds: float, **query: int) -> VectorIds:
        body = await self._connection.request_bytes("GET", path, timeout_seconds, query=query)
        return decode_array(body).astype(np.int64)

    async def export_vector_ids(
        self, part_type: str, version: int | None = None, *, timeout_seconds: float = TIMEOUT
    ) -> VectorIds:
        path = _format_version_path(part_type, version, "vector-ids")
        return await self._request_ids(path, timeout_seconds)

    async def list_removed_vector_ids(
        self, part_type: str, *, after_version: int, version: int, timeout_seconds: float = TIMEOUT
    ) -> VectorIds:
        """Return the rows that any version above `after_version`, up to `version`, removed."""
        path = _format_version_path(part_type, version, "removed-vector-ids")
        return await self._request_ids(path, timeout_seconds, after_version=int(after_version))

    async def download_blob(
        self,
        part_type: str,
        digest: str,
        write: Callable[[bytes], object],
        *,
        timeout_seconds: float = TIMEOUT,
    ) -> None:
        """Pass a stored blob to `write` in pages; raise afterwards if its digest differs."""
        path = format_path(part_type, "blobs", validate_digest(digest))
        hasher, offset = blake3(), 0
        while True:
            query = {"offset": offset}
            page = await self._connection.request_bytes("GET", path, timeout_seconds, query=query)
            hasher.update(page)
            await asyncio.to_thread(write, page)
            offset += len(page)
            if len(page) < DOWNLOAD_PAGE_BYTES:
                break
        if hasher.hexdigest() != digest:
            raise UnavailableError(f"the download of blob {digest} was corrupt")

    # Administration

    async def get_status(self, *, timeout_seconds: float = TIMEOUT) -> ClusterStatus:
        return await self._request("GET", "/v1/status", ClusterStatus, timeout_seconds)

    async def create_credential(
        self,
        role: Literal["admin", "station", "reader"],
        subject: str,
        *,
        timeout_seconds: float = TIMEOUT,
    ) -> IssuedCredential:
        """Issue a token. For the role "station", `subject` is the only ID it contributes as."""
        message = _create_message(CredentialRequest, role=role, subject=subject)
        return await self._request(
            "POST", "/v1/credentials", IssuedCredential, timeout_seconds, message=message
        )

    async def list_credentials(self, *, timeout_seconds: float = TIMEOUT) -> list[Credential]:
        return await self._request("GET", "/v1/credentials", list[Credential], timeout_seconds)

    async def revoke_credential(
        self, credential_id: str, *, timeout_seconds: float = TIMEOUT
    ) -> Credential:
        path = f"/v1/credentials/{validate_name(credential_id, 'credential_id')}"
        return await self._request("DELETE", path, Credential, timeout_seconds)

    async def add_member(self, member: Member, *, timeout_seconds: float = TIMEOUT) -> None:
        path = f"/v1/members/{validate_name(member.node_id, 'node_id')}"
        await self._connection.request_bytes("PUT", path, timeout_seconds, message=member)

    async def remove_member(self, node_id: str, *, timeout_seconds: float = TIMEOUT) -> None:
        path = f"/v1/members/{validate_name(node_id, 'node_id')}"
        await self._connection.request_bytes("DELETE", path, timeout_seconds)
