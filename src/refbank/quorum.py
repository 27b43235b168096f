"""Majority arithmetic. Any two majorities of the same members share a member."""


def compute_majority(member_count: int) -> int:
    """Return the fewest of `member_count` members that are more than half of them."""
    return member_count // 2 + 1


def is_majority(count: int, member_count: int) -> bool:
    return count >= compute_majority(member_count)


def compute_max_minority(member_count: int) -> int:
    """Return how many of `member_count` members can fail while a majority remains."""
    return member_count - compute_majority(member_count)
