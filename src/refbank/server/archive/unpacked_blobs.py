"""The permanent blobs that are in no pack. Only they need attention one by one."""

from __future__ import annotations

import threading

import numpy as np

from refbank.banks.store import PartTypeStore
from refbank.storage.packs import Digests, PackIndex, compute_keys, encode_digests


class UnpackedBlobs:
    """Thread-safe; every method blocks. It reads each version once, unless a pack is lost."""

    def __init__(self, store: PartTypeStore) -> None:
        self._history, self._packs, self._lock = store.history, store.blobs.packs, threading.Lock()
        self._digests, self._version = encode_digests([]), 0
        self._index, self._discard_count = PackIndex.create_empty(), 0

    def _update_digests(self) -> tuple[Digests, PackIndex]:
        with self._lock:
            index, discard_count = self._packs.read_index(), self._history.discard_count
            if (index.loss_count, discard_count) != (self._index.loss_count, self._discard_count):
                self._digests, self._version = encode_digests([]), 0
            parts = [self._digests]
            if index is not self._index:
                parts = [self._digests[~index.find_packed(self._digests)]]
            for version, batch in self._history.iterate_permanent_blobs(self._version):
                parts.append(batch[~index.find_packed(batch)])
                self._version = version
            self._digests = np.concatenate(parts)
            self._index, self._discard_count = index, discard_count
            return self._digests, index

    def list_digests(self) -> Digests:
        """Return them roughly from the oldest to the newest, whether present or not."""
        return self._update_digests()[0]

    def classify_loose_blobs(self, digests: Digests) -> tuple[Digests, Digests]:
        """Return those that a pack lists too, and those that no indexed version keeps for good."""
        unpacked, index = self._update_digests()
        is_packed = index.find_packed(digests)
        is_permanent = is_packed | np.isin(compute_keys(digests), compute_keys(unpacked))
        return digests[is_packed], digests[~is_permanent]
