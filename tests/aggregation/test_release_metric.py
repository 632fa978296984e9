"""The primary metric decides the releases of `FairAggregator`."""

import numpy as np
import pytest
from support.paired_rounds import run_paired_round

from layerfair import Evaluation, FairAggregator
from layerfair.errors import ConfigurationError

NAMES = ["auc", "average_precision", "recall_at_0.02", "balanced_accuracy", "accuracy"]


def create_aggregator(**options):
    return FairAggregator({"w": np.zeros(1)}, strategy="average", release_interval=2, **options)


def count_new_releases(aggregator, rising_name):
    """Train for ten rounds, in which only `rising_name` rises, and every other score falls."""

    def evaluate(_, weights):
        scores = {
            name: 0.6 + weights[0] * (1e-3 if name == rising_name else -1e-3) for name in NAMES
        }
        return Evaluation(0.5, scores.pop("accuracy"), 10_000, metrics=scores)

    release = aggregator.releases.current
    for _ in range(10):
        run_paired_round(aggregator, range(5), lambda *_: np.ones(1), evaluate)
    return aggregator.releases.current.number - (release.number if release else 1)


@pytest.mark.parametrize("rising_name", NAMES)
@pytest.mark.parametrize("name", NAMES)
def test_only_a_gain_in_the_primary_metric_is_released(name, rising_name):
    aggregator = create_aggregator(primary_metric=name)
    assert bool(count_new_releases(aggregator, rising_name)) == (name == rising_name)


def test_metric_is_saved_and_can_change_during_training(tmp_path):
    create_aggregator(primary_metric="recall_at_alert_rate", alert_rate=0.02).save(
        tmp_path / "file"
    )
    aggregator = FairAggregator.load(tmp_path / "file")
    assert count_new_releases(aggregator, "recall_at_0.02")
    aggregator.primary_metric = "average_precision"
    assert not count_new_releases(aggregator, "recall_at_0.02")
    assert count_new_releases(aggregator, "average_precision")


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("primary_metric", "f1"),
        ("primary_metric", None),
        ("alert_rate", 0),
        ("alert_rate", 2),
        ("alert_rate", "1%"),
    ],
)
def test_invalid_setting_is_refused(name, value):
    with pytest.raises(ConfigurationError, match=f"{name} must be .* received {value!r}"):
        create_aggregator(**{name: value})
