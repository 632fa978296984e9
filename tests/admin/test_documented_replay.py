"""The replay example of docs/reports.md, run on a real server's reports."""

import re
from pathlib import Path

import numpy as np
import pytest
from support.cluster import start_cluster
from support.commands import run_command
from support.members import EVALUATION, create_large_weights, perturb_weights
from support.raw_api import RawApi

from layerfair import Client


@pytest.fixture
def cluster(tmp_path):
    weights = create_large_weights(60_000)
    with start_cluster(tmp_path, weights, round_seconds=0.05, evaluation_timeout=0) as cluster:
        yield cluster


def test_documented_replay_reproduces_every_version(cluster):
    text = (Path(__file__).parents[2] / "docs" / "reports.md").read_text()
    namespace = {}
    exec(re.search(r"```python\n(.*?)```", text, re.DOTALL)[1], namespace)
    kits = zip(cluster.member_kits.values(), ("int4", "int8", "float32"), strict=True)
    members, deltas = [Client(kit, upload_dtype=dtype) for kit, dtype in kits], {}
    models = [members[0].fetch_model()]

    def complete_round(member):
        base = member.fetch_model()
        trained = perturb_weights(base, len(deltas))
        receipt = member.submit_update(base, trained, EVALUATION)
        delta = {name: trained[name] - array for name, array in base.weights.items()}
        deltas[member.member_id, receipt.update_id] = delta
        models.append(member.fetch_model(receipt.round_number - 1))
        member.submit_evaluation(models[-1], EVALUATION)

    for member in members:
        complete_round(member)
    for assignment in (
        "history_half_life=0.5",
        "strategy=average",
        "max_step_ratio=0.1",
        "step_encoding=int8",
    ):
        run_command(cluster.admin_kit, "cluster", "set", "strategy=default", assignment)
        complete_round(members[0])
    run_command(cluster.admin_kit, "member", "revoke", members[1].member_id)
    complete_round(members[0])
    run_command(cluster.admin_kit, "model", "rollback", 3)
    models.append(members[0].fetch_model(models[-1].version))
    complete_round(members[0])

    reports = [RawApi(cluster.admin_kit).wait_for_report(model.version) for model in models[1:]]
    replayed = namespace["replay_rounds"](models[0].weights, reports, lambda *key: deltas[key])
    for model, weights in zip(models[1:], replayed, strict=True):
        for name, array in model.weights.items():
            # A few values may have been rounded to the next level, of about 1e-3.
            np.testing.assert_allclose(weights[name], array, atol=5e-3)
            assert np.isclose(weights[name], array, 0, 1e-5).mean() > 0.98
