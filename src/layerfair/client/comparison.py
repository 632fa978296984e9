"""The member loop's comparison of a candidate with the current release."""

import logging
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from typing import Any

from layerfair.client.api import Client
from layerfair.client.download import Model
from layerfair.client.errors import EvaluationWindowClosedError
from layerfair.client.local_model import LocalModel
from layerfair.client.local_tensors import find_release_tensors, save_candidate_tensors
from layerfair.client.progress import ConsoleReporter
from layerfair.client.random_state import preserve_random_state
from layerfair.client.releases import Candidate, Release
from layerfair.errors import LayerfairError
from layerfair.protocol.evaluation import Evaluation, validate_evaluation

logger = logging.getLogger("layerfair.client")

# Longer than a failover. A candidate stays open for several rounds, so the next round retries.
_RETRY_TIMEOUT_SECONDS = 15.0


def compare_candidate(client: Client, local_model: LocalModel, reporter: ConsoleReporter) -> None:
    """Evaluate the candidate that awaits this member, if there is one, and the release."""
    directory, candidate = client.transport.state_directory, None
    local_weights = release_tensors = local_model.get_local_weights()
    with _log_failure(client):
        if received := client.fetch_candidate():
            if received.release:
                saved = find_release_tensors(directory, received.release.digest, local_weights)
                release_tensors = saved or local_weights
            save_candidate_tensors(directory, received, local_weights)
            candidate = received
    if candidate is None:
        return

    def evaluate_weights(weights: Candidate | Release, tensors: Mapping[str, Any]) -> Evaluation:
        model = Model(weights.version, weights.digest, weights.published_weights)
        # An `evaluate` that samples its rows then draws the same ones for both models.
        with preserve_random_state():
            evaluation = validate_evaluation(local_model.evaluate_other_weights(model, tensors))
        reporter.print_evaluation(f"{type(weights).__name__.lower()} {weights.number}", evaluation)
        return evaluation

    release = candidate.release
    release_evaluation = evaluate_weights(release, release_tensors) if release else None
    evaluation = evaluate_weights(candidate, local_weights)
    with _log_failure(client), suppress(EvaluationWindowClosedError):
        client.submit_candidate_evaluation(candidate, evaluation, release_evaluation)


@contextmanager
def _log_failure(client: Client) -> Iterator[None]:
    """Limit the block's retries and suppress its failure, so that training continues."""
    transport = client.transport
    retry_timeout, transport.retry_timeout = transport.retry_timeout, _RETRY_TIMEOUT_SECONDS
    try:
        yield
    except (LayerfairError, OSError) as error:
        logger.warning("no candidate is evaluated in this round: %s", error)
    finally:
        transport.retry_timeout = retry_timeout
