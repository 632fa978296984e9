"""The open limit of BatchNorm. README.md lists it under "Known issues"."""

import pytest
from support.known_issues import check_promise, mark_known_issue

from layerfair import FairAggregator, MemberUpdate

torch = pytest.importorskip("torch")
adapter = pytest.importorskip("layerfair.torch")
nn = torch.nn


def compute_lowest_auc(is_training):
    """Each member has other column means, and its label is the sign of another column."""
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(8, 16), nn.BatchNorm1d(16), nn.ReLU(), nn.Linear(16, 1))
    values, means = torch.randn(4, 256, 8), 2 * torch.randn(4, 8)
    rows = {f"m{i}": (values[i] + means[i], (values[i, :, i] > 0).long()) for i in range(4)}

    def get_weights():
        return {name: tensor.numpy().copy() for name, tensor in model.state_dict().items()}

    def load_weights():
        model.load_state_dict({name: torch.tensor(a) for name, a in aggregator.weights.items()})

    aggregator, optimizer = FairAggregator(get_weights()), torch.optim.SGD(model.parameters(), 0.1)
    for _ in range(60):
        load_weights()
        evaluations = {key: adapter.evaluate_classifier(model, [row]) for key, row in rows.items()}
        updates = []
        for key, (features, labels) in rows.items():
            load_weights()
            optimizer.zero_grad()
            logits = model.train(is_training)(features)[:, 0]
            nn.functional.binary_cross_entropy_with_logits(logits, labels.float()).backward()
            optimizer.step()
            delta = {name: a - aggregator.weights[name] for name, a in get_weights().items()}
            updates.append(MemberUpdate(key, delta, evaluations[key].loss, 256))
        aggregator.aggregate(updates, evaluations)
    return min(evaluation.metrics["auc"] for evaluation in evaluations.values())


@mark_known_issue("each member trains with its own batch statistics, and deploys their average")
def test_batch_norm_serves_members_with_distinct_inputs():
    assert compute_lowest_auc(is_training=False) > 0.75
    check_promise((auc := compute_lowest_auc(is_training=True)) > 0.75, f"the AUC is {auc:.2f}")
