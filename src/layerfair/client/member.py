"""The framework-independent member loop: download, evaluate, train, upload.

An update's ID is derived from its base version, so the servers admit at most one update per
version from this loop, however often it restarts, unless a revocation has rejected it.
"""

import logging
import math
from collections import Counter
from collections.abc import Generator, Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from os import PathLike
from pathlib import Path
from typing import Any, Literal, TypedDict, Unpack

from layerfair._support.files import delete_file
from layerfair.client.api import Client
from layerfair.client.attachments import check_attachments
from layerfair.client.best_versions import delete_discarded_versions, keep_version
from layerfair.client.challengers import LoopComparison
from layerfair.client.comparison import compare_candidate, wait_for_due_candidate
from layerfair.client.delta_file import UploadDtype
from layerfair.client.download import Model
from layerfair.client.errors import (
    EvaluationWindowClosedError,
    UpdateIdConflictError,
    UpdateRefusedError,
)
from layerfair.client.lineage import record_update_round
from layerfair.client.local_model import LocalModel as LocalModel
from layerfair.client.local_model import TrainingCancelledError
from layerfair.client.loop_lock import iterate_exclusively
from layerfair.client.noise import (
    NoiseFunction,
    compute_noisy_changes,
    list_advanced_counters,
    list_withheld_buffers,
)
from layerfair.client.outbox import (
    discard_damaged_update,
    discard_disclosing_update,
    get_update_id,
    load_update,
    save_update,
)
from layerfair.client.programs import check_model_definition
from layerfair.client.progress import ConsoleReporter
from layerfair.client.references import ReferenceSender
from layerfair.client.staged_tensors import commit_staged_tensors, delete_staged_tensors
from layerfair.client.tied_changes import join_tied_changes
from layerfair.client.transport import DEFAULT_RETRY_TIMEOUT_SECONDS
from layerfair.client.update_builder import Arrays
from layerfair.client.update_counter import UpdateCounter
from layerfair.client.version_tensors import track_local_tensors
from layerfair.errors import ConfigurationError, LayerfairError
from layerfair.protocol.encodings import DEFAULT_UPLOAD_ENCODING
from layerfair.protocol.evaluation import Evaluation, validate_evaluation
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.protocol.primary_metric import request_metric
from layerfair.protocol.problems import ErrorCode
from layerfair.protocol.receipts import Receipt
from layerfair.protocol.update_direction import UpdateDirection, parse_update_direction
from layerfair.tensors.deltas import DivergedUpdateError
from layerfair.tensors.gradients import Delta

logger = logging.getLogger("layerfair.client")

_STATUS_TIMEOUT_SECONDS = 10.0
# These refuse the update itself. Other codes refuse the request, which a proxy may have altered.
_FINAL_REFUSAL_CODES: set[ErrorCode] = {
    "body_too_large",
    "evaluation_window_closed",
    "invalid_update",
    "stale_update",
}


class MemberOptions(TypedDict, total=False):
    model_name: str
    """The model to train, if the deployment has several. Each has its own state directory."""
    round_count: int | None
    """Stop after sending this many updates, once the version of the last one's round is loaded.
    With `add_noise` or Opacus, the private updates of earlier runs count too."""
    add_noise: NoiseFunction | None
    """Receives every update before it is saved, and returns the one to send instead."""
    once: bool
    """Contribute to the latest version unless already done, and never wait for a version."""
    evaluate_candidates: bool
    """Compare each candidate with the current release, after the round's upload."""
    send_reference: bool
    """Send input quantiles for a stand-in. Never with `add_noise` or Opacus."""
    keep_best_of: int | None
    """Keep on disk the version with the lowest loss among this many latest versions."""
    settings: dict[str, Any]
    """Default values. Before each version, the operator's settings are merged into this dict.
    The defaults return when the loop ends."""
    attachments: Mapping[str, bytes] | None
    """The result of `fetch_attachments` that prepared the rows. The loop raises once it changes."""
    initial_local_tensors: Literal["published", "module"]
    """Where trainable local tensors get their values, until they have been saved."""
    substitute_local_tensors: bool
    """After a rollback to a version whose local tensors are no longer saved, use the nearest."""
    show_progress: bool
    state_directory: str | PathLike[str] | None
    update_direction: UpdateDirection
    upload_dtype: UploadDtype


def get_update_direction(options: MemberOptions) -> UpdateDirection:
    """Noise that is calibrated for a weight change may not protect a gradient sum."""
    default = "gradient" if options.get("add_noise") is None else "weights"
    return parse_update_direction(options.get("update_direction", default))


def iterate_versions(
    kit_directory: str | PathLike[str], local_model: LocalModel, **options: Unpack[MemberOptions]
) -> Iterator[int]:
    """Yield the number of each version to train, and upload the result when resumed."""
    if unknown_names := sorted(options.keys() - MemberOptions.__optional_keys__):
        raise TypeError(f"unexpected keyword argument {unknown_names[0]!r}")
    round_count, once = options.get("round_count"), options.get("once", False)
    add_noise = options.get("add_noise")
    if not (add_noise is None or callable(add_noise)):
        raise TypeError(f"add_noise must be a function, received {add_noise!r:.80}")

    def is_private() -> bool:
        return add_noise is not None or local_model.has_privacy_budget()

    if round_count is not None and round_count < 1:
        raise ValueError(f"round_count must be at least 1, received {round_count}")
    keep_best_of = options.get("keep_best_of")
    if keep_best_of is not None and (type(keep_best_of) is not int or keep_best_of < 1):
        raise ValueError(f"keep_best_of must be a positive integer, received {keep_best_of!r}")
    direction = get_update_direction(options)
    reporter = ConsoleReporter(options.get("show_progress", True))
    client = Client(
        kit_directory,
        model_name=options.get("model_name", DEFAULT_MODEL),
        on_progress=reporter.print_progress,
        retry_timeout=DEFAULT_RETRY_TIMEOUT_SECONDS if once else math.inf,
        state_directory=options.get("state_directory"),
        upload_dtype=options.get("upload_dtype", DEFAULT_UPLOAD_ENCODING),
    )
    with client:
        if client.transport.kit.member_id is None:
            raise ConfigurationError(
                f"{kit_directory} is the administrator kit; training needs a member's kit"
            )
        settings = options.get("settings", {})
        counter = UpdateCounter(client.transport.state_directory, round_count, is_private)
        references = ReferenceSender(
            client, local_model, lambda: options.get("send_reference", True) and not is_private()
        )
        loop = _MemberLoop(
            client,
            local_model,
            reporter,
            counter,
            references,
            LoopComparison(client, local_model, options.get("state_directory")),
            add_noise,
            direction,
            keep_best_of,
            settings,
            options.get("substitute_local_tensors", False),
            options.get("attachments"),
        )
        versions = loop.run(once, options.get("evaluate_candidates", True))
        yield from iterate_exclusively(client.transport.state_directory, versions, once)


@dataclass(frozen=True)
class _MemberLoop:
    client: Client
    local_model: LocalModel
    reporter: ConsoleReporter
    counter: UpdateCounter
    references: ReferenceSender
    challenge: LoopComparison
    add_noise: NoiseFunction | None
    update_direction: UpdateDirection
    keep_best_of: int | None
    settings: dict[str, Any]
    may_substitute_tensors: bool
    attachments: Mapping[str, bytes] | None
    default_settings: dict[str, Any] = field(default_factory=dict)
    advanced_counters: set[str] = field(default_factory=set)
    """Of all trainings so far, so that a diverged one withholds the same buffers."""
    checked_programs: set[str | None] = field(default_factory=set)
    rejection_counts: Counter[int] = field(default_factory=Counter)
    """By version: the updates that were rejected while their round was open."""

    def run(self, once: bool, evaluate_candidates: bool) -> Generator[int, None, None]:
        self.default_settings.update(self.settings)
        try:
            yield from self._run_rounds(once, evaluate_candidates)
        finally:  # A later loop with this dict would take the operator's values for defaults.
            self.settings.clear()
            self.settings.update(self.default_settings)

    def _run_rounds(self, once: bool, evaluate_candidates: bool) -> Generator[int, None, None]:
        discard_damaged_update(self._outbox_path, self.client.upload_dtype)
        if self._outbox_path.exists():  # An interrupted loop may have staged local tensors.
            commit_staged_tensors(self.client.transport.state_directory)
        else:
            delete_staged_tensors(self.client.transport.state_directory)
        self._discard_disclosing_update()
        if self._must_hold_saved_update():
            self._delete_admitted_update()
        else:
            self._send_saved_update()
        status = self.client.get_status()
        self.references.withdraw_if_disallowed()
        version = status["published_version"]
        if not self._has_contributed(status):
            version -= 1
        else:
            self.reporter.print_message(f"version {version}: this member has already contributed")
            if once:
                return
        counter, is_first = self.counter, True
        while True:
            # Without after_version, once=True fails during an outage instead of waiting.
            base = self.client.fetch_model(None if once else version)
            version, metric = base.version, base.primary_metric
            with self._explain_replacement(version):
                base = self._load_model(base)
            track_local_tensors(self.client, self.local_model, base, self.may_substitute_tensors)
            with request_metric(metric):
                evaluation = self._evaluate(base)
            if counter.has_pending_update(version):  # Another update would supersede it.
                continue
            if counter.is_exhausted():
                if message := counter.describe_earlier_runs():
                    logger.warning("%s", message)
                if evaluate_candidates:
                    with request_metric(metric):
                        self._compare_last_candidate(base)
                return
            is_trained = evaluation.loss is not None or not evaluation.sample_count
            if not is_trained:
                self._save_zero_update(base, evaluation, "not trained, as its evaluation failed")
            else:
                yield version
                if once and counter.round_count and not counter.is_private():
                    self.local_model.discard_training()
                    raise ValueError(
                        "round_count excludes once, except with add_noise or Opacus, and the "
                        f"training used neither; received round_count={counter.round_count}"
                    )
                if counter.is_exhausted():  # The training has created an optimizer of Opacus.
                    self.references.withdraw_if_disallowed()
                    self.local_model.discard_training()
                    version -= 1
                    continue
                try:
                    self._save_update(base, evaluation, is_first)
                except TrainingCancelledError:
                    logger.warning(
                        "version %d: the training was discarded, because a new iteration began "
                        "before the loop's body was known to have ended; use round_count, once or "
                        "next() instead of islice or zip",
                        version,
                    )
                    version -= 1
                    continue
            program = base.program
            del base
            receipt = self._send_saved_update()
            counter.add_update(receipt)
            is_first = is_first and not receipt
            self.references.withdraw_if_disallowed()
            if evaluate_candidates:
                if is_trained:
                    self.references.send_if_due(evaluation, version, program)
                with self._explain_replacement(math.inf), request_metric(metric):
                    self._compare_candidate(version)
                    self.challenge.compare_if_due(program, evaluation)
            if once:
                return
            if counter.is_exhausted() and not counter.has_pending_update(version):
                version -= 1  # The last update was refused, so no later version may follow.

    def _discard_disclosing_update(self) -> None:
        discard_disclosing_update(
            self._outbox_path,
            self.client.upload_dtype,
            self.counter.is_private(),
            self.local_model.is_local,
        )

    def _must_hold_saved_update(self) -> bool:
        """Only a training shows whether the body starts Opacus, and no upload can be withdrawn."""
        return (
            self._outbox_path.exists()
            and not load_update(self._outbox_path, self.client.upload_dtype).is_private
            and self.local_model.may_become_private()
        )

    def _delete_admitted_update(self) -> None:
        """Complete the upload of the held update, if only its acknowledgement was lost."""
        update = load_update(self._outbox_path, self.client.upload_dtype)
        if receipt := self.client.get_receipt(update.update_id):
            record_update_round(self._outbox_path.parent, update.base.version, receipt.round_number)
            delete_file(self._outbox_path)

    def _resolve_held_update(self, base: Model) -> bool:
        """Return True if it replaces the training that has just ended. Else empty the outbox."""
        if not self._outbox_path.exists():
            return False
        held = load_update(self._outbox_path, self.client.upload_dtype).base
        if self.counter.is_private():
            self._discard_disclosing_update()
        elif (held.version, held.digest) == (base.version, base.digest):
            return True
        else:  # Its upload may have progress, which a member with short runs must not lose.
            self._send_saved_update()
        return False

    def _has_contributed(self, status: Mapping[str, Any]) -> bool:
        """A revocation rejects an update at once, so a member that is added again owes another."""
        version, digest = status["published_version"], status["digest"]
        while receipt := self.client.get_receipt(
            get_update_id(version, digest, self.rejection_counts[version] + 1)
        ):
            if receipt.state != "rejected" or receipt.round_number != status["open_round"]:
                return True
            self.rejection_counts[version] += 1
        return False

    def _compare_candidate(self, version: int) -> bool:
        return compare_candidate(
            self.client, self.local_model, self.reporter, version, self.attachments
        )

    def _compare_last_candidate(self, last_model: Model) -> None:
        """Let the last version reach a release, and leave it in the member's model."""
        wait_for_due_candidate(self.client)
        if self._compare_candidate(last_model.version):
            self.local_model.load_weights(last_model)
            self.local_model.evaluate_weights()  # A Flower client receives weights only in a call.

    @property
    def _outbox_path(self) -> Path:
        return self.client.transport.state_directory / "update.safetensors"

    @contextmanager
    def _explain_replacement(self, version: float) -> Iterator[None]:
        """Add a note to an exception of the member's model, if its definition may be outdated."""
        try:
            yield
        except Exception as error:
            with suppress(LayerfairError):
                status = self.client.get_status(_STATUS_TIMEOUT_SECONDS)
                if (
                    first_version := status.get("replacement_version")
                ) and first_version <= version:
                    error.add_note(
                        f"An administrator replaced the model in version {first_version}. If this "
                        "program defines an earlier model, get the current definition from the "
                        "operator and start it again. The kit stays valid."
                    )
            raise

    def _load_model(self, model: Model) -> Model:
        if self.attachments is not None:
            check_attachments(self.client.transport, self.attachments)
        self.settings.clear()
        self.settings.update({**self.default_settings, **model.settings})
        loaded = self.local_model.load_weights(model)
        if model.program not in self.checked_programs:
            directory = self.client.transport.state_directory
            check_model_definition(
                directory, model.program, model.published_weights, self.local_model.has_program
            )
            self.checked_programs.add(model.program)
        return loaded

    def _evaluate(self, model: Model) -> Evaluation:
        """Submit the evaluation before training, because the round's commit waits for it."""
        with self._explain_replacement(model.version):
            evaluation = self.local_model.evaluate_weights()
        evaluation = validate_evaluation(evaluation)
        with suppress(EvaluationWindowClosedError):
            self.client.submit_evaluation(model, evaluation)
        self.reporter.print_evaluation(f"version {model.version}", evaluation)
        directory = self.client.transport.state_directory
        if self.keep_best_of:
            delete_discarded_versions(directory, self.client.get_status())
        if self.keep_best_of and evaluation.loss is not None and evaluation.sample_count:
            local_names = set(self.local_model.list_local_names())  # They may have a prefix.
            weights = {n: a for n, a in model.published_weights.items() if n not in local_names}
            weights |= self.local_model.get_local_weights()
            keep_version(directory, model.version, evaluation.loss, weights, self.keep_best_of)
        return evaluation

    def _save_update(self, base: Model, evaluation: Evaluation, is_first: bool) -> None:
        """Write the trained change to the outbox, or a change of zero if training diverged.

        Divergence in the loop's first update raises, because it indicates an error in the program.
        """
        try:
            trained = self.local_model.get_weights()
            if self._resolve_held_update(base):  # The local tensors already have its training.
                self.local_model.discard_training()
                return
            self.local_model.stage_training()
            self._write_outbox(base, trained, evaluation)
        except DivergedUpdateError as error:
            if is_first:
                raise
            delete_staged_tensors(self.client.transport.state_directory)
            self.local_model.discard_training()
            self._save_zero_update(base, evaluation, f"training diverged ({error})")
        else:
            commit_staged_tensors(self.client.transport.state_directory)
            self.local_model.commit_training()

    def _save_zero_update(self, base: Model, evaluation: Evaluation, reason: str) -> None:
        """Write an update that changes nothing, but lets the round reach `min_updates`."""
        logger.warning("version %d: %s; sending no change", base.version, reason)
        self._write_outbox(base, base.published_weights, evaluation)

    def _write_outbox(self, base: Model, trained: Arrays, evaluation: Evaluation) -> None:
        attempt_number, dtype = self.rejection_counts[base.version] + 1, self.client.upload_dtype
        trained = join_tied_changes(base, trained)
        names = self.local_model.list_local_names()
        if self.add_noise is not None:
            self.advanced_counters.update(list_advanced_counters(base, trained))
            buffer_names = self.local_model.list_buffer_names()
            counters = self.advanced_counters, self.local_model.list_training_counters()
            names = sorted({*names, *list_withheld_buffers(base, buffer_names, *counters)})
            # The direction of `trained` would disclose whether the training diverged.
            changes = compute_noisy_changes(self.add_noise, base, trained, names)
            trained = Delta(changes, self.update_direction)
        self.counter.reserve_update()
        path, is_private = self._outbox_path, self.counter.is_private()
        save_update(path, base, trained, evaluation, dtype, attempt_number, names, is_private)

    def _send_saved_update(self) -> Receipt | None:
        if not self._outbox_path.exists():
            return None
        update = load_update(self._outbox_path, self.client.upload_dtype)
        base, update_id, receipt = update.base, update.update_id, None
        try:
            # Sent even if the ID has a receipt: only the servers can compare the content.
            receipt = self.client.submit_file(base, update.file, update.evaluation, update_id)
        except UpdateIdConflictError as error:
            logger.warning(
                "the update of version %d was refused, probably because another program uses a "
                "copy of this kit; run one loop per member: %s",
                base.version,
                error,
            )
        except UpdateRefusedError as error:
            if error.code not in _FINAL_REFUSAL_CODES:
                raise
            # The content passed local validation, so the cause is specific to this version.
            logger.warning("the update of version %d was refused: %s", base.version, error)
        else:
            record_update_round(self._outbox_path.parent, base.version, receipt.round_number)
            outcome = f"acknowledged for round {receipt.round_number}"
            if receipt.state == "rejected":
                outcome = f"rejected in round {receipt.round_number}: {receipt.reason}"
            self.reporter.print_message(f"version {base.version}: update {outcome}")
        delete_file(self._outbox_path)  # After a power loss, it would commit later staged tensors.
        return receipt
