"""The member loop's comparison of a candidate with the current release."""

import logging
import time
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from typing import Any

from layerfair.client.api import Client
from layerfair.client.attachments import check_versions_fit_rows
from layerfair.client.download import Model
from layerfair.client.errors import EvaluationWindowClosedError
from layerfair.client.local_model import LocalModel
from layerfair.client.local_tensors import (
    delete_unused_tensors,
    find_release_tensors,
    save_candidate_tensors,
)
from layerfair.client.progress import ConsoleReporter
from layerfair.client.random_state import preserve_random_state
from layerfair.client.releases import Candidate, Release
from layerfair.client.version_tensors import find_version_tensors
from layerfair.errors import LayerfairError
from layerfair.protocol.evaluation import Evaluation, validate_evaluation
from layerfair.protocol.primary_metric import (
    get_requested_metric,
    is_ranking_metric,
    list_preferred_metrics,
    select_score,
)

logger = logging.getLogger("layerfair.client")

# Longer than a failover. A candidate stays open for several rounds, so the next round retries.
_RETRY_TIMEOUT_SECONDS = 15.0
# Building the candidate of a 1 GB model took 11 s.
_BUILD_TIMEOUT_SECONDS = 30.0
# As for releases, only a clear gain in ranking outweighs a clear loss in balanced accuracy.
_CLEAR_CHANGE = 0.05


def wait_for_due_candidate(client: Client) -> None:
    started_at = time.monotonic()
    with log_failure(client):
        while (client.get_status().get("releases") or {}).get("is_candidate_due"):
            if (elapsed_seconds := time.monotonic() - started_at) > _BUILD_TIMEOUT_SECONDS:
                return
            time.sleep(0.1 + elapsed_seconds / 4)


def compare_candidate(
    client: Client,
    local_model: LocalModel,
    reporter: ConsoleReporter,
    loaded_version: int,
    attachments: Mapping[str, bytes] | None,
) -> bool:
    """Evaluate the candidate that awaits this member and the release, or return False."""
    candidate = version_tensors = None
    local_weights = release_tensors = local_model.get_local_weights()
    with log_failure(client):
        if received := client.fetch_candidate():
            versions = {
                f"{type(item).__name__.lower()} {item.number}": item.version
                for item in (received.release, received)
                if item
            }
            check_versions_fit_rows(client.transport, attachments, versions)
            if received.release:
                saved = find_release_tensors(client, received.release, local_weights)
                release_tensors = local_model.select_loadable_weights(saved or {}) or local_weights
            # Later training may have harmed the local tensors, as it did the shared ones.
            if local_weights and _has_earlier_weights(client, received, loaded_version):
                directory = client.transport.state_directory
                saved = find_version_tensors(directory, received.version, received.digest)
                version_tensors = local_model.select_loadable_weights(saved or {})
            save_candidate_tensors(client, received, local_weights)
            candidate = received
    if candidate is None:
        return False

    def evaluate_weights(weights: Candidate | Release, tensors: Mapping[str, Any]) -> Evaluation:
        model = Model(weights.version, weights.digest, weights.published_weights)
        with preserve_random_state():
            evaluation = validate_evaluation(local_model.evaluate_other_weights(model, tensors))
        reporter.print_evaluation(f"{type(weights).__name__.lower()} {weights.number}", evaluation)
        return evaluation

    release = candidate.release
    release_evaluation = evaluate_weights(release, release_tensors) if release else None
    evaluation = evaluate_weights(candidate, local_weights)
    alternative = evaluate_weights(candidate, version_tensors) if version_tensors else evaluation
    with log_failure(client), suppress(EvaluationWindowClosedError):
        if version_tensors and _is_better(alternative, evaluation):
            save_candidate_tensors(client, candidate, version_tensors)
            evaluation = alternative
        client.submit_candidate_evaluation(candidate, evaluation, release_evaluation)
    with log_failure(client, "the local tensors of older candidates are not deleted yet"):
        delete_unused_tensors(client)
    return True


def _has_earlier_weights(client: Client, candidate: Candidate, loaded_version: int) -> bool:
    """Return whether `candidate` precedes the loaded version, or is a restored version."""
    if candidate.version < loaded_version:
        return True
    return candidate.version in dict(client.get_status().get("restores", ()))


def _get_score(metric: str, evaluation: Evaluation) -> float | None:
    rows = evaluation.confusion_matrix or ()
    recalls = [row[index] / sum(row) for index, row in enumerate(rows) if sum(row)]
    balanced_accuracy = sum(recalls) / len(recalls) if recalls else None
    return select_score(metric, evaluation.accuracy, balanced_accuracy, evaluation.metrics)


def _is_better(first: Evaluation, second: Evaluation) -> bool:
    """Compare the scores in the order in which they decide a release."""
    if first.loss is None or second.loss is None:
        return first.loss is not None
    gains = {}
    for metric in list_preferred_metrics(primary_metric := get_requested_metric()):
        ours, theirs = _get_score(metric, first), _get_score(metric, second)
        gains[metric] = 0.0 if ours is None or theirs is None else ours - theirs
    primary_gain, balanced_gain = gains[primary_metric], gains["balanced_accuracy"]
    if is_ranking_metric(primary_metric) and abs(primary_gain) <= _CLEAR_CHANGE < abs(
        balanced_gain
    ):
        return balanced_gain > 0
    return next(filter(None, gains.values()), second.loss - first.loss) > 0


@contextmanager
def log_failure(
    client: Client, consequence: str = "no candidate is evaluated in this round"
) -> Iterator[None]:
    """Limit the block's retries and suppress its failure, so that training continues."""
    transport = client.transport
    retry_timeout, transport.retry_timeout = transport.retry_timeout, _RETRY_TIMEOUT_SECONDS
    try:
        yield
    except (LayerfairError, OSError) as error:
        logger.warning("%s: %s", consequence, error)
    finally:
        transport.retry_timeout = retry_timeout
