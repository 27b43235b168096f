"""The distribution tree: which nodes a subscriber or a plant's node fetches from. No I/O."""

from __future__ import annotations

from collections.abc import Sequence

from refbank.protocol.messages import Member, PartType
from refbank.server.cluster.peers import rank_members

_MAX_SOURCE_COUNT = 3  # of each kind


def list_plant_nodes(members: Sequence[Member], part_type: PartType, site: str) -> list[Member]:
    """Return the scoring nodes of `site`, or none if the part type is stored there.

    The first live one is the plant's relay: it alone fetches the part type from the center.
    """
    if any(member.site == site and member.group == part_type.group for member in members):
        return []
    return rank_members((m for m in members if m.site == site and m.scoring), part_type.name)


def list_sources(
    live_members: Sequence[Member],
    members: Sequence[Member],
    part_type: PartType,
    site: str | None,
    subscriber_key: str,
) -> list[Member]:
    """Return the nodes that a subscriber at `site` asks, in order.

    Its plant's nodes come first, then central nodes that do not vote, and the voters last.
    `subscriber_key` spreads the subscribers over equally good central nodes.
    """
    live_ids = {member.node_id for member in live_members}
    group = [member for member in members if member.group == part_type.group]
    central_sites = {member.site for member in group}
    # A few scoring nodes cache each part type, so that the storage group sends few copies.
    caches = [m for m in members if m.site in central_sites and m.scoring and m.group is None]
    tiers = [
        list_plant_nodes(members, part_type, site) if site else [],
        rank_members(caches, part_type.name),
        rank_members(group, subscriber_key),
    ]
    plant, caches, group = (
        sorted(tier, key=lambda m: m.node_id not in live_ids)[:_MAX_SOURCE_COUNT] for tier in tiers
    )
    central = sorted(
        rank_members(caches, subscriber_key) + group,
        key=lambda m: (m.node_id not in live_ids, m.site != site, m.is_voter),
    )
    return plant + central
