"""The request that creates a part type."""

from __future__ import annotations

from refbank.protocol.messages import PartTypeRequest, Text


class PartTypeCreation(PartTypeRequest, frozen=True, kw_only=True, omit_defaults=True):
    group: Text | None = None  # the storage group; by default one with free space
