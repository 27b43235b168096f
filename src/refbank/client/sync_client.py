"""The blocking client: AsyncClient's methods, run on a private event loop thread."""

from __future__ import annotations

import asyncio
import functools
import os
import threading
import weakref
from collections.abc import Callable, Coroutine, Sequence
from concurrent.futures import CancelledError, Future
from pathlib import Path
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

import msgspec

from refbank.client.async_client import AsyncClient
from refbank.concurrency import create_event_loop, log_loop_error, stop_at_exit
from refbank.errors import AuthenticationError, InvalidInputError, UnavailableError
from refbank.interrupts import make_interruptible
from refbank.protocol.channels import ChannelName
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.protocol.credentials import check_replica_right, read_claims
from refbank.protocol.heads import read_head_key
from refbank.protocol.identity import ClusterIdentity
from refbank.vectors import copy_tensors_to_host

P = ParamSpec("P")
T = TypeVar("T")


def _make_blocking(
    method: Callable[Concatenate[AsyncClient, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate[Client, P], T]:
    @functools.wraps(method)
    def call_method(self: Client, /, *args: P.args, **kwargs: P.kwargs) -> T:
        values = [copy_tensors_to_host(value) for value in args]
        options = {name: copy_tensors_to_host(value) for name, value in kwargs.items()}
        future = self.submit_call(lambda client: method(client, *values, **options))
        try:
            self._waiting_thread_ids.add(threading.get_ident())
            return future.result()
        except CancelledError:
            raise UnavailableError("this Client was closed during the call") from None
        finally:
            future.cancel()
            self._waiting_thread_ids.discard(threading.get_ident())

    return call_method


def _run_event_loop(loop: asyncio.AbstractEventLoop, async_client: AsyncClient) -> None:
    async def cancel_calls() -> None:
        while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        await async_client.close()

    loop.set_exception_handler(log_loop_error)
    loop.run_forever()
    loop.run_until_complete(cancel_calls())
    loop.close()


def _stop_event_loop(loop: asyncio.AbstractEventLoop, process_id: int) -> None:
    if os.getpid() == process_id:
        loop.call_soon_threadsafe(loop.stop)


class Client:
    """A thread-safe client with the methods of AsyncClient. See docs/client.md."""

    def __init__(
        self,
        endpoints: Sequence[str],
        token: str,
        *,
        ca_certificate: Path | str | None = None,
        site: str | None = None,
    ) -> None:
        self._async_client = AsyncClient(endpoints, token, ca_certificate=ca_certificate, site=site)
        self._token, self._process_id, self.site = token.strip(), os.getpid(), site
        self._endpoints, self._ca_certificate = endpoints, ca_certificate
        self._waiting_thread_ids: set[int] = set()
        self._loop = create_event_loop()
        self._thread = threading.Thread(
            target=_run_event_loop,
            args=(self._loop, self._async_client),
            name="refbank-client",
            daemon=True,
        )
        self._thread.start()
        self._finalizer = weakref.finalize(self, _stop_event_loop, self._loop, self._process_id)
        stop_at_exit(self._thread, self._finalizer)

    @classmethod
    def from_config(cls, path: Path | str) -> Self:
        return cls(**msgspec.structs.asdict(read_config_file(Path(path), ClientConfig)))

    def create_unbound_client(self) -> Client:
        """Return a client with the same settings, which accepts whichever cluster answers."""
        return Client(
            self._endpoints, self._token, ca_certificate=self._ca_certificate, site=self.site
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        if os.getpid() != self._process_id:  # The parent process still uses the connections.
            return
        self._finalizer()
        # A signal handler's thread may hold the lock of a future that the event loop must finish.
        if threading.get_ident() not in self._waiting_thread_ids:
            self._thread.join()

    def _check_open(self) -> None:
        if os.getpid() != self._process_id:
            raise InvalidInputError("this Client belongs to a parent process; create a new one")
        if not self._finalizer.alive:
            raise InvalidInputError("this Client is closed")

    def submit_call(self, call: Callable[[AsyncClient], Coroutine[Any, Any, T]]) -> Future[T]:
        """Start `call` on the client's event loop. Closing the client cancels it.

        It takes no lock, since a signal handler that calls `close` can interrupt it.
        """
        self._check_open()
        coroutine = call(self._async_client)
        try:
            future = make_interruptible(asyncio.run_coroutine_threadsafe(coroutine, self._loop))
        except RuntimeError:  # The event loop has been closed since the check.
            coroutine.close()
            self._check_open()
            raise
        if not self._finalizer.alive:  # The event loop may have stopped before the call.
            future.cancel()
        return future

    # These send no request and skip the event loop, since each verdict of a Station calls them.

    def get_cluster_identity(self) -> ClusterIdentity | None:
        """See `AsyncClient.get_cluster_identity`."""
        self._check_open()
        return self._async_client.cluster_identity

    def get_confirmation_time(
        self, part_type: str, version: int, channel: ChannelName = "latest"
    ) -> float | None:
        return self._async_client.get_confirmation_time(part_type, version, channel)

    def get_removal_revision(self, part_type: str, epoch: str | None) -> int:
        return self._async_client.get_removal_revision(part_type, epoch)

    @property
    def credential_id(self) -> str:
        return read_claims(self._token).credential_id

    def check_station_right(self, station_id: str) -> None:
        """Raise AuthenticationError unless the token says that it may report as `station_id`."""
        claims = read_claims(self._token)
        if claims.role != "admin" and (claims.role, claims.subject) != ("station", station_id):
            raise AuthenticationError(
                f"the credential of {claims.role} {claims.subject!r} may not act as "
                f"station_id={station_id!r}; correct station_id, or use the credential from "
                f"`refbank credential create {station_id}`"
            )

    def check_replica_right(self, part_type: str) -> None:
        """Raise AuthenticationError unless the token says that it may replicate `part_type`."""
        check_replica_right(read_claims(self._token), part_type)
        read_head_key(self._token)

    check_reachability = _make_blocking(AsyncClient.check_reachability)
    confirm_revocation = _make_blocking(AsyncClient.confirm_revocation)
    check_outage = _make_blocking(AsyncClient.check_outage)
    poll_heads = _make_blocking(AsyncClient.poll_heads)
    survey_heads = _make_blocking(AsyncClient.survey_heads)
    fetch_cluster_identity = _make_blocking(AsyncClient.fetch_cluster_identity)
    score_patches = _make_blocking(AsyncClient.score_patches)
    wait_for_confirmation = _make_blocking(AsyncClient.wait_for_confirmation)
    prepare_scoring = _make_blocking(AsyncClient.prepare_scoring)
    get_floor = _make_blocking(AsyncClient.get_floor)
    raise_floor = _make_blocking(AsyncClient.raise_floor)
    discard_floor = _make_blocking(AsyncClient.discard_floor)
    create_part_type = _make_blocking(AsyncClient.create_part_type)
    get_part_type = _make_blocking(AsyncClient.get_part_type)
    list_part_types = _make_blocking(AsyncClient.list_part_types)
    configure_part_type = _make_blocking(AsyncClient.configure_part_type)
    resize_part_type = _make_blocking(AsyncClient.resize_part_type)
    move_part_type = _make_blocking(AsyncClient.move_part_type)
    retire_part_type = _make_blocking(AsyncClient.retire_part_type)
    reactivate_part_type = _make_blocking(AsyncClient.reactivate_part_type)
    delete_part_type = _make_blocking(AsyncClient.delete_part_type)
    list_deleted_part_types = _make_blocking(AsyncClient.list_deleted_part_types)
    submit_contribution = _make_blocking(AsyncClient.submit_contribution)
    get_contribution = _make_blocking(AsyncClient.get_contribution)
    get_merge_progress = _make_blocking(AsyncClient.get_merge_progress)
    wait_until_published = _make_blocking(AsyncClient.wait_until_published)
    retract_contribution = _make_blocking(AsyncClient.retract_contribution)
    wait_until_retracted = _make_blocking(AsyncClient.wait_until_retracted)
    list_held_contributions = _make_blocking(AsyncClient.list_held_contributions)
    approve_contribution = _make_blocking(AsyncClient.approve_contribution)
    reject_contribution = _make_blocking(AsyncClient.reject_contribution)
    list_copy_waits = _make_blocking(AsyncClient.list_copy_waits)
    waive_copies = _make_blocking(AsyncClient.waive_copies)
    update_holder = _make_blocking(AsyncClient.update_holder)
    check_key_endorsement = _make_blocking(AsyncClient.check_key_endorsement)
    list_legacy_credential_ids = _make_blocking(AsyncClient.list_legacy_credential_ids)
    list_holder_nodes = _make_blocking(AsyncClient.list_holder_nodes)
    list_version_gaps = _make_blocking(AsyncClient.list_version_gaps)
    list_orphans = _make_blocking(AsyncClient.list_orphans)
    restore_orphans = _make_blocking(AsyncClient.restore_orphans)
    discard_orphans = _make_blocking(AsyncClient.discard_orphans)
    find_contributions = _make_blocking(AsyncClient.find_contributions)
    retract_lost_uploads = _make_blocking(AsyncClient.retract_lost_uploads)
    retract_contributions = _make_blocking(AsyncClient.retract_contributions)
    list_receipt_keys = _make_blocking(AsyncClient.list_receipt_keys)
    list_contributions = _make_blocking(AsyncClient.list_contributions)
    list_contribution_ids = _make_blocking(AsyncClient.list_contribution_ids)
    trace_vector = _make_blocking(AsyncClient.trace_vector)
    list_near_copies = _make_blocking(AsyncClient.list_near_copies)
    keep_near_copies = _make_blocking(AsyncClient.keep_near_copies)
    rank_novel_contributions = _make_blocking(AsyncClient.rank_novel_contributions)
    list_stations = _make_blocking(AsyncClient.list_stations)
    list_station_changes = _make_blocking(AsyncClient.list_station_changes)
    list_station_reviews = _make_blocking(AsyncClient.list_station_reviews)
    record_withdrawn_approval = _make_blocking(AsyncClient.record_withdrawn_approval)
    cancel_sequence = _make_blocking(AsyncClient.cancel_sequence)
    list_approvals = _make_blocking(AsyncClient.list_approvals)
    export_withdrawn_vectors = _make_blocking(AsyncClient.export_withdrawn_vectors)
    export_retracted_vectors = _make_blocking(AsyncClient.export_retracted_vectors)
    get_signed_head = _make_blocking(AsyncClient.get_signed_head)
    check_signed_head = _make_blocking(AsyncClient.check_signed_head)
    get_signed_removals = _make_blocking(AsyncClient.get_signed_removals)
    check_signed_removals = _make_blocking(AsyncClient.check_signed_removals)
    list_unmatched_retractions = _make_blocking(AsyncClient.list_unmatched_retractions)
    get_pending_removals = _make_blocking(AsyncClient.get_pending_removals)
    list_removals = _make_blocking(AsyncClient.list_removals)
    add_evaluation_part = _make_blocking(AsyncClient.add_evaluation_part)
    list_evaluation_parts = _make_blocking(AsyncClient.list_evaluation_parts)
    remove_evaluation_part = _make_blocking(AsyncClient.remove_evaluation_part)
    evaluate_version = _make_blocking(AsyncClient.evaluate_version)
    list_registered_defects = _make_blocking(AsyncClient.list_registered_defects)
    dismiss_defect = _make_blocking(AsyncClient.dismiss_defect)
    renew_defect_threshold = _make_blocking(AsyncClient.renew_defect_threshold)
    register_defect = _make_blocking(AsyncClient.register_defect)
    unregister_defect = _make_blocking(AsyncClient.unregister_defect)
    list_audit_entries = _make_blocking(AsyncClient.list_audit_entries)
    add_station_entries = _make_blocking(AsyncClient.add_station_entries)
    list_cluster_records = _make_blocking(AsyncClient.list_cluster_records)
    list_records = _make_blocking(AsyncClient.list_records)
    add_removals = _make_blocking(AsyncClient.add_removals)
    find_approval = _make_blocking(AsyncClient.find_approval)
    withdraw_rows = _make_blocking(AsyncClient.withdraw_rows)
    withdraw_approval = _make_blocking(AsyncClient.withdraw_approval)
    send_station_report = _make_blocking(AsyncClient.send_station_report)
    list_station_reports = _make_blocking(AsyncClient.list_station_reports)
    count_verdicts = _make_blocking(AsyncClient.count_verdicts)
    list_verdicts = _make_blocking(AsyncClient.list_verdicts)
    send_answer_page = _make_blocking(AsyncClient.send_answer_page)
    get_channel = _make_blocking(AsyncClient.get_channel)
    set_promotion_policy = _make_blocking(AsyncClient.set_promotion_policy)
    check_gate = _make_blocking(AsyncClient.check_gate)
    promote_version = _make_blocking(AsyncClient.promote_version)
    preview_revert = _make_blocking(AsyncClient.preview_revert)
    apply_revert = _make_blocking(AsyncClient.apply_revert)
    revert_part_type = _make_blocking(AsyncClient.revert_part_type)
    get_manifest = _make_blocking(AsyncClient.get_manifest)
    list_manifests = _make_blocking(AsyncClient.list_manifests)
    export_vectors = _make_blocking(AsyncClient.export_vectors)
    export_vector_ids = _make_blocking(AsyncClient.export_vector_ids)
    list_removed_vector_ids = _make_blocking(AsyncClient.list_removed_vector_ids)
    store_extractor = _make_blocking(AsyncClient.store_extractor)
    download_extractor = _make_blocking(AsyncClient.download_extractor)
    share_calibration = _make_blocking(AsyncClient.share_calibration)
    unshare_calibration = _make_blocking(AsyncClient.unshare_calibration)
    download_calibration = _make_blocking(AsyncClient.download_calibration)
    download_blob = _make_blocking(AsyncClient.download_blob)
    list_packs = _make_blocking(AsyncClient.list_packs)
    get_status = _make_blocking(AsyncClient.get_status)
    create_credential = _make_blocking(AsyncClient.create_credential)
    create_enrollment = _make_blocking(AsyncClient.create_enrollment)
    list_credentials = _make_blocking(AsyncClient.list_credentials)
    revoke_credential = _make_blocking(AsyncClient.revoke_credential)
    wait_until_backed_up = _make_blocking(AsyncClient.wait_until_backed_up)
    begin_backup = _make_blocking(AsyncClient.begin_backup)
    confirm_backup = _make_blocking(AsyncClient.confirm_backup)
    list_unversioned_names = _make_blocking(AsyncClient.list_unversioned_names)
    list_head_digests = _make_blocking(AsyncClient.list_head_digests)
    get_subject_state = _make_blocking(AsyncClient.get_subject_state)
    register_follower = _make_blocking(AsyncClient.register_follower)
    unregister_follower = _make_blocking(AsyncClient.unregister_follower)
    get_backup_changes = _make_blocking(AsyncClient.get_backup_changes)
    add_member = _make_blocking(AsyncClient.add_member)
    remove_member = _make_blocking(AsyncClient.remove_member)
