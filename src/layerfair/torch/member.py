"""The member loop for a PyTorch module, and loading of releases and versions for inference."""

import logging
import math
import time
from collections.abc import Callable, Generator, Sequence
from functools import partial
from os import PathLike
from threading import Event
from typing import Any, Self, TypeVar, Unpack

from torch import nn

from layerfair.client import Client, NoReleaseError, Release, WorseReleaseError
from layerfair.client.best_versions import find_state_directory, load_best_version
from layerfair.client.local_tensors import check_promoted_release, find_release_tensors
from layerfair.client.member import MemberOptions, get_update_direction, iterate_versions
from layerfair.client.programs import check_model_definition, normalize_program
from layerfair.client.update_builder import Arrays
from layerfair.client.version_tensors import find_undiscarded_tensors, record_applied_updates
from layerfair.errors import ConfigurationError, InvalidModelError
from layerfair.protocol.evaluation import Evaluation
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.tensors import Weights
from layerfair.torch.distributed import DistributedModel
from layerfair.torch.input_sampler import InputSampler
from layerfair.torch.local_model import ModuleState, TorchModel
from layerfair.torch.lost_tensors import warn_of_lost_tensors
from layerfair.torch.program import has_program

logger = logging.getLogger("layerfair.client")

Module = TypeVar("Module", bound=nn.Module)


def run_member(
    kit_directory: str | PathLike[str],
    model: Module,
    train: Callable[[Module], object],
    evaluate: Callable[[Module], Evaluation],
    *,
    local_tensors: Sequence[str] = (),
    distributed: bool = False,
    **options: Unpack[MemberOptions],
) -> None:
    """Load each published version into `model`, evaluate it, train it and upload the change.

    Runs until interrupted, unless `round_count` or `once` is given, and retries through outages.
    Tensors that match a glob pattern in `local_tensors` are neither loaded nor uploaded. With
    `distributed`, every rank of a torch.distributed job makes this call.
    """
    for _ in iterate_rounds(
        kit_directory,
        model,
        evaluate,
        local_tensors=local_tensors,
        distributed=distributed,
        **options,
    ):
        train(model)


def iterate_rounds(
    kit_directory: str | PathLike[str],
    model: Module,
    evaluate: Callable[[Module], Evaluation],
    *,
    local_tensors: Sequence[str] = (),
    distributed: bool = False,
    **options: Unpack[MemberOptions],
) -> Generator[int, None, None]:
    """Like `run_member`, with the loop body as `train`. Yields the version that `model` holds.

    The change is uploaded when the body ends. A `break`, an exception that leaves the body, or the
    end of `islice` or `zip` discards it. Pass noise as `add_noise`, which no exception can skip.
    """
    return _Rounds(
        partial(
            _generate_rounds, kit_directory, model, evaluate, local_tensors, distributed, options
        )
    )


class _Rounds(Generator[int, None, None]):
    """Unlike a generator, this can tell a new `for` statement from the end of the loop's body."""

    def __init__(self, create_versions: Callable[[Event], Generator[int, None, None]]) -> None:
        self._has_new_iteration = Event()
        self._versions = create_versions(self._has_new_iteration)
        self._failure: str | None = None

    def __iter__(self) -> Self:
        self._has_new_iteration.set()
        return self

    def send(self, value: None) -> int:
        if self._failure:  # A retry would take the end of a failed generator for success.
            raise RuntimeError(
                f"this member loop has ended with {self._failure}; call iterate_rounds again, "
                "with the remaining round_count"
            )
        try:
            return self._versions.send(value)
        except StopIteration:
            raise
        except BaseException as error:
            self._failure = f"{error!r:.200}"
            raise

    def throw(self, *arguments: Any) -> int:
        return self._versions.throw(*arguments)

    def close(self) -> None:
        self._versions.close()


def _generate_rounds(
    kit_directory: str | PathLike[str],
    model: Module,
    evaluate: Callable[[Module], Evaluation],
    local_tensors: Sequence[str],
    distributed: bool,
    options: MemberOptions,
    has_new_iteration: Event,
) -> Generator[int, None, None]:
    initial_source = options.get("initial_local_tensors", "published")
    if initial_source not in ("published", "module"):
        raise ValueError(
            f'initial_local_tensors must be "published" or "module", received {initial_source!r}'
        )
    model_name = options.get("model_name", DEFAULT_MODEL)
    state_directory = find_state_directory(
        kit_directory, options.get("state_directory"), model_name
    )
    state = ModuleState(model, local_tensors, state_directory)
    run_loop = partial(iterate_versions, kit_directory, **options)
    local_model: TorchModel
    if distributed:
        local_model = DistributedModel(state, partial(evaluate, model), options.get("settings", {}))
        versions = local_model.iterate_versions(run_loop)
    else:
        local_model = TorchModel(state, partial(evaluate, model))
        versions = run_loop(local_model)
    if (
        local_model.is_sender
        and options.get("send_reference", True)
        and not options.get("add_noise")
    ):
        local_model.sampler = InputSampler(model)
    local_model.starts_from_published = initial_source == "published"
    local_model.on_unsaved_tensors = partial(
        warn_of_lost_tensors, kit_directory, options.get("state_directory"), model_name
    )
    for version in versions:
        has_new_iteration.clear()
        with local_model.observe_training(get_update_direction(options) == "gradient"):
            yield version
        if has_new_iteration.is_set():
            local_model.cancel_training()


def _start_timer(timeout: float | None) -> Callable[[], float | None]:
    """Return a function that gives the timeout of a further request of the same call."""
    started_at = time.monotonic()
    return lambda: max(1.0, started_at + timeout - time.monotonic()) if timeout else None


def load_released_model(
    kit_directory: str | PathLike[str],
    model: nn.Module,
    timeout: float | None = None,
    *,
    local_tensors: Sequence[str] = (),
    state_directory: str | PathLike[str] | None = None,
    model_name: str = DEFAULT_MODEL,
    allow_worse: bool = False,
) -> int:
    """Load the current release and return its number, or raise NoReleaseError before the first.

    `local_tensors` get the values with which the member loop evaluated the release, or else
    their latest values. Unless `allow_worse`, raise WorseReleaseError if this member's evaluations
    showed the release to be clearly worse than an earlier one.
    """
    with Client(kit_directory, state_directory=state_directory, model_name=model_name) as client:
        state = ModuleState(model, local_tensors, client.transport.state_directory)
        release, saved = fetch_release_tensors(client, state, timeout, allow_worse)
    _load_for_inference(state, release.published_weights, saved)
    return release.number


def fetch_release_tensors(
    client: Client, state: ModuleState, timeout: float | None, allow_worse: bool = True
) -> tuple[Release, Weights | None]:
    """Return the current release, and its local tensors unless the latest saved ones apply."""
    get_remaining_seconds = _start_timer(timeout)
    if (release := client.fetch_release(timeout)) is None:
        raise NoReleaseError
    try:
        state.check_shared_layout(release.published_weights)
    except InvalidModelError as error:
        if message := _describe_replacement(client, release, get_remaining_seconds()):
            raise InvalidModelError(message) from error
        raise
    # A new architecture can have the tensors of the earlier one.
    if release.program and (
        message := _describe_replacement(client, release, get_remaining_seconds())
    ):
        program = client.fetch_model(timeout=get_remaining_seconds()).program
        is_changed = program and normalize_program(program) != normalize_program(release.program)
        if program and is_changed and has_program(state.module, program):
            raise InvalidModelError(message)
    check_model_definition(
        state.directory,
        release.program,
        release.published_weights,
        partial(has_program, state.module),
    )
    _check_own_scores(client, release, allow_worse, get_remaining_seconds())
    if state.local_names:
        check_promoted_release(client, release, get_remaining_seconds())
    saved = find_release_tensors(client, release, state.local_names, get_remaining_seconds())
    return release, saved or _find_reverted_tensors(client, state, None, get_remaining_seconds)


def _check_own_scores(
    client: Client, release: Release, allow_worse: bool, timeout: float | None
) -> None:
    report = client.get_release_report(release.number, timeout) or {}
    if client.transport.kit.member_id not in report.get("harmed_member_ids", ()):
        return
    message = (
        f"by this member's own evaluations, release {release.number} is clearly worse than an "
        "earlier one"
    )
    if not allow_worse:
        raise WorseReleaseError(
            f"{message}. Keep the model that you have, get an earlier one with `layerfair release "
            "export NUMBER`, or pass allow_worse=True"
        )
    logger.warning("%s", message)


def _describe_replacement(client: Client, release: Release, timeout: float | None) -> str | None:
    """Return the message for a module that `release` does not fit, if it precedes a replacement."""
    if (
        first_version := client.get_status(timeout).get("replacement_version") or 0
    ) <= release.version:
        return None
    return (
        f"release {release.number} (version {release.version}) does not fit the module: "
        f"it precedes the model's replacement in version {first_version}. Load it into "
        "the earlier model definition, or wait for the new model's first release"
    )


def load_latest_model(
    kit_directory: str | PathLike[str],
    model: nn.Module,
    timeout: float | None = None,
    *,
    local_tensors: Sequence[str] = (),
    state_directory: str | PathLike[str] | None = None,
    model_name: str = DEFAULT_MODEL,
) -> int:
    """Load the latest published weights and the saved `local_tensors`, and return the version."""
    get_remaining_seconds = _start_timer(timeout)
    with Client(kit_directory, state_directory=state_directory, model_name=model_name) as client:
        state = ModuleState(model, local_tensors, client.transport.state_directory)
        latest = client.fetch_model(timeout=timeout)
        state.check_shared_layout(latest.published_weights)
        check_model_definition(
            state.directory, latest.program, latest.published_weights, partial(has_program, model)
        )
        earlier = _find_reverted_tensors(client, state, latest.version, get_remaining_seconds)
    _load_for_inference(state, latest.published_weights, earlier)
    return latest.version


def _find_reverted_tensors(
    client: Client,
    state: ModuleState,
    version: int | None,
    get_remaining_seconds: Callable[[], float | None],
) -> Weights | None:
    """Return the local tensors before a rollback that the member loop has not seen yet.

    `version` defaults to the latest one.
    """
    if not state.local_names:
        return None
    status = client.get_status(get_remaining_seconds())
    version = status["published_version"] if version is None else version
    record_applied_updates(client, version, status, get_remaining_seconds)
    timeout = get_remaining_seconds() or math.inf
    earlier = find_undiscarded_tensors(state.directory, version, status, timeout)
    return earlier if earlier and earlier.keys() == state.local_names else None


def load_best_model(
    kit_directory: str | PathLike[str],
    model: nn.Module,
    *,
    state_directory: str | PathLike[str] | None = None,
    model_name: str = DEFAULT_MODEL,
) -> int:
    """Load the version that `keep_best_of` kept, with its local tensors, and return its number."""
    best = load_best_version(kit_directory, state_directory, model_name)
    state = ModuleState(model, (), find_state_directory(kit_directory, state_directory, model_name))
    state.local_names = state.find_resized_buffers(best.weights)
    resized = {name: best.weights[name] for name in state.local_names}
    if state.find_resized_buffers(state.select_loadable_weights(resized)) != resized.keys():
        state.local_names, resized = set(), {}  # The check of the layout then names the tensor.
    _load_for_inference(state, best.weights, resized)
    return best.version


def _load_for_inference(
    state: ModuleState, published: Arrays, local_weights: Arrays | None
) -> None:
    """Load all tensors or none. `local_weights` default to the latest saved ones."""
    state.check_shared_layout(published)
    original = state.copy_tensors()
    try:
        if local_weights:
            state.load_local_weights(local_weights)
        elif missing_names := state.restore_local_weights():
            raise ConfigurationError(
                f"local tensor {min(missing_names)!r} is not saved in {state.directory}; "
                "pass the member loop's state_directory"
            )
        state.load_shared_weights(published)
    except BaseException:
        state.restore_tensors(original)
        raise
