"""A delayed duplicate of an administrative request has the outcome of the first attempt."""

import json

from support.commands import add_credential, read_json, run_command
from support.raw_api import RawApi, connect_members

from layerfair.protocol.kit import hash_credential, load_kit


def test_duplicate_of_a_request_that_changed_nothing_is_not_applied(cluster):
    admin, path = RawApi(cluster.admin_kit), "/v1/admin/versions/0/pin"
    resume = ("PATCH", "/v1/admin/settings?request_id=resume", b'{"paused": null}')
    assert admin.request("DELETE", f"{path}?request_id=unpin").status == 204
    assert admin.request(*resume).status == 200
    assert admin.request("PUT", path).status == 204
    assert admin.request("PATCH", "/v1/admin/settings", b'{"paused": true}').status == 200

    assert admin.request("DELETE", f"{path}?request_id=unpin").status == 204
    assert admin.request(*resume).json["settings"]["paused"]
    assert admin.get_json("/v1/admin/versions")["versions"][0]["is_pinned"]
    actions = [entry["action"] for entry in read_json(cluster.admin_kit, "audit")]
    assert actions == ["model.pin", "settings.change"]


def test_duplicate_of_a_refused_request_is_not_applied(cluster):
    def request_rollback(version):
        body = json.dumps({"version": version}).encode()
        return admin.request("POST", "/v1/admin/rollback?request_id=rollback", body)

    admin, member = RawApi(cluster.admin_kit), connect_members(cluster)[0]
    refusal = request_rollback(1)
    assert refusal.problem == (404, "not_found")
    for _ in range(2):
        member.complete_round()
    assert request_rollback(1).json == refusal.json
    assert read_json(cluster.admin_kit, "audit") == []
    assert request_rollback(0).status == 204  # A corrected request may have the same ID.
    assert request_rollback(1).problem == (409, "conflict")


def test_retired_credential_never_becomes_valid_again(cluster):
    def send_hash(path, credential, **fields):
        body = json.dumps({"credential_hash": hash_credential(credential), **fields}).encode()
        return admin.request("POST", f"/v1/admin/{path}", body).status

    admin, kit = RawApi(cluster.admin_kit), cluster.member_kits["member-001"]
    retired = [load_kit(kit).credential, load_kit(cluster.member_kits["member-002"]).credential]
    retired.append(load_kit(add_credential(cluster.admin_kit, "former", "auditor")).credential)
    run_command(cluster.admin_kit, "member", "rotate", "member-001")
    run_command(cluster.admin_kit, "member", "revoke", "member-002")
    run_command(cluster.admin_kit, "credential", "revoke", "former")
    for credential in retired:
        assert send_hash("members/rotate", credential, member_id="member-001") == 409
        assert send_hash("credentials", credential, name="former", role="auditor") == 409
    assert RawApi(kit).request("GET", "/v1/status").status == 200

    (kit.parent / ".member-003.pending").write_text(retired[0])  # Of an interrupted command.
    arguments = (cluster.admin_kit, "member", "rotate", "member-003")
    assert "run this command again" in run_command(*arguments, expected_code=1)
    run_command(*arguments)
