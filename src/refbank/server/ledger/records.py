"""The writes with which a confirmed record joins a part type's tail."""

from __future__ import annotations

from refbank.protocol.backups import DATA_KIND, Decision
from refbank.protocol.records import LedgerRecord
from refbank.server.cluster import keys
from refbank.server.cluster.pending_decisions import encode_pending_decision
from refbank.server.ledger.tail import encode_entries


def encode_record_puts(name: str, *records: LedgerRecord) -> dict[str, bytes]:
    """Return puts for any transaction. Afterwards, `Archive.replicate_entries` confirms `records`.

    The revision key fails the commit of a running merge, which would delete the records unlisted.
    """
    first = next((record for record in records if record.audit), records[0])
    decision = Decision(
        kind=first.audit.action if first.audit else DATA_KIND,
        subject=name,
        decision_id=first.record_id,
        description=first.audit.description if first.audit else str(first.key),
        author=first.author,
        reason=first.reason,
        created_at=first.created_at,
    )
    return {
        **encode_entries(name, *records),
        **encode_pending_decision(decision),
        keys.format_removal_revision_key(name): b"1",
    }
