"""RFC 9110, sections 9.3.2, 13 and 14."""

import pytest

OTHER_TAG = f'"{"0" * 64}"'


def download(member, model, **headers):
    headers = {
        name.replace("_", "-"): value.replace("TAG", f'"{model.digest}"')
        for name, value in headers.items()
    }
    return member.request("GET", "/v1/model", b"", headers)


@pytest.mark.parametrize(
    ("headers", "expected_status"),
    [
        ({"If_Match": "TAG"}, 200),
        ({"If_Match": "*"}, 200),
        ({"If_Match": f"{OTHER_TAG}, TAG"}, 200),
        ({"If_Match": OTHER_TAG}, 412),
        ({"If_Match": "W/TAG"}, 412),
        ({"If_None_Match": OTHER_TAG}, 200),
        ({"If_None_Match": "W/TAG"}, 304),
        ({"If_None_Match": "*"}, 304),
        ({"If_Range": OTHER_TAG, "Range": "bytes=5-"}, 200),
        ({"If_Match": "TAG", "Range": "rows=5-"}, 200),
        ({"If_Match": "TAG", "Range": "bytes=0-1, 5-9"}, 200),
    ],
)
def test_preconditions(member, model, headers, expected_status):
    response = download(member, model, **headers)
    assert response.status == expected_status
    assert (response.body == model.content) == (expected_status == 200)


@pytest.mark.parametrize("validator", [{"If_Match": "TAG"}, {"If_Match": "*"}, {"If_Range": "TAG"}])
@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("bytes=-10", slice(-10, None)),
        ("bytes=-999999", slice(None)),
        ("BYTES=3-7", slice(3, 8)),
        ("bytes=3-999999", slice(3, None)),
    ],
)
def test_ranges(member, model, validator, text, expected):
    response = download(member, model, Range=text, **validator)
    assert (response.status, response.body) == (206, model.content[expected])


@pytest.mark.parametrize("text", ["bytes=-0", "bytes=999999-"])
def test_unsatisfiable_range_names_the_size(member, model, text):
    response = download(member, model, Range=text, If_Match="TAG")
    assert response.problem == (416, "invalid_range")
    assert response.headers["Content-Range"] == f"bytes */{len(model.content)}"


@pytest.mark.parametrize("path", ["/v1/model", "/v1/status", "/readyz"])
def test_head_has_the_headers_and_no_body(member, model, path):
    with member.start_request("HEAD", path, b"", {"Connection": "close"}) as connection:
        head, _, body = connection.makefile("rb").read().partition(b"\r\n\r\n")
    assert head.startswith(b"HTTP/1.1 200")
    assert body == b""
    assert (b"Content-Length: %d" % len(model.content) in head) == (path == "/v1/model")
