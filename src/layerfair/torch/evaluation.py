"""Evaluate a classifier on a member's held-out rows."""

import inspect
import math
from collections.abc import Iterable, Iterator
from typing import Any

import torch
from torch import nn

from layerfair.client.ranking_scores import compute_ranking_score
from layerfair.protocol.evaluation import MAX_CLASS_COUNT, Evaluation
from layerfair.protocol.primary_metric import (
    DEFAULT_ALERT_RATE,
    get_requested_metric,
    is_ranking_metric,
    resolve_metric_name,
)
from layerfair.torch.batches import BatchReader, Predict
from layerfair.torch.modes import use_evaluation_mode

# AUC needs every row's scores in memory, which per-pixel labels would exhaust.
_MAX_AUC_SCORE_COUNT = 100_000_000


def evaluate_classifier(
    model: nn.Module,
    batches: Iterable[Any],
    *,
    predict: Predict | None = None,
    primary_metric: str | None = None,
    alert_rate: float | None = None,
) -> Evaluation:
    """Return the cross-entropy, accuracy, confusion matrix and AUC over `batches`.

    A batch is (inputs..., labels) or a mapping, and `model` returns one logit per class, or a
    single logit for class 1 of two. For other forms, `predict(model, batch)` returns the logits
    and labels.

    The result also has `primary_metric`, which in a member loop defaults to the deployment's, and
    the recall at `alert_rate` if that is given.
    """
    names = {
        "auc",
        resolve_metric_name(
            primary_metric or get_requested_metric(), alert_rate or DEFAULT_ALERT_RATE
        ),
    }
    if alert_rate is not None:
        names.add(resolve_metric_name("recall_at_alert_rate", alert_rate))
    may_be_exhausted = isinstance(batches, Iterator) and not (
        inspect.isgenerator(batches) and inspect.getgeneratorstate(batches) == inspect.GEN_CREATED
    )
    loss_sum, class_count, row_count, has_auc = 0.0, 0, 0, False
    labels_by_batch, predictions_by_batch, scores_by_batch = [], [], []
    reader = BatchReader(model, predict)
    with use_evaluation_mode(model):
        for batch in batches:
            may_be_exhausted = False
            logits, labels = reader.read_rows(batch)
            if not len(labels):
                continue
            row_count, class_count = row_count + len(labels), logits.shape[1]
            loss_sum += nn.functional.cross_entropy(logits, labels, reduction="sum").item()
            labels_by_batch.append(labels)
            predictions_by_batch.append(logits.argmax(dim=1))
            has_auc = class_count <= min(MAX_CLASS_COUNT, _MAX_AUC_SCORE_COUNT / row_count)
            if has_auc:
                scores_by_batch.append(_compute_class_scores(logits))
        if row_count and not math.isnan(loss_sum):
            reader.check_unambiguous()
    if may_be_exhausted:
        raise ValueError("batches is empty; pass a DataLoader or a list, not a used iterator")
    if not row_count or math.isnan(loss_sum):
        return Evaluation(math.nan, None, row_count)
    labels, predictions = torch.cat(labels_by_batch), torch.cat(predictions_by_batch)
    matrix, metrics = None, None
    if class_count <= MAX_CLASS_COUNT:
        counts = torch.bincount(labels * class_count + predictions, minlength=class_count**2)
        matrix = counts.reshape(class_count, class_count).tolist()
    if has_auc and (labels != labels[0]).any():
        scores, ranked_names = torch.cat(scores_by_batch).numpy(), filter(is_ranking_metric, names)
        metrics = {
            name: compute_ranking_score(name, scores, labels.numpy())
            for name in sorted(ranked_names)
        }
    accuracy = int((labels == predictions).sum()) / row_count
    return Evaluation(loss_sum / row_count, accuracy, row_count, matrix, metrics)


def _compute_class_scores(logits: torch.Tensor) -> torch.Tensor:
    """Return each class's log-odds, which unlike its probabilities do not saturate into ties."""
    if logits.shape[1] == 2:
        return logits - logits.flip(1)
    log_probabilities, best = logits.double().log_softmax(dim=1), logits.argmax(1, keepdim=True)
    # Only the best class's probability can round to 1.
    others = log_probabilities.scatter(1, best, -math.inf).logsumexp(dim=1, keepdim=True)
    complements = (-log_probabilities.exp()).log1p().scatter(1, best, others)
    return (log_probabilities - complements).to(logits.dtype)
