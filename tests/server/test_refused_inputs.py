import io
import json
import pickle
import uuid

import numpy as np
import pytest
from support.cluster import start_cluster
from support.raw_api import connect_members, encode_delta, read_response

from layerfair import Client, Evaluation, InvalidUpdateError


def assert_refused(member, model, *expected_texts, problem=(422, "invalid_update"), **arguments):
    update_id = uuid.uuid4().hex
    response = member.put_update(update_id, model, **arguments)
    assert response.problem == problem
    for text in expected_texts:
        assert text in response.json["detail"]
    assert member.get_receipt(update_id) is None


def replace_header(content, edit):
    size = int.from_bytes(content[:8], "little")
    header = json.loads(content[8 : 8 + size])
    edit(header)
    text = json.dumps(header).encode()
    return len(text).to_bytes(8, "little") + text + content[8 + size :]


@pytest.mark.parametrize(
    ("value", "dtype", "text"),
    [
        (np.nan, np.float32, "nan"),
        (np.inf, np.float32, "inf"),
        (-np.inf, np.float16, "-inf"),
        (1e18, np.float32, "1e+18"),
        (-1e300, np.float64, "-1e+300"),
        (2**62, np.int64, "4.61169e+18"),
    ],
)
def test_one_bad_value_is_named(idle_cluster, member, model, value, dtype, text):
    delta = model.create_delta()
    delta["fc2.weight"] = delta["fc2.weight"].astype(dtype)
    delta["fc2.weight"][-1, -1] = value
    assert_refused(member, model, "'fc2.weight'", text, delta=delta)
    with Client(idle_cluster.member_kits[member.member_id]) as client:
        fetched = client.fetch_model()
        with pytest.raises(InvalidUpdateError, match=r"'fc2\.weight'"):
            client.submit_update(fetched, delta, Evaluation(0.5, 0.8, 100))


@pytest.mark.parametrize(
    ("field", "value"),
    [
        ("metrics", [0.5]),
        ("metrics", {"auc": "high"}),
        ("metrics", {"": 0.5}),
        ("metrics", {"line\nbreak": 0.5}),
        ("metrics", {str(index): 0.5 for index in range(17)}),
        ("uses_local_tensors", "no"),
        ("accuracy", float("nan")),
        ("loss", "0.5"),
        ("loss", 10**400),
        ("accuracy", 1.5),
        ("accuracy", -0.1),
        ("accuracy", True),
        ("sample_count", -3),
        ("sample_count", 2.5),
        ("confusion_matrix", [[1, 2]]),
        ("confusion_matrix", [[1, 2], [3, -4]]),
        ("digest", "0" * 64),
        ("digest", 5),
        ("acuracy", 0.5),
    ],
    ids=lambda value: f"{value!s:.20}",
)
def test_bad_evaluation_field_is_named(member, model, field, value):
    assert_refused(member, model, field, **{field: value})
    response = member.put_evaluation(model, **{field: value})
    assert response.problem == (422, "invalid_update")
    assert field in response.json["detail"]


def test_duplicate_with_an_unencodable_digest_is_refused(member, model):
    assert member.put_update("surrogate", model).status == 200
    assert member.put_update("surrogate", model, digest="\ud800").problem == (422, "invalid_update")


@pytest.mark.parametrize("depth", [500, 900, 950, 970, 980, 990, 1400, 1490, 30_000])
def test_deeply_nested_json_is_refused(member, model, depth):
    nested = "[" * depth + "]" * depth
    for field in ("loss", "digest", "confusion_matrix"):
        body = json.dumps(model.create_evaluation(**{field: "?"})).replace('"?"', nested)
        assert member.request("PUT", "/v1/evaluations/0", body.encode()).status in (400, 422)
    for entry in (nested, f'{{"dtype":{nested}}}', f'{{"dtype":"F32","shape":{nested}}}'):
        header = f'{{"a":{entry}}}'.encode()
        assert_refused(member, model, delta=len(header).to_bytes(8, "little") + header)


def test_missing_and_extra_tensors_are_named(member, model):
    delta = model.create_delta()
    assert_refused(member, model, "unexpected", "'x'", delta=delta | {"x": np.zeros(1, "f4")})
    del delta["fc1.bias"]
    assert_refused(member, model, "missing", "'fc1.bias'", delta=delta)


@pytest.mark.parametrize("shape", [(1,), (), (4, 1), (5,), (0,)])
def test_wrong_shape_is_never_broadcast(member, model, shape):
    delta = model.create_delta() | {"fc2.bias": np.zeros(shape, np.float32)}
    assert_refused(member, model, "'fc2.bias'", "(4,)", str(shape), delta=delta)


@pytest.mark.parametrize(
    ("field", "value", "text"),
    [
        ("data_offsets", [0, 2**40], "span"),
        ("data_offsets", [16, 0], "span"),
        ("data_offsets", [0, 16], "offset"),
        ("data_offsets", [2**40, 2**40 + 16], "offset"),
        ("data_offsets", [-16, 0], "invalid header entry"),
        ("shape", [2**40, 2**40], "needs"),
        ("shape", [4.0], "invalid header entry"),
        ("dtype", "F64", "needs"),
        ("dtype", "object", "unsupported dtype"),
    ],
)
def test_inconsistent_header_is_refused(member, model, field, value, text):
    content = encode_delta(model.create_delta())
    content = replace_header(content, lambda header: header["fc2.bias"].update({field: value}))
    assert_refused(member, model, text, delta=content)


def test_truncated_or_extended_file_is_refused(member, model):
    content = encode_delta(model.create_delta())
    for size in (0, 7, 8, 100):
        assert_refused(member, model, "not a safetensors file", delta=content[:size])
    for changed in (content[:-1], content + b"\0"):
        assert_refused(member, model, str(len(content)), str(len(changed)), delta=changed)


def test_pickle_and_npz_are_refused(member, model):
    archive = io.BytesIO()
    np.savez(archive, **model.create_delta())
    for content in (pickle.dumps(model.create_delta()), archive.getvalue(), b"\xff" * 100):
        assert_refused(member, model, "pickle", delta=content)


@pytest.mark.parametrize(
    ("path", "size", "problem"),
    [
        ("/v1/updates/huge", 2**40, (413, "body_too_large")),
        ("/v1/evaluations/0", 2**20, (413, "body_too_large")),
        ("/v1/updates/huge", None, (411, "length_required")),
    ],
)
def test_size_limit_is_checked_before_the_body_is_sent(member, model, path, size, problem):
    headers = model.create_headers() | {"Content-Length": size}
    assert member.request("PUT", path, b"", headers).problem == problem


def test_header_is_checked_before_the_tensors_are_sent(member, model):
    content = encode_delta(model.create_delta() | {"x": np.zeros(1, "f4")})
    header_size = 8 + int.from_bytes(content[:8], "little")
    with member.start_update("early", model, content, header_size) as connection:
        assert read_response(connection).problem == (422, "invalid_update")


def test_chunked_json_is_refused_before_it_is_sent(member):
    headers = {"Content-Length": None, "Transfer-Encoding": "chunked"}
    response = member.request("PUT", "/v1/evaluations/0", b"", headers)
    assert response.problem == (411, "length_required")


def test_refusal_reaches_a_client_that_expects_100_continue(member, model):
    headers = {"Expect": "100-continue"}
    assert_refused(member, model, "pickle", delta=b"\xff" * 100, headers=headers)


def test_unpublished_base_version_is_refused(member, model):
    assert_refused(member, model, "version 9", headers={"Layerfair-Base-Version": "9"})


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("Layerfair-Base-Version", None),
        ("Layerfair-Base-Version", "-1"),
        ("Layerfair-Base-Version", "٣"),
        ("Layerfair-Evaluation", None),
        ("Layerfair-Evaluation", "[]"),
        ("Layerfair-Upload-Offset", "1e3"),
    ],
)
def test_malformed_header_is_named(member, model, name, value):
    assert_refused(member, model, name, problem=(400, "invalid_request"), headers={name: value})


@pytest.mark.parametrize(
    "update_id", ["../../a", "a/b", "%2F", "<script>", "=SUM(A1)", "{x}", "a b?c#d", "é" * 128]
)
def test_update_id_stays_text(member, model, update_id):
    assert member.put_update(update_id, model).json["update_id"] == update_id
    assert member.get_receipt(update_id)["update_id"] == update_id


@pytest.mark.parametrize("update_id", ["a" * 129, "a\nb", "\0"])
def test_invalid_update_id_is_refused(member, model, update_id):
    assert member.put_update(update_id, model).problem == (400, "invalid_request")


def test_tensor_order_and_dtype_do_not_change_an_update(member, model):
    delta = model.create_delta()
    receipt = member.put_update("reordered", model, delta).json
    # The library stores wider dtypes first, which reverses the order of these tensors.
    reordered = delta | {
        name: delta[name].astype(np.float64) for name in ("fc2.weight", "fc2.bias")
    }
    assert member.put_update("reordered", model, reordered).json == receipt
    for change in ({"delta": model.create_delta(1)}, {"loss": 0.25}):
        response = member.put_update("reordered", model, **change)
        assert response.problem == (409, "update_id_conflict")


def test_refusal_leaves_no_trace_and_the_round_goes_on(tmp_path):
    with start_cluster(
        tmp_path, round_seconds=0.01, min_updates=2, report_visibility="named"
    ) as cluster:
        first, second, third = connect_members(cluster)
        model = first.fetch_model()
        invalid = model.create_delta() | {"fc2.bias": np.full(4, np.nan, np.float32)}
        assert first.put_update("valid", model).status == 200
        for member in (first, second, third):
            assert member.put_update("reused", model, invalid).status == 422
        weights = second.complete_round("reused").weights
        report = first.wait_for_report(1)
    assert [(update["member_id"], update["update_id"]) for update in report["updates"]] == [
        (first.member_id, "valid"),
        (second.member_id, "reused"),
    ]
    assert third.member_id not in report["evaluations"]
    assert np.isfinite(weights["fc2.bias"]).all()
