"""The operator's settings reach members through every interface."""

import json
import subprocess
from pathlib import Path

import pytest
import torch
from flwr.client import NumPyClient
from support.cluster import start_cluster
from support.commands import read_json, run_command
from support.members import EVALUATION
from support.nginx import run_nginx
from support.proxies import copy_kit

import layerfair.flower
import layerfair.torch
from layerfair import Client
from layerfair.client import ApiError
from layerfair.rounds.member_settings import MAX_ENCODED_BYTES

PATH = "/v1/admin/member-settings"
CURL_MEMBER = Path(__file__).parents[2] / "examples/curl/member.sh"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    weights = {name: tensor.numpy() for name, tensor in torch.nn.Linear(4, 2).state_dict().items()}
    directory = tmp_path_factory.mktemp("cluster")
    with start_cluster(directory, weights, round_seconds=0.05, evaluation_timeout=0) as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def remove_settings(admin):
    admin.request_json("PATCH", PATH, body=dict.fromkeys(admin.request_json("GET", PATH)))


def fetch_settings(kit_directory):
    with Client(kit_directory) as client:
        return client.fetch_model().settings


def test_the_command_publishes_typed_values_and_is_audited(cluster):
    kit_directory = cluster.member_kits["member-001"]
    assert fetch_settings(kit_directory) == {}
    assignments = ["rate=.5", "decay=1e-4", "local-epochs=2", "shuffle=FALSE", 'code="7"']
    printed = read_json(cluster.admin_kit, "member", "settings", *assignments, "note=Tromsø=\r\nx")
    expected = {"code": "7", "decay": 1e-4, "local-epochs": 2, "note": "Tromsø=\r\nx"}
    expected |= {"rate": 0.5, "shuffle": False}
    assert repr(printed) == repr(fetch_settings(kit_directory)) == repr(expected)

    table = run_command(cluster.admin_kit, "member", "settings", "rate=default", "shuffle=0")
    assert "rate" not in table
    assert repr(fetch_settings(kit_directory)["shuffle"]) == "0"
    entry = read_json(cluster.admin_kit, "audit")[-1]
    assert entry["action"] == "member.settings"
    assert entry["details"] == {
        "before": {"rate": 0.5, "shuffle": False},
        "after": {"rate": None, "shuffle": 0},
    }


@pytest.mark.parametrize(
    ("patch", "message"),
    [
        ({"rate": float("nan")}, "rate must be a finite"),
        ({"seed": 2**63}, "seed must be"),
        ({"steps": [1, 2]}, r"steps must be.*\[1, 2\]"),
        ({"note": "\ud800"}, "note must be"),
        ({"two words": 1}, "'two words'"),
        ({"rate\n": 1}, "name must be"),
        ({"note": "x" * MAX_ENCODED_BYTES}, f"limit is {MAX_ENCODED_BYTES}"),
    ],
)
def test_an_invalid_setting_is_refused_and_changes_nothing(admin, patch, message):
    with pytest.raises(ApiError, match=message):
        admin.request_json("PATCH", PATH, body={"valid": 1} | patch)
    assert admin.request_json("GET", PATH) == {}


def test_the_largest_settings_pass_nginx(cluster, admin, tmp_path):
    settings, server = {"a": "x" * (MAX_ENCODED_BYTES - len('{"a":""}'))}, cluster.servers[0]
    admin.request_json("PATCH", PATH, body=settings)
    with run_nginx(tmp_path, server.config.directory / "server.pem", server.url, {"a": ""}) as url:
        kit_directory = copy_kit(cluster.member_kits["member-001"], tmp_path / "kit", [f"{url}/a"])
        assert fetch_settings(kit_directory) == settings


def test_a_pytorch_loop_follows_changes_and_returns_to_its_defaults(cluster, admin):
    settings, received = {"rate": 0.1, "epochs": 1}, []
    patches = iter([{"rate": 0.2, "seed": 3}, {"rate": None, "seed": None}, {}])
    for _ in layerfair.torch.iterate_rounds(
        cluster.member_kits["member-001"],
        torch.nn.Linear(4, 2),
        lambda model: EVALUATION,
        settings=settings,
        round_count=3,
    ):
        received.append(dict(settings))
        admin.request_json("PATCH", PATH, body=next(patches))
    defaults = {"rate": 0.1, "epochs": 1}
    assert received == [defaults, {"rate": 0.2, "epochs": 1, "seed": 3}, defaults]


def test_a_flower_client_receives_them_in_its_config(cluster, admin):
    configs = {}

    class RecordingClient(NumPyClient):
        def fit(self, parameters, config):
            configs["fit"] = config
            return parameters, 1, {}

        def evaluate(self, parameters, config):
            configs["evaluate"] = config
            return 0.5, 100, {"accuracy": 0.8}

    admin.request_json("PATCH", PATH, body={"rate": 0.2})
    layerfair.flower.run_member(
        cluster.member_kits["member-002"],
        RecordingClient(),
        tensor_names=["weight", "bias"],
        on_fit_config_fn=lambda server_round: {"rate": 0.1, "epochs": 1},
        round_count=1,
    )
    assert configs["fit"] == {"rate": 0.2, "epochs": 1}
    version = admin.get_status()["published_version"]
    assert configs["evaluate"] == {"rate": 0.2, "server_round": version}


def test_the_curl_member_passes_them_to_its_program(cluster, admin):
    settings = {"rate": 0.2, "note": "a: b  $(c)"}
    admin.request_json("PATCH", PATH, body=settings)
    program = ["sh", "-c", "printenv LAYERFAIR_SETTINGS; exit 7"]
    result = subprocess.run(
        [CURL_MEMBER, cluster.member_kits["member-003"], *program], capture_output=True
    )
    assert (result.returncode, json.loads(result.stdout)) == (7, settings)
