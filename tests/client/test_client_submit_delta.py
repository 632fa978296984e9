"""`Client.submit_delta`, and the direction that reports give for each update."""

import numpy as np
import pytest
from support.cluster import start_cluster, wait_until
from support.members import EVALUATION, create_large_weights, perturb_weights

from layerfair import Client, InvalidUpdateError
from layerfair.client import UpdateIdConflictError
from layerfair.client.delta_file import create_delta_file
from layerfair.tensors.gradients import Delta


def test_a_delta_is_sent_as_it_is_and_reported_with_its_direction(tmp_path):
    weights = create_large_weights(100_000)
    with start_cluster(tmp_path, weights, member_count=4, min_updates=4) as cluster:
        clients = list(map(Client, cluster.member_kits.values()))
        trained = perturb_weights(model := clients[0].fetch_model())
        delta = {name: trained[name] - weights[name] for name in weights}
        receipt = clients[0].submit_update(model, trained, EVALUATION, "first")
        assert clients[0].submit_delta(model, delta, EVALUATION, "first") == receipt
        with pytest.raises(UpdateIdConflictError):
            clients[0].submit_delta(model, trained, EVALUATION, "first")
        clients[1].submit_delta(model, delta, EVALUATION)
        clients[2].submit_delta(model, delta, EVALUATION, update_direction="gradient")
        clients[3].submit_delta(model, Delta(delta, "gradient"), EVALUATION)
        clients[0].submit_evaluation(clients[0].fetch_model(0, timeout=60), EVALUATION)
        with Client(cluster.admin_kit) as administrator:
            report = wait_until(lambda: administrator.get_report(1))
    directions = {update["member_id"]: update["update_direction"] for update in report["updates"]}
    assert [directions[client.member_id] for client in clients] == 2 * ["weights"] + 2 * [
        "gradient"
    ]


def test_an_invalid_delta_or_direction_is_refused(tmp_path):
    with start_cluster(tmp_path) as cluster, Client(cluster.member_kits["member-001"]) as client:
        delta = perturb_weights(model := client.fetch_model())
        for invalid_delta, message in [
            (list(delta.values()), "delta must map names to arrays"),
            (delta | {"fc1.bias": np.zeros(3)}, "'fc1.bias': expected shape"),
            (delta | {"fc1.bias": np.full(32, np.nan)}, "'fc1.bias' changes by nan"),
        ]:
            with pytest.raises(InvalidUpdateError, match=message):
                client.submit_delta(model, invalid_delta, EVALUATION)
        file = create_delta_file(model, delta, "float32", {"layerfair.update_direction": "adam"})
        with pytest.raises(InvalidUpdateError, match=r"layerfair\.update_direction.*'adam'"):
            client.submit_file(model, file, EVALUATION, "unknown-direction")
