"""Erasing a member from every model, the archives, the audit log and a restored backup."""

import json
import zlib
from contextlib import ExitStack, closing, suppress

import numpy as np
import pytest
from support.backups import restore_cluster
from support.cluster import copy_deployment, start_cluster, wait_until
from support.commands import read_json, run_command
from support.models import ModelApi, add_model
from support.moves import finish_move, prepare_move
from support.raw_api import RawApi, assert_no_unexpected_errors, encode_delta
from support.raw_releases import ReleaseDriver, start_release_cluster

from layerfair import Client, Evaluation
from layerfair._support.serialization import encode_json
from layerfair.admin.invitations import invite_members, withdraw_invitations
from layerfair.admin.session import open_session
from layerfair.archive.frames import join_frames, split_frames
from layerfair.archive.release_lookup import ArchivedRelease
from layerfair.client import ApiError, Transport
from layerfair.client.joining import join_deployment
from layerfair.cluster.local import LocalCluster, stop_servers
from layerfair.coordinator.erased_records import rewrite_segment
from layerfair.rounds import keys
from layerfair.rounds.pseudonyms import replace_member_ids
from layerfair.rounds.records import Publication, StoredEvaluation, UpdateInput
from layerfair.rounds.releases.records import Release, ReleaseResults
from layerfair.storage.layout import ObjectReference, StoredModel

NAME = "Zzyzx Cr\u00e9dit's"
MARKER = b"Zzyzx"


def list_naming_parts(admin_kit, directory):
    """Back up the deployment, and return the keys and objects that contain the member's name."""
    run_command(admin_kit, "backup", "create", directory)
    entries = json.loads((directory / "backup.json").read_bytes())["entries"]
    contents = {key: f"{key} {value}".encode() for key, value, _ in entries}
    for path in (directory / "objects").iterdir():
        content = path.read_bytes()
        if path.name.startswith("archive"):
            content = b"".join(map(zlib.decompress, split_frames(content, 0).values()))
        contents[path.name] = content
    return [name for name, content in contents.items() if MARKER in content]


def fetch_json(kit, path):
    with Transport(kit) as transport:
        return transport.request_json("GET", path)


def get_erasure(admin_kit):
    (erasure,) = fetch_json(admin_kit, "/v1/admin/erasures")["erasures"]
    return erasure


def complete_round(client):
    model, evaluation = client.fetch_model(), Evaluation(0.5, 0.8, 100)
    weights = {name: tensor + np.float32(1e-3) for name, tensor in model.weights.items()}
    receipt = client.submit_update(model, weights, evaluation)
    model = client.fetch_model(after_version=receipt.round_number - 1)
    client.submit_evaluation(model, evaluation)


def add_member(cluster):
    run_command(cluster.admin_kit, "member", "add", NAME)
    return next(cluster.directory.glob("members/zzyzx*"))


def list_update_ids(admin):
    """Return the IDs of the objects that hold stored and pending updates."""
    manifest = admin.request("PUT", "/v1/admin/backups/list").json
    admin.request("DELETE", "/v1/admin/backups/list")
    entries = {key: value for key, value, _ in manifest["entries"]}
    return {
        json.loads(value)["reference"]["object_id"]
        for key, value in entries.items()
        if "update/Zzyzx" in key
    }


def test_erasure_leaves_no_update_and_no_name_in_any_model(tmp_path):
    with start_release_cluster(tmp_path, server_count=3, member_count=2) as cluster:
        admin_kit, kit = cluster.admin_kit, add_member(cluster)
        run_command(admin_kit, "member", "rotate", NAME)
        driver, leaver = ReleaseDriver(cluster), RawApi(kit)
        admin, stayer_kit = driver.admin, cluster.member_kits["member-001"]
        driver.members = [*driver.members[:2], leaver]
        add_model(cluster, "retired")
        old_leaver, old_stayer = (ModelApi(path, "retired") for path in (kit, stayer_kit))
        old_stayer.wait_for_report(old_leaver.complete_round().version)
        old_stayer.put_evaluation(old_stayer.fetch_model(), accuracy=0.25)
        run_command(admin_kit, "models", "retire", "retired")
        leaver.put_evaluation(leaver.fetch_model())
        leaver.wait_for_report(leaver.complete_round("contribution").version)
        driver.decide_candidate()
        assert admin.request("PATCH", "/v1/admin/settings", b'{"min_updates": 3}').status == 200
        assert leaver.put_update("pending", leaver.fetch_model()).status == 200

        def read_reports():
            paths = ["reports/1", "releases/1"]
            paths += [f"models/retired/reports/1?revision={number}" for number in (1, 2)]
            return [fetch_json(admin_kit, f"/v1/{path}") for path in paths]

        def list_update_files():
            paths = cluster.directory.glob("servers/*/data/shards-v1/**/*")
            return [path for path in paths if any(key in path.name for key in object_ids)]

        object_ids, reports = list_update_ids(admin), read_reports()
        assert len(object_ids) == 3
        assert list_update_files()
        assert len(list_naming_parts(admin_kit, tmp_path / "before")) > 10

        assert "These remain" in run_command(admin_kit, "member", "erase", NAME, "--yes")
        pseudonym = get_erasure(admin_kit)["pseudonym"]
        assert pseudonym in run_command(admin_kit, "member", "erase", NAME, "--yes")
        assert leaver.request("GET", "/v1/status").status == 401
        for command in ("add", "invite"):
            error = run_command(admin_kit, "member", command, NAME, expected_code=1)
            assert "is not finished" in error
        wait_until(lambda: get_erasure(admin_kit)["pending_reasons"])
        assert "must publish a round" in run_command(admin_kit, "member", "erasures")
        assert admin.request("PATCH", "/v1/admin/settings", b'{"min_updates": 1}').status == 200
        driver.members.remove(leaver)
        driver.complete_round()
        wait_until(lambda: not list_update_files(), timeout=180)

        name = wait_until(lambda: fetch_json(admin_kit, "/v1/status")["coordinator"])
        coordinator = next(s for s in cluster.servers if s.config.address.name == name)
        coordinator.kill()
        with Client(stayer_kit) as client:
            wait_until(lambda: complete_round(client) or get_erasure(admin_kit)["finished_at"], 400)
        assert get_erasure(admin_kit)["member_id"] is None
        assert list_naming_parts(admin_kit, tmp_path / "after") == []

        def read_erased_reports():
            return None if MARKER in json.dumps(current := read_reports()).encode() else current

        erased_reports = wait_until(read_erased_reports)
        for before, after in zip(reports, erased_reports, strict=True):
            assert after["members"][pseudonym] == before["members"][NAME]
            assert after["members"].keys() - {pseudonym} == before["members"].keys() - {NAME}
            assert after["headline"] == before["headline"]
        assert [r["evaluation_count"] for r in erased_reports[2:]] == [1, 2]
        audit = read_json(admin_kit, "audit")
        assert [e["action"] for e in audit if e["details"].get("member_ids") == [pseudonym]] == [
            f"member.{action}" for action in ("add", "rotate", "revoke", "erase")
        ]
        coordinator.start()

        def is_index_clean(server):
            paths = server.data_directory.glob("**/archive-index-v1.sqlite*")
            with suppress(FileNotFoundError):
                return not any(MARKER in path.read_bytes() for path in paths)

        wait_until(lambda: all(map(is_index_clean, cluster.servers)), timeout=180)
        run_command(admin_kit, "member", "add", NAME)
        with pytest.raises(ApiError, match="contribution"):
            fetch_json(kit, "/v1/updates/contribution")
        assert_no_unexpected_errors(cluster)


def test_restore_of_an_earlier_backup_erases_the_member_again_also_after_a_move(tmp_path):
    with start_cluster(tmp_path / "source") as source:
        RawApi(kit := add_member(source)).fetch_model()
        assert list_naming_parts(source.admin_kit, tmp_path / "backup")
        run_command(source.admin_kit, "member", "rotate", NAME)
        run_command(source.admin_kit, "member", "erase", NAME, "--yes")
        pseudonym = get_erasure(source.admin_kit)["pseudonym"]
    with ExitStack() as stack:
        restored = restore_cluster(source, tmp_path / "backup", tmp_path / "new", server_count=1)
        stack.enter_context(restored)
        finish_move(moved := prepare_move(stack, restored, tmp_path / "moved", 1))
        wait_until(lambda: get_erasure(moved.admin_kit)["finished_at"])
        assert list_naming_parts(moved.admin_kit, tmp_path / "after") == []
        assert get_erasure(moved.admin_kit)["pseudonym"] == pseudonym
        moved_kit = moved.directory / "members" / kit.name
        assert RawApi(moved_kit).request("GET", "/v1/status").status == 401


@pytest.mark.parametrize("state", ["invited", "pending", "withdrawn"])
def test_id_that_was_only_invited_is_erased(cluster, tmp_path, state):
    admin_kit = cluster.admin_kit
    with open_session(admin_kit, 60) as session:
        path = invite_members(session, [NAME], tmp_path)[NAME]
        if state == "withdrawn":
            withdraw_invitations(session, [NAME])
    if state == "pending":
        join_deployment(path, tmp_path / "kit")
    assert list_naming_parts(admin_kit, tmp_path / "before")
    run_command(admin_kit, "member", "erase", NAME, "--yes")
    wait_until(lambda: get_erasure(admin_kit)["finished_at"])
    assert list_naming_parts(admin_kit, tmp_path / "after") == []
    assert "no invitation" in run_command(admin_kit, "member", "approve", NAME, expected_code=1)
    for name in (NAME, get_erasure(admin_kit)["pseudonym"]):
        error = run_command(admin_kit, "member", "erase", name, "--yes", expected_code=1)
        assert "there is no member" in error


def test_erasure_deletes_the_scratch_files_of_paused_models(cluster):
    add_model(cluster, "loans")
    kit, scratch = add_member(cluster), cluster.servers[0].data_directory / "scratch"
    for name in ("default", "loans"):
        run_command(cluster.admin_kit, "cluster", "pause", "--model", name)

    def leave_partial_upload(api):
        known_paths, headers = set(scratch.glob("uploads/*")), {"Layerfair-Upload-Id": "p" * 16}
        content = encode_delta((model := api.fetch_model()).create_delta())
        connection = api.start_update("partial", model, content, len(content) // 2, headers)
        (path,) = wait_until(lambda: set(scratch.glob("uploads/*.p*")) - known_paths)
        connection.close()
        return path

    paths = [scratch / "sketches" / "0-64", scratch / "model-loans" / "sketches" / "0-64"]
    for api in (RawApi(kit), ModelApi(kit, "loans")):
        paths.append(leave_partial_upload(api))
        headers = {"Layerfair-Upload-Id": "f" * 16}
        assert api.put_update("finished", api.fetch_model(), headers=headers).status == 200
    other_path = leave_partial_upload(RawApi(cluster.member_kits["member-001"]))
    for path in paths[:2]:  # Only far larger rounds save sketches.
        path.write_bytes(b"sketch")
    paths += scratch.glob("**/finished-uploads/*")
    assert sum(path.exists() for path in paths) == 6

    run_command(cluster.admin_kit, "member", "erase", NAME, "--yes")
    wait_until(lambda: not any(path.exists() for path in paths))
    assert other_path.exists()


def test_unknown_and_enrolled_members_are_not_erased(cluster):
    error = run_command(cluster.admin_kit, "member", "erase", "member-01", "--yes", expected_code=1)
    assert "did you mean 'member-001'" in error
    admin, body = RawApi(cluster.admin_kit), b'{"member_id": "member-001"}'
    assert admin.request("POST", "/v1/admin/erasures", body).problem == (409, "conflict")
    assert read_json(cluster.admin_kit, "member", "erasures") == []


@pytest.mark.parametrize("member_id", ["17", "auc", "int4", "member_id"])
def test_id_that_equals_another_string_is_replaced_only_as_an_id(member_id):
    def create_records(name):
        update = UpdateInput(name, "17", 0, 0.5, 1, encoding="int4")
        rejections = {name: f"member {name!r} was removed", "other": "base_version 17 is stale"}
        timings = {"auc": 1.0}
        publication = Publication(
            "17", 0, (update,), rejections, (), 1, (name,), None, None, timings
        )
        return publication, StoredEvaluation(name, 17, 0.5, None, 1, metrics={"auc": 0.5})

    assert replace_member_ids(create_records(member_id), {member_id: "x"}) == create_records("x")


def test_only_the_frames_of_archived_releases_that_name_the_member_are_rewritten():
    def create_segment(name):
        model, frames = StoredModel(reference=ObjectReference("model-1", 1), digest="digest"), {}
        for number, member_id in enumerate([name, "other"], 1):
            release = Release(number, model, 1, 0.0, "comparison", "it won")
            evaluations = (StoredEvaluation(member_id, 1, 0.5, 0.75, 10),)
            results = ReleaseResults(release, evaluations, (member_id,), {member_id: None})
            frames[number] = zlib.compress(encode_json(ArchivedRelease(results)))
        return join_frames(frames)

    rewritten = rewrite_segment(keys.RELEASE_ARCHIVE, create_segment(NAME), {NAME: "x"})
    assert rewritten == create_segment("x")
    assert rewrite_segment(keys.RELEASE_ARCHIVE, rewritten, {NAME: "x"}) is None


@pytest.mark.parametrize("is_committed", [True, False])
def test_paused_model_does_not_delay_the_erasure_of_an_absentee(cluster, tmp_path, is_committed):
    add_member(cluster)
    member = RawApi(cluster.member_kits["member-001"])
    member.wait_for_report(member.complete_round().version)
    if not is_committed:
        member.put_update("last", member.fetch_model())
        member.fetch_model(1)
    before = fetch_json(cluster.admin_kit, "/v1/reports/1")
    run_command(cluster.admin_kit, "member", "erase", NAME, "--yes")
    wait_until(lambda: get_erasure(cluster.admin_kit)["pending_reasons"])
    run_command(cluster.admin_kit, "cluster", "pause")
    wait_until(lambda: get_erasure(cluster.admin_kit)["finished_at"])
    assert list_naming_parts(cluster.admin_kit, tmp_path / "after") == []
    wait_until(lambda: NAME not in fetch_json(cluster.admin_kit, "/v1/reports/1")["members"])
    assert fetch_json(cluster.admin_kit, "/v1/reports/1")["headline"] == before["headline"]
    run_command(cluster.admin_kit, "cluster", "resume")
    member.wait_for_report(member.complete_round().version)
    assert list_naming_parts(cluster.admin_kit, tmp_path / "resumed") == []


@pytest.mark.parametrize(("model_name", "is_committed"), [("default", True), ("named", False)])
def test_paused_model_does_not_delay_the_erasure_of_a_participant(
    cluster, tmp_path, model_name, is_committed
):
    admin_kit, kits = cluster.admin_kit, [cluster.member_kits["member-001"], add_member(cluster)]
    add_model(cluster, "named")
    stayer, leaver = (ModelApi(kit, model_name) for kit in kits)
    path = f"/v1/models/{model_name}"
    for index, member in enumerate([stayer, leaver, stayer, leaver]):
        model = member.complete_round(f"update-{index}")
        member.wait_for_report(model.version)
        (leaver if member is stayer else stayer).put_evaluation(model, accuracy=0.25)
    if not is_committed:
        leaver.put_update("last", model)
        model = leaver.fetch_model(model.version)
    for name in ("default", "named"):
        run_command(admin_kit, "cluster", "pause", "--model", name)
    for member, update_id in [(leaver, "superseded"), (leaver, "pending"), (stayer, "kept")]:
        assert member.put_update(update_id, model).status == 200
    object_ids = list_update_ids(RawApi(admin_kit))

    def read_reports():
        paths = [f"{path}/reports/{number}?revision={r}" for number in (1, 2, 3, 4) for r in (1, 2)]
        return [fetch_json(admin_kit, report_path) for report_path in paths]

    reports = read_reports()
    run_command(admin_kit, "member", "erase", NAME, "--yes")
    wait_until(lambda: get_erasure(admin_kit)["finished_at"], 60)
    assert list_naming_parts(admin_kit, tmp_path / "after") == []
    files = [file.name for file in (tmp_path / "after/objects").iterdir()]
    assert [name for name in files if any(key in name for key in object_ids)] == []
    wait_until(lambda: MARKER not in json.dumps(read_reports()).encode())
    pseudonym = get_erasure(admin_kit)["pseudonym"]
    for before, after in zip(reports, read_reports(), strict=True):
        assert after["members"][pseudonym] == before["members"][NAME]
        assert after["headline"] == before["headline"]

    run_command(admin_kit, "cluster", "resume", "--model", model_name)
    stayer.put_evaluation(model, accuracy=0.25)
    stayer.put_evaluation(model := stayer.fetch_model(model.version))
    report = stayer.wait_for_report(model.version)
    assert [update["update_id"] for update in report["updates"]] == ["kept"]
    assert pseudonym not in report["members"]
    assert list_naming_parts(admin_kit, tmp_path / "resumed") == []


@pytest.mark.parametrize("is_leaver_last", [False, True])
def test_closed_round_of_a_paused_model_does_not_delay_an_erasure(
    cluster, tmp_path, is_leaver_last
):
    """The closed round is published only once its predecessor's version has an evaluation."""
    admin_kit = cluster.admin_kit
    stayer, leaver = RawApi(cluster.member_kits["member-001"]), RawApi(add_member(cluster))
    leaver.wait_for_report((base := leaver.complete_round("committed")).version)
    first, last = (stayer, leaver) if is_leaver_last else (leaver, stayer)
    assert first.put_update("published", base).status == 200
    model = stayer.fetch_model(base.version)
    assert last.put_update("closed", base).status == 200
    wait_until(lambda: fetch_json(admin_kit, "/v1/status")["open_round"] == model.version + 2)
    run_command(admin_kit, "cluster", "pause")
    run_command(admin_kit, "member", "erase", NAME, "--yes")
    wait_until(lambda: get_erasure(admin_kit)["finished_at"], 60)
    assert list_naming_parts(admin_kit, tmp_path / "after") == []

    stayer.put_evaluation(model)
    stayer.put_evaluation(model := stayer.fetch_model(model.version))
    update_ids = [
        update["update_id"] for update in stayer.wait_for_report(model.version)["updates"]
    ]
    assert update_ids == ([] if is_leaver_last else ["closed"])
    assert stayer.get_receipt("published" if is_leaver_last else "closed")["state"] == "committed"
    assert list_naming_parts(admin_kit, tmp_path / "resumed") == []
    assert_no_unexpected_errors(cluster)


@pytest.mark.parametrize("server_count", [1, 3])
def test_erasure_removes_an_initial_member_from_every_bootstrap_file(tmp_path, server_count):
    """The servers run from copies. One is stopped, and one is replaced afterwards."""
    original = start_cluster(tmp_path / "operator", server_count=server_count)
    machines = LocalCluster(copy_deployment(original, tmp_path / "machines"), ())
    with closing(original), closing(machines):
        for server in machines.servers:
            server.start()
        run_command(None, "cluster", "activate", "--directory", original.directory)
        machines.wait_until_ready()
        deployment_id = fetch_json(original.admin_kit, "/v1/status")["deployment_id"]
        stop_servers(machines.servers[2:])
        run_command(original.admin_kit, "member", "erase", "member-003", "--yes")
        wait_until(lambda: get_erasure(original.admin_kit)["finished_at"])
        for server in machines.servers[2:]:
            server.start()
        paths = list(tmp_path.glob("*/servers/*/bootstrap.json"))
        assert len(paths) == 2 * server_count
        wait_until(lambda: not any(b"member-003" in path.read_bytes() for path in paths))

        machines.servers[0].kill()
        (machines.servers[0] if server_count == 1 else original.servers[0]).start()
        run_command(original.admin_kit, "cluster", "wait", "--timeout=180")
        assert fetch_json(original.admin_kit, "/v1/status")["deployment_id"] == deployment_id
        assert RawApi(original.member_kits["member-001"]).complete_round().version == 1
