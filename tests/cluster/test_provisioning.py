import hashlib
import json
import os
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.cluster import create_small_weights

from layerfair.cluster.member_list import read_member_list
from layerfair.cluster.ports import reserve_free_blocks
from layerfair.cluster.provisioning import (
    Deployment,
    DeploymentPlan,
    parse_address,
    parse_addresses,
    provision_deployment,
)
from layerfair.config import load_server_config
from layerfair.errors import ConfigurationError
from layerfair.protocol.kit import hash_credential, load_kit
from layerfair.tensors.model_file import write_model

MEMBER_IDS = ["007", "Crédit, Nord", "../x", "=SUM(A1)"]


@pytest.mark.parametrize(
    "text",
    [
        'member_id\n007\n"Crédit, Nord"\n../x\n=SUM(A1)\n',
        "member_id\n007\nCrédit, Nord\n../x\n=SUM(A1)",
        "```csv\nmember_id\n007\nCrédit, Nord\n../x\n=SUM(A1)\n```\n",
        "| id | n |\n|:---|---|\n| 007 | 1 |\n| Crédit, Nord | 2 |\n| ../x | |\n| =SUM(A1) | |\n",
        "\ufeffCity;Member ID\r\nA;007\r\n;\r\n"
        "B; Cre\u0301dit,\xa0Nord \r\n\r\nC;../x\r\nD;=SUM(A1)\r\n",
        "sep=;\nAlliance roster;\n;\nname;id;\nA;007;\nB;Crédit, Nord;\nC;../x;\nD;=SUM(A1);\n",
        "Members\tnotes\n007\t\nCrédit, Nord\tx\nMembers\tnotes\n../x\t\n=SUM(A1)\t\n",
    ],
)
def test_member_list_reads_as_spreadsheets_save_it(tmp_path, text):
    (tmp_path / "members.csv").write_bytes(text.encode())
    assert read_member_list(tmp_path / "members.csv") == MEMBER_IDS


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("id\nCrédit\n".encode("cp1252"), "CSV UTF-8"),
        ("id\na\n".encode("utf-16"), "CSV UTF-8"),
        (b"charter\n1\n", "--id-column"),
        (b"id\n", "found 0 IDs"),
        (b"id\na\nb\na\n", "'a' is on both line 2 and line 4"),
        (b"id,city\na,x\n,y\n", "line 3: .* has no ID"),
        (b"id,city\na,b,c\n", "line 2: .* has 3 cells"),
        (b'id,city\na,x\nb,"y\nc,z\n', "quote after line 2 is not closed"),
        (b"Members\ncharter,city\n1,x\n", "more columns than the header"),
        (b"id,city\na,x\nTotal,\n", "line 3: 'Total'"),
    ],
)
def test_ambiguous_member_list_names_the_cause(tmp_path, content, message):
    (tmp_path / "members.csv").write_bytes(content)
    with pytest.raises(ConfigurationError, match=message):
        read_member_list(tmp_path / "members.csv")


@pytest.mark.parametrize(
    ("text", "url"),
    [
        ("A.example", "https://a.example:7400"),
        ("10.0.0.1:8000", "https://10.0.0.1:8000"),
        ("2001:db8::1", "https://[2001:db8::1]:7400"),
        ("[2001:db8::1]:8000", "https://[2001:db8::1]:8000"),
    ],
)
def test_server_address_forms(text, url):
    assert parse_address("a", text).url == url


def run_command(directory, *arguments):
    command = [sys.executable, "-m", "layerfair.cli", *arguments]
    return subprocess.run(command, cwd=directory, capture_output=True, text=True)


def run_init(directory, *arguments):
    write_model(create_small_weights(), directory / "model.safetensors")
    return run_command(directory, "init", "--model", "model.safetensors", *arguments)


def test_init_writes_relocatable_directories_and_keeps_secrets_apart(tmp_path):
    (tmp_path / "members.csv").write_text("Charter\n" + "\n".join(MEMBER_IDS), encoding="utf-8")
    arguments = ["--members", "members.csv", "--id-column", "charter", "--round-seconds", "5"]
    arguments += ["--server", "a.example,b.example", "--server", "c.example:9000"]
    arguments += ["--layer", "all=fc1.*,fc2.weight", "--buffer", "fc2.bias", "--step-encoding=int6"]
    arguments += ["--release-interval", "4", "--release-approval", "manual"]
    assert run_init(tmp_path, *arguments).returncode == 0

    deployment = Deployment(tmp_path / "deployment")
    shutil.move(deployment.servers_directory / "server-3", tmp_path / "moved")
    assert run_command(tmp_path, "server", "moved", "--check").returncode == 0
    config = load_server_config(tmp_path / "moved")
    assert (config.address.url, config.rounds.round_seconds) == ("https://c.example:9000", 5)
    assert config.rounds.step_encoding == "int6"
    assert (config.rounds.release_interval, config.rounds.release_approval) == (4, "manual")
    layers = json.loads(config.schema_path.read_text())["layers"]
    assert [(len(item["tensor_names"]), item["is_buffer"]) for item in layers] == [
        (3, False),
        (1, True),
    ]

    kits, admin_kit = deployment.load_member_kits(), load_kit(deployment.admin_kit)
    assert {kit.member_index: kit.member_id for kit in kits} == dict(enumerate(MEMBER_IDS))
    assert json.loads(config.bootstrap_path.read_text()) == {
        "format_version": 1,
        "admin_credential_hash": hash_credential(admin_kit.credential),
        "members": {kit.member_id: hash_credential(kit.credential) for kit in kits},
        "initial_model_digest": hashlib.sha256(config.initial_model_path.read_bytes()).hexdigest(),
    }
    server_bytes = b"".join(path.read_bytes() for path in config.directory.iterdir())
    secrets = [kit.credential for kit in [*kits, admin_kit]]
    secrets.append((deployment.authority_directory / "ca-key.pem").read_text())
    assert not any(secret.encode() in server_bytes for secret in secrets)

    repeated = run_init(tmp_path, *arguments)
    assert (repeated.returncode, "already exists" in repeated.stderr) == (1, True)
    assert load_kit(deployment.admin_kit) == admin_kit


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["--server", "a,a"], "are both a:7400"),
        (["--server", ",".join(f"h{index}" for index in range(16))], "16 entries"),
        (["--min-updates", "0"], "min_updates = 0"),
        (["--release-interval", "0"], "release_interval = 0"),
        (["--release-approval", "never"], "release_approval = 'never'"),
        (["--step-encoding", "int3"], "step_encoding = 'int3'"),
        (["--buffer", "missing"], "'missing' matches no tensor"),
        (["--model", "absent.pt"], "absent.pt'. From PyTorch, write the file with"),
    ],
)
def test_failed_init_prints_one_line_and_leaves_nothing(tmp_path, arguments, message):
    result = run_init(tmp_path, "--members", "2", *arguments)
    assert result.returncode == 1
    (line,) = result.stderr.splitlines()
    assert message in line
    assert list(tmp_path.glob("deployment/*")) == []


def test_init_notes_settings_that_cannot_work_as_intended(tmp_path):
    output = run_init(tmp_path, "--members", "2", "--min-updates", "3").stdout
    assert "min_updates = 3" in output
    assert "--server HOST" in output
    assert "Note" not in run_init(tmp_path, "--members=2", "--server=a", "--directory=b").stdout


def test_wrong_directory_names_the_right_one(tmp_path):
    run_init(tmp_path, "--members", "1")
    root = tmp_path / "deployment"
    for load, path, message in [
        (load_server_config, root, f"found in {root}/servers/server-1"),
        (load_server_config, root / "servers/server-1/layerfair.toml", f"pass {root}/servers/"),
        (load_kit, root, f"found in {root}/admin"),
        (load_kit, root / "members", f"found in {root}/members/member-001"),
        (load_kit, root / "absent", "does not exist"),
    ]:
        with pytest.raises(ConfigurationError, match=re.escape(message)):
            load(path)


def test_every_file_is_synced_before_the_deployment_appears(tmp_path, monkeypatch):
    deployment, synced_inodes, sync = Deployment(tmp_path / "deployment"), set(), os.fsync

    def record_sync(descriptor):
        sync(descriptor)
        if not deployment.servers_directory.exists():
            synced_inodes.add(os.fstat(descriptor).st_ino)

    write_model(create_small_weights(), tmp_path / "model")
    monkeypatch.setattr(os, "fsync", record_sync)
    plan = DeploymentPlan(tmp_path / "model", parse_addresses(["a", "b", "c"]), MEMBER_IDS)
    provision_deployment(deployment.directory, plan)
    inodes = {path.stat().st_ino for path in deployment.directory.rglob("*")}
    assert len(inodes) > 30
    assert inodes <= synced_inodes


def test_concurrent_reservations_never_share_a_block(monkeypatch):
    # The product's range, since a test worker's own has too few blocks.
    monkeypatch.setattr("layerfair.cluster.ports.BASE_PORTS", range(8_200, 16_384, 8))
    with ThreadPoolExecutor(4) as executor:
        reservations = list(executor.map(reserve_free_blocks, [50] * 4))
    assert len({port for block in reservations for port in block}) == 200
    for block in reservations:
        for reservation in block.values():
            reservation.close()
