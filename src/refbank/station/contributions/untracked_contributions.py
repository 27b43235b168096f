"""Foreign contributions: those under this station's ID that its outbox lacks.

They come from an earlier or a later state of this disk, from the disk that this one replaced, or
from another PC with the same ID.
"""

from __future__ import annotations

from collections.abc import Iterable, Sequence

import msgspec

from refbank.protocol.ledger import ContributionRecord
from refbank.protocol.stations import UNKNOWN_RESIDUAL_RADIUS
from refbank.station.database import Database

_REMEMBERED_SYNC_COUNT = 24
_RECENT_SYNC_COUNT = 3


class ForeignContribution(msgspec.Struct, kw_only=True):
    digest: str
    last_batch_id: int  # if it came from a copy of this disk, from batches up to this one
    was_retracted_at_discovery: bool
    is_retracted: bool = False  # its quarantine is complete


def is_id_shared(discoveries: Sequence[bool]) -> bool:
    """`discoveries` says for each sync after the first whether it found new foreign uploads.

    A replacement disk finds them in its first sync, and an old disk in one sync. Only another PC
    keeps adding them.
    """
    return sum(discoveries) >= 2 and any(discoveries[-_RECENT_SYNC_COUNT:])


class ForeignContributions:
    def __init__(self, database: Database, last_batch_id_at_open: int) -> None:
        self._database, self._last_batch_id = database, last_batch_id_at_open

    def list_contributions(self) -> dict[str, ForeignContribution]:
        """Return them by digest."""
        rows = self._database.run_query("SELECT digest, encoded FROM foreign_contributions")
        return {key: msgspec.json.decode(value, type=ForeignContribution) for key, value in rows}

    def write_contribution(self, contribution: ForeignContribution) -> None:
        statement = "REPLACE INTO foreign_contributions VALUES (?, ?)"
        self._database.run_query(statement, contribution.digest, msgspec.json.encode(contribution))

    def add_records(self, records: Iterable[ContributionRecord], *, starts_sync: bool) -> None:
        """Store those of the foreign `records` that are new."""
        known = self.list_contributions()
        new_records = [record for record in records if record.receipt.digest not in known]
        if not (new_records or starts_sync):
            return
        with self._database.update_properties() as properties:
            limits = properties.last_batch_id_by_unknown_version
            for record in new_records:
                versions = [v for v in limits if record.version and v >= record.version]
                self.write_contribution(
                    ForeignContribution(
                        digest=record.receipt.digest,
                        last_batch_id=limits[min(versions)] if versions else self._last_batch_id,
                        was_retracted_at_discovery=record.retraction is not None,
                    )
                )
            # `refbank contribute` may import a file with the station's credential.
            has_uploads = any(r.residual_radius < UNKNOWN_RESIDUAL_RADIUS for r in new_records)
            if (discoveries := properties.foreign_discoveries) is None:
                properties.foreign_discoveries = []
            elif starts_sync:
                properties.foreign_discoveries = [*discoveries, has_uploads][
                    -_REMEMBERED_SYNC_COUNT:
                ]
            elif discoveries:
                discoveries[-1] |= has_uploads
