import json
from importlib.resources import files

import pytest


@pytest.mark.parametrize("path", ["server/openapi.json", "station/service/openapi.json"])
def test_every_integer_is_declared_with_64_bits(path):
    """Version numbers and vector IDs exceed 32 bits after a restore or a recovery."""
    objects = []
    json.loads(files("refbank").joinpath(path).read_bytes(), object_hook=objects.append)
    assert {item.get("format") for item in objects if item.get("type") == "integer"} == {"int64"}
