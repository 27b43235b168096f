"""Requests that are generated from the OpenAPI document never cause an internal error."""

import contextlib
import json
import resource
from urllib.parse import quote, urlencode

import psutil
import pytest
from hypothesis import given
from hypothesis import strategies as st

MAX_ALLOCATED_BYTES = 2**30
# These would change the cluster that the later examples need. `add_member` also dials a URL.
EXCLUDED_OPERATION_IDS = {"add_member", "remove_member", "begin_restore"}

INTEGERS = st.sampled_from([1, 2, 0, -1, 16, 299, 300, 2**31, 2**63 - 1, 2**63, 2**64, -(2**64)])
SCALARS = INTEGERS | st.sampled_from(["", "a", "0" * 64, "9" * 4500]) | st.floats() | st.text()
JSON_VALUES = INTEGERS | SCALARS | st.none() | st.lists(SCALARS, max_size=2)


@pytest.fixture(scope="module")
def limit_node_memory(shared_cluster, published_bank):
    for index in range(shared_cluster.node_count):
        process = psutil.Process(shared_cluster.get_process_id(index))
        with contextlib.suppress(AttributeError):  # Only Linux can limit another process.
            limit = process.memory_info().data + MAX_ALLOCATED_BYTES
            process.rlimit(resource.RLIMIT_DATA, (limit, limit))


@pytest.mark.usefixtures("limit_node_memory")
@given(data=st.data())
def test_no_request_causes_an_internal_error(
    openapi, send_request, published_bank, encode_npy, data
):
    operations = {
        operation["operationId"]: (method.upper(), path, operation)
        for path, by_method in openapi["paths"].items()
        for method, operation in by_method.items()
    }
    operation_id = data.draw(st.sampled_from(sorted(operations.keys() - EXCLUDED_OPERATION_IDS)))
    method, path, operation = operations[operation_id]
    valid_values = {
        "part_type": published_bank.name,
        "contribution_id": published_bank.receipt.contribution_id,
        "digest": published_bank.receipt.digest,
    }
    if operation_id == "retract_contribution":
        del valid_values["contribution_id"]
    parameters = {parameter["name"]: parameter for parameter in operation.get("parameters", [])}
    values = {name: valid_values.get(name, 1) for name, p in parameters.items() if p["required"]}
    if parameters:
        values |= data.draw(
            st.dictionaries(st.sampled_from(list(parameters)), INTEGERS | SCALARS, max_size=2)
        )
    path = path.format(**{name: quote(str(value), safe="") for name, value in values.items()})
    query = urlencode({name: v for name, v in values.items() if parameters[name]["in"] == "query"})

    content = operation.get("requestBody", {}).get("content", {})
    body = encode_npy(published_bank.rows[:3]) if content else None
    if "application/json" in content:
        schema_name = content["application/json"]["schema"].get("$ref", "").rpartition("/")[2]
        schema = openapi["components"]["schemas"].get(schema_name, {})
        required = dict.fromkeys(schema.get("required", ()), JSON_VALUES)
        optional = {
            name: JSON_VALUES for name in schema.get("properties", ()) if name not in required
        }
        body = json.dumps(
            data.draw(st.fixed_dictionaries(required, optional=optional) | JSON_VALUES)
        )

    response = send_request(
        method, f"{path}?{query}", body, index=data.draw(st.sampled_from([0, 3]))
    )
    assert response.status != 500 and b"internal error" not in response.body
