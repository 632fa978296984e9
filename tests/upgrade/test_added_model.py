"""A deployment of the last release gains a second model, and its released clients train on."""

import os
import subprocess
import sys

from support.commands import run_command
from support.members import publish_next_version
from support.models import add_model
from support.raw_api import RawApi, assert_no_unexpected_errors
from support.released import extract_release, open_released_cluster
from support.released_checks import check_responses, check_training_continues

from layerfair import Client

MEMBER_PROGRAM = """
import sys
import layerfair

evaluation = layerfair.Evaluation(0.5, 0.75, 4)
with layerfair.Client(sys.argv[1]) as client:
    base = client.fetch_model()
    trained = {
        name: array + 0.01 if array.dtype.kind == "f" and name not in base.frozen_names else array
        for name, array in base.weights.items()
    }
    receipt = client.submit_update(base, trained, evaluation, "released-client")
    client.submit_evaluation(client.fetch_model(receipt.round_number - 1, timeout=60), evaluation)
print(layerfair.__file__, receipt.round_number)
"""


def test_upgraded_deployment_gains_a_model_and_released_clients_train_on(tmp_path):
    environment = extract_release("0.4.0", tmp_path / "release")
    cluster, expected = open_released_cluster("0.4.0", tmp_path, 3)
    with cluster:
        check_responses(cluster, expected)
        add_model(cluster, "second", "--set", "round_seconds=0.1", "--set", "min_updates=1")
        kit = cluster.member_kits["regular"]
        with Client(kit, model_name="second") as client:
            assert publish_next_version(client).version == 1
            check_training_continues(cluster, expected)
            run_command(cluster.admin_kit, "cluster", "set", "min_updates=1", "paused=false")
            command = [sys.executable, "-c", MEMBER_PROGRAM, kit]
            output = subprocess.check_output(command, env=os.environ | environment, text=True)
            assert publish_next_version(client).version == 2
            assert client.get_receipt("released-client") is None
        package_path, round_number = output.split()
        assert package_path.startswith(environment["PYTHONPATH"])
        RawApi(kit).wait_for_report(round_number)
        assert RawApi(kit).get_receipt("released-client")["state"] == "committed"
        assert_no_unexpected_errors(cluster)
