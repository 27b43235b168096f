"""The cluster's own audit records: of credentials, members and changes to part types.

No part type's ledger can hold them, since they must outlive it. They stay in the metadata store,
and a majority of the voting nodes keeps entry copies, which return after a loss of that store.
"""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Literal

import msgspec

from refbank.protocol.records import AuditAction, LedgerRecord, create_audit_record
from refbank.server.cluster import keys
from refbank.storage.metadata import Record

SubjectKind = Literal["credential", "member", "part-type"]


def format_subject(kind: SubjectKind, name: str) -> str:
    """Return the `key` of the records about one credential, member or part type."""
    return f"{kind}/{name}"


def format_subject_prefix(subject: str) -> str:
    return f"{keys.AUDIT_RECORDS}{subject}/"


def encode_audit_records(*records: LedgerRecord) -> dict[str, bytes]:
    puts = {
        format_subject_prefix(str(r.key)) + r.record_id: msgspec.json.encode(r) for r in records
    }
    return puts | {keys.AUDIT_CHANGED: b"1"}


def decode_audit_records(records: Mapping[str, Record]) -> list[LedgerRecord]:
    values = (r.value for key, r in records.items() if key.startswith(keys.AUDIT_RECORDS))
    return [msgspec.json.decode(value, type=LedgerRecord) for value in values]


@dataclass(frozen=True)
class Attribution:
    """Who makes a change, and why."""

    author: str
    reason: str | None = None

    def create_record(self, subject: str, action: AuditAction, description: str) -> LedgerRecord:
        record = create_audit_record(
            action, author=self.author, reason=self.reason, description=description
        )
        return msgspec.structs.replace(record, key=subject)

    def encode_puts(self, subject: str, action: AuditAction, description: str) -> dict[str, bytes]:
        """Return the puts that belong in the transaction of the change."""
        return encode_audit_records(self.create_record(subject, action, description))
