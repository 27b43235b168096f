"""Lists the station as a holder of copies, and keeps the cluster's signed list of the others."""

from __future__ import annotations

import contextlib
import time
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from refbank.client.sync_client import Client
from refbank.errors import ConflictError, NotFoundError
from refbank.protocol.heads import HeadStatement, read_statement
from refbank.protocol.holder_lists import HolderReply, HolderUpdate, SignedHolders, read_holders
from refbank.station.state_files import read_state_file, write_state_file

_UPDATE_INTERVAL_SECONDS, _REFRESH_TIMEOUT_SECONDS = 60.0, 5.0


class HolderList:
    """One thread at a time may update it, and any may read it."""

    def __init__(self, directory: Path, client: Client, part_type: str, station_id: str) -> None:
        self._path, self._client = directory / "signed-holders", client
        self._part_type, self._station_id = part_type, station_id
        self._signed = read_state_file(self._path, SignedHolders)
        # In which the stored list was signed or presented.
        self._list_epoch_id = read_holders(self._signed).epoch_id if self._signed else None
        self._updated: tuple[str, float] | None = None  # the epoch ID and the monotonic time
        self.observe_head: Callable[[HeadStatement], None] = lambda _: None

    def needs_presentation(self, epoch_id: str) -> bool:
        """Return whether the stored list may name holders that the cluster has lost."""
        return self._list_epoch_id not in (None, epoch_id)

    def is_update_due(self, epoch_id: str) -> bool:
        if self._updated is None or self._updated[0] != epoch_id:
            return True
        return time.monotonic() - self._updated[1] > _UPDATE_INTERVAL_SECONDS

    def present_endorsement(self, epoch_id: str, timeout_seconds: float) -> None:
        """Call it before any copy is presented, since the backup may predate a secret rotation."""
        is_needed = self.needs_presentation(epoch_id)
        if self._signed and is_needed and (item := read_holders(self._signed).key_endorsement):
            with contextlib.suppress(NotFoundError):
                self._client.check_key_endorsement(
                    self._part_type, item, timeout_seconds=timeout_seconds
                )

    def _exchange_lists(self, update: HolderUpdate, timeout_seconds: float) -> HolderReply:
        reply = self._client.update_holder(
            self._part_type, self._station_id, update, timeout_seconds=timeout_seconds
        )
        stored_ids = set(read_holders(self._signed).revoked_ids) if self._signed else set()
        new = reply.signed
        if update.signed or new is None or stored_ids.issubset(read_holders(new).revoked_ids):
            return reply
        # The cluster may have gone back in time unnoticed.
        return self._exchange_lists(replace(update, signed=self._signed), timeout_seconds)

    def update_list(
        self, epoch_id: str, timeout_seconds: float, *, is_complete: bool, needs_current_list: bool
    ) -> str:
        """Call it once the station's heads and removals are presented in the epoch `epoch_id`.

        Return the cluster's epoch ID. A stale node's head may have named another one.
        """
        is_earlier = self._signed is not None and read_holders(self._signed).epoch_id != epoch_id
        if self._signed is not None and not is_earlier:  # An outage must not cost a sync's timeout.
            timeout_seconds = min(timeout_seconds, _REFRESH_TIMEOUT_SECONDS)
        update = HolderUpdate(
            epoch_id=epoch_id,
            signature=self._signed.signature if self._signed else None,
            signed=self._signed if is_earlier else None,
            is_complete=is_complete,
            needs_current_list=needs_current_list,
        )
        try:
            reply = self._exchange_lists(update, timeout_seconds)
        except (ConflictError, NotFoundError):  # The part type is lost, or a node runs 0.6.0.
            reply = HolderReply()
        if reply.current_epoch_id is not None:
            return reply.current_epoch_id
        if reply.head is not None:
            self.observe_head(read_statement(reply.head))
        if reply.signed is not None:
            self._signed = reply.signed
            with contextlib.suppress(OSError):  # The other stations have the list too.
                write_state_file(self._path, reply.signed)
        self._list_epoch_id = epoch_id if self._signed else None
        self._updated = epoch_id, time.monotonic()
        return epoch_id
