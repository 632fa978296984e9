import numpy as np
from support.cluster import start_cluster, wait_until

from layerfair import Client, Evaluation


def test_slow_decline_restores_a_version_older_than_the_retained_ones(tmp_path):
    settings = {"round_seconds": 0.2, "evaluation_timeout": 0, "min_updates": 2}
    initial = {"linear.weight": np.zeros(8, np.float32)}
    with start_cluster(tmp_path, initial, 1, 2, retained_versions=2, **settings) as cluster:
        clients = [Client(kit) for kit in cluster.member_kits.values()]
        models = [clients[0].fetch_model()]
        for version in range(40):
            model = models[-1]
            trained = {"linear.weight": model.weights["linear.weight"] + 1}
            for client in clients:
                evaluation = Evaluation(max(0.9 - 0.2 * version, 0.5 * 1.01**version), 0.5, 100)
                client.submit_update(model, trained, evaluation)
            models.append(clients[0].fetch_model(after_version=version, timeout=60))
            if models[-1].digest == models[min(2, version)].digest:
                break
        for client in clients:
            client.submit_evaluation(models[-1], Evaluation(0.5, 0.5, 100))
        report = wait_until(lambda: clients[0].get_report(models[-1].version))
    assert report["restored_version"] == 2
    assert models[-1].version > 20
    assert models[-1].digest == models[2].digest
