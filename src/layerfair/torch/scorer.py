"""Turn the current release into a member's calibrated ONNX scorer. See docs/deploying.md."""

import logging
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from os import PathLike
from pathlib import Path
from typing import Any

import numpy as np
import torch
from numpy.typing import ArrayLike
from torch import nn

from layerfair._support.files import replace_file
from layerfair.client import Client, Release
from layerfair.client.attachments import download_attachments, list_attachments
from layerfair.client.state import lock_state
from layerfair.errors import ConfigurationError
from layerfair.protocol.attachments import omit_documents, select_input_digests
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.protocol.primary_metric import describe_metric, resolve_metric_name
from layerfair.scoring.comparison import Comparison, compare_logits, compute_score
from layerfair.scoring.fitting import Floats
from layerfair.scoring.report import Alerts, ScorerReport
from layerfair.scoring.scorer import Scorer, encode_metadata, require_packages
from layerfair.torch.labeled_rows import LabeledRows, check_held_out, parse_rows
from layerfair.torch.local_model import ModuleState
from layerfair.torch.member import fetch_release_tensors
from layerfair.torch.module_copy import copy_module
from layerfair.torch.scorer_export import write_scorer
from layerfair.torch.scoring_module import ScoringModule
from layerfair.torch.state_dict import find_parameters, get_tensors, unwrap_module

logger = logging.getLogger("layerfair.client")

Preprocess = Callable[[Any, dict[str, bytes]], Any]


@dataclass(frozen=True)
class FittedScorer:
    module: ScoringModule
    logits: Floats
    """Those of the validation rows, before calibration."""
    alerts: Alerts | None
    release: Comparison | None


def update_scorer(
    kit_directory: str | PathLike[str],
    model: nn.Module,
    path: str | PathLike[str],
    training_rows: Any,
    validation_rows: Any,
    *,
    preprocess: Preprocess | None = None,
    baseline: nn.Module | ArrayLike | None = None,
    refit: bool | Callable[[Any], object] = True,
    alert_rate: float | None = None,
    primary_metric: str | None = None,
    local_tensors: Sequence[str] = (),
    state_directory: str | PathLike[str] | None = None,
    model_name: str = DEFAULT_MODEL,
) -> ScorerReport:
    """Replace the scorer at `path` with one of the current release, unless that is clearly worse.

    The rows are `(inputs..., labels)`, a dict of arrays, or whatever the function
    `preprocess(rows, attachments)` turns into one of those. `model` is copied and not changed.
    A call that fails leaves the file as it was.
    """
    require_packages("onnx", "onnxruntime", "onnxscript")
    # With 2.6, current releases of onnxscript fail on BatchNorm, and write an invalid EmbeddingBag.
    if torch.torch_version.TorchVersion(torch.__version__) < "2.7.0.dev0":
        raise ConfigurationError(
            f"writing a scorer needs PyTorch 2.7 or later, and {torch.__version__} is installed"
        )
    if not (isinstance(refit, bool) or callable(refit)):
        raise ConfigurationError(f"refit must be a bool or a function, received {refit!r:.80}")
    if not (path := Path(path)).parent.is_dir():
        raise ConfigurationError(f"the directory of {path} does not exist")
    model = copy_module(unwrap_module(model)).float()
    # The lock precedes the download, so that a slow call cannot replace a later release's scorer.
    with lock_state(path.with_name(f".{path.name}.lock")):
        previous = Scorer(path) if path.exists() else None
        best_path = path.with_name(f".{path.name}.best")
        with Client(
            kit_directory, state_directory=state_directory, model_name=model_name
        ) as client:
            settings = client.get_status()["settings"]
            alert_rate = float(settings["alert_rate"]) if alert_rate is None else alert_rate
            metric = resolve_metric_name(primary_metric or settings["primary_metric"], alert_rate)
            release = _load_release(client, model, local_tensors, callable(refit))
            attachments = download_attachments(client.transport, release.version)
            if preprocess is None:
                _check_latest_attachments(client, release)

        def prepare_rows(name: str, rows: Any, files: dict[str, bytes]) -> LabeledRows:
            return parse_rows(name, preprocess(rows, files) if preprocess else rows)

        training = prepare_rows("training_rows", training_rows, attachments)
        validation = prepare_rows("validation_rows", validation_rows, attachments)
        check_held_out(training, validation)
        fitted = fit_scorer(model, training, validation, metric, alert_rate, refit)

        def compare_with(name: str, other_logits: Floats) -> Comparison | None:
            if other_logits.shape != fitted.logits.shape:
                raise ConfigurationError(
                    f"{name} has scores for (rows, classes) = {other_logits.shape}, and release "
                    f"{release.number} for {fitted.logits.shape}"
                )
            return compare_logits(metric, fitted.logits, other_logits, validation.labels)

        previous_comparison = best_comparison = baseline_comparison = best = None
        if previous:
            rows = validation
            if not _have_equal_inputs(previous.attachments, attachments):
                try:
                    rows = prepare_rows("validation_rows", validation_rows, previous.attachments)
                except ConfigurationError as error:
                    raise ConfigurationError(
                        f"cannot prepare the rows with the earlier attachments of {path}: {error}. "
                        "Move that file away to deploy without a comparison"
                    ) from error
                _check_earlier_rows(previous, rows, validation, preprocess)
            previous_comparison = compare_with(str(path), _run_scorer(previous, rows)["logits"])
            # Comparing with the best earlier scorer too keeps small falls from adding up.
            best = Scorer(best_path) if best_path.exists() else None
            if best and _have_equal_inputs(best.attachments, previous.attachments):
                best_comparison = compare_with(str(best_path), _run_scorer(best, rows)["logits"])
            else:
                best, best_comparison = previous, previous_comparison
        if baseline is not None:
            baseline_logits = _read_baseline(baseline, validation, metric)
            baseline_comparison = compare_with("baseline", baseline_logits)
        decision = _decide_deployment(previous, previous_comparison, metric)
        is_fall = previous_comparison is not None and previous_comparison.gain < 0
        if decision[0] and is_fall and best_comparison and best_comparison.is_worse:
            decision = _decide_deployment(best, best_comparison, metric)
        report = ScorerReport(
            release.number,
            release.digest,
            *decision,
            metric,
            np.bincount(validation.labels, minlength=fitted.logits.shape[1]).tolist(),
            compute_score(metric, fitted.logits, validation.labels),
            fitted.release,
            previous_comparison,
            baseline_comparison,
            fitted.alerts,
        )
        if report.is_deployed:
            is_best = best is None or (best_comparison is not None and best_comparison.gain >= 0)
            if best is previous and not is_best:
                replace_file(best_path, path.read_bytes())
            metadata = encode_metadata(report, attachments)
            write_scorer(path, fitted.module, validation, fitted.logits, metadata)
            if is_best:
                best_path.unlink(missing_ok=True)
    return report


def _have_equal_inputs(attachments: dict[str, bytes], other: dict[str, bytes]) -> bool:
    return omit_documents(attachments) == omit_documents(other)


def _check_latest_attachments(client: Client, release: Release) -> None:
    """Rows that the caller has prepared are probably those of training, with the latest files."""
    revisions = list_attachments(client.transport)
    if changes := (
        select_input_digests(revisions).items()
        ^ select_input_digests(revisions, release.version).items()
    ):
        raise ConfigurationError(
            f"the attachment {min(changes)[0]} has changed since release {release.number}. Pass "
            "`preprocess`, which prepares the rows with that release's own attachments"
        )


def _load_release(
    client: Client, model: nn.Module, local_tensors: Sequence[str], is_trained_later: bool
) -> Release:
    """Load the current release. Local tensors that were never saved start from its values."""
    state = ModuleState(model, local_tensors, client.transport.state_directory)
    release, saved = fetch_release_tensors(client, state, None)
    if not saved and (unsaved_names := state.restore_local_weights()):
        initial = state.select_initial_weights(release.published_weights)
        saved = {name: array for name, array in initial.items() if name in unsaved_names}
        parameters = find_parameters(model, get_tensors(model))
        untrained = [
            n
            for n in unsaved_names - saved.keys()
            if n in parameters and parameters[n].requires_grad
        ]
        if untrained and not is_trained_later:
            raise ConfigurationError(
                f"local tensor {min(untrained)!r} is neither saved in {state.directory} nor part "
                "of the release; pass the member loop's state_directory, or train it with `refit`"
            )
        logger.warning("%s has no saved %s", state.directory, ", ".join(sorted(unsaved_names)))
    state.load_local_weights(saved or {})
    state.load_shared_weights(release.published_weights)
    return release


def fit_scorer(
    model: nn.Module,
    training: LabeledRows,
    validation: LabeledRows,
    metric: str,
    alert_rate: float,
    refit: bool | Callable[[Any], object] = True,
) -> FittedScorer:
    """Refit and calibrate `model`. A refit that is clearly worse than `model` is dropped."""
    module = ScoringModule(model, validation)
    release_logits = module.compute_outputs(validation)[0]
    if callable(refit):
        with torch.enable_grad():
            refit(trained := copy_module(model).train())
        module = ScoringModule(trained, validation)
    logits, alerts = module.fit_rows(training, validation, bool(refit), alert_rate)
    comparison = compare_logits(metric, logits, release_logits, validation.labels)
    if refit and comparison and comparison.high < 0:
        logger.warning("the refit is dropped, because it changes the score by %s", comparison)
        return fit_scorer(model, training, validation, metric, alert_rate, refit=False)
    is_changed = not np.array_equal(logits, release_logits)
    return FittedScorer(module, logits, alerts, comparison if is_changed else None)


def _check_earlier_rows(
    previous: Scorer, rows: LabeledRows, validation: LabeledRows, preprocess: Preprocess | None
) -> None:
    if preprocess is None or not np.array_equal(rows.labels, validation.labels):
        raise ConfigurationError(
            f"the attachments have changed since release {previous.report.release_number}, so "
            f"{previous.path} needs its own inputs for the same rows and labels. Pass "
            "`preprocess`, or move that file away to deploy without a comparison"
        )


def _run_scorer(scorer: Scorer, rows: LabeledRows) -> dict[str, Any]:
    arrays = [tensor.numpy() for tensor in rows.inputs]
    if rows.keywords:
        return scorer.score_rows(**dict(zip(rows.keywords, arrays, strict=True)))
    return scorer.score_rows(*arrays)


def _read_baseline(baseline: nn.Module | ArrayLike, validation: LabeledRows, metric: str) -> Floats:
    """Return logits with the order and the predicted classes of a module's or the given scores."""
    if isinstance(baseline, nn.Module):
        return ScoringModule(baseline, validation).compute_outputs(validation)[0]
    try:
        scores = np.asarray_chkfinite(baseline, np.float64).reshape(len(np.asarray(baseline)), -1)
    except (TypeError, ValueError) as error:
        raise ConfigurationError(
            f"baseline must be a module, or a finite score for each validation row: {error}"
        ) from None
    are_probabilities = ((scores >= 0) & (scores <= 1)).all()
    if scores.shape[1] == 1:
        has_threshold = are_probabilities or scores.min() < 0 < scores.max()
        if metric in ("accuracy", "balanced_accuracy") and not has_threshold:
            raise ConfigurationError(
                f"{metric} needs the baseline's classes, but its scores from {scores.min():g} to "
                f"{scores.max():g} are neither probabilities nor logits of both signs; subtract "
                "its threshold from them, or pass its decisions as 0 and 1"
            )
        return np.column_stack([np.full(len(scores), 0.5 if are_probabilities else 0.0), scores])
    return np.log(scores + np.finfo(np.float64).tiny) if are_probabilities else scores


def _decide_deployment(
    previous: Scorer | None, comparison: Comparison | None, metric: str
) -> tuple[bool, str]:
    if previous is None:
        return True, "there was no scorer"
    name = f"the scorer of release {previous.report.release_number}"
    if comparison is None:
        return True, f"the validation rows have one class, so it was not compared with {name}"
    if comparison.is_worse:
        certainty = "clearly" if comparison.high < 0 else "probably far"
        return False, f"its {describe_metric(metric)} is {certainty} below that of {name}"
    return (
        True,
        f"it is {'clearly better' if comparison.low > 0 else 'not clearly worse'} than {name}",
    )
