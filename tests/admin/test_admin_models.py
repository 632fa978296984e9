"""Exporting, pinning and rolling back model versions."""

import hashlib

import pytest
from support.cluster import wait_until
from support.commands import read_json, run_command
from support.members import EVALUATION, publish_next_version

from layerfair import Client
from layerfair.client import ApiError


@pytest.fixture
def client(cluster):
    with Client(cluster.member_kits["member-001"]) as client:
        yield client


def list_versions(admin):
    return [
        entry["version"] for entry in admin.request_json("GET", "/v1/admin/versions")["versions"]
    ]


def test_pinned_version_outlives_retention_and_exports(cluster, admin, client, tmp_path):
    kit, path = cluster.admin_kit, tmp_path / "model-1.safetensors"
    first = publish_next_version(client)
    run_command(kit, "model", "pin", 1)
    run_command(kit, "cluster", "set", "retained_versions=2")
    for _ in range(4):
        publish_next_version(client)
    wait_until(lambda: list_versions(admin) == [1, 4, 5])
    assert [entry["is_pinned"] for entry in read_json(kit, "model", "list")] == [True, False, False]

    run_command(kit, "model", "export", 1, cwd=tmp_path)
    assert hashlib.sha256(path.read_bytes()).hexdigest() == first.digest
    tail = admin.request_bytes("GET", "/v1/admin/versions/1/model", query={"offset": 100})
    assert tail == path.read_bytes()[100:]
    assert "--force" in run_command(kit, "model", "export", "-o", path, expected_code=1)
    arguments = ("model", "export", "-o", tmp_path / "model.pt")
    assert "model.safetensors" in run_command(kit, *arguments, expected_code=1)

    run_command(kit, "model", "unpin", 1)
    wait_until(lambda: list_versions(admin) == [4, 5])
    for command in ("pin", "rollback", "export"):
        assert "retained" in run_command(kit, "model", command, 1, expected_code=1)
    assert "not been published" in run_command(kit, "model", "rollback", 6, expected_code=1)


def test_rollback_is_a_new_version_and_a_retry_changes_nothing(cluster, admin, client):
    def roll_back(**query):
        admin.request_json("POST", "/v1/admin/rollback", body={"version": 1}, query=query)

    first, second = publish_next_version(client), publish_next_version(client)
    with pytest.raises(ApiError, match="request_id"):
        roll_back()
    roll_back(request_id="once")
    restored = client.fetch_model(after_version=2, timeout=60)
    assert (restored.version, restored.digest) == (3, first.digest)
    assert first.digest != second.digest
    client.submit_evaluation(restored, EVALUATION)
    assert wait_until(lambda: client.get_report(3))["restored_version"] == 1

    roll_back(request_id="once")
    following = publish_next_version(client)
    assert following.version == 4
    assert wait_until(lambda: client.get_report(4))["restored_version"] is None
    assert [entry["action"] for entry in read_json(cluster.admin_kit, "audit")] == [
        "model.rollback"
    ]

    run_command(cluster.admin_kit, "model", "rollback", 4)
    assert client.fetch_model(after_version=4, timeout=60).digest == following.digest


def test_every_export_is_audited_once(cluster, admin, tmp_path):
    run_command(cluster.admin_kit, "model", "export", cwd=tmp_path)
    for offset in (1, 100):  # The second request resumes the first.
        query = {"offset": offset, "request_id": "resumed"}
        admin.request_bytes("GET", "/v1/admin/versions/0/model", query=query)
    entries = read_json(cluster.admin_kit, "audit")
    assert [(e["action"], e["details"]) for e in entries] == [("model.export", {"version": 0})] * 2
