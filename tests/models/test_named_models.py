"""Several models on three servers. Each test adds models of its own to one cluster."""

import json

import pytest
from support.cluster import create_small_weights, start_cluster, wait_until
from support.commands import read_json, run_command
from support.members import publish_next_version
from support.models import ModelApi, add_model, connect_to_model, create_weights
from support.raw_api import RawApi, assert_no_unexpected_errors, encode_delta

from layerfair import Client
from layerfair.tensors.model_file import write_model


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("models")
    with start_cluster(directory, server_count=3, member_count=4, round_seconds=0.2) as cluster:
        yield cluster
        assert_no_unexpected_errors(cluster)


def list_states(kit):
    return {model["name"]: model["state"] for model in read_json(kit, "models", "list")}


def test_models_with_equal_weights_share_no_update_receipt_report_or_version(cluster):
    for name in ("left", "right"):
        add_model(cluster, name, weights=create_small_weights())
    left, right, default = (connect_to_model(cluster, n)[0] for n in ("left", "right", "default"))
    default_version = default.fetch_model().version
    first = left.complete_round("same-id")
    assert left.wait_for_report(1)["updates"][0]["update_id"] == "same-id"
    assert (first.version, right.fetch_model().version) == (1, 0)
    assert default.fetch_model().version == default_version
    assert right.get_receipt("same-id") is default.get_receipt("same-id") is None
    assert right.request("GET", "/v1/reports/1").problem == (404, "report_not_found")
    second = right.complete_round("same-id", right.fetch_model().create_delta(seed=7))
    assert second.digest != first.digest
    assert right.put_update("foreign", first).problem == (422, "invalid_update")
    assert right.put_evaluation(first).problem == (422, "invalid_update")
    explicit = RawApi(cluster.admin_kit).get_json("/v1/models/default/status")
    assert explicit["published_version"] == default_version


def test_partial_upload_belongs_to_one_model(cluster):
    add_model(cluster, "partial", weights=create_small_weights())
    named, default = (connect_to_model(cluster, name)[0] for name in ("partial", "default"))
    model, upload_id = named.fetch_model(), "a" * 16
    content, path = encode_delta(model.create_delta()), f"/v1/uploads/{upload_id}"
    with named.start_update("cut", model, content, 1000, {"Layerfair-Upload-Id": upload_id}):
        pass
    wait_until(lambda: named.get_json(path)["offset"])
    assert default.get_json(path) == {"offset": 0}


def test_client_keeps_state_for_each_model(cluster, tmp_path):
    add_model(cluster, "sdk", "--set", "retained_versions=2")
    kit = cluster.member_kits["member-002"]
    with (
        Client(kit, state_directory=tmp_path) as default,
        Client(kit, state_directory=tmp_path, model_name="sdk") as named,
    ):
        assert publish_next_version(default).version > 0
        assert named.fetch_model(timeout=30).version == 0  # Below the other's high-water mark.
        assert publish_next_version(named).weights.keys() == create_weights().keys()
        assert named.get_status()["settings"]["retained_versions"] == 2
        assert default.get_status()["settings"]["retained_versions"] != 2
        assert "sdk" in [model["name"] for model in named.list_models()]


def test_pause_applies_to_one_model_and_is_audited(cluster):
    add_model(cluster, "paused")
    run_command(cluster.admin_kit, "cluster", "pause", "--model", "paused")
    member = connect_to_model(cluster, "paused")[0]
    assert member.put_update("waits", member.fetch_model()).status == 200
    connect_to_model(cluster, "default")[0].complete_round()
    assert (
        list_states(cluster.admin_kit).items()
        >= {"paused": "paused", "default": "training"}.items()
    )
    assert member.get_json("/v1/status")["open_round"] == 1
    run_command(cluster.admin_kit, "cluster", "resume", "--model", "paused")
    assert member.fetch_model(0).version == 1
    entries = read_json(cluster.admin_kit, "audit")
    actions = [entry["action"] for entry in entries if entry["details"].get("model") == "paused"]
    assert actions == ["model.add", "settings.change", "settings.change"]


def test_only_eligible_members_use_a_model_and_appear_in_it(cluster):
    options = ("--member", "member-001", "--member", "member-002", "--set", "paused=true")
    add_model(cluster, "private", *options)
    first, second, outsider, _ = connect_to_model(cluster, "private")
    model = first.fetch_model()
    for path in ("/v1/model", "/v1/status", "/v1/reports/1", "/v1/release"):
        assert outsider.request("GET", path).problem == (403, "forbidden")
    assert outsider.put_update("refused", model).problem == (403, "forbidden")
    assert "private" not in list_states(outsider.kit.directory)
    assert first.put_update("kept", model).status == second.put_update("cut", model).status == 200
    run_command(cluster.admin_kit, "models", "members", "private", "--member", "member-001")
    assert second.request("GET", "/v1/model").problem == (403, "forbidden")
    assert second.get_receipt("cut")["state"] == "rejected"
    run_command(cluster.admin_kit, "cluster", "resume", "--model", "private")
    first.put_evaluation(first.fetch_model(0))
    first.wait_for_report(1)
    report = ModelApi(cluster.admin_kit, "private").get_json("/v1/reports/1")
    assert list(report["members"]) == ["member-001"]
    assert first.get_json("/v1/status")["member_count"] == 1
    assert connect_to_model(cluster, "default")[1].request("GET", "/v1/model").status == 200
    run_command(cluster.admin_kit, "models", "members", "private", "--all")
    assert outsider.fetch_model().version == 1


def test_revocation_rejects_pending_updates_in_every_model(cluster):
    names = ("revoked-1", "revoked-2")
    for name in names:
        add_model(cluster, name, "--set", "paused=true")
        for member in connect_to_model(cluster, name)[2:]:
            assert member.put_update("pending", member.fetch_model()).status == 200
    run_command(cluster.admin_kit, "member", "revoke", "member-004")
    for name in names:
        run_command(cluster.admin_kit, "cluster", "resume", "--model", name)
        kept, revoked = connect_to_model(cluster, name)[2:]
        assert revoked.request("GET", "/v1/model").problem == (401, "unauthenticated")
        kept.put_evaluation(kept.fetch_model(0))
        report = ModelApi(cluster.admin_kit, name).wait_for_report(1)
        assert [update["member_id"] for update in report["updates"]] == ["member-003"]
    assert ModelApi(revoked.kit.directory, "absent").request("GET", "/v1/model").status == 401


def test_retirement_decides_every_receipt_and_keeps_the_name(cluster, tmp_path):
    add_model(cluster, "old", "--set", "evaluation_timeout=3600")
    first, second, *_ = connect_to_model(cluster, "old")
    model = first.complete_round("committed")
    first.wait_for_report(1)
    assert first.put_update("published", model).status == 200
    first.fetch_model(1)
    assert second.put_update("unpublished", model).status == 200
    run_command(cluster.admin_kit, "model", "release", 1, "--model", "old")
    run_command(cluster.admin_kit, "models", "retire", "old")
    assert first.request("GET", "/v1/release").body == model.content
    assert first.get_receipt("committed")["state"] == "committed"
    for receipt in (first.get_receipt("published"), second.get_receipt("unpublished")):
        assert (receipt["state"], receipt["reason"]) == (
            "rejected",
            "an administrator retired the model",
        )
    for server_index in range(3):
        member = connect_to_model(cluster, "old", server_index)[0]
        assert member.put_update("late", model).problem == (410, "model_retired")
        assert member.request("GET", "/v1/model").problem == (410, "model_retired")
    assert first.get_json("/v1/reports/1")["round_number"] == 1
    assert not first.get_json("/v1/status")["is_accepting_updates"]
    path = tmp_path / "old.safetensors"
    run_command(cluster.admin_kit, "model", "export", 1, "--model", "old", "-o", path)
    assert path.read_bytes() == model.content
    assert "retired" in run_command(
        cluster.admin_kit, "cluster", "pause", "--model", "old", expected_code=1
    )
    copy_arguments = (cluster.admin_kit, "models", "add", "successor", "--from")
    error = run_command(*copy_arguments, "old:2", expected_code=1)
    assert "version 2 contains rejected updates" in error
    run_command(*copy_arguments, "old")
    assert connect_to_model(cluster, "successor")[0].fetch_model().digest == model.digest
    assert "belongs to a retired model" in add_model(cluster, "old", expected_code=1)


def publish_uncommitted_version(cluster, name):
    """Add a model, and return a member, the committed version 1 and the unevaluated version 2."""
    add_model(cluster, name, "--set", "evaluation_timeout=3600")
    member = connect_to_model(cluster, name)[0]
    committed = member.complete_round()
    member.wait_for_report(1)
    assert member.put_update("uncommitted", committed).status == 200
    return member, committed, member.fetch_model(1)


def test_copy_has_only_committed_updates(cluster):
    member, committed, published = publish_uncommitted_version(cluster, "origin")

    def copy_model(name, **source):
        options = json.dumps({"source": {"model_name": "origin"} | source})
        headers = {"Layerfair-Model-Options": options}
        return RawApi(cluster.admin_kit).request("PUT", f"/v1/admin/models/{name}", b"", headers)

    assert copy_model("before-commit").json["digest"] == committed.digest
    for source in ({"version": 2}, {"includes_history": True}):
        response = copy_model("after-commit", **source)
        assert response.status == 503
        assert "version 2 of model 'origin' is not committed" in response.json["detail"]
    member.put_evaluation(published)
    member.wait_for_report(2)
    assert copy_model("after-commit", includes_history=True).json["digest"] == published.digest
    for name in ("origin", "before-commit", "after-commit"):
        run_command(cluster.admin_kit, "models", "retire", name)


def test_retirement_is_refused_while_the_release_has_uncommitted_updates(cluster):
    member, committed, _ = publish_uncommitted_version(cluster, "released")
    run_command(cluster.admin_kit, "model", "release", 2, "--model", "released")
    error = run_command(cluster.admin_kit, "models", "retire", "released", expected_code=1)
    assert "includes the updates of round 2, which is not committed" in error
    assert list_states(cluster.admin_kit)["released"] == "training"
    run_command(cluster.admin_kit, "model", "release", 1, "--model", "released")
    run_command(cluster.admin_kit, "models", "retire", "released")
    assert member.get_receipt("uncommitted")["state"] == "rejected"
    assert member.request("GET", "/v1/release").body == committed.content


def test_retired_model_serves_no_weights_with_rejected_updates_to_members(cluster):
    add_model(cluster, "superseded", "--set", "evaluation_timeout=3600")
    member, options = connect_to_model(cluster, "superseded")[0], ("--model", "superseded")
    committed = member.complete_round()
    member.wait_for_report(1)
    run_command(cluster.admin_kit, "model", "release", 1, *options)
    assert member.put_update("uncommitted", committed).status == 200
    member.fetch_model(1)
    for version in (2, 1):
        run_command(cluster.admin_kit, "model", "release", version, *options)
    assert member.request("GET", "/v1/releases/2/model").status == 200
    run_command(cluster.admin_kit, "models", "retire", "superseded")
    releases = member.get_json("/v1/retained-releases")["releases"]
    assert [(release["number"], release["version"]) for release in releases] == [(1, 1), (3, 1)]
    assert member.request("GET", "/v1/releases/2/model").problem == (404, "not_found")


def test_retired_model_has_no_open_candidate(cluster):
    add_model(
        cluster, "proposed", "--set", "evaluation_timeout=3600", "--set", "release_interval=1"
    )
    member = connect_to_model(cluster, "proposed")[0]
    assert member.put_update("uncommitted", member.fetch_model()).status == 200
    member.fetch_model(0)
    candidate = wait_until(lambda: member.get_json("/v1/status")["releases"]["open_candidate"])
    assert candidate["version"] == 1
    run_command(cluster.admin_kit, "models", "retire", "proposed")
    assert member.request("GET", f"/v1/candidates/{candidate['number']}/model").status == 410
    wait_until(lambda: member.get_json("/v1/status")["releases"]["open_candidate"] is None)


def test_replacing_a_named_model_restarts_no_worker(cluster, tmp_path):
    add_model(cluster, "replaced")
    for server_index in range(3):
        connect_to_model(cluster, "replaced", server_index)[0].fetch_model()
    write_model(create_weights(16), path := tmp_path / "wider.safetensors")
    run_command(cluster.admin_kit, "model", "replace", path, "--model", "replaced")
    with Client(cluster.member_kits["member-001"], model_name="replaced") as client:
        assert publish_next_version(client).weights["head.weight"].shape == (3, 16)
    for server in cluster.servers:
        assert "restarting the workers" not in server.log_path.read_text()


def test_copy_with_history_has_the_stored_updates_of_absent_members(cluster):
    add_model(cluster, "source")
    first, absent, *_ = connect_to_model(cluster, "source")
    absent.complete_round()
    latest = first.complete_round()
    output = run_command(
        cluster.admin_kit, "models", "add", "copy", "--from", "source", "--with-history"
    )
    assert "with 2 stored updates" in output
    run_command(cluster.admin_kit, "models", "add", "earlier", "--from", "source:1")
    run_command(cluster.admin_kit, "models", "retire", "source")
    first = connect_to_model(cluster, "copy")[0]
    assert first.fetch_model() == latest
    assert first.complete_round().version == 3
    report = ModelApi(cluster.admin_kit, "copy").wait_for_report(3)
    assert any(layer["history_share"] > 0 for layer in report["layers"])
    assert connect_to_model(cluster, "earlier")[0].fetch_model().version == 0


def test_model_that_does_not_fit_is_refused_with_the_numbers(cluster):
    error = add_model(cluster, "huge", "--set", f"retained_versions={10**12}", expected_code=1)
    assert "does not fit" in error
    assert "MB of disk space on each server, the other models need" in error
    assert "huge" not in list_states(cluster.admin_kit)


@pytest.mark.parametrize(
    ("name", "options", "message"),
    [
        ("default", {}, "exists"),
        ("Upper", {}, "a model name has"),
        ("new", {"member_ids": ["nobody"]}, "there is no member 'nobody'"),
        ("new", {"settings": {"speed": 1}}, "unknown setting 'speed'"),
        ("new", {"settings": {"min_updates": 0}}, "min_updates"),
        ("new", {"champion_name": "absent"}, "no active model named 'absent'"),
        ("new", {"source": {"model_name": "absent"}}, "no model named 'absent'"),
        ("new", {"source": {"model_name": "default", "version": 999}}, "has not been published"),
        ("new", {"source": None}, "cannot use the model file"),
    ],
)
def test_invalid_addition_names_the_cause(cluster, name, options, message):
    header = json.dumps({"source": {"model_name": "default"}} | options)
    response = RawApi(cluster.admin_kit).request(
        "PUT", f"/v1/admin/models/{name}", b"", {"Layerfair-Model-Options": header}
    )
    assert 400 <= response.status < 500
    assert message in response.json["detail"]
