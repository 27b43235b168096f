"""Extends a retraction by station or time to the uploads that a restore or a recovery has lost."""

from __future__ import annotations

import contextlib
import fnmatch
import sys
import time
from collections.abc import Iterator, Sequence
from dataclasses import asdict

from refbank.client.sync_client import Client
from refbank.errors import AuthenticationError, ConflictError, NotFoundError
from refbank.protocol.heads import read_statement
from refbank.protocol.ledger import ContributionRecord, Receipt
from refbank.protocol.records import StoredHolder
from refbank.protocol.selection import Selection


class LostUploads:
    """Create it before the selected contributions are listed."""

    def __init__(self, client: Client, names: Sequence[str], selection: Selection) -> None:
        self._client, self._selection, self._listed_at = client, selection, time.monotonic()
        self.orphans: list[Receipt] = [
            receipt
            for item in client.list_orphans()
            if (receipt := item.receipt)
            and item.part_type in names
            and selection.includes_upload(receipt.station_id, receipt.acknowledged_at)
        ]
        self.names = sorted({receipt.part_type for receipt in self.orphans})
        if names:
            head = read_statement(client.get_signed_head(names[0]))
            if head.earlier_epochs or (head.cluster and head.cluster.ancestors):
                self.names = list(names)

    def print_notes(self) -> None:
        if self.names:
            print(
                f"note: this also retracts {len(self.orphans)} matching orphans, and each matching "
                "upload that a restore or a recovery has lost, once it returns with its receipt",
                file=sys.stderr,
            )

    def _iterate_known_stations(self) -> Iterator[str]:
        client = self._client
        yield from (item.receipt.station_id for item in client.list_orphans() if item.receipt)
        with contextlib.suppress(AuthenticationError):  # Only an administrator may list them.
            yield from (item.subject for item in client.list_credentials())
        for name in self.names:
            yield from (item.station_id for item in client.list_stations(name))
        for name in self.names:
            values = (record.value for record in client.list_records(name).records)
            yield from (value.station_id for value in values if isinstance(value, StoredHolder))

    def check_station_pattern(self) -> None:
        """Call it last, if no contribution has matched: the stored selection hides a mistake."""
        if (pattern := self._selection.station_pattern) is None:
            return
        if any(fnmatch.fnmatchcase(key, pattern) for key in self._iterate_known_stations()):
            return
        message = (
            "nothing is retracted yet: no contribution, orphan or known station matches "
            f"station_id={pattern!r}. If it is correct, its lost uploads are retracted when they "
            "return"
        )
        if self._selection.station_id is not None:
            raise NotFoundError(message)
        print(f"warning: {message}", file=sys.stderr)  # A wildcard also selects unknown stations.

    def retract_uploads(self, reason: str) -> list[ContributionRecord]:
        """Return the matching contributions that have returned since the listing."""
        client, options, returned = (
            self._client,
            asdict(self._selection),
            list[ContributionRecord](),
        )
        for receipt in self.orphans:  # By ID, it also covers a resend without the receipt.
            with contextlib.suppress(NotFoundError):  # The cluster knows of no disaster.
                client.retract_contribution(
                    receipt.part_type, receipt.contribution_id, reason=reason
                )
        for name in self.names:
            try:
                cluster_time = client.retract_lost_uploads(name, reason=reason, **options)
            except (ConflictError, NotFoundError) as error:  # A node of release 0.6.0 remains.
                message = f"later resends to {name} are not retracted, so repeat this: {error}"
                print(f"warning: {message}", file=sys.stderr)
                continue
            listed_at = cluster_time - (time.monotonic() - self._listed_at)
            records = client.find_contributions(name, **options)
            returned += (
                r for r in records if r.receipt.acknowledged_at < listed_at and not r.retraction
            )
        return returned
