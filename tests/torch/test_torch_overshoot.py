"""Gradient updates on features with a large common mean, as a pretrained encoder has."""

import numpy as np
import pytest
from support.known_issues import check_promise, mark_known_issue
from support.torch_models import adapter, nn, torch

from layerfair import FairAggregator, MemberUpdate
from layerfair.tensors.overshoot import compute_update_factors

FEATURE_COUNT = 768


def generate_rows(seed):
    mean, signal = torch.randn(2, FEATURE_COUNT, generator=torch.Generator().manual_seed(999))
    noise = torch.randn(64, FEATURE_COUNT, generator=torch.Generator().manual_seed(seed))
    labels = torch.arange(64) % 2
    return 0.5 * mean + 0.05 * noise + 0.05 * (labels[:, None] - 0.5) * signal, labels


def train_member(model, weights, index):
    """Return the member's update, and its evaluation of `weights`."""
    model.load_state_dict({name: torch.tensor(array) for name, array in weights.items()})
    evaluation = adapter.evaluate_classifier(model, [generate_rows(100 + index)])
    features, labels = generate_rows(index)
    optimizer = torch.optim.AdamW(model.parameters(), 5e-4)
    with adapter.record_update(model) as update:
        for batch in torch.randperm(len(labels)).split(8):
            optimizer.zero_grad()
            nn.functional.cross_entropy(model(features[batch]), labels[batch]).backward()
            optimizer.step()
    return MemberUpdate(str(index), update.delta, evaluation.loss, len(labels)), evaluation


def train_federation(hidden_size, seed=0):
    """Return the highest mean loss relative to the first, and the last mean accuracy."""
    torch.manual_seed(seed)
    model = nn.Sequential(
        nn.Linear(FEATURE_COUNT, hidden_size), nn.ReLU(), nn.Linear(hidden_size, 2)
    )
    aggregator = FairAggregator({name: t.numpy().copy() for name, t in model.state_dict().items()})
    losses = []
    for _ in range(9):
        results = [train_member(model, aggregator.weights, index) for index in range(10)]
        evaluations = {update.member_id: evaluation for update, evaluation in results}
        aggregator.aggregate([update for update, _ in results], evaluations)
        losses.append(np.mean([evaluation.loss for evaluation in evaluations.values()]))
    accuracies = [evaluation.accuracy for evaluation in evaluations.values()]
    return max(losses) / losses[0], np.mean(accuracies)


@pytest.mark.slow
def test_default_updates_learn_without_a_rise_of_the_loss():
    loss_ratio, accuracy = train_federation(hidden_size=768)
    assert loss_ratio <= 1.5
    assert accuracy >= 0.9


@pytest.mark.slow
@mark_known_issue("no threshold separates these updates from those of conflicting members")
def test_default_updates_train_a_narrow_head_without_a_rise_of_the_loss():
    # Rounding changes which runs oscillate, so one seed would not fail on every processor.
    for seed in range(5):
        loss_ratio, accuracy = train_federation(hidden_size=256, seed=seed)
        check_promise(loss_ratio <= 1.5 and accuracy >= 0.9, f"{seed=}, {loss_ratio=}, {accuracy=}")


@pytest.mark.parametrize(
    ("cosine", "step_norms", "expected"),
    [
        (1.0, [1, 0.1, 9], (1, 0)),
        (0.5, [1, 0.1, 9], (1, 0)),
        (0.4, [3, 2, 1, 1.9], (1, 0)),
        (0.2, [3, 2, 1], (0.25, 0)),
        (0.2, [3, 1, 3], (0, 1)),
        (0.425, [1, 3], (0.5, 0.5)),
        (0.2, [0, 1, 0, 1], (0.25, 0)),
        (-1.0, [1], (1 / 64, 0)),
    ],
)
def test_weight_change_needs_a_large_output_change_a_low_cosine_and_a_rebound(
    cosine, step_norms, expected
):
    assert compute_update_factors(cosine, 5.0, step_norms) == pytest.approx(expected)
    assert compute_update_factors(cosine, 2.5, step_norms) == (1, 0)
