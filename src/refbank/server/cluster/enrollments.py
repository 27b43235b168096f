"""Keeps encrypted client bundles in the metadata store, and hands out each of them once."""

from __future__ import annotations

import time

import msgspec

from refbank.errors import AuthenticationError, NotFoundError
from refbank.protocol.enrollment import VALID_SECONDS, Enrollment
from refbank.protocol.limits import validate_digest, validate_name
from refbank.protocol.messages import Credential
from refbank.server.cluster import keys
from refbank.server.cluster.audit_records import (
    Attribution,
    decode_audit_records,
    format_subject,
    format_subject_prefix,
)
from refbank.server.cluster.coordinator import Coordinator

_SWEEP_INTERVAL_SECONDS = 86_400.0


class _StoredEnrollment(msgspec.Struct, frozen=True):
    enrollment: Enrollment
    subject: str
    expires_at: float


def _format_key(enrollment_id: str) -> str:
    return keys.ENROLLMENTS + validate_digest(enrollment_id, "enrollment_id")


class Enrollments:
    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator, self._sweep_due_at = coordinator, 0.0

    async def _delete_expired(self) -> None:
        if time.monotonic() >= self._sweep_due_at:
            self._sweep_due_at = time.monotonic() + _SWEEP_INTERVAL_SECONDS
            result = await self._coordinator.transact(reads=[keys.ENROLLMENTS])
            for key, record in result.records.items():
                if (
                    msgspec.json.decode(record.value, type=_StoredEnrollment).expires_at
                    < time.time()
                ):
                    await self._coordinator.transact(deletes=[key])

    async def add_enrollment(self, enrollment_id: str, enrollment: Enrollment) -> None:
        """A late repetition does not renew a code that has been used."""
        key, credential_id = _format_key(enrollment_id), enrollment.credential_id
        credential_key = keys.CREDENTIALS + validate_name(credential_id, "credential_id")
        await self._delete_expired()
        record = (await self._coordinator.transact(reads=[credential_key])).records.get(
            credential_key
        )
        if record is None:
            raise NotFoundError(f"credential_id={credential_id!r} does not exist")
        subject = msgspec.json.decode(record.value, type=Credential).subject
        stored = _StoredEnrollment(enrollment, subject, time.time() + VALID_SECONDS)
        await self._coordinator.transact(
            conditions={key: 0, keys.USED_ENROLLMENTS + enrollment_id: 0},
            puts={key: msgspec.json.encode(stored)},
        )

    async def _has_audited_use(self, stored: _StoredEnrollment) -> bool:
        """A recovery can lose a use, whose audit entry returns from a node or a backup."""
        if not self._coordinator.catalog.has_had_disaster:
            return False
        subject = format_subject("credential", stored.enrollment.credential_id)
        result = await self._coordinator.transact(reads=[format_subject_prefix(subject)])
        records = decode_audit_records(result.records)
        later = (r for r in records if r.created_at >= stored.expires_at - VALID_SECONDS)
        return any(record.audit and record.audit.action == "enrollment" for record in later)

    async def redeem_enrollment(self, enrollment_id: str, address: str | None) -> Enrollment:
        """`address` is the caller's, for the audit log."""
        key, transact = _format_key(enrollment_id), self._coordinator.transact
        if record := (await transact(reads=[key])).records.get(key):
            stored = msgspec.json.decode(record.value, type=_StoredEnrollment)
            credential_id = stored.enrollment.credential_id
            puts = Attribution(stored.subject).encode_puts(
                format_subject("credential", credential_id),
                "enrollment",
                f"credential_id={credential_id} was fetched from address={address}",
            )
            puts[keys.USED_ENROLLMENTS + enrollment_id] = b""
            conditions = {key: record.revision, keys.REVOCATIONS + credential_id: 0}
            conditions[keys.USED_ENROLLMENTS + enrollment_id] = 0
            is_current = time.time() < stored.expires_at and not await self._has_audited_use(stored)
            if (
                is_current
                and (await transact(conditions=conditions, puts=puts, deletes=[key])).succeeded
            ):
                return stored.enrollment
        raise AuthenticationError(
            "the code is mistyped, used or expired, or its credential is revoked. If it was used "
            "elsewhere, see `refbank audit --action enrollment`, and revoke that credential"
        )
