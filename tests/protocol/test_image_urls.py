"""An approval's link to its image is an http or https URL, also if another client has sent it."""

import json

import pytest

from refbank.errors import InvalidInputError
from refbank.protocol.origins import MAX_IMAGE_URL_LENGTH, decode_origins, validate_image_url

LONGEST_URL = "http://nas/".ljust(MAX_IMAGE_URL_LENGTH, "a")


def encode_origins(image_url):
    approval = {"batch_id": 1, "image_url": image_url}
    rows = {"approval": approval, "row_indices": [0], "patch_indices": [0]}
    return json.dumps({"approvals": [rows], "sent_at": 1}).encode()


@pytest.mark.parametrize(
    "url",
    [
        None,
        "http://nas",
        "HTTPS://[fd00::1]:8443/a@b.png?c=<d>#e",
        "http://nas/漢.png",
        LONGEST_URL,
    ],
)
def test_a_web_link_is_kept_as_it_is(url):
    assert decode_origins(encode_origins(url), 1).find_row(0).image_url == url


@pytest.mark.parametrize(
    "url",
    [
        *("javascript:alert(1)//http://nas", "data:text/html,a", "file:///a.png", "ftp://nas/a"),
        *("", "//nas/a", r"\\nas\a.png", "http:nas", "http:///a", "http\u017f://nas", 7),
        *(" http://nas", "http://nas/a b", "http://nas/a\n", "http://nas/\u202egnp.exe"),
        *("http://ada:secret@nas/", "http://nas\\@other/", "http://nas/\udce9", LONGEST_URL + "a"),
    ],
    ids=ascii,
)
def test_any_other_link_is_refused(url):
    with pytest.raises(InvalidInputError, match="image_url"):
        validate_image_url(url)
    with pytest.raises(InvalidInputError, match="origins is invalid"):
        decode_origins(encode_origins(url), 1)
