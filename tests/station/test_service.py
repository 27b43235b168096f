"""`refbank station serve`, as a process, against a running cluster."""

import contextlib
import http.client
import inspect
import json
import runpy
import shutil
import socket
import ssl
import subprocess
import sys
from pathlib import Path
from urllib.parse import urlencode

import jsonschema
import numpy as np
import openapi_spec_validator
import pytest

from refbank import Station, errors
from refbank.deployment.ports import PortReservations
from refbank.station.service.api import OPERATIONS
from refbank.station.service.config import provide_api_token, read_service_config
from refbank.station.service.sync_schedule import select_sync_delay
from refbank.testing import LocalCluster

ROOT_DIRECTORY = Path(__file__).parents[2]
OPENAPI = json.loads((ROOT_DIRECTORY / "src/refbank/station/service/openapi.json").read_text())
EXAMPLE_CONFIG = (ROOT_DIRECTORY / "deploy" / "station.toml").read_text()


class Service:
    """Checks each JSON response against the OpenAPI file."""

    def __init__(self, line, cluster, port):
        self.line, self.config_path, self.port = line, line.directory / "station.toml", port
        self.token_path = line.directory / "state" / "api-token"
        token = line.client.create_credential("station", "p01-s08").token
        client_config = f"endpoints = {json.dumps(cluster.endpoints)}\ntoken = '{token}'\n"
        (line.directory / "client.toml").write_text(client_config)
        self.create_connection = lambda: http.client.HTTPConnection("127.0.0.1", self.port)

    @contextlib.contextmanager
    def run_process(self, *lines):
        text = EXAMPLE_CONFIG.replace("door-panel", self.line.part_type)
        self.config_path.write_text("\n".join([text, f"port = {self.port}", *lines]))
        arguments = ["-m", "refbank", "station", "serve", "--config", self.config_path]
        with subprocess.Popen([sys.executable, *arguments]) as process:
            try:
                self.line.wait_until(lambda: process.poll() is not None or self._is_listening())
                yield process
            finally:
                process.terminate()
        assert process.returncode == 0

    def _is_listening(self):
        with socket.socket() as connection:
            return connection.connect_ex(("127.0.0.1", self.port)) == 0

    def send_request(self, method, path, body=None, headers=None):
        authorization = {"Authorization": f"Bearer {self.token_path.read_text().strip()}"}
        with contextlib.closing(self.create_connection()) as connection:
            connection.request(method, path, body, authorization | (headers or {}))
            response = connection.getresponse()
            return response.status, response.read()

    def call(self, path, body=None, *, status=200, method=None, headers=None, **query):
        operations = OPENAPI["paths"][path]
        method = method or next(iter(operations))
        path_values = {name: query.pop(name) for name in list(query) if f"{{{name}}}" in path}
        target = f"{path.format(**path_values)}?{urlencode(query)}"
        actual_status, content = self.send_request(method.upper(), target, body, headers)
        assert actual_status == status, content
        described = operations[method]["responses"].get(
            str(status), OPENAPI["components"]["responses"]["Error"]
        )["content"]
        if "application/json" not in described:
            return content
        schema = described["application/json"]["schema"] | {"components": OPENAPI["components"]}
        jsonschema.validate(json.loads(content), schema)
        return json.loads(content)


@pytest.fixture
def service(line, cluster):
    line.create_part_type(capacity=1000)
    with contextlib.closing(PortReservations()) as ports:
        yield Service(line, cluster, ports.choose_port())


@pytest.fixture
def calibrated_service(service, line, encode_npy):
    line.publish_vectors(line.sample_patches(500))
    with service.run_process():
        body = encode_npy(np.stack(line.sample_parts(19)))
        assert service.call("/v1/calibrate", body, false_reject_rate=0.05)["part_count"] == 19
        yield service


def test_openapi_file_is_valid_and_current(monkeypatch):
    openapi_spec_validator.validate(OPENAPI)
    monkeypatch.syspath_prepend(ROOT_DIRECTORY / "scripts")
    script = runpy.run_path(str(ROOT_DIRECTORY / "scripts" / "generate_station_openapi.py"))
    expected = json.loads(json.dumps(script["create_document"]()))
    assert expected == OPENAPI, "run scripts/generate_station_openapi.py"


def test_an_unlike_part_is_shared_once_it_is_confirmed(calibrated_service, line, encode_npy):
    call, path = calibrated_service.call, "/v1/batches/{batch_id}/confirm"
    batch_id = call("/v1/approve", encode_npy(line.sample_patches(20, offset=1)))["batch_id"]
    assert call("/v1/state")["unconfirmed_batch_ids"] == [batch_id]
    call(path, batch_id=batch_id + 1, status=404)
    call(path, batch_id=batch_id)
    assert call("/v1/state")["unconfirmed_batch_ids"] == []


def test_known_defects_are_added_overridden_and_removed(calibrated_service, line, encode_npy):
    call, path = calibrated_service.call, "/v1/known-defects/{defect_id}"
    call(path, encode_npy(line.export_bank()[:20]), defect_id="none", status=400)
    call(path, encode_npy(defect := line.sample_patches(20, offset=1)), defect_id="dent")
    (registered,) = line.client.list_registered_defects(line.part_type)
    line.client.dismiss_defect(line.part_type, registered.station_id, "dent", reason="no gate")
    line.publish_vectors(defect)
    line.wait_until(lambda: call("/v1/inspect", encode_npy(defect))["outcome"] != "fail")
    assert call("/v1/state")["blocking_defect_ids"] == ["dent"]
    call(path + "/override", defect_id="dent")
    assert call("/v1/state")["blocking_defect_ids"] == []
    call(path, method="delete", defect_id="dent")
    call(path, method="delete", defect_id="dent", status=404)


def test_an_approval_is_traced_and_withdrawn(calibrated_service, line, encode_npy):
    call, part = calibrated_service.call, line.sample_patches(1, offset=1)
    call("/v1/approve", encode_npy(part), image_url="javascript:alert(1)", status=400)
    url = "https://images.plant-1.example/Größe%201.png?a=1&b=2"
    batch_id = call("/v1/approve", encode_npy(part), part_id="A-1", image_url=url)["batch_id"]
    (receipt,) = call("/v1/sync")["receipts"]
    line.wait_until(lambda: line.compute_distances(part)[0] == 0)
    (vector_id,) = line.client.score_patches(
        line.part_type, part, version=line.get_head().version
    ).vector_ids
    origin = line.client.trace_vector(line.part_type, vector_id).origin
    assert (origin.part_id, origin.image_url) == ("A-1", url)
    result = call("/v1/batches/{batch_id}/withdraw", batch_id=batch_id, reason="a scratch")
    assert result == {"contribution_ids": [receipt["contribution_id"]]}
    assert call("/v1/state")["withdrawn_batch_ids"] == [batch_id]


def test_verdicts_are_exact_in_each_encoding(calibrated_service, line, encode_npy):
    call, part = calibrated_service.call, line.sample_patches(20)
    part[7, 2] = 5
    expected = line.compute_distances(part)
    for body, query in (
        (encode_npy(part), {}),
        (part.tobytes(), {"shape": "20,8"}),
        (part.astype(np.float64).tobytes(), {"shape": "4,5,8", "dtype": "float64"}),
    ):
        verdict = call("/v1/inspect", body, **query, include_distances="true", part_id="A 1/ü")
        assert verdict["outcome"] == "fail"
        np.testing.assert_allclose(verdict["distances"], expected, rtol=1e-6)
    assert call("/v1/inspect", encode_npy(part))["distances"] is None
    sparse = call("/v1/inspect", encode_npy(part), top_count=1, include_distances="true")
    assert sparse["distances"].count(None) == 19
    bounded = call("/v1/inspect", encode_npy(part), exact_above_share=1, include_distances="true")
    assert bounded["is_upper_bound"] == [d <= bounded["threshold"] for d in expected]
    assert bounded["score"] == verdict["score"]
    records = call("/v1/verdicts", part_id="A 1/ü")
    assert [record["worst_patch_index"] for record in records] == [7, 7, 7]
    assert call("/v1/verdicts", part_id="A 1/ü", outcome="pass") == []
    with contextlib.closing(calibrated_service.create_connection()) as connection:
        headers = {"Authorization": f"Bearer {calibrated_service.token_path.read_text().strip()}"}
        connection.request("GET", "/v1/verdicts?outcome=fail&limit=4&format=csv", None, headers)
        response = connection.getresponse()
        assert response.read().count(b'"fail"') == 4
    cursor = response.headers["Refbank-Next-Cursor"]
    assert call("/v1/verdicts", outcome="fail", cursor=cursor) == records[1:]
    metrics = call("/metrics").decode()
    assert 'refbank_line_verdicts_total{outcome="fail"} 6.0' in metrics
    assert "refbank_line_floor_version 1.0" in metrics

    for body, query, reason in (
        (part.tobytes(), {}, "add a parameter such as shape"),
        (part.astype(np.float64).tobytes(), {"shape": "20,8"}, "has 1280 bytes"),
        (encode_npy(part), {"shape": "24,8"}, "omit shape"),
        (encode_npy(part)[:-4], {}, "truncated"),
        (b"", {}, "not a .npy"),
    ):
        verdict = call("/v1/inspect", body, **query, part_id="malformed")
        assert verdict["outcome"] == "not_inspected" and reason in verdict["reason"]
    assert len(call("/v1/verdicts", part_id="malformed")) == 5
    assert "partid" in call("/v1/inspect", encode_npy(part), partid="1", status=400)["message"]


def test_calibration_moves_to_a_replacement_pc(calibrated_service, line):
    service, path = calibrated_service, line.directory / "saved.zip"
    calibration = service.call("/v1/state")["calibration"]
    content = service.call("/v1/calibration", method="get")
    assert service.call("/v1/calibration", content, method="put") == calibration
    service.call("/v1/calibration", content[:-30], method="put", status=400)

    def run_command(*arguments):
        command = [sys.executable, "-m", "refbank", "station", *arguments, path, "--json"]
        return json.loads(subprocess.check_output(command, cwd=line.directory))

    assert run_command("export-calibration") == calibration  # while the service runs
    text = service.config_path.read_text().replace('"state"', '"replacement"')
    service.config_path.write_text(text)
    assert run_command("import-calibration") == calibration


def test_refused_requests_change_nothing(service, line, encode_npy):
    body = encode_npy(line.sample_patches(20))
    with service.run_process():
        assert service.token_path.stat().st_mode & 0o077 == 0
        cluster_token = line.client.create_credential("station", "p01-s08").token
        for operation in OPERATIONS:
            path = operation.path.replace("{", "").replace("}", "")
            for value in ("", "Bearer ", "Bearer ü", f"Bearer {cluster_token}"):
                headers = {"Authorization": value}
                assert service.send_request(operation.method, path, body, headers)[0] == 401
        assert service.send_request("GET", "/v1/inspect")[0] == 404
        too_large = {"Content-Length": str(2**40)}
        for path in ("/v1/approve", "/v1/calibrate"):
            assert "limit" in service.call(path, headers=too_large, status=400)["message"]
            service.call(path, b"", status=400)
            service.call(path, encode_npy(np.ones((3, 20, 7))), status=400)
        assert "part_count" in service.call("/v1/calibrate", body, status=400)["message"]
        form = {"Content-Type": "multipart/form-data; boundary=b"}
        service.call("/v1/calibrate", body, headers=form, status=400)
        service.call("/v1/ready", status=503)
        assert service.call("/v1/state")["patch_count"] == 0


def test_service_syncs_by_itself_and_keeps_its_state(service, line):
    patches = line.sample_patches(50)
    with service.run_process():
        replies = [service.call("/v1/approve", patches.tobytes(), shape="50,8") for _ in range(2)]
        assert replies[1] == {"batch_id": replies[0]["batch_id"]}
        token = service.token_path.read_text()
    with service.run_process("sync_interval_seconds = 1", "scoring = 'cluster'"):
        service.call("/v1/ready", timeout_seconds=120)
        assert service.call("/v1/state")["scoring_reason"] == "scoring='cluster'"
    assert service.token_path.read_text() == token
    assert line.compute_distances(patches).max() == 0


def test_service_follows_stable_unless_its_file_names_latest(service, line, encode_npy):
    stable_version = line.publish_vectors(line.sample_patches(500))
    line.client.set_promotion_policy(line.part_type, "manual")
    head_version = line.publish_vectors(line.sample_patches(20))
    parts = np.stack(line.sample_parts(19))
    for setting, version in (("", stable_version), ("channel = 'latest'", head_version)):
        with service.run_process(setting):
            service.call("/v1/calibrate", encode_npy(parts), false_reject_rate=0.05)
            assert service.call("/v1/inspect", encode_npy(parts[0]))["version"] == version


def test_service_copies_its_first_calibration(cluster, service, line):
    token = line.client.create_credential("station", "p01-s08", may_replicate=True).token
    client_config = f"endpoints = {json.dumps(cluster.endpoints)}\ntoken = '{token}'\n"
    (line.directory / "client.toml").write_text(client_config)
    line.publish_vectors(line.sample_patches(500))
    with line.open_station("p01-s07") as source:
        threshold = source.calibrate_threshold(line.sample_parts(19), 0.05).threshold
        source.share_calibration()
    with service.run_process("calibration_source = 'p01-s07'", "sync_interval_seconds = 1"):
        calibration = line.wait_until(lambda: service.call("/v1/state")["calibration"])
        assert calibration["threshold"] == threshold
        service.call("/v1/calibration/share")
        service.call("/v1/calibration/copy", station_id="p01-s07", status=409)


def test_service_uses_tls_with_a_certificate(service, line):
    bundle = LocalCluster(line.directory / "unstarted", 1, tls=True)
    directory = bundle.get_config_path(0).parent
    context = ssl.create_default_context(cafile=bundle.ca_certificate)
    service.create_connection = lambda: http.client.HTTPSConnection(
        "127.0.0.1", service.port, context=context
    )
    with service.run_process(
        f"certificate = '{directory / 'node.crt'}'", f"private_key = '{directory / 'node.key'}'"
    ):
        assert service.call("/v1/state")["patch_count"] == 0
    bundle.close()


@pytest.mark.skipif(not (shutil.which("curl") and shutil.which("jq")), reason="needs curl and jq")
def test_curl_example_and_explanation(service, line):
    directory = line.directory
    approved = line.sample_parts(25)
    for name, parts in (("approved", approved), ("normal parts", line.sample_parts(99))):
        (directory / name).mkdir()
        for index, part in enumerate(parts):
            np.save(directory / name / f"{index}.npy", part)
    np.save(directory / "part.npy", approved[3] + np.float32(1e-4))
    script = ROOT_DIRECTORY / "examples" / "station-service.sh"
    arguments = [service.token_path, "approved", "normal parts", "part.npy", "A&1 #2"]
    with service.run_process():
        result = subprocess.run(
            [script, f"http://127.0.0.1:{service.port}", *arguments],
            cwd=directory,
            capture_output=True,
            text=True,
        )
        assert result.returncode == 0, result.stderr + result.stdout
        assert service.call("/v1/verdicts")[0]["score"] == json.loads(result.stdout)["score"]
        command = [sys.executable, "-m", "refbank", "station", "explain", "A&1 #2"]
        text = subprocess.check_output(command, cwd=directory, text=True)
    assert text.startswith("The part passed") and "p01-s08" in text


def test_api_offers_every_method_of_station():
    names = {name for name in vars(Station) if not name.startswith("_")} - {"close"}
    assert names <= {operation.handler.__name__ for operation in OPERATIONS}


def test_file_offers_every_option_of_station(tmp_path):
    (path := tmp_path / "station.toml").write_text(EXAMPLE_CONFIG + "thread_count = 2\n")
    config = read_service_config(path)
    expected = {name: p.default for name, p in inspect.signature(Station).parameters.items()}
    for name in ("client", "part_type", "station_id", "state_directory", "clock"):
        del expected[name]
    assert config.get_station_options() == expected | {"thread_count": 2}
    assert config.state_directory == tmp_path / "state"


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("listen_host = '0.0.0.0'", "unencrypted"),
        ("listen_host = ''", "unencrypted"),
        ("certificate = 'a.crt'", "together"),
        ("sync_interval = 5", "sync_interval"),
        ("sync_interval_seconds = nan", "sync_interval_seconds"),
        ("scoring = 'replica'", "scoring"),
        ("channel = 'beta'", "channel"),
    ],
)
def test_invalid_setting_is_named(tmp_path, text, message):
    (path := tmp_path / "station.toml").write_text(EXAMPLE_CONFIG + text)
    with pytest.raises(errors.InvalidInputError, match=message):
        read_service_config(path)


@pytest.mark.parametrize("content", [b"", b"\n", b"short\n", ("x" * 20).encode("utf-16")])
def test_weak_token_is_refused(tmp_path, content):
    (tmp_path / "token").write_bytes(content)
    with pytest.raises(errors.InvalidInputError, match="token_file"):
        provide_api_token(tmp_path / "token")


def test_sync_comes_early_after_a_start_or_a_failure():
    delays = [select_sync_delay(3600, result, 0.5) for result in (None, False, True)]
    assert delays == pytest.approx([30, 300, 3600])


def test_a_malformed_header_of_a_multipart_field_is_invalid_input(service):
    body = b"--b\r\nno colon\r\n\r\ndata\r\n--b--\r\n"
    headers = {"Content-Type": "multipart/form-data; boundary=b"}
    with service.run_process():
        service.call("/v1/calibrate", body, status=400, headers=headers)


def test_a_start_deletes_the_exports_that_a_crash_has_left(service):
    directory = service.token_path.parent
    for name in ("export-a/tmp1.partial", "export-b/calibration.zip", "export-c/notes.txt"):
        (directory / name).parent.mkdir(parents=True)
        (directory / name).touch()
    with service.run_process():
        assert [path.name for path in directory.glob("export-*")] == ["export-c"]


@pytest.mark.parametrize("is_main_deleted", [False, True])
def test_a_deleted_part_type_stops_no_other_line(service, line, is_main_deleted):
    other_name = f"{line.part_type}-other"
    line.client.create_part_type(other_name, dimension=8, capacity=1000)
    names = [other_name, line.part_type]
    deleted_name, kept_name = reversed(names) if is_main_deleted else names
    line.client.delete_part_type(deleted_name)
    with service.run_process(f'other_part_types = ["{other_name}"]'):
        assert service.call("/v1/state", part_type=kept_name)["patch_count"] == 0
        error = service.call("/v1/state", part_type=deleted_name, status=404)
        assert deleted_name in error["message"]
        service.call("/v1/state", status=400)  # The remaining part type is no default.
