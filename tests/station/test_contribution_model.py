"""Seeded random histories of one station on real nodes, checked against a model after each step.

1. Only named rows leave the bank, and every uploaded row has its true origin.
2. Every approval is in the bank, on its way, or listed by batch ID, and listed only with a cause.
3. Removed rows return only through an approval after the station has recorded their removal.

The bank is never full and the parts are independent, so only an equal row covers or copies a patch.
Set REFBANK_MODEL_SEED_COUNT for a longer search.
"""

import contextlib
import copy
import dataclasses
import functools
import itertools
import os
import random
import shutil
import threading

import numpy as np
import pytest

from refbank import errors
from refbank.protocol.ledger import compute_contribution_id
from refbank.protocol.withdrawals import RowSelection
from refbank.vectors import compute_vectors_digest

SEED_COUNT = int(os.environ.get("REFBANK_MODEL_SEED_COUNT", "8"))
STEP_COUNT = 60
DIMENSION, PATCH_COUNT = 128, 32
DISK_BUDGET_BYTES = 300_000  # about six parts besides their summaries
FAULTY_CALLS = (
    "submit_contribution",
    "withdraw_rows",
    "cancel_sequence",
    "record_withdrawn_approval",
    "get_contribution",
    "list_station_changes",
    "export_retracted_vectors",
    "export_withdrawn_vectors",
)


@dataclasses.dataclass(eq=False)
class Approval:
    part_id: str
    batch_id: int
    rows: list  # the bytes of each patch
    time: int
    recorded_removals: frozenset  # certainly known to its disk at that time
    seen_removals: frozenset  # possibly known


@dataclasses.dataclass(eq=False)
class Upload:
    time: int  # of its first attempt
    rows: list
    approvals: list  # for each row, the approvals that some attempt named as its origin


@dataclasses.dataclass(eq=False)
class Removal:
    time: int
    rows: set
    approvals: set  # that supplied the rows
    ledger_rows: set  # those that the cluster keeps, so that any disk can recognize a copy
    withdraws_batch: bool = False
    is_complete: bool = True


@dataclasses.dataclass
class Disk:
    approvals: tuple = ()
    recorded_removals: frozenset = frozenset()
    seen_removals: frozenset = frozenset()


class Network:
    """Breaks the station's connection at a chosen call, until its current operation ends."""

    def __init__(self, client, on_upload):
        self.delayed_calls, self._on_upload = [], on_upload
        self.set_fault(None)
        for name in filter(functools.partial(hasattr, client), FAULTY_CALLS):
            setattr(client, name, functools.partial(self._run_call, name, getattr(client, name)))

    def set_fault(self, kind, call_names=(), skipped_count=0):
        self._kind, self._names, self._skipped_count = kind, call_names, skipped_count
        self._is_down = False

    def _run_call(self, name, method, *arguments, **options):
        call = functools.partial(method, *arguments, **options)
        if threading.current_thread().name.startswith("refbank"):
            return call()
        if not self._is_down:
            if name == "submit_contribution":
                self._on_upload(arguments[1], options["origins"])
            self._skipped_count -= name in self._names
            if self._skipped_count >= 0:
                return call()
            self._is_down = True
            if self._kind == "delayed_request":
                self.delayed_calls.append(call)
            elif self._kind == "lost_reply":
                with contextlib.suppress(errors.RefbankError):
                    call()
        raise errors.UnavailableError("the test has broken the connection")


class Model:
    def __init__(self, line, client, seed):
        self.line, self.admin, self.client = line, line.client, client
        self.random, self.generator = random.Random(seed), np.random.default_rng(seed)
        self.network, self.times = Network(client, self.record_upload), itertools.count()
        self.parts, self.approvals, self.uploads, self.removals = [], {}, {}, []
        self.withdrawn_rows = set()  # (contribution ID, row index), named by the administrator
        self.disk, self.snapshots, self.junk_scale = Disk(), [], 30.0
        self.admin.create_part_type(line.part_type, DIMENSION, 100_000)
        line.publish_vectors(self.generator.standard_normal((500, DIMENSION), np.float32))
        self.options = {
            "disk_budget_bytes": self.random.choice([DISK_BUDGET_BYTES, DISK_BUDGET_BYTES, 2**30]),
            "upload_vectors_per_hour": self.random.choice([48, 10_000]),
            "scoring": self.random.choice(["cluster", "auto"]),
            "retention_seconds": self.random.choice([1, 10**7]),
        }
        self.open_station()

    def open_station(self):
        self.station = self.line.open_station(client=self.client, **self.options)
        self.is_synced = False

    def list_records(self):
        return self.admin.list_station_changes(self.line.part_type, "s1", after_version=0)

    def list_held_ids(self):
        return [h.contribution_id for h in self.admin.list_held_contributions(self.line.part_type)]

    def list_live_rows(self):
        """Yield the record, upload and row index of each row that the ledger has not removed."""
        for record in sorted(self.list_records(), key=lambda record: record.receipt.sequence):
            upload = self.uploads[record.receipt.contribution_id]
            withdrawn = {index for item in record.withdrawals for index in item.row_indices}
            for index in range(0 if record.retraction else len(upload.rows)):
                if index not in withdrawn:
                    yield record, upload, index

    def record_upload(self, vectors, origins):
        key = compute_contribution_id(self.line.part_type, "s1", compute_vectors_digest(vectors))
        rows = [row.tobytes() for row in vectors]
        upload = self.uploads.setdefault(key, Upload(next(self.times), rows, [set() for _ in rows]))
        for index, row in enumerate(rows):
            origin = origins.find_row(index)
            assert None not in (origin.part_id, origin.patch_index), f"{origin} is incomplete"
            approval = self.approvals[origin.part_id]
            assert (approval.batch_id, approval.rows[origin.patch_index]) == (origin.batch_id, row)
            upload.approvals[index].add(approval)

    def add_removal(self, rows, approvals, ledger_rows, **fields):
        removal = Removal(next(self.times), set(rows), set(approvals), set(ledger_rows), **fields)
        self.removals.append(removal)
        self.is_synced = False
        return removal

    def add_batch_removal(self, approval, **fields):
        rows = [u.rows[i] for _, u, i in self.list_live_rows() if u.approvals[i] == {approval}]
        return self.add_removal(approval.rows, [approval], rows, withdraws_batch=True, **fields)

    @contextlib.contextmanager
    def inject_fault(self, main_call_name):
        """Yield the operation's timeout, of which 0 is an outage."""
        kind = self.random.choice(
            ["outage", "lost_request", *["lost_reply", "delayed_request"] * 2]
        )
        if self.random.random() < 0.6:
            self.network.set_fault(kind, [main_call_name])
        else:
            self.network.set_fault(kind, FAULTY_CALLS, self.random.randrange(5))
        yield 0 if kind == "outage" else 120
        self.network.set_fault(None)

    # Actions

    def approve_patches(self, patches):
        part_id, disk = f"part-{len(self.approvals)}", self.disk
        with contextlib.suppress(errors.OverloadedError):
            batch_id = self.station.add_approved_patches(patches, part_id=part_id)
            if "was withdrawn" in self.station.get_state().unconfirmed_reasons.get(batch_id, ""):
                self.station.confirm_batch(batch_id)  # These repetitions are intended.
            rows, time = [row.tobytes() for row in patches], next(self.times)
            self.approvals[part_id] = Approval(
                part_id, batch_id, rows, time, disk.recorded_removals, disk.seen_removals
            )
            disk.approvals += (self.approvals[part_id],)
            self.is_synced = False

    def approve_new_part(self, scale=1.0):
        count = 1 if self.random.random() < 0.1 else PATCH_COUNT
        self.parts.append(scale * self.generator.standard_normal((count, DIMENSION), np.float32))
        self.approve_patches(self.parts[-1])

    def approve_junk(self):
        self.approve_new_part(self.junk_scale)

    def approve_part_again(self):
        if self.parts:
            self.approve_patches(self.random.choice(self.parts[-4:]))

    def sync_station(self, timeout_seconds=120):
        self.line.now += 3600
        disk = self.disk
        known = {r for r in self.removals if r.is_complete} | disk.recorded_removals
        disk.seen_removals |= set(self.removals if timeout_seconds else ())
        self.station.sync_contributions(timeout_seconds=timeout_seconds)
        self.is_synced = self.station.get_state().last_sync_error is None
        if self.is_synced:
            disk.recorded_removals |= known
            for removal in known:
                self.complete_removal(removal)

    def complete_removal(self, removal):
        if not removal.is_complete:
            removal.is_complete, removal.time = True, next(self.times)

    def sync_without_fault(self):
        self.sync_station()
        assert self.station.get_state().last_sync_error is None

    def sync_with_fault(self):
        with self.inject_fault("submit_contribution") as timeout_seconds:
            self.sync_station(timeout_seconds)

    def sync_with_crash(self):
        """End the sync before a random write to the station's database, and restart."""
        database, thread = self.station._components.database, threading.current_thread()
        run_query, countdown = database.run_query, itertools.count(self.random.randrange(40), -1)

        def run_or_crash(statement, *parameters):
            is_write = threading.current_thread() is thread and not statement.startswith("SELECT")
            if is_write and next(countdown) == 0:
                raise SystemExit
            return run_query(statement, *parameters)

        database.run_query = run_or_crash
        with contextlib.suppress(SystemExit):
            self.sync_station()
        del database.run_query
        self.restart_station()

    def deliver_delayed_call(self):
        if calls := self.network.delayed_calls:
            with contextlib.suppress(errors.RefbankError):
                calls.pop(self.random.randrange(len(calls)))()
            self.is_synced = False

    def withdraw_batch(self, timeout_seconds=120, has_fault=False):
        if not self.disk.approvals:
            return
        approval = self.random.choice(self.disk.approvals[-self.random.choice([2, 100]) :])
        removal = self.add_batch_removal(approval, is_complete=False)
        self.disk.recorded_removals |= {removal}
        self.disk.seen_removals |= {removal}
        with contextlib.suppress(errors.UnavailableError):
            self.station.withdraw_batch(approval.batch_id, timeout_seconds=timeout_seconds)
            # Without a cluster, only this disk can record the withdrawal of an unsent batch.
            origins = (item for upload in self.uploads.values() for item in upload.approvals)
            if not has_fault or any(approval in item for item in origins):
                self.complete_removal(removal)

    def withdraw_with_fault(self):
        with self.inject_fault("withdraw_rows") as timeout_seconds:
            self.withdraw_batch(timeout_seconds, has_fault=True)

    def choose_live_row(self):
        rows = list(self.list_live_rows())
        return [self.random.choice(rows[-200:])] if rows else []

    def withdraw_approval_of_row(self):
        for record, _, index in self.choose_live_row():
            name, key = self.line.part_type, record.receipt.contribution_id
            self.admin.wait_until_published(record.receipt)
            vector_id = self.admin.get_contribution(name, key).first_vector_id + index
            origin = self.admin.trace_vector(name, vector_id).origin
            self.add_batch_removal(self.approvals[origin.part_id])
            self.admin.withdraw_approval(name, vector_id, reason="test")

    def withdraw_row(self):
        for record, upload, index in self.choose_live_row():
            key, rows = record.receipt.contribution_id, [upload.rows[index]]
            selection = RowSelection(contribution_id=key, row_indices=(index,))
            self.admin.withdraw_rows(self.line.part_type, [selection], reason="test")
            self.withdrawn_rows.add((key, index))
            self.add_removal(rows, upload.approvals[index], rows)

    def retract_contribution(self):
        for record, upload, _ in self.choose_live_row():
            key = record.receipt.contribution_id
            self.admin.retract_contribution(self.line.part_type, key, reason="test")
            self.add_removal(upload.rows, set().union(*upload.approvals), upload.rows)

    def review_upload(self):
        if held_ids := self.list_held_ids():
            upload = self.uploads[key := self.random.choice(held_ids)]
            if self.random.random() < 0.6:
                self.admin.reject_contribution(self.line.part_type, key)
                self.add_removal(upload.rows, set().union(*upload.approvals), ())
            else:
                self.admin.approve_contribution(self.line.part_type, key)
                self.junk_scale, self.is_synced = min(10 * self.junk_scale, 1e12), False

    def restart_station(self):
        """Also take a snapshot of its disk."""
        self.station.close()
        directory = self.line.directory / f"snapshot-{len(self.snapshots)}"
        shutil.copytree(self.line.directory / "s1", directory)
        self.snapshots.append((directory, copy.copy(self.disk)))
        self.open_station()

    def replace_disk(self, directory=None, disk=None):
        self.station.close()
        shutil.rmtree(self.line.directory / "s1")
        if directory:
            shutil.copytree(directory, self.line.directory / "s1")
        self.disk = copy.copy(disk or Disk())
        self.open_station()

    def restore_old_disk(self):
        if self.snapshots:
            self.replace_disk(*self.random.choice(self.snapshots[-2:]))

    def run_step(self):
        """Several actions in one step meet each other's unpublished changes."""
        weights = {
            self.approve_new_part: 16,
            self.approve_junk: 2,
            self.approve_part_again: 8,
            self.sync_without_fault: 14,
            self.sync_with_fault: 10,
            self.sync_with_crash: 4,
            self.deliver_delayed_call: 5,
            self.withdraw_batch: 4,
            self.withdraw_with_fault: 2,
            self.withdraw_approval_of_row: 2,
            self.withdraw_row: 2,
            self.retract_contribution: 3,
            self.review_upload: 9,
            self.restart_station: 6,
            self.restore_old_disk: 3,
            self.replace_disk: 1,
        }
        count = self.random.randint(1, 3)
        for action in self.random.choices(list(weights), list(weights.values()), k=count):
            print(action.__name__)
            action()

    # Checks

    def read_bank_rows(self):
        def is_published(record):
            has_removal = record.retraction or record.withdrawals
            return record.version and (not has_removal or record.get_event_version("retracted"))

        self.line.wait_until(lambda: all(map(is_published, self.list_records())))
        return {row.tobytes() for row in self.line.export_bank(self.line.get_head().version)}

    def check_only_named_rows_left(self, bank_rows):
        named = {a.part_id: a for r in self.removals if r.withdraws_batch for a in r.approvals}
        for record in self.list_records():
            upload = self.uploads[key := record.receipt.contribution_id]
            for item in record.withdrawals:
                approval = named.get(item.approval and item.approval.part_id)
                for index in item.row_indices:
                    is_named = approval is not None and upload.rows[index] in approval.rows
                    assert is_named or (key, index) in self.withdrawn_rows, item
        missing_count = sum(u.rows[i] not in bank_rows for _, u, i in self.list_live_rows())
        assert missing_count == 0

    def check_approvals(self, bank_rows):
        state = self.station.get_state()
        listed_ids = {*state.quarantined_batch_ids, *state.withdrawn_batch_ids}
        listed_ids.update(getattr(state, "incomplete_batch_ids", ()))
        held_ids = {batch_id for upload in state.held_uploads for batch_id in upload.batch_ids}
        held_rows = {row for key in self.list_held_ids() for row in self.uploads[key].rows}
        missing_rows = {}
        for approval in self.disk.approvals:
            removals = [r for r in self.removals if r not in approval.recorded_removals]
            removed_rows = set(approval.rows) & set().union(*(r.rows for r in removals))
            if approval.batch_id in listed_ids:
                assert len(removed_rows) > 0, f"{approval.part_id} is held back without a cause"
            elif approval.batch_id not in held_ids:
                rows = set(approval.rows) - bank_rows - held_rows - removed_rows
                missing_rows |= dict.fromkeys(rows, approval.part_id)
        if self.is_synced:
            assert state.unsent_contribution_count == 0
        if state.unsent_contribution_count == 0:
            missing_count = len(missing_rows)
            assert missing_count <= state.waiting_patch_count, set(missing_rows.values())

    def check_removed_rows(self):
        live_rows = list(self.list_live_rows())
        for removal in (removal for removal in self.removals if removal.is_complete):
            # A repeated withdrawal of one batch is no new decision.
            equal = {
                r for r in self.removals if r.withdraws_batch and r.approvals == removal.approvals
            }
            for _, upload, index in live_rows:
                if (row := upload.rows[index]) not in removal.rows:
                    continue
                origins = upload.approvals[index]
                is_own = origins <= removal.approvals
                was_sent = upload.time < removal.time and not (is_own and removal.withdraws_batch)
                is_new = any({removal, *equal} & approval.seen_removals for approval in origins)
                is_recognizable = is_own or row in removal.ledger_rows
                part_ids = [approval.part_id for approval in origins]
                assert was_sent or is_new or not is_recognizable, f"a row of {part_ids} returned"

    def check_promises(self):
        bank_rows = self.read_bank_rows()
        self.check_only_named_rows_left(bank_rows)
        self.check_approvals(bank_rows)
        self.check_removed_rows()

    def drain_station(self):
        """Without faults, nothing waits for good."""
        for _ in range(100):
            self.deliver_delayed_call()
            for key in self.list_held_ids():
                self.admin.approve_contribution(self.line.part_type, key)
            self.sync_without_fault()
            self.check_promises()
            state = self.station.get_state()
            if not (state.waiting_patch_count or state.held_uploads or self.network.delayed_calls):
                return
        raise AssertionError("the station still has waiting patches after 100 syncs")


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_history_loses_no_row_and_returns_none(line, cluster, seed):
    with cluster.create_client(line.client.create_credential("station", "s1").token) as client:
        model = Model(line, client, seed)
        try:
            for _ in range(STEP_COUNT):
                model.run_step()
                model.check_promises()
            model.drain_station()
        finally:
            model.station.close()
