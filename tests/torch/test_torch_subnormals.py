import sys

import numpy as np
from support.cluster import start_cluster
from support.members import EVALUATION, create_large_weights, perturb_weights
from support.torch_models import torch

from layerfair import Client


def test_steps_apply_while_pytorch_flushes_subnormal_numbers(tmp_path):
    means = np.array([0.1, 1e-40], np.float32)
    weights = create_large_weights(100_000) | {"norm.running_mean": means}
    transfers = []
    with (
        start_cluster(tmp_path, weights, round_seconds=0.1) as cluster,
        Client(cluster.member_kits["member-001"]) as client,
    ):
        base = client.fetch_model()
        trained = perturb_weights(base) | {"norm.running_mean": means / 2}
        client.submit_update(base, trained, EVALUATION)
        client.on_progress = transfers.append
        assert torch.set_flush_denormal(True)
        try:
            published = client.fetch_model(after_version=0, timeout=60).weights
            assert sys.float_info.min / 2 == 0
        finally:
            torch.set_flush_denormal(False)
    assert max(transfer.total_bytes for transfer in transfers) < 200_000
    assert 0 < published["norm.running_mean"][1] < means[1]
