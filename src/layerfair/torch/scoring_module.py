"""A classifier with a member's refit, calibration and threshold, as one exportable module."""

import math
from collections.abc import Mapping
from contextlib import ExitStack
from typing import Any

import numpy as np
import torch
from scipy.special import expit
from torch import nn

from layerfair.errors import ConfigurationError, InvalidModelError
from layerfair.scoring.fitting import (
    Floats,
    choose_threshold,
    fit_calibration,
    refit_last_layer,
    select_representative_rows,
)
from layerfair.scoring.report import Alerts
from layerfair.scoring.scorer import BATCH_SIZE
from layerfair.torch.labeled_rows import LabeledRows
from layerfair.torch.modes import use_evaluation_mode
from layerfair.torch.output_ranges import classify_output

# With fewer expected alerts among the validation rows, the training rows help to set the threshold.
_MIN_ALERT_COUNT = 20


class ScoringModule(nn.Module):
    """Returns the outputs of `scoring.scorer.OUTPUT_NAMES`. It never changes `model`'s tensors."""

    weight: torch.Tensor
    bias: torch.Tensor
    offsets: torch.Tensor

    def __init__(self, model: nn.Module, rows: LabeledRows) -> None:
        super().__init__()
        self.model, self._keywords = model, rows.keywords
        self.slope = 1.0
        self.threshold: float | None = None
        self._device = next(model.parameters(), torch.empty(0)).device
        inputs = [tensor[:BATCH_SIZE].to(self._device) for tensor in rows.inputs]
        calls: list[tuple[nn.Module, Any]] = []
        with use_evaluation_mode(model):
            with ExitStack() as hooks:
                for layer in filter(lambda m: isinstance(m, nn.Linear), model.modules()):
                    hooks.enter_context(layer.register_forward_pre_hook(lambda *x: calls.append(x)))
                try:
                    output = self._call_model(inputs)
                except (IndexError, RuntimeError, TypeError) as error:
                    shapes = [tuple(tensor.shape) for tensor in rows.inputs]
                    raise InvalidModelError(
                        f"the model fails on inputs of the shapes {shapes}: {error}"
                    ) from error
            self._kind = classify_output(lambda: self._call_model(inputs), model.parameters())
        is_log_softmax = output.shape[1] > 1 and bool((output < 0).any())
        if (self._kind == "transformed" and not is_log_softmax) or (
            self._kind == "unknown" and ((output >= 0) & (output <= 1)).all()
        ):
            raise InvalidModelError(
                "the model's operations do not show whether it returns logits or probabilities; "
                "pass a module that returns logits"
            )
        # A list keeps the layer from being registered as a second submodule.
        self._last_layers = [
            layer for layer, x in calls if x and x[0].ndim == 2 and len(x[0]) == len(inputs[0])
        ][-1:]

    def _call_model(self, inputs: Any) -> torch.Tensor:
        inputs = [tensor.clone() for tensor in inputs]  # The forward pass may modify them.
        keywords = dict(zip(self._keywords, inputs, strict=False))
        output = self.model(**keywords) if keywords else self.model(*inputs)
        output = output.get("logits") if isinstance(output, Mapping) else output
        if torch.is_tensor(output) and output.ndim < 2 and inputs[0].shape[0] == 1:
            output = output.reshape(1, -1)  # `squeeze()` also removes the dimension of one row.
        if not torch.is_tensor(output) or output.ndim not in (1, 2):
            received = tuple(output.shape) if torch.is_tensor(output) else type(output).__name__
            raise InvalidModelError(
                "a scorer needs a model that returns a tensor of shape (rows,) or (rows, classes), "
                f"or a mapping with it as 'logits'; received {received}"
            )
        return output.float() if output.ndim == 2 else output.float().reshape(-1, 1)

    def _run_model(self, inputs: Any) -> tuple[torch.Tensor, torch.Tensor]:
        """Return the model's logits with one column per class, and its last layer's inputs."""
        captured: list[torch.Tensor] = []
        with ExitStack() as hooks:
            for layer in self._last_layers:
                hooks.enter_context(
                    layer.register_forward_pre_hook(lambda _, x: captured.append(x[0]))
                )
            output, limits = self._call_model(inputs), torch.finfo(torch.float32)
        if self._kind == "softmax" and output.shape[1] > 1:
            output = output.clamp(min=limits.tiny).log()
        elif self._kind in ("sigmoid", "softmax"):
            output = output.clamp(limits.tiny, 1 - limits.eps).logit()
        if output.shape[1] == 1:
            output = torch.cat([torch.zeros_like(output), output], dim=1)
        return output, captured[-1].float() if captured else torch.zeros_like(output[:, :1])

    def forward(self, *inputs: torch.Tensor) -> tuple[torch.Tensor, ...]:
        logits, features = self._run_model(inputs)
        logits = logits + features @ self.weight + self.bias
        probabilities = (self.slope * logits + self.offsets).softmax(dim=1)
        if self.threshold is None:
            return logits, probabilities
        return logits, probabilities, logits[:, 1] - logits[:, 0] > self.threshold

    def compute_outputs(self, rows: LabeledRows) -> tuple[Floats, Floats]:
        """Return the model's own logits for `rows`, and its last layer's inputs."""
        # Equal parts avoid a last batch of one row, which some modules cannot run.
        parts = [x.tensor_split(math.ceil(len(x) / BATCH_SIZE)) for x in rows.inputs]
        with use_evaluation_mode(self.model):
            batches = [
                [x.cpu().numpy() for x in self._run_model([x.to(self._device) for x in batch])]
                for batch in zip(*parts, strict=True)
            ]
        logits, features = map(np.concatenate, zip(*batches, strict=True))
        if len(logits) != len(rows.labels) or rows.labels.max() >= logits.shape[1]:
            raise ConfigurationError(
                f"the model returns {logits.shape[1]} classes for {len(logits)} rows, but there "
                f"are {len(rows.labels)} labels up to {rows.labels.max()}"
            )
        if len(indexes := np.flatnonzero(~np.isfinite(logits).all(axis=1))):
            raise InvalidModelError(
                f"the model returns NaN or infinity for {len(indexes)} of {len(logits)} rows, "
                f"first for index {indexes[0]}; check that row's inputs, and the weights"
            )
        return logits, features

    def fit_rows(
        self, training: LabeledRows, validation: LabeledRows, should_refit: bool, alert_rate: float
    ) -> tuple[Floats, Alerts | None]:
        """Refit on `training` and calibrate on `validation`. Return the latter's logits and alerts.

        The labels of `validation` affect neither, so they can also judge the result.
        """
        logits, features = self.compute_outputs(training)
        used = slice(None if should_refit else 0)
        refit = refit_last_layer(logits[used], features[used], training.labels[used])
        training_logits = refit.correct_logits(logits, features)
        logits = refit.correct_logits(*self.compute_outputs(validation))
        calibration = fit_calibration(logits, validation.labels)
        arrays = {"weight": refit.weight, "bias": refit.bias, "offsets": calibration.offsets}
        for name, array in arrays.items():
            self.register_buffer(
                name, torch.tensor(array, dtype=torch.float32, device=self._device)
            )
        self.slope = calibration.slope
        if logits.shape[1] > 2:
            return logits, None
        scores = sample = np.diff(logits)[:, 0]
        if alert_rate * len(scores) < _MIN_ALERT_COUNT:
            indexes = select_representative_rows(training.labels, validation.labels)
            sample = np.concatenate([scores, np.diff(training_logits[indexes])[:, 0]])
        self.threshold = choose_threshold(sample, alert_rate)
        is_alert, is_positive = scores > self.threshold, validation.labels == 1
        probability = float(expit(self.slope * self.threshold + calibration.offsets[1]))
        recall = float(is_alert[is_positive].mean()) if is_positive.any() else None
        return logits, Alerts(alert_rate, probability, float(is_alert.mean()), recall)
