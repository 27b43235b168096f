"""Decides when a storage node may vote, and supervises its etcd member. See docs/recovery.md."""

from refbank.server.admission.admission import Admission
from refbank.server.admission.stores import open_metadata_store

__all__ = ["Admission", "open_metadata_store"]
