"""Fit a member's corrections of a classifier's logits. See journal/member-scorer.md.

Logits have the shape (rows, classes), also for two classes.
"""

import math
from dataclasses import dataclass
from decimal import ROUND_CEILING, Context
from typing import Any

import numpy as np
from numpy.typing import NDArray
from scipy.optimize import minimize
from scipy.special import log_softmax, softmax

from layerfair.errors import ConfigurationError

Floats = NDArray[np.floating[Any]]
Labels = NDArray[np.integer[Any]]

# Multiples of the squared change that are added to the summed cross-entropy, strongest first.
_WEIGHT_PENALTIES = (300.0, 30.0, 3.0)
_BIAS_PENALTY = 0.25
_FOLD_COUNT = 4
_MAX_ITERATION_COUNT = 100
# The scales of the priors of the logarithm of the slope, and of the offset.
_SLOPE_SCALE = _OFFSET_SCALE = 0.5
# A row's cross-entropy counts only logarithmically beyond this, so that none outweighs the others.
_MAX_LINEAR_LOSS = 10.0
# A row this many times as far from the median as 99% of the rows takes no part in the refit.
_MAX_DISTANCE_RATIO = 10.0
_MIN_CLASS_SHARE_P_VALUE = 0.01
# In floating point, 0.29 * 100 is below 29.
_ROUNDING_MARGIN = 1e-9
_THRESHOLD_MARGIN = 1e-3


@dataclass(frozen=True)
class Refit:
    """The refitted logits are `logits + features @ weight + bias`."""

    weight: Floats
    bias: Floats

    def correct_logits(self, logits: Floats, features: Floats) -> Floats:
        return logits + features @ self.weight + self.bias


@dataclass(frozen=True)
class Calibration:
    """The probabilities are the softmax of `slope * logits + offsets`, with a positive slope."""

    slope: float
    offsets: Floats


def _compute_losses(logits: Floats, labels: Labels) -> Floats:
    return -log_softmax(logits.astype(np.float64), axis=1)[np.arange(len(labels)), labels]


def _fit_correction(logits: Floats, features: Floats, labels: Labels, penalty: float) -> Refit:
    """Minimize the penalized cross-entropy. An infinite `penalty` fits only the bias."""
    width, class_count = features.shape[1], logits.shape[1]
    design = np.column_stack(
        [features[:, : 0 if math.isinf(penalty) else width], [1] * len(labels)]
    )
    penalties = np.array([[penalty]] * (design.shape[1] - 1) + [[_BIAS_PENALTY]])
    row_indexes = np.arange(len(labels))

    def compute_objective(values: Floats) -> tuple[float, Floats]:
        change = values.reshape(-1, class_count)
        log_probabilities = log_softmax(logits + design @ change, axis=1)
        loss = np.sum(penalties * change**2) - log_probabilities[row_indexes, labels].sum()
        errors = np.exp(log_probabilities)
        errors[row_indexes, labels] -= 1
        return loss, (design.T @ errors + 2 * penalties * change).ravel()

    change = minimize(
        compute_objective,
        np.zeros(design.shape[1] * class_count),
        jac=True,
        method="L-BFGS-B",
        options={"maxiter": _MAX_ITERATION_COUNT, "ftol": 1e-7},
    ).x.reshape(-1, class_count)
    return Refit(np.zeros((width, class_count)) if math.isinf(penalty) else change[:-1], change[-1])


def _cross_validate(logits: Floats, features: Floats, labels: Labels, penalty: float) -> Floats:
    """Return each row's loss under a correction that was fitted without it."""
    order = np.lexsort((np.random.default_rng(0).random(len(labels)), labels))
    losses = np.empty(len(labels))
    for fold in range(_FOLD_COUNT):
        held_out = order[fold::_FOLD_COUNT]
        fitted = np.setdiff1d(order, held_out)
        refit = _fit_correction(logits[fitted], features[fitted], labels[fitted], penalty)
        corrected = refit.correct_logits(logits[held_out], features[held_out])
        losses[held_out] = _compute_losses(corrected, labels[held_out])
    return losses


def refit_last_layer(logits: Floats, features: Floats, labels: Labels) -> Refit:
    """Fit a change of the layer whose inputs are `features`, as far as the rows support one.

    A weaker penalty must lower the cross-validated loss by more than two standard errors.
    """
    refit = Refit(np.zeros((features.shape[1], logits.shape[1])), np.zeros(logits.shape[1]))
    if len(labels) < 2 * _FOLD_COUNT:
        return refit
    distances = np.linalg.norm(features - np.median(features, axis=0), axis=1)
    max_distance = _MAX_DISTANCE_RATIO * np.quantile(distances, 0.99, method="lower")
    if max_distance and not (is_typical := distances <= max_distance).all():
        logits, features, labels = logits[is_typical], features[is_typical], labels[is_typical]
    # One scale for all features, since a unit that is rarely active must not be amplified.
    centered = features - (mean := features.mean(axis=0, dtype=np.float64))
    scale = float(np.sqrt(np.mean(centered**2))) if centered.any() else 1.0
    centered /= scale
    best_losses, best_penalty = _compute_losses(logits, labels), None
    for penalty in (math.inf, *(_WEIGHT_PENALTIES if centered.any() else ())):
        losses = _cross_validate(logits, centered, labels, penalty)
        gains = best_losses - losses
        if gains.mean() > 2 * gains.std(ddof=1) / math.sqrt(len(gains)):
            best_losses, best_penalty = losses, penalty
    if best_penalty is None:
        return refit
    refit = _fit_correction(logits, centered, labels, best_penalty)
    return Refit(refit.weight / scale, refit.bias - mean @ refit.weight / scale)


def fit_calibration(logits: Floats, labels: Labels) -> Calibration:
    """Fit Platt scaling for two classes, and a temperature for more.

    Priors keep the result near the identity when the rows say little, and finite when they have
    one class. That of the offset is a Cauchy distribution, because a weighted loss shifts the
    logits by any amount.
    """
    logits, is_binary = logits.astype(np.float64), logits.shape[1] == 2
    # The slope turns about the log-odds at which the rows carry the most information.
    variances = softmax(logits, axis=1).prod(axis=1) + np.finfo(np.float32).tiny
    pivot = np.average(logits[:, 1] - logits[:, 0], weights=variances)

    def build_calibration(values: Floats) -> Calibration:
        slope, offsets = math.exp(values[0]), np.zeros(logits.shape[1])
        offsets[1] = values[1] + (1 - slope) * pivot if is_binary else 0
        return Calibration(slope, offsets)

    def compute_objective(values: Floats) -> float:
        calibration = build_calibration(values)
        losses = _compute_losses(calibration.slope * logits + calibration.offsets, labels)
        excesses = np.maximum(losses - _MAX_LINEAR_LOSS, 0)
        loss = np.sum(np.minimum(losses, _MAX_LINEAR_LOSS) + np.log1p(excesses))
        penalty = (values[0] / _SLOPE_SCALE) ** 2 / 2 + math.log1p((values[1] / _OFFSET_SCALE) ** 2)
        return float(loss + penalty)

    bounds = [(-10, 10), (-math.inf, math.inf)]
    return build_calibration(minimize(compute_objective, np.zeros(2), bounds=bounds).x)


def select_representative_rows(labels: Labels, reference_labels: Labels) -> Labels:
    """Return the indexes of as many rows of two classes as have the reference's class shares.

    Those are all rows, unless the shares clearly differ, as after a resampling for training.
    """
    from scipy.stats import fisher_exact  # Scoring rows does not need this slow import.

    counts, reference_counts = (np.bincount(x, minlength=2) for x in (labels, reference_labels))
    if fisher_exact(np.stack([counts, reference_counts])).pvalue >= _MIN_CLASS_SHARE_P_VALUE:
        return np.arange(len(labels))
    ratio = min(counts[reference_counts > 0] / reference_counts[reference_counts > 0])
    order = np.random.default_rng(0).permutation(len(labels))
    return np.concatenate(
        [
            order[labels[order] == label][: round(ratio * reference_counts[label])]
            for label in (0, 1)
        ]
    )


def choose_threshold(scores: Floats, alert_rate: float) -> float:
    """Return a value that at most `alert_rate` of future scores are expected to exceed.

    It lies between two distinct scores, so that no rounding error turns tied rows into alerts.
    """
    if not (rank := math.floor(alert_rate * (len(scores) + 1) + _ROUNDING_MARGIN)):
        # More than `alert_rate` of future scores would exceed even the highest one.
        min_rate = Context(prec=2, rounding=ROUND_CEILING).divide(1, len(scores) + 1)
        raise ConfigurationError(
            f"a threshold for alert_rate={alert_rate:g} needs {math.ceil(1 / alert_rate) - 1} "
            f"training and validation rows in the validation rows' class shares, received "
            f"{len(scores)}; pass more rows, or alert_rate={min_rate:f} (--alert-rate) or higher"
        )
    descending = np.sort(scores.astype(np.float64))[::-1]
    highest_excluded = descending[min(rank, len(scores)) - 1]
    margin = _THRESHOLD_MARGIN * max(1.0, abs(highest_excluded))
    # Equal inputs can differ by rounding errors between batches.
    gaps = descending[descending > highest_excluded + margin / 100] - highest_excluded
    return float(highest_excluded + (gaps[-1] / 2 if len(gaps) else margin))
