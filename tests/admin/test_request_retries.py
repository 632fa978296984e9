"""A delayed duplicate of an administrative request has the outcome of the first attempt."""

import json

from support.commands import read_json
from support.raw_api import RawApi, connect_members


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
