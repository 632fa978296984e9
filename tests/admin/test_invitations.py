"""Enrollment by invitation, and a member's preflight check."""

import json
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from urllib.parse import quote

import pytest
from support.backups import rehearse_restore, restore_cluster
from support.cluster import start_cluster, wait_until
from support.commands import read_json, run_command
from support.moves import finish_move, prepare_move
from support.raw_api import RawApi

from layerfair.admin.invitations import (
    approve_members,
    fetch_invitations,
    invite_members,
    withdraw_invitations,
)
from layerfair.admin.session import open_session
from layerfair.client import ApiError, joining
from layerfair.client.joining import join_deployment
from layerfair.client.preflight import run_preflight
from layerfair.cluster.local import LocalCluster
from layerfair.errors import ConfigurationError
from layerfair.protocol.invitations import load_invitation
from layerfair.protocol.kit import hash_credential, load_kit


def get_status_code(kit):
    return RawApi(kit).request("GET", "/v1/status").status


def list_outcomes(kit):
    return [(check.name, check.outcome) for check in run_preflight(kit, retry_timeout=30)]


def test_member_joins_with_its_own_credential_while_a_server_is_down(tmp_path):
    with start_cluster(tmp_path / "cluster", server_count=3, member_count=0) as cluster:
        admin_kit, kit, member_id = cluster.admin_kit, tmp_path / "kit", "Crédit Nord/1"
        run_command(admin_kit, "member", "invite", member_id)
        (path,) = (cluster.directory / "invitations").iterdir()
        content = path.read_bytes()
        assert "Skipped 1" in run_command(admin_kit, "member", "invite", member_id)
        assert path.read_bytes() == content
        error = run_command(admin_kit, "member", "approve", member_id, expected_code=1)
        assert "has not run `layerfair join`" in error
        cluster.servers[2].kill()
        output = run_command(None, "join", path, "--output", kit)
        assert run_command(None, "join", path, "--output", kit) == output
        assert "must still approve" in run_command(kit, "preflight", expected_code=1)
        error = run_command(None, "join", path, "--output", tmp_path / "other", expected_code=1)
        assert "already used" in error
        arguments = ("member", "approve", member_id, "--fingerprint")
        assert "not '0000'" in run_command(admin_kit, *arguments, "0000", expected_code=1)
        fingerprint = re.search(r"fingerprint: (\S+)", output)[1]
        assert fingerprint in run_command(admin_kit, "member", "invitations")
        with ThreadPoolExecutor() as executor:
            waiting = executor.submit(join_deployment, path, kit, wait_seconds=300)
            assert "Approved 1" in run_command(admin_kit, *arguments, fingerprint.upper())
            assert waiting.result().is_approved
        assert "Approved 0" in run_command(admin_kit, *arguments, fingerprint)
        assert sorted(list_outcomes(kit)) == [
            ("credential", "ok"),
            ("kit", "ok"),
            ("server", "ok"),
            ("server", "ok"),
            ("server", "warning"),
            ("state", "ok"),
        ]
        with pytest.raises(ApiError, match="unknown, used or withdrawn"):
            join_deployment(path, tmp_path / "other")
        audit = [
            (e["action"], e["details"].get("member_ids")) for e in read_json(admin_kit, "audit")
        ]
        assert [entry for entry in audit if entry[1]] == [
            (f"member.{name}", [member_id]) for name in ("invite", "join", "approve")
        ]
    credential = load_kit(kit).credential.encode()
    files = filter(lambda path: path.is_file(), cluster.directory.rglob("*"))
    assert [path for path in files if credential in path.read_bytes()] == []


def test_expired_withdrawn_foreign_and_damaged_invitations_are_refused(cluster, tmp_path):
    with open_session(cluster.admin_kit, 60) as session:
        path = invite_members(session, ["late"], tmp_path, validity_seconds=0.001)["late"]
        wait_until(lambda: fetch_invitations(session)["late"]["state"] == "expired")
        with pytest.raises(ApiError, match="the invitation expired at"):
            join_deployment(path, kit := tmp_path / "kit")
        invite_members(session, ["late"], tmp_path)
        headers = {"Authorization": f"Bearer {load_invitation(path).secret}"}
        api = RawApi(cluster.admin_kit)
        assert api.request("GET", "/v1/model", headers=headers).status == 401
        first_hash = join_deployment(path, kit) and hash_credential(load_kit(kit).credential)
        withdraw_invitations(session, ["late"])
        with pytest.raises(ApiError, match="unknown, used or withdrawn"):
            join_deployment(path, kit)
        invite_members(session, ["late"], tmp_path)
        join_deployment(path, kit)
        delayed = {"members": [{"member_id": "late", "credential_hash": first_hash}]}
        with pytest.raises(ApiError, match="does not await approval with the fingerprint"):
            session.apply("POST", "/v1/admin/invitations/approve", delayed)
        # Enrolling the ID in another way ends its invitation, so no approval undoes a revocation.
        run_command(cluster.admin_kit, "member", "add", "late")
        run_command(cluster.admin_kit, "member", "revoke", "late")
        assert approve_members(session) == []
        invite_members(session, ["late"], tmp_path)
    with pytest.raises(ConfigurationError, match="holds the kit of another member"):
        join_deployment(path, cluster.member_kits["member-001"])
    other_authority = start_cluster(tmp_path / "other")
    other_authority.close()
    certificate = load_kit(other_authority.admin_kit).ca_path.read_text()
    document = json.loads(path.read_text())
    for content, message in (
        (json.dumps(document | {"ca_certificate": certificate}), "does not verify the server"),
        (json.dumps(document | {"ca_certificate": certificate[:99]}), "not an intact invitation"),
        (path.read_text()[:-9], "not an intact invitation"),
        ((kit / "kit.json").read_text(), "`layerfair member invite` did not write it"),
    ):
        (tmp_path / "changed").write_text(content)
        with pytest.raises(ConfigurationError, match=message):
            join_deployment(tmp_path / "changed", tmp_path / "unused")


def test_join_that_was_interrupted_and_then_approved_keeps_its_credential(
    cluster, tmp_path, monkeypatch
):
    redeem_invitation = joining._redeem_invitation

    def lose_reply(*arguments):
        redeem_invitation(*arguments)
        raise KeyboardInterrupt

    with open_session(cluster.admin_kit, 60) as session:
        path = invite_members(session, ["north"], tmp_path)["north"]
        with monkeypatch.context() as patch:
            patch.setattr(joining, "_redeem_invitation", lose_reply)
            with pytest.raises(KeyboardInterrupt):
                join_deployment(path, tmp_path / "kit")
        assert approve_members(session) == ["north"]
    assert join_deployment(path, tmp_path / "kit").is_approved
    assert get_status_code(tmp_path / "kit") == 200


def test_600_members_are_approved_at_once_and_each_invitation_has_one_winner(cluster, tmp_path):
    member_ids, api = [f"union {number}" for number in range(600)], RawApi(cluster.admin_kit)

    def redeem(member_id, attempt):
        body = json.dumps({"credential_hash": hash_credential(f"{member_id} {attempt}")}).encode()
        headers = {"Authorization": f"Bearer {load_invitation(paths[member_id]).secret}"}
        target = f"/v1/invitation?member_id={quote(member_id)}"
        return api.request("PUT", target, body, headers).status

    with open_session(cluster.admin_kit, 60) as session, ThreadPoolExecutor(8) as executor:
        paths = invite_members(session, member_ids, tmp_path)
        statuses = executor.map(redeem, [member_ids[0]] * 4, range(4))
        assert sorted(statuses) == [204, 409, 409, 409]
        assert set(executor.map(redeem, member_ids[1:], [0] * 599)) == {204}
    assert "Approved 600 members" in run_command(cluster.admin_kit, "member", "approve", "--all")
    assert api.get_json("/v1/status")["member_count"] == 603
    assert read_json(cluster.admin_kit, "member", "invitations") == []


def test_move_keeps_invitations_and_a_restore_revives_none(tmp_path):
    member_ids = ["approved", "revoked", "withdrawn"]
    with ExitStack() as stack:
        source = stack.enter_context(start_cluster(tmp_path / "source"))
        with open_session(source.admin_kit, 60) as session:
            paths = invite_members(session, member_ids, tmp_path / "invitations")
        join_deployment(paths["revoked"], tmp_path / "revoked")
        finish_move(moved := prepare_move(stack, source, tmp_path / "moved", 1))
        run_command(moved.admin_kit, "backup", "create", tmp_path / "backup")
        join_deployment(paths["approved"], tmp_path / "approved")
        assert "Approved 2" in run_command(moved.admin_kit, "member", "approve", "--all")
        run_command(moved.admin_kit, "member", "revoke", "revoked")
        run_command(moved.admin_kit, "member", "uninvite", "withdrawn")
    with restore_cluster(moved, tmp_path / "backup", tmp_path / "new", server_count=1) as restored:
        urls = {"server_urls": [restored.servers[0].url]}
        for path in (*paths.values(), *(tmp_path / name / "kit.json" for name in member_ids[:2])):
            path.write_text(json.dumps(json.loads(path.read_text()) | urls))
        assert "Approved 0" in run_command(restored.admin_kit, "member", "approve", "--all")
        assert [get_status_code(tmp_path / name) for name in member_ids[:2]] == [200, 401]
        for path in paths.values():
            with pytest.raises(ApiError, match="precedes the restore of a backup"):
                join_deployment(path, tmp_path / f"second-{path.stem}")


def test_preflight_names_each_problem(cluster, tmp_path, monkeypatch):
    kit = shutil.copytree(cluster.member_kits["member-001"], tmp_path / "kit")
    assert {check["outcome"] for check in read_json(kit, "preflight")} == {"ok"}
    assert list_outcomes(cluster.admin_kit) == list_outcomes(tmp_path) == [("kit", "failed")]
    kit.chmod(0o755)
    (kit / "credential").chmod(0o644)
    assert ("permissions", "warning") in list_outcomes(kit)
    with monkeypatch.context() as patch:
        usage = shutil.disk_usage(kit)._replace(free=100)
        patch.setattr(shutil, "disk_usage", lambda _: usage)
        assert ("state", "failed") in list_outcomes(kit)
    shutil.copy(cluster.member_kits["member-002"] / "credential", kit)
    assert "it belongs to 'member-002'" in run_command(kit, "preflight", expected_code=1)
    cluster.servers[0].kill()
    error = run_command(kit, "preflight", "--timeout", 0, expected_code=1)
    assert f"the server check failed: {cluster.servers[0].url}" in error


def test_new_id_must_differ_from_the_others_in_more_than_case(cluster, tmp_path):
    kit = cluster.admin_kit
    run_command(kit, "member", "invite", "north")
    for command in ("add", "invite"):
        for member_ids in (["Member-001"], ["NORTH"], ["metro", "Metro"]):
            error = run_command(kit, "member", command, *member_ids, expected_code=1)
            assert f"{member_ids[-1]!r} differs from {member_ids[-1].lower()!r} only in" in error
    assert len(list(cluster.directory.glob("invitations/*"))) == 1
    with pytest.raises(ConfigurationError, match="only in case"):
        LocalCluster.create(
            tmp_path / "new", cluster.directory / "initial.safetensors", 1, ["a", "A"]
        )

    # A revocation frees the spelling. Both IDs are then listed, as they can be in release 0.4.0.
    run_command(kit, "member", "revoke", "member-001")
    run_command(kit, "member", "add", "Member-001")
    run_command(kit, "member", "add", "member-001")
    run_command(kit, "member", "rotate", "Member-001")
    run_command(kit, "backup", "create", backup := tmp_path / "backup")
    with rehearse_restore(cluster, backup, tmp_path / "rehearsal") as rehearsal:
        listed = run_command(rehearsal.admin_kit, "member", "list").split()
    assert {"member-001", "Member-001"} <= set(listed)


def test_second_revocation_withdraws_a_pending_credential(cluster, tmp_path):
    run_command(cluster.admin_kit, "member", "revoke", "member-001")
    with open_session(cluster.admin_kit, 60) as session:
        path = invite_members(session, ["member-001"], tmp_path)["member-001"]
    join_deployment(path, tmp_path / "kit")
    run_command(cluster.admin_kit, "member", "revoke", "member-001")
    error = run_command(cluster.admin_kit, "member", "approve", "member-001", expected_code=1)
    assert "no invitation" in error
    assert get_status_code(tmp_path / "kit") == 401


def test_kit_of_a_join_after_a_move_has_the_new_addresses(cluster, tmp_path):
    with open_session(cluster.admin_kit, 60) as session:
        path = invite_members(session, ["north"], tmp_path)["north"]
    with ExitStack() as stack:
        finish_move(moved := prepare_move(stack, cluster, tmp_path / "moved", 1))
        join_deployment(path, tmp_path / "kit")
        assert moved.servers[0].config.address.url in load_kit(tmp_path / "kit").server_urls
