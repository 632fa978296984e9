"""Check a running cluster against the responses that an earlier release gave from the same data."""

import hashlib
import json

import numpy as np
import pytest
from support.cluster import wait_until
from support.commands import run_command
from support.members import PerturbedModel
from support.metadata_cluster import read_metadata
from support.raw_api import RawApi, assert_no_unexpected_errors, encode_delta, get_update_path

from layerfair import Client, Evaluation
from layerfair.client.member import iterate_versions
from layerfair.rounds.records import get_archive

LAST_VERSION = 42
PINNED_VERSION = 2
EVALUATION = Evaluation(loss=0.02, accuracy=0.93, sample_count=100)


def assert_contains(actual, expected, path=""):
    """Objects in `actual` may have further fields. Release 0.5 removed `delayed_statistics`."""
    if isinstance(expected, dict):
        for name, value in expected.items():
            if name != "delayed_statistics":
                assert_contains(actual[name], value, f"{path}.{name}")
    elif isinstance(expected, list):
        for index, pair in enumerate(zip(actual, expected, strict=True)):
            assert_contains(*pair, f"{path}[{index}]")
    else:
        assert actual == (
            pytest.approx(expected, 1e-12) if type(expected) is float else expected
        ), path


def get_when_available(api, path):
    def send_request():
        response = api.request("GET", path)
        return response.status != 503 and response

    response = wait_until(send_request)
    assert response.status == 200, response
    return response.json


def get_request_body(update):
    if delta := update.get("delta"):
        return encode_delta({name: np.array(values, np.float32) for name, values in delta.items()})
    return bytes.fromhex(update.get("body", ""))


def check_updates(cluster, updates, server_index):
    """Every receipt is as before, and a retry gets that receipt instead of a conflict."""
    members = {name: RawApi(kit, server_index) for name, kit in cluster.member_kits.items()}
    assert members["revoked"].request("GET", "/v1/status").status == 401
    for update in updates:
        member, path = members[update["member_id"]], get_update_path(update["update_id"])
        assert_contains(get_when_available(member, path), update["receipt"])
        if body := get_request_body(update):
            headers = {
                "Layerfair-Base-Version": update["base_version"],
                "Layerfair-Evaluation": json.dumps(update["evaluation"]),
            }
            response = member.request("PUT", path, body, headers)
            assert_contains(response.json, update["receipt"])


def check_models(administrator, expected):
    for retained in expected["responses"]["/v1/admin/versions"]["versions"]:
        response = administrator.request("GET", f"/v1/admin/versions/{retained['version']}/model")
        assert hashlib.sha256(response.body).hexdigest() == retained["digest"]


def check_responses(cluster, expected):
    indexes = range(len(cluster.servers))
    for server_index in indexes:
        administrator = RawApi(cluster.admin_kit, server_index)
        for path, response in list(expected["responses"].items())[server_index :: len(indexes)]:
            assert_contains(get_when_available(administrator, path), response, path)
    for server_index in indexes:
        check_updates(cluster, expected["updates"][server_index :: len(indexes)], server_index)
        check_models(RawApi(cluster.admin_kit, server_index), expected)
    assert get_archive(read_metadata(cluster)).watermark == 8


def check_history_constrains_step(client, administrator, model):
    """Send updates that conflict with the stored ones, and return the resulting version."""
    delta = {
        name: np.full(array.shape, 0 if name in model.frozen_names else -0.01, np.float32)
        for name, array in model.weights.items()
    }
    for _ in range(2):  # The momentum cancels most of the first one.
        client.submit_delta(model, delta, EVALUATION)
        model = client.fetch_model(model.version, timeout=60)
        client.submit_evaluation(model, EVALUATION)
    report = administrator.wait_for_report(model.version)
    assert all(layer["history_share"] > 0 for layer in report["layers"]), report["layers"]
    return model


def check_training_continues(cluster, expected):
    """The next round has the pending update, the client's saved update and the stored history."""
    assert (
        list(iterate_versions(cluster.member_kits["Tromsø/2"], PerturbedModel(), once=True)) == []
    )
    administrator = RawApi(cluster.admin_kit)
    with Client(cluster.member_kits["regular"]) as client:
        base = client.fetch_model()
        assert base.digest == expected["responses"][f"/v1/reports/{LAST_VERSION}"]["digest"]
        administrator.request("PATCH", "/v1/admin/settings", b'{"paused": false}')
        model = client.fetch_model(base.version, timeout=60)
        # Each member added 0.01 * (1 + noise) to every weight.
        assert 0.002 < np.mean(model.weights["fc1.weight"] - base.weights["fc1.weight"]) < 0.5
        trained = model.weights | {"fc1.weight": model.weights["fc1.weight"] + 0.01}
        client.submit_update(model, trained, EVALUATION)
        report = administrator.wait_for_report(model.version)
        assert {update["member_id"]: update["update_id"] for update in report["updates"]} == {
            "regular": f"update-{LAST_VERSION}",
            "Tromsø/2": f"version-{LAST_VERSION}-{base.digest[:12]}",
        }
        assert not report["dropped_member_ids"]

        model = client.fetch_model(model.version, timeout=60)
        client.submit_evaluation(model, EVALUATION)
        # This leaves only the stored update that the earlier release wrote.
        run_command(cluster.admin_kit, "member", "revoke", "Tromsø/2")
        model = check_history_constrains_step(client, administrator, model)
        run_command(cluster.admin_kit, "model", "rollback", PINNED_VERSION)
        model = client.fetch_model(model.version, timeout=60)
        assert model.digest == expected["responses"][f"/v1/reports/{PINNED_VERSION}"]["digest"]
    assert_no_unexpected_errors(cluster)
