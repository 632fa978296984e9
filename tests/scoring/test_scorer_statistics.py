"""The refit, calibration, threshold and intervals, on rows whose true probabilities are known."""

import re

import numpy as np
import pytest
import torch
from scipy.special import expit, ndtr, softmax
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import balanced_accuracy_score, roc_auc_score
from support.known_issues import check_promise, mark_known_issue
from torch import nn

from layerfair.errors import ConfigurationError, InvalidModelError
from layerfair.scoring.comparison import compare_logits, compute_score
from layerfair.scoring.fitting import choose_threshold, fit_calibration, refit_last_layer
from layerfair.torch.labeled_rows import check_held_out, parse_rows
from layerfair.torch.scorer import fit_scorer

TRUE_WEIGHT = np.array([1.0, -1.0, 0.5, 0.0])


def draw_rows(seed, row_count, bias=-5.6):
    """Return features, labels and true log-odds. The default `bias` gives 1% positive rows."""
    generator = np.random.default_rng(seed)
    features = generator.standard_normal((row_count, 4))
    log_odds = features @ TRUE_WEIGHT + bias
    return features, (generator.random(row_count) < expit(log_odds)).astype(int), log_odds


def to_logits(scores):
    return np.column_stack([np.zeros(len(scores)), scores])


def create_model(weight):
    model = nn.Linear(4, 1)
    model.load_state_dict({"weight": torch.tensor([weight]), "bias": torch.zeros(1)})
    return model


def calibrate_scores(calibration, scores):
    return softmax(calibration.slope * to_logits(scores) + calibration.offsets, axis=1)[:, 1]


def test_calibration_undoes_a_weighted_loss_and_overconfidence():
    _, labels, log_odds = draw_rows(0, 50_000)
    calibration = fit_calibration(to_logits(3 * (log_odds + 4.6)), labels)
    probabilities = calibrate_scores(calibration, 3 * (log_odds + 4.6))
    assert calibration.slope == pytest.approx(1 / 3, rel=0.1)
    assert probabilities.mean() == pytest.approx(expit(log_odds).mean(), rel=0.1)


@pytest.mark.parametrize("positive_count", [0, 1, 3])
def test_calibration_of_few_positive_rows_stays_plausible(positive_count):
    _, _, log_odds = draw_rows(1, 200)
    labels = (log_odds > np.sort(log_odds)[-positive_count - 1]).astype(int)  # Separable.
    calibration = fit_calibration(to_logits(log_odds), labels)
    assert 0.5 < calibration.slope < 4
    assert 0.002 < calibrate_scores(calibration, log_odds).mean() < 0.03


def test_calibration_never_reverses_the_order_or_changes_one_of_many_classes():
    _, labels, log_odds = draw_rows(2, 5000, bias=0)
    assert fit_calibration(to_logits(-log_odds), labels).slope > 0
    logits = np.column_stack([to_logits(log_odds), np.full(len(labels), -30)])
    calibration = fit_calibration(4 * logits, labels)
    assert calibration.slope == pytest.approx(1 / 4, rel=0.1)
    assert not calibration.offsets.any()


@pytest.mark.parametrize("row_count", [99, 250, 1000])
def test_threshold_keeps_the_expected_alert_rate_of_new_rows(row_count):
    generator = np.random.default_rng(row_count)
    thresholds = [choose_threshold(generator.standard_normal(row_count), 0.02) for _ in range(500)]
    assert 0.013 < np.mean(1 - ndtr(thresholds)) <= 0.02


def test_threshold_never_separates_tied_rows():
    scores = np.array([5.0, 2.0, 2.0 + 1e-7, 2.0, *[0.0] * 96])
    assert choose_threshold(scores, 0.03) == pytest.approx(3.5)
    assert choose_threshold(np.ones(100), 0.1) > 1


def test_refit_learns_a_members_own_pattern():
    features, labels, log_odds = draw_rows(3, 20_000)
    logits = to_logits(features[:, 0])
    refitted = refit_last_layer(logits, features, labels).correct_logits(logits, features)
    assert compute_score("auc", refitted, labels) > roc_auc_score(labels, log_odds) - 0.01
    assert compute_score("auc", logits, labels) < roc_auc_score(labels, log_odds) - 0.05


def test_refit_of_few_positive_rows_leaves_a_correct_model_its_order():
    changed_count = 0
    for seed in range(20):
        features, labels, log_odds = draw_rows(seed, 300)
        noise = np.random.default_rng([seed, 1]).standard_normal((300, 30))
        refit = refit_last_layer(to_logits(log_odds + 4.6), np.hstack([features, noise]), labels)
        changed_count += refit.weight.any()
    assert changed_count <= 1


@pytest.mark.slow
@pytest.mark.parametrize("metric", ["auc", "average_precision", "recall_at_0.05"])
@pytest.mark.parametrize("positive_count", [1, 3, 30])
def test_interval_covers_the_true_gain(metric, positive_count):
    def draw_scores(generator, positive_count):
        labels = np.repeat([1, 0], [positive_count, 49 * positive_count])
        shared, first, second = generator.standard_normal((3, len(labels))) / np.sqrt(2)
        return to_logits(1.8 * labels + shared + first), to_logits(labels + shared + second), labels

    generator = np.random.default_rng(positive_count)
    first, second, labels = draw_scores(generator, 10_000)
    true_gain = compute_score(metric, first, labels) - compute_score(metric, second, labels)
    results = [compare_logits(metric, *draw_scores(generator, positive_count)) for _ in range(60)]
    assert np.mean([result.low <= true_gain <= result.high for result in results]) >= 0.9
    if positive_count == 30:
        assert np.median([result.high - result.low for result in results]) < 0.5


def test_scores_equal_those_of_scikit_learn():
    _, labels, log_odds = draw_rows(4, 1000, bias=-1)
    for metric, expected in (
        ("auc", roc_auc_score(labels, log_odds)),
        ("balanced_accuracy", balanced_accuracy_score(labels, log_odds > 0)),
    ):
        assert compute_score(metric, to_logits(log_odds), labels) == pytest.approx(expected)
    assert compare_logits("auc", to_logits(log_odds), to_logits(-log_odds), 0 * labels) is None


@pytest.mark.parametrize("deviation", [1, 30])
def test_confident_rows_of_three_classes_are_not_tied(deviation):
    generator = np.random.default_rng(0)
    logits = generator.normal(0, 1, (2000, 3))
    labels = (logits + generator.normal(0, 0.7, logits.shape)).argmax(axis=1)
    logits = (deviation * logits).astype(np.float32)
    others = [np.logaddexp(*np.delete(logits.astype(np.float64), i, axis=1).T) for i in range(3)]
    expected = np.mean([roc_auc_score(labels == i, logits[:, i] - others[i]) for i in range(3)])
    assert compute_score("auc", logits, labels) == pytest.approx(expected, abs=1e-6)


def test_validation_labels_change_neither_the_judged_logits_nor_the_alerts():
    training = parse_rows("training", draw_rows(5, 5000)[:2])
    features, labels, _ = draw_rows(6, 3000)
    first, second = (
        fit_scorer(
            create_model([1.0, 0, 0, 0]), training, parse_rows("", (features, y)), "auc", 0.02
        )
        for y in (labels, np.roll(labels, 1))
    )
    assert first.module.weight.any()
    assert np.array_equal(first.logits, second.logits)
    assert first.module.threshold == second.module.threshold
    assert first.module.slope != second.module.slope


def test_harmful_training_by_the_member_is_dropped(caplog):
    training, validation = (parse_rows("", draw_rows(seed, 5000)[:2]) for seed in (7, 8))
    model = nn.Sequential(nn.Linear(4, 4), create_model(TRUE_WEIGHT.tolist()))
    model[0].load_state_dict({"weight": torch.eye(4), "bias": torch.zeros(4)})
    fitted = fit_scorer(
        model, training, validation, "auc", 0.02, lambda m: m[0].weight.data.zero_()
    )
    assert compute_score("auc", fitted.logits, validation.labels) > 0.8
    assert "the refit is dropped" in caplog.text
    assert torch.equal(model[0].weight, torch.eye(4))


def test_probabilities_and_logits_give_the_same_scorer():
    training, validation = (parse_rows("", draw_rows(seed, 2000, -2)[:2]) for seed in (9, 10))
    model = create_model([1.0, 0, 0, 0])
    first, second = (
        fit_scorer(module, training, validation, "auc", 0.02).logits
        for module in (model, nn.Sequential(model, nn.Sigmoid()))
    )
    np.testing.assert_allclose(first, second, atol=1e-2)
    with pytest.raises(InvalidModelError, match="logits or probabilities"):
        fit_scorer(nn.Sequential(model, nn.LogSigmoid()), training, validation, "auc", 0.02)


def test_training_rows_among_the_validation_rows_are_refused_but_duplicates_are_not():
    features, labels, _ = draw_rows(11, 2000)
    with pytest.raises(ConfigurationError, match="100 of the 600 validation_rows"):
        check_held_out(
            parse_rows("", (features[:1500], labels[:1500])),
            parse_rows("", (features[1400:], labels[1400:])),
        )
    for step in (0.1, 0.5, 1, 4):
        rounded = (features / step).round()
        check_held_out(
            parse_rows("", (rounded[:1500], labels[:1500])),
            parse_rows("", (rounded[1500:], labels[1500:])),
        )


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ([np.ones((2, 4)), [0, 1]], "must be a tuple"),
        ((np.ones((0, 4)), []), "has no rows"),
        ((np.ones((3, 4)), [0, 1]), "one label for each row"),
        ((np.ones((2, 4)), [0, -1]), "class indexes, received -1"),
        ((np.ones((2, 4)), [0, np.nan]), "class indexes, received nan"),
        ((np.ones((2, 4)), ["yes", "no"]), "arrays of numbers"),
        ((np.ones((2, 4)), [0, 2]), "returns 2 classes"),
        ((np.ones((2, 5)), [0, 1]), r"fails on inputs of the shapes \[\(2, 5\)\]"),
        ((np.full((2, 4), np.nan), [0, 1]), "NaN or infinity for 2 of 2 rows"),
    ],
)
def test_bad_rows_are_refused_with_their_cause(rows, message):
    def fit_rows():
        parsed = parse_rows("rows", rows)
        fit_scorer(create_model([1.0, 0, 0, 0]), parsed, parsed, "auc", 0.02)

    with pytest.raises((ConfigurationError, InvalidModelError), match=message):
        fit_rows()


@pytest.mark.parametrize("distribution", ["standard_normal", "exponential", "standard_cauchy"])
@pytest.mark.parametrize(("row_count", "alert_rate"), [(20, 0.01), (98, 0.01), (120, 0.001)])
def test_too_few_rows_are_refused_with_an_alert_rate_that_they_keep(
    distribution, row_count, alert_rate
):
    draw_scores = getattr(np.random.default_rng(0), distribution)
    with pytest.raises(ConfigurationError, match=f"received {row_count}; pass more") as caught:
        choose_threshold(draw_scores(size=row_count), alert_rate)
    min_rate = float(re.findall(r"alert_rate=([\d.]+)", str(caught.value))[-1])
    thresholds = [choose_threshold(draw_scores(size=row_count), min_rate) for _ in range(2000)]
    rates = 1 - np.searchsorted(np.sort(draw_scores(size=10**6)), thresholds) / 10**6
    assert 0.8 * min_rate < rates.mean() < 1.1 * min_rate


def test_resampled_training_rows_do_not_shift_the_threshold():
    features, labels, _ = draw_rows(12, 100_000)
    indexes = np.concatenate([np.flatnonzero(labels), np.flatnonzero(1 - labels)[:4000]])
    training = parse_rows("", (features[indexes], labels[indexes]))
    validation = parse_rows("", draw_rows(13, 1900)[:2])
    fitted = fit_scorer(
        create_model(TRUE_WEIGHT.tolist()), training, validation, "auc", 0.01, False
    )
    assert 0.007 < np.mean(features @ TRUE_WEIGHT > fitted.module.threshold) < 0.013


@pytest.mark.parametrize("outlier", [60, 740, 1e6])
def test_one_extreme_row_changes_neither_the_calibration_nor_the_refit(outlier):
    features, labels, log_odds = draw_rows(14, 3000, bias=-4)
    index, expected_slope = np.argmin(labels), fit_calibration(to_logits(log_odds), labels).slope
    expected_weight = refit_last_layer(to_logits(features[:, 0]), features, labels).weight
    log_odds[index] = features[index, 0] = outlier
    slope = fit_calibration(to_logits(log_odds), labels).slope
    assert slope == pytest.approx(expected_slope, rel=0.05)
    weight = refit_last_layer(to_logits(features[:, 0]), features, labels).weight
    assert expected_weight.any()
    np.testing.assert_allclose(weight, expected_weight, atol=0.02)


def test_deduplicated_training_rows_of_coarse_features_are_accepted():
    features, labels, _ = draw_rows(15, 2000)
    rows = np.column_stack([features.round(), labels])
    training = np.unique(rows[:1500], axis=0)
    check_held_out(*(parse_rows("", (x[:, :-1], x[:, -1])) for x in (training, rows[1500:])))


def compute_refusal_share(positive_count, separation, trial_count):
    """The previous scorer's classes have the separation 1.8. One of 1 is 14 points of AUC lower."""
    generator, labels = np.random.default_rng(0), np.repeat([1, 0], [positive_count, 290])
    results = []
    for _ in range(trial_count):
        shared, first, second = generator.standard_normal((3, len(labels))) / np.sqrt(2)
        scores = separation * labels + shared + second, 1.8 * labels + shared + first
        results.append(compare_logits("auc", *map(to_logits, scores), labels).is_worse)
    return np.mean(results)


@pytest.mark.slow
def test_large_fall_is_mostly_detected_with_ten_positive_rows():
    assert compute_refusal_share(10, 1.0, 30) > 0.5
    assert compute_refusal_share(10, 2.1, 30) < 0.1


@mark_known_issue("three positive rows cannot distinguish a worse release from chance")
def test_large_fall_is_mostly_detected_with_three_positive_rows():
    check_promise(compute_refusal_share(3, 1.0, 6) > 0.5, "a fall of 14 points mostly passed")


def test_ranks_show_many_large_falls_with_three_positive_rows(monkeypatch):
    monkeypatch.setattr("layerfair.scoring.comparison._RESAMPLE_COUNT", 20)
    assert compute_refusal_share(3, 1.0, 100) > 0.3
    assert compute_refusal_share(3, 2.1, 100) < 0.1


@mark_known_issue("the default refit changes only the last layer, which cannot recover a feature")
def test_scorer_is_as_good_as_the_members_own_model():
    training, validation = (parse_rows("", draw_rows(seed, 2000, bias=-2)[:2]) for seed in (1, 2))
    release = nn.Sequential(create_model([0.0, 0.0, 1.0, 1.0]), nn.ReLU(), nn.Linear(1, 1))
    own_model = LogisticRegression().fit(training.inputs[0].numpy(), training.labels)
    own_logits = to_logits(own_model.decision_function(validation.inputs[0].numpy()))
    logits = fit_scorer(release, training, validation, "auc", 0.05).logits
    comparison = compare_logits("auc", logits, own_logits, validation.labels)
    check_promise(comparison.high >= 0, f"the gain over the own model is {comparison}")
