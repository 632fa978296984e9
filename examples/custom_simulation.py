"""Compare fair aggregation with FedAvg on your own model and data, without servers."""

import numpy as np

from layerfair import Evaluation
from layerfair.simulation import CustomFederation, SimulatedMember, run_simulation


def create_member(features, labels, attendance):
    def predict(weights):
        return 1 / (1 + np.exp(-features @ weights["linear.weight"]))

    def train(weights):
        weights["linear.weight"] -= 0.1 * features.T @ (predict(weights) - labels) / len(labels)
        return weights

    def evaluate(weights):
        likelihoods = np.where(labels, predict(weights), 1 - predict(weights))
        return Evaluation(-np.log(likelihoods).mean(), (likelihoods > 0.5).mean(), len(labels))

    return SimulatedMember(train, evaluate, row_count=len(labels), attendance=attendance)


generator = np.random.default_rng(0)
city, rural = generator.normal(size=(2, 30))
members = {}
for index in range(10):
    features = generator.normal(size=(2000 if index < 7 else 200, 30))
    labels = features @ (city if index < 7 else city + 2 * rural) > 0
    members[f"bank-{index}"] = create_member(features, labels, attendance=0.8)

federation = CustomFederation({"linear.weight": np.zeros(30)}, members)
for strategy in ("fair", "fedavg"):
    print(strategy, run_simulation(federation, strategy, round_count=60).final.worst_decile)
