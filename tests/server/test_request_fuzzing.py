"""Set LAYERFAIR_FUZZ_EXAMPLES for a longer run. A hang fails with the socket's timeout."""

import json
import os
import uuid
from urllib.parse import quote

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from support.cluster import start_cluster
from support.raw_api import RawApi, assert_no_unexpected_errors, encode_delta, read_response

from layerfair.config import Limits, RoundSettings
from layerfair.protocol.problems import STATUS_BY_CODE

fuzz = settings(
    max_examples=int(os.environ.get("LAYERFAIR_FUZZ_EXAMPLES", 150)),
    derandomize=True,
    deadline=None,
    database=None,
    suppress_health_check=list(HealthCheck),
)
EDGE_TEXTS = [
    *("", "0", "1", "-1", "00", "1.5", "1e3", "nan", "latest", "csv", "²", "٣", "9" * 12, "9" * 19),
    *("9" * 5000, "..", "../..", "%", "%00", "%ff", "%ed%a0%80", "a" * 16, '"', "*", "{}", "null"),
    *("bytes=0-", "bytes=0-0", "bytes=5-2", "bytes=-5", "bytes=0-1,3-4", f"bytes={'9' * 18}-"),
]
# Bytes above 0x7f become surrogate escapes, which RawApi sends as the raw bytes.
line_texts = st.one_of(
    st.sampled_from(EDGE_TEXTS),
    st.text(st.characters(exclude_categories=["Cs"], exclude_characters="\r\n"), max_size=40),
    st.binary(max_size=40).map(
        lambda raw: raw.translate(None, b"\r\n").decode("ascii", "surrogateescape")
    ),
)
url_texts = line_texts | line_texts.map(lambda text: quote(text, "", errors="surrogateescape"))
json_values = st.recursive(
    st.one_of(
        st.sampled_from([None, True, "F32", "BOOL", "I8", "\ud800", 2**63, 10**400, -1, 0, 4]),
        st.integers(),
        st.floats(),
        st.text(max_size=8),
    ),
    lambda values: (
        st.lists(values, max_size=4) | st.dictionaries(st.text(max_size=4), values, max_size=3)
    ),
    max_leaves=10,
)
byte_edits = st.lists(
    st.tuples(st.integers(0, 400) | st.integers(0, 4000), st.integers(0, 8), st.binary(max_size=8)),
    min_size=1,
    max_size=4,
)
ROUTES = [
    "/v1/model",
    "/v1/status",
    "/v1/updates/{}",
    "/v1/uploads/{}",
    "/v1/evaluations/{}",
    "/v1/reports/{}",
    "/v1/report-summaries",
    "/v1/admin/{}",
    "/dashboard/{}",
    "/{}",
]
ADMINISTRATOR_ROUTES = [
    ("PATCH", "settings"),
    ("POST", "members"),
    ("POST", "members/rotate"),
    ("POST", "members/revoke"),
    ("POST", "rollback?request_id={}"),
    ("GET", "versions/{}/model"),
    ("GET", "versions/0/model?offset={}"),
    ("PUT", "versions/{}/pin"),
    ("GET", "audit?first_number={}"),
    ("GET", "audit?limit={}"),
    ("PUT", "backups/{}"),
    ("DELETE", "backups/{}"),
    ("GET", "backups/0/objects/{}"),
]
member_bodies = st.fixed_dictionaries(
    {"member_id": st.sampled_from(["member-001", "new"]) | json_values},
    optional={"credential_hash": st.sampled_from(["0" * 64, "1" * 64]) | json_values},
)
administrator_bodies = st.one_of(
    st.dictionaries(
        st.sampled_from([*RoundSettings.model_fields, "paused"]), json_values, max_size=2
    ),
    st.fixed_dictionaries({"version": json_values}),
    st.fixed_dictionaries({"members": st.lists(member_bodies | json_values, max_size=2)}),
    member_bodies,
    st.dictionaries(st.sampled_from(["\ud800", ""]), json_values),
)
QUERY_NAMES = ["after_version", "wait", "revision", "format", "first_round", "limit"]
HEADER_NAMES = [
    *("Authorization", "Range", "If-Match", "Content-Type", "Content-Encoding", "Cookie", "Host"),
    *("Layerfair-Base-Version", "Layerfair-Evaluation", "Layerfair-Upload-Id", "Accept"),
    *("Layerfair-Upload-Offset", "Upgrade", "Connection", "Forwarded"),
]


def apply_edits(content, edits):
    content = bytearray(content)
    for start, length, replacement in edits:
        content[start : start + length] = replacement
    return bytes(content)


def assert_handled(response):
    assert response.status < 500, response
    if response.headers.get_content_type() == "application/problem+json":
        assert STATUS_BY_CODE[response.json["code"]] == response.status == response.json["status"]
    else:
        # The HTTP parser answers a malformed request line or header itself.
        assert response.status <= 400, response


def check_upload(member, model, content, **arguments):
    """The member's limit of updates in a round may refuse a valid one."""
    update_id = uuid.uuid4().hex
    response = member.put_update(update_id, model, content, **arguments)
    assert_handled(response)
    assert (member.get_receipt(update_id) is not None) == (response.status == 200)


@fuzz
@given(
    method=st.sampled_from(["GET", "GET", "GET", "PUT", "PUT", "POST", "DELETE", "OPTIONS"]),
    route=st.sampled_from(ROUTES),
    segment=url_texts,
    query=st.dictionaries(st.sampled_from(QUERY_NAMES), url_texts, max_size=3),
    body=st.binary(max_size=20),
)
def test_request_targets(fuzzer, method, route, segment, query, body):
    if "after_version" in query and query.get("wait", "").replace(".", "").isdigit():
        del query["wait"]  # A valid long poll is slow by design.
    target = route.format(segment) + "?" + "&".join(f"{k}={v}" for k, v in query.items())
    assert_handled(fuzzer.request(method, target, body))


@fuzz
@given(headers=st.dictionaries(st.sampled_from(HEADER_NAMES), line_texts, min_size=1, max_size=3))
def test_headers(fuzzer, model, headers):
    check_upload(fuzzer, model, None, headers=headers)
    assert_handled(fuzzer.request("GET", "/v1/model", b"", {"If-Match": model.digest} | headers))
    credential = f"Bearer {next(iter(headers.values()))}"
    assert fuzzer.request("GET", "/v1/status", b"", {"Authorization": credential}).status in (
        400,
        401,
    )


@fuzz
@given(
    fields=st.dictionaries(
        st.sampled_from(["digest", "loss", "accuracy", "sample_count", "confusion_matrix", "x"]),
        json_values
        | st.lists(st.lists(json_values, min_size=2, max_size=2), min_size=2, max_size=2),
        max_size=2,
    ),
    edits=byte_edits,
)
def test_evaluations(fuzzer, model, fields, edits):
    assert_handled(fuzzer.put_evaluation(model, **fields))
    check_upload(fuzzer, model, None, **fields)
    assert_handled(fuzzer.put_update("possible-duplicate", model, **fields))
    body = json.dumps(model.create_evaluation(**fields)).encode()
    edits = [(start % len(body), *rest) for start, *rest in edits]
    assert_handled(fuzzer.request("PUT", "/v1/evaluations/0", apply_edits(body, edits)))


@fuzz
@given(
    name=st.sampled_from(["fc1.bias", "fc2.weight", "__metadata__", "\ud800", ""]),
    field=st.sampled_from(["dtype", "shape", "data_offsets", None]),
    value=json_values | st.lists(st.integers(0, 3000) | st.just(2**62), max_size=3),
)
def test_safetensors_headers(fuzzer, model, name, field, value):
    content = encode_delta(model.create_delta())
    data_start = 8 + int.from_bytes(content[:8], "little")
    header = json.loads(content[8:data_start])
    empty_tensor = {"dtype": "F32", "shape": [0], "data_offsets": [0, 0]}
    header[name] = header.get(name, empty_tensor) | {field: value} if field else value
    text = json.dumps(header).encode()
    check_upload(fuzzer, model, len(text).to_bytes(8, "little") + text + content[data_start:])


@fuzz
@given(edits=byte_edits)
def test_safetensors_bytes(fuzzer, model, edits):
    check_upload(fuzzer, model, apply_edits(encode_delta(model.create_delta()), edits))


@fuzz
@given(chunks=st.binary(max_size=30) | byte_edits.map(lambda e: apply_edits(b"2\r\n{}\r\n", e)))
def test_chunked_bodies(fuzzer, chunks):
    # The padding ends a chunk of any small size, after which the framing is invalid.
    body = chunks + b"\r\n0\r\n\r\n" + b"z" * 70_000 + b"\r\n\r\n"
    headers = {"Content-Length": None, "Transfer-Encoding": "chunked"}
    with fuzzer.start_request("PUT", "/v1/evaluations/0", b"", headers) as connection:
        try:
            connection.sendall(body)
            assert_handled(read_response(connection))
        except (ConnectionError, EOFError):
            pass  # The server may close a connection whose framing is lost.
    assert fuzzer.request("GET", "/healthz").status == 200


@pytest.fixture(scope="module")
def administrator(tmp_path_factory):
    limits = Limits(member_requests_per_second=1e6)
    with start_cluster(tmp_path_factory.mktemp("administration"), limits=limits) as cluster:
        yield RawApi(cluster.admin_kit)
        assert_no_unexpected_errors(cluster)


@fuzz
@given(segment=url_texts, body=administrator_bodies)
def test_administrator_requests(administrator, segment, body):
    for method, route in ADMINISTRATOR_ROUTES:
        target = "/v1/admin/" + route.format(segment)
        assert_handled(administrator.request(method, target, json.dumps(body).encode()))
    for path in ("status", "admin/settings", "admin/members", "admin/audit?limit=5"):
        administrator.get_json(f"/v1/{path}")
