import random

import numpy as np
import pytest
from support.cluster import start_cluster
from support.members import EVALUATION, perturb_weights

from layerfair import Client

ROUND_COUNT = 6


def train_rounds(directory, server_count, is_restarting):
    """Two of four members report in each round, so every step uses history and momentum."""
    generator = random.Random(0)
    settings = {"round_seconds": 0.01, "evaluation_timeout": 1e6, "min_updates": 2}
    with start_cluster(directory, None, server_count, 4, **settings) as cluster:
        kits = list(cluster.member_kits.values())
        for version in range(ROUND_COUNT):
            for update_index in range(2):
                if is_restarting and (version, update_index) in ((2, 0), (3, 1), (5, 0)):
                    for server in generator.sample(cluster.servers, server_count):
                        server.kill()
                    for server in generator.sample(cluster.servers, server_count):
                        server.start()
                # A new Client for every call is a member that restarts.
                with Client(kits[(version + update_index) % 4]) as client:
                    model = client.fetch_model(after_version=version - 1, timeout=120)
                    trained = perturb_weights(model, seed=2 * version + update_index)
                    if (
                        update_index == 0
                    ):  # The previous round commits once its participants evaluate.
                        with Client(kits[(version - 1) % 4]) as previous:
                            previous.submit_evaluation(model, EVALUATION)
                    client.submit_update(model, trained, EVALUATION)
        with Client(kits[0]) as client:
            model = client.fetch_model(after_version=ROUND_COUNT - 1, timeout=120)
            report = client.get_report(ROUND_COUNT - 1)
            assert max(layer["history_share"] for layer in report["layers"]) > 0.01
            return model.weights


@pytest.mark.parametrize("server_count", [1, 3])
def test_restarts_in_any_order_do_not_change_the_model(tmp_path, server_count):
    expected = train_rounds(tmp_path / "uninterrupted", 1, is_restarting=False)
    actual = train_rounds(tmp_path / "restarted", server_count, is_restarting=True)
    for name, array in expected.items():
        np.testing.assert_allclose(actual[name], array, rtol=0, atol=1e-6)
