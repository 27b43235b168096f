"""Finds the versions that a history index lacks, by following manifests back from a head."""

from __future__ import annotations

from refbank.banks.store import PartTypeStore


class ChainWalk:
    """Its methods block. After a MissingBlobError, calling them again resumes the work."""

    def __init__(self, store: PartTypeStore, head_digest: str, indexed_version: int) -> None:
        self._store, self._indexed_version = store, indexed_version
        self.next_digest: str | None = head_digest  # None at the end of the walk
        self.shared_version = 0  # the newest that both the index and the chain have
        # Newest first. If the index ends in another chain, they go back to the first version.
        self.manifest_digests: list[str] = []
        self.ledger_digests: list[str] = []

    def read_manifests(self, max_count: float) -> None:
        """Walk on to the end, or until `manifest_digests` has `max_count` items."""
        history = self._store.history
        while self.next_digest is not None and len(self.manifest_digests) < max_count:
            manifest = self._store.read_manifest(self.next_digest)
            if history.get_manifest_digest(manifest.version) == manifest.digest:
                self.shared_version = self.shared_version or manifest.version
            if manifest.version <= self._indexed_version <= self.shared_version:
                self.next_digest = None
            else:
                self.manifest_digests.append(manifest.digest)
                self.ledger_digests.append(manifest.ledger)
                self.next_digest = manifest.previous_digest

    def append_versions(self, max_count: int) -> int:
        """Append the oldest `max_count` manifests to the index; return the last one's version."""
        for digest in reversed(self.manifest_digests[-max_count:]):
            self._store.append_version(manifest := self._store.read_manifest(digest))
        del self.manifest_digests[-max_count:]
        return manifest.version
