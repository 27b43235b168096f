"""Names the uploads that a selection by time can miss after a restore or a recovery.

A lost upload that is sent again without its receipt gets the time of the resend.
"""

from __future__ import annotations

import itertools
import sys
from collections.abc import Iterator, Sequence

from refbank.cli.output import format_time
from refbank.client.sync_client import Client
from refbank.errors import NotFoundError
from refbank.protocol.ledger import Receipt
from refbank.protocol.selection import Selection
from refbank.protocol.version_gaps import VersionGap

_MAX_LISTED_COUNT = 20  # of one station


def _select_possible_resends(
    client: Client, receipts: Sequence[Receipt], gap: VersionGap
) -> Iterator[Receipt]:
    """`receipts` are those of one station, in ledger order.

    A `Station` resends before it sends new approvals. Its clock may be wrong, so its first upload
    after the gap always counts. An upload without approvals can be a resend at any later time.
    """
    has_later_upload = False
    for index, receipt in enumerate(receipts):
        if not (approvals := client.list_approvals(receipt)):
            yield from receipts[index:]
            return
        is_new = any((item.approved_at or 0.0) >= gap.resumed_at for item in approvals)
        if is_new and has_later_upload:
            return
        has_later_upload |= receipt.acknowledged_at >= gap.resumed_at
        yield receipt


def find_undated_uploads(client: Client, part_type: str, selection: Selection) -> list[Receipt]:
    """Return the unretracted uploads after the range whose first acknowledgement may be in it."""
    if (until := selection.until) is None:
        return []
    try:
        gaps = client.list_version_gaps(part_type)
    except NotFoundError:  # A node of release 0.6.0 has no such endpoint.
        return []
    found: dict[str, Receipt] = {}
    for gap in (gap for gap in gaps if gap.overlaps_range(selection.since, until)):
        records = client.find_contributions(
            part_type,
            station_pattern=selection.station_pattern,
            since=max(until, gap.earliest_resend_at),
        )
        later = [
            r for r in records if (r.version or gap.version) >= gap.version and not r.retraction
        ]
        later.sort(key=lambda record: record.receipt.station_id)
        for _, own in itertools.groupby((r.receipt for r in later), lambda r: r.station_id):
            found |= {r.contribution_id: r for r in _select_possible_resends(client, [*own], gap)}
    return sorted(found.values(), key=lambda receipt: receipt.station_id)


def warn_of_undated_uploads(client: Client, names: Sequence[str], selection: Selection) -> None:
    for name in names:
        receipts = find_undated_uploads(client, name, selection)
        for station_id, group in itertools.groupby(receipts, lambda receipt: receipt.station_id):
            own = list(group)
            listed = [receipt.contribution_id for receipt in own[:_MAX_LISTED_COUNT]]
            listed += [f"and {len(own) - len(listed)} more"] * (len(own) > len(listed))
            print(
                f"warning: not selected, but their time is unknown: {len(own)} uploads of "
                f"station_id={station_id!r} to {name}, from {format_time(own[0].acknowledged_at)} "
                "on, may repeat uploads of that range which a restore or a recovery has lost. "
                f"Check them, and retract them by ID or --station-id: {' '.join(listed)}",
                file=sys.stderr,
            )
