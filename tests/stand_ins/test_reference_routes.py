"""What the routes of references and stand-in results accept, and who may call them."""

import base64
import json
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode

import numpy as np
import pytest
import safetensors.numpy
from support.cluster import start_cluster, wait_until
from support.commands import add_credential
from support.raw_api import RawApi, assert_no_unexpected_errors, connect_members

from layerfair.protocol.stand_in_tasks import REFERENCES_PATH, RESULT_PATH, TARGETS_PATH, TASK_PATH
from layerfair.tensors.reference_file import MAX_REFERENCE_BYTES, build_reference, encode_reference
from layerfair.tensors.stand_in_targets import encode_targets

TARGETS = encode_targets(np.zeros(128, np.float32))


def create_file(seed):
    rows = {"0": np.random.default_rng(seed).standard_normal((1000, 16), np.float32)}
    return encode_reference(build_reference(rows, "values"))


def send_json(api, method, path, document):
    return api.request(method, path, json.dumps(document).encode())


def release_next_version(member, admin):
    version = member.complete_round().version
    assert send_json(admin, "POST", "/v1/admin/releases", {"version": version}).status == 200


def read_file(api, member_id, kind="references"):
    response = send_json(api, "POST", REFERENCES_PATH, {"member_ids": [member_id]})
    text = response.json[kind].get(member_id)
    return text and base64.b64decode(text)


def put_result(api, model, member_ids=(), content=b"", **fields):
    summary = {"base_version": model.version, "member_ids": list(member_ids)}
    result = {"summary": summary, "digest": model.digest, "revocation_token": 0} | fields
    document = json.dumps(result).encode()
    headers = {"Layerfair-Result-Size": len(document)}
    return api.request("PUT", RESULT_PATH, document + content, headers)


def put_targets(api, content=TARGETS, **query):
    return api.request("PUT", f"{TARGETS_PATH}?{urlencode(query)}", content)


@pytest.fixture
def cluster(tmp_path):
    with start_cluster(tmp_path, round_seconds=0.01, release_interval=1000) as cluster:
        yield cluster
        assert_no_unexpected_errors(cluster)


def test_only_the_newest_valid_reference_is_kept(cluster):
    member, admin = connect_members(cluster)[0], RawApi(cluster.admin_kit)

    def put_file(content, headers=None):
        return member.request("PUT", "/v1/reference", content, headers)

    first = create_file(1)
    unknown_kind = first.replace(b"values", b"others")
    for content in (b"", b"text", first[:-1], first + b"\0", unknown_kind, TARGETS):
        assert put_file(content).problem == (422, "invalid_update")
    too_long = {"Content-Length": MAX_REFERENCE_BYTES + 1}
    assert put_file(b"", too_long).problem == (413, "body_too_large")
    assert read_file(admin, member.member_id) is None

    for sent in (first, create_file(2)):
        assert put_file(sent).status == 204
        assert read_file(admin, member.member_id) == first
    member.complete_round()
    assert put_file(refreshed := create_file(2)).status == 204
    assert read_file(admin, member.member_id) == refreshed

    directory = cluster.servers[0].data_directory / "shards-v1"
    wait_until(lambda: len(list(directory.rglob("reference-*"))) == 1)
    assert member.request("DELETE", "/v1/reference").status == 204
    assert read_file(admin, member.member_id) is None
    wait_until(lambda: not list(directory.rglob("reference-*")))


def test_only_workers_and_administrators_read_references_or_send_results(cluster):
    (member, other, _), admin = connect_members(cluster), RawApi(cluster.admin_kit)
    worker, auditor = (
        RawApi(add_credential(cluster.admin_kit, r, r)) for r in ("worker", "auditor")
    )
    release_next_version(member, admin)
    assert member.request("PUT", "/v1/reference", create_file(1)).status == 204
    model = worker.fetch_model()
    for api in (member, other, auditor):
        responses = [
            api.request("GET", TASK_PATH),
            send_json(api, "POST", REFERENCES_PATH, {"member_ids": [member.member_id]}),
            put_result(api, model),
            put_targets(api),
        ]
        assert {response.problem for response in responses} == {(403, "forbidden")}
    assert read_file(worker, member.member_id) == create_file(1)
    assert worker.request("GET", TASK_PATH).status == 204
    for method, path in [("GET", "/v1/reports/1"), ("GET", "/v1/admin/members")]:
        assert worker.request(method, path).problem == (403, "forbidden")


def test_targets_belong_to_the_current_reference_and_release(cluster):
    member, admin = connect_members(cluster)[0], RawApi(cluster.admin_kit)
    release_next_version(member, admin)
    assert member.request("PUT", "/v1/reference", create_file(1)).status == 204
    (path,) = (cluster.servers[0].data_directory / "shards-v1").rglob("reference-*")
    query = {"member_id": member.member_id, "reference_id": path.name.partition(".")[0]}
    query["release_digest"] = member.fetch_model().digest
    for name in query:
        assert put_targets(admin, **query | {name: "other"}).problem == (409, "conflict")
        assert put_targets(admin, **query | {name: ""}).problem == (400, "invalid_request")
    assert put_targets(admin, create_file(1), **query).problem == (422, "invalid_update")
    assert read_file(admin, member.member_id, "targets") is None
    assert put_targets(admin, **query).status == 204
    assert read_file(admin, member.member_id, "targets") == TARGETS
    assert member.request("DELETE", "/v1/reference").status == 204
    assert read_file(admin, member.member_id, "targets") is None


def test_member_that_deletes_its_reference_invalidates_no_task(cluster):
    """Otherwise one member could prevent all stand-ins by repeating PUT and DELETE."""
    member, admin = connect_members(cluster)[0], RawApi(cluster.admin_kit)
    release_next_version(member, admin)
    assert member.request("PUT", "/v1/reference", create_file(1)).status == 204
    assert member.request("DELETE", "/v1/reference").status == 204
    assert put_result(admin, member.fetch_model(), revocation_token=0).status == 204


def test_malformed_results_are_refused_and_change_no_round(cluster):
    member, admin = connect_members(cluster)[0], RawApi(cluster.admin_kit)
    model, member_ids = member.complete_round(), [member.member_id]
    delta = model.create_delta()
    content = safetensors.numpy.save(delta)
    not_finite = safetensors.numpy.save(delta | {"fc1.bias": delta["fc1.bias"] * np.nan})
    incomplete = safetensors.numpy.save({"fc1.bias": delta["fc1.bias"]})
    for body in (b"", b"text", content[:-1], not_finite, incomplete):
        assert put_result(admin, model, member_ids, body).problem == (422, "invalid_update")
    assert put_result(admin, model, (), content).problem == (422, "invalid_update")
    for fields, code in [
        ({"digest": "0" * 64}, "conflict"),
        ({"revocation_token": 5}, "conflict"),
        ({"summary": {"base_version": 2, "member_ids": member_ids}}, "conflict"),
        ({"summary": {"base_version": -1, "member_ids": member_ids}}, "invalid_request"),
        ({"summary": None}, "invalid_request"),
    ]:
        assert put_result(admin, model, member_ids, content, **fields).json["code"] == code
    for member_list in (None, [], [1], ["a"] * 65):
        response = send_json(admin, "POST", REFERENCES_PATH, {"member_ids": member_list})
        assert response.problem == (400, "invalid_request")

    # A valid row for a member that is not overdue is ignored, and then collected.
    assert put_result(admin, model, member_ids, content).status == 204
    assert admin.wait_for_report(member.complete_round().version)["stand_in"] is None
    directory = cluster.servers[0].data_directory / "shards-v1"
    wait_until(lambda: not list(directory.rglob("stand_in-*")))


def test_result_lists_only_enrolled_members_and_each_once(cluster):
    member, admin = connect_members(cluster)[0], RawApi(cluster.admin_kit)
    model = member.complete_round()
    content = safetensors.numpy.save(model.create_delta())
    for member_ids, cause in ((["unknown"], "'unknown'"), (2 * [member.member_id], "twice")):
        responses = [
            put_result(admin, model, **{f"{kind}_member_ids": member_ids})
            for kind in ("similar", "failed", "diverged")
        ]
        for response in (*responses, put_result(admin, model, member_ids, content)):
            assert response.status == 422
            assert cause in response.json["detail"]
    assert admin.wait_for_report(member.complete_round().version)["similar_member_ids"] == []


def test_targets_of_an_earlier_release_are_stored_while_rounds_are_published(cluster):
    member, admin = connect_members(cluster)[0], RawApi(cluster.admin_kit)
    release_next_version(member, admin)
    assert member.request("PUT", "/v1/reference", create_file(1)).status == 204
    (path,) = (cluster.servers[0].data_directory / "shards-v1").rglob("reference-*")
    query = {"member_id": member.member_id, "reference_id": path.name.partition(".")[0]}
    query["release_digest"] = member.fetch_model().digest
    release_next_version(member, admin)
    with ThreadPoolExecutor(1) as pool:
        rounds = pool.submit(lambda: [member.complete_round() for _ in range(10)])
        statuses = {put_targets(admin, **query).status}
        while not rounds.done():
            statuses.add(put_targets(admin, **query).status)
        rounds.result()
    assert statuses == {204}
