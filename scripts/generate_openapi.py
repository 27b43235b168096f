"""Writes src/refbank/server/openapi.json. Run it after changing a route or a message.

Paths, roles and body limits come from the server's routes, and schemas from its message types.
"""

import json
import re
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal

import msgspec

from refbank import errors
from refbank.deployment.cluster_directory import ClusterDirectory
from refbank.deployment.topology import DEFAULT_PORT, NodeSpec, create_members
from refbank.protocol import (
    audit,
    backups,
    channels,
    decision_replies,
    evaluation,
    ledger,
    messages,
    records,
    removals,
    retracted_selections,
    reviews,
    uploads,
    verdicts,
    withdrawals,
)
from refbank.protocol.call_options import MAX_LIVE_PATCH_COUNT, PRIORITY_HEADER, TIMEOUT_HEADER
from refbank.protocol.copy_waits import CopyWait, HolderNode, WaiverRequest
from refbank.protocol.endpoint_trust import ScoringUrlQuery, ScoringUrls
from refbank.protocol.enrollment import Enrollment
from refbank.protocol.heads import HeadCheck, SignedHead
from refbank.protocol.holder_lists import HolderReply, HolderUpdate, KeyEndorsement
from refbank.protocol.identity import Ancestor, ClusterIdentity, IdentityProof, IdentityProofQuery
from refbank.protocol.limits import DOWNLOAD_PAGE_BYTES, PAGE_SIZE
from refbank.protocol.manifests import Manifest
from refbank.protocol.moves import Move, MoveRequest
from refbank.protocol.origins import Approval, Origins
from refbank.protocol.orphans import Orphan, OrphanRequest
from refbank.protocol.outage_checks import OutageCheck, OutageCheckRequest
from refbank.protocol.packs import PackSummary
from refbank.protocol.part_type_creation import PartTypeCreation
from refbank.protocol.removed_rows import RemovedRowsQuery, RemovedRowsResponse
from refbank.protocol.replication import HeadQuery, HeadResponse
from refbank.protocol.scores import (
    DIGEST_HEADER,
    EPOCH_HEADER,
    REMOVAL_REVISION_HEADER,
    REMOVED_COUNT_HEADER,
    VERSION_HEADER,
)
from refbank.protocol.signed_removals import RemovalCheck, RemovalPage, RemovalQuery, SignedRemovals
from refbank.protocol.stations import ReceivedReport, StationReport
from refbank.protocol.version_gaps import VersionGap
from refbank.server.api import (
    administration,
    calibrations,
    contributions,
    part_types,
    restore,
    scores,
    stations,
    versions,
)
from refbank.server.api.application import list_endpoints
from refbank.server.api.channels import GateQuery, PreviewQuery
from refbank.server.api.requests import BINARY_TYPE
from refbank.server.api.routes import NODES, Endpoint
from refbank.server.api.withdrawals import TraceQuery
from refbank.server.config import read_node_config
from refbank.server.node import Node

OUTPUT_PATH = Path(__file__).parents[1] / "src/refbank/server/openapi.json"
JSON_TYPE = "application/json"
WAS_HELD_PARAMETER = {
    "name": reviews.WAS_HELD_HEADER,
    "in": "header",
    "required": False,
    "description": "The upload was held before. If the cluster has lost that review, it holds the "
    "upload again.",
    "schema": {"type": "boolean"},
}
BATCH_IDS_PARAMETER = {
    "name": reviews.BATCH_IDS_HEADER,
    "in": "header",
    "required": False,
    "description": f"At most {reviews.MAX_BATCH_ID_COUNT} IDs of the approval batches behind the "
    "vectors, separated by commas. A review names them.",
    "schema": {"type": "string"},
}
SCHEDULING_HEADERS = [
    {
        "name": PRIORITY_HEADER,
        "in": "header",
        "required": False,
        "description": f"Default: live for at most {MAX_LIVE_PATCH_COUNT} patches.",
        "schema": {"enum": ["live", "background"]},
    },
    {
        "name": TIMEOUT_HEADER,
        "in": "header",
        "required": False,
        "description": "This long after the body has arrived, the node stops the search and "
        "answers 503. Closing the connection stops the search too.",
        "schema": {"type": "number", "minimum": 0},
    },
]


class Scores(msgspec.Struct):
    """One entry for each patch. One that top_count or threshold omits has null and -1."""

    version: int
    digest: str
    distances: list[float | None]
    vector_ids: list[int]
    removed_patch_indices: list[int]


class Health(msgspec.Struct):
    status: Literal["ready"]


@dataclass(frozen=True)
class Content:
    """A body that is not JSON."""

    description: str
    media_type: str = BINARY_TYPE


@dataclass(frozen=True)
class Operation:
    summary: str
    response: Any  # a message type, Content, or a tuple of both
    body: Any = None
    query: Any = None
    is_body_required: bool = True


VECTORS = Content("A .npy array of real numbers whose last axis is the feature dimension.")
VECTOR_IDS = Content("A .npy array of ascending int64 vector IDs.")
RECORDS = Content("A .npy record array with the fields distance (<f4) and vector_id (<i8).")
PAGE = f"at most {DOWNLOAD_PAGE_BYTES} bytes"

# By the name of the handler, which is also the operation ID.
OPERATIONS = {
    "score_bank": Operation(
        "Return each patch's exact nearest distance within one version.",
        (RECORDS, Scores),
        VECTORS,
        scores.PublicQuery,
    ),
    "score_shards": Operation(
        "Upgrade the connection to frames, for clients that fan out by themselves.",
        None,
    ),
    "get_route": Operation("List the nodes that have the shards loaded.", messages.Route),
    "submit_contribution": Operation(
        "Store a summary durably. A resend returns the original receipt. An upload that is held "
        "for review or rejected gets 429 with the field review. With upload_id and holder_url, "
        "the body is empty, and staged pieces replace it.",
        ledger.Receipt,
        VECTORS,
        ledger.ContributionQuery,
    ),
    "stage_piece": Operation(
        "Stage a piece of a contribution's body. upload_id is the body's BLAKE3 digest and size, "
        "joined by a hyphen. Continue at the answer's received_bytes, with its holder_url.",
        uploads.UploadState,
        Content("The bytes from offset on. Without any, the request reads the upload's state."),
        uploads.PieceQuery,
    ),
    "get_contribution": Operation(
        "Read a contribution's record, optionally waiting for its version. An upload that is "
        "held for review or rejected gets 404 with the field review.",
        ledger.ContributionRecord,
        query=contributions.WaitQuery,
    ),
    "check_admission": Operation(
        "Answer 429 if the merge backlog has no room for row_count rows. Nothing is reserved.",
        contributions.AdmissionQuery,
        query=contributions.AdmissionQuery,
    ),
    "get_merge_progress": Operation("Read how far the running merge is.", ledger.MergeProgress),
    "retract_contributions": Operation(
        "Retract many contributions. Each version applies as many as take about 90 seconds. "
        "The answer has a RetractionReply or an UnmatchedRetractionReply for each.",
        list[Any],
        messages.BulkRetractionRequest,
    ),
    "retract_selection": Operation(
        "Retract each matching upload that a restore or a recovery has lost, once it returns as an "
        "orphan or with its receipt. Return the cluster's time.",
        float,
        retracted_selections.SelectionRetraction,
    ),
    "retract_contribution": Operation(
        "Exclude a contribution's vectors from all later versions. A station may retract only its "
        "own contributions from before a restore or a recovery. After one, an administrator's "
        "retraction of an unknown ID is unmatched, and applies if the contribution is resent. Its "
        "station may then retract a resend under another ID, by naming the lost_digest.",
        (decision_replies.RetractionReply, decision_replies.UnmatchedRetractionReply),
        messages.RetractionRequest,
        query=ledger.RetractionQuery,
    ),
    "list_unmatched_retractions": Operation(
        "List the retractions whose contributions have not been resent.",
        list[ledger.UnmatchedRetraction],
    ),
    "list_scoring_urls": Operation(
        "List digests of the scoring-only nodes' URLs, signed with the nonce.",
        ScoringUrls,
        query=ScoringUrlQuery,
    ),
    "get_signed_head": Operation("Read the newest signed head that this node knows.", SignedHead),
    "check_signed_head": Operation(
        "Present a signed head. If a quorum lacks it, the part type waits for a recovery.",
        HeadCheck,
        SignedHead,
    ),
    "restore_withdrawal": Operation(
        "Record a backup's withdrawal, also of a contribution that is not resent yet.",
        withdrawals.WithdrawalRequest,
        withdrawals.WithdrawalRequest,
    ),
    "get_signed_removals": Operation(
        "Read a signed page of the published retractions and withdrawals.",
        RemovalPage,
        query=RemovalQuery,
    ),
    "check_signed_removals": Operation(
        "Present a signed page. The cluster repeats the removals that it has lost.",
        RemovalCheck,
        SignedRemovals,
    ),
    "list_near_copies": Operation(
        "List the earlier near copies of removed rows, from a quorum.",
        list[reviews.NearCopy],
    ),
    "keep_near_copies": Operation(
        "Record that a contribution's listed near copies are normal, and return them.",
        list[reviews.NearCopy],
        body=reviews.KeepRequest,
        query=audit.RequiredReasonQuery,
        is_body_required=False,
    ),
    "rank_novel_contributions": Operation(
        "List the recent contributions that were farthest from the bank, from a quorum.",
        reviews.NoveltyRanking,
        query=reviews.NoveltyQuery,
    ),
    "list_held_contributions": Operation(
        "List the uploads that await a review, oldest first.", list[reviews.HeldContribution]
    ),
    "list_pending_contributions": Operation(
        "List the acknowledged contributions that no version lists yet.",
        list[ledger.ContributionRecord],
    ),
    "list_removals": Operation(
        "List the retractions, withdrawals and rejections that a version does not record.",
        removals.RemovalList,
        query=removals.RemovalListQuery,
    ),
    "add_removals": Operation(
        "Record removals with their authors and times, whether or not their targets exist.",
        removals.AddedRemovals,
        body=list[ledger.Removal],
    ),
    "list_evaluation_parts": Operation(
        "List the evaluation set, from a quorum.", list[evaluation.EvaluationPart]
    ),
    "add_evaluation_part": Operation(
        "Add one part's patches to the evaluation set. A repetition has no effect.",
        evaluation.EvaluationPart,
        VECTORS,
        evaluation.EvaluationPartQuery,
    ),
    "remove_evaluation_part": Operation(
        "Remove a part from the evaluation set; return its ID.",
        str,
        query=evaluation.PartRemovalQuery,
    ),
    "evaluate_version": Operation(
        "Score the evaluation set on a version, by default the head. A large set takes minutes.",
        evaluation.EvaluationReport,
        query=evaluation.EvaluationQuery,
    ),
    "list_registered_defects": Operation(
        "List the stations' registered defects, from a quorum. A station may list only its own.",
        list[evaluation.RegisteredDefect],
        query=evaluation.DefectListQuery,
    ),
    "renew_defect_threshold": Operation(
        "Set the thresholds under which the gate judges a station's defects.",
        evaluation.DefectThreshold,
        evaluation.DefectThreshold,
    ),
    "register_defect": Operation(
        f"Register up to {evaluation.MAX_DEFECT_PATCH_COUNT} patches of a known defect, the "
        "farthest first; return its ID. The station's threshold must be set.",
        str,
        VECTORS,
        evaluation.PatchQuery,
    ),
    "unregister_defect": Operation(
        "End a defect's registration; return its ID.", str, query=evaluation.ChangeQuery
    ),
    "dismiss_defect": Operation(
        "Let the gate ignore a registered defect; return its ID.", str, evaluation.DismissalRequest
    ),
    "share_calibration": Operation(
        "Replace the station's shared calibration; return its ID.",
        str,
        Content("An export."),
        query=calibrations.SharingQuery,
    ),
    "unshare_calibration": Operation("Delete a shared calibration; return the station's ID.", str),
    "get_calibration_digest": Operation(
        "Read the digest of a shared calibration. It needs the right to replicate.", str
    ),
    "read_calibration": Operation(
        "Read a page of a shared calibration.",
        Content(f"Its bytes, {PAGE}."),
        query=versions.PageQuery,
    ),
    "add_enrollment": Operation(
        "Keep an encrypted bundle for `refbank credential enroll`; return the credential ID.",
        str,
        Enrollment,
    ),
    "count_verdicts": Operation(
        "Add up the stations' verdicts of the hours that overlap the time range. group_by has any "
        "of hour, version, site and station_id, separated by commas.",
        verdicts.VerdictCounts,
        query=verdicts.CountQuery,
    ),
    "create_verdict_query": Operation(
        "Ask the stations for their stored verdicts. request_id is a random hexadecimal number.",
        verdicts.QueryProgress,
        verdicts.QueryRequest,
        verdicts.CreationQuery,
    ),
    "read_verdict_query": Operation(
        "Wait up to 10 s for the pages from offset on. Repeat it until the answer has stations. A "
        "station may repeat its verdicts under another answer_id. After 404, create a new query.",
        verdicts.QueryProgress,
        query=verdicts.ProgressQuery,
    ),
    "delete_verdict_query": Operation("End a query; return its ID. An unread one expires.", str),
    "add_answer_page": Operation(
        "Send a station's next page of verdicts; return its index.", int, verdicts.AnswerPage
    ),
    "list_audit_entries": Operation(
        f"List up to {PAGE_SIZE} decisions on a part type, oldest first.",
        list[audit.AuditEntry],
        query=audit.AuditQuery,
    ),
    "list_cluster_audit_entries": Operation(
        "Like list_audit_entries, for credentials, changed settings and deleted part types.",
        list[audit.AuditEntry],
        query=audit.AuditQuery,
    ),
    "add_station_entries": Operation(
        f"Record up to {audit.MAX_STATION_ENTRY_COUNT} decisions of a station; return their count.",
        int,
        list[audit.StationEntry],
    ),
    "list_cluster_records": Operation(
        "List the audit records outside the ledgers, for a backup.", list[records.LedgerRecord]
    ),
    "add_cluster_records": Operation(
        "Add a backup's audit records; return their count.", int, list[records.LedgerRecord]
    ),
    "list_records": Operation(
        "List the confirmed records that a version does not list, for a backup.",
        records.RecordList,
        query=removals.RemovalListQuery,
    ),
    "add_records": Operation(
        "Add a backup's records; return their count.", int, list[records.LedgerRecord]
    ),
    "store_record_blob": Operation(
        "Store the patches of a backup's record; return the digest.", str, Content("The blob.")
    ),
    "get_pending_removals": Operation(
        "List the retractions and withdrawals that await a version.", ledger.PendingRemovals
    ),
    "approve_contribution": Operation(
        "Acknowledge a held upload.", ledger.Receipt, query=reviews.ApprovalQuery
    ),
    "reject_contribution": Operation(
        "Delete a held upload for good.", decision_replies.RejectionReply, reviews.RejectionRequest
    ),
    "list_receipt_keys": Operation("List the public keys that verify receipts.", list[str]),
    "restore_receipt_key": Operation("Trust a backup's receipt key; return all keys.", list[str]),
    "trace_vector": Operation(
        "Find the contribution of a vector, and its approval batch, part and patch.",
        ledger.ContributionRecord,
        query=TraceQuery,
    ),
    "find_approval": Operation(
        "List the acknowledged rows that were approved together with a vector.",
        withdrawals.ApprovalSelection,
    ),
    "withdraw_rows": Operation(
        "Exclude rows of contributions from all later versions, in one version. A station may "
        "withdraw only its own. Wait with get_contribution and wait_until=retracted.",
        decision_replies.WithdrawalReply,
        withdrawals.WithdrawalRequest,
    ),
    "list_stations": Operation("List each station's activity.", list[messages.StationStatus]),
    "list_station_changes": Operation(
        "List a station's contributions that were acknowledged or retracted after after_version, "
        "published or not, from a quorum.",
        list[ledger.ContributionRecord],
        query=stations.ChangeQuery,
    ),
    "export_retracted_vectors": Operation(
        "Read one page of a retracted contribution's rows. A station may read only its own.",
        Content(f"A float32 .npy array with {PAGE} of rows; empty past the last row."),
        query=stations.OffsetQuery,
    ),
    "export_withdrawn_vectors": Operation(
        "Read one page of a contribution's withdrawn rows. A station may read only its own.",
        Content(f"A float32 .npy array with {PAGE} of rows; empty past the last row."),
        query=stations.OffsetQuery,
    ),
    "list_approvals": Operation(
        "List the approval batches behind a contribution or a held upload. A station may read "
        "only its own.",
        list[Approval],
    ),
    "list_station_reviews": Operation(
        "List a station's held and rejected uploads, from a quorum.",
        reviews.StationReviews,
        query=reviews.StationReviewQuery,
    ),
    "record_withdrawn_approval": Operation(
        "Add an approval to list_station_reviews, so that an older disk does not send it.",
        Approval,
        Approval,
    ),
    "cancel_sequence": Operation(
        "Refuse any upload with this sequence that is not stored yet, such as one that timed out.",
        ledger.SequenceCancellation,
        ledger.SequenceCancellation,
    ),
    "send_station_report": Operation(
        "Report a station's state. Repeat it every minute; it expires after 10.",
        ReceivedReport,
        StationReport,
    ),
    "relay_station_report": Operation(
        "Like send_station_report, but a scoring-only node answers at once and passes it on later.",
        ReceivedReport,
        StationReport,
    ),
    "list_station_reports": Operation("List the stations' current reports.", list[ReceivedReport]),
    "list_manifests": Operation(
        "List the newest manifests, newest first.", list[Manifest], query=versions.ListQuery
    ),
    "get_head": Operation("Read the newest manifest from a quorum.", Manifest),
    "get_manifest": Operation("Read a manifest. Its digest is the BLAKE3 of the body.", Manifest),
    "get_channel": Operation("Read the channel stable or latest from a quorum.", channels.Channel),
    "set_promotion_policy": Operation(
        "Set how stable moves: to each version that passes the gate, or only by a promotion.",
        channels.Channel,
        channels.PolicyRequest,
    ),
    "promote_version": Operation(
        "Move stable forward. Repeat it after 503, while an old version is indexed again.",
        channels.Channel,
        channels.PromotionRequest,
    ),
    "check_gate": Operation(
        "List the protected defects that fail on stable and would pass on a version.",
        channels.GateResult,
        query=GateQuery,
    ),
    "preview_revert": Operation(
        "List by station what was acknowledged after a version.",
        channels.RevertPreview,
        query=PreviewQuery,
    ),
    "revert_part_type": Operation(
        "Retract the scope of a preview, and promote the result through the gate. Repeat it after "
        "503, while the version is merged.",
        channels.RevertResult,
        channels.RevertRequest,
    ),
    "get_router": Operation(
        "Read a version's router. An old version gets 503; post to scores instead.",
        Content("The encoded router."),
    ),
    "list_contributions": Operation(
        f"List up to {PAGE_SIZE} of a version's contributions, in ledger order.",
        list[ledger.ContributionRecord],
        query=versions.LedgerQuery,
    ),
    "export_vectors": Operation(
        "Read one page of a version's rows, by ascending vector ID.",
        Content(f"A float32 .npy array with {PAGE} of rows; empty past the last row."),
        query=versions.PageQuery,
    ),
    "export_vector_ids": Operation("Read the IDs of a version's rows.", VECTOR_IDS),
    "list_removed_ids": Operation(
        "List the rows removed after after_version, up to this version.",
        VECTOR_IDS,
        query=versions.RemovalQuery,
    ),
    "store_extractor": Operation(
        "Store the model whose BLAKE3 digest the part type's extractor_id names; return that ID.",
        str,
        Content("An ONNX model."),
    ),
    "read_extractor": Operation(
        "Read one page of the part type's ONNX model.",
        Content(f"The bytes from offset, {PAGE}."),
        query=versions.PageQuery,
    ),
    "read_blob": Operation(
        "Read one page of a stored blob.",
        Content(f"The bytes from offset, {PAGE}."),
        query=versions.PageQuery,
    ),
    "wait_for_head": Operation(
        "Read the newest committed version that this node knows, without a quorum. With "
        "known_version, wait up to wait_seconds for a higher one.",
        HeadResponse,
        query=HeadQuery,
    ),
    "wait_for_removed_rows": Operation(
        "Read the signed vector IDs of all acknowledged removals that this node knows, merged or "
        "not. With the last response's cursor, wait up to wait_seconds for a change.",
        RemovedRowsResponse,
        query=RemovedRowsQuery,
    ),
    "prove_identity": Operation(
        "Have a voter with a quorum sign the nonce and the cluster's ID.",
        IdentityProof,
        query=IdentityProofQuery,
    ),
    "check_outage": Operation(
        "Ask a node without a quorum whether it can serve its head, and for a station's deposited "
        "floor. With floor_version, raise that deposit.",
        OutageCheck,
        OutageCheckRequest,
    ),
    "send_replica_blob": Operation(
        "Read a manifest, router or shard segment of a recent version. With the header "
        "Range: bytes=FIRST- or bytes=FIRST-LAST, the status is 206. Repeat it after 429, while "
        "the node is still fetching the blob.",
        Content("The blob. The caller must check its BLAKE3 digest."),
    ),
    "list_part_types": Operation(
        "List the part types.", list[messages.PartType], query=part_types.QuorumQuery
    ),
    "get_part_type": Operation(
        "Read a part type.", messages.PartType, query=part_types.LookupQuery
    ),
    "create_part_type": Operation(
        "Create a part type, or return it if it exists with the same parameters.",
        messages.PartType,
        PartTypeCreation,
        part_types.CreationQuery,
    ),
    "configure_part_type": Operation(
        "Replace a part type's settings.",
        messages.PartType,
        messages.PartTypeSettings,
        part_types.RestoreQuery,
    ),
    "resize_part_type": Operation(
        "Change the capacity, and publish a version with it. The bank must fit on the disks.",
        messages.PartType,
        messages.CapacityRequest,
        part_types.AuditedChangeQuery,
    ),
    "move_part_type": Operation(
        "Start to move it to another storage group. Its own group cancels a move that is copying.",
        Move,
        MoveRequest,
        part_types.AuditedChangeQuery,
    ),
    "get_move": Operation("Return the state of its last move.", Move),
    "retire_part_type": Operation(
        "Stop uploads and scoring; keep all data.",
        messages.PartType,
        query=part_types.AuditedChangeQuery,
    ),
    "reactivate_part_type": Operation(
        "Undo a retirement.", messages.PartType, query=part_types.AuditedChangeQuery
    ),
    "get_part_type_revision": Operation(
        "Return the revision that a change of this name can require.", int
    ),
    "delete_part_type": Operation(
        "Delete a part type with all of its data, for good.",
        decision_replies.DeletionReply,
        query=part_types.DeletionQuery,
    ),
    "list_deleted_part_types": Operation(
        "List the tombstones, oldest first.", list[messages.Tombstone]
    ),
    "restore_tombstone": Operation(
        "Record a deletion from a backup.", messages.Tombstone, messages.Tombstone
    ),
    "get_status": Operation("Read the problems, nodes and part types.", messages.ClusterStatus),
    "get_own_credential": Operation("Read the caller's role and subject.", messages.Credential),
    "get_metrics": Operation(
        "Read this node's metrics.", Content("Prometheus text.", "text/plain")
    ),
    "list_credentials": Operation("List the issued credentials.", list[messages.Credential]),
    "create_credential": Operation(
        "Issue a token.",
        messages.IssuedCredential,
        messages.CredentialRequest,
        administration.CredentialQuery,
    ),
    "revoke_credential": Operation(
        "Revoke a credential.", decision_replies.RevocationReply, query=audit.ReasonQuery
    ),
    "get_members_revision": Operation("Return the revision that a member change can require.", int),
    "add_member": Operation(
        "Add a node.", list[messages.Member], messages.Member, query=administration.MemberQuery
    ),
    "remove_member": Operation(
        "Remove a node.", list[messages.Member], query=administration.RemovalQuery
    ),
    "list_orphans": Operation(
        "List acknowledged data that nodes keep, but that the ledger has lost.", list[Orphan]
    ),
    "restore_orphans": Operation(
        "Put orphans back into the ledger, with their receipts.", list[Orphan], OrphanRequest
    ),
    "discard_orphans": Operation(
        "Delete orphans for good.", list[Orphan], OrphanRequest, audit.ReasonQuery
    ),
    "wait_until_backed_up": Operation(
        "Say whether a backup has all removals so far. Waits a few seconds for a follower.",
        backups.BackupStatus,
    ),
    "begin_backup": Operation(
        "Begin a backup; return the position to confirm.", backups.StorePosition
    ),
    "confirm_backup": Operation(
        "Record that a backup has the decisions up to a position.",
        backups.BackupConfirmation,
        backups.BackupConfirmation,
    ),
    "list_unversioned_names": Operation("List the part types with unpublished state.", list[str]),
    "list_head_digests": Operation("Read each part type's newest digest.", dict[str, str]),
    "list_uploads": Operation(
        "List the acknowledged uploads that a version lacks, for a backup.",
        backups.UploadList,
        query=removals.RemovalListQuery,
    ),
    "get_subject_state": Operation(
        "Read the part type, tombstones and credential of a name or ID.", backups.SubjectState
    ),
    "register_follower": Operation(
        "Register a backup follower for 30 s; return the registration's ID.",
        str,
        backups.FollowerHeartbeat,
    ),
    "unregister_follower": Operation("End a backup follower's registration.", str),
    "get_backup_changes": Operation("List what a follower has to copy.", backups.BackupChanges),
    "begin_restore": Operation(
        "Begin a restore; return the lowest new version number.", int, query=restore.NumberingQuery
    ),
    "restore_credential": Operation(
        "Record a credential from a backup. With reason, its revocation gets an audit entry.",
        messages.Credential,
        messages.Credential,
        audit.ReasonQuery,
    ),
    "find_missing_blobs": Operation("Return the digests still to upload.", list[str], list[str]),
    "store_blob": Operation("Store a blob and return its digest.", str, Content("Any bytes.")),
    "join_blobs": Operation("Concatenate stored blobs; return the digest.", str, list[str]),
    "record_ancestors": Operation(
        "Complete a restore: name the backup and then its ancestors.",
        ClusterIdentity,
        list[Ancestor],
        restore.AncestorsQuery,
    ),
    "list_packs": Operation(
        "List the packs of old blobs. Each can be downloaded like a blob.", list[PackSummary]
    ),
    "restore_pack": Operation("Make the blobs of an uploaded pack readable.", str),
    "restore_head": Operation(
        "Make an uploaded manifest the head; return its version.", int, channels.ChannelState
    ),
    "restore_upload": Operation(
        "Take a lost upload from a backup or an old disk; return its state.",
        str,
        Content("The ledger's entry as JSON, and then its blob, if that is intact."),
        query=restore.LostUploadQuery,
    ),
    "unite_channel": Operation(
        "Take a backup's later policy and higher stable, and suspend stable.",
        channels.Channel,
        channels.ChannelState,
    ),
    "resume_promotions": Operation(
        "Let a suspension of stable end with the wait for copies, given the protection_revision "
        "of a repeated backup. With null, only count the holders of copies.",
        channels.Channel,
        int | None,
    ),
    "list_holder_nodes": Operation(
        "List the scoring-only nodes for a backup, or null if the cluster lists no holders yet.",
        list[HolderNode] | None,
    ),
    "list_legacy_credential_ids": Operation(
        "List for a backup the IDs of the station credentials at the upgrade from release 0.6.0.",
        list[str],
    ),
    "set_awaited_nodes": Operation(
        "Name a backup's scoring-only nodes, or with null the cluster's. Waits for copies can end "
        "from then on.",
        list[HolderNode],
        list[HolderNode] | None,
    ),
    "list_copy_waits": Operation(
        "List the holders that each part type awaits after a restore or a recovery.",
        dict[str, CopyWait],
    ),
    "waive_copies": Operation(
        "Let parts pass without the awaited holders' copies, and return those holders.",
        CopyWait | None,
        WaiverRequest,
    ),
    "update_holder": Operation(
        "List a station as a holder that has presented its copies, and get the signed list.",
        HolderReply,
        HolderUpdate,
    ),
    "check_key_endorsement": Operation(
        "Present the key that a secret rotation has introduced. Return whether it is trusted.",
        bool,
        KeyEndorsement,
    ),
    "list_version_gaps": Operation(
        "List the periods of which a restore or a recovery may have lost uploads.", list[VersionGap]
    ),
}

PARAMETER_DESCRIPTIONS = {
    "version": "Exactly this version.",
    "channel": "latest is every version, and stable only the promoted ones.",
    "station_ids": "Separated by commas.",
    "reason": "For the audit log.",
    "min_version": "The client's floor: the highest version that it has seen.",
    "excluded_count": "The patch count, if the body ends with one int64 vector ID for each patch: "
    "a row that the patch ignores. The IDs are little-endian. With twice the patch count, each "
    "patch has two consecutive ones.",
    "with_upper_bounds": "A patch within threshold gets any row within it, and that row's "
    "distance.",
    "without_removed_rows": "Like with_upper_bounds, and ignore the removed rows that the node "
    "knows.",
    "revision": "The current revision, so that a delayed request cannot undo a later one.",
    "top_count": "Compute only this many of the largest distances.",
    "threshold": "Compute only the distances above it. The others are proved not to exceed it.",
    "extractor_id": "Required if the part type has one, and must equal it.",
    "part_type_id": "The request is refused if the name has another ID. Scores, uploads and heads "
    "require it once a name has been reused.",
    "has_later_decisions": "The restore has added decisions that the backup may lack.",
    "restored_id": "With is_restored, the part_type_id in the backup.",
    "sequence": "With part_type and station_id, the identity of the contribution.",
    "residual_radius": "Largest distance from a withheld patch to a sent vector or bank row; "
    "1e30 if it is unknown.",
    "skip_review": "Acknowledge without screening. Administrators only.",
    "receipt_signature": "The signature of an earlier receipt for these vectors, which a restore "
    "or a recovery has lost. If it is valid, the upload is not screened again.",
    "since": "Only what was acknowledged or recorded at this time or later.",
    "origins_bytes": "The size of an Origins object in JSON that follows the array in the body. "
    "With it, each row traces to its approval batch, and a batch can be withdrawn.",
    "after_vector_id": "The first_vector_id of the previous page's last record.",
}
ERROR_TYPES = (
    errors.InvalidInputError,
    errors.AuthenticationError,
    errors.NotFoundError,
    errors.ConflictError,
    uploads.IncompleteUploadError,
    errors.OverloadedError,
    errors.UnavailableError,
)


class DocumentBuilder:
    def __init__(self, parameter_descriptions: dict[str, str]) -> None:
        self._descriptions = parameter_descriptions
        self.schemas: dict[str, Any] = {}

    def create_schema(self, message_type: Any) -> dict[str, Any]:
        (schema,), components = msgspec.json.schema_components(
            [message_type],
            ref_template="#/components/schemas/{name}",
            # For NumPy arrays, in which NaN becomes null.
            schema_hook=lambda _: {"type": "array", "items": {"type": ["number", "null"]}},
        )
        self.schemas |= components
        return schema

    def create_content(self, body_types: Any) -> dict[str, Any]:
        content = {}
        for body_type in body_types if isinstance(body_types, tuple) else [body_types]:
            if isinstance(body_type, Content):
                content[body_type.media_type] = {"schema": {"description": body_type.description}}
            else:
                schema = self.create_schema(body_type)
                if JSON_TYPE in content:
                    schema = {"oneOf": [content[JSON_TYPE]["schema"], schema]}
                content[JSON_TYPE] = {"schema": schema}
        return content

    def create_parameters(self, path: str, query_type: Any) -> list[dict[str, Any]]:
        parameters = [
            {
                "name": name,
                "in": "path",
                "required": True,
                "schema": {"type": "integer" if name in ("version", "vector_id") else "string"},
            }
            for name in re.findall(r"\{(\w+)\}", path)
        ]
        for field in msgspec.structs.fields(query_type) if query_type else ():
            schema = self.create_schema(field.type)
            (schema,) = (s for s in schema.get("anyOf", [schema]) if s != {"type": "null"})
            if not field.required and field.default is not None:
                schema["default"] = field.default
            parameter = {"name": field.name, "in": "query", "required": field.required}
            if field.name in self._descriptions:
                parameter["description"] = self._descriptions[field.name]
            parameters.append({**parameter, "schema": schema})
        return parameters

    def create_operation(self, endpoint: Endpoint) -> dict[str, Any]:
        name = endpoint.handler.__name__
        operation = OPERATIONS[name]
        success = {"description": "Success.", "content": self.create_content(operation.response)}
        parameters = self.create_parameters(endpoint.path, operation.query)
        if operation.query in (evaluation.EvaluationQuery, audit.AuditQuery):
            builder = DocumentBuilder({"threshold": "Replaces the one of false_reject_rate."})
            parameters = builder.create_parameters(endpoint.path, operation.query)
        if name == "submit_contribution":
            parameters += self.create_parameters("", uploads.UploadQuery)
            parameters += [BATCH_IDS_PARAMETER, WAS_HELD_PARAMETER]
        if name == "score_bank":
            parameters += SCHEDULING_HEADERS
            success["headers"] = {
                VERSION_HEADER: {"required": True, "schema": {"type": "integer"}},
                DIGEST_HEADER: {"required": True, "schema": {"type": "string"}},
                EPOCH_HEADER: {"schema": {"type": "string"}},
                REMOVAL_REVISION_HEADER: {"schema": {"type": "integer"}},
                REMOVED_COUNT_HEADER: {"schema": {"type": "integer"}},
            }
        responses = {"200": success}
        if operation.response is None:
            responses = {"101": {"description": "Frames follow; see docs/internals/frames.md."}}
        result = {
            "operationId": name,
            "summary": operation.summary,
            "x-roles": sorted(endpoint.roles - NODES),
            "parameters": parameters,
            "responses": {**responses, "default": {"$ref": "#/components/responses/Error"}},
        }
        if operation.body is not None:
            body = self.create_request_body(endpoint.max_body_bytes, operation.body)
            result["requestBody"] = body | {"required": operation.is_body_required}
        return result

    def create_request_body(self, max_bytes: int, body_types: Any) -> dict[str, Any]:
        content = self.create_content(body_types)
        return {"description": f"At most {max_bytes} bytes.", "required": True, "content": content}


def create_components(builder: DocumentBuilder) -> dict[str, Any]:
    error_response = {
        "description": "\n".join(f"- {e.http_status} `{e.code}`: {e.__doc__}" for e in ERROR_TYPES),
        "content": builder.create_content(messages.ErrorResponse),
    }
    return {
        "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        "responses": {"Error": error_response},
        "schemas": dict(sorted(builder.schemas.items())),
    }


def add_integer_formats(document: dict[str, Any]) -> dict[str, Any]:
    """Code generators default to 32 bits, which version numbers and vector IDs can exceed."""

    def add_format(item: dict[str, Any]) -> dict[str, Any]:
        return {"format": "int64"} | item if item.get("type") == "integer" else item

    return dict(json.loads(json.dumps(document), object_hook=add_format))


def list_public_endpoints() -> list[Endpoint]:
    """Return all routes but those between nodes and the files of the console."""
    with tempfile.TemporaryDirectory() as path:
        directory = ClusterDirectory(path)
        directory.create_cluster(create_members([NodeSpec()], metadata="etcd"), "etcd")
        node = Node(read_node_config(directory.get_config_path("node-0")))
        return [e for e in list_endpoints(node) if e.path.startswith(("/v1/", "/metrics"))]


def create_document() -> dict[str, Any]:
    builder = DocumentBuilder(PARAMETER_DESCRIPTIONS)
    builder.create_schema(Origins)
    health = {
        "operationId": "get_health",
        "summary": "Succeed if this node is ready.",
        "security": [],
        "responses": {
            "200": {"description": "Success.", "content": builder.create_content(Health)},
            "default": {"$ref": "#/components/responses/Error"},
        },
    }
    paths: dict[str, Any] = {"/health": {"get": health}}
    for endpoint in list_public_endpoints():
        operations = paths.setdefault(endpoint.path, {})
        operations[endpoint.method.lower()] = builder.create_operation(endpoint)
    document = {
        "openapi": "3.1.0",
        "info": {
            "title": "refbank",
            "version": "1",
            "description": "Any node answers any request. x-roles lists the roles that may call "
            "an operation. Times are Unix seconds, and digests are BLAKE3 in hexadecimal. A .npy "
            "body has format 1.0 or 2.0, in any byte order and memory order. An excessive "
            "Content-Length is refused before the body is read, and before Expect: 100-continue "
            "is answered. The replica/ paths need a credential with may_replicate.",
        },
        "servers": [
            {
                "url": "{node_url}",
                "variables": {"node_url": {"default": f"https://localhost:{DEFAULT_PORT}"}},
            }
        ],
        "security": [{"token": []}],
        "paths": paths,
        "components": create_components(builder),
    }
    return add_integer_formats(document)


if __name__ == "__main__":
    OUTPUT_PATH.write_text(json.dumps(create_document(), indent=1) + "\n")
