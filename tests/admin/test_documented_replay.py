"""The replay example of docs/reports.md, run on a real server's reports."""

import re
from pathlib import Path

import numpy as np
from support.commands import run_command
from support.raw_api import RawApi, connect_members


def test_documented_replay_reproduces_every_version(cluster):
    text = (Path(__file__).parents[2] / "docs" / "reports.md").read_text()
    namespace = {}
    exec(re.search(r"```python\n(.*?)```", text, re.DOTALL)[1], namespace)
    members, deltas = connect_members(cluster), {}
    models = [members[0].fetch_model()]

    def complete_round(member):
        update_id = f"update-{len(deltas)}"
        delta = deltas[member.member_id, update_id] = models[-1].create_delta(len(deltas))
        models.append(member.complete_round(update_id, delta))

    for member in members:
        complete_round(member)
    for assignment in ("history_half_life=0.5", "strategy=average", "max_step_ratio=0.1"):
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
            np.testing.assert_allclose(weights[name], array, atol=1e-5)
