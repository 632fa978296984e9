"""Evaluate a challenger's release and its champion's on the same rows."""

import logging
import math
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from os import PathLike

from layerfair.client.api import Client, encode_evaluation_fields
from layerfair.client.attachments import list_attachments
from layerfair.client.download import Model
from layerfair.client.errors import ApiError, EvaluationWindowClosedError
from layerfair.client.local_model import LocalModel
from layerfair.client.programs import normalize_program
from layerfair.client.random_state import preserve_random_state
from layerfair.client.releases import Release
from layerfair.client.staged_tensors import LOCAL_FILE_NAME
from layerfair.errors import LayerfairError
from layerfair.protocol.attachments import select_input_digests
from layerfair.protocol.evaluation import Evaluation, validate_evaluation
from layerfair.protocol.models import COMPARISON_PATH, DEFAULT_MODEL
from layerfair.protocol.primary_metric import request_metric

logger = logging.getLogger("layerfair.client")

ReleaseEvaluator = Callable[[str, Release], Evaluation]
"""Receives a model's name and its release."""
_LOOP_TIMEOUT_SECONDS = 15.0


def compare_challenger(
    kit_directory: str | PathLike[str],
    model_name: str,
    evaluate: ReleaseEvaluator,
    *,
    state_directory: str | PathLike[str] | None = None,
) -> bool:
    """Report `evaluate` of the releases of the challenger `model_name` and of its champion.

    Both calls must use the same rows. Return False, with nothing reported, if either model has no
    release, if this member has compared these two already, or if one was superseded meanwhile.
    """
    with Client(kit_directory, model_name=model_name, state_directory=state_directory) as client:
        return _submit_comparison(client, state_directory, evaluate)


def _fetch_releases(client: Client, champion_client: Client) -> tuple[Release, Release] | None:
    challenger, champion = client.fetch_release(), champion_client.fetch_release()
    return (challenger, champion) if challenger and champion else None


def _submit_comparison(
    client: Client,
    state_directory: str | PathLike[str] | None,
    evaluate: ReleaseEvaluator,
    fetch_releases: Callable[[Client, Client], tuple[Release, Release] | None] = _fetch_releases,
) -> bool:
    transport = client.transport
    if not (task := transport.request_json("GET", COMPARISON_PATH))["is_due"]:
        return False
    with Client(
        transport.kit.directory,
        model_name=task["champion_name"],
        retry_timeout=transport.retry_timeout,
        state_directory=state_directory,
    ) as champion_client:
        if (releases := fetch_releases(client, champion_client)) is None:
            return False
    challenger, champion = releases

    def evaluate_release(model_name: str, release: Release) -> dict[str, object]:
        with preserve_random_state(), request_metric(task["primary_metric"]):
            return encode_evaluation_fields(release.digest, evaluate(model_name, release))

    body = {
        "champion": evaluate_release(task["champion_name"], champion),
        "challenger": evaluate_release(transport.model_name, challenger),
    }
    with suppress(EvaluationWindowClosedError):
        transport.put_evaluation(COMPARISON_PATH, body)
        return True
    return False


def _list_shapes(release: Release) -> dict[str, tuple[int, ...]]:
    return {name: array.shape for name, array in release.published_weights.items()}


def _get_release_number(client: Client) -> int | None:
    return (client.get_status()["releases"]["current"] or {}).get("number")


def _has_local_tensors(client: Client) -> bool:
    """The member's loop for this model may have another state directory, or be a Flower client."""
    if (client.transport.state_directory / LOCAL_FILE_NAME).exists():
        return True
    results = (
        (client.get_release_report() or {}).get("own_result"),
        (client.get_report() or {}).get("members", {}).get(client.member_id),
    )
    return any(result and result.get("uses_local_tensors") for result in results)


@dataclass
class LoopComparison:
    """A challenger's member loop compares by itself, if its model and rows fit both releases."""

    client: Client
    local_model: LocalModel
    state_directory: str | PathLike[str] | None
    _is_possible: bool = field(default=True, init=False)
    _refused_numbers: tuple[int, ...] = field(default=(), init=False)
    _logged_reasons: set[str] = field(default_factory=set, init=False)

    def compare_if_due(self, program: str | None, evaluation: Evaluation) -> None:
        """`program` and `evaluation` are those of the loaded version.

        Log a failure instead of raising it, so that training continues.
        """
        transport = self.client.transport
        if transport.model_name == DEFAULT_MODEL or not self._is_possible:
            return
        retry_timeout, transport.retry_timeout = transport.retry_timeout, _LOOP_TIMEOUT_SECONDS
        try:
            fetch_releases = partial(self._fetch_runnable_releases, program, evaluation)
            _submit_comparison(self.client, self.state_directory, self._evaluate, fetch_releases)
        except (LayerfairError, OSError) as error:
            if isinstance(error, ApiError) and error.code == "not_found":
                self._is_possible = False  # The model is not a challenger.
            else:
                logger.warning("the champion is not compared in this round: %s", error)
        finally:
            transport.retry_timeout = retry_timeout

    def _fetch_runnable_releases(
        self, program: str | None, evaluation: Evaluation, client: Client, champion_client: Client
    ) -> tuple[Release, Release] | None:
        clients = client, champion_client
        if self._refused_numbers and self._refused_numbers == tuple(
            map(_get_release_number, clients)
        ):
            return None
        if (releases := _fetch_releases(*clients)) is None:
            return None
        challenger, champion = releases
        programs = program, challenger.program, champion.program
        if _list_shapes(challenger) != _list_shapes(champion):
            reason = "the models have other tensors"
        elif evaluation.uses_local_tensors or self.local_model.list_local_names():
            reason = "it has local tensors"
        elif _has_local_tensors(champion_client):
            reason = "this member has local tensors in the champion"
        elif names := self._list_changed_attachments(challenger, champion, champion_client):
            reason = f"the attachments differ in {', '.join(names)}"
        # Equal tensors do not show that the operators between them are equal.
        elif len(set(map(normalize_program, filter(None, programs)))) > 1:
            reason = "the programs in the model files differ"
        elif None in (program, champion.program) and not self._reproduces_loss(
            champion, champion_client
        ):
            reason = (
                "a model file has no program, and this loop's model does not reproduce a loss that "
                "the member has reported for the champion's release"
            )
        else:
            return releases
        self._refused_numbers = challenger.number, champion.number
        if reason not in self._logged_reasons:
            self._logged_reasons.add(reason)
            logger.warning(
                "this loop cannot evaluate the champion, because %s; call compare_challenger",
                reason,
            )
        return None

    def _reproduces_loss(self, champion: Release, champion_client: Client) -> bool:
        """Without programs, this shows that the loop's model computes what the champion's does."""
        own = (champion_client.get_release_report(champion.number) or {}).get("own_result") or {}
        if own.get("loss") is None:
            return False
        with preserve_random_state():
            evaluation = validate_evaluation(
                self._evaluate(champion_client.transport.model_name, champion)
            )
        return (
            evaluation.sample_count == own["sample_count"]
            and evaluation.loss is not None
            and math.isclose(evaluation.loss, own["loss"], rel_tol=1e-5)
        )

    def _list_changed_attachments(
        self, challenger: Release, champion: Release, champion_client: Client
    ) -> list[str]:
        """The loop's rows are prepared with the latest files, so both releases must have those."""
        latest = select_input_digests(revisions := list_attachments(self.client.transport))
        released = (
            select_input_digests(revisions, challenger.version),
            select_input_digests(list_attachments(champion_client.transport), champion.version),
        )
        return sorted({name for files in released for name, _ in files.items() ^ latest.items()})

    def _evaluate(self, model_name: str, release: Release) -> Evaluation:
        model = Model(release.version, release.digest, release.published_weights)
        return self.local_model.evaluate_other_weights(model, {})
