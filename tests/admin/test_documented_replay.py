"""The replay example of docs/reports.md, run on a real server's reports."""

import numpy as np
import pytest
from support.cluster import start_cluster
from support.commands import run_command
from support.documented_replay import load_documented_replay
from support.members import EVALUATION, create_large_weights, perturb_weights
from support.raw_api import RawApi

from layerfair import Client
from layerfair.tensors.gradients import Delta


@pytest.fixture
def cluster(tmp_path):
    weights = create_large_weights(60_000)
    with start_cluster(tmp_path, weights, round_seconds=0.05, evaluation_timeout=0) as cluster:
        yield cluster


def test_documented_replay_reproduces_every_version(cluster):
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
    replayed = load_documented_replay()(models[0].weights, reports, lambda *key: deltas[key])
    for model, weights in zip(models[1:], replayed, strict=True):
        for name, array in model.weights.items():
            # A few values may have been rounded to the next level, of about 1e-3.
            np.testing.assert_allclose(weights[name], array, atol=5e-3)
            assert np.isclose(weights[name], array, 0, 1e-5).mean() > 0.98


def test_documented_replay_omits_local_buffers_which_only_their_member_sees(tmp_path):
    weights = {"fc.weight": np.arange(4, dtype=np.float32), "bn.running_mean": np.zeros(4, "f4")}
    delta, deltas = {"fc.weight": np.ones(4, np.float32)}, {}
    with start_cluster(tmp_path, weights, min_updates=3, evaluation_timeout=0) as cluster:
        members = [Client(kit) for kit in cluster.member_kits.values()]
        for member, mean in zip(members, (0, 0, 5), strict=True):
            uploaded = delta | {"bn.running_mean": np.full(4, mean, np.float32)}
            sent = uploaded if mean else Delta(delta, local_names=["bn.running_mean"])
            receipt = member.submit_delta(member.fetch_model(), sent, EVALUATION)
            deltas[member.member_id, receipt.update_id] = uploaded
        model = members[0].fetch_model(0, timeout=60)
        members[0].submit_evaluation(model, EVALUATION)
        report = RawApi(cluster.admin_kit).wait_for_report(1)
        views = [member.get_report(1) for member in members]

    (replayed,) = load_documented_replay()(weights, [report], lambda *key: deltas[key])
    assert model.weights["bn.running_mean"].tolist() == replayed["bn.running_mean"].tolist()
    assert replayed["bn.running_mean"].tolist() == [5] * 4
    own_entry = {"tensor_names": ["bn.running_mean"], "member_ids": [members[0].member_id]}
    assert (views[0]["local_buffers"], views[2]["local_buffers"]) == ([own_entry], [])


def test_documented_replay_drops_a_direction_that_the_servers_lost(tmp_path):
    with start_cluster(tmp_path, round_seconds=0.05, evaluation_timeout=0) as cluster:
        member, deltas = Client(cluster.member_kits["member-001"]), {}
        models = [member.fetch_model()]
        for version in range(8):
            if version == 6:
                shards = cluster.servers[0].data_directory.glob("shards-v1/sealed/direction-*")
                for path in shards:
                    path.write_bytes(bytes(path.stat().st_size))
            generator = np.random.default_rng(version)
            delta = {n: generator.random(a.shape, "f4") for n, a in models[0].weights.items()}
            receipt = member.submit_delta(models[-1], delta, EVALUATION)
            deltas[member.member_id, receipt.update_id] = delta
            models.append(member.fetch_model(version, timeout=120))
            member.submit_evaluation(models[-1], EVALUATION)
        reports = [RawApi(cluster.admin_kit).wait_for_report(number) for number in range(1, 9)]

    replayed = load_documented_replay()(models[0].weights, reports, lambda *key: deltas[key])
    for model, weights in zip(models[1:], replayed, strict=True):
        for name, array in model.weights.items():
            np.testing.assert_allclose(weights[name], array, atol=1e-4)
    assert [report["version"] for report in reports if report["is_direction_dropped"]] == [7]
