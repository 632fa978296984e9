"""Member behaviour that the client and adapter tests share."""

import numpy as np
from support.cluster import wait_until

from layerfair import Evaluation
from layerfair.client.member import LocalModel

EVALUATION = Evaluation(loss=0.5, accuracy=0.8, sample_count=100)


def create_large_weights(value_count):
    generator = np.random.default_rng(0)
    return {
        "embedding.weight": generator.standard_normal((value_count // 100, 100), np.float32),
        "head.bias": generator.standard_normal(7, np.float32),
    }


def perturb_weights(model, seed=0):
    generator = np.random.default_rng(seed)
    return {
        name: array + 0.01 * generator.standard_normal(array.shape, np.float32)
        for name, array in model.published_weights.items()
    } | {name: model.published_weights[name] for name in model.frozen_names}


class PerturbedModel(LocalModel):
    def load_weights(self, model):
        self.model = model
        return model

    def evaluate_weights(self):
        return EVALUATION

    def get_weights(self):
        return perturb_weights(self.model)


def publish_next_version(client, tied_names=()):
    """Submit an update, and return the version that includes it once it is evaluated."""
    model = client.fetch_model()
    weights = perturb_weights(model)
    for name in tied_names:
        weights[name] = weights[tied_names[0]]
    receipt = client.submit_update(model, weights, EVALUATION)
    model = client.fetch_model(after_version=receipt.round_number - 1, timeout=60)
    client.submit_evaluation(model, EVALUATION)
    return model


def list_committed_updates(client, last_round_number):
    """Return the update IDs of the client's member in rounds 1 to `last_round_number`."""
    wait_until(lambda: client.get_report(last_round_number))
    return [
        update["update_id"]
        for round_number in range(1, last_round_number + 1)
        for update in client.get_report(round_number)["updates"]
        if update["member_id"] == client.member_id
    ]
