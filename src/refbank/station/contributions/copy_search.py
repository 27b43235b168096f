"""Collects the rows of each recorded withdrawal, wherever they still exist, for `NearCopies`."""

from __future__ import annotations

import dataclasses
from collections.abc import Callable

import msgspec
import numpy as np

from refbank.errors import NotFoundError, ReviewError, UnavailableError
from refbank.protocol.ledger import Withdrawal
from refbank.station.contributions.ledger_reader import StationLedger
from refbank.station.contributions.near_copies import NearCopies
from refbank.station.contributions.outbox import Outbox, compute_fingerprints
from refbank.station.contributions.reference_set import ReferenceSet
from refbank.station.contributions.row_origins import read_row_origins
from refbank.station.contributions.untracked_contributions import ForeignContributions
from refbank.station.database import Database
from refbank.station.part_type_client import PartTypeClient
from refbank.vectors import Distances, Vectors

_PROVISIONAL = 2  # `has_marked_copies` after a search that must be repeated


@dataclasses.dataclass
class _WithdrawnRows:
    vectors: list[Vectors] = dataclasses.field(default_factory=list)
    stored_distances: list[Distances] = dataclasses.field(default_factory=list)
    # Until a withdrawal is published, rows without a stored distance hide each other's novelty.
    is_final: bool = True

    def add_rows(self, vectors: Vectors, distances: Distances | None = None) -> None:
        if distances is None and self.vectors:
            known_keys = compute_fingerprints(np.concatenate(self.vectors))
            vectors = vectors[~np.isin(compute_fingerprints(vectors), known_keys)]
        if len(vectors):
            self.vectors.append(vectors)
            self.stored_distances.append(np.zeros(len(vectors)) if distances is None else distances)


class CopySearch:
    """The searches of one sync, or of one call to `withdraw_batch`."""

    def __init__(
        self,
        database: Database,
        reference_set: ReferenceSet,
        bank: PartTypeClient,
        ledger: StationLedger,
    ) -> None:
        self._database, self._reference_set, self._bank = database, reference_set, bank
        self._ledger, self._outbox = ledger, Outbox(database)
        self._searched_keys: set[int | str] = set()
        self._waits_for_publication = False
        self.last_unchecked_batch_id = 0  # A provisional search may miss copies up to this batch.

    def _download_rows(
        self, rows: _WithdrawnRows, digest: str, is_selected: Callable[[Withdrawal], bool]
    ) -> None:
        bank, contribution_id = self._bank, self._ledger.compute_id(digest)
        try:
            record = bank.client.get_contribution(
                bank.part_type, contribution_id, timeout_seconds=bank.timeout_seconds
            )
        except (NotFoundError, ReviewError):
            rows.is_final &= not self._ledger.is_stored(digest)  # A held upload may be approved.
            return
        if record.retraction is not None:  # Its quarantine covers the copies of all its rows.
            return
        selected = [i for item in record.withdrawals if is_selected(item) for i in item.row_indices]
        try:
            vectors = bank.client.export_withdrawn_vectors(
                record, timeout_seconds=bank.timeout_seconds
            )
        except NotFoundError:  # The withdrawal is not recorded, or the node is not upgraded.
            rows.is_final = False
        else:
            if len(vectors) != len(row_indices := record.list_withdrawn_rows()):
                raise UnavailableError(f"contribution_id={contribution_id} has another withdrawal")
            rows.add_rows(vectors[np.isin(row_indices, selected)])
        if selected and record.withdrawn_version is None and self._waits_for_publication:
            bank.client.wait_until_retracted(bank.part_type, contribution_id, bank.timeout_seconds)
        elif selected and record.withdrawn_version is not None and (head := bank.read_head()):
            bank.client.raise_floor(bank.part_type, head.version, head.digest)
        else:
            rows.is_final = False

    def _collect_batch(self, batch_id: int) -> _WithdrawnRows:
        reference_set, outbox, rows = self._reference_set, self._outbox, _WithdrawnRows()
        stored_keys: set[int] = set()
        for segment, patches in reference_set.read_all_patches([batch_id]):
            rows.add_rows(patches, distances := segment.coverage["distance"])
            stored_keys.update(compute_fingerprints(patches)[np.isfinite(distances)].tolist())
        digests = set()
        for entry in (entry for entry in outbox.list_entries() if batch_id in entry.batch_ids):
            fingerprints, origins = read_row_origins(reference_set, outbox, entry)
            keys = set(fingerprints[origins["batch_id"] == batch_id].tolist())
            if not keys or not keys <= stored_keys:  # They are evicted, corrupt or unscored.
                digests.add(entry.digest)
                if (vectors := outbox.read_all_vectors(entry)) is not None:
                    rows.add_rows(vectors[outbox.read_batch_ids(entry) == batch_id])
        foreign = ForeignContributions(self._database, reference_set).list_contributions()
        digests |= {key for key, item in foreign.items() if batch_id in item.batch_ids}
        approval = reference_set.read_approval(batch_id)
        for digest in digests:
            self._download_rows(
                rows, digest, lambda item: bool(item.approval and item.approval.matches(approval))
            )
        return rows

    def _collect_rows(self, digest: str, withdrawal: Withdrawal) -> _WithdrawnRows:
        rows, withdrawal_id = _WithdrawnRows(), withdrawal.withdrawal_id
        for entry in (entry for entry in self._outbox.list_entries() if entry.digest == digest):
            vectors = self._outbox.read_all_vectors(entry)
            if vectors is not None and vectors.nbytes == entry.byte_count:
                rows.add_rows(vectors[list(withdrawal.row_indices)])
        self._download_rows(rows, digest, lambda item: item.withdrawal_id == withdrawal_id)
        return rows

    def _search_rows(self, key: int | str, rows: _WithdrawnRows, last_batch_id: int) -> bool:
        """Return whether the search is complete. Otherwise the next sync repeats it."""
        if rows.vectors and (rows.is_final or key not in self._searched_keys):
            NearCopies(self._reference_set, self._outbox, self._bank).mark_copies(
                np.concatenate(rows.vectors), np.concatenate(rows.stored_distances), last_batch_id
            )
            self._searched_keys.add(key)
        if not rows.is_final:
            self.last_unchecked_batch_id = max(self.last_unchecked_batch_id, last_batch_id)
        return rows.is_final

    def mark_copies(self, *, wait_for_publication: bool = False) -> None:
        """No new row may be uploaded before this has returned with `wait_for_publication`."""
        run_query, self._waits_for_publication = self._database.run_query, wait_for_publication
        self.last_unchecked_batch_id = 0
        for batch_id, last_batch_id in run_query(
            "SELECT batch_id, last_batch_id FROM withdrawals WHERE has_marked_copies != TRUE"
        ):
            is_final = self._search_rows(batch_id, self._collect_batch(batch_id), last_batch_id)
            statement = "UPDATE withdrawals SET has_marked_copies = ? WHERE batch_id = ?"
            run_query(statement, is_final or _PROVISIONAL, batch_id)
        for key, digest, last_batch_id, encoded in run_query(
            "SELECT withdrawal_id, digest, last_batch_id, encoded FROM row_withdrawals "
            "WHERE NOT has_marked_copies AND last_batch_id > 0"
        ):
            rows = self._collect_rows(digest, msgspec.json.decode(encoded, type=Withdrawal))
            if self._search_rows(key, rows, last_batch_id):
                run_query(
                    "UPDATE row_withdrawals SET has_marked_copies = TRUE WHERE withdrawal_id = ?",
                    key,
                )
