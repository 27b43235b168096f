"""The part type ID that a state directory belongs to."""

from __future__ import annotations

import contextlib
import threading

from refbank.client.sync_client import Client
from refbank.errors import NotFoundError
from refbank.protocol.extractors import get_model_digest
from refbank.protocol.messages import PartType
from refbank.protocol.part_type_ids import is_lost_id
from refbank.station.database import Database
from refbank.station.deletion_record import Deletion, check_deletion
from refbank.station.disk_worker import DiskWorker


class PartTypeBinding:
    """Thread-safe. Every score and upload names `part_type_id`, and the nodes refuse another.

    `part_type_id` is None until the directory is bound, which is before its first upload.
    """

    def __init__(
        self, database: Database, client: Client, deletion: Deletion | None, *, is_unused: bool
    ) -> None:
        """An `is_unused` directory holds no features, so it can adopt the part type's extractor."""
        self._database, self._client, self._deletion = database, client, deletion
        properties = database.read_properties()
        self._name = properties.part_type
        stored_id = properties.part_type_id or self._name
        self.part_type_id = None if properties.is_part_type_unbound else stored_id
        self._writer = DiskWorker("store the part type's ID")
        self._extractor_lock = threading.Lock()
        # The ID of the part type's ONNX model, once the directory is bound to it.
        self.stored_extractor_id = (
            properties.extractor_id if get_model_digest(properties.extractor_id) else None
        )
        self._may_adopt_extractor = is_unused and properties.extractor_id is None

    def close(self) -> None:
        self._writer.shutdown()

    def _store_id(self, part_type_id: str | None) -> None:
        with self._database.update_properties() as properties:
            properties.part_type_id = part_type_id
            properties.is_part_type_unbound = part_type_id is None
        self.part_type_id = part_type_id

    def decline_extractor(self) -> str | None:
        """Call it before taking a program's own features. Return an ID that is already adopted."""
        if self._may_adopt_extractor:
            with self._extractor_lock:
                self._may_adopt_extractor = False
        return self.stored_extractor_id

    def _adopt_extractor(self, extractor_id: str | None) -> None:
        with self._extractor_lock:
            if self._may_adopt_extractor:
                with self._database.update_properties() as properties:
                    properties.extractor_id = extractor_id
                self.stored_extractor_id, self._may_adopt_extractor = extractor_id, False

    def bind_part_type(self, timeout_seconds: float) -> None:
        """Adopt the name's current part type, if it has one and the directory has none yet."""
        if self.part_type_id is None:
            with contextlib.suppress(NotFoundError):
                self.fetch_part_type(timeout_seconds)

    def unbind_part_type(self) -> None:
        self._store_id(None)

    def replace_lost_id(self, timeout_seconds: float) -> None:
        """Adopt the name's part type if the cluster has lost the directory's, not deleted it."""
        part_type = self._client.get_part_type(self._name, timeout_seconds=timeout_seconds)
        if self.part_type_id is not None and is_lost_id(part_type, self.part_type_id):
            # The node's catalog may be outdated.
            part_type = self._client.get_part_type(
                self._name, from_quorum=True, timeout_seconds=timeout_seconds
            )
            dimension = self._database.read_properties().dimension
            if is_lost_id(part_type, self.part_type_id) and dimension in (
                None,
                part_type.dimension,
            ):
                self._store_id(part_type.part_type_id)

    def fetch_part_type(self, timeout_seconds: float) -> PartType:
        """Raise NotFoundError if the directory's part type is deleted, even if its name exists."""
        part_type = self._fetch_own_part_type(timeout_seconds)
        if self._may_adopt_extractor and get_model_digest(part_type.extractor_id):
            self._writer.run_operation(
                lambda: self._adopt_extractor(part_type.extractor_id), timeout_seconds
            )
        return part_type

    def _fetch_own_part_type(self, timeout_seconds: float) -> PartType:
        if self.part_type_id is None:
            # A node that has missed a deletion would bind the directory to the deleted ID.
            part_type = self._client.get_part_type(
                self._name, from_quorum=True, timeout_seconds=timeout_seconds
            )
            self._writer.run_operation(
                lambda: self._store_id(part_type.part_type_id), timeout_seconds
            )
            return part_type
        part_type = self._client.get_part_type(
            self._name, part_type_id=self.part_type_id, timeout_seconds=timeout_seconds
        )
        if self._deletion is not None:
            check_deletion(self._deletion, self._client, timeout_seconds)
        return part_type
