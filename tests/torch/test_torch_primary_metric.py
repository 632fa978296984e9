"""`evaluate_classifier` computes each primary metric, and learns the deployment's in a loop."""

import numpy as np
import pytest
import torch
from sklearn.metrics import average_precision_score, roc_auc_score, roc_curve
from support.commands import run_command
from support.raw_api import RawApi
from support.torch_models import adapter, create_cluster

from layerfair.errors import ConfigurationError


def compute_reference_recall(is_positive, scores):
    """Interpolate the ROC curve at 7% of the rows, which breaks ties at random."""
    false_rates, true_rates, _ = roc_curve(is_positive, scores)
    share = is_positive.mean()
    return np.interp(0.07, share * true_rates + (1 - share) * false_rates, true_rates)


REFERENCES = {
    "auc": roc_auc_score,
    "average_precision": average_precision_score,
    "recall_at_0.07": compute_reference_recall,
}


def evaluate_logits(logits, labels, **options):
    batches = [(torch.tensor(logits), torch.tensor(labels))]
    return adapter.evaluate_classifier(
        torch.nn.Identity(), batches, predict=lambda _, batch: batch, **options
    )


@pytest.mark.parametrize("class_count", [2, 4])
@pytest.mark.parametrize("distinct_row_count", [1, 5, 10_000])
@pytest.mark.parametrize("row_count", [100, 1500])  # As floats, 0.07 * 100 exceeds 7.
def test_scores_equal_those_of_scikit_learn(class_count, distinct_row_count, row_count):
    generator = np.random.default_rng(row_count)
    logits = generator.normal(size=(distinct_row_count, class_count)).astype(np.float32)
    logits = generator.choice(logits, row_count)
    labels = (logits + generator.gumbel(size=logits.shape)).argmax(axis=1)
    scores = torch.tensor(logits).double().softmax(dim=1).numpy()
    classes = [1] if class_count == 2 else np.unique(labels)
    expected = {
        name: np.mean([compute_score(labels == index, scores[:, index]) for index in classes])
        for name, compute_score in REFERENCES.items()
    }
    result = evaluate_logits(logits, labels, primary_metric="average_precision", alert_rate=0.07)
    assert result.metrics == pytest.approx(expected, abs=1e-6)


@pytest.mark.parametrize(
    "options", [{"primary_metric": "f1"}, {"alert_rate": 0}, {"alert_rate": 5}]
)
def test_invalid_metric_is_refused(options):
    with pytest.raises(ConfigurationError, match=next(iter(options))):
        evaluate_logits([-1.0, 2.0], [0, 1], **options)


def test_loop_computes_the_metric_that_the_operator_chose(tmp_path):
    model = torch.nn.Linear(4, 1)
    features = torch.randn(200, 4, generator=torch.Generator().manual_seed(0))
    labels = (features[:, 0] > 1).float()

    def evaluate(model):
        return adapter.evaluate_classifier(model, [(features, labels)])

    def run_rounds(round_count):
        for _ in adapter.iterate_rounds(kit, model, evaluate, round_count=round_count):
            optimizer = torch.optim.SGD(model.parameters(), 0.1)
            optimizer.zero_grad()
            torch.nn.BCEWithLogitsLoss()(model(features)[:, 0], labels).backward()
            optimizer.step()

    with create_cluster(
        tmp_path, model, primary_metric="average_precision", release_interval=1
    ) as cluster:
        kit, administrator = cluster.member_kits["a"], RawApi(cluster.admin_kit)
        run_rounds(4)
        for path in ("/v1/reports/3", "/v1/candidates/1", "/v1/releases/1"):
            assert administrator.get_json(path)["headline"]["metric"] == "average_precision"
        settings = "primary_metric=recall_at_alert_rate", "alert_rate=0.05"
        run_command(cluster.admin_kit, "cluster", "set", *settings)
        run_rounds(1)
        assert administrator.wait_for_report(5)["headline"]["metric"] == "recall_at_0.05"
    assert evaluate(model).metrics.keys() == {"auc"}
