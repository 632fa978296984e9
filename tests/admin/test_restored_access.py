"""A restore undoes no revocation, whether the backup or its source is the older."""

import json
from contextlib import closing

import pytest
from support.backups import restore_cluster
from support.cluster import copy_deployment, start_cluster
from support.commands import add_credential, read_json, run_command
from support.raw_api import RawApi

from layerfair.cluster.local import LocalCluster
from layerfair.cluster.ports import reserve_free_blocks
from layerfair.protocol.kit import generate_credential, hash_credential
from layerfair.tls.certificates import read_serial


def is_accepted(api):
    status = api.request("GET", "/v1/status").status
    assert status in (200, 401)
    return status == 200


@pytest.mark.parametrize("older_input", ["directory", "backup"])
def test_revoked_credentials_stay_revoked(cluster, tmp_path, older_input):
    admin_kit, member_kits = cluster.admin_kit, cluster.member_kits
    auditor_kit = add_credential(admin_kit, "first", "auditor")
    source = copy_deployment(cluster, tmp_path / "copy") if older_input == "directory" else cluster
    if older_input == "backup":
        run_command(admin_kit, "backup", "create", tmp_path / "backup")
    revoked_kits = (admin_kit, auditor_kit, member_kits["member-001"], member_kits["member-002"])
    revoked = list(map(RawApi, revoked_kits))
    run_command(admin_kit, "credential", "revoke", "first")
    run_command(admin_kit, "member", "revoke", "member-001")
    run_command(admin_kit, "member", "rotate", "member-002")
    later_kit = add_credential(admin_kit, "later", "auditor")
    run_command(admin_kit, "cluster", "rotate-admin")
    if older_input == "directory":
        run_command(admin_kit, "backup", "create", tmp_path / "backup")
    cluster.close()
    with restore_cluster(
        source, tmp_path / "backup", tmp_path / "restored", restores_access=False
    ) as restored:
        run_command(restored.admin_kit, "member", "confirm")
        assert not any(map(is_accepted, [*revoked, RawApi(admin_kit), RawApi(later_kit)]))
        reissued_kit = restored.directory / "credentials" / "later"
        for kit in (restored.admin_kit, reissued_kit, member_kits["member-002"]):
            assert is_accepted(RawApi(kit)), kit
        credentials = read_json(restored.admin_kit, "credential", "list")
        assert [credential["name"] for credential in credentials] == ["admin", "later"]


@pytest.mark.parametrize(
    "steps",
    [
        "copy rotate backup",
        "backup rotate copy",
        "rotate backup rotate copy",
        "rotate copy rotate backup",
        "rotate rotate backup rotate copy",
    ],
)
def test_rotation_that_saved_no_access_list(cluster, tmp_path, steps):
    apis = [RawApi(cluster.admin_kit)]
    for step in steps.split():
        if step == "copy":
            source = copy_deployment(cluster, tmp_path / "copy")
        elif step == "backup":
            run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
        else:
            (cluster.admin_kit / "credential").write_text(credential := generate_credential())
            body = json.dumps({"credential_hash": hash_credential(credential)})
            assert apis[-1].request("PUT", "/v1/admin/credential", body.encode()).status == 204
            apis.append(RawApi(cluster.admin_kit))
    cluster.close()
    with restore_cluster(
        source, tmp_path / "backup", tmp_path / "restored", restores_access=False
    ) as restored:
        assert is_accepted(RawApi(restored.admin_kit))
        assert not any(map(is_accepted, apis))


def test_older_directory_restores_no_old_address_or_certificate(tmp_path):
    def get_serial(cluster):
        return f"{read_serial(cluster.servers[0].config.identity_path):x}"

    with start_cluster(tmp_path / "cluster") as cluster:
        source, serials = copy_deployment(cluster, tmp_path / "copy"), {get_serial(cluster)}
        ((port, reservation),) = reserve_free_blocks(1).items()
    options = (f"--host=127.0.0.1:{port}", "--directory", cluster.directory)
    run_command(None, "cluster", "replace", "server-1", *options)
    reservation.close()
    with LocalCluster.open(cluster.directory) as cluster:
        serials.add(get_serial(cluster))
        run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    with restore_cluster(source, tmp_path / "backup", tmp_path / "restored"):
        assert set(RawApi(cluster.admin_kit).get_json("/v1/status")["revoked_serials"]) == serials

    moved = restore_cluster(cluster, tmp_path / "backup", tmp_path / "moved", server_count=1)
    with moved:
        run_command(moved.admin_kit, "backup", "create", tmp_path / "later-backup")
    for directory, backup_name in ((cluster, "later-backup"), (moved, "backup")):
        output_directory = tmp_path / f"from-{backup_name}"
        with closing(restore_cluster(directory, tmp_path / backup_name, output_directory)) as again:
            assert again.servers[0].url == moved.servers[0].url
