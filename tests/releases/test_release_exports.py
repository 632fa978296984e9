"""Retained releases, the attachments that travel with them, and their exports."""

import hashlib
import json
import re
from contextlib import ExitStack

import numpy as np
import pytest
import torch
from support.backups import restore_cluster
from support.cluster import wait_until
from support.commands import add_credential, read_json, run_command
from support.members import PerturbedModel
from support.moves import finish_move, prepare_move
from support.raw_api import RawApi
from support.raw_releases import ReleaseDriver, put_pair, start_release_cluster

import layerfair.torch
from layerfair import Evaluation
from layerfair.client import ApiError, NoReleaseError, export_release, fetch_attachments
from layerfair.client.member import iterate_versions
from layerfair.cluster.local import LocalCluster
from layerfair.errors import ConfigurationError
from layerfair.protocol.attachments import MAX_ATTACHMENT_BYTES

# Metadata values of this size are stored as objects.
LARGE_CONTENT = np.random.default_rng(0).bytes(400_000)


def attach_file(cluster, name, content):
    (path := cluster.directory.parent / name).write_bytes(content)
    return run_command(cluster.admin_kit, "attachment", "add", path)


def read_export(cluster, number, directory):
    """Return the digest of a member's export of the release, and its other files by name."""
    assert export_release(cluster.member_kits["member-001"], directory, number) == number
    files = {path.name: path.read_bytes() for path in directory.iterdir()}
    checksums = dict(line.split()[::-1] for line in files.pop("SHA256SUMS").decode().splitlines())
    assert checksums == {name: hashlib.sha256(files[name]).hexdigest() for name in files}
    return checksums["model.safetensors"], files


def list_numbers(api):
    return [release["number"] for release in api.get_json("/v1/retained-releases")["releases"]]


def test_comparison_on_the_same_rows_omits_last_known_scores(driver, cluster, tmp_path):
    driver.decide_candidate()
    driver.complete_round(accuracy=0.2)
    del driver.members[2:]
    notice = driver.open_candidate()
    for member in driver.members:
        assert put_pair(member, notice, 0.9, 0.7).status == 204
    while driver.get_status()["current"]["number"] < 2:
        driver.complete_round()

    card = read_export(cluster, 2, tmp_path / "export")[1]["README.md"].decode()
    assert "| Release 2 | accuracy | 3 | 66.7% | 20.0% |" in card
    assert "| Release 2, for the members that compared | accuracy | 2 | 90.0% | 90.0% |" in card
    assert "| Release 1, on the same rows | accuracy | 2 | 70.0% | 70.0% |" in card
    assert "The first row includes 1 last known score" in card
    text = run_command(cluster.admin_kit, "report", "--candidate", notice.number)
    assert set(
        re.findall(r"[\d.]+%", text.partition("on the same rows")[2].split("Member")[0])
    ) == {
        "10%",
        "70.0%",
    }


def test_each_release_keeps_its_weights_attachments_and_decision(driver, cluster, tmp_path):
    kit = cluster.member_kits["member-001"]
    with pytest.raises(NoReleaseError, match="no release yet"):
        export_release(kit, tmp_path / "none")
    assert "from version 0" in attach_file(cluster, "scales.json", b"first")
    digests = [driver.decide_candidate()["digest"]]
    run_command(cluster.admin_kit, "cluster", "set", "retained_versions=1")
    attach_file(cluster, "scales.json", b"second")
    attach_file(cluster, "tokens.bin", LARGE_CONTENT)
    digests.append(driver.decide_candidate()["digest"])
    run_command(cluster.admin_kit, "attachment", "remove", "tokens.bin")
    digests.append(driver.decide_candidate()["digest"])

    exports = [read_export(cluster, number, tmp_path / str(number)) for number in (1, 2, 3)]
    assert [digest for digest, _ in exports] == digests
    assert [(files["scales.json"], files.get("tokens.bin")) for _, files in exports] == [
        (b"first", None),
        (b"second", LARGE_CONTENT),
        (b"second", None),
    ]
    assert fetch_attachments(kit) == {"scales.json": b"second"}
    files = exports[1][1]
    assert json.loads(files["report.json"]) == driver.member.get_json("/v1/releases/2")
    comparison = json.loads(files["decision.json"])["comparison"]
    assert (comparison["outcome"], comparison["release"]["digest"]) == ("won", digests[0])
    assert "| Release 2 | accuracy | 3 |" in (card := files["README.md"].decode())
    assert "| 90.0% |\n| Release 1, on the same rows |" in card
    assert not any(b"member-002" in content for content in files.values())
    assert driver.fetch_release().digest == digests[-1]

    assert "README.md" in run_command(cluster.admin_kit, "release", "export", 1, cwd=tmp_path)
    assert b"member-002" in (tmp_path / "release-1" / "report.json").read_bytes()
    entries = read_json(cluster.admin_kit, "audit")
    actions = [e["action"] for e in entries if e["action"].startswith(("attachment", "model"))]
    assert actions == [*["attachment.add"] * 3, "attachment.remove", "model.export"]
    assert "removed" in run_command(kit, "attachment", "list")
    assert digests[0] in run_command(kit, "release", "list")
    run_command(kit, "attachment", "export", tmp_path / "files")
    assert (tmp_path / "files" / "scales.json").read_bytes() == b"second"


def test_retention_deletes_the_oldest_releases_weights(driver, cluster, tmp_path):
    digests = [driver.decide_candidate()["digest"] for _ in range(5)]
    assert list_numbers(driver.member) == [1, 2, 3, 4, 5]
    run_command(cluster.admin_kit, "cluster", "set", "retained_releases=2")
    data_directory = cluster.servers[0].log_path.parents[1]

    def count_shards():
        paths = data_directory.rglob("sealed/**/candidate-*")
        return sum("step" not in path.name for path in paths)

    wait_until(lambda: list_numbers(driver.member) == [4, 5] and count_shards() == 2)
    assert read_export(cluster, 4, tmp_path / "4")[0] == digests[3]
    with pytest.raises(ConfigurationError, match="the retained ones are 4 to 5"):
        export_release(cluster.member_kits["member-001"], tmp_path / "3", 3)
    assert not list(tmp_path.glob("*3*"))
    assert driver.member.request("GET", "/v1/releases/3/model").problem == (404, "not_found")
    assert driver.member.get_json("/v1/releases/3")["digest"] == digests[2]


def test_exports_survive_a_restore_a_move_and_a_lost_server(tmp_path):
    with start_release_cluster(tmp_path) as cluster:
        driver = ReleaseDriver(cluster)
        attach_file(cluster, "tokens.bin", LARGE_CONTENT)
        digests = [driver.decide_candidate()["digest"] for _ in range(3)]
        attach_file(cluster, "tokens.bin", b"later")
        run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    with ExitStack() as stack:
        paths = tmp_path / "backup", tmp_path / "restored"
        restored = stack.enter_context(restore_cluster(cluster, *paths))
        *numbers, reissued_number = list_numbers(RawApi(restored.admin_kit))
        assert numbers == [1, 2, 3]
        target = prepare_move(stack, restored, tmp_path / "moved", 3)
        finish_move(target)
        assert fetch_attachments(cluster.member_kits["member-001"]) == {"tokens.bin": b"later"}
        for server in target.servers:
            server.wait_until_ready()
        target.servers[0].kill()
        for number, expected_digest in ((2, digests[1]), (reissued_number, digests[2])):
            digest, files = read_export(cluster, number, tmp_path / str(number))
            assert (digest, files["tokens.bin"]) == (expected_digest, LARGE_CONTENT)


def test_attachment_changes_no_existing_release(driver, cluster, tmp_path):
    attach_file(cluster, "scales.json", b"first")
    run_command(cluster.admin_kit, "model", "release", 0)
    assert "from version 1" in attach_file(cluster, "scales.json", b"second")
    assert read_export(cluster, 1, tmp_path / "1")[1]["scales.json"] == b"first"

    run_command(cluster.admin_kit, "model", "replace", cluster.directory / "initial.safetensors")
    assert "from version 1" in attach_file(cluster, "scales.json", b"third")
    run_command(cluster.admin_kit, "model", "release", 1)
    assert read_export(cluster, 2, tmp_path / "2")[1]["scales.json"] == b"third"


def test_bad_requests_are_refused_with_their_cause(driver, cluster, tmp_path):
    def put_attachment(name, content=b"x", api=driver.admin):
        response = api.request("PUT", f"/v1/admin/attachments/{name}", content)
        return response.status, response.body and response.json["detail"]

    assert put_attachment("scales.json") == (204, b"")
    assert put_attachment("scales.json", api=driver.member)[0] == 403
    assert "one file on Windows" in put_attachment("Scales.json")[1]
    for name in ("aux.json", "NUL", "Com1.tar.gz", "scales.json."):
        assert "on Windows could not export" in put_attachment(name)[1]
    assert "every release's export" in put_attachment("readme.MD")[1]
    assert "1 to 64 letters" in put_attachment("..%2Fkit.json")[1]
    assert "is empty" in put_attachment("empty", b"")[1]
    (path := tmp_path / "large").write_bytes(bytes(MAX_ATTACHMENT_BYTES + 1))
    kit = cluster.admin_kit
    assert "expected 1 to" in run_command(kit, "attachment", "add", path, expected_code=1)
    assert "same name" in run_command(kit, "attachment", "add", path, path, expected_code=1)
    assert "not attached" in run_command(kit, "attachment", "remove", "large", expected_code=1)
    assert len(read_json(kit, "attachment", "list")) == 1

    run_command(kit, "model", "release", 0)
    export = ("release", "export", "--output")
    assert "already exists" in run_command(kit, *export, tmp_path, expected_code=1)
    auditor_kit = add_credential(kit, "examiner", "auditor")
    assert "auditor" in run_command(auditor_kit, *export, tmp_path / "export", expected_code=1)
    assert not list(tmp_path.glob("*export*"))


def test_loop_stops_once_its_attachments_have_changed(tmp_path):
    model = torch.nn.Linear(2, 1)
    weights = {name: tensor.numpy().copy() for name, tensor in model.state_dict().items()}
    with start_release_cluster(tmp_path, weights, member_count=1) as cluster:
        kit = cluster.member_kits["member-001"]
        attach_file(cluster, "scales.json", b"first")
        options = {"attachments": fetch_attachments(kit), "show_progress": False}
        rounds = layerfair.torch.iterate_rounds(
            kit, model, lambda _: Evaluation(1, 1, 9), **options
        )
        assert [next(rounds), next(rounds)] == [0, 1]
        attach_file(cluster, "scales.json", b"second")
        with pytest.raises(ConfigurationError, match=r"changed the attachment scales\.json"):
            next(rounds)


class RecordingModel(PerturbedModel):
    def __init__(self):
        self.compared_versions = []

    def evaluate_other_weights(self, model, local_weights):
        self.compared_versions.append(model.version)
        return Evaluation(0.5, 0.8, 100)


def list_compared_versions(cluster, attachments):
    """Run one round of the second member, which the driver never trains, in a new loop."""
    kit, model = cluster.member_kits["member-002"], RecordingModel()
    run_command(cluster.admin_kit, "cluster", "pause")  # The candidate stays open.
    list(iterate_versions(kit, model, once=True, attachments=attachments, show_progress=False))
    return model.compared_versions


@pytest.mark.parametrize("attachments", [None, {"scales.json": b"second"}])
@pytest.mark.parametrize("is_candidate_earlier", [False, True])
def test_loop_evaluates_no_weights_on_the_rows_of_other_attachments(
    driver, cluster, caplog, attachments, is_candidate_earlier
):
    attach_file(cluster, "scales.json", b"first")
    if is_candidate_earlier:
        driver.open_candidate()
        attach_file(cluster, "scales.json", b"second")
    else:
        driver.decide_candidate()
        assert "model release VERSION" in attach_file(cluster, "scales.json", b"second")
        driver.open_candidate()
    assert list_compared_versions(cluster, attachments) == []
    subject = "candidate" if is_candidate_earlier else "release"
    assert f"{subject} 1 needs rows that are prepared with another scales.json" in caplog.text


@pytest.mark.parametrize("attachments", [None, {"scales.json": b"second"}])
def test_loop_compares_again_once_the_release_has_its_attachments(driver, cluster, attachments):
    attach_file(cluster, "scales.json", b"first")
    run_command(cluster.admin_kit, "model", "release", 0)
    attach_file(cluster, "scales.json", b"second")
    run_command(cluster.admin_kit, "model", "release", driver.complete_round().version)
    attach_file(cluster, "notes.txt", b"The loop does not use this file.")
    driver.open_candidate()
    assert list_compared_versions(cluster, attachments) == [1, 2]


def test_export_loads_in_transformers_and_pytorch(tmp_path):
    from safetensors.torch import load_file as load_tensors
    from transformers import AutoModelForSequenceClassification, BertConfig

    sizes = {"hidden_size": 8, "intermediate_size": 8, "num_attention_heads": 2, "vocab_size": 20}
    config = BertConfig(num_hidden_layers=1, **sizes)
    model = AutoModelForSequenceClassification.from_config(config)
    config.save_pretrained(tmp_path / "config")
    layerfair.torch.save_initial_model(model, path := tmp_path / "initial.safetensors")
    with LocalCluster.create(tmp_path / "cluster", path, 1, ["member-001"], cpu_count=2) as cluster:
        run_command(cluster.admin_kit, "attachment", "add", tmp_path / "config" / "config.json")
        run_command(cluster.admin_kit, "model", "release", 0)
        run_command(cluster.member_kits["member-001"], "release", "export", cwd=tmp_path)
    loaded = AutoModelForSequenceClassification.from_pretrained(tmp_path / "release-1")
    torch.testing.assert_close(loaded.state_dict(), model.state_dict(), rtol=0, atol=0)
    model.load_state_dict(load_tensors(tmp_path / "release-1" / "model.safetensors"))


def test_each_model_has_its_own_attachments_and_releases(cluster, tmp_path):
    kit, member_kit = cluster.admin_kit, cluster.member_kits["member-001"]
    run_command(kit, "models", "add", "loans", cluster.directory / "initial.safetensors")
    (path := tmp_path / "tokens.bin").write_bytes(LARGE_CONTENT)
    run_command(kit, "attachment", "add", path, "--model", "loans")
    for _ in range(2):
        run_command(kit, "model", "release", 0, "--model", "loans")
    assert export_release(member_kit, tmp_path / "export", 1, model_name="loans") == 1
    assert (tmp_path / "export" / "tokens.bin").read_bytes() == LARGE_CONTENT
    assert fetch_attachments(member_kit, model_name="loans").keys() == {"tokens.bin"}
    assert (fetch_attachments(member_kit), read_json(member_kit, "release", "list")) == ({}, [])


def test_lost_attachment_blocks_no_backup_and_can_be_attached_again(cluster, tmp_path):
    attach_file(cluster, "tokens.bin", LARGE_CONTENT)
    (server,), kit = cluster.servers, cluster.member_kits["member-001"]
    server.kill()
    (path,) = server.data_directory.glob("shards-v1/sealed/value-*")
    path.write_bytes(bytes(path.stat().st_size))
    server.start()
    server.wait_until_ready()
    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup", "--timeout", 60)
    with pytest.raises(ApiError, match="attach that file again"):
        fetch_attachments(kit)
    attach_file(cluster, "tokens.bin", LARGE_CONTENT)
    assert fetch_attachments(kit) == {"tokens.bin": LARGE_CONTENT}
    assert len(read_json(kit, "attachment", "list")) == 1
