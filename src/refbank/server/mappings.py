"""Helpers for mappings that are replaced, and never changed, so that `is` detects a change."""

from __future__ import annotations

from collections.abc import Mapping
from typing import TypeVar

T = TypeVar("T")


def list_changed_keys(old: Mapping[str, T], new: Mapping[str, T]) -> list[str]:
    if old is new:
        return []
    changed = [k for k, value in new.items() if (v := old.get(k)) is not value and v != value]
    added_count = sum(key not in old for key in changed)
    if len(old) + added_count > len(new):
        changed += old.keys() - new.keys()
    return changed


def apply_item_changes(values: dict[str, T], changes: Mapping[str, T | None]) -> dict[str, T]:
    """Return `values` itself if `changes`, in which None deletes a key, have no effect."""
    if all(values.get(key) == value for key, value in changes.items()):
        return values
    values = values.copy()
    for key, value in changes.items():
        if value is None:
            values.pop(key, None)
        else:
            values[key] = value
    return values
