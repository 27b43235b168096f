"""Unites the surviving catalogs' states of a part type's `stable` for a recovery."""

from __future__ import annotations

from collections.abc import Iterable

from msgspec.structs import replace

from refbank.banks.history import History
from refbank.protocol.channel_union import unite_channel_states
from refbank.protocol.channels import NO_VERSION, ChannelState, VersionPointer
from refbank.server.cluster.catalog import Catalog


def recover_channel(
    name: str, catalog: Catalog, node_catalogs: Iterable[Catalog], history: History
) -> ChannelState:
    """Return the union, whose pointers are in `history`. That ends at the head of `catalog`."""

    def has_survived(pointer: VersionPointer | None) -> bool:
        if pointer is None or pointer == NO_VERSION:
            return True
        return history.get_manifest_digest(pointer.version) == pointer.digest

    head = catalog.heads[name].pointer if name in catalog.heads else NO_VERSION
    state, others = catalog.channels.get(name, ChannelState()), []
    if not has_survived(state.candidate):
        state = replace(state, candidate=None)
    if state.stable is not None and not has_survived(state.stable):
        versions = [item.version for item in history.list_versions(0)[:1]]
        pointers = (VersionPointer(v, str(history.get_manifest_digest(v))) for v in versions)
        state = replace(
            state,
            stable=next(pointers, NO_VERSION),  # A first version is always `stable`.
            presented_version=max(state.presented_version, state.stable.version),
            promoted_at=None,
            promoted_by=None,
            reason=None,
            block=None,
        )
    for other in node_catalogs:
        if catalog.part_types[name].part_type_id in other.names_by_id:
            stable = other.get_channel_pointer(name, "stable")
            known = other.channels.get(name, ChannelState())
            # The recovered cluster has only the protected defects of its own revision.
            known = replace(known, gate_revision=0, suspension=None)
            if not known.policy_sequence and known.policy == "auto":  # Its order is unknown.
                known = replace(known, policy_revision=0)
            is_higher = has_survived(stable) and stable.version > (state.stable or head).version
            if is_higher or known.policy_order > state.policy_order:
                others.append(replace(known, stable=stable if is_higher else None))
    return unite_channel_states(state, others, head)
