"""Named credentials: their roles, their revocation and their audit entries."""

import json
import re
import ssl
from contextlib import closing
from http.client import HTTPSConnection

import pytest
from support.commands import add_credential, read_json, run_command
from support.raw_api import RawApi, connect_members

from layerfair.errors import LayerfairError
from layerfair.protocol.kit import hash_credential, load_kit
from layerfair.server.api.openapi_operations import OPERATIONS


def list_allowed_operations(kit):
    api, allowed = RawApi(kit), []
    for operation in OPERATIONS:
        method, path = re.sub("{.*?}", "1" * 11, operation.route).split()
        if operation.role != "public" and api.request(method, path).status != 403:
            allowed.append(operation)
    return allowed


def test_read_only_credentials_change_nothing_and_download_no_model_or_update(cluster):
    connect_members(cluster)[0].complete_round()
    metrics_kit = add_credential(cluster.admin_kit, "prometheus", "metrics")
    assert [entry.route for entry in list_allowed_operations(metrics_kit)] == ["GET /metrics"]
    assert b"layerfair_published_version 1" in RawApi(metrics_kit).request("GET", "/metrics").body

    auditor_kit = add_credential(cluster.admin_kit, "audit@example.org", "auditor")
    for operation in list_allowed_operations(auditor_kit):
        assert operation.route.startswith("GET ")
        assert operation.responses[200].keys() <= {"application/json", "text/csv", "text/plain"}
    assert read_json(auditor_kit, "status")["member_count"] == len(cluster.member_kits)
    assert "member-001" in RawApi(auditor_kit).wait_for_report(1)["members"]
    for command in ("status", "report", "audit", "member list", "model list", "credential list"):
        assert run_command(auditor_kit, *command.split())
    assert "max_staleness" in run_command(auditor_kit, "cluster", "set")
    assert read_json(auditor_kit, "member", "settings") == {}
    assert "has the role auditor" in run_command(auditor_kit, "cluster", "pause", expected_code=1)


def test_administrators_are_audited_rotated_and_revoked_separately(cluster):
    first_kit = cluster.admin_kit
    second_kit = add_credential(first_kit, "second", "administrator")
    old_second = RawApi(second_kit)
    run_command(second_kit, "cluster", "rotate-admin")
    assert old_second.request("GET", "/v1/status").status == 401
    run_command(first_kit, "cluster", "pause")
    error = run_command(second_kit, "credential", "revoke", "second", expected_code=1)
    assert "cannot revoke itself" in error
    run_command(second_kit, "credential", "revoke", "admin")
    assert RawApi(first_kit).request("GET", "/v1/status").status == 401
    assert [(e["credential_name"], e["action"]) for e in read_json(second_kit, "audit")] == [
        ("admin", "credential.add"),
        ("second", "administrator.rotate"),
        ("admin", "settings.change"),
        ("second", "credential.revoke"),
    ]


def test_request_that_began_before_a_revocation_is_refused(cluster):
    kit = load_kit(add_credential(cluster.admin_kit, "second", "administrator"))
    body = json.dumps({"name": "third", "role": "administrator", "credential_hash": "0" * 64})
    address, context = (
        cluster.servers[0].config.address,
        ssl.create_default_context(cafile=kit.ca_path),
    )
    with closing(HTTPSConnection(address.host, address.api_port, context=context)) as connection:
        headers = {"Authorization": f"Bearer {kit.credential}", "Content-Length": len(body)}
        connection.request("POST", "/v1/admin/credentials", body[:1], headers)
        administrator = RawApi(cluster.admin_kit)
        assert administrator.request("DELETE", "/v1/admin/credentials/second").status == 204
        connection.send(body[1:].encode())
        with connection.getresponse() as response:
            assert response.status == 401


def test_repeated_command_keeps_the_kit_and_a_conflict_changes_nothing(cluster, admin):
    credential = load_kit(add_credential(cluster.admin_kit, "audit", "auditor")).credential
    assert load_kit(add_credential(cluster.admin_kit, "audit", "auditor")).credential == credential
    expected = read_json(cluster.admin_kit, "credential", "list")
    for arguments, message in (
        (["audit"], "belongs to the credential 'audit'"),
        (["../admin"], "NAME is '../admin'"),
        (["member-001", "--output", cluster.directory / "members"], "kit of another member"),
    ):
        command = ["credential", "add", "--role=metrics", *arguments]
        assert message in run_command(cluster.admin_kit, *command, expected_code=1)
    member = {"member_id": "new", "credential_hash": hash_credential(credential)}
    with pytest.raises(LayerfairError, match="already in use"):
        admin.request_json("POST", "/v1/admin/members", body={"members": [member]})
    assert read_json(cluster.admin_kit, "credential", "list") == expected

    run_command(cluster.admin_kit, "credential", "revoke", "audit")
    assert load_kit(add_credential(cluster.admin_kit, "audit", "auditor")).credential != credential
