"""A PyTorch module as the member loop's `LocalModel`."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import replace
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any
from weakref import WeakSet

import numpy as np
import torch
from numpy.typing import NDArray
from torch import nn
from torch.optim import Optimizer

from layerfair._support.files import stage_file
from layerfair.client import Model
from layerfair.client.buffers import copy_weights
from layerfair.client.file_checksums import CHECKSUM_PLACEHOLDER, verify_checksum, write_checksum
from layerfair.client.local_model import TrainingCancelledError
from layerfair.client.opacus_usage import may_start_opacus
from layerfair.client.staged_tensors import LOCAL_FILE_NAME, STAGED_FILE_NAME
from layerfair.client.state import translate_write_errors
from layerfair.client.update_builder import Arrays, UpdateBuilder
from layerfair.errors import InvalidModelError, InvalidUpdateError
from layerfair.protocol.evaluation import Evaluation, validate_evaluation
from layerfair.tensors import Weights, check_delta_layout
from layerfair.tensors.deltas import DivergedUpdateError
from layerfair.tensors.grouping import find_matches, match_names
from layerfair.tensors.model_file import view_weights, write_model
from layerfair.tensors.reference_file import Inputs
from layerfair.torch.input_sampler import InputSampler
from layerfair.torch.merged_tensors import find_rounded_names
from layerfair.torch.modes import (
    has_evaluating_override,
    iterate_mergeable_parameters,
    use_evaluation_mode,
    use_training_mode,
)
from layerfair.torch.norm_modes import NormModeTracker
from layerfair.torch.opacus_detection import OpacusDetector
from layerfair.torch.optimizer_reset import reset_optimizers
from layerfair.torch.program import has_program
from layerfair.torch.recorder import OVERWRITE_TEMPLATE, GradientRecorder, has_any_parameter
from layerfair.torch.state_dict import (
    convert_to_array,
    find_parameters,
    find_tied_names,
    get_buffer_names,
    get_tensors,
    has_values,
    load_arrays,
    match_local_names,
    normalize_name,
    view_as_tensor,
)
from layerfair.torch.step_hooks import watch_optimizers

_SEPARATED_TEMPLATE = (
    "{!r} is tied to another tensor in this module, but they differ in the published model, so the "
    "scores are not those of that file. Ask the operator to replace it with one from "
    "layerfair.torch.save_initial_model, which declares the tie"
)
_STATISTIC_SUFFIXES = ("running_mean", "running_var", "num_batches_tracked")


class ModuleState:
    """Loads and reads a module's tensors, of which those matching `local_tensors` are local."""

    def __init__(
        self, module: nn.Module, local_tensors: Sequence[str], state_directory: Path
    ) -> None:
        self.module = module
        self._patterns = [local_tensors] if isinstance(local_tensors, str) else list(local_tensors)
        tensors = get_tensors(module)
        patterns = [pattern for pattern in self._patterns if find_matches(tensors, pattern)]
        self.local_names = match_local_names(tensors, patterns)
        self.directory = state_directory
        self._local_path = state_directory / LOCAL_FILE_NAME
        self._staged_path = state_directory / STAGED_FILE_NAME

    def find_unshared_names(self, published: Arrays) -> set[str]:
        """Return `local_names`, and the matching names that only `published` has."""
        own_names = get_tensors(self.module).keys() if self._patterns else set[str]()
        names = match_names({*own_names, *map(normalize_name, published)}, self._patterns)
        return self.local_names | names.difference(own_names)

    def check_shared_layout(self, published: Arrays) -> None:
        """Raise InvalidModelError unless `published` has the module's names and shapes."""
        tensors = {n: t for n, t in get_tensors(self.module).items() if n not in self.local_names}
        shared = {normalize_name(name): array for name, array in published.items()}
        unshared_names = self.find_unshared_names(published)
        shared = {name: array for name, array in shared.items() if name not in unshared_names}
        # safetensors.torch.save_model stores one name of each tied group.
        tied_names = {
            name for group in find_tied_names(tensors) if shared.keys() & group for name in group
        }
        shapes = {
            n: tuple(t.shape) for n, t in tensors.items() if n in shared or n not in tied_names
        }
        try:
            check_delta_layout({name: array.shape for name, array in shared.items()}, shapes)
        except InvalidUpdateError as error:
            raise InvalidModelError(
                f"the module's state_dict does not match the published model: {error}. Get the "
                "current model definition from the operator, or list the tensors that are this "
                f"member's own in local_tensors. {_describe_checkpoint_fixes(shared, shapes)}"
            ) from None

    def load_shared_weights(self, published: Mapping[str, NDArray[Any]]) -> Weights:
        """Load `published`, and return it with the values that the module holds afterwards.

        They differ in a module of lower precision, and that rounding must not be sent as a change.
        """
        self.check_shared_layout(published)
        shared = {normalize_name(name): array for name, array in published.items()}
        unshared_names = self.find_unshared_names(published)
        load_arrays(self.module, {n: a for n, a in shared.items() if n not in unshared_names})
        tied_names = set(chain.from_iterable(find_tied_names(get_tensors(self.module))))
        return {
            name: array.copy()
            if normalize_name(name) in tied_names or array.dtype != published[name].dtype
            else published[name]
            for name, array in self.get_shared_weights(published).items()
        }

    @contextmanager
    def substitute_weights(self, published: Arrays, local_weights: Arrays) -> Iterator[None]:
        """Load other values into the module, and restore its own after the block."""
        original = self.copy_tensors()
        try:
            self.load_shared_weights(published)
            load_arrays(self.module, local_weights)
            yield
        finally:
            self.restore_tensors(original)

    def copy_tensors(self) -> Weights:
        with use_training_mode(self.module):
            tensors = get_tensors(self.module)
            return copy_weights({name: convert_to_array(name, tensors[name]) for name in tensors})

    def restore_tensors(self, arrays: Arrays) -> None:
        """Load those of `arrays`, by normalized name, that the module no longer holds."""

        def find_changed_arrays() -> Weights:
            return {
                n: a for n, a in arrays.items() if n in tensors and not has_values(tensors[n], a)
            }

        tensors = get_tensors(self.module)
        if not find_changed_arrays():
            return
        with use_training_mode(self.module):
            tensors = get_tensors(self.module)
            changed = find_changed_arrays()
            resized_names = {
                n for n in self.local_names & changed.keys() if tensors[n].shape != changed[n].shape
            }
            load_arrays(self.module, {n: a for n, a in changed.items() if n not in resized_names})
            if resized_names:
                with suppress(RuntimeError):  # Observers load any shape. A grown cache does not.
                    load_arrays(self.module, {name: changed[name] for name in resized_names})

    def get_shared_weights(self, published: Mapping[str, NDArray[Any]]) -> Weights:
        """Return the module's values of `published`. A local tensor keeps its published value."""
        tensors, unshared_names = get_tensors(self.module), self.find_unshared_names(published)
        if names := set(map(normalize_name, published)) - tensors.keys() - unshared_names:
            raise InvalidUpdateError(f"training removed tensor {min(names)!r}")
        return {
            name: array
            if normalize_name(name) in unshared_names
            else convert_to_array(name, tensors[normalize_name(name)])
            for name, array in published.items()
        }

    def get_local_weights(self) -> Weights:
        with use_training_mode(self.module) if self.local_names else nullcontext():
            tensors = get_tensors(self.module)
            return {name: convert_to_array(name, tensors[name]).copy() for name in self.local_names}

    def select_initial_weights(self, published: Arrays) -> Weights:
        """Return the published values that fit the local parameters and BatchNorm statistics.

        Frozen parameters and other buffers are omitted, because no training would recover the
        values that the member's program gave them, such as its own feature scaling.
        """
        tensors = {n: t for n, t in get_tensors(self.module).items() if n in self.local_names}
        names = {n for n, p in find_parameters(self.module, tensors).items() if p.requires_grad}
        names.update(name for name in tensors if name.endswith(_STATISTIC_SUFFIXES))
        arrays = {normalize_name(name): array for name, array in published.items()}
        return {n: a for n, a in arrays.items() if n in names and a.shape == tensors[n].shape}

    def stage_local_weights(self) -> None:
        if self.local_names:
            with translate_write_errors(self._staged_path), stage_file(self._staged_path) as path:
                write_model(self.get_local_weights(), path, CHECKSUM_PLACEHOLDER)
                write_checksum(path)

    def find_resized_buffers(self, arrays: Arrays) -> set[str]:
        """Return the buffers with another shape in `arrays`, as observers have before training."""
        tensors = get_tensors(self.module)
        names = (arrays.keys() & tensors.keys()) - find_parameters(self.module, tensors).keys()
        return {name for name in names if tensors[name].shape != arrays[name].shape}

    def select_loadable_weights(self, arrays: Arrays) -> Arrays:
        """Return earlier local `arrays`, or none if they belong to another model definition.

        Buffers that cannot return to their earlier shapes keep their current values.
        """
        if arrays.keys() != self.local_names:
            return {}
        current = self.get_local_weights()
        resized = {n: array for n, array in current.items() if array.shape != arrays[n].shape}
        if not resized:
            return arrays
        if resized.keys() != self.find_resized_buffers(arrays):
            return {}
        try:
            load_arrays(self.module, {name: arrays[name] for name in resized})
        except (InvalidModelError, RuntimeError):
            return {**arrays, **resized}
        finally:
            self.restore_tensors(current)
        return arrays

    def load_local_weights(self, arrays: Arrays) -> None:
        try:
            load_arrays(self.module, arrays)
        except RuntimeError as error:
            raise InvalidModelError(
                f"the release's local tensors do not fit the module: {error}. Load it into the "
                "model definition that evaluated it, or wait for the next release"
            ) from error

    def restore_local_weights(self) -> set[str]:
        """Load the committed local tensors, and return the local names that it lacks."""
        if not self.local_names or not self._local_path.exists():
            return self.local_names
        try:
            verify_checksum(content := np.fromfile(self._local_path, np.uint8))
            saved = view_weights(content)[0]
            load_arrays(self.module, {n: saved[n] for n in self.local_names & saved.keys()})
        except (OSError, ValueError, RuntimeError) as error:
            raise InvalidModelError(
                f"cannot load the local tensors from {self._local_path}: {error}. "
                "Restore the file from a backup, or delete it to start as a new member does"
            ) from error
        return self.local_names - saved.keys()


def _describe_checkpoint_fixes(published: Arrays, shapes: Mapping[str, tuple[int, ...]]) -> str:
    """A library's checkpoint may have obsolete tensors, or other names than its current module."""
    fix = (
        "If the model is a library's checkpoint, the operator can load it into this module, and "
        "publish the file of layerfair.torch.save_initial_model instead"
    )
    if any(n not in published or published[n].shape != shape for n, shape in shapes.items()):
        return fix
    unused_names = sorted(published.keys() - shapes.keys())
    return f"{fix}; or, if the other tensors are obsolete, pass local_tensors={unused_names}"


class TorchModel:
    def __init__(self, state: ModuleState, evaluate: Callable[[], Evaluation]) -> None:
        self.state = state
        self._evaluate = evaluate
        self._published_weights: Weights = {}
        self._local_weights: Weights = {}
        self._optimizers: WeakSet[Optimizer] = WeakSet()
        self._builder = UpdateBuilder()
        self._recorder: GradientRecorder | None = None
        self.sampler: InputSampler | None = None
        self._program: str | None = None
        self._opacus = OpacusDetector(state.module.parameters)
        self._norm_modes = NormModeTracker(state.module)
        self._is_cancelled = False
        self.is_sender = self.starts_from_published = True
        self.on_unsaved_tensors: Callable[[set[str]], None] = lambda names: None

    def load_weights(self, model: Model) -> Model:
        self._program = model.program
        with use_training_mode(self.state.module):
            unsaved_names = set() if self._published_weights else self.state.restore_local_weights()
            self._published_weights = self.state.load_shared_weights(model.published_weights)
            if unsaved_names:
                self.on_unsaved_tensors(unsaved_names)
                initial = self.get_initial_local_weights()
                self.state.load_local_weights(
                    {n: initial[n] for n in initial if n in unsaved_names}
                )
            self._local_weights = self.state.get_local_weights()
        for name, array in self._published_weights.items():
            published = model.published_weights[name]
            if array is not published and not has_values(view_as_tensor(array), published):
                self._builder.warn_once(_SEPARATED_TEMPLATE.format(name), _SEPARATED_TEMPLATE)
        return replace(model, published_weights=self._published_weights)

    def evaluate_weights(self) -> Evaluation:
        with self.sampler.observe_evaluation(self._program) if self.sampler else nullcontext():
            evaluation = self.call_evaluate()
        # Observers and `max_norm` write in evaluation mode, which would disclose held-out rows.
        self.state.restore_tensors(self.get_base_arrays())
        return self._mark_local_tensors(evaluation)

    def get_base_arrays(self) -> Arrays:
        """Return the values that training starts from, by normalized name."""
        shared = {normalize_name(name): array for name, array in self._published_weights.items()}
        return shared | self._local_weights

    def evaluate_other_weights(self, model: Model, local_weights: Arrays) -> Evaluation:
        with self.state.substitute_weights(model.published_weights, local_weights):
            return self._mark_local_tensors(self.call_evaluate())

    def _mark_local_tensors(self, evaluation: Evaluation) -> Evaluation:
        evaluation = validate_evaluation(evaluation)
        return replace(evaluation, uses_local_tensors=True) if self._local_weights else evaluation

    def call_evaluate(self) -> Evaluation:
        without_gradient = [
            p for p in self.state.module.parameters() if p.is_leaf and p.grad is None
        ]
        with use_evaluation_mode(self.state.module):
            evaluation = self._evaluate()
        for parameter in without_gradient:  # The first step must not apply held-out rows.
            parameter.grad = None
        return evaluation

    def get_weights(self) -> Arrays:
        """Return the update, or raise DivergedUpdateError if a local tensor has diverged."""
        if self._is_cancelled:
            self._is_cancelled = False
            raise TrainingCancelledError
        should_copy = has_evaluating_override(self.state.module)
        with use_training_mode(self.state.module):
            return self._build_update(should_copy)

    def _build_update(self, should_copy: bool) -> Arrays:
        recorder, self._recorder = self._recorder, None
        for name, array in self.state.get_local_weights().items():
            if not np.isfinite(array).all() and np.isfinite(self._local_weights[name]).all():
                raise DivergedUpdateError(f"local tensor {name!r} has become NaN or infinite")
        base, names = self._published_weights, self._get_shared_parameters()
        rounded_names = find_rounded_names(self.state.module, names, base, self._builder)
        trained = self.state.get_shared_weights(base) | {n: base[n] for n in rounded_names}
        if should_copy:  # They are views of tensors that the return to evaluation mode may change.
            trained = copy_weights(trained)
        compute = partial(recorder.compute_gradients, base, trained, names) if recorder else None
        return self._builder.build_update(base, trained, compute)

    def get_local_weights(self) -> Weights:
        return self._local_weights

    def get_initial_local_weights(self) -> Weights:
        published = self._published_weights if self.starts_from_published else {}
        return self.state.select_initial_weights(published)

    def list_local_names(self) -> list[str]:
        unshared_names = self.state.find_unshared_names(self._published_weights)
        return [name for name in self._published_weights if normalize_name(name) in unshared_names]

    def is_local(self, published_name: str) -> bool:
        return normalize_name(published_name) in self.state.local_names

    def list_buffer_names(self) -> list[str]:
        buffer_names = get_buffer_names(self.state.module)
        return [name for name in self._published_weights if normalize_name(name) in buffer_names]

    def list_training_counters(self) -> list[str]:
        names = self._norm_modes.list_training_counters()
        return [name for name in self._published_weights if normalize_name(name) in names]

    def has_program(self, text: str) -> bool:
        return has_program(self.state.module, text)

    def select_loadable_weights(self, local_weights: Arrays) -> Arrays:
        return self.state.select_loadable_weights(local_weights)

    def stage_local_weights(self, local_weights: Arrays) -> None:
        with use_training_mode(self.state.module):
            self.state.load_local_weights(local_weights)
            self.stage_training()
            self.commit_training()

    def stage_training(self) -> None:
        self.state.stage_local_weights()

    def commit_training(self) -> None:
        self._local_weights = self.state.get_local_weights()

    def take_training_rows(self) -> Inputs | None:
        return self.sampler.take_rows() if self.sampler else None

    def has_privacy_budget(self) -> bool:
        return self._opacus.is_detected()

    def may_become_private(self) -> bool:
        return may_start_opacus()

    def cancel_training(self) -> None:
        """Revert a training that a `break` or an exception ended. `get_weights` then raises."""
        self._is_cancelled, self._recorder = True, None
        self.state.restore_tensors(self._local_weights)
        self.state.module.zero_grad()

    def discard_training(self) -> None:
        """Restore the tensors, and reset the optimizers, whose moments would stay NaN."""
        self.state.restore_tensors(self.get_base_arrays())
        self.state.module.zero_grad()
        reset_optimizers(self._optimizers)

    def _get_shared_parameters(self) -> dict[str, torch.Tensor]:
        """Return the parameters that are not local, by published name."""
        parameters = find_parameters(self.state.module, get_tensors(self.state.module))
        return {
            name: parameters[key]
            for name in self._published_weights
            if (key := normalize_name(name)) in parameters and key not in self.state.local_names
        }

    @contextmanager
    def observe_training(self, should_record: bool) -> Iterator[None]:
        """Track the module's optimizers inside the block, and record gradients if requested."""
        shared = self._get_shared_parameters()
        parameter_ids = set(map(id, self.state.module.parameters()))
        self._recorder = GradientRecorder(shared) if should_record and self.is_sender else None
        mergeable_ids = set(map(id, iterate_mergeable_parameters(self.state.module)))
        is_base_checked = should_record  # The recorder checks it.

        def track_optimizer(optimizer: Optimizer) -> None:
            nonlocal is_base_checked
            if not has_any_parameter(optimizer, parameter_ids):
                return
            self._optimizers.add(optimizer)
            for name, parameter in () if is_base_checked else shared.items():
                base = self._published_weights[name]
                if id(parameter) not in mergeable_ids and not has_values(parameter, base):
                    self._builder.warn_once(OVERWRITE_TEMPLATE.format(name), OVERWRITE_TEMPLATE)
            is_base_checked = True

        with (
            self._opacus.watch_training(),
            self._norm_modes.watch_training(),
            watch_optimizers(track_optimizer),
            self.sampler.sample_calls()
            if self.sampler and not self.has_privacy_budget()
            else nullcontext(),
            self._recorder.record_steps() if self._recorder else nullcontext(),
        ):
            yield
