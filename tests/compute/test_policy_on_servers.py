"""The policy's bounds hold on servers, where its state is stored between rounds."""

import numpy as np
import pytest
import safetensors.numpy
from support.cluster import restart_server, start_cluster
from support.commands import run_command
from support.raw_api import connect_members
from support.scripted_rounds import (
    INITIAL_WEIGHTS,
    MEAN_NAME,
    MEMBER_COUNT,
    POLICY_SETTINGS,
    ScriptedRound,
    check_versions,
    create_script,
)

from layerfair import Client, Evaluation
from layerfair.tensors.gradients import Delta

GROUPS = ((1,), (2, 3, 4), (5, 6))


def test_servers_bound_history_and_influence_and_average_late_buffers(tmp_path):
    script = create_script(ScriptedRound({}, restore_version=6))
    job = [ScriptedRound(dict.fromkeys(group, 0.15), index) for index, group in enumerate(GROUPS)]
    script += 2 * job
    settings = {"round_seconds": 0.01, "evaluation_timeout": 0, "step_encoding": "float32"}
    with start_cluster(tmp_path, INITIAL_WEIGHTS, 1, MEMBER_COUNT, **settings) as cluster:
        clients = [Client(kit) for kit in cluster.member_kits.values()]
        models = [clients[0].fetch_model()]
        assignments = [f"{name}={value}" for name, value in POLICY_SETTINGS.items()]
        for version, item in enumerate(script):
            if version == len(script) - 1:
                restart_server(cluster.servers[0])
            if item.restore_version is not None:
                run_command(cluster.admin_kit, "model", "rollback", item.restore_version)
            elif len(item.losses) != len(script[version - 1].losses):
                assignment = f"min_updates={len(item.losses)}"
                run_command(cluster.admin_kit, "cluster", "set", assignment, *assignments)
            base = models[version - item.lateness]
            for member, loss in item.losses.items():
                delta = Delta(item.create_delta(member, base.weights), "weights")
                clients[member].submit_evaluation(models[-1], Evaluation(loss, None, 100))
                clients[member].submit_update(base, delta, Evaluation(loss, None, 100))
            models.append(clients[0].fetch_model(after_version=version, timeout=120))
            assert models[-1].version == version + 1
    assert models[-1].weights[MEAN_NAME] == pytest.approx([3.5, 3.5])
    check_versions([model.weights for model in models], script)


def test_update_that_lists_a_buffer_as_local_does_not_count_in_it(tmp_path):
    def encode_update(value, local_names):
        delta = {name: np.full(array.shape, value, "f4") for name, array in INITIAL_WEIGHTS.items()}
        return safetensors.numpy.save(delta, {"layerfair.local": local_names})

    with start_cluster(tmp_path, INITIAL_WEIGHTS, 1, 2, min_updates=2) as cluster:
        sharing, local = connect_members(cluster)
        model = sharing.fetch_model()
        response = local.put_update("invalid", model, encode_update(0, '"w"'))
        assert (response.status, "layerfair.local" in response.json["detail"]) == (422, True)
        assert local.put_update("local", model, encode_update(0, f'["{MEAN_NAME}"]')).status == 200
        assert sharing.put_update("shared", model, encode_update(5, "[]")).status == 200
        assert sharing.fetch_model(0).weights[MEAN_NAME] == pytest.approx([5, 5])
