import pytest

from refbank.errors import ForeignClusterError, UnavailableError
from refbank.protocol.cluster_tracker import ClusterTracker
from refbank.protocol.identity import Ancestor, ClusterIdentity, classify_cluster


def create_identity(cluster_id, created_at_ms, ancestors=(), authority="keys"):
    return ClusterIdentity(
        cluster_id=cluster_id,
        authority_digest=authority,
        created_at_ms=created_at_ms,
        ancestors=ancestors,
        restored_at_ms=created_at_ms + 1 if ancestors else 0,
    )


ORIGINAL = create_identity("original", 100)
CHILD = create_identity("child", 200, ORIGINAL.list_lineage())
GRANDCHILD = create_identity("grandchild", 300, CHILD.list_lineage())
LATER_CHILD = create_identity("later-child", 400, ORIGINAL.list_lineage())
CHILD_WITH_SLOW_CLOCK = create_identity("slow-clock", 50, ORIGINAL.list_lineage())
REBUILT = create_identity("rebuilt", 500)
CHILD_OF_REBUILT = create_identity("child-of-rebuilt", 600, REBUILT.list_lineage())
UPGRADED = create_identity("upgraded", 0)
FROM_OLD_BACKUP = create_identity(
    "old-backup", 700, (Ancestor(cluster_id=None, authority_digest="keys"),), "new-keys"
)
FROM_OTHER_OLD_BACKUP = create_identity(
    "other-old-backup", 700, (Ancestor(cluster_id=None, authority_digest="other-keys"),)
)


@pytest.mark.parametrize(
    ("stored", "observed", "expected"),
    [
        (ORIGINAL, ORIGINAL, "same"),
        (create_identity("child", 200), CHILD, "same"),
        (ORIGINAL, CHILD, "descendant"),
        (ORIGINAL, GRANDCHILD, "descendant"),
        (ORIGINAL, CHILD_WITH_SLOW_CLOCK, "descendant"),
        (CHILD, LATER_CHILD, "descendant"),
        (GRANDCHILD, LATER_CHILD, "descendant"),
        (LATER_CHILD, CHILD, "foreign"),
        (CHILD, ORIGINAL, "foreign"),
        (ORIGINAL, REBUILT, "foreign"),
        (ORIGINAL, CHILD_OF_REBUILT, "foreign"),
        (UPGRADED, FROM_OLD_BACKUP, "descendant"),
        (UPGRADED, FROM_OTHER_OLD_BACKUP, "foreign"),
        (FROM_OLD_BACKUP, UPGRADED, "foreign"),
        (None, UPGRADED, "same"),
        (None, CHILD, "descendant"),
    ],
)
def test_classification(stored, observed, expected):
    assert classify_cluster(stored, observed) == expected


def test_client_follows_a_restore_and_never_returns_to_the_ancestor():
    tracker = ClusterTracker()
    tracker.check_node("https://plant", ORIGINAL)
    with pytest.raises(
        ForeignClusterError, match=r"rebuilt, which was not restored from.*original"
    ):
        tracker.check_node("https://center", REBUILT)
    with pytest.raises(UnavailableError, match="restored as cluster_id=child"):
        tracker.check_node("https://center", CHILD)
    tracker.check_node("https://center", CHILD)
    with pytest.raises(ForeignClusterError, match="which a restore has replaced"):
        tracker.check_node("https://plant", ORIGINAL)
    assert tracker.identity == CHILD
