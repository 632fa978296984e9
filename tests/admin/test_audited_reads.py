"""Every snapshot and model that an administrator takes has an audit entry with its credential."""

from support.commands import add_credential
from support.raw_api import RawApi, connect_members


def list_names(admin, action):
    entries = admin.get_json("/v1/admin/audit")["entries"]
    return [entry["credential_name"] for entry in entries if entry["action"] == action]


def test_backups_under_one_id_are_audited_unless_they_are_retries(cluster):
    admin, path = RawApi(cluster.admin_kit), "/v1/admin/backups/nightly"
    second = RawApi(add_credential(cluster.admin_kit, "second", "administrator"))
    for api, method, query in [
        (admin, "PUT", ""),
        (admin, "PUT", ""),  # A retry.
        (admin, "DELETE", ""),
        (admin, "PUT", ""),
        (admin, "PUT", "?request_id=later"),
        (admin, "PUT", "?request_id=later"),  # A retry.
        (second, "PUT", "?request_id=later"),
    ]:
        assert api.request(method, path + query).status in (200, 204)
    assert list_names(admin, "backup.start") == ["admin", "admin", "admin", "second"]


def test_downloads_by_administrators_are_audited(cluster):
    admin, member = RawApi(cluster.admin_kit), connect_members(cluster)[0]
    second = RawApi(add_credential(cluster.admin_kit, "second", "administrator"))
    path = "/v1/admin/versions/0/model?request_id=used"
    assert [api.request("GET", path).status for api in (admin, admin, second)] == [200, 200, 409]
    assert admin.request("POST", "/v1/admin/releases", b'{"version": 0}').status == 200
    for path in ("/v1/model", "/v1/release"):
        assert [api.request("GET", path).status for api in (member, second)] == [200, 200]
    assert second.request("GET", "/v1/model?after_version=0").status == 204
    assert list_names(admin, "model.export") == ["admin", "second", "second"]
