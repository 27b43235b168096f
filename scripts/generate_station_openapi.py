"""Writes src/refbank/station/service/openapi.json. Run it after changing a Station's results."""

import json
import typing
from pathlib import Path
from typing import Any

from aiohttp import web
from generate_openapi import Content, DocumentBuilder, add_integer_formats, create_components

from refbank.station.audit.records import VerdictRecord
from refbank.station.service.api import CURSOR_HEADER, MAX_BODY_BYTES, OPERATIONS, Operation
from refbank.station.service.application import HEALTH_PATH
from refbank.station.service.bodies import MAX_SPOOLED_BYTES, MULTIPART_TYPE
from refbank.station.service.config import DEFAULT_PORT
from refbank.station.service.messages import AuditQuery

OUTPUT_PATH = Path(__file__).parents[1] / "src/refbank/station/service/openapi.json"
ENCODING = "a .npy array, or raw floats with the parameter shape"
EXPORT = Content("A calibration export.", "application/zip")
BODIES = {
    "patches": (
        MAX_BODY_BYTES,
        Content(f"One image, or its patches, (N, C) or (H, W, C): {ENCODING}."),
    ),
    "export": (MAX_SPOOLED_BYTES, EXPORT),
    "parts": (
        MAX_SPOOLED_BYTES,
        (
            Content(f"One array whose first axis counts the parts: {ENCODING}."),
            Content(f"One field for each part: an image, {ENCODING}.", MULTIPART_TYPE),
        ),
    ),
}
PARAMETER_DESCRIPTIONS = {
    "shape": "Of a body of raw little-endian floats in row-major order, such as 28,28,256.",
    "dtype": "Of a body of raw floats.",
    "part_id": "The part's ID in the audit trail.",
    "image_url": "An http or https link to the part's image, which reviewers can open.",
    "until": "Exclusive.",
    "cursor": f"The previous page's header {CURSOR_HEADER}, which the last page lacks.",
    "top_count": "Compute only this many of the largest distances. The outcome is the same.",
    "above_threshold_only": "Compute only the distances above the threshold. The outcome is the "
    "same, and a part that passes has the score null.",
    "exact_above_share": "Compute exactly only the score and the distances above this share of the "
    "threshold, such as 0.7. is_upper_bound flags the others. The outcome is the same.",
    "include_distances": "Return distances, vector_ids and is_upper_bound; otherwise null.",
    "include_heat_map": "For an image, return heat_map: a PNG with the distances laid over it.",
}
PART_TYPE_PARAMETER = {
    "name": "part_type",
    "in": "query",
    "description": "Required if the service has other_part_types.",
    "schema": {"type": "string"},
}
HEALTH_OPERATION = {
    "operationId": "confirm_health",
    "summary": "Succeed while the service answers.",
    "security": [],
    "responses": {"200": {"description": "Success."}},
}


def create_operation(builder: DocumentBuilder, operation: Operation) -> dict[str, Any]:
    types = typing.get_type_hints(operation.handler)
    response = types["return"]
    if types["query"] is AuditQuery:
        response = (list[VerdictRecord], Content("With format=csv.", "text/csv"))
    elif response is web.Response:
        response = Content("Prometheus text.", "text/plain")
    elif response is web.StreamResponse:
        response = EXPORT
    parameters = builder.create_parameters("", types["query"])
    for parameter in parameters:
        if f"{{{parameter['name']}}}" in operation.path:
            parameter["in"] = "path"
    parameters.append(PART_TYPE_PARAMETER)
    result = {
        "operationId": operation.handler.__name__,
        "summary": operation.handler.__doc__,
        "parameters": parameters,
        "responses": {
            "200": {"description": "Success.", "content": builder.create_content(response)},
            "default": {"$ref": "#/components/responses/Error"},
        },
    }
    if operation.body is not None:
        result["requestBody"] = builder.create_request_body(*BODIES[operation.body])
    return result


def create_document() -> dict[str, Any]:
    builder, paths = DocumentBuilder(PARAMETER_DESCRIPTIONS), {}
    for operation in OPERATIONS:
        item = paths.setdefault(operation.path, {})
        item[operation.method.lower()] = create_operation(builder, operation)
    paths[HEALTH_PATH] = {"get": HEALTH_OPERATION}
    document = {
        "openapi": "3.1.0",
        "info": {
            "title": "refbank station",
            "version": "1",
            "description": "The API of `refbank station serve`. Times are Unix seconds.",
        },
        "servers": [{"url": f"http://127.0.0.1:{DEFAULT_PORT}"}],
        "security": [{"token": []}],
        "paths": paths,
        "components": create_components(builder),
    }
    return add_integer_formats(document)


if __name__ == "__main__":
    OUTPUT_PATH.write_text(json.dumps(create_document(), indent=1) + "\n")
