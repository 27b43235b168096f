"""Every key of the metadata store.

Keys below `catalog/` are small, and reach every node through heartbeats. Each write to one also
writes CATALOG_CHANGED, which the voting nodes poll, and most add to the log of catalog_log.py. They
are deleted only together with a write to their part type's key in TOMBSTONES, after which nodes
exchange all of that part type's records.
"""

CATALOG = "catalog/"
CATALOG_CHANGED = "catalog-changed"
EPOCH = "catalog/epoch"  # raised by disaster recovery, after which revisions may be lower
HAS_BACKUP = "catalog/has-backup"  # absent until release 0.7.0 has seen a backup or a restore
EPOCH_LINEAGE = "catalog/epoch-lineage"  # random names of the last epochs; see catalog.py
CLUSTER_ID = "catalog/cluster-id"  # never changes; every write is conditional on its value
IDENTITY = "catalog/identity"  # the same ID, with the ancestors that a restore adds
MEMBERS = "catalog/members"
MEMBER_HISTORY = "catalog/member-history"  # the earlier revisions of MEMBERS; written with it
REMOVED_MEMBERS = "catalog/removed-members"  # the last ones, which the voters notify
PART_TYPES = "catalog/part-types/"
HEADS = "catalog/heads/"
CHANNELS = "catalog/channels/"  # absent while `stable` follows the head under the default policy
MOVES = "catalog/moves/"  # a part type's last move to another storage group
CREATION_EPOCHS = "catalog/creation-epochs/"  # of the part types that were created after a recovery
TOMBSTONES = "catalog/tombstones/"  # by name: a list of its deleted part types
FEATURE_LEVEL = "catalog/feature-level"  # that every member supports
DEMANDS = "catalog/demands/"  # cores that a part type's scoring uses at each site
RATES = "catalog/rates/"  # its parts per second at each site
LINK_LIMITS = "catalog/link-limits/"  # what its replicas' links carry, once they were saturated
REVOCATIONS = "catalog/revocations/"
RECEIPT_KEYS = "catalog/receipt-keys/"  # public keys of the clusters that this one restores
ROLLBACKS = "catalog/rollbacks/"  # while present, the part type's ledger and head do not change
REMOVAL_MARKERS = "catalog/removal-markers/"  # written with each removal; only its revision counts
COPY_WAITS = "catalog/copy-waits/"  # from a restore or a recovery on; see protocol/copy_waits.py
AWAITED_NODES = "catalog/awaited-nodes"  # scoring-only ones; absent until a restore has finished
LISTED_NODES = "catalog/listed-nodes"  # the awaited nodes, and those that have presented
UNMATCHED_RETRACTIONS = "catalog/unmatched-retractions/"

LAST_MOVE = "last-move"  # written by the start of each move, whose check of space depends on it
LAST_PART_TYPE = "last-part-type"  # written by each creation, so that others can depend on none
LAST_SIMILAR_NAMES = "last-similar-names/"  # the same, by a short hash of the name without its case
CREDENTIALS = "credentials/"
CREDENTIAL_SUBJECTS = "credential-subjects/"  # in lowercase; the last issued spelling, or empty
SUBJECTS_INDEXED = "credential-subjects-indexed"  # present once every credential has such a key
ENROLLMENTS = "enrollments/"  # by ID; deleted by their use
USED_ENROLLMENTS = "used-enrollments/"
PROBES = "probes/"  # each storage node writes its key to mark a position in the store's history
# A node's key is written when its disk is found stale, it is removed, or a part type leaves it.
DISK_RESETS = "disk-resets/"
ORPHAN_MARKERS = "orphan-markers/"  # by node ID: whether the node holds orphans
FIRST_VERSION = "first-version"  # of a part type without a head; absent until a restore

AUDIT_RECORDS = "audit/"  # by subject and ID; see audit_records.py
AUDIT_CHANGED = "audit-changed"  # written with each, so that a backup follower runs a pass

BACKUP = "backup/"
LEGACY_CREDENTIALS = "backup/legacy-credentials"  # IDs at the upgrade from release 0.6.0
BACKUP_STATE = "backup/state"  # with the followers; absent until the first backup begins
PENDING_DECISIONS = "backup/pending/"  # by subject and ID; a deletion of the subject keeps them

TAILS = "tail/"
# The tails' confirmed records. They can wait for months, so no read of all tails includes them.
RECORDS = "records/"
PENDING = "pending/"  # written by each change to a part type's tail; deleted by the commit
LEASES = "leases/"
HOLDS = "holds/"  # while present, the part type's tail does not grow
RESTORE_HOLD = b"restore"  # the value of a hold that ends when a restore sets the head

REVIEWS = "reviews/"  # everything about held and rejected uploads
HELD_UPLOADS = "reviews/held/"
REJECTED_UPLOADS = "reviews/rejected/"
DEFERRED_WITHDRAWALS = "reviews/withdrawals/"
WITHDRAWN_APPROVALS = "reviews/withdrawn-approvals/"
QUOTAS = "reviews/quotas/"
KEPT_COPIES = "reviews/kept-copies/"  # the near copies of removed rows that are normal
SCREENING_STATES = "reviews/influences/"  # what screening remembers of a station


def list_part_type_keys(part_type: str) -> list[str]:
    """Return every key and prefix that belongs to `part_type`, and that its deletion removes."""
    named = (
        PART_TYPES,
        HEADS,
        CHANNELS,
        MOVES,
        CREATION_EPOCHS,
        DEMANDS,
        RATES,
        LINK_LIMITS,
        REMOVAL_MARKERS,
        COPY_WAITS,
        PENDING,
        LEASES,
        HOLDS,
    )
    kinds = ("rejected", "sequences", "quotas", "withdrawals", "withdrawn-approvals", "radii")
    reviews = [f"{REVIEWS}{kind}/" for kind in kinds]
    nested = (
        TAILS,
        RECORDS,
        HELD_UPLOADS,
        KEPT_COPIES,
        SCREENING_STATES,
        UNMATCHED_RETRACTIONS,
        *reviews,
    )
    return [*(key + part_type for key in named), *(f"{key}{part_type}/" for key in nested)]


def format_tail_prefix(part_type: str) -> str:
    return f"{TAILS}{part_type}/"


def format_entry_prefix(part_type: str) -> str:
    return f"{TAILS}{part_type}/entries/"


def format_contribution_key(part_type: str, contribution_id: str) -> str:
    return f"{format_entry_prefix(part_type)}contribution/{contribution_id}"


def format_retraction_key(part_type: str, contribution_id: str) -> str:
    return f"{format_entry_prefix(part_type)}retraction/{contribution_id}"


def format_removal_prefix(part_type: str) -> str:
    """Its keys hold the removals that name no rows directly: rejections and withdrawn batches."""
    return f"{format_entry_prefix(part_type)}removal/"


def format_record_tail_prefix(part_type: str) -> str:
    return f"{RECORDS}{part_type}/"


def format_record_prefix(part_type: str) -> str:
    return f"{format_record_tail_prefix(part_type)}entries/"


def format_record_marker_key(part_type: str, record_key: str) -> str:
    """Each record with `record_key` writes it, so that concurrent ones conflict."""
    return f"{format_record_tail_prefix(part_type)}markers/{record_key}"


def format_removal_revision_key(part_type: str) -> str:
    """Each append of removals or records writes it, since a commit must not drop them unlisted."""
    return f"{format_tail_prefix(part_type)}removal-revision"


def format_removal_time_key(part_type: str) -> str:
    """Its value is the time since which a removal in the tail has needed a version."""
    return f"{format_tail_prefix(part_type)}removal-time"


def format_priority_key(part_type: str, contribution_id: str) -> str:
    """Return the key that marks a pending retraction as repeated by a single request."""
    return f"{format_tail_prefix(part_type)}priorities/{contribution_id}"


def format_merger_key(part_type: str, node_id: str) -> str:
    """Return the key whose value is the token of the node's merge. A commit deletes it."""
    return f"{format_tail_prefix(part_type)}mergers/{node_id}"


def format_withdrawal_prefix(part_type: str, contribution_id: str | None = None) -> str:
    prefix = f"{format_entry_prefix(part_type)}withdrawal/"
    return prefix if contribution_id is None else f"{prefix}{contribution_id}/"


def format_staged_prefix(part_type: str, contribution_id: str | None = None) -> str:
    """Its keys hold withdrawals that release 0.5.0 wrote ahead of their contribution."""
    prefix = f"{format_tail_prefix(part_type)}staged/"
    return prefix if contribution_id is None else f"{prefix}{contribution_id}/"


def list_prefixes_except_retractions(part_type: str) -> list[str]:
    """Return the prefixes of all of a tail's other keys."""
    return [
        format_contribution_key(part_type, ""),
        format_withdrawal_prefix(part_type),
        format_staged_prefix(part_type),
        f"{format_tail_prefix(part_type)}sequences/",
    ]


def format_deferred_withdrawals_key(part_type: str, contribution_id: str) -> str:
    return f"{DEFERRED_WITHDRAWALS}{part_type}/{contribution_id}"


def format_withdrawn_approvals_prefix(part_type: str, station_id: str | None = None) -> str:
    prefix = f"{WITHDRAWN_APPROVALS}{part_type}/"
    return prefix if station_id is None else f"{prefix}{station_id}/"


def format_unmatched_key(part_type: str, contribution_id: str) -> str:
    return f"{UNMATCHED_RETRACTIONS}{part_type}/{contribution_id}"


def format_sequence_key(part_type: str, station_id: str, sequence: int) -> str:
    return f"{format_tail_prefix(part_type)}sequences/{station_id}/{sequence}"


def format_held_prefix(part_type: str) -> str:
    return f"{HELD_UPLOADS}{part_type}/"


def format_rejected_key(part_type: str, contribution_id: str) -> str:
    return f"{REJECTED_UPLOADS}{part_type}/{contribution_id}"


def format_reservation_key(part_type: str, station_id: str, sequence: int) -> str:
    return f"{REVIEWS}sequences/{part_type}/{station_id}/{sequence}"


def format_kept_copies_key(part_type: str, contribution_id: str) -> str:
    """Its value lists row indices of the contribution."""
    return f"{KEPT_COPIES}{part_type}/{contribution_id}"


def format_screening_key(part_type: str, station_id: str) -> str:
    return f"{SCREENING_STATES}{part_type}/{station_id}"


def format_radius_key(part_type: str, contribution_id: str) -> str:
    """Its value is the largest `residual_radius` of a duplicate, if that exceeds the original's."""
    return f"{REVIEWS}radii/{part_type}/{contribution_id}"


def format_quota_key(part_type: str, station_id: str) -> str:
    return f"{QUOTAS}{part_type}/{station_id}"
