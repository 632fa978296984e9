"""A retirement ends the downloads of the latest version on every server, and its replacement."""

import pytest
from support.cluster import start_cluster
from support.commands import run_command
from support.models import add_model, connect_to_model
from support.raw_api import RawApi

from layerfair.admin import promotion
from layerfair.admin.model_upload import upload_model
from layerfair.admin.session import open_session
from layerfair.errors import LayerfairError


def test_download_that_writes_nothing_is_refused_after_a_retirement(tmp_path):
    requests = {
        "repeated": ("GET", "/v1/model"),
        "head": ("HEAD", "/v1/model"),
        "unchanged": ("GET", "/v1/model?after_version=0"),
    }
    statuses = {}
    with start_cluster(tmp_path, server_count=3) as cluster:
        for name, request in requests.items():
            add_model(cluster, name)
            member = connect_to_model(cluster, name, server_index=1)[0]
            for _ in range(4):  # The server's workers cache the model's state.
                member.fetch_model()
            response = RawApi(cluster.admin_kit).request("POST", f"/v1/admin/models/{name}/retire")
            assert response.status == 204
            with member.start_request(*request, b"") as connection:
                statuses[name] = int(connection.makefile("rb").readline().split()[1])
    assert statuses == dict.fromkeys(requests, 410)


def publish_uncommitted_version(cluster):
    """Add the model "ach", whose version 2 awaits an evaluation. Return its version 1."""
    add_model(cluster, "ach")
    member = connect_to_model(cluster, "ach")[0]
    committed = member.complete_round()
    assert member.put_update("late", committed, committed.create_delta(1)).status == 200
    assert member.fetch_model(committed.version).version == 2
    return committed


def test_export_of_a_retired_model_skips_the_version_with_rejected_updates(tmp_path):
    with start_cluster(tmp_path, round_seconds=0.1) as cluster:
        kit, committed = cluster.admin_kit, publish_uncommitted_version(cluster)
        run_command(kit, "models", "retire", "ach")
        options = ("--model", "ach", "--force", "--output", tmp_path / "final.safetensors")
        assert committed.digest in run_command(kit, "model", "export", *options)
        assert "were then rejected" in run_command(kit, "model", "export", 2, *options)
        assert "aborted" in run_command(kit, "model", "list", "--model", "ach")


def test_retirement_keeps_the_committed_version_before_an_aborted_one(tmp_path):
    with start_cluster(tmp_path, round_seconds=0.1, evaluation_timeout=0.1) as cluster:
        kit, committed = cluster.admin_kit, publish_uncommitted_version(cluster)
        run_command(kit, "model", "rollback", 0, "--model", "ach")
        assert connect_to_model(cluster, "ach")[0].wait_for_report(2)["is_aborted"]
        run_command(kit, "models", "retire", "ach")
        options = ("--model", "ach", "--output", tmp_path / "final.safetensors")
        assert "not retained" in run_command(kit, "model", "export", 0, *options, expected_code=1)
        assert committed.digest in run_command(kit, "model", "export", 1, *options)


def test_retirement_is_refused_while_the_release_is_an_aborted_version(tmp_path):
    with start_cluster(tmp_path, round_seconds=0.1, evaluation_timeout=0.1) as cluster:
        kit, committed = cluster.admin_kit, publish_uncommitted_version(cluster)
        member, options = connect_to_model(cluster, "ach")[0], ("--model", "ach")
        run_command(kit, "cluster", "set", "release_approval=manual", *options)
        run_command(kit, "model", "release", 2, *options)
        run_command(kit, "model", "rollback", 1, *options)
        member.fetch_model(2)
        assert member.get_json("/v1/releases/latest")["version"] == 2
        error = run_command(kit, "models", "retire", "ach", expected_code=1)
        assert "a round that was aborted" in error
        run_command(kit, "model", "release", 1, *options)
        run_command(kit, "models", "retire", "ach")
        assert member.request("GET", "/v1/release").body == committed.content


def test_wait_for_a_replacement_ends_once_the_model_is_retired(tmp_path, monkeypatch):
    monkeypatch.setattr(promotion, "_PROGRESS_SECONDS", 0)
    with start_cluster(tmp_path, round_seconds=0.1, evaluation_timeout=600) as cluster:
        publish_uncommitted_version(cluster)
        with open_session(cluster.admin_kit, 60, model_name="ach") as session:
            version = upload_model(session, cluster.directory / "ach.safetensors", {})[
                "new_version"
            ]
            run_command(cluster.admin_kit, "models", "retire", "ach")
            with pytest.raises(LayerfairError, match="has been retired"):
                promotion.wait_for_version(session, version, pytest.fail)
