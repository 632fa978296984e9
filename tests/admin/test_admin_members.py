"""Adding, rotating and revoking members on a running server."""

import csv
import io
import shutil

import pytest
from support.cluster import edit_file, wait_until
from support.commands import read_json, run_command
from support.members import EVALUATION, perturb_weights, publish_next_version

from layerfair import Client
from layerfair.admin.kits import KitIssuer, rotate_administrator_credential
from layerfair.admin.session import AdminSession
from layerfair.client import ApiError, AuthenticationError
from layerfair.cluster.member_list import MAX_MEMBER_COUNT
from layerfair.errors import UnavailableError
from layerfair.protocol.kit import derive_directory_name, hash_credential, load_kit

MEMBERS = "/v1/admin/members"
AWKWARD_IDS = ["../etc", "..", "<script>x</script>", "=SUM(A1)", "[bold]x[/red]", "Crédit Łódź"]


def assert_refused(kit):
    with Client(kit) as client, pytest.raises(AuthenticationError):
        client.fetch_model()


def enroll(admin, credentials):
    members = [
        {"member_id": member_id, "credential_hash": hash_credential(credential)}
        for member_id, credential in credentials.items()
    ]
    admin.request_json("POST", MEMBERS, body={"members": members})


def test_names_stay_text(cluster, tmp_path):
    list_path, output_directory = tmp_path / "list.csv", tmp_path / "kits"
    rows = [f"{member_id};x" for member_id in ["member-001", *AWKWARD_IDS]]
    list_path.write_text("\r\n".join(["Member ID;City", "", *rows]), encoding="utf-8-sig")
    kit = cluster.admin_kit
    output = run_command(kit, "member", "add", "--csv", list_path, "--output", output_directory)
    assert "Skipped 1" in output
    kits = {load_kit(path).member_id: path for path in output_directory.iterdir()}
    assert sorted(kits) == sorted(AWKWARD_IDS)
    with Client(kits["[bold]x[/red]"]) as client:
        publish_next_version(client)
        wait_until(lambda: client.get_report(1))
    for arguments in (["member", "list"], ["report"], ["audit"]):
        output = run_command(kit, *arguments)
        assert all(member_id in output for member_id in AWKWARD_IDS)
    cells = [row[1] for row in csv.reader(io.StringIO(run_command(kit, "report", "--csv")))]
    assert "'=SUM(A1)" in cells
    run_command(kit, "member", "revoke", "..")
    assert_refused(kits[".."])


def test_rotation_replaces_only_that_credential(cluster, tmp_path):
    kit = cluster.member_kits["member-001"]
    old_kit = shutil.copytree(kit, tmp_path / "old")
    with Client(kit) as running, Client(cluster.member_kits["member-002"]) as other:
        run_command(cluster.admin_kit, "member", "rotate", "member-001")
        assert_refused(old_kit)
        assert running.fetch_model().digest == other.fetch_model().digest
    assert load_kit(kit).credential not in run_command(cluster.admin_kit, "audit", "--json")


def test_revoked_member_is_rejected_and_returns_with_a_new_credential(cluster, tmp_path):
    admin_kit, kit = cluster.admin_kit, cluster.member_kits["member-001"]
    old_kit = shutil.copytree(kit, tmp_path / "old")
    run_command(admin_kit, "cluster", "pause")
    with Client(kit) as client:
        model = client.fetch_model()
        receipt = client.submit_update(model, perturb_weights(model), EVALUATION)
    run_command(admin_kit, "member", "revoke", "member-001")
    assert_refused(kit)
    assert "revoked" in run_command(admin_kit, "member", "rotate", "member-001", expected_code=1)
    run_command(admin_kit, "cluster", "resume")
    with Client(cluster.member_kits["member-002"]) as client:
        assert "round 1 has 0 of the 1 update" in client.get_status()["waiting_reason"]
        assert client.submit_update(model, perturb_weights(model), EVALUATION).round_number == 1
        client.submit_evaluation(client.fetch_model(after_version=0, timeout=60), EVALUATION)
        assert "member-001" not in wait_until(lambda: client.get_report(1))["members"]

    run_command(admin_kit, "member", "add", "member-001")
    assert_refused(old_kit)
    with Client(kit) as client:
        assert client.get_receipt(receipt.update_id).state == "rejected"
        version = publish_next_version(client).version
        assert wait_until(lambda: client.get_report(version))["update_count"] == 1


class InterruptedSession(AdminSession):
    def apply(self, *arguments):
        super().apply(*arguments)
        raise UnavailableError("the reply was lost")


def test_administrator_rotation_survives_a_lost_reply(cluster, admin, tmp_path):
    old_kit = shutil.copytree(cluster.admin_kit, tmp_path / "old")
    with pytest.raises(UnavailableError):
        rotate_administrator_credential(InterruptedSession(admin))
    run_command(cluster.admin_kit, "cluster", "rotate-admin")
    assert "rotated" in run_command(old_kit, "cluster", "rotate-admin", expected_code=1)
    assert_refused(old_kit)
    assert [entry["action"] for entry in read_json(cluster.admin_kit, "audit")] == [
        "administrator.rotate"
    ]
    assert read_json(cluster.admin_kit, "status")["member_count"] == 3


@pytest.mark.parametrize("operation", ["add", "rotate"])
def test_kit_survives_a_lost_reply(cluster, admin, tmp_path, operation):
    issuer = KitIssuer(InterruptedSession(admin), tmp_path / "kits")
    member_id = "new" if operation == "add" else "member-001"
    issue = issuer.add_members if operation == "add" else lambda ids: issuer.rotate_credential(*ids)
    with pytest.raises(UnavailableError):
        issue([member_id])
    run_command(cluster.admin_kit, "member", operation, member_id, "--output", tmp_path / "kits")
    assert [path.name for path in (tmp_path / "kits").iterdir()] == [member_id]
    with Client(tmp_path / "kits" / derive_directory_name(member_id)) as client:
        assert client.fetch_model().version == 0
    assert len(read_json(cluster.admin_kit, "audit")) == 1


def test_refusals_change_nothing(cluster, admin):
    credential = load_kit(cluster.member_kits["member-001"]).credential
    admin.request_json("POST", f"{MEMBERS}/revoke", body={"member_id": "member-001"})
    for credentials, message in [
        ({"member-001": credential}, "was revoked"),
        ({"member-002": "other"}, "already enrolled"),
        ({"new": admin.kit.credential}, "already in use"),
        ({"new": "same", "newer": "same"}, "already in use"),
        ({"line\nbreak": "x"}, "unprintable"),
    ]:
        with pytest.raises(ApiError, match=message):
            enroll(admin, {"valid": "valid"} | credentials)
    assert len(admin.request_json("GET", MEMBERS)["members"]) == 3
    for arguments, message in [
        (["add", "member-002"], "already enrolled"),
        (["add", "members.csv"], "--csv"),
        (["revoke", "nobody"], "no member 'nobody'"),
        (["revoke", "Member-002"], "did you mean 'member-002'"),
        (["rotate", "nobody"], "no member 'nobody'"),
    ]:
        assert message in run_command(cluster.admin_kit, "member", *arguments, expected_code=1)


def test_member_list_does_not_undo_a_revocation(cluster, tmp_path):
    (tmp_path / "list.csv").write_text("id\nmember-001\nnew\n")
    run_command(cluster.admin_kit, "member", "revoke", "member-001")
    output = run_command(cluster.admin_kit, "member", "add", "--csv", tmp_path / "list.csv")
    assert "Added 1" in output
    assert "1 revoked member: 'member-001'" in output
    assert_refused(cluster.member_kits["member-001"])


def test_member_limit(admin):
    member_ids = [f"m{number}" for number in range(MAX_MEMBER_COUNT - 3)]
    for start in range(0, len(member_ids), 2000):
        enroll(admin, {member_id: member_id for member_id in member_ids[start : start + 2000]})
    with pytest.raises(ApiError, match=f"the limit is {MAX_MEMBER_COUNT}"):
        enroll(admin, {"extra": "extra"})
    assert admin.get_status()["member_count"] == MAX_MEMBER_COUNT


def test_rewritten_kit_keeps_its_reverse_proxy(cluster):
    kit, urls = cluster.member_kits["member-001"], ("https://localhost/layerfair",)
    changes = {"server_urls": urls, "trust_system_certificates": True}
    with edit_file(kit / "kit.json", lambda settings: settings.update(changes)):
        for arguments in (
            ("member", "rotate", "member-001"),
            ("cluster", "replace", "server-1", "--directory", cluster.directory),
        ):
            run_command(cluster.admin_kit, *arguments)
            rewritten = load_kit(kit)
            assert (rewritten.server_urls, rewritten.trust_system_certificates) == (urls, True)
