"""Refuses an ONNX model whose bytes, and so whose `extractor_id`, do not determine its patches.

It reads the protobuf encoding itself, since neither nodes nor stations have the package `onnx`.
"""

from __future__ import annotations

from collections.abc import Iterator

from refbank.errors import InvalidInputError

# By message of onnx.proto and field number: the messages that can hold a node or a tensor.
_CHILD_MESSAGES = {
    "model": {7: "graph", 25: "function"},
    "graph": {1: "node", 5: "tensor", 15: "sparse_tensor"},
    "function": {7: "node", 11: "attribute"},
    "node": {5: "attribute"},
    "attribute": {5: "tensor", 6: "graph", 10: "tensor", 11: "graph"}
    | {22: "sparse_tensor", 23: "sparse_tensor"},
    "sparse_tensor": {1: "tensor", 2: "tensor"},
    "tensor": {},
}
_OPERATOR_FIELD, _DATA_LOCATION_FIELD, _EXTERNAL_LOCATION = ("node", 4), ("tensor", 14), 1
_RANDOM_OPERATORS = (
    *(b"Bernoulli", b"Multinomial"),
    *(b"RandomNormal", b"RandomNormalLike", b"RandomUniform", b"RandomUniformLike"),
)
_VARINT_TYPE, _BYTES_TYPE, _FIXED_BYTE_COUNTS = 0, 2, {1: 8, 5: 4}
_MAX_VARINT_BYTES = 10


def _read_varint(data: memoryview, offset: int) -> tuple[int, int]:
    """Return the value and the next offset, which is beyond the end if the value is malformed."""
    value = 0
    for index, byte in enumerate(data[offset : offset + _MAX_VARINT_BYTES]):
        value |= (byte & 0x7F) << (7 * index)
        if byte < 0x80:
            return value, offset + index + 1
    return 0, len(data) + 1


def _iterate_fields(data: memoryview) -> Iterator[tuple[int, int | memoryview]]:
    """Yield each field's number and value. It stops at malformed data, which no runtime loads."""
    offset = 0
    while offset < len(data):
        key, offset = _read_varint(data, offset)
        number, wire_type = divmod(key, 8)
        if number and wire_type in _FIXED_BYTE_COUNTS:
            offset += _FIXED_BYTE_COUNTS[wire_type]
        elif number and wire_type == _VARINT_TYPE:
            value, offset = _read_varint(data, offset)
            yield number, value
        elif number and wire_type == _BYTES_TYPE:
            byte_count, start = _read_varint(data, offset)
            yield number, data[start : (offset := start + byte_count)]
        else:
            return


def check_model(model: bytes | memoryview) -> None:
    pending = [("model", memoryview(model))]
    while pending:
        message, data = pending.pop()
        for number, value in _iterate_fields(data):
            if isinstance(value, int):
                if (message, number) == _DATA_LOCATION_FIELD and value == _EXTERNAL_LOCATION:
                    raise InvalidInputError(
                        "the extractor keeps weights in an external data file, which the cluster "
                        "does not store; create a part type from a model of one file. Pass "
                        "external_data=False to torch.onnx.export, or run "
                        "onnx.save(onnx.load('model.onnx'), 'whole.onnx')"
                    )
            elif (message, number) == _OPERATOR_FIELD and value in _RANDOM_OPERATORS:
                raise InvalidInputError(
                    f"the extractor is not deterministic: it has the operator "
                    f"{bytes(value).decode()}; export it without random steps, after model.eval()"
                )
            elif child := _CHILD_MESSAGES[message].get(number):
                pending.append((child, value))
