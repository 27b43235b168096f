import json
import os
import runpy
import shutil
import subprocess
from pathlib import Path
from urllib.parse import urlencode

import jsonschema
import numpy as np
import openapi_spec_validator
import pytest

from refbank import errors
from refbank.protocol.extractors import compute_extractor_id
from refbank.protocol.uploads import compute_upload_id
from refbank.storage.packs import encode_pack_header
from refbank.testing import LocalCluster, NodeSpec
from refbank.testing.waiting import wait_until

ROOT_DIRECTORY = Path(__file__).parents[2]


class ApiCaller:
    """Builds requests from the OpenAPI document alone, and checks each answer against it."""

    def __init__(self, openapi, send_request):
        self._components, self._send_request = openapi["components"], send_request
        self.operations = {
            operation["operationId"]: (method.upper(), path, operation)
            for path, operations in openapi["paths"].items()
            for method, operation in operations.items()
        }
        self.succeeded_ids = set()

    def _validate(self, value, schema):
        jsonschema.validate(value, {**schema, "components": self._components})

    def call_operation(self, operation_id, body=None, *, expected_status=200, **arguments):
        method, path, operation = self.operations[operation_id]
        parameters = {parameter["name"]: parameter for parameter in operation.get("parameters", [])}
        assert all(name in arguments for name, p in parameters.items() if p["required"])
        for name, value in arguments.items():
            self._validate(value, parameters[name]["schema"])
        assert (body is not None) == ("requestBody" in operation)
        if body is not None and not isinstance(body, bytes):
            self._validate(body, operation["requestBody"]["content"]["application/json"]["schema"])
            body = json.dumps(body)
        query = {name: v for name, v in arguments.items() if parameters[name]["in"] == "query"}

        def find_final_response():
            """On a loaded machine, a node can miss heartbeats and then answer 503."""
            url = f"{path.format(**arguments)}?{urlencode(query)}"
            response = self._send_request(method, url, body)
            if response.status not in (429, 503):
                return response
            print(operation_id, response.body)
            content = self._components["responses"]["Error"]["content"]
            self._validate(response.decode_json(), content["application/json"]["schema"])
            return None

        response = wait_until(find_final_response)
        assert response.status == expected_status, (operation_id, response.body)

        described = self._components["responses"]["Error"]
        if response.status == 200:
            described = operation["responses"]["200"]
            self.succeeded_ids.add(operation_id)
        optional_names = {"Refbank-Removal-Revision", "Refbank-Removed-Count"}  # after a removal
        assert all(
            n in response.headers for n in described.get("headers", {}).keys() - optional_names
        )
        media_type = response.headers.get_content_type()
        schema = described["content"][media_type]["schema"]
        if media_type != "application/json":
            return response.body
        self._validate(response.decode_json(), schema)
        return response.decode_json()


def test_file_is_valid_and_matches_the_routes(openapi):
    openapi_spec_validator.validate(openapi)
    script = runpy.run_path(str(ROOT_DIRECTORY / "scripts" / "generate_openapi.py"))
    expected = json.loads(json.dumps(script["create_document"]()))
    assert openapi == expected, "run scripts/generate_openapi.py"


def test_every_operation_answers_as_described(
    openapi, send_request, shared_cluster, admin_client, create_rows, encode_npy
):
    api = ApiCaller(openapi, send_request)
    call, door, body = api.call_operation, {"part_type": "door"}, encode_npy(create_rows(50, 0))
    # Without the Upgrade header; tests/server/test_frames.py covers the upgraded connection.
    call("score_shards", expected_status=400)
    del api.operations["score_shards"]
    for operation_id, (method, path, _) in api.operations.items():
        if method == "GET" and "{" not in path:
            call(operation_id)
    call("get_part_type", **door, expected_status=404)
    call("create_part_type", {"dimension": 16, "capacity": 20}, **door)
    revision = call("get_part_type_revision", **door)
    call("configure_part_type", {"replica_count": 4}, **door)
    call("retire_part_type", **door, revision=revision, expected_status=409)
    for sequence in (1, 2):
        rows = encode_npy(create_rows(50, sequence))
        receipt = call("submit_contribution", rows, **door, station_id="s1", sequence=sequence)
        contribution = {**door, "contribution_id": receipt["contribution_id"]}
        while not call("get_contribution", **contribution, wait_until="published")["version"]:
            pass
    call("submit_contribution", body, **door, station_id="s1", sequence=1, expected_status=409)
    call("stage_piece", body[:100], **door, upload_id=compute_upload_id([body]), offset=0)
    call("check_admission", **door, row_count=10)
    call("list_pending_contributions", **door)
    call("get_pending_removals", **door)
    call("get_merge_progress", **door)
    assert call("rank_novel_contributions", **door, limit=1)["contributions"]
    with pytest.raises(errors.HeldForReviewError) as held:
        admin_client.submit_contribution(
            "door", 1000 * create_rows(100, 3), station_id="s2", sequence=1
        )
    rejected = {**door, "contribution_id": held.value.contribution_id}
    assert len(call("list_held_contributions", **door)) == 1
    call("reject_contribution", {}, **rejected)
    assert call("get_contribution", **rejected, expected_status=404)["review"]
    call("approve_contribution", **contribution)
    call("list_near_copies", **door)
    call("add_evaluation_part", body, **door, part_id="A 1", label="good")
    assert call("evaluate_version", **door, baseline_version=1)["baseline"]["version"] == 1
    assert len(call("list_evaluation_parts", **door)) == 1
    call("remove_evaluation_part", **door, part_id="A 1", reason="blurred")
    thresholds, defect = {"threshold": 1, "threshold_cap": 2}, {"defect_id": "crack", **door}
    call("renew_defect_threshold", thresholds, **door, station_id="s1")
    call("register_defect", body, **defect, station_id="s1")
    call("dismiss_defect", {"reason": "test"}, **defect, station_id="s1")
    assert call("list_registered_defects", **door)[0]["dismissal_reason"] == "test"
    call("unregister_defect", **defect, station_id="s1")
    entry = {"entry_id": "0" * 32, "created_at": 1, "action": "override", "description": "crack"}
    call("add_station_entries", [entry], **door, station_id="s1")
    assert len(call("list_audit_entries", **door, action="override")) == 1
    call("add_cluster_records", call("list_cluster_records"))
    call("keep_near_copies", {"vector_ids": []}, **contribution, reason="normal")
    for operation_id in ("get_part_type", "get_route", "get_head", "list_stations"):
        call(operation_id, **door)
    for operation_id in (
        "get_manifest",
        "get_router",
        "list_contributions",
        "export_vectors",
        "export_vector_ids",
    ):
        call(operation_id, **door, version=2)
    call("list_removed_ids", **door, version=2, after_version=1)
    call("trace_vector", **door, vector_id=60)
    rows = call("find_approval", **door, vector_id=60)["contributions"]
    assert call("withdraw_rows", {"reason": "test", "contributions": rows}, **door)[
        "contribution_ids"
    ]
    call("score_bank", body, **door, min_version=2)
    call("score_bank", body, **door, format="json", top_count=3)
    call("read_blob", **door, digest=call("list_manifests", **door, limit=1)[0]["ledger"])
    call("retract_contribution", {"reason": "test"}, **contribution)
    message = {"reason": "test", "contribution_ids": [contribution["contribution_id"]]}
    assert len(call("retract_contributions", message, **door)) == 1
    call("retract_selection", {"station_pattern": "absent", "reason": "test"}, **door)
    assert call("list_packs", **door) == []
    call("set_promotion_policy", {"policy": "manual"}, **door)
    scope = call("preview_revert", **door, to_version=1)["scope"]
    version = call("revert_part_type", {"scope": scope, "reason": "test"}, **door)["version"]
    version = max(version, call("get_channel", **door, channel="stable")["version"])
    assert call("check_gate", **door, version=version)["defects"] == []
    call("promote_version", {"version": version, "reason": "test"}, **door)
    call("set_promotion_policy", {"policy": "auto"}, **door)
    call("list_station_changes", **door, station_id="s1", after_version=1)
    call("export_retracted_vectors", **contribution, offset=10)
    call("export_withdrawn_vectors", **contribution)
    assert call("list_approvals", **contribution) == []
    (upload,) = call("list_station_reviews", **door, station_id="s2")["uploads"]
    assert upload["review"]["rejection"]
    call("record_withdrawn_approval", {"batch_id": 1}, **door, station_id="s1")
    call("cancel_sequence", {"sequence": 3}, **door, station_id="s1")
    call("submit_contribution", body, **door, station_id="s1", sequence=3, expected_status=409)
    call("send_station_report", {"session_id": "a1", "version": 2}, **door, station_id="s1")
    call("relay_station_report", {"session_id": "a1", "version": 2}, **door, station_id="s1")
    call("list_station_reports", **door)
    call("share_calibration", b"export", **door, station_id="s1")
    digest = call("get_calibration_digest", **door, station_id="s1")
    assert call("read_calibration", **door, station_id="s1", digest=digest) == b"export"
    call("unshare_calibration", **door, station_id="s1")
    assert call("count_verdicts", **door, group_by="hour,site")["rows"] == []
    call("send_station_report", {"session_id": "a1", "release": "1"}, **door, station_id="s1")
    query = door | {
        "query_id": call("create_verdict_query", {}, **door, request_id="1")["query_id"]
    }
    answer = {"answer_id": "1", "index": 0, "is_last": True, "verdicts": []}
    call("add_answer_page", answer, **query, station_id="s1")
    (page,) = call("read_verdict_query", **query)["pages"]
    assert page == answer | {"extent": page["extent"]}
    call("delete_verdict_query", **query)
    assert (
        call("check_signed_head", call("get_signed_head", **door), **door)["outcome"] == "present"
    )
    version = admin_client.wait_until_retracted("door", contribution["contribution_id"], 300)
    page = call("get_signed_removals", **door, after_version=0, max_version=version)
    assert call("check_signed_removals", page["signed"], **door)["outcome"] == "present"
    call("get_status")
    assert call("get_own_credential")["role"] == "admin"
    for operation_id in ("restore_orphans", "discard_orphans"):
        assert call(operation_id, {"contribution_ids": ["none"]}, **door) == []

    issued = call("create_credential", {"role": "reader", "subject": "engineer"})
    enrollment = {"credential_id": issued["credential"]["credential_id"]}
    call("add_enrollment", enrollment | {"encrypted_bundle": "A" * 16}, enrollment_id="0" * 64)
    call("revoke_credential", credential_id=issued["credential"]["credential_id"])
    call("list_credentials")
    index = shared_cluster.add_node_bundle(NodeSpec(storage=False))
    member = shared_cluster.members[index]
    message = {"node_id": member.node_id, "url": member.url, "group": None, "voting": False}
    call("add_member", message, node_id=member.node_id, revision=call("get_members_revision"))
    call("remove_member", node_id=member.node_id)

    call("wait_for_removed_rows", **door)
    assert call("check_outage", {"station_id": "s1"}, **door)["can_serve_head"]
    call("send_replica_blob", **door, digest=call("wait_for_head", **door)["digest"])
    call("create_part_type", {"dimension": 16}, part_type="hood")
    call("resize_part_type", {"capacity": 30}, part_type="hood")
    move = call("move_part_type", {"group": "main"}, part_type="hood")
    assert call("get_move", part_type="hood") == move
    call("retire_part_type", part_type="hood")
    call("reactivate_part_type", part_type="hood")
    tombstone = call("delete_part_type", part_type="hood", part_type_id="hood")
    assert call("list_deleted_part_types") == [call("restore_tombstone", tombstone)]

    heartbeat, follower = {"location": "nas"}, {"follower_id": "f1"}
    call("register_follower", heartbeat, **follower)
    call("get_backup_changes", **follower)
    call("unregister_follower", **follower)
    call("confirm_backup", {"position": call("begin_backup"), "subject": "door"})
    assert call("wait_until_backed_up", **door) == {"is_backed_up": None}
    assert "door" in call("list_head_digests")
    assert "absent" not in call("list_unversioned_names")
    assert call("get_subject_state", subject="hood")["part_type"] is None

    call("begin_restore")
    call("restore_withdrawal", {"reason": "test", "contributions": rows}, **door)
    call("retract_contribution", {"reason": "test"}, **door, contribution_id="0" * 32)
    assert len(call("list_unmatched_retractions", **door)) == 1
    recorded = call("list_removals", **door)["removals"]
    assert {item["kind"] for item in recorded} == {"retraction", "withdrawal", "rejection"}
    call("add_removals", recorded, **door)
    uploads = call("list_uploads", **door)["uploads"]
    entry = json.dumps(uploads[0]).encode()
    call("restore_upload", entry, entry_bytes=len(entry), **door)
    call("store_record_blob", b"patches", **door)
    call("add_records", call("list_records", **door)["records"], **door)
    imaged = {"dimension": 16, "extractor_id": compute_extractor_id(b"model")}
    call("create_part_type", imaged, part_type="imaged")
    call("read_extractor", expected_status=404, part_type="imaged")
    call("store_extractor", b"model", part_type="imaged")
    assert call("read_extractor", part_type="imaged") == b"model"
    call("restore_receipt_key", public_key=call("list_receipt_keys")[0])
    call("restore_credential", issued["credential"])
    call("create_part_type", {"dimension": 16}, part_type="restored")
    digest = call("store_blob", b"page", part_type="restored")
    assert call("find_missing_blobs", [digest], part_type="restored") == []
    call("join_blobs", [digest, digest], part_type="restored")
    pack = call("store_blob", encode_pack_header({digest: 4}) + b"page", part_type="restored")
    call("restore_pack", part_type="restored", digest=pack)
    call("restore_head", {}, **door, digest=admin_client.get_manifest("door", 2).digest)
    call("unite_channel", {}, **door)
    call("resume_promotions", 1, **door)
    assert call("list_legacy_credential_ids") == []
    call("set_awaited_nodes", call("list_holder_nodes"))
    assert not call("check_key_endorsement", {"public_key": "0" * 64, "signature": ""}, **door)
    assert call("list_copy_waits") == {}
    assert call("waive_copies", {"reason": "scrapped"}, **door) is None
    assert call("list_version_gaps", **door) == []
    head = json.loads(call("get_signed_head", **door)["statement"])
    update = {"epoch_id": f"{head['cluster']['cluster_id']}/{head['epoch']}"}
    assert "s1" in call("update_holder", update, **door, station_id="s1")["signed"]["statement"]
    call("record_ancestors", [{"cluster_id": admin_client.get_cluster_identity().cluster_id}])
    assert api.succeeded_ids == api.operations.keys()


@pytest.mark.skipif(not (shutil.which("curl") and shutil.which("jq")), reason="needs curl and jq")
def test_curl_station_over_tls(tmp_path, create_rows):
    summary, part = create_rows(100, 0), create_rows(20, 1)
    np.save(tmp_path / "summary.npy", summary)
    np.save(tmp_path / "part.npy", part)
    with LocalCluster(tmp_path / "cluster", 1, tls=True) as cluster:
        client = cluster.create_client()
        client.create_part_type("door", 16)
        environment = os.environ | {
            "REFBANK_TOKEN": client.create_credential("station", "s1").token,
            "CURL_CA_BUNDLE": str(cluster.ca_certificate),
            "no_proxy": "*",
        }

        def run_station(station_id):
            script = ROOT_DIRECTORY / "examples" / "station.sh"
            arguments = [cluster.endpoints[0], "door", station_id, "1", "summary.npy", "part.npy"]
            return subprocess.run(
                [script, *arguments], cwd=tmp_path, env=environment, capture_output=True, text=True
            )

        results, refused = [run_station("s1") for _ in range(2)], run_station("s2")
    score = np.linalg.norm(part[:, None].astype(float) - summary, axis=2).min(axis=1).max()
    for result in results:
        assert result.returncode == 0, result.stderr
        assert json.loads(result.stdout) == {"version": 1, "score": pytest.approx(score, rel=1e-6)}
    assert refused.returncode != 0 and "may not contribute" in refused.stderr
